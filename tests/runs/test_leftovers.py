"""What a command that only reads, or that is killed, leaves in a home."""

from contextlib import closing

from typer.testing import CliRunner

from graphquilt import tabulating
from graphquilt.cli import app
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.retention import free_abandoned
from graphquilt.storage.catalog.holds import LIVE


def test_listing_the_graphs_founds_no_home(tmp_path):
    assert "holds no run yet" in str(CliRunner().invoke(app, ["graphs", "--home", str(tmp_path)]).exception)
    assert not Home(tmp_path).exists()


def test_a_killed_tables_scratch_is_freed_for_its_room(tmp_path):
    home = Home(tmp_path)
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        ledger = Ledger(catalog)
        with tabulating._new_space(ledger, blobs) as space:
            refs = [blobs.put_sections(each, [b"rows"]) for each in (space, f"{space}-7-0-lists.scratch")]
            free_abandoned(ledger, blobs)
            assert all(blobs.audit(refs, deep=False))
            catalog.commit(expect={}, delete=list(catalog.scan(LIVE)))
            free_abandoned(ledger, blobs)
            assert not any(blobs.audit(refs, deep=False))
