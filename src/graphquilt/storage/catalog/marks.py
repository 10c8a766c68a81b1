"""A reader *marks* its run in a folder, by a shared lock on one byte, in case it is paused or may not write.

That needs only the right to read the file. Nobody waits for such a lock, and retention only asks if there
is one. It lasts until the reader and all its forked children have closed the file, or have ended.
"""

import fcntl
import hashlib
import os
import struct
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Final

_FLOCK: Final = struct.Struct("hhqqi4x")
"""C's `struct flock`: the kind of lock, where offsets count from, its start and length, and a process."""


class Marks:
    """The file may be missing from a copied home, or be replaced by a restore. So the home is locked too.

    That alone would not do, because NFS keeps the locks of a folder to one machine.
    """

    def __init__(self, file: Path, home: Path) -> None:
        self._file = file
        self._places = (file, home)

    def mark(self, space: str) -> ExitStack:
        """Returns what to close in order to remove the mark. Some filesystems have no locks."""
        mark = ExitStack()
        for place in self._places:
            with suppress(OSError):
                descriptor = mark.enter_context(_opened(place))
                fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, _lock(fcntl.F_RDLCK, space))
        return mark

    def has(self, space: str) -> bool:
        with suppress(OSError):
            self._file.touch(exist_ok=False)  # Such a reader cannot make it.
        for place in self._places:
            with suppress(OSError), _opened(place) as descriptor:
                in_the_way = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, _lock(fcntl.F_WRLCK, space))
                if _FLOCK.unpack(in_the_way)[0] != fcntl.F_UNLCK:
                    return True
        return False


@contextmanager
def _opened(path: Path) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _lock(kind: int, space: str) -> bytes:
    """Old servers know only 31 bits of offset. If two spaces share a byte, one is merely kept for longer."""
    offset = int.from_bytes(hashlib.sha256(space.encode()).digest()[:4]) >> 2
    return _FLOCK.pack(kind, os.SEEK_SET, offset, 1, 0)
