"""Reading all of a run, as the Arrow batches that scans and exports are made of."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import chain
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa

from graphquilt.inputs.erased import Erased
from graphquilt.kernels.columns import F32, I32, I64, U8, Mask
from graphquilt.kernels.keys import Keys
from graphquilt.published.directory import read_biases, read_shard
from graphquilt.published.format import (
    BiasFormula,
    Manifest,
    NodeType,
    Part,
    Shard,
    gather_codes,
    published_vectors,
)
from graphquilt.published.overlay import Overlay, View, read_overlay
from graphquilt.published.parts import read_part
from graphquilt.settings import DIMENSION, Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

BATCH_ROWS = 32_768
_FLOATS = pa.list_(pa.float32(), DIMENSION)


class Remainder(Frozen):
    """The nodes of a night's part that the steps up to one have not touched."""

    part: Part
    table: int
    step: BlobRef


class Stretch(Frozen):
    """The nodes that they have touched, in one of so many equal ranges of the hash."""

    step: BlobRef
    stretch: int
    stretches: int
    skipped: int = 0
    """So many of the oldest segments are left out."""

    def overlay(self, blobs: Blobs) -> Overlay:
        whole: Overlay = read_overlay(blobs, self.step)
        return whole.of(whole.segments[self.skipped :]) if self.skipped else whole


Source: TypeAlias = Part | Shard | Remainder | Stretch
"""Some nodes that fit in memory. Up to version 0.4 the vectors were in the shards."""


def sources_of(manifest: Manifest) -> list[tuple[Source, ...]]:
    """The night's, by partition or else by shard."""
    if not manifest.parts:
        return [(shard,) for shard in manifest.shards]
    parts: Sequence[Source] = manifest.parts
    if isinstance(manifest, View):
        parts = [Remainder(part=part, table=at, step=manifest.step) for at, part in enumerate(manifest.parts)]
    return [tuple(parts[first :: manifest.partition_count]) for first in range(manifest.partition_count)]


def stretches_of(manifest: Manifest, at_least: int = 1, skipped: int = 0) -> list[Stretch]:
    if not isinstance(manifest, View):
        return []
    count = max(manifest.overlay.of(manifest.overlay.segments[skipped:]).stretches(), at_least, 1)
    return [Stretch(step=manifest.step, stretch=at, stretches=count, skipped=skipped) for at in range(count)]


def all_sources(manifest: Manifest) -> list[Source]:
    return [*chain.from_iterable(sources_of(manifest)), *stretches_of(manifest)]


class Listing(NamedTuple):
    """The nodes of a source."""

    keys: Keys
    tables: I32
    rows: I32
    partitions: I32
    biases: F32
    degrees: I64
    columns: list[list[BlobRef]]
    """The tables of the vectors, and then those of any queries."""

    def codes(self, blobs: Blobs, column: int, some: I32 | I64) -> U8:
        if len(tables := self.columns[column]) == 1:
            return blobs.gather_rows([(tables[0], self.rows[some].astype(np.uint32))])
        return gather_codes(blobs, tables, self.tables[some], self.rows[some])


def list_nodes(blobs: Blobs, source: Source, formula: BiasFormula) -> Listing:
    if isinstance(source, Stretch):
        overlay = source.overlay(blobs)
        rows = overlay.read_stretch(blobs, source.stretch, source.stretches)
        columns = [overlay.tables(), overlay.tables(of_queries=True)][: 1 + overlay.has_queries]
        tables, degrees = rows.tables - np.int32(overlay.night_tables), rows.degrees.of(formula.relation)
        return Listing(rows.keys, tables, rows.rows, rows.partitions, rows.biases(formula), degrees, columns)
    holder = source.part if isinstance(source, Remainder) else source
    columns = [[table] for table in (holder.vectors, holder.queries) if table]
    if isinstance(holder, Shard):
        keys, partitions, tables, places = read_shard(blobs, holder, number=0)
        biases, counts = read_biases(blobs, holder.buckets, keys.types, formula)
        return Listing(keys, tables, places, partitions, biases, counts.of(formula.relation), columns)
    nodes = read_part(blobs, holder)
    if isinstance(source, Remainder):
        replaced = read_overlay(blobs, source.step).replaced(blobs, source.table)
        nodes = nodes.where(~np.isin(nodes.rows, replaced))
    tables, partitions = np.zeros_like(nodes.rows), np.full_like(nodes.rows, holder.partition)
    degrees = nodes.degrees.of(formula.relation)
    return Listing(nodes.keys, tables, nodes.rows, partitions, nodes.biases(formula), degrees, columns)


def schema(*, textual: bool, has_queries: bool, vector: pa.DataType = _FLOATS) -> pa.Schema:
    """The columns of a scan, which are also those of a Parquet export."""
    columns = {
        "type": pa.string(),
        "id": pa.string() if textual else pa.int64(),
        "vector": vector,
        "partition": pa.int32(),
        "bias": pa.float32(),
        "degree": pa.int64(),
    }
    if has_queries:
        columns["query"] = columns["vector"]
    return pa.schema([pa.field(name, kind, nullable=False) for name, kind in columns.items()])


def _as_floats(codes: U8) -> pa.Array:
    return pa.FixedSizeListArray.from_arrays(published_vectors(codes).reshape(-1), DIMENSION)


def are_erased(blobs: Blobs, erased: Erased, types: Mapping[int, NodeType], keys: Keys) -> Mask:
    """Which of the keys are, among those of these types."""
    found = np.zeros(len(keys), np.bool_)
    for number, kind in types.items():
        if kind.name in erased.types:
            members = np.flatnonzero(keys.types == number)
            found[members] = erased.among(kind.name, keys.take(members).ids(textual=kind.textual), blobs)
    return found


def batches(
    blobs: Blobs,
    source: Source,
    types: Mapping[int, NodeType],
    formula: BiasFormula,
    hidden: Erased,
    choose: Callable[[Blobs, Listing], Mask] | None = None,
    encode: Callable[[U8], pa.Array] = _as_floats,
) -> Iterator[tuple[NodeType, pa.RecordBatch]]:
    """Yield the source's nodes of these types, given by number, in batches that each hold one type."""
    nodes = list_nodes(blobs, source, formula)
    chosen = ~are_erased(blobs, hidden, types, nodes.keys) & (choose(blobs, nodes) if choose else True)
    for number, kind in types.items():
        members = np.flatnonzero((nodes.keys.types == number) & chosen)
        for start in range(0, len(members), BATCH_ROWS):
            some = members[start : start + BATCH_ROWS]
            vectors, *queries = (encode(nodes.codes(blobs, at, some)) for at in range(len(nodes.columns)))
            fields = schema(textual=kind.textual, has_queries=bool(queries), vector=vectors.type)
            columns = [
                pa.repeat(kind.name, len(some)),
                nodes.keys.take(some).ids(textual=kind.textual),
                vectors,
                nodes.partitions[some],
                nodes.biases[some],
                nodes.degrees[some],
                *queries,
            ]
            yield kind, pa.record_batch(columns, schema=fields)


def vectors_of(batch: pa.RecordBatch, column: str = "vector") -> F32:
    vectors: F32 = batch[column].flatten().to_numpy().reshape(-1, batch[column].type.list_size)
    return vectors
