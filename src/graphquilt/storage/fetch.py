"""Completes a reading from whichever storage nodes turn out to have its parts."""

import random
from collections.abc import Iterable, Sequence

from graphquilt.errors import UnavailableError
from graphquilt.storage import wire
from graphquilt.storage.connections import RequestGroup, StoreCall, StoreConnections
from graphquilt.storage.links import HttpRequest
from graphquilt.storage.placement import Ring
from graphquilt.storage.readings import Reading

_FEW_FOR_EACH_NODE = 4


def fetch(reading: Reading, stores: StoreConnections, ring: Ring) -> None:
    """Each item tries its blob's nodes in order, and moves on when one lacks it, fails or is late."""
    suspects = stores.suspects()
    tries = [0] * len(reading.refs)
    unsettled: dict[StoreCall, list[int]] = {}
    # The first copies of many blobs are spread evenly, and leaving the second copies unread keeps them
    # from crowding the page cache. The readers of only a few blobs share the load between both copies.
    second_copy_first = len(reading.refs) < _FEW_FOR_EACH_NODE * len(ring.names) and random.random() < 0.5

    def next_nodes(item: int) -> Sequence[str]:
        ref = reading.refs[item]
        tried = tries[item]
        tries[item] += 1
        likely = [node for node in ring.likely_holders(ref) if node not in suspects]
        if tried >= len(likely):
            # Ask all the other nodes at once, since a miss costs almost nothing and a suspect may not answer.
            return [node for node in ring.order(ref) if node not in likely] if tried == len(likely) else ()
        if second_copy_first:
            likely[:2] = reversed(likely[:2])
        return [likely[tried]]

    def ask_next(group: RequestGroup, items: Iterable[int]) -> None:
        pairs = ((node, item) for item in items if item in reading.missing for node in next_nodes(item))
        for node, share in wire.shares(pairs, reading.items_per_request):
            request = HttpRequest(
                "POST", reading.route, reading.request_body(share), on_part=wire.in_turn(share, reading.offer)
            )
            unsettled[group.start(node, request)] = share

    failures: dict[str, str] = {}
    anyone_answered = False
    with RequestGroup(stores, stores.timing.patience) as group:
        ask_next(group, sorted(reading.missing))
        group.expect(reading.expected_bytes())
        for call in group:
            anyone_answered |= call.succeeded
            if call.error:
                failures[call.node] = f"{call.node}: {call.error}"
            ask_next(group, unsettled.pop(call, ()))
            # A prompt reply is read to its very end, so that its connection can be kept.
            # But a suspect may never answer.
            if not reading.missing and all(other.node in suspects for other in unsettled):
                break
    if reading.missing and not anyone_answered:
        failure = next(reversed(failures.values()), None)
        raise UnavailableError(f"waiting for any of {len(ring.names)} storage node(s); {failure}")
    reading.check_complete(unreached=failures)
