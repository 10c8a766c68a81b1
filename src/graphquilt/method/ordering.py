"""Sorting arcs into an order that does not depend on the one in which they came."""

from itertools import pairwise

import numpy as np

from graphquilt.kernels.columns import I32, I64
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import take
from graphquilt.kernels.randomness import mix

_BLOCK_BITS = 6
"""The arcs of so many tails are sorted together, within the cache."""
_HASH_BITS = 50
_KEY_BITS = 63


def in_order(
    tails: I32, heads: I32, kinds: I32, times: I64, logarithms: I32, nodes: int
) -> tuple[I32, I64, I32]:
    """Sort by tail, by head, by kind and by a hash of the rest.

    Returns the order, how many arcs each of the nodes has, and the sorted heads.

    NumPy sorts plain integers with SIMD, much faster than it finds an order. So each arc becomes one key.
    From the top that has its tail's place in a block, its head, what fits of the rest, and its position.
    """
    arc_bits = len(tails).bit_length()
    head_bits = int(heads.max(initial=0)).bit_length()
    block_bits = min(_KEY_BITS - arc_bits - head_bits, _BLOCK_BITS)
    rests = _rests(kinds, times, logarithms, int(kinds.max(initial=0)).bit_length())
    keys, bounds = _keys_by_block(tails, heads, rests, nodes, block_bits, head_bits, arc_bits)
    for first, end in pairwise(bounds.tolist()):
        keys[first:end].sort()
    order, lengths, heads, tied = _unpack(keys, bounds, nodes, block_bits, head_bits, arc_bits)
    is_inverted = take(rests, take(order, tied - 1)) > take(rests, take(order, tied))
    _break_ties(order, rests, tied, np.flatnonzero(is_inverted))
    return order, lengths, heads


@kernel("i8[::1](i4[::1], i8[::1], i4[::1], i8)")
def _rests(kinds: I32, times: I64, logarithms: I32, kind_bits: int) -> I64:
    rests = np.empty(len(kinds), np.int64)
    for arc in range(len(kinds)):
        rest = kinds[arc] << _HASH_BITS | mix(times[arc], logarithms[arc]) >> (_KEY_BITS - _HASH_BITS)
        rests[arc] = rest << (_KEY_BITS - _HASH_BITS - kind_bits)
    return rests


@kernel("UniTuple(i8[::1], 2)(i4[::1], i4[::1], i8[::1], i8, i8, i8, i8)")
def _keys_by_block(
    tails: I32, heads: I32, rests: I64, nodes: int, block_bits: int, head_bits: int, arc_bits: int
) -> tuple[I64, I64]:
    counts = np.zeros((nodes >> block_bits) + 3, np.int64)
    for tail in tails:
        counts[np.uint32((tail >> block_bits) + 2)] += 1
    bounds = np.cumsum(counts)
    keys = np.empty(len(tails), np.int64)
    pair_bits = block_bits + head_bits
    for arc in range(len(tails)):
        after = np.uint32((tails[arc] >> block_bits) + 1)
        pair = (tails[arc] & ((1 << block_bits) - 1)) << head_bits | heads[arc]
        rest = rests[arc] >> (pair_bits + arc_bits)
        keys[np.uint64(bounds[after])] = pair << (_KEY_BITS - pair_bits) | rest << arc_bits | arc
        bounds[after] += 1
    return keys, bounds[:-1]


@kernel("Tuple((i4[::1], i8[::1], i4[::1], i4[::1]))(i8[::1], i8[::1], i8, i8, i8, i8)")
def _unpack(
    keys: I64, bounds: I64, nodes: int, block_bits: int, head_bits: int, arc_bits: int
) -> tuple[I32, I64, I32, I32]:
    """The last result lists the keys that differ from the one before only in their position."""
    order = np.empty(len(keys), np.int32)
    heads = np.empty(len(keys), np.int32)
    for at in range(len(keys)):
        order[at] = keys[at] & ((1 << arc_bits) - 1)
        heads[at] = keys[at] >> (_KEY_BITS - block_bits - head_bits) & ((1 << head_bits) - 1)
    lengths = np.zeros(nodes, np.int64)
    tied = np.empty(len(keys), np.int32)
    count = np.uint64(0)
    for block in range(len(bounds) - 1):
        last = -1
        for at in range(np.uint64(bounds[block]), np.uint64(bounds[block + 1])):
            lengths[np.uint32(block << block_bits | keys[at] >> (_KEY_BITS - block_bits))] += 1
            tied[count] = at  # A branch here would often be mispredicted.
            count += np.uint64(keys[at] >> arc_bits == last)
            last = keys[at] >> arc_bits
    return order, lengths, heads, tied[:count]


@kernel("void(i4[::1], i8[::1], i4[::1], i8[::1])")
def _break_ties(order: I32, rests: I64, tied: I32, inverted: I64) -> None:
    """Sort each run of tied arcs that has one of the `inverted` places of `tied`."""
    end = 0
    for first in inverted:
        if first < end:
            continue
        end = first + 1
        while first and tied[first - 1] == tied[first] - 1:
            first -= 1
        while end < len(tied) and tied[end] == tied[end - 1] + 1:
            end += 1
        run = order[tied[first] - 1 : tied[end - 1] + 1]
        run[:] = run[np.argsort(rests[run], kind="mergesort")]
