"""Stock Dask as the engine, through its public API.

A worker plugin gives each worker its task processes, and Dask installs it on the workers that join later too.
Workers send their reports as Dask's events. If results were gathered from futures instead, one paused worker
would hold up the results of all the others.
"""

import itertools
import logging
import secrets
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Final

import distributed
from dask.base import annotate

from graphquilt.engines import STARTING, Call, Machine, Report
from graphquilt.engines.task_processes import Setup, TaskProcesses
from graphquilt.errors import describe

log = logging.getLogger(__name__)

LOOK_SECONDS: Final = 0.5
SILENT_LOOKS: Final = 6
"""A worker is taken for gone after so many looks with no heartbeat. Dask would wait for five minutes."""
WORKERS_PER_LOOK_SECOND: Final = 80
"""In a larger fleet the looks are further apart, as Dask's heartbeats are."""
CONNECT_SECONDS: Final = 10
CLOSE_SECONDS: Final = 15
CALLS_PER_GRAPH: Final = 1000


class Plugin(distributed.WorkerPlugin):
    """Our side of one worker. Its `name` is also the topic of its events."""

    def __init__(self, name: str, token: str, setup: Setup) -> None:
        self.name = name
        self.token = token
        self._setup = setup
        self.machine: Machine | None = None
        self.processes: TaskProcesses | None = None

    def setup(self, worker: distributed.Worker) -> None:
        self._cancellations: dict[object, threading.Event] = {}
        self._is_torn_down = False
        threading.Thread(target=self._start, args=[worker], daemon=True).start()

    def teardown(self, worker: distributed.Worker) -> None:
        self._is_torn_down = True
        if self.processes:
            self.processes.close()

    def transition(self, key: object, start: str, finish: str, **_: Any) -> None:
        """Dask cannot stop a task that it has begun, but we can kill its process."""
        if finish in ("released", "cancelled") and (cancelled := self._cancellations.get(key)):
            cancelled.set()

    def perform(self, worker: distributed.Worker, call: int, request: str) -> None:
        key = worker.get_current_task()
        if self.processes is None or self.machine is None:
            self._send(worker, report=Report(call, "lost", text=STARTING))
            return
        cancelled = self._cancellations[key] = threading.Event()
        self._send(worker, report=Report(call, "started", self.processes.name))
        self._send(worker, report=self.processes.perform(call, request, cancelled))
        del self._cancellations[key]

    def _start(self, worker: distributed.Worker) -> None:
        name = str(worker.name)
        try:
            self.processes = self._setup(name=name, host=worker.ip, folder=Path(worker.local_directory))
            name = self.processes.name
            if self._is_torn_down:
                self.processes.close()
            machine = self.machine = self.processes.warm(slots=worker.state.nthreads)
        except Exception as error:
            machine = Machine(slots=0, problem=describe(error))
        if not self._is_torn_down:
            self._send(worker, name=name, machine=machine._replace(address=worker.address))

    def _send(self, worker: distributed.Worker, **message: object) -> None:
        plain = {key: list(value) if isinstance(value, tuple) else value for key, value in message.items()}
        worker.log_event(self.name, {"token": self.token, **plain})


def _perform(arguments: bytes) -> None:
    plugin_name, call, request = arguments.decode().split(" ", 2)
    worker = distributed.get_worker()
    plugin = worker.plugins[plugin_name]
    assert isinstance(plugin, Plugin)
    plugin.perform(worker, int(call), request)


def _remove_scratch(plugin_name: str, token: str, dask_worker: distributed.Worker) -> bool:
    """Returns False if another driver has taken over this worker, whose scratch it then needs."""
    plugin = dask_worker.plugins.get(plugin_name)
    if not isinstance(plugin, Plugin):
        return True
    if plugin.token == token and plugin.processes:
        plugin.processes.close(remove_scratch=True)
    return plugin.token == token


class DaskEngine:
    def __init__(
        self,
        scheduler: str | distributed.Client,
        setup: Setup,
        *,
        name: str,
        security: distributed.Security | None = None,
    ) -> None:
        """Engines that have the same `name` replace each other on the workers. Others work side by side."""
        self._scheduler = scheduler
        self._security = security
        self._plugin = Plugin(name, secrets.token_hex(4), setup)
        self._client: distributed.Client | None = None
        self._futures: dict[int, distributed.Future[None]] = {}
        self._listeners: dict[int, Callable[[Report], None]] = {}
        """The listener of each call that has not ended."""
        self._greetings: dict[str, tuple[str, Machine]] = {}
        """The name and the description that each worker has given, by its address."""
        self._heartbeats: dict[str, tuple[float, int]] = {}
        """The time of each worker's latest heartbeat, and for how many looks that has stayed the same."""
        self._machines: dict[str, Machine] = {}
        self._closed = threading.Event()
        self.has_connected = threading.Event()
        self._watcher = threading.Thread(target=self._keep_connected, daemon=True)
        self._watcher.start()

    def machines(self) -> dict[str, Machine]:
        return self._machines

    def submit(self, calls: Sequence[Call], listener: Callable[[Report], None]) -> None:
        self._listeners |= {call.id: listener for call in calls}
        for _, alike in itertools.groupby(calls, lambda call: (call.is_pinned, call.is_urgent)):
            while some := list(itertools.islice(alike, CALLS_PER_GRAPH)):
                try:
                    self._submit(some)
                except Exception as error:  # The scheduler has gone, or one of the machines has.
                    for call in some:
                        self._pass_on(Report(call.id, "lost", text=describe(error)))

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
        arguments = [f"{self._plugin.name} {call.id} {call.request}".encode() for call in calls]
        with annotate(workers=workers.get, allow_other_workers=not calls[0].is_pinned):
            futures = client.map(_perform, arguments, key=keys, priority=int(calls[0].is_urgent))
        self._futures.update(zip((call.id for call in calls), futures, strict=True))

    def _receive(self, event: tuple[float, dict[str, Any]]) -> None:
        _, message = event
        if message["token"] != self._plugin.token:
            if "machine" in message and not self._closed.is_set():
                self._install()  # A driver that has been replaced put its plugin back.
        elif "machine" in message:
            machine = Machine(*message["machine"])
            self._greetings[machine.address] = (message["name"], machine)
        else:
            self._pass_on(Report(*message["report"]))

    def _pass_on(self, report: Report) -> None:
        find = self._listeners.get if report.kind == "started" else self._listeners.pop
        if listener := find(report.call, None):
            listener(report)

    def _keep_connected(self) -> None:
        while not self._closed.is_set():
            try:
                self._follow_scheduler()
            except Exception as error:
                log.warning("lost the scheduler", extra={"reason": describe(error)})
                self._machines = {"the scheduler": Machine(slots=0, problem=describe(error))}
                self._disconnect()
                self._closed.wait(LOOK_SECONDS)

    def _follow_scheduler(self) -> None:
        """Install the plugin, watch the workers until we close, and then take the plugin off them."""
        client = self._scheduler
        if isinstance(client, str):
            client = distributed.Client(
                client, timeout=CONNECT_SECONDS, security=self._security, set_as_default=False
            )
        self._client = client
        self._greetings = {}
        scheduler_id = client.scheduler_info()["id"]
        client.subscribe_topic(self._plugin.name, self._receive)
        self.has_connected.set()
        self._install()
        while not self._closed.is_set():
            scheduler = client.scheduler_info(n_workers=-1)
            if client.status != "running" or scheduler["id"] != scheduler_id:
                raise ConnectionError("the connection to it was broken")  # A client reconnects silently.
            self._note_workers(scheduler["workers"])
            self._release_ended()
            self._closed.wait(self._look_seconds())
        self._leave(client)

    def _look_seconds(self) -> float:
        if not any(machine.code_version for machine in self._machines.values()):
            self._heartbeats = {}
            return LOOK_SECONDS / 5  # A run is waiting for its first workers.
        return LOOK_SECONDS + len(self._machines) / WORKERS_PER_LOOK_SECOND

    def _install(self) -> None:
        """Dask waits for every worker to take the plugin, but we use each as soon as it has greeted us."""

        def install(client: distributed.Client | None) -> None:
            with suppress(Exception):  # A worker that lacks graphquilt stays listed as still loading it.
                if client:
                    client.register_plugin(self._plugin, name=self._plugin.name)

        threading.Thread(target=install, args=[self._client], daemon=True).start()

    def _note_workers(self, workers: dict[str, dict[str, Any]]) -> None:
        heartbeats = {}
        machines = {}
        for address, worker in workers.items():
            earlier, looks = self._heartbeats.get(address, (0.0, 0))
            looks = looks + 1 if worker["last_seen"] == earlier else 0
            heartbeats[address] = (worker["last_seen"], looks)
            starting = Machine(worker["nthreads"], problem=STARTING, address=address)
            name, machine = self._greetings.get(address, (str(worker["name"]), starting))
            if looks < SILENT_LOOKS and worker.get("status", "running") == "running":
                machines[name] = machine
        self._heartbeats = heartbeats
        self._machines = machines

    def _release_ended(self) -> None:
        """A call's last report arrives before its future is done. If there was none, the call is lost."""
        for call, future in list(self._futures.items()):
            if future.done():
                self._pass_on(Report(call, "lost", text=f"Dask ended it with the status {future.status!r}"))
                self.cancel(call)

    def _leave(self, client: distributed.Client) -> None:
        for call in list(self._futures):
            self.cancel(call)
        name = self._plugin.name
        addresses = [machine.address for machine in self._machines.values() if machine.code_version]
        were_ours = client.run(
            _remove_scratch, name, self._plugin.token, workers=addresses, on_error="ignore"
        )
        if all(were_ours.values()):
            client.unregister_worker_plugin(name)
        client.unsubscribe_topic(name)

    def _disconnect(self) -> None:
        client, self._client = self._client, None
        for call in list(self._listeners):
            self._pass_on(Report(call, "lost", text="the scheduler was lost"))
            self.cancel(call)
        if client and client is not self._scheduler:
            with suppress(Exception):
                client.close(timeout=CONNECT_SECONDS)
