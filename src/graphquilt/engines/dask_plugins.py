"""What we put on Dask's workers and its scheduler.

A worker plugin gives each worker its task processes, and Dask installs it on the workers that join later too.
Workers send their reports as Dask's events. If results were gathered from futures instead, one paused worker
would hold up the results of all the others.
"""

import asyncio
import importlib
import os
import signal
import threading
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from pkgutil import resolve_name
from typing import Any, Final, NamedTuple

import dask
import distributed
from distributed.protocol.serialize import to_serialize
from distributed.threadpoolexecutor import ThreadPoolExecutor
from pydantic_core import from_json, to_json

from graphquilt.engines import LEAVING, Call, Machine, Report
from graphquilt.engines.call_queue import CallQueue
from graphquilt.engines.task_processes import Setup, TaskProcesses, keep_trying
from graphquilt.storage.blobs.notice import Notice

DEMAND: Final = "graphquilt.core_wanted"
"""The name of the tasks that tell an adaptive cluster how many cores we could use."""
_NANNY_SECONDS: Final = 2.0
_GATHER_SECONDS: Final = 0.002
"""So the end of one call is reported together with the start of the next."""


class _NannyPlugin(distributed.NannyPlugin):
    def __init__(self, notice: Notice) -> None:
        self._notice = notice

    async def teardown(self, nanny: distributed.Nanny) -> None:
        if nanny.status == distributed.Status.closing:
            await asyncio.to_thread(self._notice.give_and_wait)


class HeldExits:
    """Holds a Dask worker back until it has handed over its scratch.

    Dask has three ways out. A worker that is retired closes, and waits for its plugins. One that gets SIGTERM
    ends without closing. A nanny that closes kills its worker in seconds, but first waits for its plugins.

    Use it from the worker's event loop.
    """

    def __init__(self, worker: distributed.Worker, notice: Notice, name: str) -> None:
        self._worker = worker
        self._notice = notice
        self._name = name
        self._usual_handler: Any = None

    async def start(self) -> None:
        # A worker in another thread is a part of someone's program, whose signals are not ours.
        if threading.current_thread() is threading.main_thread():
            self._usual_handler = signal.signal(signal.SIGTERM, self._on_sigterm) or signal.SIG_DFL
        await self._ask_nanny("plugin_add", plugin=to_serialize(_NannyPlugin(self._notice)))

    async def close(self) -> None:
        if self._worker.status == distributed.Status.closing:
            await asyncio.to_thread(self._notice.give_and_wait)
        if signal.getsignal(signal.SIGTERM) == self._on_sigterm:
            signal.signal(signal.SIGTERM, self._usual_handler)
        self._worker.loop.add_callback(self._ask_nanny, "plugin_remove")

    def _on_sigterm(self, *_: object) -> None:
        def drain_and_end() -> None:
            self._notice.give_and_wait()
            os.kill(os.getpid(), signal.SIGTERM)

        signal.signal(signal.SIGTERM, self._usual_handler)
        threading.Thread(target=drain_and_end, daemon=True).start()

    async def _ask_nanny(self, request: str, **arguments: object) -> None:
        if self._worker.nanny:
            with suppress(OSError):  # It may be closing, or paused.
                ask = getattr(self._worker.rpc(str(self._worker.nanny)), request)
                await asyncio.wait_for(ask(name=self._name, **arguments), _NANNY_SECONDS)


class Order(NamedTuple):
    """What one task of Dask's brings to a worker: a share of the calls, or the cancellation of some."""

    plugin: str
    token: str
    calls: Sequence[tuple[int, str, int]] = ()
    """Each one's ID, the tail of its request, and its rank."""
    cancelled: Sequence[int] = ()
    report_seconds: float = 0
    """The least time between two batches of reports. The last of a share never waits."""


class Plugin(distributed.WorkerPlugin):
    """Our side of one worker. Its `name` is also the topic of its events."""

    def __init__(self, name: str, token: str, setup: Setup) -> None:
        self.name = name
        self.token = token
        self.set_up_processes = setup
        self.processes: TaskProcesses | None = None
        self.machine: Machine | None = None
        """This is set once the worker can take calls."""
        self.removes_scratch = False
        self._is_torn_down = False
        self._exits: HeldExits | None = None
        self._queue: CallQueue | None = None
        self._calls: dict[object, list[int]] = {}
        """Those of each order that is being carried out, by the key of its task."""
        self._reports: list[Report] = []
        """Those that are unsent. Only the worker's event loop touches this."""
        self._reported_at = 0.0

    def setup(self, worker: distributed.Worker) -> None:
        worker.handlers[_sweep_request(self.token)] = self.sweep
        worker.executors[self.name] = ThreadPoolExecutor(1)  # An order must not wait behind our own calls.
        worker.metrics[self.name] = lambda _: self.processes.lag.seconds if self.processes else 0
        self._send(worker, starting=True)  # An earlier worker may have greeted from this address.
        threading.Thread(target=self._start, args=[worker], daemon=True).start()

    async def teardown(self, worker: distributed.Worker) -> None:
        if self._exits:
            await self._exits.close()
        worker.handlers.pop(_sweep_request(self.token), None)
        worker.metrics.pop(self.name, None)
        if executor := worker.executors.pop(self.name, None):
            executor.shutdown(wait=False)
        self._stop()

    def sweep(self) -> None:
        self.removes_scratch = True
        self._stop()

    def _stop(self) -> None:
        self._is_torn_down = True
        if self._queue:
            self._queue.clear()
        if self.processes:
            self.processes.close(remove_scratch=self.removes_scratch)

    def transition(self, key: Any, start: str, finish: str, **_: Any) -> None:
        """Dask cannot stop a task that it has begun, but we can kill the processes of its calls."""
        if finish in ("released", "cancelled") and self._queue:
            self._queue.cancel(self._calls.get(key, ()))

    def carry_out(self, worker: distributed.Worker, head: str, order: Order) -> None:
        """The calls run on the worker's own threads, so they take turns with other people's work."""
        if not (self._queue and self.machine):
            return
        self._queue.cancel(order.cancelled)
        key = worker.get_current_task()
        self._calls[key] = [number for number, _, _ in order.calls]
        calls = [Call(number, "", head, tail, "", rank) for number, tail, rank in order.calls]
        ends = self._queue.add(
            calls, partial(worker.loop.add_callback, self._note, worker, order.report_seconds)
        )
        for _ in ends:
            worker.executor.submit(self._queue.run_next)
        distributed.secede()
        for end in ends:
            end.wait()
        del self._calls[key]
        worker.loop.add_callback(self._send_reports, worker)

    def _note(self, worker: distributed.Worker, pause: float, report: Report) -> None:
        if not self._reports:
            wait = max(self._reported_at + pause - time.monotonic(), _GATHER_SECONDS)
            worker.loop.call_later(wait, self._send_reports, worker)
        self._reports.append(report)

    def _send_reports(self, worker: distributed.Worker) -> None:
        """They go as one text, which costs the scheduler least."""
        if self._reports:
            self._send(worker, reports=to_json(self._reports))
            self._reports, self._reported_at = [], time.monotonic()

    def greet_again(self, worker: distributed.Worker) -> None:
        """The driver forgets all greetings when it connects anew. One that is not ready yet greets anyway."""
        if self.processes and self.machine:
            self._greet(worker, self.processes.name, self.machine)

    def _start(self, worker: distributed.Worker) -> None:
        name = str(worker.name)
        setup = partial(self.set_up_processes, name=name, host=worker.ip, folder=Path(worker.local_directory))
        self.processes = keep_trying(setup, partial(self._greet, worker, name), lambda: self._is_torn_down)
        if self.processes is None:
            return
        self._queue = CallQueue(self.processes)
        if self._is_torn_down:
            self._stop()
        self.processes.warm(partial(self._greet, worker, self.processes.name))

    async def _hold_exits(self, worker: distributed.Worker) -> None:
        if self.processes and self.processes.notice and not (self._exits or self._is_torn_down):
            self._exits = HeldExits(worker, self.processes.notice, f"{self.name}-{self.token}")
            await self._exits.start()

    def _greet(self, worker: distributed.Worker, name: str, machine: Machine) -> None:
        if not self._is_torn_down:
            self.machine = machine if machine.problem in ("", LEAVING) else None
            if machine.store_url:  # A node of our own is held by its supervisor.
                worker.loop.add_callback(self._hold_exits, worker)
            told = {field: value for field, value in machine._asdict().items() if value}
            self._send(worker, name=name, machine=told)  # So a leader need know only the fields in use.

    def _send(self, worker: distributed.Worker, **message: object) -> None:
        worker.log_event(self.name, {"token": self.token, **message})


def wrapped(plugin: Plugin) -> distributed.WorkerPlugin:
    """A worker that cannot unpickle a plugin dies as it joins, and it may be meant for other people's work.

    Local functions and classes are sent whole, so these need no graphquilt on the worker. They refer to
    all that is ours by name.
    """
    setup = partial(plugin.set_up_processes)
    setup_name = f"{setup.func.__module__}:{setup.func.__qualname__}"
    texts = setup.args
    topic = plugin.name
    token = plugin.token

    class Excuse(distributed.WorkerPlugin):
        problem = ""

        def setup(self, worker: distributed.Worker) -> None:
            greeting = {"name": str(worker.name), "machine": {"problem": self.problem}}
            worker.log_event(topic, {"token": token, "is_excuse": True, **greeting})

    def unwrap() -> object:
        try:
            importlib.invalidate_caches()  # An earlier try may have found a folder missing.
            plugin_class = resolve_name("graphquilt.engines.dask:Plugin")
            return plugin_class(topic, token, partial(resolve_name(setup_name), *texts))
        except Exception as error:
            Excuse.problem = f"it cannot load graphquilt: {error}"
            return Excuse()

    class Wrapping(distributed.WorkerPlugin):
        def __reduce__(self) -> tuple[Callable[[], object], tuple[()]]:
            return unwrap, ()

    return Wrapping()


def perform(head: bytes, order_json: bytes) -> None:
    """The function of each of our tasks."""
    order = Order(*from_json(order_json))
    worker = distributed.get_worker()
    plugin = worker.plugins.get(order.plugin)
    # Another driver may have replaced ours. It would take the answers to our calls for its own.
    if isinstance(plugin, Plugin) and plugin.token == order.token:
        plugin.carry_out(worker, head.decode(), order)


def _sweep_request(token: str) -> str:
    """What the scheduler asks of a worker. With TLS it has no certificate for a client that could `run`."""
    return f"graphquilt-sweep-{token}"


def sweeper(name: str, token: str) -> Callable[[Any], None]:
    """A function for `Client.run`. It is local for the reason above."""

    def remove_scratch(dask_worker: Any) -> None:
        plugin = dask_worker.plugins.get(name)
        if getattr(plugin, "token", None) == token:
            plugin.sweep()

    return remove_scratch


def _waker() -> Callable[..., None]:
    """A local function for the scheduler, a worker or our client, which wakes any stream that is stalled.

    If the clock steps back just after a batch was sent, Dask holds the next until that time comes again.
    It has no public way to end that wait. If these names change, the streams are left as they are.
    """

    def wake(dask_scheduler: Any = None, dask_worker: Any = None, client: Any = None) -> None:
        streams: list[Any] = []
        with suppress(Exception):
            if dask_scheduler:
                streams = [*dask_scheduler.stream_comms.values(), *dask_scheduler.client_comms.values()]
            else:
                streams = [dask_worker.batched_stream if dask_worker else client.scheduler_comm]
        for stream in streams:
            with suppress(Exception):
                if stream.next_deadline > time.time() + 1:
                    stream.next_deadline = None
                    stream.waker.set()

    return wake


def wake_through(client: Any) -> None:
    """Wake the streams of the client, and those of its scheduler, which may forbid that."""
    with suppress(Exception):
        client.loop.add_callback(_waker(), client=client)
    with suppress(Exception):
        client.run_on_scheduler(_waker())


def reminder(plugin: Plugin) -> Callable[[Any], Awaitable[None]]:
    """Another local function. It has a worker give a sign of life, and gives it the plugin if it lacks it.

    Dask times its heartbeats by the wall clock, so they stop when that steps back. It sends a plugin once,
    and could send it again only to all the workers, which would end their tasks.
    """
    name = plugin.name
    token = plugin.token
    portable = wrapped(plugin)
    wake = _waker()

    async def remind(dask_worker: Any) -> None:
        dask_worker.log_event(name, {"token": token, "alive": True})
        wake(dask_worker=dask_worker)
        present = dask_worker.plugins.get(name)
        if getattr(present, "token", None) == token:
            present.greet_again(dask_worker)
        else:
            await dask_worker.plugin_add(plugin=portable, name=name)

    return remind


def janitor(name: str, token: str, driver: str, patience: float) -> distributed.SchedulerPlugin:
    """It clears the workers if the client `driver` asks or has long gone, unless another has taken over."""
    request = _sweep_request(token)

    class Janitor(distributed.SchedulerPlugin):
        def remove_client(self, scheduler: distributed.Scheduler, client: str) -> None:
            if client == driver:
                scheduler.loop.call_later(patience, self.clear_up, scheduler)

        async def start(self, scheduler: distributed.Scheduler) -> None:
            self.scheduler = scheduler
            setting = "distributed.scheduler.default-task-durations"
            dask.config.set({setting: {**dask.config.get(setting), DEMAND: "1h"}})

        def log_event(self, topic: str, msg: Any) -> None:
            if topic == name and msg == {"token": token, "leaves": True}:
                self.scheduler.loop.add_callback(self.clear_up, self.scheduler, is_asked=True)

        async def clear_up(self, scheduler: distributed.Scheduler, *, is_asked: bool = False) -> None:
            if scheduler.plugins.get(name) is not self or (driver in scheduler.clients and not is_asked):
                return
            await scheduler.broadcast(msg={"op": request}, on_error="ignore")
            if scheduler.plugins.get(name) is self:
                scheduler.remove_plugin(name)
                with suppress(Exception):  # A worker may still be silent.
                    await scheduler.unregister_worker_plugin(None, name)

    return Janitor()
