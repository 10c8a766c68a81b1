"""Asking the shards for a small value of each of millions of nodes.

A gather from a table costs an index and a checksum for every row, which is several times the size of a value
such as a partition's number. Here a task sends each shard the ranks that it wants, sorted, as the gaps
between them. The shard answers with the bare values in the same order, and can answer one list many times.
"""

from functools import cached_property
from typing import Self

import numpy as np

from graphquilt.dataflow import Shuffle
from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.simd import count_ones, prefetch_item
from graphquilt.method.handles import GRADE_BITS, NUMBER_SHIFT, TYPE_BITS
from graphquilt.pipeline.common import T

_LINE = 8
"""The handles in a line of the cache. Thousands of places are visited in turn, which is more than a processor
can follow by itself, so each visit prefetches the next line."""


class Wanted(Columns):
    gaps: I32
    """Each wanted rank, less the one before it that the same task wants of the same shard."""


class ShardNodes(Columns):
    """A shard's nodes, and its neighbours in order of shard and rank. Gaps take half the bits of handles."""

    own: I64
    bounds: I64
    """Which of the neighbours belong to each shard."""
    gaps: I32
    traits: I32
    """The lowest bits of each neighbour's handle, which are its type and grade."""

    @classmethod
    def of(cls, nodes: I64, owned: int, shards: int) -> Self:
        """From the list that `number_rows` returns."""
        wanted = ask(nodes[owned:], shards)
        traits = nodes[owned:].astype(np.int32) & (TYPE_BITS | GRADE_BITS)
        return cls(nodes[:owned].copy(), wanted.bounds, wanted.rows.gaps, traits)

    @property
    def wanted(self) -> Shuffle[Wanted]:
        return Shuffle(Wanted(self.gaps), self.bounds)

    @cached_property
    def handles(self) -> I64:
        return _handles(self.own, self.bounds, self.gaps, self.traits)


def number_rows(own: I64, others: I64, shards: int) -> tuple[I64, I32]:
    """List the handles `own`, which are distinct, and then the rest of `others` in order of shard and rank.

    Returns that list, and the row in it of each of `others`.
    """
    return _number_rows(own, others, shards.bit_length() - 1)


def ask(nodes: I64, shards: int) -> Shuffle[Wanted]:
    """The handles must be in order of shard and rank. The answers will come in that order too."""
    gaps, bounds = _gaps(nodes, shards.bit_length() - 1)
    return Shuffle(Wanted(gaps), bounds)


def answer(wanted: Shuffle[Wanted], by_rank: T) -> Shuffle[T]:
    """`by_rank` has a row for each of the shard's nodes."""
    return Shuffle(by_rank.take(ranks_of(wanted.rows.gaps, wanted.bounds)), wanted.bounds)


@kernel("Tuple((i4[::1], i8[::1]))(i8[::1], i8)")
def _gaps(nodes: I64, shard_bits: int) -> tuple[I32, I64]:
    gaps = np.empty(len(nodes), np.int32)
    counts = np.zeros((1 << shard_bits) + 1, np.int64)
    last = 0
    for row, node in enumerate(nodes):
        number = node >> NUMBER_SHIFT
        shard = number & ((1 << shard_bits) - 1)
        rank = number >> shard_bits
        gaps[row] = rank - last if counts[shard + 1] else rank
        last = rank
        counts[shard + 1] += 1
    return gaps, np.cumsum(counts)


@kernel("i4[::1](i4[::1], i8[::1])")
def ranks_of(gaps: I32, bounds: I64) -> I32:
    ranks = np.empty_like(gaps)
    for task in range(len(bounds) - 1):
        rank = 0
        for row in range(bounds[task], bounds[task + 1]):
            rank += gaps[row]
            ranks[row] = rank
    return ranks


@kernel("i8[::1](i8[::1], i8[::1], i4[::1], i4[::1])")
def _handles(own: I64, bounds: I64, gaps: I32, traits: I32) -> I64:
    nodes = np.empty(len(own) + len(gaps), np.int64)
    shards = len(bounds) - 1
    nodes[: len(own)] = own
    for shard in range(shards):
        number = shard
        for row in range(bounds[shard], bounds[shard + 1]):
            number += gaps[row] * shards
            nodes[len(own) + row] = number << NUMBER_SHIFT | traits[row]
    return nodes


@kernel("UniTuple(i8[::1], 2)(i8[::1], i8)")
def _by_shard(nodes: I64, shard_bits: int) -> tuple[I64, I64]:
    """The handles in a stable order of shard, and the bounds of each shard's."""
    mask = (1 << shard_bits) - 1
    counts = np.zeros((1 << shard_bits) + 2, np.int64)
    for node in nodes:
        counts[(node >> NUMBER_SHIFT & mask) + 2] += 1
    bounds = np.cumsum(counts)
    grouped = np.empty_like(nodes)
    for node in nodes:
        after = (node >> NUMBER_SHIFT & mask) + 1
        prefetch_item(grouped, bounds[after] + _LINE)
        grouped[bounds[after]] = node
        bounds[after] += 1
    return grouped, bounds[:-1]


@inline
def _word(rank: int) -> int:
    """A bitmap has 64 ranks in each word."""
    return rank >> 6


@inline
def _bit(rank: int) -> int:
    return 1 << (rank & 63)


@kernel("Tuple((i8[::1], i4[::1]))(i8[::1], i8[::1], i8)")
def _number_rows(own: I64, others: I64, shard_bits: int) -> tuple[I64, I32]:
    """Give a row to each distinct node. Returns the node in each row, and the row of each of `others`.

    The own nodes keep the first rows. The rest follow shard by shard, in order of rank. A shard's foreign
    ranks are marked in a bitmap, so a node's row is found by counting the marks below its own.

    With one shard, own ranks [5, 2] and others [7, 2, 3, 7], the marks are 3 and 7. So the rows hold
    [5, 2, 3, 7], and the others are in rows [3, 1, 2, 3].
    """
    shift = NUMBER_SHIFT + shard_bits
    mask = (1 << shard_bits) - 1
    grouped, bounds = _by_shard(others, shard_bits)
    # In these handles the rank is replaced with the row.
    by_row = (np.arange(len(own)) << shift) | (own & ((1 << shift) - 1))
    own_rows, own_bounds = _by_shard(by_row, shard_bits)
    highest = max(own.max() if len(own) else 0, others.max() if len(others) else 0)
    ranks = (highest >> shift) + 1
    marks = np.zeros(ranks // 64 + 1, np.int64)
    first_rows = np.empty(ranks // 64 + 1, np.int32)
    own_row_of_rank = np.empty(ranks, np.int32)
    nodes = np.empty(len(own) + len(others), np.int64)
    count = len(own)
    nodes[:count] = own
    for shard in range(mask + 1):
        some = grouped[bounds[shard] : bounds[shard + 1]]
        for node in some:
            marks[_word(node >> shift)] |= _bit(node >> shift)
        for row in own_rows[own_bounds[shard] : own_bounds[shard + 1]]:
            rank = own[row >> shift] >> shift
            marks[_word(rank)] &= ~_bit(rank)
            own_row_of_rank[rank] = row >> shift
        for word in range(len(marks)):
            first_rows[word] = count
            count += count_ones(marks[word])
        for i, node in enumerate(some):
            rank = node >> shift
            word = _word(rank)
            if marks[word] & _bit(rank):
                some[i] = first_rows[word] + count_ones(marks[word] & (_bit(rank) - 1))
                nodes[some[i]] = node
            else:
                some[i] = own_row_of_rank[rank]
        marks[:] = 0
    rows = np.empty(len(others), np.int32)
    for i, node in enumerate(others):
        shard = node >> NUMBER_SHIFT & mask
        prefetch_item(grouped, bounds[shard] + _LINE)
        rows[i] = grouped[bounds[shard]]
        bounds[shard] += 1
    return nodes[:count], rows
