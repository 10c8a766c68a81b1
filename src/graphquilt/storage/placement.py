"""Decides which nodes a blob prefers. Every client computes the same answer, so no directory is needed."""

import functools
import hashlib
import itertools
import zlib
from bisect import bisect
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import TypeAlias

import numpy as np

from graphquilt.storage.blobs import BlobRef, is_scratch, step_space

Roster: TypeAlias = tuple[str, ...]
"""The names of the workers that were there when a space was begun."""

COPIES = 2
LIKELY_HOLDERS = 4
"""Both copies are among this many of a blob's preferred nodes, unless three of those were down at once."""
_POINTS_PER_NODE = 256
_REMEMBERED = 100_000
_ROSTERS_REMEMBERED = 16


class Ring:
    """Consistent hashing: adding or removing a node leaves the others in the same order for every blob.

    A blob that has a *place* first prefers two nodes that are assigned round-robin. With hashing alone, some
    node would get three times its share of a step's few hundred blobs, and every reader would wait for it.

    The first of those two is the worker that the task with this number is sent to, so that it writes one
    copy, and reads its own inputs, without the network. A worker that is no storage node keeps only scratch.
    Every other copy is on a storage node.
    """

    def __init__(self, stores: Iterable[str], workers: Iterable[str] = ()) -> None:
        self.names = sorted(stores)
        self.workers = sorted(workers)
        self.everyone = sorted({*self.names, *self.workers})
        self._numbers = {name: number for number, name in enumerate(self.names)}
        stream = b"".join(
            hashlib.shake_128(name.encode()).digest(8 * _POINTS_PER_NODE) for name in self.names
        )
        points = np.frombuffer(stream, "<u8").astype(np.uint64)
        ranks = np.argsort(points, kind="stable")
        self._points = points[ranks].data
        self._owners = (ranks // _POINTS_PER_NODE).data
        self._known: dict[BlobRef, tuple[str, ...]] = {}

    def likely_holders(self, ref: BlobRef) -> tuple[str, ...]:
        """The first few nodes of `order`. They are cached, since a shuffle's tasks read the same blobs."""
        holders = self._known.get(ref)
        if holders is None:
            if len(self._known) >= _REMEMBERED:
                self._known.clear()
            holders = tuple(itertools.islice(self.order(ref), LIKELY_HOLDERS))
            self._known[ref] = holders
        return holders

    def order(self, ref: BlobRef) -> Iterator[str]:
        """Yield every node that may hold the blob once, starting with the one that it prefers most."""
        assigned = self._round_robin(ref)
        yield from assigned
        seen = {self._numbers[node] for node in assigned if node in self._numbers}
        start = bisect(self._points, int(ref.digest[:16], 16))
        for owner in itertools.chain(self._owners[start:], self._owners[:start]):
            if len(seen) == len(self.names):
                return
            if owner not in seen:
                seen.add(owner)
                yield self.names[owner]

    def _round_robin(self, ref: BlobRef) -> tuple[str, ...]:
        count = len(self.names)
        if ref.place is None or count < COPIES:
            return ()
        lap, first = divmod(ref.place, count)
        if self.workers:
            worker_lap, turn = divmod(ref.place, len(self.workers))
            if (worker := self.workers[turn]) in self._numbers:
                lap = worker_lap
                first = self._numbers[worker]
            elif is_scratch(ref.space):
                return worker, self.names[first]
        # Each lap pairs the nodes differently, so that a lost node's load falls on many others.
        second = (first + 1 + zlib.crc32(f"{ref.space}/{lap}".encode()) % (count - 1)) % count
        return self.names[first], self.names[second]


class ChangingRing(Ring):
    """Placement on workers that come and go.

    A blob prefers the workers of its space's *roster*, which never changes, as if they were the whole
    cluster. Those that have left are skipped, and those that joined later come last, for repairs to use.
    """

    def __init__(self, present: Collection[str], roster_of: Callable[[str], Roster]) -> None:
        super().__init__(present)
        self._roster_of = roster_of

    def order(self, ref: BlobRef) -> Iterator[str]:
        roster = self._roster_of(step_space(ref.space))
        yield from (name for name in _ring_of(roster).order(ref) if name in self._numbers)
        # Hashing alone keeps these in the same order, whoever else comes or goes.
        members = set(roster)
        yield from (name for name in super().order(ref._replace(place=None)) if name not in members)


@functools.lru_cache(_ROSTERS_REMEMBERED)
def _ring_of(roster: Roster) -> Ring:
    return Ring(roster, roster)
