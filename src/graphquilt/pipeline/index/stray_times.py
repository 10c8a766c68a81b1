"""Telling when a log ends, although a few of its rows are dated too late by a wrong clock or a placeholder.

A task must not look at a clock, so only the other rows can show such a date up. A log ends at the latest time
at which it has not *died down*. It has died down if, for some span of an hour or more, the last span holds
under a hundredth of the rows that the three before it held. So a sound log ends with its latest row.
Anything looks dead beside a flood of imported rows, so a log that goes on from one is judged by itself.

It also ends before a *pause*, unless the rows after that are many, or go on as a log does that has resumed.
"""

from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple, Self

import numpy as np

from graphquilt.kernels.columns import I64, Mask
from graphquilt.method.recency import DAY, UNDATED
from graphquilt.settings import Frozen

_SPANS = 3600 << np.arange(27)
"""From an hour to thousands of years."""
_DIED_DOWN = 100
_LENIENCY = 3
_YEAR_2200 = 7_258_118_400
"""Later dates are placeholders, however many rows have them."""
_SHORTEST_PAUSE = 7 * DAY
_UNUSUAL = 4
"""A pause is so many times as long as any recent silence. A log that is dated by the month has none."""
_MINORITY = 4
_SLOWEST_RESUMPTION = 1 / 4
_PROBATION = 1 / 16
_LONGEST_PROBATION = 14 * DAY
"""A log that resumes must go on for that share of its pause, or for so long."""
_FLOOD = 10
_FEWEST_ROWS_AFTER_A_FLOOD = 100
_ROWS_FOR_EACH_MILESTONE = 8
_AT_ONCE = 4096
"""So many milestones are tried at a time. A large lake has millions, and nearly always ends with its last."""


class Milestones(Frozen):
    """Some of one split's times: each of the latest, and ever fewer of the earlier ones."""

    times: list[int]
    rows: list[int]
    """How many rows each stands for: its own, and those back to the next milestone."""
    since: list[int]
    """The time of the earliest of those."""

    @classmethod
    def of(cls, times: I64) -> Self:
        latest_first = np.sort(times[times != UNDATED])[::-1]
        places = []
        first = 0
        while len(some := latest_first[first : first + 1 + first // _ROWS_FOR_EACH_MILESTONE]):
            # The row before the longest silence is one too, since the log may end with it.
            silences = -np.diff(some, prepend=some[0])
            places += sorted({first, first + int(silences.argmax())})
            first += len(some)
        bounds = np.array([*places, first])
        return cls(
            times=latest_first[places].tolist(),
            rows=np.diff(bounds).tolist(),
            since=latest_first[bounds[1:] - 1].tolist(),
        )

    @classmethod
    def merged(cls, some: Sequence["Milestones"]) -> Self:
        """About as few as one split would have for all their rows."""
        every = _columns(some)
        if not every.size:
            return cls(times=[], rows=[], since=[])
        times, rows, since = every[:, np.argsort(-every[0], kind="stable")]
        later, silences = rows.cumsum() - rows, np.append(0, np.minimum.accumulate(since)[:-1] - times[1:])
        places, first = [], 0
        while first < len(times):
            stop = int(later.searchsorted(later[first] + 1 + later[first] // _ROWS_FOR_EACH_MILESTONE))
            places += sorted({first, first + int(np.append(0, silences[first + 1 : stop]).argmax())})
            first = stop
        return cls(
            times=times[places].tolist(),
            rows=np.add.reduceat(rows, places).tolist(),
            since=np.minimum.reduceat(since, places).tolist(),
        )

    def rows_between(self, after: int, until: int) -> int:
        return sum(rows for time, rows in zip(self.times, self.rows, strict=True) if after < time <= until)


def _columns(some: Sequence[Milestones]) -> I64:
    """The times of all these, above their rows and their `since`."""
    columns = (
        chain.from_iterable(getattr(each, name) for each in some) for name in ("times", "rows", "since")
    )
    return np.stack([np.fromiter(column, np.int64) for column in columns])


class End(NamedTuple):
    time: int
    strays: int
    """About how many rows are dated later."""


def end_of_log(splits: Sequence[Milestones], trusted_until: int = UNDATED, *, lenient: bool = False) -> End:
    """No row is a stray that is dated up to `trusted_until`.

    Near the limit the milestones are too coarse to decide alike every night. A `lenient` end is clear of it.
    """
    times, rows, since = _columns(splits)
    if not len(times):
        return End(UNDATED, 0)
    order = np.argsort(times, kind="stable")
    log = _Log(times[order], since[order], np.append(0, rows[order].cumsum()))
    if ((times > 0) & (times < _YEAR_2200)).any():
        log = log.after(0)  # However many rows have a placeholder from the past, the others go on from it.
    end = log.before_a_pause(lenient=lenient).end(_DIED_DOWN * (_LENIENCY if lenient else 1))
    end = int(times[times <= trusted_until].max(initial=end))
    return End(end, strays=log.after(end).rows)


def first_stray(splits: Sequence[Milestones], end: int) -> int:
    """No row after the `end` is dated before this. It is 0 if there are none."""
    milestones = (milestone for each in splits for milestone in zip(each.times, each.since, strict=True))
    return min((since for time, since in milestones if time > end), default=0)


class _Log(NamedTuple):
    times: I64
    """Those of the milestones, in order."""
    since: I64
    running: I64
    """The rows before each milestone, and then all of them."""

    @property
    def rows(self) -> int:
        return int(self.running[-1])

    def rows_until(self, moments: I64 | int) -> I64:
        return np.asarray(self.running[np.searchsorted(self.times, moments, side="right")])

    def after(self, moment: int) -> "_Log":
        first = np.searchsorted(self.times, moment, side="right")
        return _Log(self.times[first:], self.since[first:], self.running[first:] - self.running[first])

    def until(self, moment: int) -> "_Log":
        count = np.searchsorted(self.times, moment, side="right")
        return _Log(self.times[:count], self.since[:count], self.running[: count + 1])

    @property
    def span(self) -> int:
        """For how long it has gone on, by the middle half of its rows. A log may be dated by the day."""
        first, last = self.times[np.searchsorted(self.running[1:], [self.rows / 4, 3 * self.rows / 4])]
        return int(2 * (last - first) + DAY)

    @property
    def silences(self) -> I64:
        """For how long after each milestone but the last there is surely no row."""
        return np.asarray(np.minimum.accumulate(self.since[::-1])[::-1][1:] - self.times[:-1])

    def end(self, died_down: int) -> int:
        latest_first = np.split(self.times[::-1], range(_AT_ONCE, len(self.times), _AT_ONCE))
        ends = (time for some in latest_first for time in some[self._are_alive(some, died_down)])
        end = int(next(ends, self.times[-1]))

        rest = self.after(end)
        if rest.rows >= _FEWEST_ROWS_AFTER_A_FLOOD and self._floods_at(end):
            first, last = int(rest.times[0]), rest.end(died_down)
            if first - end < last - first and last < _YEAR_2200:
                return last
        return end

    def _are_alive(self, times: I64, died_down: int) -> Mask:
        is_alive = times < _YEAR_2200
        rows = self.rows_until(times)
        for span in _SPANS:
            before = self.rows_until(times - span)
            is_alive &= died_down * (rows - before) >= before - self.rows_until(times - 4 * span)
        return is_alive

    def before_a_pause(self, *, lenient: bool) -> "_Log":
        """Without the rows that follow a pause, if they are a minority and the log has not resumed."""
        silences = self.silences
        is_late = _MINORITY * (self.rows - self.running[1:-1]) < self.rows
        for place in np.flatnonzero(is_late & (silences >= _SHORTEST_PAUSE)):
            halfway = np.searchsorted(self.running, self.running[place + 1] / 2) - 1
            is_pause = silences[place] > _UNUSUAL * silences[halfway:place].max(initial=0)
            if is_pause and not self._resumes(int(self.times[place]), int(silences[place]), lenient=lenient):
                return self.until(int(self.times[place]))
        return self

    def _resumes(self, moment: int, pause: int, *, lenient: bool) -> bool:
        """A placeholder does not go on, and a wrong clock dates only a small share of the rows."""
        before = self.until(moment)
        after = self.after(moment)
        is_busy = after.rows / after.span >= _SLOWEST_RESUMPTION * before.rows / before.span
        probation = min(_PROBATION * pause, _LONGEST_PROBATION)
        if lenient:
            return _LENIENCY * after.span >= probation
        gaps = after.silences[_UNUSUAL * after.silences > pause]
        has_outlasted = after.times[-1] - after.times[0] - gaps.sum() >= pause
        return bool(has_outlasted or (after.span >= probation and (is_busy or self._floods_at(moment))))

    def _floods_at(self, moment: int) -> bool:
        """Whether the last few hours dwarf the week before them, as when old rows are stamped on import."""
        week_ago, hours_ago, now = self.rows_until(moment - np.array([7 * DAY, DAY // 6, 0]))
        return bool(now - hours_ago > max(_FLOOD * (hours_ago - week_ago), now // 2))
