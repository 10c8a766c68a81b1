"""The ways to run in which `graphquilt run` is itself the driver: embedded, and on stock Dask or Ray.

Each is made to look like a cluster of ours, so that the same clients, readers and rules serve for all.
"""

import os
import re
import secrets
import shutil
import signal
import socket
import subprocess
import sysconfig
import tempfile
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass, field
from functools import cached_property
from multiprocessing import get_context
from multiprocessing.managers import BaseManager
from pathlib import Path
from typing import Any, ClassVar, Literal
from unittest import mock

import psutil

from graphquilt.driver import election
from graphquilt.home import DATA_DIR_VARIABLE, Home
from tests.bucket_proxy import BAD_WEATHER, BucketProxy, Trouble
from tests.conftest import S3_BUCKET, S3_READER_KEY, s3_environment, serving_s3
from tests.engines.offline_ray import offline_ray
from tests.faults import signals
from tests.faults.commands import HANG_SECONDS, Commands
from tests.faults.history import Json

Mode = Literal["cluster", "folder", "bucket", "dask", "ray"]

WORKERS = ("worker-0", "worker-1", "worker-2")
HOST = f"127.1.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
"""Ray has some fixed ports, and would replace 127.0.0.1 with an address that other machines can reach."""
UNNEEDED = "nobody needs to"
"""Who leads while no driver is awake."""


class Machines:
    """A stock scheduler and its workers. Each has a session, a disk and a log of its own."""

    def __init__(self, mode: Mode, home: Path, environment: Mapping[str, str]) -> None:
        self._mode = mode
        self._home = home
        self._environment = environment
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self.replaced: Counter[str] = Counter()
        """A worker joins under a new name when its count is raised."""
        with socket.create_server((HOST, 0)) as probe:
            self._port = probe.getsockname()[1]
        self.address = f"{'ray' if mode == 'ray' else 'tcp'}://{HOST}:{self._port}"

    def up(self) -> None:
        """Stock workers do not outlast their scheduler, so they are started again with it."""
        if self._is_down("scheduler"):
            self.down()
        for name in filter(self._is_down, ("scheduler", *WORKERS)):
            self._start(name)

    def down(self) -> None:
        signals.kill(self.nodes())
        while self._processes:
            self._processes.popitem()[1].wait()

    def nodes(self) -> list[Json]:
        scratch = "graphquilt-*" if self._mode == "ray" else "*/worker-*/graphquilt-*"
        return [
            _node(name, name.partition("-")[0], process.pid, self._home / "nodes" / name, scratch)
            for name, process in self._processes.copy().items()
        ]

    def _is_down(self, name: str) -> bool:
        return name not in self._processes or self._processes[name].poll() is not None

    def _start(self, name: str) -> None:
        disk = self._home / "nodes" / name
        disk.mkdir(parents=True, exist_ok=True)
        own = {DATA_DIR_VARIABLE: str(disk), "TMPDIR": str(disk), "PYTHONUNBUFFERED": "1"}
        line = self._ray_command(name) if self._mode == "ray" else self._dask_command(name)
        path = self._home / "logs" / f"{name}.log"
        with path.open("a") as log:
            before = log.tell()
            self._processes[name] = subprocess.Popen(
                f"{sysconfig.get_path('scripts')}/{line}".split(),
                env={**os.environ, **self._environment, **own},
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        ready = re.compile(rb"Ray runtime started|Scheduler at|Registered to")
        if not signals.wait(lambda: ready.search(path.read_bytes(), before), 120, pause=0.2):
            raise TimeoutError(f"{name} did not start: see {path}")

    def _dask_command(self, name: str) -> str:
        common = f"--host {HOST} --no-dashboard --dashboard-address {HOST}:0"
        if name == "scheduler":
            return f"dask scheduler {common} --port {self._port}"
        return (
            f"dask worker {self.address} {common} --no-nanny --nthreads 1 --name {name}.{self.replaced[name]}"
        )

    def _ray_command(self, name: str) -> str:
        common = f"ray start --node-ip-address={HOST} --object-store-memory=100000000 --block"
        if name == "scheduler":
            return f"{common} --head --port={self._port} --include-dashboard=false --num-cpus=0"
        return f"{common} --address={HOST}:{self._port} --num-cpus=1"


@dataclass(frozen=True)
class JobSystem(Commands):
    """Runs each driver on a machine of its own, and repeats the command if that machine is killed."""

    machines: Machines | None = None
    proxy: Any = None
    """The `_RemoteProxy`."""
    drivers: dict[subprocess.Popen[str], tuple[object, ...]] = field(default_factory=dict)
    """Each with its arguments."""
    warnings: list[str] = field(default_factory=list)
    """What the drivers have said of their workers since the last fault was healed."""

    finishes_runs_alone: ClassVar[bool] = False

    def attempt(self, *arguments: object, seconds: float = HANG_SECONDS) -> tuple[int | None, str, str]:
        if arguments[0] != "run":
            return super().attempt(*arguments, seconds=seconds)
        deadline = time.time() + seconds
        while True:
            code, output, errors = self._drive(arguments, deadline)
            if code != -signal.SIGKILL:
                return code, output, errors[-600:].strip()

    def up(self) -> None:
        self.warnings.clear()
        if self.machines:
            self.machines.up()

    def down(self) -> None:
        signals.kill(self._driver_nodes())
        if self.machines:
            self.machines.down()

    def for_readers(self, folder: Path) -> Commands:
        """This process has only a reader's key to the bucket."""
        return Commands(self.home, url=self.url)

    def nodes(self) -> list[Json]:
        others = self.machines.nodes() if self.machines else []
        return [node | {"failing": bool(self.warnings)} for node in self._driver_nodes() + others]

    def leaders(self) -> list[str]:
        awake = [node["name"] for node in self._driver_nodes() if _is_awake(node["pgid"])]
        leader = self.leader()
        return [name for name in awake if name == leader] if awake else [UNNEEDED]

    def leader(self) -> str | None:
        """The process ID that the catalog names."""
        with closing(self._home.catalog()) as catalog:
            leader = election.leader(catalog)
        return leader.name.partition("@")[0] if leader else None

    @cached_property
    def _home(self) -> Home:
        return Home(self.location)

    def _driver_nodes(self) -> list[Json]:
        disk = self.home / "nodes" / "local"
        scratch = "graphquilt-*/scratch" if self.url else "../../blobs"
        return [
            _node(str(driver.pid), "leader", driver.pid, disk, scratch) | {"arguments": arguments}
            for driver, arguments in self.drivers.copy().items()
        ]

    def _drive(self, arguments: tuple[object, ...], deadline: float) -> tuple[int | None, str, str]:
        where = ("--scheduler", self.machines.address) if self.machines else ("--workers", 2)
        with tempfile.TemporaryFile("w+") as said:
            driver = subprocess.Popen(
                self.line(*arguments, *where),
                env={**os.environ, **self.environment},
                stdout=said,
                stderr=said,
                text=True,
                start_new_session=True,
            )
            self.drivers[driver] = arguments
            code = None
            with suppress(subprocess.TimeoutExpired):
                code = driver.wait(deadline - time.time())
            driver.kill()
            driver.wait()
            del self.drivers[driver]
            said.seek(0)
            text = said.read()
        self.warnings.extend(re.findall(r"warning: .* (?:cannot take part|keeps failing)", text))
        with (self.home / "logs" / "drivers.log").open("a") as log:
            log.write(f"--- {driver.pid} of {arguments[3]} ended with {code} at {time.time():.2f}\n{text}")
        return code, text, text


class _RemoteProxy(BucketProxy):
    def set_weather(self, trouble: Trouble) -> str:
        """Returns its endpoint."""
        self.trouble = trouble
        return self.endpoint


class _Elsewhere(BaseManager):
    """The readers in this process would starve a proxy of the GIL."""


_Elsewhere.register("proxy", _RemoteProxy)


@contextmanager
def installed(
    mode: Mode, home: Path, environment: Mapping[str, str], seed: int, settings: str, zones: int = 0
) -> Iterator[Commands]:
    """A bucket is always in bad weather."""
    if mode == "cluster":
        yield Commands(home, environment, zones=zones)
        return
    local = home / "nodes" / "local"
    local.mkdir(parents=True)
    (home / "logs").mkdir()
    environment = {**environment, DATA_DIR_VARIABLE: str(local), "TMPDIR": str(local)}
    if mode == "folder":
        yield JobSystem(home, environment)
        return
    with ExitStack() as stack:
        (home / "s3").mkdir()
        stack.callback(shutil.rmtree, home / "s3")
        endpoint = stack.enter_context(serving_s3(home / "s3"))
        url = f"s3://{S3_BUCKET}/home"
        stack.enter_context(mock.patch.dict(os.environ, s3_environment(endpoint)))
        Home(url).storage.files().put("graphquilt.toml", settings.encode())
        elsewhere: Any = stack.enter_context(_Elsewhere(ctx=get_context("spawn")))
        proxy = elsewhere.proxy(endpoint, seed)
        keys = s3_environment(proxy.set_weather(BAD_WEATHER))
        os.environ.update(keys, AWS_ACCESS_KEY_ID=S3_READER_KEY)
        environment |= keys
        if mode == "ray":
            sockets = stack.enter_context(tempfile.TemporaryDirectory())  # They need a short path.
            environment |= {"RAY_TMPDIR": sockets} | offline_ray(Path(sockets))
            environment |= {"RAY_AUTH_MODE": "token", "RAY_AUTH_TOKEN": secrets.token_hex()}
        machines = None if mode == "bucket" else Machines(mode, home, environment)
        yield JobSystem(home, environment, url, machines, proxy)


def _node(name: str, role: str, pid: int, disk: Path, scratch: str) -> Json:
    """As `cluster status` would describe it. `scratch` matches the folders on its disk that hold scratch."""
    return {
        "name": name,
        "roles": [role],
        "pgid": pid,
        "data_dir": disk,
        "scratch": scratch,
        "is_stock": True,
    }


def _is_awake(pid: int) -> bool:
    with suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE)
    return False
