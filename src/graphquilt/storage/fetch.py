"""Reads many sections or rows at once, from whichever storage nodes turn out to have them."""

import random
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial

from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.connections import Call, RequestGroup, StoreConnections
from graphquilt.storage.disk import Disk, OwnDisk
from graphquilt.storage.links import Request
from graphquilt.storage.placement import Ring

_ITEMS_PER_REQUEST = 4096
_ROWS_PER_REQUEST = 2 << 20
_FEW_FOR_EACH_NODE = 4


class Fetch:
    """One batched read, with an item for each of `refs`. Each item tries its blob's nodes in order.

    `encode` makes the body of a request for some items, and `weights` says how many rows each asks for.
    `read` takes one item from this machine's disk instead. `accept` is given the bytes that arrive for an
    item, and says whether they are sound.
    """

    def __init__(
        self,
        route: str,
        refs: Sequence[BlobRef],
        encode: Callable[[list[int]], memoryview],
        read: Callable[[Disk, int], memoryview],
        accept: Callable[[int, memoryview], bool],
        weights: Sequence[int] | None = None,
    ) -> None:
        self._route = route
        self._refs = refs
        self._encode = encode
        self._accept = accept
        self._read = read
        self._weights = weights or [0] * len(refs)
        self._missing = set(range(len(refs)))
        self._asked = [0] * len(refs)
        self._unsettled: dict[Call, list[int]] = {}
        self._anyone_answered = False

    def run(self, stores: StoreConnections, ring: Ring, here: OwnDisk | None) -> None:
        if here:
            self._read_here(ring, here)
        if not self._missing:
            return
        # The first copies of many blobs are spread evenly, and leaving the second copies unread keeps them
        # from crowding the page cache. The readers of only a few blobs share the load between both copies.
        swap = len(self._refs) < _FEW_FOR_EACH_NODE * len(ring.names) and random.random() < 0.5
        choose = partial(_choose, ring, stores.suspects(), swap)
        failures: dict[str, str] = {}
        with RequestGroup(stores, stores.timing.patience) as group:
            self._ask_next(group, choose, range(len(self._refs)))
            for call in group:
                self._anyone_answered |= call.succeeded
                if call.error:
                    failures[call.node] = f"{call.node}: {call.error}"
                self._ask_next(group, choose, self._unsettled.pop(call, ()))
                # A prompt reply is read to its very end, so that its connection can be kept.
                if not self._missing and not self._unsettled:
                    break
        if self._missing and self._anyone_answered:
            raise BlobLostError(sorted({self._refs[item].digest for item in self._missing}), failures)
        if self._missing:
            failure = next(reversed(failures.values()), None)
            raise UnavailableError(f"waiting for any of {len(ring.names)} storage node(s); {failure}")

    def _read_here(self, ring: Ring, here: OwnDisk) -> None:
        for item, ref in enumerate(self._refs):
            if here.name in ring.likely_holders(ref) and self._accept(item, self._read(here, item)):
                self._missing.remove(item)

    def _ask_next(
        self, group: RequestGroup, choose: Callable[[BlobRef, int], Sequence[str]], items: Iterable[int]
    ) -> None:
        by_node = defaultdict(list)
        for item in items:
            if item in self._missing:
                for node in choose(self._refs[item], self._asked[item]):
                    by_node[node].append(item)
                self._asked[item] += 1
        # Only so many requests are in flight. In a fixed order, all the readers that start together would
        # crowd the first nodes of a large cluster while the others stood idle.
        for node, share in random.sample(list(by_node.items()), len(by_node)):
            for batch in self._batches(share):
                request = Request("POST", self._route, self._encode(batch), self._receiver(batch))
                self._unsettled[group.start(node, request)] = batch

    def _batches(self, items: list[int]) -> Iterator[list[int]]:
        start = weight = 0
        for end, item in enumerate(items, 1):
            weight += self._weights[item]
            if end == len(items) or end - start == _ITEMS_PER_REQUEST or weight > _ROWS_PER_REQUEST:
                yield items[start:end]
                start = end
                weight = 0

    def _receiver(self, batch: list[int]) -> Callable[[memoryview], None]:
        items = iter(batch)

        def receive(part: memoryview) -> None:
            item = next(items, None)
            # A second answer for an item is ignored, so that a corrupt one cannot overwrite the first.
            if item is not None and item in self._missing and self._accept(item, part):
                self._missing.remove(item)

        return receive


def _choose(ring: Ring, suspects: set[str], swap: bool, ref: BlobRef, attempt: int) -> Sequence[str]:
    """The nodes to ask for a blob next. Suspects are asked last, and `swap` puts the second copy first."""
    likely: Sequence[str] = ring.likely_holders(ref)
    if attempt >= len(likely):
        # Ask all the remaining nodes at once, since a miss costs almost nothing.
        return list(ring.order(ref))[attempt:] if attempt == len(likely) else ()
    if swap:
        likely = (*likely[1::-1], *likely[2:])
    if suspects:
        likely = sorted(likely, key=suspects.__contains__)
    return likely[attempt : attempt + 1]
