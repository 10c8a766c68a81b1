"""The worker role: find the leader, run its tasks, and find the next leader when it is gone.

A worker reads the catalog only while its leader does not answer, so a healthy cluster puts no load on etcd.
"""

import asyncio
import logging
import os
import random
from contextlib import closing, suppress
from typing import Final

from graphquilt.cluster import election, metrics
from graphquilt.cluster.dask_engine import dask_setup
from graphquilt.cluster.dask_engine.dask_worker import TaskWorker, working_for
from graphquilt.cluster.task_processes.process_pool import ProcessPool
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Port
from graphquilt.storage.catalog import Catalog

log = logging.getLogger(__name__)

DOUBT_SECONDS: Final = 1.5
"""How long a heartbeat may go unanswered before the catalog is asked who leads."""
FLEET_READS_PER_SECOND: Final = 400
"""How often all the workers together ask the catalog who leads, while they have no leader."""
SHORTEST_POLL_SECONDS: Final = 0.2
FLEET_JOINS_PER_SECOND: Final = 50
"""Workers spread out their joins, or a new leader would spend its time on handshakes that have timed out."""


def serve(home: Home, name: str) -> None:
    with closing(ProcessPool(home.path, name)) as pool, closing(home.catalog()) as catalog:
        asyncio.run(_Follower(home, name, pool, catalog).follow())


class _Follower:
    def __init__(self, home: Home, name: str, pool: ProcessPool, catalog: Catalog) -> None:
        self._home, self._pool, self._catalog = home, pool, catalog
        cluster = home.require_cluster()
        self._node = cluster.node(name)
        self._poll_seconds = max(
            SHORTEST_POLL_SECONDS, len(cluster.having("worker")) / FLEET_READS_PER_SECOND
        )
        self._joining_seconds = len(cluster.having("worker")) / FLEET_JOINS_PER_SECOND
        self._worker: TaskWorker | None = None

    async def follow(self) -> None:
        await self._pool.warm()
        metrics.announce(self._pool.code_version)
        while True:
            leader = await self._next_leader(after=None)
            work = asyncio.create_task(self._work_for(leader))
            successor = asyncio.create_task(self._next_leader(after=leader))
            await asyncio.wait([work, successor], return_when=asyncio.FIRST_COMPLETED)
            work.cancel()
            successor.cancel()
            with suppress(asyncio.CancelledError):
                await work
            if successor.cancelled() or not successor.done():
                await self._pause()

    async def _next_leader(self, after: election.Leader | None) -> election.Leader:
        """Wait for a leader other than `after`, and return it."""
        while True:
            if after:
                await self._pause()
            if self._worker and self._worker.seconds_unanswered < DOUBT_SECONDS:
                continue
            with suppress(UnavailableError):
                leader = await asyncio.to_thread(election.leader, self._catalog)
                if leader and leader != after:
                    return leader
            if not after:
                await self._pause()

    async def _pause(self) -> None:
        await asyncio.sleep(self._poll_seconds * random.uniform(0.5, 1.5))

    async def _work_for(self, leader: election.Leader) -> None:
        node = self._node
        await asyncio.sleep(random.uniform(0, self._joining_seconds))
        try:
            async with working_for(
                leader.address,
                self._pool,
                self._pool.code_version,
                name=node.name,
                slots=node.slots or len(os.sched_getaffinity(0)),
                folder=self._home.data_dir(node.name) / "dask",
                host=node.listen,
                port=node.port_of(Port.WORKER),
                protocol="tls",
                security=dask_setup.mutual_tls(self._home.credentials),
            ) as self._worker:
                log.info("joined", extra={"leader": leader.name})
                metrics.READY.set(1)
                await self._worker.finished()  # type: ignore[no-untyped-call]
        except (OSError, RuntimeError) as error:
            log.warning("cannot work for the leader", extra={"leader": leader.name, "reason": repr(error)})
        finally:
            self._worker = None
            metrics.READY.set(0)
