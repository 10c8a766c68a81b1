"""Finds the machines that hold the others up, such as one with a bad link or a failing disk.

A task process soon learns by itself that a store is slow, but each of thousands would pay to find out, again
and again. So tasks report how long they waited for each store, and every request names the stores to avoid.

A machine is avoided once the others spend more slots on waiting for it than it has slots to offer.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import Final

MEMORY_SECONDS: Final = 4.0
"""Reports of waiting fade with this time constant."""
WITNESSES: Final = 3
"""This many workers must each have waited long for a machine. One worker's own link may be the slow one."""
LONG_WAIT_SECONDS: Final = 1.5
"""A busy store keeps tasks waiting for up to a second or so. A faulty one makes their requests late."""
OUTLIER_FACTOR: Final = 3.0
"""When a whole cluster is overloaded, every machine is waited for, and avoiding one would only do harm."""
SMALLEST_FLEET: Final = 8
AVOIDED_SHARE: Final = 0.03
"""At most this share of the workers is avoided at once, or else one of them."""
FIRST_AVOIDED_SECONDS: Final = 60.0
LONGEST_AVOIDED_SECONDS: Final = 600.0


class SlowMachines:
    def __init__(self) -> None:
        self.avoided: dict[str, float] = {}
        """The machines to avoid, each with the time at which it gets another chance."""
        self._waited: defaultdict[str, float] = defaultdict(float)
        self._witnesses: defaultdict[str, dict[str, float]] = defaultdict(dict)
        self._times_avoided: Counter[str] = Counter()
        self._judged: float | None = None

    def report(self, worker: str, waited: Mapping[str, float], now: float) -> None:
        for machine, seconds in waited.items():
            if machine not in self.avoided and worker not in self.avoided:
                self._waited[machine] += seconds
                if seconds >= LONG_WAIT_SECONDS:
                    self._witnesses[machine][worker] = now

    def judge(self, workers: int, slots: int, now: float) -> list[str]:
        """Update `avoided`, given how many workers and slots there are. Returns the machines that are new."""
        fading = 1 if self._judged is None else math.exp((self._judged - now) / MEMORY_SECONDS)
        self._judged = now
        for machine in self._waited:
            self._waited[machine] *= fading
        self.avoided = {machine: until for machine, until in self.avoided.items() if until > now}
        if workers < SMALLEST_FLEET:
            self.avoided.clear()
            return []
        most = max(1, int(AVOIDED_SHARE * workers))
        worst = heapq.nlargest(most + 2, self._waited, key=self._waited.__getitem__)
        ordinary = self._waited[worst[-1]] if len(worst) == most + 2 else 0
        limit = max(MEMORY_SECONDS * slots / workers, OUTLIER_FACTOR * ordinary)
        slow = [machine for machine in worst if self._waited[machine] > limit and self._is_seen(machine, now)]
        del slow[max(0, most - len(self.avoided)) :]
        for machine in slow:
            seconds = FIRST_AVOIDED_SECONDS * 2 ** min(self._times_avoided[machine], 10)
            self.avoided[machine] = now + min(seconds, LONGEST_AVOIDED_SECONDS)
            self._times_avoided[machine] += 1
            del self._waited[machine]
        return slow

    def _is_seen(self, machine: str, now: float) -> bool:
        return sum(now - at < 3 * MEMORY_SECONDS for at in self._witnesses[machine].values()) >= WITNESSES
