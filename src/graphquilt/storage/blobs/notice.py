"""The mark on a worker's disk which says that its machine is about to be taken away.

All the machine's processes share that disk, so whichever of them is signalled can tell the others. The disk
then takes no more scratch, and the worker no more tasks. `driver.drains` has the other side.
"""

import os
import time
from contextlib import suppress
from pathlib import Path
from typing import Final

UNHEARD_SECONDS: Final = 10.0
"""A worker leaves with its scratch once no driver has renewed its notice for this long."""
POLL_SECONDS: Final = 0.1
_RELEASED: Final = b"released"


class Notice:
    def __init__(self, store_folder: Path) -> None:
        self._path = store_folder / ".leaving"

    def is_given(self) -> bool:
        return os.access(self._path, os.F_OK)

    def give_and_wait(self) -> None:
        """Return once the driver has released the worker, or nobody attends to it."""
        with suppress(OSError):  # A disk that is full or has gone must not keep the machine.
            self._path.touch()
            renewed = 0
            give_up = time.monotonic() + UNHEARD_SECONDS
            while not (mark := self._path.stat()).st_size and time.monotonic() < give_up:
                if mark.st_mtime_ns != renewed:
                    renewed = mark.st_mtime_ns
                    give_up = time.monotonic() + UNHEARD_SECONDS
                time.sleep(POLL_SECONDS)

    def renew(self) -> bool:
        """Ask the worker to stay a little longer. Returns whether it is waiting to leave."""
        with suppress(OSError):
            os.utime(self._path)
            return not self._path.stat().st_size
        return False

    def release(self) -> None:
        with suppress(OSError), self._path.open("r+b") as mark:
            mark.write(_RELEASED)

    def withdraw(self) -> None:
        """For a machine that has come back with its disk."""
        with suppress(OSError):
            self._path.unlink()
