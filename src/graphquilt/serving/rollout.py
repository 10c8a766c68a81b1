"""Deciding which editions the workers load, and when they all switch.

A new run may take minutes to load, so it is *prepared* on the side, while new stock lists go on reaching the
run that is served. Once it is ready, it joins the newest lists in the *next* edition.
"""

import logging
import os
import socket
import subprocess
import time
from collections.abc import Container, Mapping, Sequence
from contextlib import suppress
from itertools import count
from multiprocessing import Pipe
from multiprocessing.reduction import send_handle
from pathlib import Path
from typing import Final, NamedTuple

import pyarrow as pa

from graphquilt.inputs.erased import Erased
from graphquilt.paths import PYTHON, memory_file, with_our_imports
from graphquilt.published.matching import Attributes
from graphquilt.reader import Run
from graphquilt.serving.attributes import AttributesWatcher
from graphquilt.serving.editions import Edition, let_go_later, written
from graphquilt.serving.options import TOKEN_VARIABLE, Order, ServerOptions
from graphquilt.serving.shared import Shared
from graphquilt.serving.stock import StockWatcher
from graphquilt.serving.watcher import RunWatcher, Version

log = logging.getLogger(__name__)

_VERDICT_SECONDS: Final = 10
"""A run that is ready waits at most so long to learn whether a stock list was written for it."""
_RETRY_SECONDS: Final = 1
_DYING_SECONDS: Final = 5


class Load(NamedTuple):
    edition: Edition
    began: float


class Failure(NamedTuple):
    reason: str
    time: float


class Worker:
    """A worker, as the server's process knows it.

    `serving.worker` is the other end. It ends when its pipe does, and so cannot outlive us.
    """

    def __init__(
        self,
        options: ServerOptions,
        listener: socket.socket,
        shared: Shared,
        slot: int,
        files: Mapping[str, int],
    ) -> None:
        """`files` has descriptors that stand in for some of the options' paths."""
        self.is_serving = False
        """Whether it takes requests from the edition that is served, and so must have the next one."""
        self.loading: dict[int, Load] = {}
        self.loaded: dict[int, float] = {}
        """How many seconds each took. All three are by the edition's number."""
        self.failures: dict[int, Failure] = {}
        self.silence = 0.0
        """For how many seconds we have watched it make no beat."""
        self.heard_at: float | None = None
        self._beats = shared.beats[slot : slot + 1]
        self._last_beat = int(self._beats[0])
        self._takes_requests = False
        self._erased = ""
        self._attributes: dict[str, Attributes] = {}
        self.pipe, theirs = Pipe()
        descriptors = theirs.fileno(), listener.fileno(), shared.descriptor
        environment = {name: value for name, value in os.environ.items() if name != TOKEN_VARIABLE}
        with theirs:
            self.process = subprocess.Popen(
                [*PYTHON, "-m", "graphquilt.serving.worker", *map(str, (*descriptors, slot))],
                stdin=subprocess.DEVNULL,
                pass_fds=[*descriptors, *files.values()],
                env=with_our_imports(environment | {"OPENBLAS_NUM_THREADS": "1"}),
            )
        paths = {name: Path(f"/proc/self/fd/{descriptor}") for name, descriptor in files.items()}
        self._send(options.model_copy(update=paths).model_dump_json())

    def hear(self, seconds_passed: float) -> None:
        now = time.monotonic()
        self.silence += seconds_passed
        if (beat := int(self._beats[0])) != self._last_beat:
            self._last_beat, self.heard_at, self.silence = beat, now, 0
        with suppress(EOFError, ConnectionError):  # Its death is noticed by its process.
            while self.pipe.poll():
                word, _, reason = self.pipe.recv_bytes().decode().partition(" ")
                edition, began = self.loading.pop(number := int(word))
                if reason:
                    self.failures[number] = Failure(f"cannot load run {edition.run.record.id}: {reason}", now)
                else:
                    self.failures.pop(number, None)
                    self.loaded[number] = now - began

    def work_towards(self, wanted: Mapping[int, Edition], despite_losses: Container[int]) -> None:
        """Have it load these in order, and drop the others. Two of one night take turns, to share memory."""
        now = time.monotonic()
        self.failures = {number: each for number, each in self.failures.items() if number in wanted}
        for number, edition in wanted.items():
            is_busy = any(load.edition.run.night == edition.run.night for load in self.loading.values())
            has_just_failed = number in self.failures and now < self.failures[number].time + _RETRY_SECONDS
            if not (number in self.loaded or is_busy or has_just_failed):
                with written(
                    edition.table
                ) as descriptor:  # A paused worker's pipe has no room for the lists.
                    order = Order.LOAD_WHAT_IS_LEFT if number in despite_losses else Order.LOAD
                    self._send(f"{order} {number}", descriptor)
                self.loading[number] = Load(edition, now)
        # One that is catching up keeps its latest, so as not to read that run again.
        for number in list(self.loaded)[: None if self.is_serving else -1]:
            if number not in wanted:
                self._send(f"{Order.DROP} {number}")
                del self.loaded[number]

    def tell_of(self, erased: Erased) -> None:
        if erased.digest != self._erased:
            with os.fdopen(memory_file("erased"), "wb") as file:
                file.write(erased.model_dump_json().encode())
                file.seek(0)
                self._send(Order.ERASE, file.fileno())
            self._erased = erased.digest

    def hand_over(self, type: str, attributes: Attributes) -> None:
        if self._attributes.get(type) is not attributes:
            with written(attributes.table) as descriptor:
                self._send(f"{Order.TAKE_ATTRIBUTES} {type}", descriptor)
            self._attributes[type] = attributes

    def take_requests(self) -> None:
        if not self._takes_requests:
            self._send(Order.ANSWER)
            self._takes_requests = True

    def _send(self, message: str, descriptor: int | None = None) -> None:
        with suppress(ConnectionError):
            self.pipe.send_bytes(os.fsencode(message))
            if descriptor is not None:
                send_handle(self.pipe, descriptor, self.process.pid)

    def kill(self) -> None:
        self.process.kill()
        with suppress(subprocess.TimeoutExpired):  # A disk that hangs may keep it.
            self.process.wait(_DYING_SECONDS)

    def end(self, patience: float) -> None:
        self.pipe.close()
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(patience)
        self.process.kill()
        self.process.wait()


class Planned(NamedTuple):
    """An edition, by the versions that it is made of."""

    number: int
    run: Version[Run]
    stock: dict[str, Version[pa.Array]]

    @property
    def edition(self) -> Edition:
        return Edition(self.run.value.chosen, {type: each.value for type, each in self.stock.items()})


class Rollout:
    def __init__(
        self,
        runs: RunWatcher,
        stock: Mapping[str, StockWatcher],
        attributes: Mapping[str, AttributesWatcher],
        shared: Shared,
    ) -> None:
        self.served: Planned | None = None
        self._next: Planned | None = None
        self._prepared: Planned | None = None
        self._ready_at: float | None = None
        """When the workers had loaded the prepared one."""
        self._runs = runs
        self._stock = stock
        self._attributes = attributes
        self._shared = shared
        self._numbers = count(1)

    def advance(self, workers: Sequence[Worker]) -> None:
        """Only the workers that are serving are waited for. The others join once they have caught up."""
        run = self._runs.latest
        stock = self._lists_for(self.served.run if self.served else run)
        if len(stock) == len(self._stock):
            self._abandon(run, stock, workers)
            self._plan(run, workers)
        if self._next and _have(workers, self._next):
            self._switch(self._next, workers)
        if self.served:
            versions = self.served.run, *self.served.stock.values()
            tables = (each.latest.current_at if each.latest else 0 for each in self._attributes.values())
            self._shared.up_to_date_at[...] = min([*(each.current_at for each in versions), *tables])
        self._instruct(workers)

    def _lists_for(self, run: Version[Run] | None) -> dict[str, Version[pa.Array]]:
        return {type: found for type, watcher in self._stock.items() if (found := watcher.list_for(run))}

    def _abandon(
        self, run: Version[Run] | None, stock: dict[str, Version[pa.Array]], workers: Sequence[Worker]
    ) -> None:
        """Give up a run that is no longer current, and a failing edition that stands in another's way."""
        has_failed = self._next and _has_failed(workers, self._next)
        brings_a_run = self._next and self._prepared and self._next.run is self._prepared.run
        if self._prepared and (self._prepared.run is not run or (has_failed and brings_a_run)):
            let_go_later(self._prepared.run.value)
            self._prepared = self._ready_at = None
            if brings_a_run:
                self._next = None
        elif (
            self._next
            and not brings_a_run
            and (self._is_confirmed or (has_failed and self._next.stock != stock))
        ):
            self._next = None

    def _plan(self, run: Version[Run] | None, workers: Sequence[Worker]) -> None:
        stock = self._lists_for(run)
        if run and not self._prepared and not (self.served and run is self.served.run):
            self._prepared = Planned(next(self._numbers), run, stock)
        elif self._prepared and _have(workers, self._prepared):
            self._ready_at = self._ready_at or time.monotonic()
        elif self._prepared and self._prepared.stock != stock and _has_failed(workers, self._prepared):
            self._prepared = Planned(next(self._numbers), self._prepared.run, stock)
        if self._next:
            return
        basis = self._prepared if self._is_confirmed else self.served
        if basis and basis.stock != (stock := self._lists_for(basis.run)):
            self._next = Planned(next(self._numbers), basis.run, stock)
        elif basis is not self.served:
            self._next = basis

    @property
    def _is_confirmed(self) -> bool:
        """Whether the prepared run is ready, has its stock lists, and was not rolled back while it loaded."""
        if not self._prepared or self._ready_at is None:
            return False
        has_lists = all(each.tried_for == self._prepared.run.value.digest for each in self._stock.values())
        is_overdue = time.monotonic() - self._ready_at > _VERDICT_SECONDS
        return not self.served or (self._runs.looked_at > self._ready_at and (has_lists or is_overdue))

    def _switch(self, planned: Planned, workers: Sequence[Worker]) -> None:
        if self.served and self.served.run is not planned.run:
            let_go_later(self.served.run.value)
            is_same_night = self.served.run.value.chosen.night == planned.run.value.chosen.night
            for worker in () if is_same_night else workers:
                if not (worker.is_serving or planned.number in worker.loaded):
                    worker.kill()  # It has no answer to lose, and would go on loading the run that we leave.
        self._shared.edition[...] = planned.number
        self.served, self._runs.served, self._next = planned, planned.run, None
        if self._prepared and self._prepared.run is planned.run:
            self._prepared = self._ready_at = None
        sizes = {type: len(each.value) for type, each in planned.stock.items()}
        log.info("serving", extra={"run": planned.run.value.id, "stock": sizes})

    def _instruct(self, workers: Sequence[Worker]) -> None:
        for worker in workers:
            worker.is_serving = self.served.number in worker.loaded if self.served else bool(worker.heard_at)
        is_answering = self.served and any(worker.is_serving for worker in workers)
        wanted = {each.number: each.edition for each in (self._next, self.served, self._prepared) if each}
        # While nobody answers, a run that has lost a blob is better than none.
        despite_losses = [] if is_answering else [self.served.number] if self.served else list(wanted)
        for worker in workers:
            worker.tell_of(self._runs.erased)
            for type, watcher in self._attributes.items():
                if watcher.latest:
                    worker.hand_over(type, watcher.latest.value)
            worker.work_towards(wanted, despite_losses)
            if worker.is_serving or (worker.failures and not is_answering):  # A 503 is better than silence.
                worker.take_requests()


def _have(workers: Sequence[Worker], planned: Planned) -> bool:
    having = {worker for worker in workers if planned.number in worker.loaded}
    return bool(having) and having >= {worker for worker in workers if worker.is_serving}


def _has_failed(workers: Sequence[Worker], planned: Planned) -> bool:
    deciding = [worker for worker in workers if worker.is_serving] or workers
    return any(planned.number in worker.failures for worker in deciding)
