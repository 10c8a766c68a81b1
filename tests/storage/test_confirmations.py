"""The small blob which shows a restored catalog that an upload was finished after its backup."""

import shutil
import time
from contextlib import closing

import pytest

from graphquilt.home import Home
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.stored import Part, StoredGraphs, _confirmation, _local_confirmation
from graphquilt.runs.copies import Inventory
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.catalog.holds import BEGUN
from support.services import Stores, eventually
from tests.storage.test_failing_disks import PATIENT


@pytest.fixture
def catalog(tmp_path):
    with closing(Home(tmp_path / "home").catalog()) as catalog:
        yield catalog


@pytest.fixture
def confirmation(stores, catalog, tmp_path):
    (edges := tmp_path / "edges.csv").write_text("src,dst\n1,2\n")
    graphs = StoredGraphs(catalog, stores.client())
    graphs.upload(str(edges), "store://g")
    [space] = graphs.spaces()
    return _confirmation(space).ref


def test_a_graph_is_spared_while_the_stores_that_may_confirm_it_are_away(stores, catalog, confirmation):
    notes = dict.fromkeys([confirmation.space, "graph-6-killed-0-0"], BEGUN)
    away = stores.holders(confirmation)
    for node in away:
        node.kill()
    graphs = StoredGraphs(catalog, stores.client())
    assert confirmation.space in graphs.confirmed_later(set(notes), notes)
    for node in away:
        node.restart()
    eventually(lambda: graphs.confirmed_later(set(notes), notes) == {confirmation.space})


def test_a_paused_store_is_not_waited_for_only_to_keep_a_space(stores, catalog):
    notes = {"graph-6-killed-0-0": BEGUN}
    stores.nodes[0].pause()
    began = time.monotonic()
    assert StoredGraphs(catalog, stores.client()).confirmed_later(set(notes), notes) == set(notes)
    assert time.monotonic() - began < 45


def test_a_confirmation_is_repaired_and_one_that_never_was_is_not_missed(stores, catalog, confirmation):
    blobs = stores.client()
    inventory = Inventory(Ledger(catalog), blobs)
    stores.holders(confirmation)[0].file(confirmation).unlink()
    blobs.repair(inventory.refs(), deep=True)
    assert len(stores.holders(confirmation)) == 2
    blobs.delete([confirmation])
    assert confirmation not in inventory.refs()


def test_a_confirmation_outlasts_its_old_stores_after_many_were_added(tmp_path, authority, catalog):
    (edges := tmp_path / "edges.csv").write_text("src,dst\n1,2\n")
    with closing(Stores(tmp_path, authority, 6, cores=1)) as stores:
        blobs = stores.client(timing=PATIENT)
        graphs = StoredGraphs(catalog, blobs)
        graphs.upload(str(edges), "store://g")
        [ref] = graphs.confirmations()
        content = stores.holders(ref)[0].file(ref).read_bytes()
        blobs.delete([ref])
        for node in stores.nodes:
            node.file(_local_confirmation(ref.space).ref).unlink(missing_ok=True)
        old = [node for node in stores.nodes if node.folder.name not in blobs._ring.likely_holders(ref)]
        for node in old:
            node.file(ref).parent.mkdir(exist_ok=True)
            node.file(ref).write_bytes(content)
        for node in old:
            graphs.confirm()
            blobs.repair(Inventory(Ledger(catalog), blobs).refs(), deep=False)
            node.file(ref).unlink()
        assert graphs.confirmed_later({ref.space}, {ref.space: BEGUN}) == {ref.space}


def test_an_upload_is_spared_though_all_but_one_of_its_stores_went_back_with_the_catalog(stores, catalog):
    blobs = stores.client(timing=PATIENT)
    graphs = StoredGraphs(catalog, blobs)
    files = [SourceFile.of_bytes(f"{n}.csv", "edges", memoryview(b"src,dst\n1,%d\n" % n)) for n in range(40)]
    graphs.add_part("store://g", Part(), lambda copy: [each for file in files for each in copy([file])])
    [ref] = graphs.confirmations()
    for node in stores.nodes:
        if node.folder.name in blobs._ring.likely_holders(ref)[:2]:
            shutil.rmtree(node.file(ref).parent)
    notes = dict.fromkeys([ref.space, "graph-6-killed-0-0"], BEGUN)
    eventually(lambda: "graph-6-killed-0-0" not in graphs.confirmed_later(set(notes), notes))
    assert graphs.confirmed_later(set(notes), notes) == {ref.space}
