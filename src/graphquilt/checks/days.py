"""One kind of sample of some tables' rows of one relation, day by day."""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import Final, Self

import numpy as np

from graphquilt.checks.counts import EVERY_KEY, HEAD, NO_DAY, Counts, combined
from graphquilt.kernels.columns import F64, I64, Mask
from graphquilt.method.recency import UNDATED

FEWEST_NEWEST: Final = 8


@dataclass(frozen=True)
class Days:
    heads: Counts
    """One for each day, in order. Rows without a time count as a day, which comes first."""
    sampled: Counts

    @classmethod
    def of(cls, counts: Counts, kind: int) -> Self:
        counts = counts.where(counts.kinds == kind)
        if np.ptp(counts.tables if len(counts.tables) else 0):
            counts = replace(counts, tables=np.zeros_like(counts.tables)).merged()
        counts = counts.take(np.lexsort((counts.keys, counts.days)))
        return cls(counts.where(counts.keys == HEAD), counts.where(counts.keys != HEAD))

    @cached_property
    def places(self) -> I64:
        """For each sampled key, that of its day among the `heads`."""
        return self.heads.days.searchsorted(self.sampled.days)

    @cached_property
    def weights(self) -> F64:
        """For each sampled key, how many of its day's rows it stands for."""
        rows = self.sampled.rows
        return np.asarray(rows * self.heads.rows[self.places] / self.by_day(rows)[self.places])

    @property
    def rates(self) -> F64:
        """For each sampled key, the chance that it was."""
        return self.sampled.limits / EVERY_KEY

    @property
    def end(self) -> int:
        return int(self.heads.times.max(initial=UNDATED))

    @property
    def lull(self) -> int | None:
        times = np.sort(self.sampled.times[self.sampled.days != NO_DAY])
        return int(times[-1] - times[-FEWEST_NEWEST]) if len(times) >= FEWEST_NEWEST else None

    def by_day(self, values: F64 | I64 | Mask) -> F64:
        """The sums of a value for each sampled key."""
        return np.bincount(self.places, values, len(self.heads.days)).astype(np.float64)

    def rows_on(self, days: I64) -> I64:
        return np.append(self.heads.rows, 0)[_places(self.heads.days, days)]

    def covers(self, keys: Counts) -> Mask:
        """Whether each would be sampled, if it were here."""
        return keys.keys <= np.append(self.heads.limits, EVERY_KEY)[_places(self.heads.days, keys.days)]

    def find(self, keys: Counts) -> Counts:
        """What is sampled here of each. One that is not has no rows, and a time of 0."""
        ours = combined(self.sampled.days, self.sampled.keys)
        order = np.argsort(ours)
        places = np.append(order, -1)[_places(ours[order], combined(keys.days, keys.keys))]
        found = {
            name: np.append(getattr(self.sampled, name), 0)[places] for name in ("rows", "times", "others")
        }
        return replace(keys, **found)


def _places(ascending: I64, values: I64) -> I64:
    """It is -1 for a value that is not there."""
    places = ascending.searchsorted(values)
    return np.where(places < ascending.searchsorted(values, side="right"), places, -1)


def degrees(keys: Counts, weights: F64 | I64) -> tuple[I64, F64]:
    """The nodes at either end, in ascending order, and the sum of the weights at each."""
    nodes, places = np.unique(np.concatenate([keys.sources, keys.targets]), return_inverse=True)
    return nodes, np.bincount(places, np.tile(weights, 2)).astype(np.float64)


def count_distinct(values: I64) -> int:
    return len(np.unique(values))
