"""A published run, as `graphquilt.open` returns it."""

import os
import threading
import weakref
from collections.abc import Iterable, Iterator
from functools import partial
from typing import NamedTuple, Self

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike

from graphquilt.errors import UnknownNodeError, UsageError
from graphquilt.kernels.columns import F32, I32, Mask
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.linalg import unit
from graphquilt.pipeline.published import Manifest, NodeType
from graphquilt.reading import search, shards
from graphquilt.reading.ids import Id, Ids, id_array, listed, unknown
from graphquilt.reading.pin import Pin
from graphquilt.settings import DIMENSION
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
        self._small_types: dict[str, list[pa.RecordBatch]] = {}
        self._indexes: dict[str, search.TypeIndex] = {}
        self._indexing = threading.Lock()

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
        blobs = self._open_pin().prompt_blobs
        places = shards.find(blobs, self.manifest, Keys.of(types, asked))
        there = places.rows >= 0
        known[known.copy()] = there
        vectors = shards.gather(blobs, self.manifest, places.shards[there], places.rows[there])
        return Found(known, vectors, places.partitions[there])

    def scan(self, type: str | None = None) -> Iterator[pa.RecordBatch]:
        """Every node, or those of one type: batches of type, id, vector and partition, each of one type."""
        types = self.type_numbers([] if type is None else [type])
        return (
            batch
            for shard in range(len(self.manifest.shards))
            for _, batch in shards.batches(self.blobs, self.manifest, shard, types)
        )

    def similar(
        self, type: str, id: Id, among: str | None = None, k: int = 10, *, exact: bool = False
    ) -> list[search.Neighbour]:
        """The k nodes nearest to this one, itself aside, among a type: by default its own. See `nearest`.

        >>> run.similar("product", 17, among="term")
        """
        [found] = self.nearest(self.vectors(type, [id]), type if among is None else among, k + 1, exact=exact)
        return [other for other in found if (other.type, other.id) != (type, id)][:k]

    def nearest(
        self, vectors: ArrayLike, among: str, k: int = 10, *, exact: bool = False
    ) -> list[list[search.Neighbour]]:
        """For each vector, the k nodes of a type with the highest cosine, best first.

        A small type is always searched exactly. For a large one, the first call builds an index in the home,
        unless `exact` asks for a scan instead.
        """
        kind, queries = self.kind(among), np.array(vectors, np.float32, order="C", ndmin=2)
        if queries.shape[1:] != (DIMENSION,) or not np.isfinite(queries).all():
            raise UsageError(f"expected finite vectors of {DIMENSION} numbers, found shape {queries.shape}")
        if k < 1:
            raise UsageError(f"k must be at least 1, found {k}")
        queries = unit(queries)
        if kind.nodes <= search.SMALL_TYPE:
            if among not in self._small_types:
                self._small_types[among] = list(self.scan(among))
            return search.exact_nearest(self._small_types[among], kind, queries, k)
        if exact:
            return search.exact_nearest(self.scan(among), kind, queries, k)
        return self._index(kind).nearest(queries, k, partial(self.vectors, among))

    def fold_in(self, edges: Iterable[tuple[str, Id] | tuple[str, Id, float]]) -> F32:
        """A vector for a node that is newer than the run: the weighted mean of its neighbours' vectors.

        Each edge is the other end's type and id, and optionally a weight. Ends that are new too are ignored.

        >>> run.fold_in([("product", 17), ("product", 42, 5.0), ("term", "boots")])
        """
        ends: dict[str, list[tuple[Id, float]]] = {}
        for type, id, *weight in edges:
            ends.setdefault(type, []).append((id, float(weight[0]) if weight else 1.0))
        total = np.zeros(DIMENSION)
        for type, pairs in ends.items():
            weights = np.array([weight for _, weight in pairs])
            if not (np.isfinite(weights) & (weights >= 0)).all():
                raise UsageError(f"the weights of edges to {type} must be finite and not negative")
            found = self.find(type, [id for id, _ in pairs])
            total += weights[found.known] @ found.vectors
        if not total.any():
            raise UnknownNodeError(f"no edge with any weight leads to a node that run {self.id} has")
        return (total / np.linalg.norm(total)).astype(np.float32)

    def _index(self, kind: NodeType) -> search.TypeIndex:
        with self._indexing:
            if kind.name not in self._indexes:
                root = self._pin.home.path / "indexes"
                folder = root / self._pin.record.space / f"type-{self.manifest.types.index(kind)}"
                if not folder.exists():
                    ledger = self._pin.ledger
                    search.drop_indexes(root, {run.space for run in ledger.runs()} | ledger.held_spaces())
                    search.build_index(folder, kind, self.scan(kind.name))
                self._indexes[kind.name] = search.TypeIndex(folder, kind)
            return self._indexes[kind.name]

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
        return self._open_pin().blobs

    def _open_pin(self) -> Pin:
        if self._pin.closed.is_set():
            raise UsageError(f"this reader of run {self._pin.record.id} has been closed")
        return self._pin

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
