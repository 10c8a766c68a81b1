"""What the elected coordinator does during its term: it drives the queued runs, exports and cleans up."""

import gc
import logging
import time
from collections import Counter as Tally
from collections.abc import Sequence
from contextlib import ExitStack, closing, suppress
from typing import TYPE_CHECKING, Final

from prometheus_client import REGISTRY, Counter, Gauge

from graphquilt.cluster import reports
from graphquilt.cluster.upgrades import needs_no_older_release
from graphquilt.cluster.upkeep import Upkeep
from graphquilt.driver.drains import Drains
from graphquilt.driver.driver import Driver
from graphquilt.driver.election import DeposedError, OrderedKey
from graphquilt.driver.exports import export_while_due
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Jobs
from graphquilt.engines import has_reached_any
from graphquilt.errors import UnavailableError
from graphquilt.home import Home
from graphquilt.runs import retention
from graphquilt.runs.exporting.exporter import end_due
from graphquilt.runs.exporting.records import Exports
from graphquilt.runs.ledger import FAILING, LEADER, REASONS, queue_key
from graphquilt.runs.metrics import RunMetrics
from graphquilt.runs.records import RunRecord
from graphquilt.storage.catalog import etcd, polling, value_of
from graphquilt.storage.catalog.versions import FORMAT
from graphquilt.upgrade import clusters

if TYPE_CHECKING:
    from graphquilt.published.export.tasks import ExportTask, Written

log = logging.getLogger(__name__)

POLL_SECONDS: Final = 0.1
CLEAN_UP_SECONDS: Final = 60.0
MEASURE_SECONDS: Final = 0.5
RUN_METRICS_SECONDS: Final = 5.0
SET_ASIDE_SECONDS: Final = 60.0
"""If a run can be neither driven nor marked as failed, later runs go first for this long."""
VERSION_SECONDS: Final = 2.0

WORKERS = Gauge("graphquilt_workers", "Workers that have joined the leader.")
WORKERS_FAILING = Gauge("graphquilt_workers_failing", "Workers that were rested, and have not recovered.")
TASKS = Gauge("graphquilt_run_tasks", "Tasks of the run being driven.")
TASKS_DONE = Gauge("graphquilt_run_tasks_done", "Those that have a receipt.")
WAITING = Gauge("graphquilt_run_waiting", "1 while the run waits for machines.")
RUNS_ENDED = Counter("graphquilt_runs_ended", "Runs that this coordinator ended.", ["state"])


class Leader:
    def __init__(self, home: Home, fleet: Fleet) -> None:
        self.stood_aside = False
        self._home = home
        self._fleet = fleet
        self._ledger = fleet.ledger
        self._driver: Driver | None = None
        self._upkeep = Upkeep(home, fleet, is_busy=self._is_busy)
        self._jobs = Jobs()
        self._is_exporting = False
        self._set_aside: dict[str, float] = {}
        """When each run that was set aside may be tried again, by its space."""
        self._failing: dict[str, str] | None = None
        self._failing_key = OrderedKey(FAILING)
        self._versions_seen: list[str | None] = [None] * 3
        """The code version that most workers had, at each of the last few looks."""
        self._quiet_at = 0.0
        """After a run, the disks are left to its readers, such as `verify`, for as long as the run took."""
        self._runs_ended = 0
        self._is_upgraded = False
        self._cleaned_up_after: int | None = None
        """How many runs had ended when the last clean-up that succeeded began."""
        self._held_then: set[str] = set()
        """The spaces that it had to leave, besides the current run's."""

    @property
    def is_idle(self) -> bool:
        return self._driver is None

    def lead(self) -> None:
        """Raises `DeposedError` when the term ends."""
        run_metrics = RunMetrics(self._ledger)
        REGISTRY.register(run_metrics)
        with closing(self._jobs) as jobs, ExitStack() as stack:
            stack.callback(REGISTRY.unregister, run_metrics)
            workers = self._home.require_cluster().having("worker")
            Drains(self._fleet, (node.name for node in workers)).start(jobs)
            jobs.repeat(self._export, 2 * POLL_SECONDS)
            self._upkeep.start(jobs)
            jobs.repeat(self._clean_up, CLEAN_UP_SECONDS, share=0.2)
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
                with polling():
                    is_any_queued = bool(self._ledger.catalog.scan(queue_key("")))
                queue = self._ledger.queue() if is_any_queued else []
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

    def _export(self) -> None:
        def perform_all(tasks: "Sequence[ExportTask]") -> "list[Written]":
            self._is_exporting = True
            try:
                return export_while_due(self._fleet, tasks)
            finally:
                self._is_exporting = False

        with polling():
            if not Exports(self._ledger).due():
                return
        end_due(self._ledger, self._fleet.blobs, perform_all, self._fleet.term.fence)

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
            if not self._is_upgraded and self._shut_out_older_releases():
                clusters.mend(self._ledger.catalog)
                self._is_upgraded = True
            return
        coordinators = self._home.require_cluster().having("coordinator")
        least = FORMAT if self._are_older_releases_shut_out() else 0
        answers = [each for each in reports.ask(self._home, coordinators).values() if each.format >= least]
        if any(each.code_version == needed and "coordinator" not in each.waiting for each in answers):
            log.warning("standing aside for a standby", extra={"code_version": needed})
            self.stood_aside = True
            self._fleet.term.lease.release()

    def _shut_out_older_releases(self) -> bool:
        """Do so once the upgrade has gone so far that no older node is needed. Returns whether it is done."""
        if self._are_older_releases_shut_out():
            return True
        cluster = self._home.require_cluster()
        return needs_no_older_release(
            cluster,
            reports.ask(self._home, cluster.nodes),
            self._ledger,
            self._fleet.code_version,
            workers_have_it=self._workers_have_our_version(),
        ) and etcd.shut_out_older_releases(self._ledger.catalog, {LEADER: self._fleet.term.fence})

    def _are_older_releases_shut_out(self) -> bool:
        return value_of(self._ledger.catalog, etcd.FORMING) == etcd.bolt_for(FORMAT)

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
        if failing != self._failing:  # This is for `cluster status`. It ends with our lease, as strikes do.
            put = {FAILING: REASONS.dump_json(failing)}
            term = self._fleet.term
            self._failing_key.commit(self._ledger, term.fence, put, lease=term.lease.id)
            self._failing = failing

    def _is_busy(self) -> bool:
        return bool(self._ledger.queue()) or time.monotonic() < self._quiet_at

    def _is_waiting(self) -> bool:
        """Whether a run stands still, perhaps for want of room that we could free."""
        return any(self._ledger.progress(run).waiting_for for run in self._ledger.queue())

    def _clean_up(self) -> None:
        """Apply retention. During a run: for what the last run left, if a reader lets go, and if it waits."""
        ended, held = self._runs_ended, self._ledger.holds.kept()
        is_due = ended != self._cleaned_up_after or not held.issuperset(self._held_then)
        if is_due or not self._driver or self._is_waiting():
            fence = self._fleet.term.fence
            keep_runs = self._home.config.keep_runs
            retention.clean_up(
                self._ledger,
                self._fleet.blobs,
                fence,
                keep_runs=keep_runs,
                keep_hours=self._home.keep_hours,
                hold_hours=self._home.config.hold_hours,
                thorough=not self._is_busy(),
            )
            current = self._ledger.current()
            self._cleaned_up_after = ended
            self._held_then = held - {current.space} if current else held
