"""The coordinator role: stand for election and, once elected, drive the queued runs and maintain storage."""

import asyncio
import gc
import logging
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from typing import Final

import uvloop
from prometheus_client import Counter, Gauge

from graphquilt.cluster import election, metrics, reports
from graphquilt.cluster.coordinator.handover import PING_SECONDS, Handover, UnfitError
from graphquilt.cluster.coordinator.run_metrics import REFRESH_SECONDS, RunMetrics
from graphquilt.cluster.coordinator.upgrades import Upgrades
from graphquilt.cluster.dask_engine import dask_setup
from graphquilt.cluster.dask_engine.engine import DaskEngine, dask_engine
from graphquilt.cluster.election import Term
from graphquilt.cluster.worker import joining_seconds
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.home import Home, Port
from graphquilt.runs.execution.catalog_writer import DeposedError
from graphquilt.runs.execution.driver import Driver
from graphquilt.runs.execution.read_ahead import ReadAhead
from graphquilt.runs.execution.watchdog import Watchdog
from graphquilt.runs.exporting import crew
from graphquilt.runs.ledger import FAILING, LEADER, REASONS, SCRUB, Ledger
from graphquilt.runs.maintenance import retention
from graphquilt.runs.maintenance.copies import Inventory, short_of_copies
from graphquilt.runs.maintenance.repair import Repairer
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import RunRecord, State
from graphquilt.runs.scheduling.blame import WorkerHealth
from graphquilt.storage.blobs import BlobRef, Blobs

log = logging.getLogger(__name__)

LEASE_SECONDS: Final = 5
POLL_SECONDS: Final = 0.2
THREADS: Final = 64
"""With the default of five on one core, jobs that wait for a dead store would keep receipts waiting too."""
READ_AHEAD_SECONDS: Final = 2.0
REPAIR_SECONDS: Final = 3.0
SPOT_CHECK_BLOBS: Final = 100
FULL_CHECK_SHARE: Final = 0.01
"""The share of a core to spend on checking every blob, when the samples have shown nothing wrong."""
SCRUB_SECONDS: Final = 30.0
SCRUB_OVERDUE_SECONDS: Final = 4 * 3600.0
CLEAN_UP_SECONDS: Final = 60.0
FAILING_SECONDS: Final = 1.0
SET_ASIDE_SECONDS: Final = 60.0
"""If a run can be neither driven nor marked as failed, later runs go first for this long."""
STAND_ASIDE_SECONDS: Final = 15.0
"""A leader that gave way as unfit stays out of elections for this long, so that a standby wins."""
NO_WORKERS_SECONDS: Final = 60.0
"""If no worker joins for this long, a standby is tried, since workers may be unable to reach this machine."""
LONGEST_REST_SECONDS: Final = 2 * 3600.0
"""The longest pause between two rounds of a background job, however long the job took."""

LEADING = Gauge("graphquilt_leading", "1 while this coordinator is the leader.")
WORKERS = Gauge("graphquilt_workers", "Workers that have joined the leader.")
WORKERS_FAILING = Gauge("graphquilt_workers_failing", "Workers that were rested, and have not recovered.")
TASKS = Gauge("graphquilt_run_tasks", "Tasks of the run being driven.")
TASKS_DONE = Gauge("graphquilt_run_tasks_done", "Those that have a receipt.")
WAITING = Gauge("graphquilt_run_waiting", "1 while the run waits for machines.")
RUNS_ENDED = Counter("graphquilt_runs_ended", "Runs that this coordinator ended.", ["state"])
BLOBS_LOST = Gauge("graphquilt_blobs_lost", "Blobs of which the last repair found no copy.")


def serve(home: Home, name: str) -> None:
    metrics.announce(_code_version())
    avoid_pauses()
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        uvloop.run(_serve(home, name, Ledger(catalog), blobs))


def _code_version() -> str:
    return str(load_pipeline().CODE_VERSION)


def _standbys(home: Home, name: str) -> list[reports.NodeReport]:
    """The reports of the other coordinators that are ready to be elected."""
    others = [node for node in home.require_cluster().having("coordinator") if node.name != name]
    answers = reports.ask(others, home.credentials.client_context()).values()
    return [report for report in answers if "coordinator" not in report.waiting]


def _standby_versions(home: Home, name: str) -> set[str]:
    return {report.code_version for report in _standbys(home, name) if report.code_version}


def avoid_pauses() -> None:
    """Keep the garbage collector and our own threads from holding up the event loop."""
    # Each object is searched for cycles once. A pass over all those of a run would take seconds.
    gc.freeze()
    gc.set_threshold(5_000, 2**30, 2**30)
    # After each system call the loop waits this long for a busy thread to give it back the GIL.
    sys.setswitchinterval(0.0002)


async def _serve(home: Home, name: str, ledger: Ledger, blobs: Blobs) -> None:
    def standbys_like_us() -> list[reports.NodeReport]:
        # A coordinator of another version would hand the run straight back.
        return [report for report in _standbys(home, name) if report.code_version == _code_version()]

    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(THREADS))
    handover = Handover(name, ledger, blobs, standbys_like_us)
    await asyncio.gather(
        _repeat(handover.ping_stores, PING_SECONDS, share=1),
        _lead_when_elected(home, name, ledger, blobs, handover),
    )


async def _lead_when_elected(home: Home, name: str, ledger: Ledger, blobs: Blobs, handover: Handover) -> None:
    node, workers = home.require_cluster().node(name), len(home.require_cluster().having("worker"))
    tls = dask_setup.mutual_tls(home.credentials)
    async with dask_engine(node.listen, node.port_of(Port.SCHEDULER), tls) as engine:
        # A leader that had only some of its workers would start tasks again that the others are running.
        await asyncio.sleep(joining_seconds(workers) + POLL_SECONDS)
        while True:
            read_ahead = ReadAhead(ledger)
            reading = asyncio.create_task(_repeat(read_ahead.refresh, READ_AHEAD_SECONDS, share=1))
            term = await _win_election(ledger, name, node.url(Port.SCHEDULER, "tls"))
            reading.cancel()
            log.info("elected", extra={"fence": term.fence})
            standbys = partial(_standby_versions, home, name)
            upgrades = Upgrades(ledger, term.fence, _code_version(), engine.code_versions, standbys)
            health, rest = WorkerHealth(machines=workers), 0.0
            try:
                with LEADING.track_inprogress(), engine.leading(term.fence):
                    await _LeaderDuties(
                        ledger,
                        blobs,
                        engine,
                        term,
                        home.config.keep_runs,
                        health,
                        upgrades,
                        handover,
                        read_ahead,
                    ).perform()
            except* UnfitError:
                rest = STAND_ASIDE_SECONDS
            except* DeposedError:
                log.warning("stepping down")
            finally:
                await asyncio.to_thread(term.lease.release)
            gc.collect()
            await asyncio.sleep(rest)


async def _win_election(ledger: Ledger, name: str, address: str) -> Term:
    def campaign() -> Term | None:
        if not election.may_stand(ledger.catalog, _code_version()):
            return None
        # We hold this node's port, so a leader with our name must be an earlier process, now dead.
        return election.campaign(
            ledger.catalog, name, address, seconds=LEASE_SECONDS, is_dead=lambda leader: leader.name == name
        )

    while True:
        try:
            term = await asyncio.to_thread(campaign)
        except UnavailableError:
            metrics.READY.set(0)  # A leader must not give way to a standby that cannot be elected.
        else:
            metrics.READY.set(1)
            if term:
                return term
        await asyncio.sleep(POLL_SECONDS)


class _LeaderDuties:
    """Everything that a leader does during one term."""

    def __init__(
        self,
        ledger: Ledger,
        blobs: Blobs,
        engine: DaskEngine,
        term: Term,
        keep_runs: int,
        health: WorkerHealth,
        upgrades: Upgrades,
        handover: Handover,
        read_ahead: ReadAhead,
    ) -> None:
        self._ledger, self._blobs, self._engine, self._term = ledger, blobs, engine, term
        self._keep_runs, self._health, self._upgrades = keep_runs, health, upgrades
        self._handover, self._read_ahead = handover, read_ahead
        self._set_aside: dict[str, float] = {}
        """When each run that was set aside may be tried again, by its space."""
        self._failing: dict[str, str] | None = None
        self._driver: Driver | None = None
        self._inventory = Inventory(ledger, blobs)
        self._kept_blobs: list[BlobRef] = []
        self._full_check_due = 0.0
        self._scrub_counted_until = time.monotonic()
        self._quiet_at = 0.0
        """After a run, the disks are left to its readers, such as `verify`, for as long as the run took."""
        self._run_ended = asyncio.Event()
        self._runs_ended = 0
        self._cleaned_up_after: int | None = None
        """How many runs had ended when the last clean-up that succeeded began."""

    async def perform(self) -> None:
        """Do the duties until the term ends, and then raise `DeposedError`."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._drive_runs())
            group.create_task(crew.serve(self._ledger, self._blobs, self._engine, self._term.fence))
            group.create_task(self._handover.watch_stores())
            group.create_task(self._measure_runs())
            group.create_task(self._keep_repairing())
            group.create_task(_repeat(self._scrub, SCRUB_SECONDS, share=0.02))
            group.create_task(_repeat(self._clean_up, CLEAN_UP_SECONDS, share=0.02, sooner=self._run_ended))
            group.create_task(_repeat(self._name_failing_workers, FAILING_SECONDS, share=1))
            while self._term.alive:
                self._measure()
                await asyncio.sleep(POLL_SECONDS)
            raise DeposedError

    async def _drive_runs(self) -> None:
        while True:
            run = await self._next_run()
            began = time.monotonic()
            try:
                state = await Watchdog(self._ledger, self._term.fence).guard(run, self._drive(run))
                RUNS_ENDED.labels(state).inc()
            except* DeposedError:
                raise
            except* Exception:
                log.exception("setting a run aside", extra={"run": run.id})
                self._set_aside[run.space] = time.monotonic() + SET_ASIDE_SECONDS
            self._engine.dismiss()
            self._quiet_at = 2 * time.monotonic() - began
            self._driver, self._runs_ended = None, self._runs_ended + 1
            self._run_ended.set()
            gc.collect()

    async def _drive(self, run: RunRecord) -> State:
        driver = self._driver = Driver(
            run, self._ledger, self._blobs, self._engine, self._term, self._health, self._read_ahead
        )
        if gave_up := await self._upgrades.wait_for_our_turn(run):
            return await driver.fail(gave_up)
        async with asyncio.TaskGroup() as group:
            watches = [
                group.create_task(job) for job in (self._upgrades.watch(run), self._watch_workers(run))
            ]
            state = await driver.drive(load_pipeline(), partial(self._handover.ask_for_second_opinion, run))
            for watch in watches:
                watch.cancel()
        if state != "failed":
            await asyncio.to_thread(self._handover.withdraw_note)
        return state

    async def _watch_workers(self, run: RunRecord) -> None:
        last_seen = time.monotonic()
        while time.monotonic() - last_seen < NO_WORKERS_SECONDS:
            await asyncio.sleep(POLL_SECONDS)
            if self._engine.workers:
                last_seen = time.monotonic()
        with suppress(UnavailableError):
            await asyncio.to_thread(self._handover.ask_for_second_opinion, run, "no worker could join it")

    async def _next_run(self) -> RunRecord:
        while True:
            with suppress(UnavailableError):
                for run in await asyncio.to_thread(self._ledger.queue):
                    if self._set_aside.get(run.space, 0) <= time.monotonic():
                        return run
                self._engine.dismiss()  # The last leader's run may have been cancelled since.
            await asyncio.sleep(POLL_SECONDS / 2)

    async def _keep_repairing(self) -> None:
        repairer = Repairer(self._blobs, self._engine)

        def repair() -> None:
            self._repair(repairer)

        await _repeat(repair, REPAIR_SECONDS, share=0.5)

    async def _measure_runs(self) -> None:
        runs = RunMetrics(self._ledger)
        with runs.registered():
            await _repeat(runs.refresh, REFRESH_SECONDS, share=0.1)

    def _name_failing_workers(self) -> None:
        """Record the rested workers for `cluster status`. The key ends with our lease, as do our strikes."""
        if (failing := self._health.failing()) != self._failing:
            put = {FAILING: REASONS.dump_json(failing)}
            self._ledger.catalog.commit(expect={LEADER: self._term.fence}, put=put, lease=self._term.lease.id)
            self._failing = failing

    def _measure(self) -> None:
        progress = self._driver.progress if self._driver else None
        WORKERS.set(self._engine.workers)
        WORKERS_FAILING.set(len(self._failing or ()))
        TASKS.set(sum(step.tasks for step in progress.steps) if progress else 0)
        TASKS_DONE.set(sum(step.done for step in progress.steps) if progress else 0)
        WAITING.set(bool(progress and progress.waiting_for))

    def _wanted(self) -> list[BlobRef]:
        """Every blob that must have all its copies, listed afresh."""
        self._kept_blobs = self._inventory.refs()
        return self._last_known()

    def _last_known(self) -> list[BlobRef]:
        driver = self._driver
        return self._kept_blobs + (driver.stored() if driver else [])

    def _spot_check(self) -> bool:
        """Whether a sample of the blobs have all their copies. A lost storage node shows even in a small
        one.
        """
        refs = self._last_known()
        sample = random.sample(refs, min(len(refs), SPOT_CHECK_BLOBS))
        return not self._still_wanted(short_of_copies(self._blobs, sample))

    def _still_wanted(self, refs: list[BlobRef]) -> list[BlobRef]:
        """Most blobs that seem to lack copies were simply freed while we looked."""
        return list(set(refs).intersection(self._last_known())) if refs else []

    def _repair(self, repairer: Repairer) -> None:
        """Copy again the blobs that are short of copies. This asks what the stores have, without reading
        it.
        """
        if time.monotonic() < self._full_check_due and self._spot_check():
            return
        began = time.thread_time()
        # A thorough audit would ask every store about each of the thousands that are freed meanwhile.
        short = short_of_copies(self._blobs, list(set(self._wanted())), quick=True)
        lost = set(repairer.repair(self._still_wanted(short)))
        self._full_check_due = time.monotonic() + (time.thread_time() - began) / FULL_CHECK_SHARE
        BLOBS_LOST.set(len(lost.intersection(self._wanted())) if lost else 0)

    def _scrub(self) -> None:
        """Read every copy and repair the corrupt ones.

        This waits for a gap between runs, which need the disks, unless it has already waited for hours.
        """
        entry = self._ledger.catalog.get(SCRUB)
        unscrubbed = (float(entry.value) if entry else 0) + time.monotonic() - self._scrub_counted_until
        self._note_unscrubbed(unscrubbed)
        if self._is_busy() and unscrubbed < SCRUB_OVERDUE_SECONDS:
            return
        lost = set(self._blobs.repair(self._wanted(), deep=True))
        self._note_unscrubbed(0)
        if lost and (lost := lost.intersection(self._wanted())):
            log.error("the scrub found blobs with no sound copy", extra={"blobs": len(lost)})

    def _is_busy(self) -> bool:
        return bool(self._ledger.queue()) or time.monotonic() < self._quiet_at

    def _note_unscrubbed(self, seconds: float) -> None:
        """Keep the count in the catalog, or leaders that each lasted an hour would never find a scrub
        overdue.
        """
        self._ledger.catalog.commit(expect={LEADER: self._term.fence}, put={SCRUB: b"%f" % seconds})
        self._scrub_counted_until = time.monotonic()

    def _clean_up(self) -> None:
        """Apply retention. During a run, this happens only once, to delete what the previous run left."""
        if (ended := self._runs_ended) != self._cleaned_up_after or not self._driver:
            busy = self._is_busy()
            retention.clean_up(self._ledger, self._blobs, self._term.fence, self._keep_runs, busy=busy)
            self._cleaned_up_after = ended


async def _repeat(
    job: Callable[[], None], seconds: float, *, share: float, sooner: asyncio.Event | None = None
) -> None:
    """Run the job every so many `seconds`, but for no more than a `share` of the time. `sooner` ends a
    pause.
    """
    sooner = sooner or asyncio.Event()
    while True:
        sooner.clear()
        began = time.monotonic()
        try:
            await asyncio.to_thread(job)
        except GraphquiltError as error:
            log.warning("background job postponed", extra={"job": job.__name__, "reason": str(error)})
            began = time.monotonic()
        except Exception:  # The next leader would meet this error too, so it must not end our term.
            log.exception("background job failed", extra={"job": job.__name__})
        rest = min(max(seconds, (time.monotonic() - began) / share), LONGEST_REST_SECONDS)
        with suppress(TimeoutError):
            async with asyncio.timeout(rest):
                await sooner.wait()
