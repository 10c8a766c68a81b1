"""The rows that have left a feed since the last run.

A row may move to another table, go with a node that is erased, or *expire*. It expires when it is older than
the feed's `keep` or window. If there is neither, only the oldest days may, and no faster than new ones come.
Any other row that has gone is lost.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Final, NamedTuple

import numpy as np

from graphquilt.checks.counts import EVERY_KEY, FEWEST_NEWEST, NO_DAY, Counts, Days, count_distinct, degrees
from graphquilt.checks.feeds import Feed, seconds_between
from graphquilt.checks.findings import EDGES_PER_HUB, FEWEST_NODES, Gap, LostDay, LostRows
from graphquilt.checks.stretches import stretches
from graphquilt.kernels.columns import F64, I64, Mask
from graphquilt.method.recency import DAY, UNDATED

_STANDARD_ERRORS: Final = 3
_NOTABLE: Final = 1 / 10
"""A day that has lost a smaller share of its rows is not leaving."""
_LATEST_DAYS: Final = 14
"""A lake that goes by arrival keeps the late rows of a day for up to so long after the others."""
_MOST_LEFT_BEHIND: Final = 1 / 4
"""As a share of a usual day's rows."""
_BEYOND_CHANCE: Final = 4.5
"""In standard errors. Every day of every relation is tried, on every night."""
_GONE_BY_CHANCE: Final = 1 / 50
_WORST_DAYS: Final = 32
"""Only so many of a feed's days are searched for erased nodes."""


class Samples(NamedTuple):
    """Those of one night, of a feed or of a whole relation."""

    pairs: Days
    rows: Days


@dataclass(frozen=True)
class Relation:
    """All the tables of one relation."""

    before: Samples
    tonight: Samples
    seconds: int
    """By which the graph has moved on."""
    last_day: int
    """Tonight's later ones are not believed."""

    @cached_property
    def nodes(self) -> I64:
        """Any that is not among tonight's sampled rows may have been erased."""
        samples = [each.sampled for each in self.tonight]
        return np.unique(np.concatenate([end for each in samples for end in (each.sources, each.targets)]))

    @cached_property
    def hubs(self) -> I64:
        rows = self.tonight.rows
        nodes, counts = degrees(rows.sampled, np.ones_like(rows.places))
        return nodes[counts > max(len(rows.places) // EDGES_PER_HUB, FEWEST_NODES)]

    @cached_property
    def middle(self) -> int:
        """The time by which the relation had half of its dated rows."""
        heads = self.before.pairs.heads.where(self.before.pairs.heads.days != NO_DAY)
        running = heads.rows.cumsum()
        return int(heads.days[running.searchsorted(running[-1] / 2)]) * DAY


class Losses:
    """The arrays have a value for each day that the feed had, or for each pair that it sampled."""

    def __init__(
        self, feed: Feed, before: Samples, tonight: Samples, relation: Relation, front: int, *, is_soon: bool
    ) -> None:
        """The days before the `front` have been seen to leave. It `is_soon` if one did only hours ago."""
        self._feed, self._before, self._tonight, self._relation = feed, before, tonight, relation
        self._heads, self._pairs = before.pairs.heads, before.pairs.sampled
        self._end = int(
            tonight.pairs.heads.times[tonight.pairs.heads.days <= relation.last_day].max(initial=UNDATED)
        )
        dated = self._heads.where(self._heads.days != NO_DAY)
        has_history = dated.rows[dated.days < front - _LATEST_DAYS].sum() > _MOST_LEFT_BEHIND * np.median(
            dated.rows
        )
        self._is_soon = is_soon and self._end - before.pairs.end < DAY // 2
        self._front = 0 if has_history else front
        self._now = tonight.pairs.find(self._pairs)
        self._is_judged = tonight.pairs.covers(self._pairs) & (self._pairs.days != NO_DAY)
        missing = np.maximum(self._pairs.rows - self._now.rows, 0) * self._is_judged
        self._is_short = (missing > 0) & ~self._have_moved(missing > 0)
        self._gone = self._rows_gone(missing)
        stated = [each for each in (feed.since, feed.kept_from) if each is not None]
        self._horizon = max(stated) if stated else max(self._paced_horizon(), self._front * DAY)
        """The rows before this time may leave."""

    def _rows_gone(self, missing: I64) -> F64:
        """By how many each day has shrunk, but for those that are in another table."""
        days, rows = self._before.pairs, self._heads.rows
        fallen = rows - self._tonight.pairs.rows_on(self._heads.days)
        then, now = (
            each.pairs.rows_on(self._heads.days) for each in (self._relation.before, self._relation.tonight)
        )
        lost, left = days.by_day(missing * self._is_short), days.by_day(missing)
        of_feed = np.where(left > 0, fallen * _shares(lost, left), np.minimum(fallen, then - now))
        # If tables have changed places, only the relation has shrunk.
        by_sample = rows * _shares(lost, days.by_day(self._pairs.rows * self._is_judged))
        gone = np.maximum(of_feed, np.minimum(by_sample, then - now))
        return np.asarray(gone.clip(min=0) * (self._heads.days != NO_DAY))

    def _have_moved(self, is_missing: Mask) -> Mask:
        """A large table samples few of a small one's pairs. Those then speak for the others of their day."""
        days, then, now = self._before.pairs, self._relation.before.pairs, self._relation.tonight.pairs
        is_sure = then.covers(self._pairs) & now.covers(self._pairs)
        is_found = now.find(self._pairs).rows >= then.find(self._pairs).rows
        mostly = 2 * days.by_day(is_missing & is_sure & is_found) > days.by_day(is_missing & is_sure)
        return np.where(is_sure, is_found, mostly[days.places])

    @cached_property
    def _seconds(self) -> int:
        """A feed that is loaded once a week moves on by seven days in one night."""
        return max(self._relation.seconds, seconds_between(self._before.pairs.end, self._end))

    def _first_time(self, day: int) -> int:
        rows = self._before.rows.sampled
        return int(rows.times[rows.days == day].min(initial=(day + 1) * DAY))

    def _from_the_front(self) -> tuple[I64, I64, F64]:
        is_ahead = self._heads.days >= self._front
        return self._heads.days[is_ahead], self._heads.rows[is_ahead], self._gone[is_ahead]

    @property
    def front(self) -> int:
        """Tonight's. If the run is held because older rows have stayed, to promote it says that they may."""
        days, rows, gone = self._from_the_front()
        is_next = (days * DAY < self._horizon) | (rows.cumsum() < 2 * gone.cumsum())
        return int((days[is_next & (2 * gone > rows)] + 1).max(initial=self._front))

    def _paced_horizon(self) -> int:
        days, rows, gone = self._from_the_front()
        first = _late_days(rows, gone)
        if first == len(days) or not gone[first]:
            return int(days[first - 1] + 1) * DAY if first else UNDATED
        start = self._first_time(int(days[first]))
        horizon = start + self._seconds
        if self._is_soon:  # A lake may roll by the hour, but not if it is dated by the day.
            horizon = start + DAY // 2 * bool(self._heads.times[self._heads.days == days[first]] > start)
        if len(staying := days[first:][2 * gone[first:] <= rows[first:]]):
            horizon = min(horizon, (int(staying[0]) + 1) * DAY)
        end = self._before.pairs.end
        tonight = self._tonight.pairs.heads
        older = tonight.rows[
            (tonight.days != NO_DAY) & (tonight.days < self._heads.days[self._heads.days != NO_DAY][0])
        ]
        has_gone_back = older.sum() > _MOST_LEFT_BEHIND * np.median(rows[first:])
        if has_gone_back or (self._end <= end and end >= self._relation.middle):  # Nothing took its place.
            horizon = min(horizon, end // DAY * DAY)
        return horizon

    def have_expired(self, keys: Counts) -> Mask:
        """Whether each key of this feed has left with its day, and so excuses a fall in other counts.

        A window that is suddenly much shorter may be a slip, so it excuses no more days than have passed.
        """
        horizon = self._horizon
        if self._feed.since is not None:
            first = self._first_time(self._heads.days[(self._gone >= _NOTABLE * self._gone.max()).argmax()])
            horizon = min(horizon, max(first, self._feed.since_before or first) + self._seconds)
            horizon = max(horizon, self._feed.kept_from or horizon)
        last_gone = np.full_like(self._heads.times, UNDATED)
        np.maximum.at(last_gone, self._before.pairs.places[self._is_short], self._pairs.times[self._is_short])
        last_gone = np.where(2 * self._gone > self._heads.rows, self._heads.times, last_gone)
        places = self._heads.days.searchsorted(keys.days)
        is_leaving = (self._gone > _NOTABLE * self._heads.rows)[places]
        return np.asarray(is_leaving & (keys.times < horizon) & (keys.times <= last_gone[places]))

    def emptied_days(self) -> Iterator[LostDay]:
        days, rows = self._before.rows, self._before.rows.sampled
        is_old = rows.times < self._horizon
        old = np.where(
            self._heads.times < self._horizon, self._heads.rows, days.by_day(days.weights * is_old)
        )
        for place in _worst(_shares(self._gone - old, self._heads.rows - old)):
            its = np.flatnonzero((days.places == place) & ~is_old)
            excused = old[place] + days.weights[its][self._are_erased(rows.take(its))].sum()
            if (lost := round(self._gone[place] - excused)) > 0:
                yield self._lost_day(place, lost / max(self._heads.rows[place] - excused, lost), lost)

    def changed_days(self) -> Iterator[LostDay]:
        days = self._before.pairs
        is_kept = self._is_judged & (self._pairs.times >= self._horizon)
        is_gone = is_kept & self._is_short & (self._now.rows == 0)
        kept, left = days.by_day(is_kept), days.by_day(is_gone)
        # If the sound days each lose a few pairs, some small one loses a tenth by chance.
        is_sound = left < _NOTABLE * kept
        usual = kept * left[is_sound].sum() / max(kept[is_sound].sum(), 1)
        for place in _worst(_shares(left, kept) * (2 * (np.sqrt(left) - np.sqrt(usual)) > _BEYOND_CHANCE)):
            gone = self._pairs.where(is_gone & (days.places == place))
            is_erased = self._are_erased(gone)
            lost, among = int((~is_erased).sum()), kept[place] - is_erased.sum()
            # A few stores may be all the sources that there are.
            if lost >= FEWEST_NODES and (count_distinct(gone.sources) >= FEWEST_NODES or 2 * lost > among):
                yield self._lost_day(place, lost / among, lost)

    def gaps(self) -> Iterator[Gap]:
        """A window's edge may lie further on than was thought, so some older rows must have stayed."""
        is_kept = self._is_judged & (self._pairs.times >= self._horizon)
        pairs = self._pairs.where(is_kept)
        is_gone = (self._is_short & (self._now.times < self._pairs.times))[is_kept]
        for found in stretches(pairs, is_gone, _GONE_BY_CHANCE):
            older = is_gone[pairs.times < found.first]
            is_in = (pairs.times >= found.first) & (pairs.times <= found.last) & is_gone
            is_in[is_in] = ~self._are_erased(pairs.where(is_in))
            if is_in.sum() >= FEWEST_NODES and np.count_nonzero(~older) >= max(
                FEWEST_NODES, int(older.sum())
            ):
                count = round((EVERY_KEY / pairs.limits[is_in]).sum())
                yield Gap(table=self._feed.title, within=found[:2], share=found.share, count=count)

    def is_retimed(self) -> bool:
        """A lake may round its times, or write each day again as it ages."""
        days, then, now = self._before.pairs, self._pairs.times, self._now.times
        stays = self._is_judged & (self._now.rows == self._pairs.rows)
        has_moved = stays & (now != then)
        kept = days.by_day(stays)
        moved = np.count_nonzero(2 * days.by_day(has_moved) > kept)
        is_most = moved > max(np.count_nonzero(kept) / 2, self._seconds / DAY)
        return bool(is_most) and not _are_rounded(then[has_moved], now[has_moved])

    def _lost_day(self, place: int, share: float, count: int) -> LostDay:
        return LostDay(
            table=self._feed.title, day=self._heads.days[place], share=round(share, 4), count=count
        )

    def _are_erased(self, keys: Counts) -> Mask:
        """Whether each is of one of a few nodes that had several, and now have none on any day."""
        nodes, counts = degrees(keys, np.ones_like(keys.rows))
        counts[np.isin(nodes, self._relation.nodes)] = 0
        largest = np.argsort(counts, kind="stable")[1 - FEWEST_NODES :]
        erased = nodes[largest[counts[largest] >= FEWEST_NODES]]
        return np.asarray(np.isin(keys.sources, erased) | np.isin(keys.targets, erased))

    def lost_newest(self) -> Iterator[LostRows]:
        """For the newest 8, 16, 32... pairs. An old copy may lack only some hours, or a few stores' rows."""
        places = np.flatnonzero(self._is_judged & (self._pairs.times >= self._horizon))
        places = places[np.argsort(-self._pairs.times[places], kind="stable")]
        places = places[: max((len(places) + 1) // 2, FEWEST_NEWEST)]
        is_gone = (self._is_short & (self._now.times < self._pairs.times))[places]
        if is_gone.sum() < FEWEST_NODES:
            return
        pairs = self._pairs.take(places)
        rows = np.arange(len(places))
        # One erased person may have had most of them, so they count by node. But no hub has been erased.
        ends = [
            end if count_distinct(end) >= FEWEST_NODES else rows for end in (pairs.sources, pairs.targets)
        ]
        erasable = [np.where(np.isin(end, self._relation.hubs), rows, end) for end in ends]
        for doublings in range((len(places) // FEWEST_NEWEST).bit_length() + 1):
            some = slice(FEWEST_NEWEST << doublings)
            gone = is_gone[some]
            if share := max(_least_share(one[some], other[some], gone) for one, other in (ends, erasable)):
                yield LostRows(table=self._feed.title, newest=len(gone), gone=gone.sum(), least_share=share)


def _are_rounded(then: I64, now: I64) -> bool:
    """That leaves fewer times, unless they are sparse. Then it shows in their unit, and in uneven shifts."""
    is_coarser = np.gcd.reduce(now) > np.gcd.reduce(then) and count_distinct(now - then) >= FEWEST_NODES
    return bool(is_coarser) or count_distinct(now) < (1 - _NOTABLE) * count_distinct(then)


def _late_days(rows: I64, gone: F64) -> int:
    """How many of the oldest days have only late rows, though no run saw the others leave.

    They are few, and are going. A lake that goes by arrival also leaves some of them, or of the next day's.
    """
    before = rows.cumsum()
    count = int(np.count_nonzero(before <= _MOST_LEFT_BEHIND * np.median(rows))) if len(rows) else 0
    if not count or gone[:count].sum() < _NOTABLE * before[count - 1]:
        return 0
    is_ragged = ((gone > 0) & (gone < rows))[: count + 1].any()
    return count if is_ragged or before[count - 1] < FEWEST_NODES else 0


def _shares(parts: F64, wholes: F64 | I64) -> F64:
    return np.asarray(np.divide(parts, wholes, out=np.zeros(len(parts)), where=wholes > 0))


def _worst(shares: F64) -> list[int]:
    return [at for at in np.argsort(-shares, kind="stable")[:_WORST_DAYS].tolist() if shares[at] > 0]


def _least_share(sources: I64, targets: I64, is_gone: Mask) -> float:
    """The least loss beyond chance: of pairs, of sources, of targets, and of whichever end has lost more."""
    _, nodes = np.unique(np.concatenate([sources, targets]), return_inverse=True)
    of_sources, of_targets = np.split(np.bincount(nodes, np.tile(is_gone, 2))[nodes], 2)
    columns = [
        np.arange(len(sources)),
        sources,
        targets,
        np.where(of_sources >= of_targets, sources, targets),
    ]
    lost = np.array([count_distinct(column[is_gone]) for column in columns])
    if lost.min() < FEWEST_NODES:
        return 0
    least = (np.sqrt(lost + _STANDARD_ERRORS**2 / 4) - _STANDARD_ERRORS / 2) ** 2
    among = [count_distinct(column) for column in columns]
    among[-1] = min(among)  # Pairs that stay would add each item of a lost basket to a few dozen shoppers.
    return float((least / among).min())
