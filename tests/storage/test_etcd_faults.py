from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.errors import OutcomeUnknownError, UnavailableError
from graphquilt.storage.catalog import ABSENT
from graphquilt.storage.etcd import EtcdCatalog
from support.services import Authority, Etcd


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
