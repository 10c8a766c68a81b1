"""A store accepts changes from only one catalog, and answers only to its own name."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.errors import UnavailableError
from graphquilt.storage.catalog.ownership import Stamp, WrongOwnerError
from graphquilt.storage.transport.replicated import ReplicatedBlobs
from support.services import NODE, Stores, flip_byte
from tests.storage.test_failing_disks import FAULT, PATIENT


def test_another_catalog_neither_writes_nor_deletes_until_it_adopts_the_stores(stores: Stores) -> None:
    ours, theirs = stores.client(), stores.client(catalog="theirs")
    refs = [ours.put_sections("run", [b"ours"], place) for place in range(3)]
    stores.nodes[0].restart()

    theirs.delete(refs)
    theirs.sweep("run")
    with pytest.raises(UnavailableError, match="belongs to catalog ours, and this is catalog theirs"):
        theirs.put_sections("run", [b"theirs"])
    assert ours.audit(refs, deep=True) == [2, 2, 2]

    assert theirs.adopt() == []
    theirs.put_sections("run", [b"theirs"])
    ours.sweep("run")
    assert theirs.audit(refs, deep=True) == [2, 2, 2]


def test_a_store_that_returns_empty_is_stamped_by_the_next_write(stores: Stores) -> None:
    blobs = stores.client()
    ref = blobs.put_sections("run", [b"ours"])
    emptied = stores.holders(ref)[0]
    shutil.rmtree(emptied.folder)
    blobs.put_sections("run", [b"ours"])
    stores.client(catalog="theirs").sweep("run")
    assert emptied.file(ref).exists()


def test_two_names_that_lead_to_one_store_do_not_make_two_copies(stores: Stores) -> None:
    ref = stores.client().put_sections("run", [b"ours"])
    holder = stores.holders(ref)[0]
    urls = {holder.folder.name: holder.url, "alias": holder.url}
    with closing(ReplicatedBlobs(urls, stores.authority.keys(), lambda: "ours")) as blobs:
        assert blobs.audit([ref], deep=True) == [1]
        assert blobs.unreachable(60) == ["alias"]
        with pytest.raises(UnavailableError, match=f"this address leads to {holder.folder.name}"):
            blobs.put_sections("run", [b"more"])


def test_two_stores_cannot_share_a_folder(tmp_path: Path) -> None:
    Stamp(tmp_path, "one").claim()
    for take_over in (False, True):
        with pytest.raises(WrongOwnerError, match="the disk of one, and not of two"):
            Stamp(tmp_path, "two").claim("ours", take_over=take_over)


def test_a_corrupt_stamp_does_not_lock_out_the_owner(tmp_path: Path) -> None:
    stamp = Stamp(tmp_path, "one")
    stamp.claim("ours")
    flip_byte(tmp_path / ".owner", 5)
    stamp.claim("ours")
    assert stamp.owner() == ("one", "ours")


def test_an_empty_store_goes_to_its_own_clusters_catalog_whoever_writes_first(stores: Stores) -> None:
    for node in stores.nodes:
        node.command[2] = NODE.replace("cores=int(cores)", "cores=1, own_catalog=lambda: 'ours'")
        node.restart()
    with pytest.raises(UnavailableError, match="belongs to catalog ours"):
        stores.client(catalog="theirs").put_sections("run", [b"theirs"])
    stores.client().put_sections("run", [b"ours"])


FIRST, SECOND = "ours-1-aa", "ours-2-bb"


def follow(stores: Stores, file: Path, epoch: str) -> None:
    """Restart the stores with a catalog of their own, which is in the epoch that the file has."""
    file.write_text(epoch)
    for node in stores.nodes:
        asks = f"own_catalog=__import__('pathlib').Path('{file}').read_text"
        node.command[2] = NODE.replace("cores=int(cores)", f"cores=1, {asks}")
        node.restart()


@pytest.mark.parametrize("earlier", ["ours", FIRST], ids=["of version 0.4", "of this version"])
@pytest.mark.parametrize("how", ["it is told", "it was down", "it heard nothing"])
def test_a_store_refuses_an_earlier_epoch_once_its_catalog_is_restored(
    stores: Stores, tmp_path: Path, earlier: str, how: str
) -> None:
    follow(stores, file := tmp_path / "epoch", earlier)
    old, new = stores.client(catalog=earlier), stores.client(catalog=SECOND)
    refs = [old.put_sections("run", [b"kept"], place) for place in range(3)]
    old.sweep("nothing")
    if how == "it is told":
        file.write_text(SECOND)
        new.announce_epoch()
    elif how == "it was down":
        follow(stores, file, SECOND)
    else:
        file.write_text(SECOND)

    late = stores.client(catalog=earlier)
    late.delete(refs)
    late.sweep("run")
    assert new.audit(refs, deep=True) == [2, 2, 2]
    with pytest.raises(UnavailableError, match=f"in epoch {SECOND}, and not in {earlier}"):
        late.put_sections("run", [b"late"])
    new.sweep("run")
    assert new.audit(refs, deep=True) == [0, 0, 0]


def test_a_store_takes_no_epoch_from_a_restored_copy_of_its_catalog(stores: Stores, tmp_path: Path) -> None:
    follow(stores, tmp_path / "epoch", FIRST)
    ours, copy = stores.client(catalog=FIRST), stores.client(catalog=SECOND)
    refs = [ours.put_sections("run", [b"kept"], place) for place in range(3)]
    copy.announce_epoch()
    copy.sweep("run")
    with pytest.raises(UnavailableError, match=f"in epoch {FIRST}"):
        copy.put_sections("run", [b"the copy's"])
    refs.append(ours.put_sections("run", [b"more"]))
    assert ours.audit(refs, deep=True) == [2, 2, 2, 2]


def test_a_store_never_follows_its_catalog_back_to_an_earlier_epoch(stores: Stores, tmp_path: Path) -> None:
    follow(stores, file := tmp_path / "epoch", SECOND)
    ref = stores.client(catalog=SECOND).put_sections("run", [b"kept"])
    follow(stores, file, FIRST)
    stores.client(catalog=FIRST).sweep("run")
    assert stores.client(catalog=SECOND).audit([ref], deep=True) == [2]


STOP_ONCE = "os.path.exists(sys.argv[2] + '.woke') or signal.raise_signal(signal.SIGSTOP)"


@pytest.mark.parametrize("dies", [False, True])
@pytest.mark.parametrize("deletion", ["sweep", "delete"])
def test_a_store_that_is_paused_in_a_deletion_takes_nothing_after_a_restore(
    stores: Stores, tmp_path: Path, deletion: str, dies: bool
) -> None:
    """It has admitted the request, and stops just before it touches the first blob."""
    follow(stores, file := tmp_path / "epoch", FIRST)
    refs = [stores.client(catalog=FIRST).put_sections("run", [b"kept"], place) for place in range(6)]
    fault = FAULT.format(calls=["rename", "unlink"], condition="is_blob", action=STOP_ONCE)
    for node in stores.nodes:
        node.command[2] = f"import signal, sys{fault}{node.command[2]}"
        node.restart(GRAPHQUILT_CRASH_AT="after-setting-blobs-aside" if dies else "")
    old = stores.client(catalog=FIRST, timing=PATIENT)
    with ThreadPoolExecutor(1) as thread:
        thread.submit(old.sweep, "run") if deletion == "sweep" else thread.submit(old.delete, refs)
        for node in stores.nodes:
            os.waitpid(node.process.pid, os.WUNTRACED)
        file.write_text(SECOND)
        for node in stores.nodes:
            node.folder.with_suffix(".woke").touch()
            node.resume()
    for node in stores.nodes if dies else ():
        node.restart()
    new = stores.client(catalog=SECOND, timing=PATIENT)
    assert new.read_sections([(refs[0], 0)]) == [b"kept"]
    assert new.audit(refs, deep=False) == [2] * len(refs)
