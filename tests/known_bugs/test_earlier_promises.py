"""Where this version falls short of what `tests/outside/PROMISES.md` lists."""

# ruff: noqa: F811

import time
from unittest.mock import Mock

import pytest

from graphquilt.driver import turns
from graphquilt.errors import UnavailableError
from graphquilt.home import ClusterDescription
from graphquilt.runs import records
from graphquilt.runs.dates import DAY
from graphquilt.runs.patience import patiently
from tests.cluster.test_failover import coordinators, ledger  # noqa: F401
from tests.export.test_exporter import LeaderDied, fleet, out_of_reach  # noqa: F401
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.pipeline.test_gate import FRAME_SPOILS, sound  # noqa: F401
from tests.runs.test_dates import night
from tests.storage.test_refusals_and_slow_links import CONTENT, DOWNLOADS, server  # noqa: F401


@open_bug("au1")
def test_five_members_with_stores_apart_go_on_without_two():
    roles = dict.fromkeys("abcde", "catalog coordinator worker") | dict.fromkeys("xyz", "store")
    cluster = ClusterDescription(
        nodes=[{"name": name, "roles": each.split()} for name, each in roles.items()]
    )
    with where_it_shows():
        assert cluster.quorum <= 3


@open_bug("au3")
def test_a_wait_ends_at_its_bound_though_a_download_trickles(server):
    server.answer = lambda request: request.reply(206, CONTENT, pause=0.2)
    with where_it_shows(pytest.fail.Exception, "DID NOT RAISE"), pytest.raises(UnavailableError):
        patiently(DOWNLOADS["input"], seconds=0.2)


@open_bug("au6")
def test_a_run_waits_for_an_older_one_that_is_still_taking_its_snapshot(nights, monkeypatch):
    turns.Turns(nights.ledger, "old").announce()
    nights.ledger.take_order("old", "a large input")
    own, ours = nights.submit("new"), turns.Turns(nights.ledger, "new")
    assert ours.next_run(own) is None
    monkeypatch.setattr(turns, "GRACE_SECONDS", 0)
    due = ours.next_run(own)
    with where_it_shows():
        assert due is None


@open_bug("au11")
def test_a_clock_that_is_days_behind_holds_no_run(nights, monkeypatch):
    today = time.time() / DAY
    assert night(nights, "earlier", end=today - 3) == "published"
    monkeypatch.setattr(records, "time", Mock(wraps=time, time=lambda: (today - 3) * DAY))
    state = night(nights, "tonight", end=today)
    with where_it_shows(saying="in the future"):
        assert state == "published", nights.ledger.run("tonight").reason
