"""Reading a few nodes of a published run by key. `pipeline.scan` reads whole shards."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.quantization import WIDTH_8
from graphquilt.pipeline.published import (
    Manifest,
    published_vectors,
    read_buckets,
)
from graphquilt.pipeline.scan import BiasFormula
from graphquilt.storage.blobs import BlobRef, Blobs

_BUCKETS_AT_ONCE = 4096
"""These hold about a million keys, which bounds a lookup's memory however many nodes it asks for."""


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


def gather(blobs: Blobs, tables: Sequence[BlobRef], shards: I64, rows: I32) -> F32:
    return published_vectors(gather_codes(blobs, tables, shards, rows))


def gather_codes(blobs: Blobs, tables: Sequence[BlobRef], shards: I64, rows: I32) -> U8:
    """Read the codes in these rows in one round trip. A row that is repeated is read only once."""
    if not len(rows):
        return np.empty((0, WIDTH_8), np.uint8)
    wanted, row_of = np.unique(shards << 32 | rows, return_inverse=True)
    numbers, starts = np.unique(wanted >> 32, return_index=True)
    parts = np.split(wanted.astype(np.uint32), starts[1:])
    tables = [tables[number] for number in numbers]
    return blobs.gather_rows(list(zip(tables, parts, strict=True))).take(row_of, axis=0)
