"""Erasures that make no night that forgets due."""

import numpy as np

from support.shapes import edge_table
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.test_forgetting import FIRST, NODES, ORDINARY, Shop, log


@open_bug("ue5")
def test_a_dated_row_between_busy_nodes_is_noticed_though_both_gain_on_its_day(tmp_path):
    def night(number, fans, *more):
        ends = np.hstack([np.stack([NODES + np.arange(2 * fans), np.arange(2 * fans) % 2]), *more])
        times = np.full(ends.shape[1], np.datetime64(FIRST, "s") + 5 * 86_400)
        return shop.night(number, log(0, number), edge_table(*ends, time=times, relation="likes"))

    shop = Shop(tmp_path)
    assert night(8, 1100, [[0], [1]]) == ORDINARY
    forgot, due = night(9, 1110)
    assert not forgot
    with where_it_shows():
        assert due == 39
