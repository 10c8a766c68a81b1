"""`cluster accept-loss` frees the nights of the named blobs, and nothing else ever does."""

import json
import shutil
from contextlib import closing
from unittest.mock import Mock

import pytest

from graphquilt.cli import cluster as commands
from graphquilt.errors import UsageError
from graphquilt.runs import copies
from graphquilt.runs.copies import Inventory, name_of
from graphquilt.runs.exporting.records import Exports
from graphquilt.storage.catalog import given_up
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from graphquilt.storage.volume import Volume
from support.services import Stores, eventually, flip_byte
from tests.storage.test_failing_disks import afflict, raising
from tests.storage.test_zones import client


class LastNight:
    """The blobs of the run that a night continues, on real stores. Most tests need only the first."""

    def __init__(self, stores, monkeypatch, capsys):
        self.stores = stores
        self.ref = self.blobs().put_sections("run", [b"vectors"])
        self.refs = [self.ref]
        self._capsys = capsys
        self._home = Mock(catalog=lambda: FolderCatalog(stores.nodes[0].folder.parent), blobs=self.blobs)
        self._home.require_cluster.return_value = Mock(member_addresses={}, having=lambda _: [])
        monkeypatch.setattr("graphquilt.runs.copies.LONG_PING_SECONDS", 120)
        monkeypatch.setattr(Inventory, "refs", lambda *_, **__: list(self.refs))

    def blobs(self):
        return client(self.stores, "")

    def holders(self):
        return self.stores.holders(self.ref)

    def others(self, nodes):
        return [node for node in self.stores.nodes if node not in nodes]

    def replace(self, nodes):
        """With empty machines."""
        for node in nodes:
            node.kill()
            shutil.rmtree(node.folder)
        self.restart(nodes)

    def restart(self, nodes):
        """The leader's pass follows."""
        for node in nodes:
            node.restart()
            eventually(Volume(node.folder).disk)
        blobs = self.blobs()
        eventually(lambda: all(blobs.disks().values()))
        copies.forget_void_losses(self.stores.catalog, blobs, lambda: self.refs)

    def lost(self):
        self._capsys.readouterr()
        commands.lost(self._home)
        return self._capsys.readouterr().out.split()

    def accept(self, names=None):
        commands.accept_loss(names or self.lost(), self._home)

    def write_off(self, nodes):
        commands.write_off([node.folder.name for node in nodes], self._home)

    def is_waited_for(self, ref=None):
        return not self.blobs().surely_lost([ref or self.ref], overdue=True)


@pytest.fixture
def last_night(tmp_path, authority, monkeypatch, capsys):
    with closing(Stores(tmp_path, authority, 4, cores=1)) as stores:
        yield LastNight(stores, monkeypatch, capsys)


@pytest.mark.parametrize("fate", ["restarts", "is replaced", "is down"])
def test_an_accepted_loss_outlasts_whatever_becomes_of_the_other_stores(last_night, fate):
    last_night.replace(lost := last_night.holders())
    assert last_night.is_waited_for() and last_night.lost() == [name_of(last_night.ref)]
    last_night.accept()
    others = last_night.others(lost)
    if fate == "is down":
        others[0].kill()
    else:
        (last_night.restart if fate == "restarts" else last_night.replace)(others)
    assert not last_night.is_waited_for() and last_night.lost() == []


@pytest.mark.parametrize("fate", ["the others restart", "they stay down", "they are taken out"])
def test_one_acceptance_frees_the_night_and_can_be_repeated(last_night, fate):
    lost = last_night.holders()
    if fate == "the others restart":
        last_night.replace(lost)
        last_night.restart(last_night.others(lost))
    else:
        for node in lost:
            node.kill()
            if fate == "they are taken out":
                del last_night.stores.urls[node.folder.name]
    for _ in range(2):
        last_night.accept([name_of(last_night.ref)])
        assert not last_night.is_waited_for()


@pytest.mark.parametrize("restarts", [True, False], ids=["from a snapshot", "with its memory"])
def test_writing_stores_off_spares_what_another_had_before_it_went_back(last_night, restarts):
    lost, gone_back = holders = last_night.holders()
    file = gone_back.file(last_night.ref)
    content = file.read_bytes()
    file.unlink()
    last_night.restart([gone_back] * restarts)
    last_night.replace(replaced := [lost, last_night.others(holders)[0]])
    last_night.write_off(replaced)
    assert last_night.is_waited_for()
    file.write_bytes(content)
    assert last_night.lost() == last_night.blobs().repair([last_night.ref], deep=True) == []


def test_only_the_named_blobs_that_have_no_copy_are_given_up(last_night):
    unnamed, sound = (last_night.blobs().put_sections("run", [text]) for text in (b"unnamed", b"sound"))
    last_night.refs += [unnamed, sound]
    last_night.blobs().delete([last_night.ref, unnamed])
    with pytest.raises(UsageError, match="keeps no blob 'store0'"):
        last_night.accept([name_of(last_night.ref), "store0"])
    assert last_night.is_waited_for()
    last_night.accept([name_of(last_night.ref), name_of(sound)])
    last_night.blobs().delete([sound])
    assert [last_night.is_waited_for(ref) for ref in last_night.refs] == [False, True, True]
    assert last_night.lost() == sorted([name_of(unnamed), name_of(sound)])


def test_nothing_is_deleted_and_a_copy_that_returns_is_used(last_night):
    rotten, away = last_night.holders()
    flip_byte(rotten.file(last_night.ref), 30)
    away.kill()
    last_night.accept()
    assert not last_night.is_waited_for() and rotten.file(last_night.ref).exists()
    away.restart()
    assert last_night.is_waited_for(), "even before the leader's pass"
    assert last_night.blobs().read_sections([(last_night.ref, 0)]) == [b"vectors"]
    last_night.restart([])
    last_night.replace(last_night.holders())
    assert last_night.is_waited_for(), "a second loss needs a second acceptance"


def test_an_unreadable_copy_is_waited_for_until_its_blob_is_named(last_night):
    lost, failing = last_night.holders()
    afflict(failing, ["open"], raising("EIO"))
    last_night.replace([lost])
    last_night.write_off([lost])
    assert last_night.is_waited_for()
    last_night.accept()
    last_night.restart(last_night.stores.nodes)
    assert not last_night.is_waited_for()


def test_a_blob_that_no_run_keeps_is_forgotten(last_night):
    catalog = last_night.stores.catalog
    last_night.replace(last_night.holders())
    last_night.accept()
    assert given_up.blobs(catalog) == {last_night.ref}
    copies.forget_void_losses(catalog, last_night.blobs(), list)
    assert not given_up.blobs(catalog)


def test_the_inputs_of_a_table_are_named_and_a_cache_is_not(last_night, monkeypatch):
    inputs = Mock(space=last_night.ref.space, snapshot=Mock(listing=last_night.ref, splits=0))
    last_night.refs = [last_night.ref._replace(space="run.cache")]
    monkeypatch.setattr(Exports, "open_inputs", lambda _: [inputs])
    last_night.replace(last_night.holders())
    assert last_night.lost() == [name_of(last_night.ref)]
    last_night.accept()
    assert not last_night.is_waited_for()


@pytest.mark.parametrize("unreadable_on", [b"", b"store1"])
def test_what_version_0_5_wrote_off_stays_given_up_unless_a_copy_was_only_unreadable(
    last_night, unreadable_on
):
    recorded = {
        f"given-up/{json.dumps(last_night.ref)}": unreadable_on,
        **{f"disks/store{n}": b'{"ids":["1a-2b","3c-4d"],"mount":""}' for n in range(4)},
    }
    last_night.stores.catalog.commit(expect={}, put=recorded)
    last_night.replace(last_night.holders())
    assert last_night.is_waited_for() == bool(last_night.lost()) == bool(unreadable_on)
