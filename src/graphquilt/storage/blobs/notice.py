"""The mark on a worker's disk which says that its machine is about to be taken away.

All the machine's processes share that disk, so whichever of them is signalled can tell the others. The disk
then takes no more scratch, and the worker no more tasks. `driver.drains` has the other side.
"""

import fcntl
import os
import time
from contextlib import suppress
from pathlib import Path
from typing import Final

from graphquilt.hangs import lock_within

UNHEARD_SECONDS: Final = 45.0
"""A worker leaves with its scratch once no driver has renewed its notice for this long.

That is time enough for a driver's lease to lapse, and for another command to stand in.
"""
POLL_SECONDS: Final = 0.1
_RELEASED, _UNHEARD = 1, 2
"""The sizes that the file is given when the worker may go."""


class Notice:
    def __init__(self, store_folder: Path) -> None:
        self._path = store_folder / ".leaving"

    def is_given(self) -> bool:
        return os.access(self._path, os.F_OK)

    def has_scratch(self) -> bool:
        """Whether the worker has anything to hand over."""
        with suppress(OSError):
            return any(self._path.parent.glob("*.scratch/*"))  # `formats` would take a second to load.
        return False

    def give_and_wait(self, unheard_seconds: float = UNHEARD_SECONDS) -> None:
        """Return once the driver has released the worker, or nobody attends to it."""
        # A disk that is full or has gone must not keep the machine.
        with suppress(OSError), self._path.open("a+") as held:
            lock_within(held.fileno(), unheard_seconds, fcntl.LOCK_SH)
            renewed = 0
            give_up = time.monotonic() + unheard_seconds
            while not (mark := self._path.stat()).st_size and time.monotonic() < give_up:
                if mark.st_mtime_ns != renewed:
                    renewed = mark.st_mtime_ns
                    give_up = time.monotonic() + unheard_seconds
                time.sleep(POLL_SECONDS)
        if not self.has_handed_over():
            self.release(_UNHEARD)  # Or a nanny and its worker would wait one after the other.

    def has_handed_over(self) -> bool:
        """Whether a driver has released the worker, and so needs nothing on its disk."""
        with suppress(OSError):
            return self._path.stat().st_size == _RELEASED
        return False

    def renew(self) -> bool:
        """Ask the worker to stay a little longer. Returns whether it is waiting to leave."""
        with suppress(OSError):
            os.utime(self._path)
            return not self._path.stat().st_size
        return False

    def release(self, how: int = _RELEASED) -> None:
        with suppress(OSError):
            os.truncate(self._path, how)  # A hole needs no room on the disk.

    def withdraw(self) -> None:
        """For a machine that has come back with its disk. One that is still leaving stays so."""
        with suppress(OSError), self._path.open("r+") as mark:
            fcntl.flock(mark, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self._path.unlink()
