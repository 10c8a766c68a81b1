"""Open bugs of a catalog member that is resumed from a snapshot of its memory."""

from tests.cluster.catalog_model import STALE, Model, Scene
from tests.cluster.members import B, answer, await_reason, four
from tests.cluster.test_memory_snapshots import KEY, split_two_against_two
from tests.known_bugs.expected import open_bug, where_it_shows

__all__ = ["four"]


@open_bug("x7")
def test_three_machines_answer_nothing_stale():
    wrong, _ = Model(Scene(3, goes_back="memory")).search(until=STALE)
    with where_it_shows():
        assert STALE not in wrong


@open_bug("k25")
def test_members_that_are_split_two_against_two_need_no_operator(four):
    split_two_against_two(four)
    await_reason(four, B, "cluster restore")
    with where_it_shows():
        assert answer(four) == {KEY}
