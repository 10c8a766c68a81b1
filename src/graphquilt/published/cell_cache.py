"""The cells that a reader keeps in memory. They lie end to end, so that one call of a kernel scans any."""

import threading
from collections.abc import Callable, Hashable
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from graphquilt.forks import after_fork
from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.quantization import WIDTH_8
from graphquilt.kernels.top_k import Targets


class Candidates(NamedTuple):
    """Some nodes of one type."""

    ids: pa.Array
    codes: U8
    biases: F32
    """It is NaN for a node that must not be offered."""
    degrees: I64

    def take(self, rows: I32 | I64) -> "Candidates":
        return Candidates(self.ids.take(rows), self.codes[rows], self.biases[rows], self.degrees[rows])


class Cached(NamedTuple):
    """What is in memory of one index. A cell's rows never change once its start has been set."""

    targets: Targets
    """A target's name is its *place*, which is its position among all the cells of the index."""
    degrees: I64
    starts: I64
    """Each cell's first row, or -1."""
    ids: dict[int, pa.Array]
    """By cell."""


def places_of(bounds: I64, cells: I64) -> I64:
    """Those of the nodes of these cells. `bounds` has the first place of every cell."""
    sizes = bounds[cells + 1] - bounds[cells]
    rows = bounds_of(sizes)
    places: I64 = np.arange(rows[-1]) + (bounds[cells] - rows[:-1]).repeat(sizes)
    return places


class _Arena:
    def __init__(self, rows: int) -> None:
        """The system gives it memory only as it is filled."""
        self.targets = Targets(
            np.empty((rows, WIDTH_8), np.uint8), np.empty(rows, np.float32), np.empty(rows, np.int64)
        )
        self.degrees = np.empty(rows, np.int64)
        self.used = 0
        self._indexes: dict[Hashable, Cached] = {}

    def of(self, index: Hashable, cells: int) -> Cached:
        return self._indexes.get(index) or self._indexes.setdefault(
            index, Cached(self.targets, self.degrees, starts=np.full(cells, -1), ids={})
        )


class CellCache:
    """Holds so many nodes, of any indexes. Threads may share it.

    When it is full it begins a new arena. The old one is freed once no search is scanning it.
    """

    def __init__(self, nodes: int) -> None:
        self.capacity = nodes
        self._arena = _Arena(0)
        self._renew_lock()
        after_fork(self, CellCache._renew_lock)

    def _renew_lock(self) -> None:
        self._lock = threading.Lock()

    def fetch(self, index: Hashable, bounds: I64, cells: I64, read: Callable[[I64], Candidates]) -> Cached:
        """Have these distinct cells in memory. `bounds` are the places of all the cells of the index."""
        cached = self._arena.of(index, len(bounds) - 1)
        if cached.starts[cells].min() >= 0:
            return cached
        with self._lock:
            arena = self._arena
            missing = cells[arena.of(index, len(bounds) - 1).starts[cells] < 0]
            rows = bounds_of(bounds[missing + 1] - bounds[missing])
            if arena.used + rows[-1] > len(arena.degrees):
                missing, rows = cells, bounds_of(bounds[cells + 1] - bounds[cells])
                arena = self._arena = _Arena(max(self.capacity, rows[-1]))
            room = slice(arena.used, arena.used + rows[-1])
            arena.used = room.stop

        cached = arena.of(index, len(bounds) - 1)
        if not len(missing):  # Another thread has just read them.
            return cached
        nodes = read(missing)
        sizes = np.diff(rows)
        cached.targets.codes[room] = nodes.codes
        cached.targets.biases[room] = nodes.biases
        cached.targets.names[room] = places_of(bounds, missing)
        cached.degrees[room] = nodes.degrees
        cached.ids.update(
            zip(missing.tolist(), map(nodes.ids.slice, rows.tolist(), sizes.tolist()), strict=True)
        )
        cached.starts[missing] = room.start + rows[:-1]
        return cached
