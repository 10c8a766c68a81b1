"""Taking a snapshot, which pins a run's input so that it cannot change while the run reads it.

We find the files, check their columns, copy them if they are local, and divide their rows into splits.
"""

import gc
import hashlib
import json
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial

from graphquilt.errors import BadInputError, UsageError
from graphquilt.inputs import parquet, schema, sources, splitting, stored, text
from graphquilt.inputs.files import InputFile, Metadata, is_text
from graphquilt.inputs.sources import SourceFile
from graphquilt.inputs.splits import Piece, Snapshot, Split, TextFormat
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import Catalog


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
    source: str, blobs: Blobs, space: str, settings: InputSettings, catalog: Catalog | None = None
) -> Snapshot:
    """`source` is a folder, a single file of edges, an s3:// URL of either, or store://NAME.

    Any mistake that shows in a footer or a header raises `BadInputError` before anything is copied.
    The values themselves are checked later, by `read_split`.
    """
    found, all_metadata, files = _inspect(source, settings, blobs, catalog)
    bindings = _bind(source, found, all_metadata, settings)
    files = files or sources.pin_files(found, partial(blobs.put_sections, space))
    splits = _splits(files, all_metadata, bindings, settings)
    copies = list(dict.fromkeys(extent.blob for file in files for extent in file.extents))
    sections = [split.model_dump_json().encode() for split in splits] + [json.dumps(copies).encode()]
    edge_rows, node_rows = _rows(found, all_metadata)
    return Snapshot(
        source=source,
        fingerprint=_fingerprint(files, settings),
        edge_rows=edge_rows,
        node_rows=node_rows,
        splits=len(splits),
        listing=blobs.put_sections(space, sections),
        has_times=any("time" in binding.columns for binding in bindings.values()),
    )


def fingerprint(
    source: str, settings: InputSettings, blobs: Blobs | None = None, catalog: Catalog | None = None
) -> str:
    """Return the fingerprint that a snapshot would have now. Only a stored graph needs the storage."""
    if stored.is_stored(source):
        return _fingerprint([file for file, _ in _stored_files(source, blobs, catalog)], settings)
    return _fingerprint(sources.pin_files(sources.find_files(source), put=None), settings)


def count_rows(
    source: str, settings: InputSettings, blobs: Blobs | None = None, catalog: Catalog | None = None
) -> tuple[int, int]:
    """Count the rows of edges and the rows of listed nodes, without copying anything."""
    found, all_metadata, _ = _inspect(source, settings, blobs, catalog)
    return _rows(found, all_metadata)


def snapshot_blobs(blobs: Blobs, snapshot: Snapshot) -> list[BlobRef]:
    """List every blob that `read_split` may need. Those of a stored graph are in that graph's spaces."""
    [section] = blobs.read_sections([(snapshot.listing, snapshot.splits)])
    return [snapshot.listing, *(BlobRef(*fields) for fields in json.loads(bytes(section)))]


def _inspect(
    source: str, settings: InputSettings, blobs: Blobs | None, catalog: Catalog | None
) -> tuple[list[SourceFile], list[Metadata], list[InputFile]]:
    """Return the graph's files, their metadata, and their pinned form.

    Only a stored graph's files are pinned already, so for any other graph the third list is empty.
    """
    if not stored.is_stored(source):
        found = sources.find_files(source)
        return found, sources.in_threads(partial(_read_metadata, settings=settings), found), []
    kept = _stored_files(source, blobs, catalog)
    assert blobs is not None
    found = [SourceFile(file.name, file.holds, file.size, file.reader(blobs)) for file, _ in kept]
    unread = [file for file, (_, metadata) in zip(found, kept, strict=True) if metadata is None]
    read = iter(sources.in_threads(partial(_read_metadata, settings=settings), unread))
    all_metadata = [metadata or next(read) for _, metadata in kept]
    return found, all_metadata, [file for file, _ in kept]


def _rows(files: Sequence[SourceFile], all_metadata: Sequence[Metadata]) -> tuple[int, int]:
    rows = {"edges": 0, "nodes": 0}
    for file, metadata in zip(files, all_metadata, strict=True):
        rows[file.holds] += metadata.rows
    return rows["edges"], rows["nodes"]


def _stored_files(source: str, blobs: Blobs | None, catalog: Catalog | None) -> list[stored.StoredFile]:
    if blobs is None or catalog is None:
        raise UsageError(f"{source} can be read only with the home that stores it")
    return stored.StoredGraphs(catalog, blobs).files(source)


def _fingerprint(files: Sequence[InputFile], settings: InputSettings) -> str:
    facts = [settings.model_dump(), [(file.name, file.size, file.checksum) for file in files]]
    return hashlib.sha256(json.dumps(facts, sort_keys=True).encode()).hexdigest()


def _read_metadata(file: SourceFile, settings: InputSettings) -> Metadata:
    if is_text(file.name):
        return text.read_metadata(file.name, file.holds, file.size, file.read, settings)
    return parquet.read_metadata(file.name, file.size, file.read)


def _bind(
    source: str, files: Sequence[SourceFile], all_metadata: Sequence[Metadata], settings: InputSettings
) -> dict[int, schema.Binding]:
    """Bind the columns of each file that has rows.

    Empty files are not checked, because writers give the columns of an empty table arbitrary types.
    """
    filled = [index for index, metadata in enumerate(all_metadata) if metadata.rows]
    if not filled:
        raise BadInputError(f"{source}: no rows in any of its {len(files)} file(s), such as {files[0].name}")
    implied = schema.implied_labels([(files[at].holds, all_metadata[at]) for at in filled], settings)
    bindings, by_shape = {}, dict[object, schema.Binding]()
    for at in filled:
        # A graph may have 100,000 files, but those in one folder with the same columns are bound alike.
        file, metadata = files[at], all_metadata[at]
        form = file.holds, metadata.delimiter, metadata.positional
        shape = file.name.rpartition("/")[0], form, *metadata.columns.items()
        if shape not in by_shape:
            by_shape[shape] = schema.bind(file.name, file.holds, metadata, settings, implied)
        bindings[at] = by_shape[shape]
    return bindings


def _splits(
    files: Sequence[InputFile],
    all_metadata: Sequence[Metadata],
    bindings: dict[int, schema.Binding],
    settings: InputSettings,
) -> list[Split]:
    all_integers = all(
        all_metadata[at].columns[binding.columns[ids]] == "integer"
        for at, binding in bindings.items()
        for ids in schema.IDS[files[at].holds]
    )
    integer_ids = all_integers if settings.csv_ids == "auto" else settings.csv_ids == "int"

    def piece(part: splitting.RowRange) -> Piece:
        file, metadata = files[part.file], all_metadata[part.file]
        blocks = [block for block in metadata.blocks[part.first : part.last] if block.rows]
        span = min(block.start for block in blocks), max(block.stop for block in blocks)
        form = None
        if metadata.delimiter:
            form = TextFormat(
                delimiter=metadata.delimiter, header=(*metadata.columns,), integer_ids=integer_ids
            )
        return Piece(
            file=file.within([span, (file.size - metadata.tail_bytes, file.size)]),
            binding=bindings[part.file],
            blocks=(part.first, part.last),
            span=span,
            skip=part.skip,
            rows=part.rows,
            tail_bytes=metadata.tail_bytes,
            text=form,
        )

    target = splitting.split_rows(sum(metadata.rows for metadata in all_metadata))
    groups = splitting.divide([metadata.blocks for metadata in all_metadata], target)
    return [Split(pieces=tuple(map(piece, ranges))) for ranges in groups]
