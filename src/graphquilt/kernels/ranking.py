"""How many candidates beat a query's target, under several rankings at once.

In each ranking, a candidate's score is a multiple of its dot product with the query, plus a bias. Popular
candidates are visited first, and a query stops as soon as enough have beaten its target in every ranking.
Most blocks of candidates fall short even if their best cosine is added to their highest bias, and are passed.
"""

from typing import NamedTuple

import numpy as np

from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I8, I32, I64, U8
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import inverse, paired
from graphquilt.kernels.linalg import aligned, inverse_length, multiply_into, scratch, set_scaled, unit
from graphquilt.kernels.simd import TILE, WIDTH, larger, largest, load, transpose_tile
from graphquilt.settings import DIMENSION

_BLOCK = DIMENSION
"""Candidates are scored this many at a time. A square block can be transposed in tiles."""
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
    queries: U8,
    target_scores: F32,
    codes: U8,
    biases: F32,
    cosine_weights: F32,
    excluded: Exclusions,
    most: int,
) -> I32:
    """For each query and ranking, how many candidates score as well as the target does, up to `most`.

    Queries and candidates are the unit vectors of 8-bit codes. The scores and the biases have a column for
    each ranking, and the last column of biases decides the order of the visits.
    """
    order = np.argsort(-biases[:, -1], kind="stable").astype(np.int32)
    positions = np.append(inverse(order), np.int32(-1))
    # One sort puts the lists one after another, each in the order in which candidates are visited.
    skips = np.sort(paired(excluded.lists, positions.take(excluded.rows)))
    integers, _ = quantization.parts(codes)
    return _scan(
        queries=aligned(np.pad(unit(quantization.decode(queries)), ((0, TILE[0]), (0, 0)))),
        bars=target_scores - _ROUNDING,
        next_skips=np.searchsorted(skips, paired(excluded.list_of_query, 0)),
        last_skips=np.searchsorted(skips, paired(excluded.list_of_query + 1, 0)),
        skipped=skips.astype(np.int32),
        targets=positions.take(excluded.target_rows),
        integers=integers,
        order=order,
        biases=np.ascontiguousarray(biases[order].T),
        cosine_weights=cosine_weights,
        most=most,
    )


@inline
def _load_block(integers: I8, rows: I32, block: F32, columns: F32) -> None:
    """Make these candidates the first columns of `columns`."""
    for j, row in enumerate(rows):
        set_scaled(block, j, inverse_length(integers, row), integers, row)
    for j in range(0, _BLOCK, WIDTH):
        for k in range(0, DIMENSION, WIDTH):
            transpose_tile(block, j, k, columns)


@inline
def _best(products: F32, row: int, count: int) -> np.float32:
    best = load(products, row, 0)
    for j in range(WIDTH, count, WIDTH):
        best = larger(best, load(products, row, j))
    return largest(best)  # type: ignore[no-any-return]


@kernel(
    "i4[:, ::1](f4[:, ::1], f4[:, ::1], i8[::1], i8[::1], i4[::1], i4[::1], i1[:, ::1], i4[::1], f4[:, ::1],"
    " f4[::1], i8)"
)
def _scan(
    queries: F32,
    bars: F32,
    next_skips: I64,
    last_skips: I64,
    skipped: I32,
    targets: I32,
    integers: I8,
    order: I32,
    biases: F32,
    cosine_weights: F32,
    most: int,
) -> I32:
    """A query has yet to pass the positions skipped[next_skips[query] : last_skips[query]].

    The queries that are still open are kept at the front of `queries`, which is overwritten.
    """
    block = scratch(_BLOCK, DIMENSION)
    columns = scratch(DIMENSION, _BLOCK)
    cosines = scratch(TILE[0], _BLOCK)
    top_biases = np.empty_like(cosine_weights)
    counts = np.zeros(bars.shape, np.int32)
    query_at = np.arange(len(bars))
    still_open = len(bars)
    block[:] = 0
    for start in range(0, len(order), _BLOCK):
        stop = min(start + _BLOCK, len(order))
        _load_block(integers, order[start:stop], block, columns)
        for ranking in range(len(biases)):
            top_biases[ranking] = biases[ranking, start:stop].max()
        for first in range(0, still_open, TILE[0]):
            multiply_into(cosines, queries[first:], columns, TILE[0], DIMENSION, _BLOCK)
            for row in range(min(TILE[0], still_open - first)):
                query = query_at[first + row]
                best = _best(cosines, row, _BLOCK)
                # No comparison with NaN is true, so an excluded candidate beats nothing.
                while next_skips[query] < last_skips[query] and skipped[next_skips[query]] < stop:
                    cosines[row, skipped[next_skips[query]] - start] = np.nan
                    next_skips[query] += 1
                if start <= targets[query] < stop:
                    cosines[row, targets[query] - start] = np.nan
                for ranking, weight in enumerate(cosine_weights):
                    bar = bars[query, ranking]
                    if weight * best + top_biases[ranking] >= bar and counts[query, ranking] < most:
                        better = np.int32(0)
                        for j in range(np.uint64(stop - start)):
                            score = weight * cosines[row, j] + biases[ranking, np.uint64(start) + j]
                            better = np.int32(better + (score >= bar))
                        counts[query, ranking] += better
        for at in range(still_open - 1, -1, -1):
            is_open = False
            for ranking in range(len(cosine_weights)):
                is_open |= counts[query_at[at], ranking] < most
            if not is_open:
                still_open -= 1
                query_at[at] = query_at[still_open]
                set_scaled(queries, at, 1.0, queries, still_open)
    return np.minimum(counts, np.int32(most))
