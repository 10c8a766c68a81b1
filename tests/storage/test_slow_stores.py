"""Stores that are slow or silent, and the shares of slow machines."""

import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.errors import BlobUnreachedError
from graphquilt.runs import copies
from graphquilt.storage.formats import FOR_NEXT_RUN, SCRATCH, BlobRef
from graphquilt.storage.transport.connections import Timing
from graphquilt.storage.transport.placement import Ring
from support.services import Authority, Stores
from tests.storage.test_replicated_faults import FOREVER, put_some, read_back

NAMES = [f"m{number:02}" for number in range(60)]
PATIENT = Timing(late=FOREVER, patience=FOREVER, disk_patience=FOREVER)
"""A put that is late makes a third copy, which may arrive at any time."""


@pytest.fixture
def stores(request: pytest.FixtureRequest, tmp_path: Path, authority: Authority) -> Iterator[Stores]:
    with closing(Stores(tmp_path, authority, getattr(request, "param", 4))) as stores:
        yield stores


@pytest.mark.parametrize("stores", [3, 4], indirect=True)
def test_reads_go_round_a_store_that_is_always_slow_and_never_late(stores: Stores) -> None:
    refs, blobs = put_some(stores.client(), count=40), stores.client(timing=Timing(*[FOREVER] * 3))
    slow, waited = stores.nodes[0], []
    for _ in range(6):
        slow.pause()
        began = time.monotonic()
        (waking := threading.Timer(1.5, slow.resume)).start()
        assert read_back(blobs, refs)
        waited.append(time.monotonic() - began > 1)
        waking.join()
    assert not all(waited)
    assert "store0" in blobs.take_waits()


def test_a_store_that_answers_no_ping_is_passed_over_before_it_is_late(stores: Stores, monkeypatch) -> None:
    monkeypatch.setattr(Timing, "quiet", 0.2)
    refs, timing = put_some(stores.client(), count=40), Timing(*[FOREVER] * 3)
    stores.nodes[0].pause()
    assert read_back(stores.client(timing=timing), refs)
    for ref in put_some(stores.client(timing=timing), count=40):
        assert len(stores.holders(ref)) >= 2


def test_a_store_is_quiet_only_if_others_answer(stores: Stores) -> None:
    blobs = stores.client(timing=Timing(late=20))
    stores.nodes[0].pause()
    stores.nodes[1].kill()
    assert blobs.quiet(list(stores.urls)) == {"store0", "store1"}
    for node in stores.nodes[2:]:
        node.pause()
    assert not stores.client().quiet(list(stores.urls))


def test_a_probe_finds_the_store_that_lags(stores: Stores) -> None:
    stores.nodes[2].pause()
    assert "store2" in stores.client().probe({}, without=())
    assert "store2" not in stores.client().probe({}, without=["store2"])


def test_a_suspect_fails_a_probe_by_its_own_limit_however_slow_the_others_are(stores: Stores) -> None:
    assert "store2" in stores.client().probe({"store2": 0.0}, without=())


def test_nobody_waits_for_a_silent_store_that_has_the_last_sound_copy_of_the_cache(stores: Stores) -> None:
    blobs = stores.client(timing=Timing(late=0.2, patience=FOREVER, disk_patience=FOREVER))
    ref = stores.client(timing=PATIENT).put_sections("run" + FOR_NEXT_RUN, [b"arcs"], affinity=0)
    rotten, silent = stores.holders(ref)
    rotten.file(ref).write_bytes(b"?" * ref.size)
    silent.pause()
    with pytest.raises(BlobUnreachedError):
        blobs.read_sections([(ref, 0)])


@pytest.mark.parametrize("stores", [5], indirect=True)
def test_nobody_waits_for_scratch_whose_two_holders_are_silent_while_most_stores_answer(
    stores: Stores,
) -> None:
    blobs = stores.client(timing=Timing(late=0.2, patience=FOREVER, disk_patience=FOREVER))
    spaces = ["run" + SCRATCH, "run" + FOR_NEXT_RUN]
    driver = stores.client(timing=PATIENT)
    refs = [driver.put_sections(space, [b"arcs"], place) for space in spaces for place in range(20)]
    holders = stores.holders(refs[0])
    gone = {ref for ref in refs if stores.holders(ref) == holders}
    for node in holders:
        node.pause()
    with pytest.raises(BlobUnreachedError):
        blobs.read_sections([(refs[0], 0)])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(copies, "SHORT_PING_SECONDS", 10)
        assert len(gone) > 1 and set(copies.find_lost(driver, refs[:1], lambda: refs)) == gone


@pytest.mark.parametrize("tasks", [300, 512, 1024])
def test_shares_follow_speed_and_move_only_the_slow_machines_partitions_to_their_holders(tasks: int) -> None:
    ring, speeds = Ring(NAMES, NAMES), {"m03": 0.26, "m17": 0.43, "m40": 0.7, "m41": 0}
    shares, even = ring.shares("run" + SCRATCH, speeds), Ring(NAMES, NAMES).shares("run" + SCRATCH, {})
    loads = Counter(map(shares.home, range(tasks)))
    assert max(load / speeds.get(name, 1) for name, load in loads.items()) <= tasks // len(NAMES) + 2
    assert all(loads[name] >= speed * (tasks // len(NAMES)) - 1 for name, speed in speeds.items())
    moved = [number for number in range(tasks) if shares.home(number) != even.home(number)]
    assert {even.home(number) for number in moved} == speeds.keys()
    for number in moved:
        assert shares.home(number) in ring.likely_holders(BlobRef("run" + SCRATCH, "", 0, 0, 0, 0, number))


def test_a_slow_machine_keeps_only_its_own_share_and_a_client_without_speeds_finds_all(
    stores: Stores,
) -> None:
    stores.workers = dict(stores.urls)
    blobs, speeds = stores.client(), {"store1": 0.3}
    blobs.weigh(speeds)
    refs = [blobs.put_sections("run" + SCRATCH, [b"%d" % number], affinity=number) for number in range(32)]
    homes = [blobs.shares_of("run" + SCRATCH, speeds).home(number) for number in range(32)]
    held = [ref.affinity for ref in refs if stores.nodes[1] in stores.holders(ref)]
    assert held == [number for number, home in enumerate(homes) if home == "store1"]
    assert 1 <= len(held) <= 3
    stranger = stores.client()
    assert stranger.read_sections([(ref, 0) for ref in refs]) == [b"%d" % number for number in range(32)]
    assert stranger.audit(refs, deep=False, quick=True) == [2] * 32
    stranger.delete(refs)
    assert not any(map(stores.holders, refs))
