"""The rows that the last run lacked, day by day, so that no verdict on a day depends on what came with it.

Such a day is any 24 hours from where the last run ended. So it is the shop's own day, in any time zone.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Final, Self

import numpy as np

from graphquilt.checks.counts import NO_DAY, Counts, Days, count_distinct
from graphquilt.checks.findings import EDGES_PER_HUB, FEWEST_NODES, CrowdedDay
from graphquilt.checks.losses import Samples
from graphquilt.kernels.columns import F64, I64, Mask
from graphquilt.method.recency import DAY

_RECENT_DAYS: Final = 28
_THIN_DAY: Final = 1 / 4
"""As a share of the rows of a usual day."""
_LONGER: Final = DAY // 4
_WHOLE_DAY: Final = 3 / 4
_MOST_DAYS: Final = 128
_FEWEST_ROWS: Final = 20
_NOTABLE: Final = 0.1
_STANDARD_ERRORS: Final = 3
_NEARLY_ALL: Final = 0.9
_VARIED: Final = 3 / 4
_BEYOND_ANY_SALE: Final = 3 / 4
"""A smaller gain is in doubt only if the other nodes have lost rows to it."""


@dataclass(frozen=True)
class NewDays:
    rows: Counts
    """A sample, in a random order."""
    weights: F64
    days: I64
    """For each of those rows. The date of a day is that of its middle."""
    before: Days

    @classmethod
    def of(cls, tonight: Samples, before: Samples) -> Self:
        """The last run must have had dated rows. An older row that has only got another time is not new."""
        rows, then = tonight.rows.sampled, before.rows
        has_grown = (tonight.rows.heads.rows > then.rows_on(tonight.rows.heads.days))[tonight.rows.places]
        is_late = has_grown & then.covers(rows) & (then.find(rows).rows == 0)
        is_late &= rows.days >= then.heads.days[then.heads.days != NO_DAY][0]
        places = np.flatnonzero((rows.days != NO_DAY) & (is_late | (rows.times > then.end)))
        places = places[np.argsort(rows.keys[places])]
        # The last day may go on for a few hours longer than the last run's did.
        last = max((tonight.rows.end - then.end + DAY - _LONGER) // DAY, 1)
        days = (then.end - DAY // 2) // DAY + np.minimum(-((then.end - rows.times[places]) // DAY), last)
        return cls(rows.take(places), tonight.rows.weights[places], days, then)

    def each(self) -> Iterator[tuple[int, Mask]]:
        """The days that are not thin, with their rows."""
        days, places = np.unique(self.days, return_inverse=True)
        is_full = np.bincount(places, self.weights) >= _THIN_DAY * usual_rows(self.before.heads)
        return ((day, self.days == day) for day in days[is_full][-_MOST_DAYS:].tolist())

    def crowded(self) -> Iterator[CrowdedDay]:
        """The days on which one node has a larger share of the rows than any usually has at that end."""
        for day, is_its in self.each():
            rows, weights = self.rows.where(is_its), self.weights[is_its]
            for end, other in (("sources", rows.targets), ("targets", rows.sources)):
                is_top = _of_the_largest(getattr(rows, end), weights)
                share = float(weights[is_top].sum() / weights.sum())
                if share < _NOTABLE or count_distinct(other[is_top]) < FEWEST_NODES:
                    continue
                if end == "sources" and share < _NEARLY_ALL and _is_an_order(rows.where(is_top)):
                    continue
                # In a part of a day, one of a few stores or countries may be the only one that is awake.
                is_part = weights.sum() < _WHOLE_DAY * usual_rows(self.before.heads)
                if is_part and self._share_before(end, getattr(rows, end)[is_top][0]) >= _NOTABLE:
                    continue
                usual = self._usual_share(end)
                gain = share - usual - _STANDARD_ERRORS * np.sqrt(share * (1 - share) / len(weights))
                others = weights[~is_top].sum() / (usual_rows(self.before.heads) * max(1 - usual, 1e-9))
                is_taken = gain > _BEYOND_ANY_SALE or others < 1 - gain / 2
                if weights.sum() >= _FEWEST_ROWS and gain > _NOTABLE and is_taken:
                    yield CrowdedDay(day=day, share=round(gain, 4), of_all=round(share, 4))

    def _share_before(self, end: str, node: int) -> float:
        rows = self.before.weights[getattr(self.before.sampled, end) == node].sum()
        return float(rows / self.before.heads.rows.sum())

    def _usual_share(self, end: str) -> float:
        """That of a day's largest node, on all but a tenth of the recent days."""
        heads, nodes = self.before.heads, getattr(self.before.sampled, end)
        is_full = (heads.days != NO_DAY) & (heads.rows >= _THIN_DAY * usual_rows(heads))
        shares = []
        for place in np.flatnonzero(is_full)[-_RECENT_DAYS:]:
            weights = self.before.weights[is_its := self.before.places == place]
            if len(weights):
                shares.append(weights[_of_the_largest(nodes[is_its], weights)].sum() / weights.sum())
        return float(np.quantile(shares or [1], _NEARLY_ALL, method="lower"))

    def in_large_orders(self, edges: int) -> int:
        """The rows that wholesale buyers bring beyond a hundredth of so many. No broken join makes those."""
        found = 0.0
        for _, is_its in self.each():
            rows, weights = self.rows.where(is_its), self.weights[is_its]
            sources, places = np.unique(rows.sources, return_inverse=True)
            sizes = np.bincount(places, weights)
            for place in np.argsort(-sizes, kind="stable")[: FEWEST_NODES - 1]:
                was = self.before.weights[self.before.sampled.sources == sources[place]].sum()
                usual = weights.sum() * was / self.before.heads.rows.sum()
                if sizes[place] < _NEARLY_ALL * weights.sum() and _is_an_order(rows.where(places == place)):
                    found += max(sizes[place] - max(usual, edges / EDGES_PER_HUB - was), 0)
        return round(found)


def usual_rows(heads: Counts) -> float:
    """A usual day has the median of the latest that had any rows."""
    return float(np.median(heads.rows[heads.days != NO_DAY][-_RECENT_DAYS:]))


def thin_days(tonight: Counts, before: Counts) -> int:
    new = tonight.rows[tonight.days > before.days[-1]]
    return int(np.logical_and.accumulate(new[::-1] < _THIN_DAY * usual_rows(before)).sum())


def _of_the_largest(nodes: I64, weights: F64) -> Mask:
    _, places = np.unique(nodes, return_inverse=True)
    return np.asarray(places == np.bincount(places, weights).argmax())


def _is_an_order(rows: Counts) -> bool:
    """One source's rows, at a few times, and mostly with different targets."""
    is_varied = count_distinct(rows.targets) >= _VARIED * rows.rows.sum()
    return bool(is_varied) and count_distinct(rows.times) < FEWEST_NODES
