"""Finds out which storage nodes hold each of many blobs."""

import json
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import partial
from itertools import filterfalse, islice
from typing import NamedTuple

from graphquilt.errors import UnavailableError
from graphquilt.storage.blobs import BlobRef, is_scratch
from graphquilt.storage.blobs.disk import Condition, Copies
from graphquilt.storage.formats import fewest_copies
from graphquilt.storage.grouping import grouped
from graphquilt.storage.kinds import copies_wanted
from graphquilt.storage.transport import wire
from graphquilt.storage.transport.connections import StoreConnections
from graphquilt.storage.transport.links import HttpRequest
from graphquilt.storage.transport.placement import COPIES, Ring

_CONDITIONS = {condition.value: condition for condition in Condition}
_TRICKLE_BYTES = 200 * (wire.LENGTH.size + 1)
"""A disk that gives fewer answers than these in the time after which a node is late must hold up nobody."""


class Findings(NamedTuple):
    ref: BlobRef
    sound: set[str]
    others: dict[str, Condition]
    """What each of the other nodes that answered said."""

    @property
    def corrupt(self) -> set[str]:
        return {node for node, found in self.others.items() if found.copies.corrupt}

    @property
    def unreadable(self) -> set[str]:
        return {node for node, found in self.others.items() if found is Condition.UNREADABLE}

    def lacking(self, ring: Ring) -> int:
        """How many copies must be added, so that it has enough, in as many zones as could take one."""
        wanted = copies_wanted(self.ref.space, ring.copies)
        lacking = wanted - len(self.sound)
        if not ring.zones:
            return lacking
        fit = (node for node, found in self.others.items() if found is not Condition.UNKNOWN)
        held = ring.zones_of(self.sound)
        zones_wanted = min(wanted, max(len(held | ring.zones_of(fit)), ring.fewest_zones(self.ref)))
        return max(lacking, zones_wanted - len(held)) if len(held) < zones_wanted else lacking

    def is_saved(self, ring: Ring) -> bool:
        wanted = copies_wanted(self.ref.space, fewest_copies(ring.copies))
        zones = min(wanted, ring.fewest_zones(self.ref))
        return len(self.sound) >= wanted and len(ring.zones_of(self.sound)) >= zones

    def copies(self, ring: Ring) -> Copies:
        """A copy that should be in another zone does not count."""
        return Copies(copies_wanted(self.ref.space, ring.copies) - self.lacking(ring), len(self.corrupt))


def survey(
    stores: StoreConnections,
    ring: Ring,
    refs: Sequence[BlobRef],
    *,
    deep: bool,
    quick: bool = False,
    patient: bool = True,
    without: Collection[str] = (),
) -> list[Findings]:
    """Ask each blob's preferred nodes, and then more and more nodes about those that are short of copies.

    We wait for silent nodes only if we are `patient` and a blob would otherwise be declared lost, since
    that may make the driver recompute it. The nodes in `without` are never asked. A `quick` survey asks only
    each blob's likely holders.
    """
    blobs = [Findings(ref, sound=set(), others={}) for ref in refs]
    left_out = set(without)
    silent = set(without) if deep else stores.silent().union(without)

    def order(ref: BlobRef, start: int, stop: int) -> Iterable[str]:
        if stop <= ring.reach and left_out.isdisjoint(likely := ring.likely_holders(ref)):
            return likely[start:stop]
        return islice(filterfalse(left_out.__contains__, ring.order(ref)), start, stop)

    def first_reach(blob: Findings) -> int:
        """A precious blob may have a surplus copy, to be mended if it is corrupt, and otherwise removed."""
        return COPIES if is_scratch(blob.ref.space) and not deep else ring.reach

    def ask(pairs: Iterable[tuple[str, Findings]]) -> None:
        requests = _requests(pairs, skipping=silent, deep=deep)
        silent.update(stores.broadcast(requests, deep=deep, least_progress=0 if deep else _TRICKLE_BYTES))

    ask((node, blob) for blob in blobs for node in order(blob.ref, 0, first_reach(blob)))
    short = [blob for blob in blobs if first_reach(blob) < ring.reach and blob.lacking(ring) > 0]
    ask((node, blob) for blob in short for node in order(blob.ref, COPIES, ring.reach))
    if not quick:
        short = [blob for blob in blobs if blob.lacking(ring) > 0]
        ask((node, blob) for blob in short for node in order(blob.ref, ring.reach, len(ring.everyone)))

    if deep and not quick:
        find_strays(stores, ring, blobs, deep=True, skipping=silent | stores.silent())

    unheard = silent.difference(without)
    unfound = [blob for blob in blobs if not blob.sound]
    if deep and not unheard.issuperset(ring.names):
        # A deep survey has already waited as long as a reader does, and scratch is not worth more.
        unfound = [blob for blob in unfound if not is_scratch(blob.ref.space)]
    if unfound and patient and not quick:
        pairs = ((node, blob) for blob in unfound for node in ring.order(blob.ref) if node in unheard)
        if stores.broadcast(_requests(pairs, deep=deep), patient=True, deep=deep).issuperset(ring.names):
            raise UnavailableError(f"waiting for any of {len(ring.names)} storage node(s)")
    return blobs


def find_strays(
    stores: StoreConnections, ring: Ring, blobs: Sequence[Findings], *, deep: bool, skipping: set[str]
) -> None:
    """Once stores or zones have been added, a precious blob may have a further copy on any of the old ones.

    So each store lists what it has, which is far less than all the blobs.
    """
    if len(ring.names) <= ring.reach:
        return
    whole = (blob for blob in blobs if blob.lacking(ring) <= 0 and not is_scratch(blob.ref.space))
    by_name = grouped(((blob.ref.space, blob.ref.digest), blob) for blob in whole)
    strays: list[tuple[str, Findings]] = []

    def note(node: str, space: str, part: memoryview) -> None:
        listed = (blob for digest in json.loads(bytes(part)) for blob in by_name.get((space, digest), ()))
        strays.extend((node, blob) for blob in listed if node not in blob.sound and node not in blob.others)

    if spaces := sorted({space for space, _ in by_name}):
        body = wire.request_body(spaces)
        stores.broadcast(
            (node, HttpRequest("POST", "/contents", body, wire.in_turn(spaces, partial(note, node))))
            for node in set(ring.names) - skipping
        )
    stores.broadcast(_requests(strays, deep=deep), deep=deep)


def report(stores: StoreConnections, failed: Collection[tuple[str, BlobRef]]) -> None:
    """Have each node check the precious copy that gave a reader a bad part, unless it knows already.

    It remembers what it finds, so the next audit has that copy replaced.
    """
    pairs = [
        (node, Findings(ref, sound=set(), others={})) for node, ref in failed if not is_scratch(ref.space)
    ]
    if pairs:
        stores.broadcast(_requests(pairs, deep=False))
        stores.broadcast(_requests(((node, blob) for node, blob in pairs if blob.sound), deep=True))


def read_back(stores: StoreConnections, ref: BlobRef, nodes: Collection[str]) -> set[str]:
    """Those of the nodes whose disks give a sound copy."""
    blob = Findings(ref, sound=set(), others={})
    stores.broadcast(_requests(((node, blob) for node in nodes), deep=True), deep=True)
    return blob.sound


def _requests(
    pairs: Iterable[tuple[str, Findings]], *, deep: bool, skipping: Collection[str] = ()
) -> Iterator[tuple[str, HttpRequest]]:
    for node, blobs in wire.shares(pairs):

        def note(blob: Findings, part: memoryview, node: str = node) -> None:
            if (found := _CONDITIONS[bytes(part)]) is Condition.SOUND:
                blob.sound.add(node)
                blob.others.pop(node, None)
            else:
                blob.others[node] = found

        if node not in skipping:
            body = wire.request_body([(ref.space, ref.digest, ref.size) for ref, _, _ in blobs])
            yield node, HttpRequest("POST", "/scrub" if deep else "/audit", body, wire.in_turn(blobs, note))
