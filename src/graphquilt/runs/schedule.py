"""The coordinator's logic for one run: events in, instructions out, and no I/O.

Nothing here waits for the catalog. A task's blobs are durable when it reports, and any repeat would give
the same ones, so its readers start at once and its receipt follows in the next group commit.
"""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Final

from graphquilt.dataflow.tasks import Step
from graphquilt.errors import BrokenPromiseError, GraphquiltError, RefusedError, UsageError
from graphquilt.runs import events
from graphquilt.runs.backlog import Backlog, StepState
from graphquilt.runs.events import End, Event, Instruction
from graphquilt.runs.fleet import Attempt, Fleet
from graphquilt.runs.orders import ORDER_SECONDS, Done, Order, Trouble
from graphquilt.runs.records import PARTITION_STEP, Incident, Receipt, RunRecord, TaskId
from graphquilt.storage.blobs import BlobRef

INLINE_TASKS: Final = 8
"""The results of a step this small travel inside orders, which saves writing a roster."""
SILENT_SECONDS: Final = ORDER_SECONDS + 0.5
"""An attempt unheard for so long is started elsewhere."""
EVICT_SECONDS: Final = 15.0
REST_SECONDS: Final = 1.0
RACE_MEDIANS: Final = 2.0
RACE_AT_LEAST_SECONDS: Final = 1.0
RACE_BLIND_SECONDS: Final = 30.0
"""For a step with too few finished tasks to have a median."""
MAX_RETRY_SECONDS: Final = 5.0
MAX_CRASHES: Final = 4
"""Of one task's own process."""
MAX_WORKERS_LOST: Final = 20
"""Under one task. Too many for bad luck, so the task is what kills them."""


class Schedule:
    """Only `handle` changes it."""

    def __init__(
        self,
        run: RunRecord,
        plan: Sequence[Step],
        receipts: Iterable[Receipt],
        now: float,
        patience: float,
        stores: Sequence[str] = (),
    ) -> None:
        """`patience` is how many seconds to wait for a lost blob that is precious, or cannot be remade.

        `stores` are the storage nodes, in the order in which the places of blobs are dealt to them.
        """
        self._run = run
        self._patience = patience
        self._first_places = {name: place for place, name in enumerate(stores)}
        self._now = now
        self.backlog = Backlog(run, plan)
        # Attempts outlive their run, so their IDs must not start again from zero.
        self.fleet = Fleet(first_attempt=int(now * 1e6))
        self._by_priority = sorted(self.backlog.steps.values(), key=lambda state: state.step.tasks > 1)
        self._out: list[Instruction] = []
        self._ended = False
        self._rosters: dict[str, BlobRef | None] = {}
        """None while it is being written."""
        self._seconds: defaultdict[str, list[float]] = defaultdict(list)
        self._retry_at: dict[TaskId, float] = {}
        self._troubles: dict[TaskId, tuple[int, str]] = {}
        """Tasks held up by storage: how many times, and the latest message."""
        self._crashes: Counter[TaskId] = Counter()
        self._workers_lost: Counter[TaskId] = Counter()
        self._auditing: set[BlobRef] = set()
        self._missed = (now, now)
        """When something worth waiting for was first, and last, found missing."""
        self._secure_at: float | None = now
        self._unsecured: str | None = None
        position = {step.name: at for at, step in enumerate(plan)}
        for receipt in sorted(receipts, key=lambda receipt: (position[receipt.task.step], receipt.task)):
            self._accept(receipt)

    @property
    def waiting_for(self) -> str | None:
        if not self.fleet and not self.backlog.is_empty():
            return "waiting for a worker"
        troubles = (message for task, (_, message) in self._troubles.items() if self.backlog.is_due(task))
        return self._unsecured or next(troubles, None)

    def handle(self, happened: Iterable[Event], now: float) -> list[Instruction]:
        if now - self._now > SILENT_SECONDS / 2:
            # It was the coordinator that stood still, and the workers' messages may be yet to be read.
            for attempt in self.fleet.attempts.values():
                attempt.started += now - self._now
                attempt.heard = now
        self._now = now
        ticked = False
        for event in happened:
            ticked |= isinstance(event, events.Ticked)
            if not self._ended:
                self._apply(event)
        if not self._ended:
            self._dispatch()
            if ticked:
                self._race()
            if self._secure_at is not None and self._secure_at <= now and self.backlog.is_empty():
                self._secure_at = None
                self._out.append(events.Secure(self.backlog.kept()))
        out, self._out = self._out, []
        return out

    def _apply(self, event: Event) -> None:
        match event:
            case events.Joined(worker, slots):
                self.fleet.join(worker, slots)
            case events.Left(worker):
                self._on_left(worker)
            case events.Heard(attempts):
                for attempt in filter(None, map(self.fleet.attempts.get, attempts)):
                    attempt.heard, attempt.silent = self._now, False
            case events.Reported(attempt_id, outcome) if attempt_id in self.fleet.attempts:
                attempt = self.fleet.end(attempt_id)
                if isinstance(outcome, Done):
                    self._on_done(attempt, outcome)
                else:
                    self._on_trouble(attempt, outcome)
            case events.RosterWritten(step, roster):
                self._rosters[step] = roster
            case events.Audited(asked, lost):
                self._auditing.difference_update(asked)
                self._on_lost(lost)
            case events.Secured(lost, short_of_copies):
                self._on_secured(lost, short_of_copies)
            case events.Ticked():
                self._on_tick()

    # Results

    def _on_done(self, attempt: Attempt, done: Done) -> None:
        task, result = attempt.task, done.result
        known = self.backlog.result(task)
        if known is not None and known != result:
            self._fail(BrokenPromiseError(f"task {task} gave {known!r}, and on {attempt.worker} {result!r}"))
            return
        keeps = () if result.unfinished else self.backlog.steps[task.step].step.keeps
        keeps = tuple(blob for blob in keeps if blob in result.blobs)
        receipt = Receipt(task=task, result=result, worker=attempt.worker, cost=done.cost, keeps=keeps)
        if known is None:
            self._out.append(receipt)
        self._troubles.pop(task, None)
        self._accept(receipt)

    def _accept(self, receipt: Receipt) -> None:
        bisect.insort(self._seconds[receipt.task.step], receipt.cost.seconds)
        if receipt.result.refusal is not None:
            self._end(End("refused", receipt.result.refusal, RefusedError.exit_code))
        elif freed := self.backlog.finish(receipt.task, receipt.result):
            self._out.append(events.Free(freed))

    def _on_secured(self, lost: list[BlobRef], short_of_copies: int) -> None:
        if not (lost or short_of_copies):
            *_, last = self.backlog.steps.values()
            if self.backlog.is_empty():
                self._end(End("published", manifest=last.results()[0]))
        self._secure_at = self._now + REST_SECONDS
        self._unsecured = f"waiting for storage nodes: {short_of_copies} blob(s) lack a copy"
        self._on_lost(lost)

    def _fail(self, error: GraphquiltError) -> None:
        self._end(End("failed", str(error), error.exit_code))

    def _end(self, end: End) -> None:
        if not self._ended:
            self._ended = True
            self._out.append(end)

    # Faults

    def _on_trouble(self, attempt: Attempt, trouble: Trouble) -> None:
        task = attempt.task
        if trouble.kind == "broken promise":
            self._fail(BrokenPromiseError(f"task {task}: {trouble.message}"))
        if not self.backlog.is_due(task):
            return  # A loser of a race, whose inputs have been freed under it.
        self._out.append(Incident(self._now, "failed", attempt.worker, task))
        if trouble.kind == "usage":
            self._fail(UsageError(trouble.message))
        elif trouble.kind == "crash":
            self._crashes[task] += 1
            if self._crashes[task] >= MAX_CRASHES:
                self._fail(GraphquiltError(f"task {task} failed {MAX_CRASHES} times: {trouble.message}"))
            self._enqueue(task)
        else:
            times = self._troubles.get(task, (0, ""))[0]
            waiting = "" if trouble.message.startswith("waiting") else "waiting for storage: "
            self._troubles[task] = (times + 1, waiting + trouble.message)
            self._retry_at[task] = self._now + min(0.1 * 2 ** min(times, 10), MAX_RETRY_SECONDS)
            # The fault may be this worker's alone, and failing fast would let it take every task.
            self.fleet.rest(attempt.worker, self._now + REST_SECONDS)
            if trouble.kind == "lost":
                self._on_unreadable(task, trouble)

    def _on_unreadable(self, task: TaskId, trouble: Trouble) -> None:
        digests = set(trouble.digests)
        rosters = [step for step, roster in self._rosters.items() if roster and roster.digest in digests]
        for step in rosters:
            del self._rosters[step]
        stored = [ref for ref in self.backlog.stored() if ref.digest in digests]
        if suspects := [ref for ref in stored if ref not in self._auditing]:
            self._auditing.update(suspects)
            self._out.append(events.Audit(suspects))
        being_remade = not self.backlog.steps[task.step].is_ready(task.number)
        if not (rosters or stored or being_remade) and self._waited_enough():
            advice = "It is of the snapshot, which repeating the command puts back, or of the previous run"
            self._fail(GraphquiltError(f"task {task}: {trouble.message}. {advice}"))

    def _on_lost(self, lost: list[BlobRef]) -> None:
        scratch = [ref for ref in lost if not self.backlog.is_precious(ref)]
        if len(scratch) < len(lost) and not self._waited_enough():
            lost = scratch
        if lost:
            self._unsecured = None
            self.backlog.lose(lost)

    def _waited_enough(self) -> bool:
        first, last = self._missed
        if self._now - last > self._patience / 3:
            first = self._now
        self._missed = (first, self._now)
        return self._now - first >= self._patience

    def _on_left(self, worker: str) -> None:
        self._out.append(Incident(self._now, "worker lost", worker))
        for attempt in self.fleet.leave(worker):
            task = attempt.task
            self._enqueue(task)
            self._workers_lost[task] += 1
            if self._workers_lost[task] >= MAX_WORKERS_LOST:
                self._fail(GraphquiltError(f"{MAX_WORKERS_LOST} workers died while they ran task {task}"))

    def _on_tick(self) -> None:
        self.fleet.wake(self._now)
        for task in [task for task, at in self._retry_at.items() if at <= self._now]:
            del self._retry_at[task]
            self._enqueue(task)
        evicted = set()
        for attempt in self.fleet.attempts.values():
            silence = self._now - attempt.heard
            if silence > SILENT_SECONDS:
                attempt.silent = True
                self._enqueue(attempt.task)
                self.fleet.rest(attempt.worker, self._now + REST_SECONDS)
            if silence > EVICT_SECONDS:
                attempt.heard = self._now
                evicted.add(attempt.worker)
        self._out += map(events.Evict, sorted(evicted))

    def _enqueue(self, task: TaskId) -> None:
        self.backlog.steps[task.step].queue[task.number] = None

    # Starting tasks

    def _dispatch(self) -> None:
        open_steps = [state for state in self._by_priority if state.queue and self._is_open(state)]
        for state in open_steps:
            for worker, number in self._pairings(state):
                del state.queue[number]
                if not state.is_ready(number):
                    continue
                task = TaskId(state.step.name, number, state.due[number])
                if task in self._retry_at or self.fleet.counted_on(task):
                    continue
                self._start(task, worker, self._threads(state, worker, open_steps))
                self._out.append(Incident(self._now, "started", worker, task))

    def _pairings(self, state: StepState) -> Iterator[tuple[str, int]]:
        """Workers and queued tasks. A machine first takes those whose blobs are on its own disk."""
        for worker in self.fleet.idle() if state.step.tasks > 1 else ():
            if (number := self._local_task(state, worker)) is not None:
                yield worker, number
        while state.queue and (anyone := self.fleet.pick()):
            number = self._local_task(state, anyone)
            yield anyone, next(iter(state.queue)) if number is None else number

    def _local_task(self, state: StepState, worker: str) -> int | None:
        if (first := self._first_places.get(worker)) is None:
            return None
        places = range(first, state.step.tasks, len(self._first_places))
        return next((number for number in places if number in state.queue), None)

    def _threads(self, state: StepState, worker: str, open_steps: Sequence[StepState]) -> int:
        """A fair share of the free slots, among the tasks that want one now or very soon."""
        if not state.step.threaded:
            return 1
        others = sum(len(other.queue) for other in open_steps if other is not state)
        if state.step.tasks == 1:
            # It cannot take up cores that fall idle later, and the others can.
            return self.fleet.share(worker, 1 + bool(others))
        unstarted = len(state.due) - self.fleet.under_way[state.step.name]
        return self.fleet.share(worker, max(1, unstarted) + others)

    def _is_open(self, state: StepState) -> bool:
        """Whether all that the whole step reads is there. Asks for the rosters that it lacks."""
        if not state.due:
            return False
        is_open = True
        for source in state.reads_all:
            name = source.step.name
            if source.due:
                is_open = False
            elif source.step.tasks > INLINE_TASKS and not self._rosters.get(name):
                is_open = False
                if name not in self._rosters:
                    self._rosters[name] = None
                    self._out.append(events.WriteRoster(name, source.results()))
        return is_open

    def _race(self) -> None:
        """Give slots that nothing else wants to second attempts at stragglers, oldest first."""
        for attempt in list(self.fleet.attempts.values()):
            if not self.fleet.idle_workers():
                return
            task, state = attempt.task, self.backlog.steps[attempt.task.step]
            if (
                self._now - attempt.started > self._overdue_after(state)
                and self.backlog.is_due(task)
                and task not in self._retry_at
                and len(self.fleet.counted_on(task)) == 1
                and not attempt.silent
                and state.is_ready(task.number)
                and self._is_open(state)
                and (worker := self.fleet.pick(avoiding=attempt.worker))
            ):
                self._start(task, worker, self._threads(state, worker, ()) if state.step.tasks == 1 else 1)
                self._out.append(Incident(self._now, "raced", worker, task))

    def _overdue_after(self, state: StepState) -> float:
        seconds = self._seconds[state.step.name]
        # A partition's first order must have expired, or it could be obeyed once the partition is saved.
        shortest = SILENT_SECONDS if state.step.name == PARTITION_STEP else RACE_AT_LEAST_SECONDS
        if 2 * len(seconds) < state.step.tasks:
            # The more machines stand waiting for a lone task, the less a wasted attempt matters.
            waiting = self.fleet.idle_workers() if state.step.tasks == 1 else 1
            shortest = max(shortest, RACE_BLIND_SECONDS / waiting)
        return max(shortest, RACE_MEDIANS * seconds[len(seconds) // 2] if seconds else 0)

    def _start(self, task: TaskId, worker: str, threads: int) -> None:
        state = self.backlog.steps[task.step]
        rosters = {source.step.name: self._rosters.get(source.step.name) for source in state.reads_all}
        order = Order(
            run_id=self._run.id,
            code_version=self._run.code_version,
            spec=self._run.spec,
            task=task,
            space=self._run.space_of(task.step),
            every={name: self.backlog.steps[name].results() for name, ref in rosters.items() if not ref},
            rosters={name: ref for name, ref in rosters.items() if ref},
            own={source.step.name: source.legs[task.number][-1] for source in state.reads_own},
            last_leg=state.legs[task.number][task.leg - 1] if task.leg else None,
            threads=threads,
        )
        self._out.append(events.Start(self.fleet.begin(task, worker, threads, self._now).id, worker, order))
