"""Open bugs of a cluster's catalog, and of the rehearsal of its restore."""

from graphquilt.cluster.membership.panel import Panel
from graphquilt.home import ClusterDescription
from tests.known_bugs.expected import open_bug, where_it_shows


def panel_of(member, roles, **settings):
    """A node's zone is the first letter of its name."""
    nodes = [{"name": name, "zone": name[0], "roles": each.split()} for name, each in roles.items()]
    cluster = ClusterDescription(nodes=nodes, **settings)
    return Panel.of(cluster, cluster.node(member))


@open_bug("kn10")
def test_three_members_go_on_without_a_zone_and_one_more_store():
    roles = ["catalog coordinator worker", "store", "store"]
    panel = panel_of("b0", {f"{zone}{n}": each for zone in "abc" for n, each in enumerate(roles)}, copies=3)
    assert panel.can_vouch(panel.names & {"b1", "c0", "c1", "c2"}, panel.members)
    with where_it_shows():
        assert panel.can_vouch(panel.names & {"b2", "c0", "c1", "c2"}, panel.members)


@open_bug("kn16")
def test_two_of_three_machines_go_on_after_a_power_cut():
    panel = panel_of("a", dict.fromkeys("abc", "catalog coordinator store worker"))
    assert panel.can_vouch({"b"}, listeners={"b"})
    with where_it_shows():
        assert panel.can_vouch({"b"}, listeners={"b", "c"})
