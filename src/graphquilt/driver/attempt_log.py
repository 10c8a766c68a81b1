"""Logs on each machine when its attempts start, and where their time goes.

Fault tests read the starts, so that they need not trust the driver's account. The costs are what
`python -m benchmarks trace` draws. Unlike receipts they include attempts that failed or lost a race, and they
outlast the run. Errors in writing are ignored, because a full disk must not stop a task.
"""

import json
import resource
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Final, cast

import numpy as np
from numpy.typing import NDArray

from graphquilt.driver.requests import TaskRequest
from graphquilt.storage.blobs import Blobs

_FILE_BYTES: Final = 64 << 20
_PUTS: Final = {
    each.__name__ for each in (Blobs.put, Blobs.put_sections, Blobs.put_table, Blobs.put_here, Blobs.stash)
}


class AttemptLog:
    """Appends to `task-starts.jsonl` and `task-costs.jsonl` in a node's folder."""

    def __init__(self, folder: Path, blobs: Blobs) -> None:
        self._folder = folder
        self._timed = _TimedBlobs(blobs)
        self.blobs = cast("Blobs", self._timed)
        """Tasks use these blobs, so that their time in storage is counted."""

    @property
    def storage_seconds(self) -> float:
        """For how long the latest attempt waited for stores."""
        wall, on_a_core, queued = self._timed.reading + self._timed.putting
        return round(float(wall - on_a_core - queued), 4)

    @contextmanager
    def attempt(self, request: TaskRequest, started: float) -> Iterator[None]:
        line = {"time": started, "run": request.run_id, **request.task._asdict()}
        self._append("task-starts.jsonl", line)
        self._timed.reading[:] = self._timed.putting[:] = 0
        clocks, before = _clocks(), resource.getrusage(resource.RUSAGE_SELF)
        try:
            yield
        finally:
            after = resource.getrusage(resource.RUSAGE_SELF)
            costs = {
                "threads": request.threads,
                "whole": (_clocks() - clocks).round(4).tolist(),
                "reading": self._timed.reading.round(4).tolist(),
                "putting": self._timed.putting.round(4).tolist(),
                "user": round(after.ru_utime - before.ru_utime, 4),
                "system": round(after.ru_stime - before.ru_stime, 4),
                "faults": after.ru_minflt - before.ru_minflt,
                "disk_read": 512 * (after.ru_inblock - before.ru_inblock),
            }
            self._append("task-costs.jsonl", line | costs)

    def _append(self, name: str, line: Mapping[str, object]) -> None:
        path = self._folder / name
        with suppress(OSError), path.open("a") as file:
            file.write(json.dumps(line) + "\n")
            if file.tell() > _FILE_BYTES:
                path.replace(path.with_suffix(".old"))


class _TimedBlobs:
    """Passes every call on to a blob store, and adds up the `_clocks` of its reads and of its puts."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self.reading, self.putting = np.zeros(3), np.zeros(3)

    def __getattr__(self, name: str) -> Any:
        member = getattr(self._blobs, name)
        if not callable(member):
            return member
        return _timed(member, self.putting if name in _PUTS else self.reading)


def _timed(function: Callable[..., object], total: NDArray[np.float64]) -> Callable[..., object]:
    def call(*args: object, **options: object) -> object:
        before = _clocks()
        try:
            return function(*args, **options)
        finally:
            total[:] += _clocks() - before

    return call


def _clocks() -> NDArray[np.float64]:
    """Wall seconds, and the seconds that this thread has spent on a core and in the queue for one."""
    queued = 0.0
    with suppress(OSError):
        queued = int(Path("/proc/thread-self/schedstat").read_bytes().split()[1]) / 1e9
    return np.array([time.monotonic(), time.thread_time(), queued])
