"""The record of a snapshot, and how a task reads one *split*, which is its share of the input's rows."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.inputs import parquet, schema, text
from graphquilt.inputs.files import InputFile
from graphquilt.settings import Column, Frozen, Label
from graphquilt.storage.blobs import BlobRef, Blobs

T = TypeVar("T")


class Snapshot(Frozen):
    """A pinned input graph. The record stays small, because the list of files and splits is in a blob."""

    source: str
    fingerprint: str
    """A hash of the files' names, sizes and checksums, and of the settings for reading them."""
    edge_rows: int
    node_rows: int
    splits: int
    listing: BlobRef
    """This blob has a section for each split, and a last one that lists the blobs which hold the files."""
    has_times: bool = False
    """Whether any edges have a time. Those of some files may still have none."""


class TextFormat(Frozen):
    delimiter: str
    header: tuple[str, ...]
    integer_ids: bool


class Piece(Frozen):
    """Consecutive rows of one file, with all that is needed to read them."""

    file: InputFile
    binding: schema.Binding
    blocks: tuple[int, int]
    """The index of the first block, and the index after that of the last."""
    span: tuple[int, int]
    """The range of bytes that those blocks occupy."""
    skip: int
    """How many rows at the start of the first block belong to an earlier split."""
    rows: int
    tail_bytes: int
    text: TextFormat | None


class Split(Frozen):
    pieces: tuple[Piece, ...]


@dataclass(frozen=True)
class Rows:
    """Checked rows of one file. There is at least one, and nothing in them is null."""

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


def read_split(blobs: Blobs, snapshot: Snapshot, index: int) -> list[Rows]:
    """Read one split. Unusable or changed input raises a `BadInputError` that names its file and column."""
    [section] = blobs.read_sections([(snapshot.listing, index)])
    return [_read_piece(blobs, piece) for piece in Split.model_validate_json(bytes(section)).pieces]


def _read_piece(blobs: Blobs, piece: Piece) -> Rows:
    name, binding = piece.file.name, piece.binding
    decode = _text_decoder(blobs, piece, piece.text) if piece.text else _parquet_decoder(blobs, piece)

    def read(column: Column, check: Callable[[pa.ChunkedArray], T]) -> T:
        with schema.as_bad_input(name, binding.columns[column]):
            return check(decode(column))

    def labels(label: Label) -> pa.DictionaryArray:
        if label in binding.constants:
            return schema.constant_label(binding.constants[label], piece.rows)
        return read(label, schema.checked_labels)

    def end(types: Label, ids: Column) -> tuple[str, pa.DictionaryArray, pa.Array]:
        return binding.columns[ids], labels(types), read(ids, schema.checked_ids)

    if piece.file.holds == "nodes":
        return Rows(name, (end("type", "id"),), None, None, None)
    weights = read("weight", schema.checked_weights) if "weight" in binding.columns else None
    times = read("time", schema.checked_times) if "time" in binding.columns else None
    return Rows(name, (end("src_type", "src"), end("dst_type", "dst")), labels("relation"), weights, times)


def _parquet_decoder(blobs: Blobs, piece: Piece) -> Callable[[Column], pa.ChunkedArray]:
    file, names = piece.file, piece.binding.columns
    labels = [names[label] for label in schema.LABELS[file.holds] if label in names]
    with schema.as_bad_input(file.name):
        groups = parquet.open_groups(file.reader(blobs), file.size, piece.span, piece.tail_bytes, labels)
    return lambda column: parquet.read_column(
        groups, names[column], range(*piece.blocks), piece.skip, piece.rows
    )


def _text_decoder(blobs: Blobs, piece: Piece, form: TextFormat) -> Callable[[Column], pa.ChunkedArray]:
    lines = piece.file.reader(blobs)(*piece.span)
    table = text.parse(piece.file.name, lines, form.delimiter, form.header).slice(piece.skip, piece.rows)

    def decode(column: Column) -> pa.ChunkedArray:
        values = table[piece.binding.columns[column]].cast(pa.large_string())
        is_id = column in schema.IDS[piece.file.holds]
        return values.cast(pa.int64()) if is_id and form.integer_ids else values

    return decode
