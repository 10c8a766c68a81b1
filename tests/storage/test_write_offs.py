"""`cluster write-off` frees the nights for good, of those blobs alone that no other disk can have."""

import shutil
from contextlib import closing
from unittest.mock import Mock

import pytest

from graphquilt.cli import cluster as commands
from graphquilt.runs import write_offs
from graphquilt.runs.copies import Inventory
from graphquilt.runs.exporting.records import Exports
from graphquilt.storage.catalog import disk_list, given_up
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from graphquilt.storage.transport.replicated import ReplicatedBlobs
from graphquilt.storage.volume import Volume
from support.services import NODE, Stores, eventually
from tests.storage.test_failing_disks import afflict, raising
from tests.storage.test_surplus import put_thrice
from tests.storage.test_zones import client

LASTING_WARRANTS = "from graphquilt.storage.transport import surplus; surplus.WARRANT_SECONDS = 600"


class LastNight:
    """One blob of the run that a night continues, on real stores."""

    def __init__(self, stores, monkeypatch):
        self.stores = stores
        self.copies = 2
        self.ref = self.blobs().put_sections("run", [b"vectors"])
        monkeypatch.setattr("graphquilt.runs.copies.LONG_PING_SECONDS", 120)
        monkeypatch.setattr(Inventory, "refs", lambda *_, **__: [self.ref])

    def blobs(self):
        return client(self.stores, "", self.copies)

    def holders(self):
        return self.stores.holders(self.ref)

    def replace(self, nodes):
        """With empty machines."""
        for node in nodes:
            node.kill()
            shutil.rmtree(node.folder)
        self.restart(nodes)

    def forget(self, node):
        """Leave its disk as it was before the blob."""
        node.file(self.ref).unlink()
        (node.folder / ".holders").unlink()

    def restart(self, nodes):
        for node in nodes:
            node.restart()
            eventually(Volume(node.folder).disk)
        blobs = self.blobs()
        eventually(lambda: all(blobs.disks().values()))
        write_offs.reconcile(self.stores.catalog, blobs, lambda: [self.ref])

    def write_off(self, nodes):
        home = Mock(catalog=lambda: FolderCatalog(nodes[0].folder.parent), blobs=self.blobs)
        home.require_cluster().member_addresses = {}
        commands.write_off([node.folder.name for node in nodes], home)

    def is_waited_for(self):
        return not self.blobs().surely_lost([self.ref], overdue=True)


@pytest.fixture
def last_night(tmp_path, authority, monkeypatch):
    with closing(Stores(tmp_path, authority, 4, cores=1)) as stores:
        yield LastNight(stores, monkeypatch)


@pytest.mark.parametrize("fate", ["restarts", "is replaced", "is down"])
def test_a_write_off_outlasts_whatever_becomes_of_the_other_stores(last_night, fate):
    last_night.replace(lost := last_night.holders())
    last_night.write_off(lost)
    others = [node for node in last_night.stores.nodes if node not in lost]
    if fate == "is down":
        others[0].kill()
    else:
        (last_night.restart if fate == "restarts" else last_night.replace)(others)
    assert not last_night.is_waited_for()
    assert len(disk_list.listed_disks(last_night.stores.catalog)) == 4


def test_after_a_power_cut_the_stores_that_only_restarted_are_written_off_too(last_night, capsys):
    nodes = last_night.stores.nodes
    last_night.replace(lost := last_night.holders())
    last_night.restart(nodes)
    last_night.write_off(lost)
    assert last_night.is_waited_for()
    restarted = [node for node in nodes if node not in lost]
    assert "Runs still wait" in capsys.readouterr().out
    last_night.write_off(restarted)
    last_night.restart(nodes)
    assert not last_night.is_waited_for()


@pytest.mark.parametrize("copies", [2, 3])
def test_a_write_off_spares_what_a_third_store_had_before_it_went_back(last_night, tmp_path_factory, copies):
    """With two copies, one of the two stores that are written off never had the blob."""
    last_night.copies = copies
    last_night.ref = last_night.blobs().put_sections("run", [b"later vectors"])
    gone_back, *lost = holders = last_night.holders()
    lost = [*lost, *(node for node in last_night.stores.nodes if node not in holders)][:2]
    later_disk = shutil.copytree(gone_back.folder, tmp_path_factory.mktemp("disks") / "later")
    last_night.forget(gone_back)
    last_night.restart([gone_back])
    last_night.replace(lost)
    last_night.write_off(lost)
    last_night.restart([])
    assert last_night.is_waited_for()

    gone_back.kill()
    shutil.copytree(later_disk, gone_back.folder, dirs_exist_ok=True)
    last_night.restart([gone_back])
    assert last_night.blobs().repair([last_night.ref], deep=True) == []


def test_a_store_that_started_from_a_snapshot_is_still_waited_for(last_night):
    dead, rolled_back = last_night.holders()
    rolled_back.file(last_night.ref).unlink()
    (rolled_back.folder / ".holders").unlink()
    last_night.replace([dead])
    last_night.restart([rolled_back])
    last_night.write_off([dead])
    assert last_night.is_waited_for()


def test_a_blob_is_waited_for_until_both_its_disks_are_written_off(last_night, capsys):
    last_night.replace(lost := last_night.holders())
    assert last_night.is_waited_for()
    for some in ([node for node in last_night.stores.nodes if node not in lost], lost[:1]):
        last_night.write_off(some)
        assert "Runs still wait for 1 blob(s)" in capsys.readouterr().out
        assert last_night.is_waited_for()
    last_night.write_off(lost[1:])
    assert "still wait" not in capsys.readouterr().out
    assert not last_night.is_waited_for()


def test_a_blob_that_turns_up_again_is_no_longer_given_up(last_night):
    last_night.replace(lost := last_night.holders())
    last_night.write_off(lost)
    assert last_night.blobs().put_sections("run", [b"vectors"]) == last_night.ref
    last_night.restart([])
    last_night.replace(last_night.holders())
    assert last_night.is_waited_for()


def test_a_blob_that_no_run_keeps_is_forgotten(last_night):
    catalog = last_night.stores.catalog
    last_night.replace(lost := last_night.holders())
    last_night.write_off(lost)
    assert given_up.blobs(catalog) == {last_night.ref: []}
    write_offs.reconcile(catalog, last_night.blobs(), list)
    assert not given_up.blobs(catalog)


def test_a_write_off_covers_the_inputs_of_a_table(last_night, monkeypatch, capsys):
    inputs = Mock(space=last_night.ref.space, snapshot=Mock(listing=last_night.ref, splits=0))
    monkeypatch.setattr(Inventory, "refs", lambda *_, **__: [])
    monkeypatch.setattr(Exports, "open_inputs", lambda _: [inputs])
    last_night.replace(lost := last_night.holders())
    last_night.write_off(lost[:1])
    assert "Runs still wait for 1 blob(s)" in capsys.readouterr().out
    last_night.write_off(lost[1:])
    last_night.restart(last_night.stores.nodes)
    assert len(disk_list.listed_disks(last_night.stores.catalog)) == 4, "no disk is missing"


def test_a_write_off_frees_the_night_after_copies_was_raised(last_night):
    last_night.replace(lost := last_night.holders())
    last_night.copies = 3
    last_night.write_off(lost)
    assert not last_night.is_waited_for()


def test_an_interrupted_write_off_of_stores_that_were_taken_out_can_be_repeated(last_night, monkeypatch):
    for node in (lost := last_night.holders()):
        node.kill()
        shutil.rmtree(node.folder)
        del last_night.stores.urls[node.folder.name]
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(ReplicatedBlobs, "write_off", Mock(side_effect=KeyboardInterrupt))
        last_night.write_off(lost)
    last_night.write_off(lost)
    assert not last_night.is_waited_for()


def test_a_write_off_frees_the_night_though_an_earlier_holder_was_replaced(last_night):
    stores, ref = last_night.stores, last_night.ref
    for node in stores.nodes:
        node.command[2] = LASTING_WARRANTS + NODE
    last_night.restart(stores.nodes)
    assert put_thrice(stores, b"vectors") == ref
    for _ in range(2):
        last_night.blobs().trim([ref], lambda: True)
    earlier, _ = last_night.holders()
    earlier.kill()
    assert last_night.blobs().repair([ref], deep=False) == []
    last_night.replace([earlier])

    last_night.replace(lost := last_night.holders())
    assert len(lost) == 2
    last_night.write_off(lost)
    assert len(disk_list.listed_disks(stores.catalog)) == len(stores.nodes), "no disk is missing"
    assert not last_night.is_waited_for()


def test_a_write_off_spares_a_blob_whose_other_copy_is_only_unreadable(last_night):
    lost, failing = last_night.holders()
    afflict(failing, ["open"], raising("EIO"))
    last_night.replace([lost])
    last_night.write_off([lost])
    failing.kill()
    assert last_night.is_waited_for()


@pytest.fixture
def failing(last_night):
    """The store whose copy is unreadable. The other holder has been written off."""
    lost, failing = last_night.holders()
    afflict(failing, ["open"], raising("EIO"))
    last_night.restart([])
    last_night.replace([lost])
    last_night.write_off([lost])
    return failing


def test_a_write_off_outlasts_restarts_though_the_other_copy_is_unreadable(last_night, failing):
    assert not last_night.is_waited_for()
    last_night.restart(last_night.stores.nodes)
    assert not last_night.blobs().surely_lost([last_night.ref], overdue=False)
    assert not last_night.is_waited_for()


def test_a_disk_with_an_unreadable_copy_is_waited_for_while_it_is_being_mended(last_night, failing):
    last_night.replace([failing])
    assert last_night.is_waited_for()
    assert len(disk_list.listed_disks(last_night.stores.catalog)) > len(last_night.stores.nodes)
    last_night.write_off([failing])
    assert not last_night.is_waited_for()
