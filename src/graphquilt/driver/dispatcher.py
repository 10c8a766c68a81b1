"""Sees tasks through on an engine, until each has succeeded once.

The engine queues and places the calls. What it cannot know is that our tasks are pure, and that a machine may
be at fault. So a task that fails is tried on another machine, and one that is slow is *raced*: an idle
machine is given a duplicate, and the first result counts.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Final, Protocol

from graphquilt.driver import blame
from graphquilt.driver.blame import Health, Trouble
from graphquilt.driver.loop import TICK_SECONDS, Loop
from graphquilt.driver.requests import TaskFailure, TaskSuccess, read_outcome
from graphquilt.engines import Call, Engine, Machine, Report
from graphquilt.errors import GraphquiltError
from graphquilt.runs.records import HistoryEntry, TaskId

LONGEST_RETRY_SECONDS: Final = 5.0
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
UNWANTED_SECONDS: Final = 5.0
"""How long the loser of a race may go on. If it ends in that time, the two results are compared."""
LONG_TASK_SECONDS: Final = 3600.0
"""`status` names a task that has run for this long, since it may be in an endless loop."""
GONE_SECONDS: Final = 300.0
"""How long an engine may go on giving calls to a machine that we take for gone."""
MOST_AVOIDED: Final = 20
"""Every request names the machines to avoid, so the list must stay short."""
GOING_WELL_SECONDS: Final = 5.0
"""An attempt that has run for this long has probably read its inputs."""
_MACHINES_NAMED: Final = 3

_call_ids = itertools.count()


@dataclass(eq=False)
class Attempt:
    """One try at a task, which is one call to the engine."""

    call: int
    task: TaskId
    machine: str
    """Where it was sent, or once it has started, where it runs."""
    submitted: float
    moves: int = 0
    """How often the task was moved before. Each doubles the next wait, since all may be busy with others."""
    started: float | None = None
    cancel_at: float = math.inf
    """This is set once another attempt has finished the task."""
    was_outrun: bool = False
    """Whether that other attempt had started later than this one."""

    @property
    def began(self) -> float:
        return self.submitted if self.started is None else self.started


class Work(Protocol):
    """The tasks that a dispatcher is given, which are those of a run or some chores."""

    def tasks_in(self, step: str) -> int: ...

    def is_due(self, task: TaskId) -> bool: ...

    def is_ready(self, task: TaskId) -> bool:
        """Whether the task is due and all its inputs are there."""

    def request(self, task: TaskId, machine: Machine) -> str: ...

    def succeeded(self, attempt: Attempt, success: TaskSuccess) -> None:
        """This is called for the loser of a race too."""

    def missed_blobs(self, attempt: Attempt, failure: TaskFailure) -> None: ...

    def record(self, entry: HistoryEntry) -> None: ...


class Dispatcher:
    """If a task cannot be done, the error is raised by `advance`, or by a turn of the loop."""

    def __init__(self, work: Work, engine: Engine, loop: Loop, health: Health, code_version: str) -> None:
        self._work = work
        self._engine = engine
        self._loop = loop
        self._health = health
        self._code_version = code_version
        self.machines: dict[str, Machine] = {}
        """The machines that can run our tasks, whether they are resting or not."""
        self.avoided: tuple[str, ...] = ()
        """The machines that are resting or have gone."""
        self.attempts: dict[int, Attempt] = {}
        self._listed: Mapping[str, Machine] = {}
        self._gone: dict[str, float] = {}
        """When each machine went, if that was lately."""
        self._usable: list[str] = []
        self._by_task: dict[TaskId, list[Attempt]] = {}
        self._load: Counter[str] = Counter()
        self._unsent: list[Call] = []
        self._retries: dict[TaskId, float] = {}
        """When each task that has to be tried again may be."""
        self._troubles: dict[TaskId, Trouble] = {}
        self._seconds: defaultdict[str, list[float]] = defaultdict(list)
        """How long each step's tasks took, shortest first."""
        self._held_up_since: dict[str, float] = {}
        """For each machine that cannot reach storage, when the first of its attempts that failed began."""
        self._storage_worked_at = -math.inf
        """The latest start of an attempt that has succeeded, or that is going well."""
        self._idle_since = math.inf
        self._tick_due = -math.inf

    def start(self, task: TaskId, *, home: str | None, is_urgent: bool) -> None:
        """Begin a task that is ready, unless it is under way. `home` is the machine that suits it best."""
        if task in self._retries or self._contenders(task):
            return
        if home not in self._usable:
            home = min(self._usable, key=self._busyness)
        # An engine would move calls onto an unfit machine, which fails fast and so is always idle.
        is_pinned = len(self._usable) < len(self._listed) or bool(self._gone)
        self._send(task, home, is_pinned=is_pinned, is_urgent=is_urgent)

    def advance(self) -> None:
        """Look at the machines, retry and race. Call `submit` afterwards."""
        if (now := self._loop.now()) < self._tick_due:
            return
        self._tick_due = now + TICK_SECONDS / 2
        self._note_machines(now)
        for attempt in list(self.attempts.values()):
            if attempt.cancel_at <= now:
                self._cancel_loser(attempt, now)
            elif self._held_up_since and self._is_going_well(attempt, now):
                self._storage_worked_at = max(self._storage_worked_at, attempt.began)
        if self._usable:
            self._start_retries(now)
            self._use_idle_slots(now)

    def submit(self) -> None:
        calls = [call for call in self._unsent if call.id in self.attempts]
        self._unsent = []
        if calls:
            self._engine.submit(calls, lambda report: self._loop.post(partial(self._receive, report)))

    def withdraw_unready(self) -> None:
        """Take back the queued calls whose inputs have been lost, or they would all fail in turn."""
        for attempt in list(self.attempts.values()):
            if attempt.started is None and not self._work.is_ready(attempt.task):
                self._withdraw(attempt)

    def close(self) -> None:
        for attempt in list(self.attempts.values()):
            self._cancel(attempt)

    def is_confirmed_by(self, machines: Collection[str], seconds: float = math.inf) -> bool:
        """Whether so many machines have seen a fault, for so many seconds, that it cannot be their own."""
        if len(machines) >= blame.MACHINES_TO_TRY:
            return True
        has_second_opinion = len(machines) >= min(2, self._health.machines)
        has_waited = seconds >= blame.SECOND_MACHINE_SECONDS
        return set(machines).issuperset(self.machines) and (has_second_opinion or has_waited)

    # What is holding things up

    @property
    def is_troubled(self) -> bool:
        return any(
            trouble.waiting_for and self._work.is_due(task) for task, trouble in self._troubles.items()
        )

    @property
    def is_working(self) -> bool:
        """Whether some task is running that has not failed before."""
        return any(a.started is not None and a.task not in self._troubles for a in self.attempts.values())

    def obstacle(self) -> str | None:
        if not self.machines:
            problems = list(self.problems().items())[:_MACHINES_NAMED]
            return "waiting for a worker" + "".join(f"; {name}: {problem}" for name, problem in problems)
        now = self._loop.now()
        for task, trouble in self._troubles.items():
            starts = (attempt.started for attempt in self._contenders(task) if attempt.started is not None)
            has_recovered = any(started <= now - trouble.recovered_after for started in starts)
            if trouble.waiting_for and self._work.is_due(task) and not has_recovered:
                return trouble.waiting_for
        return None

    def problems(self) -> dict[str, str]:
        """Why each of the other machines can run none of our tasks."""
        return {
            name: machine.problem or f"it has code version {machine.code_version}, not {self._code_version}"
            for name, machine in self._listed.items()
            if name not in self.machines
        }

    def long_task(self) -> str | None:
        oldest = next(iter(self.attempts.values()), None)
        if oldest is None or oldest.started is None:
            return None
        if (seconds := self._loop.now() - oldest.started) < LONG_TASK_SECONDS:
            return None
        machines = ", ".join(attempt.machine for attempt in self._by_task[oldest.task])
        return f"waiting for task {oldest.task}, which has run for {seconds // 60:.0f} minutes on {machines}"

    # Machines

    def _note_machines(self, now: float) -> None:
        self._listed = self._engine.machines()
        self._health.machines = max(self._health.machines, sum(m.slots > 0 for m in self._listed.values()))
        fit = {name: m for name, m in self._listed.items() if m.code_version == self._code_version}
        left = [name for name, machine in self.machines.items() if fit.get(name) != machine]
        self.machines = fit
        gone = self._gone | dict.fromkeys(left, now)
        self._gone = {name: at for name, at in gone.items() if name not in fit and now < at + GONE_SECONDS}
        for name in left:
            self._on_left(name, now)
        # At most half of the machines rest, since a failing machine is better than none.
        resting = [name for name in self._health.resting(now) if name in fit][: len(fit) // 2]
        self._usable = [name for name in fit if name not in resting]
        self.avoided = (*resting, *self._gone)[:MOST_AVOIDED]
        if resting:
            for attempt in list(self.attempts.values()):
                if (
                    attempt.started is None
                    and attempt.machine in resting
                    and attempt.task not in self._troubles
                ):
                    self._withdraw(attempt)

    def _on_left(self, machine: str, now: float) -> None:
        self._work.record(HistoryEntry(now, "worker lost", machine))
        attempts = [attempt for attempt in self.attempts.values() if attempt.machine == machine]
        running = [a.task for a in attempts if a.started is not None and self._work.is_due(a.task)]
        for attempt in attempts:
            self._withdraw(attempt)
        if running:
            self._health.strike(machine, None, f"it went down during task {running[0]}", now)
        for task in running:
            trouble = self._note_trouble(task, machine, now)
            trouble.machines_lost += 1
            is_confirmed = self.is_confirmed_by(trouble.machines, now - trouble.since)
            if trouble.machines_lost >= blame.MAX_MACHINES_LOST and is_confirmed:
                raise GraphquiltError(f"{trouble.machines_lost} workers died while they ran task {task}")

    def _busyness(self, machine: str) -> float:
        return self._load[machine] / self.machines[machine].slots

    # Reports

    def _receive(self, report: Report) -> None:
        if (attempt := self.attempts.get(report.call)) is None:
            return
        now = self._loop.now()
        if report.kind == "started":
            self._load[attempt.machine] -= 1
            self._load[report.machine] += 1
            attempt.machine = report.machine
            attempt.started = now
            self._work.record(HistoryEntry(now, "started", attempt.machine, attempt.task))
            if report.machine not in self.machines:
                self._withdraw(attempt)  # We would not notice if that machine died.
            return
        self._forget(attempt)
        attempt.machine = report.machine or attempt.machine  # A short call may end before its start is known.
        outcome = read_outcome(report)
        if isinstance(outcome, TaskSuccess):
            self._on_success(attempt, outcome, now)
        elif self._work.is_due(attempt.task):  # Otherwise it lost a race, and then had its inputs freed.
            self._on_failure(attempt, outcome, now, has_run=report.kind != "lost")

    def _on_success(self, attempt: Attempt, success: TaskSuccess, now: float) -> None:
        task = attempt.task
        bisect.insort(self._seconds[task.step], success.cost.seconds)
        self._health.clear(attempt.machine, task.step)
        self._held_up_since.pop(attempt.machine, None)
        self._storage_worked_at = max(self._storage_worked_at, attempt.began)
        self._troubles.pop(task, None)
        self._retries.pop(task, None)
        for loser in self._contenders(task):
            loser.cancel_at = now if loser.started is None else now + UNWANTED_SECONDS
            loser.was_outrun = loser.started is not None and loser.started < attempt.submitted
        self._work.succeeded(attempt, success)

    def _on_failure(self, attempt: Attempt, failure: TaskFailure, now: float, *, has_run: bool) -> None:
        task, machine = attempt.task, attempt.machine
        self._work.record(HistoryEntry(now, "failed", machine, task))
        trouble = self._note_trouble(task, machine, now)
        self._retries[task] = now + min(0.1 * 2 ** min(trouble.tries, 10), LONGEST_RETRY_SECONDS)
        trouble.tries += 1
        reason = f"task {task}: {failure.message}"
        if failure.kind in ("unavailable", "lost"):
            prefix = "" if failure.message.startswith("waiting") else "waiting for storage: "
            trouble.waiting_for = prefix + failure.message
            trouble.recovered_after = 2 * (now - attempt.began) + LONGEST_RETRY_SECONDS
            if has_run:
                self._strike_if_alone(attempt, reason, now)
            if failure.kind == "lost":
                self._work.missed_blobs(attempt, failure)
            return
        trouble.waiting_for = f"waiting for a worker to retry task {task}, which failed on {machine}: "
        trouble.waiting_for += failure.message
        trouble.recovered_after = 0
        trouble.errors[machine] = failure
        trouble.crashes += failure.kind in ("crash", "broken promise")
        self._health.strike(machine, task.step, reason, now)
        if self._contenders(task) or not self.is_confirmed_by(trouble.errors, now - trouble.since):
            return
        if error := trouble.verdict(task, name_machines=self._health.machines > 1):
            for other in list(self._health.with_strikes()):  # They were only the messengers.
                self._health.clear(other, task.step)
            raise error

    def _strike_if_alone(self, attempt: Attempt, reason: str, now: float) -> None:
        """A machine that cannot reach storage is at fault only if others have reached it meanwhile."""
        if self._held_up_since.get(attempt.machine, math.inf) <= self._storage_worked_at:
            self._health.strike(attempt.machine, attempt.task.step, reason, now)
        self._held_up_since.setdefault(attempt.machine, attempt.began)

    def _is_going_well(self, attempt: Attempt, now: float) -> bool:
        has_lasted = attempt.started is not None and now - attempt.started >= GOING_WELL_SECONDS
        return has_lasted and attempt.machine not in self._held_up_since

    def _note_trouble(self, task: TaskId, machine: str, now: float) -> Trouble:
        trouble = self._troubles.setdefault(task, Trouble(since=now))
        trouble.machines.add(machine)
        return trouble

    # Retries and races

    def _start_retries(self, now: float) -> None:
        for task in [task for task, at in self._retries.items() if at <= now]:
            if not self._work.is_due(task) or self._contenders(task):
                del self._retries[task]
            elif self._work.is_ready(task) and (machine := self._place_retry(task, now)):
                del self._retries[task]
                self._send(task, machine, is_pinned=True, is_urgent=task in self._troubles)

    def _place_retry(self, task: TaskId, now: float) -> str | None:
        """A faulty machine is always idle, so it is worth queueing behind a healthy one."""
        if (trouble := self._troubles.get(task)) is None:
            return min(self._usable, key=self._busyness)
        doubtful = set(self._health.with_strikes())
        for unfit in (doubtful | trouble.machines, doubtful.union(trouble.errors), trouble.errors):
            if others := [name for name in self.machines if name not in unfit]:
                return min(others, key=self._busyness)
        # The last try is kept until it can be decisive, which gives a second machine time to turn up.
        is_last_try = trouble.crashes + 1 >= blame.MAX_CRASHES
        if is_last_try and not self.is_confirmed_by(trouble.errors, now - trouble.since):
            return None
        return min(self._usable, key=self._busyness)

    def _use_idle_slots(self, now: float) -> None:
        """Move queued calls to the machines that are idle, and then race the stragglers, oldest first."""
        idle = [name for name in self._usable if self._busyness(name) < 1]
        self._idle_since = min(self._idle_since, now) if idle else math.inf
        if not idle:
            return
        duplicates = Counter(task.step for task, attempts in self._by_task.items() if len(attempts) > 1)
        queued = [a for a in reversed(self.attempts.values()) if self._is_stuck_in_queue(a, now)]
        running = [a for a in self.attempts.values() if self._is_straggling(a, len(idle), now)]
        if any(attempt.started is None and self._is_surplus(attempt) for attempt in self.attempts.values()):
            running = []  # The idle slots will soon have better things to do.
        for attempt in queued + running:
            task = attempt.task
            may_race = self._has_median(task.step) or duplicates[task.step] < self._blind_races(task.step)
            if not (idle and (may_race or attempt.started is None) and self._work.is_ready(task)):
                continue
            if (machine := self._place_duplicate(attempt, idle)) is None:
                continue
            if attempt.started is None:
                self._cancel(attempt)
                self._send(task, machine, is_pinned=True, is_urgent=False).moves = attempt.moves + 1
            else:
                duplicates[task.step] += 1
                self._work.record(HistoryEntry(now, "raced", machine, task))
                self._send(task, machine, is_pinned=True, is_urgent=False)
            if self._busyness(machine) >= 1:
                idle.remove(machine)

    def _place_duplicate(self, attempt: Attempt, idle: Sequence[str]) -> str | None:
        unfit = {other.machine for other in self._by_task[attempt.task]}
        trouble = self._troubles.get(attempt.task)
        if trouble and (trouble.errors or attempt.started is not None):
            unfit = unfit.union(trouble.machines, self._health.with_strikes())
        return min((name for name in idle if name not in unfit), key=self._busyness, default=None)

    def _is_surplus(self, attempt: Attempt) -> bool:
        return self._busyness(attempt.machine) > 1 and attempt.task not in self._troubles

    def _is_stuck_in_queue(self, attempt: Attempt, now: float) -> bool:
        if attempt.started is not None:
            return False
        if self._busyness(attempt.machine) > 1:
            return now - max(attempt.submitted, self._idle_since) > MOVE_SECONDS
        return now - attempt.submitted > RACE_AT_LEAST_SECONDS * (2 << attempt.moves)

    def _is_straggling(self, attempt: Attempt, idle_machines: int, now: float) -> bool:
        if attempt.started is None or now - attempt.started <= RACE_AT_LEAST_SECONDS:
            return False
        step = attempt.task.step
        contenders = self._contenders(attempt.task)
        if not contenders or attempt is not contenders[-1] or len(contenders) > 2:
            return False
        seconds = self._seconds[step]
        limit = RACE_MEDIANS * seconds[len(seconds) // 2] if seconds else 0
        if not self._has_median(step):
            # The more machines are waiting for a single task, the less a wasted attempt matters.
            waiting = idle_machines if self._work.tasks_in(step) == 1 else 1
            limit = max(limit, RACE_BLIND_SECONDS / waiting)
        if len(contenders) == 2:
            limit = max(limit, THIRD_ATTEMPT_SECONDS)
        return now - attempt.started > limit

    def _has_median(self, step: str) -> bool:
        return 2 * len(self._seconds[step]) >= self._work.tasks_in(step)

    def _blind_races(self, step: str) -> float:
        return max(RACE_BLIND_AT_LEAST, RACE_BLIND_SHARE * self._work.tasks_in(step))

    def _cancel_loser(self, attempt: Attempt, now: float) -> None:
        self._cancel(attempt)
        if attempt.was_outrun:
            reason = f"task {attempt.task} did not end, though a later attempt elsewhere did"
            self._health.strike(attempt.machine, None, reason, now)

    # Attempts

    def _contenders(self, task: TaskId) -> list[Attempt]:
        """The attempts at this task that have not lost a race."""
        return [attempt for attempt in self._by_task.get(task, ()) if attempt.cancel_at == math.inf]

    def _send(self, task: TaskId, machine: str, *, is_pinned: bool, is_urgent: bool) -> Attempt:
        attempt = Attempt(next(_call_ids), task, machine, submitted=self._loop.now())
        self.attempts[attempt.call] = attempt
        self._by_task.setdefault(task, []).append(attempt)
        self._load[machine] += 1
        request = self._work.request(task, self.machines[machine])
        self._unsent.append(Call(attempt.call, task.step, request, machine, is_pinned, is_urgent))
        return attempt

    def _withdraw(self, attempt: Attempt) -> None:
        self._cancel(attempt)
        self._retries.setdefault(attempt.task, self._loop.now())

    def _cancel(self, attempt: Attempt) -> None:
        self._forget(attempt)
        self._engine.cancel(attempt.call)

    def _forget(self, attempt: Attempt) -> None:
        del self.attempts[attempt.call]
        self._load[attempt.machine] -= 1
        self._by_task[attempt.task].remove(attempt)
        if not self._by_task[attempt.task]:
            del self._by_task[attempt.task]
