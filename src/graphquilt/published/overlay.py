"""The format of the *overlay* that steps lay on a night, and the one view that the two make.

A step writes a *segment*, which has a whole new row for each node that it touched. Of the segments that have
a node, the newest wins, and then the night. A segment is cut into *pieces*, by type and by range of the keys'
hashes, so that nobody needs more than one in memory. Within a piece, the same hash gives a node's bucket.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import lru_cache
from itertools import takewhile
from operator import eq
from typing import Final, NamedTuple, Self

import numpy as np
from xxhash import xxh3_128_hexdigest

from graphquilt.dataflow.transport import Shuffle, pack_sections, unpack_sections
from graphquilt.forks import cached_property
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns
from graphquilt.kernels.grouping import group, paired
from graphquilt.kernels.keys import Keys
from graphquilt.method.degrees import Degrees
from graphquilt.published.directory import Entries, read_biases, read_shard
from graphquilt.published.format import (
    BiasFormula,
    Manifest,
    NodeType,
    gather_codes,
    read_query_tables,
    read_shards,
    read_vector_tables,
)
from graphquilt.published.parts import PartNodes
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.formats import OVERLAY

PIECE_NODES = 500_000
"""They take about 170 MB."""
_BUCKET_NODES: Final = 192
_HASH_BITS: Final = 31


class Touched(NamedTuple):
    """The new rows of some distinct nodes. New types and relations have the codes after the night's."""

    keys: Keys
    vectors: U8
    queries: U8
    base_bias: F32
    degrees: Degrees
    popularity: Degrees
    partitions: I32
    tables: I32
    rows: I32
    """Where the night has each vector. The row is -1 for a node that it lacks."""


class Rows(PartNodes):
    """What a piece has of some nodes besides vectors."""

    tables: I32
    """With `rows`, where the vector is among those of a `View`. It is stored as zero."""
    partitions: I32
    night_tables: I32
    night_rows: I32

    def take(self, rows: I32 | I64) -> Self:
        plain = "base_bias", "rows", "tables", "partitions", "night_tables", "night_rows"
        columns = {name: getattr(self, name).take(rows) for name in plain}
        columns |= vars(self.keys.take(rows)) | vars(self.degrees.take(rows))
        return replace(self, **columns, popularity_counts=self.popularity.take(rows).edge_counts)


class _Replaced(Columns):
    rows: I32


class Piece(Frozen):
    """The nodes of one type in one of so many equal ranges of the hash."""

    type: int
    range: int
    ranges: int
    buckets: int
    nodes: BlobRef
    """A section for each bucket. Then one for each of the night's tables, with the rows that are replaced."""
    vectors: BlobRef
    queries: BlobRef | None
    made_of: tuple[str, ...] = ()
    """In the first of a type, the `Segment.name_of` that type in each segment that was merged."""

    @property
    def refs(self) -> list[BlobRef]:
        return [ref for ref in (self.nodes, self.vectors, self.queries) if ref]

    def buckets_of(self, hashes: I64) -> I64:
        """A hash outside the piece's range gets a number that is no bucket's."""
        return (hashes * self.ranges * self.buckets >> _HASH_BITS) - self.range * self.buckets

    def buckets_in(self, stretch: int, stretches: int) -> list[int]:
        """Those that may have nodes of one of so many equal ranges."""
        first, end = (-(-(at << _HASH_BITS) // stretches) for at in (stretch, stretch + 1))
        lowest, highest = self.buckets_of(np.array([first, end - 1])).tolist()
        return list(range(max(lowest, 0), min(highest + 1, self.buckets)))


class Segment(Frozen):
    steps: int
    """How many it was made of."""
    pieces: tuple[Piece, ...]

    def nodes_of(self, type: int) -> int:
        return sum(piece.vectors.count for piece in self.pieces if piece.type == type)

    def name_of(self, type: int) -> str:
        """Of the content that it has of this type."""
        digests = [ref.digest for piece in self.pieces if piece.type == type for ref in piece.refs]
        return xxh3_128_hexdigest("".join(digests).encode())

    def made_of(self, type: int) -> tuple[str, ...]:
        return next(piece.made_of for piece in self.pieces if piece.type == type)


class Overlay(Frozen):
    """All that a step and those before it have changed. It is the first section of the step's blob."""

    night: BlobRef
    night_tables: int
    has_queries: bool
    types: tuple[NodeType, ...]
    relations: tuple[str, ...]
    segments: tuple[Segment, ...] = ()
    """Oldest first."""

    @classmethod
    def read(cls, blobs: Blobs, step: BlobRef) -> Self:
        return cls.model_validate_json(bytes(blobs.read_sections([(step, 0)])[0]))

    def of(self, segments: Sequence[Segment], **changes: object) -> Self:
        """With these segments in place of its own."""
        fields = {name: getattr(self, name) for name in Overlay.model_fields}
        return self.model_validate(fields | changes | {"segments": segments})

    @cached_property
    def pieces(self) -> list[Piece]:
        """Oldest first. Their tables are numbered in this order, after the night's."""
        return [piece for segment in self.segments for piece in segment.pieces]

    @property
    def refs(self) -> list[BlobRef]:
        return [ref for piece in self.pieces for ref in piece.refs]

    def stretches(self, type: int | None = None) -> int:
        """Into how many ranges the hashes must be cut, so that the nodes of each fit in memory."""
        nodes = sum(piece.vectors.count for piece in self.pieces if type in (None, piece.type))
        return -(-nodes // PIECE_NODES)

    def read_stretch(self, blobs: Blobs, stretch: int, stretches: int, type: int | None = None) -> Rows:
        """The newest row of each node in one of so many equal ranges of the hash."""
        wanted = [
            (number, bucket)
            for number, piece in reversed(list(enumerate(self.pieces)))
            if type in (None, piece.type)
            for bucket in piece.buckets_in(stretch, stretches)
        ]
        rows = self._read_buckets(blobs, wanted).rows
        keys = rows.keys.with_hashes()
        firsts, _ = keys.distinct()
        return rows.take(firsts[keys.hash_ranges(self._type_names, stretches)[firsts] == stretch])

    def find(self, blobs: Blobs, keys: Keys) -> tuple[I64, Rows]:
        """Which of the keys it has, and the newest row of each. That takes one round trip."""
        hashes = self._hashes(keys)
        askers, asked = [np.empty(0, np.int64)], [np.empty(0, np.int64)]
        for type in np.unique(keys.types).tolist():
            members = np.flatnonzero(keys.types == type)
            numbers, firsts, sizes, counts = self._buckets_by_segment.get(type, _NO_BUCKETS)
            pieces = firsts[:, None] + (hashes[members] * counts[:, None] >> _HASH_BITS)
            buckets = (hashes[members] * counts[:, None] * sizes[pieces] >> _HASH_BITS) % sizes[pieces]
            askers.append(np.tile(members, len(pieces)))
            asked.append(paired(numbers[pieces], buckets).ravel())
        who = np.concatenate(askers)
        wanted, groups = np.unique(np.concatenate(asked), return_inverse=True)
        read = self._read_buckets(blobs, [divmod(each, 1 << 32) for each in wanted.tolist()])
        hits = read.rows.keys.with_hashes().find_in_groups(read.bounds, keys.take(who), groups)
        found, newest = np.unique(who[hits >= 0], return_index=True)
        return found, read.rows.take(hits[hits >= 0][newest])

    @cached_property
    def _buckets_by_segment(self) -> dict[int, tuple[I64, I64, I64, I64]]:
        """By type: its pieces' numbers, where each segment's begin, their buckets, and how many each has."""
        by_type = {}
        for type in {piece.type for piece in self.pieces}:
            own = [(number, piece) for number, piece in enumerate(self.pieces) if piece.type == type]
            numbers, ranges, counts, sizes = np.array([(n, p.range, p.ranges, p.buckets) for n, p in own]).T
            firsts = np.flatnonzero(ranges == 0)[::-1]
            by_type[type] = numbers, firsts, sizes, counts[firsts]
        return by_type

    def replaced(self, blobs: Blobs, table: int) -> I32:
        """The rows of one of the night's tables that no longer count. Some may come several times."""
        wanted = [(piece.nodes, piece.buckets + table) for piece in self.pieces]
        return unpack_sections(_Replaced, blobs.read_sections(wanted)).rows.rows if wanted else _NO_ROWS

    def tables(self, *, of_queries: bool = False) -> list[BlobRef]:
        return [(of_queries and piece.queries) or piece.vectors for piece in self.pieces]

    def codes(self, blobs: Blobs, rows: Rows, *, of_queries: bool = False) -> U8:
        tables = self.tables(of_queries=of_queries)
        return gather_codes(blobs, tables, rows.tables - np.int32(self.night_tables), rows.rows)

    def written(self, blobs: Blobs, space: str, touched: Touched) -> Segment:
        """Write the segment of one step."""
        nodes = PartNodes.of(touched.keys, touched.base_bias, touched.degrees, touched.popularity)
        rows = Rows(
            **vars(nodes),
            tables=np.zeros_like(touched.tables),
            partitions=touched.partitions,
            night_tables=np.where(touched.rows < 0, np.int32(self.night_tables), touched.tables),
            night_rows=touched.rows,
        )
        hashes = self._hashes(touched.keys)
        pieces = []
        for type in np.unique(rows.types).tolist():
            members = np.flatnonzero(rows.types == type)
            ranges = -(-len(members) // PIECE_NODES)
            for at in range(ranges):
                some = members[hashes[members] * ranges >> _HASH_BITS == at]
                ordered, bounds = _in_buckets(rows, some, hashes[some], ranges)
                codes = (each.take(ordered.rows, axis=0) for each in (touched.vectors, touched.queries))
                pieces.append(self._put(blobs, space, (type, at, ranges), ordered, bounds, codes))
        return Segment(steps=1, pieces=tuple(pieces))

    def merged_piece(self, blobs: Blobs, space: str, type: int, at: int) -> Piece:
        """Write one of the pieces of a segment that stands for all of these."""
        ranges = self.stretches(type)
        rows = self.read_stretch(blobs, at, ranges, type)
        ordered, bounds = _in_buckets(
            rows, np.arange(len(rows.rows)), self._hashes(rows.keys.with_hashes()), ranges
        )
        codes = (self.codes(blobs, ordered, of_queries=each) for each in (False, True))
        names = tuple(each.name_of(type) for each in self.segments if at == 0 and each.nodes_of(type))
        return self._put(blobs, space, (type, at, ranges), ordered, bounds, codes).model_copy(
            update={"made_of": names}
        )

    def _put(
        self,
        blobs: Blobs,
        space: str,
        place: tuple[int, int, int],
        rows: Rows,
        bounds: I64,
        codes: Iterator[U8],
    ) -> Piece:
        stored = replace(
            rows, rows=np.arange(len(rows.rows), dtype=np.int32), tables=np.zeros_like(rows.tables)
        )
        replaced = Shuffle.by(_Replaced(rows.night_rows), rows.night_tables, self.night_tables + 1)
        type, at, ranges = place
        return Piece(
            type=type,
            range=at,
            ranges=ranges,
            buckets=len(bounds) - 1,
            nodes=blobs.put_sections(
                space, pack_sections(Shuffle(stored, bounds)) + pack_sections(replaced)[:-1]
            ),
            vectors=blobs.put_table(space, next(codes)),
            queries=blobs.put_table(space, next(codes)) if self.has_queries else None,
        )

    def _read_buckets(self, blobs: Blobs, wanted: Sequence[tuple[int, int]]) -> Shuffle[Rows]:
        """Each is given by its piece's number and its own."""
        if not wanted:
            return Shuffle(Rows.empty(), np.zeros(1, np.int64))
        sections = blobs.read_sections([(self.pieces[number].nodes, bucket) for number, bucket in wanted])
        read = unpack_sections(Rows, sections)
        tables = np.array([self.night_tables + number for number, _ in wanted], np.int32)
        return Shuffle(replace(read.rows, tables=tables.repeat(np.diff(read.bounds))), read.bounds)

    @property
    def _type_names(self) -> list[str]:
        return [kind.name for kind in self.types]

    def _hashes(self, keys: Keys) -> I64:
        return keys.hash_ranges(self._type_names, 1 << _HASH_BITS).astype(np.int64)


_NO_ROWS: Final = np.empty(0, np.int32)
_NO_BUCKETS: Final[tuple[I64, I64, I64, I64]] = (np.empty(0, np.int64),) * 4


def _in_buckets(rows: Rows, some: I64, hashes: I64, ranges: int) -> tuple[Rows, I64]:
    buckets = len(some) // _BUCKET_NODES + 1
    order, bounds = group(((hashes * ranges * buckets >> _HASH_BITS) % buckets).astype(np.int32), buckets)
    return rows.take(some[order]), bounds


class View(Manifest):
    """A night with the steps up to one. Its shards and its parts are the night's, and the overlay wins."""

    base: Manifest
    overlay: Overlay
    step: BlobRef

    @classmethod
    def of(cls, night: Manifest, step: BlobRef, overlay: Overlay) -> Self:
        fields = {name: getattr(night, name) for name in Manifest.model_fields}
        fields |= {"types": overlay.types, "relations": overlay.relations}
        return cls.model_construct(**fields, base=night, overlay=overlay, step=step)

    @property
    def refs(self) -> list[BlobRef]:
        return [*self.base.refs, *self.overlay.refs]

    @cached_property
    def vector_tables(self) -> list[BlobRef]:
        return self.base.vector_tables + self.overlay.tables()

    @cached_property
    def query_tables(self) -> list[BlobRef]:
        return self.base.query_tables + self.overlay.tables(of_queries=True)


def is_step(contents: BlobRef) -> bool:
    return contents.space.endswith(OVERLAY)


def read_contents(blobs: Blobs, contents: BlobRef, night: Manifest | None = None) -> Manifest:
    """A night's manifest, or a step's `View`. Whoever has read the night already may pass it."""
    if not is_step(contents):
        return night or Manifest.read(blobs, contents)
    overlay = Overlay.read(blobs, contents)
    return View.of(night or Manifest.read(blobs, overlay.night), contents, overlay)


def segments_in_common(one: Manifest, other: Manifest | None) -> int:
    """With how many of the same they begin."""
    ours, theirs = (each.overlay.segments if isinstance(each, View) else () for each in (one, other))
    return sum(takewhile(bool, map(eq, ours, theirs)))


def night_of(contents: Manifest) -> Manifest:
    return contents.base if isinstance(contents, View) else contents


read_overlay: Callable[..., Overlay] = lru_cache(2)(Overlay.read)
"""For tasks. An export of changes reads two."""


def read_tables(blobs: Blobs, contents: BlobRef, *, of_queries: bool = False) -> list[BlobRef]:
    """For tasks, which must not read a whole manifest."""
    read = read_query_tables if of_queries else read_vector_tables
    if not is_step(contents):
        return read(blobs, contents)
    overlay: Overlay = read_overlay(blobs, contents)
    return read(blobs, overlay.night) + overlay.tables(of_queries=of_queries)


def read_whole_shard(
    blobs: Blobs, contents: BlobRef, number: int, shards: int, formula: BiasFormula
) -> tuple[Entries, F32, Degrees]:
    """Its entries, biases and degrees, with the rows of any steps in place of the night's."""
    overlay: Overlay | None = read_overlay(blobs, contents) if is_step(contents) else None
    [shard] = read_shards(blobs, overlay.night if overlay else contents, [number])
    entries = read_shard(blobs, shard, number)
    biases, degrees = read_biases(blobs, shard.buckets, entries.keys.types, formula)
    if overlay is None:
        return entries, biases, degrees
    rows = overlay.read_stretch(blobs, number, shards)
    keys = rows.keys.with_hashes()
    left = np.flatnonzero(keys.find(entries.keys) < 0)
    pairs = zip(
        (*entries[1:], biases), (rows.partitions, rows.tables, rows.rows, rows.biases(formula)), strict=True
    )
    *columns, biases = (np.append(old[left], new) for old, new in pairs)
    entries = Entries(Keys.joined([entries.keys.take(left), keys]), *columns)
    return entries, biases, Degrees.concatenated([degrees.take(left), rows.degrees])
