"""Members whose etcds have forked restore the catalog by themselves, and in no other case."""

import pytest

from graphquilt.cluster import restore
from graphquilt.cluster.chain import Link
from graphquilt.cluster.forks import epoch_to_mend, prove_a_fork
from graphquilt.cluster.marks import Head
from graphquilt.errors import RefusedError
from tests.cluster.members import A, B, assert_whole, disk_of, four, write
from tests.cluster.test_memory_snapshots import KEY
from tests.local_cluster import LocalCluster

__all__ = ["four"]


@pytest.mark.parametrize(
    ("head", "revision", "is_a_fork"),
    [
        (Head(5, "a"), 9, False),
        (Head(6, "b"), 10, False),
        (Head(4, "c"), 8, True),
        (Head(5, "d"), 9, True),
        (Head(5, "a"), 10, True),
    ],
)
def test_only_a_read_that_contradicts_an_earlier_one_proves_a_fork(head, revision, is_a_fork) -> None:
    first = Link(Head(5, "a"), 9, "")
    assert prove_a_fork([first], [first, Link(head, revision, "")]) == is_a_fork


def test_a_members_restore_does_not_follow_an_operators(four: LocalCluster) -> None:
    write(four, KEY, through=A)
    assert epoch_to_mend(four.home, four.description.node(A)) is None
    earlier = disk_of(four, B).epoch()
    later = restore.restore(four.home)
    with pytest.raises(RefusedError, match="another epoch"):
        restore.restore(four.home, only_in=earlier)
    assert_whole(four, {KEY})
    assert disk_of(four, B).epoch() == str(later)
