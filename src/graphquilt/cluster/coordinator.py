"""The coordinator role: stand for election; once elected, drive the queued runs and look after storage."""

import asyncio
import gc
import logging
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Final

from prometheus_client import Counter, Gauge

from graphquilt.cluster import dask_setup, election, metrics
from graphquilt.cluster.election import Term
from graphquilt.cluster.engine import DaskEngine, dask_engine
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.home import Home, Port
from graphquilt.runs import retention
from graphquilt.runs.copies import Inventory
from graphquilt.runs.driver import Driver
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.pipelines import load_pipeline
from graphquilt.runs.records import RunRecord
from graphquilt.runs.scribe import DeposedError
from graphquilt.storage.blobs import BlobRef, Blobs

log = logging.getLogger(__name__)

LEASE_SECONDS: Final = 5
POLL_SECONDS: Final = 0.2
REPAIR_SECONDS: Final = 3.0
SCRUB_SECONDS: Final = 30.0
TIDY_SECONDS: Final = 60.0

LEADING = Gauge("graphquilt_leading", "1 while this coordinator is the leader.")
WORKERS = Gauge("graphquilt_workers", "Workers that have joined the leader.")
TASKS = Gauge("graphquilt_run_tasks", "Tasks of the run being driven.")
TASKS_DONE = Gauge("graphquilt_run_tasks_done", "Those that have a receipt.")
WAITING = Gauge("graphquilt_run_waiting", "1 while the run waits for machines.")
RUNS_ENDED = Counter("graphquilt_runs_ended", "Runs that this coordinator ended.", ["state"])
BLOBS_LOST = Gauge("graphquilt_blobs_lost", "Blobs of which the last repair found no copy.")


def serve(home: Home, name: str) -> None:
    load_pipeline()
    gc.freeze()  # The libraries' objects would make every full collection a pause in dispatch.
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        asyncio.run(_serve(home, name, Ledger(catalog), blobs))


async def _serve(home: Home, name: str, ledger: Ledger, blobs: Blobs) -> None:
    node = home.require_cluster().node(name)
    tls = dask_setup.mutual_tls(home.credentials)
    port = node.port_of(Port.SCHEDULER)
    while True:
        # The scheduler is up before the election, so that workers can join the moment they learn of it.
        async with dask_engine(host=node.listen, port=port, protocol="tls", security=tls) as engine:
            term = await _win_election(ledger, name, node.url(Port.SCHEDULER, "tls"))
            log.info("elected", extra={"fence": term.fence})
            try:
                with LEADING.track_inprogress():
                    await _Office(ledger, blobs, engine, term, home.config.keep_runs).hold()
            except* DeposedError:
                log.warning("stepping down")
            finally:
                # In a thread, since workers must not be kept from a successor by a catalog that is silent.
                asyncio.get_running_loop().run_in_executor(None, term.lease.release)


async def _win_election(ledger: Ledger, name: str, address: str) -> Term:
    def campaign() -> Term | None:
        # We have the port, so a leader of our name is an earlier life of ours.
        return election.campaign(
            ledger.catalog, name, address, seconds=LEASE_SECONDS, is_dead=lambda leader: leader.name == name
        )

    while True:
        with suppress(UnavailableError):
            term = await asyncio.to_thread(campaign)
            metrics.READY.set(1)
            if term:
                return term
        await asyncio.sleep(POLL_SECONDS)


class _Office:
    """All that a leader does in one term."""

    def __init__(self, ledger: Ledger, blobs: Blobs, engine: DaskEngine, term: Term, keep_runs: int) -> None:
        self._ledger, self._blobs, self._engine, self._term = ledger, blobs, engine, term
        self._keep_runs = keep_runs
        self._driver: Driver | None = None
        self._inventory = Inventory(ledger, blobs)
        self._run_ended = asyncio.Event()

    async def hold(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._drive_runs())
            group.create_task(self._engine.watch())
            group.create_task(_repeat(self._repair, REPAIR_SECONDS, share=0.2))
            group.create_task(_repeat(self._scrub, SCRUB_SECONDS, share=0.02))
            group.create_task(_repeat(self._tidy, TIDY_SECONDS, share=0.02, sooner=self._run_ended))
            while self._term.alive:
                self._measure()
                await asyncio.sleep(POLL_SECONDS)
            raise DeposedError

    async def _drive_runs(self) -> None:
        while True:
            run = await self._next_run()
            self._driver = Driver(run, self._ledger, self._blobs, self._engine, self._term)
            RUNS_ENDED.labels(await self._driver.drive(load_pipeline())).inc()
            self._driver = None
            self._run_ended.set()

    async def _next_run(self) -> RunRecord:
        while True:
            with suppress(UnavailableError):
                if queue := await asyncio.to_thread(self._ledger.queue):
                    return queue[0]
            await asyncio.sleep(POLL_SECONDS / 2)

    def _measure(self) -> None:
        progress = self._driver.progress if self._driver else None
        WORKERS.set(self._engine.workers)
        TASKS.set(sum(step.tasks for step in progress.steps) if progress else 0)
        TASKS_DONE.set(sum(step.done for step in progress.steps) if progress else 0)
        WAITING.set(bool(progress and progress.waiting_for))

    def _wanted(self) -> list[BlobRef]:
        lasting, driver = self._inventory.refs(), self._driver
        return list(dict.fromkeys(lasting + (driver.stored() if driver else [])))

    def _repair(self) -> None:
        lost = set(self._blobs.repair(self._wanted(), deep=False))
        # Most that seem lost were freed while we looked.
        BLOBS_LOST.set(len(lost.intersection(self._wanted())) if lost else 0)

    def _scrub(self) -> None:
        """Between runs, which need the disks, and which check whatever they read."""
        if self._ledger.queue():
            return
        lost = set(self._blobs.repair(self._wanted(), deep=True))
        if lost and (lost := lost.intersection(self._wanted())):
            log.error("the scrub found blobs with no sound copy", extra={"blobs": len(lost)})

    def _tidy(self) -> None:
        retention.tidy(self._ledger, self._blobs, self._term.fence, self._keep_runs)


async def _repeat(
    chore: Callable[[], None], seconds: float, *, share: float, sooner: asyncio.Event | None = None
) -> None:
    """Every so many `seconds`, but for no more than a `share` of the time."""
    sooner = sooner or asyncio.Event()
    while True:
        sooner.clear()
        began = time.monotonic()
        try:
            await asyncio.to_thread(chore)
        except GraphquiltError as error:
            log.warning("chore put off", extra={"chore": chore.__name__, "reason": str(error)})
            began = time.monotonic()
        with suppress(TimeoutError):
            async with asyncio.timeout(max(seconds, (time.monotonic() - began) / share)):
                await sooner.wait()
