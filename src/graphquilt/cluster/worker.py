"""The worker role: a stock Dask worker that is pointed at the leader's scheduler.

It joins one leader after another. If anything goes wrong it ends, and the supervisor starts another.
"""

import asyncio
import logging
import os
import random
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING, Final, NoReturn

from graphquilt.cluster import dask_setup, processes
from graphquilt.cluster.handicaps import LOSS_METRIC, LossMeter
from graphquilt.cluster.reports import NO_LEADER, RoleState
from graphquilt.cores import usable_cores
from graphquilt.driver import election
from graphquilt.engines.task_processes import HOME_VARIABLE, fork_server_of_node
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node, Port
from graphquilt.runs.ledger import LEADER
from graphquilt.storage.transport import wire

if TYPE_CHECKING:
    from distributed import Worker

log = logging.getLogger(__name__)

LOOK_SECONDS: Final = 0.1
LEAVE_SECONDS: Final = 10.0
POLL_SECONDS: Final = 0.2
FLEET_POLLS_PER_SECOND: Final = 200
"""In a large fleet the workers ask for the leader less often, which also spreads out their joins."""
JOIN_SECONDS: Final = 60
"""A scheduler that still lists our address, as after a power cut, never answers. So we end, and try anew."""


def serve(home: Home, node: Node, state: RoleState) -> NoReturn:
    state.waiting_for = NO_LEADER
    os.environ[HOME_VARIABLE] = home.location
    with suppress(OSError):  # The leader is told if this fails again.
        fork_server_of_node(node.name)
    dask_setup.configure()
    asyncio.run(_Service(home, node, state).give())


def poll_seconds(workers: int) -> float:
    """A pause that is drawn at random, so that the workers of a fleet do not all ask at once."""
    return random.uniform(0.5, 1.5) * max(POLL_SECONDS, workers / FLEET_POLLS_PER_SECOND)


def _leaders(home: Home) -> Iterator[str]:
    """The address of the leader's scheduler, again and again, whenever there is a leader.

    Each poll goes to a single member. A quorum is asked only if that tells of a new leader.
    """
    catalog = home.clients.catalog()
    workers = len(home.require_cluster().having("worker"))
    leader = None
    while True:
        time.sleep(poll_seconds(workers))
        with suppress(UnavailableError):
            if hint := catalog.hint(LEADER):
                if not (leader and leader.fence == hint.revision):
                    leader = election.leader(catalog)
                if leader:
                    yield leader.address


class _Service:
    def __init__(self, home: Home, node: Node, state: RoleState) -> None:
        self._home = home
        self._node = node
        self._state = state
        self._loss = LossMeter()
        self._leader = ""
        """The address of its scheduler."""
        self._joining = ""

    async def give(self) -> NoReturn:
        self._loss.start()
        threading.Thread(target=self._follow_leaders, daemon=True).start()
        try:
            while True:
                scheduler = self._leader
                if await self._is_led_by(scheduler):
                    await self._work(scheduler)
                    if await self._is_led_by(scheduler):
                        break  # It has dropped us, so the fault may be ours.
                await asyncio.sleep(LOOK_SECONDS)
        except Exception:
            log.exception("cannot work for the leader")
        os._exit(0)  # Returning would wait for ever for Dask's task that closes, and for our own threads.

    async def _is_led_by(self, scheduler: str) -> bool:
        """A leader that has died is named until another is elected, and Dask would keep calling it."""
        listens = scheduler == self._leader != "" and await asyncio.to_thread(processes.listens, scheduler)
        return listens and scheduler == self._leader

    def _follow_leaders(self) -> None:
        try:
            for leader in _leaders(self._home):
                self._leader = leader
                if self._joining not in ("", leader):
                    break  # Dask cannot call a join off.
        except Exception:
            log.exception("cannot tell who leads")
        os._exit(0)

    async def _work(self, scheduler: str) -> None:
        from distributed import Status

        state = self._state
        worker = await self._join(scheduler)
        until_ready = state.waiting_for
        while worker.status == Status.running and scheduler == self._leader:
            machine = getattr(worker.plugins.get(dask_setup.ENGINE_NAME), "machine", None)
            state.code_version = machine and machine.code_version
            state.waiting_for = None if machine else until_ready
            await asyncio.sleep(LOOK_SECONDS)
        state.waiting_for = NO_LEADER
        log.info("leaving the leader")
        with _ending_after(LEAVE_SECONDS):
            await worker.close(timeout=LEAVE_SECONDS / 10, executor_wait=False)

    async def _join(self, scheduler: str) -> "Worker":
        from distributed import Worker

        node = self._node
        # Any port serves, since we tell the scheduler. A firewall may let only the usual one through.
        port = node.port_of(Port.WORKER)
        if processes.is_taken(node.listen, port):
            reason = f"the leader to reach it on a spare port, since another program has taken {port}"
            self._state.waiting_for = reason
            with wire.listen(node.listen, 0) as spare:
                _, port = spare.getsockname()
        self._joining = scheduler
        with _ending_after(JOIN_SECONDS):
            worker: Worker = await Worker(
                scheduler,
                name=node.name,
                port=port,
                nthreads=node.slots or usable_cores(),
                contact_address=f"tls://{node.host}:{port}",
                metrics={LOSS_METRIC: lambda _: self._loss.share},
                memory_limit=0,  # The tasks' memory is in other processes.
                **dask_setup.server_options(self._home, node),
            )
        self._joining = ""
        worker.http_server.stop()
        return worker


@contextmanager
def _ending_after(seconds: float) -> Iterator[None]:
    timer = threading.Timer(seconds, os._exit, [0])
    timer.start()
    yield
    timer.cancel()
