"""Arcs end in one order, however they came."""

import numpy as np
import pytest

from graphquilt.method.ordering import in_order


@pytest.mark.parametrize(("arcs", "nodes", "head_step"), [(0, 0, 1), (50_000, 700, 1), (300_000, 70, 2**28)])
def test_the_order_is_by_tail_head_and_kind_and_ignores_that_of_the_input(arcs, nodes, head_step):
    random = np.random.default_rng(0)
    columns = random.integers([[max(nodes, 1)], [7], [8192], [9], [3]], size=(5, arcs), dtype=np.int32)
    columns[1] *= head_step
    columns[2] &= 0b1000000000101

    def ordered(rows):
        order, lengths, heads = in_order(rows[0], rows[1], rows[2], rows[3].astype(np.int64), rows[4], nodes)
        assert np.array_equal(np.sort(order), np.arange(arcs))
        assert np.array_equal([np.arange(nodes).repeat(lengths), heads], rows[:2, order])
        return rows[:, order]

    found = ordered(columns)
    assert np.array_equal(found[:3], columns[:3, np.lexsort(columns[2::-1])])
    assert np.array_equal(found, ordered(columns.take(random.permutation(arcs), axis=1)))
