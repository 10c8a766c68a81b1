"""The record of a snapshot, and how a task reads one *split*, which is its share of the input's rows."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.errors import BadInputError
from graphquilt.inputs import parquet, schema, text, values
from graphquilt.inputs.files import Block, InputFile
from graphquilt.inputs.tallies import Tally
from graphquilt.settings import Frozen, InputColumn, InputSettings
from graphquilt.storage.blobs import BlobRef, Blobs


class Snapshot(Frozen):
    """A pinned input graph. The record stays small, because the list of files and splits is in a blob."""

    source: str
    fingerprint: str
    """A hash of the files' names, sizes and checksums, and of the settings for reading them."""
    edge_rows: int
    """This counts bad rows too. With a window on time, that of a large graph is estimated from a sample."""
    node_rows: int
    splits: int
    listing: BlobRef
    """This blob has a section for each split, and a last one that lists the blobs which hold the files."""
    has_times: bool = False
    """Whether any edges have a time. Those of some files may still have none."""


class Excerpt(Frozen):
    """Consecutive rows of one file, with all that is needed to read them."""

    table: str
    settings: InputSettings
    file: InputFile
    binding: schema.Binding
    blocks: dict[int, Block]
    """By their positions in the file."""
    skip: int
    """How many rows at the start of the first block belong to an earlier split."""
    rows: int
    tail_bytes: int
    delimiter: str = ""
    header: tuple[str, ...] = ()
    """Only text has these two."""


class Split(Frozen):
    excerpts: tuple[Excerpt, ...]


@dataclass(frozen=True)
class Rows:
    """Checked rows of one file, in which nothing is null. If all were left out, there are none."""

    file: str
    ends: tuple[tuple[str, pa.DictionaryArray, pa.Array], ...]
    """Edges have two ends, the source and the target, and listed nodes have one.

    Each is (the name of the id column, the types, the ids). Ids are int64 or large_string. The types have
    int32 indices into a dictionary that holds only the names that occur.
    """
    relations: pa.DictionaryArray | None
    """This is None for listed nodes."""
    weights: NDArray[np.float32] | None
    """Weights are finite and not negative. This is None if the file has no weights."""
    times: NDArray[np.int64] | None
    """Seconds since the epoch. This is None if the file has no times."""
    tally: Tally


def read_split(blobs: Blobs, snapshot: Snapshot, index: int) -> list[Rows]:
    """Read one split. Unusable or changed input raises a `BadInputError` that names its file and column."""
    [section] = blobs.read_sections([(snapshot.listing, index)])
    return [read_excerpt(blobs, excerpt) for excerpt in Split.model_validate_json(bytes(section)).excerpts]


def read_excerpt(blobs: Blobs, excerpt: Excerpt) -> Rows:
    name = excerpt.file.name
    given = _decode(blobs, excerpt)
    usable = {}
    for column, field in excerpt.binding.items():
        with schema.as_bad_input(name, field.name):
            usable[column] = values.usable(
                column, given[column], integer_ids=field.kind == "integer", unit=excerpt.settings.time_unit
            )
    kept, tally = _choose_rows(excerpt, given, usable)
    columns = {}
    for column, field in excerpt.binding.items():
        with schema.as_bad_input(name, field.name):
            columns[column] = values.finished(usable[column] if kept.all() else usable[column].filter(kept))
    ends = schema.ENDS[excerpt.file.holds].items()
    return Rows(
        file=name,
        ends=tuple((excerpt.binding[ids].name, columns[types], columns[ids]) for ids, types in ends),
        relations=columns.get("relation"),
        weights=np.asarray(columns["weight"], np.float32) if "weight" in columns else None,
        times=np.asarray(columns["time"], np.int64) if "time" in columns else None,
        tally=tally,
    )


def _decode(blobs: Blobs, excerpt: Excerpt) -> dict[InputColumn, pa.ChunkedArray]:
    read_column = _text_decoder(blobs, excerpt) if excerpt.delimiter else _parquet_decoder(blobs, excerpt)
    given = {}
    for column, field in excerpt.binding.items():
        if field.stored_as is None:
            given[column] = pa.chunked_array([values.repeated(field.constant, excerpt.rows)])
        else:
            with schema.as_bad_input(excerpt.file.name, field.name):
                given[column] = read_column(field.stored_as)
    return given


def _parquet_decoder(blobs: Blobs, excerpt: Excerpt) -> Callable[[str], pa.ChunkedArray]:
    file = excerpt.file
    columns = [field.stored_as for field in excerpt.binding.values() if field.stored_as]
    labels = filter(None, (excerpt.binding[label].stored_as for label in schema.LABELS[file.holds]))
    with schema.as_bad_input(file.name):
        groups = parquet.open_groups(
            file.reader(blobs),
            size=file.size,
            groups=excerpt.blocks,
            tail_bytes=excerpt.tail_bytes,
            columns=columns,
            labels=labels,
        )
    return partial(parquet.read_column, groups, groups=excerpt.blocks, skip=excerpt.skip, rows=excerpt.rows)


def _text_decoder(blobs: Blobs, excerpt: Excerpt) -> Callable[[str], pa.ChunkedArray]:
    read = excerpt.file.reader(blobs)
    blocks = []
    for block in excerpt.blocks.values():
        lines = read(block.start, block.stop)
        blocks.append(
            text.parse(excerpt.file.name, lines, excerpt.delimiter, excerpt.header, excerpt.settings)
        )
    table = pa.concat_tables(blocks).slice(excerpt.skip, excerpt.rows)
    return lambda name: table[name]


def _choose_rows(
    excerpt: Excerpt, given: dict[InputColumn, pa.ChunkedArray], usable: dict[InputColumn, pa.ChunkedArray]
) -> tuple[NDArray[np.bool_], Tally]:
    """Leave out the rows outside the window, and refuse or skip the bad ones within it."""
    wanted = np.ones(excerpt.rows, bool)
    if "time" in usable and excerpt.settings.has_window:
        wanted = ~values.outside_window(usable["time"], excerpt.settings)
    rows = int(np.count_nonzero(wanted))
    kept = wanted.copy()
    example = None
    for column, field in excerpt.binding.items():
        if not usable[column].null_count:
            continue
        bad_rows = np.flatnonzero(usable[column].is_null().to_numpy() & wanted)
        if len(bad_rows) and not example:
            complaint = values.complaint(column, given[column], bad_rows, rows)
            example = f"{excerpt.file.name}: column '{field.name}': {complaint}"
        kept[bad_rows] = False
    if example and not excerpt.settings.max_bad_rows:
        raise BadInputError(f"{example}. To skip such rows, set a limit with --max-bad-rows or max_bad_rows")
    good_rows = int(np.count_nonzero(kept))
    return kept, Tally(
        table=excerpt.table,
        rows=rows,
        skipped=rows - good_rows,
        edges=good_rows if excerpt.file.holds == "edges" else 0,
        limit=excerpt.settings.max_bad_rows,
        example=example,
    )
