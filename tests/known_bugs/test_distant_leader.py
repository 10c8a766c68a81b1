"""The member that leads etcd has slow links, and the others do not."""

from unittest.mock import Mock

from graphquilt.cluster.membership import checkup
from tests.known_bugs.expected import open_bug, where_it_shows


@open_bug("yc3")
def test_a_leader_that_is_far_slower_to_reach_than_the_others_hands_over(idle_cluster, monkeypatch):
    members = idle_cluster.description.having("catalog")
    voters = [Mock(node=member.name, is_learner=False) for member in members]
    clock, hand_over = [1.0], Mock()

    def its_etcd(_, node):
        def status():
            clock[0] += 0.17 * (node != members[0])
            return Mock(is_leader=node == members[0])

        return Mock(node=node, status=status, identities=lambda: voters, awaited=list, hand_over=hand_over)

    monkeypatch.setattr(checkup, "Admin", its_etcd)
    monkeypatch.setattr(checkup, "time", Mock(monotonic=lambda: clock[0]))
    leader = checkup.Checkup(
        idle_cluster.home, members[0], Mock(slot=lambda: None, folder=idle_cluster.home.path), Mock(), Mock()
    )
    for _ in range(5):
        leader.look()
        clock[0] += checkup.STAND_DOWN_SECONDS
    with where_it_shows():
        assert hand_over.called
