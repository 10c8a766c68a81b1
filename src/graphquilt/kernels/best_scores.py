"""The k best scores of many short lists, several of which may share a query and differ in their biases.

A query is rounded to seven bits, which turns it by a hundredth, and its products of bytes are then exact.
A partition has few candidates, so filling a list from nothing would cost `top_k` more than the products do.
Here the best in each of 32 lanes tell how high a list's end must be.
"""

from typing import NamedTuple

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import group
from graphquilt.kernels.linalg import scratch
from graphquilt.kernels.simd import (
    TILE,
    WIDTH,
    count_ones,
    larger,
    load,
    multiply_bytes_tile,
    reaching,
    smaller,
    splat,
    store,
)
from graphquilt.kernels.top_k import MIDDLE, WORDS, load_tile, lowest_bit, round_query

_CHUNK = 4096
"""So many candidates stay in the processor's cache while every query meets them."""
_LANES = 2 * WIDTH


class Lists(NamedTuple):
    queries: I32
    rankings: I32
    """For each list, its row of the queries and its row of the biases."""
    bounds: I64
    excluded: I32
    """List i leaves out the candidates excluded[bounds[i]:bounds[i + 1]]. A negative one is ignored."""


def best_scores(queries: F32, codes: U8, biases: F32, lists: Lists, k: int) -> F32:
    """Up to 32 for each list, best first. A short row ends in -inf. The codes are of unit vectors."""
    best = np.full((len(lists.queries), 1 + _LANES), -np.inf, np.float32)
    best[:, 0] = np.inf
    order, bounds = group(lists.queries, len(queries))
    left, steps = _rounded(queries)
    for first in range(0, len(codes), _CHUNK):
        some = codes[first : first + _CHUNK]
        padded = scratch(len(biases), len(some) + -len(some) % _LANES)
        padded[:, : len(some)], padded[:, len(some) :] = biases[:, first : first + _CHUNK], np.nan
        excluded = lists.excluded - first
        _meet(left, steps, some, padded, order, bounds, lists.rankings, lists.bounds, excluded, best, k)
    return best[:, 1 : 1 + k]


@kernel("Tuple((f4[:, ::1], f4[::1]))(f4[:, ::1])")
def _rounded(queries: F32) -> tuple[F32, F32]:
    """Their bytes, which are followed by a tile of zero vectors, and their steps."""
    left, steps = scratch(len(queries) + TILE[0], WORDS), np.empty(len(queries), np.float32)
    left.view(np.uint8)[:] = MIDDLE
    for i in range(len(queries)):
        steps[i], _ = round_query(queries, i, left.view(np.uint8))
    return left, steps


@inline
def _kth_of_lanes(scores: F32, lanes: F32, k: int) -> np.float32:
    """At least k of the first row's scores are so high."""
    low = high = splat(-np.inf)
    for j in range(0, scores.shape[1], _LANES):
        low, high = larger(load(scores, 0, j), low), larger(load(scores, 0, j + WIDTH), high)
    store(lanes, 0, 0, low)
    store(lanes, 0, WIDTH, high)
    found = np.float32(-np.inf)
    for value in lanes[0]:
        count = count_ones(reaching(low, splat(value)) | reaching(high, splat(value)) << WIDTH)
        found = max(found, value if count >= k else found)
    return found


@inline
def _insert(best: F32, at: int, score: np.float32) -> None:
    """Without a branch, since the place could not be foreseen."""
    for place in (WIDTH, 0):
        store(
            best,
            at,
            place + 1,
            smaller(larger(load(best, at, place + 1), splat(score)), load(best, at, place)),
        )


@kernel(
    "void(f4[:, ::1], f4[::1], u1[:, ::1], f4[:, ::1], i4[::1], i8[::1], i4[::1], i8[::1], i4[::1],"
    " f4[:, ::1], i8)"
)
def _meet(
    left: F32,
    steps: F32,
    codes: U8,
    biases: F32,
    lists: I32,
    list_bounds: I64,
    rankings: I32,
    bounds: I64,
    excluded: I32,
    best: F32,
    k: int,
) -> None:
    words, width = codes.view(np.float32), biases.shape[1]
    rows, columns = scratch(TILE[1], WORDS), scratch(width // TILE[1] * WORDS, TILE[1])
    products, lanes = scratch(TILE[0], width + WIDTH), scratch(1, _LANES)
    excess, scales, cosines, scores = (
        scratch(1, width),
        scratch(1, width),
        scratch(1, width),
        scratch(1, width),
    )
    hopeful = np.empty((2, width // _LANES + 1), np.int64)
    for j in range(0, width, TILE[1]):
        load_tile(words, j, min(TILE[1], len(codes) - j), rows, columns[j // TILE[1] * WORDS :])
        multiply_bytes_tile(products[:, j:], left[len(steps) :], columns[j // TILE[1] * WORDS :], 0, 0, WORDS)
    for j in range(width):
        excess[0, j] = products[0, j]
        scales[0, j] = words[j, WORDS] if j < len(codes) else 0

    for query in range(len(steps)):
        i = query % TILE[0]
        for j in range(0, 0 if i else width, TILE[1]):
            multiply_bytes_tile(products[:, j:], left[query:], columns[j // TILE[1] * WORDS :], 0, 0, WORDS)
        for j in range(0, width, WIDTH):
            levels = load(products, i, j) - load(excess, 0, j)
            store(cosines, 0, j, levels * load(scales, 0, j) * splat(steps[query]))
        for at in lists[list_bounds[query] : list_bounds[query + 1]]:
            ranking = rankings[at]
            for j in range(0, width, WIDTH):
                store(scores, 0, j, load(cosines, 0, j) + load(biases, ranking, j))
            for row in excluded[bounds[at] : bounds[at + 1]]:
                if 0 <= row < width:
                    scores[0, row] = np.nan
            least = splat(_kth_of_lanes(scores, lanes, k) if best[at, k] == -np.inf else best[at, k])
            count = 0
            for j in range(0, width, _LANES):  # Few have any, and a branch would be mispredicted for each.
                bits = (
                    reaching(load(scores, 0, j), least) | reaching(load(scores, 0, j + WIDTH), least) << WIDTH
                )
                hopeful[0, count], hopeful[1, count] = j, bits
                count += bits != 0
            for each in range(count):
                bits = hopeful[1, each]
                while bits:
                    _insert(best, at, scores[0, hopeful[0, each] + lowest_bit(bits)])
                    bits &= bits - 1
