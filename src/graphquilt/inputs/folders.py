"""Which of a lake's folders a follower looks into.

It is any in which rows of the time in question have been found, and any whose name does not rule them out.
"""

import math
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager

from graphquilt.inputs.naming import folders_above, period_in
from graphquilt.inputs.tables import Graph, tables_of
from graphquilt.settings import InputSettings

_HOUR = 3600
_ANY_ZONE = 24 * _HOUR
_SHARE_FOR_LISTING = 0.05


class Folders:
    """A thorough look is for the rows from `start` on. If that is slow, most are for the last hour's."""

    def __init__(self, start: float, end: float, *, lists_all: bool) -> None:
        """If it `lists_all`, only a name that gives its rows their times can rule a folder out."""
        self._start = -math.inf if end == math.inf else start
        self._lists_all = lists_all
        self._latest: dict[str, float] = {}
        self._thorough_at = -math.inf

    def note(self, file: str, latest: float) -> None:
        for folder in folders_above(file):
            self._latest[folder] = max(latest, self._latest.get(folder, latest))

    @contextmanager
    def look(
        self, source: tuple[Graph, InputSettings], reach: float, watched: Iterable[str]
    ) -> Iterator[Callable[[str], bool]]:
        """`reach` is the time of the newest row. The folders of the `watched` files are always entered."""
        began = time.monotonic()
        is_quick = began < self._thorough_at
        always = {folder for name in watched for folder in folders_above(name)}
        start = max(self._start, reach - _HOUR) if is_quick else self._start
        times = {f"/{own.columns.get('time', 'time')}=" for _, own in tables_of(*source)}

        def enters(folder: str) -> bool:
            if folder in always or not (period := period_in(f"{folder.partition('/')[2]}/")):
                return True
            if self._lists_all and not is_quick and not any(each in folder for each in times):
                return True
            return (
                max(period.latest + _ANY_ZONE * (not is_quick), self._latest.get(folder, -math.inf)) >= start
            )

        yield enters
        if not is_quick:
            self._thorough_at = began + (time.monotonic() - began) / _SHARE_FOR_LISTING
