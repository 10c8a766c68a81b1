"""Temporary room for the files that a snapshot makes itself, such as unpacked text."""

import os
import tempfile
import threading
import weakref
from bisect import bisect_left, bisect_right
from collections.abc import Callable
from dataclasses import replace
from functools import cached_property
from typing import IO

from graphquilt.inputs.files import SourceFile

_PIECE_BYTES = 1 << 22


class Spool:
    """All share one file, since a process may have only so many open or mapped.

    It has no name, and its space is freed when nothing refers to any of them.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()

    @cached_property
    def _file(self) -> IO[bytes]:
        file = tempfile.TemporaryFile()  # noqa: SIM115
        weakref.finalize(self, file.close)
        return file

    def in_place_of(self, file: SourceFile, read_next: Callable[[int], bytes]) -> SourceFile:
        """The same file, but with the bytes of this stream."""
        starts = [0]
        offsets = []
        while piece := read_next(_PIECE_BYTES):
            starts.append(starts[-1] + len(piece))
            with self._lock:
                offsets.append(self._file.tell())
                self._file.write(piece)
                self._file.flush()

        def read(start: int, stop: int) -> memoryview:
            pieces = []
            for at in range(bisect_right(starts, start) - 1, bisect_left(starts, stop)):
                first, last = max(start, starts[at]), min(stop, starts[at + 1])
                pieces.append(os.pread(self._file.fileno(), last - first, offsets[at] + first - starts[at]))
            return memoryview(b"".join(pieces))

        return replace(file, size=starts[-1], read=read, pinned=None, metadata=None)
