"""Removes the further copies that a late put, a store's absence or a move to another zone leaves behind,
and the extra ones that must make room.

A request to delete may arrive long after it was decided, when that copy has become one of the last. So the
store gives a *warrant* first, and deletes only within `WARRANT_SECONDS` of that, by its own clock. With the
warrant in hand, the caller checks that it alone may trim, and that two other stores have the blob. So
whenever a copy goes, two others were there moments before, and nobody else was removing either.
"""

import secrets
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from typing import Final

from graphquilt.errors import UnavailableError
from graphquilt.storage.blobs.disk import Condition
from graphquilt.storage.formats import BlobRef, is_scratch
from graphquilt.storage.transport import wire
from graphquilt.storage.transport.connections import StoreConnections
from graphquilt.storage.transport.links import HttpRequest
from graphquilt.storage.transport.placement import Ring
from graphquilt.storage.transport.survey import Findings, find_strays, survey

WARRANT_SECONDS: Final = 10.0
_BLOBS_PER_WARRANT: Final = 500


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
