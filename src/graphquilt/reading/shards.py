"""The two ways to read a published run: a few nodes by key, and whole shards in batches."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from graphquilt.kernels.columns import F32, I32, I64
from graphquilt.kernels.keys import Keys
from graphquilt.method.bias import bias
from graphquilt.pipeline.published import (
    Manifest,
    NodeType,
    Shard,
    published_vectors,
    read_buckets,
    read_degrees,
    read_shard,
)
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import Blobs

BATCH_ROWS = 32_768
_BUCKETS_AT_ONCE = 4096
"""These hold about a million keys, which bounds a lookup's memory however many nodes it asks for."""


class BiasFormula(NamedTuple):
    """Says which bias a reader wants. Biases are not stored: they are computed from degrees when read."""

    temperature: float
    relation: int | None
    """A position in the manifest's list of relations, or None for all relations together."""

    def read(self, blobs: Blobs, buckets: Sequence[tuple[Shard, int]]) -> tuple[F32, I64]:
        """The bias and the degree of every node in these buckets."""
        sections = [(shard.degrees, bucket) for shard, bucket in buckets if shard.degrees]
        assert len(sections) == len(buckets), "every shard has degrees if the manifest has a temperature"
        base_bias, by_relation = read_degrees(blobs, sections)
        degrees = by_relation.of(self.relation)
        return bias(degrees, base_bias, self.temperature), degrees


class Places(NamedTuple):
    """What the buckets say about some nodes. A node that is not in the run has the row -1."""

    shards: I64
    rows: I32
    partitions: I32
    biases: F32
    """These and the degrees are zero unless `find` was given a formula."""
    degrees: I64


def find(blobs: Blobs, manifest: Manifest, keys: Keys, formula: BiasFormula | None = None) -> Places:
    """Read only the buckets that these keys hash to. That takes one round trip, or two with a formula."""
    shards, buckets = manifest.locate(keys)
    wanted, bucket_of = np.unique(shards << 32 | buckets, return_inverse=True)
    rows, partitions = np.full((2, len(keys)), -1, np.int32)
    places = Places(shards, rows, partitions, np.zeros(len(keys), np.float32), np.zeros(len(keys), np.int64))
    for start in range(0, len(wanted), _BUCKETS_AT_ONCE):
        chunk = wanted[start : start + _BUCKETS_AT_ONCE].tolist()
        some = [(manifest.shards[at >> 32], at & 0xFFFFFFFF) for at in chunk]
        entries = read_buckets(blobs, some)
        asked = np.flatnonzero(bucket_of // _BUCKETS_AT_ONCE == start // _BUCKETS_AT_ONCE)
        hits = entries.keys.find(keys.take(asked))
        asked, hits = asked[hits >= 0], hits[hits >= 0]
        places.rows[asked], places.partitions[asked] = entries.rows[hits], entries.partitions[hits]
        if formula:
            biases, degrees = formula.read(blobs, some)
            places.biases[asked], places.degrees[asked] = biases[hits], degrees[hits]
    return places


def gather(blobs: Blobs, manifest: Manifest, shards: I64, rows: I32) -> F32:
    """Read the vectors in these rows in one round trip. A row that is repeated is read only once."""
    if not len(rows):
        return np.empty((0, DIMENSION), np.float32)
    wanted, row_of = np.unique(shards << 32 | rows, return_inverse=True)
    numbers, starts = np.unique(wanted >> 32, return_index=True)
    parts = np.split(wanted.astype(np.uint32), starts[1:])
    tables = [manifest.shards[number].vectors for number in numbers]
    return published_vectors(blobs.gather_rows(list(zip(tables, parts, strict=True))))[row_of]


def schema(*, textual: bool, with_bias: bool) -> pa.Schema:
    """The columns of a scan, which are also those of a Parquet export."""
    columns = {
        "type": pa.string(),
        "id": pa.string() if textual else pa.int64(),
        "vector": pa.list_(pa.float32(), DIMENSION),
        "partition": pa.int32(),
    }
    if with_bias:
        columns |= {"bias": pa.float32(), "degree": pa.int64()}
    return pa.schema([pa.field(name, kind, nullable=False) for name, kind in columns.items()])


def batches(
    blobs: Blobs, manifest: Manifest, shard_number: int, types: Sequence[int], formula: BiasFormula | None
) -> Iterator[tuple[NodeType, pa.RecordBatch]]:
    """Yield the shard's nodes of these types, in batches that each hold one type."""
    shard = manifest.shards[shard_number]
    entries = read_shard(blobs, shard)
    buckets = [(shard, bucket) for bucket in range(shard.keys.count // 2)]
    biases_and_degrees = formula.read(blobs, buckets) if formula else ()
    for number in types:
        kind, members = manifest.types[number], np.flatnonzero(entries.keys.types == number)
        fields = schema(textual=kind.textual, with_bias=formula is not None)
        for start in range(0, len(members), BATCH_ROWS):
            rows = members[start : start + BATCH_ROWS]
            vectors = published_vectors(blobs.gather_rows([(shard.vectors, rows.astype(np.uint32))]))
            columns = [
                pa.repeat(kind.name, len(rows)),
                entries.keys.take(rows).ids(textual=kind.textual),
                pa.FixedSizeListArray.from_arrays(vectors.reshape(-1), DIMENSION),
                entries.partitions[rows],
                *(column[rows] for column in biases_and_degrees),
            ]
            yield kind, pa.record_batch(columns, schema=fields)


def vectors_of(batch: pa.RecordBatch) -> F32:
    vectors: F32 = batch["vector"].flatten().to_numpy().reshape(-1, DIMENSION)
    return vectors


def with_biases_of(batch: pa.RecordBatch, other: pa.RecordBatch) -> pa.RecordBatch:
    """The batch with the biases and degrees of another batch of the same nodes. Nothing is copied."""
    columns = [(other if name in ("bias", "degree") else batch)[name] for name in batch.column_names]
    return pa.record_batch(columns, schema=batch.schema)
