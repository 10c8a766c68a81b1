"""Arcs in the form in which a sum over neighbours is cheapest, for those who take many such sums.

The arcs to rows that stand still are summed once. The others get weights of seven bits, so that their sum is
a product of bytes, which is exact and takes four arcs at a time.
"""

from typing import NamedTuple, Self, TypeAlias

import numpy as np

from graphquilt.kernels import fixed_point, simd
from graphquilt.kernels.columns import F32, I8, I32, I64, U8, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.method.arcs import ARCS, Arcs

PULLS = "Tuple((i8[::1], i4[::1], u1[::1], f4[::1], i1[:, ::1]))"
PlainPulls: TypeAlias = tuple[I64, I32, U8, F32, I8]
"""A kernel takes `pulls[:]`, which is a plain tuple."""
_HEAVIEST_BYTE = 126
_HEAVIEST_SUM = 16e6
"""Of one node's weights. With more, its sum could overflow 32 bits."""


class Pulls(NamedTuple):
    bounds: I64
    heads: I32
    weights: U8
    """The arcs to rows that move. Each node's are padded to whole fours, with weights of zero."""
    units: F32
    """For each node, what a weight of 1 stands for."""
    fixed: I8
    """A table of each node's sum over its other arcs."""

    @classmethod
    def of(cls, arcs: Arcs, table: I8, moves: Mask) -> Self:
        """No node's weights may sum to more than 1. The last of `moves` stands for all later rows too."""
        return cls._make(_split(*arcs, table, moves))


@inline
def sum_moving(sums: F32, i: int, table: I8, pulls: PlainPulls, node: int) -> np.float32:
    """sums[i] = the node's sum over the rows that move. Returns what scales that to the table's numbers."""
    bounds, heads, weights, units, _ = pulls
    simd.sum_byte_rows(sums, i, table, heads, weights, bounds[node], bounds[node + 1], len(heads))
    return np.float32(units[node])


@kernel(f"{PULLS}({ARCS}, i1[:, ::1], b1[::1])")
def _split(bounds: I64, heads: I32, weights: F32, table: I8, moves: Mask) -> PlainPulls:
    nodes = len(bounds) - 1
    moving_bounds = np.zeros(nodes + 1, np.int64)
    moving_heads = np.empty(len(heads) + 4 * nodes, np.int32)
    rounded = np.empty(len(moving_heads), np.uint8)
    units = np.empty(nodes, np.float32)
    fixed_bounds = np.zeros(nodes + 1, np.int64)
    fixed_heads = np.empty(len(heads), np.int32)
    fixed_weights = np.empty(len(heads), np.float32)
    is_moving = moves.view(np.uint8)
    clipped = np.minimum(heads, np.int32(len(moves) - 1)).view(np.uint32)
    bits = weights.view(np.int32)  # Positive floats are in the order of their bits, which compare faster.
    moving = fixed = np.uint64(0)
    for node in range(nodes):
        arcs = range(np.uint64(bounds[node]), np.uint64(bounds[node + 1]))
        heaviest = np.float32(1e-20).view(np.int32)
        for arc in arcs:
            heaviest = max(heaviest, bits[arc])
        units[node] = np.int32(heaviest).view(np.float32) * max(
            1 / _HEAVIEST_BYTE, len(arcs) * (1 / _HEAVIEST_SUM)
        )
        factor = np.float32(0x10000) / units[node]
        carried = 0x8000  # What rounding takes from one weight goes to the next, in sixteen bits.
        for arc in arcs:
            # Each arc is written to both lists, and overwritten in one. That saves a branch.
            head, weight = heads[arc], weights[arc]
            step = np.uint64(is_moving[clipped[arc]])
            carried = (carried & 0xFFFF) + np.int32(weight * factor) * np.int64(step)
            moving_heads[moving] = fixed_heads[fixed] = head
            rounded[moving] = carried >> 16
            fixed_weights[fixed] = weight
            moving += step
            fixed += np.uint64(1) - step
        for spare in range(4):
            moving_heads[moving + np.uint64(spare)] = rounded[moving + np.uint64(spare)] = 0
        moving = np.uint64((np.int64(moving) + 3) & -4)
        moving_bounds[node + 1] = moving
        fixed_bounds[node + 1] = fixed
    fixed_pull = fixed_point.table_of_sums(table, fixed_bounds, fixed_heads[:fixed], fixed_weights)
    return moving_bounds, moving_heads[:moving].copy(), rounded[:moving].copy(), units, fixed_pull
