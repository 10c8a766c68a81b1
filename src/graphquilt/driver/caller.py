"""Drives a run from the calling process: on this machine alone, or on someone else's Dask or Ray cluster."""

import math
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import cache, partial
from typing import Final, TypeVar

from graphquilt import children
from graphquilt.cores import usable_cores
from graphquilt.driver import election
from graphquilt.driver.driver import WATCH_SECONDS, Driver
from graphquilt.driver.election import DeposedError, Term
from graphquilt.driver.exports import export_while_due
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.guest import Scheduler, join, look_after, serving
from graphquilt.driver.health import Health
from graphquilt.driver.loop import Jobs
from graphquilt.driver.permits import Permits
from graphquilt.driver.recorder import deadline_reason
from graphquilt.driver.turns import GivingWay, Turns
from graphquilt.engines.local import LocalEngine
from graphquilt.engines.task_processes import TaskProcesses, Workplace
from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.runs import keepers, retention
from graphquilt.runs.exporting.exporter import end_due, in_this_process
from graphquilt.runs.exporting.records import Exports
from graphquilt.runs.ledger import LEADER, Ledger, Stored, clock_key, keepers_key, run_key
from graphquilt.runs.patience import GIVE_UP_SECONDS, patiently
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import Blobs

T = TypeVar("T")

LEASE_SECONDS: Final = 15
READS_PER_LEASE: Final = 24
"""In a slow home a lease lasts as long as this many reads. A renewal takes up to six."""
LONGEST_LEASE_SECONDS: Final = 600
POLL_SECONDS: Final = 0.25
ROWS_PER_WORKER: Final = 50_000
"""With fewer rows than this for each, starting another task process costs more time than it saves."""


class Caller:
    """The process that submitted a run, and that drives it unless the home is a cluster of our own."""

    def __init__(
        self,
        home: Home,
        ledger: Ledger,
        blobs: Blobs,
        say: Callable[[str], None],
        *,
        run_id: str,
        scheduler: "Scheduler | None" = None,
        workers: int | None = None,
    ) -> None:
        """With no `scheduler`, the task processes start loading at once, while a snapshot is taken."""
        self._home = home
        self._ledger = ledger
        self._blobs = blobs
        self._say = say
        self._say_once = cache(say)
        self._scheduler = scheduler
        self._workers = workers or 0
        workplace = Workplace(
            name="local", home=home.location, generation=home.generation, scratch=home.config.scratch
        )
        self._processes = None if scheduler else TaskProcesses(workplace)
        self._run_id = run_id
        self.turns = Turns(ledger, run_id)
        self._turn = ExitStack()
        """Undoes all that belongs to this process's term."""
        self._fleet: Fleet | None = None
        self._has_joined = False
        self._giving_way = GivingWay(ledger.catalog)
        self._is_submitted = False
        self._has_led = False
        self._clock = (0, 0.0)
        """A revision of our run's record, and when the run's time would have begun had it never stopped."""
        self._deadline = math.inf
        self._is_overdue = False
        """Whether our run has failed for its deadline. All that is left to do is then the next command's."""
        self._stalled = (-1, 0.0)
        """How many tasks were done when we last lost our turn, and when we first lost it at that count."""

    def start_workers(self, run_id: str) -> None:
        """Have a scheduler's workers load graphquilt while we do, unless another process is using them."""
        term = None
        with suppress(UnavailableError):
            if self._scheduler and not self._ledger.stored(run_id) and not self._ledger.queue():
                term = self._campaign()
        if term:
            self._fleet = self._begin_turn(term)

    def carry_out(self, run: RunRecord) -> None:
        """Return once the run and its export have ended, whether this process drove it or another did.

        Processes that share a home go in the order of their runs, fenced by the election that a cluster uses.
        """
        self._is_submitted = True
        if self._fleet and not self._fleet.term.alive:
            self._end_turn()
        rows = run.spec.snapshot.edge_rows + run.spec.snapshot.node_rows
        self._workers = self._workers or min(usable_cores(), max(2, rows // ROWS_PER_WORKER))
        with closing(Jobs()) as jobs:
            jobs.repeat(self._watch_deadline, WATCH_SECONDS)
            self._take_turns(run)
        self._end_turn()
        if not self._is_overdue:
            with suppress(UnavailableError, DeposedError):  # Otherwise the next run does it.
                self._clear_up_after_a_killed_driver(run.id)

    def with_fleet(self, job: Callable[[Fleet], T]) -> T:
        """Do a job that is no run, in a turn of its own. If that is lost, the job starts again."""
        self._is_submitted = True
        while True:
            if not (term := patiently(self._campaign, GIVE_UP_SECONDS)):
                with suppress(UnavailableError):
                    self._giving_way.ask()
                self._say_once("waiting for another command on this home")
                time.sleep(POLL_SECONDS)
                continue
            with suppress(DeposedError), self._turn:
                fleet = self._begin_turn(term)
                self._has_led = True
                self._gather(fleet)
                return job(fleet)
            self._say("this process was paused or cut off, and lost its turn; it will wait for another")

    def _take_turns(self, run: RunRecord) -> None:
        patiently(self.turns.announce, GIVE_UP_SECONDS)
        while not self._is_overdue and patiently(partial(self._has_work, run), GIVE_UP_SECONDS):
            due = patiently(partial(self._next_run, run), GIVE_UP_SECONDS)
            if self._is_overdue:
                return
            if not due:
                self._end_turn()
            elif not self._fleet and (term := patiently(self._campaign, GIVE_UP_SECONDS)):
                self._fleet = self._begin_turn(term)
                continue  # An older run may have been resumed meanwhile.
            elif not self._fleet:
                with suppress(UnavailableError):
                    self._giving_way.ask()
            if not (due and self._fleet):
                self._say_once("waiting for another `graphquilt run` on this home")
                time.sleep(POLL_SECONDS)
                continue
            if due.id != run.id:
                if not patiently(partial(self.turns.stand_in, due, self._fleet.term.fence), GIVE_UP_SECONDS):
                    self._end_turn()
                    continue
                self._say_once(
                    f"run {due.id} goes first, and its command is silent, so this one drives it. "
                    f"If it is not wanted: graphquilt cancel {due.id} --home {self._home.location}"
                )
            try:
                with self._turn:
                    self._lead(due, self._fleet)
            except DeposedError:
                if self._is_overdue:
                    return
                if due.id == run.id or patiently(self._is_running, GIVE_UP_SECONDS):
                    self._say(
                        "this process was paused or cut off, and lost its turn; it will wait for another"
                    )
                    self._give_up_if_stalled(due)
            self._fleet = None

    def _clear_up_after_a_killed_driver(self, run_id: str) -> None:
        """It may have died just after it had ended the run. A snapshot is the last thing to be swept."""
        run = self._ledger.run(run_id)
        if self._has_led or run.is_resumable or self._ledger.queue():
            return
        if run.snapshot_spaces() & self._blobs.spaces() and (term := self._campaign()):
            with self._turn:
                self._lead(run, self._begin_turn(term))

    def close(self) -> None:
        self._end_turn()
        if self._processes:
            self._processes.close()

    def _end_turn(self) -> None:
        self._turn.close()
        self._fleet = None

    def _next_run(self, run: RunRecord) -> RunRecord | None:
        """If our run has ended, only exports are left, which need no order."""
        stored = self._ledger.find(run.id)
        if stored.record.state != "running":
            return run
        self._keep_time(stored)
        return None if self._is_overdue else self.turns.next_run(run)

    def _keep_time(self, stored: Stored) -> None:
        """A driver counts the time towards each deadline. We count our own, for while there is none."""
        run = stored.record
        if not run.terms.deadline:
            return
        recorded = self._ledger.seconds_used(run)
        if self._clock[0] != stored.revision:
            self._clock = (stored.revision, time.monotonic() - recorded)
        self._deadline = run.terms.deadline
        used = max(recorded, time.monotonic() - self._clock[1])
        if used >= self._deadline:
            self._fail(stored)
        elif self._fleet and used > recorded:
            expect = {LEADER: self._fleet.term.fence, run_key(run.id): stored.revision}
            self._ledger.catalog.commit(expect=expect, put={clock_key(run): b"%f" % used})

    def _watch_deadline(self) -> None:
        """In a slow home, minutes may pass between two looks at the time by the thread that does the work."""
        revision, began = self._clock
        if self._is_overdue or time.monotonic() - began < self._deadline:
            return
        stored = self._ledger.find(self._run_id)
        if (stored.revision, stored.record.terms.deadline) == (revision, self._deadline):
            self._fail(stored)
            return
        run = stored.record
        if run.state == "running" and run.terms.deadline:  # It may have been given more time.
            self._clock = (stored.revision, time.monotonic() - self._ledger.seconds_used(run))
            self._deadline = run.terms.deadline
            return
        self._deadline = math.inf
        self._note_if_overdue(run)

    def _fail(self, stored: Stored) -> None:
        """Another command may lead and yet count no time, as it does while it exports."""
        fleet = self._fleet
        expect = {LEADER: fleet.term.fence} if fleet else {}
        reason = deadline_reason(stored.record.terms.deadline or 0)
        if self._ledger.stop(stored, "failed", reason, expect=expect):
            self._note_if_overdue(stored.record.changed(state="failed", reason=reason))

    def _note_if_overdue(self, run: RunRecord) -> None:
        if run.state == "failed" and run.reason == deadline_reason(run.terms.deadline or 0):
            self._is_overdue = True
            if fleet := self._fleet:
                fleet.is_leaving = True

    def _give_up_if_stalled(self, run: RunRecord) -> None:
        done = len(patiently(partial(self._ledger.receipts, run), GIVE_UP_SECONDS))
        if done != self._stalled[0]:
            self._stalled = (done, time.monotonic())
        elif time.monotonic() - self._stalled[1] >= GIVE_UP_SECONDS:
            raise UnavailableError(
                f"gave up after an hour in which this process kept losing its turn, and run {run.id} "
                f"finished no task: {self._home.location} may be too slow. Repeat the command to resume"
            )

    def _is_running(self) -> bool:
        return self._ledger.run(self._run_id).state == "running"

    def _has_work(self, run: RunRecord) -> bool:
        return self._ledger.run(run.id).state == "running" or bool(Exports(self._ledger).due())

    def _campaign(self) -> Term | None:
        if self._giving_way.stands_back:
            return None
        catalog = self._ledger.catalog
        name = children.own_name()
        seconds = self._lease_seconds()
        if seconds > LEASE_SECONDS:  # One slow answer is not a slow home.
            seconds = min(seconds, self._lease_seconds())
        return election.campaign(
            catalog, name, "", seconds=seconds, is_dead=lambda leader: children.has_ended(leader.name)
        )

    def _lease_seconds(self) -> int:
        began = time.monotonic()
        election.leader(self._ledger.catalog)
        wanted = math.ceil(READS_PER_LEASE * (time.monotonic() - began))
        return min(max(LEASE_SECONDS, wanted), LONGEST_LEASE_SECONDS)

    def _begin_turn(self, term: Term) -> Fleet:
        self._turn.callback(term.lease.release)
        if not self._processes:
            return self._join(term)
        self._turn.callback(self._clear_this_machine, term)  # By then our tasks have been stopped.
        if here := keepers.here(self._blobs):
            patiently(partial(keepers.add, self._ledger, keepers.turn_key(term.fence), here))
        engine = self._turn.enter_context(closing(LocalEngine(self._processes, self._workers)))
        return Fleet(engine, self._ledger, self._blobs, Permits(self._home), term, Health())

    def _clear_this_machine(self, term: Term) -> None:
        with suppress(GraphquiltError):
            if not self._is_overdue:
                keepers.clear_here(self._ledger, self._blobs, ending=term.fence)

    def _join(self, term: Term) -> Fleet:
        fleet = join(
            self._scheduler,
            self._home,
            self._ledger,
            self._blobs,
            term,
            self._turn,
            is_rejoining=self._has_joined,
        )
        self._has_joined = True
        look = partial(self._giving_way.look, fleet, partial(self._is_idle, fleet))
        self._turn.enter_context(closing(Jobs())).repeat(look, 4 * WATCH_SECONDS)
        return fleet

    def _is_idle(self, fleet: Fleet) -> bool:
        """Whether we lack our input, or lead a run or a job without workers."""
        has_workers = any(each.code_version or each.is_starting for each in fleet.engine.machines().values())
        return not self._is_submitted or (self._has_led and not has_workers)

    def _gather(self, fleet: Fleet) -> None:
        if self._scheduler:
            look_after(fleet, self._turn.enter_context(closing(Jobs())), self._say_once)

    def _lead(self, run: RunRecord, fleet: Fleet) -> None:
        ledger = self._ledger
        fence = fleet.term.fence
        self._has_led = True
        self._gather(fleet)
        stored = patiently(partial(ledger.find, run.id))
        if stored.record.state == "running":
            if run.id == self._run_id:
                patiently(partial(self._keep_time, stored))
            fleet.check_term()
            patiently(partial(retention.make_room, ledger, fleet.blobs))
            # Commands that fail for their deadline free nothing, and every night's may.
            if sum(each.state == "failed" for each in patiently(ledger.runs)) > self._home.config.keep_runs:
                self._clean_up(fleet)
            self._drive(stored.record, fleet)
            self._note_if_overdue(patiently(partial(ledger.run, self._run_id)))
        if self._is_overdue:
            return
        patiently(self.turns.fail_abandoned)
        patiently(self.turns.forget_the_gone)
        patiently(partial(Exports(ledger).give_way, own_run_id=self._run_id, fence=fence))
        if patiently(Exports(ledger).due):
            perform_all = (
                partial(export_while_due, fleet) if self._scheduler else in_this_process(fleet.blobs)
            )
            patiently(partial(end_due, ledger, fleet.blobs, perform_all, fence))
        self._clean_up(fleet)

    def _clean_up(self, fleet: Fleet) -> None:
        try:
            retention.clean_up(
                self._ledger,
                fleet.blobs,
                fleet.term.fence,
                keep_runs=self._home.config.keep_runs,
                keep_hours=self._home.keep_hours,
                hold_hours=self._home.config.hold_hours,
                thorough=False,
            )
        except UnavailableError as error:
            self._say(f"the next run will finish the cleaning up: {error}")
        try:
            fleet.blobs.require_swept()
        except AccessDeniedError as error:  # The run is sound, so its command must not fail.
            self._say_once(f"warning: {error}")

    def _drive(self, run: RunRecord, fleet: Fleet) -> None:
        def stop_if_ours_has_ended() -> None:
            if not self._is_running():
                fleet.is_leaving = True

        noted: set[str] = set()

        def note_keepers() -> None:
            if names := (serving(fleet.engine) if self._scheduler else keepers.here(self._blobs)) - noted:
                keepers.add(self._ledger, keepers_key(run), names)
                noted.update(names)

        patiently(note_keepers)
        with closing(Jobs()) as jobs:
            jobs.repeat(note_keepers, POLL_SECONDS)
            if run.id != self._run_id:  # Ours may be cancelled meanwhile, or pass its deadline.
                jobs.repeat(stop_if_ours_has_ended, WATCH_SECONDS)
            Driver(run, fleet).drive(as_stand_in=run.id != self._run_id)


def check_scheduler(home: Home, scheduler: "Scheduler | None") -> None:
    if scheduler == "":  # An unset shell variable must not bring a fleet's work onto this machine.
        raise UsageError("the scheduler's address is empty")
    if scheduler and home.cluster:
        raise UsageError(f"{home.location} is a cluster with a scheduler of its own, so it takes no other")
