"""Reads sections and rows from the files of blobs."""

import ctypes
import errno
import functools
import mmap
import os
import struct
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from graphquilt.paths import memory_file
from graphquilt.storage.formats import HEADER, OFFSET, ROW_CHECKSUM_BYTES

_MOST_OPEN = 32
_ABSENT = (FileNotFoundError, NotADirectoryError)
_SPAN = struct.Struct("<QQ")
_SPARE_BYTES = 64
"""With these after it, a large section is unpacked where it lies."""
_BLOCK_BYTES = 256 << 10
"""Linux may read megabytes ahead in each file of a shuffle, and then evict them before they are wanted."""
_PARTS_AHEAD = 4
_LARGE_BYTES = 1 << 20
_DENSE = 8
"""If at least one row in so many is wanted, a gather reads all from its first to its last."""
_FEW_ROWS = 256
"""So many reads take as long as making a new map and touching its pages. That adds up only if a request
visits many tables."""
_FEWER_ROWS = 32
"""Likewise, as copying rows out of a map that is there."""
_MOST_TABLES = 4096
"""Each mapped table holds a file descriptor."""
NOTHING = memoryview(b"")
"""What a read gives for a part that is missing or malformed. No stored part is empty."""
_ROWS_PER_CALL: Final = os.sysconf("SC_IOV_MAX")
# `os.pwritev` would need a Python object for each row.
_pwritev: Final = ctypes.CDLL(None, use_errno=True).pwritev
_pwritev.argtypes = ctypes.c_int, ctypes.c_void_p, ctypes.c_int, ctypes.c_int64
_pwritev.restype = ctypes.c_ssize_t
_madvise: Final = ctypes.CDLL(None).madvise
_madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
_POPULATE_READ: Final = 22
"""Linux knows it since 5.14."""


def _are_close(rows: int, within_bytes: int) -> bool:
    """To bring in four pages takes about as long as the kernel needs to copy one row."""
    return within_bytes < 4 * mmap.PAGESIZE * rows


@dataclass(slots=True)
class _File:
    descriptor: int
    ahead: range = range(0)
    """The bytes that the kernel has last been told to read."""

    def read(self, start: int, end: int) -> memoryview:
        """The blocks that follow a small part are read ahead, because the next tasks will ask for them."""
        size = end - start
        if size < _BLOCK_BYTES and not (start in self.ahead and end in self.ahead):
            soon = end + min(_PARTS_AHEAD * size, _BLOCK_BYTES)
            self.ahead = range(start, soon + _BLOCK_BYTES - soon % _BLOCK_BYTES)
            os.posix_fadvise(self.descriptor, start, len(self.ahead), os.POSIX_FADV_WILLNEED)
        elif size > _LARGE_BYTES:
            os.posix_fadvise(self.descriptor, 0, 0, os.POSIX_FADV_NORMAL)
        if size < _BLOCK_BYTES:
            return memoryview(os.pread(self.descriptor, size, start))
        room = np.empty(size + _SPARE_BYTES, np.uint8).data
        done = 0  # Linux reads less than 2 GiB at a time.
        while done < size and (got := os.preadv(self.descriptor, [room[done:size]], start + done)):
            done += got
        return room[:done]


class PartReader:
    """Keeps a few files open for one request, which often asks for several tasks' parts of each.

    It returns the stored bytes unchecked: the checksums are for whoever finally uses them. It raises
    `OSError` if a file that may be there cannot be read.
    """

    def __init__(self, path_of: Callable[[str, str], str], *, cache_tables: bool) -> None:
        self._path_of = path_of
        self._open_table = _cached_table if cache_tables else _map_table
        self._files: dict[tuple[str, str], _File] = {}
        self._tables: dict[tuple[str, str, int], NDArray[np.uint8]] = {}
        self._few_rows = 0

    def section(self, space: str, digest: str, index: int) -> memoryview:
        try:
            file = self._file(space, digest)
            span = os.pread(file.descriptor, _SPAN.size, HEADER.size + OFFSET.size * index)
            start, end = _SPAN.unpack(span)
            # A corrupt offset must not make us allocate terabytes. Small reads skip the check of the size.
            if end <= start or (end - start > _LARGE_BYTES and end > os.fstat(file.descriptor).st_size):
                return NOTHING
            stored = file.read(start, end)
            return stored if len(stored) == end - start else NOTHING
        except (*_ABSENT, OverflowError, struct.error):
            return NOTHING
        except OSError as error:
            if error.errno in (errno.EINVAL, errno.EOVERFLOW):  # A corrupt offset.
                return NOTHING
            raise

    def rows(self, space: str, digest: str, width: int, indices: NDArray[np.uint32]) -> memoryview:
        try:
            # Rows are mostly asked for in order, and then the two ends show that a gather is sparse.
            span = abs(indices.item(-1) - indices.item(0))
            if span <= _DENSE * len(indices):
                first = indices.item(indices.argmin())
                span = indices.item(indices.argmax()) + 1 - first
            if span <= _DENSE * len(indices):
                table = self._read_table(space, digest, width, first, span)
                is_whole = span == len(indices) and (indices[1:] > indices[:-1]).all()
                return (table if is_whole else table.take(indices - first, axis=0)).data.cast("B")
            if len(indices) <= self._few_rows and not _are_close(len(indices) - _FEWER_ROWS, span * width):
                file, stride = self._file(space, digest).descriptor, width + ROW_CHECKSUM_BYTES
                rows = b"".join(
                    [os.pread(file, stride, HEADER.size + stride * at) for at in indices.tolist()]
                )
                return memoryview(rows) if len(rows) == stride * len(indices) else NOTHING
            # Huge pages are for a gather that would bring nearly every block from the disk anyway.
            table = self._table(space, digest, width, huge=span * width <= _BLOCK_BYTES * len(indices))
            return take_mapped(table, indices)
        except (*_ABSENT, ValueError, IndexError):
            return NOTHING

    def whole(self, space: str, digest: str) -> memoryview:
        try:
            return memoryview(Path(self._path_of(space, digest)).read_bytes())
        except _ABSENT:
            return NOTHING

    def close(self) -> None:
        self._tables.clear()
        while self._files:
            os.close(self._files.popitem()[1].descriptor)

    def _file(self, space: str, digest: str) -> _File:
        if (file := self._files.get((space, digest))) is None:
            if len(self._files) == _MOST_OPEN:
                os.close(self._files.popitem()[1].descriptor)
            file = self._files[space, digest] = _File(os.open(self._path_of(space, digest), os.O_RDONLY))
            os.posix_fadvise(file.descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        return file

    def _table(self, space: str, digest: str, width: int, *, huge: bool) -> NDArray[np.uint8]:
        if (table := self._tables.get((space, digest, width))) is None:
            table = self._open_table(self._path_of(space, digest), width, huge=huge)
            self._few_rows = _FEW_ROWS if self._open_table is _map_table else _FEWER_ROWS
            if self._open_table is _cached_table and len(self._tables) < _MOST_OPEN:
                self._tables[space, digest, width] = table
        return table

    def _read_table(self, space: str, digest: str, width: int, first: int, count: int) -> NDArray[np.uint8]:
        """Only these rows. A map would read megabytes around them from the disk, for every task that asks."""
        stride = width + ROW_CHECKSUM_BYTES
        start = HEADER.size + first * stride
        stored = self._file(space, digest).read(start, start + count * stride)
        return np.frombuffer(stored, np.uint8).reshape(count, stride)


def _map_table(path: str, width: int, *, huge: bool) -> NDArray[np.uint8]:
    """The rows that the file has now, each with its checksum. The map ends when the array is dropped."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        mapped = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    finally:
        os.close(descriptor)
    if huge:
        # By default an evicted table comes back in small pages, which every later map pays for one by one.
        with suppress(OSError):
            mapped.madvise(mmap.MADV_HUGEPAGE)
    stride = width + ROW_CHECKSUM_BYTES
    return np.ndarray(((len(mapped) - HEADER.size) // stride, stride), np.uint8, mapped, HEADER.size)


def _cached_table(path: str, width: int, *, huge: bool) -> NDArray[np.uint8]:
    """Thousands of tasks each gather a few rows. Through a new map, nearly every one costs a page fault."""
    # The file may have been deleted, repaired or cut short.
    status = os.stat(path)  # noqa: PTH116  # A Path would take longer than reading the rows.
    return map_table_once(path, width, (status.st_ino, status.st_size), huge=huge)


@functools.lru_cache(_MOST_TABLES)
def map_table_once(path: str, width: int, _version: tuple[int, int], *, huge: bool) -> NDArray[np.uint8]:
    return _map_table(path, width, huge=huge)


def take_mapped(table: NDArray[np.uint8], indices: NDArray[np.uint32]) -> memoryview:
    """Copies rows out of a mapped file without touching a page that may be unreadable.

    If we touched a page that the disk cannot read, SIGBUS would end the process. The kernel gets only
    an error. So it does the copying, as a write to a file in memory.

    Raises `OSError` if one of the rows cannot be read, and `IndexError` if the table lacks one.
    """
    count, stride = table.shape
    if (last := indices.item(indices.argmax())) >= count:
        raise IndexError(f"the table has only {count} rows")
    # Our own copy is five times as fast, and is safe once the kernel has brought in every page.
    address = table.ctypes.data
    first = (address + stride * indices.item(indices.argmin())) & -mmap.PAGESIZE
    size = address + stride * (last + 1) - first
    if _are_close(len(indices), size) and not _madvise(first, size, _POPULATE_READ):
        return table.take(indices, axis=0).reshape(-1).data
    spans = np.empty((len(indices), 2), np.int64)  # C's `struct iovec`: an address and a length.
    spans[:, 1] = stride
    spans[:, 0] = address + spans[:, 1] * indices
    rows = np.empty(len(indices) * stride, np.uint8).data
    sink = memory_file("rows")
    try:
        for start in range(0, len(indices), _ROWS_PER_CALL):
            some = spans[start : start + _ROWS_PER_CALL]
            room = rows[start * stride : (start + len(some)) * stride]
            if (written := _pwritev(sink, some.ctypes.data, len(some), 0)) != len(room):
                raise OSError(ctypes.get_errno() if written < 0 else errno.EIO, "a row cannot be read")
            os.preadv(sink, [room], 0)
    finally:
        os.close(sink)
    return rows
