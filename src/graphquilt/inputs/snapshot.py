"""Taking a snapshot, which pins a run's input so that it cannot change while the run reads it.

We find the files, check their columns, copy them if they are local, and divide their rows into splits.
"""

import gc
import hashlib
import json
import math
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from contextlib import contextmanager
from datetime import datetime
from functools import cache, partial
from itertools import accumulate, chain, pairwise, starmap
from typing import Any

from graphquilt.errors import BadInputError, brief
from graphquilt.inputs import schema
from graphquilt.inputs.blanking import blanked
from graphquilt.inputs.declared_types import packed
from graphquilt.inputs.erased import Erased, Pinned
from graphquilt.inputs.erased_folders import named_for, unnamed_until
from graphquilt.inputs.files import (
    FileKind,
    InputFile,
    Put,
    copy_files,
    span_of,
)
from graphquilt.inputs.found import BoundFile
from graphquilt.inputs.inspection import inspect
from graphquilt.inputs.known import KnownFile, write_known
from graphquilt.inputs.roster import places_among, roster_of
from graphquilt.inputs.rows import CheckedRows, checked_rows, read_excerpt
from graphquilt.inputs.spans import Window
from graphquilt.inputs.splits import (
    IDENTITIES,
    Excerpt,
    FileOutline,
    Origin,
    RowRange,
    Snapshot,
    Split,
    divide,
)
from graphquilt.inputs.spool import Spool
from graphquilt.inputs.tables import Graph, canonical, conditions_of
from graphquilt.inputs.unread import without_unread
from graphquilt.inputs.windowing import spans_of
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.catalog import Catalog

SAMPLED_SPLITS = 32
"""How many splits are read to learn what share of the rows a window or a condition keeps."""
SAMPLED_FILES = 64
_LONGEST_ORIGINS = 1 << 16
_FILES_COPIED_AT_ONCE = 16_000


@contextmanager
def _collecting_only_young_garbage() -> Iterator[None]:
    """Many files make millions of lasting objects, and scanning those would double the time."""
    young, middle, old = gc.get_threshold()
    gc.set_threshold(young, middle, 1 << 30)
    try:
        yield
    finally:
        gc.set_threshold(young, middle, old)


@_collecting_only_young_garbage()
def take_snapshot(
    graph: Graph,
    blobs: Blobs,
    space: str,
    settings: InputSettings,
    catalog: Catalog | None = None,
    published_strings: Callable[[], set[str]] = set,
    known_files: BlobRef | None = None,
    assumed: schema.Assumed | None = None,
    earlier: Snapshot | None = None,
    only: Set[tuple[str, str]] | None = None,
    erased: Erased | None = None,
    erased_before: str = "",
    *,
    keeps_undated: bool = False,
) -> Snapshot:
    """Any mistake that shows in a footer or a header raises `BadInputError` before anything is copied.

    The values themselves are checked later, by `read_split`. `published_strings` lists the types whose ids
    the home's readers know as strings. The `known_files` of an earlier snapshot are not read or copied again.
    To take a run's snapshot again, give the `earlier` one, and `only` its files if others have come.
    """
    given, remarks, listed, kept_strings = inspect(
        graph,
        settings,
        blobs,
        catalog,
        published_strings,
        known_files,
        assumed,
        earlier=earlier,
        only=only,
        keeps_undated=keeps_undated,
    )
    erased = erased or Erased()
    settled = erased.until(earlier.folders_erased if earlier else erased_before)
    given, listed, still_named = _without_erased_folders(given, listed, settled, blobs)
    unnamed = unnamed_until(still_named, settled, blobs)
    if unnamed is None and named_for((file[:2] for file in listed), erased.since(settled.digest), blobs):
        unnamed = settled.digest
    files = list(map(partial(blanked, spool=Spool()), given))
    divided = _divide(files)
    pinned = _pin(files, partial(blobs.put_sections, space), divided)
    originals = [
        pin if file is original else _pin([original], put=None)[0]
        for file, original, pin in zip(files, given, pinned, strict=True)
    ]
    of_tables = Counter(files[ranges[0].file].table.name for ranges in divided)

    dropped = None
    if erased:
        dropped = Pinned(
            erased.digest, erased_before, blobs.put_sections(space, [erased.model_dump_json().encode()])
        )

    def excerpt(rows: RowRange) -> Excerpt:
        return _excerpt(files[rows.file], pinned[rows.file], rows, dropped)

    sections, identities = [], []
    for ranges in divided:  # One at a time, since a split takes ten times the room of its section.
        of_its_table = of_tables[files[ranges[0].file].table.name]
        split = Split(excerpts=tuple(map(excerpt, ranges)), of_its_table=of_its_table)
        sections.append(zlib.compress(split.model_dump_json(exclude_defaults=True).encode(), level=1))
        identities.append(split.identity)
    copies = list(dict.fromkeys(extent.blob for file in pinned for extent in file.extents))
    copies += [dropped.blob] if dropped else []
    known = (
        KnownFile.of(file, None if place is None else originals[place])
        for file, place in zip(listed, places_among(files, listed), strict=True)
        if file.source.stamp
    )
    if erased:  # A copy has the rows that are left out, and the metadata of text quotes some ids.
        known = (each for each in known if not (each.copy or each.metadata.delimiter))
    tables = dict.fromkeys(file.table for file in files)
    origins = tuple(Origin(table.location, canonical(table.location), table.versions) for table in tables)
    timed = [file.table.settings for file in files if "time" in file.binding]
    with_listing = partial(
        Snapshot,
        source=brief(", ".join(table.origin for table in tables)),
        place=brief(", ".join(table.place for table in tables)),
        asked=brief(", ".join(table.asked for table in tables)),
        fingerprint=_fingerprint(files, originals, earlier),
        fingerprint_in_0_2=_fingerprint_in_0_2(files, originals),
        content=_content(files, originals),
        edge_rows=_rows(files, "edges") - _rows_left_out(blobs, files, divided, excerpt, keeps_undated),
        node_rows=_rows(files, "nodes"),
        splits=len(divided),
        known_files=write_known(blobs, space, known, roster_of(listed, files, divided)),
        written=_written(files),
        remarks=tuple(each.partition(": ")[0] if erased else each for each in remarks),  # The rest has ids.
        origins=origins if _fit_in_a_record(origins) else (),
        kept_strings=tuple(sorted(kept_strings)),
        has_times=bool(timed),
        since=_widest([settings.since for settings in timed], min),
        until=_widest([settings.until for settings in timed], max),
        where=conditions_of(graph, settings),
        erased=dropped.digest if dropped else "",
        erased_before=erased_before,
        erased_list=dropped.blob if dropped else None,
        folders_erased=settled.digest,
        unnamed_until=unnamed,
    )
    by_file: list[list[Any]] = [given, listed, still_named, files, pinned, originals, divided]
    for each in by_file + [table.files for table in tables]:
        each.clear()  # The listing takes as much memory again.
    ends = json.dumps(copies).encode(), IDENTITIES.dump_json(identities)
    return with_listing(listing=blobs.put_sections(space, [*map(zlib.decompress, sections), *ends]))


def _without_erased_folders(
    read: list[BoundFile], listed: list[BoundFile], erased: Erased, blobs: Blobs
) -> tuple[list[BoundFile], list[BoundFile], list[BoundFile]]:
    """Less the files that are named for an erased node and give no row, so that nothing records their names.

    The newest erasures must not be among them, since the checks set those rows against the last run's.
    Third come those that went, but whose names another table keeps, as an attribute's table of nodes does.
    """
    if not (suspects := sorted(named_for((file[:2] for file in listed), erased, blobs))):
        return read, listed, []
    places, erased = list(places_among(read, listed)), erased.loaded(blobs)

    def gives_rows(at: int) -> bool:
        parts = () if (place := places[at]) is None else rows_of([read[place]], erased=erased)
        return any(len(column) for rows in parts for column in rows.columns.values())

    gone = {at for at, stays in zip(suspects, in_parallel(gives_rows, suspects), strict=True) if not stays}
    unread = {places[at] for at in gone}
    if unread.issuperset(range(len(read))):
        raise BadInputError("no row is left, since all are of erased nodes")
    kept = [file for at, file in enumerate(listed) if at not in gone]
    names = {file.source.name for file in kept}
    return (
        [file for at, file in enumerate(read) if at not in unread],
        kept,
        [listed[at] for at in gone if listed[at].source.name in names],
    )


def _fit_in_a_record(origins: Sequence[Origin]) -> bool:
    text = "".join(origin.location + origin.place for origin in origins)
    return brief(text, _LONGEST_ORIGINS) == text


def fingerprint(
    graph: Graph,
    settings: InputSettings,
    blobs: Blobs | None = None,
    catalog: Catalog | None = None,
    earlier: Snapshot | None = None,
    only: Set[tuple[str, str]] | None = None,
) -> str:
    """Return the fingerprint that a snapshot would have now. Only a stored graph needs the storage."""
    files, _, listed, _ = inspect(graph, settings, blobs, catalog, earlier=earlier, only=only)
    if earlier and earlier.folders_erased and blobs and catalog:
        erased = Erased.read(catalog, blobs).until(earlier.folders_erased)
        files, _, _ = _without_erased_folders(files, listed, erased, blobs)
    pinned = _pin(files, put=None)
    if earlier and earlier.fingerprint == _fingerprint_in_0_2(files, pinned):
        return earlier.fingerprint
    return _fingerprint(files, pinned, earlier)


def files_of(blobs: Blobs, snapshot: Snapshot) -> set[tuple[str, str]]:
    """The name of each, after that of its table."""
    sections = blobs.read_sections([(snapshot.listing, index) for index in range(snapshot.splits)])
    splits = (Split.model_validate_json(bytes(section)) for section in sections)
    return {(excerpt.table, excerpt.file.name) for split in splits for excerpt in split.excerpts}


def count_rows(
    graph: Graph, settings: InputSettings, blobs: Blobs | None = None, catalog: Catalog | None = None
) -> tuple[int, int]:
    """Count the rows of edges and the rows of listed nodes, without copying anything."""
    files = inspect(graph, settings, blobs, catalog).files
    return _rows(files, "edges"), _rows(files, "nodes")


def read_rows(
    graph: Graph,
    settings: InputSettings,
    blobs: Blobs | None = None,
    catalog: Catalog | None = None,
    assumed: schema.Assumed | None = None,
    *,
    keeps_undated: bool = False,
    published_strings: Callable[[], set[str]] = set,
    erased: Erased | None = None,
) -> Iterator[CheckedRows]:
    """Read a graph in this process, as a run would, but with no snapshot and no limit on the bad rows."""
    files = inspect(
        graph, settings, blobs, catalog, published_strings, assumed=assumed, keeps_undated=keeps_undated
    ).files
    yield from rows_of(files, keeps_undated=keeps_undated, erased=erased)


def rows_of(
    files: Sequence[BoundFile], *, keeps_undated: bool = False, erased: Erased | None = None
) -> Iterator[CheckedRows]:
    """A split's worth at a time, from where the files lie."""
    for ranges in _divide(files):
        for rows in ranges:
            source = files[rows.file].source
            unpinned = InputFile(name=source.name, holds=source.holds, size=source.size, checksum="")
            yield checked_rows(
                source.read,
                _excerpt(files[rows.file], unpinned, rows),
                keeps_undated=keeps_undated,
                erased=erased,
            )


def snapshot_blobs(blobs: Blobs, snapshot: Snapshot) -> list[BlobRef]:
    """List every blob that `read_split` may need. Those of a stored graph are in that graph's spaces."""
    [section] = blobs.read_sections([(snapshot.listing, snapshot.splits)])
    return [snapshot.listing, *(BlobRef(*fields) for fields in json.loads(bytes(section)))]


def _pin(
    files: Sequence[BoundFile], put: Put | None, splits: Sequence[list[RowRange]] = ()
) -> list[InputFile]:
    """Only files of one split share a blob, so a file that goes takes no other split's copies with it."""
    new = [file for file in files if not file.source.pinned]
    places = [0, *accumulate(not file.source.pinned for file in files)]
    breaks = {places[ranges[0].file] for ranges in splits} if put else range(len(new))
    batches = {at // _FILES_COPIED_AT_ONCE: at for at in sorted(breaks, reverse=True)}

    def copy(start: int, stop: int) -> list[InputFile]:
        own_breaks = {at - start for at in range(start, stop) if put and at in breaks}
        return copy_files(list(map(without_unread, new[start:stop])), put, own_breaks)

    copies = chain.from_iterable(starmap(copy, pairwise(sorted({0, *batches.values(), len(new)}))))
    return [file.source.pinned or next(copies) for file in files]


def _rows(files: Sequence[BoundFile], holds: FileKind) -> int:
    return sum(
        file.metadata.rows - sum(deleted.rows for deleted in file.deleted.values())
        for file in files
        if file.source.holds == holds
    )


def _divide(files: Sequence[BoundFile]) -> list[list[RowRange]]:
    def id_bytes(file: BoundFile) -> float:
        if file.metadata.delimiter:
            return file.source.size / file.metadata.rows
        columns = (file.binding[ids].stored_as for ids in schema.ENDS[file.source.holds])
        return sum(file.metadata.widths.get(column or "", 0) for column in columns)

    def outline(file: BoundFile) -> FileOutline:
        rows = tuple(block.rows for block in file.metadata.blocks)
        return FileOutline(file.table.name, file.source.name, rows, id_bytes(file))

    return divide(list(map(outline, files)))


def _rows_left_out(
    blobs: Blobs,
    files: Sequence[BoundFile],
    divided: list[list[RowRange]],
    excerpt_of: Callable[[RowRange], Excerpt],
    keeps_undated: bool,
) -> int:
    """The run's layout follows from its number of edges, so it must not count those that are left out."""

    def may_be_cut(rows: RowRange) -> bool:
        file = files[rows.file]
        if file.table.settings.where and file.source.holds == "edges":
            return True
        window = Window.of(file.table.settings)
        spans = spans_of(file)
        blocks = rows.among(file.metadata.blocks)
        return bool(spans) and not all((span := spans[at]) and span.is_inside(window) for at in blocks)

    windowed = [cut for ranges in divided if (cut := list(filter(may_be_cut, ranges)))]
    if not windowed:
        return 0
    sample = windowed[:: math.ceil(len(windowed) / SAMPLED_SPLITS)]
    excerpts = [excerpt_of(rows) for some in sample for rows in some]
    is_whole, count = len(sample) == len(windowed), len(sample)
    if len(excerpts) > SAMPLED_FILES and any(each.tested for each in excerpts):  # A condition cuts them all.
        excerpts.sort(key=lambda each: zlib.crc32(each.file.name.encode()) / each.rows)
        excerpts, is_whole, count = excerpts[:SAMPLED_FILES], False, SAMPLED_FILES
    sampled_rows = sum(excerpt.rows for excerpt in excerpts)
    inside = in_parallel(
        lambda excerpt: read_excerpt(blobs, excerpt, keeps_undated=keeps_undated).tally.rows, excerpts
    )
    outside = sum(int(excerpt.present_rows().sum()) for excerpt in excerpts) - sum(inside)
    if not is_whole:
        # Sorted rows may hide a window between two sampled splits, and too few partitions would not fit.
        outside = max(outside - sampled_rows // count, 0)
    return outside * sum(rows.rows for some in windowed for rows in some) // sampled_rows


def _fingerprint(files: Sequence[BoundFile], pinned: Sequence[InputFile], earlier: Snapshot | None) -> str:
    """A table whose commits since the `earlier` snapshot changed nothing that is read keeps its version."""
    facts: list[object] = []
    counts = Counter(file.table for file in files)
    all_versions = [table.versions for table in counts]
    if earlier and len(earlier.origins) == len(counts) and earlier.content == _content(files, pinned):
        all_versions = [origin.versions for origin in earlier.origins]
    for (table, count), versions in zip(counts.items(), all_versions, strict=True):
        facts.append([count, versions, table.settings.model_dump(mode="json")])
        if declared := table.declared.model_dump(exclude_defaults=True):
            facts.append(declared)
    facts += _renamed_columns(files)
    facts += sorted(
        {repr(each) for file in files if file.source.names for each in file.source.names.defaults}
    )
    return _hash_of_list(chain(_described(pinned), (json.dumps(each, sort_keys=True) for each in facts)))


def _described(pinned: Sequence[InputFile]) -> Iterator[str]:
    return (json.dumps((file.name, file.size, file.checksum)) for file in pinned)


def _hash_of_list(items: Iterable[str], before: str = "", after: str = "") -> str:
    """That of its text, which is never whole in memory."""
    running = hashlib.sha256(f"{before}[".encode())
    for index, item in enumerate(items):
        running.update(f"{', ' * bool(index)}{item}".encode())
    running.update(f"]{after}".encode())
    return running.hexdigest()


def _fingerprint_in_0_2(files: Sequence[BoundFile], pinned: Sequence[InputFile]) -> str:
    table, *others = {file.table for file in files}
    if others or table.versions or table.settings.has_window or table.settings.where:
        return ""
    settings = table.settings.model_dump(
        include={"columns", "defaults", "csv_ids", "csv_header", "csv_delimiter"}
    )
    return _hash_of_list(_described(pinned), f"[{json.dumps(settings, sort_keys=True)}, ", "]")


def _renamed_columns(files: Sequence[BoundFile]) -> list[tuple[str, str]]:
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


def _content(files: Sequence[BoundFile], pinned: Sequence[InputFile]) -> str:
    facts = []
    one_of_each: Callable[[str], str] = cache(lambda text: text)
    for file, copy in zip(files, pinned, strict=True):
        settings = file.table.settings
        read = {
            column: (field.stored_as, field.constant, field.kind) for column, field in file.binding.items()
        }
        window = [settings.since, settings.until, settings.time_unit] if "time" in read else []
        left_out = [*map(str, window), *file.deleted.items()]
        left_out += [f"{settings.where} {tested}"] if (tested := file.tested) else []
        reading = one_of_each(repr([sorted(read.items()), *left_out])[1:])
        facts.append((f"[{copy.size}, {copy.checksum or copy.name!r}, ", reading))
    facts.sort()
    return _hash_of_list(ascii("".join(each)) for each in facts)


def _widest(bounds: list[datetime | None], choose: Callable[[list[int]], int]) -> int | None:
    known = [math.ceil(bound.timestamp()) for bound in bounds if bound]
    return choose(known) if known and len(known) == len(bounds) else None


def _written(files: Sequence[BoundFile]) -> int:
    times = [int(file.source.written) for file in files]
    return max(times) if all(times) else 0


def _excerpt(file: BoundFile, pinned: InputFile, rows: RowRange, erased: Pinned | None = None) -> Excerpt:
    metadata = file.metadata
    start, stop = span_of(blocks := rows.among(metadata.blocks))
    return Excerpt(
        table=file.table.name,
        declared=file.table.declared,
        settings=file.table.settings,
        file=pinned.within(start, stop, metadata.tail_bytes),
        binding=file.binding,
        tested=file.tested,
        types=packed(file.declared) if file.declared else "",
        erased=erased,
        blocks=blocks,
        deleted={at: file.deleted[at] for at in blocks if at in file.deleted},
        pages={
            column: max(page for page in pages if page.row <= rows.skip)
            for column, pages in metadata.pages.get(min(blocks), {}).items()
        },
        skip=rows.skip,
        rows=rows.rows,
        tail_bytes=metadata.tail_bytes,
        delimiter=metadata.delimiter or "",
        header=tuple(metadata.columns) if metadata.delimiter else (),
    )
