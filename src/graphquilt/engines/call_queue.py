"""The calls that one machine has been sent. The engine lends it a slot for each, and they take turns."""

import heapq
import threading
from collections.abc import Callable, Iterable
from typing import NamedTuple

from graphquilt.engines import Call, Report
from graphquilt.engines.task_processes import TaskProcesses


class _Entry(NamedTuple):
    call: Call
    listener: Callable[[Report], None]
    ended: threading.Event


class CallQueue:
    """The highest rank goes first, and within it the oldest call. Safe to share between threads."""

    def __init__(self, processes: TaskProcesses) -> None:
        self._processes = processes
        self._lock = threading.Lock()
        self._order: list[tuple[int, int]] = []
        self._queued: dict[int, _Entry] = {}
        self._cancelled: set[int] = set()
        """A cancellation may overtake its call."""

    def add(self, calls: Iterable[Call], listener: Callable[[Report], None]) -> list[threading.Event]:
        """Returns the events that are set as the calls end. Have `run_next` called once for each."""
        with self._lock:
            entries = [_Entry(c, listener, threading.Event()) for c in calls if c.id not in self._cancelled]
            for entry in entries:
                self._queued[entry.call.id] = entry
                heapq.heappush(self._order, (-entry.call.rank, entry.call.id))
        return [entry.ended for entry in entries]

    def run_next(self) -> None:
        """Perform the call whose turn it is, unless all have been cancelled."""
        entry = None
        with self._lock:
            while self._order and not entry:
                _, number = heapq.heappop(self._order)
                entry = self._queued.pop(number, None)
        if entry:
            call, listener, ended = entry
            try:
                listener(Report(call.id, "started", self._processes.name))
                listener(self._processes.perform(call.id, call.request))
            finally:
                ended.set()

    def cancel(self, calls: Iterable[int]) -> None:
        """All at once, or each would start in the slot that another gives up."""
        with self._lock:
            for call in calls:
                if entry := self._queued.pop(call, None):
                    entry.ended.set()
                else:
                    self._cancelled.add(call)
                    self._processes.cancel(call)

    def clear(self) -> None:
        self.cancel(list(self._queued))
