"""Sorting arcs into an order that does not depend on the one in which they came."""

from itertools import pairwise

import numpy as np

from graphquilt.kernels.columns import I32, I64
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.randomness import mix

_BLOCK_BITS = 7
"""The arcs of so many tails are sorted together, within the cache."""
_KIND_BITS = 13
_FEW_TIES = 24


def in_order(
    tails: I32, heads: I32, kinds: I32, times: I64, logarithms: I32, nodes: int
) -> tuple[I32, I64, I32]:
    """Sort by tail, by head, by kind and by a hash of the rest.

    Returns the order, how many arcs each of the nodes has, and the sorted heads.
    """
    arc_bits = len(tails).bit_length()
    head_bits = int(heads.max(initial=0)).bit_length()
    block_bits = min(63 - arc_bits - head_bits, _BLOCK_BITS)
    keys, bounds = _keys_by_block(tails, heads, nodes, block_bits, head_bits, arc_bits)
    for first, end in pairwise(bounds.tolist()):
        keys[first:end].sort()
    order, lengths, heads = _unpack(keys, bounds, nodes, block_bits, head_bits, arc_bits)
    _break_ties(order, lengths, heads, kinds, times, logarithms)
    return order, lengths, heads


@kernel("UniTuple(i8[::1], 2)(i4[::1], i4[::1], i8, i8, i8, i8)")
def _keys_by_block(
    tails: I32, heads: I32, nodes: int, block_bits: int, head_bits: int, arc_bits: int
) -> tuple[I64, I64]:
    """A key has the tail's place in its block, above the head, above the arc's own position."""
    counts = np.zeros((nodes >> block_bits) + 3, np.int64)
    for tail in tails:
        counts[np.uint32((tail >> block_bits) + 2)] += 1
    bounds = np.cumsum(counts)
    keys = np.empty(len(tails), np.int64)
    for arc in range(len(tails)):
        after = np.uint32((tails[arc] >> block_bits) + 1)
        place = tails[arc] & ((1 << block_bits) - 1)
        keys[np.uint64(bounds[after])] = (place << head_bits | heads[arc]) << arc_bits | arc
        bounds[after] += 1
    return keys, bounds[:-1]


@kernel("Tuple((i4[::1], i8[::1], i4[::1]))(i8[::1], i8[::1], i8, i8, i8, i8)")
def _unpack(
    keys: I64, bounds: I64, nodes: int, block_bits: int, head_bits: int, arc_bits: int
) -> tuple[I32, I64, I32]:
    order = np.empty(len(keys), np.int32)
    heads = np.empty(len(keys), np.int32)
    for arc in range(len(keys)):
        order[arc] = keys[arc] & ((1 << arc_bits) - 1)
        heads[arc] = keys[arc] >> arc_bits & ((1 << head_bits) - 1)
    lengths = np.zeros(nodes, np.int64)
    for block in range(len(bounds) - 1):
        for key in keys[bounds[block] : bounds[block + 1]]:
            lengths[np.uint32(block << block_bits | key >> arc_bits + head_bits)] += 1
    return order, lengths, heads


@kernel("void(i4[::1], i8[::1], i4[::1], i4[::1], i8[::1], i4[::1])")
def _break_ties(order: I32, lengths: I64, heads: I32, kinds: I32, times: I64, logarithms: I32) -> None:
    most = lengths.max() if len(lengths) else 0
    ranks = np.empty(most, np.int64)
    tied = np.empty(most + 1, np.int64)
    last = 0
    for length in lengths:
        count = 0
        for arc in range(last + 1, last + length):
            tied[count] = arc - 1  # A branch here would often be mispredicted.
            count += heads[np.uint64(arc)] == heads[np.uint64(arc - 1)]
        last += length
        end = 0
        for first in tied[:count]:
            if first < end:
                continue
            end = first
            while end < last and heads[end] == heads[first]:
                arc = order[end]
                rest = mix(times[arc], logarithms[arc]) >> _KIND_BITS
                ranks[end - first] = np.int64(kinds[arc]) << 63 - _KIND_BITS | rest
                end += 1
            if end - first > _FEW_TIES:
                order[first:end] = order[first:end][np.argsort(ranks[: end - first], kind="mergesort")]
                continue
            for done in range(1, end - first):
                at = done
                while at and ranks[at - 1] > ranks[at]:
                    ranks[at - 1], ranks[at] = ranks[at], ranks[at - 1]
                    order[first + at - 1], order[first + at] = order[first + at], order[first + at - 1]
                    at -= 1
