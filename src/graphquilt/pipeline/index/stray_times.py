"""Telling when a log ends, although a few of its rows are dated too late by a wrong clock or a placeholder.

A task must not look at a clock, so only the other rows can show such a date up. A log ends at the latest time
at which it has not *died down*. It has died down if, for some span of an hour or more, the last span holds
under a hundredth of the rows that the three before it held. So a sound log ends with its latest row.
Anything looks dead beside a flood of imported rows, so a log that goes on from one is judged by itself.
"""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from graphquilt.kernels.columns import I64
from graphquilt.method.recency import DAY, UNDATED
from graphquilt.settings import Frozen

_SPANS = 3600 << np.arange(27)
"""From an hour to thousands of years."""
_DIED_DOWN = 100
_LENIENCY = 3
_YEAR_2200 = 7_258_118_400
"""Later dates are placeholders, however many rows have them."""
_YEARS_OF_SILENCE = 5 * 365 * DAY
_MINORITY = 4
_FLOOD = 10
_FEWEST_ROWS_AFTER_A_FLOOD = 100
_ROWS_FOR_EACH_MARK = 8


class Marks(Frozen):
    """A summary of one split's times. It has each of the latest, and ever fewer of the earlier ones."""

    times: list[int]
    rows: list[int]
    """How many rows each stands for: its own, and those back to the next mark."""

    @classmethod
    def of(cls, times: I64) -> Self:
        latest_first = np.sort(times[times != UNDATED])[::-1]
        places = []
        first = 0
        while len(some := latest_first[first : first + 1 + first // _ROWS_FOR_EACH_MARK]):
            # The row before the longest silence is marked too, since the log may end with it.
            silences = -np.diff(some, prepend=some[0])
            places += sorted({first, first + int(silences.argmax())})
            first += len(some)
        return cls(times=latest_first[places].tolist(), rows=np.diff([*places, first]).tolist())


class End(NamedTuple):
    time: int
    strays: int
    """About how many rows are dated later."""


def end_of_log(splits: Sequence[Marks], trusted_until: int = UNDATED, *, lenient: bool = False) -> End:
    """No row is a stray that is dated up to `trusted_until`.

    Near the limit the marks are too coarse to decide alike on every night. A `lenient` end is clear of that.
    """
    times = np.array([time for marks in splits for time in marks.times], np.int64)
    if not len(times):
        return End(UNDATED, 0)
    order = np.argsort(times, kind="stable")
    log = _Log(times[order], np.append(0, np.concatenate([marks.rows for marks in splits])[order].cumsum()))
    if ((times > 0) & (times < _YEAR_2200)).any():
        log = log.after(0)  # However many rows have a placeholder from the past, the others go on from it.
    end = log.end(_DIED_DOWN * (_LENIENCY if lenient else 1))
    end = int(times[times <= trusted_until].max(initial=end))
    return End(end, strays=log.after(end).rows)


class _Log(NamedTuple):
    times: I64
    """Those of the marks, in order."""
    running: I64
    """The rows before each mark, and then all of them."""

    @property
    def rows(self) -> int:
        return int(self.running[-1])

    def rows_until(self, moments: I64 | int) -> I64:
        return np.asarray(self.running[np.searchsorted(self.times, moments, side="right")])

    def after(self, moment: int) -> "_Log":
        first = np.searchsorted(self.times, moment, side="right")
        return _Log(self.times[first:], self.running[first:] - self.running[first])

    def end(self, died_down: int) -> int:
        is_end = self.times < self._first_placeholder()
        rows = self.rows_until(self.times)
        for span in _SPANS:
            before = self.rows_until(self.times - span)
            is_end &= died_down * (rows - before) >= before - self.rows_until(self.times - 4 * span)
        end = int(self.times[is_end][-1] if is_end.any() else self.times[-1])

        rest = self.after(end)
        if rest.rows >= _FEWEST_ROWS_AFTER_A_FLOOD and self._floods_at(end):
            first, last = int(rest.times[0]), rest.end(died_down)
            if first - end < last - first and last < _YEAR_2200:
                return last
        return end

    def _first_placeholder(self) -> int:
        """Where the rows begin that are a small minority, and come after years of silence."""
        for place in np.flatnonzero(np.diff(self.times) > _YEARS_OF_SILENCE) + 1:
            is_minority = _MINORITY * (self.rows - self.running[place]) < self.rows
            if is_minority and not self._floods_at(int(self.times[place - 1])):
                return min(int(self.times[place]), _YEAR_2200)
        return _YEAR_2200

    def _floods_at(self, moment: int) -> bool:
        """Whether the last few hours dwarf the week before them, as when old rows are stamped on import."""
        week_ago, hours_ago, now = self.rows_until(moment - np.array([7 * DAY, DAY // 6, 0]))
        return bool(now - hours_ago > max(_FLOOD * (hours_ago - week_ago), now // 2))
