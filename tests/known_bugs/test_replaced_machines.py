"""Open bugs of machines that are lost, replaced or copied."""

import shutil

from graphquilt.cluster.marks import Mark
from graphquilt.storage.catalog.head import Head
from tests.cluster.test_vouching import EPOCH, THREE_MACHINES, empty, may_start, sound
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.storage.test_write_offs import last_night

__all__ = ["last_night", "may_start"]


@open_bug("we1")
def test_a_write_off_spares_what_a_third_store_had_before_it_went_back(last_night, tmp_path_factory):
    nodes, snapshots = last_night.stores.nodes, tmp_path_factory.mktemp("snapshots")
    for node in nodes:
        node.kill()
        shutil.copytree(node.folder, snapshots / node.folder.name)
    last_night.restart(nodes)
    last_night.ref = last_night.blobs().put_sections("run", [b"later vectors"])
    lost, gone_back = last_night.holders()
    other = next(node for node in nodes if node not in (lost, gone_back))
    gone_back.kill()
    for file in gone_back.folder.rglob("*"):
        if file.is_file():
            file.unlink()
    shutil.copytree(snapshots / gone_back.folder.name, gone_back.folder, dirs_exist_ok=True)
    gone_back.restart()
    last_night.replace([lost, other])
    assert last_night.is_waited_for()
    last_night.write_off([lost, other])
    with where_it_shows():
        assert last_night.is_waited_for()


@open_bug("we5")
def test_two_sound_machines_need_no_empty_third(may_start):
    running = sound("c", commit=2, catalog_has_run=True, marks_heard_alone=[Mark("b", EPOCH, Head(2))])
    assert may_start(THREE_MACHINES, empty("b"), running)
    with where_it_shows():
        assert may_start(THREE_MACHINES, running)
