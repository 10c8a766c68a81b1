"""How quickly each store has lately answered one client, so that it can read from the quicker copy.

In an exchange every reader waits for the slowest store, and that store's machine has no time left for its
own tasks. Once the readers turn to the other copies, it catches up.
"""

import random
import statistics
import time
from collections.abc import Mapping
from typing import Final

FEWEST_COMPARED: Final = 8
_HALF_LIFE_SECONDS: Final = 10.0
_LEAST_SECONDS: Final = 0.02
"""Differences below this cost a task nothing."""
_CHANCE: Final = 1.5
"""Stores that differ by less than this factor each way share the reads, or all would crowd the quickest."""


class Paces:
    """Threads may share it."""

    def __init__(self) -> None:
        self._latest: dict[str, tuple[float, float]] = {}

    def note(self, seconds: Mapping[str, float]) -> None:
        """How long each store took over its share of one reading."""
        if len(seconds) >= FEWEST_COMPARED:
            usual = statistics.median(seconds.values()) + _LEAST_SECONDS
            now = time.monotonic()
            for store, taken in seconds.items():
                ratio = max(1, (taken + _LEAST_SECONDS) / usual)
                self._latest[store] = ((ratio * self._slowness(store)) ** 0.5, now)

    def draw(self, store: str) -> float:
        """About how many times as long as the usual store it will take, by a guess that differs each time."""
        return float(self._slowness(store) * _CHANCE ** random.uniform(-1, 1))

    def _slowness(self, store: str) -> float:
        ratio, when = self._latest.get(store, (1.0, 0.0))
        return float(ratio**0.5 ** ((time.monotonic() - when) / _HALF_LIFE_SECONDS))
