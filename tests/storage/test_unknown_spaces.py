"""The stores keep what a restored catalog does not know."""

import shutil
from contextlib import closing

import pytest

from graphquilt.home import Home
from graphquilt.runs.copies import Inventory, verify_the_rest
from graphquilt.runs.ledger import Ledger


@pytest.mark.parametrize("space", ["run-0123-publish", "graph-1-g-0-0123"])
def test_what_no_record_names_outlasts_the_replacement_of_every_store(stores, tmp_path, space):
    blobs = stores.client()
    ref = blobs.put_sections(space, [b"vectors"], affinity=1)
    with closing(Home(tmp_path / "home").catalog()) as catalog:
        ledger = Ledger(catalog)
        for node in stores.holders(ref):
            node.file(ref).unlink()
            assert len(verify_the_rest(ledger, blobs, ()).problems) == 1
            blobs.repair(Inventory(ledger, blobs).all_kept(), deep=False)
            assert not verify_the_rest(ledger, blobs, ()).problems
    assert blobs.read_sections([(ref, 0)]) == [b"vectors"]


@pytest.mark.parametrize("meanwhile", ["written", "deleted"])
def test_a_blob_that_is_met_halfway_is_no_problem(stores, tmp_path, monkeypatch, meanwhile):
    blobs = stores.client()
    ref = blobs.put_sections("run-0123-publish", [b"vectors"], affinity=1)
    first, second = (node.file(ref) for node in stores.holders(ref))
    second.unlink()
    examine, looks = blobs.examine, []

    def look(refs, **how):
        if refs:
            looks.append(refs)
        if refs and len(looks) == 2:
            shutil.copy(first, second) if meanwhile == "written" else first.unlink()
        return examine(refs, **how)

    monkeypatch.setattr(blobs, "examine", look)
    with closing(Home(tmp_path / "home").catalog()) as catalog:
        assert not verify_the_rest(Ledger(catalog), blobs, ()).problems
    assert len(looks) == 2
