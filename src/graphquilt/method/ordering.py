"""Sorting arcs into an order that does not depend on the one in which they came, and keeping them so."""

from itertools import pairwise
from typing import TypeAlias

import numpy as np

from graphquilt.kernels.columns import I32, I64, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import take
from graphquilt.kernels.randomness import mix

UNUSED = -1
"""The new row of an old one that no arc needs any more."""
_BEYOND = (1 << 31) - 1
_BLOCK_BITS = 6
"""The arcs of so many tails are sorted together, within the cache."""
_HASH_BITS = 50
_KEY_BITS = 63

Raw: TypeAlias = tuple[I32, I32, I64, I64, I32, I32, I64, I32]
"""Arcs' kinds, logarithms, times, tickets, repeats and origins, their counts by tail, and their heads."""
_RAW = "Tuple((i4[::1], i4[::1], i8[::1], i8[::1], i4[::1], i4[::1], i8[::1], i4[::1]))"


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


@inline
def _rest_of(kind: int, time: int, logarithm: int) -> int:
    return kind << _HASH_BITS | mix(time, logarithm) >> (_KEY_BITS - _HASH_BITS)


@kernel("i8[::1](i4[::1], i8[::1], i4[::1], i8)")
def _rests(kinds: I32, times: I64, logarithms: I32, kind_bits: int) -> I64:
    rests = np.empty(len(kinds), np.int64)
    for arc in range(len(kinds)):
        rests[arc] = _rest_of(kinds[arc], times[arc], logarithms[arc]) << (_KEY_BITS - _HASH_BITS - kind_bits)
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


@kernel("b1[::1](i4[::1])")
def _have_kept_their_order(new_rows: I32) -> Mask:
    """The most rows whose new ones ascend: a longest increasing subsequence. Most extend the longest."""
    ends = np.empty(len(new_rows), np.int32)
    lengths = np.full(len(new_rows), -1, np.int32)
    longest = 0
    for row, new in enumerate(new_rows):
        if new != UNUSED:
            length = np.searchsorted(ends[:longest], new) if longest and new < ends[longest - 1] else longest
            ends[length], lengths[row] = new, length
            longest = max(longest, length + 1)
    is_kept = np.zeros(len(new_rows), np.bool_)
    for row in range(len(new_rows) - 1, -1, -1):
        is_kept[row] = longest and lengths[row] == longest - 1
        longest -= is_kept[row]
    return is_kept


@kernel("UniTuple(i4[::1], 2)(i8[::1], i4[::1], b1[::1], i4[::1])")
def take_out_strays(bounds: I64, heads: I32, stays: Mask, new_rows: I32) -> tuple[I32, I32]:
    """Clear `stays` for the arcs that new rows would put out of order. Returns those, and their new tails."""
    is_in_order = _have_kept_their_order(new_rows)
    strays = np.empty(len(heads) + 1, np.int32)
    found = np.uint64(0)
    for arc in range(len(heads)):
        strays[found] = arc
        found += np.uint64(stays[arc] & ~is_in_order[np.uint32(heads[arc])])
    tails = np.empty(found, np.int32)
    tail = 0
    for at, arc in enumerate(strays[:found]):
        while bounds[tail + 1] <= arc:
            tail += 1
        tails[at], stays[arc] = new_rows[tail], False
    return strays[:found], tails


@inline
def _rest(arcs: Raw, arc: np.uint64) -> int:
    kinds, logarithms, times = arcs[0], arcs[1], arcs[2]
    return _rest_of(kinds[arc], times[arc], logarithms[arc])


@inline
def _copy(source: Raw, arc: np.uint64, head: int, target: Raw, at: np.uint64) -> None:
    target[0][at], target[1][at], target[2][at] = source[0][arc], source[1][arc], source[2][arc]
    target[3][at], target[4][at], target[5][at] = source[3][arc], source[4][arc], source[5][arc]
    target[7][at] = head


@kernel(f"void({_RAW}, b1[::1], i4[::1], {_RAW}, {_RAW})")
def merge(kept: Raw, stays: Mask, new_rows: I32, added: Raw, both: Raw) -> None:
    """Fill `both` with the `added` arcs and those of the `kept` ones that stay, as `in_order` would.

    Both are in order, the kept ones by their old rows and without strays. There must be room for one more.
    """
    kept_lengths, kept_heads = kept[6:]
    added_lengths, added_heads = added[6:]
    lengths = both[6]
    firsts = np.zeros(len(lengths), np.uint64)
    ends = np.zeros_like(firsts)
    passed = 0
    for tail, length in enumerate(kept_lengths):
        if length and 0 <= new_rows[tail] < len(lengths):
            firsts[new_rows[tail]], ends[new_rows[tail]] = passed, passed + length
        passed += length
    for arc in range(len(kept_heads)):  # A head that goes is -1, which precedes every added one.
        kept_heads[arc] = new_rows[np.uint32(kept_heads[arc])] | np.int32(stays[arc]) - 1
    done, at, one = np.uint64(0), np.uint64(0), np.uint64(1)
    for tail in range(len(lengths)):
        arc, end, before = firsts[tail], ends[tail], done
        for left in range(added_lengths[tail], -1, -1):
            head = added_heads[at] if left else _BEYOND
            while arc < end and kept_heads[arc] <= head:
                if kept_heads[arc] == head and _rest(kept, arc) > _rest(added, at):
                    break
                _copy(kept, arc, kept_heads[arc], both, done)
                done += np.uint64(kept_heads[arc] >= 0)
                arc += one
            if left:
                _copy(added, at, head, both, done)
                done, at = done + one, at + one
        lengths[tail] = done - before
