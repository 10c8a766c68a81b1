"""What the times of edges change: how popular a target is now, and what a source is looking for now.

An edge's *age* is kept in one byte, on a logarithmic scale with eight levels to the octave. So the many edges
of a best seller fall into a few counts, and a fresh edge is still dated to the minute.
"""

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32, F64, I8, I32, I64
from graphquilt.kernels.elementary import power
from graphquilt.kernels.grouping import group
from graphquilt.kernels.linalg import unit
from graphquilt.method import tuning

DAY = 86_400
UNDATED = -(1 << 40)
"""The time of an edge whose table has no times. It is long before any real one."""
SECONDS = np.append(0, np.rint(60 * power(2, np.arange(255) / 8))).astype(np.int64)
"""The fewest seconds that each age stands for."""
NEVER = -1
"""The age that takes an edge out of every count, since it is below every cutoff."""

POPULARITY_SCALE = 256
"""Popularity is multiplied by this and kept as a whole number, so its sums do not depend on their order."""
_OLDEST_IN_VIEW = 4 * tuning.ATTENTION_DAYS * DAY
"""An edge that came this long before its source's last one weighs too little to be worth fetching."""


def ages_of(times: I64, now: int) -> I32:
    """An edge that is later than `now` counts as new."""
    seconds = np.maximum(now - times, 0)
    return (np.searchsorted(SECONDS, seconds, side="right") - 1).astype(np.int32)


def _decay(seconds: I64, half_life_days: float) -> F64:
    return power(0.5, seconds / (half_life_days * DAY))


def popularity(
    degrees: I64, rows: I32 | I64, ages: I32, counts: I64, half_life_days: float, cutoff: int = 0
) -> I64:
    """The degrees times `POPULARITY_SCALE`, with each dated edge weighed by its age as of the cutoff.

    Of the edges that degrees[rows[i]] counts, counts[i] have the age ages[i]. None is below the cutoff.

    A new product has had only days in which to sell. So the edges after a node's first are scaled up, to what
    they would be if it had always sold at that rate.
    """
    new_edge = tuning.NEW_EDGE * POPULARITY_SCALE
    weights = np.rint(new_edge * _decay(SECONDS[cutoff:] - SECONDS[cutoff], half_life_days))[ages - cutoff]
    dated = np.bincount(rows, counts * weights, len(degrees))
    first = dated.astype(np.float64)
    np.minimum.at(first, rows, weights)
    later = (dated - first) / (1 - tuning.HEAD_START * first / new_edge)
    undated = degrees - np.bincount(rows, counts, len(degrees))
    return np.asarray(np.rint(POPULARITY_SCALE * undated + first + later), np.int64)


def latest(sources: I32, ages: I32) -> I32:
    """The rows of each source's youngest edges that are in view, in order of source and then of age."""
    by_age, _ = group(ages, len(SECONDS))
    by_source, bounds = group(sources[by_age], int(sources.max(initial=0)) + 1)
    rows = by_age[by_source]
    firsts = bounds[sources[rows]]
    seconds = SECONDS[ages[rows]]
    in_view = seconds - seconds[firsts] <= _OLDEST_IN_VIEW
    return rows[in_view & (np.arange(len(rows)) - firsts < tuning.LATEST_EDGES)]


def queries(vectors: F32, sources: I32 | I64, ages: I32, table: I8, targets: I32) -> F32:
    """Each vector turned towards the mean of its `latest` targets, which are rows of `table`.

    The mean of targets that disagree is short, and so turns the vector little. Nor does a large basket, which
    has already shaped the vector.
    """
    bounds = np.searchsorted(sources, np.arange(len(vectors) + 1))
    weights = _decay(SECONDS[ages] - SECONDS[ages[bounds[sources]]], tuning.ATTENTION_DAYS)
    totals = np.bincount(sources, weights)[sources]
    shares = weights / totals * np.minimum(tuning.LARGEST_BASKET / totals, 1)
    return unit(vectors + fixed_point.weighted_sums(table, bounds, targets, shares.astype(np.float32)))
