"""What the times of edges change: how popular a target is now, and what a source is looking for now.

An edge's *age* is kept in one byte, on a logarithmic scale with eight levels to the octave. So all that
depends on it is in small tables, and a fresh edge is still dated to the minute.
"""

from typing import Annotated, TypeAlias

import numpy as np

from graphquilt.kernels.columns import F32, F64, I32, I64, Columns, Width
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.elementary import power
from graphquilt.kernels.grouping import group
from graphquilt.kernels.simd import add_multiple
from graphquilt.method import tuning

DAY = 86_400
UNDATED = -(1 << 40)
"""The time of an edge whose table has no times. It is long before any real one."""
SECONDS = np.append(0, np.rint(60 * power(2, np.arange(255) / 8))).astype(np.int64)
"""The fewest seconds that each age stands for."""
NO_AGE = -1
"""Leaves an undated edge out of the `Sums`."""
HALF_LIVES = (0.3, 1.0, 3.0, tuning.HALF_LIFE_DAYS, 15.0, 30.0, 100.0, 1000.0)
"""A run chooses among these, which are in days."""
ByHalfLife: TypeAlias = Annotated[I64, Width(len(HALF_LIVES))]

POPULARITY_SCALE = 256
"""Popularity is multiplied by this and kept as a whole number, so its sums do not depend on their order."""
_OLDEST_IN_VIEW = 4 * tuning.ATTENTION_DAYS * DAY
"""An edge that came this long before its source's last one weighs too little to be worth fetching."""
_LAST_IN_VIEW = np.searchsorted(SECONDS, SECONDS + _OLDEST_IN_VIEW, side="right") - 1
"""By the age of the source's last edge."""
_BIN_SHIFT = 48
"""This leaves a float64 sixteen bins to the octave."""
_BIN_OF_ONE = 1023 * 16
_BINS = (np.arange(_BIN_OF_ONE, _BIN_OF_ONE + 40 * 16) << _BIN_SHIFT).view(np.float64)
_LEAST_AGES = np.searchsorted(SECONDS[:-1], _BINS, side="right") - 1


def ages_of(times: I64, now: int) -> I32:
    """An edge that is later than `now` counts as new."""
    return _ages(np.ascontiguousarray(times), now)


@kernel("i4[::1](i8[::1], i8)")
def _ages(times: I64, now: int) -> I32:
    """A float's upper bits leave only two ages to choose from."""
    ages = np.empty(len(times), np.int32)
    for edge in range(len(times)):
        seconds = min(max(now - times[edge], 1), SECONDS[-1])
        age = _LEAST_AGES[np.uint64((np.float64(seconds).view(np.int64) >> _BIN_SHIFT) - _BIN_OF_ONE)]
        ages[edge] = age + (SECONDS[np.uint64(age + 1)] <= seconds)
    return ages


def _decay(seconds: I64, half_life_days: float | F64) -> F64:
    return power(0.5, seconds / (half_life_days * DAY))


def _weights(cutoff: int) -> I64:
    """What an edge of each age weighs as of the cutoff, for each half-life. A newer one weighs nothing."""
    decayed = _decay((SECONDS[cutoff:] - SECONDS[cutoff])[:, None], np.array(HALF_LIVES))
    weights = np.rint(tuning.NEW_EDGE * POPULARITY_SCALE * decayed).astype(np.int64)
    return np.pad(weights, ((cutoff, 0), (0, 0)))


class Sums(Columns):
    """Each row sums up some dated edges, as of a cutoff."""

    newer: I64
    """How many have an age below the cutoff. The other columns leave those out."""
    counts: I64
    oldest: I64
    weights: ByHalfLife

    def popularity(self, degrees: I64, rows: I32, cutoff: int) -> I64:
        """The degrees times `POPULARITY_SCALE`, with each dated edge weighed by its age, by half-life.

        Row i has some of the edges that degrees[rows[i]] counts. The degrees count no newer edge.
        """
        return _popularity(degrees, rows, self.counts, self.oldest, self.weights, _weights(cutoff))


def add_up(
    tails: I32, bounds: I64, kinds: I32, ages: I32, repeats: I32, cutoff: int
) -> tuple[I32, I32, Sums]:
    """A row for each of these tails, in turn, and each relation of its dated arcs: both, and their sums.

    Tail i has the arcs bounds[i]:bounds[i + 1]. An arc's relation is half of its kind.
    """
    relations = int(kinds.max(initial=0)) // 2 + 1
    most = np.diff(bounds)[tails].clip(max=relations).sum()
    rows = np.zeros((most + 1, 5), np.int64)
    sums = np.zeros((most, len(HALF_LIVES)), np.int64)
    found = _add_up(tails, bounds, kinds, ages, repeats, _weights(cutoff), cutoff, relations, rows, sums)
    newer, counts, oldest, of_tails, of_relations = rows[:found].T
    return of_tails.astype(np.int32), of_relations.astype(np.int32), Sums(newer, counts, oldest, sums[:found])


@kernel("i8(i4[::1], i8[::1], i4[::1], i4[::1], i4[::1], i8[:, ::1], i8, i8, i8[:, ::1], i8[:, ::1])")
def _add_up(
    tails: I32,
    bounds: I64,
    kinds: I32,
    ages: I32,
    repeats: I32,
    weights: I64,
    cutoff: int,
    relations: int,
    rows: I64,
    sums: I64,
) -> int:
    last_rows = np.full(relations, -1)
    found = 0
    for tail in tails:
        first_row = found
        for arc in range(np.uint64(bounds[tail]), np.uint64(bounds[tail + 1])):
            if ages[arc] == NO_AGE:
                continue
            relation = np.uint32(kinds[arc] >> 1)
            is_first = last_rows[relation] < first_row
            last_rows[relation] = found if is_first else last_rows[relation]
            found += is_first
            row = np.uint64(last_rows[relation])
            add_multiple(sums, row, weights, ages[arc], repeats[arc])
            rows[row, np.uint64(ages[arc] >= cutoff)] += repeats[arc]
            rows[row, 2] = max(rows[row, 2], ages[arc])
            rows[row, 3] = tail
            rows[row, 4] = relation
    return found


@kernel("i8[:, ::1](i8[::1], i4[::1], i8[::1], i8[::1], i8[:, ::1], i8[:, ::1])")
def _popularity(degrees: I64, rows: I32, counts: I64, ages: I64, sums: I64, weights: I64) -> I64:
    """A new product has had only days in which to sell.

    So the edges after a node's first are scaled up, to what they would be if it had always sold at that rate.
    """
    undated = degrees.copy()
    oldest = np.zeros_like(degrees)
    result = np.zeros((len(degrees), len(HALF_LIVES)), np.int64)
    for at, row in enumerate(rows):
        undated[row] -= counts[at]
        oldest[row] = max(oldest[row], ages[at])
        for column in range(len(HALF_LIVES)):
            result[row, column] += sums[at, column]
    for row in range(len(degrees)):
        for column in range(len(HALF_LIVES)):
            first = min(weights[oldest[row], column], result[row, column])
            head_start = tuning.HEAD_START * first / (tuning.NEW_EDGE * POPULARITY_SCALE)
            later = (result[row, column] - first) / (1 - head_start)
            result[row, column] = np.rint(POPULARITY_SCALE * undated[row] + first + later)
    return result


def latest(sources: I32, ages: I32, nodes: int) -> tuple[I32, I64]:
    """The rows of each source's youngest edges that are in view, source after source, and their bounds."""
    return _latest(*group(sources, nodes), ages)


def latest_arcs(tails: I32, bounds: I64, kinds: I32, ages: I32, repeats: I32, cutoff: int) -> tuple[I32, I64]:
    """The same as of a cutoff, for arcs as `add_up` takes them. Those of even kinds leave their sources."""
    room = len(repeats) + int(np.count_nonzero(repeats > 1)) * tuning.LATEST_EDGES
    return _latest(*_edges_of(tails, bounds, kinds, ages, repeats, cutoff, room), ages)


@kernel("Tuple((i4[::1], i8[::1]))(i4[::1], i8[::1], i4[::1], i4[::1], i4[::1], i8, i8)")
def _edges_of(
    tails: I32, bounds: I64, kinds: I32, ages: I32, repeats: I32, cutoff: int, room: int
) -> tuple[I32, I64]:
    edges = np.empty(room + 1, np.int32)
    edge_bounds = np.zeros(len(tails) + 1, np.int64)
    found = np.uint64(0)
    for at, tail in enumerate(tails):
        for arc in range(np.uint64(bounds[tail]), np.uint64(bounds[tail + 1])):
            for _ in range(min(repeats[arc], tuning.LATEST_EDGES)):
                edges[found] = arc
                found += np.uint64((kinds[arc] & 1 == 0) & (ages[arc] >= cutoff))
        edge_bounds[at + 1] = found
    return edges[:found], edge_bounds


@kernel("Tuple((i4[::1], i8[::1]))(i4[::1], i8[::1], i4[::1])")
def _latest(order: I32, bounds: I64, ages: I32) -> tuple[I32, I64]:
    """If only some edges of one age fit, the first are kept."""
    kept = np.empty(len(order) + 1, np.int32)
    kept_bounds = np.zeros_like(bounds)
    counts = np.zeros(len(SECONDS), np.int64)
    found = 0
    for source in range(len(bounds) - 1):
        rows = order[bounds[source] : bounds[source + 1]]
        youngest = len(SECONDS) - 1
        for row in rows:
            youngest = min(youngest, ages[row])
        last = _LAST_IN_VIEW[youngest]
        room = tuning.LATEST_EDGES
        if len(rows) > room:
            counts[:] = 0
            for row in rows:
                counts[ages[row]] += 1
            age = youngest
            while age < last and counts[age] < room:
                room -= counts[age]
                age += 1
            last = age
        for row in rows:
            kept[found] = row
            room -= ages[row] == last
            found += (ages[row] < last) | ((ages[row] == last) & (room >= 0))
        kept_bounds[source + 1] = found
    return kept[:found], kept_bounds


def attention(bounds: I64, ages: I32) -> F32:
    """The share that each of a source's `latest` edges has in its query.

    A large basket counts for less, since it has already shaped the vector.
    """
    gaps = (SECONDS - SECONDS[:, None]).clip(0, _OLDEST_IN_VIEW)
    return _shares(bounds, ages, _decay(gaps, tuning.ATTENTION_DAYS))


@kernel("f4[::1](i8[::1], i4[::1], f8[:, ::1])")
def _shares(bounds: I64, ages: I32, weights: F64) -> F32:
    shares = np.empty(len(ages), np.float32)
    for source in range(len(bounds) - 1):
        edges = range(bounds[source], bounds[source + 1])
        youngest = len(SECONDS) - 1
        for edge in edges:
            youngest = min(youngest, ages[edge])
        whole = 0.0
        for edge in edges:
            whole += weights[youngest, ages[edge]]
        for edge in edges:
            shares[edge] = weights[youngest, ages[edge]] / whole * min(tuning.LARGEST_BASKET / whole, 1)
    return shares
