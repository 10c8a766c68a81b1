"""Completes a reading from whichever storage nodes turn out to have its parts."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial
from itertools import groupby

import numpy as np

from graphquilt.errors import UnavailableError
from graphquilt.storage.blobs.readings import Reading, TableRows
from graphquilt.storage.formats import FOR_NEXT_RUN, SCRATCH, BlobRef
from graphquilt.storage.kinds import Maker, maker_of
from graphquilt.storage.transport import wire
from graphquilt.storage.transport.choice import holders_in_turn
from graphquilt.storage.transport.connections import Calls, StoreCall, StoreConnections
from graphquilt.storage.transport.links import HttpRequest
from graphquilt.storage.transport.placement import Ring


def fetch(
    reading: Reading,
    stores: StoreConnections,
    ring: Ring,
    on_bad_part: Callable[[tuple[str, BlobRef]], None],
    group: Calls,
    among: Collection[str] = (),
) -> None:
    """Each item tries its blob's nodes in order, and moves on when one lacks it, fails or is late.

    The items for a node gather until it has answered what it was asked before, and a node that has failed is
    asked nothing more. So a silent node costs one request, however many items turn to it.
    If `among` names any nodes, no other is asked.
    """
    suspects = stores.suspects()
    holders = holders_in_turn(reading, ring, stores.speeds, suspects)
    seconds: dict[str, float] = {}
    sizes = Counter[str]()
    tries = [0] * len(reading.refs)
    unsettled: dict[StoreCall, list[int]] = {}
    running: Counter[str] = Counter()
    gathered: defaultdict[str, list[int]] = defaultdict(list)
    stalled: set[str] = set()
    """The nodes that are late or have failed. No item waits for them before it tries the next."""
    failures: dict[str, str] = {}

    def next_nodes(ref: BlobRef, tried: int) -> Sequence[str]:
        likely = holders[ref]
        if tried >= len(likely):
            # Ask all the other nodes at once, since a miss costs almost nothing and a suspect may not answer.
            return [node for node in ring.order(ref) if node not in likely] if tried == len(likely) else ()
        return (likely[tried],)

    def move_on(items: Iterable[int]) -> None:
        """Items that follow each other are often of one blob, and then go together."""
        missing = filter(reading.missing.__contains__, items)
        for (ref, tried), alike in groupby(missing, lambda item: (reading.refs[item], tries[item])):
            together = list(alike)
            while nodes := next_nodes(ref, tried):
                tried += 1
                nodes = [node for node in nodes if node in among] if among else nodes
                for node in nodes:
                    if node not in failures:
                        gathered[node] += together
                if not stalled.issuperset(nodes):
                    break
            for item in together:
                tries[item] = tried

    def receive(node: str, item: int, part: memoryview) -> None:
        sizes[node] += len(part)
        if not reading.offer(item, part) and part:
            on_bad_part((node, reading.refs[item]))

    def ask() -> None:
        idle = [node for node in gathered if not running[node]]
        pairs = ((node, item) for node in idle for item in gathered.pop(node) if item in reading.missing)
        for node, share in wire.shares(pairs, reading.items_per_request):
            on_part = wire.in_turn(share, partial(receive, node))
            request = HttpRequest("POST", reading.route, _body(reading, share), on_part=on_part)
            unsettled[group.start(node, request)] = share
            running[node] += 1

    anyone_answered = False
    move_on(sorted(reading.missing))
    ask()
    group.expect(reading.expected_bytes())
    for call in group:
        node = call.node
        items = unsettled.pop(call, [])
        anyone_answered |= call.succeeded
        if call.succeeded != call.late and call.seconds and not call.error:
            seconds[node] = seconds.get(node, 0) + call.seconds
        if call.succeeded or call.error:
            running[node] -= 1
        if not call.succeeded and node not in stalled:
            stalled.add(node)
            items = items + gathered.get(node, [])
        if call.error:
            failures[node] = f"{node}: {call.error}"
            gathered.pop(node, None)
        move_on(items)
        ask()
        # A prompt reply is read to its very end, so that its connection can be kept.
        # But a suspect may never answer, and what it only caches or stashes can be had in another way.
        if all(other.node in suspects for other in unsettled):
            spaces = {reading.refs[item].space for item in reading.missing}
            if all(maker_of(space) is Maker.READER for space in spaces):
                break
            # The cache and scratch can be made again too, but at such cost that they get one more chance.
            awaited = [node for node in running if running[node]]
            kinds = (FOR_NEXT_RUN, SCRATCH) if ring.are_few(awaited) else FOR_NEXT_RUN
            can_be_made = all(space.endswith(kinds) for space in spaces)
            if (
                can_be_made
                and awaited
                and len(stores.ping(awaited, stores.usual_timing.late)) == len(awaited)
            ):
                failures |= {node: f"{node}: it is silent" for node in awaited}
                break
    for node in stores.laggards.judge(seconds, sizes):
        stores.penalise(node)
    if reading.missing and not anyone_answered:
        failure = next(reversed(failures.values()), None)
        raise UnavailableError(f"waiting for any of {len(ring.names)} storage node(s); {failure}")
    reading.check_complete(unreached=failures)


def _body(reading: Reading, items: list[int]) -> memoryview:
    tail = b""
    if isinstance(reading, TableRows):
        tail = wire.pack_indices(np.concatenate([reading.indices(item) for item in items]))
    return wire.request_body(reading.listing(items), tail)
