import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from unittest.mock import Mock

import pytest

from graphquilt.errors import OutcomeUnknownError, UnavailableError
from graphquilt.home import Home
from graphquilt.home.clients import Clients
from graphquilt.storage.catalog import ABSENT, polling, value_of
from graphquilt.storage.catalog.etcd import EtcdCatalog
from graphquilt.storage.catalog.poster import Poster
from support.services import Authority, Etcd, eventually, flip_in_place


@pytest.fixture
def etcd(tmp_path: Path, authority: Authority) -> Iterator[Etcd]:
    with closing(Etcd(tmp_path, authority, 3)) as etcd:
        yield etcd


@pytest.fixture
def catalog(etcd: Etcd, authority: Authority) -> Iterator[EtcdCatalog]:
    with closing(EtcdCatalog(etcd.urls, authority.client(), patience=60)) as catalog:
        catalog.get("ready")
        yield catalog


def test_what_was_committed_outlives_each_member_in_turn(etcd: Etcd, catalog: EtcdCatalog) -> None:
    for number, member in enumerate(etcd.members):
        assert catalog.commit(expect={}, put={f"key/{number}": b"x"})
        member.kill()
        assert len(catalog.scan("key/")) == number + 1
        member.restart()


def test_a_commit_that_gets_no_answer_is_unknown_and_is_not_repeated(
    etcd: Etcd, catalog: EtcdCatalog
) -> None:
    for member in etcd.members:
        member.pause()
    with pytest.raises(OutcomeUnknownError):
        catalog.commit(expect={"key": ABSENT}, put={"key": b"x"})
    for member in etcd.members[1:]:
        member.resume()
    assert [entry.value for entry in catalog.scan("key").values()] in ([], [b"x"])


def test_a_commit_that_was_never_sent_is_known_to_have_failed(etcd: Etcd, authority: Authority) -> None:
    for member in etcd.members:
        member.kill()
    with (
        closing(EtcdCatalog(etcd.urls, authority.client(), patience=0)) as catalog,
        pytest.raises(UnavailableError, match="majority") as caught,
    ):
        catalog.commit(expect={}, put={"key": b"x"})
    assert not isinstance(caught.value, OutcomeUnknownError)


def test_a_minority_does_not_answer(etcd: Etcd, catalog: EtcdCatalog, authority: Authority) -> None:
    catalog.commit(expect={}, put={"key": b"x"})
    for member in etcd.members[1:]:
        member.kill()
    with (
        closing(EtcdCatalog(etcd.urls, authority.client(), patience=0)) as alone,
        pytest.raises(UnavailableError),
    ):
        alone.get("key")


@pytest.mark.parametrize("place", [b"night-3", b"current"])
def test_a_bit_that_flips_in_one_member_changes_no_answer(
    etcd: Etcd, catalog: EtcdCatalog, authority: Authority, place: bytes
) -> None:
    revision = catalog.commit(expect={}, put={"current": b"night-3"})
    flip_in_place(etcd.members[0].folder / "member/snap/db", place)
    with closing(EtcdCatalog(etcd.urls[:1], authority.client(), patience=60)) as credulous:

        def is_misled() -> bool:
            catalog.commit(expect={}, put={"other": b"etcd serves its latest writes from memory"})
            return credulous.get("current") != (b"night-3", revision)

        eventually(is_misled)

    for read in (lambda fresh: {"current": fresh.get("current")}, lambda fresh: fresh.scan("cur")):
        with closing(EtcdCatalog(etcd.urls, authority.client(), patience=60)) as fresh:
            assert read(fresh) == {"current": (b"night-3", revision)}

    etcd.members[2].kill()
    with (
        closing(EtcdCatalog(etcd.urls, authority.client(), patience=0)) as fresh,
        pytest.raises(UnavailableError),
    ):
        fresh.get("current")


def test_a_poll_shows_a_change_that_one_member_hides_and_never_that_members_own_word(
    etcd: Etcd, catalog: EtcdCatalog, monkeypatch: pytest.MonkeyPatch
) -> None:
    send = Poster.post
    stale: list[tuple[int, bytes]] = []
    asked = []

    def post(client: Poster, url: str, body: bytes, timeout: float) -> tuple[int, bytes]:
        asked.append(url)
        if stale and url.startswith(etcd.urls[0]) and url.endswith("range"):
            return stale[0]
        return send(client, url, body, timeout)

    def poll() -> bytes:
        with polling():
            return value_of(catalog, "key")

    def is_asked_of_one() -> bool:
        asked.clear()
        return poll() == b"first" and len(asked) == 1

    catalog.commit(expect={}, put={"key": b"first"})
    monkeypatch.setattr(Poster, "post", post)
    eventually(is_asked_of_one)

    stale.append(send(catalog._members._poster, f"{etcd.urls[0]}/v3/kv/range", b'{"key": "a2V5"}', 60))
    catalog.commit(expect={}, put={"key": b"second"})
    eventually(lambda: poll() == b"second")
    assert {poll() for _ in range(30)} == {b"second"}


def test_a_key_that_keeps_changing_can_be_read(catalog: EtcdCatalog) -> None:
    def count() -> None:
        for number in range(100):
            with suppress(OutcomeUnknownError):
                catalog.commit(expect={}, put={"count": b"%03d" % number})

    catalog.commit(expect={}, put={"count": b""})
    with ThreadPoolExecutor() as pool:
        counting = pool.submit(count)
        seen = []
        while not counting.done():
            seen.append(catalog.get("count").revision)
    assert seen == sorted(seen)


@pytest.mark.parametrize("endpoints", [2, 3])
def test_a_renewal_does_not_rest_on_a_member_that_has_stalled(
    etcd: Etcd, catalog: EtcdCatalog, authority: Authority, monkeypatch: pytest.MonkeyPatch, endpoints: int
) -> None:
    """A leader whose disk has stalled confirms every renewal, though the others have long elected another."""
    send = Poster.post

    def post(client: Poster, url: str, body: bytes, timeout: float) -> tuple[int, bytes]:
        if not url.startswith(etcd.urls[0]):
            return send(client, url, body, timeout)
        if url.endswith("keepalive"):
            return 200, b'{"result": {"TTL": "600"}}'
        raise TimeoutError("stalled")

    living, ended = catalog.grant(600), catalog.grant(600)
    catalog.revoke(ended)
    monkeypatch.setattr(Poster, "post", post)
    for lease in (living, ended):
        with closing(EtcdCatalog(etcd.urls[:endpoints], authority.client(), patience=60)) as fresh:
            assert fresh.renew(lease) == (lease == living)


def test_a_homes_next_client_does_not_begin_with_a_member_that_is_down(
    etcd: Etcd, catalog: EtcdCatalog, authority: Authority, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each sweep opens one, so `cancel` would wait for a silent member once for each of the run's spaces."""
    home = Home(tmp_path / "home")
    home.credentials = Mock(is_node=True)
    monkeypatch.setattr(Clients, "external_etcd", lambda _: (etcd.urls, authority.client()))
    monkeypatch.setattr(home, "require_cluster", lambda: Mock(key_prefix=""))
    etcd.members[0].kill()
    catalog.get("ready")
    with closing(home.clients.catalog([])) as first:
        first.get("key")
    with closing(home.clients.catalog([])) as second:
        assert second._members._order[-1] == etcd.urls[0]


def test_a_read_that_one_member_has_answered_waits_longer_for_a_second(
    etcd: Etcd, catalog: EtcdCatalog, authority: Authority, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A leader that loses large packets starves a follower, and is deaf to clients, until it stands down."""
    send, answered = Poster.post, []

    def post(client: Poster, url: str, body: bytes, timeout: float) -> tuple[int, bytes]:
        if url.startswith(etcd.urls[0]):
            answered.append(json.loads(body)["key"])
        elif answered.count("a2V5") < 3:
            raise TimeoutError("no answer")
        return send(client, url, body, 60)

    catalog.commit(expect={}, put={"key": b"x"})
    monkeypatch.setattr(Poster, "post", post)
    with closing(EtcdCatalog(etcd.urls, authority.client(), patience=0)) as fresh:
        assert fresh.get("key").value == b"x"
