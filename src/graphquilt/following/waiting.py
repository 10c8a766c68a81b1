"""The files whose repeats wait to see whether their originals go."""

import time
from collections.abc import Set
from typing import Final, NamedTuple

from graphquilt.following.copies import Verdict
from graphquilt.inputs.roster import FileKey

WAIT_SECONDS: Final = 30
"""A compaction has so long to delete its originals. Real repeats are still served within a minute."""


class _Wait(NamedTuple):
    file: FileKey
    originals: set[FileKey]
    due: float
    is_for_good: bool
    had_little_else: bool


class Waiting:
    """A wait goes by the file's name, so that one which keeps growing does not begin it again."""

    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._waits: dict[tuple[str, str], _Wait] = {}

    @property
    def originals(self) -> set[FileKey]:
        return {each for wait in self._waits.values() for each in wait.originals}

    def has_no_news_for(self, file: FileKey, gone: Set[FileKey]) -> bool:
        """Whether it would get the same verdict again."""
        wait = self._waits.get(file[:2])
        if wait is None or wait.file != file or not gone.isdisjoint(wait.originals):
            return False
        return wait.is_for_good or time.monotonic() < wait.due

    def begin_or_end(self, file: FileKey, verdict: Verdict) -> _Wait | None:
        """None if its repeats count now."""
        now, wait = time.monotonic(), self._waits.pop(file[:2], None)
        is_same = wait is not None and wait.file == file
        has_little_else = verdict.has_little_else or bool(
            wait and is_same and wait.is_for_good and verdict.has_little_new
        )
        # Once an original of such a file has gone, the others get their time anew.
        goes_on = wait and (not wait.had_little_else or (is_same and has_little_else))
        due = wait.due if wait and goes_on else now + self._seconds
        if not verdict.is_repeat.any() or (now >= due and not has_little_else):
            return None
        return self._waits.setdefault(
            file[:2], _Wait(file, verdict.originals, due, now >= due, has_little_else)
        )

    def keep_only(self, present: Set[FileKey]) -> None:
        if self._waits:
            names = {file[:2] for file in present}
            self._waits = {name: wait for name, wait in self._waits.items() if name in names}
