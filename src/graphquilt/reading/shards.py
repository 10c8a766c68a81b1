"""The two ways to read a published run: a few nodes by key, and whole shards in batches."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from graphquilt.kernels.columns import F32, I32, I64
from graphquilt.kernels.keys import Keys
from graphquilt.pipeline.published import Manifest, NodeType, published_vectors, read_buckets, read_shard
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import Blobs

BATCH_ROWS = 32_768
_BUCKETS_AT_ONCE = 4096
"""About a million keys: however many nodes are asked for, no more than that are held."""


class Places(NamedTuple):
    """Where some nodes' vectors are. A node that the run lacks has row -1."""

    shards: I64
    rows: I32
    partitions: I32


def find(blobs: Blobs, manifest: Manifest, keys: Keys) -> Places:
    """One round trip, which reads only the buckets that these keys hash to."""
    shards, buckets = manifest.locate(keys)
    wanted, bucket_of = np.unique(shards << 32 | buckets, return_inverse=True)
    places = Places(shards, np.full(len(keys), -1, np.int32), np.full(len(keys), -1, np.int32))
    for start in range(0, len(wanted), _BUCKETS_AT_ONCE):
        some = wanted[start : start + _BUCKETS_AT_ONCE].tolist()
        entries = read_buckets(blobs, [(manifest.shards[at >> 32], at & 0xFFFFFFFF) for at in some])
        asked = np.flatnonzero(bucket_of // _BUCKETS_AT_ONCE == start // _BUCKETS_AT_ONCE)
        hits = entries.keys.find(keys.take(asked))
        asked, hits = asked[hits >= 0], hits[hits >= 0]
        places.rows[asked], places.partitions[asked] = entries.rows[hits], entries.partitions[hits]
    return places


def gather(blobs: Blobs, manifest: Manifest, shards: I64, rows: I32) -> F32:
    """One round trip, which reads each distinct row once."""
    if not len(rows):
        return np.empty((0, DIMENSION), np.float32)
    wanted, row_of = np.unique(shards << 32 | rows, return_inverse=True)
    numbers, starts = np.unique(wanted >> 32, return_index=True)
    parts = np.split(wanted.astype(np.uint32), starts[1:])
    tables = [manifest.shards[number].vectors for number in numbers]
    return published_vectors(blobs.gather_rows(list(zip(tables, parts, strict=True))))[row_of]


def schema(*, textual: bool) -> pa.Schema:
    columns = {
        "type": pa.string(),
        "id": pa.string() if textual else pa.int64(),
        "vector": pa.list_(pa.float32(), DIMENSION),
        "partition": pa.int32(),
    }
    return pa.schema([pa.field(name, kind, nullable=False) for name, kind in columns.items()])


def batches(
    blobs: Blobs, manifest: Manifest, shard_number: int, types: Sequence[int]
) -> Iterator[tuple[NodeType, pa.RecordBatch]]:
    """The shard's nodes of these types. Each batch holds one type."""
    shard = manifest.shards[shard_number]
    entries = read_shard(blobs, shard)
    for number in types:
        kind, members = manifest.types[number], np.flatnonzero(entries.keys.types == number)
        for start in range(0, len(members), BATCH_ROWS):
            rows = members[start : start + BATCH_ROWS]
            vectors = published_vectors(blobs.gather_rows([(shard.vectors, rows.astype(np.uint32))]))
            columns = [
                pa.repeat(kind.name, len(rows)),
                entries.keys.take(rows).ids(textual=kind.textual),
                pa.FixedSizeListArray.from_arrays(vectors.reshape(-1), DIMENSION),
                entries.partitions[rows],
            ]
            yield kind, pa.record_batch(columns, schema=schema(textual=kind.textual))


def vectors_of(batch: pa.RecordBatch) -> F32:
    vectors: F32 = batch["vector"].flatten().to_numpy().reshape(-1, DIMENSION)
    return vectors
