"""Erasures that make no night that forgets due."""

import numpy as np
import pytest

from support.shapes import edge_table
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.test_forgetting import NODES, ORDINARY, Shop, day, log


@open_bug("ue5")
@pytest.mark.parametrize(
    ("is_dated", "before", "after"), [(True, 1100, 1110), (False, 10_000, 14_000)], ids=["dated", "undated"]
)
def test_an_erasure_between_busy_nodes_is_noticed_though_both_gain(tmp_path, is_dated, before, after):
    def night(number, fans, *more):
        """Nodes 0 and 1 each have so many fans."""
        people = np.arange(2 * fans)
        ends = np.hstack([np.stack([NODES + people, people % 2]), *more])
        times = {"time": np.full(ends.shape[1], np.datetime64(day(5), "s"))} if is_dated else {}
        return shop.night(number, log(0, number), edge_table(*ends, relation="likes", **times))

    shop = Shop(tmp_path)
    assert night(8, before, [[0], [1]]) == ORDINARY
    forgot, due = night(9, after)
    assert not forgot
    with where_it_shows():
        assert due == 39
