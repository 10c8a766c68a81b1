"""Finds out which storage nodes hold each of many blobs."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from graphquilt.errors import UnavailableError
from graphquilt.storage import wire
from graphquilt.storage.blobs import BlobRef, is_scratch
from graphquilt.storage.connections import StoreConnections
from graphquilt.storage.disk import Copy
from graphquilt.storage.links import Request
from graphquilt.storage.placement import COPIES, LIKELY_HOLDERS, Ring

_DEEP_REQUESTS_PER_NODE = 2
"""A node serves each request in one thread. With two, it can hash one blob while it reads another."""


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
    coordinator recompute it. The nodes in `without` are never asked. A `quick` survey asks only each
    blob's likely holders.
    """
    blobs = [Findings(ref, set(), set()) for ref in refs]
    everyone = set(ring.names)
    silent = set(without) if deep else stores.silent().union(without)

    # Only a deep survey cares about spare copies, which may be corrupt.
    reaches = [LIKELY_HOLDERS] if deep else [COPIES, LIKELY_HOLDERS]
    short = blobs
    for asked, reach in pairwise([0, *reaches]):
        plan = ((blob, set(ring.likely_holders(blob.ref)[asked:reach]) - silent) for blob in short)
        silent |= stores.broadcast(_requests(plan, deep), deep=deep)
        short = [blob for blob in short if len(blob.sound) < COPIES]
    if quick:
        return blobs

    plan = ((blob, everyone.difference(ring.likely_holders(blob.ref), silent)) for blob in short)
    silent |= stores.broadcast(_requests(plan, deep), deep=deep)

    unheard = silent.difference(without)
    unfound = [blob for blob in blobs if not blob.sound]
    if deep and not unheard >= everyone:
        # A deep survey has already waited as long as a reader does, and scratch is not worth more.
        unfound = [blob for blob in unfound if not is_scratch(blob.ref.space)]
    lost = [(blob, unheard & everyone.union(ring.likely_holders(blob.ref))) for blob in unfound]
    if lost and stores.broadcast(_requests(lost, deep), patient=True, deep=deep) >= everyone:
        raise UnavailableError(f"waiting for any of {len(everyone)} storage node(s)")
    return blobs


def _requests(plan: Iterable[tuple[Findings, set[str]]], deep: bool) -> Iterator[tuple[str, Request]]:
    shares = defaultdict(list)
    for blob, nodes in plan:
        for node in nodes:
            shares[node].append(blob)
    for node, share in shares.items():
        requests = _DEEP_REQUESTS_PER_NODE if deep else 1
        names = min(math.ceil(len(share) / requests), wire.NAMES_PER_REQUEST)
        for at in range(0, len(share), names):
            yield node, _request(node, share[at : at + names], deep)


def _request(node: str, blobs: list[Findings], deep: bool) -> Request:
    unanswered = iter(blobs)

    def note(part: memoryview) -> None:
        blob = next(unanswered)
        if part[0] != Copy.MISSING:
            (blob.sound if part[0] == Copy.SOUND else blob.corrupt).add(node)

    body = wire.request_body([(ref.space, ref.digest, ref.size) for ref, _, _ in blobs])
    return Request("POST", "/scrub" if deep else "/audit", body, note)
