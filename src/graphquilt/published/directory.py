"""The format of a run's *directory*, which says where each node's vector is.

Nodes are spread over *shards* by a hash of (type, id), and within a shard over *buckets* by the same hash.
So a lookup reads one bucket of keys and one row of vectors, and nobody needs a table of all the ids.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Annotated, NamedTuple, Self

import numpy as np

from graphquilt.dataflow.transport import Shuffle, pack_sections, unpack_sections
from graphquilt.kernels import bitpack
from graphquilt.kernels.columns import F32, I32, I64, Columns, RaggedBy
from graphquilt.kernels.grouping import bounds_of, group, ranges
from graphquilt.kernels.keys import Keys
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import POPULARITY_SCALE
from graphquilt.published.format import BiasFormula, Shard
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.formats import Bytes

KEYS_PER_BUCKET = 256


class Entries(NamedTuple):
    """What the directory says of some nodes."""

    keys: Keys
    partitions: I32
    tables: I32
    """Places in `Manifest.vector_tables`."""
    rows: I32


class _BiasedDegrees(Columns):
    """What a bucket of `Shard.degrees` holds."""

    base_bias: F32
    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    edge_counts: Annotated[I64, RaggedBy("relation_counts")]


def bucket_count(nodes: int) -> int:
    return nodes // KEYS_PER_BUCKET + 1


def buckets_of(keys: Keys, type_names: Sequence[str], shards: int, buckets: int) -> I32:
    """For keys that all lie in one shard, which has so many buckets."""
    return keys.hash_ranges(type_names, shards * buckets) % np.int32(buckets)


class Buckets(NamedTuple):
    """The order in which every blob of a shard lists its nodes, and the bounds of each bucket's."""

    order: I32
    bounds: I64

    @classmethod
    def of(cls, keys: Keys, type_names: Sequence[str], shards: int) -> Self:
        """For all the keys of one shard."""
        count = bucket_count(len(keys))
        return cls(*group(buckets_of(keys, type_names, shards, count), count))

    def of_entries(self, entries: Entries) -> list[Bytes]:
        """The sections of `Shard.keys`."""
        keys = entries.keys.take(self.order)
        partitions, tables, rows = (column[self.order] for column in entries[1:])
        columns = (rows, keys.words, keys.types, keys.lengths, partitions, tables)
        packed = bitpack.pack([(column, self.bounds) for column in columns])
        texts = np.split(keys.text, bounds_of(keys.lengths)[self.bounds[1:-1]])
        return [section for pair in zip(packed, texts, strict=True) for section in pair]

    def of_degrees(self, base_bias: F32, degrees: Degrees) -> list[I64]:
        """The sections of `Shard.degrees` or of `Shard.popularity`."""
        rows = _BiasedDegrees(base_bias=base_bias[self.order], **vars(degrees.take(self.order)))
        return pack_sections(Shuffle(rows, self.bounds))


def read_buckets(blobs: Blobs, wanted: Sequence[tuple[Shard, int]], *, with_degrees: bool) -> "StoredBuckets":
    """These buckets of one run, in one round trip."""
    keys = [(shard.keys, 2 * bucket + half) for shard, bucket in wanted for half in (0, 1)]
    found = blobs.read_sections(keys + _sections_of_degrees(wanted if with_degrees else ()))
    return StoredBuckets(
        keys=found[: len(keys)], degrees=found[len(keys) :], is_old=bool(wanted[0][0].vectors)
    )


class StoredBuckets(NamedTuple):
    keys: list[memoryview]
    degrees: list[memoryview]
    is_old: bool
    """Up to version 0.4 the vectors were in the shard, and a bucket gave only its first row."""

    def entries(self, shard_numbers: I64) -> tuple[Entries, I64]:
        """Their entries, and how many each bucket has. `shard_numbers` says which shard each is of."""
        text = np.frombuffer(bytearray().join(self.keys[1::2]), np.uint8)
        packed = bitpack.Unpacker(self.keys[::2])
        rows = packed.next(np.int64)
        sizes = packed.counts()
        words = packed.next(np.int64)
        types = packed.next(np.int32)
        keys = Keys(types, words, packed.next(np.int32), text)
        partitions = packed.next(np.int32)
        if self.is_old:
            return Entries(
                keys, partitions, shard_numbers.astype(np.int32).repeat(sizes), ranges(rows, sizes)
            ), sizes
        return Entries(keys, partitions, packed.next(np.int32), rows.astype(np.int32)), sizes

    def counts(self) -> tuple[F32, Degrees, Degrees]:
        """Their base biases, their degrees and their popularity."""
        return _counts(self.degrees, len(self.keys) // 2)

    def biases(self, types: I32, formula: BiasFormula) -> tuple[F32, Degrees]:
        return _biases(self.degrees, len(self.keys) // 2, types, formula)


def read_shard(blobs: Blobs, shard: Shard, number: int) -> Entries:
    entries, _ = read_buckets(blobs, shard.buckets, with_degrees=False).entries(
        np.full(shard.degrees.count, number)
    )
    return entries


def read_degrees(blobs: Blobs, wanted: Sequence[tuple[BlobRef, int]]) -> tuple[F32, Degrees]:
    """The base biases and the degrees of the nodes in these buckets, in the order of their entries."""
    return _degrees(blobs.read_sections(wanted))


def read_biases(
    blobs: Blobs, wanted: Sequence[tuple[Shard, int]], types: I32, formula: BiasFormula
) -> tuple[F32, Degrees]:
    """Likewise, their biases and their degrees."""
    return _biases(blobs.read_sections(_sections_of_degrees(wanted)), len(wanted), types, formula)


def _sections_of_degrees(wanted: Sequence[tuple[Shard, int]]) -> list[tuple[BlobRef, int]]:
    recent = [(shard.popularity, bucket) for shard, bucket in wanted if shard.popularity]
    return [(shard.degrees, bucket) for shard, bucket in wanted] + recent


def _degrees(sections: Sequence[memoryview]) -> tuple[F32, Degrees]:
    rows = unpack_sections(_BiasedDegrees, sections).rows
    return rows.base_bias, Degrees(rows.relation_counts, rows.relations, rows.edge_counts)


def _counts(sections: Sequence[memoryview], buckets: int) -> tuple[F32, Degrees, Degrees]:
    base_bias, degrees = _degrees(sections[:buckets])
    if sections[buckets:]:
        return base_bias, degrees, _degrees(sections[buckets:])[1]
    return base_bias, degrees, replace(degrees, edge_counts=POPULARITY_SCALE * degrees.edge_counts)


def _biases(
    sections: Sequence[memoryview], buckets: int, types: I32, formula: BiasFormula
) -> tuple[F32, Degrees]:
    base_bias, degrees, popularity = _counts(sections, buckets)
    return formula.biases(types, base_bias, degrees, popularity), degrees
