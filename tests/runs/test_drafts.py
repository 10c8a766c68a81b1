"""A run that fails while it publishes gives up that room for the next, and can still be finished."""

from contextlib import closing
from unittest.mock import Mock

import pytest

import graphquilt
from graphquilt.dataflow.tasks import PARTITION_STEP
from graphquilt.driver.dealing import Dealer
from graphquilt.driver.schedule import Schedule
from graphquilt.errors import GraphquiltError
from graphquilt.home import Home
from graphquilt.runs import retention
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import PUBLISHING_STEPS
from tests.runs.test_backups import command
from tests.runs.test_cache import Lake, small_splits  # noqa: F401
from tests.runs.test_unknown_runs import give_up_on, is_there, write


def fail_and_make_room(nights):
    give_up_on(nights, "monday", "failed")
    nights.submit("tuesday")
    nights.clean_up(keep=3)


def test_a_run_that_failed_before_its_manifest_gives_up_what_it_would_have_published(nights):
    run = nights.submit("monday")
    vectors, partition = write(nights, run), write(nights, run, PARTITION_STEP)
    fail_and_make_room(nights)
    assert [is_there(nights, ref) for ref in (vectors, partition)] == [False, True]


@pytest.mark.parametrize("sign", ["write_manifest", "completion", "silent stores"])
def test_it_keeps_that_if_it_may_have_been_published_before_the_catalog_went_back(nights, monkeypatch, sign):
    vectors = write(nights, run := nights.submit("monday"))
    if sign == "silent stores":
        monkeypatch.setattr(nights.blobs, "all_spaces", Mock(return_value=({vectors.space}, {"a", "b"})))
    else:
        write(nights, run, sign)
    fail_and_make_room(nights)
    assert is_there(nights, vectors)


def test_a_directory_that_was_written_before_any_vector_is_given_up_and_written_again(tmp_path, monkeypatch):
    lake, home = Lake(tmp_path / "lake", seed=0), tmp_path / "home"
    options = {"home": home, "run_id": "monday", "workers": 2, "progress": False, **lake.options}

    def write_only_the_directory(dealer, state, held_back, start=Dealer._start_ready_tasks):
        if state.step.name != "publish":
            start(dealer, state, held_back)
        elif not dealer._backlog.steps["write_directory"].due:
            raise GraphquiltError("the disks are full")

    with monkeypatch.context() as patch, pytest.raises(GraphquiltError, match="the disks are full"):
        patch.setattr(Dealer, "_start_ready_tasks", write_only_the_directory)
        graphquilt.embed(lake.path, **options)
    with closing(Home(home).catalog()) as catalog, closing(Home(home).blobs()) as blobs:
        ledger = Ledger(catalog)
        assert ledger.receipts(ledger.run("monday"), "write_directory")
        draft = ledger.run("monday").space_of("write_directory")
        retention.make_room(ledger, blobs)
        assert draft not in blobs.spaces()
        # An old receipt would be contradicted by the new one, and its sound worker would be blamed.
        monkeypatch.setattr(Schedule, "_discredit", Mock(side_effect=GraphquiltError("contradicted")))
        graphquilt.embed(lake.path, **options).close()
        blobs.sweep(draft)
    command(home, "verify")


def test_it_is_finished_from_its_saved_partitions_and_no_late_sweep_harms_it(tmp_path, monkeypatch):
    lake, home = Lake(tmp_path / "lake", seed=0), tmp_path / "home"

    def night(home):
        options = {"run_id": "monday", "workers": 2, "progress": False, **lake.options}
        with graphquilt.embed(lake.path, home=home, **options) as run:
            return run.chosen.record

    def fail_at_the_end(dealer, state, held_back, start=Dealer._start_ready_tasks):
        if state.step.name == "write_manifest" and state.is_ready(0):
            raise GraphquiltError("the disks are full")
        start(dealer, state, held_back)

    late = set()
    for _ in range(2):
        with monkeypatch.context() as patch, pytest.raises(GraphquiltError, match="the disks are full"):
            patch.setattr(Dealer, "_start_ready_tasks", fail_at_the_end)
            night(home)
        with closing(Home(home).catalog()) as catalog, closing(Home(home).blobs()) as blobs:
            ledger = Ledger(catalog)
            draft = set(map(ledger.run("monday").space_of, PUBLISHING_STEPS))
            assert draft <= blobs.spaces() - late
            retention.make_room(ledger, blobs)
            assert draft.isdisjoint(blobs.spaces())
            late |= draft
        command(home, "verify")

    assert night(home).facts.digest == night(tmp_path / "calm").facts.digest
    starts = "".join(log.read_text() for log in home.rglob("task-starts.jsonl"))
    assert starts.count(f'"{PARTITION_STEP}"') == lake.options["partitions"]
    with closing(Home(home).blobs()) as blobs:
        for space in late:
            blobs.sweep(space)
    command(home, "verify")
