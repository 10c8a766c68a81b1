"""Open bugs of homes that an earlier release has made."""

import numpy as np

import graphquilt
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.test_backups import old
from tests.storage.test_catalogs_of_0_3 import home, old_client

__all__ = ["home", "old", "old_client"]


@open_bug("qc3")
def test_a_reader_holds_its_run_where_0_3_looks(home, old_client):
    """Otherwise the retention of that version deletes the run under the reader."""
    holds = "SELECT count(*) FROM entries WHERE key LIKE 'holds/%'"
    before = old_client.execute(holds).fetchone()
    with graphquilt.open(home), where_it_shows():
        assert old_client.execute(holds).fetchone() > before


@open_bug("qc4")
def test_runs_of_0_4_that_continue_each_other_have_one_projection(old):
    """Each run that continues one of them inherits its projection."""
    with graphquilt.open(old / "folder", "first") as first, graphquilt.open(old / "folder") as second:
        assert second.id == "second"
        with where_it_shows():
            assert np.array_equal(first.projection(32), second.projection(32))
