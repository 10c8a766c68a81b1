"""The k best scores of many short lists, several of which may share a query and differ in their biases.

A partition has few candidates, so filling a list from nothing would cost `top_k` more than the products do.
Here a query's rough products are kept, and the best in each of 32 lanes tell how high a list's end must be.
"""

from typing import NamedTuple

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import group
from graphquilt.kernels.linalg import dot, scratch
from graphquilt.kernels.simd import (
    TILE,
    WIDTH,
    count_ones,
    fma,
    larger,
    load,
    multiply_bytes_tile,
    reaching,
    splat,
    store,
)
from graphquilt.kernels.top_k import MIDDLE, WORDS, load_tile, lowest_bit, round_query

_CHUNK = 4096
"""So many candidates stay in the processor's cache while every query meets them."""


class Lists(NamedTuple):
    queries: I32
    rankings: I32
    """For each list, its row of the queries and its row of the biases."""
    bounds: I64
    excluded: I32
    """List i leaves out the candidates excluded[bounds[i]:bounds[i + 1]]. A negative one is ignored."""


def best_scores(queries: F32, codes: U8, biases: F32, lists: Lists, k: int) -> F32:
    """A row for each list, best first. A short one ends in -inf. The codes are of unit vectors."""
    best = np.full((len(lists.queries), k), -np.inf, np.float32)
    order, bounds = group(lists.queries, len(queries))
    for first in range(0, len(codes), _CHUNK):
        some = codes[first : first + _CHUNK]
        padded = np.full((len(biases), len(some) + -len(some) % TILE[1]), np.nan, np.float32)
        padded[:, : len(some)] = biases[:, first : first + _CHUNK]
        _meet(
            queries, some, padded, order, bounds, lists.rankings, lists.bounds, lists.excluded - first, best
        )
    return best


@inline
def _kth_of_lanes(rough: F32, lanes: F32, k: int) -> np.float32:
    """At least k of the first row's scores are so high."""
    low = high = splat(-np.inf)
    for j in range(0, rough.shape[1], 2 * WIDTH):
        low, high = larger(load(rough, 0, j), low), larger(load(rough, 0, j + WIDTH), high)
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
    for place in range(best.shape[1] - 1, 0, -1):
        best[at, place] = min(max(best[at, place], score), best[at, place - 1])
    best[at, 0] = max(best[at, 0], score)


@kernel("void(f4[:, ::1], u1[:, ::1], f4[:, ::1], i4[::1], i8[::1], i4[::1], i8[::1], i4[::1], f4[:, ::1])")
def _meet(
    queries: F32,
    codes: U8,
    biases: F32,
    lists: I32,
    list_bounds: I64,
    rankings: I32,
    bounds: I64,
    excluded: I32,
    best: F32,
) -> None:
    integers, words = codes.view(np.int8), codes.view(np.float32)
    width, k = biases.shape[1], best.shape[1]
    rows, columns = scratch(TILE[1], WORDS), scratch(width // TILE[1] * WORDS, TILE[1])
    left, products = scratch(TILE[0], WORDS), scratch(TILE[0], width + WIDTH)
    excess, scales, rough, lanes = (
        scratch(1, width),
        scratch(1, width),
        scratch(1, width),
        scratch(1, 2 * WIDTH),
    )
    steps, margins = np.empty((2, TILE[0]), np.float32)
    left.view(np.uint8)[:] = MIDDLE
    for j in range(0, width, TILE[1]):
        load_tile(words, j, min(TILE[1], len(codes) - j), rows, columns[j // TILE[1] * WORDS :])
        multiply_bytes_tile(products[:, j:], left, columns[j // TILE[1] * WORDS :], 0, 0, WORDS)
    for j in range(width):
        excess[0, j] = products[0, j]
        scales[0, j] = words[j, WORDS] if j < len(codes) else 0

    for first in range(0, len(queries), TILE[0]):
        some = queries[first : first + TILE[0]]
        for i in range(len(some)):
            steps[i], margins[i] = round_query(some, i, left.view(np.uint8))
        for j in range(0, width, TILE[1]):
            multiply_bytes_tile(products[:, j:], left, columns[j // TILE[1] * WORDS :], 0, 0, WORDS)
        for i in range(len(some)):
            for at in lists[list_bounds[first + i] : list_bounds[first + i + 1]]:
                ranking = rankings[at]
                for j in range(0, width, WIDTH):
                    factors = load(scales, 0, j) * splat(steps[i])
                    levels = load(products, i, j) - load(excess, 0, j)
                    store(rough, 0, j, fma(levels, factors, load(biases, ranking, j)))
                for row in excluded[bounds[at] : bounds[at + 1]]:
                    if 0 <= row < width:
                        rough[0, row] = np.nan
                bar = best[at, k - 1]
                if bar == -np.inf:
                    bar = _kth_of_lanes(rough, lanes, k) - margins[i]
                least = splat(bar - margins[i])
                for j in range(0, width, 2 * WIDTH):
                    hopeful = reaching(load(rough, 0, j), least)
                    hopeful |= reaching(load(rough, 0, j + WIDTH), least) << WIDTH
                    while hopeful:
                        row = j + lowest_bit(hopeful)
                        hopeful &= hopeful - 1
                        _insert(
                            best, at, dot(some, i, integers, row) * words[row, WORDS] + biases[ranking, row]
                        )
