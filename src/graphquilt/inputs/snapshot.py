"""Taking a snapshot, which pins a run's input so that it cannot change while the run reads it.

We find the files, check their columns, copy them if they are local, and divide their rows into splits.
"""

import gc
import hashlib
import json
import math
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from itertools import accumulate, compress
from typing import NamedTuple

import pyarrow as pa
import xxhash

from graphquilt.errors import BadInputError, UsageError, brief
from graphquilt.inputs import id_kinds, parquet, schema, sources, stored, text, values
from graphquilt.inputs.deletions import Deleted
from graphquilt.inputs.files import (
    NO_ROWS,
    FileKind,
    InputFile,
    Metadata,
    Put,
    SourceFile,
    copy_files,
    span_of,
)
from graphquilt.inputs.known import KnownFile, KnownFiles, write_known
from graphquilt.inputs.rows import CheckedRows, checked_rows, read_excerpt
from graphquilt.inputs.spans import Span, Window
from graphquilt.inputs.splits import (
    IDENTITIES,
    Declared,
    Excerpt,
    FileOutline,
    RowRange,
    Snapshot,
    Split,
    divide,
)
from graphquilt.inputs.table_formats import memory_file
from graphquilt.inputs.tables import Graph, canonical, location, tables_of
from graphquilt.settings import InputColumn, InputSettings
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.catalog import Catalog

SAMPLED_SPLITS = 32
"""How many splits are read to learn what share of the rows a window on time keeps."""


@dataclass(frozen=True, eq=False)
class _FoundTable:
    name: str
    """What messages call it. No two tables of a graph have the same name."""
    location: str
    settings: InputSettings
    files: list[SourceFile]
    asked_version: int | None
    declared: Declared

    @property
    def versions(self) -> list[int]:
        """Its edges and its nodes may each be a Delta or Iceberg table."""
        return list({file.holds: file.version for file in self.files if file.version is not None}.values())

    @property
    def origin(self) -> str:
        return self.location + "".join(f" at version {version}" for version in self.versions)

    @property
    def place(self) -> str:
        """By this a later run knows that it was given the same table."""
        return canonical(self.location) + self.origin.removeprefix(self.location)

    @property
    def asked(self) -> str:
        return canonical(self.location) if self.asked_version is None else self.place


class _BoundFile(NamedTuple):
    table: _FoundTable
    source: SourceFile
    metadata: Metadata
    """A block that lies outside the window on time has no rows here."""
    binding: schema.Binding
    deleted: dict[int, Deleted]
    """By block."""


@contextmanager
def _without_garbage_collection() -> Iterator[None]:
    """Many files make millions of objects and no garbage, and scanning those would double the time."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@_without_garbage_collection()
def take_snapshot(
    graph: Graph,
    blobs: Blobs,
    space: str,
    settings: InputSettings,
    catalog: Catalog | None = None,
    published_strings: Callable[[], set[str]] = set,
    known_files: BlobRef | None = None,
) -> Snapshot:
    """Any mistake that shows in a footer or a header raises `BadInputError` before anything is copied.

    The values themselves are checked later, by `read_split`. `published_strings` lists the types whose ids
    the home's readers know as strings. The `known_files` of an earlier snapshot are not read or copied again.
    """
    files, remarks, listed = _inspect(graph, settings, blobs, catalog, published_strings, known_files)
    divided = _divide(files)
    pinned = _pin(files, partial(blobs.put_sections, space), divided)
    splits = [
        Split(excerpts=tuple(_excerpt(files[rows.file], pinned[rows.file], rows) for rows in ranges))
        for ranges in divided
    ]
    copies = list(dict.fromkeys(extent.blob for file in pinned for extent in file.extents))
    sections = [split.model_dump_json(exclude_defaults=True).encode() for split in splits]
    sections += json.dumps(copies).encode(), IDENTITIES.dump_json([split.identity for split in splits])
    pin_of = {(file.table, file.source.name): pin for file, pin in zip(files, pinned, strict=True)}
    known = [
        KnownFile.of(source, table.settings, metadata, pin_of.get((table, source.name)))
        for table, source, metadata, _, _ in listed
        if source.stamp
    ]
    tables = dict.fromkeys(file.table for file in files)
    timed = [file.table.settings for file in files if "time" in file.binding]
    return Snapshot(
        source=brief(", ".join(table.origin for table in tables)),
        place=brief(", ".join(table.place for table in tables)),
        asked=brief(", ".join(table.asked for table in tables)),
        fingerprint=_fingerprint(files, pinned),
        content=_content(files, pinned),
        edge_rows=_rows(files, "edges") - _rows_outside_window(blobs, files, divided, splits),
        node_rows=_rows(files, "nodes"),
        splits=len(splits),
        listing=blobs.put_sections(space, sections),
        known_files=write_known(blobs, space, known),
        written=_written(files),
        remarks=tuple(remarks),
        has_times=bool(timed),
        since=_widest([settings.since for settings in timed], min),
        until=_widest([settings.until for settings in timed], max),
    )


def fingerprint(
    graph: Graph, settings: InputSettings, blobs: Blobs | None = None, catalog: Catalog | None = None
) -> str:
    """Return the fingerprint that a snapshot would have now. Only a stored graph needs the storage."""
    files = _inspect(graph, settings, blobs, catalog).files
    return _fingerprint(files, _pin(files, put=None))


def count_rows(
    graph: Graph, settings: InputSettings, blobs: Blobs | None = None, catalog: Catalog | None = None
) -> tuple[int, int]:
    """Count the rows of edges and the rows of listed nodes, without copying anything."""
    files = _inspect(graph, settings, blobs, catalog).files
    return _rows(files, "edges"), _rows(files, "nodes")


def has_times(graph: Graph, settings: InputSettings, blobs: Blobs, catalog: Catalog) -> bool:
    files = _inspect(graph, settings, blobs, catalog).files
    return any("time" in file.binding for file in files)


def read_rows(
    graph: Graph, settings: InputSettings, blobs: Blobs | None = None, catalog: Catalog | None = None
) -> Iterator[CheckedRows]:
    """Read a graph in this process, as a run would, but with no snapshot and no limit on the bad rows."""
    files = _inspect(graph, settings, blobs, catalog).files
    for ranges in _divide(files):
        for rows in ranges:
            source = files[rows.file].source
            unpinned = InputFile(name=source.name, holds=source.holds, size=source.size, checksum="")
            yield checked_rows(source.read, _excerpt(files[rows.file], unpinned, rows))


def snapshot_blobs(blobs: Blobs, snapshot: Snapshot) -> list[BlobRef]:
    """List every blob that `read_split` may need. Those of a stored graph are in that graph's spaces."""
    [section] = blobs.read_sections([(snapshot.listing, snapshot.splits)])
    return [snapshot.listing, *(BlobRef(*fields) for fields in json.loads(bytes(section)))]


class _Inspected(NamedTuple):
    files: list[_BoundFile]
    """Those that have rows to read, in order."""
    remarks: list[str]
    """On their ids."""
    listed: list[_BoundFile]
    """All that have rows, before any window was applied."""


def _inspect(
    graph: Graph,
    settings: InputSettings,
    blobs: Blobs | None,
    catalog: Catalog | None,
    published_strings: Callable[[], set[str]] = set,
    known_files: BlobRef | None = None,
) -> _Inspected:
    described = tables_of(graph, settings)
    is_alone = len(described) == 1
    tables = []
    for number, (table, own_settings) in enumerate(described, start=1):
        name = "the table" if is_alone else f"table {number}"
        holds: FileKind = "nodes" if table.lists_nodes else "edges"
        where = location(table)
        if not where:
            file = memory_file(table.source, name, holds, own_settings)
            files = [file]
            where = f"memory:{xxhash.xxh3_64_hexdigest(file.read(0, file.size))}"
        elif not stored.is_stored(where):
            files = sources.list_files(where, holds, table.version)
            name = where if is_alone else f"{name} ({where})"
        elif blobs and catalog and is_alone:
            files = [
                SourceFile(
                    file.name, file.holds, file.size, file.reader(blobs), pinned=file, metadata=metadata
                )
                for file, metadata in stored.StoredGraphs(catalog, blobs).files(where)
            ]
            name = where
        else:
            raise UsageError(f"{where} can be read only by itself, and with the home that stores it")
        declared = Declared(name=table.name or "", is_state=table.kind == "state")
        tables.append(_FoundTable(name, where, own_settings, files, table.version, declared))
    known = KnownFiles()
    if blobs and known_files:
        present = [(file, table.settings) for table in tables for file in table.files]
        known = KnownFiles.among(present, blobs, known_files)
    for found in tables:
        found.files[:] = in_parallel(partial(_readable, settings=found.settings, known=known), found.files)
    listed = _bind(tables)
    return _Inspected(*_with_kinds_of_ids(_apply_windows(listed), published_strings), listed)


def _readable(file: SourceFile, settings: InputSettings, known: KnownFiles) -> SourceFile:
    if file.pinned and file.pinned.extents:  # It is of a stored graph.
        return file
    if recalled := known.recall(file, settings):
        return recalled
    file = text.decompressed(file)
    return text.declared(file) if settings.csv_delimiter else file


def _read_metadata(file: SourceFile, settings: InputSettings) -> Metadata:
    return file.metadata or (
        text.read_metadata(file, settings) if file.is_text else parquet.read_metadata(file)
    )


def _bind(tables: Sequence[_FoundTable]) -> list[_BoundFile]:
    """Empty files are left out, because writers give the columns of an empty table arbitrary types."""
    shapes: dict[object, schema.Shape] = {}
    filled = []
    for table in tables:
        all_metadata = in_parallel(partial(_read_metadata, settings=table.settings), table.files)
        if not any(metadata.rows for metadata in all_metadata):
            files = f"{len(table.files)} file(s), such as {table.files[0].name}"
            raise BadInputError(f"{table.name}: no rows in any of its {files}")
        for file, metadata in zip(table.files, all_metadata, strict=True):
            if metadata.rows:
                fields = schema.fields_of(file, metadata)
                shape = schema.Shape(file.name, file.holds, fields, table.settings)
                likeness = (table, file.holds, tuple(fields.items()))
                shapes.setdefault(likeness, shape)
                filled.append((table, file, metadata, likeness))
    bindings = dict(zip(shapes, schema.bind(list(shapes.values())), strict=True))
    return [
        _BoundFile(table, file, metadata, bindings[likeness], _deleted(file, metadata))
        for table, file, metadata, likeness in filled
    ]


def _deleted(file: SourceFile, metadata: Metadata) -> dict[int, Deleted]:
    if file.deleted is None:
        return {}
    with schema.as_bad_input(file.name):
        return file.deleted.by_block([block.rows for block in metadata.blocks])


def _with_kinds_of_ids(
    files: list[_BoundFile], published_strings: Callable[[], set[str]]
) -> tuple[list[_BoundFile], list[str]]:
    """Settle, for each column of ids that are text, whether they are integers.

    Up to version 0.4, one word made a type's ids strings, and all such ids if there were types in a column.
    A home that has published them so keeps them so, since integers would be other nodes to its readers.
    """
    kinds: dict[tuple[int, InputColumn], str] = {}
    undecided = []
    with_strings = []
    for index, file in enumerate(files):
        choice = file.table.settings.csv_ids
        for ids in schema.ENDS[file.source.holds]:
            field = file.binding[ids]
            if field.is_text and choice == "auto":
                undecided.append((index, ids))
            elif field.is_text and choice == "int":
                kinds[index, ids] = "integer"
            elif field.is_text or field.kind == "string":
                kinds[index, ids] = "string"
                with_strings.append((file, ids))
    columns = in_parallel(lambda end: _text_ids(files[end[0]], end[1]), undecided)
    decided = id_kinds.decide(columns)
    if any(decided.are_integers):  # Only then is it worth reading the types of Parquet files.
        string_types = in_parallel(lambda end: _types_of(*end), with_strings)
        if (with_strings or not all(decided.are_integers)) and any(map(_has_types_in_a_column, files)):
            string_types.append(published_strings())
        elif worded := {name for column in columns for name, ids in column.by_type.items() if ids.a_word}:
            string_types.append(worded & published_strings())
        decided = id_kinds.decide(columns, set[str]().union(*string_types))
    for end, are_integers in zip(undecided, decided.are_integers, strict=True):
        kinds[end] = "integer" if are_integers else "string"
    settled = list(files)
    for (index, ids), kind in kinds.items():
        if (field := (file := settled[index]).binding[ids]).kind != kind:
            settled[index] = file._replace(binding=file.binding | {ids: field._replace(kind=kind)})
    return settled, decided.remarks


def _has_types_in_a_column(file: _BoundFile) -> bool:
    return any(file.binding[label].stored_as for label in schema.ENDS[file.source.holds].values())


def _text_ids(file: _BoundFile, ids: InputColumn) -> id_kinds.TextIds:
    field = file.binding[ids]
    if field.stored_as is None:
        constant = None if field.constant is None else field.constant.encode()
        spellings = id_kinds.Spellings.of(pa.chunked_array([[constant]], pa.large_binary()))
        by_type = dict.fromkeys(_types_of(file, ids), spellings)
    else:
        found = file.metadata.spellings[ids]
        by_type = {name: found[name if name in found else ""] for name in _types_of(file, ids)}
    return id_kinds.TextIds(file.source.name, field.name, file.table.settings, by_type)


def _types_of(file: _BoundFile, ids: InputColumn) -> set[str]:
    label = file.binding[schema.ENDS[file.source.holds][ids]]
    if label.stored_as is None:
        return set() if label.constant is None else {label.constant}
    if file.metadata.delimiter:
        return set(file.metadata.spellings[ids])
    return parquet.names_in(file.source, file.metadata, label.stored_as)


def _apply_windows(files: list[_BoundFile]) -> list[_BoundFile]:
    """A table with no times, such as a catalogue, is kept whole. But a window must apply to something."""
    windowed = [file for file in files if file.table.settings.has_window]
    if not windowed:
        return files
    if not any("time" in file.binding for file in windowed):
        table = windowed[0].table
        advice = schema.how_to_name(table.settings, "time")
        raise BadInputError(f"{table.name}: a window needs a column of times; say {advice}")
    timed = {file.table for file in windowed if "time" in file.binding}
    for file in windowed:
        if file.table in timed and file.source.holds == "edges" and "time" not in file.binding:
            raise BadInputError(
                f"{file.source.name}: it has no times, unlike the table's other files, so the window cannot "
                "apply to it. To keep it whole, give it as a table of its own"
            )
    kept = [file for file in map(_within_window, files) if file.metadata.rows]
    left = {(file.table, file.source.holds) for file in kept}
    for file in windowed:
        if (file.table, file.source.holds) not in left:
            raise BadInputError(
                f"{file.table.name}: no row is left, since all are outside the window on time"
            )
    return kept


def _spans(file: _BoundFile) -> Sequence[Span | None]:
    """Those of the blocks' times, if a window applies to the file."""
    settings = file.table.settings
    field = file.binding.get("time")
    if field is None or not settings.has_window:
        return ()
    if field.stored_as is not None:
        return file.metadata.times.get(field.stored_as) or [None] * len(file.metadata.blocks)
    with schema.as_bad_input(file.source.name, field.name):
        given = pa.chunked_array([values.repeated(field.constant, rows=1)])
        seconds = values.usable("time", given, integer_ids=False, settings=settings)
    return [Span.of(seconds)] * len(file.metadata.blocks)


def _within_window(file: _BoundFile) -> _BoundFile:
    """Drop the blocks that are known to be outside the window."""
    if not (spans := _spans(file)):
        return file
    window = Window.of(file.table.settings)
    wanted = {at for at, span in enumerate(spans) if not (span and span.is_outside(window))}
    blocks = tuple(block if at in wanted else NO_ROWS for at, block in enumerate(file.metadata.blocks))
    deleted = {at: rows for at, rows in file.deleted.items() if at in wanted}
    return file._replace(metadata=file.metadata.model_copy(update={"blocks": blocks}), deleted=deleted)


def _pin(
    files: Sequence[_BoundFile], put: Put | None, splits: Sequence[list[RowRange]] = ()
) -> list[InputFile]:
    """Only files of one split share a blob, so a file that goes takes no other split's copies with it."""
    places = [0, *accumulate(not file.source.pinned for file in files)]
    breaks = {places[ranges[0].file] for ranges in splits}
    copies = iter(copy_files([file.source for file in files if not file.source.pinned], put, breaks))
    return [file.source.pinned or next(copies) for file in files]


def _rows(files: Sequence[_BoundFile], holds: FileKind) -> int:
    return sum(
        file.metadata.rows - sum(deleted.rows for deleted in file.deleted.values())
        for file in files
        if file.source.holds == holds
    )


def _divide(files: Sequence[_BoundFile]) -> list[list[RowRange]]:
    def id_bytes(file: _BoundFile) -> float:
        if file.metadata.delimiter:
            return file.source.size / file.metadata.rows
        columns = (file.binding[ids].stored_as for ids in schema.ENDS[file.source.holds])
        return sum(file.metadata.widths.get(column or "", 0) for column in columns)

    return divide([FileOutline(f.table.name, f.source.name, f.metadata.blocks, id_bytes(f)) for f in files])


def _rows_outside_window(
    blobs: Blobs, files: Sequence[_BoundFile], divided: list[list[RowRange]], splits: Sequence[Split]
) -> int:
    """The run's layout follows from its number of edges, so it must not count those that are left out."""

    def may_be_cut(rows: RowRange) -> bool:
        file = files[rows.file]
        window = Window.of(file.table.settings)
        spans = _spans(file)
        return bool(spans) and not all((span := spans[at]) and span.is_inside(window) for at in rows.blocks)

    windowed = [
        list(compress(split.excerpts, map(may_be_cut, ranges)))
        for split, ranges in zip(splits, divided, strict=True)
    ]
    windowed = [excerpts for excerpts in windowed if excerpts]
    if not windowed:
        return 0
    sample = windowed[:: math.ceil(len(windowed) / SAMPLED_SPLITS)]
    excerpts = [excerpt for some in sample for excerpt in some]
    sampled_rows = sum(excerpt.rows for excerpt in excerpts)
    inside = in_parallel(lambda excerpt: read_excerpt(blobs, excerpt).tally.rows, excerpts)
    outside = sum(int(excerpt.present_rows().sum()) for excerpt in excerpts) - sum(inside)
    if len(sample) < len(windowed):
        # Sorted rows may hide a window between two sampled splits, and too few partitions would not fit.
        outside = max(outside - sampled_rows // len(sample), 0)
    return outside * sum(excerpt.rows for some in windowed for excerpt in some) // sampled_rows


def _fingerprint(files: Sequence[_BoundFile], pinned: Sequence[InputFile]) -> str:
    facts: list[object] = [(file.name, file.size, file.checksum) for file in pinned]
    for table, count in Counter(file.table for file in files).items():
        facts.append([count, table.versions, table.settings.model_dump(mode="json")])
        if declared := table.declared.model_dump(exclude_defaults=True):
            facts.append(declared)
    facts += _renamed_columns(files)
    facts += sorted(
        {repr(each) for file in files if file.source.names for each in file.source.names.defaults}
    )
    return hashlib.sha256(json.dumps(facts, sort_keys=True).encode()).hexdigest()


def _renamed_columns(files: Sequence[_BoundFile]) -> list[tuple[str, str]]:
    """Iceberg renames or drops a column without a new file or a new version."""
    return sorted(
        {
            (stored_as, name or "")
            for file in files
            if file.source.names
            for stored_as, name in file.source.names.of(file.metadata).items()
            if name != stored_as
        }
    )


def _content(files: Sequence[_BoundFile], pinned: Sequence[InputFile]) -> str:
    facts = []
    for file, copy in zip(files, pinned, strict=True):
        settings = file.table.settings
        read = {
            column: (field.stored_as, field.constant, field.kind) for column, field in file.binding.items()
        }
        window = [settings.since, settings.until, settings.time_unit] if "time" in read else []
        left_out = [*map(str, window), *file.deleted.items()]
        facts.append(repr([copy.size, copy.checksum or copy.name, sorted(read.items()), *left_out]))
    return hashlib.sha256(ascii(sorted(facts)).encode()).hexdigest()


def _widest(bounds: list[datetime | None], choose: Callable[[list[int]], int]) -> int | None:
    known = [math.ceil(bound.timestamp()) for bound in bounds if bound]
    return choose(known) if known and len(known) == len(bounds) else None


def _written(files: Sequence[_BoundFile]) -> int:
    times = [int(file.source.written) for file in files]
    return max(times) if all(times) else 0


def _excerpt(file: _BoundFile, pinned: InputFile, rows: RowRange) -> Excerpt:
    metadata = file.metadata
    start, stop = span_of(rows.blocks)
    return Excerpt(
        table=file.table.name,
        declared=file.table.declared,
        settings=file.table.settings,
        file=pinned.within(start, stop, metadata.tail_bytes),
        binding=file.binding,
        blocks=rows.blocks,
        deleted={at: file.deleted[at] for at in rows.blocks if at in file.deleted},
        pages={
            column: max(page for page in pages if page.row <= rows.skip)
            for column, pages in metadata.pages.get(min(rows.blocks), {}).items()
        },
        skip=rows.skip,
        rows=rows.rows,
        tail_bytes=metadata.tail_bytes,
        delimiter=metadata.delimiter or "",
        header=tuple(metadata.columns) if metadata.delimiter else (),
    )
