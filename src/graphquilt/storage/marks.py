"""How a reader that may not write keeps its run in a folder: it *marks* it, by a shared lock on one byte.

That needs only the right to read the file. Nobody waits for such a lock, and retention only asks if there
is one. It lasts until the reader and all its forked children have closed the file, or have ended.
"""

import fcntl
import hashlib
import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, Final

_FLOCK: Final = struct.Struct("hhqqi4x")
"""C's `struct flock`: the kind of lock, where offsets count from, its start and length, and a process."""


class Marks:
    def __init__(self, file: Path) -> None:
        self._file = file

    def mark(self, space: str) -> BinaryIO | None:
        """Returns what to close in order to remove the mark, or None if this folder has no locks."""
        with suppress(OSError):
            file = self._file.open("rb")
            try:
                fcntl.fcntl(file, fcntl.F_OFD_SETLK, _lock(fcntl.F_RDLCK, space))
            except OSError:
                file.close()
                raise
            return file
        return None

    def has(self, space: str) -> bool:
        with suppress(OSError), self._file.open("rb") as file:
            in_the_way = fcntl.fcntl(file, fcntl.F_OFD_GETLK, _lock(fcntl.F_WRLCK, space))
            return bool(_FLOCK.unpack(in_the_way)[0] != fcntl.F_UNLCK)
        return False


def _lock(kind: int, space: str) -> bytes:
    """Old servers know only 31 bits of offset. If two spaces share a byte, one is merely kept for longer."""
    offset = int.from_bytes(hashlib.sha256(space.encode()).digest()[:4]) >> 2
    return _FLOCK.pack(kind, os.SEEK_SET, offset, 1, 0)
