"""Sees tasks through on an engine, until each has succeeded once.

The engine queues and places the calls. What it cannot know is that our tasks are pure, and that a machine may
be at fault. So a task that fails is tried on another machine, and one that is slow is *raced*: an idle
machine is given a duplicate, and the first result counts.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Final

from graphquilt.driver import blame
from graphquilt.driver.blame import Health, Trouble
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import TICK_SECONDS, Loop
from graphquilt.driver.requests import Outcome, Request, TaskFailure, TaskSuccess, read_outcome
from graphquilt.engines import STARTING, Call, Machine, Report
from graphquilt.errors import GraphquiltError
from graphquilt.runs.records import HistoryEntry, TaskId

RACE_MEDIANS: Final = 2.0
"""A task is raced once it has run for this many times the median of its step."""
RACE_AT_LEAST_SECONDS: Final = 1.0
RACE_BLIND_SECONDS: Final = 30.0
"""When to race a task whose step has too few finished tasks to give a median."""
RACE_BLIND_SHARE: Final = 0.02
"""The share of such a step that may be raced at once. It is small, as its tasks may all simply be long."""
RACE_BLIND_AT_LEAST: Final = 4
THIRD_ATTEMPT_SECONDS: Final = 60.0
"""How long a second attempt must run before it is raced too. There is never a fourth attempt."""
MOVE_SECONDS: Final = 0.5
"""A call that is still queued when another machine has been idle for this long is moved there."""
LOSER_SECONDS: Final = 5.0
"""How long the loser of a race may go on. If it ends in that time, the two results are compared."""
LONG_TASK_MINUTES: Final = 60
"""`status` names a task that has run for this long. It may be in an endless loop, which nothing stops."""
GONE_SECONDS: Final = 300.0
"""How long an engine may go on giving calls to a machine that we take for gone."""
MOST_AVOIDED: Final = 20
"""Every request names the machines to avoid, so the list must stay short."""
GOING_WELL_SECONDS: Final = 5.0
"""An attempt that has run for this long has probably read its inputs."""
_MACHINES_NAMED: Final = 3

_call_ids = itertools.count()


@dataclass
class Assignment:
    """A task to see through. It has attempts under way, or else it is waiting to be tried again."""

    task: TaskId
    request: Request
    step_size: int
    """How many tasks its step has."""
    attempts: list["_Attempt"] = field(default_factory=list)
    moves: int = 0
    """How often it was moved. Each move doubles the next wait, since all may be busy with others' work."""


@dataclass(eq=False)
class _Attempt:
    """One try at a task, which is one call to the engine."""

    call: int
    assignment: Assignment
    machine: str
    """Where it was sent, or once it has started, where it runs."""
    since: float
    """When it was sent, or once it has started, when that was."""
    has_started: bool = False
    winner: "_Attempt | None" = None
    """The attempt that finished the task before this one."""
    cancel_at: float = math.inf


class Dispatcher:
    """If a task cannot be done, the error is raised by `advance`, or by a turn of the loop."""

    def __init__(
        self, fleet: Fleet, loop: Loop, health: Health, on_outcome: Callable[[TaskId, str, Outcome], None]
    ) -> None:
        """`on_outcome` is told the machine too. It hears of a success even from the loser of a race."""
        self._fleet = fleet
        self._loop = loop
        self._health = health
        self._on_outcome = on_outcome
        self.history: list[HistoryEntry] = []
        """What has happened, by the loop's clock."""
        self.assignments: dict[TaskId, Assignment] = {}
        self._attempts: dict[int, _Attempt] = {}
        self._unsent: list[Call] = []
        self._retries: dict[TaskId, float] = {}
        """When each task that has no attempt under way may be tried again."""
        self._troubles: dict[TaskId, Trouble] = {}
        self._seconds: defaultdict[str, list[float]] = defaultdict(list)
        """How long each step's tasks took, shortest first."""

        self._listed: Mapping[str, Machine] = {}
        self.machines: dict[str, Machine] = {}
        """Those of the engine's machines that can run our tasks."""
        self._usable: Collection[str] = ()
        """Those of them that are not resting."""
        self._gone: dict[str, float] = {}
        """When each machine went, if that was lately."""
        self._avoided: tuple[str, ...] = ()
        self._load: Counter[str] = Counter()
        self._cut_off_since: dict[str, float] = {}
        """For each machine that cannot reach storage, when the first of its attempts that failed began."""
        self._storage_worked_at = -math.inf
        """The latest start of an attempt that has succeeded, or that is going well."""
        self._idle_since = math.inf
        self._tick_due = -math.inf

    def start(self, assignment: Assignment, *, preferred: str | None = None, is_urgent: bool) -> None:
        """Begin a task that is not under way. There must be `machines`."""
        self.assignments[assignment.task] = assignment
        machine = preferred if preferred in self._usable else None
        # An engine would move calls onto an unfit machine, which fails fast and so is always idle.
        is_pinned = len(self._usable) < len(self._listed) or bool(self._gone)
        self._send(assignment, machine or self._least_busy(self._usable), is_pinned, is_urgent)

    def withdraw(self, task: TaskId) -> None:
        """Stop work on a task. Its troubles are remembered, in case it is started again."""
        for attempt in self.assignments.pop(task).attempts.copy():
            self._cancel(attempt)
        self._retries.pop(task)

    def advance(self) -> None:
        """Look at the machines, retry and race. Call `submit` afterwards."""
        if (now := self._loop.now()) < self._tick_due:
            return
        self._tick_due = now + TICK_SECONDS / 2
        self._note_machines(now)
        for attempt in list(self._attempts.values()):
            self._look_at(attempt, now)
        if self._usable:
            self._start_retries(now)
            self._use_idle_machines(now)

    def submit(self) -> None:
        calls = [call for call in self._unsent if call.id in self._attempts]
        self._unsent = []
        self._fleet.engine.submit(calls, lambda report: self._loop.post(partial(self._receive, report)))

    def close(self) -> None:
        for call in reversed(self._attempts):
            self._fleet.engine.cancel(call)

    def is_confirmed_by(self, machines: Collection[str], seconds: float = math.inf) -> bool:
        """Whether so many machines have seen a fault, for so many seconds, that it cannot be their own."""
        if len(machines) >= blame.MACHINES_TO_TRY:
            return True
        has_second_opinion = len(machines) >= min(2, self._health.machines)
        # Another machine that went only a moment ago may be about to return.
        absences = [self._loop.now() - went for name, went in self._gone.items() if name not in machines]
        has_waited = min([seconds, *absences]) >= blame.SECOND_MACHINE_SECONDS
        return set(machines).issuperset(self.machines) and (has_second_opinion or has_waited)

    # What is holding things up

    @property
    def is_troubled(self) -> bool:
        return any(trouble.waiting_for for trouble in self._troubles.values())

    @property
    def is_working(self) -> bool:
        """Whether some task is running that has not failed before."""
        return any(a.has_started and a.assignment.task not in self._troubles for a in self._attempts.values())

    def obstacle(self) -> str | None:
        if not self.machines:
            reason = "waiting for a worker"
            for name, machine in itertools.islice(self._listed.items(), _MACHINES_NAMED):
                version = f"it has code version {machine.code_version}, not {self._fleet.code_version}"
                reason += f"; {name}: {machine.problem or version}"
            return reason
        for task, trouble in self._troubles.items():
            attempts = self.assignments[task].attempts if task in self.assignments else []
            has_recovered = any(self._seconds_running(each) > trouble.recovered_after for each in attempts)
            if trouble.waiting_for and not has_recovered:
                return trouble.waiting_for
        return None

    def long_task(self) -> str | None:
        oldest = next(iter(self._attempts.values()), None)
        if oldest and (minutes := self._seconds_running(oldest) // 60) >= LONG_TASK_MINUTES:
            task = oldest.assignment.task
            return f"waiting for task {task}, which has run for {minutes:.0f} minutes on {oldest.machine}"
        return None

    # Machines

    def _note_machines(self, now: float) -> None:
        self._listed = self._fleet.engine.machines()
        candidates = sum(m.problem in ("", STARTING) for m in self._listed.values())
        self._health.machines = max(self._health.machines, candidates)
        fit = {name: m for name, m in self._listed.items() if m.code_version == self._fleet.code_version}
        left = [name for name, machine in self.machines.items() if fit.get(name) != machine]
        self.machines = fit
        for name in left:
            self._on_left(name, now)
        self._gone = {
            name: went for name, went in self._gone.items() if name not in fit and now < went + GONE_SECONDS
        }
        # At most half of the machines rest, since a failing machine is better than none.
        resting = [name for name in self._health.resting(now) if name in fit][: len(fit) // 2]
        self._usable = dict.fromkeys(name for name in fit if name not in resting)
        self._avoided = (*resting, *self._gone)[:MOST_AVOIDED]

    def _on_left(self, machine: str, now: float) -> None:
        self._gone[machine] = now
        self.history.append(HistoryEntry(now, "worker lost", machine))
        interrupted = []
        for attempt in [attempt for attempt in self._attempts.values() if attempt.machine == machine]:
            self._cancel(attempt)
            if attempt.has_started and not attempt.winner:
                interrupted.append(attempt.assignment.task)
        if interrupted:
            self._health.strike(machine, None, f"it went down during task {interrupted[0]}", now)
        for task in interrupted:
            trouble = self._note_trouble(task, machine, now)
            trouble.machines_lost += 1
            is_confirmed = self.is_confirmed_by(trouble.machines, now - trouble.since)
            if trouble.machines_lost >= blame.MAX_MACHINES_LOST and is_confirmed:
                raise GraphquiltError(f"{trouble.machines_lost} workers died while they ran task {task}")

    def _busyness(self, machine: str) -> float:
        return self._load[machine] / self.machines[machine].slots

    def _least_busy(self, machines: Iterable[str]) -> str:
        """The name is empty if there are none."""
        return min(machines, key=self._busyness, default="")

    # Reports

    def _receive(self, report: Report) -> None:
        if (attempt := self._attempts.get(report.call)) is None:
            return
        now = self._loop.now()
        if report.machine:  # The engine may have moved the call.
            self._load[attempt.machine] -= 1
            self._load[report.machine] += 1
            attempt.machine = report.machine
        if report.kind == "started":
            attempt.since = now
            attempt.has_started = True
            self.history.append(HistoryEntry(now, "started", attempt.machine, attempt.assignment.task))
            if attempt.machine not in self.machines:
                self._cancel(attempt)  # We would not notice if that machine died.
            return
        self._forget(attempt)
        outcome = read_outcome(report)
        if isinstance(outcome, TaskSuccess):
            self._on_success(attempt, outcome, now)
        elif attempt.winner:
            return  # Its inputs have probably been freed.
        else:
            self._on_failure(attempt, outcome, now, has_run=report.kind != "lost")
        self._on_outcome(attempt.assignment.task, attempt.machine, outcome)

    def _on_success(self, attempt: _Attempt, success: TaskSuccess, now: float) -> None:
        task = attempt.assignment.task
        bisect.insort(self._seconds[task.step], success.cost.seconds)
        self._health.clear(attempt.machine, task.step)
        self._cut_off_since.pop(attempt.machine, None)
        self._storage_worked_at = max(self._storage_worked_at, attempt.since)
        self._troubles.pop(task, None)
        self._retries.pop(task, None)
        if assignment := self.assignments.pop(task, None):
            for loser in assignment.attempts:
                loser.winner = attempt
                loser.cancel_at = now + LOSER_SECONDS if loser.has_started else now

    def _on_failure(self, attempt: _Attempt, failure: TaskFailure, now: float, *, has_run: bool) -> None:
        task = attempt.assignment.task
        machine = attempt.machine
        self.history.append(HistoryEntry(now, "failed", machine, task))
        trouble = self._note_trouble(task, machine, now)
        trouble.add(task, machine, failure, seconds=now - attempt.since)
        if task in self._retries:
            self._retries[task] = now + trouble.pause
        reason = f"task {task}: {failure.message}"
        if failure.is_outage:
            if has_run:
                # A machine that cannot reach storage is at fault only if others have reached it meanwhile.
                if self._cut_off_since.get(machine, math.inf) <= self._storage_worked_at:
                    self._health.strike(machine, task.step, reason, now)
                self._cut_off_since.setdefault(machine, attempt.since)
            return
        self._health.strike(machine, task.step, reason, now)
        if attempt.assignment.attempts or not self.is_confirmed_by(trouble.errors, now - trouble.since):
            return
        if error := trouble.verdict(task, name_machines=self._health.machines > 1):
            for other in list(self._health.strikes):  # They were only the messengers.
                self._health.clear(other, task.step)
            raise error

    def _note_trouble(self, task: TaskId, machine: str, now: float) -> Trouble:
        trouble = self._troubles.setdefault(task, Trouble(since=now))
        trouble.machines.add(machine)
        return trouble

    # Retries and races

    def _look_at(self, attempt: _Attempt, now: float) -> None:
        task = attempt.assignment.task
        if attempt.winner and attempt.cancel_at <= now:
            self._cancel(attempt)
            if attempt.has_started and attempt.since < attempt.winner.since:
                reason = f"task {task} did not end, though a later attempt elsewhere did"
                self._health.strike(attempt.machine, None, reason, now)
        elif not attempt.has_started:
            if attempt.machine not in self._usable and task not in self._troubles:
                self._cancel(attempt)  # Its machine has begun to rest.
        elif now - attempt.since >= GOING_WELL_SECONDS and attempt.machine not in self._cut_off_since:
            self._storage_worked_at = max(self._storage_worked_at, attempt.since)

    def _start_retries(self, now: float) -> None:
        for task, due in list(self._retries.items()):
            if due <= now and (machine := self._place_retry(task, now)):
                self._send(self.assignments[task], machine, is_urgent=task in self._troubles)

    def _place_retry(self, task: TaskId, now: float) -> str | None:
        """A faulty machine is always idle, so it is worth queueing behind a healthy one."""
        if trouble := self._troubles.get(task):
            doubtful = set(self._health.strikes)
            for unfit in (doubtful | trouble.machines, doubtful.union(trouble.errors), trouble.errors):
                if machine := self._least_busy(name for name in self.machines if name not in unfit):
                    return machine
            # The last try is kept until it can be decisive, which gives a second machine time to turn up.
            is_last_try = trouble.crashes + 1 >= blame.MAX_CRASHES
            if is_last_try and not self.is_confirmed_by(trouble.errors, now - trouble.since):
                return None
        return self._least_busy(self._usable)

    def _use_idle_machines(self, now: float) -> None:
        """Move queued calls to the machines that are idle, newest first. Then race the oldest stragglers."""
        idle = [name for name in self._usable if self._busyness(name) < 1]
        self._idle_since = min(self._idle_since, now) if idle else math.inf
        if not idle:
            return
        has_surplus = False
        for attempt in [a for a in reversed(self._attempts.values()) if not (a.has_started or a.winner)]:
            assignment = attempt.assignment
            if self._busyness(attempt.machine) > 1:
                has_surplus |= assignment.task not in self._troubles
                move_at = max(attempt.since, self._idle_since) + MOVE_SECONDS
            else:  # It is behind someone else's work.
                move_at = attempt.since + RACE_AT_LEAST_SECONDS * (2 << assignment.moves)
            if now > move_at and (machine := self._place_duplicate(attempt, idle)):
                assignment.moves += 1
                self._cancel(attempt)
                self._send(assignment, machine)
        if not has_surplus:  # Otherwise the idle machines will soon have better things to do.
            self._race_stragglers(idle, now)

    def _race_stragglers(self, idle: list[str], now: float) -> None:
        races = Counter(task.step for task, each in self.assignments.items() if len(each.attempts) > 1)
        for task, assignment in self.assignments.items():
            if not (idle and 1 <= len(assignment.attempts) <= 2):
                continue
            latest = assignment.attempts[-1]
            limit = self._race_after(assignment, races[task.step], len(idle))
            if self._seconds_running(latest) > limit and (machine := self._place_duplicate(latest, idle)):
                races[task.step] += 1
                self.history.append(HistoryEntry(now, "raced", machine, task))
                self._send(assignment, machine)

    def _race_after(self, assignment: Assignment, races: int, idle_machines: int) -> float:
        """The seconds after which to race this task, when so many of its step are being raced already."""
        seconds = self._seconds[assignment.task.step]
        limit = RACE_MEDIANS * seconds[len(seconds) // 2] if seconds else 0
        if 2 * len(seconds) < assignment.step_size:
            if races >= max(RACE_BLIND_AT_LEAST, RACE_BLIND_SHARE * assignment.step_size):
                return math.inf
            # The more machines are waiting for a single task, the less a wasted attempt matters.
            waiting = idle_machines if assignment.step_size == 1 else 1
            limit = max(limit, RACE_BLIND_SECONDS / waiting)
        return max(limit, RACE_AT_LEAST_SECONDS if len(assignment.attempts) == 1 else THIRD_ATTEMPT_SECONDS)

    def _place_duplicate(self, attempt: _Attempt, idle: list[str]) -> str:
        """Choose one of the `idle` machines, and take it off the list if this fills it."""
        unfit = {other.machine for other in attempt.assignment.attempts}
        trouble = self._troubles.get(attempt.assignment.task)
        if trouble and (trouble.errors or attempt.has_started):
            unfit.update(trouble.machines, self._health.strikes)
        machine = self._least_busy(name for name in idle if name not in unfit)
        if machine and self._load[machine] + 1 >= self.machines[machine].slots:
            idle.remove(machine)
        return machine

    # Attempts

    def _seconds_running(self, attempt: _Attempt) -> float:
        return self._loop.now() - attempt.since if attempt.has_started else 0

    def _send(
        self, assignment: Assignment, machine: str, is_pinned: bool = True, is_urgent: bool = False
    ) -> None:
        attempt = _Attempt(next(_call_ids), assignment, machine, since=self._loop.now())
        self._attempts[attempt.call] = attempt
        assignment.attempts.append(attempt)
        self._retries.pop(assignment.task, None)
        self._load[machine] += 1
        about_the_fleet = {
            "code_version": self._fleet.code_version,
            "catalog": self._fleet.catalog,
            "directions": self._fleet.directions,
            "avoid": self._avoided,
            "threads": min(assignment.request.threads, self.machines[machine].slots),
        }
        request = assignment.request.model_copy(update=about_the_fleet).model_dump_json()
        self._unsent.append(Call(attempt.call, assignment.task.step, request, machine, is_pinned, is_urgent))

    def _cancel(self, attempt: _Attempt) -> None:
        self._forget(attempt)
        self._fleet.engine.cancel(attempt.call)

    def _forget(self, attempt: _Attempt) -> None:
        """If this was the task's only attempt, the task will be tried again, unless the caller sees to it."""
        del self._attempts[attempt.call]
        self._load[attempt.machine] -= 1
        attempt.assignment.attempts.remove(attempt)
        if not (attempt.assignment.attempts or attempt.winner):
            self._retries[attempt.assignment.task] = self._loop.now()
