"""Whether a target is among a query's best few, found without scoring most of the candidates.

A candidate's score is its dot product with the query, plus its bias. Candidates are visited in order of
falling bias, so a query can stop early either way: when enough of them have beaten its target, or when
the biases that are left are too low for any to do so.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import inverse
from graphquilt.kernels.linalg import (
    aligned,
    empty_vectors,
    inverse_length,
    lengths,
    multiply_into,
    set_scaled,
)
from graphquilt.kernels.simd import TILE, WIDTH, load_integers, store, transpose_tile
from graphquilt.settings import DIMENSION

_BLOCK = DIMENSION
"""Candidates are scored this many at a time. A square block fits the buffers that hold vectors."""
_ROUNDING = np.float32(1e-5)
"""Scores this close are a tie, which the target loses. Otherwise equal vectors could all come first."""


class Exclusions(NamedTuple):
    """The candidates that do not count. Queries that exclude the same candidates share a *list*."""

    list_of_query: I64
    lists: I64
    rows: I32
    """The list lists[i] excludes the candidate rows[i]. Repeats do no harm."""
    target_rows: I32
    """Each query also excludes its own target, which is -1 if it is not among these candidates."""


def count_better(
    queries: F32, target_scores: F32, codes: U8, biases: F32, excluded: Exclusions, most: int
) -> I32:
    """For each query, how many candidates score as well as its target does, up to `most`.

    The candidates are the unit vectors of these 8-bit codes. Only those that are visited are decoded.
    """
    order = _falling(biases)
    positions = np.append(inverse(order), np.int32(-1))
    # One sort puts the lists one after another, each in the order in which candidates are visited.
    skips = np.sort(excluded.lists << 32 | positions.take(excluded.rows))
    starts, ends = (np.searchsorted(skips, excluded.list_of_query + step << 32) for step in (0, 1))
    cursors = np.stack([starts, ends, positions.take(excluded.target_rows)], axis=1)
    bars = target_scores - _ROUNDING
    limits = np.stack([bars, bars - lengths(queries) - _ROUNDING], axis=1)
    padded = aligned(np.pad(queries, ((0, TILE[0]), (0, 0))))
    buffers = empty_vectors(_BLOCK), empty_vectors(_BLOCK), empty_vectors(TILE[0])
    skipped, integers = skips.astype(np.int32), quantization.parts(codes)[0]
    return _scan(padded, limits, cursors, skipped, integers, order, biases.take(order), most, *buffers)


def _falling(values: F32) -> I32:
    """A stable argsort of the negated values. Sorting them as integers is several times faster."""
    bits = (-values).view(np.int32).astype(np.int64)
    return np.sort(np.where(bits < 0, bits ^ 0x7FFFFFFF, bits) << 32 | np.arange(len(bits))).astype(np.int32)


@inline
def _load_block(integers: NDArray[Any], order: I32, start: int, count: int, block: F32, columns: F32) -> None:
    """Make the next `count` candidates the first columns of `columns`."""
    for j in range(count):
        for k in range(0, DIMENSION, WIDTH):
            store(block, j, k, load_integers(integers, order[start + j], k))
        set_scaled(block, j, inverse_length(block, j), block, j)
    for j in range(0, _BLOCK, WIDTH):
        for k in range(0, DIMENSION, WIDTH):
            transpose_tile(block, j, k, columns)


@inline
def _strike_out(scores: F32, row: int, start: int, cursors: I64, query: int, skipped: I32) -> None:
    """Give the query's excluded candidates in this block the worst score."""
    while cursors[query, 0] < cursors[query, 1] and skipped[cursors[query, 0]] < start + _BLOCK:
        scores[row, skipped[cursors[query, 0]] - start] = -np.inf
        cursors[query, 0] += 1
    if start <= cursors[query, 2] < start + _BLOCK:
        scores[row, cursors[query, 2] - start] = -np.inf


@kernel(
    "i4[::1](f4[:, ::1], f4[:, ::1], i8[:, ::1], i4[::1], i1[:, ::1], i4[::1], f4[::1], i8,"
    " f4[:, ::1], f4[:, ::1], f4[:, ::1])"
)
def _scan(
    queries: F32,
    limits: F32,
    cursors: I64,
    skipped: I32,
    integers: NDArray[Any],
    order: I32,
    biases: F32,
    most: int,
    block: F32,
    columns: F32,
    scores: F32,
) -> I32:
    """For each query, `limits` has the score to beat and the least bias that could beat it.

    `cursors` has the range of `skipped` that it has yet to pass, and the position of its target.
    The queries that are still open are kept at the front of `queries`, which is overwritten.
    """
    counts, query_at, still_open = np.zeros(len(limits), np.int32), np.arange(len(limits)), len(limits)
    block[:] = 0
    for start in range(0, len(order), _BLOCK):
        for at in range(still_open - 1, -1, -1):
            if counts[query_at[at]] >= most or biases[start] < limits[query_at[at], 1]:
                still_open -= 1
                query_at[at] = query_at[still_open]
                set_scaled(queries, at, 1.0, queries, still_open)
        if not still_open:
            break
        block_biases = biases[start : start + _BLOCK]
        _load_block(integers, order, start, len(block_biases), block, columns)
        for first in range(0, still_open, TILE[0]):
            multiply_into(scores, queries[first:], columns, TILE[0], DIMENSION, _BLOCK)
            for row in range(min(TILE[0], still_open - first)):
                query, better = query_at[first + row], 0
                _strike_out(scores, row, start, cursors, query, skipped)
                bar = limits[query, 0]
                for j in range(len(block_biases)):
                    better += scores[row, j] + block_biases[j] >= bar
                counts[query] = min(counts[query] + better, most)
    return counts
