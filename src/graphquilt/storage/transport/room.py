"""Extra copies give way, so that whatever would fit with two copies of each blob goes on with more.

A repair makes an extra copy only while its disk keeps a *margin* free. Once a disk has under half of that
left, the leader moves or removes enough of its extra copies to win the margin back.
"""

import threading
from collections import Counter
from collections.abc import Collection, Sequence
from functools import partial
from typing import NamedTuple

from graphquilt.storage.formats import BlobRef, copies_wanted, fewest_copies
from graphquilt.storage.transport import wire
from graphquilt.storage.transport.connections import StoreConnections
from graphquilt.storage.transport.links import HttpRequest
from graphquilt.storage.transport.placement import Ring
from graphquilt.storage.transport.survey import survey

_WIDEST_MARGIN = 16 << 30


class _Room(NamedTuple):
    free: int
    total: int

    @property
    def margin(self) -> int:
        return min(self.total // 10, _WIDEST_MARGIN)


def _ask(stores: StoreConnections, ring: Ring) -> dict[str, _Room]:
    """A ring with no extra copies has nothing to ask."""
    return ask(stores, ring.names if ring.copies > fewest_copies(ring.copies) else ())


def ask(stores: StoreConnections, nodes: Collection[str]) -> dict[str, _Room]:
    """A file system that reports no size is left out."""
    rooms: dict[str, _Room] = {}

    def note(node: str, part: memoryview) -> None:
        rooms[node] = _Room(*map(int, bytes(part).split()))

    body, nodes = wire.request_body([]), set(nodes) - stores.silent()
    stores.broadcast((node, HttpRequest("POST", "/room", body, partial(note, node))) for node in nodes)
    return {node: room for node, room in rooms.items() if room.total}


class Allowances:
    """How many more bytes of extra copies each store may take. Safe to share between threads."""

    def __init__(self, left: dict[str, int]) -> None:
        self._left = left
        self._reserved = Counter[str]()
        self._changed = threading.Condition()

    def reserve(self, nodes: Sequence[str], size: int) -> list[str]:
        """Those of the stores that have room for it. If that hangs on a copy under way, this waits for it."""

        def is_decided(node: str) -> bool:
            return not size <= self._left.get(node, 0) < size + self._reserved[node]

        with self._changed:
            self._changed.wait_for(lambda: all(map(is_decided, nodes)))
            roomy = [node for node in nodes if self._left.get(node, size) >= size]
            self._reserved.update(dict.fromkeys(roomy, size))
        return roomy

    def settle(self, reserved: Sequence[str], size: int, used: Collection[str]) -> None:
        with self._changed:
            self._reserved.subtract(dict.fromkeys(reserved, size))
            for node in self._left.keys() & used:
                self._left[node] -= size
            self._changed.notify_all()


def allowances(stores: StoreConnections, ring: Ring) -> Allowances:
    return Allowances({node: room.free - room.margin for node, room in _ask(stores, ring).items()})


def shortages(stores: StoreConnections, ring: Ring) -> dict[str, int]:
    """How many bytes each store that is nearly full should free."""
    rooms = _ask(stores, ring).items()
    return {node: room.margin - room.free for node, room in rooms if room.free < room.margin / 2}


def in_the_way(stores: StoreConnections, ring: Ring, refs: Sequence[BlobRef]) -> dict[BlobRef, str]:
    """The blobs that should give up a copy, each with that copy's store. Few and large ones are chosen."""
    if not (lacking := shortages(stores, ring)):
        return {}
    fewest = fewest_copies(ring.copies)
    with_extras = {ref for ref in refs if copies_wanted(ref.space, ring.copies) > fewest}
    chosen = {}
    for blob in survey(
        stores, ring, sorted(with_extras, key=lambda ref: -ref.size), deep=False, patient=False
    ):
        needy = (node for node in blob.sound if lacking.get(node, 0) > 0)
        needless = [node for node in needy if blob._replace(sound=blob.sound - {node}).is_saved(ring)]
        if needless:
            chosen[blob.ref] = node = max(needless, key=lacking.__getitem__)
            lacking[node] -= blob.ref.size
    return chosen
