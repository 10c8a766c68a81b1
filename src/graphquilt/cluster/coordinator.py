"""The coordinator role: stand for election and, once elected, drive the queued runs and maintain storage."""

import gc
import logging
import os
import threading
import time
from collections import Counter as Tally
from contextlib import ExitStack, closing, suppress
from functools import partial
from typing import Final, NoReturn

from prometheus_client import REGISTRY, Counter, Gauge

from graphquilt.cluster import dask_setup, processes, reports
from graphquilt.cluster.reports import RoleState
from graphquilt.driver import chores, election
from graphquilt.driver.blame import Health
from graphquilt.driver.chores import REPAIR_SECONDS, Repairer
from graphquilt.driver.driver import Driver
from graphquilt.driver.election import DeposedError, Term
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Jobs
from graphquilt.driver.ordered_key import OrderedKey
from graphquilt.driver.permits import Permits
from graphquilt.engines.hangs import HangDetector, HungError
from graphquilt.engines.task_processes import TaskProcesses
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node, Port
from graphquilt.paths import PYTHON
from graphquilt.runs import retention
from graphquilt.runs.copies import Inventory
from graphquilt.runs.exporting.exporter import end_due
from graphquilt.runs.ledger import FAILING, LEADER, REASONS, SCRUB, Ledger
from graphquilt.runs.metrics import RunMetrics
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import value_of

log = logging.getLogger(__name__)

LEASE_SECONDS: Final = 5
POLL_SECONDS: Final = 0.1
PING_SECONDS: Final = 5.0
SCRUB_SECONDS: Final = 30.0
SCRUB_OVERDUE_SECONDS: Final = 4 * 3600.0
CLEAN_UP_SECONDS: Final = 60.0
MEASURE_SECONDS: Final = 0.5
RUN_METRICS_SECONDS: Final = 5.0
SET_ASIDE_SECONDS: Final = 60.0
"""If a run can be neither driven nor marked as failed, later runs go first for this long."""
VERSION_SECONDS: Final = 2.0
STAND_ASIDE_SECONDS: Final = 15.0
"""A leader that has stepped down for a standby stays out of elections for this long."""

LEADING = Gauge("graphquilt_leading", "1 while this coordinator is the leader.")
WORKERS = Gauge("graphquilt_workers", "Workers that have joined the leader.")
WORKERS_FAILING = Gauge("graphquilt_workers_failing", "Workers that were rested, and have not recovered.")
TASKS = Gauge("graphquilt_run_tasks", "Tasks of the run being driven.")
TASKS_DONE = Gauge("graphquilt_run_tasks_done", "Those that have a receipt.")
WAITING = Gauge("graphquilt_run_waiting", "1 while the run waits for machines.")
RUNS_ENDED = Counter("graphquilt_runs_ended", "Runs that this coordinator ended.", ["state"])
BLOBS_LOST = Gauge("graphquilt_blobs_lost", "Blobs of which the last repair found no copy.")
UNREACHABLE = Gauge("graphquilt_store_unreachable_seconds", "How long it has been out of reach.", ["store"])


def serve(home: Home, node: Node, state: RoleState) -> NoReturn:
    threading.Thread(target=_keep_scheduler_running, args=[home, node], daemon=True).start()
    dask_setup.configure()
    from graphquilt.engines.dask import DaskEngine

    state.code_version = str(load_pipeline().CODE_VERSION)
    # Each object is searched for cycles once. A pass over all those of a run would take seconds.
    gc.freeze()
    gc.set_threshold(5_000, 2**30, 2**30)
    ledger = Ledger(home.catalog())
    blobs = home.blobs()
    Jobs().repeat(partial(_ping_stores, blobs, state), PING_SECONDS)
    address = node.url(Port.SCHEDULER, "tls")
    tls = dask_setup.mutual_tls(home.credentials)
    while True:
        term = _win_election(ledger, node.name, address, state)
        log.info("elected", extra={"fence": term.fence})
        engine = DaskEngine(
            address, TaskProcesses.on_node, name=dask_setup.ENGINE_NAME, term=term, security=tls
        )
        health = Health(machines=len(home.require_cluster().having("worker")))
        leader = Leader(home, Fleet(engine, ledger, blobs, Permits(home), term, health))
        with LEADING.track_inprogress(), suppress(DeposedError):
            leader.lead()
        log.warning("stepping down")
        term.lease.release()
        engine.close()
        gc.collect()
        time.sleep(STAND_ASIDE_SECONDS if leader.stood_aside else 0)


def _keep_scheduler_running(home: Home, node: Node) -> None:
    """A standby's scheduler is running too, so that the workers can join it as soon as it is elected.

    One that hangs is killed and replaced, because we would go on renewing our lease while no task ran.
    """
    for _ in processes.attempts():
        if processes.is_taken(node.listen, node.port_of(Port.SCHEDULER)):
            os._exit(1)  # We must not lead without a scheduler. The supervisor will say what is wrong.
        with processes.child([*PYTHON, "-m", dask_setup.__name__, home.location, node.name]) as child:
            hangs = HangDetector(child.pid)
            try:
                while child.poll() is None:
                    hangs.look()
                    time.sleep(POLL_SECONDS)
            except HungError as error:
                log.warning("killing the scheduler", extra={"reason": str(error)})
        log.warning("the scheduler has stopped", extra={"exit_code": child.returncode})


def _ping_stores(blobs: Blobs, state: RoleState) -> None:
    """`cluster status` warns of a coordinator that cannot reach stores which are up."""
    state.note_unreachable(blobs.unreachable(PING_SECONDS))
    UNREACHABLE.clear()
    for store, seconds in state.seconds_unreachable().items():
        UNREACHABLE.labels(store).set(seconds)


def _win_election(ledger: Ledger, name: str, address: str, state: RoleState) -> Term:
    while True:
        try:
            # The supervisor runs one coordinator, so a leader with our name is an earlier process, now dead.
            term = election.campaign(
                ledger.catalog, name, address, seconds=LEASE_SECONDS, is_dead=lambda other: other.name == name
            )
        except UnavailableError:
            state.waiting_for = "the election"
        else:
            state.waiting_for = None
            if term:
                return term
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
        self._set_aside: dict[str, float] = {}
        """When each run that was set aside may be tried again, by its space."""
        self._failing: dict[str, str] | None = None
        self._failing_key = OrderedKey(FAILING)
        self._versions_seen: list[str | None] = [None] * 3
        """The code version that most workers had, at each of the last few looks."""
        self._scrub_counted_until = time.monotonic()
        self._quiet_at = 0.0
        """After a run, the disks are left to its readers, such as `verify`, for as long as the run took."""
        self._runs_ended = 0
        self._cleaned_up_after: int | None = None
        """How many runs had ended when the last clean-up that succeeded began."""

    def lead(self) -> None:
        """Raises `DeposedError` when the term ends."""
        run_metrics = RunMetrics(self._ledger)
        REGISTRY.register(run_metrics)
        with closing(self._jobs) as jobs, ExitStack() as stack:
            stack.callback(REGISTRY.unregister, run_metrics)
            jobs.repeat(self._export, 2 * POLL_SECONDS)
            jobs.repeat(self._repairer.repair, REPAIR_SECONDS, share=0.5)
            jobs.repeat(self._scrub, SCRUB_SECONDS, share=0.02)
            jobs.repeat(self._clean_up, CLEAN_UP_SECONDS, share=0.02)
            jobs.repeat(self._follow_the_workers, VERSION_SECONDS)
            jobs.repeat(self._measure, MEASURE_SECONDS)
            jobs.repeat(run_metrics.refresh, RUN_METRICS_SECONDS, share=0.1)
            while True:
                self._drive(self._next_run())

    def _next_run(self) -> RunRecord:
        while True:
            self._fleet.check_term()
            with suppress(UnavailableError):
                for run in self._ledger.queue():
                    if self._set_aside.get(run.space, 0) <= time.monotonic():
                        return run
            time.sleep(POLL_SECONDS)

    def _drive(self, run: RunRecord) -> None:
        began = time.monotonic()
        self._driver = Driver(run, self._fleet, may_change_version=self._workers_have_our_version)
        try:
            RUNS_ENDED.labels(self._driver.drive()).inc()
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
        end_due(self._ledger, self._fleet.blobs, partial(chores.export, self._fleet), self._fleet.term.fence)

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
        if failing != self._failing:  # This is for `cluster status`. It ends with our lease, as strikes do.
            put = {FAILING: REASONS.dump_json(failing)}
            term = self._fleet.term
            self._failing_key.commit(self._ledger, term.fence, put, lease=term.lease.id)
            self._failing = failing

    def _scrub(self) -> None:
        """Read every copy and repair the corrupt ones.

        This waits for a gap between runs, which need the disks, unless it has already waited for hours.
        """
        counted = float(value_of(self._ledger.catalog, SCRUB, b"0"))
        unscrubbed = counted + time.monotonic() - self._scrub_counted_until
        self._note_unscrubbed(unscrubbed)
        if self._is_busy() and unscrubbed < SCRUB_OVERDUE_SECONDS:
            return
        lost = set(self._fleet.blobs.repair(self._repairer.wanted(), deep=True))
        self._note_unscrubbed(0)
        if lost and (lost := lost.intersection(self._repairer.wanted())):
            log.error("the scrub found blobs with no sound copy", extra={"blobs": len(lost)})

    def _note_unscrubbed(self, seconds: float) -> None:
        """The count is in the catalog, or leaders that each lasted an hour would never find a scrub due."""
        self._ledger.catalog.commit(expect=self._fenced, put={SCRUB: b"%f" % seconds})
        self._scrub_counted_until = time.monotonic()

    def _is_busy(self) -> bool:
        return bool(self._ledger.queue()) or time.monotonic() < self._quiet_at

    def _clean_up(self) -> None:
        """Apply retention. During a run, this happens only once, to delete what the previous run left."""
        if (ended := self._runs_ended) != self._cleaned_up_after or not self._driver:
            fence = self._fleet.term.fence
            keep_runs = self._home.config.keep_runs
            retention.clean_up(
                self._ledger, self._fleet.blobs, fence, keep_runs=keep_runs, thorough=not self._is_busy()
            )
            self._cleaned_up_after = ended
