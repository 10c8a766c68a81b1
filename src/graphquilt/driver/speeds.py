"""How fast each machine computes and sends, compared with the usual one. Its share of the tasks follows that.

Shares are evened out between nights, by what the whole night has shown, and are kept in the catalog. During a
night a share only shrinks, and only for a machine that is far slower than was thought. One that is too slow
to be worth any share is rested, and is then tried with the smallest.
"""

import bisect
import logging
import math
from collections import Counter, defaultdict, deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from graphquilt.storage.laggards import Wait

log = logging.getLogger(__name__)

FIRST_REST_SECONDS: Final = 30.0
LONGEST_REST_SECONDS: Final = 600.0
SMALLEST_SHARE: Final = 1 / 4
"""Only a store's speed is remembered as less than this. The next night then begins by probing it."""
NEARLY_USUAL: Final = 0.8
"""A speed above this counts as 1. Likewise a smaller change is ignored, since it would move partitions."""
FAR_SLOWER: Final = 2.0
SLOW_SECONDS: Final = 1.0
"""A machine is far slower if its latest tasks have taken so many times as long, and so much more in all."""
WITNESS_SECONDS: Final = 30.0
WITNESS_SHARE: Final = 1 / 3
"""A store is slow if this share of the machines has waited for it within so long."""
_PACES_KEPT: Final = 16


class Timing(NamedTuple):
    """How long one task has taken, and what is usual in that task's step."""

    part: object
    """The part of the graph that the task works on."""
    seconds: float
    usual: float


@dataclass
class Rests:
    rests: int = 0
    rest_ends: float = -math.inf

    def rest(self, now: float) -> None:
        if self.rest_ends <= now:
            self.rest_ends = now + min(FIRST_REST_SECONDS * 2 ** min(self.rests, 10), LONGEST_REST_SECONDS)
            self.rests += 1


@dataclass
class _Sums:
    seconds: Counter[object] = field(default_factory=Counter)
    usual: Counter[object] = field(default_factory=Counter)

    def add(self, timing: Timing) -> None:
        self.seconds.update({timing.part: timing.seconds})
        self.usual.update({timing.part: timing.usual})

    def without_the_worst(self) -> Wait:
        """The worst part does not count, since it may simply be large, as a hub's is."""
        worst = max(self.seconds, key=lambda part: self.seconds[part] - self.usual[part], default=None)
        return Wait(self.seconds.total() - self.seconds[worst], self.usual.total() - self.usual[worst])


class _Testimony(NamedTuple):
    at: float
    step: str
    wait: Wait


@dataclass
class _Record(Rests):
    tonight: _Sums = field(default_factory=_Sums)
    latest: deque[Timing] = field(default_factory=lambda: deque(maxlen=_PACES_KEPT))
    slow_since: str = ""
    """The step in which it was first found far slower, if it still is."""
    witnesses: dict[str, _Testimony] = field(default_factory=dict)
    """The first wait for its store that each other machine has lately had, the oldest first."""
    has_slow_store: bool = False


class Speeds:
    def __init__(self) -> None:
        self._speeds: dict[str, float] = {}
        """Only those that are below 1."""
        self._slowed: list[str] = []
        self._records: defaultdict[str, _Record] = defaultdict(_Record)

    def of(self, machine: str) -> float:
        return max(self._speeds.get(machine, 1), SMALLEST_SHARE)

    def shares(self, slots: Mapping[str, int], tasks: int) -> dict[str, float]:
        """What the slow ones of these machines get of a step with so many tasks, where the others get 1.

        A slot does a whole number of tasks. If a step is over after two, one thrice as slow does none.
        """
        by_speed = Counter[float]()
        for machine, count in slots.items():
            by_speed[self.of(machine)] += count

        def is_enough(tenths: int) -> bool:
            return sum(count * int(tenths * speed / 10) for speed, count in by_speed.items()) >= tasks

        if by_speed.keys() <= {1}:
            return {}
        turns = bisect.bisect(range(round(10 * tasks / SMALLEST_SHARE) + 10), False, key=is_enough) / 10
        shares = {name: int(turns * self.of(name)) / max(int(turns), 1) for name in slots}
        return {name: round(share, 2) for name, share in shares.items() if share < 1}

    def resting(self, now: float) -> list[str]:
        return [machine for machine in self._speeds if self._records[machine].rest_ends > now]

    def take_slowed(self) -> list[str]:
        """Those whose shares have shrunk since the last call."""
        slowed, self._slowed = self._slowed, []
        return slowed

    def begin_night(self, remembered: Mapping[str, float], probed: Mapping[str, Wait], now: float) -> None:
        """The `probed` stores have just been slow to take some bytes. The others' rests are over."""
        self._speeds = {machine: speed for machine, speed in remembered.items() if speed >= SMALLEST_SHARE}
        self._records.clear()
        for store, (seconds, usual) in probed.items():
            self._records[store].rests = 10 * (remembered.get(store, 1) < SMALLEST_SHARE)
            self._slow_down(store, usual / seconds, now, is_its_store=True)

    def end_night(self) -> dict[str, float]:
        """What to remember."""
        speeds = {machine: self._settled(machine) for machine in sorted({*self._speeds, *self._records})}
        self._speeds = {machine: speed for machine, speed in speeds.items() if speed <= NEARLY_USUAL}
        return dict(self._speeds)

    def _settled(self, machine: str) -> float:
        """A speed that was not measured creeps up, until the machine gets tasks to be measured by."""
        record, speed = self._records[machine], self._speeds.get(machine, 1)
        if record.has_slow_store and speed < SMALLEST_SHARE:
            return speed
        seconds, usual = record.tonight.without_the_worst()
        if seconds < SLOW_SECONDS:
            return round(speed / NEARLY_USUAL, 2) if record.rests == 0 else SMALLEST_SHARE
        if seconds < usual + SLOW_SECONDS:
            return 1
        measured = max(round(usual / seconds, 2), SMALLEST_SHARE)
        return self.of(machine) if NEARLY_USUAL < measured / self.of(machine) < 1 / NEARLY_USUAL else measured

    def note_task(self, machine: str, timing: Timing) -> None:
        """With its waits for storage, which over a whole night tell of the machine's own link."""
        self._records[machine].tonight.add(timing)

    def note_pace(self, machine: str, step: str, timing: Timing, now: float) -> None:
        """One pause delays all its tasks. So unless it has rested before, it must be slow in two steps."""
        record = self._records[machine]
        record.latest.append(timing)
        limit = max(FAR_SLOWER, 1 / (NEARLY_USUAL * self.of(machine)))
        is_late = timing.seconds > limit * timing.usual
        if is_late and record.rests and timing.seconds > timing.usual + SLOW_SECONDS:
            self._slow_down(machine, timing.usual / timing.seconds, now)
            return
        sums = _Sums()
        for each in record.latest if is_late or record.slow_since else ():
            sums.add(each)
        seconds, usual = sums.without_the_worst()
        if seconds <= max(usual + SLOW_SECONDS, limit * usual):
            record.slow_since = ""
        elif not record.slow_since:
            record.slow_since = step
        elif is_late and step != record.slow_since:
            self._slow_down(machine, usual / seconds, now)

    def note_waits(self, machine: str, step: str, waits: Mapping[str, Wait], now: float, fleet: int) -> None:
        """A task on this machine has waited for these stores. There are so many machines in the `fleet`."""
        for store, wait in waits.items():
            witnesses = self._records[store].witnesses
            while witnesses and witnesses[oldest := next(iter(witnesses))].at < now - WITNESS_SECONDS:
                del witnesses[oldest]
            witnesses.setdefault(machine, _Testimony(now, step, wait))
            if len(witnesses) < max(2, WITNESS_SHARE * fleet):
                continue
            seconds, usual = map(sum, zip(*(each.wait for each in witnesses.values()), strict=True))
            if seconds > usual + SLOW_SECONDS and any(each.step != step for each in witnesses.values()):
                self._slow_down(store, usual / seconds, now, is_its_store=True)

    def _slow_down(self, machine: str, speed: float, now: float, *, is_its_store: bool = False) -> None:
        record = self._records[machine]
        speed = max(round(speed, 2), 0.01)
        record.witnesses.clear()
        record.latest.clear()
        record.slow_since = ""
        if speed >= self.of(machine) or record.rest_ends > now:
            return
        log.warning("a machine is slow", extra={"machine": machine, "speed": speed})
        self._speeds[machine] = speed
        self._slowed.append(machine)
        record.has_slow_store = is_its_store
        if speed < SMALLEST_SHARE:
            record.rest(now)
