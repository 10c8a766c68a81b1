"""Takes one run to its end: it follows the plan, records the results, and publishes."""

import itertools
import logging
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import closing, suppress
from functools import partial
from typing import Final, TypeVar

from graphquilt import logs
from graphquilt.dataflow.tasks import Replan, RunSpec, Stage, Step
from graphquilt.driver.backlog import Backlog
from graphquilt.driver.bookkeeper import Bookkeeper
from graphquilt.driver.election import DeposedError
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.lookout import LOOK_SECONDS, Lookout
from graphquilt.driver.loop import Loop
from graphquilt.driver.recorder import Deadlines, End, EndedError, Recorder
from graphquilt.driver.schedule import Retraction, Schedule
from graphquilt.errors import BlobLostError, GraphquiltError, UnavailableError, describe, tells_of_a_full_disk
from graphquilt.runs import caches, promotion, sharing
from graphquilt.runs.fitting import check_fit
from graphquilt.runs.patience import GIVE_UP_SECONDS, patiently
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import PUBLISHING_STEPS, HistoryEntry, Progress, RunRecord, State, TaskId
from graphquilt.runs.retention import INTERRUPTED, free_abandoned, free_cache
from graphquilt.storage.blobs import BlobRef, is_scratch
from graphquilt.storage.blobs.split import SplitBlobs
from graphquilt.storage.formats import CHECKPOINT, FOR_NEXT_RUN, SPARE, STASHED

T = TypeVar("T")
log = logging.getLogger(__name__)

ROOM_SECONDS: Final = 10.0
LOOKS_FOR_ROOM: Final = 3
"""A run that is found waiting for room so often gives up its own cache and the last run's."""
LEAST_ROOM_IN_STASHES: Final = 1 / 8
"""With less room left than this share of their size, a run's spares and stashes go."""
ROOM_IN_CACHES: Final = 12
"""What follows the index writes up to this many times the size of a cache, with all the copies.
Under `low_disk`, the machines keep checkpoints only while there is as much room for each byte of those."""
WATCH_SECONDS: Final = 0.5
TRIES: Final = 3
"""How often to try driving a run when an unexpected error stops the driver."""
MAX_RESTARTS: Final = 8
"""A run that has been started again so often fails at its next replan, since its plan may never settle."""


def why_it_needs(needed: str, ours: str) -> str:
    return (
        f"the run has saved partitions of code version {needed}, and the driver has {ours}. "
        f"Finish it with code version {needed}, if that can still use the home, "
        "or give it up with `graphquilt cancel`"
    )


def _keep_only_what_is_needed(schedule: Schedule) -> None:
    schedule.backlog.is_low_on_disk = True
    schedule.backlog.always_keeps_checkpoints = False
    schedule.unneeded += schedule.backlog.free(at_once=True)


class Driver:
    def __init__(
        self, run: RunRecord, fleet: Fleet, *, may_change_version: Callable[[], bool] | None = None
    ) -> None:
        """A run that another code version began starts again, unless it has a saved partition.

        A coordinator gives `may_change_version`, which says when. It waits with a run that it cannot drive,
        since a coordinator of the right version may yet take over.
        """
        self._run = run
        self._fleet = fleet
        self._may_change_version = may_change_version
        self._deadlines = Deadlines(fleet.ledger, fleet.term.fence)
        self._schedule: Schedule | None = None
        self._waits_for_room = 0

    @property
    def progress(self) -> Progress:
        return self._schedule.progress() if self._schedule else Progress()

    def stored(self) -> list[BlobRef]:
        """What the run needs of our machines' disks. This and `progress` may be used from any thread."""
        return self._schedule.recovery.at_risk() if self._schedule else []

    def drive(self, *, as_stand_in: bool = False) -> State:
        """Returns the state in which the run ended. Raises `DeposedError` if the term ends first.

        A stand-in may lack the memory, or the input's keys. So if it fails, the run's own command goes on.
        """
        with logs.context(run=self._run.id), self._fleet.keeping(self.stored):
            log.info("driving")
            try:
                end = self._find_end_despite_errors()
                if as_stand_in and end.state == "failed":
                    end = end._replace(
                        reason=f"{INTERRUPTED}. Another command tried, and found: {end.reason}"
                    )
                state = self._patiently(partial(self._recorder().conclude, end))
            except EndedError as ended:
                end = End(ended.state)
                state = ended.state
            log.info(state, extra={"reason": end.reason})
            return state

    def _find_end_despite_errors(self) -> End:
        for _ in range(TRIES):
            try:
                return self._find_end()
            except (DeposedError, EndedError):
                raise
            except GraphquiltError as error:
                return End.by(error)
            except Exception as error:
                log.exception("cannot drive the run")
                reason = describe(error)
        self._await_failover(reason)
        return End("failed", f"the driver failed: {reason}", GraphquiltError.exit_code)

    def _await_failover(self, reason: str) -> None:
        """The fault may be this machine's, so a standby gets the chance to take over before the run fails."""
        heartbeat = self._fleet.heartbeat
        heartbeat.error = reason
        give_up = time.monotonic() + heartbeat.failover_seconds
        while time.monotonic() < give_up:
            self._check_term()
            time.sleep(WATCH_SECONDS)
        heartbeat.error = ""

    def _find_end(self) -> End:
        """Follow the plan, starting again for a new code version or a replan, until the run should end."""
        self._patiently(self._recorder().shut_out_late_receipts)
        self._run = self._patiently(self._recorder().continue_current)
        before = self._patiently(partial(self._fleet.ledger.progress, self._run))
        if before.disproved:
            raise GraphquiltError(before.disproved)
        version = self._fleet.code_version
        if self._run.code_version != version:
            self._patiently(self._require_version)
            self._restart(self._run.spec, f"with code version {version} in place of {self._run.code_version}")
        elif self._run.continues and not before.steps:
            self._run = self._patiently(partial(self._recorder().revise, self._with_cache(self._run.spec)))
        self._forget_old_drafts()
        speeds = self._patiently(self._fleet.ledger.speeds)
        self._fleet.begin_night(speeds, is_resumed=bool(before.steps))
        while not isinstance(ending := self._follow_plan(), End):
            if isinstance(ending, Retraction):
                log.warning("a result was contradicted, and is made again", extra={"task": str(ending.task)})
                self._patiently(partial(self._recorder().retract, *ending))
                continue
            if ending.keeps_saved:
                self._retry(ending)
                continue
            why = f"because {ending.reason}"
            if not before.may_start_again:
                self._patiently(partial(self._spare_saved_partitions, why))
            if self._run.restarts >= MAX_RESTARTS:
                raise GraphquiltError(f"after {MAX_RESTARTS} restarts, a step asked for another {why}")
            self._restart(ending.spec, why)
        if ending.manifest and (measured := self._fleet.health.speeds.end_night()) != speeds:
            with suppress(UnavailableError):
                self._fleet.ledger.remember_speeds(measured, self._fleet.term.fence)
        has_room = not self._run.spec.settings.low_disk and self._waits_for_room < LOOKS_FOR_ROOM
        leaves_cache = ending.manifest and has_room
        return ending._replace(cache=self._patiently(self._leave_cache)) if leaves_cache else ending

    def _spare_saved_partitions(self, why: str) -> None:
        """Someone may yet put the lost blobs back, so only a repeated command trains those again."""
        if self._fleet.ledger.keeps_its_version(self._run):
            self._recorder().write([], [], self.progress.model_copy(update={"may_start_again": True}))
            raise GraphquiltError(
                f"the run would have to start again {why}, but it has saved partitions. "
                "Repeat the command: it resumes if the blobs are back, and otherwise starts again"
            )

    def _with_cache(self, spec: RunSpec) -> RunSpec:
        run = self._run.changed(spec=spec, code_version=self._fleet.code_version)
        return self._patiently(partial(caches.offered_to, run, self._fleet.ledger, self._fleet.blobs))

    def _leave_cache(self) -> BlobRef | None:
        assert self._schedule is not None
        results = [(state.step, state.all_results()) for state in self._schedule.backlog.steps.values()]
        return caches.leave(self._fleet.blobs, self._run, results)

    def _require_version(self) -> None:
        """Return only if the run may start again under our code version."""
        needed = self._run.code_version
        ours = self._fleet.code_version
        if self._fleet.ledger.keeps_its_version(self._run):
            versions = why_it_needs(needed, ours)
            if self._may_change_version is None:
                raise GraphquiltError(versions)
        elif self._may_change_version is None or self._may_change_version():
            return
        else:
            versions = f"the run has {needed}, and the leader has {ours}"
        reason = f"waiting for a coordinator and workers with one code version: {versions}"
        progress = self._fleet.ledger.progress(self._run)
        if progress.waiting_for != reason:
            self._recorder().write([], [], progress.model_copy(update={"waiting_for": reason}))
        self._check_lost_time(reason)
        raise UnavailableError(reason)

    def _restart(self, spec: RunSpec, why: str) -> None:
        spec = self._with_cache(spec)
        self._run = self._patiently(partial(self._recorder().restart, spec, self._fleet.code_version, why))
        log.warning("restarted", extra={"reason": self._run.restarted})
        self._free_scratch()
        self._schedule = None

    def _free_scratch(self, sparing: Collection[str] = ()) -> None:
        """Make room for work that is done again. The scratch of the steps that `sparing` names stays.

        The rest is left to retention, since a catalog that has gone back may not know that it is published.
        """
        if self._schedule:
            backlog = self._schedule.backlog
            kept = (stored for name in sparing for stored in backlog.steps[name].stored.values())
            refs = set(backlog.unfreed()).difference(*(stored.values() for stored in kept))
            self._patiently(partial(self._fleet.blobs.delete, [ref for ref in refs if is_scratch(ref.space)]))

    def _retry(self, replan: Replan) -> None:
        """Do all that follows the saved partitions again. The receipts go first, or a new driver would count
        the attempt as made."""
        log.warning("steps are done again", extra={"reason": replan.reason})
        steps = load_pipeline().plan(self._run.spec)
        every_step = {step.name for step in steps}
        if replan.spec.cache == self._run.spec.cache:
            steps = list(itertools.dropwhile(lambda step: not step.saved, steps))
        self._retract(steps)
        self._run = self._patiently(partial(self._recorder().revise, replan.spec))
        self._free_scratch(sparing=every_step - {step.name for step in steps if not step.saved})

    def _retract(self, steps: Iterable[Step]) -> None:
        first, *others = (TaskId(s.name, number) for s in steps if not s.saved for number in range(s.tasks))
        self._patiently(partial(self._recorder().retract, first, others))

    def _forget_old_drafts(self) -> None:
        """Their blobs have been given up, and the steps that wrote them now write to other spaces."""
        if given_up := self._run.spaces_given_up():
            read = partial(self._fleet.ledger.receipts, self._run)
            receipts = (each for step in PUBLISHING_STEPS for each in self._patiently(partial(read, step)))
            if any(ref.space in given_up for receipt in receipts for ref in receipt.kept()):
                steps = load_pipeline().plan(self._run.spec)
                self._retract(itertools.dropwhile(lambda step: step.name not in PUBLISHING_STEPS, steps))

    def _follow_plan(self) -> End | Replan | Retraction:
        """Run one schedule, resuming from the receipts in the catalog."""
        loop = Loop()
        self._check_term()
        schedule = self._schedule = self._patiently(partial(self._resume, loop))
        self._check_term()
        bookkeeper = Bookkeeper(schedule, self._recorder(), self._fleet, loop)
        try:
            return self._see_through(schedule, bookkeeper, loop)
        except Exception as error:
            if not isinstance(error, DeposedError):  # Then the fence stops whatever is under way.
                bookkeeper.abandon()
            raise

    def _see_through(
        self, schedule: Schedule, bookkeeper: Bookkeeper, loop: Loop
    ) -> End | Replan | Retraction:
        bookkeeper.flush(self._patiently)  # This posts the permits, without which no partition can start.
        bookkeeper.start()
        loop.repeat(self._watch, WATCH_SECONDS)
        self._fleet.health.quiet = []
        loop.repeat(Lookout(self._fleet, schedule.dispatcher.machines.load).look, LOOK_SECONDS)
        loop.repeat(partial(self._free_room, schedule, loop), ROOM_SECONDS)
        if self._run.continues:
            stages: list[Stage] = ["index", "stitch"]
            loop.repeat(partial(self._free_last_cache, schedule, self._run.continues, stages), WATCH_SECONDS)
        with closing(loop), closing(schedule.dispatcher):
            while schedule.end is None:
                self._check_term()
                try:
                    schedule.advance()
                    self._check_lost_time(schedule.waiting_for)
                    loop.turn()
                except GraphquiltError as error:
                    schedule.end = End.by(error)
        bookkeeper.flush(self._patiently)
        return schedule.end

    def _free_room(self, schedule: Schedule, loop: Loop) -> None:
        """The cheapest goes first. Extra copies have gone before, since they must leave a wide margin.

        Retention may not pass again for hours, and without a cluster not until this run has ended.
        """
        blobs = self._fleet.blobs
        is_waiting = tells_of_a_full_disk(schedule.waiting_for or "")
        optional = [ref for ref in schedule.backlog.unfreed() if ref.space.endswith((SPARE, STASHED))]
        least_room = LEAST_ROOM_IN_STASHES * sum(ref.size for ref in optional)
        with suppress(UnavailableError):
            for kind in (SPARE, STASHED):
                refs = [ref for ref in optional if ref.space.endswith(kind)]
                if refs and (is_waiting or blobs.room_left() < least_room):
                    log.warning("the disks are nearly full, so blobs give way", extra={"kind": kind})
                    blobs.delete(refs)
            if is_waiting:
                free_abandoned(self._fleet.ledger, blobs)
                self._waits_for_room += 1
                if self._waits_for_room >= LOOKS_FOR_ROOM:
                    self._give_up_caches(schedule, loop)
            elif self._do_checkpoints_crowd(schedule.backlog):
                log.warning("the disks have little room, so the checkpoints give way")
                loop.post(partial(_keep_only_what_is_needed, schedule))

    def _do_checkpoints_crowd(self, backlog: Backlog) -> bool:
        blobs = self._fleet.blobs
        if blobs.is_in_home(CHECKPOINT) or not (backlog.is_low_on_disk and backlog.always_keeps_checkpoints):
            return False
        return blobs.free_bytes() < ROOM_IN_CACHES * backlog.checkpointed_bytes()

    def _give_up_caches(self, schedule: Schedule, loop: Loop) -> None:
        if schedule.backlog.always_keeps_checkpoints or not schedule.backlog.is_low_on_disk:
            log.warning("the disks are full, so the caches are given up")
            loop.post(partial(_keep_only_what_is_needed, schedule))
        if self._run.continues:
            free_cache(self._fleet.ledger, self._fleet.blobs, self._run.continues, self._fleet.term.fence)

    def _free_last_cache(self, schedule: Schedule, run_id: str, readers: list[Stage]) -> None:
        """The index reads it, and the stitch its spares. If there is room the rest stays: we may yet fail."""
        ledger, blobs = self._fleet.ledger, self._fleet.blobs
        steps = schedule.backlog.steps.values()
        if not readers or any(each.due for each in steps if each.step.stage == readers[0]):
            return
        with suppress(BlobLostError, UnavailableError):
            last = ledger.stored(run_id)
            cached = sharing.cached(blobs, last.record) if last else []
            spares = {ref for ref in cached if ref.space.endswith(SPARE)}
            size = sum(ref.size for ref in set(cached) - spares if ref.space.endswith(FOR_NEXT_RUN))
            if readers[0] == "stitch":
                blobs.delete(list(spares))
            elif size and (self._run.spec.settings.low_disk or blobs.free_bytes() < ROOM_IN_CACHES * size):
                free_cache(ledger, blobs, run_id, self._fleet.term.fence)
            del readers[0]

    def _resume(self, loop: Loop) -> Schedule:
        run = self._run
        if census := promotion.census(self._fleet.ledger, run):
            check_fit(self._fleet.ledger, run, census)
        receipts = self._fleet.ledger.receipts(run)
        ends = [receipt.cost.ended for receipt in receipts]
        latest = max(self._fleet.ledger.latest_in_history(run), run.snapshot_cost.ended, *ends)
        schedule = Schedule(run, load_pipeline().plan(run.spec), self._fleet, loop)
        blobs = self._fleet.blobs
        schedule.backlog.always_keeps_checkpoints = (
            blobs.is_in_home(CHECKPOINT) if isinstance(blobs, SplitBlobs) else bool(blobs.nodes)
        )
        schedule.timeline_offset = latest - loop.now()
        progress = self._fleet.ledger.progress(run)
        schedule.resume(receipts, progress.disputed, progress.steps)
        schedule.dispatcher.history.append(HistoryEntry(loop.now(), "coordinator", self._fleet.term.name))
        return schedule

    def _recorder(self) -> Recorder:
        fleet = self._fleet
        return Recorder(
            fleet.ledger, self._run, fleet.term.fence, beat=fleet.heartbeat.beat, blobs=fleet.blobs
        )

    def _check_term(self) -> None:
        self._fleet.heartbeat.turn()
        self._fleet.check_term()

    def _check_lost_time(self, obstacle: str | None) -> None:
        """Leaders that relieve each other share one limit, or a run in an outage would never end."""
        if obstacle and self._fleet.heartbeat.has_lost(GIVE_UP_SECONDS):
            minutes = f"{GIVE_UP_SECONDS / 60:.0f} minutes"
            raise GraphquiltError(f"gave up after {minutes} {obstacle}. Repeat the command to resume")

    def _watch(self) -> None:
        """Raise `EndedError` if the run has been cancelled, or its deadline has passed."""
        self._deadlines.keep_time()
        self._recorder().running_on_our_snapshot()

    def _patiently(self, job: Callable[[], T]) -> T:
        """Repeat a job until the machines that it needs answer, unless the run or the term ends first."""

        def meanwhile(_: UnavailableError) -> None:
            self._check_term()
            with suppress(UnavailableError):
                self._watch()

        result = patiently(job, GIVE_UP_SECONDS, meanwhile=meanwhile)
        self._fleet.heartbeat.beat()  # In a large run each takes seconds, and several come in a row.
        return result
