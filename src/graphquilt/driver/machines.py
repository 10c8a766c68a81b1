"""A dispatcher's view of the engine's machines: which can work, which have gone, and how busy each is."""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Final

from graphquilt.driver import blame
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health
from graphquilt.engines import LEAVING, Machine, has_reached_any

CALLS_PER_SLOT: Final = 2
"""With so many, a machine has the next call at hand when one ends."""
GONE_SECONDS: Final = 300.0
"""For how long tasks are told to avoid the store of a machine that has gone."""
MOST_AVOIDED: Final = 300
"""Every share of a step names the machines to avoid. A whole zone of a large fleet must fit."""
GOING_WELL_SECONDS: Final = 5.0
"""An attempt has probably read its inputs once it has run this much longer than two failures."""
SLOWEST_FAILURE_SECONDS: Final = 120.0
"""No request to a silent store takes longer to fail. A longer attempt had done other work first."""
_MACHINES_NAMED: Final = 3


class Machines:
    """Of the machines that the engine lists, some are `fit`, and of those some are `usable`."""

    def __init__(self, fleet: Fleet, health: Health) -> None:
        self._fleet = fleet
        self._health = health
        self._listed: Mapping[str, Machine] = {}
        self.fit: dict[str, Machine] = {}
        """Those that have our code version, and so can run our tasks."""
        self.usable: Collection[str] = ()
        """Those that are fit and are not resting."""
        self.slots = 0
        """How many calls those can run at once."""
        self.avoided: tuple[str, ...] = ()
        """Those whose stores a task should use last, because they are resting or have gone."""
        self.speeds: dict[str, float] = {}
        """The shares of those that get less than the usual 1. The avoided ones have 0."""
        self._best_speed = 1.0
        self.usual_tasks = 1
        """How many tasks most steps have."""
        self.load: Counter[str] = Counter()
        """How many of our calls are queued or running on each."""
        self._gone: dict[str, float] = {}
        """When each machine went, if that was lately."""
        self._cut_off_since: dict[str, float] = {}
        """For each machine that cannot reach storage, when the first of its attempts that failed began."""
        self._failure_seconds = 0.0
        """The longest that an attempt has taken to fail for want of storage, since all could reach it."""
        self._succeeded_since = -math.inf
        self._going_well_since = -math.inf
        """The latest start of an attempt that has succeeded, and of one that has outlasted the failures."""

    def look(self, now: float) -> list[str]:
        """Ask the engine which machines are fit, and return those that have gone since the last look."""
        self._listed = self._fleet.engine.machines()
        candidates = sum(m.is_starting or not m.problem for m in self._listed.values())
        self._health.machines = max(self._health.machines, candidates)
        fit = {
            name: m._replace(lag=0) if m.lag else m
            for name, m in self._listed.items()
            if m.code_version == self._fleet.code_version
        }
        gone = [name for name, machine in self.fit.items() if fit.get(name) != machine]
        self.fit = fit
        self._health.note_lags({name: self._listed[name].lag for name in fit})
        self._gone |= dict.fromkeys(gone, now)
        return gone

    def choose_usable(self, now: float) -> None:
        """Call this after a `look`, once the machines that have gone have had their strikes."""
        fit = self.fit
        self._gone = {
            name: went for name, went in self._gone.items() if name not in fit and now < went + GONE_SECONDS
        }
        # At most half of the machines rest, since a failing machine is better than none.
        resting = [name for name in self._health.resting(now) if name in fit][: len(fit) // 2]
        self.usable = dict.fromkeys(name for name in fit if name not in resting)
        self.slots = sum(fit[name].slots for name in self.usable)
        shunned = (*self._health.lossy, *self._health.silent_stores, *self._health.speeds.resting(now))
        stores = [name for name in shunned if name not in fit]
        self.avoided = tuple(dict.fromkeys([*resting, *self._gone, *stores]))[:MOST_AVOIDED]
        self._best_speed = max(map(self.speed, self.usable), default=1)
        slots = {name: fit[name].slots for name in self.usable}
        self.speeds = self._health.speeds.shares(slots, self.usual_tasks) | dict.fromkeys(self.avoided, 0)

    def note_unreached(self, stores: Iterable[str], now: float) -> None:
        """A machine that went before this driver came is known only by its silent store."""
        if gone := set(stores).difference(self.fit, self._gone):
            self._gone |= dict.fromkeys(sorted(gone), now)
            self.choose_usable(now)

    def strike(self, machine: str, step: str | None, reason: str, now: float) -> None:
        """A machine that fails fast must get no further task from the moment at which it is to rest."""
        self._health.strike(machine, step, reason, now)
        if machine in self.usable and machine in self._health.resting(now):
            self.choose_usable(now)

    @property
    def has_reached_any(self) -> bool:
        return has_reached_any(self._listed)

    def is_leaving(self, machine: str) -> bool:
        return self._listed.get(machine, Machine()).problem == LEAVING

    def why_none_is_fit(self) -> str:
        reason = "waiting for a worker"
        for name, machine in itertools.islice(self._listed.items(), _MACHINES_NAMED):
            version = f"it has code version {machine.code_version}, not {self._fleet.code_version}"
            reason += f"; {name}: {machine.problem or version}"
        return reason

    def busyness(self, machine: str) -> float:
        return self.load[machine] / self.fit[machine].slots

    def speed(self, machine: str) -> float:
        return self._health.speeds.of(machine)

    def turns(self, machine: str) -> float:
        """As how many usual tasks one of its own is likely to last."""
        return 1 / self._health.speeds.expected(machine)

    def ends(self, machine: str, more: int = 1) -> float:
        """After how many usual tasks it would be done with its calls, and so many more."""
        return (self.busyness(machine) + more) * self.turns(machine)

    def fullness(self, machine: str) -> float:
        """Below 1 it has room for another's task. One that has lately failed gets none ahead of time.

        A slow machine is often idle, and counts as having as many tasks as it would be late by.
        """
        late_by = self._best_speed / self.speed(machine) - 1
        return (self.busyness(machine) + late_by) / (1 if machine in self._health.strikes else CALLS_PER_SLOT)

    def least_busy(self) -> Iterator[str]:
        """The least busy of the usable machines, again and again, as the caller gives them calls."""

        def rank(position: int, name: str) -> tuple[float, bool, float, int, str]:
            return self.fullness(name), self._health.has_just_stalled(name), self.turns(name), position, name

        heap = sorted(itertools.starmap(rank, enumerate(self.usable)))
        while True:
            *_, position, name = heap[0]
            yield name
            heapq.heapreplace(heap, rank(position, name))

    def has_slots_for(self, machine: str, lap: int, tasks: int) -> bool:
        """Whether it may have so many of a step's tasks and one more, by its share of all the slots."""
        return machine not in self.fit or lap < self.fit[machine].slots * math.ceil(tasks / self.slots)

    def next_in_turn(self, machines: Iterable[str], failed_at: Mapping[str, float]) -> str:
        """The least busy of those on which a task has not failed, or else where it failed longest ago."""

        def rank(name: str) -> tuple[float, float]:
            return failed_at.get(name, -math.inf), self.ends(name)

        return min(machines, key=rank, default="")

    def confirm(self, witnesses: Collection[str], now: float, *, since: float = -math.inf) -> bool:
        """Whether so many machines have seen a fault, for so long, that it cannot be their own."""
        if len(witnesses) >= blame.MACHINES_TO_TRY:
            return True
        has_second_opinion = len(witnesses) >= min(2, self._health.machines)
        # Another machine that went only a moment ago may be about to return.
        departures = [went for name, went in self._gone.items() if name not in witnesses]
        has_waited = now - max([since, *departures]) >= blame.SECOND_MACHINE_SECONDS
        return set(witnesses).issuperset(self.fit) and (has_second_opinion or has_waited)

    # Who can reach storage. Each of these is told when the attempt began.

    def note_success(self, machine: str, began: float) -> None:
        self._cut_off_since.pop(machine, None)
        self._succeeded_since = max(self._succeeded_since, began)
        if not self._cut_off_since:
            self._failure_seconds = 0.0

    def note_running(self, machine: str, began: float, now: float) -> None:
        has_outlasted = now - began >= 2 * self._failure_seconds + GOING_WELL_SECONDS
        if has_outlasted and machine not in self._cut_off_since:
            self._going_well_since = max(self._going_well_since, began)

    def note_failure(self, began: float, now: float) -> None:
        """An attempt that seemed to be going well may only have been waiting for a store, as this one was."""
        if (seconds := min(now - began, SLOWEST_FAILURE_SECONDS)) > self._failure_seconds:
            self._failure_seconds = seconds
            self._going_well_since = -math.inf

    def note_outage(self, machine: str, began: float) -> None:
        self._cut_off_since.setdefault(machine, began)

    def is_cut_off_alone(self, machine: str) -> bool:
        """Whether others have reached storage since this machine first could not."""
        worked_since = max(self._succeeded_since, self._going_well_since)
        return self._cut_off_since.get(machine, math.inf) <= worked_since
