"""The worker role: a stock Dask worker that is pointed at the leader's scheduler.

When the leader changes or its scheduler is lost, this process simply ends, and the supervisor starts another.
"""

import asyncio
import logging
import os
import random
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Final, NoReturn

from graphquilt.cluster import dask_setup, processes
from graphquilt.cluster.handicaps import LOSS_METRIC, LossMeter
from graphquilt.cluster.reports import NO_LEADER, RoleState
from graphquilt.cores import usable_cores
from graphquilt.driver import election
from graphquilt.engines.task_processes import HOME_VARIABLE
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node, Port
from graphquilt.runs.ledger import LEADER
from graphquilt.storage.transport import wire

log = logging.getLogger(__name__)

POLL_SECONDS: Final = 0.2
FLEET_POLLS_PER_SECOND: Final = 200
"""In a large fleet the workers ask for the leader less often, which also spreads out their joins."""
JOIN_SECONDS: Final = 60
"""A scheduler that still lists our address, as after a power cut, never answers. So we end, and try anew."""


def serve(home: Home, node: Node, state: RoleState) -> NoReturn:
    state.waiting_for = NO_LEADER
    dask_setup.configure()
    os.environ[HOME_VARIABLE] = home.location
    leaders = _leaders(home)
    address = next(leaders)

    def end_with_leader() -> None:
        try:
            while next(leaders) == address:
                pass
            log.info("the leader has changed")
        except Exception:
            log.exception("cannot tell who leads")
        os._exit(0)

    threading.Thread(target=end_with_leader, daemon=True).start()
    try:
        asyncio.run(_work(home, node, address, state))
    except Exception:
        log.exception("cannot work for the leader")
    os._exit(0)  # Threads may still be waiting for tasks.


def poll_seconds(workers: int) -> float:
    """A pause that is drawn at random, so that the workers of a fleet do not all ask at once."""
    return random.uniform(0, 2 * max(POLL_SECONDS, workers / FLEET_POLLS_PER_SECOND))


def _leaders(home: Home) -> Iterator[str]:
    """The address of the leader's scheduler, again and again, whenever there is a leader.

    Each worker polls a single member, and asks a quorum only if that tells of a change.
    """
    cluster = home.require_cluster()
    catalog = home.clients.catalog()
    hints = home.clients.catalog(random.sample(cluster.gateways, len(cluster.gateways)), believes_one=True)
    workers = len(cluster.having("worker"))
    leader = None
    while True:
        time.sleep(poll_seconds(workers))
        with suppress(UnavailableError):
            hint = hints.hint(LEADER)
            if (hint and hint.revision) != (leader and leader.fence):
                leader = election.leader(catalog)
            if leader:
                yield leader.address


async def _work(home: Home, node: Node, scheduler: str, state: RoleState) -> None:
    from distributed import Status, Worker

    # Any port serves, since the worker tells the scheduler. A firewall may let only the usual one through.
    port = node.port_of(Port.WORKER)
    if processes.is_taken(node.listen, port):
        state.waiting_for = f"the leader to reach it on a spare port, since another program has taken {port}"
        with wire.listen(node.listen, 0) as spare:
            _, port = spare.getsockname()
    loss = LossMeter()
    loss.start()
    give_up = threading.Timer(JOIN_SECONDS, os._exit, [0])
    give_up.start()
    worker = await Worker(
        scheduler,
        name=node.name,
        port=port,
        nthreads=node.slots or usable_cores(),
        contact_address=f"tls://{node.host}:{port}",
        metrics={LOSS_METRIC: lambda _: loss.share},
        memory_limit=0,  # The tasks' memory is in other processes.
        **dask_setup.server_options(home, node),
    )
    give_up.cancel()
    worker.http_server.stop()
    until_ready = state.waiting_for
    while worker.status == Status.running:
        machine = getattr(worker.plugins.get(dask_setup.ENGINE_NAME), "machine", None)
        state.code_version = machine and machine.code_version
        state.waiting_for = None if machine else until_ready
        await asyncio.sleep(POLL_SECONDS)
    os._exit(0)  # Returning would cancel Dask's task that closes, and wait for ever for one that awaits it.
