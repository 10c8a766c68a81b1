"""A blob is there, away or gone, and only one that is gone raises the error of a loss."""

import json
from collections.abc import Callable
from unittest.mock import Mock

import pytest

from graphquilt.errors import BlobLostError, BlobUnreachedError, UnavailableError
from graphquilt.inputs.known import known_blobs, write_known
from graphquilt.inputs.roster import read_roster
from graphquilt.runs.caches import plan_without_lost_cache
from graphquilt.storage.blobs import Whereabouts
from graphquilt.storage.catalog import Catalog, disk_list, given_up
from graphquilt.storage.formats import FOR_NEXT_RUN
from graphquilt.storage.volume import MACHINE_ID, _text
from support.services import Store, Stores
from tests.local_cluster import eventually


def hide_volume(catalog: Catalog, name: str, folder) -> Callable[[Catalog], None]:
    """The stopped store's folder becomes a bare mount point, as the catalog sees it. Returns the way back."""
    disk_list._note_mount(catalog, name, json.dumps([_text(MACHINE_ID), str(folder), "/"]))
    folder.rename(volume := folder.with_name(f"volume-of-{name}"))
    folder.mkdir()

    def mount(catalog: Catalog) -> None:
        folder.rename(folder.with_name(f"bare-{name}-{len(list(folder.parent.iterdir()))}"))
        volume.rename(folder)
        disk_list.write_off(catalog, name)

    return mount


def take_away(stores: Stores, nodes: list[Store], how: str) -> None:
    for node in nodes:
        node.kill()
        if how == "lacks its volume":
            hide_volume(stores.catalog, node.folder.name, node.folder)
            node.restart()


@pytest.mark.parametrize("how", ["is down", "lacks its volume"])
def test_a_blob_is_away_while_a_store_that_may_have_it_cannot_say(stores: Stores, how: str) -> None:
    ref = write_known(stores.client(), "run", [], b"a roster")
    assert stores.client().locate([ref], overdue=True) == [Whereabouts.THERE]
    take_away(stores, stores.holders(ref), how)
    blobs = stores.client()
    assert blobs.locate([ref], overdue=True) == [Whereabouts.AWAY]
    for read in read_roster, known_blobs:  # Both do without a list that is lost.
        with pytest.raises(BlobUnreachedError, match="no answer came from 2") as caught:
            read(blobs, ref)
        assert isinstance(caught.value, UnavailableError) and not isinstance(caught.value, BlobLostError)

    given_up.add(stores.catalog, [ref])
    assert blobs.locate([ref], overdue=True) == [Whereabouts.GONE]
    with pytest.raises(BlobLostError):
        stores.client().read_whole(ref)


def test_a_blob_is_gone_once_every_listed_disk_lacks_it(stores: Stores) -> None:
    blobs = stores.client()
    ref = blobs.put_sections("run", [b"precious"])
    for node in stores.holders(ref):
        node.file(ref).unlink()
    eventually(lambda: all(blobs.disks().values()))
    assert blobs.locate([ref], overdue=False) == [Whereabouts.GONE]
    with pytest.raises(BlobLostError):
        blobs.read_whole(ref)


def test_a_night_waits_a_while_for_a_cache_that_is_away_and_not_for_one_that_is_gone(stores: Stores) -> None:
    index = stores.client().put_sections("run" + FOR_NEXT_RUN, [b"{}"])
    run, holders = Mock(**{"spec.cache.index": index}), stores.holders(index)
    take_away(stores, holders, "is down")
    assert not plan_without_lost_cache(run, stores.client(), {index.digest}, overdue=False)
    assert plan_without_lost_cache(run, stores.client(), {index.digest}, overdue=True)
    for node in holders:
        node.file(index).unlink()
        node.restart()
    eventually(lambda: plan_without_lost_cache(run, stores.client(), {index.digest}, overdue=False))
