"""A store accepts changes from only one catalog, and answers only to its own name."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.errors import UnavailableError
from graphquilt.storage.ownership import Stamp, WrongOwnerError
from graphquilt.storage.replicated import ReplicatedBlobs
from support.services import NODE, Stores, flip_byte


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
