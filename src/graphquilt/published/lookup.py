"""Reading a few nodes of a published run by key. `published.scan` reads whole shards."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.grouping import paired
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.quantization import WIDTH_8
from graphquilt.published.format import Manifest, published_vectors, read_buckets
from graphquilt.published.scan import BiasFormula
from graphquilt.storage.blobs import BlobRef, Blobs

_BUCKETS_AT_ONCE = 4096
"""These hold about a million keys, which bounds a lookup's memory however many nodes it asks for."""


class Located(NamedTuple):
    """What the buckets say about some nodes. A node that is not in the run has the row -1."""

    shards: I64
    rows: I32
    partitions: I32
    biases: F32
    """These and the degrees are zero unless `find` was given a formula."""
    degrees: I64

    def vectors(self, blobs: Blobs, tables: Sequence[BlobRef]) -> F32:
        return published_vectors(self.codes(blobs, tables))

    def codes(self, blobs: Blobs, tables: Sequence[BlobRef]) -> U8:
        """Read these nodes' rows of the shards' tables, in one round trip and each only once."""
        if not len(self.rows):
            return np.empty((0, WIDTH_8), np.uint8)
        _, firsts, row_of = np.unique(paired(self.shards, self.rows), return_index=True, return_inverse=True)
        shards, starts = np.unique(self.shards[firsts], return_index=True)
        parts = np.split(self.rows[firsts].astype(np.uint32), starts[1:])
        wanted = [(tables[shard], rows) for shard, rows in zip(shards, parts, strict=True)]
        return blobs.gather_rows(wanted).take(row_of, axis=0)


def find(blobs: Blobs, manifest: Manifest, keys: Keys, formula: BiasFormula | None = None) -> Located:
    """Read only the buckets that these keys hash to. That takes one round trip, or two with a formula."""
    shards, buckets = manifest.locate(keys)
    _, firsts, bucket_of = np.unique(paired(shards, buckets), return_index=True, return_inverse=True)
    wanted = [(manifest.shards[shards[at]], int(buckets[at])) for at in firsts]
    located = Located(
        shards=shards,
        rows=np.full(len(keys), -1, np.int32),
        partitions=np.full(len(keys), -1, np.int32),
        biases=np.zeros(len(keys), np.float32),
        degrees=np.zeros(len(keys), np.int64),
    )
    for start in range(0, len(wanted), _BUCKETS_AT_ONCE):
        some = wanted[start : start + _BUCKETS_AT_ONCE]
        entries = read_buckets(blobs, some)
        asked = np.flatnonzero((start <= bucket_of) & (bucket_of < start + len(some)))
        hits = entries.keys.find(keys.take(asked))
        asked = asked[hits >= 0]
        hits = hits[hits >= 0]
        located.rows[asked] = entries.rows[hits]
        located.partitions[asked] = entries.partitions[hits]
        if formula:
            biases, degrees = formula.read(blobs, some)
            located.biases[asked] = biases[hits]
            located.degrees[asked] = degrees[hits]
    return located
