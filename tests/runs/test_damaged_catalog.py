"""Retention deletes nothing that a run's manifest names, whatever has become of its receipts."""

from contextlib import closing

import pytest

import graphquilt
from graphquilt.driver.election import campaign
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.retention import clean_up


@pytest.mark.parametrize("damage", ["restarts", "receipts"])
def test_a_published_run_outlives_damage_to_what_the_catalog_says_of_it(tmp_path, damage):
    graph = tmp_path / "graph.csv"
    graph.write_text("src,dst\n" + "".join(f"{n},{(n + d) % 300}\n" for n in range(300) for d in (1, 2, 3)))
    graphquilt.embed(graph, home=tmp_path / "home", run_id="one").close()
    home = Home(tmp_path / "home")
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        ledger = Ledger(catalog)
        stored = ledger.find("one")
        kept = ledger.kept(stored.record)
        if damage == "restarts":
            ledger.change(stored, expect={}, restarts=stored.record.restarts + 1)
        else:
            catalog.delete_prefix(f"receipts/{stored.record.work_space}/publish/")
        assert len(ledger.kept(ledger.run("one"))) < len(kept)
        receipts = catalog.scan("receipts/")

        term = campaign(catalog, "test", "", seconds=600, is_dead=lambda _: True)
        clean_up(ledger, blobs, term.fence, keep_runs=1)
        term.lease.release()
        assert all(blobs.audit(kept, deep=True))
        assert catalog.scan("receipts/") == receipts
