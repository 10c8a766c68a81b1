"""Links that are dead between live machines, and stores that are slow."""

import itertools
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

from graphquilt.errors import BlobLostError, BlobUnreachedError
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.formats import seal_sections
from graphquilt.storage.transport import connections, links
from graphquilt.storage.transport.connections import RequestGroup, StoreCall, StoreConnections, Timing
from graphquilt.storage.transport.links import Address, HttpRequest, Links, Transfer
from graphquilt.storage.transport.placement import Ring
from graphquilt.storage.transport.replicated import ReplicatedBlobs, Topology
from graphquilt.storage.transport.wire import READER, WRITER, request_body
from support.services import Authority, Stores, eventually
from tests.storage.test_replicated_faults import FOREVER, put_some, read_back

PATIENT = Timing(0.3, FOREVER, FOREVER)


@pytest.fixture
def dead_end() -> Iterator[socket.socket]:
    """A port that accepts connections and never answers, as a link that drops packets would."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener


def worker_cut_off_from_two(
    stores: Stores, dead_end: socket.socket, folder: Path, monkeypatch: pytest.MonkeyPatch
) -> ReplicatedBlobs:
    begin = Links.begin

    def begin_unless_dead(
        links: Links, node: Address, request: HttpRequest, relay: Address | None
    ) -> Transfer:
        if (relay or node).name == "store2":
            return begin(links, node, request, relay)
        return begin(
            links, node._replace(url=f"https://127.0.0.1:{dead_end.getsockname()[1]}"), request, None
        )

    monkeypatch.setattr(Links, "begin", begin_unless_dead)
    here = Disk(folder / "worker", "worker")
    return ReplicatedBlobs(stores.urls, stores.authority.keys(), lambda: "ours", PATIENT, here=here)


def test_a_worker_that_can_reach_neither_copy_reads_and_writes_through_a_third_node(
    stores: Stores, dead_end: socket.socket, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    refs = put_some(stores.client(), count=40)
    assert any(stores.nodes[2] not in stores.holders(ref) for ref in refs)
    with closing(worker_cut_off_from_two(stores, dead_end, tmp_path, monkeypatch)) as blobs:
        assert read_back(blobs, refs)
        large = bytes(range(256)) * 40_000
        ref = blobs.put_sections("later", [large])
        assert len(stores.holders(ref)) >= 2
        stores.nodes[2].file(ref).unlink(missing_ok=True)
        assert blobs.read_sections([(ref, 0)]) == [large]


def test_a_link_that_refuses_connections_is_relayed_too(
    stores: Stores, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    refs = put_some(stores.client(), count=40)

    def can_read() -> bool:
        with suppress(BlobUnreachedError):
            return read_back(blobs, refs)
        return False

    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        with closing(worker_cut_off_from_two(stores, refusing, tmp_path, monkeypatch)) as blobs:
            eventually(can_read)


@pytest.mark.parametrize(("role", "relayed"), [(WRITER, True), (READER, False), ("guest", False)])
def test_only_a_node_may_use_a_relay(shared_stores: Stores, role: str, relayed: bool) -> None:
    client = StoreConnections(shared_stores.urls, shared_stores.authority.keys(role), Timing())
    client.routes["store0"] = "store1"
    with closing(client), RequestGroup(client, FOREVER) as group:
        call: StoreCall = group.start("store0", HttpRequest("POST", "/audit", request_body([])))
        list(group)
    assert call.succeeded == relayed


def test_an_avoided_store_is_used_only_when_no_other_will_do(stores: Stores) -> None:
    refs = put_some(stores.client())
    blobs = stores.client(timing=Timing(FOREVER, FOREVER, FOREVER))
    blobs.avoid(["store0"])
    stores.nodes[0].pause()
    assert read_back(blobs, refs)
    assert read_back(blobs, put_some(blobs, "later"))
    stores.nodes[0].resume()
    stores.nodes[1].kill()
    assert read_back(blobs, refs)


def test_a_blob_that_was_found_by_asking_every_store_does_not_wait_for_a_suspect(
    tmp_path: Path, authority: Authority
) -> None:
    """That is how blobs are found that were put on a smaller cluster, or by an earlier version."""
    with closing(Stores(tmp_path, authority, 8, cores=1)) as stores:
        everyone = stores.urls
        stores.urls = {name: everyone[name] for name in ("store1", "store2")}
        refs = put_some(stores.client(), count=100)
        stores.urls = everyone
        blobs = stores.client(timing=Timing(FOREVER, FOREVER, FOREVER))
        blobs.avoid(["store0"])
        stores.nodes[0].pause()
        ring = Ring(everyone)
        [stray, *_] = (ref for ref in refs if set(ring.likely_holders(ref)).isdisjoint(list(everyone)[:3]))
        assert blobs.read_sections([(stray, 0)])


def test_no_store_is_suspected_while_the_others_keep_answering(
    stores: Stores, monkeypatch: pytest.MonkeyPatch
) -> None:
    """In a fleet that is busy everywhere, some answer is always the last."""
    clock = itertools.count(step=0.001)
    monkeypatch.setattr(connections, "time", SimpleNamespace(monotonic=lambda: next(clock)))
    monkeypatch.setattr(links, "time", connections.time)
    client = StoreConnections(stores.urls, stores.authority.keys(), Timing(late=1))
    ping = HttpRequest("POST", "/audit", request_body([]))
    stores.nodes[0].pause()
    with closing(client), RequestGroup(client, FOREVER) as group:
        slow = group.start("store0", ping)
        group.start("store1", ping)
        for call in group:
            if call is slow:
                break
            if next(clock) < 3:
                group.start("store1", ping)
            else:
                clock = itertools.count(100)
    assert slow.late and next(clock) > 100


def test_probing_a_paused_store_leaves_a_task_its_connections_to_the_others(
    stores: Stores, monkeypatch: pytest.MonkeyPatch
) -> None:
    used = defaultdict(set)
    begin = Links.begin

    def note_links(links: Links, node: Address, request: HttpRequest, relay: Address | None) -> Transfer:
        used[threading.current_thread().name].add(links)
        return begin(links, node, request, relay)

    refs = put_some(stores.client())
    monkeypatch.setattr(Links, "begin", note_links)
    blobs = stores.client(timing=PATIENT)
    stores.nodes[0].pause()
    eventually(lambda: read_back(blobs, refs) and used["probe-stores"])
    assert read_back(blobs, refs)
    assert len(used[threading.current_thread().name]) == 1


@pytest.mark.parametrize(("section_bytes", "at_once"), [(1000, 12), (1_000_000, 8)])
def test_fewer_stores_are_asked_at_once_for_large_replies(
    tmp_path: Path, authority: Authority, monkeypatch: pytest.MonkeyPatch, section_bytes: int, at_once: int
) -> None:
    running: list[int] = []
    advance = Links.advance

    def count_and_advance(links: Links, seconds: float) -> int:
        running.append(len(links._running))
        return advance(links, seconds)

    with closing(Stores(tmp_path, authority, 12, cores=1)) as stores:
        blobs = stores.client(timing=Timing(FOREVER, FOREVER, FOREVER))
        sections = [bytes([task]) * section_bytes for task in range(48)]
        refs = [blobs.put_sections("run", [section], task) for task, section in enumerate(sections)]
        monkeypatch.setattr(Links, "advance", count_and_advance)
        assert blobs.read_sections([(ref, 0) for ref in refs]) == sections
    assert max(running) == at_once


def test_large_replies_are_no_reason_to_find_silent_stores_a_few_at_a_time(
    authority: Authority, dead_end: socket.socket
) -> None:
    url = f"https://127.0.0.1:{dead_end.getsockname()[1]}"
    urls = {f"store{number}": url for number in range(40)}
    client = StoreConnections(urls, authority.keys(), PATIENT)
    with closing(client), RequestGroup(client, FOREVER) as group:
        for node in urls:
            group.start(node, HttpRequest("POST", "/audit", request_body([])))
        group.expect(1 << 30)
        late = iter(group)
        for _ in range(9):
            next(late)
        assert client.silent() == set(urls)


def test_no_connection_outlasts_reconnecting_even_if_it_was_in_use(stores: Stores) -> None:
    with closing(StoreConnections(stores.urls, stores.authority.keys(), PATIENT)) as pool:
        idle, busy = pool.borrow(), pool.borrow()
        pool.give_back(idle)
        pool.reconnect()
        pool.give_back(busy)
        fresh = pool.borrow()
        assert fresh not in (idle, busy)
        pool.give_back(fresh)
        assert pool.borrow() is fresh


@pytest.mark.parametrize("reason", ["a blob is missing", "it is old", "copies are counted"])
def test_a_connection_that_may_lead_to_a_stores_old_machine_is_given_up(
    stores: Stores, monkeypatch: pytest.MonkeyPatch, reason: str
) -> None:
    def connections_after_a_ping() -> set[int]:
        assert not blobs.unreachable(60)
        ports = {node.port for node in stores.nodes}
        return {
            one.laddr.port
            for one in psutil.Process().net_connections()
            if one.raddr and one.raddr.port in ports
        }

    if reason == "it is old":
        monkeypatch.setattr(connections, "_LIFETIME_SECONDS", 1)
    monkeypatch.setattr(connections, "_LOOKUP_SECONDS", FOREVER)
    blobs = stores.client(timing=Timing(FOREVER, FOREVER, FOREVER))
    before = connections_after_a_ping()
    if reason == "it is old":
        time.sleep(2.1)
    elif reason == "copies are counted":
        monkeypatch.setattr(connections, "_look_up", lambda _: set())  # Nothing shows that one has moved.
        monkeypatch.setattr(connections, "_DNS_PATIENCE_SECONDS", 0, raising=False)
        monkeypatch.setattr(Blobs, "secure", lambda *_, **__: connections_after_a_ping())
        assert blobs.secure([]) - before
    else:
        never_written = [(seal_sections("run", [b"never written"]).ref, 0)]
        with pytest.raises(BlobLostError):
            blobs.read_sections(never_written)
        assert connections_after_a_ping() == before, "no name leads elsewhere yet"
        monkeypatch.setattr(connections, "_look_up", lambda _: {"127.0.0.2"})
        with pytest.raises(BlobLostError):
            blobs.read_sections(never_written)
    assert connections_after_a_ping() - before


@pytest.mark.parametrize("reason", ["a blob is missing", "it is old"])
@pytest.mark.parametrize(
    "dns", ["refuses", "is silent", "lacks one name", "lacks one, and others have moved"]
)
def test_connections_are_kept_while_no_new_ones_could_be_made(
    stores: Stores, monkeypatch: pytest.MonkeyPatch, reason: str, dns: str
) -> None:
    outage_ends = threading.Event()
    lookups = itertools.count()

    def look_up(*_: object) -> list[tuple[tuple[str, int]]]:
        if dns == "is silent":
            outage_ends.wait()
        if dns in ("refuses", "is silent") or next(lookups) == 0:
            raise socket.gaierror
        return [(("127.0.0.1" if dns == "lacks one name" else "127.0.0.2", 0),)]

    def connections_after_a_ping() -> set[int]:
        assert not blobs.unreachable(60)
        ports = {node.port for node in stores.nodes}
        found = psutil.Process().net_connections()
        return {one.laddr.port for one in found if one.raddr and one.raddr.port in ports}

    blobs = stores.client(timing=Timing(FOREVER, FOREVER, FOREVER))
    before = connections_after_a_ping()
    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    monkeypatch.setattr(connections, "_LOOKUP_SECONDS", 0 if dns == "is silent" else FOREVER, raising=False)
    try:
        if reason == "it is old":
            monkeypatch.setattr(connections, "_LIFETIME_SECONDS", -1)
        else:
            with pytest.raises(BlobLostError):
                blobs.read_sections([(seal_sections("run", [b"never written"]).ref, 0)])
        assert (connections_after_a_ping() != before) == ("moved" in dns)
    finally:
        outage_ends.set()


def test_copies_are_counted_only_after_a_short_outage_of_dns(
    stores: Stores, monkeypatch: pytest.MonkeyPatch
) -> None:
    blobs = stores.client(timing=Timing(FOREVER, FOREVER, FOREVER))
    assert not blobs.unreachable(60)
    failures = 2

    def look_up(url: str) -> set[str]:
        """The other names are in /etc/hosts."""
        nonlocal failures
        if failures and url.endswith(f":{stores.nodes[0].port}"):
            failures -= 1
            return set()
        return {"127.0.0.1"}

    monkeypatch.setattr(connections, "_look_up", look_up)
    monkeypatch.setattr(Blobs, "secure", lambda *_, **__: failures)
    assert blobs.secure([]) == 0


def test_copies_are_counted_on_the_stores_that_are_listed_after_the_wait_for_dns(
    stores: Stores, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The first has been taken out, so its name is not waited for. The second goes during the wait."""
    blobs = stores.client(timing=Timing(FOREVER, FOREVER, FOREVER))
    assert not blobs.unreachable(60)
    listed = dict(blobs._stores.urls)
    first, second, *others = listed
    retired = listed.pop(first)

    def look_up(url: str) -> set[str]:
        assert url != retired
        listed.pop(second, None)
        return {"127.0.0.1"}

    blobs._latest = lambda: Topology(dict(listed), {}, {}, 2)
    ref = seal_sections("run", [b"any"]).ref
    monkeypatch.setattr(connections, "_look_up", look_up)
    monkeypatch.setattr(Blobs, "secure", lambda *_, **__: set(blobs._ring.order(ref)))
    assert blobs.secure([]) == set(others)
