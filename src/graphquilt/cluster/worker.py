"""The worker role: stay connected to every coordinator, and run the tasks of the one that leads.

A worker reads the catalog only when it has long had no leader, so a healthy cluster puts no load on etcd.
"""

import asyncio
import logging
import os
import random
import time
from contextlib import closing, suppress
from functools import cached_property
from typing import Final

from distributed.comm.addressing import get_address_host_port

from graphquilt.cluster import election, metrics
from graphquilt.cluster.dask_engine import dask_setup
from graphquilt.cluster.dask_engine.task_worker import TaskWorker
from graphquilt.cluster.task_processes.process_pool import ProcessPool
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Port
from graphquilt.storage.catalog import Catalog

log = logging.getLogger(__name__)

POLL_SECONDS: Final = 0.2
PROBE_SECONDS: Final = 2.0
DOUBT_SECONDS: Final = 10.0
"""After this long without a leader, the catalog is asked for one that our `cluster.toml` does not list."""
FLEET_JOINS_PER_SECOND: Final = 200
"""Workers spread out their joins, or a coordinator would spend its time on handshakes that have timed out."""


def joining_seconds(workers: int) -> float:
    """Every worker dials a coordinator within this time of its starting to listen."""
    return max(POLL_SECONDS, workers / FLEET_JOINS_PER_SECOND)


def serve(home: Home, name: str) -> None:
    with closing(ProcessPool(home.path, name)) as pool, closing(home.catalog()) as catalog:
        asyncio.run(_Follower(home, name, pool, catalog).follow())


class _Follower:
    def __init__(self, home: Home, name: str, pool: ProcessPool, catalog: Catalog) -> None:
        self._home, self._pool, self._catalog = home, pool, catalog
        self._cluster = home.require_cluster()
        self._node = self._cluster.node(name)

    @cached_property
    def _worker(self) -> TaskWorker:
        slots = self._node.slots or len(os.sched_getaffinity(0))
        return TaskWorker(self._pool, self._pool.code_version, name=self._node.name, slots=slots)

    async def follow(self) -> None:
        await self._pool.warm()
        metrics.announce(self._pool.code_version)
        known = {node.url(Port.SCHEDULER, "tls") for node in self._cluster.having("coordinator")}
        async with asyncio.TaskGroup() as group:
            group.create_task(self._worker.keep_reporting())
            for address in known:
                group.create_task(self._work_for(address))
            while True:
                await self._until_leaderless()
                with suppress(UnavailableError):
                    leader = await asyncio.to_thread(election.leader, self._catalog)
                    if leader and leader.address not in known:
                        known.add(leader.address)
                        group.create_task(self._work_for(leader.address))

    async def _until_leaderless(self) -> None:
        since = time.monotonic()
        while time.monotonic() - since < DOUBT_SECONDS:
            await asyncio.sleep(POLL_SECONDS)
            metrics.READY.set(self._worker.has_leader)
            if self._worker.has_leader:
                since = time.monotonic()

    async def _work_for(self, address: str) -> None:
        """Stay connected to this coordinator for ever, whether it leads or not."""
        while True:
            await asyncio.sleep(random.uniform(0, joining_seconds(len(self._cluster.having("worker")))))
            if await _is_listening(address):
                try:
                    await self._worker.serve(address, dask_setup.mutual_tls(self._home.credentials))
                except (OSError, TypeError, ValueError) as error:  # The last two mean another protocol.
                    log.warning("cannot work for a coordinator", extra={"at": address, "reason": repr(error)})
                    await asyncio.sleep(PROBE_SECONDS)


async def _is_listening(address: str) -> bool:
    """Dask would dial a dead machine at ever longer intervals, and so would be slow to notice its return."""
    try:
        async with asyncio.timeout(PROBE_SECONDS):
            _, writer = await asyncio.open_connection(*get_address_host_port(address))
    except OSError:
        return False
    writer.close()
    return True
