"""The manifest of a published run, which names all its blobs."""

from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import Annotated, Any, Final, NamedTuple, Self

import numpy as np
from pydantic import Field, JsonValue, PrivateAttr, TypeAdapter, model_validator

from graphquilt.dataflow.transport import Lookup
from graphquilt.errors import UsageError, brief
from graphquilt.forks import cached_property
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns, Width
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.linalg import cross_products, multiply, svd, unit
from graphquilt.kernels.quantization import Codes8, decode
from graphquilt.method.bias import TEMPERATURE, Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.method.expiry import Reach
from graphquilt.method.recency import UNDATED
from graphquilt.settings import DIMENSION, Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

_FEW_SHARDS = 16
_TABLES = TypeAdapter(list[BlobRef])
_SAMPLED_TABLES: Final = 256
_SAMPLED_ROWS: Final = 32_768


class NodeType(Frozen):
    name: str
    textual: bool
    """Whether its ids are strings. Otherwise they are int64."""
    nodes: int


class Part(Frozen):
    """The vectors of one partition: see `published.parts`."""

    partition: int
    nodes: BlobRef
    """A section for each cell, one for the nodes without edges, and then the cell lists."""
    cell_lists: int = 0
    """How many those are: one for each type."""
    vectors: BlobRef
    """A table of 8-bit codes."""
    queries: BlobRef | None = None
    """A table like `vectors`, if the run's edges have times."""
    memory: BlobRef | None = None
    """A table of what only the next night's training needs."""
    memory_rows: BlobRef | None = None
    """A table of each vector's row in that. Without it, the rows are the same."""
    superseded: BlobRef | None = None
    """If a refresh shares the part, a table of the rows whose nodes have since changed, moved or gone."""


class Shard(Frozen):
    """A piece of the directory: see `published.directory`."""

    keys: BlobRef
    """Two sections for each bucket: its entries, and the text of its string ids."""
    degrees: BlobRef
    """One section for each bucket: its nodes' base biases and degrees."""
    signatures: BlobRef
    """By which the next night tells whose edges have changed."""
    stamps: BlobRef | None = None
    """By which it tells which rows have gone: see `pipeline.index.stamps`."""
    popularity: BlobRef | None = None
    """Like `degrees`, with each edge weighed by its age, if edges have times: see `recency.popularity`."""
    vectors: BlobRef | None = None
    queries: BlobRef | None = None
    """Up to version 0.4 a run had no parts, and each shard had these two tables."""

    @property
    def buckets(self) -> list[tuple["Shard", int]]:
        return [(self, bucket) for bucket in range(self.degrees.count)]


class Lift(Frozen):
    """What is added to the bias of a type's unsold nodes: see `pipeline.publish.unsold`."""

    type: int
    sales: tuple[int, ...]
    """The relations in which such a node has no edges. These and the type are positions in the manifest."""
    relation: str | None
    amount: float


class Outline(Frozen):
    """What the next night needs of a `Manifest`, besides its shards."""

    types: tuple[NodeType, ...]
    relations: tuple[str, ...] | None = None
    """Version 0.3 did not write this."""
    shard_count: int
    part_count: int = 0
    partition_count: int
    night: int
    row_sample: BlobRef | None = None
    training_temperature: float = TEMPERATURE
    unseen_below: int | None = None
    unseen: BlobRef | None = None
    spare_unseen: tuple[int, ...] = ()
    latest: int = UNDATED
    reach: Reach = Reach()
    ranking: Ranking = Ranking(temperature=TEMPERATURE)
    has_stamps: bool = False
    has_axes: bool = False
    """Whether the manifest's last section but one has them: see `Axes`."""
    has_turn: bool = False
    """Whether the section before that has the rotation that the vectors have had, and the memory has not."""


class Manifest(Frozen):
    """Names every blob of a run."""

    types: tuple[NodeType, ...]
    """`Keys.types` are positions in this list."""
    relations: tuple[str, ...]
    """`Degrees.relations` are positions in this list."""
    ranking: Ranking
    lifts: tuple[Lift, ...] = ()
    shards: tuple[Shard, ...]
    parts: tuple[Part, ...] = ()
    """One for each partition. If those are an earlier run's, each has a second, with what has changed."""
    popular_as_of: int | None = None
    """The time from which popularity reckons the ages of edges, if they have any."""
    cell_lists: tuple[BlobRef, ...] = ()
    """Versions 0.3 and 0.4 wrote one for the whole run, with a section for each type."""
    partition_count: int
    night: int
    """How many runs there have been since the last fresh one."""
    training_temperature: float = TEMPERATURE
    """That of the last round of training, and so of the next night's first."""
    row_sample: BlobRef | None = None
    """By which the next night is checked. A run whose edges have no times has none, nor has 0.4."""
    cells: tuple[BlobRef, ...] = ()
    """Only versions 0.3 and 0.4 wrote these, one for each partition."""
    unseen_below: int | None = None
    """Which pairs the next night may be scored on: see `reserve.Reserve`. Versions up to 0.4 lack this."""
    unseen: BlobRef | None = None
    """They have this instead. The last word of its first section is that threshold."""
    spare_unseen: tuple[int, ...] = ()
    """Only version 0.4 wrote this. Its last number is no higher than that threshold."""
    latest: int = UNDATED
    """The edges after this time will be the next night's newest: see `holdout.Period`."""
    reach: Reach = Reach()
    """By which the next night tells which rows have expired."""
    statistics: dict[str, JsonValue] = Field(default_factory=dict)
    """Figures about the graph and the run, which no reader needs."""
    _resident: dict[int, list[Any]] = PrivateAttr(default_factory=dict)

    @property
    def resident(self) -> dict[int, list[Any]]:
        """By type, the `resident.Block`s that have all its nodes, oldest first. A copy shares them."""
        return self._resident

    @model_validator(mode="before")
    @classmethod
    def _as_written_today(cls, fields: dict[str, Any]) -> dict[str, Any]:
        """Version 0.2 had a temperature for a ranking, and the next two a "directory" for a cell list."""
        cell_lists = [fields["directory"]] if fields.get("directory") else []
        return {"ranking": {"temperature": fields.get("temperature")}, "cell_lists": cell_lists} | fields

    @classmethod
    def read(cls, blobs: Blobs, ref: BlobRef) -> Self:
        return cls.model_validate_json(bytes(blobs.read_sections([(ref, 0)])[0]))

    @property
    def digests(self) -> list[str]:
        """Of the blobs that a run's digest covers. What else a reader reads is made from these."""
        return [
            blob.digest
            for part in self.parts
            if part.vectors.count
            for _, blob in part
            if isinstance(blob, BlobRef)
        ]

    @property
    def refs(self) -> list[BlobRef]:
        """Every blob that it names."""
        values = [value for each in (self, *self.shards, *self.parts) for _, value in each]
        return [*self.cells, *self.cell_lists, *(value for value in values if isinstance(value, BlobRef))]

    @property
    def for_the_next_night(self) -> set[BlobRef]:
        """The blobs that no answer needs. Some give rows of the input away."""
        of_shards = [ref for shard in self.shards for ref in (shard.signatures, shard.stamps)]
        of_parts = [ref for part in self.parts for ref in (part.memory, part.memory_rows)]
        return {ref for ref in (self.row_sample, self.unseen, *of_shards, *of_parts) if ref}

    @property
    def has_queries(self) -> bool:
        return self.shards[0].popularity is not None

    @property
    def has_cells(self) -> bool:
        """A run of version 0.2 has none."""
        return bool(self.parts or self.cells)

    @property
    def type_names(self) -> list[str]:
        return [kind.name for kind in self.types]

    @property
    def outline(self) -> Outline:
        shared = {name: value for name, value in self if name in Outline.model_fields}
        has_stamps = all(shard.stamps for shard in self.shards)
        return Outline(
            **shared, shard_count=len(self.shards), part_count=len(self.parts), has_stamps=has_stamps
        )

    def write(self, blobs: Blobs, space: str, axes: F32 | None = None, turn: F32 | None = None) -> BlobRef:
        """After the whole document come pieces of it, for the tasks that need only those."""
        outline = self.outline.model_copy(update={"has_axes": axes is not None, "has_turn": turn is not None})
        documents = [self, outline, *self.shards, *self.parts]
        sections = [each.model_dump_json(exclude_none=each is not self).encode() for each in documents]
        sections += [each.tobytes() for each in (turn, axes) if each is not None]
        return blobs.put_sections(space, [*sections, _TABLES.dump_json(self.vector_tables)])

    @cached_property
    def vector_tables(self) -> list[BlobRef]:
        return [each.vectors for each in self.parts or self.shards if each.vectors]

    @cached_property
    def query_tables(self) -> list[BlobRef]:
        return [each.queries for each in self.parts or self.shards if each.queries] or self.vector_tables

    @cached_property
    def _bucket_counts(self) -> I64:
        return np.array([shard.keys.count // 2 for shard in self.shards], np.int64)

    def locate(self, keys: Keys) -> tuple[I64, I64]:
        """Each key's shard and bucket: `Keys.hash_ranges` and `Buckets.of`, for all shards at once."""
        finest = keys.hash_ranges(self.type_names, 1 << 31).astype(np.int64)
        shards = finest * len(self.shards) >> 31
        counts = self._bucket_counts[shards]
        return shards, (finest * len(self.shards) * counts >> 31) % counts


_whole_manifest: Callable[..., Manifest] = lru_cache(1)(Manifest.read)


def read_outline(blobs: Blobs, manifest: BlobRef) -> Outline:
    """The manifest grows to megabytes and lies on two stores, so a fleet must not read all of it."""
    return Outline.model_validate_json(bytes(blobs.read_sections([(manifest, 1)])[0]))


remembered_outline: Callable[..., Outline] = lru_cache(1)(read_outline)
"""For a night's tasks, nearly all of which need that of the night before."""


def read_relations(blobs: Blobs, manifest: BlobRef) -> tuple[str, ...]:
    relations = remembered_outline(blobs, manifest).relations
    return _whole_manifest(blobs, manifest).relations if relations is None else relations


def read_shards(blobs: Blobs, manifest: BlobRef, numbers: Sequence[int]) -> list[Shard]:
    """Some of a manifest's shards. A process that needs many reads the whole once, and keeps it."""
    if len(numbers) > _FEW_SHARDS:
        shards = _whole_manifest(blobs, manifest).shards
        return [shards[number] for number in numbers]
    sections = blobs.read_sections([(manifest, 2 + number) for number in numbers])
    return [Shard.model_validate_json(bytes(section)) for section in sections]


def read_parts(blobs: Blobs, manifest: BlobRef, numbers: Sequence[int]) -> dict[int, Part]:
    """Some of a manifest's parts, if its version had any."""
    outline = remembered_outline(blobs, manifest)
    numbers = numbers if outline.part_count else []
    sections = blobs.read_sections([(manifest, 2 + outline.shard_count + number) for number in numbers])
    return {at: Part.model_validate_json(bytes(each)) for at, each in zip(numbers, sections, strict=True)}


def _read_turn(blobs: Blobs, manifest: BlobRef) -> F32 | None:
    if not remembered_outline(blobs, manifest).has_turn:
        return None
    [section] = blobs.read_sections([(manifest, manifest.count - 3)])
    return np.frombuffer(section, np.float32).reshape(DIMENSION, DIMENSION)


read_turn: Callable[..., F32 | None] = lru_cache(1)(_read_turn)


def _read_tables(blobs: Blobs, manifest: BlobRef) -> list[BlobRef]:
    if not read_outline(blobs, manifest).part_count:
        return _whole_manifest(blobs, manifest).vector_tables
    return _TABLES.validate_json(bytes(blobs.read_sections([(manifest, manifest.count - 1)])[0]))


read_vector_tables: Callable[..., list[BlobRef]] = lru_cache(1)(_read_tables)


def read_query_tables(blobs: Blobs, manifest: BlobRef) -> list[BlobRef]:
    return _whole_manifest(blobs, manifest).query_tables


class Vectors(Columns):
    codes: Codes8


def gather_codes(blobs: Blobs, refs: Sequence[BlobRef], tables: I32, rows: I32) -> U8:
    """Row rows[i] of the table refs[tables[i]], for each i."""
    return Lookup(blobs, refs, Vectors).gather(tables, rows).codes


def published_vectors(codes: U8) -> F32:
    """Rows of a part's table, as the unit vectors that users get."""
    return unit(decode(codes), in_place=True)


class BiasFormula(NamedTuple):
    """Says which bias a reader wants. Biases are not stored, but computed when they are read."""

    ranking: Ranking
    name: str | None
    relation: int | None
    """The name's position in the manifest's list of relations. Both are None for all relations together."""
    lifts: tuple[Lift, ...] = ()

    @classmethod
    def of(cls, contents: Manifest, relation: str | None) -> Self:
        if relation is not None and relation not in contents.relations:
            names = brief(", ".join(map(repr, contents.relations))) or "none"
            raise UsageError(f"the run has no edges of the relation {relation!r}; it has {names}")
        code = None if relation is None else contents.relations.index(relation)
        lifts = tuple(lift for lift in contents.lifts if lift.relation == relation)
        return cls(contents.ranking, relation, code, lifts)

    def biases(self, types: I32, base_bias: F32, degrees: Degrees, popularity: Degrees) -> F32:
        biases = self.ranking.biases(
            self.name,
            popularity=popularity.of(self.relation),
            degrees=degrees.of(self.relation),
            base_bias=base_bias,
        )
        for lift in self.lifts:
            biases[(types == lift.type) & degrees.have_only_others(lift.sales)] += np.float32(lift.amount)
        return biases


class Axes(Columns):
    """The principal axes of a run's vectors, onto which an export in fewer dimensions projects them.

    The first run of a space fits them, and each run that continues another copies them into its own manifest.
    So reduced vectors are comparable whenever whole ones are, and a run needs no other in order to give them.
    """

    directions: Annotated[F32, Width(DIMENSION)]
    """Orthonormal rows, the most important first."""

    @classmethod
    def fit(cls, blobs: Blobs, tables: Sequence[BlobRef]) -> Self:
        """Runs of version 0.4 and earlier have no axes but these, so the result must never change."""
        tables = [table for table in tables[:: len(tables) // _SAMPLED_TABLES + 1] if table.count]
        stride = sum(table.count for table in tables) // _SAMPLED_ROWS + 1
        # This turns no axis, and gives a graph of a few nodes all 128 of them.
        moments = np.eye(DIMENSION, dtype=np.float32)
        if rows := [(table, np.arange(0, table.count, stride, dtype=np.uint32)) for table in tables]:
            sample = published_vectors(blobs.gather_rows(rows))
            moments += cross_products(sample, sample)
        directions, variances, _ = svd(moments)
        return cls(directions[np.argsort(-variances, kind="stable")])

    @classmethod
    def read(cls, blobs: Blobs, manifest: BlobRef, lost: Sequence[str] = ()) -> Self:
        """`lost` are the digests of the run's blobs that cannot be read."""
        if not read_outline(blobs, manifest).has_axes:
            tables = read_vector_tables(blobs, manifest)
            return cls.fit(blobs, [table for table in tables if table.digest not in lost])
        [section] = blobs.read_sections([(manifest, manifest.count - 2)])
        return cls(np.frombuffer(bytearray(section), np.float32).reshape(DIMENSION, DIMENSION))

    def reduce(self, vectors: F32, dimensions: int) -> F32:
        """Unit vectors, in which all but so many of the 128 numbers are zero."""
        matrix = np.zeros((DIMENSION, DIMENSION), np.float32)
        matrix[:, :dimensions] = self.directions[:dimensions].T
        return unit(multiply(vectors, matrix), in_place=True)


NO_AXES: Final = Axes(np.empty((0, DIMENSION), np.float32))
