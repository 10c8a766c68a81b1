"""How fast each machine computes and sends, compared with the usual one. Its share of the tasks follows that.

Shares are evened out between nights, by what the whole night has shown, and are kept in the catalog. During a
night a share shrinks only for a machine that has been far slower than was thought for a stretch of time. One
that is too slow to be worth any share is rested, and is then tried with the smallest. Sound machines have bad
minutes too, so such a verdict lapses unless the machine's later tasks, or a probe of its store, bear it out.
"""

import bisect
import logging
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from graphquilt.storage.laggards import NOTICED_SECONDS, Wait

log = logging.getLogger(__name__)

FIRST_REST_SECONDS: Final = 30.0
LONGEST_REST_SECONDS: Final = 600.0
SMALLEST_SHARE: Final = 1 / 4
"""Only a store's speed is remembered as less than this. The next night then begins by probing it."""
NEARLY_USUAL: Final = 0.8
"""A speed above this counts as 1. Likewise a smaller change is ignored, since it would move partitions."""
FAR_SLOWER: Final = 2.0
SLOW_SECONDS: Final = 1.0
"""A machine is far slower if its tasks have taken so many times as long, and so much more in all."""
STILL_SLOWER: Final = 1.5
HOPELESS: Final = 3.0
"""A verdict does not lapse while all tonight's tasks have taken so many times as long. In a large fleet such
a machine has no task to bear it out, and to try it with one would hold up a whole step."""
STRETCH_SECONDS: Final = 3.0
"""A machine must be slow for this long. Likewise a witness must have lost this much to a store."""
WITNESS_SECONDS: Final = 30.0
WITNESS_SHARE: Final = 1 / 3
"""A store is probed if this share of the machines has waited for it within so long. It is slow if it fails
two probes. A slow disk passes them, so it is also slow if that share has lost much to it, in two steps."""
_PROBED_AT_ONCE: Final = 2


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
class _Stretch:
    """The timings of all the tasks that have begun `since` some time."""

    since: float = -math.inf
    seconds: Counter[object] = field(default_factory=Counter)
    usual: Counter[object] = field(default_factory=Counter)

    def add(self, timing: Timing) -> None:
        self.seconds.update({timing.part: timing.seconds})
        self.usual.update({timing.part: timing.usual})

    def total(self) -> Wait:
        return Wait(self.seconds.total(), self.usual.total())

    def without_the_worst(self) -> Wait:
        """The worst part does not count, since it may simply be large, as a hub's is."""
        worst = max(self.seconds, key=lambda part: self.seconds[part] - self.usual[part], default=None)
        return Wait(self.seconds.total() - self.seconds[worst], self.usual.total() - self.usual[worst])


def _is_slower(wait: Wait, times: float) -> bool:
    return wait.seconds > max(wait.usual + SLOW_SECONDS, times * wait.usual)


@dataclass
class _Testimony(_Stretch):
    """One machine's waits for a store, by step."""

    until: float = -math.inf
    is_damning: bool = False

    def lost(self) -> float:
        """It is forgotten once it is under a tenth of the time since the first wait."""
        return self.seconds.total() - self.usual.total()


@dataclass
class _Record(Rests):
    tonight: _Stretch = field(default_factory=_Stretch)
    suspected: _Stretch | None = None
    """From the end of a late task, for as long as the later ones are late on the whole."""
    suspected_in: str = ""
    term: _Stretch = field(default_factory=_Stretch)
    """From the latest verdict, rest or review."""
    term_seconds: float = 0
    witnesses: dict[str, _Testimony] = field(default_factory=dict)
    """The one that has waited last is last."""
    failed_probe: float = math.inf
    """The seconds of the first of the probes that it has failed in a row."""
    has_slow_store: bool = False

    @property
    def probe_limit(self) -> float:
        limit = min(max(self.failed_probe / STILL_SLOWER, NOTICED_SECONDS), SLOW_SECONDS)
        return limit if self.has_slow_store else math.inf


class Speeds:
    def __init__(self) -> None:
        self._speeds: dict[str, float] = {}
        self._usual: dict[str, float] = {}
        """The speeds to which tonight's verdicts lapse."""
        self._expected: dict[str, float] = {}
        self._probes: dict[str, float] = {}
        """When each store's is due."""
        self._probed_at = -math.inf
        self._records: defaultdict[str, _Record] = defaultdict(_Record)

    def of(self, machine: str) -> float:
        return max(self._speeds.get(machine, 1), SMALLEST_SHARE)

    def expected(self, machine: str) -> float:
        """By all its tasks so far, with no threshold. It decides where a task goes that leaves its home."""
        expected = self._expected.get(machine) or self.of(machine)
        return min(expected, self.of(machine)) if machine in self._usual else expected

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

    def begin_night(self, remembered: Mapping[str, float], probed: Mapping[str, Wait], now: float) -> None:
        """The `probed` stores have just been slow to take some bytes. The others' rests are over."""
        self._speeds = {machine: speed for machine, speed in remembered.items() if speed >= SMALLEST_SHARE}
        self._records.clear()
        self._usual, self._probes, self._expected = {}, {}, {}
        for store, (seconds, usual) in probed.items():
            self._records[store].failed_probe = seconds
            self._records[store].rests = 10 * (remembered.get(store, 1) < SMALLEST_SHARE)
            self._slow_down(store, usual / seconds, now, now, is_its_store=True)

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
            return round(speed / NEARLY_USUAL, 2) if speed >= SMALLEST_SHARE else SMALLEST_SHARE
        if seconds < usual + SLOW_SECONDS:
            return 1
        measured = max(round(usual / seconds, 2), SMALLEST_SHARE)
        return self.of(machine) if NEARLY_USUAL < measured / self.of(machine) < 1 / NEARLY_USUAL else measured

    def note_task(self, machine: str, timing: Timing) -> None:
        """With its waits for storage, which over a whole night tell of the machine's own link."""
        (tonight := self._records[machine].tonight).add(timing)
        seconds, usual = tonight.total()
        self._expected[machine] = (usual + STRETCH_SECONDS) / (seconds + STRETCH_SECONDS / self.of(machine))

    def note_pace(self, machine: str, step: str, timing: Timing, began: float, now: float) -> bool:
        """Whether its share has shrunk. One pause delays all tasks under way, so only later ones count."""
        record = self._records[machine]
        limit = max(FAR_SLOWER, 1 / (NEARLY_USUAL * self.of(machine)))
        is_late = timing.seconds > limit * timing.usual
        if machine in self._usual and not record.has_slow_store and began >= record.term.since:
            record.term.add(timing)
            if self._speeds[machine] < SMALLEST_SHARE and _is_slower(trial := record.term.total(), limit):
                return self._slow_down(machine, trial.usual / trial.seconds, began, now)
        if is_late and not record.suspected:
            record.suspected, record.suspected_in = _Stretch(now), step
        if not (stretch := record.suspected) or began < stretch.since:
            return False
        stretch.add(timing)
        seconds, usual = wait = stretch.without_the_worst()
        if seconds < limit * usual:
            record.suspected = None
        is_lasting = step != record.suspected_in and now >= stretch.since + STRETCH_SECONDS
        is_proven = is_late and is_lasting and _is_slower(wait, limit)
        return is_proven and self._slow_down(machine, usual / seconds, stretch.since, now)

    def note_wait(
        self, store: str, witness: str, timing: Timing, began: float, now: float, fleet: int
    ) -> bool:
        """Likewise, for a task that has waited for a store. There are so many machines in the `fleet`."""
        witnesses, enough = self._records[store].witnesses, max(2, WITNESS_SHARE * fleet)
        if (testimony := witnesses.get(witness)) and began < testimony.until:
            return False
        while witnesses and witnesses[oldest := next(iter(witnesses))].until < began - WITNESS_SECONDS:
            del witnesses[oldest]
        testimony = witnesses.pop(witness, None)
        if not testimony or testimony.lost() * WITNESS_SECONDS < (began - testimony.since) * STRETCH_SECONDS:
            testimony = _Testimony(now)
        witnesses[witness], testimony.until = testimony, now
        testimony.add(timing)
        is_repeated = _is_slower(testimony.without_the_worst(), 1)
        testimony.is_damning = is_repeated and testimony.lost() > STRETCH_SECONDS
        if len(witnesses) >= enough:
            self._probes.setdefault(store, now)
        if not testimony.is_damning or sum(each.is_damning for each in witnesses.values()) < enough:
            return False
        seconds, usual = map(sum, zip(*(each.total() for each in witnesses.values()), strict=True))
        return self._slow_down(store, usual / seconds, testimony.since, now, is_its_store=True)

    def review(self, now: float) -> dict[str, float]:
        """Judges anew the machines whose terms are over. Returns the stores to probe, with their limits."""
        for machine, usual_speed in list(self._usual.items()):
            record = self._records[machine]
            if record.has_slow_store or now < record.term.since + record.term_seconds:
                continue
            seconds, usual = wait = record.term.without_the_worst()
            record.term = _Stretch(now)
            if not _is_slower(wait, STILL_SLOWER / usual_speed):
                self._lapse(machine)
            elif NEARLY_USUAL * usual / seconds > self.of(machine):
                self._speeds[machine] = round(usual / seconds, 2)
        if now < self._probed_at + SLOW_SECONDS:
            return {}
        due = sorted((at, store) for store, at in self._probes.items() if at <= now)
        if stores := [store for _, store in due[:_PROBED_AT_ONCE]]:
            self._probed_at = now
            self._probes |= dict.fromkeys(stores, now + FIRST_REST_SECONDS)
        return {store: self._records[store].probe_limit for store in stores}

    def note_probe(self, stores: Collection[str], lagging: Mapping[str, Wait], now: float) -> None:
        for store in stores:
            record, wait = self._records[store], lagging.get(store)
            if not wait:
                self._probes.pop(store, None)
                record.failed_probe = math.inf
                if record.has_slow_store:
                    self._lapse(store)
            elif record.has_slow_store:
                if self._speeds[store] < SMALLEST_SHARE:
                    record.rest_ends = max(record.rest_ends, now + FIRST_REST_SECONDS + STRETCH_SECONDS)
            elif record.failed_probe < math.inf:
                self._slow_down(store, wait.usual / wait.seconds, now, now, is_its_store=True)
            else:
                self._probes[store], record.failed_probe = now + SLOW_SECONDS, wait.seconds

    def _lapse(self, machine: str) -> None:
        record = self._records[machine]
        record.rest_ends, record.has_slow_store = -math.inf, False
        seconds, usual = wait = record.tonight.without_the_worst()
        if _is_slower(wait, HOPELESS) and usual / seconds < self._usual[machine]:
            self._speeds[machine] = max(round(usual / seconds, 2), SMALLEST_SHARE)
        else:
            log.info("a machine is no longer slow", extra={"machine": machine})
            self._speeds[machine] = self._usual.pop(machine)

    def _slow_down(
        self, machine: str, speed: float, since: float, now: float, *, is_its_store: bool = False
    ) -> bool:
        """The term is at least as long as the proof took, and doubles with each verdict."""
        record = self._records[machine]
        speed = max(round(speed, 2), 0.01)
        record.witnesses, record.suspected = {}, None
        if speed >= self.of(machine) or record.rest_ends > now:
            return False
        log.warning("a machine is slow", extra={"machine": machine, "speed": speed, "store": is_its_store})
        self._usual.setdefault(machine, self.of(machine))
        self._speeds[machine] = speed
        record.has_slow_store = is_its_store
        if speed < SMALLEST_SHARE:
            record.rest(now)
        record.term = _Stretch(max(now, record.rest_ends))
        least = 2 * STRETCH_SECONDS if is_its_store else FIRST_REST_SECONDS
        record.term_seconds = max(least, now - since, min(2 * record.term_seconds, LONGEST_REST_SECONDS))
        if is_its_store:
            self._probes[machine] = now + record.term_seconds
        return True
