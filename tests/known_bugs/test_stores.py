"""Open bugs of a cluster's stores: full disks, bad sectors, and disks that are lost and written off."""

import shutil
import signal
import subprocess
import sys
from contextlib import closing
from unittest.mock import Mock

import numpy as np
import pytest

from graphquilt.cli import cluster as commands
from graphquilt.errors import UsageError
from graphquilt.runs.copies import Inventory, short_of_copies
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.catalog import disk_list
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from graphquilt.storage.transport.replicated import ReplicatedBlobs
from graphquilt.storage.volume import Volume
from support.services import NODE, Stores, eventually
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.storage.test_surplus import put_thrice
from tests.storage.test_zones import client

FULL = """
import shutil, types
shutil.disk_usage = lambda _: types.SimpleNamespace(total=1 << 30, free=0)
"""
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

    def restart(self, nodes):
        for node in nodes:
            node.restart()
            eventually(Volume(node.folder).disk)
        blobs = self.blobs()
        eventually(lambda: all(blobs.disks().values()))
        disk_list.reconcile(self.stores.catalog, blobs.disks, lambda: not short_of_copies(blobs, [self.ref]))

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


@open_bug("kn29")
def test_a_night_goes_on_after_two_stores_were_replaced(last_night):
    last_night.replace(last_night.holders())
    with where_it_shows():
        assert not last_night.is_waited_for()


@open_bug("kn13")
def test_a_write_off_outlasts_the_restart_of_another_store(last_night):
    last_night.replace(lost := last_night.holders())
    last_night.write_off(lost)
    assert not last_night.is_waited_for()
    last_night.restart([node for node in last_night.stores.nodes if node not in lost][:1])
    with where_it_shows():
        assert not last_night.is_waited_for()


@open_bug("op3")
def test_a_write_off_frees_the_night_after_copies_was_raised(last_night):
    last_night.replace(lost := last_night.holders())
    last_night.copies = 3
    last_night.write_off(lost)
    with where_it_shows():
        assert not last_night.is_waited_for()


@open_bug("op4")
def test_an_interrupted_write_off_of_stores_that_were_taken_out_can_be_repeated(last_night, monkeypatch):
    for node in (lost := last_night.holders()):
        node.kill()
        shutil.rmtree(node.folder)
        del last_night.stores.urls[node.folder.name]
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(ReplicatedBlobs, "write_off", Mock(side_effect=KeyboardInterrupt))
        last_night.write_off(lost)
    with where_it_shows(UsageError, "is not a store of this cluster"):
        last_night.write_off(lost)
    assert not last_night.is_waited_for()


@open_bug("ta3")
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
    with where_it_shows():
        assert not last_night.is_waited_for()


@open_bug("st4")
def test_a_zone_whose_only_store_is_full_is_passed_over(tmp_path, authority):
    with closing(Stores(tmp_path, authority, 4, cores=1)) as stores:
        *roomy, full = stores.nodes
        full.command[2] = FULL + NODE
        full.restart()
        blobs = client(stores, "aabc", copies=3)
        ref = blobs.put_sections("run", [b"a saved partition"])
        blobs.repair([ref], deep=False)
        assert stores.holders(ref) == roomy
        with where_it_shows():
            assert client(stores, "aabc", copies=3).audit([ref], deep=True) == [3]


LOOKUP_ON_A_BAD_SECTOR = """
import contextlib, mmap, os, pathlib, resource, sys
import numpy as np
from graphquilt.storage.blobs.disk import Disk
file = pathlib.Path(sys.argv[1])
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

def map_and_spoil(*arguments, real=mmap.mmap, **options):
    pages = real(*arguments, **options)
    os.truncate(file, 0)
    return pages

parts = Disk(file.parents[1]).parts()
mmap.mmap = map_and_spoil
with contextlib.suppress(OSError):
    parts.rows(file.parent.name, file.name, 128, np.array([0, 999], np.uint32))
"""
"""A mapped page that its file no longer has faults just as one that the disk cannot read."""


@open_bug("st8")
def test_a_store_outlives_a_lookup_of_rows_that_its_disk_cannot_read(tmp_path):
    ref = FolderBlobs(tmp_path).put_table("run", np.zeros((1000, 128), np.uint8))
    store = subprocess.run([sys.executable, "-c", LOOKUP_ON_A_BAD_SECTOR, tmp_path / ref.space / ref.digest])
    with where_it_shows():
        assert store.returncode != -signal.SIGBUS
    assert store.returncode == 0
