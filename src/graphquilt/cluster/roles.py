"""Starts and watches the roles that are Python processes: the store, the worker and the coordinator."""

import logging
import os
import socket
import sys
import threading
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path

from prometheus_client import Metric

from graphquilt.cluster import metrics, processes
from graphquilt.home import DATA_DIR_VARIABLE, Home, Node, Port, Role
from graphquilt.storage.ownership import Stamp, WrongOwnerError

log = logging.getLogger(__name__)

_TIMEOUT_SECONDS = 0.4


class PythonRole:
    def __init__(self, home: Home, node: Node, role: Role, data_dir: Path) -> None:
        self._node = node
        self._role = role
        self._data_dir = data_dir
        self._command = [sys.executable, "-m", f"{__package__}.role_process", role, str(home.path), node.name]
        self._env = {**os.environ, DATA_DIR_VARIABLE: str(data_dir)}
        self._pipe: Connection | None = None
        self._pipe_lock = threading.Lock()
        self.code_version: str | None = None
        """The version seen at the latest scrape. Only workers and coordinators have one."""
        self._unreachable: dict[str, float] = {}

    def run(self) -> None:
        ours, theirs = Pipe()
        with self._pipe_lock:
            self._pipe = ours
        command = [*self._command, str(theirs.fileno())]
        with theirs, processes.child(command, env=self._env, pass_fds=[theirs.fileno()]) as process:
            log.info("started", extra={"role": self._role, "pid": process.pid})
            log.warning("ended", extra={"role": self._role, "exit_code": process.wait()})

    def waiting_for(self) -> str | None:
        if self._role == "store":
            return None if self._is_listening(Port.STORE) else self._why_the_store_is_closed()
        if any(family.name == metrics.READY_NAME and family.samples[0].value for family in self.metrics()):
            return None
        return "a coordinator to join" if self._role == "worker" else "the election"

    def metrics(self) -> list[Metric]:
        with self._pipe_lock:
            families = metrics.scrape(self._pipe, _TIMEOUT_SECONDS) if self._pipe else []
        for version in metrics.values(families, metrics.CODE_VERSION_NAME, "version"):
            self.code_version = version
        self._unreachable = metrics.values(families, metrics.UNREACHABLE_NAME, "store")
        return families

    def unreachable(self) -> dict[str, float]:
        """As of the latest scrape."""
        return self._unreachable

    def _why_the_store_is_closed(self) -> str:
        try:
            Stamp(self._data_dir / "store", self._node.name).check()
        except (WrongOwnerError, OSError) as error:
            return f"a disk of its own: {error}"
        return "its port to open"

    def _is_listening(self, service: Port) -> bool:
        with socket.socket() as probe:
            probe.settimeout(_TIMEOUT_SECONDS)
            return probe.connect_ex((self._node.listen, self._node.port_of(service))) == 0
