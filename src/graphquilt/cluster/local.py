"""A whole cluster on this machine. Each node is a process group with its own loopback ports and folder."""

import os
import random
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import Final, TextIO

import psutil

from graphquilt.cluster import processes, reports, restore
from graphquilt.cluster.membership.etcd import find_etcd
from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.hangs import lock_within
from graphquilt.home import Home, Port
from graphquilt.home.setup import create_cluster
from graphquilt.paths import LOCK_SECONDS, PYTHON, private_folder, with_our_imports
from graphquilt.upgrade import COMMAND, UpgradeNeededError

LOOPBACK: Final = "127.0.0.1"
DEFAULT_WORKERS: Final = 4
DEFAULT_STORES: Final = 3

_BASE_PORTS = [*range(20_000, 29_990, len(Port)), *range(61_000, 65_520, len(Port))]
"""These avoid the ports that others hand out: Ray below 20000, and Kubernetes and Linux from 30000."""
_PATIENCE_SECONDS = 180
_PATIENCE_WITH_PAUSED_SECONDS = 20


def create(
    home: Home, workers: int | None = None, stores: int | None = None, zones: int | None = None
) -> None:
    """Write the cluster's description. If there already is one, any counts that are given must match it."""
    find_etcd()
    with _locked(home.path / "locks" / ".create"):
        if not home.description_file.exists():
            create_cluster(home, _describe(workers, stores, zones or 0))
    cluster = home.require_cluster()
    if any(node.listen != LOOPBACK for node in cluster.nodes):
        raise UsageError(f"{home.path} describes real machines: run `graphquilt node` on each of them")
    has_workers = len(cluster.having("worker"))
    has_stores = len(cluster.having("store"))
    if (workers and workers != has_workers) or (stores and stores != has_stores):
        raise UsageError(f"{home.path} already has {has_workers} workers and {has_stores} stores")
    if zones and zones != (has_zones := len(set(cluster.zones.values()))):
        raise UsageError(f"{home.path} already has {has_zones} zones: set each node's `zone` in cluster.toml")


def up(home: Home) -> list[str]:
    """Start the nodes that are down, wait until all are ready, and return the names of any paused nodes.

    Paused nodes are left as they are. The others may be unable to get ready without them, so in that case we
    wait only briefly, and running out of time is not an error.
    """
    cluster = home.require_cluster()
    nodes = cluster.nodes
    started: dict[str, int] = {}
    ready: set[str] = set()
    began = time.monotonic()
    while True:
        down = [node.name for node in nodes if not processes.supervisor_pid(home, node.name)]
        for name in down:
            _ensure_started(home, name, started)
            ready.discard(name)
        paused = [node.name for node in nodes if processes.is_paused(home, node.name)]
        pending = [node for node in nodes if node.name not in ready and node.name not in paused]
        waited = time.monotonic() - began
        if not pending or (paused and waited > _PATIENCE_WITH_PAUSED_SECONDS):
            return paused
        # Nothing is ready before the catalog is, and asking every node would only slow its start.
        asked = [node for node in pending if "catalog" in node.roles] or pending
        answers = reports.ask(home, asked)
        waiting = {name: report.waiting for name, report in answers.items()}
        if not down and restore.is_needed(home, answers):
            if not any(report.catalog_epoch for report in answers.values()):
                raise UpgradeNeededError(home.location)
            restore.restore(home)
        if not down and any(COMMAND in reasons.values() for reasons in waiting.values()):
            raise UpgradeNeededError(home.location)
        # Wait until every supervisor holds its lock, or `cluster down` would miss those still starting.
        if not down and {reasons.get("catalog") for reasons in waiting.values()} == {reports.NO_CATALOG}:
            raise UnavailableError(f"the catalog waits for {reports.NO_CATALOG}")
        if waited > _PATIENCE_SECONDS:
            late = asked[0].name
            why = waiting.get(late, "no answer")
            raise UnavailableError(f"{late} is not ready ({why}): see {log_file(home, late)}")
        ready |= {name for name, reasons in waiting.items() if not reasons}
        time.sleep(0.2)


def down(home: Home) -> None:
    """Kill the nodes on this machine, paused ones too, and wait until they are gone. Their data stays."""
    pids = (processes.supervisor_pid(home, node.name) for node in home.require_cluster().nodes)
    kill_groups({pid for pid in pids if pid})


def kill_groups(groups: set[int]) -> None:
    for group in groups:
        with suppress(ProcessLookupError):
            os.killpg(group, signal.SIGKILL)
    while any(_is_alive_in(pid, groups) for pid in psutil.pids()):
        time.sleep(0.02)


def start(home: Home, name: str) -> int:
    """Start one node's supervisor, detached. Returns its pid, which is also its group's."""
    log_file(home, name).parent.mkdir(exist_ok=True)
    command = [*PYTHON, "-m", "graphquilt", "node", "--home", str(home.path), "--name", name]
    streams = [
        (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
        (os.POSIX_SPAWN_OPEN, 1, str(log_file(home, name)), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644),
        (os.POSIX_SPAWN_DUP2, 1, 2),
    ]
    return os.posix_spawn(sys.executable, command, with_our_imports(), file_actions=streams, setsid=True)


def log_file(home: Home, name: str) -> Path:
    return home.path / "logs" / f"{name}.log"


def _ensure_started(home: Home, name: str, started: dict[str, int]) -> None:
    """Start a node that is down, unless we have done so and it is still starting."""
    if name in started:
        has_ended, status = os.waitpid(started[name], os.WNOHANG)
        if not has_ended:
            return
        if os.WIFEXITED(status):
            raise GraphquiltError(f"{name} could not start: see {log_file(home, name)}")
    started[name] = start(home, name)


def _is_alive_in(pid: int, groups: set[int]) -> bool:
    with suppress(ProcessLookupError, psutil.NoSuchProcess):
        if os.getpgid(pid) in groups:
            process = psutil.Process(pid)
            # A process shows as a zombie while its other threads, still ending, hold its files open.
            return bool(process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1)
    return False


def _describe(workers: int | None, stores: int | None, zones: int = 0) -> list[dict[str, object]]:
    """Each role is dealt out over the zones. Of four members in three zones, two would be lost together."""
    counts = {
        "catalog": 6 if zones == 3 else 4,
        "coordinator": 2,
        "store": stores or max(DEFAULT_STORES, zones),
        "worker": workers or DEFAULT_WORKERS,
    }
    if zones > max(counts.values()):
        raise UsageError(f"{zones} zones need at least {zones} stores or workers")
    nodes = [(role, number) for role, count in counts.items() for number in range(count)]
    return [
        {
            "name": f"{role}-{number}",
            "roles": [role],
            "host": LOOPBACK,
            "listen": LOOPBACK,
            "port": port,
            "slots": 1,
            "zone": f"zone-{number % zones}" if zones else None,
        }
        for (role, number), port in zip(nodes, take_base_ports(len(nodes)), strict=True)
    ]


def take_base_ports(count: int) -> list[int]:
    """Hand out ports in rotation, using a counter that all clusters on this machine share.

    A port that is free now may belong to a cluster that is just starting, or to a node that is down.
    """
    folder = private_folder(Path(tempfile.gettempdir()), f"graphquilt-ports-{os.getuid()}")
    with _locked(folder / "last") as cursor:
        last = cursor.read()
        after = int(last) if last.isdigit() else random.choice(_BASE_PORTS)
        free = filter(_is_free, sorted(_BASE_PORTS, key=lambda port: port <= after))
        ports = list(islice(free, count))
        if len(ports) < count:
            raise UsageError(f"this machine has free ports for {len(ports)} nodes, not {count}")
        cursor.seek(0)
        cursor.write(str(ports[-1]))
    return ports


def _is_free(base_port: int) -> bool:
    return not any(processes.is_taken(LOOPBACK, base_port + service) for service in Port)


@contextmanager
def _locked(path: Path) -> Iterator[TextIO]:
    path.parent.mkdir(parents=True, exist_ok=True)
    with os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+") as file:
        if not lock_within(file.fileno(), LOCK_SECONDS):
            raise UnavailableError(f"another command has locked {path} for {LOCK_SECONDS:g} s: end it")
        yield file
