"""A Dask worker that hands each request to a task process, and keeps telling the leader what it is
running.
"""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any, Final, cast

from distributed import Worker, get_worker
from tornado.ioloop import PeriodicCallback

from graphquilt.cluster.dask_engine import dask_setup
from graphquilt.cluster.dask_engine.calls import Callee
from graphquilt.cluster.task_processes.process_pool import ProcessPool, TaskProcessError
from graphquilt.errors import describe
from graphquilt.runs.task_requests import LATE, REQUEST_EXPIRY_SECONDS, TaskFailure

REPORT_SECONDS: Final = 0.6
JOIN_SECONDS: Final = 20.0
CLOSE_SECONDS: Final = 3.0


class TaskWorker(Worker):
    def __init__(self, address: str, pool: ProcessPool, code_version: str, **options: Any) -> None:
        about = {"code_version": lambda _: code_version}
        super().__init__(
            address, dashboard=False, memory_limit=0, extensions={}, startup_information=about, **options
        )
        self._pool = pool
        self._asking: dict[int, asyncio.Task[bytes]] = {}
        self.stream_handlers[dask_setup.ABORT] = self._abort
        self._unanswered_since: float | None = None
        self._clock_offset: float | None = None
        self._running_last_time: set[int] = set()
        self.periodic_callbacks["report_running"] = PeriodicCallback(
            self._report_running, REPORT_SECONDS * 1000
        )

    def start_http_server(self, *args: Any, **kwargs: Any) -> None:
        """Start none, because Dask's HTTP server does not ask for credentials."""

    @property
    def seconds_unanswered(self) -> float:
        """How long the oldest unanswered heartbeat has been waiting for the leader."""
        return time.monotonic() - self._unanswered_since if self._unanswered_since else 0

    async def heartbeat(self) -> None:
        self._unanswered_since = self._unanswered_since or time.monotonic()
        await super().heartbeat()

    async def answer(self, attempt: int, request: bytes) -> bytes:
        """Return an outcome whatever happens. Dask would swallow an exception, and the attempt would seem
        silent.
        """
        expires = self._expiry(attempt)
        if time.monotonic() > expires:
            return LATE.model_dump_json().encode()
        asking = self._asking[attempt] = asyncio.create_task(self._pool.ask(request, expires))
        try:
            await asyncio.wait([asking])
        finally:
            self._asking.pop(attempt).cancel()
        if asking.cancelled():
            failure = TaskFailure(kind="aborted", message="the coordinator no longer wanted it")
        elif error := asking.exception():
            message = str(error) if isinstance(error, TaskProcessError) else describe(error)
            failure = TaskFailure(kind="crash", message=message)
        else:
            return asking.result()
        return failure.model_dump_json().encode()

    def _abort(self, attempt: int) -> None:
        if asking := self._asking.get(attempt):
            asking.cancel()

    def _expiry(self, attempt: int) -> float:
        """When the request expires, by our monotonic clock.

        This counts from when it was sent, since it may have waited in a socket while this machine was paused.
        """
        sent: float = (self.state.tasks[task_key(attempt)].annotations or {})["sent"]
        offset = self.scheduler_delay if self._clock_offset is None else self._clock_offset
        return time.monotonic() + REQUEST_EXPIRY_SECONDS - (dask_setup.steady_time() + offset - sent)

    def _update_latency(self, latency: float) -> None:
        """Dask calls this for each heartbeat that is answered, which is our only way to know that it was."""
        self._unanswered_since = None
        super()._update_latency(latency)
        if latency < REQUEST_EXPIRY_SECONDS / 2:
            # Dask next estimates the scheduler's clock, and only a prompt answer gives a good estimate.
            self.loop.add_callback(self._set_clock)

    def _set_clock(self) -> None:
        self._clock_offset = self.scheduler_delay

    def _report_running(self) -> None:
        """Tell the leader what is still running. Very new attempts are left out, as most end soon."""
        running = {cast(tuple[str, int], task.key)[1] for task in self.state.executing}
        if lasting := running & self._running_last_time:
            self.log_event(dask_setup.TOPIC, list(lasting))
        self._running_last_time = running


def task_key(attempt: int) -> tuple[str, int]:
    return ("attempt", attempt)


async def perform(attempt: int, request: bytes) -> None:
    """The only function that Dask ever runs. The outcome travels back in the task's metadata."""
    worker = cast(TaskWorker, get_worker())
    outcome = await worker.answer(attempt, request)
    worker.state.tasks[task_key(attempt)].metadata["outcome"] = outcome


@asynccontextmanager
async def working_for(
    address: str, pool: ProcessPool, code_version: str, *, name: str, slots: int, folder: Path, **listen: Any
) -> AsyncIterator[TaskWorker]:
    """Join the scheduler at `address`. Leaving the block kills the tasks that are still running."""
    dask_setup.configure()
    worker = TaskWorker(
        address, pool, code_version, name=name, nthreads=slots, local_directory=str(folder), **listen
    )
    callee = Callee(worker, pool)
    try:
        await asyncio.wait_for(worker, JOIN_SECONDS)
        yield worker
    finally:
        callee.close()
        await asyncio.wait_for(worker.close(timeout=0.5, executor_wait=False), CLOSE_SECONDS)
