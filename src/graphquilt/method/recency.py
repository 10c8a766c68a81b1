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


def ages_of(times: I64, now: int) -> I32:
    """An edge that is later than `now` counts as new."""
    return _ages(np.ascontiguousarray(times), now)


@kernel("i4[::1](i8[::1], i8)")
def _ages(times: I64, now: int) -> I32:
    """A binary search, with no branch to mispredict."""
    ages = np.empty(len(times), np.int32)
    for edge in range(len(times)):
        age = 0
        for bit in range(7, -1, -1):
            age += (SECONDS[np.uint64(age + (1 << bit))] <= now - times[edge]) << bit
        ages[edge] = age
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


def add_up(tails: I32, relations: I32, ages: I32, repeats: I32, cutoff: int) -> tuple[I32, Sums]:
    """For each tail and relation of these arcs, which are in order of tail: its first arc, and its sums."""
    firsts, sums = _add_up(tails, relations, ages, repeats, _weights(cutoff), cutoff)
    return firsts, Sums(newer=sums[:, -3], counts=sums[:, -2], oldest=sums[:, -1], weights=sums[:, :-3])


@kernel("Tuple((i4[::1], i8[:, ::1]))(i4[::1], i4[::1], i4[::1], i4[::1], i8[:, ::1], i8)")
def _add_up(
    tails: I32, relations: I32, ages: I32, repeats: I32, weights: I64, cutoff: int
) -> tuple[I32, I64]:
    last_tail = np.full(relations.max() + 1 if len(tails) else 0, -1, np.int32)
    last_row = np.empty_like(last_tail)
    rows = np.empty_like(tails)
    firsts = np.empty(len(tails) + 1, np.int32)
    found = 0
    for arc, relation in enumerate(relations.view(np.uint32)):
        if ages[arc] == NO_AGE:
            continue
        is_first = last_tail[relation] != tails[arc]
        firsts[found] = arc
        last_tail[relation] = tails[arc]
        rows[arc] = last_row[relation] = found if is_first else last_row[relation]
        found += is_first
    sums = np.zeros((found, len(HALF_LIVES) + 3), np.int64)
    for arc, row in enumerate(rows.view(np.uint32)):
        if ages[arc] == NO_AGE:
            continue
        age = np.uint32(ages[arc])
        for column in range(len(HALF_LIVES)):
            sums[row, column] += repeats[arc] * weights[age, column]
        sums[row, len(HALF_LIVES) + (age >= cutoff)] += repeats[arc]
        sums[row, len(HALF_LIVES) + 2] = max(sums[row, len(HALF_LIVES) + 2], ages[arc])
    return firsts[:found], sums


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
