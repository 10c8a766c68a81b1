"""Times a few idle stores, by sending them bytes that they throw away."""

import math
import random
import statistics
import time
from collections.abc import Collection, Mapping
from typing import Final

from graphquilt.storage.laggards import NOTICED_SECONDS, Wait, lagging
from graphquilt.storage.transport import wire
from graphquilt.storage.transport.connections import RequestGroup, StoreConnections
from graphquilt.storage.transport.links import HttpRequest

_BYTES: Final = 1 << 20
_STORES: Final = 16
"""More would hold up the night. In a larger fleet the tasks find the slow stores."""
_AT_ONCE: Final = 4
_SECONDS: Final = 1.0


def probe(stores: StoreConnections, nodes: set[str], suspects: Mapping[str, float]) -> dict[str, Wait]:
    """Those of the nodes that lag. Unless it is one of the `suspects`, a node must do so twice.

    Busy stores hide a slow one. So a suspect with a limit must keep it, and be about as quick as the rest.
    """
    chosen = sorted(nodes, key=lambda node: (node not in suspects, random.random()))[:_STORES]
    seconds = _time(stores, chosen) if len(chosen) > 2 else {}
    for node, again in _time(stores, lagging(seconds, {}).keys() - suspects).items():
        seconds[node] = min(seconds[node], again)
    found = lagging(seconds, {})
    # If many are slow, they are probably only far from us.
    found = found if len(found) <= max(1, len(chosen) / 4) else {}
    usual = statistics.median_low(seconds.values() or [0])
    limits = {node: min(most, usual + NOTICED_SECONDS) for node, most in suspects.items() if most < math.inf}
    over = {node: Wait(seconds[node], most) for node, most in limits.items() if seconds.get(node, 0) > most}
    return over | found


def _time(stores: StoreConnections, nodes: Collection[str]) -> dict[str, float]:
    """A node that refuses, or whose turn does not come, is left out."""
    request = HttpRequest("POST", "/audit", wire.request_body([], tail=bytes(_BYTES)))
    began = time.monotonic()
    with RequestGroup(stores, stores.timing.patience) as group:
        group.in_flight = _AT_ONCE
        calls = [group.start(node, request) for node in nodes]
        while time.monotonic() < began + _SECONDS and not all(call.succeeded or call.error for call in calls):
            group.advance()
        return {call.node: call.seconds for call in calls if call.succeeded} | group.seconds_running()
