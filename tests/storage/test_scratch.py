"""Scratch on the workers' own disks, and what a task does without the network."""

import os
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import psutil
import pytest

from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.runs.copies import find_lost
from graphquilt.storage.blobs import SCRATCH
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.blobs.readings import Sections
from graphquilt.storage.catalog.ownership import Stamp
from graphquilt.storage.formats import CHECKPOINT, STASHED, seal_sections
from graphquilt.storage.transport import replicated
from graphquilt.storage.transport.connections import Timing
from support.services import Authority, Stores, eventually

SPACE = "run" + SCRATCH
TABLE = np.arange(4000, dtype=np.uint8).reshape(500, 8)
ALL_ROWS = np.arange(500, dtype=np.uint32)


@pytest.fixture
def fleet(tmp_path: Path, authority: Authority) -> Iterator[Stores]:
    """Nodes 0 and 1 only store. Node 2 stores and is place 0's home, and node 3 is only place 1's home."""
    with closing(Stores(tmp_path, authority, 4)) as fleet:
        fleet.workers = {name: fleet.urls[name] for name in ("store2", "store3")}
        del fleet.urls["store3"]
        yield fleet


def test_scratch_has_a_copy_at_home_wherever_its_task_ran_and_precious_blobs_stay_on_stores(
    fleet: Stores,
) -> None:
    worker = fleet.nodes[3]
    for here in fleet.nodes[2:]:
        blobs, content = fleet.client(here=here), [here.url.encode()]
        scratch, precious = (blobs.put_sections(space, content, affinity=1) for space in (SPACE, "run"))
        assert worker in fleet.holders(scratch) and worker not in fleet.holders(precious)
        assert fleet.nodes[2] in fleet.holders(blobs.put_sections("run", content, affinity=0))
        assert fleet.client().audit([scratch, precious], deep=True) == [2, 2]
    blobs.delete([scratch])
    assert not fleet.holders(scratch) and blobs.spaces() == {SPACE, "run"}
    blobs.sweep(SPACE)
    assert blobs.spaces() == {"run"} and not (worker.folder / SPACE).exists()


def test_a_blob_is_stashed_only_at_home_and_with_room_to_spare(
    fleet: Stores, monkeypatch: pytest.MonkeyPatch
) -> None:
    blob = seal_sections("run" + STASHED, [b"cheap"], affinity=1)
    home, stranger = fleet.client(here=fleet.nodes[3]), fleet.client()
    for writer in (stranger, home):
        stranger.delete([blob.ref])
        writer.stash(blob)
        assert fleet.holders(blob.ref) == [fleet.nodes[3]]
        writer.unstash(reading := Sections([(blob.ref, 0)]))
        assert reading.sections == [b"cheap"]
    stranger.delete([blob.ref])
    monkeypatch.setattr(replicated, "_ROOM_TO_STASH", 1e18)
    home.stash(blob)
    assert fleet.holders(blob.ref) == []


def test_nobody_waits_for_the_stash_of_a_silent_home(fleet: Stores) -> None:
    blob = seal_sections("run" + STASHED, [b"cheap"], affinity=1)
    stranger = fleet.client(timing=Timing(late=0.2, patience=3600, disk_patience=3600))
    stranger.stash(blob)

    def is_found() -> bool:
        stranger.unstash(reading := Sections([(blob.ref, 0)]))
        return not reading.missing

    fleet.nodes[3].pause()
    eventually(lambda: not is_found())  # A store's children stop a moment after it does.
    eventually(lambda: stranger.stash(blob) or is_found())


def test_scratch_is_deleted_from_a_worker_that_has_not_heard_of_a_new_one(fleet: Stores) -> None:
    worker, leader = fleet.client(), fleet.client()
    leader.include(fleet.urls, {**fleet.workers, "store0": fleet.urls["store0"]})
    ref = worker.put_sections(SPACE, [b"used up"], affinity=1)
    assert fleet.nodes[3] in fleet.holders(ref)
    leader.delete([ref])
    assert fleet.holders(ref) == []


def test_a_sweep_reaches_a_store_that_has_become_only_a_worker(fleet: Stores) -> None:
    ref = fleet.client().put_sections("run", [b"erased"], affinity=0)
    assert fleet.nodes[2] in fleet.holders(ref)
    del fleet.urls["store2"]
    fleet.client().sweep("run")
    assert fleet.holders(ref) == []


def test_a_task_writes_and_reads_its_own_machines_copy_without_any_server(fleet: Stores) -> None:
    here = fleet.nodes[2]
    here.kill()
    blobs = fleet.client(here=here)
    sections, table = blobs.put_sections(SPACE, [b"a", b"b"], 0), blobs.put_table("run", TABLE, 0)
    for node in fleet.nodes:
        node.kill()
    assert blobs.read_sections([(sections, 1)]) == [b"b"]
    assert np.array_equal(blobs.gather_rows([(table, ALL_ROWS)]), TABLE)
    with pytest.raises(UnavailableError, match="waiting for 2 storage nodes that can take a copy, and 1 of"):
        blobs.put_sections("run", [b"one copy is not enough"], 0)


@pytest.mark.parametrize("tear", [lambda data: b"", lambda data: data[:999], lambda data: bytes(len(data))])
def test_scratch_that_a_power_cut_tore_is_read_around_and_repaired_or_else_lost(fleet: Stores, tear) -> None:
    here = fleet.nodes[3]
    ref = fleet.client(here=here).put_table(SPACE, TABLE, 1)
    torn = tear(here.file(ref).read_bytes())
    here.file(ref).write_bytes(torn)
    for blobs in (fleet.client(here=here), fleet.client()):
        assert np.array_equal(blobs.gather_rows([(ref, ALL_ROWS)]), TABLE)
    assert blobs.repair([ref], deep=True) == [] and blobs.audit([ref], deep=True) == [2]
    for node in fleet.holders(ref):
        node.file(ref).write_bytes(torn)
    with pytest.raises(BlobLostError):
        fleet.client(here=here).gather_rows([(ref, ALL_ROWS)])
    assert blobs.repair([ref], deep=True) == [ref]


def test_the_scratch_of_a_lost_worker_is_read_and_repaired_from_the_stores(fleet: Stores) -> None:
    ref = fleet.client(here=fleet.nodes[3]).put_sections(SPACE, [b"a"], 1)
    fleet.nodes[3].kill()
    blobs = fleet.client()
    assert blobs.read_sections([(ref, 0)]) == [b"a"]
    assert blobs.repair([ref], deep=False) == [] and blobs.audit([ref], deep=True) == [2]
    assert blobs.unreachable(5) == []


def test_scratch_on_silent_nodes_is_given_up_all_at_once(fleet: Stores) -> None:
    blobs = fleet.client(timing=Timing(late=1, patience=5, disk_patience=1e6))
    refs = [fleet.client().put_sections(SPACE, [b"a"], place) for place in range(12)]
    holders = fleet.holders(refs[1])
    gone = {ref for ref in refs if fleet.holders(ref) == holders}
    for node in holders:
        node.pause()
    assert len(gone) > 1 and set(find_lost(blobs, [refs[1]], lambda: refs)) == gone


@pytest.mark.parametrize("fault", ["another catalog's", "broken"])
def test_a_workers_unfit_disk_is_passed_over(fleet: Stores, fault: str) -> None:
    here = fleet.nodes[3]
    if fault == "broken":
        (here.folder / ".incoming").touch()
    else:
        Stamp(here.folder, here.folder.name).claim("theirs")
    holders = fleet.holders(fleet.client(here=here).put_sections(SPACE, [b"a"], 1))
    assert len(holders) == 2 and here not in holders


def test_only_precious_blobs_are_synced(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    blobs, synced = FolderBlobs(tmp_path), []
    blobs.put_sections("run", [b"stamps the folder"])
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    blobs.put_sections(SPACE, [b"a"])
    assert not synced
    ref = blobs.put_sections("run", [b"a"])
    assert (tmp_path / ref.space / ref.digest).stat().st_ino in synced


def test_a_store_lets_go_of_a_deleted_table_that_it_had_mapped(fleet: Stores) -> None:
    def is_mapped() -> bool:
        parents = [psutil.Process(node.process.pid) for node in fleet.nodes]
        processes = [process for parent in parents for process in (parent, *parent.children())]
        return any(ref.digest in Path(f"/proc/{process.pid}/maps").read_text() for process in processes)

    blobs = fleet.client()
    ref = blobs.put_table(SPACE, TABLE, 1)
    blobs.gather_rows([(ref, ALL_ROWS)])
    blobs.delete([ref])
    with pytest.raises(BlobLostError):
        blobs.gather_rows([(ref, ALL_ROWS)])
    eventually(lambda: not is_mapped())


def test_a_deletion_passes_over_a_node_that_is_down_and_may_be_repeated(fleet: Stores) -> None:
    blobs, worker = fleet.client(), fleet.nodes[3]
    elsewhere, on_worker = (blobs.put_sections(SPACE, [b"a"], place) for place in (0, 1))
    worker.kill()
    blobs.delete([elsewhere, on_worker])
    assert not fleet.holders(elsewhere) and fleet.holders(on_worker) == [worker]
    worker.restart()
    eventually(lambda: blobs.delete([on_worker]) or not fleet.holders(on_worker))


def test_one_corrupt_blob_of_scratch_has_the_others_read(tmp_path: Path) -> None:
    """Or each would be met only by a later step, which would start the run over once more."""
    with closing(FolderBlobs(tmp_path)) as blobs:
        refs = [blobs.put_sections(SPACE, [b"scratch %d" % number]) for number in range(3)]
        for ref in refs[:2]:
            (tmp_path / ref.space / ref.digest).write_bytes(bytes(ref.size))
        assert find_lost(blobs, refs[:1], lambda: refs) == refs[:2]


def test_a_store_syncs_a_checkpoint(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    file = tmp_path / f"run{CHECKPOINT}" / ("0" * 64)
    Disk(tmp_path, "store-0").write(file.parent.name, file.name, [memoryview(b"arcs")])
    assert {file.stat().st_ino, file.parent.stat().st_ino} <= set(synced)


def test_a_worker_that_is_no_store_reads_its_cache_over_the_network_at_most_once(fleet: Stores) -> None:
    worker, stranger = fleet.nodes[3], fleet.client()
    home = fleet.client(here=worker)
    home._here._volume = Mock(disk=str)  # The catalog lists no worker's disk.
    written, read = (
        each.put_sections("run.cache", [b"arcs" * n], 1) for n, each in enumerate([home, stranger], 1)
    )
    assert worker in fleet.holders(written) and worker not in fleet.holders(read)
    assert home.read_sections([(read, 0)]) == [b"arcsarcs"]
    assert stranger.audit([written, read], deep=True) == [2, 2]

    worker.file(written).write_bytes(bytes(written.size))
    assert home.read_sections([(written, 0)]) == [b"arcs"]
    for ref in (written, read):
        for store in set(fleet.holders(ref)) - {worker}:
            store.file(ref).unlink()
    assert home.read_sections([(written, 0), (read, 0)]) == [b"arcs", b"arcsarcs"]
    stranger.delete([written])
    stranger.sweep("run.cache")
    assert not fleet.holders(written) + fleet.holders(read)
