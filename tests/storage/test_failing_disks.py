"""Disks that still list their files, and yet give bad data, errors or slow answers."""

import errno
import os
import shutil
import socket
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from unittest.mock import Mock

import pytest

from graphquilt.errors import BlobUnreachedError, UnavailableError
from graphquilt.runs import copies
from graphquilt.storage.blobs import BlobRef, disk
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.catalog import given_up
from graphquilt.storage.formats import seal_sections
from graphquilt.storage.transport.connections import RequestGroup, Timing
from graphquilt.storage.transport.placement import Ring
from graphquilt.storage.transport.replicated import ReplicatedBlobs
from graphquilt.storage.transport.wire import READER
from support.services import NODE, Authority, Store, Stores, eventually, flip_byte
from tests.storage.test_replicated_faults import FOREVER, put_some, read_back

PATIENT = Timing(FOREVER, FOREVER, FOREVER)
YEAR = 365 * 86_400
AGES = f"""
import os, sys, time
for clock in (time.time, time.monotonic):
    setattr(time, clock.__name__, lambda now=clock: now() + {YEAR} * os.path.exists(sys.argv[2] + ".aged"))
"""
"""A year passes for a node once that file is beside its folder."""
FAULT = """
import errno, io, os, stat, time
def wrap(owner, name):
    real = getattr(owner, name)
    def call(target, *rest, **options):
        is_blob = len(os.path.basename(str(target))) == 64
        if {condition}:
            {action}
        return real(target, *rest, **options)
    setattr(owner, name, call)
for name in {calls}:
    wrap(os, name)
    if name == "open":
        wrap(io, name)
"""


def afflict(node: Store, calls: list[str], action: str, condition: str = "is_blob") -> None:
    """Restart the node with a fault in these system calls."""
    node.command[2] = FAULT.format(calls=calls, action=action, condition=condition) + NODE
    node.restart()


def raising(error: str) -> str:
    return f"raise OSError(errno.{error}, os.strerror(errno.{error}))"


def first_holder(stores: Stores, ref: BlobRef) -> Store:
    name = next(Ring(stores.urls).order(ref))
    return next(node for node in stores.nodes if node.folder.name == name)


@pytest.mark.parametrize("damage", ["a wrong byte", "zeros"])
@pytest.mark.parametrize("met_by", ["a reader", "a task on that machine", "verify"])
def test_a_copy_that_has_failed_anyone_is_no_longer_counted(stores: Stores, damage, met_by) -> None:
    blobs = stores.client(timing=PATIENT)
    (ref,) = put_some(blobs, count=1)
    bad, good = stores.holders(ref)
    if damage == "zeros":
        bad.file(ref).write_bytes(bytes(ref.size))
    else:
        flip_byte(bad.file(ref), 100)
    if met_by == "verify":
        stores.client(READER).examine([ref])
    else:
        reader = stores.client(READER, PATIENT) if met_by == "a reader" else stores.client(here=bad)
        reader.avoid([good.folder.name])
        assert read_back(reader, [ref])
    eventually(lambda: blobs.audit([ref], deep=False) == [1])
    assert blobs.repair([ref], deep=False) == []
    assert blobs.examine([ref]) == blobs.examine([ref], deep=False) == [(2, 0)]


def test_one_bad_copy_has_the_rest_of_its_disk_looked_at(stores: Stores) -> None:
    blobs, dead = stores.client(timing=PATIENT), stores.nodes[0]
    refs = [ref for ref in put_some(blobs, count=60) if dead in stores.holders(ref)]
    for ref in refs:
        flip_byte(dead.file(ref), 100)
    blobs.examine(refs[:1])
    eventually(lambda: set(blobs.audit(refs, deep=False)) == {1})


def test_copies_that_failed_only_for_a_while_are_counted_again(stores: Stores, tmp_path: Path) -> None:
    (ref,) = put_some(stores.client(), count=1)
    (flag := tmp_path / "failing").touch()
    for node in stores.nodes:
        afflict(node, ["open"], raising("EIO"), f"is_blob and os.path.exists({str(flag)!r})")
    blobs = stores.client(timing=PATIENT)
    assert blobs.audit([ref], deep=True) == blobs.audit([ref], deep=False) == [0]
    flag.unlink()
    assert blobs.repair([ref], deep=False) == []
    assert blobs.audit([ref], deep=False) == [2]


def test_a_copy_whose_folder_could_not_be_synced_is_not_counted(stores: Stores) -> None:
    (ref,) = put_some(stores.client(), count=1)
    gone, _ = holders = stores.holders(ref)
    [spare] = [node for node in stores.nodes if node not in holders]
    stores.client().sweep("other")  # Every store now has its stamp.
    (spare.folder / ".incoming").mkdir(exist_ok=True)
    afflict(spare, ["fsync"], raising("EIO"), "stat.S_ISDIR(os.fstat(target).st_mode)")
    gone.kill()
    assert stores.client().repair([ref], deep=False) == []
    assert stores.client().audit([ref], deep=True) == [1]


def test_a_put_that_fails_to_sync_takes_no_copy_that_another_has_confirmed(
    tmp_path: Path, monkeypatch
) -> None:
    blob, failing = seal_sections("run", [b"precious"]), Disk(tmp_path)
    move = disk._move

    def overtaken(draft: Path, target: Path, **options: bool) -> bool:
        monkeypatch.setattr(disk, "_move", move)
        Disk(tmp_path).write("run", blob.ref.digest, [blob.data])
        return move(draft, target, **options)

    monkeypatch.setattr(disk, "_move", overtaken)
    monkeypatch.setattr(failing, "_sync_folders", Mock(side_effect=OSError("too many open files")))
    with pytest.raises(OSError, match="too many"):
        failing.write("run", blob.ref.digest, [blob.data])
    assert (tmp_path / "run" / blob.ref.digest).read_bytes() == blob.data


@pytest.mark.parametrize("calls", [["stat", "replace"], ["open"]], ids=["it takes no write", "it does"])
def test_a_failing_disk_has_each_of_its_copies_replaced_just_once(
    tmp_path: Path, authority: Authority, calls: list[str]
) -> None:
    with closing(Stores(tmp_path, authority, 5, cores=1)) as stores:
        refs, failing = put_some(stores.client(timing=PATIENT)), stores.nodes[0]
        afflict(failing, calls, raising("EIO"), "is_blob or len(os.path.basename(str(rest[:1]))) > 64")
        for _ in range(3):
            assert stores.client(timing=PATIENT).repair(refs, deep=True) == []
            assert {len(set(stores.holders(ref)) - {failing}) for ref in refs} == {2}


def test_a_disk_that_trickles_its_answers_holds_up_no_repair(stores: Stores) -> None:
    refs = put_some(stores.client(timing=PATIENT), count=60)
    slow = stores.nodes[0]
    afflict(slow, ["stat"], "time.sleep(0.3)")
    counted = stores.client(timing=Timing(1, FOREVER, FOREVER)).audit(refs, deep=False)
    assert min(counted) == 1


@pytest.mark.parametrize("error", ["EMFILE", "EIO"])
def test_a_store_that_cannot_open_a_file_does_not_say_that_it_is_lost(stores: Stores, error: str) -> None:
    (ref,) = put_some(stores.client(), count=1)
    for node in stores.holders(ref):
        afflict(node, ["open"], raising(error))
    blobs = stores.client()
    with pytest.raises(BlobUnreachedError) as caught:
        read_back(blobs, [ref])
    assert len(caught.value.unreached) == 2
    assert blobs.gone([ref], overdue=False) == blobs.surely_lost([ref], overdue=True) == []
    assert blobs.gone([ref], overdue=True) == ([ref] if error == "EIO" else [])


def test_a_blob_is_on_no_disk_only_if_every_store_says_so(stores: Stores) -> None:
    blobs = stores.client(timing=Timing(0.5, 1, 1))
    (ref,) = put_some(blobs, count=1)
    rotten, away = stores.holders(ref)
    flip_byte(rotten.file(ref), 100)
    away.pause()
    assert blobs.surely_lost([ref], overdue=True) == blobs.gone([ref], overdue=True) == []
    away.file(ref).unlink()
    away.resume()
    assert stores.client().surely_lost([ref], overdue=True) == []
    assert stores.client().gone([ref], overdue=False) == [ref]


def test_a_deep_audit_reads_the_disk_and_not_the_cache(tmp_path: Path) -> None:
    def fetched() -> int:
        return int(Path("/proc/thread-self/io").read_text().split("\nread_bytes:")[1].split()[0])

    blobs = FolderBlobs(tmp_path)
    ref = blobs.put_sections("run", [bytes(5 << 20)])
    before = fetched()
    assert blobs.audit([ref], deep=True) == [1]
    while_cached = fetched() - before
    with (tmp_path / ref.space / ref.digest).open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        before = fetched()
        file.read()
    if fetched() == before:
        pytest.skip("this file system has no disk")
    assert while_cached >= ref.size


def test_a_file_system_without_direct_reads_is_audited_too(tmp_path: Path, monkeypatch) -> None:
    def refuse_direct(path, flags, *rest, real=os.open):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, "no")
        return real(path, flags, *rest)

    blobs = FolderBlobs(tmp_path)
    ref = blobs.put_sections("run", [b"a"])
    monkeypatch.setattr(disk.os, "open", refuse_direct)
    assert blobs.audit([ref], deep=True) == [1]


def test_a_large_read_asks_each_silent_store_only_once(authority: Authority, monkeypatch) -> None:
    asked, start = [], RequestGroup.start

    def note(group, node, request):
        if request.path == "/sections":
            asked.append(node)
            assert len(asked) <= 20
        return start(group, node, request)

    monkeypatch.setattr(RequestGroup, "start", note)
    refs = [BlobRef("run", f"{n:016x}" * 4, 100, 0, 1, 0, n) for n in range(200)]
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(20)]
        urls = {f"s{n}": f"https://127.0.0.1:{each.getsockname()[1]}" for n, each in enumerate(listeners)}
        blobs = stack.enter_context(closing(ReplicatedBlobs(urls, authority.keys(), str, Timing(0.2, 1, 1))))
        with suppress(UnavailableError):
            blobs.read_sections([(ref, 0) for ref in refs])
    assert sorted(asked) == sorted(urls)


@pytest.mark.parametrize("fate", ["goes away", "is emptied", "is deleted"])
def test_a_volume_that_goes_away_under_its_store_has_lost_nothing(stores: Stores, fate: str) -> None:
    """Only a disk that is still there can say that it was emptied."""
    blobs = stores.client(timing=PATIENT)
    (ref,) = put_some(blobs, count=1)
    holders = stores.holders(ref)
    for node in holders:
        if fate == "goes away":
            node.folder.rename(node.folder.with_suffix(".away"))
        else:
            shutil.rmtree(node.folder / ref.space if fate == "is emptied" else node.folder)
    blobs.sweep("other")  # Any write stamps the bare mount point.
    assert blobs.examine([ref]) == [(0, 0)]
    assert blobs.gone([ref], overdue=True) == ([ref] if fate == "is emptied" else [])
    assert blobs.surely_lost([ref], overdue=True) == []

    for node in holders:
        node.restart()
    blobs = stores.client(timing=PATIENT)
    assert blobs.surely_lost([ref], overdue=True) == [], "a snapshot from before the blob looks the same"
    given_up.add(stores.catalog, [ref])
    assert blobs.surely_lost([ref], overdue=False) == [ref]


def test_stores_that_start_with_no_trace_of_their_volumes_have_lost_nothing(
    stores: Stores, monkeypatch
) -> None:
    """That holds however long they run and whatever they take."""
    (ref,) = put_some(stores.client(timing=PATIENT), count=1)
    holders = stores.holders(ref)
    for node in holders:
        node.kill()
        node.folder.rename(node.folder.with_suffix(".away"))
        node.command[2] = AGES + NODE
        node.restart()
    blobs = stores.client(timing=PATIENT)
    assert blobs.surely_lost([ref], overdue=False) == []

    later = [blobs.put_sections("later", [b"%d" % place], place) for place in range(3)]
    copies.forget_void_losses(stores.catalog, blobs, lambda: [ref, *later])
    for node in holders:
        node.folder.with_suffix(".aged").touch()
    for clock in (time.time, time.monotonic):
        monkeypatch.setattr(time, clock.__name__, lambda now=clock: now() + YEAR)
    blobs = stores.client(timing=PATIENT)
    copies.forget_void_losses(stores.catalog, blobs, lambda: [ref, *later])
    assert blobs.surely_lost([ref], overdue=True) == []
    for node in holders:
        node.restart()
    assert blobs.surely_lost([ref], overdue=True) == []
    given_up.add(stores.catalog, [ref])
    assert blobs.surely_lost([ref], overdue=True) == [ref]

    for node in holders:
        node.folder.rename(node.folder.with_suffix(".hidden"))
        node.folder.with_suffix(".away").rename(node.folder)
    assert blobs.audit([ref], deep=True) == [2]
    assert 0 in blobs.audit(later, deep=True)
    assert blobs.surely_lost(later, overdue=True) == [], "what the volumes hide is not lost either"


def test_stores_that_start_from_snapshots_of_their_disks_have_lost_nothing(stores: Stores) -> None:
    put_some(blobs := stores.client(timing=PATIENT), count=3)
    eventually(lambda: all(blobs.disks().values()))
    for node in stores.nodes:
        shutil.copytree(node.folder, node.folder.with_suffix(".snapshot"))
    ref = blobs.put_sections("later", [b"confirmed"])
    copies.forget_void_losses(stores.catalog, blobs, lambda: [ref])
    for node in stores.holders(ref):
        node.kill()
        node.folder.rename(node.folder.with_suffix(".away"))
        node.folder.with_suffix(".snapshot").rename(node.folder)
        node.restart()
    blobs = stores.client(timing=PATIENT)
    assert blobs.surely_lost([ref], overdue=True) == []
    copies.forget_void_losses(stores.catalog, blobs, lambda: [ref])
    assert blobs.surely_lost([ref], overdue=True) == []


def take_snapshots(stores: Stores) -> None:
    for node in stores.nodes:
        shutil.copytree(node.folder, node.folder.with_suffix(".snapshot"))


def roll_back(node: Store) -> None:
    """A store remembers no write, so this is also its machine being resumed from a snapshot."""
    node.folder.rename(node.folder.with_suffix(".away"))
    node.folder.with_suffix(".snapshot").rename(node.folder)


@pytest.mark.parametrize("the_other", ["goes back too", "loses its copy", "rots"])
def test_a_disk_that_goes_back_under_its_running_store_proves_no_loss(stores: Stores, the_other: str) -> None:
    put_some(blobs := stores.client(timing=PATIENT), count=3)
    take_snapshots(stores)
    ref = blobs.put_sections("later", [b"confirmed"])
    first, second = stores.holders(ref)
    roll_back(first)
    if the_other == "goes back too":
        roll_back(second)
    elif the_other == "rots":
        flip_byte(second.file(ref), 30)
    else:
        second.file(ref).unlink()
    copies.forget_void_losses(stores.catalog, blobs, lambda: [ref])
    assert blobs.surely_lost([ref], overdue=True) == []
    given_up.add(stores.catalog, [ref])
    assert blobs.surely_lost([ref], overdue=True) == [ref]


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_a_disk_that_goes_back_to_before_a_repair_proves_no_loss(stores: Stores, is_trimmed: bool) -> None:
    (ref,) = put_some(blobs := stores.client(timing=PATIENT), count=1)
    first, second, third = (stores.nodes[int(name[-1])] for name in Ring(stores.urls).order(ref))
    if is_trimmed:  # The first store got its copy last, by a late put.
        shutil.copytree(first.folder / ref.space, third.folder / ref.space, dirs_exist_ok=True)
        third.restart()
        blobs.trim([ref], lambda: True)
        assert not third.file(ref).exists()
        shutil.rmtree(first.folder / ref.space)
    else:
        take_snapshots(stores)
        first.file(ref).unlink()
        blobs.avoid([first.folder.name])
        blobs.repair([ref], deep=False)
        assert third.file(ref).exists()
        roll_back(third)
    copies.forget_void_losses(stores.catalog, blobs, lambda: [ref])
    flip_byte(second.file(ref), 100)
    assert blobs.surely_lost([ref], overdue=True) == []


def test_a_store_that_was_taken_out_before_its_blobs_were_copied_has_lost_nothing(stores: Stores) -> None:
    (ref,) = put_some(stores.client(timing=PATIENT), count=1)
    rotten, taken_out = stores.holders(ref)
    flip_byte(rotten.file(ref), 100)
    del stores.urls[taken_out.folder.name]
    assert stores.client(timing=PATIENT).surely_lost([ref], overdue=True) == []


def test_a_disk_takes_only_scratch_until_the_catalog_lists_it(stores: Stores) -> None:
    for node in stores.nodes:
        node.kill()
        shutil.rmtree(node.folder)
        node.command[2] = NODE.replace("FolderCatalog(folder.parent)", "FolderCatalog(folder / 'nowhere')")
        node.restart()
    stores.client().put_sections("run.scratch", [b"a"])
    with pytest.raises(UnavailableError, match="waiting for the catalog"):
        stores.client().put_sections("run", [b"a"])


def test_a_disk_that_is_swapped_under_its_store_is_filled_again(stores: Stores) -> None:
    (ref,) = put_some(stores.client(timing=PATIENT), count=1)
    swapped, _ = holders = stores.holders(ref)
    next(node for node in stores.nodes if node not in holders).kill()
    swapped.folder.rename(swapped.folder.with_suffix(".away"))
    assert stores.client(timing=PATIENT).repair([ref], deep=False) == []
    assert stores.holders(ref) == holders
