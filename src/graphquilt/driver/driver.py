"""Takes one run to its end: it follows the plan, records the results, and publishes."""

import logging
import threading
from collections.abc import Callable, Collection, Sequence
from contextlib import closing
from functools import partial
from typing import Final, TypeVar

from graphquilt import logs
from graphquilt.crashpoints import crash_point
from graphquilt.dataflow.tasks import Replan, Result, Step
from graphquilt.driver import chores
from graphquilt.driver.election import DeposedError
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Loop
from graphquilt.driver.previous_run import plan_without_lost_blobs
from graphquilt.driver.recorder import End, Free, ProgressTracker, Recorder
from graphquilt.driver.schedule import Schedule
from graphquilt.driver.step_indexes import write_step_index
from graphquilt.driver.unfreed import Unfreed
from graphquilt.driver.watchdog import Watchdog
from graphquilt.errors import GraphquiltError, UnavailableError, describe
from graphquilt.runs.copies import find_lost, short_of_copies
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import (
    GIVE_UP_SECONDS,
    PARTITION_STEP,
    HistoryEntry,
    Progress,
    Receipt,
    RunRecord,
    State,
)
from graphquilt.storage.blobs import SCRATCH, BlobRef

T = TypeVar("T")
log = logging.getLogger(__name__)

COMMIT_SECONDS: Final = 0.25
WATCH_SECONDS: Final = 0.5
FREE_SECONDS: Final = 0.1
STORES_FREED_PER_SECOND: Final = 50
"""Each round of deletions costs a request to every store, so a large fleet gets fewer rounds."""
TRIES: Final = 3
"""How often to try driving a run when an unexpected error stops the driver."""
MAX_RESTARTS: Final = 8
"""A run that has been started again so often fails at its next replan, since its plan may never settle."""
PATIENCE_SECONDS: Final = 900.0
"""How long both machines that hold a saved partition may be down before it is trained again."""


class _EndedError(Exception):
    """The run was cancelled, or its deadline passed."""

    def __init__(self, state: State) -> None:
        self.state = state


class Driver:
    def __init__(
        self, run: RunRecord, fleet: Fleet, *, may_change_version: Callable[[], bool] = lambda: True
    ) -> None:
        """A run that another code version began must start again. `may_change_version` says when it may."""
        self.run = run
        self.progress = Progress()
        self._may_change_version = may_change_version
        self._fleet = fleet
        self._recorder = Recorder(fleet.ledger, run, fleet.term.fence)
        self._watchdog = Watchdog(fleet.ledger, fleet.term.fence)
        self._following: _Following | None = None
        self._unfreed = Unfreed()

    def stored(self) -> list[BlobRef]:
        """The blobs that the run still needs. This may be called from any thread."""
        return self._following.schedule.backlog.stored() if self._following else []

    def drive(self) -> State:
        """Returns the state in which the run ended. Raises `DeposedError` if the term ends first."""
        with logs.context(run=self.run.id):
            log.info("driving")
            try:
                end = self._find_end_despite_errors()
                state = self._wait_for(partial(self._recorder.conclude, end))
            except _EndedError as ended:
                end = End(ended.state)
                state = ended.state
            log.info(state, extra={"reason": end.reason})
            return state

    def _find_end_despite_errors(self) -> End:
        for _ in range(TRIES):
            try:
                return self._find_end()
            except (DeposedError, _EndedError):
                raise
            except GraphquiltError as error:
                return End.by(error)
            except Exception as error:
                log.exception("cannot drive the run")
                reason = describe(error)
        return End("failed", f"the coordinator failed: {reason}", GraphquiltError.exit_code)

    def _find_end(self) -> End:
        """Follow the plan, starting again for a new code version or a replan, until the run should end."""
        pipeline, version = load_pipeline(), self._fleet.code_version
        self.run = self._wait_for(partial(self._recorder.continue_current, pipeline))
        if self.run.code_version != version:
            self._wait_for(self._require_version)
        spec = self.run.spec
        why = f"with code version {version} in place of {self.run.code_version}"
        while True:
            plan = pipeline.plan(spec)
            if (spec, version) != (self.run.spec, self.run.code_version):
                restart = partial(
                    self._recorder.restart, spec, version, pipeline.layout(spec).partitions, why
                )
                if (run := self._wait_for(restart)) is None:
                    return End("cancelled")
                log.warning("restarted", extra={"reason": run.restarted})
                self.run = run
                self._recorder = Recorder(self._fleet.ledger, run, self._fleet.term.fence)
                self._unfreed.add(self.stored())
            if isinstance(ending := self._follow(plan), End):
                return ending
            spec = ending.spec
            why = f"because {ending.reason}"
            if self.run.restarts >= MAX_RESTARTS:
                reason = f"after {MAX_RESTARTS} restarts, a step asked for another {why}"
                return End("failed", reason, GraphquiltError.exit_code)

    def _require_version(self) -> None:
        if not self._may_change_version():
            versions = f"the run has {self.run.code_version}, and the leader has {self._fleet.code_version}"
            reason = f"waiting for a coordinator and workers with one code version: {versions}"
            self._recorder.say_waiting(reason)
            raise UnavailableError(reason)

    def _follow(self, plan: list[Step]) -> End | Replan:
        """Run one schedule for this plan, resuming from the receipts in the catalog."""
        with closing(Loop()) as loop:
            resume = partial(_Following, self.run, plan, self._fleet, loop, self._recorder, self._unfreed)
            following = self._following = self._wait_for(resume)
            schedule = following.schedule
            following.begin()
            self._keep_watching(loop)
            with closing(schedule.dispatcher):
                while schedule.end is None:
                    self._fleet.check_term()
                    try:
                        schedule.advance()
                        loop.turn()
                    except GraphquiltError as error:
                        schedule.end = End.by(error)
                    self.progress = following.progress
        self._wait_for(partial(following.write, waiting_for=None))
        return schedule.end

    def _wait_for(self, job: Callable[[], T]) -> T:
        """Repeat a job until the machines that it needs answer, unless the run or the term ends first."""
        results: list[T] = []
        with closing(Loop()) as loop:
            loop.later(job, results.append)
            self._keep_watching(loop)
            give_up = loop.now() + GIVE_UP_SECONDS
            while not results:
                self._fleet.check_term()
                loop.turn()
                if loop.held_up and loop.now() > give_up:
                    raise GraphquiltError(f"gave up {loop.held_up}")
        return results[0]

    def _keep_watching(self, loop: Loop) -> None:
        def judge(state: State) -> None:
            if state != "running":
                raise _EndedError(state)
            self._keep_watching(loop)

        loop.later(partial(self._watchdog.look, self.run), judge, after=WATCH_SECONDS)


class _Following:
    """The I/O around one schedule: it reads and writes the receipts, and frees the scratch."""

    def __init__(
        self, run: RunRecord, plan: list[Step], fleet: Fleet, loop: Loop, recorder: Recorder, unfreed: Unfreed
    ) -> None:
        self._run = run
        self._fleet = fleet
        self._loop = loop
        self._recorder = recorder
        self._unfreed = unfreed
        self._stages = {step.name: step.stage for step in plan}
        self._unwritten: list[Receipt | HistoryEntry | Free] = []
        self._writing = threading.Lock()
        self._tracked = 0
        """How many of the unwritten items the tracker has counted, since a write may have to be repeated."""
        self._posted: set[int] | None = None
        self.progress = Progress()

        receipts = fleet.ledger.receipts(run)
        self._tracker = ProgressTracker(plan)
        self._tracker.add(receipts)
        ends = (receipt.cost.ended for receipt in receipts)
        latest = max(fleet.ledger.latest_in_history(run), run.snapshot_cost.ended, *ends)
        self._timeline_offset = latest - loop.now()
        """Adding this to a time of our monotonic clock gives a time on the run's timeline."""
        self.schedule = Schedule(
            run,
            plan,
            engine=fleet.engine,
            loop=loop,
            storage=_Storage(run, fleet),
            health=fleet.health,
            record=self._record,
        )
        self.schedule.resume(receipts)
        self._record(HistoryEntry(loop.now(), "coordinator", fleet.term.name))
        self.write(waiting_for=None)

    def begin(self) -> None:
        self._loop.later(lambda: None, self._keep_writing, after=COMMIT_SECONDS)
        self._keep_freeing(missed=())

    def write(self, waiting_for: str | None) -> None:
        """Commit what has accumulated. This is safe to repeat after an error."""
        with self._writing:
            items = self._unwritten.copy()
            self._tracker.add(item for item in items[self._tracked :] if isinstance(item, Receipt))
            self._tracked = len(items)
            self._post_unsaved()
            receipts = [item for item in items if isinstance(item, Receipt)]
            history = [item for item in items if isinstance(item, HistoryEntry)]
            progress = self._tracker.progress(waiting_for)
            if receipts or history or progress != self.progress:
                self._recorder.write(receipts, history, progress)
            self.progress = progress
            del self._unwritten[: len(items)]
            self._tracked = 0
        freed = [ref for item in items if isinstance(item, Free) for ref in item.refs]
        self._loop.post(partial(self._unfreed.add, freed))

    def _post_unsaved(self) -> None:
        training = self.schedule.backlog.steps.get(PARTITION_STEP)
        unsaved = set(training.due.copy() if training else ())
        if unsaved != self._posted:
            fleet = self._fleet
            if not fleet.permits.post(fleet.ledger.catalog, fleet.term.fence, self._run.work_space, unsaved):
                raise DeposedError
            self._posted = unsaved

    def _record(self, item: Receipt | HistoryEntry | Free) -> None:
        if isinstance(item, Receipt):
            started = round(item.cost.started + self._timeline_offset, 4)
            item = item.model_copy(update={"cost": item.cost.model_copy(update={"started": started})})
        elif isinstance(item, HistoryEntry):
            if item.kind != "started":
                about = {"stage": self._stages[item.task.step], "task": str(item.task)} if item.task else {}
                log.info(item.kind, extra={"machine": item.machine, **about})
            item = item._replace(time=item.time + self._timeline_offset)
        self._unwritten.append(item)

    def _keep_writing(self, _: None) -> None:
        write = partial(self.write, self.schedule.waiting_for)
        self._loop.later(write, self._keep_writing, after=COMMIT_SECONDS)

    def _keep_freeing(self, missed: Collection[BlobRef]) -> None:
        """Delete scratch in batches. Whatever is left when the run ends is deleted by retention."""
        self._unfreed.add_missed(missed)
        pause = FREE_SECONDS + len(self.schedule.dispatcher.machines) / STORES_FREED_PER_SECOND
        self._loop.later(lambda: None, self._free, after=pause)

    def _free(self, _: None) -> None:
        refs = self._unfreed.take(self.schedule.backlog, self._loop.now())

        def delete() -> set[BlobRef]:
            if not refs:
                return set()
            crash_point("before-freeing")
            missed = self._fleet.blobs.delete(refs)
            crash_point("after-freeing")
            return missed

        self._loop.later(delete, self._keep_freeing)


class _Storage:
    """Implements the schedule's `Storage`."""

    def __init__(self, run: RunRecord, fleet: Fleet) -> None:
        self._run = run
        self._fleet = fleet
        self._blobs = fleet.blobs
        self.patience = PATIENCE_SECONDS if fleet.blobs.nodes else 0
        self.catalog = fleet.catalog

    def roster_of(self, space: str) -> Sequence[str]:
        return self._fleet.roster_of(space)

    def directions(self) -> str:
        return self._fleet.directions

    def write_step_index(self, step: str, results: list[Result], outputs: list[str | None]) -> BlobRef:
        space = self._run.space_of(f"index_of_{step}") + SCRATCH
        self._fleet.roster_of(space)
        return write_step_index(self._blobs, space, results, outputs)

    def find_lost(self, suspects: list[BlobRef], stored: Callable[[], list[BlobRef]]) -> list[BlobRef]:
        self._fleet.note_stores()
        return find_lost(self._blobs, suspects, stored)

    def plan_without(self, missed: Collection[str], *, overdue: bool) -> Replan | None:
        if self._run.spec.previous is None:
            return None
        return plan_without_lost_blobs(self._run, self._fleet.ledger, self._blobs, missed, overdue=overdue)

    def ensure_copies(self, refs: list[BlobRef]) -> tuple[list[BlobRef], int]:
        if not (short := short_of_copies(self._blobs, refs, quick=True)):
            return [], 0
        lost = chores.repair(self._fleet, short)
        return lost, len(short_of_copies(self._blobs, short))
