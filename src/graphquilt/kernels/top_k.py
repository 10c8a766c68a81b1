"""The k best targets of each of many queries, by the dot product plus the target's bias.

Where several queries scan the same targets, products of bytes first rule out those that surely fall short.
Every score that counts is computed in floats, and a tie goes to the lowest name. So a list depends only on
which targets its query has met, and not on their order, the other queries or the processor.
"""

from typing import NamedTuple

import numpy as np

from graphquilt.kernels.columns import F32, I8, I32, I64, U8, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import bounds_of, group
from graphquilt.kernels.linalg import dot, scratch
from graphquilt.kernels.simd import (
    TILE,
    WIDTH,
    count_ones,
    fma,
    larger,
    largest,
    load,
    multiply_bytes_tile,
    prefetch,
    reaching,
    splat,
    store,
    store_halved,
    transpose_tile,
)
from graphquilt.settings import DIMENSION

NOBODY = -1
"""The name in the empty end of a list."""

WORDS = DIMENSION // 4
MIDDLE = 64
"""A query's bytes have seven bits, and this one stands for zero."""
_FEWEST_FOR_TILES = 3
_ROWS_AHEAD = 24
_EVERYONE = np.empty(0, np.bool_)
_HEAPS = "Tuple((i8[::1], i8[::1], f4[::1]))"
_FILTER = "Tuple((i8[::1], i8[::1], b1[::1]))"

_Heaps = tuple[I64, I64, F32]
"""(bounds, names, scores). Each query has a heap between its bounds, with its worst target first."""
_Filter = tuple[I64, I64, Mask]
"""(bounds, excluded, allowed), as `TopK` takes them."""


class Targets(NamedTuple):
    codes: U8
    """Of unit vectors."""
    biases: F32
    """A target whose bias is NaN is never offered, even if the ranking is without biases."""
    names: I64
    """What the lists call each. None is negative."""

    def take(self, rows: I32 | I64) -> "Targets":
        return Targets(self.codes.take(rows, axis=0), self.biases[rows], self.names[rows])


class TopK:
    """The best targets that each query has met so far. A query must meet none twice."""

    def __init__(
        self,
        queries: F32,
        k: int | I64,
        *,
        with_bias: bool = True,
        excluded: tuple[I64, I64] | None = None,
        floors: F32 | None = None,
        allowed: Mask | None = None,
    ) -> None:
        """`excluded` is (bounds, names), and has sorted names for each query. `allowed` is indexed by name.

        A target must score higher than the query's floor.
        """
        lengths = np.full(len(queries), k, np.int64)
        bounds = bounds_of(lengths)
        scores = np.full(bounds[-1], -np.inf, np.float32) if floors is None else floors.repeat(lengths)
        self._queries = np.require(queries, np.float32, ["C", "W"])
        self._bias_weight = np.float32(with_bias)
        self._longest = k if isinstance(k, int) else int(k.max(initial=0))
        self._heaps = bounds, np.full(bounds[-1], NOBODY, np.int64), scores
        self._filter = (
            *(excluded or (np.zeros_like(bounds), bounds[:0])),
            _EVERYONE if allowed is None else allowed,
        )

    @property
    def bars(self) -> F32:
        """The score of the last in each list, or the floor if the list is not full."""
        bounds, _, scores = self._heaps
        return scores[bounds[:-1]]

    def scan(self, targets: Targets, spans: tuple[I64, I64] | None = None) -> None:
        """Every query meets every target, or those between these starts and ends."""
        starts, ends = spans or (np.array([0]), np.array([len(targets.names)]))
        everyone = np.arange(len(self._queries), dtype=np.int32)
        self._scan(
            targets, starts, ends, np.zeros_like(starts), np.full_like(starts, len(everyone)), everyone
        )

    def scan_spans(
        self, targets: Targets, starts: I64, ends: I64, askers: I32 | I64, spans: I32 | I64
    ) -> None:
        """The query askers[i] meets the targets from starts[spans[i]] to ends[spans[i]]."""
        order, bounds = group(spans.astype(np.int32), len(starts))
        self._scan(targets, starts, ends, bounds[:-1], bounds[1:], askers[order].astype(np.int32))

    def _scan(self, targets: Targets, starts: I64, ends: I64, firsts: I64, lasts: I64, askers: I32) -> None:
        _scan(
            self._queries,
            self._bias_weight,
            *targets,
            starts,
            ends,
            firsts,
            lasts,
            askers,
            self._filter,
            self._heaps,
        )

    def offer(self, askers: I32 | I64, names: I64, scores: F32) -> None:
        """Add what has been scored elsewhere."""
        _offer_all(askers.astype(np.int32), names, scores, self._filter, self._heaps)

    def ranked(self) -> tuple[I64, F32]:
        """A row of names and one of scores for each query, best first. They end in `NOBODY` and -inf."""
        return _ranked(self._heaps, self._longest)


@inline
def _is_worse(score: np.float32, name: int, other_score: np.float32, other_name: int) -> bool:
    return (score < other_score) | ((score == other_score) & (name > other_name))  # type: ignore[no-any-return]


@inline
def _replace_worst(names: I64, scores: F32, first: int, end: int, name: int, score: np.float32) -> None:
    """In the heap that lies from `first` to `end`."""
    at = first
    while 2 * at - first + 1 < end:
        left = 2 * at - first + 1
        right = min(left + 1, end - 1)
        child = left + _is_worse(scores[right], names[right], scores[left], names[left])
        if not _is_worse(scores[child], names[child], score, name):
            break
        names[at] = names[child]
        scores[at] = scores[child]
        at = child
    names[at] = name
    scores[at] = score


@inline
def _offer(query: int, name: int, score: np.float32, rules: _Filter, heaps: _Heaps) -> None:
    bounds, names, scores = heaps
    first = bounds[query]
    if not _is_worse(scores[first], names[first], score, name):
        return
    excluded_bounds, excluded, allowed = rules
    if len(allowed) and not allowed[name]:
        return
    at = excluded_bounds[query]
    count = excluded_bounds[query + 1] - at
    while count > 1:
        at += count // 2 * (excluded[at + count // 2] <= name)
        count -= count // 2
    if not count or excluded[at] != name:
        _replace_worst(names, scores, first, bounds[query + 1], name, score)


@kernel(f"void(i4[::1], i8[::1], f4[::1], {_FILTER}, {_HEAPS})")
def _offer_all(askers: I32, names: I64, scores: F32, rules: _Filter, heaps: _Heaps) -> None:
    for i, query in enumerate(askers):
        _offer(query, names[i], scores[i], rules, heaps)


@kernel(f"Tuple((i8[:, ::1], f4[:, ::1]))({_HEAPS}, i8)")
def _ranked(heaps: _Heaps, longest: int) -> tuple[I64, F32]:
    bounds, heaped_names, heaped_scores = heaps
    all_names = np.full((len(bounds) - 1, longest), NOBODY, np.int64)
    all_scores = np.full(all_names.shape, -np.inf, np.float32)
    for query, length in enumerate(np.diff(bounds)):
        names, scores = all_names[query], all_scores[query]
        for at in range(length):
            if heaped_names[bounds[query] + at] != NOBODY:
                names[at] = heaped_names[bounds[query] + at]
                scores[at] = heaped_scores[bounds[query] + at]
        for end in range(length - 1, 0, -1):
            worst = names[0], scores[0]
            _replace_worst(names, scores, 0, end, names[end], scores[end])
            names[end], scores[end] = worst
    return all_names, all_scores


@inline
def round_query(queries: F32, query: int, rounded: U8) -> tuple[np.float32, np.float32]:
    """Set its row of bytes. Returns their step, and the most that they can change a product by."""
    peak = np.float32(1e-30)
    for k in range(DIMENSION):
        peak = max(peak, abs(queries[query, k]))
    step = peak / np.float32(MIDDLE - 1)
    squares = np.float32(0)
    for k in range(DIMENSION):
        level = np.rint(queries[query, k] / step)
        rounded[query, k] = np.int32(level) + MIDDLE
        squares += (queries[query, k] - level * step) ** 2
    # A code's vector may be a little longer than 1, and floats are rounded too.
    return step, np.float32(1.02 * np.sqrt(squares) + 1e-4)


@inline
def load_tile(words: F32, first: int, count: int, rows: F32, columns: F32) -> None:
    """Make so many codes, each seen as words of four bytes, the first columns of `columns`."""
    for j in range(count):
        for k in range(0, WORDS, WIDTH):
            prefetch(words, first + j + TILE[1], k)
            store(rows, j, k, load(words, first + j, k))
    for j in range(0, TILE[1], WIDTH):
        for k in range(0, WORDS, WIDTH):
            transpose_tile(rows, j, k, columns)


@kernel(
    "void(f4[:, ::1], f4, u1[:, ::1], f4[::1], i8[::1], i8[::1], i8[::1], i8[::1], i8[::1], i4[::1],"
    f" {_FILTER}, {_HEAPS})"
)
def _scan(
    queries: F32,
    bias_weight: np.float32,
    codes: U8,
    biases: F32,
    names: I64,
    starts: I64,
    ends: I64,
    first_askers: I64,
    last_askers: I64,
    askers: I32,
    rules: _Filter,
    heaps: _Heaps,
) -> None:
    integers: I8 = codes.view(np.int8)
    words: F32 = codes.view(np.float32)  # The last of a row is its scale.
    heap_bounds, _, heaped_scores = heaps
    allowed = rules[2]
    rounded = np.empty(queries.shape, np.uint8)
    rounded_words = rounded.view(np.float32)
    steps = np.zeros(len(queries), np.float32)
    margins = np.empty_like(steps)
    # The first row is the bytes of a query of zeros. Its products are what the others' are too high by.
    left = scratch(len(queries) + 1 + TILE[0], WORDS)
    left.view(np.uint8)[0] = MIDDLE
    rows, columns = scratch(TILE[1], WORDS), scratch(WORDS, TILE[1])
    products = scratch(TILE[0], TILE[1])
    excess, scales, lifts = scratch(1, TILE[1]), scratch(1, TILE[1]), scratch(1, TILE[1])

    for span in range(len(starts)):
        asking = askers[first_askers[span] : last_askers[span]]
        if len(asking) > len(queries):
            raise ValueError("a query would meet the same targets twice")
        if len(asking) < _FEWEST_FOR_TILES or ends[span] - starts[span] < TILE[0]:
            for query in asking:
                for row in range(starts[span], ends[span]):
                    if len(allowed) and not allowed[names[row]]:
                        continue
                    prefetch(integers, row + _ROWS_AHEAD, 0)
                    prefetch(integers, row + _ROWS_AHEAD, DIMENSION // 2)
                    score = _score(queries, query, integers, words, row, bias_weight * biases[row])
                    if score >= heaped_scores[heap_bounds[query]]:
                        _offer(query, names[row], score, rules, heaps)
            continue

        for i, query in enumerate(asking):
            if not steps[query]:
                steps[query], margins[query] = round_query(queries, query, rounded)
            for k in range(0, WORDS, WIDTH):
                store(left, i + 1, k, load(rounded_words, query, k))
        for first in range(starts[span], ends[span], TILE[1]):
            count = min(TILE[1], ends[span] - first)
            load_tile(words, first, count, rows, columns)
            for j in range(TILE[1]):
                scales[0, j] = words[first + j, WORDS] if j < count else 0
                lifts[0, j] = bias_weight * biases[first + j] if j < count else np.nan
            for i in range(len(asking) + 1):
                if i % TILE[0] == 0:
                    _multiply(products, left, i, columns, 0)
                if i == 0:
                    for j in range(0, TILE[1], WIDTH):
                        store(excess, 0, j, load(products, 0, j))
                    continue
                query = asking[i - 1]
                bar = splat(heaped_scores[heap_bounds[query]] - margins[query])
                hopeful = 0
                for j in range(0, TILE[1], WIDTH):
                    levels = load(products, i % TILE[0], j) - load(excess, 0, j)
                    rough = fma(levels * splat(steps[query]), load(scales, 0, j), load(lifts, 0, j))
                    hopeful |= reaching(rough, bar) << j
                while hopeful:
                    row = first + lowest_bit(hopeful)
                    hopeful &= hopeful - 1
                    score = _score(queries, query, integers, words, row, bias_weight * biases[row])
                    _offer(query, names[row], score, rules, heaps)


@inline
def _multiply(products: F32, left: F32, first: int, columns: F32, tile: int) -> None:
    multiply_bytes_tile(products, left[first:], columns[tile * WORDS :], 0, 0, WORDS)


@inline
def lowest_bit(bits: int) -> int:
    """The position of the lowest bit that is set."""
    return count_ones(~bits & (bits - 1))  # type: ignore[no-any-return]


@inline
def _score(queries: F32, query: int, integers: I8, words: F32, row: int, bias: np.float32) -> np.float32:
    return dot(queries, query, integers, row) * words[row, WORDS] + bias  # type: ignore[no-any-return]


@kernel("i4[::1](u1[:, ::1], i4[::1], u1[:, ::1])")
def nearest(codes: U8, chosen: I32, centres: U8) -> I32:
    """For each chosen row of the codes, cut to seven bits, the first centre with the highest dot product."""
    integers: I8 = codes.view(np.int8)
    words: F32 = centres.view(np.float32)
    tiles = -(-len(centres) // TILE[1])
    rows, columns = scratch(TILE[1], WORDS), scratch(tiles * WORDS, TILE[1])
    excess, scales = scratch(tiles, TILE[1]), scratch(tiles, TILE[1])
    left, products = scratch(TILE[0], WORDS), scratch(TILE[0], TILE[1])
    halved = left.view(np.uint8)
    halved[:] = MIDDLE
    for tile, first in enumerate(range(0, len(centres), TILE[1])):
        load_tile(words, first, min(TILE[1], len(centres) - first), rows, columns[tile * WORDS :])
        _multiply(products, left, 0, columns, tile)
        for j in range(TILE[1]):
            excess[tile, j] = products[0, j]
            scales[tile, j] = words[first + j, WORDS] if first + j < len(centres) else np.nan

    found = np.zeros_like(chosen)
    scores, tops = scratch(TILE[0], tiles * TILE[1]), scratch(TILE[0], WIDTH)
    for first in range(0, len(chosen), TILE[0]):
        count = min(TILE[0], len(chosen) - first)
        for i in range(count):
            store(tops, i, 0, splat(-np.inf))
            for k in range(0, DIMENSION, 4 * WIDTH):
                store_halved(halved, i, k, integers, chosen[first + i])
        for tile in range(tiles):
            _multiply(products, left, 0, columns, tile)
            for i in range(TILE[0]):
                for j in range(0, TILE[1], WIDTH):
                    score = (load(products, i, j) - load(excess, tile, j)) * load(scales, tile, j)
                    store(scores, i, tile * TILE[1] + j, score)
                    store(tops, i, 0, larger(score, load(tops, i, 0)))
        for i in range(count):
            best = splat(largest(load(tops, i, 0)))
            for j in range(0, tiles * TILE[1], WIDTH):
                bits = reaching(load(scores, i, j), best)
                if bits:
                    found[first + i] = j + lowest_bit(bits)
                    break
    return found
