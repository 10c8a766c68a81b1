"""Stock Dask as the engine, through its public API.

A worker plugin gives each worker its task processes, and Dask installs it on the workers that join later too.
Workers send their reports as Dask's events. If results were gathered from futures instead, one paused worker
would hold up the results of all the others.
"""

import asyncio
import importlib
import itertools
import logging
import secrets
import threading
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from pkgutil import resolve_name
from typing import Any, Final

import distributed
from dask.base import annotate

from graphquilt.engines import STARTING, UNREACHED, Call, Machine, Report, Term
from graphquilt.engines.task_processes import Setup, TaskProcesses, keep_trying
from graphquilt.errors import UnavailableError, describe

log = logging.getLogger(__name__)

LOOK_SECONDS: Final = 0.5
SILENT_LOOKS: Final = 6
"""A worker is taken for gone after so many looks with no heartbeat. Dask would wait for five minutes."""
WORKERS_PER_LOOK_SECOND: Final = 80
"""In a larger fleet the looks are further apart, as Dask's heartbeats are."""
SILENT_SCHEDULER_SECONDS: Final = 60
"""A scheduler that answers no look for this long has no machines for us. Dask would wait for ever."""
UNGREETED_LOOKS: Final = 40
"""A worker that has not begun to start after so many looks is asked whether it has our plugin."""
UNHEARD_LOOKS: Final = 100
"""If the scheduler answers so many looks, and yet passes on no event, we connect anew."""
CONNECT_SECONDS: Final = 10
CLOSE_SECONDS: Final = 15
CALLS_PER_GRAPH: Final = 1000
ABANDONED_SECONDS: Final = 3600.0
"""How long the scratch of a driver that was killed waits on the workers for the command to be repeated."""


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

    def setup(self, worker: distributed.Worker) -> None:
        worker.handlers[_sweep_request(self.token)] = self.sweep
        self._send(worker, starting=True)  # An earlier worker may have greeted from this address.
        threading.Thread(target=self._start, args=[worker], daemon=True).start()

    def teardown(self, worker: distributed.Worker) -> None:
        worker.handlers.pop(_sweep_request(self.token), None)
        self._stop()

    def sweep(self) -> None:
        self.removes_scratch = True
        self._stop()

    def _stop(self) -> None:
        self._is_torn_down = True
        if self.processes:
            self.processes.close(remove_scratch=self.removes_scratch)

    def transition(self, key: Any, start: str, finish: str, **_: Any) -> None:
        """Dask cannot stop a task that it has begun, but we can kill its process."""
        is_ours = isinstance(key, tuple) and str(key[0]).endswith(self.token)
        if is_ours and finish in ("released", "cancelled") and self.processes:
            self.processes.cancel(key[1])

    def perform(self, worker: distributed.Worker, call: int, request: str) -> None:
        report = Report(call, "dropped", text=STARTING)
        if self.processes and self.machine:
            self._send(worker, report=Report(call, "started", self.processes.name)._asdict())
            report = self.processes.perform(call, request)
        self._send(worker, report=report._asdict())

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
        if self._is_torn_down:
            self._stop()
        self.processes.warm(partial(self._greet, worker, self.processes.name))

    def _greet(self, worker: distributed.Worker, name: str, machine: Machine) -> None:
        if not self._is_torn_down:
            self.machine = None if machine.problem else machine
            self._send(worker, name=name, machine=machine._asdict())

    def _send(self, worker: distributed.Worker, **message: object) -> None:
        worker.log_event(self.name, {"token": self.token, **message})


def _wrapped(plugin: Plugin) -> distributed.WorkerPlugin:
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


def _perform(arguments: bytes) -> None:
    name, token, call, request = arguments.decode().split(" ", 3)
    worker = distributed.get_worker()
    plugin = worker.plugins.get(name)
    # Another driver may have replaced ours. It would take the answers to our calls for its own.
    if isinstance(plugin, Plugin) and plugin.token == token:
        plugin.perform(worker, int(call), request)


def _sweep_request(token: str) -> str:
    """What the scheduler asks of a worker. With TLS it has no certificate for a client that could `run`."""
    return f"graphquilt-sweep-{token}"


def _sweeper(name: str, token: str) -> Callable[[Any], None]:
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


def _wake_through(client: Any) -> None:
    """Wake the streams of the client, and those of its scheduler, which may forbid that."""
    with suppress(Exception):
        client.loop.add_callback(_waker(), client=client)
    with suppress(Exception):
        client.run_on_scheduler(_waker())


def _reminder(plugin: Plugin) -> Callable[[Any], Awaitable[None]]:
    """Another local function. It has a worker give a sign of life, and gives it the plugin if it lacks it.

    Dask times its heartbeats by the wall clock, so they stop when that steps back. It sends a plugin once,
    and could send it again only to all the workers, which would end their tasks.
    """
    name = plugin.name
    token = plugin.token
    wrapped = _wrapped(plugin)
    wake = _waker()

    async def remind(dask_worker: Any) -> None:
        dask_worker.log_event(name, {"token": token, "alive": True})
        wake(dask_worker=dask_worker)
        present = dask_worker.plugins.get(name)
        if getattr(present, "token", None) == token:
            present.greet_again(dask_worker)
        else:
            await dask_worker.plugin_add(plugin=wrapped, name=name)

    return remind


def _janitor(name: str, token: str, driver: str) -> distributed.SchedulerPlugin:
    """It clears the workers if the client `driver` asks or has long gone, unless another has taken over."""
    request = _sweep_request(token)

    class Janitor(distributed.SchedulerPlugin):
        def remove_client(self, scheduler: distributed.Scheduler, client: str) -> None:
            if client == driver:
                scheduler.loop.call_later(ABANDONED_SECONDS, self.clear_up, scheduler)

        async def start(self, scheduler: distributed.Scheduler) -> None:
            self.scheduler = scheduler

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


class DaskEngine:
    def __init__(
        self,
        scheduler: str | distributed.Client,
        setup: Setup,
        *,
        name: str,
        term: Term,
        security: distributed.Security | None = None,
    ) -> None:
        """Engines that have the same `name` replace each other on the workers. Others work side by side.

        So an engine changes nothing on the workers once its driver has been deposed.
        """
        self._term = term
        self._given = None if isinstance(scheduler, str) else scheduler
        """The caller's own client, for as long as it works."""
        self._address = scheduler if isinstance(scheduler, str) else _address_of(scheduler)
        self._security = security if isinstance(scheduler, str) else scheduler.security
        self._plugin = Plugin(name, secrets.token_hex(4), setup)
        self._client: distributed.Client | None = None
        self._futures: dict[int, distributed.Future[None]] = {}
        self._listeners: dict[int, Callable[[Report], None]] = {}
        """The listener of each call that has not ended."""
        self._greetings: dict[str, tuple[str, Machine]] = {}
        """The name and the description that each worker has given, by its address."""
        self._reached: set[str] = set()
        """The addresses of the workers that have begun to set our plugin up."""
        self._heartbeats: dict[str, tuple[float, int]] = {}
        """The time of each worker's latest heartbeat, and for how many looks that has stayed the same."""
        self._ungreeted: Counter[str] = Counter()
        """For how many looks each worker has been without our plugin."""
        self._reminders: dict[str, threading.Thread] = {}
        self._alive: set[str] = set()
        """The workers that have answered a reminder since the last look."""
        self._may_have_stepped = False
        """Whether the heartbeats have suggested that a clock stepped back."""
        self._unheard = 0
        """How many looks there have been since the scheduler last passed an event of our own back to us."""
        self._machines: dict[str, Machine] = {}
        self._metrics: dict[str, dict[str, Any]] = {}
        self._looked = time.monotonic()
        self._rivals: set[str] = set()
        """The tokens of the other drivers whose plugins we have had to replace."""
        self._echoed = threading.Event()
        self._closed = threading.Event()
        self.has_connected = threading.Event()
        self._watcher = threading.Thread(target=self._keep_connected, daemon=True)
        self._watcher.start()

    def machines(self) -> dict[str, Machine]:
        if time.monotonic() - self._looked > SILENT_SCHEDULER_SECONDS:
            return {"the scheduler": Machine(problem="it does not answer")}
        return self._machines

    def metric(self, key: str) -> dict[str, float]:
        """Its value for each worker whose heartbeats carry it."""
        return {name: metrics[key] for name, metrics in self._metrics.items() if key in metrics}

    def submit(self, calls: Sequence[Call], listener: Callable[[Report], None]) -> None:
        self._listeners |= {call.id: listener for call in calls}
        for _, alike in itertools.groupby(calls, lambda call: (call.is_pinned, call.is_urgent)):
            while some := list(itertools.islice(alike, CALLS_PER_GRAPH)):
                try:
                    self._submit(some)
                except Exception as error:  # The scheduler has gone, or one of the machines has.
                    for call in some:
                        self._pass_on(Report(call.id, "dropped", text=describe(error)))

    def cancel(self, call: int) -> None:
        self._listeners.pop(call, None)
        if future := self._futures.pop(call, None):
            future.release()

    def close(self) -> None:
        self._closed.set()
        self._watcher.join(CLOSE_SECONDS)  # Dask would wait for a paused worker's answer.
        self._disconnect()

    def _submit(self, calls: Sequence[Call]) -> None:
        if (client := self._client) is None:
            raise ConnectionError("there is no scheduler")
        # Dask's dashboard shows a key up to its first hyphen.
        keys = [(f"graphquilt.{c.step.replace('-', '_')}-{self._plugin.token}", c.id) for c in calls]
        workers = {key: [self._machines[c.machine].address] for key, c in zip(keys, calls, strict=True)}
        sender = f"{self._plugin.name} {self._plugin.token}"
        arguments = [f"{sender} {call.id} {call.request}".encode() for call in calls]
        with annotate(workers=workers.get, allow_other_workers=not calls[0].is_pinned):
            futures = client.map(_perform, arguments, key=keys, priority=int(calls[0].is_urgent))
        self._futures.update(zip((call.id for call in calls), futures, strict=True))

    def _receive(self, event: tuple[float, dict[str, Any]]) -> None:
        _, message = event
        if message["token"] != self._plugin.token:
            if "starting" in message:
                self._reached.discard(message["worker"])
            if "machine" in message and message["token"] not in self._rivals:
                self._rivals.add(message["token"])
                self._install()  # A driver that has been replaced put its plugin back.
        elif "machine" in message:
            # The scheduler adds the address under which it lists the worker, and that has any name resolved.
            self._greetings[message["worker"]] = (message["name"], Machine(**message["machine"]))
            if "is_excuse" not in message:
                self._reached.add(message["worker"])
        elif "starting" in message:
            self._reached.add(message["worker"])
            self._greetings.pop(message["worker"], None)
        elif "alive" in message:
            self._alive.add(message["worker"])
        elif "report" in message:
            self._pass_on(Report(**message["report"]))
        else:
            self._unheard = 0
            self._echoed.set()

    def _pass_on(self, report: Report) -> None:
        find = self._listeners.get if report.kind == "started" else self._listeners.pop
        if listener := find(report.call, None):
            listener(report)

    def _keep_connected(self) -> None:
        while not self._closed.is_set():
            try:
                self._follow_scheduler()
            except Exception as error:
                log.warning("the scheduler has gone", extra={"reason": describe(error)})
                self._machines = {"the scheduler": Machine(problem=describe(error))}
                self._looked = time.monotonic()
                self._disconnect()
                self._given = None  # Dask closes a client for good when its scheduler has been away for long.
                self._closed.wait(LOOK_SECONDS)

    def _follow_scheduler(self) -> None:
        """Install the plugin, watch the workers until we close, and then take the plugin off them."""
        client = self._client = self._given or distributed.Client(
            self._address, timeout=CONNECT_SECONDS, security=self._security, set_as_default=False
        )
        scheduler_id = client.scheduler_info()["id"]
        self._subscribe(client)
        self.has_connected.set()
        self._install()
        demand = None
        while not self._closed.is_set():
            scheduler = client.scheduler_info(n_workers=-1)
            if client.status != "running" or scheduler["id"] != scheduler_id:
                raise ConnectionError("the connection to it was broken")  # A client reconnects silently.
            # Some releases may give the answer to the client's own question, which lists five workers.
            if len(scheduler["workers"]) == scheduler["n_workers"]:
                self._note_workers(scheduler["workers"])
            if not scheduler["n_workers"] and demand is None:
                # An adaptive cluster starts a worker only for a task, and keeps one that holds a result.
                demand = client.submit(int, key=f"graphquilt.demand-{self._plugin.token}")
            self._release_ended()
            self._check_events(client)
            self._closed.wait(self._look_seconds())
        if self._term.alive:
            self._leave(client)
        client.unsubscribe_topic(self._plugin.name)

    def _subscribe(self, client: distributed.Client) -> None:
        """Dask does not confirm a subscription, and a greeting that came before it would be missed."""
        self._echoed.clear()
        self._unheard = 0
        client.subscribe_topic(self._plugin.name, self._receive)
        while not (self._echoed.wait(LOOK_SECONDS / 20) or self._closed.is_set()):
            client.log_event(self._plugin.name, {"token": self._plugin.token})

    def _check_events(self, client: distributed.Client) -> None:
        """A stream of Dask's may stall when a clock steps back, while its other connections still work."""
        self._unheard += 1
        if self._unheard > UNHEARD_LOOKS:
            raise ConnectionError("it passes on no events")
        if self._may_have_stepped or self._unheard % (2 * SILENT_LOOKS) == 0:
            self._may_have_stepped = False
            _wake_through(client)
        if self._unheard % SILENT_LOOKS == 0:
            client.log_event(self._plugin.name, {"token": self._plugin.token})

    def _look_seconds(self) -> float:
        if not self._greetings:
            self._heartbeats = {}
            return LOOK_SECONDS / 5  # A run is waiting for its first workers.
        return LOOK_SECONDS + len(self._machines) / WORKERS_PER_LOOK_SECOND

    def _install(self) -> None:
        """Dask waits for every worker to take the plugin, but we use each as soon as it has greeted us."""

        def install(client: distributed.Client) -> None:
            name = self._plugin.name
            for plugin in (_janitor(name, self._plugin.token, client.id), _wrapped(self._plugin)):
                with suppress(Exception):  # A worker may die meanwhile. One that lives is reminded.
                    if self._term.alive and not self._closed.is_set():
                        client.register_plugin(plugin, name=name)

        self._greetings = {}
        self._reached = set()
        self._ungreeted = Counter()
        if client := self._client:  # A rival's greeting may arrive just after we have disconnected.
            threading.Thread(target=install, args=[client], daemon=True).start()

    def _remind(self, address: str) -> None:
        """Each worker is asked in a thread of its own, since one that is paused never answers."""

        def remind(client: distributed.Client) -> None:
            with suppress(Exception):
                client.run(_reminder(self._plugin), workers=[address])

        earlier = self._reminders.get(address)
        if self._term.alive and not (earlier and earlier.is_alive()):
            self._reminders[address] = threading.Thread(target=remind, args=[self._client], daemon=True)
            self._reminders[address].start()

    def _note_workers(self, workers: dict[str, dict[str, Any]]) -> None:
        heartbeats = {}
        machines = {}
        alive, self._alive = self._alive, set()
        self._ungreeted = Counter(
            {each: self._ungreeted[each] + 1 for each in workers.keys() - self._reached}
        )
        for address, worker in workers.items():
            earlier, looks = self._heartbeats.get(address, (0.0, 0))
            looks = looks + 1 if worker["last_seen"] == earlier and address not in alive else 0
            heartbeats[address] = (worker["last_seen"], looks)
            if worker["last_seen"] < earlier or looks == SILENT_LOOKS // 2:
                self._may_have_stepped = True
            if looks >= SILENT_LOOKS // 2 or self._ungreeted[address] > UNGREETED_LOOKS:
                self._ungreeted[address] = 0
                self._remind(address)
            unknown = Machine(problem=STARTING if address in self._reached else UNREACHED)
            name, machine = self._greetings.get(address, (str(worker["name"]), unknown))
            if looks < SILENT_LOOKS and worker.get("status", "running") == "running":
                machines[name] = machine._replace(slots=worker["nthreads"], address=address)
        self._heartbeats = heartbeats
        self._metrics = {name: workers[each.address].get("metrics", {}) for name, each in machines.items()}
        self._machines = machines
        self._looked = time.monotonic()

    def _release_ended(self) -> None:
        """A call's last report arrives before its future is done. If there was none, it was dropped."""
        for call, future in list(self._futures.items()):
            if future.done():
                self._pass_on(Report(call, "dropped", text=f"Dask ended it as {future.status!r}"))
                self.cancel(call)

    def _leave(self, client: distributed.Client) -> None:
        name = self._plugin.name
        addresses = [machine.address for machine in self._machines.values() if machine.slots]
        unswept = set(self._heartbeats)
        with suppress(TimeoutError):
            sweeper = _sweeper(name, self._plugin.token)
            client.run(sweeper, workers=addresses, on_error="ignore", callback_timeout=CLOSE_SECONDS / 2)
            unswept -= set(addresses)
        if not self._term.alive:
            return
        if unswept:  # The janitor can wait for a worker that is paused.
            client.log_event(name, {"token": self._plugin.token, "leaves": True})
        else:
            client.unregister_scheduler_plugin(name)
            client.unregister_worker_plugin(name)

    def _disconnect(self) -> None:
        client, self._client = self._client, None
        for call in list(self._listeners):
            self._pass_on(Report(call, "dropped", text="the scheduler has gone"))
            self.cancel(call)
        for call in list(self._futures):  # Those that have made their last report.
            self.cancel(call)
        if client and client is not self._given:
            logging.getLogger("distributed.client").addFilter(_is_not_a_cancellation)
            with suppress(Exception):
                client.close(timeout=CONNECT_SECONDS)


def _address_of(client: distributed.Client) -> str:
    if client.scheduler is None:
        raise UnavailableError("the Dask client is closed")
    return str(client.scheduler.address)


def _is_not_a_cancellation(record: logging.LogRecord) -> bool:
    """Dask logs a traceback if a client is closed while it is reconnecting, though nothing is wrong."""
    return not (record.exc_info and isinstance(record.exc_info[1], asyncio.CancelledError))
