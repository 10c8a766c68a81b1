"""A night's *roster* lists the files that it saw, so that a step can tell what is new, gone or copied."""

import json
import math
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import chain
from typing import NamedTuple, TypeAlias

import xxhash
from pydantic import ConfigDict, TypeAdapter, ValidationError

from graphquilt.errors import BlobLostError
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.found import BoundFile, FoundTable
from graphquilt.inputs.spans import Span, Window
from graphquilt.inputs.splits import RowRange
from graphquilt.inputs.tables import canonical
from graphquilt.inputs.windowing import spans_of
from graphquilt.storage.blobs import BlobRef, Blobs

ANY_TIME = Span(-math.inf, math.inf)
FileKey: TypeAlias = tuple[str, str, str]
"""The first three fields of `Seen`."""


class Seen(NamedTuple):
    table: str
    """See `table_keys`."""
    name: str
    version: str
    span: Span
    """All its rows' times lie within this."""
    until: float
    """Its rows before this time are dealt with, and so are those that have none."""


class Entry(NamedTuple):
    seen: Seen
    since: float
    """Where its table's window began."""
    rows: int
    excerpts: list[tuple[int, int]]
    """What the night read of it: each a split of the snapshot, and a place in that."""
    is_dated: bool | None = None
    reading: str = ""
    """See `reading_of`."""


_LIST = TypeAdapter(list[Entry], config=ConfigDict(ser_json_inf_nan="constants"))


def table_keys(tables: Iterable[FoundTable]) -> dict[FoundTable, str]:
    """A table is known by its place and by what its columns mean, whatever its window."""
    keys, twins = {}, Counter[str]()
    for table in dict.fromkeys(tables):
        how = table.settings.model_dump_json(include={"columns", "defaults", "time_unit"})
        key = _short([canonical(table.location), how])
        keys[table] = f"{key}-{twins[key]}"
        twins[key] += 1
    return keys


def reading_of(table: FoundTable) -> str:
    """All the settings that decide which edges a row within the window gives."""
    how = table.settings.model_dump(exclude={"since", "until", "max_bad_rows"})
    return _short(json.dumps(how, sort_keys=True))


def key_of(table: str, file: SourceFile) -> FileKey:
    """A table in memory is known by its bytes, and its one file is named after its place among the tables."""
    version = file.edition or (file.pinned.checksum if file.pinned else "")
    return table, file.name if version else "a table in memory", _short([version, file.deleted])


def _short(facts: object) -> str:
    return xxhash.xxh3_64_hexdigest(ascii(facts).encode())


def span_of(file: BoundFile) -> Span:
    """As far as that is known without reading its rows."""
    if (field := file.binding.get("time")) is None:
        return ANY_TIME
    spans = spans_of(file) or file.metadata.times.get(field.stored_as or "") or [None]
    if all(spans) or file.metadata.survey.is_complete:
        return Span.around([*spans, file.metadata.survey.span]) or ANY_TIME
    return ANY_TIME


def places_among(read: Sequence[BoundFile], listed: Iterable[BoundFile]) -> Iterator[int | None]:
    """For each of the `listed` files. Those that are `read` are some of them, in the same order."""
    place = 0
    for file in listed:
        is_read = place < len(read) and (read[place].table, read[place].source.name) == (
            file.table,
            file.source.name,
        )
        yield place if is_read else None
        place += is_read


def roster_of(listed: list[BoundFile], read: list[BoundFile], splits: Sequence[list[RowRange]]) -> bytes:
    packer = zlib.compressobj(level=1)
    texts = (_LIST.dump_json([entry])[1:-1] for entry in _entries(listed, read, splits))
    pieces = chain([b"[", next(texts, b"")], (b"," + text for text in texts), [b"]"])
    return b"".join(filter(None, map(packer.compress, pieces))) + packer.flush()


def _entries(
    listed: list[BoundFile], read: list[BoundFile], splits: Sequence[list[RowRange]]
) -> Iterator[Entry]:
    keys = table_keys(file.table for file in listed)
    readings = {table: reading_of(table) for table in keys}
    excerpts = ((number, place) for number, ranges in enumerate(splits) for place in range(len(ranges)))
    upcoming = next(excerpts, None)
    for file, index in zip(listed, places_among(read, listed), strict=True):
        own = []
        while upcoming and splits[upcoming[0]][upcoming[1]].file == index:
            own += [upcoming] * (file.source.holds == "edges")
            upcoming = next(excerpts, None)
        since, until = Window.of(file.table.settings).bounds if "time" in file.binding else ANY_TIME
        count = sum(splits[number][place].rows for number, place in own)
        seen = Seen(*key_of(keys[file.table], file.source), span_of(file), until)
        yield Entry(seen, since, count, own, "time" in file.binding, readings[file.table])


def read_roster(blobs: Blobs, known_files: BlobRef | None) -> list[Entry] | None:
    """It stays with the run, unless it is lost. Earlier versions wrote none."""
    with suppress(BlobLostError, ValidationError):
        if known_files and known_files.count > 1:
            return _LIST.validate_json(zlib.decompress(blobs.read_sections([(known_files, 1)])[0]))
    return None
