"""Decides which nodes a blob prefers. Every client computes the same answer, so no directory is needed."""

import functools
import itertools
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import TypeAlias

import numpy as np
from xxhash import xxh3_64_intdigest

from graphquilt.storage.formats import BlobRef, is_scratch, step_space

Roster: TypeAlias = tuple[str, ...]
"""The names of the workers that were there when a space was begun."""

COPIES = 2
LIKELY_HOLDERS = 4
"""Both copies are among this many of a blob's preferred nodes, unless three of those were down at once."""
_REMEMBERED = 100_000
_ROSTERS_REMEMBERED = 16


class Ring:
    """Rendezvous hashing: adding or removing a node leaves the others in the same order for every blob.

    A blob that has an *affinity* first prefers two nodes that are assigned round-robin. With hashing alone,
    some node would get three times its share of a step's blobs, and every reader would wait for it.

    The first of those two is the worker that the task with this number is sent to, so that it writes one
    copy, and reads its own inputs, without the network. A worker that is no storage node keeps only scratch.
    Every other copy is on a storage node.
    """

    def __init__(self, stores: Iterable[str], workers: Iterable[str] = ()) -> None:
        self.names = sorted(stores)
        self.workers = sorted(workers)
        self.everyone = sorted({*self.names, *self.workers})
        self._numbers = {name: number for number, name in enumerate(self.names)}
        self._hashes = np.array([xxh3_64_intdigest(name.encode()) for name in self.names], np.uint64)
        # A shuffle's tasks read the same blobs.
        self.likely_holders = functools.lru_cache(_REMEMBERED)(self._likely_holders)

    def order(self, ref: BlobRef) -> Iterator[str]:
        """Yield every node that may hold the blob once, starting with the one that it prefers most."""
        assigned = self._round_robin(ref)
        yield from assigned
        for number in (self._hashes * (int(ref.digest[:16], 16) | 1)).argsort().data:
            if self.names[number] not in assigned:
                yield self.names[number]

    def _likely_holders(self, ref: BlobRef) -> tuple[str, ...]:
        return tuple(itertools.islice(self.order(ref), LIKELY_HOLDERS))

    def _round_robin(self, ref: BlobRef) -> tuple[str, ...]:
        count = len(self.names)
        if ref.affinity is None or count < COPIES:
            return ()
        lap, first = divmod(ref.affinity, count)
        if self.workers:
            worker_lap, turn = divmod(ref.affinity, len(self.workers))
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
        yield from (name for name in super().order(ref._replace(affinity=None)) if name not in members)


@functools.lru_cache(_ROSTERS_REMEMBERED)
def _ring_of(roster: Roster) -> Ring:
    return Ring(roster, roster)
