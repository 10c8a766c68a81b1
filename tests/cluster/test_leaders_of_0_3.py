"""A leader of 0.3 starts again any run of another version that it sees, whatever that run has saved."""

from contextlib import closing
from unittest.mock import Mock

import pytest

from graphquilt.cluster import coordinator
from graphquilt.dataflow.tasks import Result
from graphquilt.driver.recorder import Recorder
from graphquilt.errors import UnavailableError
from graphquilt.home import Config
from graphquilt.pipeline.layout import layout
from graphquilt.runs.ledger import LEADER, Ledger, queue_key, run_key
from graphquilt.runs.records import Receipt, RunRecord, TaskId
from graphquilt.runs.submission import Submitter
from graphquilt.storage.folder_catalog import FolderCatalog
from tests.cluster.test_leader import queue
from tests.driver.fakes import COST


@pytest.fixture
def ledger(tmp_path):
    """A leader of 0.3 has been elected."""
    with closing(FolderCatalog(tmp_path / "catalog")) as catalog:
        catalog.prepare()
        catalog.commit(expect={}, put={LEADER: b'{"name": "old", "address": "", "lease": 1}'})
        yield Ledger(catalog)


def finish(ledger, run, step):
    receipt = Receipt(task=TaskId(step, 0), result=Result(), worker="a", cost=COST)
    Recorder(ledger, run, ledger.catalog.get(LEADER).revision).write([receipt], [], None)


def queue_of_0_3(ledger):
    found = (ledger.stored(key.removeprefix("queue/")) for key in ledger.catalog.scan("queue/"))
    return [stored.record.id for stored in found if stored and stored.record.state == "running"]


def read_as_0_3(ledger, run):
    return RunRecord.model_validate_json(ledger.catalog.get(run_key(run.id)).value)


def change_as_0_3(ledger, run, state):
    key = queue_key(run.id)
    put = {run_key(run.id): read_as_0_3(ledger, run).changed(state=state).model_dump_json().encode()}
    if state == "running":
        ledger.catalog.commit(expect={}, put=put | {key: b"1"})
    else:
        ledger.catalog.commit(expect={}, put=put, delete=[key])


def test_it_sees_a_run_only_until_that_has_a_saved_partition(ledger):
    run = queue(ledger, 1)
    finish(ledger, run, "pack")
    assert queue_of_0_3(ledger) == [run.id]
    finish(ledger, run, "train")
    assert (queue_of_0_3(ledger), ledger.queue()) == ([], [run])
    ledger.stop(ledger.find(run.id), "failed", "oh dear", expect={})
    assert not ledger.queue()
    ledger.reopen(ledger.find(run.id), run.terms)
    assert (queue_of_0_3(ledger), len(ledger.queue())) == ([], 1)
    ledger.cancel(run.id)
    assert not ledger.catalog.scan("queue/")


def test_what_a_command_of_0_3_leaves_in_the_queue_is_tidied(ledger):
    run = queue(ledger, 1)
    finish(ledger, run, "train")
    change_as_0_3(ledger, run, "running")
    assert ledger.queue() == [run]
    ledger.tidy_queue()
    assert (queue_of_0_3(ledger), ledger.queue()) == ([], [run])
    change_as_0_3(ledger, run, "cancelled")
    ledger.tidy_queue()
    assert not ledger.catalog.scan("queue/")


def test_a_standby_takes_over_once_that_run_is_next(ledger, monkeypatch):
    first = queue(ledger, 1)
    finish(ledger, queue(ledger, 2), "train")
    monkeypatch.setattr(coordinator, "time", Mock(sleep=Mock(side_effect=TimeoutError)))
    arguments = (ledger, "new", "", Mock(answers=True), coordinator.RoleState(), None)
    with pytest.raises(TimeoutError):
        coordinator._win_election(*arguments)
    ledger.cancel(first.id)
    term, _ = coordinator._win_election(*arguments)
    term.lease.release()


def test_the_command_says_what_it_waits_for_meanwhile(ledger):
    finish(ledger, queue(ledger, 1), "train")
    with pytest.raises(UnavailableError, match="a coordinator with code version toy"):
        Submitter(ledger, Mock(), Config(), print)._poll("r1")


@pytest.mark.parametrize("nodes", [None, 12345])
def test_it_cannot_start_that_run_again_after_a_command_of_0_3_has_repeated_it(ledger, nodes):
    """To do that it must lay the run out, by the same arithmetic as ours."""
    spec = queue(ledger, 1).spec.model_copy(update={"nodes": nodes})
    ledger.change(ledger.find("r1"), expect={}, spec=spec)
    run = ledger.run("r1")
    finish(ledger, run, "pack")
    assert read_as_0_3(ledger, run) == run
    finish(ledger, run, "train")
    for _ in range(2):
        change_as_0_3(ledger, run, "running")
        with pytest.raises(OverflowError):
            layout(read_as_0_3(ledger, run).spec)
        assert ledger.queue() == [run]
        ledger.stop(ledger.find(run.id), "failed", "oh dear", expect={})
        ledger.reopen(ledger.find(run.id), run.terms)
    assert read_as_0_3(ledger, ledger.cancel(run.id)).spec == spec
