"""Finds out which storage nodes hold each of many blobs."""

from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import islice, pairwise
from typing import NamedTuple

from graphquilt.errors import UnavailableError
from graphquilt.storage import wire
from graphquilt.storage.blobs import BlobRef, is_scratch
from graphquilt.storage.connections import StoreConnections
from graphquilt.storage.disk import VERDICTS
from graphquilt.storage.links import HttpRequest
from graphquilt.storage.placement import COPIES, LIKELY_HOLDERS, Ring


class Findings(NamedTuple):
    ref: BlobRef
    sound: set[str]
    corrupt: set[str]


def survey(
    stores: StoreConnections,
    ring: Ring,
    refs: Sequence[BlobRef],
    *,
    deep: bool,
    quick: bool = False,
    without: Collection[str] = (),
) -> list[Findings]:
    """Ask each blob's preferred nodes, and then more and more nodes about those that are short of copies.

    We wait for silent nodes only if a blob would otherwise be declared lost, since that may make the
    driver recompute it. The nodes in `without` are never asked. A `quick` survey asks only each
    blob's likely holders.
    """
    blobs = [Findings(ref, sound=set(), corrupt=set()) for ref in refs]
    silent = set(without) if deep else stores.silent().union(without)

    # Only a deep survey cares about spare copies, which may be corrupt.
    reaches = [0, LIKELY_HOLDERS] if deep else [0, COPIES, LIKELY_HOLDERS]
    if not quick:
        reaches.append(len(ring.everyone))
    for asked, reach in pairwise(reaches):
        short = (blob for blob in blobs if len(blob.sound) < COPIES)
        pairs = ((node, blob) for blob in short for node in islice(ring.order(blob.ref), asked, reach))
        silent |= stores.broadcast(_requests(pairs, skipping=silent, deep=deep), deep=deep)

    unheard = silent.difference(without)
    unfound = [blob for blob in blobs if not blob.sound]
    if deep and not unheard.issuperset(ring.names):
        # A deep survey has already waited as long as a reader does, and scratch is not worth more.
        unfound = [blob for blob in unfound if not is_scratch(blob.ref.space)]
    if unfound and not quick:
        pairs = ((node, blob) for blob in unfound for node in ring.order(blob.ref) if node in unheard)
        if stores.broadcast(_requests(pairs, deep=deep), patient=True, deep=deep).issuperset(ring.names):
            raise UnavailableError(f"waiting for any of {len(ring.names)} storage node(s)")
    return blobs


def _requests(
    pairs: Iterable[tuple[str, Findings]], *, deep: bool, skipping: Collection[str] = ()
) -> Iterator[tuple[str, HttpRequest]]:
    for node, blobs in wire.shares(pairs):

        def note(blob: Findings, part: memoryview, node: str = node) -> None:
            found = VERDICTS[part[0]]
            if found.sound:
                blob.sound.add(node)
            if found.corrupt:
                blob.corrupt.add(node)

        if node not in skipping:
            body = wire.request_body([(ref.space, ref.digest, ref.size) for ref, _, _ in blobs])
            yield node, HttpRequest("POST", "/scrub" if deep else "/audit", body, wire.in_turn(blobs, note))
