"""Stock Ray as the engine, through its public API.

An actor on each node holds that node's task processes, and uses no CPU of its own. It is sent the node's
share of a step at once, and submits a Ray task of one CPU for each call, so Ray queues those beside other
people's work. The actors end with the driver, however that ends.
"""

import logging
import os
import queue
import secrets
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Final, NamedTuple

import grpc
import ray
from ray.exceptions import ActorDiedError, TaskUnschedulableError
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from graphquilt.engines import STARTING, Call, Machine, Report, Term, shares
from graphquilt.engines.call_queue import CallQueue
from graphquilt.engines.task_processes import Setup, TaskProcesses, keep_trying
from graphquilt.errors import brief, describe
from graphquilt.storage.blobs.notice import Notice

CONNECT_SECONDS: Final = 30
LOOK_SECONDS: Final = 0.5
SILENT_SECONDS: Final = 4.0
"""A node is taken for gone while its actor takes this long to answer."""
CLOSE_SECONDS: Final = 15
START_AGAIN_SECONDS: Final = 20.0
"""The least time between two actors on a node. Each try starts a process there."""
_DRAINED: Final = Machine(problem="it has handed over its scratch")


class _Host:
    """Our side of one node. Ray calls its methods from many threads."""

    def __init__(self, setup: Setup, name: str, host: str) -> None:
        self._task = ray.remote(num_cpus=1, max_retries=0)(_perform)
        self._queue: CallQueue | None = None
        self._reports = queue.SimpleQueue[Report]()
        self._processes: TaskProcesses | None = None
        self._machine = Machine(problem=STARTING)
        """How things stand until there are task processes."""
        self._is_closed = False
        self._start_id = secrets.token_hex(4)
        """Ray restarts an actor that has died. That has lost its calls, so it counts as another machine."""
        here = partial(setup, name=name, host=host, folder=Path(tempfile.gettempdir()))
        threading.Thread(target=self._start, args=[here], daemon=True).start()

    def describe(self) -> Machine:
        if self._machine is _DRAINED:
            return _DRAINED
        if not self._processes:
            return self._machine
        return self._processes.machine._replace(address=self._start_id, lag=self._processes.lag.seconds)

    def enqueue(self, calls: Sequence[Call]) -> None:
        """Ray lends a CPU to whoever submits a task, until that process gives it back. If the driver
        submitted them and was paused, it would keep every CPU from its successor, and from other people.
        """
        assert self._queue, "only a machine that has one is given calls"
        for _ in self._queue.add(calls, self._reports.put):
            self._ask_for_a_cpu(calls[0].step)

    def run_next(self) -> None:
        if self._queue:
            self._queue.run_next()

    def reports(self) -> list[Report]:
        """Wait a while for one, and return all that there are."""
        reports = []
        with suppress(queue.Empty):
            reports.append(self._reports.get(timeout=SILENT_SECONDS))
            while True:
                reports.append(self._reports.get_nowait())
        return reports

    def cancel(self, call: int) -> None:
        if self._queue:
            self._queue.cancel([call])

    def _ask_for_a_cpu(self, step: str) -> None:
        def on_done(future: Future[None]) -> None:
            if future.exception() and not self._is_closed:  # Its call may still be queued.
                threading.Timer(LOOK_SECONDS, self._ask_for_a_cpu, [step]).start()

        context = ray.get_runtime_context()
        here = NodeAffinitySchedulingStrategy(context.get_node_id(), soft=False)
        task = self._task.options(name=f"graphquilt.{step}", scheduling_strategy=here)
        _when_done(task.remote(context.current_actor), on_done)

    def close(self, remove_scratch: bool) -> None:
        self._is_closed = True
        if self._processes:
            self._processes.close(remove_scratch=remove_scratch)

    def _start(self, setup: Callable[[], TaskProcesses]) -> None:
        def note(machine: Machine) -> None:
            self._machine = machine

        self._processes = keep_trying(setup, note, lambda: self._is_closed)
        if self._processes:
            self._queue = CallQueue(self._processes)
            threading.Thread(target=self._drain, args=[self._processes.notice], daemon=True).start()
            self._processes.warm()

    def _drain(self, notice: Notice) -> None:
        """Ray refuses tasks for a node that it is draining, and keeps that node until its actors end."""
        here = NodeAffinitySchedulingStrategy(ray.get_runtime_context().get_node_id(), soft=False)
        probe = ray.remote(num_cpus=0, max_retries=0, scheduling_strategy=here)(_is_node_draining)
        while not self._is_closed:
            reference = probe.remote()
            if isinstance(reference.future().exception(), TaskUnschedulableError):
                notice.give_and_wait()
                self._machine = _DRAINED
                return
            time.sleep(LOOK_SECONDS)


def _is_node_draining() -> None:
    """If this runs, it is not."""


def _perform(host: Any) -> None:
    # Unlike `ray.get`, waiting on a future does not lend our CPU to another task.
    host.run_next.remote().future().result()


def _when_done(reference: Any, then: Callable[[Future[Any]], object]) -> None:
    """The callback holds the reference, without which Ray would forget the task."""
    reference.future().add_done_callback(lambda future, _=reference: then(future))


def _is_head(endpoint: str) -> bool:
    """Either may be on any port. Both speak gRPC, but only the head has its standard check of health."""
    if endpoint == "auto":
        return True
    if not endpoint.rpartition(":")[2].isdigit():  # Ray Client has a default port.
        return False
    with _channel(endpoint) as channel:
        check = channel.unary_unary("/grpc.health.v1.Health/Check")
        try:
            check(b"", timeout=CONNECT_SECONDS, wait_for_ready=True)
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                raise ConnectionError("neither Ray Client nor Ray's head listens there") from None
            return False
    return True


def _channel(endpoint: str) -> Any:
    options = [("grpc.enable_http_proxy", 0)]
    if os.environ.get("RAY_USE_TLS", "0").lower() not in ("1", "true"):
        return grpc.insecure_channel(endpoint, options)
    files = (Path(os.environ[f"RAY_TLS_{name}"]) for name in ("CA_CERT", "SERVER_KEY", "SERVER_CERT"))
    return grpc.secure_channel(endpoint, grpc.ssl_channel_credentials(*map(Path.read_bytes, files)), options)


class _Submitted(NamedTuple):
    machine: str
    listener: Callable[[Report], None]


class RayEngine:
    def __init__(
        self,
        address: str,
        setup: Setup,
        *,
        name: str,
        term: Term,
        on_look: Callable[[dict[str, Machine]], None] = lambda _: None,
    ) -> None:
        """`address` is that of Ray Client, or that of Ray's head if this machine is one of its nodes.

        Engines that have the same `name` replace each other on the nodes. Others work side by side.
        `on_look` is given the machines whenever Ray's head has answered.
        """
        self._owns_connection = not ray.is_initialized()
        if self._owns_connection:
            endpoint = address.removeprefix("ray://")
            ray.init(
                endpoint if _is_head(endpoint) else address,
                log_to_driver=False,
                logging_level=logging.WARNING,
            )
        self._setup = setup
        self._term = term
        self._name = name
        self._on_look = on_look
        self._prefix = f"{name}-{secrets.token_hex(4)}-"
        self._hosts: dict[str, Any] = {}
        self._started_at: dict[str, float] = {}
        self._machines: dict[str, Machine] = {}
        self._submitted: dict[int, _Submitted] = {}
        self._heard: set[str] = set()
        """The nodes whose next reports have been asked for."""
        self._callbacks = ThreadPoolExecutor(1)
        """Ray must not be called from the thread on which it delivers results."""
        self._demand: Any = None
        """While there is no node, a task that does nothing. An autoscaler starts a node only for a task."""
        self._closed = threading.Event()
        self._watcher = threading.Thread(target=self._watch, daemon=True)
        self._watcher.start()

    def machines(self) -> dict[str, Machine]:
        return self._machines

    def submit(self, calls: Sequence[Call], listener: Callable[[Report], None]) -> None:
        self._submitted |= {call.id: _Submitted(call.machine, listener) for call in calls}
        for share in shares(calls):
            if host := self._hosts.get(name := share[0].machine):
                self._on_answer(host.enqueue.remote(share), partial(self._check, name))
            else:  # It was a node of the head before this one.
                self._drop_calls(name, "its machine has gone")

    def cancel(self, call: int) -> None:
        if (submitted := self._submitted.pop(call, None)) and (host := self._hosts.get(submitted.machine)):
            host.cancel.remote(call)

    def close(self) -> None:
        self._closed.set()
        self._watcher.join(CLOSE_SECONDS)
        # A driver that has replaced us keeps its scratch in the same folders.
        hosts = [host for name, host in self._hosts.items() if name in self._machines]
        if closing := [host.close.remote(remove_scratch=self._term.alive) for host in hosts]:
            ray.wait(closing, num_returns=len(closing), timeout=CLOSE_SECONDS)
        for host in self._hosts.values():
            ray.kill(host)
        if self._owns_connection:
            ray.shutdown()

    def _listen(self, name: str) -> None:
        def on_reports(future: Future[list[Report]]) -> None:
            self._heard.discard(name)
            if not self._check(name, future) or self._closed.is_set():
                return
            for report in future.result():
                find = self._submitted.get if report.kind == "started" else self._submitted.pop
                if submitted := find(report.call, None):
                    submitted.listener(report)
            self._listen(name)

        if name in self._heard or not (host := self._hosts.get(name)):
            return
        reference = host.reports.remote()
        self._heard.add(name)
        self._on_answer(reference, on_reports)

    def _on_answer(self, reference: Any, then: Callable[[Future[Any]], object]) -> None:
        _when_done(reference, lambda future: self._callbacks.submit(then, future))

    def _check(self, name: str, future: Future[Any]) -> bool:
        """Whether a request to the node got through. If not, any of its calls or reports may be lost."""
        if error := future.exception():
            self._drop_calls(name, describe(error))
        return not error

    def _drop_calls(self, name: str, reason: str) -> None:
        for call, submitted in self._submitted.copy().items():
            if submitted.machine == name:
                submitted.listener(Report(call, "dropped", text=reason))
                with suppress(Exception):  # The connection may be what has failed.
                    self.cancel(call)

    def _watch(self) -> None:
        while not self._closed.is_set():
            try:
                self._look()
            except Exception as error:
                self._machines = {"Ray's head": Machine(problem=describe(error))}
            self._closed.wait(LOOK_SECONDS)

    def _look(self) -> None:
        nodes = {
            f"ray-{node['NodeID'][:12]}": node
            for node in ray.nodes()
            if node["Alive"] and node["Resources"].get("CPU", 0) >= 1
        }
        self._demand = None if nodes else self._demand or ray.remote(num_cpus=1)(lambda: None).remote()
        newcomers = nodes.keys() - self._hosts.keys()
        if newcomers or any(machine.problem not in ("", STARTING) for machine in self._machines.values()):
            self._kill_earlier_hosts()
        for name in newcomers:
            self._hosts[name] = self._start_host(name, nodes[name])
        asked = {name: self._hosts[name].describe.remote().future() for name in nodes}
        wait(asked.values(), SILENT_SECONDS)
        machines = {}
        for name, answer in asked.items():
            slots = int(nodes[name]["Resources"]["CPU"])
            if answer.done() and not answer.exception() and answer.result() == _DRAINED:
                ray.kill(self._hosts.pop(name))
            elif answer.done() and not answer.exception():
                machines[name] = answer.result()._replace(slots=slots)
                self._callbacks.submit(self._listen, name)
            elif answer.done() and isinstance(error := answer.exception(), ActorDiedError):
                *_, cause = str(error).strip().splitlines()
                machines[name] = Machine(slots, problem=brief(f"our actor there has ended: {cause}"))
                self._replace_host(name, nodes[name])
        self._machines = machines
        self._on_look(machines)

    def _kill_earlier_hosts(self) -> None:
        """The actors of a driver that is paused live on, and keep the ports of their stores."""
        actors: list[Any] = ray.util.list_named_actors(all_namespaces=True)
        if not self._term.alive:
            return  # Only those that are there while we still lead cannot be a later driver's.
        for actor in actors:
            if actor["name"].startswith(f"{self._name}-") and not actor["name"].startswith(self._prefix):
                with suppress(ValueError):  # It has just ended.
                    ray.kill(ray.get_actor(actor["name"], namespace=actor["namespace"]))

    def _replace_host(self, name: str, node: dict[str, Any]) -> None:
        """Ray never restarts an actor that could not be made, or that someone has killed."""
        if time.monotonic() > self._started_at[name] + START_AGAIN_SECONDS and self._term.alive:
            ray.kill(self._hosts[name])
            self._hosts[name] = self._start_host(name, node)

    def _start_host(self, name: str, node: dict[str, Any]) -> Any:
        self._started_at[name] = time.monotonic()
        host = ray.remote(_Host).options(
            name=f"{self._prefix}{name}-{secrets.token_hex(2)}",
            num_cpus=0,
            max_restarts=-1,
            max_concurrency=2 * int(node["Resources"]["CPU"]) + 4,  # Cancelled calls may linger.
            scheduling_strategy=NodeAffinitySchedulingStrategy(node["NodeID"], soft=False),
        )
        return host.remote(self._setup, name, node["NodeManagerAddress"])
