"""Storage nodes that die, pause, fill up, rot and lose their disks."""

import shutil
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from graphquilt.errors import BlobLostError, BlobUnreachedError, UnavailableError
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.transport import replicated
from graphquilt.storage.transport.connections import RequestGroup, Timing
from graphquilt.storage.transport.placement import Ring
from support.services import Authority, Stores, eventually, flip_byte

FOREVER = 1e6


def put_some(blobs: Blobs, space: str = "run", count: int = 20) -> list[BlobRef]:
    return [blobs.put_sections(space, [b"%d" % n * 5000]) for n in range(count)]


def read_back(blobs: Blobs, refs: list[BlobRef]) -> bool:
    return blobs.read_sections([(ref, 0) for ref in refs]) == [b"%d" % n * 5000 for n in range(len(refs))]


def test_any_one_node_may_die(stores: Stores) -> None:
    blobs = stores.client()
    refs = put_some(blobs)
    for node in stores.nodes:
        node.kill()
        assert read_back(blobs, refs)
        assert all(len(stores.holders(ref)) == 2 for ref in put_some(blobs, node.folder.name))
        node.restart()


def test_a_paused_node_is_never_waited_for_and_is_used_again_when_it_wakes(stores: Stores) -> None:
    blobs = stores.client(timing=Timing(0.5, FOREVER, FOREVER))
    refs = put_some(blobs)
    stores.nodes[0].pause()
    assert read_back(blobs, refs)
    newcomer = stores.client(timing=Timing(0.5, FOREVER, FOREVER))
    assert read_back(newcomer, put_some(newcomer, "later"))
    assert set(blobs.audit(refs, deep=False)) == {1, 2}
    assert blobs.spaces() == {"run", "later"}
    stores.nodes[0].resume()
    eventually(lambda: min(blobs.audit(refs, deep=False)) >= 2)


def test_a_cluster_that_is_late_everywhere_is_waited_for(stores: Stores) -> None:
    blobs = stores.client(timing=Timing(0.01, FOREVER, FOREVER))
    refs = put_some(blobs)
    for node in stores.nodes:
        node.pause()
    with ThreadPoolExecutor() as pool:
        reading, writing = pool.submit(read_back, blobs, refs), pool.submit(put_some, blobs, "later")
        auditing = pool.submit(blobs.audit, refs, deep=False)
        threading.Event().wait(1)
        for node in stores.nodes:
            node.resume()
    assert reading.result() and read_back(blobs, writing.result()) and min(auditing.result()) >= 1


def test_one_copy_is_never_acknowledged(stores: Stores) -> None:
    stores.nodes[0].kill()
    stores.nodes[1].pause()
    with pytest.raises(UnavailableError, match="waiting for 2 storage nodes"):
        stores.client(timing=Timing(0.2, 1, 1)).put_sections("run", [b"x"])


def test_a_reader_can_tell_copies_that_are_out_of_reach_from_copies_that_are_gone(stores: Stores) -> None:
    (ref,) = put_some(stores.client(), count=1)
    holders = stores.holders(ref)
    for node in holders:
        node.kill()
    with pytest.raises(BlobUnreachedError, match="no answer came from 2 storage node"):
        read_back(stores.client(), [ref])
    for node in holders:
        node.restart()
    stores.client().delete([ref])
    with pytest.raises(BlobLostError, match="no sound copy"):
        read_back(stores.client(), [ref])


def test_a_blob_is_lost_only_if_someone_is_there_to_say_so(stores: Stores) -> None:
    blobs = stores.client()
    (ref,) = put_some(blobs, count=1)
    for node in stores.holders(ref):
        node.kill()
    with pytest.raises(BlobUnreachedError):
        read_back(blobs, [ref])
    for node in stores.nodes:
        node.kill()
    with pytest.raises(UnavailableError):
        read_back(blobs, [ref])
    with pytest.raises(UnavailableError):
        blobs.audit([ref], deep=False)


def test_repair_restores_what_an_emptied_disk_held(stores: Stores) -> None:
    blobs = stores.client()
    refs = put_some(blobs)
    for node in stores.nodes:
        node.kill()
        shutil.rmtree(node.folder)
        node.restart()
        assert read_back(blobs, refs)
        assert blobs.repair(refs, deep=True) == []
        assert min(blobs.audit(refs, deep=True)) == 2


def test_repair_does_not_wait_for_a_dead_node(stores: Stores) -> None:
    blobs = stores.client()
    refs = put_some(blobs)
    stores.nodes[0].kill()
    assert blobs.repair(refs, deep=False) == []
    stores.nodes[1].kill()
    assert read_back(blobs, refs)


def test_blobs_that_are_freed_during_a_repair_make_it_wait_for_no_silent_node(stores, monkeypatch) -> None:
    blobs = stores.client()
    refs = put_some(blobs)
    gone = stores.nodes[0]
    gone.kill()
    survey, start, asked = replicated.survey, RequestGroup.start, []

    def survey_and_free(*arguments, **options):
        found = survey(*arguments, **options)
        for node in stores.nodes:
            shutil.rmtree(node.folder / "run", ignore_errors=True)
        return found

    def noting(group, node, request, *rest, **options):
        asked.extend([node] * (request.path == "/blobs"))
        return start(group, node, request, *rest, **options)

    monkeypatch.setattr(replicated, "survey", survey_and_free)
    monkeypatch.setattr(RequestGroup, "start", noting)

    assert blobs.repair(refs, deep=False, patient=False)
    assert asked
    assert gone.folder.name not in asked
    assert set(asked) < {node.folder.name for node in stores.nodes}


def test_a_rotten_copy_is_read_around_and_replaced_even_if_it_is_a_spare(stores: Stores) -> None:
    blobs = stores.client()
    content = np.random.default_rng(0).integers(0, 256, (500, 16), np.uint8)
    ref = blobs.put_table("run", content)
    source = stores.holders(ref)[0].file(ref)
    for node in stores.nodes:
        if not node.file(ref).exists():
            node.file(ref).parent.mkdir(parents=True)
            shutil.copy(source, node.file(ref))
        flip_byte(node.file(ref), 3000)
        for _ in range(10):
            assert np.array_equal(blobs.gather_rows([(ref, np.arange(500, dtype=np.uint32))]), content)
        assert blobs.examine([ref])[0].corrupt
        assert blobs.repair([ref], deep=True) == []
        assert not blobs.examine([ref])[0].corrupt


def test_repair_never_spreads_rot(stores: Stores) -> None:
    blobs = stores.client()
    (ref,) = put_some(blobs, count=1)
    first, second = stores.holders(ref)
    first.file(ref).unlink()
    flip_byte(second.file(ref), 100)
    assert blobs.repair([ref], deep=False) == [ref]
    assert stores.holders(ref) == [second]


def test_a_full_node_is_passed_over_and_keeps_no_part_of_the_blob(stores: Stores) -> None:
    full = stores.nodes[0]
    limit = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))"
    full.command[:3] = [sys.executable, "-c", limit + str(full.command[2])]
    full.restart()
    blobs = stores.client()
    assert all(stores.holders(ref) == stores.nodes[1:] for ref in put_some(blobs))
    stores.nodes[1].kill()
    with pytest.raises(UnavailableError, match="507"):
        blobs.put_sections("run", [bytes(20 << 20)])
    assert {path.name for path in full.folder.rglob("*") if path.is_file()} == {".disk", ".owner"}


@pytest.mark.parametrize("point", ["blob-before-fsync", "blob-after-fsync", "store-before-ack"])
def test_a_node_that_crashes_during_a_put_is_not_counted(stores: Stores, tmp_path: Path, point: str) -> None:
    victim, marker = stores.nodes[0], tmp_path / "crashed"
    victim.restart(GRAPHQUILT_CRASH_AT=point, GRAPHQUILT_CRASH_ONCE=str(marker))
    blobs = stores.client()
    refs = put_some(blobs)
    victim.process.wait()
    assert marker.exists() and set(blobs.audit(refs, deep=True)) == {2}
    victim.restart(GRAPHQUILT_CRASH_AT=point, GRAPHQUILT_CRASH_ONCE=str(marker))
    assert read_back(stores.client(), put_some(stores.client()))
    assert not list(victim.folder.glob(".incoming/*")) and not any(c.corrupt for c in blobs.examine(refs))


@pytest.mark.parametrize("point", ["put-after-first-copy", "put-before-return"])
def test_a_writer_that_crashes_leaves_nothing_unsound(stores: Stores, point: str) -> None:
    assert stores.put_in_a_process(b"content", GRAPHQUILT_CRASH_AT=point) == -9
    blobs = stores.client()
    ref = blobs.put_sections("run", [b"content"])
    assert blobs.audit([ref], deep=True) == [2]


def test_copies_are_found_however_far_from_their_favourite_nodes(
    tmp_path: Path, authority: Authority
) -> None:
    with closing(Stores(tmp_path, authority, 8)) as stores:
        for node in stores.nodes[2:]:
            node.kill()
        refs = put_some(stores.client())
        for node in stores.nodes[2:]:
            node.restart()
        blobs = stores.client()
        assert set(blobs.audit(refs, deep=False)) == {2}
        stores.nodes[0].kill()
        assert read_back(blobs, refs)


def test_placed_blobs_outlast_adding_nodes_and_retiring_every_old_one(
    tmp_path: Path, authority: Authority
) -> None:
    """Each change of the list of nodes deals every place to other nodes."""
    with closing(Stores(tmp_path, authority, 8)) as stores:
        everyone = list(stores.urls.items())
        stores.urls = dict(everyone[:3])
        refs = [stores.client().put_sections("run", [b"%d" % n * 5000], affinity=n) for n in range(20)]
        for retired in range(4):
            stores.urls = dict(everyone[retired:])
            blobs = stores.client()
            assert read_back(blobs, refs)
            assert blobs.repair(refs, deep=False) == []
            assert min(blobs.audit(refs, deep=True)) >= 2


def test_freeing_a_blob_spares_the_same_content_in_another_place(stores: Stores) -> None:
    blobs = stores.client()
    freed, *others = (blobs.put_sections("run", [b"same"], place) for place in (0, 1, 3, None))
    blobs.delete([freed])
    assert blobs.audit([freed, *others], deep=True) == [0, 2, 2, 2]


def test_readers_and_writers_see_no_error_while_nodes_fail_in_turn(stores: Stores) -> None:
    done = threading.Event()

    def work(worker: int) -> int:
        blobs, random = stores.client(timing=Timing(late=0.3)), np.random.default_rng(worker)
        saved = []
        while not done.is_set():
            content = random.integers(0, 256, (2000, 64), np.uint8)
            saved.append((blobs.put_table("run", content), content[::50].copy()))
            found = blobs.gather_rows([(ref, np.arange(0, 2000, 50, dtype=np.uint32)) for ref, _ in saved])
            assert np.array_equal(found, np.concatenate([rows for _, rows in saved]))
        return len(saved)

    with ThreadPoolExecutor(4) as pool:
        workers = [pool.submit(work, worker) for worker in range(4)]
        try:
            for node in stores.nodes:
                node.pause()
                done.wait(1)
                node.resume()
                done.wait(0.5)
                node.restart()
                done.wait(0.5)
        finally:
            done.set()
    assert all(worker.result() for worker in workers)


def test_readers_of_the_same_blobs_do_not_all_begin_at_the_same_node(
    stores: Stores, monkeypatch: pytest.MonkeyPatch
) -> None:
    blobs, asked, start = stores.client(), [], RequestGroup.start
    refs = [blobs.put_sections("run", [b"a"], place) for place in range(30)]
    monkeypatch.setattr(RequestGroup, "start", lambda *call: asked.append(call[1]) or start(*call))
    first_asked = set()
    for _ in range(60):
        asked.clear()
        blobs.read_sections([(ref, 0) for ref in refs])
        first_asked.add(asked[0])
    assert first_asked == set(stores.urls)


def test_a_suspect_among_a_blobs_likely_holders_does_not_hold_up_the_search(
    tmp_path: Path, authority: Authority
) -> None:
    """Every blob must be searched for after the list of nodes has changed."""
    with closing(Stores(tmp_path, authority, 6)) as stores:
        (ref,) = put_some(stores.client(), count=1)
        nodes = {node.folder.name: node for node in stores.nodes}
        order = [nodes[name] for name in Ring(nodes).order(ref)]
        holder = order[-1]
        paused = order[2]
        holder.file(ref).parent.mkdir(parents=True)
        for node in stores.holders(ref):
            node.file(ref).replace(holder.file(ref))
        paused.pause()
        blobs = stores.client(timing=Timing(FOREVER, FOREVER, FOREVER))
        blobs.avoid([paused.folder.name])
        assert read_back(blobs, [ref])


def test_blobs_are_secured_only_with_all_their_copies(stores: Stores) -> None:
    blobs = stores.client()
    lost, *others = put_some(blobs)
    blobs.delete([lost])
    shutil.rmtree(stores.nodes[0].folder / "run")
    assert blobs.secure([lost, *others]) == [lost]
    assert min(len(stores.holders(ref)) for ref in others) >= 2
    for node in stores.nodes[1:]:
        node.kill()
    with pytest.raises(UnavailableError, match="waiting for 2 storage nodes"):
        blobs.secure(others)
