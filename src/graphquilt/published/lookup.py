"""Reading a few nodes of a published run by key. `published.scan` reads whole shards."""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow.transport import Lookup
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns, Mask
from graphquilt.kernels.grouping import distinct, paired
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.quantization import Codes8
from graphquilt.published.format import Manifest, published_vectors, read_buckets
from graphquilt.published.scan import BiasFormula
from graphquilt.storage.blobs import BlobRef, Blobs

_BUCKETS_AT_ONCE = 4096
"""These hold about a million keys, which bounds a lookup's memory however many nodes it asks for."""


class _Vectors(Columns):
    codes: Codes8


class Located(NamedTuple):
    """What the buckets say about some nodes. A node that is not in the run has the row -1."""

    shards: I64
    rows: I32
    partitions: I32
    biases: F32
    """These and the fields below are zero unless `find` was given a formula."""
    degrees: I64
    has_edges: Mask
    """In any relation. Otherwise nothing is known of the node, and its vector is random."""

    def where(self, kept: Mask) -> Self:
        return type(self)._make(column[kept] for column in self)

    def vectors(self, blobs: Blobs, tables: Sequence[BlobRef]) -> F32:
        return published_vectors(self.codes(blobs, tables))

    def codes(self, blobs: Blobs, tables: Sequence[BlobRef]) -> U8:
        """Read these nodes' rows of the shards' tables, in one round trip and each only once."""
        firsts, row_of = distinct(paired(self.shards, self.rows))
        found = Lookup(blobs, tables, _Vectors).gather(
            self.shards[firsts].astype(np.int32), self.rows[firsts]
        )
        return found.codes.take(row_of, axis=0)


def find(blobs: Blobs, manifest: Manifest, keys: Keys, formula: BiasFormula | None = None) -> Located:
    """Read only the buckets that these keys hash to. That takes one round trip, or two with a formula."""
    shards, buckets = manifest.locate(keys)
    _, firsts, bucket_of = np.unique(paired(shards, buckets), return_index=True, return_inverse=True)
    wanted = [(manifest.shards[shards[at]], int(buckets[at])) for at in firsts]
    located = Located(
        shards=shards,
        rows=np.full(len(keys), -1, np.int32),
        partitions=np.zeros(len(keys), np.int32),
        biases=np.zeros(len(keys), np.float32),
        degrees=np.zeros(len(keys), np.int64),
        has_edges=np.zeros(len(keys), np.bool_),
    )
    for start in range(0, len(wanted), _BUCKETS_AT_ONCE):
        some = wanted[start : start + _BUCKETS_AT_ONCE]
        entries = read_buckets(blobs, some)
        asked = np.flatnonzero(bucket_of // _BUCKETS_AT_ONCE == start // _BUCKETS_AT_ONCE)
        hits = entries.keys.find(keys.take(asked))
        asked = asked[hits >= 0]
        hits = hits[hits >= 0]
        located.rows[asked] = entries.rows[hits]
        located.partitions[asked] = entries.partitions[hits]
        if formula:
            biases, degrees = formula.read_by_relation(blobs, some)
            located.biases[asked] = biases[hits]
            located.degrees[asked] = degrees.of(formula.relation)[hits]
            located.has_edges[asked] = degrees.relation_counts[hits] > 0
    return located
