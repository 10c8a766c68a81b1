"""The process of a store, a worker or a coordinator, and the supervisor's handle on it.

The supervisor asks over a pipe, and the process answers with its state and its metrics.
"""

import logging
import os
import sys
import threading
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Final

from prometheus_client import REGISTRY, Metric

from graphquilt import logs
from graphquilt.cluster import processes
from graphquilt.cluster.reports import RoleState
from graphquilt.home import DATA_DIR_VARIABLE, Home, Node, Port, Role

log = logging.getLogger(__name__)

_TIMEOUT_SECONDS: Final = 0.4


class RoleProcess:
    def __init__(self, home: Home, node: Node, role: Role, data_dir: Path) -> None:
        self._role = role
        self._command = [sys.executable, "-m", __name__, role, home.location, node.name]
        self._environment = os.environ | {DATA_DIR_VARIABLE: str(data_dir)}
        self._pipe, _ = Pipe()
        self._asking = threading.Lock()
        self._code_version: str | None = None

    def run(self) -> None:
        self._pipe, theirs = Pipe()
        with theirs, processes.child(self._command, env=self._environment, stdin=theirs.fileno()) as process:
            log.info("started", extra={"role": self._role, "pid": process.pid})
            log.warning("ended", extra={"role": self._role, "exit_code": process.wait()})

    def state(self) -> RoleState:
        state, _ = self._ask()
        # A worker starts again for every new leader, and does not know its version until it has joined.
        self._code_version = state.code_version = state.code_version or self._code_version
        return state

    def metrics(self) -> list[Metric]:
        _, metrics = self._ask()
        return metrics

    def _ask(self) -> tuple[RoleState, list[Metric]]:
        pipe = self._pipe
        answer: tuple[RoleState, list[Metric]] = RoleState(), []
        with self._asking, suppress(OSError, EOFError):
            while pipe.poll():
                pipe.recv()  # This is the late answer to an earlier question.
            pipe.send(None)
            if pipe.poll(_TIMEOUT_SECONDS):
                answer = pipe.recv()
        return answer


def main() -> None:
    """Each process imports only its own role's code."""
    _, role, location, name = sys.argv
    home = Home(location)
    node = home.require_cluster().node(name)
    state = RoleState()
    logs.configure(node=name, role=role)
    threading.Thread(target=_answer_supervisor, args=[state], daemon=True).start()
    if role == "store":
        from graphquilt.storage.node import serve
        from graphquilt.storage.wire import listen

        tls = home.credentials.server_context()
        cores = None if "store" in node.roles else node.slots
        listener = listen(node.listen, node.port_of(Port.STORE))
        state.waiting_for = None
        serve(name, home.data_dir(name) / "store", listener, tls, cores=cores)
    elif role == "coordinator":
        from graphquilt.cluster import coordinator

        coordinator.serve(home, node, state)
    else:
        from graphquilt.cluster import worker

        worker.serve(home, node, state)


def _answer_supervisor(state: RoleState) -> None:
    supervisor = Connection(sys.stdin.fileno())
    while True:
        supervisor.recv()
        supervisor.send((state, list(REGISTRY.collect())))


if __name__ == "__main__":
    main()
