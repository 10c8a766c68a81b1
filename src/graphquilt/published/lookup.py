"""Reading a few nodes of a published run by key. `published.scan` reads them all."""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import NamedTuple, Protocol, Self

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels.columns import F32, I32, I64, U8, Mask
from graphquilt.kernels.grouping import bounds_of, distinct, paired
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.quantization import WIDTH_8
from graphquilt.published.directory import Entries, StoredBuckets, read_buckets
from graphquilt.published.format import BiasFormula, Manifest, gather_codes, published_vectors
from graphquilt.published.overlay import Rows, View
from graphquilt.published.resident import Block
from graphquilt.storage.blobs import BlobRef, Blobs

_BUCKETS_AT_ONCE = 4096
"""These hold about a million keys, which bounds a lookup's memory however many nodes it asks for."""


class Published(Protocol):
    """An open run, as far as is needed to look its nodes up."""

    manifest: Manifest

    @property
    def blobs(self) -> Blobs: ...


class Located(NamedTuple):
    """What the buckets say about some nodes. A node that is not in the run has the row -1."""

    tables: I32
    rows: I32
    partitions: I32
    biases: F32
    """These and the fields below are zero unless `find` was given a formula."""
    degrees: I64
    has_edges: Mask
    """In any relation. Otherwise nothing is known of the node, and its vector is random."""
    blocks: Sequence[Block] = ()
    """If the nodes are in memory, the `tables` are these."""

    @classmethod
    def nowhere(cls, count: int) -> Self:
        return cls(
            tables=np.zeros(count, np.int32),
            rows=np.full(count, -1, np.int32),
            partitions=np.zeros(count, np.int32),
            biases=np.zeros(count, np.float32),
            degrees=np.zeros(count, np.int64),
            has_edges=np.zeros(count, np.bool_),
        )

    def update(self, at: I64 | I32, rows: Rows, formula: BiasFormula | None) -> None:
        """Put an overlay's rows in these places."""
        self.tables[at], self.rows[at], self.partitions[at] = rows.tables, rows.rows, rows.partitions
        if formula:
            self.biases[at] = rows.biases(formula)
            self.degrees[at] = rows.degrees.of(formula.relation)
            self.has_edges[at] = rows.relation_counts > 0

    def where(self, kept: Mask) -> Self:
        return type(self)._make([*(column[kept] for column in self[:-1]), self.blocks])

    def vectors(self, blobs: Blobs, manifest: Manifest, *, of_queries: bool = False) -> F32:
        return published_vectors(self.codes(blobs, manifest, of_queries=of_queries))

    def codes(self, blobs: Blobs, manifest: Manifest, *, of_queries: bool = False) -> U8:
        """Read these nodes' rows of the run's tables, in one round trip and each only once."""
        if self.blocks or not len(self.rows):
            codes = np.empty((len(self.rows), WIDTH_8), np.uint8)
            for table in set(self.tables.tolist()):
                at = self.tables == table
                codes[at] = self.blocks[table].codes(self.rows[at], of_queries=of_queries)
            return codes
        tables = manifest.query_tables if of_queries else manifest.vector_tables
        firsts, row_of = distinct(paired(self.tables.astype(np.int64), self.rows))
        return gather_codes(blobs, tables, self.tables[firsts], self.rows[firsts]).take(row_of, axis=0)


def find(blobs: Blobs, manifest: Manifest, keys: Keys, formula: BiasFormula | None = None) -> Located:
    """Read only the buckets that these keys hash to. That takes one round trip, and one for any steps."""
    if len(keys) and (blocks := manifest.resident.get(keys.types[0])) and (keys.types == keys.types[0]).all():
        return _find_in_memory(blocks, keys, formula)
    located = _find_in_night(blobs, manifest, keys, formula)
    if isinstance(manifest, View):
        at_once = _BUCKETS_AT_ONCE * 4 // len(manifest.overlay.segments)
        order = np.arange(len(keys))
        if len(keys) > at_once:  # Keys of the same buckets go together, so that each is read once.
            order = np.argsort(keys.hash_ranges(manifest.type_names, 1 << 31))
        for start in range(0, len(keys), at_once):
            some = order[start : start + at_once]
            found, rows = manifest.overlay.find(blobs, keys.take(some) if len(some) < len(keys) else keys)
            located.update(some[found], rows, formula)
    return located


def hits_in_buckets(
    blobs: Blobs, manifest: Manifest, keys: Keys, *, with_degrees: bool
) -> Iterator[tuple[StoredBuckets, Entries, I64, I32]]:
    """Some buckets at a time, with their entries, the keys that are among those, and where those are."""
    shards, buckets = manifest.locate(keys)
    _, firsts, bucket_of = np.unique(paired(shards, buckets), return_index=True, return_inverse=True)
    wanted = [(manifest.shards[shards[at]], int(buckets[at])) for at in firsts]
    for start in range(0, len(wanted), _BUCKETS_AT_ONCE):
        stored = read_buckets(blobs, wanted[start : start + _BUCKETS_AT_ONCE], with_degrees=with_degrees)
        entries, sizes = stored.entries(shards[firsts[start : start + _BUCKETS_AT_ONCE]])
        hits = entries.keys.find_in_groups(bounds_of(sizes), keys, groups=bucket_of - start)
        yield stored, entries, np.flatnonzero(hits >= 0), hits[hits >= 0]


def _find_in_memory(blocks: Sequence[Block], keys: Keys, formula: BiasFormula | None) -> Located:
    located = Located.nowhere(len(keys))._replace(blocks=blocks)
    for table, block in enumerate(blocks):
        found = block.find(keys)
        if len(at := np.flatnonzero(found >= 0)):
            rows = found[at]
            located.tables[at], located.rows[at], located.partitions[at] = table, rows, block.partitions[rows]
            if formula:
                located.biases[at], located.degrees[at] = (each[rows] for each in block.scores(formula))
                located.has_edges[at] = block.has_edges[rows]
    return located


def _find_in_night(blobs: Blobs, manifest: Manifest, keys: Keys, formula: BiasFormula | None) -> Located:
    located = Located.nowhere(len(keys))
    for stored, entries, asked, hits in hits_in_buckets(blobs, manifest, keys, with_degrees=bool(formula)):
        located.tables[asked] = entries.tables[hits]
        located.rows[asked] = entries.rows[hits]
        located.partitions[asked] = entries.partitions[hits]
        if formula:
            biases, degrees = stored.biases(entries.keys.types, formula)
            located.biases[asked] = biases[hits]
            located.degrees[asked] = degrees.of(formula.relation)[hits]
            located.has_edges[asked] = degrees.relation_counts[hits] > 0
    return located


def are_lost(blobs: Blobs, manifest: Manifest, keys: Keys, missed: Collection[str]) -> Mask:
    """Whether each node needs a blob that is gone, or one whose digest a read has `missed`."""

    def lacking(numbers: NDArray[np.integer], refs_of: Callable[[int], Iterable[BlobRef | None]]) -> Mask:
        pairs = [(number, ref) for number in np.unique(numbers) for ref in refs_of(number) if ref]
        refs = list({ref for _, ref in pairs})
        unfound = [ref for ref, some in zip(refs, blobs.audit(refs, deep=False), strict=True) if not some]
        gone = set(blobs.gone(unfound, overdue=True))
        return np.isin(numbers, [number for number, ref in pairs if ref in gone or ref.digest in missed])

    def of_shard(number: int) -> list[BlobRef | None]:
        shard = manifest.shards[number]
        return [shard.keys, shard.degrees, shard.popularity]

    lost = lacking(manifest.locate(keys)[0], of_shard)
    others = np.flatnonzero(~lost)
    located = find(blobs, manifest, keys.take(others))
    known = located.rows >= 0
    tables = list(zip(manifest.vector_tables, manifest.query_tables, strict=True))
    lost[others[known]] = lacking(located.tables[known], tables.__getitem__)
    return lost
