"""A Dask worker that hands each order to a child process, and keeps saying which it is working on."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any, Final, cast

from distributed import Worker, get_worker
from tornado.ioloop import PeriodicCallback

from graphquilt.cluster import dask_setup
from graphquilt.cluster.children import ChildDiedError, Children
from graphquilt.runs.orders import ORDER_SECONDS, Trouble

PULSE_SECONDS: Final = 0.6
JOIN_SECONDS: Final = 20.0
CLOSE_SECONDS: Final = 3.0


class TaskWorker(Worker):
    def __init__(self, address: str, children: Children, **options: Any) -> None:
        super().__init__(address, dashboard=False, memory_limit=0, extensions={}, **options)
        self.children = children
        self._unanswered_since: float | None = None
        self._clock_offset: float | None = None
        self._running_at_last_pulse: set[int] = set()
        self.periodic_callbacks["pulse"] = PeriodicCallback(self._pulse, PULSE_SECONDS * 1000)

    def start_http_server(self, *args: Any, **kwargs: Any) -> None:
        """Dask's would ask nobody for credentials."""

    @property
    def seconds_unanswered(self) -> float:
        return time.monotonic() - self._unanswered_since if self._unanswered_since else 0

    async def heartbeat(self) -> None:
        self._unanswered_since = self._unanswered_since or time.monotonic()
        await super().heartbeat()

    def is_late(self, attempt: int) -> bool:
        """Whether its order lay in a socket while this machine was paused or cut off."""
        sent: float = (self.state.tasks[task_key(attempt)].annotations or {})["sent"]
        return self._clock_offset is not None and time.time() + self._clock_offset - sent > ORDER_SECONDS

    def _update_latency(self, latency: float) -> None:
        """Dask calls this for each answer of the scheduler's, and swallows the failures."""
        self._unanswered_since = None
        super()._update_latency(latency)
        if latency < ORDER_SECONDS / 2:
            # It works out the scheduler's clock next, and only a prompt answer tells that well.
            self.loop.add_callback(self._set_clock)

    def _set_clock(self) -> None:
        self._clock_offset = self.scheduler_delay

    def _pulse(self) -> None:
        """Leaves out attempts younger than one pulse, most of which report before they are missed."""
        running = {cast(tuple[str, int], task.key)[1] for task in self.state.executing}
        if lasting := running & self._running_at_last_pulse:
            self.log_event(dask_setup.TOPIC, list(lasting))
        self._running_at_last_pulse = running


def task_key(attempt: int) -> tuple[str, int]:
    return ("attempt", attempt)


async def perform(attempt: int, order: bytes) -> None:
    """The one function that Dask runs."""
    worker = cast(TaskWorker, get_worker())
    if worker.is_late(attempt):
        late = Trouble(kind="unavailable", message="waiting for a worker that answers promptly")
        outcome = late.model_dump_json().encode()
    else:
        try:
            outcome = await worker.children.ask(order)
        except ChildDiedError as error:
            outcome = Trouble(kind="crash", message=str(error)).model_dump_json().encode()
    worker.state.tasks[task_key(attempt)].metadata["outcome"] = outcome


@asynccontextmanager
async def working_for(
    address: str, children: Children, *, name: str, slots: int, folder: Path, **listen: Any
) -> AsyncIterator[TaskWorker]:
    """Leaving the block kills the tasks that are still running."""
    dask_setup.configure()
    worker = TaskWorker(address, children, name=name, nthreads=slots, local_directory=str(folder), **listen)
    try:
        await asyncio.wait_for(worker, JOIN_SECONDS)
        yield worker
    finally:
        await asyncio.wait_for(worker.close(timeout=0.5, executor_wait=False), CLOSE_SECONDS)
