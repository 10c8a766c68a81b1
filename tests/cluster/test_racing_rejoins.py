"""Two members rejoin at once, so the list of identities changes between any two calls to the leader."""

from contextlib import closing
from unittest.mock import Mock

import pytest

from graphquilt.cluster import reports
from graphquilt.cluster.membership.etcd import Identity
from graphquilt.cluster.membership.member import Member
from graphquilt.cluster.membership.member_disk import SLOTS
from graphquilt.errors import UnavailableError
from tests.cluster.test_membership import A, B
from tests.local_cluster import LocalCluster


@pytest.fixture
def member(idle_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch):
    monkeypatch.setattr(reports, "ask", lambda *_: {})
    member = Member(idle_cluster.home, idle_cluster.description.node(A), idle_cluster.home.data_dir(A))
    member._etcd = Mock(side_effect=AssertionError("it started etcd"))
    with closing(member._http):
        yield member


def identity(cluster: LocalCluster, name: str, slot: str, *, is_learner: bool) -> Identity:
    url = cluster.description.node(name).url(SLOTS[slot])
    return Identity.model_validate({"ID": name + slot, "peerURLs": [url], "isLearner": is_learner})


@pytest.mark.parametrize("is_promoted", [False, True])
def test_a_learner_that_was_promoted_meanwhile_is_not_removed(idle_cluster, member, is_promoted) -> None:
    leader = Mock()
    leader.identities.side_effect = [
        [identity(idle_cluster, B, "a", is_learner=True)],
        [identity(idle_cluster, B, "a", is_learner=not is_promoted)],
    ]
    assert member._learner_place_is_free(leader)
    assert leader.remove.called is not is_promoted


@pytest.mark.parametrize("race", ["an earlier request is granted late", "another takes its place"])
def test_a_member_that_loses_a_race_for_the_learners_place_starts_again(idle_cluster, member, race) -> None:
    leader = Mock()
    listed = leader.identities.return_value = [identity(idle_cluster, A, "a", is_learner=False)]
    if race == "another takes its place":
        leader.add_learner.return_value = [*listed, identity(idle_cluster, B, "b", is_learner=True)]
    else:
        listed.append(identity(idle_cluster, A, "b", is_learner=True))
    with pytest.raises(UnavailableError):
        member._rejoin(leader, "c-1-a")
