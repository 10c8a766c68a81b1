"""Reading Parquet files. The snapshot reads each file's footer, and a task reads some of its rows."""

import json
import os
import re
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, nullcontext
from functools import cache, partial

import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt.inputs import declared_types
from graphquilt.inputs.conditions import Path, paths_in
from graphquilt.inputs.declared_types import FIELD_ID
from graphquilt.inputs.files import (
    NO_ROWS,
    SECTION_BYTES,
    Block,
    Metadata,
    RangeFile,
    ReadRange,
    SourceFile,
    span_of,
)
from graphquilt.inputs.pages import bounds_of_chunk, some_pages, without_first_rows
from graphquilt.inputs.schema import LABELS, Field, as_bad_input
from graphquilt.inputs.spans import Span
from graphquilt.inputs.splits import Excerpt

FOOTER_PROBE_BYTES = 1 << 16
"""Arrow reads this much of a file's end, however short the footer is."""
PREFETCH_BYTES = 1 << 27
"""Row groups up to this size are fetched in one request. Larger ones are streamed."""
HUGE_GROUP = 2_000_000
HUGE_GROUP_OF_AN_OBJECT = 16_000_000
"""With more rows, the snapshot notes where a group's pages are. For that it has to read most of them."""
TRAILER_BYTES = 8
"""The footer is followed by its length and the format's magic number."""
_MAGIC_BYTES = 64
_DAY = 86_400
_TICKS_PER_SECOND = {"milliseconds": 10**3, "microseconds": 10**6, "nanoseconds": 10**9}
_DECLARE_TEXT = "give its --csv-delimiter or csv_delimiter, or name it like a.csv or a.csv.gz"
_OTHER_FORMATS = {
    rb"PARE": "it is encrypted. Write the table without that",
    rb"ORC": "it is ORC. Write the table as Parquet",
    rb"Obj\x01": "it is Avro. Write the table as Parquet",
    rb"ARROW1": "it is in Arrow's own format. Write the table as Parquet",
    rb"PK\x03\x04": "it is a ZIP archive or a workbook. Unpack it, or save it as CSV",
    rb"\s*\[\[table]]": "it describes tables. Give it by itself, to `run`",
    rb"\s*[\[{]": "it is JSON. Write the table as Parquet or CSV, or if this is no part of it, move it away",
    rb"\x1f\x8b|BZh|\x28\xb5\x2f\xfd|\x04\x22\x4d\x18": (
        f"it is compressed as a whole. If it is text and ends in .gz, .bz2, .zst or .lz4, {_DECLARE_TEXT}"
    ),
    rb"[^\x00\x02-\x08\x0e-\x1f]+\Z": f"it is text. If it is part of the table, {_DECLARE_TEXT}",
}
"""What a file is if it begins so."""
_open_rows = partial(
    pq.ParquetFile,
    pre_buffer=False,
    page_checksum_verification=True,
    coerce_int96_timestamp_unit="us",  # As nanoseconds, Spark's times would wrap around in 2262.
)


@cache
def _parsing(_process: int) -> threading.Lock:
    """Threads that parse footers at once take three times the CPU, in passing Python's own lock around."""
    return threading.Lock()


def read_metadata(file: SourceFile) -> Metadata:
    size = file.size
    with as_bad_input(f"{file.name}: not a sound Parquet file"), _naming_other_formats(file):
        source = RangeFile(file.read, size)
        source.prefetch(max(size - FOOTER_PROBE_BYTES, 0), size)
        source.seek(max(size - TRAILER_BYTES, 0))
        is_at_hand = int.from_bytes(source.read(4), "little") + TRAILER_BYTES <= FOOTER_PROBE_BYTES
        with _parsing(os.getpid()) if is_at_hand else nullcontext():
            opened = pq.ParquetFile(source, pre_buffer=False)
            footer = opened.metadata
            schema = opened.schema_arrow
            if len(set(schema.names)) < len(schema):
                raise ValueError(f"a column's name is repeated in {', '.join(schema.names)}")
            _check_chunks(footer, size)
        blocks = tuple(_block(footer.row_group(index), size) for index in range(footer.num_row_groups))
        if sum(block.rows for block in blocks) != footer.num_rows:
            raise ValueError("its row groups do not add up to its number of rows")
        most_rows = HUGE_GROUP_OF_AN_OBJECT if file.pinned else HUGE_GROUP
        huge = {at: footer.row_group(at) for at, block in enumerate(blocks) if block.rows > most_rows}
        flat = {leaf.path: at for at, leaf in enumerate(footer.schema) if leaf.path in schema.names}
        pages = {
            index: {name: some_pages(file.read, group.column(at)) for name, at in flat.items()}
            for index, group in huge.items()
        }
    kinds = {field.name: _kind(field.type) for field in schema}
    return Metadata(
        columns=kinds,
        blocks=blocks,
        pages=pages,
        times={name: tuple(map(_span, some)) for name, some in _chunks(footer, kinds, "timestamp").items()},
        widths={
            name: sum(map(_decoded_bytes, some)) / max(footer.num_rows, 1)
            for name, some in _chunks(footer, kinds, "string").items()
        },
        field_ids={f.name: int(f.metadata[FIELD_ID]) for f in schema if FIELD_ID in (f.metadata or ())},
        tail_bytes=min(max(footer.serialized_size + TRAILER_BYTES, FOOTER_PROBE_BYTES), size),
    )


@contextmanager
def _naming_other_formats(file: SourceFile) -> Iterator[None]:
    try:
        yield
    except (pa.ArrowException, OSError):
        head = bytes(file.read(0, min(file.size, _MAGIC_BYTES)))
        for magic, cause in _OTHER_FORMATS.items():
            if re.match(magic, head) and not head.startswith(b"PAR1"):
                raise ValueError(cause) from None
        raise


def summarized_files(file: SourceFile) -> set[str]:
    """The files whose row groups a _metadata file describes. Another file of that name has none."""
    try:
        footer = pq.read_metadata(pa.BufferReader(file.read(0, file.size)))
        _check_chunks(footer, size=2**62)
    except (pa.ArrowException, OSError):
        return set()
    return {footer.row_group(index).column(0).file_path for index in range(footer.num_row_groups)} - {""}


def _check_chunks(footer: pq.FileMetaData, size: int) -> None:
    """Raise an error if the footer's description of any column chunk is damaged.

    Asking Arrow directly about a damaged chunk aborts the whole process, whereas reading it only raises an
    error. A buffered read examines every chunk before it fetches any, so we start one and stop it as soon
    as it tries to fetch. Arrow would keep an exception of ours for good, with all that its frames hold.
    """
    fetched = []

    def stop(start: int, _stop: int) -> memoryview:
        fetched.append(start)
        return memoryview(b"")

    try:
        file = pq.ParquetFile(RangeFile(stop, size), metadata=footer, pre_buffer=True)
        next(file.iter_batches(use_threads=False), None)
    except (pa.ArrowException, OSError):
        if not fetched:
            raise


def _block(group: pq.RowGroupMetaData, size: int) -> Block:
    if group.num_rows == 0:
        return NO_ROWS
    starts, stops = zip(*(bounds_of_chunk(group.column(at)) for at in range(group.num_columns)), strict=True)
    if group.num_rows < 0 or not 0 <= min(starts) < max(stops) <= size:
        raise ValueError("a row group lies outside the file")
    return Block(rows=group.num_rows, start=min(starts), stop=max(stops))


def _kind(type_: pa.DataType) -> str:
    if pa.types.is_dictionary(type_):
        return _kind(type_.value_type)
    if pa.types.is_integer(type_):
        return "integer"
    if pa.types.is_decimal(type_):
        return "decimal"
    if type_ in (pa.string(), pa.large_string(), pa.string_view(), pa.uuid()):
        return "string"
    if pa.types.is_timestamp(type_) or pa.types.is_date(type_):
        return "timestamp"
    return "float" if pa.types.is_floating(type_) else str(type_)


def _chunks(
    footer: pq.FileMetaData, kinds: dict[str, str], kind: str
) -> dict[str, list[pq.ColumnChunkMetaData]]:
    """Each row group's chunk of each column of this kind."""
    groups = [footer.row_group(index) for index in range(footer.num_row_groups)]
    places = {leaf.path: at for at, leaf in enumerate(footer.schema) if kinds.get(leaf.path) == kind}
    return {name: [group.column(at) for group in groups] for name, at in places.items()}


def _decoded_bytes(chunk: pq.ColumnChunkMetaData) -> int:
    """A dictionary holds each string once, so the least and the greatest must stand for them all."""
    known = chunk.statistics
    length = (len(known.min_raw) + len(known.max_raw)) // 2 if known and known.has_min_max else 0
    return int(max(chunk.total_uncompressed_size, length * chunk.num_values))


def _span(chunk: pq.ColumnChunkMetaData) -> Span | None:
    known = chunk.statistics
    if not (known and known.has_min_max and known.has_null_count) or known.null_count:
        return None
    described = json.loads(known.logical_type.to_json())
    if described["Type"] == "Date":
        return Span(known.min_raw * _DAY, known.max_raw * _DAY)
    ticks = _TICKS_PER_SECOND.get(described.get("timeUnit"))
    return Span(known.min_raw * 10**6 // ticks / 1e6, known.max_raw * 10**6 // ticks / 1e6) if ticks else None


def names_in(file: SourceFile, metadata: Metadata, column: str) -> set[str]:
    """The distinct values of a column of labels. A row group is read only if its statistics allow several."""
    names = set()
    with as_bad_input(file.name, column):
        opened = pq.ParquetFile(RangeFile(file.read, file.size), pre_buffer=False)
        position = [leaf.path for leaf in opened.schema].index(column)
        for group in (index for index, block in enumerate(metadata.blocks) if block.rows):
            known = opened.metadata.row_group(group).column(position).statistics
            if known and known.has_min_max and known.min == known.max:
                names.add(known.min)
                continue
            for batch in opened.iter_batches(row_groups=[group], columns=[column], use_threads=False):
                names.update(batch.column(0).unique().to_pylist())
    return names - {None}


def open_rows(file: SourceFile) -> pq.ParquetFile:
    return _open_rows(RangeFile(file.read, file.size), buffer_size=1 << 20)


def times_in(
    file: SourceFile, column: str, groups: Iterable[int], as_seconds: Callable[[pa.Array], pa.ChunkedArray]
) -> Iterator[pa.ChunkedArray]:
    """Times of these row groups, among which are their earliest, their latest and all their nulls."""
    opened = open_rows(file)
    position = [leaf.path for leaf in opened.schema].index(column)
    kind = opened.schema_arrow.field(column).type
    for group in groups:
        known = opened.metadata.row_group(group).column(position).statistics
        is_told = pa.types.is_integer(kind) and known and known.has_min_max and known.null_count == 0
        if is_told and not (ends := as_seconds(pa.array([known.min, known.max], kind))).null_count:
            yield ends
            continue
        for batch in opened.iter_batches(row_groups=[group], columns=[column], use_threads=False):
            yield as_seconds(batch.column(0))


def parts_tested(
    stored: pa.Schema, field: Field, condition: str | None, declared: Mapping[str, pa.Field]
) -> list[Path]:
    """Each field of a struct is a column of its own, and only those that a condition names are read."""
    own = stored.field(field.stored_as)
    wanted = declared.get(field.name) or declared_types.narrowed(own, paths_in(condition))
    return list(declared_types.parts_to_read(own, wanted))


def column_reader(read: ReadRange, excerpt: Excerpt) -> Callable[[Field], pa.ChunkedArray]:
    size = excerpt.file.size
    source = RangeFile(read, size)
    source.prefetch(size - excerpt.tail_bytes, size)
    labels = (excerpt.binding[label].stored_as for label in LABELS[excerpt.file.holds])
    with as_bad_input(excerpt.file.name):
        footer = pq.ParquetFile(source, pre_buffer=False).metadata
        unfit = _not_for_dictionaries(footer, excerpt.blocks)
        open_file = partial(
            _open_rows,
            metadata=footer,
            read_dictionary=[label for label in labels if label and label not in unfit],
            buffer_size=1 << 22,
        )
        file = open_file(source)
    # A request for each column of each group costs less than fetching a wide table's other columns.
    start, stop = span_of(excerpt.blocks)
    columns = sum(field.stored_as is not None for field in {*excerpt.binding.values(), *excerpt.tested})
    requests = len(excerpt.blocks) * columns
    is_wide = len(file.schema) > 2 * columns and stop - start > requests * SECTION_BYTES
    is_sliced = excerpt.rows < sum(block.rows for block in excerpt.blocks.values())
    if stop - start <= PREFETCH_BYTES and not (is_wide or is_sliced):
        source.prefetch(start, stop)

    def read_column(field: Field) -> pa.ChunkedArray:
        column, (first, *others) = field.stored_as or "", excerpt.blocks
        if not excerpt.skip or pa.types.is_nested(file.schema_arrow.field(column).type):
            declared = declared_types.unpacked(excerpt.types)
            parts = parts_tested(file.schema_arrow, field, excerpt.settings.where, declared)
            if not parts:
                return pa.chunked_array([pa.nulls(excerpt.rows)])
            some = _first_rows(
                file, [first, *others], list(map(".".join, parts)), excerpt.skip + excerpt.rows
            )
            return pa.chunked_array(some)[excerpt.skip :]
        chunk = footer.row_group(first).column([leaf.path for leaf in footer.schema].index(column))
        shortened = without_first_rows(read, chunk, most=excerpt.skip, near=excerpt.pages.get(column))
        skip = excerpt.skip - shortened.rows
        rows = min(excerpt.rows, excerpt.blocks[first].rows - excerpt.skip)
        some = _first_rows(open_file(RangeFile(shortened.read, size)), [first], [column], skip + rows)
        rest = _first_rows(file, others, [column], excerpt.rows - rows) if others else []
        return pa.chunked_array(some + rest)[skip:]

    return read_column


def _not_for_dictionaries(footer: pq.FileMetaData, groups: Iterable[int]) -> set[str]:
    """Arrow cannot decode Parquet's newer encodings of strings straight into a dictionary."""
    chunks = (footer.row_group(group).column(at) for group in groups for at in range(footer.num_columns))
    return {chunk.path_in_schema for chunk in chunks if any("DELTA" in each for each in chunk.encodings)}


def _first_rows(file: pq.ParquetFile, groups: list[int], parts: list[str], rows: int) -> list[pa.Array]:
    chunks = []
    found = 0
    for batch in file.iter_batches(rows, groups, parts, use_threads=False):
        chunks.append(batch.column(0)[: rows - found])
        found += len(batch)
        if found >= rows:
            return chunks
    raise ValueError(f"it ends after {found} rows, where the footer promises {rows}")
