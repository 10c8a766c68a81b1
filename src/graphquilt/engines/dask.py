"""Stock Dask as the engine, through its public API.

Dask spends about a millisecond on each of its tasks, so one task carries a machine's whole share of a step.
`dask_plugins` has the other side.
"""

import asyncio
import itertools
import logging
import secrets
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from typing import Any, Final

import distributed
from dask.base import annotate
from pydantic_core import from_json, to_json

from graphquilt.engines import STARTING, UNREACHED, Call, Machine, Report, Term, dask_plugins, shares
from graphquilt.engines.dask_plugins import DEMAND, Order, Plugin
from graphquilt.engines.task_processes import Setup
from graphquilt.errors import UnavailableError, describe
from graphquilt.home.guest import ABANDONED_SECONDS
from graphquilt.storage.grouping import grouped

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
SHARES_PER_GRAPH: Final = 100
"""The scheduler works on the first graph of a step while we prepare the others."""
REPORTS_PER_SECOND: Final = 1000
"""Each worker gathers its reports for so long that the whole fleet sends no more batches than this."""
MOST_DEMANDS_PER_LOOK: Final = 500


@dataclass(eq=False)
class _Share:
    step: str
    address: str
    listener: Callable[[Report], None]
    open_calls: set[int]
    futures: "list[distributed.Future[None]]" = field(default_factory=list)
    """That of its own task, and then those of any tasks that cancel a part of it."""


class DaskEngine:
    def __init__(
        self,
        scheduler: str | distributed.Client,
        setup: Setup,
        *,
        name: str,
        term: Term,
        security: distributed.Security | None = None,
        may_adapt: bool = True,
    ) -> None:
        """Engines that have the same `name` replace each other on the workers. Others work side by side.

        So an engine changes nothing on the workers once its driver has been deposed. A cluster that
        `may_adapt` its size is told how many cores we could use.
        """
        logging.getLogger("distributed.batched").addFilter(_is_not_a_closed_connection)
        self._may_adapt = may_adapt
        self._term = term
        self._given = None if isinstance(scheduler, str) else scheduler
        """The caller's own client, for as long as it works."""
        self._address = scheduler if isinstance(scheduler, str) else _address_of(scheduler)
        self._security = security if isinstance(scheduler, str) else scheduler.security
        self._plugin = Plugin(name, secrets.token_hex(4), setup)
        self._client: distributed.Client | None = None
        self._numbers = itertools.count()
        self._shares: set[_Share] = set()
        self._share_of: dict[int, _Share] = {}
        """By each call that has not ended."""
        self._cancelled = deque[tuple[_Share, int]]()
        """The calls whose workers have yet to be told."""
        self._most_calls = 1
        self._has_told_scheduler = False
        """Its plugin must say how long our demands count as, before the first one comes."""
        self._has_greetings = False
        """Whether any has come since the workers were last listed."""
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
        blank = Order(self._plugin.name, self._plugin.token)
        cancelled = []
        with suppress(IndexError):
            while True:
                cancelled.append(self._cancelled.popleft())
        orders = [
            (share, b"", blank._replace(cancelled=some))
            for share, some in grouped(cancelled).items()
            if share in self._shares
        ]
        encoded = cache(str.encode)  # Pickle writes an object once, however many tasks have it.
        pause = len(self._machines) / REPORTS_PER_SECOND
        for some in shares(calls):
            address = self._machines.get(some[0].machine, Machine()).address
            share = _Share(some[0].step, address, listener, {call.id for call in some})
            self._share_of |= dict.fromkeys(share.open_calls, share)
            tails = [(call.id, call.tail, call.rank) for call in some]
            orders.append((share, encoded(some[0].head), blank._replace(calls=tails, report_seconds=pause)))
            if len(orders) >= SHARES_PER_GRAPH:
                self._send(orders)
                orders = []
        if orders:
            self._send(orders)
        self._most_calls = max(self._most_calls, len(self._share_of))

    def cancel(self, call: int) -> None:
        """If others of its share go on, the worker is told at the next `submit`."""
        if share := self._end(call):
            if share.open_calls:
                self._cancelled.append((share, call))
            else:
                self._release(share)

    def close(self) -> None:
        self._closed.set()
        self._watcher.join(CLOSE_SECONDS)  # Dask would wait for a paused worker's answer.
        self._disconnect()

    def _send(self, orders: Sequence[tuple[_Share, bytes, Order]]) -> None:
        ours, heads, contents = zip(*orders, strict=True)
        # Dask's dashboard shows a key up to its first hyphen.
        workers = {
            (f"graphquilt.{share.step.replace('-', '_')}-{self._plugin.token}", next(self._numbers)): [
                share.address
            ]
            for share in ours
        }
        try:
            if (client := self._client) is None:
                raise ConnectionError("there is no scheduler")
            with annotate(workers=workers.get, executor=self._plugin.name):
                futures = client.map(
                    dask_plugins.perform, heads, list(map(to_json, contents)), key=list(workers)
                )
        except Exception as error:
            for share in ours:
                self._drop(share, describe(error))
            return
        for share, future in zip(ours, futures, strict=True):
            share.futures.append(future)
            self._shares.add(share)
            if not share.address:
                self._drop(share, "its machine has gone")

    def _end(self, call: int) -> _Share | None:
        if share := self._share_of.pop(call, None):
            share.open_calls.discard(call)
        return share

    def _drop(self, share: _Share, reason: str) -> None:
        for call in list(share.open_calls):
            self._pass_on(Report(call, "dropped", text=reason))
        self._release(share)

    def _release(self, share: _Share) -> None:
        """Its worker then cancels whatever is left of it."""
        self._shares.discard(share)
        for future in share.futures:
            future.release()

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
            self._has_greetings = True
        elif "starting" in message:
            self._reached.add(message["worker"])
            self._greetings.pop(message["worker"], None)
        elif "alive" in message:
            self._alive.add(message["worker"])
        elif "reports" in message:
            for report in from_json(message["reports"]):
                self._pass_on(Report(*report))
        else:
            self._unheard = 0
            self._echoed.set()

    def _pass_on(self, report: Report) -> None:
        find = self._share_of.get if report.kind == "started" else self._end
        if share := find(report.call):
            share.listener(report)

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
        demands: list[distributed.Future[int]] = []
        look_at = 0.0
        while not self._closed.is_set():
            is_due = time.monotonic() >= look_at
            if (is_due or self._has_greetings) and (
                workers := self._workers(client, scheduler_id)
            ) is not None:
                if is_due:
                    self._note_workers(workers)
                self._list_machines(workers)
            if is_due:
                self._check_events(client)
                look_at = time.monotonic() + self._look_seconds()
            if self._may_adapt and self._has_told_scheduler:
                self._demand_cores(client, demands)
            self._release_ended()
            self._closed.wait(min(LOOK_SECONDS, look_at - time.monotonic()))
        if self._term.alive:
            self._leave(client)
        client.unsubscribe_topic(self._plugin.name)

    def _workers(self, client: distributed.Client, scheduler_id: str) -> dict[str, dict[str, Any]] | None:
        self._has_greetings = False
        scheduler = client.scheduler_info(n_workers=-1)
        if client.status != "running" or scheduler["id"] != scheduler_id:
            raise ConnectionError("the connection to it was broken")  # A client reconnects silently.
        # Some releases may give the answer to the client's own question, which lists five workers.
        return scheduler["workers"] if len(scheduler["workers"]) == scheduler["n_workers"] else None

    def _demand_cores(self, client: distributed.Client, demands: "list[distributed.Future[int]]") -> None:
        """An adaptive cluster counts tasks. So we hold one that no worker can run for each call of our peak.

        They stay until we close, since a worker that left at a barrier would take its scratch along.
        """
        # `Client.restart` cancels them, and the scheduler's `no-workers-timeout` fails them.
        if any(each.done() for each in demands):
            demands.clear()
        if numbers := range(len(demands), self._most_calls)[:MOST_DEMANDS_PER_LOOK]:
            name = f"{DEMAND}-{secrets.token_hex(8)}"  # Dask remembers that a key has failed.
            keys = [(name, number) for number in numbers]
            demands += client.map(int, numbers, key=keys, resources={DEMAND: 1})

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
            dask_plugins.wake_through(client)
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
            for plugin in (
                dask_plugins.janitor(name, self._plugin.token, client.id, ABANDONED_SECONDS),
                dask_plugins.wrapped(self._plugin),
            ):
                with suppress(Exception):  # A worker may die meanwhile. One that lives is reminded.
                    if self._term.alive and not self._closed.is_set():
                        client.register_plugin(plugin, name=name)
                self._has_told_scheduler = True

        self._greetings = {}
        self._reached = set()
        self._ungreeted = Counter()
        if client := self._client:  # A rival's greeting may arrive just after we have disconnected.
            threading.Thread(target=install, args=[client], daemon=True).start()

    def _remind(self, address: str) -> None:
        """Each worker is asked in a thread of its own, since one that is paused never answers."""

        def remind(client: distributed.Client) -> None:
            with suppress(Exception):
                client.run(dask_plugins.reminder(self._plugin), workers=[address])

        earlier = self._reminders.get(address)
        if self._term.alive and not (earlier and earlier.is_alive()):
            self._reminders[address] = threading.Thread(target=remind, args=[self._client], daemon=True)
            self._reminders[address].start()

    def _note_workers(self, workers: dict[str, dict[str, Any]]) -> None:
        heartbeats = {}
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
        self._heartbeats = heartbeats

    def _list_machines(self, workers: dict[str, dict[str, Any]]) -> None:
        machines = {}
        for address, worker in workers.items():
            _, looks = self._heartbeats.get(address, (0.0, 0))
            unknown = Machine(problem=STARTING if address in self._reached else UNREACHED)
            name, machine = self._greetings.get(address, (str(worker["name"]), unknown))
            if looks < SILENT_LOOKS and worker.get("status", "running") == "running":
                lag = worker.get("metrics", {}).get(self._plugin.name, 0)
                machines[name] = machine._replace(slots=worker["nthreads"], address=address, lag=lag)
        self._metrics = {name: workers[each.address].get("metrics", {}) for name, each in machines.items()}
        self._machines = machines
        self._looked = time.monotonic()

    def _release_ended(self) -> None:
        """A call's last report arrives before its future is done. If there was none, it was dropped."""
        for share in self._shares.copy():
            if share.futures[0].done():
                self._drop(share, f"Dask ended it as {share.futures[0].status!r}")

    def _leave(self, client: distributed.Client) -> None:
        name = self._plugin.name
        addresses = [machine.address for machine in self._machines.values() if machine.slots]
        unswept = set(self._heartbeats)
        with suppress(TimeoutError):
            sweeper = dask_plugins.sweeper(name, self._plugin.token)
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
        for share in self._shares.copy():
            self._drop(share, "the scheduler has gone")
        if client and client is not self._given:
            logging.getLogger("distributed.client").addFilter(_is_not_a_cancellation)
            with suppress(Exception):
                client.close(timeout=CONNECT_SECONDS)


def _address_of(client: distributed.Client) -> str:
    if client.scheduler is None:
        raise UnavailableError("the Dask client is closed")
    return str(client.scheduler.address)


def _is_not_a_closed_connection(record: logging.LogRecord) -> bool:
    """Dask prints a traceback if it was about to send as the scheduler went. We report that ourselves."""
    return not str(record.msg).startswith("Batched Comm Closed")


def _is_not_a_cancellation(record: logging.LogRecord) -> bool:
    """Dask logs a traceback if a client is closed while it is reconnecting, though nothing is wrong."""
    return not (record.exc_info and isinstance(record.exc_info[1], asyncio.CancelledError))
