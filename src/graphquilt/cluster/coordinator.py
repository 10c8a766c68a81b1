"""The coordinator role: stand for election and, once elected, drive the queued runs and maintain storage."""

import gc
import logging
import random
import time
from collections import Counter as Tally
from collections.abc import Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from typing import TYPE_CHECKING, Final, NoReturn

from prometheus_client import REGISTRY, Counter, Gauge

from graphquilt.cluster import dask_setup, processes, reports
from graphquilt.cluster.failover import HEARTBEAT_SECONDS, Announcer, Failovers, Standby
from graphquilt.cluster.handicaps import (
    LOSS_METRIC,
    METER_SECONDS,
    Handicaps,
    LossMeter,
    lossy_machines,
)
from graphquilt.cluster.reports import RoleState
from graphquilt.cluster.scheduler import Scheduler
from graphquilt.driver import election
from graphquilt.driver.chores import REPAIR_SECONDS, Repairer
from graphquilt.driver.drains import Drains
from graphquilt.driver.driver import Driver
from graphquilt.driver.election import DeposedError, Term
from graphquilt.driver.exports import export_while_due
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health
from graphquilt.driver.loop import Jobs
from graphquilt.driver.ordered_key import OrderedKey
from graphquilt.driver.permits import Permits
from graphquilt.engines import count_reached, has_reached_any
from graphquilt.engines.task_processes import TaskProcesses
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node, Port
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.runs import retention
from graphquilt.runs.copies import Inventory, short_of_copies
from graphquilt.runs.exporting.exporter import end_due
from graphquilt.runs.ledger import COUNTED, FAILING, LEADER, REASONS, SCRUB, SHORT, Ledger
from graphquilt.runs.metrics import RunMetrics
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import BlobRef, Blobs, is_scratch
from graphquilt.storage.catalog import disk_list, value_of
from graphquilt.storage.transport.surplus import WARRANT_SECONDS

if TYPE_CHECKING:
    from graphquilt.engines.dask import DaskEngine
    from graphquilt.published.export.tasks import ExportTask, Written

log = logging.getLogger(__name__)

LEASE_SECONDS: Final = 5
POLL_SECONDS: Final = 0.1
PING_SECONDS: Final = 5.0
COUNT_WORKERS_SECONDS: Final = 10.0
STORES_ASKED: Final = 8
SCRUB_SECONDS: Final = 30.0
SCRUB_OVERDUE_SECONDS: Final = 4 * 3600.0
SCRUB_BYTES_PER_SECOND: Final = 4e6
"""Scrubs are so far apart that each store reads about this much, on average."""
CLEAN_UP_SECONDS: Final = 60.0
MEASURE_SECONDS: Final = 0.5
RUN_METRICS_SECONDS: Final = 5.0
SET_ASIDE_SECONDS: Final = 60.0
"""If a run can be neither driven nor marked as failed, later runs go first for this long."""
VERSION_SECONDS: Final = 2.0
STAND_ASIDE_SECONDS: Final = 15.0
"""A leader that has stepped down for a standby stays out of elections for this long."""
GIVE_WAY_SECONDS: Final = 1.0
BLOCKED_SECONDS: Final = 600.0

LEADING = Gauge("graphquilt_leading", "1 while this coordinator is the leader.")
WORKERS = Gauge("graphquilt_workers", "Workers that have joined the leader.")
WORKERS_FAILING = Gauge("graphquilt_workers_failing", "Workers that were rested, and have not recovered.")
TASKS = Gauge("graphquilt_run_tasks", "Tasks of the run being driven.")
TASKS_DONE = Gauge("graphquilt_run_tasks_done", "Those that have a receipt.")
WAITING = Gauge("graphquilt_run_waiting", "1 while the run waits for machines.")
RUNS_ENDED = Counter("graphquilt_runs_ended", "Runs that this coordinator ended.", ["state"])
BLOBS_LOST = Gauge("graphquilt_blobs_lost", "Blobs of which the last repair found no copy.")
BLOBS_SHORT = Gauge("graphquilt_blobs_short", "Precious blobs that the last repair left short of a copy.")
UNREACHABLE = Gauge("graphquilt_store_unreachable_seconds", "How long it has been out of reach.", ["store"])


def serve(home: Home, node: Node, state: RoleState) -> NoReturn:
    scheduler = Scheduler(home, node)
    scheduler.start()
    dask_setup.configure()
    from graphquilt.engines.dask import DaskEngine

    state.code_version = str(load_pipeline().CODE_VERSION)
    # Each object is searched for cycles once. A pass over all those of a run would take seconds.
    gc.freeze()
    gc.set_threshold(5_000, 2**30, 2**30)
    ledger = Ledger(home.catalog())
    blobs = home.blobs()
    Jobs().repeat(partial(home.tell_of_new_stores, blobs), PING_SECONDS)
    Jobs().repeat(partial(_ping_stores, blobs, state), PING_SECONDS)
    address = node.url(Port.SCHEDULER, "tls")
    tls = dask_setup.mutual_tls(home.credentials)
    has_standby = len(home.require_cluster().having("coordinator")) > 1
    handicaps = Handicaps(len(home.require_cluster().having("worker")), partial(_count_workers_up, home))
    Jobs().repeat(handicaps.count_workers, COUNT_WORKERS_SECONDS)
    handicaps.own_loss.start()
    while True:
        term, failovers = _win_election(ledger, node.name, address, scheduler, state, handicaps)
        home.tell_of_new_stores(blobs)  # The last leader may have used them a moment ago.
        engine = DaskEngine(
            address,
            TaskProcesses.on_node,
            name=dask_setup.ENGINE_NAME,
            term=term,
            security=tls,
            may_adapt=False,
        )
        health = Health(machines=len(home.require_cluster().having("worker")))
        for name in failovers.names[-1:]:  # If that machine is a worker too, its tasks will probably stall.
            health.strike(name, None, "it was relieved as the leader", time.monotonic())
        heartbeat = failovers.heartbeat_for(node.name, has_standby=has_standby)
        fleet = Fleet(engine, ledger, blobs, Permits(home), term, health, heartbeat)
        leader = Leader(home, fleet)
        with closing(Jobs()) as jobs:
            jobs.repeat(partial(_rest_lossy_machines, home, engine, health), METER_SECONDS)
            _take_term(leader, fleet, failovers, scheduler, state, handicaps.own_loss)
        gc.collect()
        time.sleep(STAND_ASIDE_SECONDS if leader.stood_aside else 0)


def _take_term(
    leader: "Leader",
    fleet: Fleet,
    failovers: Failovers,
    scheduler: Scheduler,
    state: RoleState,
    own_loss: LossMeter,
) -> None:
    """Lead until the term ends."""
    announcer = Announcer(fleet.ledger, fleet.term, fleet.heartbeat, failovers)

    def announce() -> None:
        unreachable = len(state.seconds_unreachable()) if leader.is_idle else 0
        fleet.heartbeat.is_cut_off = state.is_cut_off
        workers = count_reached(fleet.engine.machines())
        loss = None if fleet.heartbeat.has_long_task and not leader.is_idle else own_loss.share
        announcer.announce(
            has_scheduler=scheduler.answers, unreachable=unreachable, workers=workers, loss=loss
        )

    def end_if_blocked() -> None:
        """A standby has long since taken over, if there is one. A new process can at least stand by."""
        if time.monotonic() - fleet.heartbeat.turned_at > BLOCKED_SECONDS:
            processes.end("the driver's thread is blocked")

    with closing(Jobs()) as jobs:
        jobs.repeat(announce, HEARTBEAT_SECONDS)
        jobs.repeat(end_if_blocked, HEARTBEAT_SECONDS)
        log.info("elected", extra={"fence": fleet.term.fence})
        with LEADING.track_inprogress(), suppress(DeposedError):
            leader.lead()
        fleet.term.lease.release()
        log.warning("stepping down")
        fleet.engine.close()


def _ping_stores(blobs: Blobs, state: RoleState) -> None:
    """`cluster status` warns of a coordinator that cannot reach stores which are up."""
    unreachable = blobs.unreachable(PING_SECONDS)
    state.note_unreachable(unreachable)
    reached = len(blobs.nodes) - len(unreachable)
    state.is_cut_off = bool(unreachable) and reached < max(blobs.copies, len(unreachable))
    UNREACHABLE.clear()
    for store, seconds in state.seconds_unreachable().items():
        UNREACHABLE.labels(store).set(seconds)


def _rest_lossy_machines(home: Home, engine: "DaskEngine", health: Health) -> None:
    """A store that is no worker has no heartbeats, so a few of those are asked each time."""
    stores = [node for node in home.require_cluster().having("store") if "worker" not in node.roles]
    answers = reports.ask(home, random.sample(stores, min(len(stores), STORES_ASKED)))
    shares = {name: report.loss for name, report in answers.items()} | engine.metric(LOSS_METRIC)
    health.note_lossy(lossy_machines(shares), time.monotonic())


def _count_workers_up(home: Home) -> int:
    """The workers that answer us, and that need nothing but a leader."""
    answers = reports.ask(home, home.require_cluster().having("worker")).values()
    return sum(report.waiting.get("worker") in (None, reports.NO_LEADER) for report in answers)


def _win_election(
    ledger: Ledger,
    name: str,
    address: str,
    scheduler: Scheduler,
    state: RoleState,
    handicaps: Handicaps | None = None,
) -> tuple[Term, Failovers]:
    catalog = ledger.catalog
    standby = Standby(catalog, name, handicaps=handicaps)

    def must_go(leader: election.Leader) -> bool:
        # The supervisor runs one coordinator, so a leader with our name is an earlier process, now dead.
        # The standbys go first, or one that dies again and again would keep the lead.
        if leader.name == name:
            catalog.commit(expect={LEADER: leader.fence}, delete=[LEADER])
            time.sleep(GIVE_WAY_SECONDS)
            return False
        unreachable = len(state.seconds_unreachable())
        return scheduler.answers and standby.relieves(
            leader, unreachable=unreachable, is_cut_off=state.is_cut_off
        )

    while True:
        term = None
        try:
            term = election.campaign(catalog, name, address, seconds=LEASE_SECONDS, is_dead=must_go)
            state.waiting_for = None
            if term:
                return term, Failovers.read(catalog)
        except UnavailableError:
            state.waiting_for = "the election"
            if term:
                term.lease.release()
        time.sleep(2 * POLL_SECONDS)


class Leader:
    """Everything that a coordinator does during one term."""

    def __init__(self, home: Home, fleet: Fleet) -> None:
        self.stood_aside = False
        self._home = home
        self._fleet = fleet
        self._ledger = fleet.ledger
        self._fenced = {LEADER: fleet.term.fence}
        self._driver: Driver | None = None
        self._repairer = Repairer(
            fleet, lasting=Inventory(fleet.ledger, fleet.blobs).refs, passing=self._stored
        )
        self._jobs = Jobs()
        self._is_exporting = False
        self._set_aside: dict[str, float] = {}
        """When each run that was set aside may be tried again, by its space."""
        self._failing: dict[str, str] | None = None
        self._failing_key = OrderedKey(FAILING)
        self._copies: dict[str, bytes] | None = None
        """What the catalog was last told about the copies of blobs."""
        self._uses_former_stores = False
        self._short_key = OrderedKey(SHORT)
        self._versions_seen: list[str | None] = [None] * 3
        """The code version that most workers had, at each of the last few looks."""
        self._elected_at = time.monotonic()
        self._scrub_counted_until = time.monotonic()
        self._quiet_at = 0.0
        """After a run, the disks are left to its readers, such as `verify`, for as long as the run took."""
        self._runs_ended = 0
        self._cleaned_up_after: int | None = None
        """How many runs had ended when the last clean-up that succeeded began."""

    @property
    def is_idle(self) -> bool:
        return self._driver is None

    def lead(self) -> None:
        """Raises `DeposedError` when the term ends."""
        run_metrics = RunMetrics(self._ledger)
        REGISTRY.register(run_metrics)
        with closing(self._jobs) as jobs, ExitStack() as stack:
            stack.callback(REGISTRY.unregister, run_metrics)
            Drains(self._fleet, self._stored).start(jobs)
            jobs.repeat(self._export, 2 * POLL_SECONDS)
            jobs.repeat(self._repairer.repair, REPAIR_SECONDS, share=0.5)
            jobs.repeat(self._note_store_starts, REPAIR_SECONDS, share=0.1)
            jobs.repeat(self._replace_stores_taken_out, REPAIR_SECONDS, share=0.2)
            jobs.repeat(self._reconcile_disks, PING_SECONDS, share=0.1)
            jobs.repeat(self._scrub, SCRUB_SECONDS)
            jobs.repeat(self._confirm_graphs, SCRUB_SECONDS, share=0.02)
            jobs.repeat(self._clean_up, CLEAN_UP_SECONDS, share=0.02)
            jobs.repeat(self._follow_the_workers, VERSION_SECONDS)
            jobs.repeat(self._measure, MEASURE_SECONDS)
            jobs.repeat(run_metrics.refresh, RUN_METRICS_SECONDS, share=0.1)
            while True:
                self._drive(self._next_run())

    def _next_run(self) -> RunRecord:
        while True:
            self._fleet.check_term()
            self._fleet.heartbeat.turn()
            with suppress(UnavailableError):
                queue = self._ledger.queue()
                for run in queue:
                    if self._set_aside.get(run.space, 0) <= time.monotonic():
                        return run
                if not queue and (not self._is_exporting or has_reached_any(self._fleet.engine.machines())):
                    self._fleet.heartbeat.advance()
            time.sleep(POLL_SECONDS)

    def _drive(self, run: RunRecord) -> None:
        began = time.monotonic()
        self._driver = Driver(run, self._fleet, may_change_version=self._workers_have_our_version)
        try:
            RUNS_ENDED.labels(self._driver.drive()).inc()
            self._fleet.heartbeat.advance()
        except DeposedError:
            raise
        except Exception:
            log.exception("setting a run aside", extra={"run": run.id})
            self._set_aside[run.space] = time.monotonic() + SET_ASIDE_SECONDS
        ended = time.monotonic()
        self._quiet_at = ended + (ended - began)
        self._driver = None
        self._runs_ended += 1
        self._jobs.hasten(self._clean_up)
        gc.collect()

    def _stored(self) -> list[BlobRef]:
        driver = self._driver
        return driver.stored() if driver else []

    def _export(self) -> None:
        def perform_all(tasks: "Sequence[ExportTask]") -> "list[Written]":
            self._is_exporting = True
            try:
                return export_while_due(self._fleet, tasks)
            finally:
                self._is_exporting = False

        end_due(self._ledger, self._fleet.blobs, perform_all, self._fleet.term.fence)

    def _note_store_starts(self) -> None:
        self._uses_former_stores = bool(self._home.stores_taken_out(self._fleet.blobs))
        stores = self._home.stores_used_by(self._fleet.blobs)
        starts = reports.store_starts(reports.ask(self._home, stores), stores, self._fleet.blobs.copies)
        if starts.items() - self._repairer.store_starts.items():
            self._fleet.blobs.reconnect()  # The copies must be counted on the machine that has just answered.
            self._fleet.note_stores()
        self._repairer.store_starts = self._repairer.store_starts | starts

    def _replace_stores_taken_out(self) -> None:
        """We use them until we are restarted, but readers do not. So make the copies that a reader lacks."""
        if self._home.stores_taken_out(self._fleet.blobs):
            precious = [ref for ref in self._repairer.wanted() if not is_scratch(ref.space)]
            with closing(Home(self._home.location).blobs()) as blobs:
                blobs.repair(precious, deep=False)

    def _reconcile_disks(self) -> None:
        blobs = self._fleet.blobs

        def has_all_copies() -> bool:
            precious = [ref for ref in self._repairer.wanted() if not is_scratch(ref.space)]
            return not short_of_copies(blobs, precious)

        disk_list.reconcile(self._ledger.catalog, blobs.disks, has_all_copies)

    def _confirm_graphs(self) -> None:
        StoredGraphs(self._ledger.catalog, self._fleet.blobs).confirm()

    def _follow_the_workers(self) -> None:
        """While machines are upgraded in turn, step down for a standby that has the version that is needed.

        That is the version of the next run if it has a saved partition, and otherwise that of most workers.
        """
        ours = self._fleet.code_version
        machines = self._fleet.engine.machines().values()
        versions = Tally(machine.code_version for machine in machines if machine.code_version)
        commonest = max(versions, key=lambda version: (versions[version], version == ours), default=None)
        self._versions_seen = [*self._versions_seen[1:], commonest]
        needed = commonest if commonest and set(self._versions_seen) == {commonest} else ours
        for run in self._ledger.queue()[:1]:
            if run.code_version != needed and self._ledger.keeps_its_version(run):
                needed = run.code_version
        if needed == ours:
            return
        coordinators = self._home.require_cluster().having("coordinator")
        answers = reports.ask(self._home, coordinators).values()
        if any(each.code_version == needed and "coordinator" not in each.waiting for each in answers):
            log.warning("standing aside for a standby", extra={"code_version": needed})
            self.stood_aside = True
            self._fleet.term.lease.release()

    def _workers_have_our_version(self) -> bool:
        return set(self._versions_seen) == {self._fleet.code_version}

    def _measure(self) -> None:
        driver = self._driver
        steps = driver.progress.steps if driver else ()
        failing = self._fleet.health.failing()
        WORKERS.set(sum(bool(machine.code_version) for machine in self._fleet.engine.machines().values()))
        WORKERS_FAILING.set(len(failing))
        TASKS.set(sum(step.tasks for step in steps))
        TASKS_DONE.set(sum(step.done for step in steps))
        WAITING.set(bool(driver and driver.progress.waiting_for))
        BLOBS_LOST.set(self._repairer.lost)
        counted = self._repairer.counted  # It is read first, so that `short` is no older.
        BLOBS_SHORT.set(short := self._repairer.short)
        if failing != self._failing:  # This is for `cluster status`. It ends with our lease, as strikes do.
            put = {FAILING: REASONS.dump_json(failing)}
            term = self._fleet.term
            self._failing_key.commit(self._ledger, term.fence, put, lease=term.lease.id)
            self._failing = failing
        marks = [*counted.values(), *[reports.FORMER_STORES] * self._uses_former_stores]
        copies = {SHORT: b"%d" % short, COUNTED: " ".join(marks).encode()}
        if copies != self._copies:
            term = self._fleet.term
            self._short_key.commit(self._ledger, term.fence, copies, lease=term.lease.id)
            self._copies = copies

    def _scrub(self) -> None:
        """Read every copy, repair the corrupt ones, and remove those that are too many.

        This waits for a gap between runs, which need the disks, unless it has already waited for hours.
        It is paced by the bytes that it reads, since its own time may have gone on waiting for a store.
        """
        counted = float(value_of(self._ledger.catalog, SCRUB, b"0"))
        unscrubbed = counted + time.monotonic() - self._scrub_counted_until
        self._note_unscrubbed(unscrubbed)
        if unscrubbed < SCRUB_OVERDUE_SECONDS and self._is_busy():
            return
        blobs = self._fleet.blobs
        wanted = self._repairer.wanted()
        size = sum(ref.size for ref in wanted)
        seconds_to_rest = size and size * blobs.copies / max(len(blobs.nodes), 1) / SCRUB_BYTES_PER_SECOND
        if unscrubbed < min(seconds_to_rest, SCRUB_OVERDUE_SECONDS):
            return
        lost = set(blobs.repair(wanted, deep=True))
        self._note_unscrubbed(0)
        blobs.trim(wanted, self._may_trim)
        if lost and (lost := lost.intersection(self._repairer.wanted())):
            log.error("the scrub found blobs with no sound copy", extra={"blobs": len(lost)})

    def _may_trim(self) -> bool:
        """The last leader's warrants have expired. So have those of our last scrub, which is longer ago."""
        if self._home.stores_taken_out(self._fleet.blobs):
            return False  # Their copies would be counted, and those that replace them removed.
        is_settled = time.monotonic() > self._elected_at + 2 * WARRANT_SECONDS
        return is_settled and self._ledger.is_leader(self._fleet.term.fence)

    def _note_unscrubbed(self, seconds: float) -> None:
        """The count is in the catalog, or leaders that each lasted an hour would never find a scrub due."""
        self._ledger.catalog.commit(expect=self._fenced, put={SCRUB: b"%f" % seconds})
        self._scrub_counted_until = time.monotonic()

    def _is_busy(self) -> bool:
        return bool(self._ledger.queue()) or time.monotonic() < self._quiet_at

    def _clean_up(self) -> None:
        """Apply retention. During a run, this happens only once, to delete what the previous run left."""
        if (ended := self._runs_ended) != self._cleaned_up_after or not self._driver:
            if current := self._ledger.current():
                self._ledger.note_old_rollback(current.id)
            fence = self._fleet.term.fence
            keep_runs = self._home.config.keep_runs
            retention.clean_up(
                self._ledger,
                self._fleet.blobs,
                fence,
                keep_runs=keep_runs,
                keep_hours=self._home.keep_hours,
                thorough=not self._is_busy(),
            )
            self._cleaned_up_after = ended
