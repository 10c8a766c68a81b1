"""The records, receipts and history in a catalog that commit 5e38b48 wrote must stay readable."""

import tarfile
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.maintenance.copies import verify
from graphquilt.runs.records import TaskId
from graphquilt.runs.status import status


@pytest.fixture
def home(tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "fixtures/home-0.1.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    return Home(tmp_path)


@pytest.fixture
def ledger(home):
    with closing(home.catalog()) as catalog:
        yield Ledger(catalog)


def test_an_old_run_has_its_status(ledger):
    found = status(ledger)
    assert (found.run_id, found.state, found.nodes, found.edges) == ("old", "published", 22, 36)
    assert found.digest.startswith("09376daa13023cf1")
    assert [(partition.nodes, partition.saved) for partition in found.partitions] == [(22, True)]
    assert found.steps
    assert all(step.done == step.tasks for step in found.steps)


def test_an_old_runs_receipts_and_history_name_their_tasks(ledger):
    run, trained = ledger.run("old"), TaskId("train", 0, segment=0)
    assert [receipt.task for receipt in ledger.receipts(run, "train")] == [trained]
    assert trained in {entry.task for entry in ledger.history(run) if entry.kind == "started"}


def test_an_old_runs_blobs_are_all_found(home, ledger):
    with closing(home.blobs()) as blobs:
        refs, problems = verify(ledger, blobs, ledger.run("old"))
    assert (len(refs), problems) == (5, [])
