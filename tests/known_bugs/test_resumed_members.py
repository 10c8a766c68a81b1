"""Open bugs of a catalog member that is resumed from a snapshot of its memory."""

from unittest.mock import Mock

import pytest

from graphquilt.cluster import forks
from graphquilt.cluster.marks import Head, Mark, highest_head
from graphquilt.cluster.membership.checkup import AGREEMENT
from graphquilt.errors import UnavailableError
from tests.known_bugs.expected import open_bug, where_it_shows


@open_bug("qb2")
def test_a_member_repeats_its_own_restore_if_that_was_interrupted(monkeypatch):
    member = Mock(state=Mock(waiting_for=AGREEMENT))

    def interrupted(*_, **__):
        member.state.waiting_for = "the other catalog members, since its own disk is of an earlier epoch"
        raise UnavailableError("the new epoch has not formed")

    monkeypatch.setattr(forks, "restore", restore := Mock(side_effect=interrupted))
    monkeypatch.setattr(forks, "epoch_to_mend", lambda *_: "epoch")
    monkeypatch.setattr(forks, "time", Mock(sleep=Mock(side_effect=[None] * 20 + [KeyboardInterrupt])))
    with pytest.raises(KeyboardInterrupt):
        forks.keep_mending(Mock(), Mock(), member)
    assert restore.called
    with where_it_shows():
        assert restore.call_count > 1


@open_bug("k25")
def test_a_split_needs_no_operator_if_as_many_members_have_marked_each_side():
    heads = [Head(2, "one"), Head(2, "other")] * 2
    marks = [Mark(member, "epoch", head) for member, head in zip("abcd", heads, strict=True)]
    assert heads[0].includes(highest_head(marks[:3]))
    with where_it_shows():
        assert any(head.includes(highest_head(marks)) for head in heads)
