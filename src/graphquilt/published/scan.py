"""Reading whole shards of a run, as the Arrow batches that scans and exports are made of."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple, Self

import numpy as np
import pyarrow as pa

from graphquilt.errors import UsageError, brief
from graphquilt.kernels.columns import F32, I64
from graphquilt.method.bias import Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import POPULARITY_SCALE
from graphquilt.published.format import (
    Manifest,
    NodeType,
    Shard,
    published_vectors,
    read_degrees,
    read_shard,
)
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import BlobRef, Blobs

BATCH_ROWS = 32_768


class BiasFormula(NamedTuple):
    """Says which bias a reader wants. Biases are not stored, but computed when they are read."""

    ranking: Ranking
    name: str | None
    relation: int | None
    """The name's position in the manifest's list of relations. Both are None for all relations together."""

    @classmethod
    def of(cls, contents: Manifest, relation: str | None) -> Self:
        if relation is not None and relation not in contents.relations:
            names = brief(", ".join(map(repr, contents.relations))) or "none"
            raise UsageError(f"the run has no edges of the relation {relation!r}; it has {names}")
        code = None if relation is None else contents.relations.index(relation)
        return cls(contents.ranking, relation, code)

    def read(self, blobs: Blobs, buckets: Sequence[tuple[Shard, int]]) -> tuple[F32, I64]:
        """The bias and the degree of every node in these buckets."""
        biases, by_relation = self.read_by_relation(blobs, buckets)
        return biases, by_relation.of(self.relation)

    def read_by_relation(self, blobs: Blobs, buckets: Sequence[tuple[Shard, int]]) -> tuple[F32, Degrees]:
        """The same, with the degrees in every relation."""
        base_bias, by_relation = read_degrees(blobs, [(shard.degrees, bucket) for shard, bucket in buckets])
        degrees = by_relation.of(self.relation)
        popularity = POPULARITY_SCALE * degrees
        if recent := [(shard.popularity, bucket) for shard, bucket in buckets if shard.popularity]:
            _, weighed = read_degrees(blobs, recent)
            popularity = weighed.of(self.relation)
        biases = self.ranking.biases(self.name, popularity=popularity, degrees=degrees, base_bias=base_bias)
        return biases, by_relation


def schema(*, textual: bool, has_queries: bool, precision: str = "float32") -> pa.Schema:
    """The columns of a scan, which are also those of a Parquet export."""
    columns = {
        "type": pa.string(),
        "id": pa.string() if textual else pa.int64(),
        "vector": pa.list_(pa.type_for_alias(precision), DIMENSION),
        "partition": pa.int32(),
        "bias": pa.float32(),
        "degree": pa.int64(),
    }
    if has_queries:
        columns["query"] = columns["vector"]
    return pa.schema([pa.field(name, kind, nullable=False) for name, kind in columns.items()])


def batches(
    blobs: Blobs, shard: Shard, types: Mapping[int, NodeType], formula: BiasFormula
) -> Iterator[tuple[NodeType, pa.RecordBatch]]:
    """Yield the shard's nodes of these types, given by number, in batches that each hold one type."""
    entries = read_shard(blobs, shard)
    biases, degrees = formula.read(blobs, shard.buckets)
    for number, kind in types.items():
        members = np.flatnonzero(entries.keys.types == number)
        fields = schema(textual=kind.textual, has_queries=shard.queries is not None)
        for start in range(0, len(members), BATCH_ROWS):
            rows = members[start : start + BATCH_ROWS]
            columns = [
                pa.repeat(kind.name, len(rows)),
                entries.keys.take(rows).ids(textual=kind.textual),
                _read_vectors(blobs, shard.vectors, rows),
                entries.partitions[rows],
                biases[rows],
                degrees[rows],
            ]
            if shard.queries:
                columns.append(_read_vectors(blobs, shard.queries, rows))
            yield kind, pa.record_batch(columns, schema=fields)


def _read_vectors(blobs: Blobs, table: BlobRef, rows: I64) -> pa.Array:
    vectors = published_vectors(blobs.gather_rows([(table, rows.astype(np.uint32))]))
    return pa.FixedSizeListArray.from_arrays(vectors.reshape(-1), DIMENSION)


def vectors_of(batch: pa.RecordBatch, column: str = "vector") -> F32:
    vectors: F32 = batch[column].flatten().to_numpy().reshape(-1, DIMENSION)
    return vectors
