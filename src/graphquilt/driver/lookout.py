"""Notices within half a second that a machine has stopped, by pinging the stores of those that have tasks.

The engine needs seconds to be sure, and then their tasks are given up. A machine that is merely *quiet* is
rested, and its tasks are raced. So a false alarm costs a few duplicates, and no work.
"""

import logging
import random
import time
from collections.abc import Mapping, Sequence
from typing import Final

from graphquilt.driver.fleet import Fleet

log = logging.getLogger(__name__)

LOOK_SECONDS: Final = 0.15
PINGED_AT_ONCE: Final = 32
"""As a step ends, that is all the machines for which it waits. Until then the others have work."""
CALM_SECONDS: Final = 2.0
"""A quiet machine must answer for this long, so one that stutters stays at rest."""
OUT_OF_REACH_SECONDS: Final = 30.0
"""One that never answers us, and that the engine has not dropped by then, can probably reach the others."""


class Lookout:
    def __init__(self, fleet: Fleet, load: Mapping[str, int]) -> None:
        """`load` has how many calls are on each machine, and another thread changes it."""
        self._fleet = fleet
        self._load = load
        self._unanswered_since: dict[str, float] = {}
        self._quiet_until: dict[str, float] = {}

    def look(self) -> None:
        busy = [name for name, calls in dict(self._load).items() if calls]
        suspects = {*self._quiet_until, *self._neighbours(busy)}
        # Nobody is taken for quiet unless half of the pinged answer.
        pinged = {*_some(busy, max(PINGED_AT_ONCE, len(suspects))), *suspects}
        quiet = set(self._fleet.blobs.quiet(pinged))
        news = quiet.difference(self._quiet_until, self._unanswered_since)
        if news and len(self._load) > PINGED_AT_ONCE:  # Among so many crowded links, some ping is often lost.
            quiet -= news.difference(self._fleet.blobs.quiet(pinged))
        if news & quiet:
            log.warning("machines are quiet", extra={"machines": sorted(news & quiet)})
        now = time.monotonic()
        for name in pinged:
            if name not in quiet:
                self._unanswered_since.pop(name, None)
            elif now < self._unanswered_since.setdefault(name, now) + OUT_OF_REACH_SECONDS:
                self._quiet_until[name] = now + CALM_SECONDS
        self._quiet_until = {name: until for name, until in self._quiet_until.items() if until > now}
        self._fleet.health.quiet = list(self._quiet_until)

    def _neighbours(self, busy: Sequence[str]) -> list[str]:
        """Some from the zones of the quiet ones. By chance alone, a lost rack would take dozens of looks."""
        if len(busy) <= PINGED_AT_ONCE:
            return []
        place_of = self._fleet.blobs.place_of
        zones = {place_of(name)[1] for name in self._quiet_until} - {None}
        near = [
            name for name in busy if name not in self._quiet_until and zones and place_of(name)[1] in zones
        ]
        return _some(near, PINGED_AT_ONCE // 2)


def _some(names: Sequence[str], count: int) -> list[str]:
    return random.sample(names, min(len(names), count))
