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
        return os.getpgid(process.pid) in groups and process.status() != psutil.STATUS_ZOMBIE
    except (ProcessLookupError, psutil.NoSuchProcess):
        return False


def _signal(nodes: list[Json], number: signal.Signals) -> None:
    for node in nodes:
        os.killpg(node["pgid"], number)
