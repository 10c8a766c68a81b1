"""A Dask cluster as a company would run it: stock commands, with nothing of ours in them."""

import os
import signal
import subprocess
import sysconfig
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import distributed

from graphquilt.cluster.local import take_base_ports
from tests.local_cluster import eventually


class StockDask:
    def __init__(self, folder: Path, environment: Mapping[str, str]) -> None:
        self.folder = folder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._environment = {**os.environ, **environment}
        # A port from the kernel's range may go to a worker first, which then waits for ever to join itself.
        [self._port] = take_base_ports(1)
        self.address = f"tcp://127.0.0.1:{self._port}"
        folder.mkdir(exist_ok=True)

    def start_scheduler(self) -> None:
        self._start("scheduler", "scheduler", "--port", self._port, "--dashboard-address", "127.0.0.1:0")

    def start_worker(
        self, name: str, threads: int = 1, port: int = 0, nanny: bool = False, **environment: str
    ) -> None:
        options = ["--name", name, "--nthreads", threads, "--local-directory", self.folder / "disks"]
        options += ["--worker-port", port]
        self._start(
            name, "worker", self.address, "--nanny" if nanny else "--no-nanny", *options, **environment
        )

    def client(self) -> distributed.Client:
        return distributed.Client(self.address, set_as_default=False, timeout=120)

    def wait_for_workers(self, count: int) -> None:
        with self.client() as client:
            eventually(lambda: len(client.nthreads()) == count)

    def signal(self, name: str, number: signal.Signals) -> None:
        os.killpg(self.processes[name].pid, number)

    def kill(self, *names: str) -> None:
        for name in names:
            with suppress(ProcessLookupError):
                self.signal(name, signal.SIGKILL)
            self.processes.pop(name).wait()

    def close(self) -> None:
        self.kill(*self.processes)

    def _start(self, name: str, *words: object, **environment: str) -> None:
        command = [
            Path(sysconfig.get_path("scripts"), "dask"),
            *words,
            "--host",
            "127.0.0.1",
            "--no-dashboard",
        ]
        with (self.folder / "log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)),
                env=self._environment | environment,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
