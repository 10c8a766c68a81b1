"""Open bugs of three catalog members whose other witnesses are coordinators or workers."""

from graphquilt.cluster.zones import weaknesses
from tests.cluster.catalog_model import STALE, Model, Scene
from tests.cluster.test_vouching import empty, may_start, sound, with_workers
from tests.cluster.test_zones import described
from tests.known_bugs.expected import open_bug, where_it_shows

__all__ = ["may_start"]


@open_bug("zb1")
def test_two_members_go_on_once_all_workers_are_replaced(may_start):
    assert may_start(with_workers("xy"), sound("b"), sound("x"), empty("y"))
    with where_it_shows():
        assert may_start(with_workers("xy"), sound("b"), empty("x"), empty("y"))


@open_bug("qb1")
def test_three_members_outlast_a_zone_though_coordinators_are_apart_in_two():
    assert not list(weaknesses(described("mcs w | mcs w | ms w")))
    found = list(weaknesses(described("ms w c | ms w c | ms w")))
    with where_it_shows():
        assert not found


@open_bug("zb3")
def test_a_replaced_worker_lets_no_resumed_member_answer():
    wrong, _ = Model(Scene(3, stores=1, spot=1, goes_back="memory", commits=1)).search(until=STALE)
    with where_it_shows():
        assert STALE not in wrong
