"""Open bugs of a catalog member that is resumed from a snapshot of its memory."""

from graphquilt.cluster.marks import Mark, highest_head
from graphquilt.storage.catalog.head import Head
from tests.cluster.catalog_model import STALE, Model, Scene
from tests.known_bugs.expected import open_bug, where_it_shows


@open_bug("x7")
def test_three_machines_answer_nothing_stale():
    wrong, _ = Model(Scene(3, goes_back="memory")).search(until=STALE)
    with where_it_shows():
        assert STALE not in wrong


@open_bug("k25")
def test_a_split_needs_no_operator_if_as_many_members_have_marked_each_side():
    heads = [Head(2, "one"), Head(2, "other")] * 2
    marks = [Mark(member, "epoch", head) for member, head in zip("abcd", heads, strict=True)]
    assert heads[0].includes(highest_head(marks[:3]))
    with where_it_shows():
        assert any(head.includes(highest_head(marks)) for head in heads)
