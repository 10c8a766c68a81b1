"""The engine of an embedded run: a thread for each slot, in the calling process. It opens no port."""

import queue
import threading
from collections.abc import Callable, Sequence

from graphquilt.engines import Call, Machine, Report
from graphquilt.engines.task_processes import TaskProcesses


class LocalEngine:
    """The caller starts and closes the `processes`, so that they can load while it takes the snapshot."""

    def __init__(self, processes: TaskProcesses, slots: int) -> None:
        self._processes = processes
        self._slots = slots
        self._order = queue.PriorityQueue[tuple[bool, int]]()
        self._queued: dict[int, tuple[Call, Callable[[Report], None]]] = {}
        self._is_closed = False
        for job in [processes.warm, *slots * [self._work]]:
            threading.Thread(target=job, daemon=True).start()

    def machines(self) -> dict[str, Machine]:
        return {self._processes.name: self._processes.machine._replace(slots=self._slots)}

    def submit(self, calls: Sequence[Call], listener: Callable[[Report], None]) -> None:
        for call in calls:
            self._queued[call.id] = (call, listener)
            self._order.put((not call.is_urgent, call.id))

    def cancel(self, call: int) -> None:
        self._queued.pop(call, None)
        self._processes.cancel(call)

    def close(self) -> None:
        self._is_closed = True
        for _ in range(self._slots):
            self._order.put((False, -1))  # This wakes a thread, so that it ends.

    def _work(self) -> None:
        while not self._is_closed:
            _, number = self._order.get()
            if entry := self._queued.pop(number, None):
                call, listener = entry
                listener(Report(number, "started", self._processes.name))
                listener(self._processes.perform(number, call.request))
