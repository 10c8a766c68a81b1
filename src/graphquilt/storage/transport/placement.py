"""Decides which nodes a blob prefers. Every client computes the same answer, so no directory is needed."""

import functools
import itertools
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from graphquilt.storage.formats import FOR_NEXT_RUN, SCRATCH, SPARE, BlobRef, is_scratch, step_space
from graphquilt.storage.shares import Shares

Roster: TypeAlias = tuple[str, ...]
"""The names of the workers that were there when a space was begun."""

COPIES = 2
_LIKELY_SPARES = 2
_REMEMBERED = 100_000
_PRIME = 2_654_435_761


class Ring:
    """Rendezvous hashing: adding or removing a node leaves the others in the same order for every blob.

    A blob that has an *affinity* first prefers two nodes that are assigned round-robin. With hashing alone,
    some node would get three times its share of a step's blobs, and every reader would wait for it.

    The first of those two is the worker that the task with this number is sent to, so that it writes one
    copy, and reads its own inputs, without the network. A worker that is no storage node keeps only scratch.
    Every other copy is on a storage node. All the scratch and the cache of one affinity prefer the same
    nodes, in every step and on every night, so its second holder can stand in for the first.

    The nodes that a blob prefers most are in different zones. A node with no zone is a zone of its own.
    """

    def __init__(
        self,
        stores: Iterable[str],
        workers: Iterable[str] = (),
        zones: Mapping[str, str] | None = None,
        copies: int = COPIES,
    ) -> None:
        self.names = sorted(stores)
        self.workers = sorted(workers)
        self.everyone = sorted({*self.names, *self.workers})
        self.zones = dict(zones or {})
        self.copies = 1 if len(self.names) == 1 else copies
        self.reach = copies + _LIKELY_SPARES
        """All copies are among this many of a blob's preferred nodes, unless three of those were down."""
        self._numbers = {name: number for number, name in enumerate(self.names)}
        self._hashes = np.array([xxh3_64_intdigest(name.encode()) for name in self.names], np.uint64)
        sizes = Counter(map(self.zone_of, self.names))
        self._store_zones = set(sizes)
        self._largest_zone = max(sizes.values(), default=0)
        circle = sorted(self.names, key=lambda name: (-sizes[self.zone_of(name)], self.zone_of(name)))
        self._places = {name: place for place, name in enumerate(circle)}
        self._circle = np.array([self._numbers[name] for name in circle * 2])
        """The stores' numbers, zone by zone from the largest, twice round."""
        # A shuffle's tasks read the same blobs.
        self.likely_holders = functools.lru_cache(_REMEMBERED)(self._likely_holders)
        self._by_affinity: dict[tuple[int, bool], tuple[str, ...]] = {}
        self._shares: tuple[Mapping[str, float], dict[int, Shares]] = ({}, {})

    def are_few(self, nodes: Collection[str]) -> bool:
        return 2 * len(nodes) < len(self.everyone)

    def roster_of(self, space: str) -> Sequence[str]:
        return self.workers

    def shares(self, space: str, speeds: Mapping[str, float]) -> Shares:
        if speeds is not (known := self._shares)[0]:
            known = self._shares = (speeds, known[1] if speeds == known[0] else {})
        roster = self.roster_of(space)
        if (key := id(roster)) not in known[1]:
            scratch = BlobRef.listed(step_space(space) + SCRATCH, "0", 0)
            known[1][key] = Shares(
                roster, lambda p: self.likely_holders(scratch._replace(affinity=p)), speeds
            )
        return known[1][key]

    def preferred(self, ref: BlobRef, speeds: Mapping[str, float]) -> Sequence[str]:
        """The likely holders, in the order that these speeds give them."""
        likely = self.likely_holders(ref)
        if ref.affinity is None or not speeds:
            return likely
        return self.shares(ref.space, speeds).in_order(likely, ref.affinity)

    def worker_apart(self, ref: BlobRef) -> str:
        """The usual home of the tasks with the blob's affinity, if that is no storage node."""
        worker = (
            self.workers[ref.affinity % len(self.workers)]
            if self.workers and ref.affinity is not None
            else ""
        )
        return "" if worker in self._numbers else worker

    def zone_of(self, node: str) -> str:
        return self.zones.get(node) or f"node {node}"

    def zones_of(self, nodes: Iterable[str]) -> set[str]:
        return set(map(self.zone_of, nodes))

    def fewest_zones(self, ref: BlobRef) -> int:
        """In how many zones a blob must be, however many are down. The loss of one never stops a write."""
        return 2 if len(self._store_zones) > 2 and not is_scratch(ref.space) else 1

    def order(self, ref: BlobRef) -> Iterator[str]:
        """Yield every node that may hold the blob once, starting with the one that it prefers most."""
        if ref.affinity is not None and ref.space.endswith((SCRATCH, FOR_NEXT_RUN)):
            ref = ref._replace(digest=xxh3_64_hexdigest(b"%d" % ref.affinity))
        chosen = self._first_two(ref)
        yield from chosen
        ranked = self._scores(ref).argsort().data

        def others() -> Iterator[str]:
            return (self.names[number] for number in ranked if self.names[number] not in chosen)

        unused = self._store_zones - self.zones_of(chosen) if self.zones else set()
        while self.zones and len(chosen) < self.reach and (best := next(others(), None)):
            unused = unused or set(self._store_zones)
            chosen.append(next((name for name in others() if self.zone_of(name) in unused), best))
            unused.discard(self.zone_of(chosen[-1]))
            yield chosen[-1]
        yield from others()

    def _likely_holders(self, ref: BlobRef) -> tuple[str, ...]:
        if ref.affinity is None or not ref.space.endswith((SCRATCH, FOR_NEXT_RUN)):
            return self._first_in_order(ref)
        if (key := (ref.affinity, ref.space.endswith((SCRATCH, SPARE)))) not in self._by_affinity:
            self._by_affinity[key] = self._first_in_order(ref)
        return self._by_affinity[key]

    def _first_in_order(self, ref: BlobRef) -> tuple[str, ...]:
        return tuple(itertools.islice(self.order(ref), self.reach))

    def _scores(self, ref: BlobRef) -> NDArray[np.uint64]:
        return self._hashes * np.uint64(int(ref.digest[:16], 16) | 1)

    def _first_two(self, ref: BlobRef) -> list[str]:
        count = len(self.names)
        if count < COPIES:
            return []
        if ref.affinity is None:
            scores = self._scores(ref)
            best = self.names[scores.argmin()]
            partners = self._partners(best)
            return [best, self.names[partners[scores[partners].argmin()]]]
        lap, number = divmod(ref.affinity, count)
        first = store = self.names[number]
        if self.workers:
            worker_lap, turn = divmod(ref.affinity, len(self.workers))
            if (worker := self.workers[turn]) in self._numbers:
                lap = worker_lap
                first = store = worker
            elif ref.space.endswith((SCRATCH, SPARE)):
                first = worker
        if self.zone_of(first) != self.zone_of(store):
            return [first, store]
        # Each lap pairs the nodes differently, so that a lost node's load falls on many others.
        partners = self._partners(store)
        is_lasting = ref.space.endswith((SCRATCH, FOR_NEXT_RUN))
        stride = (lap + 1) * _PRIME if is_lasting else zlib.crc32(f"{ref.space}/{lap}".encode())
        return [first, self.names[partners[stride % len(partners)]]]

    def _partners(self, store: str) -> NDArray[np.int64]:
        """The numbers of the stores that may have the second copy, if this one has the first.

        A step round the circle that is as long as the largest zone, either way, ends in another zone. If all
        stores take the same step, each is reached once, so zones of any sizes are loaded alike. Only a zone
        with half the stores or more cannot be: the others then take one copy of everything.
        """
        count = len(self.names)
        place = self._places[store]
        largest = self._largest_zone if len(self._store_zones) > 1 else 1
        if 2 * largest < count:
            return self._circle[place + largest : place + count - largest + 1]
        return np.roll(self._circle[largest:count] if place < largest else self._circle[:largest], place)


class ChangingRing(Ring):
    """Placement on workers that come and go.

    A blob prefers the workers of its space's *roster*, which never changes, as if they were the whole
    cluster. Those that have left are skipped, and those that joined later come last, for repairs to use.
    `zones` has those of the workers that have left, too.
    """

    def __init__(
        self, present: Collection[str], roster_of: Callable[[str], Roster], zones: Mapping[str, str]
    ) -> None:
        super().__init__(present, zones=zones)
        self._roster_of = roster_of
        self._ring_of = functools.cache(lambda roster: Ring(roster, roster, zones))

    def roster_of(self, space: str) -> Roster:
        return self._roster_of(step_space(space))

    def _likely_holders(self, ref: BlobRef) -> tuple[str, ...]:
        usual = self._ring_of(self.roster_of(ref.space))._likely_holders(ref)
        are_all_there = sum(name in self._numbers for name in usual) == self.reach
        return usual if are_all_there else self._first_in_order(ref)

    def order(self, ref: BlobRef) -> Iterator[str]:
        roster = self.roster_of(ref.space)
        yield from (name for name in self._ring_of(roster).order(ref) if name in self._numbers)
        # Hashing alone keeps these in the same order, whoever else comes or goes.
        members = set(roster)
        yield from (name for name in super().order(ref._replace(affinity=None)) if name not in members)
