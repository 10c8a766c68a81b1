"""The policy of one run: which tasks start, which results get receipts, and what to do about lost blobs.

Nothing here waits for the catalog. A task's blobs are already stored when it reports, and a repeat would
give the same bytes. So the tasks that read them start at once, and the receipt follows in the next commit.
"""

from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Final, Protocol

from graphquilt.dataflow.tasks import Replan, Result, Step
from graphquilt.driver.backlog import Backlog, StepState
from graphquilt.driver.blame import Health
from graphquilt.driver.dispatcher import Attempt, Dispatcher
from graphquilt.driver.loop import Loop
from graphquilt.driver.recorder import End, Free
from graphquilt.driver.requests import TaskFailure, TaskRequest, TaskSuccess
from graphquilt.engines import Engine, Machine
from graphquilt.errors import BrokenPromiseError, GraphquiltError, RefusedError
from graphquilt.runs.records import GIVE_UP_SECONDS, HistoryEntry, Receipt, RunRecord, TaskId
from graphquilt.storage.blobs import SCRATCH, BlobRef

INLINE_TASKS: Final = 8
"""A step with this many tasks or fewer needs no step index, since its results fit inside each request."""
CHECK_COPIES_SECONDS: Final = 1.0
FREED_WITHIN_SECONDS: Final = 10.0
"""A new driver assumes that scratch was freed within this time. Retention deletes any that was not."""


class Storage(Protocol):
    """What a schedule asks of the blob store. It calls the methods that block only through `Loop.later`."""

    patience: float
    """How many seconds to wait for a missing blob that we do not want to recompute, or cannot."""
    catalog: str
    """The catalog's identity, which is passed on to the tasks."""

    def directions(self) -> str: ...

    def roster_of(self, space: str) -> Sequence[str]: ...

    def write_step_index(self, step: str, results: list[Result], outputs: list[str | None]) -> BlobRef: ...

    def find_lost(self, suspects: list[BlobRef], stored: Callable[[], list[BlobRef]]) -> list[BlobRef]: ...

    def plan_without(self, missed: Collection[str], *, overdue: bool) -> Replan | None: ...

    def ensure_copies(self, refs: list[BlobRef]) -> tuple[list[BlobRef], int]:
        """Returns the blobs that are lost, and how many are still short of a copy."""


@dataclass
class _Absence:
    """Every missing blob has its own clock, or a trickle of unrelated misses would look like one outage."""

    first_noticed: float
    last_noticed: float
    machines: set[str] = field(default_factory=set)
    """The machines that could not read it."""


class Schedule:
    """Turn the loop and call `advance` until there is an `end`, or until either raises our error."""

    def __init__(
        self,
        run: RunRecord,
        plan: Sequence[Step],
        *,
        engine: Engine,
        loop: Loop,
        storage: Storage,
        health: Health,
        record: Callable[[Receipt | HistoryEntry | Free], None],
    ) -> None:
        self._run = run
        self._loop = loop
        self._storage = storage
        self._record = record
        self.backlog = Backlog(run, plan)
        self.dispatcher = Dispatcher(self, engine, loop, health, run.code_version)
        self.end: End | Replan | None = None
        self._homes: dict[str, Sequence[str] | None] = {}
        """The machines that hold each step's blobs, in order, or None while they are being chosen."""
        self._step_indexes: dict[str, BlobRef | None] = {}
        """The step index of each large step that has finished, or None while it is being written."""
        self._finished_on: dict[TaskId, str] = {}
        self._absences: dict[str, _Absence] = {}
        self._missed_by_task: dict[TaskId, set[str]] = {}
        self._auditing: set[BlobRef] = set()
        self._is_auditing_previous = False
        self._is_checking_copies = False
        self._short_of_copies: str | None = None
        self._waiting_since = loop.now()

    def resume(self, receipts: Collection[Receipt]) -> None:
        """Take in what earlier drivers recorded."""
        position = {name: at for at, name in enumerate(self.backlog.steps)}
        latest = max((receipt.cost.ended for receipt in receipts), default=0)
        recent = {r.task.step for r in receipts if r.cost.ended >= latest - FREED_WITHIN_SECONDS}
        for receipt in sorted(receipts, key=lambda receipt: (position[receipt.task.step], receipt.task)):
            self._finished_on[receipt.task] = receipt.worker
            if (freed := self._accept(receipt)) and receipt.task.step in recent:
                self._record(Free(freed))

    def advance(self) -> None:
        if self.end:
            return
        self.dispatcher.advance()
        if self.dispatcher.machines:
            self._start_ready_tasks()
        self.dispatcher.submit()
        if self.backlog.is_empty() and not self._is_checking_copies:
            self._check_copies(after=0)
        self._give_up_if_stalled()

    @property
    def waiting_for(self) -> str | None:
        """What is holding the run up, in words for `status`, or None if nothing is."""
        return self._obstacle() or self.dispatcher.long_task()

    def _obstacle(self) -> str | None:
        for_tasks = None if self.backlog.is_empty() else self.dispatcher.obstacle()
        return self._loop.held_up or self._short_of_copies or for_tasks

    def _give_up_if_stalled(self) -> None:
        now = self._loop.now()
        # A retry that merely looks well must not restart the clock, or slow failures could go on for ever.
        if not ((reason := self._obstacle()) or self.dispatcher.is_troubled):
            self._waiting_since = now
        elif reason and now - self._waiting_since >= GIVE_UP_SECONDS and not self.dispatcher.is_working:
            minutes = f"{GIVE_UP_SECONDS / 60:.0f} minutes"
            raise GraphquiltError(f"gave up after {minutes} {reason}. Repeat the command to resume")

    # Starting tasks

    def _start_ready_tasks(self) -> None:
        """Task number p goes to the machine that holds the first copy of its blobs."""
        for name, state in self.backlog.steps.items():
            if not (state.queue and self._is_open(state)):
                continue
            homes = self._homes[name] if state.step.tasks > 1 else None
            queued, state.queue = state.queue, {}
            for number in filter(state.is_ready, queued):
                home = homes[number % len(homes)] if homes else None
                task = TaskId(name, number, state.due[number])
                self.dispatcher.start(task, home=home, is_urgent=state.step.tasks == 1)

    def _is_open(self, state: StepState) -> bool:
        """Whether all that the step's tasks share is there. Whatever can now be prepared is asked for."""
        name = state.step.name
        large = [source for source in state.reads_all if source.step.tasks > INLINE_TASKS]
        for source in large:
            if not source.due and source.step.name not in self._step_indexes:
                self._write_step_index(source)
        if not state.due or any(source.due for source in state.reads_all):
            return False
        if name not in self._homes and any(map(state.is_ready, state.queue)):
            self._homes[name] = None
            choose = partial(self._storage.roster_of, self._space(state))
            self._loop.later(choose, partial(self._homes.__setitem__, name))
        has_indexes = all(self._step_indexes.get(source.step.name) for source in large)
        return has_indexes and self._homes.get(name) is not None

    def _write_step_index(self, source: StepState) -> None:
        name = source.step.name
        self._step_indexes[name] = None
        write = partial(self._storage.write_step_index, name, source.results(), list(source.all_readers))
        self._loop.later(write, partial(self._step_indexes.__setitem__, name))

    def _space(self, state: StepState) -> str:
        return self._run.space_of(state.step.name) + ("" if state.is_precious else SCRATCH)

    # What the dispatcher asks and tells

    def tasks_in(self, step: str) -> int:
        return self.backlog.steps[step].step.tasks

    def is_due(self, task: TaskId) -> bool:
        return self.backlog.is_due(task)

    def is_ready(self, task: TaskId) -> bool:
        state = self.backlog.steps[task.step]
        return self.is_due(task) and state.is_ready(task.number) and self._is_open(state)

    def request(self, task: TaskId, machine: Machine) -> str:
        steps = self.backlog.steps
        state = steps[task.step]
        indexes = {source.step.name: self._step_indexes.get(source.step.name) for source in state.reads_all}
        request = TaskRequest(
            run_id=self._run.id,
            code_version=self._run.code_version,
            spec=self._run.spec,
            task=task,
            work_space=self._run.work_space,
            space=self._space(state),
            every={name: steps[name].results() for name, ref in indexes.items() if not ref},
            step_indexes={name: ref for name, ref in indexes.items() if ref},
            own={source.step.name: source.segments[task.number][-1] for source in state.reads_own},
            last_segment=state.segments[task.number][task.segment - 1] if task.segment else None,
            threads=self._threads(state.step, machine),
            catalog=self._storage.catalog,
            directions=self._storage.directions(),
            avoid=self.dispatcher.avoided,
        )
        return request.model_dump_json()

    def _threads(self, step: Step, machine: Machine) -> int:
        """A task gets more than one core only if its step could not fill the cores otherwise."""
        if not step.threaded:
            return 1
        slots = sum(other.slots for other in self.dispatcher.machines.values())
        return max(1, min(slots // step.tasks, machine.slots))

    def record(self, entry: HistoryEntry) -> None:
        self._record(entry)

    def succeeded(self, attempt: Attempt, success: TaskSuccess) -> None:
        task, result = attempt.task, success.result
        known = self.backlog.result(task)
        if known is not None and known != result:
            machines = f"{self._finished_on[task]} and {attempt.machine}"
            raise BrokenPromiseError(f"task {task} differs between {machines}: {known!r}, {result!r}")
        if self.end:
            return
        if result.replan:  # It gets no receipt. After a crash, the task runs again and says the same.
            self.end = result.replan
            return
        now = self._loop.now()
        keeps = () if result.unfinished else self.backlog.steps[task.step].step.keeps
        receipt = Receipt(
            task=task,
            result=result,
            worker=attempt.machine,
            # The machine knows how long the task took, but its clock cannot say when that was.
            cost=success.cost.model_copy(update={"started": now - success.cost.seconds}),
            keeps=tuple(blob for blob in keeps if blob in result.blobs),
        )
        self._finished_on.setdefault(task, attempt.machine)
        self._found(self._missed_by_task.pop(task, ()))
        freed = self._accept(receipt)
        if known is None:
            self._record(receipt)
            self._waiting_since = now
        if freed:
            self._record(Free(freed))

    def _accept(self, receipt: Receipt) -> list[BlobRef]:
        """Returns the blobs that nothing needs any more."""
        if receipt.result.refusal is not None:
            self.end = End("refused", receipt.result.refusal, RefusedError.exit_code)
            return []
        return self.backlog.finish(receipt.task, receipt.result)

    # Missing blobs

    def missed_blobs(self, attempt: Attempt, failure: TaskFailure) -> None:
        """A task could not read some blobs. Have ours audited, and in the end give up on any others."""
        task, digests = attempt.task, set(failure.digests)
        self._missed_by_task.setdefault(task, set()).update(digests)
        for digest in digests:
            self._note_absent(digest).machines.add(attempt.machine)
        lost_indexes = [name for name, ref in self._step_indexes.items() if ref and ref.digest in digests]
        for name in lost_indexes:
            del self._step_indexes[name]
        stored = self.backlog.stored_with(sorted(digests))
        if suspects := [ref for ref in stored if ref not in self._auditing]:
            self._auditing.update(suspects)
            audit = partial(self._storage.find_lost, suspects, self.backlog.stored)
            self._loop.later(audit, partial(self._on_audited, suspects))
        if lost_indexes or stored or not self.is_ready(task) or self._is_auditing_previous:
            return
        overdue = any(map(self._is_gone_for_good, digests))
        advice = "It is of the snapshot, which repeating the command puts back"
        error = GraphquiltError(f"task {task}: {failure.message}. {advice}") if overdue else None
        self._is_auditing_previous = True
        audit_previous = partial(self._storage.plan_without, digests, overdue=overdue)
        self._loop.later(audit_previous, partial(self._on_previous_audited, error))

    def _on_audited(self, asked: list[BlobRef], lost: list[BlobRef]) -> None:
        self._auditing.difference_update(asked)
        self._found(ref.digest for ref in set(asked).difference(lost))
        self._on_lost(lost)

    def _on_previous_audited(self, error: GraphquiltError | None, replan: Replan | None) -> None:
        self._is_auditing_previous = False
        if replan:
            self.end = self.end or replan
        elif error:
            raise error

    def _on_lost(self, missing: list[BlobRef]) -> None:
        """Recompute scratch at once, and anything else when it has been waited for long enough."""
        retained = self.backlog.retained(missing)
        if lost := [ref for ref in missing if ref not in retained or self._is_overdue(ref.digest)]:
            self._found(ref.digest for ref in lost)  # Their new copies get new clocks.
            self._short_of_copies = None
            self.backlog.lose(lost)
            self.dispatcher.withdraw_unready()

    def _note_absent(self, digest: str) -> _Absence:
        now = self._loop.now()
        absence = self._absences.get(digest)
        # If nobody has missed it for a long time, it may have been back in between.
        if absence is None or now - absence.last_noticed > self._storage.patience / 3:
            absence = self._absences[digest] = _Absence(first_noticed=now, last_noticed=now)
        absence.last_noticed = now
        return absence

    def _found(self, digests: Iterable[str]) -> None:
        for digest in digests:
            self._absences.pop(digest, None)

    def _is_overdue(self, digest: str) -> bool:
        absence = self._note_absent(digest)
        return absence.last_noticed - absence.first_noticed >= self._storage.patience

    def _is_gone_for_good(self, digest: str) -> bool:
        """One machine's word is not enough, since it may be the only one that cannot reach the blob."""
        machines = self._absences[digest].machines
        return self._is_overdue(digest) and self.dispatcher.is_confirmed_by(machines)

    # Publishing

    def _check_copies(self, after: float) -> None:
        """Every task is done. Make sure that each blob that will be published has all its copies."""
        self._is_checking_copies = True
        check = partial(self._storage.ensure_copies, self.backlog.kept())
        self._loop.later(check, self._on_copies_checked, after=after)

    def _on_copies_checked(self, found: tuple[list[BlobRef], int]) -> None:
        lost, short_of_copies = found
        self._is_checking_copies = False
        if lost or short_of_copies:
            self._short_of_copies = f"waiting for storage nodes: {short_of_copies} blob(s) lack a copy"
            self._on_lost(lost)
            if self.backlog.is_empty():
                self._check_copies(after=CHECK_COPIES_SECONDS)
        elif self.backlog.is_empty() and not self.end:
            *_, last = self.backlog.steps.values()
            self.end = End("published", manifest=last.results()[0])
