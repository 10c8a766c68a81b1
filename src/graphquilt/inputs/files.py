"""The description of one input file, and how to read a range of its bytes from blobs or from a bucket."""

import io
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import PurePosixPath
from typing import Literal, NamedTuple, TypeAlias

from pydantic import Field

from graphquilt.inputs import objects
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

SECTION_BYTES = 1 << 18
"""A copy of a file is cut into sections this long, so a reader fetches little more than it needs."""

PARQUET_SUFFIXES = (".parquet", ".pq", ".parq")
TEXT_SUFFIXES = (".csv", ".tsv", ".txt", ".edges", ".edgelist")
DATA_SUFFIXES = PARQUET_SUFFIXES + TEXT_SUFFIXES
CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
"""How text may be compressed, by the last suffix of its name."""

ReadRange: TypeAlias = Callable[[int, int], memoryview]
"""A function that returns the bytes `start:stop` of one file. `stop` must not lie past the file's end."""

FileKind: TypeAlias = Literal["edges", "nodes"]


class Extent(NamedTuple):
    """The bytes `start:stop` of a file, held in consecutive sections of a blob."""

    start: int
    stop: int
    blob: BlobRef
    first_section: int


class InputFile(Frozen):
    """A file whose contents are pinned, so that every task reads the same bytes."""

    name: str
    """Its path relative to the graph, such as "edges/part-0.parquet"."""
    holds: FileKind
    size: int
    checksum: str
    """This is our own hash for a file that was copied, and the ETag for an object in a bucket."""
    extents: tuple[Extent, ...] = ()
    url: str | None = None
    """This is set only for an object that was not copied, and is read straight from its bucket."""

    def within(self, spans: Sequence[tuple[int, int]]) -> "InputFile":
        """Keep only the extents that overlap these spans of bytes, so that a split's record is small."""
        if len(self.extents) < 2:
            return self
        needed = (e for e in self.extents if any(e.start < stop and start < e.stop for start, stop in spans))
        return self.model_copy(update={"extents": tuple(needed)})

    def reader(self, blobs: Blobs) -> ReadRange:
        if self.url is None:
            return partial(_read_extents, blobs, self.extents)
        return partial(objects.read, self.url, self.checksum)


class Block(NamedTuple):
    """Rows that can be decoded by themselves: a row group, or some whole lines of text."""

    rows: int
    start: int
    stop: int


NO_ROWS = Block(rows=0, start=0, stop=0)


def span_of(blocks: Mapping[int, Block]) -> tuple[int, int]:
    """The range of bytes that these blocks occupy."""
    return min(block.start for block in blocks.values()), max(block.stop for block in blocks.values())


class Metadata(Frozen):
    """A file's columns and blocks of rows, taken from its Parquet footer or from a scan of its text."""

    columns: dict[str, str]
    """The kind of each column: "integer", "string", "float", "timestamp", or a type that we cannot use."""
    blocks: tuple[Block, ...]
    field_ids: dict[str, int] = Field(default_factory=dict)
    """The numbers by which Delta and Iceberg know the columns, whatever they are called later."""
    tail_bytes: int = 0
    """How many bytes at the file's end every reader needs in order to load the Parquet footer."""
    delimiter: str | None = None
    """The character between the fields of a text file. It is None for Parquet."""
    positional: bool = False
    """Whether this is text with no header, in which case the columns are named "1", "2" and so on."""

    @property
    def rows(self) -> int:
        return sum(block.rows for block in self.blocks)


@dataclass(frozen=True)
class SourceFile:
    """A file that has been listed, and not yet read."""

    name: str
    holds: FileKind
    size: int
    read: ReadRange
    pinned: InputFile | None = None
    """This is set for a file that needs no copy: an object with an ETag, or a file of a stored graph."""
    metadata: Metadata | None = None
    """This is set if it is known without reading the file."""
    constants: Mapping[str, object] = field(default_factory=dict)
    """In a table with a log, the value that all the file's rows have in each column that it lacks."""
    names_by_id: Mapping[int, str] = field(default_factory=dict)
    """What its table calls each of the `Metadata.field_ids` now."""

    @classmethod
    def of_bytes(cls, name: str, holds: FileKind, data: memoryview) -> "SourceFile":
        return cls(name, holds, len(data), lambda start, stop: data[start:stop])


def format_suffix(name: str) -> str:
    """The suffix that tells a file's format, which is ".csv" for "orders.CSV.gz"."""
    path = PurePosixPath(name.lower())
    return PurePosixPath(path.stem).suffix if path.suffix in CODECS else path.suffix


def is_text(name: str) -> bool:
    return format_suffix(name) in TEXT_SUFFIXES


def _read_extents(blobs: Blobs, extents: Sequence[Extent], start: int, stop: int) -> memoryview:
    wanted = []
    offsets = []
    for extent in extents:
        if extent.stop <= start:
            continue
        first = max(start - extent.start, 0) // SECTION_BYTES
        overlapping = range(extent.start + first * SECTION_BYTES, min(stop, extent.stop), SECTION_BYTES)
        for section, offset in enumerate(overlapping, start=extent.first_section + first):
            wanted.append((extent.blob, section))
            offsets.append(offset)
    sections = zip(offsets, blobs.read_sections(wanted), strict=True)
    return memoryview(b"".join(section[max(start - at, 0) : stop - at] for at, section in sections))


class RangeFile(io.RawIOBase):
    """A file object that Arrow can read."""

    def __init__(self, read: ReadRange, size: int) -> None:
        self._read = read
        self._size = size
        self._position = 0
        self._fetched: list[tuple[int, memoryview]] = []

    def prefetch(self, start: int, stop: int) -> None:
        """Fetch these bytes in one request, and answer later reads of them from memory."""
        self._fetched.append((start, self._range(start, stop)))

    def _range(self, start: int, stop: int) -> memoryview:
        for at, data in self._fetched:
            if at <= start and stop <= at + len(data):
                return data[start - at : stop - at]
        return self._read(start, stop)

    def read(self, size: int = -1, /) -> memoryview:  # Returning a view avoids a copy.
        stop = self._size if size < 0 else min(self._position + size, self._size)
        start = self._position
        self._position = stop
        return self._range(start, stop)

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        origins = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self._size}
        self._position = origins[whence] + offset
        return self._position

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True
