"""A published run, as `graphquilt.open` returns it."""

import os
import weakref
from collections.abc import Iterator
from typing import NamedTuple, Self

import numpy as np
import pyarrow as pa

from graphquilt.errors import UnknownNodeError, UsageError
from graphquilt.numerics.kernel import F32, I32, Mask
from graphquilt.numerics.keys import Keys
from graphquilt.pipeline.published import Manifest, NodeType
from graphquilt.reading import shards
from graphquilt.reading.ids import Ids, id_array, listed, unknown
from graphquilt.reading.pin import Pin
from graphquilt.storage.blobs import Blobs


class Found(NamedTuple):
    known: Mask
    """For each id asked for. The other fields have a row for each known one."""
    vectors: F32
    partitions: I32


class Run:
    """It stays on its run while newer ones are published, and is safe to share between threads."""

    def __init__(self, home: str | os.PathLike[str], run_id: str | None = None) -> None:
        self._pin = Pin(home, run_id)
        self._release = weakref.finalize(self, self._pin.close)
        record = self._pin.record
        assert record.manifest and record.facts, "a published run has both"
        self.id, self.digest = record.id, record.facts.digest
        self.manifest = Manifest.read(self.blobs, record.manifest)
        self.types = {kind.name: kind for kind in self.manifest.types}

    def vectors(self, type: str, ids: Ids) -> F32:
        """Unit vectors, as (len(ids), 128). Raises `UnknownNodeError` if the run lacks any of the nodes.

        >>> run.vectors("product", [17, 42])
        """
        ids = listed(ids)
        known, vectors, _ = self.find(type, ids)
        if len(missing := np.flatnonzero(~known)):
            raise unknown(self.id, self.kind(type), ids[int(missing[0])], len(missing))
        return vectors

    def find(self, type: str, ids: Ids) -> Found:
        """Like `vectors`, for ids of which some may be unknown."""
        asked = id_array(self.kind(type), listed(ids))
        known = asked.is_valid().to_numpy(zero_copy_only=False, writable=True)
        if asked.null_count:
            asked = asked.drop_null()
        types = np.full(len(asked), self.manifest.type_names.index(type), np.int32)
        places = shards.find(self.blobs, self.manifest, Keys.of(types, asked))
        there = places.rows >= 0
        known[known.copy()] = there
        vectors = shards.gather(self.blobs, self.manifest, places.shards[there], places.rows[there])
        return Found(known, vectors, places.partitions[there])

    def scan(self, type: str | None = None) -> Iterator[pa.RecordBatch]:
        """Every node, or those of one type: batches of type, id, vector and partition, each of one type."""
        types = self.type_numbers([] if type is None else [type])
        return (
            batch
            for shard in range(len(self.manifest.shards))
            for _, batch in shards.batches(self.blobs, self.manifest, shard, types)
        )

    def kind(self, type: str) -> NodeType:
        if type not in self.types:
            names = ", ".join(map(repr, self.types))
            raise UnknownNodeError(f"run {self.id} has no node type {type!r}; it has {names}")
        return self.types[type]

    def type_numbers(self, types: list[str]) -> list[int]:
        """Places in the manifest of these types; of all if none is named."""
        return sorted({self.manifest.types.index(self.kind(name)) for name in types or self.types})

    @property
    def blobs(self) -> Blobs:
        if self._pin.closed.is_set():
            raise UsageError(f"this reader of run {self._pin.record.id} has been closed")
        return self._pin.blobs

    def close(self) -> None:
        """Let retention have the run. This also happens when the reader is collected, or its process ends."""
        self._release()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        counts = ", ".join(f"{kind.nodes:,} {name}" for name, kind in self.types.items())
        return f"<run {self.id}: {counts}>"
