"""A Dask scheduler in the coordinator's own process. It is disposable: each term starts a new one.

Every attempt is one Dask task, pinned to the worker that the schedule chose and given only when a slot
there is free, so nothing ever queues behind a stuck worker. An outcome comes back inside Dask's own
notice that the task has finished, which spares a connection to each worker and a round trip for each task.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from typing import Any, Final

from distributed import Client, Future, Scheduler, SchedulerPlugin
from distributed.scheduler import heartbeat_interval

from graphquilt.cluster import dask_setup
from graphquilt.cluster.dask_worker import perform, task_key
from graphquilt.runs import events
from graphquilt.runs.orders import OUTCOME

log = logging.getLogger(__name__)

SILENT_HEARTBEATS: Final = 2
GRACE_SECONDS: Final = 5.0
CLOSE_SECONDS: Final = 3.0
_BATCH_TASKS: Final = 128
"""A wide step's first tasks leave while the scheduler is still taking in the rest."""
_FORGET_TASKS: Final = 32
"""A worker is told to forget its finished tasks so many at a time, since each message costs the same."""
_BATCH_SECONDS: Final = 0.001
"""Dask gathers messages for up to 10 ms, which a slot would spend idle between any two tasks."""


class _Scheduler(Scheduler):
    def start_http_server(self, *args: Any, **kwargs: Any) -> None:
        """Dask's would ask nobody for credentials."""

    async def add_worker(self, comm: Any, **details: Any) -> None:
        # After a power cut or a partition, a worker is back before its old connection is known to be dead.
        await self.evict(details["name"])
        await super().add_worker(comm, **details)

    async def evict(self, name: str) -> None:
        if address := self.aliases.get(name):
            self.stream_comms[address].abort()
            await self.remove_worker(address, stimulus_id="evicted", close=False)
            await asyncio.sleep(0.05)  # Its stream's handler must end before the address is used again.


class DaskEngine(SchedulerPlugin):
    """Implements `Engine`."""

    def __init__(self, scheduler: _Scheduler, client: Client) -> None:
        self.address: str = scheduler.listeners[-1].contact_address
        """Reaches the scheduler from inside this process."""
        self._scheduler, self._client = scheduler, client
        self._listener: Callable[[events.Event], None] | None = None
        self._names: dict[str, str] = {}
        self._futures: defaultdict[str, dict[int, Future[Any]]] = defaultdict(dict)
        self._finished: defaultdict[str, list[Future[Any] | None]] = defaultdict(list)
        self._unplaced: dict[Any, str] = {}

    @property
    def workers(self) -> int:
        return len(self._names)

    @contextmanager
    def listening(self, listener: Callable[[events.Event], None]) -> Iterator[None]:
        self._listener = listener
        for address, name in self._names.items():
            listener(events.Joined(name, self._scheduler.workers[address].nthreads))
        try:
            yield
        finally:
            self._listener = None

    def submit(self, starts: Sequence[events.Start]) -> None:
        for at in range(0, len(starts), _BATCH_TASKS):
            self._submit_batch(starts[at : at + _BATCH_TASKS])

    def _submit_batch(self, starts: Sequence[events.Start]) -> None:
        keys = [task_key(start.attempt) for start in starts]
        orders = [(start.attempt, start.order.model_dump_json().encode()) for start in starts]
        futures = self._client.map(perform, *zip(*orders, strict=True), key=keys)
        for start, key, future in zip(starts, keys, futures, strict=True):
            self._unplaced[key] = self._scheduler.aliases[start.worker]
            self._futures[start.worker][start.attempt] = future

    async def evict(self, worker: str) -> None:
        log.warning("evicting a silent worker", extra={"machine": worker})
        await self._scheduler.evict(worker)

    async def watch(self) -> None:
        """Evict workers that miss their heartbeats, before a task is wasted on them."""
        awake_since = checked = time.time()
        while True:
            await asyncio.sleep(1)
            if time.time() - checked > 3:
                awake_since = time.time()  # The silence was our own.
            checked = time.time()
            limit = SILENT_HEARTBEATS * heartbeat_interval(self.workers) + GRACE_SECONDS
            workers = self._scheduler.workers.values()
            silent = [str(w.name) for w in workers if checked - max(w.last_seen, awake_since) > limit]
            await asyncio.gather(*map(self.evict, silent))

    # What follows is called by the scheduler.

    def add_worker(self, scheduler: Scheduler, worker: str) -> None:
        state = scheduler.workers[worker]
        self._names[worker] = str(state.name)
        scheduler.stream_comms[worker].interval = _BATCH_SECONDS
        self._tell(events.Joined(str(state.name), state.nthreads))

    def remove_worker(self, scheduler: Scheduler, worker: str, **_: Any) -> None:
        if name := self._names.pop(worker, None):
            self._futures.pop(name, None)  # Or Dask would run them when the worker returns.
            self._finished.pop(name, None)
            self._tell(events.Left(name))

    def update_graph(self, scheduler: Scheduler, *, tasks: list[Any], **_: Any) -> None:
        # A client can pin a batch of tasks only as a whole, and one batch is far cheaper than many.
        scheduler.set_restrictions({key: self._unplaced.pop(key) for key in tasks})
        for key in tasks:
            scheduler.tasks[key].annotations = {"sent": time.time()}

    def transition(self, key: Any, start: str, finish: str, *args: Any, **details: Any) -> None:
        if finish != "memory":
            return
        _, attempt = key
        name = self._names[details["worker"]]
        self._finished[name].append(self._futures[name].pop(attempt, None))
        if len(self._finished[name]) >= _FORGET_TASKS:
            del self._finished[name]
        self._tell(events.Reported(attempt, OUTCOME.validate_json(details["metadata"]["outcome"])))

    def log_event(self, topic: str, msg: Any) -> None:
        if topic == dask_setup.TOPIC:
            self._tell(events.Heard(list(msg)))

    def _tell(self, event: events.Event) -> None:
        if self._listener:
            self._listener(event)


@asynccontextmanager
async def dask_engine(**listen: Any) -> AsyncIterator[DaskEngine]:
    """`listen` is where Dask's `Scheduler` takes workers. Without it, no port is opened at all."""
    dask_setup.configure()
    scheduler = await _Scheduler(dashboard=False, **(listen or {"protocol": "inproc"}))
    try:
        if listen:
            await scheduler.listen("inproc://")
        address = scheduler.listeners[-1].contact_address
        async with Client(address, asynchronous=True, set_as_default=False) as client:
            client.scheduler_comm.interval = _BATCH_SECONDS
            engine = DaskEngine(scheduler, client)
            scheduler.add_plugin(engine)
            yield engine
    finally:
        for stream in scheduler.stream_comms.values():
            stream.abort()  # A goodbye would wait for workers that cannot answer.
        await asyncio.wait_for(scheduler.close(), CLOSE_SECONDS)
