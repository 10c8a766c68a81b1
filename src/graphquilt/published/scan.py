"""Reading all of a run, as the Arrow batches that scans and exports are made of."""

from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa

from graphquilt.kernels.columns import F32, I32, I64, U8, Mask
from graphquilt.kernels.keys import Keys
from graphquilt.published.directory import read_biases, read_shard
from graphquilt.published.format import BiasFormula, Manifest, NodeType, Part, Shard, published_vectors
from graphquilt.published.parts import read_part
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import Blobs

BATCH_ROWS = 32_768
_FLOATS = pa.list_(pa.float32(), DIMENSION)

Source: TypeAlias = Part | Shard
"""What holds a table of vectors. Up to version 0.4 that was a shard."""


def sources_of(manifest: Manifest) -> list[tuple[Source, ...]]:
    """Those of each partition, or else each shard."""
    if not manifest.parts:
        return [(shard,) for shard in manifest.shards]
    return [manifest.parts[first :: manifest.partition_count] for first in range(manifest.partition_count)]


class Listing(NamedTuple):
    """The nodes of a source."""

    keys: Keys
    rows: I32
    partitions: I32
    biases: F32
    degrees: I64


def list_nodes(blobs: Blobs, source: Source, formula: BiasFormula) -> Listing:
    if isinstance(source, Shard):
        entries = read_shard(blobs, source, number=0)
        biases, degrees = read_biases(blobs, source.buckets, entries.keys.types, formula)
        return Listing(entries.keys, entries.rows, entries.partitions, biases, degrees.of(formula.relation))
    nodes = read_part(blobs, source)
    partitions = np.full_like(nodes.rows, source.partition)
    return Listing(
        nodes.keys, nodes.rows, partitions, nodes.biases(formula), nodes.degrees.of(formula.relation)
    )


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


def batches(
    blobs: Blobs,
    source: Source,
    types: Mapping[int, NodeType],
    formula: BiasFormula,
    choose: Callable[[Blobs, Source, Listing], Mask] | None = None,
    encode: Callable[[U8], pa.Array] = _as_floats,
) -> Iterator[tuple[NodeType, pa.RecordBatch]]:
    """Yield the source's nodes of these types, given by number, in batches that each hold one type."""
    nodes = list_nodes(blobs, source, formula)
    chosen = choose(blobs, source, nodes) if choose else True
    for number, kind in types.items():
        members = np.flatnonzero((nodes.keys.types == number) & chosen)
        for start in range(0, len(members), BATCH_ROWS):
            some = members[start : start + BATCH_ROWS]
            tables = filter(None, (source.vectors, source.queries))
            rows = nodes.rows[some].astype(np.uint32)
            vectors, *queries = (encode(blobs.gather_rows([(table, rows)])) for table in tables)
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
