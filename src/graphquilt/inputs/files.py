"""One input file: how its bytes are read from a disk, a bucket or blobs, and how they are pinned.

An object is pinned by its ETag. Any other file could change unnoticed, so it is copied into blobs.
"""

import io
import math
import operator
import os
import posixpath
import re
import sys
import time
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import lru_cache, partial
from pathlib import Path
from types import MappingProxyType
from typing import TYPE_CHECKING, Annotated, Any, Final, Literal, NamedTuple, TypeAlias

import numpy as np
import xxhash
from obstore import exceptions
from pydantic import ConfigDict, Field, with_config

from graphquilt.errors import (
    AccessDeniedError,
    BadInputError,
    GraphquiltError,
    UnavailableError,
    is_the_machines,
)
from graphquilt.inputs.deletions import Deleted
from graphquilt.inputs.id_kinds import Spellings
from graphquilt.inputs.spans import Span, Survey
from graphquilt.settings import Frozen, InputColumn
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.object_stores import is_object_url, locate, refusal, without_reply

if TYPE_CHECKING:
    import pyarrow as pa
    from obstore import ObjectMeta

SECTION_BYTES = 1 << 18
"""A copy of a file is cut into sections this long, so a reader fetches little more than it needs."""
BLOB_BYTES = 64 * SECTION_BYTES
_LONGEST_TICK_SECONDS = 0.05

PARQUET_SUFFIXES = (".parquet", ".pq", ".parq")
TEXT_SUFFIXES = (".csv", ".tsv", ".txt", ".edges", ".edgelist")
DATA_SUFFIXES = PARQUET_SUFFIXES + TEXT_SUFFIXES
CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
"""How text may be compressed, by the last suffix of its name."""

ReadRange: TypeAlias = Callable[[int, int], memoryview]
"""A function that returns the bytes `start:stop` of one file. `stop` must not lie past the file's end."""
Put: TypeAlias = Callable[[Sequence[memoryview]], BlobRef]
FileKind: TypeAlias = Literal["edges", "nodes"]

NOTHING: Final[Mapping[Any, Any]] = MappingProxyType({})
"""There may be a million files, so what is kept for each has slots, and shares all that it can."""
UNREADABLE: Final = "unreadable"
"""The edition of a file of which nothing is known."""


class FileChangedError(BadInputError):
    """A file has gone or changed since it was listed, as in a compaction. The input may well be sound."""


class ArchivedError(BadInputError):
    """The object is listed, and cannot be read until it is restored."""


class Extent(NamedTuple):
    """The bytes `start:stop` of a file, held in consecutive sections of a blob."""

    start: int
    stop: int
    blob: BlobRef
    first_section: int

    @property
    def sections(self) -> range:
        return range(
            self.first_section, self.first_section + math.ceil((self.stop - self.start) / SECTION_BYTES)
        )


@with_config(extra="ignore")
@dataclass(frozen=True, slots=True)
class InputFile:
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
    dropped: Annotated[tuple[str, ...], Field(exclude_if=operator.not_)] = ()
    """The columns that an upload has overwritten."""

    def within(self, start: int, stop: int, tail_bytes: int) -> "InputFile":
        """Keep only the extents of these bytes and of the file's tail, so that a split's record is small."""
        tail = self.size - tail_bytes
        needed = (e for e in self.extents if (e.start < stop and start < e.stop) or tail < e.stop)
        return replace(self, extents=tuple(needed))

    def reader(self, blobs: Blobs) -> ReadRange:
        if self.url is None:
            return partial(_read_extents, blobs, self.extents)
        return _Object(self.url, self.checksum)


class Block(NamedTuple):
    """Rows that can be decoded by themselves: a row group, or some whole lines of text."""

    rows: int
    start: int
    stop: int


class Page(NamedTuple):
    """Where one of Parquet's pages starts, within its row group and within the file."""

    row: int
    start: int


NO_ROWS = Block(rows=0, start=0, stop=0)


def span_of(blocks: Mapping[int, Block]) -> tuple[int, int]:
    """The range of bytes that these blocks occupy."""
    return min(block.start for block in blocks.values()), max(block.stop for block in blocks.values())


class Metadata(Frozen):
    """A file's columns and blocks of rows, taken from its Parquet footer or from a scan of its text."""

    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")

    columns: dict[str, str]
    """The kind of each: "integer", "string", "float", "decimal", "timestamp", or a type that is of no use."""
    blocks: tuple[Block, ...]
    field_ids: dict[str, int] = Field(default_factory=dict)
    """The numbers by which Delta and Iceberg know the columns, whatever they are called later."""
    tail_bytes: int = 0
    """How many bytes at the file's end every reader needs in order to load the Parquet footer."""
    delimiter: str | None = None
    """The character between the fields of a text file. It is None for Parquet."""
    positional: bool = False
    """Whether this is text with no header, in which case the columns are named "1", "2" and so on."""
    times: dict[str, tuple[Span | None, ...]] = Field(default_factory=dict)
    """For some columns of times, each block's. It is None if that is not known, or if a row has none."""
    survey: Survey = Survey()
    """Of the column that is read as the time."""
    widths: dict[str, float] = Field(default_factory=dict)
    """For Parquet's columns of strings, the bytes in each row once they are uncompressed."""
    pages: dict[int, dict[str, list[Page]]] = Field(default_factory=dict)
    """Some of those of each column of each huge row group."""
    spellings: dict[InputColumn, dict[str, Spellings]] = Field(default_factory=dict)
    """How a text file writes its ids, by their types. Without a column of types, they are under ""."""

    @property
    def rows(self) -> int:
        return sum(block.rows for block in self.blocks)

    def packed(self) -> "PackedMetadata":
        columns, key, rest = self.model_dump_json(exclude_defaults=True).partition(',"blocks":[')
        return PackedMetadata(sys.intern(columns + key), rest.encode())


@dataclass(frozen=True, slots=True, eq=False)
class PackedMetadata:
    """Its JSON takes a tenth of the room, since most files begin it alike."""

    _head: str
    _rest: bytes

    @lru_cache(64)  # noqa: B019 - the files are looked at one after another.
    def unpacked(self) -> Metadata:
        return Metadata.model_validate_json(self._head.encode() + self._rest)


class ColumnNames(NamedTuple):
    """What a table with a log now calls the columns of its files. It no longer has those that are missing."""

    by_id: Mapping[int, str]
    """This is empty if the table does not go by `Metadata.field_ids`."""
    by_stored_name: Mapping[str, str]
    declared: Mapping[str, "pa.Field"]
    """By their present names: see `declared_types`."""
    defaults: tuple[tuple[str, object], ...] = ()
    """The value of each column that was added with one, in the files that are older."""
    ignores_case: bool = False

    def of(self, metadata: Metadata) -> dict[str, str | None]:
        """By each name in the file."""
        if self.by_id and metadata.field_ids:
            return {name: self.by_id.get(metadata.field_ids.get(name, -1)) for name in metadata.columns}
        names = {name: self.by_stored_name.get(name) for name in metadata.columns}
        strangers = [name for name, known in names.items() if known is None]
        for lacking in self.by_stored_name.keys() - names.keys() if self.ignores_case else ():
            alike = [name for name in strangers if name.lower() == lacking.lower()]
            if len(alike) > 1:
                raise ValueError(f"any of its columns {', '.join(alike)} could be the table's '{lacking}'")
            names |= dict.fromkeys(alike, self.by_stored_name[lacking])
        return names


@dataclass(frozen=True, slots=True)
class SourceFile:
    """A file that has been listed, and not yet read."""

    name: str
    holds: FileKind
    size: int
    read: ReadRange
    pinned: InputFile | None = None
    """This is set for a file that needs no copy: an object with an ETag, or one that the home has already."""
    metadata: Metadata | None = None
    """This is set if it is known without reading the file."""
    constants: Mapping[str, object] = field(default_factory=lambda: NOTHING)
    """In a table with a log, the value that all the file's rows have in each column that it lacks."""
    names: ColumnNames | None = None
    """This is set in a table with a log, whose columns may have been renamed or dropped."""
    deleted: Deleted | None = None
    """The rows that its table no longer has."""
    is_declared_text: bool = False
    """Its name tells no format, but its table has a delimiter."""
    version: int | None = None
    """That of its Delta or Iceberg table."""
    written: float = 0
    """When it was last modified, in seconds since the epoch, if that is known."""
    edition: str = ""
    """Something that changes whenever its bytes do, unless they are written in the same instant."""
    stamped_at: str | None = None
    """If any write would change that, where it is. This is empty if the edition says so itself."""
    flaw: str = ""
    """What is wrong with it, or with the write of which it is a part. All those parts have the same text."""
    censor: Callable[[int, memoryview], memoryview] = lambda _, data: data
    """Turns its bytes from some offset on into those that a copy may have."""
    dropped: tuple[str, ...] = ()
    """As in `InputFile`."""

    @property
    def stamp(self) -> str:
        """By this it is surely recognised, unless it is empty."""
        return "" if self.stamped_at is None else f"{self.stamped_at} {self.edition}".removeprefix(" ")

    @property
    def path(self) -> Path | None:
        """If it is on this machine."""
        return Path(self.read.path) if isinstance(self.read, _LocalFile) else None

    @property
    def is_text(self) -> bool:
        return self.is_declared_text or is_text(self.name)

    @classmethod
    def of_bytes(cls, name: str, holds: FileKind, data: memoryview) -> "SourceFile":
        return cls(name, holds, len(data), lambda start, stop: data[start:stop])

    @classmethod
    def unreadable(cls, name: str, holds: FileKind, flaw: str) -> "SourceFile":
        name = name.encode(errors="replace").decode()
        return replace(cls.of_bytes(name, holds, memoryview(b"")), edition=UNREADABLE, flaw=flaw)


def format_suffix(name: str) -> str:
    """The suffix that tells a file's format, which is ".csv" for "orders.CSV.gz"."""
    stem, suffix = posixpath.splitext(name.lower())
    return posixpath.splitext(stem)[1] if suffix in CODECS else suffix


def is_text(name: str) -> bool:
    return format_suffix(name) in TEXT_SUFFIXES


def open_file(location: str, name: str, holds: FileKind) -> SourceFile:
    if not is_object_url(location):
        return open_local(Path(location.removeprefix("file:")), name, holds)
    store, key = locate(location)
    with bucket_errors(location):
        return open_object(location, store.head(key), name, holds)


def open_local(path: str | Path, name: str, holds: FileKind) -> SourceFile:
    if name != name.encode(errors="replace").decode():
        raise BadInputError(f"{name}: the file's name is not UTF-8; rename it")
    listed = os.stat(path)  # noqa: PTH116 - a `Path` for each of a million files would take a gigabyte.
    folder, last = os.path.split(path)
    read = _LocalFile(posixpath.join(Path(folder).absolute(), last), name, _version_of(listed))
    at = read.path if _shows_changes(listed) else None
    return SourceFile(
        name, holds, listed.st_size, read, written=listed.st_mtime, edition=read.version, stamped_at=at
    )


def whole_lines(file: SourceFile) -> SourceFile:
    """Those that a local file had when it was listed, though it may have grown since."""
    assert file.path
    try:
        with file.path.open("rb") as growing:
            data = growing.read(file.size)
    except OSError as error:
        raise failure_to_read(f"{file.name}: {error.strerror}", error) from error
    lines = SourceFile.of_bytes(file.name, file.holds, memoryview(data)[: data.rfind(b"\n") + 1])
    return replace(file, size=lines.size, read=lines.read)


@dataclass(frozen=True, slots=True)
class _LocalFile:
    path: str
    name: str
    version: str

    def __call__(self, start: int, stop: int) -> memoryview:
        data = np.empty(stop - start, np.uint8).data  # It comes in huge pages, as `bytes` do not.
        try:
            with Path(self.path).open("rb") as file:
                file.seek(start)
                size = file.readinto(data)
                now = os.fstat(file.fileno())
        except FileNotFoundError as error:
            raise FileChangedError(f"{self.name}: {error.strerror}") from error
        except OSError as error:
            raise failure_to_read(f"{self.name}: {error.strerror}", error) from error
        if _version_of(now) != self.version:
            raise FileChangedError(f"{self.name}: it changed while the snapshot was being taken")
        return data[:size]


def _shows_changes(found: os.stat_result) -> bool:
    """Whether any later write would give the file another `_version_of`.

    One within the same tick of the clock would not. Images and mounted buckets make up a time of change,
    in whole seconds.
    """
    return bool(found.st_ctime_ns % 10**9) and time.time() - found.st_ctime > _LONGEST_TICK_SECONDS


def failure_to_read(message: str, cause: Exception) -> GraphquiltError:
    """The input is not to blame for a disk that fails or is full, and a retry may succeed."""
    return GraphquiltError(message) if is_the_machines(cause) else BadInputError(message)


def _version_of(found: os.stat_result) -> str:
    """A tool such as rsync keeps the size and the time of modification, but cannot keep the other two."""
    return str((found.st_size, found.st_mtime_ns, found.st_ino, found.st_ctime_ns))


def open_object(url: str, listed: "ObjectMeta", name: str, holds: FileKind) -> SourceFile:
    pinned = InputFile(name=name, holds=holds, size=listed["size"], checksum=listed["e_tag"] or "", url=url)
    read = _Object(url, pinned.checksum)
    written = listed["last_modified"].timestamp()
    edition = f"{url} {pinned.size} {written} {pinned.checksum}"
    at = "" if pinned.checksum else None
    return SourceFile(name, holds, pinned.size, read, pinned, written=written, edition=edition, stamped_at=at)


@dataclass(frozen=True, slots=True)
class _Object:
    url: str
    etag: str

    def __call__(self, start: int, stop: int) -> memoryview:
        if start >= stop:  # A store refuses an empty range.
            return memoryview(b"")
        store, key = locate(self.url)
        with bucket_errors(self.url):
            return memoryview(store.get(key, options={"if_match": self.etag, "range": (start, stop)}).bytes())


@contextmanager
def bucket_errors(url: str) -> Iterator[None]:
    """Tell a mistake from an outage."""
    try:
        yield
    except exceptions.PreconditionError as error:
        raise FileChangedError(f"{url}: it has changed since the snapshot was taken") from error
    except FileNotFoundError as error:
        raise FileChangedError(f"{url}: no such object") from error
    except exceptions.BaseError as error:
        if re.search("InvalidObjectState|BlobArchived", str(error)):
            raise ArchivedError(f"{url}: it is in an archive; restore it, or leave it out") from None
        if cause := refusal(error):
            raise AccessDeniedError(f"{url}: {cause}") from None
        reason = without_reply(str(error))
        if "404 Not Found" in reason:
            raise BadInputError(f"{url}: no such bucket: {reason}") from None
        raise UnavailableError(f"waiting for {url}: {reason}") from None


def _read_extents(blobs: Blobs, extents: Sequence[Extent], start: int, stop: int) -> memoryview:
    first = start - start % SECTION_BYTES
    wanted = [
        (extent.blob, extent.first_section + (at - extent.start) // SECTION_BYTES)
        for extent in extents
        for at in range(max(first, extent.start), min(stop, extent.stop), SECTION_BYTES)
    ]
    return memoryview(b"".join(blobs.read_sections(wanted)))[start - first : stop - first]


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

    def readinto(self, buffer: Any, /) -> int:
        data = self.read(len(buffer)) if self._position < self._size else b""
        buffer[: len(data)] = data
        return len(data)

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True


class _ByteRange(NamedTuple):
    file: int
    start: int
    stop: int


def _pack_into_blobs(files: Sequence[SourceFile], breaks: Container[int]) -> list[list[_ByteRange]]:
    """Decide which bytes go into each blob. A blob holds either part of a large file or many small ones."""
    contents: list[list[_ByteRange]] = []
    room = 0
    for index, file in enumerate(files):
        room *= index not in breaks
        for start in range(0, file.size, BLOB_BYTES):
            stop = min(start + BLOB_BYTES, file.size)
            if stop - start > room:
                contents.append([])
                room = BLOB_BYTES
            contents[-1].append(_ByteRange(index, start, stop))
            room -= stop - start
    return contents


def copy_files(files: Sequence[SourceFile], put: Put | None, breaks: Container[int] = ()) -> list[InputFile]:
    """Checksum the files and put their bytes, undecoded, into blobs. With no `put`, only checksum them.

    A file whose position is among the `breaks` shares no blob with an earlier one.
    """

    def copy(ranges: list[_ByteRange]) -> tuple[list[bytes], BlobRef | None]:
        chunks = [files[file].read(start, stop) for file, start, stop in ranges]
        censored = (files[each.file].censor(each.start, c) for each, c in zip(ranges, chunks, strict=True))
        sections = (c[at : at + SECTION_BYTES] for c in censored for at in range(0, len(c), SECTION_BYTES))
        return [xxhash.xxh3_128_digest(chunk) for chunk in chunks], put(list(sections)) if put else None

    hashes = [xxhash.xxh3_128() for _ in files]
    extents: list[list[Extent]] = [[] for _ in files]
    contents = _pack_into_blobs(files, breaks)
    for ranges, (digests, blob) in zip(contents, in_parallel(copy, contents), strict=True):
        section = 0
        for (file, start, stop), digest in zip(ranges, digests, strict=True):
            hashes[file].update(digest)
            if blob:
                extents[file].append(Extent(start, stop, blob, first_section=section))
                section = extents[file][-1].sections.stop
    return [
        InputFile(f.name, f.holds, f.size, hash_.hexdigest(), tuple(placed), dropped=f.dropped)
        for f, hash_, placed in zip(files, hashes, extents, strict=True)
    ]
