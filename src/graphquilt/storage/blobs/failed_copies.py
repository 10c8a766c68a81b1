"""What a store remembers of the copies that have failed it. Their sizes alone would have them counted."""

import mmap
import os
from typing import Final

_SLOTS: Final = 1 << 20


class FailedCopies:
    """A set of files, in memory that stays shared after a fork. The disk may be in no state to keep it.

    A file that is written again is no longer in it. Two files rarely have the same slot, and a restart
    forgets them all: such a copy is counted until it fails again.
    """

    def __init__(self) -> None:
        self._slots = memoryview(mmap.mmap(-1, 8 * _SLOTS)).cast("q")

    def __contains__(self, file: os.stat_result) -> bool:
        key = _key(file)
        return self._slots[key % _SLOTS] == key

    def add(self, file: os.stat_result) -> None:
        key = _key(file)
        self._slots[key % _SLOTS] = key

    def discard(self, file: os.stat_result) -> None:
        if file in self:
            self._slots[_key(file) % _SLOTS] = 0


def _key(file: os.stat_result) -> int:
    return hash((file.st_ino, file.st_size, file.st_mtime_ns)) or 1
