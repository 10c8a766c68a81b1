"""Finding a graph's files, and learning from their footers and headers how each is to be read."""

from collections.abc import Callable, Mapping, Sequence, Set
from dataclasses import replace
from functools import lru_cache, partial
from itertools import compress
from typing import NamedTuple

import pyarrow as pa
import xxhash

from graphquilt.errors import BadInputError, UsageError
from graphquilt.inputs import id_kinds, naming, parquet, schema, sources, stored, text, windowing
from graphquilt.inputs.conditions import columns_in
from graphquilt.inputs.deletions import Deleted
from graphquilt.inputs.files import NOTHING, ArchivedError, FileKind, Metadata, SourceFile
from graphquilt.inputs.found import BoundFile, FoundTable
from graphquilt.inputs.known import KnownFiles
from graphquilt.inputs.sieve import Memory, Sieve
from graphquilt.inputs.splits import Declared, Origin, Snapshot
from graphquilt.inputs.spool import Spool
from graphquilt.inputs.table_formats import memory_file
from graphquilt.inputs.tables import AttributeTable, Graph, canonical, location, tables_of
from graphquilt.settings import InputColumn, InputSettings
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.catalog import Catalog
from graphquilt.storage.grouping import grouped


class Inspected(NamedTuple):
    files: list[BoundFile]
    """Those that have rows to read, in order."""
    remarks: list[str]
    """On their ids."""
    listed: list[BoundFile]
    """All that have rows, before any window was applied. Only their times are bound."""
    kept_strings: set[str]
    """As in `Snapshot`."""


class _Listing(NamedTuple):
    table: FoundTable
    """It lacks the files that were `passed_over`, since its `folders` place them outside the window."""
    folders: windowing.FolderTimes
    passed_over: list[SourceFile]
    all_files: Callable[[], list[SourceFile]]
    has_listed: Callable[[str], bool]

    def of_only(self, names: Set[tuple[str, str]]) -> "_Listing":
        table = self.table
        files = [file for file in table.files + self.passed_over if (table.name, file.name) in names]
        if not files:
            raise BadInputError(f"{table.name}: all the files that it had are gone")
        return self._replace(table=replace(table, files=sorted(files, key=lambda f: f.name)), passed_over=[])


def inspect(
    graph: Graph,
    settings: InputSettings,
    blobs: Blobs | None,
    catalog: Catalog | None,
    published_strings: Callable[[], set[str]] = set,
    known_files: BlobRef | None = None,
    assumed: schema.Assumed | None = None,
    *,
    earlier: Snapshot | None = None,
    only: Set[tuple[str, str]] | None = None,
    keeps_undated: bool = False,
) -> Inspected:
    """A run's `earlier` snapshot settles all that the input leaves open, so that its tasks' results hold.

    `only` has the names of the tables and of the files that are wanted, if not all are.
    """
    listings = list_tables(graph, settings, blobs, catalog, earlier.origins if earlier else ())
    if only is not None:
        listings = [each.of_only(only) for each in listings]
    known = KnownFiles()
    if blobs and known_files:
        present = ((file, table.settings) for table, _, rest, *_ in listings for file in table.files + rest)
        known = KnownFiles.among(present, blobs, known_files)
    listed = _open_tables(listings, known)
    del known
    if earlier and earlier.kept_strings is not None:
        published_strings = partial(set, earlier.kept_strings)
    elif earlier:  # Its version surveyed no times, and so kept all such files.
        listed = list(map(windowing.unsurveyed, listed))
    _refuse_flawed_writes(listed)
    kept = windowing.apply_windows(listed, keeps_undated=keeps_undated)
    files, remarks, kept_strings = with_kinds_of_ids(bound(kept, assumed), published_strings)
    return Inspected(files, remarks, listed, kept_strings)


def _refuse_flawed_writes(files: Sequence[BoundFile]) -> None:
    for parts in grouped(
        ((file.table, file.source.flaw), file) for file in files if file.source.flaw
    ).values():
        whole = [file for file in files if file.table == parts[0].table and not file.source.flaw]
        if not windowing.is_write_outside(parts, whole):
            raise BadInputError(parts[0].source.flaw)


def has_times(graph: Graph, settings: InputSettings, blobs: Blobs, catalog: Catalog) -> bool:
    files = _open_tables(list_tables(graph, settings, blobs, catalog, origins=()), KnownFiles())
    return any("time" in file.binding for file in files)


def list_tables(
    graph: Graph,
    settings: InputSettings,
    blobs: Blobs | None,
    catalog: Catalog | None,
    origins: Sequence[Origin] = (),
    enters: Callable[[str], bool] | None = None,
    memory: Memory | None = None,
    *,
    forgives: bool = False,
) -> list[_Listing]:
    """The last three are for each table's `Sieve`."""
    described = tables_of(graph, settings)
    is_alone = len(described) == 1
    if not memory and len({canonical(location(table) or "") for table, _ in described}) < len(described):
        memory = Memory()  # The listing of a large lake is kept only if another table needs it.
    listings = []
    for index, (table, own_settings) in enumerate(described):
        columns_in(own_settings.where)  # A mistake in it is told before any file is listed.
        name = "the table" if is_alone else f"table {index + 1}"
        holds: FileKind = "nodes" if table.lists_nodes else "edges"
        where = location(table)
        folders = windowing.FolderTimes(own_settings)
        sieve = Sieve(folders.may_be_inside, enters, memory, forgives=forgives)
        all_files: Callable[[], list[SourceFile]]
        if not where:
            given = table.source
            file = given if isinstance(given, SourceFile) else memory_file(given, name, holds, own_settings)
            files = [replace(file, holds=holds)]
            all_files = files.copy
            where = f"memory:{xxhash.xxh3_64_hexdigest(file.read(0, file.size))}"
        elif not stored.is_stored(where):
            origin = origins[index] if len(origins) == len(described) else None
            spelled = origin.location if origin else where
            alias = spelled if origin and origin.place == canonical(where) else None
            all_files = partial(sources.list_files, where, holds, table.version, Sieve(memory=memory), alias)
            files = sources.list_files(where, holds, table.version, sieve, alias)
            name = spelled if is_alone else f"{name} ({spelled})"
        elif blobs and catalog and is_alone:
            all_files = [
                SourceFile(
                    file.name, file.holds, file.size, file.reader(blobs), file, metadata, dropped=file.dropped
                )
                for file, metadata in stored.StoredGraphs(catalog, blobs).files(where)
            ].copy
            files = []
            for file in all_files():
                (files if file.holds == "nodes" or sieve.matters(file.name) else sieve.passed_over).append(
                    file
                )
            name = where
        else:
            raise UsageError(f"{where} can be read only by itself, and with the home that stores it")
        declared = Declared(
            name=table.name or "",
            is_state=table.kind == "state",
            is_attribute=isinstance(table, AttributeTable),
            feed=table.feed or "",
            keep=table.kept_seconds,
            is_closed=table.closed,
        )
        found = FoundTable(name, where, own_settings, files, table.version, declared, table.lists_nodes)
        listings.append(_Listing(found, folders, sieve.passed_over, all_files, sieve.has_listed))
    return listings


def _open_tables(listings: Sequence[_Listing], known: KnownFiles) -> list[BoundFile]:
    """The files that were passed over are judged after all, unless every file bears out its folder."""
    spool = Spool()
    files = []
    for table, folders, passed_over, all_files, _ in listings:
        open_file = partial(opened_file, table=table, known=known, spool=spool)
        found = table.files
        opened = list(filter(None, in_parallel(open_file, found)))
        edges = [file for file in opened if file.source.holds == "edges"]
        if passed_over:
            are_believed = bool(edges) and all(map(folders.hold_for, edges))
            is_timed = partial(_has_column, column=folders.column, settings=table.settings, known=known)
            outside = _all_outside(passed_over, is_timed, open_file) if are_believed else None
            if outside is None:
                found = all_files()
                opened = list(filter(None, in_parallel(open_file, found)))
            else:  # These are kept for the cache's sake.
                opened = sorted(opened + outside, key=lambda file: file.source.name) if outside else opened
        if any(file.source.holds == "edges" and "time" not in file.binding for file in opened):
            names = {file.source.name for file in opened}
            in_parallel(partial(open_file, is_dated=False), [f for f in found if f.name not in names])
        judged_by_rows = {file.source.flaw for file in opened}
        naming.refuse_flawed(file for file in found if file.flaw not in judged_by_rows)
        if not opened:
            such = f" in any of its {len(found)} file(s), such as {found[0].name}"
            raise BadInputError(f"{table.name}: no rows{'' if found[0].name == table.name else such}")
        files += opened
    return files


def _all_outside(
    files: list[SourceFile],
    is_timed: Callable[[SourceFile], bool],
    open_file: Callable[[SourceFile], BoundFile | None],
) -> list[BoundFile] | None:
    """Those that have times of their own, or None if any of those may be inside the window."""
    timed = list(compress(files, in_parallel(is_timed, files)))
    try:
        opened = list(filter(None, in_parallel(open_file, timed)))
    except BadInputError:
        return None
    return opened if all(map(windowing.is_outside, opened)) else None


def _has_column(file: SourceFile, column: str, settings: InputSettings, known: KnownFiles) -> bool:
    """A file has none while it is still being written, or once it has expired or gone to an archive."""
    if metadata := (known.recall(file, settings) or file).metadata:
        return column in metadata.columns
    try:
        if file.is_text or (settings.csv_delimiter and text.is_unnamed_text(file)):
            return text.may_have_column(file, column) and bool(_readable(file, settings, known, Spool()))
        return column in parquet.read_metadata(file).columns
    except BadInputError as error:
        if isinstance(error.__cause__, PermissionError):
            raise
    return False


def opened_file(
    file: SourceFile, table: FoundTable, known: KnownFiles, spool: Spool, *, is_dated: bool = True
) -> BoundFile | None:
    """An empty file is left out, because writers give the columns of an empty table arbitrary types.

    So is an old one in an archive, unless its table has no times, and so is kept whole.
    """
    try:
        file = _readable(file, table.settings, known, spool)
        metadata = file.metadata or (
            text.read_metadata(file, table.settings.model_copy(update={"where": table.condition_on(file)}))
            if file.is_text
            else parquet.read_metadata(file)
        )
    except ArchivedError:
        if is_dated and file.holds == "edges" and windowing.is_named_long_before(file.name, table.settings):
            return None
        raise
    if not metadata.rows:
        return None
    source = replace(file, metadata=None) if file.metadata else file
    opened = BoundFile(table, source, metadata.packed(), {}, _deleted(file, metadata))
    return windowing.surveyed(opened._replace(binding=_shared(*schema.bind_time(_shape(opened)).items())))


@lru_cache
def _shared(*fields: tuple[InputColumn, schema.Field]) -> schema.Binding:
    return dict(fields)


def _readable(file: SourceFile, settings: InputSettings, known: KnownFiles, spool: Spool) -> SourceFile:
    if file.pinned and file.pinned.extents:  # It is of a stored graph, whose times version 0.4 did not note.
        lacks_times = settings.has_window and file.metadata and not file.metadata.times
        kinds = file.metadata.columns.values() if file.metadata else ()
        is_of_0_2 = any(kind.startswith(("timestamp[", "date")) for kind in kinds)  # It had no use for times.
        return replace(file, metadata=None) if lacks_times or is_of_0_2 else file
    if recalled := known.recall(file, settings):
        return recalled
    file = text.decompressed(file, spool)
    return text.declared(file, spool) if settings.csv_delimiter else file


def _shape(file: BoundFile) -> schema.Shape:
    table, source = file.table, file.source
    fields = schema.fields_of(source, file.metadata, table.settings)
    return schema.Shape(source.name, source.holds, fields, table.settings, table.declared.is_attribute)


def bound(files: Sequence[BoundFile], assumed: schema.Assumed | None) -> list[BoundFile]:
    shapes: dict[object, tuple[int, schema.Shape]] = {}
    places = []
    for file in files:
        shape = _shape(file)
        likeness = file.table, shape.holds, tuple(shape.fields.items())
        places.append(shapes.setdefault(likeness, (len(shapes), shape))[0])
    bindings = schema.bind([shape for _, shape in shapes.values()], assumed)
    return [file._replace(binding=bindings[place]) for file, place in zip(files, places, strict=True)]


def _deleted(file: SourceFile, metadata: Metadata) -> Mapping[int, Deleted]:
    if file.deleted is None:
        return NOTHING
    with schema.as_bad_input(file.name):
        return file.deleted.by_block([block.rows for block in metadata.blocks])


def with_kinds_of_ids(
    files: list[BoundFile], published_strings: Callable[[], set[str]]
) -> tuple[list[BoundFile], list[str], set[str]]:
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
                if field.kind != "string":
                    kinds[index, ids] = "string"
                with_strings.append((file, ids))
    columns = in_parallel(lambda end: _text_ids(files[end[0]], end[1]), undecided)
    decided = id_kinds.decide(columns)
    kept_strings: set[str] = set()
    if any(decided.are_integers):  # Only then is it worth reading the types of Parquet files.
        string_types = in_parallel(lambda end: _types_of(*end), with_strings)
        if (with_strings or not all(decided.are_integers)) and any(map(_has_types_in_a_column, files)):
            kept_strings = published_strings()
        elif worded := {name for column in columns for name, ids in column.by_type.items() if ids.a_word}:
            kept_strings = worded & published_strings()
        integer_types = {
            name for column in compress(columns, decided.are_integers) for name in column.by_type
        }
        kept_strings = kept_strings & integer_types
        decided = id_kinds.decide(columns, kept_strings.union(*string_types))
    for end, are_integers in zip(undecided, decided.are_integers, strict=True):
        kinds[end] = "integer" if are_integers else "string"
    settled = list(files)
    for (index, ids), kind in kinds.items():
        if (field := (file := settled[index]).binding[ids]).kind != kind:
            settled[index] = file._replace(
                binding=_shared(*(file.binding | {ids: field._replace(kind=kind)}).items())
            )
    return settled, decided.remarks, kept_strings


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
