"""Finding last night's nodes again, so that tonight's run continues in the same space."""

from functools import lru_cache

import numpy as np

from graphquilt.dataflow import Table, Task
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, U8, Columns
from graphquilt.kernels.keys import Keys
from graphquilt.pipeline.common import Vectors
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.published import Manifest, published_vectors, read_shard
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import BlobRef, Blobs

NEW = -1


class History(Columns):
    """Where each node was in the previous run. All four columns are NEW for a node that was not in it."""

    partitions: I32
    partition_rows: I32
    shards: I32
    shard_rows: I32


class PublishedVectors(Columns):
    codes: quantization.Codes16


@lru_cache(1)
def _read_manifest(blobs: Blobs, ref: BlobRef) -> Manifest:
    """Each process reads it only once, because it grows to megabytes and lies on just two stores."""
    return Manifest.read(blobs, ref)


def last_run(task: Task) -> Manifest:
    assert task.spec.previous is not None
    return _read_manifest(task.blobs, task.spec.previous)  # type: ignore[arg-type]  # hashed by identity


def find_in_last_run(task: Task, keys: Keys, types: dict[str, bool]) -> History:
    """For the keys of one shard. Only the last run's shards that cover the same hashes are read."""
    found = np.full((4, len(keys)), NEW, np.int32)
    if task.spec.previous is None:
        return History(*found)
    manifest, shards = last_run(task), layout(task.spec).shards
    old_code_of = {(kind.name, kind.textual): code for code, kind in enumerate(manifest.types)}
    old_codes = np.array([old_code_of.get(kind, len(old_code_of)) for kind in types.items()], np.int32)
    wanted, count = Keys(old_codes[keys.types], keys.words, keys.lengths, keys.text), len(manifest.shards)
    for shard in range(task.index * count // shards, -(-(task.index + 1) * count // shards)):
        entries = read_shard(task.blobs, manifest.shards[shard])
        rows = entries.keys.find(wanted)
        known = np.flatnonzero(rows >= 0)
        rows = rows[known]
        found[:2, known] = entries.partitions[rows], entries.partition_rows[rows]
        found[2:, known] = np.full(len(rows), shard), rows
    return History(*found)


def last_codes(task: Task, partitions: I32, rows: I32) -> U8:
    """The nodes' vectors as last night's partitions saved them, before smoothing. New nodes get zeros."""
    codes = quantization.encode(np.zeros((1, DIMENSION), np.float32)).repeat(len(rows), axis=0)
    if len(known := np.flatnonzero(rows != NEW)):
        saved = Table(task.blobs, last_run(task).partitions, Vectors)
        codes[known] = saved.gather(partitions[known], rows[known]).codes
    return codes


def last_published_sample(task: Task, history: History, count: int) -> tuple[I32, F32]:
    """The ranks of about `count` nodes that were published last night, and the vectors that they had."""
    known = np.flatnonzero(history.shard_rows != NEW).astype(np.int32)
    known = known[:: len(known) // count + 1]
    if not len(known):
        return known, np.empty((0, DIMENSION), np.float32)
    published = Table(task.blobs, [shard.vectors for shard in last_run(task).shards], PublishedVectors)
    return known, published_vectors(published.gather(history.shards[known], history.shard_rows[known]).codes)
