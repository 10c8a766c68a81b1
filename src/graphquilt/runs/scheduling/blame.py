"""Decides whether a failure is the fault of the machine, or of the task and its input.

One failure cannot tell us, so the task is tried on other machines. If it fails there too, the run fails. If
it succeeds, the first machine gets a *strike*, and a machine with several strikes is *rested*, which means
that it gets no tasks for a while. `Blame` lasts for one run, and `WorkerHealth` for as long as the leader.
"""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Final

from graphquilt.errors import GraphquiltError, UsageError, brief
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

    def succeeded(self, worker: str, step: str) -> None:
        if strikes := self._strikes.get(worker):
            strikes.steps = [other for other in strikes.steps if other not in (step, None)]
            if not strikes.steps:
                del self._strikes[worker]

    def has_strikes(self, worker: str) -> bool:
        return worker in self._strikes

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
    """The latest crash, or report of bad input, from each worker."""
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
        self._suspects: set[str] = set()
        """The workers whose latest attempt failed."""
        self._resting: list[str] = []

    def succeeded(self, attempt: Attempt, now: float) -> None:
        """The task can be done, so each worker on which it failed earlier gets a strike."""
        task = attempt.task
        self._successes[task.step] += 1
        self._suspects.discard(attempt.worker)
        self._held_up.pop(attempt.worker, None)
        if failures := self._failures.pop(task, None):
            for worker, failure in failures.errors.items():
                self._health.strike(worker, task.step, f"task {task}: {failure.message}", now)
        self._health.succeeded(attempt.worker, task.step)

    def failed(self, attempt: Attempt, failure: TaskFailure, now: float) -> GraphquiltError | None:
        """Note a failure. Returns the error that ends the run, once the task or its input is at fault."""
        failures = self._note(attempt, now)
        failures.errors[attempt.worker] = failure
        failures.crashes += failure.kind == "crash"
        if self._workers.counted_on(attempt.task) or not self._tried_enough(
            failures.errors, now - failures.since
        ):
            return None
        complaints = [error for error in failures.errors.values() if error.kind == "usage"]
        where = f" (on {', '.join(failures.errors)})" if self._health.machines > 1 else ""
        if 2 * len(complaints) > len(failures.errors):
            return UsageError(complaints[-1].message + where)
        if failures.crashes >= MAX_CRASHES:
            times = f"{failures.crashes} times{where}"
            return GraphquiltError(f"task {attempt.task} failed {times}: {failure.message}")
        return None

    def held_up(self, attempt: Attempt, failure: TaskFailure, now: float) -> None:
        """Note that a worker could not reach storage. That is its fault only if others succeed meanwhile."""
        task, worker = attempt.task, attempt.worker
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

    def to_rest(self, now: float) -> list[str]:
        """The workers to rest now. At most half of them rest, since a failing machine is better than none."""
        present = [worker for worker in self._health.resting(now) if worker in self._workers]
        self._resting = present[: len(self._workers) // 2]
        return self._resting

    def place(self, task: TaskId) -> str | None:
        """The worker that should try the task next, or None if no suitable worker is idle."""
        failures = self._failures.get(task)
        if failures is None:
            return self._workers.pick()
        if not failures.errors:
            return self._workers.pick(avoiding=failures.workers) or self._workers.pick()
        # A faulty machine fails fast and so is always idle. It is worth waiting for a healthy one.
        untried = self._untried(failures.errors)
        healthy = {w for w in untried if w not in self._suspects and not self._health.has_strikes(w)}
        if wanted := healthy or untried:
            return self._workers.pick(avoiding=self._workers.names() - wanted)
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
        self._suspects.add(attempt.worker)
        return failures

    def _untried(self, tried: Collection[str]) -> set[str]:
        return self._workers.names().difference(tried, self._resting)

    def _tried_enough(self, tried: Collection[str], seconds: float) -> bool:
        if len(tried) >= MACHINES_TO_TRY:
            return True
        has_second_opinion = len(tried) >= min(2, self._health.machines)
        return not self._untried(tried) and (has_second_opinion or seconds >= SECOND_MACHINE_SECONDS)
