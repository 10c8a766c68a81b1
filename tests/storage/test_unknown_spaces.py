"""The stores keep what a restored catalog does not know."""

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
