"""The coordinator's logic for one run. It takes events and returns instructions, and does no I/O.

Nothing here waits for the catalog. A task's blobs are already stored when it reports, and a repeat would
give the same bytes. So the tasks that read them start at once, and the receipt follows in the next commit.
"""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Final, NamedTuple

from graphquilt.dataflow.tasks import Replan, Step
from graphquilt.errors import BrokenPromiseError, GraphquiltError, RefusedError
from graphquilt.runs.records import HistoryEntry, Receipt, RunRecord, TaskId
from graphquilt.runs.scheduling import events
from graphquilt.runs.scheduling.adoption import AdoptedResults
from graphquilt.runs.scheduling.backlog import Backlog
from graphquilt.runs.scheduling.blame import Blame, WorkerHealth
from graphquilt.runs.scheduling.dispatch import Dispatcher
from graphquilt.runs.scheduling.events import End, Event, Instruction
from graphquilt.runs.scheduling.finished_step import FinishedStep
from graphquilt.runs.scheduling.missing_blobs import MissingBlobs
from graphquilt.runs.scheduling.receipt_delay import ReceiptDelay
from graphquilt.runs.scheduling.worker_pool import Attempt, WorkerPool
from graphquilt.runs.task_requests import TaskFailure, TaskSuccess
from graphquilt.storage.blobs import BlobRef

SILENT_SECONDS: Final = 2.5
"""A task is started on another worker when nothing has been heard of its attempt for this long."""
EVICT_SECONDS: Final = 15.0
PAUSE_SECONDS: Final = 1.0
MAX_RETRY_SECONDS: Final = 5.0
UNWANTED_SECONDS: Final = 5.0
"""How long the loser of a race may go on. If it ends in that time, the two results are compared."""
GIVE_UP_SECONDS: Final = 3600.0
"""A run fails once it has waited this long without finishing a task. Repeating the command resumes it."""
LONG_TASK_SECONDS: Final = 3600.0
"""`status` names a task that has run for this long, since it may be in an endless loop."""


class _StorageWait(NamedTuple):
    failures: int
    message: str
    recovered_after: float
    """A retry that runs for this many seconds has got well past the point at which the last one failed."""


class Schedule:
    """Only `handle` changes a schedule. All times that go in or come out are from one monotonic clock."""

    def __init__(
        self,
        run: RunRecord,
        plan: Sequence[Step],
        receipts: Collection[Receipt],
        now: float,
        patience: float,
        homes: Sequence[str] = (),
        health: WorkerHealth | None = None,
        catalog: str = "",
        finished: Mapping[str, FinishedStep] | None = None,
    ) -> None:
        """Resume the run from the `receipts` that earlier coordinators recorded, and the `finished` steps.

        `patience` is how many seconds to wait for a missing blob that we do not want to recompute, or cannot.
        `homes` lists the workers in the order in which blobs are assigned to them.
        `catalog` is the catalog's identity, which is passed on to the tasks.
        """
        health = health or WorkerHealth()
        self._run = run
        self._missing = MissingBlobs(patience)
        self._now = now
        self._out: list[Instruction] = []
        self._ended = False
        self.backlog = Backlog(run, plan)
        self.workers = WorkerPool(seed=now)
        self._adopted = AdoptedResults(self.backlog)
        self._blame = Blame(self.workers, health)
        self._dispatcher = Dispatcher(
            run, self.backlog, self.workers, self._blame, homes, catalog, self._instruct
        )
        self._delay = ReceiptDelay(now)
        if (receipts or finished) and health.machines > 1:
            self._delay.inherit()
        self._other_versions: dict[str, str] = {}
        """The workers that cannot take part, each with the code version that it has."""
        self._storage_waits: dict[TaskId, _StorageWait] = {}
        self._finished_on: dict[TaskId, str] = {}
        self._errors: dict[TaskId, str] = {}
        """A message for each task that has failed and has not yet succeeded."""
        self._auditing: set[BlobRef] = set()
        self._auditing_previous = False
        self._check_copies_at: float | None = now
        self._short_of_copies: str | None = None
        self._held_up: str | None = None
        self._waiting_since = now
        self._resume(finished or {}, receipts)

    def _resume(self, finished: Mapping[str, FinishedStep], receipts: Iterable[Receipt]) -> None:
        if unfreed := self.backlog.restore(finished):
            self._delay.add(events.Free(unfreed))
        for name, step in finished.items():
            self._finished_on |= step.workers
            self._dispatcher.restore(name, step.seconds)
        position = {name: at for at, name in enumerate(self.backlog.steps)}
        for receipt in sorted(receipts, key=lambda receipt: (position[receipt.task.step], receipt.task)):
            self._accept(receipt)

    @property
    def waiting_for(self) -> str | None:
        """What is holding the run up, in words for `status`, or None if nothing is."""
        return self._obstacle() or self._long_task()

    def _obstacle(self) -> str | None:
        if self._held_up:
            return self._held_up
        if not self.workers and not self.backlog.is_empty():
            if others := ", ".join(sorted(set(self._other_versions.values()))):
                return f"waiting for a worker with code version {self._run.code_version}, not {others}"
            return "waiting for a worker"
        failures = (wait.message for task, wait in self._storage_waits.items() if self._is_held_up(task))
        errors = (message for task, message in self._errors.items() if not self.workers.counted_on(task))
        return self._short_of_copies or next(failures, None) or next(errors, None)

    def _is_held_up(self, task: TaskId) -> bool:
        began_by = self._now - self._storage_waits[task].recovered_after
        has_recovered = any(attempt.started < began_by for attempt in self.workers.counted_on(task))
        return self.backlog.is_due(task) and not has_recovered

    def _long_task(self) -> str | None:
        oldest = next(iter(self.workers.attempts.values()), None)
        if oldest is None or (seconds := self._now - oldest.started) < LONG_TASK_SECONDS:
            return None
        workers = ", ".join(attempt.worker for attempt in self.workers.attempts_at(oldest.task))
        return f"waiting for task {oldest.task}, which has run for {seconds // 60:.0f} minutes on {workers}"

    def handle(self, happened: Iterable[Event], now: float) -> list[Instruction]:
        """Apply the events in order, and return what should now be done."""
        if now - self._now > SILENT_SECONDS / 2:
            # The coordinator itself was paused. Workers' messages may be waiting unread, so nobody is blamed.
            self._waiting_since += now - self._now
            for attempt in self.workers.attempts.values():
                attempt.started += now - self._now
                attempt.heard = now
        self._now = now
        ticked = False
        for event in happened:
            ticked |= isinstance(event, events.Ticked)
            if not self._ended:
                self._apply(event)
        for attempt, done in self._adopted.usable():
            if not self._ended:
                self._on_done(attempt, done)
        self._out += self._delay.release(now)
        if not self._ended:
            for worker in self._blame.to_rest(now):
                self.workers.rest(worker, now + PAUSE_SECONDS)
            self._dispatcher.dispatch(now)
            if ticked:
                self._dispatcher.race(now)
            is_done = self.backlog.is_empty() and not self._delay
            if is_done and self._check_copies_at is not None and self._check_copies_at <= now:
                self._check_copies_at = None
                self._out.append(events.EnsureCopies(self.backlog.kept()))
        out, self._out = self._out, []
        return out

    def _instruct(self, instruction: Instruction) -> None:
        if isinstance(instruction, events.Start):
            self._delay.requested(instruction, self._now)
        self._out.append(instruction)

    def _apply(self, event: Event) -> None:
        match event:
            case events.Joined(code_version=self._run.code_version):
                self._on_joined(event)
            case events.Joined(worker, _, version):
                self._other_versions[worker] = version
            case events.Left(worker):
                self._on_left(worker)
            case events.StillRunning(attempts):
                for attempt in filter(None, map(self.workers.attempts.get, attempts)):
                    attempt.heard, attempt.silent = self._now, False
            case events.Reported(attempt_id, outcome) if attempt_id in self.workers.attempts:
                attempt = self.workers.end(attempt_id)
                self._delay.answered(attempt.task.number, attempt_id)
                if isinstance(outcome, TaskFailure):
                    self._on_failure(attempt, outcome)
                elif attempt.adopted:
                    self._adopted.add(attempt, outcome)
                else:
                    self._on_done(attempt, outcome)
            case events.StepIndexWritten(step, step_index):
                self._dispatcher.step_index_written(step, step_index)
            case events.Audited(asked, lost):
                self._auditing.difference_update(asked)
                self._missing.found(ref.digest for ref in set(asked).difference(lost))
                self._on_lost(lost)
            case events.PreviousAudited(question, replan):
                self._on_previous_audited(question, replan)
            case events.CopiesEnsured(lost, short_of_copies):
                self._on_copies_ensured(lost, short_of_copies)
            case events.Ticked(held_up):
                self._held_up = held_up
                self._on_tick()

    def _on_joined(self, joined: events.Joined) -> None:
        """Count on whatever the worker is running or has finished, as if we had asked for it."""
        worker, now = joined.worker, self._now
        self.workers.join(worker, joined.slots)
        if joined.running or joined.finished:
            self._delay.inherit()
        for attempt_id, task, threads in joined.running:
            attempt = self.workers.add(Attempt(attempt_id, task, worker, threads, now, now, adopted=True))
            self._out.append(HistoryEntry(now, "adopted", worker, task))
            if self.backlog.result(task) is not None and not self.backlog.is_due(task):
                attempt.abort_at = now  # It has lost a race.
        for task, outcome in joined.finished:
            self._adopted.add_remembered(worker, task, outcome, now)

    # Results

    def _on_done(self, attempt: Attempt, done: TaskSuccess) -> None:
        task, result = attempt.task, done.result
        known = self.backlog.result(task)
        if known is not None and known != result:
            workers = f"{self._finished_on[task]} and {attempt.worker}"
            self._fail(BrokenPromiseError(f"task {task} differs between {workers}: {known!r}, {result!r}"))
            return
        if result.replan:  # It gets no receipt. After a crash, the task runs again and says the same.
            self._end(result.replan)
            return
        keeps = () if result.unfinished else self.backlog.steps[task.step].step.keeps
        keeps = tuple(blob for blob in keeps if blob in result.blobs)
        # The worker knows how long the task took, but its clock cannot say when that was.
        cost = done.cost.model_copy(update={"started": self._now - done.cost.seconds})
        receipt = Receipt(task=task, result=result, worker=attempt.worker, cost=cost, keeps=keeps)
        if known is None:
            self._delay.add(receipt)
            self._waiting_since = self._now
        self._storage_waits.pop(task, None)
        self._errors.pop(task, None)
        self._missing.succeeded(task)
        self._blame.succeeded(attempt, self._now)
        self._dispatcher.slow.report(attempt.worker, done.waited, self._now)
        for loser in self.workers.attempts_at(task):
            loser.outrun = loser.started < attempt.started and not attempt.adopted
            loser.abort_at = self._now + UNWANTED_SECONDS
        self._accept(receipt)

    def _accept(self, receipt: Receipt) -> None:
        self._finished_on.setdefault(receipt.task, receipt.worker)
        self._dispatcher.measured(receipt.task.step, receipt.worker, receipt.cost.seconds)
        if receipt.result.refusal is not None:
            self._end(End("refused", receipt.result.refusal, RefusedError.exit_code))
        elif freed := self.backlog.finish(receipt.task, receipt.result):
            self._delay.add(events.Free(freed))

    def _on_copies_ensured(self, lost: list[BlobRef], short_of_copies: int) -> None:
        if not (lost or short_of_copies):
            *_, last = self.backlog.steps.values()
            if self.backlog.is_empty():
                self._end(End("published", manifest=last.results()[0]))
        self._check_copies_at = self._now + PAUSE_SECONDS
        self._short_of_copies = f"waiting for storage nodes: {short_of_copies} blob(s) lack a copy"
        self._on_lost(lost)

    def _fail(self, error: GraphquiltError) -> None:
        self._end(End("failed", str(error), error.exit_code))

    def _end(self, end: End | Replan) -> None:
        if not self._ended:
            self._ended = True
            self._out += [*self._delay.release(math.inf), end]

    # Faults

    def _on_failure(self, attempt: Attempt, failure: TaskFailure) -> None:
        task = attempt.task
        if not self.backlog.is_due(task):
            return  # It lost a race, and then was aborted or had its inputs freed.
        if failure.kind == "aborted":
            self._dispatcher.retry(task)  # It lost a race, and then the winner's blobs were lost.
            return
        self._out.append(HistoryEntry(self._now, "failed", attempt.worker, task))
        # If the fault is this worker's alone, it would fail fast and so be given every task.
        self.workers.rest(attempt.worker, self._now + PAUSE_SECONDS)
        if failure.kind in ("unavailable", "lost"):
            self._on_held_up(attempt, failure)
        elif error := self._blame.failed(attempt, failure, self._now):
            self._fail(error)
        else:
            what = f"task {task}, which failed on {attempt.worker}: {failure.message}"
            self._errors[task] = f"waiting for a worker to retry {what}"
            self._dispatcher.retry(task)

    def _on_held_up(self, attempt: Attempt, failure: TaskFailure) -> None:
        task = attempt.task
        times = wait.failures if (wait := self._storage_waits.get(task)) else 0
        waiting = "" if failure.message.startswith("waiting") else "waiting for storage: "
        recovered_after = 2 * (self._now - attempt.started) + MAX_RETRY_SECONDS
        self._storage_waits[task] = _StorageWait(times + 1, waiting + failure.message, recovered_after)
        self._dispatcher.postpone(task, self._now + min(0.1 * 2 ** min(times, 10), MAX_RETRY_SECONDS))
        self._blame.held_up(attempt, failure, self._now)
        if failure.kind == "lost":
            self._on_unreadable(attempt, failure)
        self._give_up_if_stalled()

    def _on_unreadable(self, attempt: Attempt, failure: TaskFailure) -> None:
        """A task could not read some blobs. Have ours audited, and in the end give up on any others."""
        task, digests = attempt.task, set(failure.digests)
        self._missing.missed(task, attempt.worker, digests, self._now)
        step_indexes = self._dispatcher.forget_step_indexes(digests)
        stored = self.backlog.stored_with(sorted(digests))
        if suspects := [ref for ref in stored if ref not in self._auditing]:
            self._auditing.update(suspects)
            self._out.append(events.Audit(suspects))
        being_remade = not self.backlog.steps[task.step].is_ready(task.number)
        if step_indexes or stored or being_remade:
            return
        overdue = any(map(self._is_gone_for_good, digests))
        question = events.AuditPrevious(frozenset(digests), overdue, f"task {task}: {failure.message}")
        if self._run.spec.previous is None:
            self._on_previous_audited(question, None)
        elif not self._auditing_previous:
            self._auditing_previous = True
            self._out.append(question)

    def _on_previous_audited(self, asked: events.AuditPrevious, replan: Replan | None) -> None:
        self._auditing_previous = False
        if replan:
            self._end(replan)
        elif asked.overdue:
            advice = "It is of the snapshot, which repeating the command puts back"
            self._fail(GraphquiltError(f"{asked.message}. {advice}"))

    def _is_gone_for_good(self, digest: str) -> bool:
        """One worker's word is not enough, since it may be the only one that cannot reach the blob."""
        is_overdue = self._missing.is_overdue(digest, self._now)
        return is_overdue and self._blame.is_confirmed_by(self._missing.missed_on(digest))

    def _on_lost(self, missing: list[BlobRef]) -> None:
        """Recompute scratch at once, and anything else when it has been waited for long enough."""
        retained = self.backlog.retained(missing)
        lost = [r for r in missing if r not in retained or self._missing.is_overdue(r.digest, self._now)]
        if lost:
            self._missing.found(ref.digest for ref in lost)  # Their new copies get new clocks.
            self._short_of_copies = None
            self.backlog.lose(lost)

    def _give_up_if_stalled(self) -> None:
        if self._now - self._waiting_since >= GIVE_UP_SECONDS and (reason := self._obstacle()):
            minutes = f"{GIVE_UP_SECONDS / 60:.0f} minutes"
            self._fail(GraphquiltError(f"gave up after {minutes} {reason}. Repeat the command to resume"))

    def _on_left(self, worker: str) -> None:
        self._other_versions.pop(worker, None)
        self._out.append(HistoryEntry(self._now, "worker lost", worker))
        attempts = [attempt for attempt in self.workers.leave(worker) if self.backlog.is_due(attempt.task)]
        for attempt in attempts:
            self._dispatcher.retry(attempt.task)
        if error := self._blame.worker_lost(worker, attempts, self._now):
            self._fail(error)

    def _on_tick(self) -> None:
        self.workers.wake(self._now)
        self._dispatcher.wake(self._now)
        self._watch_for_silence()
        self._abort_losers()
        # A retry that merely looks well must not restart the clock, or slow failures could go on for ever.
        if not (any(map(self.backlog.is_due, self._storage_waits)) or self._obstacle()):
            self._waiting_since = self._now
        elif not self.workers.attempts:  # A long task that is under way may yet end the wait.
            self._give_up_if_stalled()

    def _watch_for_silence(self) -> None:
        evicted = set()
        for attempt in self.workers.attempts.values():
            silence = self._now - attempt.heard
            if silence > SILENT_SECONDS:
                attempt.silent = True
                self._dispatcher.enqueue(attempt.task)
                self.workers.rest(attempt.worker, self._now + PAUSE_SECONDS)
            if silence > EVICT_SECONDS:
                attempt.heard = self._now
                evicted.add(attempt.worker)
        self._out += map(events.Evict, sorted(evicted))

    def _abort_losers(self) -> None:
        """Kill the attempts that lost a race, because one that never ends would keep its slots for ever."""
        outrun = {}
        for attempt in self.workers.attempts.values():
            if attempt.abort_at <= self._now:
                attempt.abort_at = math.inf
                self._out.append(events.Abort(attempt.id, attempt.worker))
                if attempt.outrun and not attempt.silent:
                    outrun[attempt.worker] = attempt
        for attempt in outrun.values():
            self._blame.outrun(attempt, self._now)
