"""Decides whether a failure is the fault of the machine, or of the task and its input.

One failure cannot tell us, so the task is tried on other machines. If it fails there too, the run fails. If
it succeeds, the first machine gets a *strike*, and a machine with several strikes is *rested*, which means
that it gets no tasks for a while. A machine that fails task after task while others are running theirs gets
its strikes sooner, or it would turn the whole queue into retries.

`Blame` lasts for one run, and `WorkerHealth` for as long as the leader.
"""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Final

from graphquilt.errors import BrokenPromiseError, GraphquiltError, UsageError, brief
from graphquilt.runs.records import TaskId
from graphquilt.runs.scheduling.worker_pool import Attempt, WorkerPool
from graphquilt.runs.task_requests import TaskFailure

MACHINES_TO_TRY: Final = 4
SECOND_MACHINE_SECONDS: Final = 60.0
"""How long a task that has failed on the only worker that is up waits for another to join."""
MAX_CRASHES: Final = 4
"""How often a task's own process may crash before the run fails."""
MAX_WORKERS_LOST: Final = 20
"""How many workers may die while running one task. More cannot be bad luck, so the task is the cause."""
OUTLASTED_SECONDS: Final = 5.0
"""An attempt counts as going well once it has run this much longer than a failed one did."""
STRIKES_TO_REST: Final = 3
FIRST_REST_SECONDS: Final = 30.0
LONGEST_REST_SECONDS: Final = 600.0
_REASON_CHARACTERS: Final = 300
"""Reasons are kept short, because those of all the workers go into one key of the catalog."""


@dataclass
class _Strikes:
    steps: list[str | None] = field(default_factory=list)
    """The step of each failure, or None if it had nothing to do with the step."""
    reason: str = ""
    rests: int = 0
    rest_ends: float = float("-inf")


class WorkerHealth:
    """Counts each worker's strikes. A strike is removed when the worker succeeds at the same step."""

    def __init__(self, machines: int = 1) -> None:
        self.machines = machines
        """How many workers the installation has, whether they are up or not."""
        self._strikes: dict[str, _Strikes] = {}

    def strike(self, worker: str, step: str | None, reason: str, now: float) -> None:
        strikes = self._strikes.setdefault(worker, _Strikes())
        strikes.steps = [*strikes.steps, step][-STRIKES_TO_REST:]
        strikes.reason = brief(reason)[:_REASON_CHARACTERS]
        if len(strikes.steps) == STRIKES_TO_REST and strikes.rest_ends <= now:
            seconds = FIRST_REST_SECONDS * 2 ** min(strikes.rests, 10)
            strikes.rest_ends = now + min(seconds, LONGEST_REST_SECONDS)
            strikes.rests += 1

    def clear(self, worker: str, step: str) -> None:
        if strikes := self._strikes.get(worker):
            strikes.steps = [other for other in strikes.steps if other not in (step, None)]
            if not strikes.steps:
                del self._strikes[worker]

    def with_strikes(self) -> Collection[str]:
        return self._strikes.keys()

    def resting(self, now: float) -> list[str]:
        return [worker for worker, strikes in self._strikes.items() if strikes.rest_ends > now]

    def failing(self) -> dict[str, str]:
        """Each worker that was rested and has not yet recovered, with its latest failure."""
        # It is copied first, because a background job calls this from another thread.
        return {worker: strikes.reason for worker, strikes in self._strikes.copy().items() if strikes.rests}


@dataclass
class _Failures:
    """Everything that has gone wrong with one task."""

    since: float
    workers: set[str] = field(default_factory=set)
    """Every worker on which the task went wrong in any way."""
    errors: dict[str, TaskFailure] = field(default_factory=dict)
    """The latest crash, broken invariant or report of bad input from each worker."""
    crashes: int = 0
    lost: Counter[str] = field(default_factory=Counter)
    """How often each worker died while it was running the task."""


class Blame:
    """Collects the failures of one run, and chooses the worker on which a task is tried next."""

    def __init__(self, workers: WorkerPool, health: WorkerHealth) -> None:
        self._workers, self._health = workers, health
        self._failures: dict[TaskId, _Failures] = {}
        self._successes: Counter[str] = Counter()
        self._held_up: dict[str, tuple[TaskId, int]] = {}
        """For each worker that could not reach storage: its task, and its step's successes at that time."""
        self._suspects: dict[str, float] = {}
        """The workers whose latest attempt failed, each with the start of its first failure in a row."""
        self._struck_early: set[tuple[str, str]] = set()
        """Each worker that got a strike before its task had succeeded elsewhere, with the step."""
        self._resting: set[str] = set()
        self._doubtful: set[str] = set()
        """The suspects and the workers with strikes, as of the latest call of `to_rest`."""

    def succeeded(self, attempt: Attempt, now: float) -> None:
        """The task can be done, so each worker on which it failed earlier gets a strike."""
        task = attempt.task
        self._successes[task.step] += 1
        self._suspects.pop(attempt.worker, None)
        self._held_up.pop(attempt.worker, None)
        if failures := self._failures.pop(task, None):
            for worker, failure in failures.errors.items():
                self._health.strike(worker, task.step, f"task {task}: {failure.message}", now)
        self._health.clear(attempt.worker, task.step)

    def failed(self, attempt: Attempt, failure: TaskFailure, now: float) -> GraphquiltError | None:
        """Note a failure. Returns the error that ends the run, once the task or its input is at fault."""
        self._strike_if_alone(attempt, failure, now)
        failures = self._note(attempt, now)
        failures.errors[attempt.worker] = failure
        failures.crashes += failure.kind != "usage"
        if self._workers.counted_on(attempt.task) or not self._tried_enough(
            failures.errors, now - failures.since
        ):
            return None
        if error := self._verdict(attempt.task, failures, failure):
            for worker, step in self._struck_early:  # Others were merely slower to reach the same failure.
                self._health.clear(worker, step)
        return error

    def is_confirmed_by(self, workers: Collection[str]) -> bool:
        """Whether so many of the workers have long seen the same fault that it cannot be their own."""
        return self._tried_enough(workers, SECOND_MACHINE_SECONDS)

    def held_up(self, attempt: Attempt, failure: TaskFailure, now: float) -> None:
        """Note that a worker could not reach storage. That is its fault only if others succeed meanwhile."""
        task, worker = attempt.task, attempt.worker
        self._strike_if_alone(attempt, failure, now)
        self._note(attempt, now)
        earlier_task, successes = self._held_up.get(worker, (task, 0))
        if earlier_task != task and earlier_task.step == task.step and successes < self._successes[task.step]:
            self._health.strike(worker, task.step, f"task {task}: {failure.message}", now)
        self._held_up[worker] = (task, self._successes[task.step])

    def outrun(self, attempt: Attempt, now: float) -> None:
        """Give a strike to a worker that was still running a task after a later attempt had finished it."""
        reason = f"task {attempt.task} did not end, though a later attempt elsewhere did"
        self._health.strike(attempt.worker, None, reason, now)

    def worker_lost(self, worker: str, attempts: list[Attempt], now: float) -> GraphquiltError | None:
        """Note a worker's death. Returns the error that ends the run, once a task is the likely cause."""
        if attempts:
            self._health.strike(worker, None, f"it went down during task {attempts[0].task}", now)
        for attempt in attempts:
            failures = self._note(attempt, now)
            failures.lost[worker] += 1
            lost = failures.lost
            if lost.total() >= MAX_WORKERS_LOST and self._tried_enough(lost, now - failures.since):
                return GraphquiltError(f"{lost.total()} workers died while they ran task {attempt.task}")
        return None

    def to_rest(self, now: float) -> Collection[str]:
        """The workers to rest now. At most half of them rest, since a failing machine is better than none."""
        present = [worker for worker in self._health.resting(now) if worker in self._workers]
        resting = present[: len(self._workers) // 2]
        self._resting, self._doubtful = set(resting), {*self._suspects, *self._health.with_strikes()}
        return resting

    def place(self, task: TaskId, now: float) -> str | None:
        """The worker that should try the task next, or None if no suitable worker is idle."""
        failures = self._failures.get(task)
        if failures is None:
            return self._workers.pick()
        if not failures.errors:
            return self._workers.pick(avoiding=failures.workers) or self._workers.pick()
        # A faulty machine fails fast and so is always idle. It is worth waiting for a healthy one.
        for unfit in (self._doubtful, self._resting):
            if self._workers.has_any_besides(avoiding := unfit.union(failures.errors)):
                return self._workers.pick(avoiding)
        # The last try is kept until it can be decisive, which gives a second worker time to turn up.
        is_last_try = failures.crashes + 1 >= MAX_CRASHES
        if is_last_try and not self._tried_enough(failures.errors, now - failures.since):
            return None
        return self._workers.pick()

    def place_speculative(self, task: TaskId) -> str | None:
        """A worker for a duplicate attempt at a slow task, or None.

        A task that keeps failing gets no duplicate, because the idle workers are the likeliest to be faulty.
        """
        avoiding = {attempt.worker for attempt in self._workers.counted_on(task)}
        if (failures := self._failures.get(task)) is None:
            return self._workers.pick(avoiding)
        return self._workers.pick(avoiding | failures.workers) if len(failures.errors) < 2 else None

    def _note(self, attempt: Attempt, now: float) -> _Failures:
        failures = self._failures.setdefault(attempt.task, _Failures(since=now))
        failures.workers.add(attempt.worker)
        self._suspects.setdefault(attempt.worker, attempt.started)
        return failures

    def _strike_if_alone(self, attempt: Attempt, failure: TaskFailure, now: float) -> None:
        """Give a strike to a worker that fails yet another task, while others' attempts are going well."""
        task, since = attempt.task, self._suspects.get(attempt.worker)
        if since is None or 2 * len(self._suspects) > len(self._workers):
            return
        if task in self._failures and (attempt.worker, task.step) not in self._struck_early:
            return  # One task that keeps failing says nothing about a worker with a clean record.
        # Older attempts prove nothing, for they may have read their inputs before an outage began.
        recent = takewhile(lambda other: other.started >= since, reversed(self._workers.attempts.values()))
        if any(
            other.started <= attempt.started - OUTLASTED_SECONDS
            and other.task.step == task.step
            and other.worker not in self._suspects
            for other in recent
        ):
            self._health.strike(attempt.worker, task.step, f"task {task}: {failure.message}", now)
            self._struck_early.add((attempt.worker, task.step))

    def _verdict(self, task: TaskId, failures: _Failures, latest: TaskFailure) -> GraphquiltError | None:
        """The error that most of the workers reported, or else that the task keeps crashing."""
        where = f" (on {', '.join(failures.errors)})" if self._health.machines > 1 else ""
        kinds = Counter(error.kind for error in failures.errors.values())
        messages = {error.kind: error.message for error in failures.errors.values()}
        if 2 * kinds["usage"] > kinds.total():
            return UsageError(messages["usage"] + where)
        if 2 * kinds["broken promise"] > kinds.total():
            return BrokenPromiseError(f"task {task}: {messages['broken promise']}{where}")
        if failures.crashes >= MAX_CRASHES:
            return GraphquiltError(f"task {task} failed {failures.crashes} times{where}: {latest.message}")
        return None

    def _tried_enough(self, tried: Collection[str], seconds: float) -> bool:
        if len(tried) >= MACHINES_TO_TRY:
            return True
        has_second_opinion = len(tried) >= min(2, self._health.machines)
        any_untried = self._workers.has_any_besides(self._resting.union(tried))
        return not any_untried and (has_second_opinion or seconds >= SECOND_MACHINE_SECONDS)
