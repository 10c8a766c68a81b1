"""A commit that got no answer may be applied long afterwards, while the same leader still leads."""

from contextlib import closing
from functools import partial
from unittest.mock import MagicMock, Mock

import pytest

from graphquilt.driver.election import campaign
from graphquilt.driver.permits import Permits
from graphquilt.driver.recorder import Deadlines, Recorder
from graphquilt.errors import OutcomeUnknownError
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger, Stored
from graphquilt.runs.records import Progress, RunOptions
from graphquilt.storage.catalog import ABSENT
from tests.driver.fakes import MemoryBlobs, toy_run


@pytest.fixture
def ledger(tmp_path):
    with closing(Home(tmp_path / "home").catalog(start_over=True)) as catalog:
        yield Ledger(catalog)


@pytest.fixture
def fence(ledger):
    term = campaign(ledger.catalog, "one", "", seconds=600, is_dead=lambda _: True)
    yield term.fence
    term.lease.release()


def unanswered(ledger, write):
    """Hold back the commit that `write` makes, and return a function that delivers it."""
    held = Mock(side_effect=OutcomeUnknownError("no answer"))
    with pytest.MonkeyPatch.context() as patch, pytest.raises(OutcomeUnknownError):
        patch.setattr(ledger.catalog, "commit", held)
        write()
    return partial(ledger.catalog.commit, **held.call_args.kwargs)


@pytest.mark.parametrize("arrives", ["at once", "late"])
def test_a_late_list_does_not_permit_a_saved_partition_again(ledger, fence, arrives):
    permits = Permits(MagicMock(catalog=lambda: ledger.catalog))
    permits.post(ledger, fence, "run-0", [0, 1, 2])
    deliver = unanswered(ledger, partial(permits.post, ledger, fence, "run-0", [0, 1]))
    if arrives == "at once":
        assert deliver()
    permits.post(ledger, fence, "run-0", [0])
    deliver()
    assert [permits.allow("run-0", partition) for partition in range(3)] == [True, False, False]


def test_late_progress_does_not_replace_newer(ledger, fence):
    run = toy_run(MemoryBlobs(), 1)
    recorder = Recorder(ledger, run, fence)
    deliver = unanswered(ledger, partial(recorder.write, [], [], Progress(waiting_for="older")))
    recorder.write([], [], Progress(waiting_for="newer"))
    deliver()
    assert ledger.progress(run).waiting_for == "newer"


def test_a_late_commit_does_not_turn_a_deadlines_clock_back(ledger, fence):
    run = toy_run(MemoryBlobs(), 1).changed(terms=RunOptions(deadline=1000))
    ledger.change(Stored(run, ABSENT), expect={})
    now = [0]
    deadlines = Deadlines(ledger, fence, lambda: now[0])
    deliver = unanswered(ledger, deadlines.keep_time)
    now[0] = 500
    deadlines.keep_time()
    deliver()
    assert ledger.seconds_used(run) == 500
