"""Chooses which task starts next, on which worker and with how many cores.

It also *races* stragglers: an idle worker is given a duplicate of a slow task, and the first result counts.
This is often called speculative execution.
"""

import bisect
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Final, Literal

from graphquilt.runs.records import PARTITION_STEP, HistoryEntry, RunRecord, TaskId
from graphquilt.runs.scheduling import events
from graphquilt.runs.scheduling.backlog import Backlog, StepState
from graphquilt.runs.scheduling.blame import Blame
from graphquilt.runs.scheduling.slow_machines import SlowMachines
from graphquilt.runs.scheduling.worker_pool import WorkerPool
from graphquilt.runs.task_requests import REQUEST_EXPIRY_SECONDS, TaskRequest
from graphquilt.storage.blobs import SCRATCH, BlobRef

INLINE_TASKS: Final = 8
"""A step with this many tasks or fewer needs no step index, since its results fit inside each request."""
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

SHORT_TASK_SECONDS: Final = 0.5
"""Tasks that take less than this are queued on the workers, so that slots do not wait for the leader."""
QUEUED_SECONDS: Final = 0.25
"""How much work is queued for each slot: at least one task, and at most `MOST_QUEUED`."""
MOST_QUEUED: Final = 3
SHORT_TASK_SAMPLES: Final = 64


class Dispatcher:
    def __init__(
        self,
        run: RunRecord,
        backlog: Backlog,
        workers: WorkerPool,
        blame: Blame,
        homes: Sequence[str],
        catalog: str,
        instruct: Callable[[events.Instruction], None],
    ) -> None:
        self._run, self._backlog, self._workers, self._blame = run, backlog, workers, blame
        self._catalog, self._instruct = catalog, instruct
        self._first_places = {name: place for place, name in enumerate(homes)}
        self._by_priority = sorted(backlog.steps.values(), key=lambda state: state.step.tasks > 1)
        self._step_indexes: dict[str, BlobRef | None] = {}
        """The step index of each large step that has finished, or None while it is being written."""
        self._seconds: defaultdict[str, list[float]] = defaultdict(list)
        self._postponed: dict[TaskId, float] = {}
        self._retries: dict[TaskId, None] = {}
        """Tasks that failed. They start before all others, on a worker that `Blame` chooses."""
        self._finishers: dict[str, None] = {}
        """The workers that have finished a task since the last `dispatch`."""
        self.slow = SlowMachines()

    def enqueue(self, task: TaskId) -> None:
        self._backlog.steps[task.step].queue[task.number] = None

    def retry(self, task: TaskId) -> None:
        self._retries[task] = None

    def postpone(self, task: TaskId, until: float) -> None:
        self._postponed[task] = until

    def wake(self, now: float) -> None:
        for task in [task for task, until in self._postponed.items() if until <= now]:
            del self._postponed[task]
            self.retry(task)
        self._avoid_slow_machines(now)

    def _avoid_slow_machines(self, now: float) -> None:
        """Start the tasks of a machine elsewhere as soon as it is found to be slow."""
        found = self.slow.judge(len(self._workers), self._workers.slots(), now)
        self._workers.avoid(self.slow.avoided)
        for machine in found:
            self._instruct(HistoryEntry(now, "avoided", machine))
            for attempt in self._workers.attempts.values():
                if attempt.worker == machine:
                    self.retry(attempt.task)

    def measured(self, step: str, worker: str, seconds: float) -> None:
        self._finishers[worker] = None
        bisect.insort(self._seconds[step], seconds)

    def restore(self, step: str, sorted_seconds: list[float]) -> None:
        self._seconds[step] = sorted_seconds

    def step_index_written(self, step: str, step_index: BlobRef) -> None:
        self._step_indexes[step] = step_index

    def forget_step_indexes(self, digests: Collection[str]) -> bool:
        """Forget any step index among these lost blobs, so that it is written again. False if none is."""
        steps = [
            step
            for step, step_index in self._step_indexes.items()
            if step_index and step_index.digest in digests
        ]
        for step in steps:
            del self._step_indexes[step]
        return bool(steps)

    def dispatch(self, now: float) -> None:
        """Fill the free slots, first with retries and then with tasks that have become ready."""
        self._start_retries(now)
        open_steps = self._open_steps()
        for state in open_steps:
            for worker, number in self._pairings(state):
                self._start_queued(state, number, worker, open_steps, now)
        if open_steps and not self._retries:
            self._queue_ahead(open_steps[0], now)
        self._finishers.clear()

    def _start_queued(
        self, state: StepState, number: int, worker: str, open_steps: Sequence[StepState], now: float
    ) -> None:
        del state.queue[number]
        if state.is_ready(number):
            task = TaskId(state.step.name, number, state.due[number])
            if not (self._awaits_retry(task) or self._workers.counted_on(task)):
                self._start("started", task, worker, self._threads(state, worker, open_steps), now)

    def _queue_ahead(self, state: StepState, now: float) -> None:
        """Give more short tasks than they have slots to the workers that have just finished some.

        The last tasks of a step are left for the slots that fall idle first. A partition is never queued,
        since its request would expire.
        """
        seconds = self._seconds[state.step.name]
        if len(seconds) < SHORT_TASK_SAMPLES or state.step.name == PARTITION_STEP or state.step.threaded:
            return
        if (median := seconds[len(seconds) // 2]) >= SHORT_TASK_SECONDS:
            return
        depth = math.ceil(QUEUED_SECONDS / max(median, QUEUED_SECONDS / MOST_QUEUED))
        last_tasks = len(self._workers.attempts) / (1 + depth)
        for worker in self._finishers:
            while len(state.queue) > last_tasks and self._workers.may_queue(worker, depth):
                number = self._local_task(state, worker) if self._first_places else next(iter(state.queue))
                if number is None:
                    break
                self._start_queued(state, number, worker, (), now)

    def race(self, now: float) -> None:
        """Use the slots that are still free for duplicate attempts at stragglers, oldest first."""
        for attempt in list(self._workers.attempts.values()):
            if not self._workers.idle_workers():
                return
            task, state = attempt.task, self._backlog.steps[attempt.task.step]
            if not self._may_race(state) or now - attempt.started <= (overdue := self._overdue_after(state)):
                continue
            running = self._workers.counted_on(task)
            third_is_due = len(running) == 2 and now - attempt.started > max(overdue, THIRD_ATTEMPT_SECONDS)
            if (
                (len(running) == 1 or third_is_due)
                and attempt is running[-1]
                and self._backlog.is_due(task)
                and task not in self._postponed
                and state.is_ready(task.number)
                and self._is_open(state)
                and (worker := self._blame.place_speculative(task))
            ):
                threads = self._threads(state, worker, ()) if state.step.tasks == 1 else 1
                self._start("raced", task, worker, threads, now)

    def _start_retries(self, now: float) -> None:
        for task in list(self._retries) if self._workers.idle_workers() else ():
            state = self._backlog.steps[task.step]
            is_wanted = self._backlog.is_due(task) and not self._workers.counted_on(task)
            if not (is_wanted and state.is_ready(task.number) and self._is_open(state)):
                del self._retries[task]
                self.enqueue(task)
            elif worker := self._blame.place(task, now):
                del self._retries[task]
                self._start("started", task, worker, self._threads(state, worker, self._open_steps()), now)
                if not self._workers.idle_workers():
                    return

    def _awaits_retry(self, task: TaskId) -> bool:
        return task in self._retries or task in self._postponed

    def _open_steps(self) -> list[StepState]:
        return [state for state in self._by_priority if state.queue and self._is_open(state)]

    def _pairings(self, state: StepState) -> Iterator[tuple[str, int]]:
        """Pair idle workers with queued tasks. A worker first takes the tasks whose blobs are on its disk."""
        for worker in self._workers.idle() if state.step.tasks > 1 else ():
            if (number := self._local_task(state, worker)) is not None:
                yield worker, number
        while state.queue and (anyone := self._workers.pick()):
            number = self._local_task(state, anyone)
            yield anyone, next(iter(state.queue)) if number is None else number

    def _local_task(self, state: StepState, worker: str) -> int | None:
        if (first := self._first_places.get(worker)) is None:
            return None
        places = range(first, state.step.tasks, len(self._first_places))
        return next((number for number in places if number in state.queue), None)

    def _threads(self, state: StepState, worker: str, open_steps: Sequence[StepState]) -> int:
        """How many cores the task gets: a fair share of the free slots, among the tasks that want one."""
        if not state.step.threaded:
            return 1
        others = sum(len(other.queue) for other in open_steps if other is not state)
        if state.step.tasks == 1:
            # A lone task may take half of the idle slots, however many others wait. They can use the
            # slots that fall idle later, and it cannot.
            return self._workers.share(worker, 1 + bool(others))
        unstarted = len(state.due) - self._workers.under_way[state.step.name]
        return self._workers.share(worker, max(1, unstarted) + others)

    def _is_open(self, state: StepState) -> bool:
        """Whether the inputs that all the step's tasks share are there. Asks for any missing step index."""
        if not state.due:
            return False
        is_open = True
        for source in state.reads_all:
            name = source.step.name
            if source.due:
                is_open = False
            elif source.step.tasks > INLINE_TASKS and not self._step_indexes.get(name):
                is_open = False
                if name not in self._step_indexes:
                    self._step_indexes[name] = None
                    self._instruct(events.WriteStepIndex(name, source.results(), list(source.all_readers)))
        return is_open

    def _has_median(self, state: StepState) -> bool:
        return 2 * len(self._seconds[state.step.name]) >= state.step.tasks

    def _may_race(self, state: StepState) -> bool:
        allowed = max(RACE_BLIND_AT_LEAST, RACE_BLIND_SHARE * state.step.tasks)
        return self._has_median(state) or self._workers.duplicates[state.step.name] < allowed

    def _overdue_after(self, state: StepState) -> float:
        """The seconds after which an attempt at this step counts as a straggler."""
        seconds = self._seconds[state.step.name]
        # Racing a partition sooner would gain nothing, since its receipt waits for its requests to expire.
        shortest = REQUEST_EXPIRY_SECONDS if state.step.name == PARTITION_STEP else RACE_AT_LEAST_SECONDS
        if not self._has_median(state):
            # The more machines are waiting for a single task, the less a wasted attempt matters.
            waiting = self._workers.idle_workers() if state.step.tasks == 1 else 1
            shortest = max(shortest, RACE_BLIND_SECONDS / waiting)
        return max(shortest, RACE_MEDIANS * seconds[len(seconds) // 2] if seconds else 0)

    def _start(
        self, kind: Literal["started", "raced"], task: TaskId, worker: str, threads: int, now: float
    ) -> None:
        steps = self._backlog.steps
        state = steps[task.step]
        step_indexes = {
            source.step.name: self._step_indexes.get(source.step.name) for source in state.reads_all
        }
        request = TaskRequest(
            run_id=self._run.id,
            code_version=self._run.code_version,
            spec=self._run.spec,
            task=task,
            space=self._run.space_of(task.step) + ("" if state.is_precious else SCRATCH),
            every={name: steps[name].results() for name, ref in step_indexes.items() if not ref},
            step_indexes={name: ref for name, ref in step_indexes.items() if ref},
            own={source.step.name: source.segments[task.number][-1] for source in state.reads_own},
            last_segment=state.segments[task.number][task.segment - 1] if task.segment else None,
            threads=threads,
            catalog=self._catalog,
            avoid=self._workers.avoided,
        )
        self._instruct(events.Start(self._workers.begin(task, worker, threads, now).id, worker, request))
        self._instruct(HistoryEntry(now, kind, worker, task))
