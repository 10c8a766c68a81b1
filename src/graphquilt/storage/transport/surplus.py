"""Removes the further copies that a late put, a store's absence or a move to another zone leaves behind,
and the extra ones that must make room.

A request to delete may arrive long after it was decided, when that copy has become one of the last. So the
store gives a *warrant* first, and deletes only within `WARRANT_SECONDS` of that, by its own clock. With the
warrant in hand, the caller checks that it alone may trim, and that two other stores have the blob. So
whenever a copy goes, two others were there moments before, and nobody else was removing either.

Extra copies give way, so that whatever would fit with two copies of each blob goes on with more.

A repair makes an extra copy only while its disk keeps a *margin* free. Once a disk has under half of that
left, the leader moves or removes enough of its extra copies to win the margin back. While a run
waits for room, each disk must have several margins free.
"""

import secrets
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial
from typing import Final, NamedTuple

from graphquilt.errors import UnavailableError
from graphquilt.storage.blobs.disk import Condition
from graphquilt.storage.formats import BlobRef, fewest_copies, is_scratch
from graphquilt.storage.kinds import copies_wanted
from graphquilt.storage.transport import wire
from graphquilt.storage.transport.connections import StoreConnections
from graphquilt.storage.transport.links import HttpRequest
from graphquilt.storage.transport.placement import Ring
from graphquilt.storage.transport.survey import Findings, find_strays, survey

WARRANT_SECONDS: Final = 10.0
_BLOBS_PER_WARRANT: Final = 500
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


def shortages(stores: StoreConnections, ring: Ring, margins: int = 1) -> dict[str, int]:
    """How many bytes each store should free that lacks over half a margin of so many."""
    lacking = ((node, margins * room.margin - room.free, room) for node, room in _ask(stores, ring).items())
    return {node: size for node, size, room in lacking if size > room.margin / 2}


def in_the_way(
    stores: StoreConnections, ring: Ring, refs: Sequence[BlobRef], margins: int
) -> dict[BlobRef, str]:
    """The blobs that should give up a copy, each with that copy's store. Few and large ones are chosen."""
    if not (lacking := shortages(stores, ring, margins)):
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


class Warrants:
    """A store's side. Its processes must fork after this is made. No warrant outlasts a restart."""

    def __init__(self) -> None:
        self._issuer = secrets.token_hex(8)

    def issue(self) -> str:
        return f"{self._issuer} {time.clock_gettime(time.CLOCK_BOOTTIME)}"

    def check(self, warrant: str) -> None:
        issuer, _, issued = warrant.partition(" ")
        now = time.clock_gettime(time.CLOCK_BOOTTIME)
        if not (issuer == self._issuer and now - float(issued) < WARRANT_SECONDS):
            raise UnavailableError("the warrant has expired")


def trim(
    stores: StoreConnections,
    ring: Ring,
    refs: Sequence[BlobRef],
    in_the_way: Mapping[BlobRef, str],
    catalog: str,
    may_trim: Callable[[], bool],
) -> None:
    """Remove the copies that are `in_the_way`, and one of each other precious blob that has too many."""
    refs = [ref for ref in dict.fromkeys(refs) if not (is_scratch(ref.space) or ref in in_the_way)]
    listed = survey(stores, ring, refs, deep=False, quick=True)
    find_strays(stores, ring, listed, deep=False, skipping=stores.silent())
    plentiful = [blob.ref for blob in listed if blob.lacking(ring) < 0]

    def is_plentiful(blob: Findings) -> bool:
        if node := in_the_way.get(blob.ref):
            return blob._replace(sound=blob.sound - {node}).is_saved(ring)
        return blob.lacking(ring) < 0

    surplus = [
        (in_the_way.get(blob.ref) or _least_needed(ring, blob), blob.ref)
        for blob in survey(stores, ring, [*in_the_way, *plentiful], deep=True, patient=False)
        if is_plentiful(blob)
    ]

    def can_spare(blob: Findings, node: str) -> bool:
        if blob.ref in in_the_way:
            return blob.is_saved(ring)
        return blob._replace(others=blob.others | {node: Condition.MISSING}).lacking(ring) <= 0

    for node, share in wire.shares(surplus, _BLOBS_PER_WARRANT):
        if not (warrant := _take_warrant(stores, node, catalog)):
            continue
        if not may_trim():
            return
        elsewhere = survey(stores, ring, share, deep=False, patient=False, without=[node])
        spare = [blob for blob in elsewhere if can_spare(blob, node)]
        items = [(blob.ref.space, blob.ref.digest, warrant) for blob in spare]
        stores.broadcast([(node, HttpRequest("POST", "/trim", wire.request_body(items), catalog=catalog))])


def _least_needed(ring: Ring, blob: Findings) -> str:
    """The least preferred holder in the zone that has most copies."""
    holders = [node for node in ring.order(blob.ref) if node in blob.sound]
    crowding = Counter(map(ring.zone_of, holders))
    return max(reversed(holders), key=lambda node: crowding[ring.zone_of(node)])


def _take_warrant(stores: StoreConnections, node: str, catalog: str) -> str:
    parts: list[memoryview] = []
    stores.broadcast([(node, HttpRequest("POST", "/warrant", wire.request_body([]), parts.append, catalog))])
    return b"".join(parts).decode()
