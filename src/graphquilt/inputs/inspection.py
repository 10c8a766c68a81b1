"""Finding a graph's files, and learning from their footers and headers how each is to be read."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import pyarrow as pa
import xxhash

from graphquilt.errors import BadInputError, UsageError
from graphquilt.inputs import id_kinds, parquet, schema, sources, stored, text, values
from graphquilt.inputs.deletions import Deleted
from graphquilt.inputs.files import (
    NO_ROWS,
    FileKind,
    Metadata,
    SourceFile,
)
from graphquilt.inputs.known import KnownFiles
from graphquilt.inputs.spans import Span, Window
from graphquilt.inputs.splits import (
    Declared,
)
from graphquilt.inputs.table_formats import memory_file
from graphquilt.inputs.tables import AttributeTable, Graph, canonical, location, tables_of
from graphquilt.settings import InputColumn, InputSettings
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.catalog import Catalog


@dataclass(frozen=True, eq=False)
class FoundTable:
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


class BoundFile(NamedTuple):
    table: FoundTable
    source: SourceFile
    metadata: Metadata
    """A block that lies outside the window on time has no rows here."""
    binding: schema.Binding
    deleted: dict[int, Deleted]
    """By block."""


class Inspected(NamedTuple):
    files: list[BoundFile]
    """Those that have rows to read, in order."""
    remarks: list[str]
    """On their ids."""
    listed: list[BoundFile]
    """All that have rows, before any window was applied."""


def inspect(
    graph: Graph,
    settings: InputSettings,
    blobs: Blobs | None,
    catalog: Catalog | None,
    published_strings: Callable[[], set[str]] = set,
    known_files: BlobRef | None = None,
    assumed: schema.Assumed | None = None,
) -> Inspected:
    described = tables_of(graph, settings)
    is_alone = len(described) == 1
    tables = []
    for number, (table, own_settings) in enumerate(described, start=1):
        name = "the table" if is_alone else f"table {number}"
        holds: FileKind = "nodes" if table.lists_nodes else "edges"
        where = location(table)
        if not where:
            given = table.source
            file = given if isinstance(given, SourceFile) else memory_file(given, name, holds, own_settings)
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
        declared = Declared(
            name=table.name or "",
            is_state=table.kind == "state",
            is_attribute=isinstance(table, AttributeTable),
        )
        tables.append(FoundTable(name, where, own_settings, files, table.version, declared))
    known = KnownFiles()
    if blobs and known_files:
        present = [(file, table.settings) for table in tables for file in table.files]
        known = KnownFiles.among(present, blobs, known_files)
    for found in tables:
        found.files[:] = in_parallel(partial(_readable, settings=found.settings, known=known), found.files)
    listed = _bind(tables, assumed)
    return Inspected(*_with_kinds_of_ids(_apply_windows(listed), published_strings), listed)


def _readable(file: SourceFile, settings: InputSettings, known: KnownFiles) -> SourceFile:
    if file.pinned and file.pinned.extents:  # It is of a stored graph, whose times version 0.4 did not note.
        lacks_times = settings.has_window and file.metadata and not file.metadata.times
        return replace(file, metadata=None) if lacks_times else file
    if recalled := known.recall(file, settings):
        return recalled
    file = text.decompressed(file)
    return text.declared(file) if settings.csv_delimiter else file


def _read_metadata(file: SourceFile, settings: InputSettings) -> Metadata:
    return file.metadata or (
        text.read_metadata(file, settings) if file.is_text else parquet.read_metadata(file)
    )


def _bind(tables: Sequence[FoundTable], assumed: schema.Assumed | None) -> list[BoundFile]:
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
                fields = schema.fields_of(file, metadata, table.settings)
                shape = schema.Shape(
                    file.name, file.holds, fields, table.settings, table.declared.is_attribute
                )
                likeness = (table, file.holds, tuple(fields.items()))
                shapes.setdefault(likeness, shape)
                filled.append((table, file, metadata, likeness))
    bindings = dict(zip(shapes, schema.bind(list(shapes.values()), assumed), strict=True))
    return [
        BoundFile(table, file, metadata, bindings[likeness], _deleted(file, metadata))
        for table, file, metadata, likeness in filled
    ]


def _deleted(file: SourceFile, metadata: Metadata) -> dict[int, Deleted]:
    if file.deleted is None:
        return {}
    with schema.as_bad_input(file.name):
        return file.deleted.by_block([block.rows for block in metadata.blocks])


def _with_kinds_of_ids(
    files: list[BoundFile], published_strings: Callable[[], set[str]]
) -> tuple[list[BoundFile], list[str]]:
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


def _has_types_in_a_column(file: BoundFile) -> bool:
    return any(file.binding[label].stored_as for label in schema.ENDS[file.source.holds].values())


def _text_ids(file: BoundFile, ids: InputColumn) -> id_kinds.TextIds:
    field = file.binding[ids]
    if field.stored_as is None:
        constant = None if field.constant is None else field.constant.encode()
        spellings = id_kinds.Spellings.of(pa.chunked_array([[constant]], pa.large_binary()))
        by_type = dict.fromkeys(_types_of(file, ids), spellings)
    else:
        found = file.metadata.spellings[ids]
        by_type = {name: found[name if name in found else ""] for name in _types_of(file, ids)}
    return id_kinds.TextIds(file.source.name, field.name, file.table.settings, by_type)


def _types_of(file: BoundFile, ids: InputColumn) -> set[str]:
    label = file.binding[schema.ENDS[file.source.holds][ids]]
    if label.stored_as is None:
        return set() if label.constant is None else {label.constant}
    if file.metadata.delimiter:
        return set(file.metadata.spellings[ids])
    return parquet.names_in(file.source, file.metadata, label.stored_as)


def _apply_windows(files: list[BoundFile]) -> list[BoundFile]:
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


def spans_of(file: BoundFile) -> Sequence[Span | None]:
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


def _within_window(file: BoundFile) -> BoundFile:
    """Drop the blocks that are known to be outside the window."""
    if not (spans := spans_of(file)):
        return file
    window = Window.of(file.table.settings)
    wanted = {at for at, span in enumerate(spans) if not (span and span.is_outside(window))}
    blocks = tuple(block if at in wanted else NO_ROWS for at, block in enumerate(file.metadata.blocks))
    deleted = {at: rows for at, rows in file.deleted.items() if at in wanted}
    return file._replace(metadata=file.metadata.model_copy(update={"blocks": blocks}), deleted=deleted)
