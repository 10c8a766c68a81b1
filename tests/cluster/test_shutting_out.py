"""A leader shuts older releases out only once nothing needs them."""

from unittest.mock import Mock

import pytest

from graphquilt.cluster import leader
from graphquilt.home import ClusterDescription
from graphquilt.storage.catalog import Entry, etcd
from graphquilt.storage.catalog.versions import FORMAT, UNSTATED
from tests.cluster.test_warnings import report

CLUSTER = ClusterDescription(
    nodes=[
        {"name": "m[0-3]", "roles": ["catalog", "coordinator"]},
        {"name": "w[0-2]", "roles": ["store", "worker"]},
    ]
)
MEMBERS = dict.fromkeys(CLUSTER.member_addresses, FORMAT)
ALL = {"w0": FORMAT, "w1": FORMAT, "w2": FORMAT}
FAILED = Mock(code_version="old", is_resumable=True, has_vectors=False)
PUBLISHED = Mock(code_version="new", is_resumable=False, has_vectors=True)


def new_leader(monkeypatch, formats, runs=()):
    """Only the nodes in `formats` answer. Each run has a saved partition."""
    answers = {
        name: report(name, format=each, code_version="new" if each == FORMAT else "old")
        for name, each in formats.items()
    }
    monkeypatch.setattr(leader.reports, "ask", lambda *_: answers)
    monkeypatch.setattr(leader, "Upkeep", Mock())
    monkeypatch.setattr(leader.clusters, "mend", Mock())
    fleet = Mock(code_version="new", ledger=Mock(queue=list, runs=lambda: runs))
    fleet.ledger.catalog.get.return_value = None
    fleet.engine.machines.return_value = {}
    return leader.Leader(Mock(require_cluster=lambda: CLUSTER), fleet), fleet


@pytest.mark.parametrize(
    ("workers", "runs", "shuts_out"),
    [
        ({}, [], False),
        ({"w0": FORMAT}, [], False),
        ({"w0": FORMAT, "w1": FORMAT}, [], True),
        ({"w0": FORMAT}, [PUBLISHED], True),
        (ALL, [FAILED], False),
        (ALL, [FAILED, PUBLISHED], True),
    ],
)
def test_silent_workers_and_failed_runs_may_still_need_an_older_release(
    monkeypatch, workers, runs, shuts_out
):
    monkeypatch.setattr(etcd, "shut_out_older_releases", bolt := Mock())
    elected, _ = new_leader(monkeypatch, MEMBERS | workers, runs)
    elected._follow_the_workers()
    assert bolt.called == shuts_out


@pytest.mark.parametrize("is_shut_out", [False, True])
def test_a_leader_does_not_stand_aside_for_a_standby_that_is_shut_out(monkeypatch, is_shut_out):
    monkeypatch.setattr(etcd, "shut_out_older_releases", Mock(return_value=False))
    elected, fleet = new_leader(monkeypatch, {"m0": FORMAT, "m1": UNSTATED})
    fleet.engine.machines.return_value = {"w0": Mock(code_version="old")}
    if is_shut_out:
        fleet.ledger.catalog.get.return_value = Entry(etcd.bolt_for(FORMAT), 1)
    for _ in range(3):
        elected._follow_the_workers()
    assert elected.stood_aside != is_shut_out
