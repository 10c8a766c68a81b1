"""Pausing and killing the nodes of a local cluster, as `cluster status` describes them."""

import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterator

import psutil

from tests.faults.history import Json


@contextlib.contextmanager
def paused(nodes: list[Json]) -> Iterator[None]:
    _signal(nodes, signal.SIGSTOP)
    try:
        yield
    finally:
        _signal(nodes, signal.SIGCONT)


def kill(nodes: list[Json]) -> None:
    _signal(nodes, signal.SIGSTOP)  # So that none sees another die.
    _signal(nodes, signal.SIGKILL)
    wait(lambda: not processes(nodes), 30)


def processes(nodes: list[Json]) -> list[psutil.Process]:
    groups = {node["pgid"] for node in nodes}
    return [process for process in psutil.process_iter() if _lives_in(process, groups)]


def wait(condition: Callable[[], object], seconds: float, pause: float = 0.03) -> bool:
    """Whether the condition came true in time."""
    deadline = time.time() + seconds
    while not (met := condition()) and time.time() < deadline:
        time.sleep(pause)
    return bool(met)


def _lives_in(process: psutil.Process, groups: set[int]) -> bool:
    try:
        return not groups.isdisjoint(_groups(process)) and process.status() != psutil.STATUS_ZOMBIE
    except (ProcessLookupError, psutil.NoSuchProcess):
        return False


def _groups(process: psutil.Process) -> tuple[int, int]:
    return os.getpgid(process.pid), os.getsid(process.pid)


def _signal(nodes: list[Json], number: signal.Signals) -> None:
    """Machines that are not ours may end by themselves, and have several process groups in their session."""
    for node in nodes:
        if not node.get("is_stock"):
            os.killpg(node["pgid"], number)
            continue
        with contextlib.suppress(ProcessLookupError):
            os.killpg(node["pgid"], number)
        for process in processes([node]):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)
