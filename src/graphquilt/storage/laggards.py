"""Finds the stores that answer far more slowly than the others of the same reading, though never late.

A reader whose own link is slow, or a fleet that is busy everywhere, makes all the answers slow alike.
"""

import statistics
import threading
from collections import Counter
from collections.abc import Mapping
from typing import Final, NamedTuple

RATIO: Final = 3.0
NOTICED_SECONDS: Final = 0.15
"""An answer lags if it takes so many times as long as the others suggest, and so much more."""
SHUNNED_AFTER_SECONDS: Final = 1.0
"""A store is shunned once its answers in a row have cost this much."""
BYTES_OF_A_REQUEST: Final = 256 << 10
"""A request takes about as long as so many bytes."""


class Wait(NamedTuple):
    seconds: float
    usual: float
    """How long the other stores would have taken."""


def lagging(seconds: Mapping[str, float], sizes: Mapping[str, int]) -> dict[str, Wait]:
    """The stores that have lagged, of those that took so long for so many bytes."""
    work = {node: sizes.get(node, 0) + BYTES_OF_A_REQUEST for node in seconds}
    usual_pace = statistics.median_low([seconds[node] / work[node] for node in seconds] or [0])
    # One that has far more to send than the others is probably sending it to the whole fleet.
    most = 2 * statistics.median_high(work.values() or [0])
    waits = {node: Wait(seconds[node], usual_pace * work[node]) for node in seconds if work[node] <= most}
    return {node: wait for node, wait in waits.items() if wait.seconds > RATIO * wait.usual + NOTICED_SECONDS}


class Laggards:
    """Threads may share it."""

    def __init__(self) -> None:
        self._lost = Counter[str]()
        self._waits: dict[str, Wait] = {}
        self._lock = threading.Lock()

    def judge(self, seconds: Mapping[str, float], sizes: Mapping[str, int]) -> list[str]:
        """Take in how long each store of one reading took, for how many bytes. Returns those to shun."""
        waits = lagging(seconds, sizes)
        with self._lock:
            for node in seconds if len(seconds) > 1 else ():
                if wait := waits.get(node):
                    self._lost.update({node: wait.seconds - wait.usual})
                    before = self._waits.get(node, Wait(0, 0))
                    self._waits[node] = Wait(before.seconds + wait.seconds, before.usual + wait.usual)
                else:
                    self._lost.pop(node, None)
            return [node for node in seconds if self._lost[node] >= SHUNNED_AFTER_SECONDS]

    def take_waits(self) -> dict[str, Wait]:
        """The answers that have lagged since the last call, added up by store."""
        with self._lock:
            waits, self._waits = self._waits, {}
        return waits
