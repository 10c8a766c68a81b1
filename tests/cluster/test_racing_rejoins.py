"""Two members rejoin at once, so the list of identities changes between any two calls to the leader."""

from unittest.mock import Mock

import pytest

from graphquilt.cluster import reports
from graphquilt.cluster.membership.etcd import Identity
from graphquilt.cluster.membership.joining import Joining
from graphquilt.cluster.membership.member_disk import SLOTS
from graphquilt.errors import UnavailableError
from tests.cluster.members import A, B, disk_of
from tests.local_cluster import LocalCluster


@pytest.fixture
def leader():
    return Mock()


@pytest.fixture
def joining(idle_cluster: LocalCluster, leader, monkeypatch: pytest.MonkeyPatch):
    monkeypatch.setattr(reports, "ask", lambda *_: {})
    return Joining(
        idle_cluster.home, idle_cluster.description.node(A), disk_of(idle_cluster, A), Mock(), leader
    )


def identity(cluster: LocalCluster, name: str, slot: str, *, is_learner: bool) -> Identity:
    url = cluster.description.node(name).url(SLOTS[slot])
    return Identity.model_validate({"ID": name + slot, "peerURLs": [url], "isLearner": is_learner})


@pytest.mark.parametrize("is_promoted", [False, True])
def test_a_learner_that_was_promoted_meanwhile_is_not_removed(
    idle_cluster, joining, leader, is_promoted
) -> None:
    leader.identities.side_effect = [
        [identity(idle_cluster, B, "a", is_learner=True)],
        [identity(idle_cluster, B, "a", is_learner=not is_promoted)],
    ]
    assert joining.prepare([]) is None
    assert leader.remove.called is not is_promoted


@pytest.mark.parametrize("race", ["an earlier request is granted late", "another takes its place"])
def test_a_member_that_loses_a_race_for_the_learners_place_starts_again(
    idle_cluster, joining, leader, race
) -> None:
    leader.identities.return_value = []
    listed = leader.add_learner.return_value = [identity(idle_cluster, B, "b", is_learner=True)]
    if race == "an earlier request is granted late":
        listed[:] = [identity(idle_cluster, A, slot, is_learner=True) for slot in SLOTS]
    with pytest.raises(UnavailableError):
        joining.take_place("a")
