"""The engine of an embedded run: a thread for each slot, in the calling process. It opens no port."""

import threading
from collections.abc import Callable, Sequence

from graphquilt.engines import Call, Machine, Report
from graphquilt.engines.call_queue import CallQueue
from graphquilt.engines.task_processes import TaskProcesses


class LocalEngine:
    """The caller starts and closes the `processes`, so that they can load while it takes the snapshot."""

    def __init__(self, processes: TaskProcesses, slots: int) -> None:
        self._processes = processes
        self._slots = slots
        self._queue = CallQueue(processes)
        self._turns = threading.Semaphore(0)
        self._is_closed = False
        for job in [processes.warm, *slots * [self._work]]:
            threading.Thread(target=job, daemon=True).start()

    def machines(self) -> dict[str, Machine]:
        return {self._processes.name: self._processes.machine._replace(slots=self._slots)}

    def submit(self, calls: Sequence[Call], listener: Callable[[Report], None]) -> None:
        for _ in self._queue.add(calls, listener):
            self._turns.release()

    def cancel(self, call: int) -> None:
        self._queue.cancel([call])

    def close(self) -> None:
        self._is_closed = True
        self._turns.release(self._slots + 1)  # This wakes the threads, so that they end.

    def _work(self) -> None:
        while self._turns.acquire() and not self._is_closed:
            self._queue.run_next()
