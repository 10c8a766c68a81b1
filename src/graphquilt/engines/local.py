"""The engine of an embedded run: a thread for each slot, in the calling process. It opens no port."""

import queue
import threading
from collections.abc import Callable, Sequence

from graphquilt.engines import STARTING, Call, Machine, Report
from graphquilt.engines.task_processes import TaskProcesses


class LocalEngine:
    """The caller starts and closes the `processes`, so that they can load while it takes the snapshot."""

    def __init__(self, processes: TaskProcesses, slots: int) -> None:
        self._processes = processes
        self._machine = Machine(slots, problem=STARTING)
        self._queue = queue.PriorityQueue[tuple[bool, int]]()
        self._calls: dict[int, tuple[Call, Callable[[Report], None], threading.Event]] = {}
        self._closed = False
        threading.Thread(target=self._warm, daemon=True).start()

    def machines(self) -> dict[str, Machine]:
        return {self._processes.name: self._machine}

    def submit(self, calls: Sequence[Call], listener: Callable[[Report], None]) -> None:
        for call in calls:
            self._calls[call.id] = (call, listener, threading.Event())
            self._queue.put((not call.is_urgent, call.id))

    def cancel(self, call: int) -> None:
        if entry := self._calls.pop(call, None):
            *_, cancelled = entry
            cancelled.set()

    def close(self) -> None:
        self._closed = True
        for call in list(self._calls):
            self.cancel(call)
        for _ in range(self._machine.slots):
            self._queue.put((False, -1))  # This wakes a thread, so that it ends.

    def _warm(self) -> None:
        for machine in self._processes.warm(self._machine.slots):
            self._machine = machine
        for _ in range(self._machine.slots):
            threading.Thread(target=self._work, daemon=True).start()

    def _work(self) -> None:
        while not self._closed:
            _, number = self._queue.get()
            if entry := self._calls.get(number):
                call, listener, cancelled = entry
                listener(Report(call.id, "started", self._processes.name))
                listener(self._processes.perform(call.id, call.request, cancelled))
                self._calls.pop(number, None)
