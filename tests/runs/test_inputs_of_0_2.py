"""What version 0.2 knew of its inputs still counts.

In the fixture, commit 2985486 stored timed.parquet as store://timed, ran monday.parquet and tuesday.parquet
under those names with `--partitions 1`, and rolled back to `monday`.
"""

from functools import partial

import pytest

import graphquilt
from graphquilt.errors import HeldError, UsageError
from graphquilt.home import Home
from graphquilt.inputs import stored
from graphquilt.runs.ledger import Ledger
from tests.earlier_homes import command, extract_upgraded


@pytest.fixture
def embed(tmp_path):
    extract_upgraded("inputs-0.2", tmp_path, "home")
    return partial(graphquilt.embed, home=tmp_path / "home", partitions=1, progress=False)


def test_a_stored_graph_with_times_is_run_as_its_files_are(embed, tmp_path):
    def digest(graph):
        with embed(graph, fresh=True, promote=False) as run:
            record = Ledger(Home(tmp_path / "home").catalog()).run(run.id)
        assert record.spec.snapshot.has_times
        return record.facts.digest

    assert digest("store://timed") == digest(tmp_path / "timed.parquet")


@pytest.mark.parametrize(
    ("run_id", "why"), [("again", "a rollback rejected"), ("tuesday", "was rolled back")]
)
def test_input_that_it_rolled_back_does_not_return(embed, tmp_path, run_id, why):
    with pytest.raises(HeldError, match=why):
        embed(tmp_path / "tuesday.parquet", run_id=run_id)
    with graphquilt.open(tmp_path / "home") as run:
        assert run.id == "monday"


def test_only_the_same_files_mend_a_stored_graph_whose_list_is_lost(embed, tmp_path):
    home = tmp_path / "home"
    [entry] = stored.StoredGraphs(Home(home).catalog(), Home(home).blobs())._entries("store://timed")
    (home / "blobs" / entry.files.space / entry.files.digest).unlink()
    for _ in range(2):
        with pytest.raises(UsageError, match="holds another graph"):
            command(home, "upload", tmp_path / "monday.parquet", "store://timed")
    command(home, "upload", tmp_path / "timed.parquet", "store://timed")
    command(home, "verify")
