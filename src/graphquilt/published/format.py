"""The format of a published run.

Nodes are spread over *shards* by a hash of (type, id), and within a shard over *buckets* by the same hash.
So a lookup reads one bucket of keys and one row of vectors, and nobody needs a table of all the ids.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Annotated, Any, NamedTuple, Self

import numpy as np
from pydantic import Field, JsonValue, model_validator

from graphquilt.dataflow.transport import Shuffle, pack_sections, unpack_sections
from graphquilt.forks import cached_property
from graphquilt.kernels import bitpack
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns, RaggedBy
from graphquilt.kernels.grouping import bounds_of, group, inverse, ranges
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.quantization import decode
from graphquilt.method.bias import TEMPERATURE, Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import UNDATED
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

KEYS_PER_BUCKET = 256
_FEW_SHARDS = 16


class NodeType(Frozen):
    name: str
    textual: bool
    """Whether its ids are strings. Otherwise they are int64."""
    nodes: int


class Shard(Frozen):
    keys: BlobRef
    """Two sections for each bucket: its entries, and the text of its string ids."""
    vectors: BlobRef
    """A table of 8-bit codes."""
    degrees: BlobRef
    """One section for each bucket: its nodes' base biases and degrees."""
    signatures: BlobRef
    """Two sections, by which the next night tells whose edges have changed. Up to 0.3 there was one."""
    queries: BlobRef | None = None
    """A table like `vectors`. Only a run whose edges have times has this and `popularity`."""
    popularity: BlobRef | None = None
    """Like `degrees`, with each edge weighed by its age: see `recency.popularity`."""

    @property
    def buckets(self) -> list[tuple["Shard", int]]:
        return [(self, bucket) for bucket in range(self.degrees.count)]


class Outline(Frozen):
    """What the next night needs of a `Manifest`, besides its shards."""

    types: tuple[NodeType, ...]
    relations: tuple[str, ...] | None = None
    """Version 0.3 did not write this."""
    shard_count: int
    partition_count: int
    night: int
    row_sample: BlobRef | None = None
    training_temperature: float = TEMPERATURE
    unseen_below: int | None = None
    unseen: BlobRef
    spare_unseen: tuple[int, ...] = ()
    latest: int = UNDATED
    ranking: Ranking = Ranking(temperature=TEMPERATURE)


class Manifest(Frozen):
    """Names every blob of a run."""

    types: tuple[NodeType, ...]
    """`Keys.types` are positions in this list."""
    relations: tuple[str, ...]
    """`Degrees.relations` are positions in this list."""
    ranking: Ranking
    shards: tuple[Shard, ...]
    partition_count: int
    night: int
    """How many runs there have been since the last fresh one."""
    training_temperature: float = TEMPERATURE
    """That of the last round of training, and so of the next night's first."""
    row_sample: BlobRef | None = None
    """By which the next night is checked. A run whose edges have no times has none, nor has 0.4."""
    cells: tuple[BlobRef, ...] = ()
    directory: BlobRef | None = None
    """These two are the search index: see `published.cells`. A run of version 0.2 has none."""
    unseen_below: int | None = None
    """Which pairs the next night may be scored on: see `reserve.Reserve`. Versions up to 0.4 lack this."""
    unseen: BlobRef
    """The last word of its first section is the same threshold. Readers of 0.4 open no run without it."""
    spare_unseen: tuple[int, ...] = ()
    """Only version 0.4 wrote this. Its last number is no higher than that threshold."""
    latest: int = UNDATED
    """The edges after this time will be the next night's newest: see `holdout.Period`."""
    statistics: dict[str, JsonValue] = Field(default_factory=dict)
    """Figures about the graph and the run, which no reader needs."""

    @model_validator(mode="before")
    @classmethod
    def _with_ranking(cls, fields: dict[str, Any]) -> dict[str, Any]:
        """A run of version 0.2 has only a temperature."""
        return {"ranking": {"temperature": fields.get("temperature")}} | fields

    @classmethod
    def read(cls, blobs: Blobs, ref: BlobRef) -> Self:
        return cls.model_validate_json(bytes(blobs.read_sections([(ref, 0)])[0]))

    @property
    def digests(self) -> list[str]:
        """Of the blobs that a run's digest covers. The search index is made from these, and is left out."""
        return [
            blob.digest
            for shard in self.shards
            for blob in (shard.keys, shard.vectors, shard.degrees, shard.queries, shard.popularity)
            if blob
        ]

    @property
    def refs(self) -> list[BlobRef]:
        """Every blob that it names."""
        values = [value for part in (self, *self.shards) for _, value in part]
        return [*self.cells, *(value for value in values if isinstance(value, BlobRef))]

    @property
    def type_names(self) -> list[str]:
        return [kind.name for kind in self.types]

    @property
    def outline(self) -> Outline:
        shared = {name: getattr(self, name) for name in Outline.model_fields if name != "shard_count"}
        return Outline(**shared, shard_count=len(self.shards))

    def write(self, blobs: Blobs, space: str) -> BlobRef:
        """After the whole document come its outline and each shard, for tasks that need only those."""
        documents = [self, self.outline, *self.shards]
        return blobs.put_sections(space, [each.model_dump_json().encode() for each in documents])

    @cached_property
    def vector_tables(self) -> list[BlobRef]:
        return [shard.vectors for shard in self.shards]

    @cached_property
    def query_tables(self) -> list[BlobRef]:
        return [shard.queries or shard.vectors for shard in self.shards]

    @cached_property
    def _bucket_counts(self) -> I64:
        return np.array([shard.keys.count // 2 for shard in self.shards], np.int64)

    def locate(self, keys: Keys) -> tuple[I64, I64]:
        """Each key's shard and bucket: `Keys.hash_ranges` and `buckets_of`, for all shards at once."""
        finest = keys.hash_ranges(self.type_names, 1 << 31).astype(np.int64)
        shards = finest * len(self.shards) >> 31
        counts = self._bucket_counts[shards]
        return shards, (finest * len(self.shards) * counts >> 31) % counts


_whole_manifest: Callable[..., Manifest] = lru_cache(1)(Manifest.read)


def read_outline(blobs: Blobs, manifest: BlobRef) -> Outline:
    """The manifest grows to megabytes and lies on two stores, so a fleet must not read all of it."""
    return Outline.model_validate_json(bytes(blobs.read_sections([(manifest, 1)])[0]))


def read_relations(blobs: Blobs, manifest: BlobRef) -> tuple[str, ...]:
    relations = read_outline(blobs, manifest).relations
    return _whole_manifest(blobs, manifest).relations if relations is None else relations


def read_shards(blobs: Blobs, manifest: BlobRef, numbers: Sequence[int]) -> list[Shard]:
    """Some of a manifest's shards. A process that needs many reads the whole once, and keeps it."""
    if len(numbers) > _FEW_SHARDS:
        shards = _whole_manifest(blobs, manifest).shards
        return [shards[number] for number in numbers]
    sections = blobs.read_sections([(manifest, 2 + number) for number in numbers])
    return [Shard.model_validate_json(bytes(section)) for section in sections]


@dataclass(frozen=True)
class Entries:
    """What a run knows of some nodes, their vectors aside."""

    keys: Keys
    partitions: I32
    rows: I32
    """Each node's row in its shard's table of vectors."""


class NodeRows(NamedTuple):
    """Everything that is published about the nodes of one shard, in any order."""

    keys: Keys
    partitions: I32
    codes: U8
    """The vectors, in 8 bits."""
    base_bias: F32
    degrees: Degrees


class _BiasedDegrees(Columns):
    """What a bucket of `Shard.degrees` holds."""

    base_bias: F32
    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    edge_counts: Annotated[I64, RaggedBy("relation_counts")]


class ShardBlobs(NamedTuple):
    keys: BlobRef
    vectors: BlobRef
    degrees: BlobRef


def write_shard(blobs: Blobs, space: str, shard: int, nodes: NodeRows, buckets: I32) -> ShardBlobs:
    """Write the nodes in the order of their `buckets`, which come from `buckets_of`."""
    order, bounds = _by_bucket(buckets)
    keys = nodes.keys.take(order)
    entries = bitpack.pack(
        [
            (bounds[:-1], np.arange(len(bounds))),  # Each bucket's first row.
            (keys.words, bounds),
            (keys.types, bounds),
            (keys.lengths, bounds),
            (nodes.partitions[order], bounds),
        ]
    )
    texts = np.split(keys.text, bounds_of(keys.lengths)[bounds[1:-1]])
    sections = [part for pair in zip(entries, texts, strict=True) for part in pair]
    return ShardBlobs(
        keys=blobs.put_sections(space, sections, shard),
        vectors=blobs.put_table(space, nodes.codes.take(order, axis=0), shard),
        degrees=write_degrees(blobs, space, shard, nodes.base_bias, nodes.degrees, buckets),
    )


def published_rows(buckets: I32) -> I32:
    """The row that `write_shard` gives each node."""
    order, _ = _by_bucket(buckets)
    return inverse(order)


def write_degrees(
    blobs: Blobs, space: str, shard: int, base_bias: F32, degrees: Degrees, buckets: I32
) -> BlobRef:
    order, bounds = _by_bucket(buckets)
    rows = _BiasedDegrees(base_bias=base_bias[order], **vars(degrees.take(order)))
    return blobs.put_sections(space, pack_sections(Shuffle(rows, bounds)), shard)


def read_degrees(blobs: Blobs, wanted: Sequence[tuple[BlobRef, int]]) -> tuple[F32, Degrees]:
    """The base biases and the degrees of the nodes in these buckets, in the order of `read_buckets`."""
    rows = unpack_sections(_BiasedDegrees, blobs.read_sections(wanted)).rows
    return rows.base_bias, Degrees(rows.relation_counts, rows.relations, rows.edge_counts)


def _by_bucket(buckets: I32) -> tuple[I32, I64]:
    return group(buckets, bucket_count(len(buckets)))


def bucket_count(nodes: int) -> int:
    return nodes // KEYS_PER_BUCKET + 1


def buckets_of(keys: Keys, type_names: Sequence[str], shards: int, buckets: int) -> I32:
    """For keys that all lie in one shard, which has so many buckets."""
    return keys.hash_ranges(type_names, shards * buckets) % np.int32(buckets)


def read_buckets(blobs: Blobs, wanted: Sequence[tuple[Shard, int]]) -> Entries:
    sections = [(shard.keys, 2 * bucket + half) for shard, bucket in wanted for half in (0, 1)]
    parts = blobs.read_sections(sections)
    text = np.frombuffer(bytearray().join(parts[1::2]), np.uint8)
    packed = bitpack.Unpacker(parts[::2])
    rows = ranges(packed.next(np.int64), packed.counts())
    words = packed.next(np.int64)
    types = packed.next(np.int32)
    lengths = packed.next(np.int32)
    return Entries(Keys(types, words, lengths, text), packed.next(np.int32), rows)


def read_shard(blobs: Blobs, shard: Shard) -> Entries:
    """Every entry, in the order of the shard's vectors."""
    return read_buckets(blobs, shard.buckets)


def published_vectors(codes: U8) -> F32:
    """Rows of a shard's table, as the unit vectors that users get."""
    return unit(decode(codes))
