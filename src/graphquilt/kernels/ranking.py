"""How many candidates beat a query's target, under several rankings at once.

In each ranking a candidate's score is its dot product with the query, plus a bias. Popular candidates are
visited first. A query stops once, in every ranking, enough have beaten its target or no other could. As in
`top_k`, products of bytes rule out nearly all, and every score that counts is computed in floats.
"""

from typing import NamedTuple

import numpy as np

from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import inverse, paired
from graphquilt.kernels.linalg import dot, scratch, unit
from graphquilt.kernels.simd import (
    TILE,
    WIDTH,
    larger,
    largest,
    load,
    multiply_bytes_tile,
    reaching,
    splat,
    store,
)
from graphquilt.kernels.top_k import MIDDLE, WORDS, load_tile, lowest_bit, round_query

_BLOCK = 2 * TILE[1]
"""A word has a bit for each of so many candidates."""
_ROUNDING = np.float32(1e-5)
"""Scores this close are a tie, which the target loses. Otherwise equal vectors could all come first."""
_HIGHEST_COSINE = 1.001


class Exclusions(NamedTuple):
    """The candidates that do not count. Queries that exclude the same candidates share a *list*."""

    list_of_query: I64
    lists: I64
    rows: I32
    """The list lists[i] excludes the candidate rows[i]. Repeats do no harm."""
    target_rows: I32
    """Each query also excludes its own target, which is -1 if it is not among these candidates."""


def count_better(
    queries: U8, target_scores: F32, codes: U8, biases: F32, excluded: Exclusions, most: int
) -> I32:
    """For each query and ranking, how many candidates score as well as the target does, up to `most`.

    Queries and candidates are the unit vectors of 8-bit codes. The scores and the biases have a column for
    each ranking. The last ranks by its bias alone, and decides the order of the visits.
    """
    # No count depends on the order among equals.
    order = np.argsort(-biases[:, -1]).astype(np.int32)
    positions = np.append(inverse(order), np.int32(-1))
    targets = positions.take(excluded.target_rows)
    # One sort puts the lists one after another, each in the order in which candidates are visited.
    skips = np.sort(paired(excluded.lists, positions.take(excluded.rows)))
    skips = skips[np.diff(skips, prepend=-1) > 0]

    def skips_before(ends: I32 | I64 | int) -> I64:
        return np.asarray(skips.searchsorted(paired(excluded.list_of_query, ends)))

    bars = target_scores - _ROUNDING
    biases = biases.take(order, axis=0)
    ahead = np.searchsorted(-biases[:, -1], -bars[:, -1], side="right")
    is_skipped = skips_before(targets + 1) > skips_before(targets.clip(min=0))
    by_bias = (
        ahead - skips_before(ahead) + skips_before(0) - ((targets >= 0) & (targets < ahead) & ~is_skipped)
    )

    codes = codes.take(order, axis=0)
    quantization.normalise(codes)
    counts = _scan(
        unit(quantization.decode(queries), in_place=True),
        _in_lanes(bars[:, :-1], np.inf),
        skips_before(0),
        skips_before(len(order)),
        skips.astype(np.int32),
        targets,
        codes,
        _in_lanes(biases[:, :-1], 0),
        most,
    )
    return np.column_stack([counts[:, : bars.shape[1] - 1], by_bias.clip(max=most).astype(np.int32)])


def _in_lanes(columns: F32, filler: float) -> F32:
    lanes = np.full((len(columns), WIDTH), filler, np.float32)
    lanes[:, : columns.shape[1]] = columns
    return lanes


@kernel("f4[:, ::1](f4[:, ::1])")
def _tops(biases: F32) -> F32:
    """Two rows for each block: the highest biases in it, and those in it or after it."""
    blocks = -(-len(biases) // _BLOCK)
    tops = np.full((2 * blocks + 2, WIDTH), -np.inf, np.float32)
    for row in range(len(biases) - 1, -1, -1):
        at = row // _BLOCK * 2
        store(tops, at, 0, larger(load(tops, at, 0), load(biases, row, 0)))
        store(tops, at + 1, 0, larger(load(tops, at, 0), load(tops, at + 3, 0)))
    return tops


@inline
def _least_cosine(bars: F32, query: int, tops: F32, at: int) -> np.float32:
    """With less, a candidate with these biases beats the target in no ranking."""
    return -largest(load(tops, at, 0) - load(bars, query, 0))  # type: ignore[no-any-return]


@inline
def _multiply(products: F32, left: F32, first: int, columns: F32) -> None:
    for j in range(0, _BLOCK, TILE[1]):
        multiply_bytes_tile(products, left[first:], columns, 0, j, WORDS)


@kernel("i4[:, ::1](f4[:, ::1], f4[:, ::1], i8[::1], i8[::1], i4[::1], i4[::1], u1[:, ::1], f4[:, ::1], i8)")
def _scan(
    queries: F32,
    bars: F32,
    next_skips: I64,
    last_skips: I64,
    skipped: I32,
    targets: I32,
    codes: U8,
    biases: F32,
    most: int,
) -> I32:
    """A query has yet to pass the positions skipped[next_skips[query] : last_skips[query]].

    The bytes of the open queries are kept at the front of `left`. A ranking with enough gets an infinite bar.
    """
    integers, words = codes.view(np.int8), codes.view(np.float32)
    tops = _tops(biases)
    left, zeros = scratch(len(queries) + TILE[0], WORDS), scratch(TILE[0], WORDS)
    zeros.view(np.uint8)[:] = MIDDLE
    steps, margins = np.empty((2, len(queries)), np.float32)
    for query in range(len(queries)):
        steps[query], margins[query] = round_query(queries, query, left.view(np.uint8))
    rows, columns = scratch(TILE[1], WORDS), scratch(WORDS, _BLOCK)
    products, excess, scales = scratch(TILE[0], _BLOCK), scratch(TILE[0], _BLOCK), scratch(1, _BLOCK)
    counts = np.zeros(bars.shape, np.int32)
    query_at = np.arange(len(bars))
    still_open = len(bars)
    for start in range(0, len(codes), _BLOCK):
        block = start // _BLOCK
        for at in range(still_open - 1, -1, -1) if block % 4 == 0 else range(0):
            if _least_cosine(bars, query_at[at], tops, 2 * block + 1) > _HIGHEST_COSINE:
                still_open -= 1
                query_at[at] = query_at[still_open]
                for k in range(0, WORDS, WIDTH):
                    store(left, at, k, load(left, still_open, k))
        for j in range(0, _BLOCK, TILE[1]):
            load_tile(words, start + j, min(TILE[1], len(codes) - start - j), rows, columns[:, j:])
        for j in range(_BLOCK):
            scales[0, j] = words[start + j, WORDS] if start + j < len(codes) else np.nan
        _multiply(excess, zeros, 0, columns)
        for at in range(still_open):
            if at % TILE[0] == 0:
                _multiply(products, left, at, columns)
            query = query_at[at]
            least = splat((_least_cosine(bars, query, tops, 2 * block) - margins[query]) / steps[query])
            hopeful = 0
            for j in range(0, _BLOCK, WIDTH):
                levels = load(products, at % TILE[0], j) - load(excess, 0, j)
                hopeful |= reaching(levels * load(scales, 0, j), least) << j
            while hopeful:
                row = start + lowest_bit(hopeful)
                hopeful &= hopeful - 1
                cosine = dot(queries, query, integers, row) * words[row, WORDS]
                beaten = reaching(splat(cosine) + load(biases, row, 0), load(bars, query, 0))
                while beaten and next_skips[query] < last_skips[query] and skipped[next_skips[query]] <= row:
                    beaten *= skipped[next_skips[query]] != row
                    next_skips[query] += 1
                while beaten and row != targets[query]:
                    ranking = lowest_bit(beaten)
                    beaten &= beaten - 1
                    counts[query, ranking] += 1
                    if counts[query, ranking] == most:
                        bars[query, ranking] = np.inf
    return counts
