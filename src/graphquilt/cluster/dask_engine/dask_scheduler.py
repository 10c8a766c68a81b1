"""A Dask scheduler inside the coordinator's process. It holds nothing durable, and each term starts a new
one.

Every attempt is one Dask task. It is pinned to the worker that our schedule chose, and is sent only when that
worker has a free slot, so nothing ever queues behind a stuck worker.

Two shortcuts make this fast. Tasks are added straight to the scheduler, where a Dask client would first
build, pickle and sort a graph of them. And an outcome comes back inside Dask's notice that the task has
finished, which saves a connection to each worker and a round trip for each task.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Collection, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from typing import Any, Final, cast

from dask.task_spec import Task
from dask.typing import Key
from distributed import Scheduler, SchedulerPlugin
from distributed.scheduler import WorkerState, heartbeat_interval
from pydantic import ValidationError

from graphquilt.cluster.dask_engine import dask_setup
from graphquilt.cluster.dask_engine.calls import Caller
from graphquilt.cluster.dask_engine.dask_worker import perform, task_key
from graphquilt.errors import describe
from graphquilt.runs.scheduling import events
from graphquilt.runs.task_requests import OUTCOME, Outcome, TaskFailure

log = logging.getLogger(__name__)

SILENT_HEARTBEATS: Final = 2
GRACE_SECONDS: Final = 5.0
CLOSE_SECONDS: Final = 3.0
_CLIENT: Final = "graphquilt"
"""Dask runs a task only if some client wants it, so we pose as a client of this name."""
_FORGET_TASKS: Final = 32
"""A worker is told to forget its finished tasks in batches of this size, to save messages."""


class _Scheduler(Scheduler):
    def start_http_server(self, *args: Any, **kwargs: Any) -> None:
        """Start none, because Dask's HTTP server does not ask for credentials."""

    async def add_worker(self, comm: Any, **details: Any) -> None:
        # After a power cut or a partition, a worker is back before its old connection is known to be dead.
        await self.evict(details["name"])
        await super().add_worker(comm, **details)

    def worker_send(self, worker: str, msg: dict[str, Any]) -> None:
        # Our workers never talk to each other, so a thousand of them need not hear of each death.
        if msg["op"] != "remove-worker":
            super().worker_send(worker, msg)

    async def evict(self, name: str) -> None:
        if address := self.aliases.get(name):
            self.stream_comms[address].abort()
            await self.remove_worker(address, stimulus_id="evicted", close=False)
            await asyncio.sleep(0.05)  # Its stream's handler must end before the address is used again.


class DaskEngine(SchedulerPlugin):
    """Implements the driver's `Engine`, and turns what Dask's scheduler sees into the schedule's events."""

    def __init__(self, scheduler: _Scheduler) -> None:
        self.address: str = scheduler.address
        self.caller = Caller(scheduler)
        self._scheduler = scheduler
        self._listener: Callable[[events.Event], None] | None = None
        self._names: dict[str, str] = {}
        self._running: defaultdict[str, set[Key]] = defaultdict(set)
        self._finished: defaultdict[str, list[Key]] = defaultdict(list)

    @property
    def workers(self) -> int:
        return len(self._names)

    def code_versions(self) -> Counter[str]:
        """How many workers have each code version."""
        return Counter(_joined(self._scheduler.workers[address]).code_version for address in self._names)

    @contextmanager
    def listening(self, listener: Callable[[events.Event], None]) -> Iterator[None]:
        self._listener = listener
        for address in self._names:
            listener(_joined(self._scheduler.workers[address]))
        try:
            yield
        finally:
            self._listener = None
            for worker, keys in self._running.items():
                for key in keys:
                    self.abort(cast(tuple[str, int], key)[1], worker)

    def abort(self, attempt: int, worker: str) -> None:
        if address := self._scheduler.aliases.get(worker):
            self._scheduler.worker_send(address, {"op": dask_setup.ABORT, "attempt": attempt})

    def submit(self, starts: Sequence[events.Start]) -> None:
        if keys := [self._add_task(start) for start in starts]:
            self._scheduler.client_desires_keys(keys, _CLIENT)
            self._scheduler.transitions(dict.fromkeys(reversed(keys), "waiting"), "submitted")

    def _add_task(self, start: events.Start) -> Key:
        key = task_key(start.attempt)
        work = Task(key, perform, start.attempt, start.request.model_dump_json().encode())
        task = self._scheduler.new_task(key, work, "released")
        task.priority = (start.attempt,)
        task.worker_restrictions = {self._scheduler.aliases[start.worker]}
        task.annotations = {"sent": dask_setup.steady_time()}
        self._running[start.worker].add(key)
        return key

    def _forget(self, keys: Collection[Key]) -> None:
        if keys:
            self._scheduler.client_releases_keys(keys, _CLIENT, "forgotten")

    async def evict(self, worker: str) -> None:
        log.warning("evicting a silent worker", extra={"machine": worker})
        await self._scheduler.evict(worker)

    async def watch(self) -> None:
        """Evict workers that miss their heartbeats, before a task is wasted on them."""
        awake_since = checked = dask_setup.steady_time()
        while True:
            await asyncio.sleep(1)
            before, checked = checked, dask_setup.steady_time()
            if checked - before > 3:
                awake_since = checked  # We were paused ourselves, so the workers are not to blame.
            limit = SILENT_HEARTBEATS * heartbeat_interval(self.workers) + GRACE_SECONDS
            workers = self._scheduler.workers.values()
            silent = [str(w.name) for w in workers if checked - max(w.last_seen, awake_since) > limit]
            await asyncio.gather(*map(self.evict, silent))

    # Dask's scheduler calls the following methods, since we are its plugin.

    def add_worker(self, scheduler: Scheduler, worker: str) -> None:
        state = scheduler.workers[worker]
        self._names[worker] = str(state.name)
        scheduler.stream_comms[worker] = dask_setup.PromptSend(interval=0)  # type: ignore[no-untyped-call]
        self._tell(_joined(state))

    def remove_worker(self, scheduler: Scheduler, worker: str, **_: Any) -> None:
        if name := self._names.pop(worker, None):
            # Otherwise Dask would run these tasks when the worker returns.
            self._forget([*self._running.pop(name, ()), *self._finished.pop(name, ())])
            self._tell(events.Left(name))

    def transition(self, key: Any, start: str, finish: str, *args: Any, **details: Any) -> None:
        if finish != "memory":
            return
        _, attempt = key
        name = self._names[details["worker"]]
        self._running[name].discard(key)
        self._finished[name].append(key)
        if len(self._finished[name]) >= _FORGET_TASKS:
            # Dask does not allow this during a transition.
            asyncio.get_running_loop().call_soon(self._forget, self._finished.pop(name))
        self._tell(events.Reported(attempt, _outcome(details["metadata"]["outcome"])))

    def log_event(self, topic: str, msg: Any) -> None:
        if topic == dask_setup.TOPIC:
            self._tell(events.StillRunning(list(msg)))

    def _tell(self, event: events.Event) -> None:
        if self._listener:
            self._listener(event)


def _joined(worker: WorkerState) -> events.Joined:
    return events.Joined(str(worker.name), worker.nthreads, str(worker.extra.get("code_version", "unknown")))


def _outcome(answer: bytes) -> Outcome:
    try:
        return OUTCOME.validate_json(answer)
    except ValidationError as error:
        return TaskFailure(kind="crash", message=f"its answer cannot be read: {describe(error)}")


@asynccontextmanager
async def dask_engine(**listen: Any) -> AsyncIterator[DaskEngine]:
    """Start a scheduler. `listen` says where it accepts workers, and without it no port is opened at all."""
    dask_setup.configure()
    scheduler = await _Scheduler(dashboard=False, extensions={}, **(listen or {"protocol": "inproc"}))
    try:
        engine = DaskEngine(scheduler)
        scheduler.add_plugin(engine)
        yield engine
    finally:
        for stream in scheduler.stream_comms.values():
            stream.abort()  # Closing politely would wait for workers that cannot answer.
        await asyncio.wait_for(scheduler.close(), CLOSE_SECONDS)
