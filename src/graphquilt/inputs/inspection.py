"""Learning what a graph's tables hold, from their listings, footers and headers, without copying anything."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import pyarrow as pa
import xxhash

from graphquilt.errors import BadInputError, UsageError
from graphquilt.inputs import in_memory, parquet, schema, sources, stored, text, values
from graphquilt.inputs.files import NO_ROWS, FileKind, Metadata, SourceFile, is_text
from graphquilt.inputs.tables import Graph, Table, location, tables_of
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.catalog import Catalog


@dataclass(frozen=True, eq=False)
class FoundTable:
    name: str
    """What messages call it. No two tables of a graph have the same name."""
    origin: str
    """Its place and any version, by which a later run knows that it was given the same table."""
    versions: list[int]
    settings: InputSettings
    files: list[SourceFile]


class BoundFile(NamedTuple):
    table: FoundTable
    source: SourceFile
    metadata: Metadata
    """A block that lies outside the window on time has no rows here."""
    binding: schema.Binding


def inspect(
    graph: Graph, settings: InputSettings, blobs: Blobs | None, catalog: Catalog | None
) -> list[BoundFile]:
    """List the files that have rows to read, in the order in which they are read."""
    described = tables_of(graph, settings)
    tables = []
    for number, (table, own_settings) in enumerate(described, start=1):
        name = f"table {number}" if len(described) > 1 else "the table"
        place = location(table)
        if place and stored.is_stored(place):
            if blobs is None or catalog is None or len(described) > 1:
                raise UsageError(f"{place} can be read only by itself, and with the home that stores it")
            tables.append(_stored(place, own_settings, blobs, catalog))
        else:
            tables.append(_find(table, name, own_settings))
    files = _bind(tables)
    return _apply_windows(files) if any(table.settings.has_window for table in tables) else files


def _stored(url: str, settings: InputSettings, blobs: Blobs, catalog: Catalog) -> FoundTable:
    files = [
        SourceFile(file.name, file.holds, file.size, file.reader(blobs), pinned=file, metadata=metadata)
        for file, metadata in stored.StoredGraphs(catalog, blobs).files(url)
    ]
    return FoundTable(name=url, origin=url, versions=[], settings=settings, files=files)


def _find(table: Table, name: str, settings: InputSettings) -> FoundTable:
    holds: FileKind = "nodes" if table.lists_nodes else "edges"
    if place := location(table):
        files, versions = sources.find_files(place, holds, table.version)
        origin = place + "".join(f" at version {version}" for version in versions)
        name = place if name == "the table" else f"{name} ({place})"
        return FoundTable(name=name, origin=origin, versions=versions, settings=settings, files=files)
    file = in_memory.as_file(table.source, name, holds, settings)
    origin = f"memory:{xxhash.xxh3_64_hexdigest(file.read(0, file.size))}"
    return FoundTable(name=name, origin=origin, versions=[], settings=settings, files=[file])


def _read_metadata(file: SourceFile, settings: InputSettings) -> Metadata:
    if is_text(file.name):
        return text.read_metadata(file, settings)
    return file.metadata or parquet.read_metadata(file)


def _bind(tables: Sequence[FoundTable]) -> list[BoundFile]:
    """Empty files are left out, because writers give the columns of an empty table arbitrary types."""
    shapes: dict[object, schema.Shape] = {}
    filled = []
    for table in tables:
        all_metadata = sources.in_threads(partial(_read_metadata, settings=table.settings), table.files)
        if not any(metadata.rows for metadata in all_metadata):
            files = f"{len(table.files)} file(s), such as {table.files[0].name}"
            raise BadInputError(f"{table.name}: no rows in any of its {files}")
        for file, metadata in zip(table.files, all_metadata, strict=True):
            if metadata.rows:
                fields = schema.fields_of(file, metadata)
                shape = schema.Shape(file.name, file.holds, fields, metadata.positional, table.settings)
                likeness = (table, file.holds, metadata.positional, tuple(fields.values()))
                shapes.setdefault(likeness, shape)
                filled.append((table, file, metadata, likeness))
    bindings = dict(zip(shapes, schema.bind(list(shapes.values())), strict=True))
    return [
        BoundFile(table, file, metadata, bindings[likeness]) for table, file, metadata, likeness in filled
    ]


def _apply_windows(files: Sequence[BoundFile]) -> list[BoundFile]:
    """A table with no times, such as a catalogue, is kept whole. But a window must apply to something."""
    windowed = [file for file in files if file.table.settings.has_window]
    if not any("time" in file.binding for file in windowed):
        table = windowed[0].table
        advice = table.settings.advice(flag="--column time=NAME", key='time="NAME"')
        raise BadInputError(f"{table.name}: a window needs a column of times; say {advice}")
    kept = [file for file in sources.in_threads(_within_window, files) if file.metadata.rows]
    tables_left = {file.table for file in kept}
    for file in windowed:
        if file.table not in tables_left:
            raise BadInputError(
                f"{file.table.name}: no row is left, since all are outside the window on time"
            )
    return kept


def _within_window(file: BoundFile) -> BoundFile:
    """Drop the blocks that a partition's time, or a row group's statistics, show to be outside the window."""
    settings = file.table.settings
    field = file.binding.get("time")
    if field is None or not settings.has_window:
        return file
    with schema.as_bad_input(file.source.name, field.name):
        if field.stored_as is None:
            given = pa.chunked_array([values.repeated(field.constant, rows=1)])
            seconds = values.usable("time", given, integer_ids=False, unit=settings.time_unit)
            if not values.outside_window(seconds, settings).all():
                return file
            wanted = set()
        elif field.kind == "timestamp":
            wanted = parquet.groups_in_window(file.source, field.stored_as, settings)
        else:
            return file
    blocks = tuple(block if at in wanted else NO_ROWS for at, block in enumerate(file.metadata.blocks))
    return file._replace(metadata=file.metadata.model_copy(update={"blocks": blocks}))
