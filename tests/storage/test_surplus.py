"""A third copy goes, and no other ever does."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.runs.copies import in_need_of_repair
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.transport.connections import StoreConnections
from support.services import NODE, Authority, Stores, eventually, flip_byte
from tests.storage.test_failing_disks import PATIENT, afflict


def put_thrice(stores: Stores, content: bytes) -> BlobRef:
    ref = stores.client(timing=PATIENT).put_sections("run", [content])
    source = stores.holders(ref)[0].file(ref)
    for node in stores.nodes:
        if not node.file(ref).exists():
            node.file(ref).parent.mkdir(exist_ok=True)
            shutil.copy(source, node.file(ref))
    return ref


def test_a_third_copy_is_removed_only_while_two_others_are_sound(stores: Stores) -> None:
    blobs = stores.client(timing=PATIENT)
    plentiful, rotten, dwindling = refs = [put_thrice(stores, b"%d" % n) for n in range(3)]
    flip_byte(stores.nodes[0].file(rotten), 30)
    blobs.trim(refs, lambda: False)
    assert [len(stores.holders(ref)) for ref in refs] == [3, 3, 3]

    def lose_a_preferred_copy() -> bool:
        first = next(blobs._ring.order(dwindling))
        (stores.nodes[0].folder.with_name(first) / "run" / dwindling.digest).unlink(missing_ok=True)
        return True

    blobs.trim(refs, lose_a_preferred_copy)
    assert blobs.audit(refs, deep=True) == [2, 2, 2]
    assert len(stores.holders(plentiful)) == 2


@pytest.mark.parametrize("meanwhile", ["its time passes", "the store restarts"])
def test_a_trim_that_comes_late_removes_nothing(stores: Stores, monkeypatch, meanwhile: str) -> None:
    ref, broadcast, trims = put_thrice(stores, b"a"), StoreConnections.broadcast, []
    for node in stores.nodes if meanwhile == "its time passes" else ():
        node.command[2] = (
            "from graphquilt.storage.transport import surplus; surplus.WARRANT_SECONDS = 0" + NODE
        )
        node.restart()

    def delay_trims(connections, requests, **options):
        requests = list(requests)
        for name, request in requests:
            if request.path == "/trim":
                trims.append(name)
                if meanwhile == "the store restarts":
                    next(node for node in stores.nodes if node.folder.name == name).restart()
        return broadcast(connections, requests, **options)

    monkeypatch.setattr(StoreConnections, "broadcast", delay_trims)
    stores.client(timing=PATIENT).trim([ref], lambda: True)
    assert trims
    assert len(stores.holders(ref)) == 3


def test_a_third_copy_that_is_known_to_be_corrupt_is_mended_without_a_scrub(stores: Stores) -> None:
    blobs, ref = stores.client(timing=PATIENT), put_thrice(stores, b"a")
    *_, last = blobs._ring.order(ref)
    flip_byte(stores.nodes[0].folder.with_name(last) / "run" / ref.digest, 30)
    blobs.examine([ref])
    assert blobs.repair(in_need_of_repair(blobs, [ref]), deep=False) == []
    assert blobs.examine([ref]) == [(3, 0)]


def test_a_removal_that_hangs_on_the_disk_takes_no_copy_that_has_since_been_counted(
    stores: Stores, tmp_path: Path
) -> None:
    """Only one thread of the store hangs, so it goes on answering audits. Its clock jumps with the hang."""
    blobs, ref = stores.client(timing=PATIENT), put_thrice(stores, b"a")
    first, _, last = (stores.nodes[int(name[-1])] for name in blobs._ring.order(ref))
    hangs, ends = tmp_path / "hangs", tmp_path / "ends"
    hang = (
        f"os.makedirs({str(hangs)!r}, exist_ok=True); "
        f"[time.sleep(0.05) for _ in iter(lambda: os.path.exists({str(ends)!r}), True)]; "
        "time.clock_gettime = lambda _: float('inf')"
    )
    afflict(last, ["unlink", "replace", "rename"], hang)
    with ThreadPoolExecutor(1) as thread:
        trimming = thread.submit(blobs.trim, [ref], lambda: True)
        try:
            eventually(lambda: hangs.exists() or trimming.done())
            first.file(ref).unlink()
            assert stores.client(timing=PATIENT).secure([ref]) == []
        finally:
            ends.touch()
    assert hangs.exists()
    assert len(stores.holders(ref)) == 2


def test_a_copy_beyond_the_likely_holders_is_read_and_mended(tmp_path: Path, authority: Authority) -> None:
    """A blob's old stores may be far down its order once many have been added."""
    with closing(Stores(tmp_path, authority, 5, cores=1)) as stores:
        blobs = stores.client(timing=PATIENT)
        ref = blobs.put_sections("run", [b"precious" * 10])
        *_, last = blobs._ring.order(ref)
        (stray := tmp_path / last / "run" / ref.digest).parent.mkdir()
        shutil.copy(stores.holders(ref)[0].file(ref), stray)
        flip_byte(stray, 30)
        assert blobs.examine([ref]) == [(2, 1)]
        assert blobs.repair([ref], deep=True) == []
        assert blobs.examine([ref]) == [(3, 0)]
