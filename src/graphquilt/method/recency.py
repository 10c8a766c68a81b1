"""What the times of edges change: how popular a target is now, and what a source is looking for now.

An edge's *age* is kept in one byte, on a logarithmic scale with eight levels to the octave. So all that
depends on it is in small tables, and a fresh edge is still dated to the minute.
"""

from functools import cache
from typing import Annotated, TypeAlias

import numpy as np

from graphquilt.kernels.columns import F32, F64, I32, I64, Columns, Mask, Width
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.elementary import power, table_of_powers
from graphquilt.kernels.grouping import group
from graphquilt.kernels.simd import add_multiple
from graphquilt.method import tuning

DAY = 86_400
UNDATED = -(1 << 40)
"""The time of an edge whose table has no times. It is long before any real one."""
SECONDS = np.append(0, np.rint(60 * table_of_powers(2, np.arange(255) / 8))).astype(np.int64)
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


def ages_of(times: I64, now: int, end: int | None = None) -> I32:
    """An edge that is later than `now` counts as new. Given an `end`, later or undated ones have none."""
    believed = (-(1 << 62), 1 << 62) if end is None else (UNDATED + 1, end)
    return _ages(np.ascontiguousarray(times), now, *believed)


@kernel("i4[::1](i8[::1], i8, i8, i8)")
def _ages(times: I64, now: int, first: int, last: int) -> I32:
    """A float's upper bits leave only two ages to choose from."""
    ages = np.empty(len(times), np.int32)
    for edge in range(len(times)):
        seconds = min(max(now - times[edge], 1), SECONDS[-1])
        age = _LEAST_AGES[np.uint64((np.float64(seconds).view(np.int64) >> _BIN_SHIFT) - _BIN_OF_ONE)]
        age += SECONDS[np.uint64(age + 1)] <= seconds
        ages[edge] = age if first <= times[edge] <= last else NO_AGE
    return ages


def _decay(seconds: I64, half_life_days: float | F64) -> F64:
    return power(0.5, seconds / (half_life_days * DAY))


@cache
def _weights(cutoff: int) -> I64:
    """What an edge of each age weighs as of the cutoff, for each half-life. A newer one weighs nothing."""
    decayed = _decay((SECONDS[cutoff:] - SECONDS[cutoff])[:, None], np.array(HALF_LIVES))
    weights = np.rint(tuning.NEW_EDGE * POPULARITY_SCALE * decayed).astype(np.int64)
    return np.pad(weights, ((cutoff, 0), (0, 0)))


class Sums(Columns):
    """Each row sums up some dated edges on one side of a cutoff."""

    is_newer: Mask
    """Whether their ages are below the cutoff. Those are weighed as of now, and the others as of then."""
    counts: I64
    oldest: I32
    weights: ByHalfLife

    def popularity_then(self, degrees: I64, rows: I32, cutoff: int) -> tuple[I64, I64]:
        """The degrees as of the cutoff. And those times `POPULARITY_SCALE`, with each dated edge weighed by
        its age, by half-life. Row i has some of the edges that degrees[rows[i]] counts, unless that is -1.
        """
        newer = self.is_newer & (rows >= 0)
        degrees = degrees.copy()
        np.subtract.at(degrees, rows[newer], self.counts[newer])
        rows = np.where(newer, np.int32(-1), rows)
        return degrees, _popularity(degrees, rows, self.counts, self.oldest, self.weights, _weights(cutoff))

    def popularity_now(self, degrees: I64, rows: I32, cutoff: int) -> I64:
        fading = np.vstack(
            [_decay(SECONDS[cutoff : cutoff + 1], np.array(HALF_LIVES)), np.ones(len(HALF_LIVES))]
        )
        return _popularity(
            degrees, rows, self.counts, self.oldest, _faded(self.weights, self.is_newer, fading), _weights(0)
        )


@kernel("i8[:, ::1](i8[:, ::1], b1[::1], f8[:, ::1])")
def _faded(weights: I64, is_newer: Mask, factors: F64) -> I64:
    faded = np.empty_like(weights)
    for row in range(len(weights)):
        for column in range(len(HALF_LIVES)):
            faded[row, column] = np.rint(weights[row, column] * factors[np.uint8(is_newer[row]), column])
    return faded


def add_up(
    tails: I32, bounds: I64, kinds: I32, ages: I32, repeats: I32, cutoff: int
) -> tuple[I32, I32, Sums]:
    """For each of these tails in turn, the sums of each relation of its dated arcs, with the tail and that.

    Tail i has the arcs bounds[i]:bounds[i + 1]. An arc's relation is half of its kind.
    """
    sides = int(kinds.max(initial=0)) // 2 * 2 + 2
    most = np.diff(bounds)[tails].clip(max=sides).sum()
    weights = np.concatenate([_weights(0)[:cutoff], _weights(cutoff)[cutoff:]])
    # Most of this room is never touched, and so costs nothing.
    rows, sums = np.empty((most + 1, 4), np.int64), np.empty((most + 1, len(HALF_LIVES)), np.int64)
    found = _add_up(tails, bounds, kinds, ages, repeats, weights, cutoff, sides, rows, sums)
    oldest, of_tails, of_sides = rows[:found, 1:].T.astype(np.int32, order="C")
    return of_tails, of_sides >> 1, Sums(of_sides & 1 == 1, rows[:found, 0].copy(), oldest, sums[:found])


@kernel("i8(i4[::1], i8[::1], i4[::1], i4[::1], i4[::1], i8[:, ::1], i8, i8, i8[:, ::1], i8[:, ::1])")
def _add_up(
    tails: I32,
    bounds: I64,
    kinds: I32,
    ages: I32,
    repeats: I32,
    weights: I64,
    cutoff: int,
    sides: int,
    rows: I64,
    sums: I64,
) -> int:
    last_rows = np.full(sides, -1)
    found = cleared = 0
    for tail in tails:
        first_row = found
        room = min(bounds[tail + 1] - bounds[tail], sides)
        if found + room > cleared:
            end = min(found + room + 256, len(rows))
            rows[cleared:end] = 0
            sums[cleared:end] = 0
            cleared = end
        for arc in range(np.uint64(bounds[tail]), np.uint64(bounds[tail + 1])):
            if ages[arc] == NO_AGE:
                continue
            side = np.uint32(kinds[arc] & -2 | (ages[arc] < cutoff))
            is_first = last_rows[side] < first_row
            last_rows[side] = found if is_first else last_rows[side]
            found += is_first
            row = np.uint64(last_rows[side])
            add_multiple(sums, row, weights, ages[arc], repeats[arc])
            rows[row, 0] += repeats[arc]
            rows[row, 1] = max(rows[row, 1], ages[arc])
            rows[row, 2] = tail
            rows[row, 3] = side
    return found


@kernel("i8[:, ::1](i8[::1], i4[::1], i8[::1], i4[::1], i8[:, ::1], i8[:, ::1])")
def _popularity(degrees: I64, rows: I32, counts: I64, ages: I32, sums: I64, weights: I64) -> I64:
    """A new product has had only days in which to sell.

    So the edges after a node's first are scaled up, to what they would be if it had always sold at that rate.
    """
    undated = degrees.copy()
    oldest = np.zeros_like(degrees)
    result = np.zeros((len(degrees), len(HALF_LIVES)), np.int64)
    for at in range(len(rows)):
        if rows[at] >= 0:
            undated[rows[at]] -= counts[at]
            oldest[rows[at]] = max(oldest[rows[at]], ages[at])
            add_multiple(result, rows[at], sums, at, 1)
    for row in range(len(degrees)):
        firsts, totals = weights[oldest[row]], result[row]
        for column in range(np.uint64(len(totals))):
            first = min(firsts[column], totals[column])
            head_start = tuning.HEAD_START / (tuning.NEW_EDGE * POPULARITY_SCALE) * first
            later = (totals[column] - first) / (1 - head_start)
            totals[column] = np.rint(POPULARITY_SCALE * undated[row] + first + later)
    return result


def latest(sources: I32, ages: I32, nodes: int) -> tuple[I32, I64]:
    """The rows of each source's youngest edges that are in view, source after source, and their bounds."""
    return _latest(*group(sources, nodes), ages)


def latest_arcs(tails: I32, bounds: I64, kinds: I32, ages: I32, repeats: I32, cutoff: int) -> tuple[I32, I64]:
    """The same as of a cutoff, for arcs as `add_up` takes them. Those of even kinds leave their sources."""
    room = np.diff(bounds)[tails]
    if repeats.max(initial=1) > 1:
        room = room * tuning.LATEST_EDGES
    edges = np.empty(room.max(initial=0) + 1, np.int32)
    return _latest_arcs(
        tails, bounds, kinds, ages, repeats, cutoff, edges, room.clip(max=tuning.LATEST_EDGES).sum()
    )


@inline
def _keep_latest(rows: I32, ages: I32, counts: I64, kept: I32, found: int) -> int:
    """Append one source's. If only some edges of one age fit, the first are kept."""
    youngest = len(SECONDS) - 1
    for row in rows:
        youngest = min(youngest, ages[np.uint32(row)])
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
        age = ages[np.uint32(row)]
        kept[np.uint64(found)] = row
        room -= age == last
        found += (age < last) | ((age == last) & (room >= 0))
    return found


@kernel("Tuple((i4[::1], i8[::1]))(i4[::1], i8[::1], i4[::1], i4[::1], i4[::1], i8, i4[::1], i8)")
def _latest_arcs(
    tails: I32, bounds: I64, kinds: I32, ages: I32, repeats: I32, cutoff: int, edges: I32, room: int
) -> tuple[I32, I64]:
    kept = np.empty(room + 1, np.int32)
    kept_bounds = np.zeros(len(tails) + 1, np.int64)
    counts = np.zeros(len(SECONDS), np.int64)
    for at, tail in enumerate(tails):
        found = np.uint64(0)
        for arc in range(np.uint64(bounds[tail]), np.uint64(bounds[tail + 1])):
            counts_here = np.uint64((kinds[arc] & 1 == 0) & (ages[arc] >= cutoff))
            edges[found] = arc
            found += counts_here
            if repeats[arc] > 1:
                for _ in range(min(repeats[arc], tuning.LATEST_EDGES) - 1):
                    edges[found] = arc
                    found += counts_here
        kept_bounds[at + 1] = _keep_latest(edges[:found], ages, counts, kept, kept_bounds[at])
    return kept[: kept_bounds[-1]], kept_bounds


@kernel("Tuple((i4[::1], i8[::1]))(i4[::1], i8[::1], i4[::1])")
def _latest(order: I32, bounds: I64, ages: I32) -> tuple[I32, I64]:
    kept = np.empty(len(order) + 1, np.int32)
    kept_bounds = np.zeros_like(bounds)
    counts = np.zeros(len(SECONDS), np.int64)
    for source in range(len(bounds) - 1):
        rows = order[bounds[source] : bounds[source + 1]]
        kept_bounds[source + 1] = _keep_latest(rows, ages, counts, kept, kept_bounds[source])
    return kept[: kept_bounds[-1]], kept_bounds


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
