"""Reads many sections or rows at once, from whichever storage nodes turn out to have them."""

import random
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.connections import Call, RequestGroup, StoreConnections
from graphquilt.storage.disk import Disk, OwnDisk
from graphquilt.storage.links import Request
from graphquilt.storage.placement import Ring

_ITEMS_PER_REQUEST = 4096
_ROWS_PER_REQUEST = 2 << 20
_FEW_FOR_EACH_NODE = 4


class Wanted(NamedTuple):
    """A batch of things to read. An *item* is a position in `refs`."""

    route: str
    refs: Sequence[BlobRef]
    encode: Callable[[list[int]], memoryview]
    """Makes the body of a request for these items."""
    read: Callable[[Disk, int], memoryview]
    """Takes an item from this machine's own disk instead."""
    accept: Callable[[int, memoryview], bool]
    """Is given the bytes that arrive for an item, and says whether they are sound."""
    rows: Sequence[int] = ()
    """How many rows each item asks for, if the blobs are tables."""


class Fetch:
    """One batched read, in which each item tries its blob's nodes in order."""

    def __init__(self, wanted: Wanted, stores: StoreConnections, ring: Ring) -> None:
        self._wanted = wanted
        self._stores = stores
        self._ring = ring
        self._missing = set(range(len(wanted.refs)))
        self._tries = [0] * len(wanted.refs)
        self._unsettled: dict[Call, list[int]] = {}
        self._suspects: set[str] = set()
        # The first copies of many blobs are spread evenly, and leaving the second copies unread keeps them
        # from crowding the page cache. The readers of only a few blobs share the load between both copies.
        is_few = len(wanted.refs) < _FEW_FOR_EACH_NODE * len(ring.names)
        self._second_copy_first = is_few and random.random() < 0.5

    def complete(self, here: OwnDisk | None) -> None:
        refs = self._wanted.refs
        if here:
            self._read_here(here)
        if not self._missing:
            return
        self._suspects = self._stores.suspects()

        failures: dict[str, str] = {}
        anyone_answered = False
        with RequestGroup(self._stores, self._stores.timing.patience) as group:
            self._ask_next(group, range(len(refs)))
            for call in group:
                anyone_answered |= call.succeeded
                if call.error:
                    failures[call.node] = f"{call.node}: {call.error}"
                self._ask_next(group, self._unsettled.pop(call, ()))
                # A prompt reply is read to its very end, so that its connection can be kept.
                if not self._missing and not self._unsettled:
                    break
        if self._missing and anyone_answered:
            raise BlobLostError(sorted({refs[item].digest for item in self._missing}), failures)
        if self._missing:
            failure = next(reversed(failures.values()), None)
            raise UnavailableError(f"waiting for any of {len(self._ring.names)} storage node(s); {failure}")

    def _read_here(self, here: OwnDisk) -> None:
        for item, ref in enumerate(self._wanted.refs):
            if here.name in self._ring.likely_holders(ref):
                self._receive(item, self._wanted.read(here, item))

    def _ask_next(self, group: RequestGroup, items: Iterable[int]) -> None:
        by_node = defaultdict(list)
        for item in items:
            if item in self._missing:
                for node in self._next_nodes(self._wanted.refs[item], self._tries[item]):
                    by_node[node].append(item)
                self._tries[item] += 1
        # Only so many requests are in flight. In a fixed order, all the readers that start together would
        # crowd the first nodes of a large cluster while the others stood idle.
        for node, share in random.sample(list(by_node.items()), len(by_node)):
            for batch in self._batches(share):
                request = Request(
                    "POST", self._wanted.route, self._wanted.encode(batch), self._receiver(batch)
                )
                self._unsettled[group.start(node, request)] = batch

    def _next_nodes(self, ref: BlobRef, tries: int) -> Sequence[str]:
        """The nodes to ask for a blob after so many tries. Suspects are asked last."""
        likely = list(self._ring.likely_holders(ref))
        if tries >= len(likely):
            # Ask all the remaining nodes at once, since a miss costs almost nothing.
            return list(self._ring.order(ref))[tries:] if tries == len(likely) else ()
        if self._second_copy_first:
            likely[:2] = reversed(likely[:2])
        if self._suspects:
            likely.sort(key=self._suspects.__contains__)
        return [likely[tries]]

    def _batches(self, items: list[int]) -> Iterator[list[int]]:
        start = 0
        rows = 0
        for end, item in enumerate(items, 1):
            if self._wanted.rows:
                rows += self._wanted.rows[item]
            if end == len(items) or end - start == _ITEMS_PER_REQUEST or rows > _ROWS_PER_REQUEST:
                yield items[start:end]
                start = end
                rows = 0

    def _receiver(self, batch: list[int]) -> Callable[[memoryview], None]:
        items = iter(batch)
        return lambda part: self._receive(next(items, None), part)

    def _receive(self, item: int | None, part: memoryview) -> None:
        """A second answer for an item is ignored, so that a corrupt one cannot overwrite the first."""
        if item in self._missing and self._wanted.accept(item, part):
            self._missing.remove(item)
