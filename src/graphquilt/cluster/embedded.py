"""Runs without a cluster: the coordinator and one worker are in the calling process, and no port is
opened.
"""

import asyncio
import os
import socket
import time
from collections.abc import Callable
from typing import Final

import psutil

from graphquilt.cluster import election
from graphquilt.cluster.dask_engine.engine import DaskEngine, dask_engine
from graphquilt.cluster.dask_engine.task_worker import working_for
from graphquilt.cluster.task_processes.process_pool import ProcessPool
from graphquilt.event_loops import run_to_end
from graphquilt.home import Home
from graphquilt.runs.execution.catalog_writer import DeposedError
from graphquilt.runs.execution.driver import Driver
from graphquilt.runs.execution.watchdog import Watchdog
from graphquilt.runs.exporting.exporter import end_due
from graphquilt.runs.exporting.records import Exports
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.maintenance import retention
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import RunRecord
from graphquilt.runs.scheduling.blame import WorkerHealth
from graphquilt.storage.blobs import Blobs

LEASE_SECONDS: Final = 15
POLL_SECONDS: Final = 0.1
ROWS_PER_WORKER: Final = 50_000
"""With fewer rows than this for each, starting another task process costs more time than it saves."""


def default_workers(run: RunRecord) -> int:
    rows = run.spec.snapshot.edge_rows + run.spec.snapshot.node_rows
    return min(len(os.sched_getaffinity(0)), max(2, rows // ROWS_PER_WORKER))


class Embedded:
    def __init__(self, home: Home, ledger: Ledger, blobs: Blobs, pool: ProcessPool) -> None:
        self._home, self._ledger, self._blobs, self._pool = home, ledger, blobs, pool

    def carry_out(self, run: RunRecord, workers: int, say: Callable[[str], None]) -> None:
        """Return once the run and its export have ended, whether this process drove it or another did.

        Processes that share a home take turns, by the same election that a cluster uses.
        """
        told, exports = False, Exports(self._ledger)
        while self._ledger.run(run.id).state == "running" or exports.due():
            term = election.campaign(
                self._ledger.catalog,
                str(os.getpid()),
                socket.gethostname(),
                seconds=LEASE_SECONDS,
                is_dead=_has_exited,
            )
            if term is None:
                if not told:
                    say("waiting for another `graphquilt run` on this home")
                told = True
                time.sleep(POLL_SECONDS)
                continue
            try:
                if self._ledger.run(run.id).state == "running":
                    retention.make_room(self._ledger, self._blobs)
                    run_to_end(self._drive(run, term, workers))
                retention.fail_abandoned(self._ledger, own_id=run.id)
                if exports.due():
                    from graphquilt.export.tasks import in_threads  # It loads the compiler, which is slow.

                    end_due(self._ledger, self._blobs, in_threads(self._blobs), term.fence)
                retention.clean_up(self._ledger, self._blobs, term.fence, self._home.config.keep_runs)
            except* DeposedError:
                say("this process was paused and lost its turn; it will wait for another")
            finally:
                term.lease.release()

    async def _drive(self, run: RunRecord, term: election.Term, workers: int) -> None:
        name, pipeline = self._pool.name, load_pipeline()
        try:
            async with (
                dask_engine() as engine,
                working_for(engine.address, self._pool, str(pipeline.CODE_VERSION), name=name, slots=workers),
                asyncio.TaskGroup() as group,
            ):
                watch = group.create_task(_watch(term, engine))
                driver = Driver(run, self._ledger, self._blobs, engine, term, WorkerHealth())
                with engine.leading(term.fence):
                    await Watchdog(self._ledger, term.fence).guard(run, driver.drive(pipeline))
                watch.cancel()
        finally:
            self._pool.close_idle()


async def _watch(term: election.Term, engine: DaskEngine) -> None:
    while not engine.workers:
        await asyncio.sleep(POLL_SECONDS)
    while term.alive and engine.workers:
        await asyncio.sleep(1)
    raise DeposedError


def _has_exited(leader: election.Leader) -> bool:
    if leader.address != socket.gethostname():
        return False  # Machines can share a home.
    try:
        return bool(psutil.Process(int(leader.name)).status() == psutil.STATUS_ZOMBIE)
    except psutil.NoSuchProcess:
        return True
