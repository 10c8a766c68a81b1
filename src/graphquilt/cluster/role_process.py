"""The process of a store, a worker or a coordinator, and the supervisor's handle on it.

The process keeps sending its state and its metrics through a pipe, so the supervisor never waits for it.
"""

import itertools
import logging
import math
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Final, Generic, TypeVar

from prometheus_client import REGISTRY, Metric

from graphquilt import logs
from graphquilt.cluster import processes
from graphquilt.cluster.reports import RoleState
from graphquilt.home import DATA_DIR_VARIABLE, Home, Node, Port, Role
from graphquilt.paths import PYTHON

T = TypeVar("T")
log = logging.getLogger(__name__)

_TELL_SECONDS: Final = 0.25
_TURNS_PER_METRICS: Final = 4
_SILENT_SECONDS: Final = 2.0


class RoleProcess:
    def __init__(self, home: Home, node: Node, role: Role, data_dir: Path) -> None:
        self._role = role
        self._command = [*PYTHON, "-m", __name__, role, home.location, node.name]
        self._environment = os.environ | {DATA_DIR_VARIABLE: str(data_dir)}
        self.state = RoleState()
        self._metrics: list[Metric] = []

    def run(self) -> None:
        ours, theirs = Pipe()
        with ours, processes.child(self._command, env=self._environment, stdin=theirs.fileno()) as process:
            theirs.close()
            log.info("started", extra={"role": self._role, "pid": process.pid})
            with suppress(EOFError, OSError):
                while process.poll() is None:
                    self.state, metrics = ours.recv() if ours.poll(_SILENT_SECONDS) else (RoleState(), [])
                    if metrics is not None:
                        self._metrics = metrics
            self.state = RoleState()
            log.warning("ended", extra={"role": self._role, "exit_code": process.wait()})

    def metrics(self) -> list[Metric]:
        return self._metrics


class SharedCall(Generic[T]):
    """A store's threads make one call of the catalog at a time. Each shares one that began after it came."""

    def __init__(self, call: Callable[[], T]) -> None:
        self._call = call
        self._turn = threading.Lock()
        self._began = -math.inf
        self._outcome: Future[T] = Future()

    def __call__(self) -> T:
        came = time.monotonic()
        with self._turn:
            if self._began <= came:
                self._began, self._outcome = time.monotonic(), Future()
                try:
                    self._outcome.set_result(self._call())
                except Exception as error:
                    self._outcome.set_exception(error)
            return self._outcome.result()


def main() -> None:
    """Each process imports only its own role's code."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # The supervisor ends us, once the node has drained.
    _, role, location, name = sys.argv
    home = Home(location)
    node = home.require_cluster().node(name)
    state = RoleState()
    logs.configure(node=name, role=role)
    processes.end_with_any_thread()
    threading.Thread(target=_tell_supervisor, args=[state], daemon=True).start()
    if role == "store":
        from graphquilt.storage.catalog.disk_list import OwnDisk
        from graphquilt.storage.catalog.ownership import catalog_identity
        from graphquilt.storage.catalog.versions import cluster_format
        from graphquilt.storage.transport.node import serve
        from graphquilt.storage.transport.wire import listen

        tls = home.credentials.server_context()
        cores = None if "store" in node.roles else node.slots
        listener = listen(node.listen, node.port_of(Port.STORE))
        state.waiting_for = None
        folder = home.data_dir(name) / "store"
        catalog = home.clients.catalog()  # Its connections last. It makes none before the store has forked.
        own_disk = OwnDisk(name, home.volume(name), catalog, partial(setattr, state, "waiting_for"))
        serve(
            name,
            folder,
            listener,
            tls,
            cores=cores,
            own_catalog=SharedCall(partial(catalog_identity, catalog)),
            own_format=SharedCall(partial(cluster_format, catalog)),
            own_disk=own_disk if "store" in node.roles else None,
        )
    elif role == "coordinator":
        from graphquilt.cluster import coordinator

        coordinator.serve(home, node, state)
    else:
        from graphquilt.cluster import worker

        worker.serve(home, node, state)


def _tell_supervisor(state: RoleState) -> None:
    supervisor = Connection(sys.stdin.fileno())
    for turn in itertools.cycle(range(_TURNS_PER_METRICS)):
        supervisor.send((state, None if turn else list(REGISTRY.collect())))
        time.sleep(_TELL_SECONDS)


if __name__ == "__main__":
    try:
        main()
    except Exception as error:
        processes.end("its role has failed", error)
