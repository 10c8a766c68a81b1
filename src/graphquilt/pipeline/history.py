"""Finding last night's nodes again, so that tonight's run continues in the same space."""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from graphquilt.numerics import codes
from graphquilt.numerics.kernel import F32, I32, U8
from graphquilt.numerics.keys import Keys
from graphquilt.pipeline import exchange
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.published import Manifest, published_vectors, read_shard
from graphquilt.pipeline.tasks import Task
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import BlobRef, Blobs

NEW = -1


class History(NamedTuple):
    """Where each of a shard's nodes was in the previous run. All four are NEW for a node that was not."""

    partitions: I32
    seats: I32
    shards: I32
    rows: I32

    @classmethod
    def load(cls, task: Task) -> "History":
        stored = exchange.load(task, task.own_of("number.history"))
        return cls(*(stored.next() for _ in cls._fields))


@lru_cache(1)
def _read_manifest(blobs: Blobs, ref: BlobRef) -> Manifest:
    """Once for each process: it grows to megabytes, and lies on two stores."""
    return Manifest.read(blobs, ref)


def previous(task: Task) -> Manifest:
    assert task.spec.previous is not None
    return _read_manifest(task.blobs, task.spec.previous)  # type: ignore[arg-type]  # hashed by identity


def trace(task: Task, keys: Keys, types: dict[str, bool]) -> BlobRef:
    """Save the `History` of this shard's keys. Only the shards that cover the same hashes are read."""
    found = np.full((4, len(keys)), NEW, np.int32)
    if task.spec.previous is not None:
        manifest, shards = previous(task), layout(task.spec).shards
        places = {(kind.name, kind.textual): place for place, kind in enumerate(manifest.types)}
        then = np.array([places.get(kind, len(places)) for kind in types.items()], np.int32)
        wanted = Keys(then[keys.types], keys.words, keys.lengths, keys.text)
        count = len(manifest.shards)
        for shard in range(task.index * count // shards, -(-(task.index + 1) * count // shards)):
            entries = read_shard(task.blobs, manifest.shards[shard])
            rows = entries.keys.find(wanted)
            known = np.flatnonzero(rows >= 0)
            rows = rows[known]
            found[:, known] = entries.partitions[rows], entries.seats[rows], np.full(len(rows), shard), rows
    return exchange.save(task, *found)


def saved_codes(task: Task, partitions: I32, seats: I32) -> U8:
    """Last night's vectors as they were before the stitch; zero for new nodes."""
    table = codes.encode(np.zeros((1, DIMENSION), np.float32)).repeat(len(seats), axis=0)
    if len(known := np.flatnonzero(seats != NEW)):
        table[known] = exchange.gather(task.blobs, previous(task).partitions, partitions[known], seats[known])
    return table


def published_sample(task: Task, count: int) -> tuple[I32, F32]:
    """The ranks of some nodes that were published last night, and their vectors then."""
    history = History.load(task)
    known = np.flatnonzero(history.rows != NEW).astype(np.int32)
    known = known[:: len(known) // count + 1]
    if not len(known):
        return known, np.empty((0, DIMENSION), np.float32)
    tables = [shard.vectors for shard in previous(task).shards]
    table = exchange.gather(task.blobs, tables, history.shards[known], history.rows[known])
    return known, published_vectors(table)
