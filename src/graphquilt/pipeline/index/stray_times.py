"""Telling when a log ends, although a few of its rows are dated too late by a wrong clock or a placeholder.

A task must not look at a clock, so only the other rows can show such a date up. A log ends at the latest time
at which it has not *died down*. It has died down if, for some span of an hour or more, the last span holds
under a hundredth of the rows that the three before it held. So a sound log ends with its latest row.
"""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from graphquilt.kernels.columns import I64
from graphquilt.method.recency import UNDATED
from graphquilt.settings import Frozen

_SPANS = 3600 << np.arange(27)
"""From an hour to thousands of years."""
_DIED_DOWN = 100
_YEAR_2200 = 7_258_118_400
"""Later dates are placeholders, however many rows have them."""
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


def end_of_log(splits: Sequence[Marks], trusted_until: int = UNDATED) -> End:
    """No row is a stray that is dated up to `trusted_until`."""
    times = np.array([time for marks in splits for time in marks.times], np.int64)
    if not len(times):
        return End(UNDATED, 0)
    order = np.argsort(times, kind="stable")
    times = times[order]
    running = np.append(0, np.concatenate([marks.rows for marks in splits])[order].cumsum())

    def rows_until(moments: I64) -> I64:
        return np.asarray(running[np.searchsorted(times, moments, side="right")])

    is_end = times < _YEAR_2200
    rows = rows_until(times)
    for span in _SPANS:
        before = rows_until(times - span)
        is_end &= _DIED_DOWN * (rows - before) >= before - rows_until(times - 4 * span)
    ends = np.flatnonzero(is_end | (times <= trusted_until))
    last = ends[-1] if len(ends) else -1
    return End(int(times[last]), strays=int(running[-1] - rows[last]))
