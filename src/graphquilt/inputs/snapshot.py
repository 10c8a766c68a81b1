"""Taking a snapshot, which pins a run's input so that it cannot change while the run reads it.

We find the files, check their columns, copy them if they are local, and divide their rows into splits.
"""

import gc
import hashlib
import json
import math
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial

from graphquilt.errors import brief
from graphquilt.inputs import copying, sources, splitting
from graphquilt.inputs.files import FileKind, InputFile, span_of
from graphquilt.inputs.inspection import BoundFile, inspect
from graphquilt.inputs.splits import Excerpt, Snapshot, Split, read_excerpt
from graphquilt.inputs.tables import Graph
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import Catalog

SAMPLED_SPLITS = 32
"""How many splits are read to learn what share of the rows a window on time keeps."""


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
    graph: Graph, blobs: Blobs, space: str, settings: InputSettings, catalog: Catalog | None = None
) -> Snapshot:
    """Any mistake that shows in a footer or a header raises `BadInputError` before anything is copied.

    The values themselves are checked later, by `read_split`.
    """
    files = inspect(graph, settings, blobs, catalog)
    pinned = copying.pin_files([file.source for file in files], partial(blobs.put_sections, space))
    splits = _splits(files, pinned)
    copies = list(dict.fromkeys(extent.blob for file in pinned for extent in file.extents))
    sections = [split.model_dump_json(exclude_defaults=True).encode() for split in splits]
    sections.append(json.dumps(copies).encode())
    return Snapshot(
        source=brief(", ".join(dict.fromkeys(file.table.origin for file in files))),
        fingerprint=_fingerprint(files, pinned),
        edge_rows=_rows(files, "edges") - _rows_outside_window(blobs, splits),
        node_rows=_rows(files, "nodes"),
        splits=len(splits),
        listing=blobs.put_sections(space, sections),
        has_times=any("time" in file.binding for file in files),
    )


def fingerprint(
    graph: Graph, settings: InputSettings, blobs: Blobs | None = None, catalog: Catalog | None = None
) -> str:
    """Return the fingerprint that a snapshot would have now. Only a stored graph needs the storage."""
    files = inspect(graph, settings, blobs, catalog)
    return _fingerprint(files, copying.pin_files([file.source for file in files], put=None))


def count_rows(
    graph: Graph, settings: InputSettings, blobs: Blobs | None = None, catalog: Catalog | None = None
) -> tuple[int, int]:
    """Count the rows of edges and the rows of listed nodes, without copying anything."""
    files = inspect(graph, settings, blobs, catalog)
    return _rows(files, "edges"), _rows(files, "nodes")


def snapshot_blobs(blobs: Blobs, snapshot: Snapshot) -> list[BlobRef]:
    """List every blob that `read_split` may need. Those of a stored graph are in that graph's spaces."""
    [section] = blobs.read_sections([(snapshot.listing, snapshot.splits)])
    return [snapshot.listing, *(BlobRef(*fields) for fields in json.loads(bytes(section)))]


def _rows(files: Sequence[BoundFile], holds: FileKind) -> int:
    return sum(file.metadata.rows for file in files if file.source.holds == holds)


def _rows_outside_window(blobs: Blobs, splits: Sequence[Split]) -> int:
    """The run's layout follows from its number of edges, so it must not count those that are left out."""
    windowed = [
        [excerpt for excerpt in split.excerpts if excerpt.settings.has_window and "time" in excerpt.binding]
        for split in splits
    ]
    windowed = [excerpts for excerpts in windowed if excerpts]
    if not windowed:
        return 0
    sample = windowed[:: math.ceil(len(windowed) / SAMPLED_SPLITS)]
    excerpts = [excerpt for some in sample for excerpt in some]
    sampled_rows = sum(excerpt.rows for excerpt in excerpts)
    inside = sources.in_threads(lambda excerpt: read_excerpt(blobs, excerpt).tally.rows, excerpts)
    outside = sampled_rows - sum(inside)
    if len(sample) < len(windowed):
        # Sorted rows may hide a window between two sampled splits, and too few partitions would not fit.
        outside = max(outside - sampled_rows // len(sample), 0)
    return outside * sum(excerpt.rows for some in windowed for excerpt in some) // sampled_rows


def _fingerprint(files: Sequence[BoundFile], pinned: Sequence[InputFile]) -> str:
    facts: list[object] = [(file.name, file.size, file.checksum) for file in pinned]
    for table, count in Counter(file.table for file in files).items():
        facts.append([count, table.versions, table.settings.model_dump(mode="json")])
    return hashlib.sha256(json.dumps(facts, sort_keys=True).encode()).hexdigest()


def _splits(files: Sequence[BoundFile], pinned: Sequence[InputFile]) -> list[Split]:
    target = splitting.split_rows(sum(file.metadata.rows for file in files))
    return [
        Split(excerpts=tuple(_excerpt(files[rows.file], pinned[rows.file], rows) for rows in ranges))
        for ranges in splitting.divide([file.metadata.blocks for file in files], target)
    ]


def _excerpt(file: BoundFile, pinned: InputFile, rows: splitting.RowRange) -> Excerpt:
    metadata = file.metadata
    blocks = {at: metadata.blocks[at] for at in range(rows.first, rows.last) if metadata.blocks[at].rows}
    return Excerpt(
        table=file.table.name,
        settings=file.table.settings,
        file=pinned.within([span_of(blocks), (pinned.size - metadata.tail_bytes, pinned.size)]),
        binding=file.binding,
        blocks=blocks,
        skip=rows.skip,
        rows=rows.rows,
        tail_bytes=metadata.tail_bytes,
        delimiter=metadata.delimiter or "",
        header=tuple(metadata.columns) if metadata.delimiter else (),
    )
