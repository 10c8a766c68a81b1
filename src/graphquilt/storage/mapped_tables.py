"""Maps the files of tables into memory, for one read or for many."""

import mmap
import os
import threading
import time
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from graphquilt.storage.formats import HEADER, ROW_CHECKSUM_BYTES

_IDLE_SECONDS = 2.0
_MOST_TABLES = 4096
"""Each map holds a file descriptor."""


def map_table(path: str, width: int) -> NDArray[np.uint8]:
    """The rows that the file has now, each with its checksum. The map ends when the array is dropped."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        mapped = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    finally:
        os.close(descriptor)
    stride = width + ROW_CHECKSUM_BYTES
    return np.ndarray(((len(mapped) - HEADER.size) // stride, stride), np.uint8, mapped, HEADER.size)


@dataclass(slots=True)
class _Entry:
    version: tuple[int, int, int]
    table: NDArray[np.uint8]
    used: bool = True


class TableCache:
    """Keeps tables mapped while they are being read. Safe to share between threads.

    Thousands of tasks each gather a few scattered rows from a table. Through a new map, nearly every such row
    costs a page fault, which is far more than copying it.
    """

    def __init__(self) -> None:
        self._entries: dict[str, _Entry] = {}
        self._lock = threading.Lock()

    def table(self, path: str, width: int) -> NDArray[np.uint8]:
        # The file may have been deleted, repaired or cut short, and reading past its end would kill us.
        status = os.stat(path)  # noqa: PTH116  # A Path would take longer than reading the rows.
        version = status.st_ino, status.st_size, width
        entry = self._entries.get(path)
        if entry is None or entry.version != version:
            entry = _Entry(version, map_table(path, width))
            self._keep(path, entry)
        entry.used = True
        return entry.table

    def _keep(self, path: str, entry: _Entry) -> None:
        with self._lock:
            if not self._entries:
                threading.Thread(target=self._expire, name="unmap-tables", daemon=True).start()
            if len(self._entries) < _MOST_TABLES:
                self._entries[path] = entry

    def _expire(self) -> None:
        """Unmap the tables that nobody reads, since a deleted file keeps its disk space while mapped."""
        while True:
            time.sleep(_IDLE_SECONDS)
            with self._lock:
                self._entries = {path: entry for path, entry in self._entries.items() if entry.used}
                if not self._entries:
                    return
                for path in self._entries:
                    self._entries[path].used = False
