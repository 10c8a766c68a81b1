"""Carries out a schedule's instructions, and tells it what happened.

The driver runs in the coordinator's event loop, and sends all blocking I/O to threads.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Coroutine, Sequence
from contextlib import AbstractAsyncContextManager, suppress
from functools import partial
from typing import Any, Final, Protocol, TypeVar

from graphquilt import logs
from graphquilt.crashpoints import crash_point
from graphquilt.dataflow.tasks import Replan, Stage, Step
from graphquilt.errors import GraphquiltError, UnavailableError, describe
from graphquilt.runs.execution.catalog_writer import CatalogWriter, DeposedError, ProgressTracker
from graphquilt.runs.execution.previous_run import plan_without_lost_blobs
from graphquilt.runs.execution.read_ahead import ReadAhead
from graphquilt.runs.execution.unfreed import Unfreed
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.maintenance.copies import find_lost, short_of_copies
from graphquilt.runs.maintenance.repair import Repairer
from graphquilt.runs.pipeline_loader import Pipeline
from graphquilt.runs.records import HistoryEntry, Progress, Receipt, RunRecord, State, StepProgress
from graphquilt.runs.scheduling import events
from graphquilt.runs.scheduling.blame import WorkerHealth
from graphquilt.runs.scheduling.events import End, Event, Instruction
from graphquilt.runs.scheduling.schedule import Schedule
from graphquilt.runs.step_indexes import write_step_index
from graphquilt.runs.workers import Workers
from graphquilt.storage.blobs import SCRATCH, BlobRef, Blobs
from graphquilt.storage.ownership import catalog_identity

T = TypeVar("T")
log = logging.getLogger(__name__)

TICK_SECONDS: Final = 0.1
COMMIT_SECONDS: Final = 0.25
PROGRESS_SECONDS: Final = 0.5
FREEING_SHARE: Final = 0.02
"""The share of a core to spend on deleting scratch. Each round costs a request to every storage node."""
FREEING_AT_MOST_SECONDS: Final = 3.0
RETRY_SECONDS: Final = 0.5
TRIES: Final = 3
"""How often to try driving a run when an unexpected error stops the driver."""
MAX_RESTARTS: Final = 8
"""A run that has been started again so often fails at its next replan, since its plan may never settle."""
PATIENCE_SECONDS: Final = 900.0
"""How long both machines that hold a saved partition may be down before it is trained again."""


class Engine(Workers, Protocol):
    """What a driver needs in order to reach the workers."""

    def listening(self, work: str, listener: Callable[[Event], None]) -> AbstractAsyncContextManager[None]:
        """Send the listener every event about workers and attempts, starting with the workers already there.

        Attempts at any other `work` are aborted. Those at this one go on when the block ends, since another
        leader may adopt them.
        """

    def submit(self, starts: Sequence[events.Start]) -> None: ...

    def abort(self, attempt: int, worker: str) -> None:
        """The worker may have left, since a schedule can decide this just before it hears of that."""

    def evict(self, worker: str) -> None:
        """Close the worker's connection, unless it has left already."""


class Term(Protocol):
    """The period in which one coordinator is the leader."""

    @property
    def name(self) -> str: ...

    @property
    def fence(self) -> int:
        """The fencing token: the revision of the key `leader`, which each of our commits expects."""

    @property
    def alive(self) -> bool: ...


class Driver:
    """Takes one run to its end. If the term ends first it raises `DeposedError`, perhaps in a group."""

    def __init__(
        self,
        run: RunRecord,
        ledger: Ledger,
        blobs: Blobs,
        engine: Engine,
        term: Term,
        health: WorkerHealth,
        read_ahead: ReadAhead | None = None,
    ) -> None:
        self.run = run
        self.progress = Progress()
        self._ledger, self._blobs, self._engine, self._term = ledger, blobs, engine, term
        self._health, self._read_ahead = health, read_ahead or ReadAhead(ledger)
        self._writer = CatalogWriter(ledger, run, term.fence)
        self._schedule: Schedule | None = None
        self._stages: dict[str, Stage] = {}
        self._inbox: list[Event] = []
        self._has_events = asyncio.Event()
        self._unwritten: list[Receipt | HistoryEntry | events.Free] = []
        self._unfreed = Unfreed()
        self._held_up: dict[object, str] = {}
        self._group = asyncio.TaskGroup()
        self._background_jobs: set[asyncio.Task[None]] = set()
        self._timeline_offset = 0.0
        """Adding this to a time of our monotonic clock gives a time on the run's timeline."""

    def stored(self) -> list[BlobRef]:
        """The blobs that the run still needs."""
        return self._schedule.backlog.stored() if self._schedule else []

    async def drive(self, pipeline: Pipeline, give_way: Callable[[str], None] | None = None) -> State:
        """Drive the run, and return the state in which it ended.

        An unexpected error may come from the run or from this machine. So before it fails the run, `give_way`
        is called with the reason, and may raise `DeposedError` to let another coordinator try.
        """
        with logs.context(run=self.run.id):
            log.info("driving")
            failures: list[BaseException] = []
            while len(failures) < TRIES:
                try:
                    return await self._conclude(await self._find_end(pipeline))
                except Exception as error:
                    if any(isinstance(cause, DeposedError) for cause in _causes(error)):
                        raise
                    log.exception("cannot drive the run")
                    failures.append(_causes(error)[0])
                await asyncio.sleep(RETRY_SECONDS)
            reason = describe(failures[-1])
            if give_way:
                await self._with_retries(partial(give_way, reason))
            return await self._conclude(End("failed", f"the coordinator failed: {reason}", 1))

    async def fail(self, error: GraphquiltError) -> State:
        return await self._conclude(End("failed", str(error), error.exit_code))

    async def _conclude(self, end: End) -> State:
        state = await self._with_retries(lambda: self._writer.conclude(end))
        log.info(state, extra={"reason": end.reason})
        return state

    async def _find_end(self, pipeline: Pipeline) -> End:
        """Follow the plan, starting again for a new code version or a replan, until the run should end."""
        self.run = await self._with_retries(partial(self._writer.continue_current, pipeline))
        spec, version = self.run.spec, str(pipeline.CODE_VERSION)
        why = f"with code version {version} in place of {self.run.code_version}"
        while True:
            try:
                plan = pipeline.plan(spec)
            except GraphquiltError as error:
                return End("failed", str(error), error.exit_code)
            if (spec, version) != (self.run.spec, self.run.code_version):
                restart = partial(self._writer.restart, spec, version, pipeline.layout(spec).partitions, why)
                if (run := await self._with_retries(restart)) is None:
                    return End("cancelled")
                log.warning("restarted", extra={"reason": run.restarted})
                self.run, self._writer = run, CatalogWriter(self._ledger, run, self._term.fence)
                self._unfreed.add(self.stored())
            if isinstance(ending := await self._follow(plan), End):
                return ending
            spec, why = ending.spec, f"because {ending.reason}"
            if self.run.restarts >= MAX_RESTARTS:
                return End("failed", f"after {MAX_RESTARTS} restarts, a step asked for another {why}", 1)

    def _timeline_so_far(self, steps: Sequence[StepProgress]) -> float:
        """The latest time that any earlier coordinator recorded for this run."""
        snapshot, ends = self.run.snapshot_cost, (step.ended or 0 for step in steps)
        return max(self._ledger.latest_in_history(self.run), snapshot.started + snapshot.seconds, *ends)

    def _resume(self, plan: list[Step]) -> tuple[Schedule, ProgressTracker]:
        """Build the run's state from its receipts. This can take seconds, so it must not block the loop."""
        finished = self._read_ahead.take(self.run)
        unfinished = (step.name for step in plan if step.name not in finished)
        receipts = [receipt for name in unfinished for receipt in self._ledger.receipts(self.run, name)]
        catalog = catalog_identity(self._ledger.catalog)
        tracker = ProgressTracker(plan, [progress for progress, _ in finished.values()])
        tracker.add(receipts)
        self._timeline_offset = self._timeline_so_far(tracker.progress(None).steps) - time.monotonic()
        patience = PATIENCE_SECONDS if self._blobs.copies > 1 else 0
        steps = {name: step for name, (_, step) in finished.items()}
        now, homes = time.monotonic(), self._blobs.homes_of(self.run.space)
        schedule = Schedule(self.run, plan, receipts, now, patience, homes, self._health, catalog, steps)
        return schedule, tracker

    async def _follow(self, plan: list[Step]) -> End | Replan:
        """Run one schedule for this plan, resuming from the receipts in the catalog."""
        self._inbox, self._unwritten, self._group = [], [], asyncio.TaskGroup()
        self._stages = {step.name: step.stage for step in plan}
        schedule, tracker = await self._with_retries(partial(self._resume, plan))
        self._schedule = schedule
        self._carry_out(HistoryEntry(time.monotonic(), "coordinator", self._term.name))
        ended = asyncio.Event()
        async with self._engine.listening(self.run.work, self._receive), self._group:
            writer = self._group.create_task(self._keep_writing(schedule, tracker, ended))
            self._spawn(self._tick())
            self._spawn(self._keep_freeing(schedule))
            end = await self._react(schedule)
            ended.set()
            await writer
            for job in self._background_jobs:
                job.cancel()
        return end

    def _receive(self, event: Event) -> None:
        self._inbox.append(event)
        self._has_events.set()

    def _spawn(self, job: Coroutine[Any, Any, None]) -> None:
        task = self._group.create_task(job)
        self._background_jobs.add(task)
        task.add_done_callback(self._background_jobs.discard)

    async def _tick(self) -> None:
        while True:
            self._receive(events.Ticked(next(iter(self._held_up.values()), None)))
            await asyncio.sleep(TICK_SECONDS)

    async def _react(self, schedule: Schedule) -> End | Replan:
        while True:
            await self._has_events.wait()
            self._has_events.clear()
            if not self._term.alive:
                continue  # A new leader may already have saved the partitions that we would start.
            happened, self._inbox = self._inbox, []
            instructions = schedule.handle(happened, time.monotonic())
            self._engine.submit([start for start in instructions if isinstance(start, events.Start)])
            for instruction in instructions:
                if isinstance(instruction, End | Replan):
                    return instruction
                self._carry_out(instruction)

    def _carry_out(self, instruction: Instruction) -> None:
        match instruction:
            case Receipt(cost=cost):
                cost = cost.model_copy(update={"started": round(cost.started + self._timeline_offset, 4)})
                self._unwritten.append(instruction.model_copy(update={"cost": cost}))
            case HistoryEntry():
                self._unwritten.append(instruction._replace(time=instruction.time + self._timeline_offset))
            case events.Free():
                self._unwritten.append(instruction)
            case events.Abort(attempt, worker):
                self._engine.abort(attempt, worker)
            case events.Evict(worker):
                self._engine.evict(worker)
            case events.WriteStepIndex(step, results, outputs):
                space = self.run.space_of("step_indexes") + SCRATCH
                write = partial(write_step_index, self._blobs, space, results, outputs)
                self._ask(lambda: events.StepIndexWritten(step, write()))
            case events.Audit(refs):
                self._ask(lambda: events.Audited(refs, find_lost(self._blobs, refs, self.stored)))
            case events.AuditPrevious(digests, overdue):
                audit = partial(plan_without_lost_blobs, self.run, self._ledger, self._blobs, digests)
                self._ask(lambda: events.PreviousAudited(instruction, audit(overdue=overdue)))
            case events.EnsureCopies(refs):
                self._ask(partial(self._ensure_copies, Repairer(self._blobs, self._engine), refs))

    def _ask(self, job: Callable[[], Event]) -> None:
        """Run a blocking job in the background, and give its result to the schedule as an event."""

        async def ask() -> None:
            self._receive(await self._with_retries(job))

        self._spawn(ask())

    def _ensure_copies(self, repairer: Repairer, refs: list[BlobRef]) -> events.CopiesEnsured:
        lost: list[BlobRef] = []
        if short := short_of_copies(self._blobs, refs, quick=True):
            lost = repairer.repair(short)
            short = short_of_copies(self._blobs, short)
        return events.CopiesEnsured(lost, len(short))

    async def _keep_writing(self, schedule: Schedule, tracker: ProgressTracker, ended: asyncio.Event) -> None:
        """Commit whatever has accumulated at a steady pace, and once more when the run has ended."""
        progress_due = 0.0
        while True:
            last = ended.is_set()
            items, self._unwritten = self._unwritten, []
            tracker.add(item for item in items if isinstance(item, Receipt))
            progress = None
            if last or time.monotonic() >= progress_due:
                progress_due = time.monotonic() + PROGRESS_SECONDS
                progress = tracker.progress(None if last else schedule.waiting_for)
            await self._write(items, None if progress == self.progress else progress)
            if last:
                return
            with suppress(TimeoutError):
                async with asyncio.timeout(COMMIT_SECONDS):
                    await ended.wait()

    async def _write(
        self, items: list[Receipt | HistoryEntry | events.Free], progress: Progress | None
    ) -> None:
        receipts = [item for item in items if isinstance(item, Receipt)]
        history = [item for item in items if isinstance(item, HistoryEntry)]
        for entry in history:
            self._log(entry)
        if receipts or history or progress:
            await self._with_retries(lambda: self._writer.write(receipts, history, progress))
        self.progress = progress or self.progress
        self._unfreed.add(ref for item in items if isinstance(item, events.Free) for ref in item.refs)

    async def _keep_freeing(self, schedule: Schedule) -> None:
        """Delete scratch in batches. Whatever is left when the run ends is deleted by retention."""
        while True:
            cpu_seconds = 0.0
            if refs := self._unfreed.take(schedule.backlog, time.monotonic()):
                missed, cpu_seconds = await self._with_retries(partial(self._free, refs))
                self._unfreed.add_missed(missed)
            await asyncio.sleep(min(TICK_SECONDS + cpu_seconds / FREEING_SHARE, FREEING_AT_MOST_SECONDS))

    def _log(self, entry: HistoryEntry) -> None:
        level = logging.DEBUG if entry.kind in ("started", "adopted") else logging.INFO
        if log.isEnabledFor(level):
            about = {"stage": self._stages[entry.task.step], "task": str(entry.task)} if entry.task else {}
            log.log(level, entry.kind, extra={"machine": entry.machine, **about})

    def _free(self, refs: list[BlobRef]) -> tuple[set[BlobRef], float]:
        """Delete the blobs. Returns those that a node may still have, and the CPU time that this took."""
        crash_point("before-freeing")
        began = time.thread_time()
        missed = self._blobs.delete(refs)
        crash_point("after-freeing")
        return missed, time.thread_time() - began

    async def _with_retries(self, job: Callable[[], T]) -> T:
        """Run a blocking job in a thread, and repeat it until the machines that it needs answer."""
        try:
            while True:
                try:
                    return await asyncio.to_thread(job)
                except UnavailableError as error:
                    if job not in self._held_up:
                        log.warning("held up", extra={"reason": str(error)})
                    self._held_up[job] = str(error)
                    await asyncio.sleep(RETRY_SECONDS)
        finally:
            self._held_up.pop(job, None)


def _causes(error: BaseException) -> list[BaseException]:
    """The error itself, or the members of a group."""
    if isinstance(error, BaseExceptionGroup):
        return [cause for member in error.exceptions for cause in _causes(member)]
    return [error]
