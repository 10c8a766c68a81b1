"""An input file: what is in it, where its bytes are, and how to read a range of them from there."""

import io
from collections.abc import Callable, Sequence
from pathlib import PurePosixPath
from typing import Literal, NamedTuple, TypeAlias

from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

SECTION_BYTES = 1 << 18
"""A copy of a file is cut into sections this long, so a reader fetches little more than it needs."""

PARQUET_SUFFIXES = (".parquet", ".pq", ".parq")
TEXT_SUFFIXES = (".csv", ".tsv", ".txt", ".edges", ".edgelist")
DATA_SUFFIXES = PARQUET_SUFFIXES + TEXT_SUFFIXES

ReadRange: TypeAlias = Callable[[int, int], memoryview]
"""The bytes of one file from a start up to a stop, which is within the file."""

Holds: TypeAlias = Literal["edges", "nodes"]


class Extent(NamedTuple):
    """The bytes `start:stop` of a file, held in consecutive sections of a blob."""

    start: int
    stop: int
    blob: BlobRef
    first_section: int


class InputFile(Frozen):
    name: str
    """Relative to the graph, such as "edges/part-0.parquet"."""
    holds: Holds
    size: int
    checksum: str
    """Our hash of a copied file, or the ETag of an object."""
    extents: tuple[Extent, ...] = ()
    url: str | None = None
    """Set if it was not copied, and is read from S3."""

    def within(self, spans: Sequence[tuple[int, int]]) -> "InputFile":
        """The same file, forgetting where the bytes outside these spans are."""
        needed = (e for e in self.extents if any(e.start < stop and start < e.stop for start, stop in spans))
        return self.model_copy(update={"extents": tuple(needed)})

    def reader(self, blobs: Blobs) -> ReadRange:
        def read(start: int, stop: int) -> memoryview:
            if start >= stop:
                return memoryview(b"")
            if self.url is None:
                return _read_extents(blobs, self.extents, start, stop)
            from graphquilt.inputs import s3  # most runs never need obstore

            return s3.read(self.url, self.checksum, start, stop)

        return read


class Block(NamedTuple):
    """Rows that can be decoded by themselves: a row group, or some whole lines of text."""

    rows: int
    start: int
    stop: int


class Survey(Frozen):
    """What a file holds, as its footer says or as a scan of its text found."""

    columns: dict[str, str]
    """The kind of each column: "integer", "string", "float", or the name of a type that we cannot use."""
    blocks: tuple[Block, ...]
    tail_bytes: int = 0
    """How much of the file's end every reader needs."""
    delimiter: str | None = None
    """None for Parquet."""
    positional: bool = False
    """Text with no header: its columns are named "1", "2" and so on."""

    @property
    def rows(self) -> int:
        return sum(block.rows for block in self.blocks)


def is_text(name: str) -> bool:
    return PurePosixPath(name).suffix.lower() in TEXT_SUFFIXES


def _read_extents(blobs: Blobs, extents: Sequence[Extent], start: int, stop: int) -> memoryview:
    wanted, offsets = [], []
    for extent in extents:
        first = max(start - extent.start, 0) // SECTION_BYTES
        for offset in range(extent.start + first * SECTION_BYTES, min(stop, extent.stop), SECTION_BYTES):
            if start < extent.stop:
                wanted.append((extent.blob, extent.first_section + (offset - extent.start) // SECTION_BYTES))
                offsets.append(offset)
    sections = zip(offsets, blobs.read_sections(wanted), strict=True)
    return memoryview(b"".join(section[max(start - at, 0) : stop - at] for at, section in sections))


class RangeFile(io.RawIOBase):
    """A file object over ranged reads. The spans given are fetched at once, each in one request."""

    def __init__(self, read: ReadRange, size: int, prefetch: Sequence[tuple[int, int]] = ()) -> None:
        self._read, self._size, self._position = read, size, 0
        self._fetched: list[tuple[int, memoryview]] = []
        for start, stop in prefetch:
            self._fetched.append((start, self._range(start, stop)))

    def _range(self, start: int, stop: int) -> memoryview:
        for at, data in self._fetched:
            if at <= start and stop <= at + len(data):
                return data[start - at : stop - at]
        return self._read(start, stop)

    def read(self, size: int = -1, /) -> memoryview:  # a view spares a copy
        stop = self._size if size < 0 else min(self._position + size, self._size)
        start, self._position = self._position, stop
        return self._range(start, stop)

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        self._position = offset + (0, self._position, self._size)[whence]
        return self._position

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True
