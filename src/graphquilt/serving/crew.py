"""The workers, as the server's process knows them. Nothing here waits for one, except to end it."""

import os
import socket
import subprocess
import time
from collections.abc import Container, Mapping
from contextlib import suppress
from multiprocessing import Pipe
from multiprocessing.reduction import send_handle
from pathlib import Path
from typing import Final, NamedTuple

from graphquilt.paths import PYTHON
from graphquilt.serving.editions import Edition
from graphquilt.serving.options import TOKEN_VARIABLE, Order, ServerOptions
from graphquilt.serving.shared import Shared

_RETRY_SECONDS: Final = 1
_DYING_SECONDS: Final = 5


class Load(NamedTuple):
    edition: Edition
    began: float


class Failure(NamedTuple):
    reason: str
    time: float


class Worker:
    """`serving.worker` is the other end. It ends when its pipe does, and so cannot outlive us."""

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
        self.pipe, theirs = Pipe()
        descriptors = theirs.fileno(), listener.fileno(), shared.descriptor
        environment = {name: value for name, value in os.environ.items() if name != TOKEN_VARIABLE}
        with theirs:
            self.process = subprocess.Popen(
                [*PYTHON, "-m", "graphquilt.serving.worker", *map(str, (*descriptors, slot))],
                stdin=subprocess.DEVNULL,
                pass_fds=[*descriptors, *files.values()],
                env=environment | {"OPENBLAS_NUM_THREADS": "1"},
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
                with edition.written() as descriptor:  # A paused worker's pipe has no room for the lists.
                    order = Order.LOAD_WHAT_IS_LEFT if number in despite_losses else Order.LOAD
                    self._send(f"{order} {number}", descriptor)
                self.loading[number] = Load(edition, now)
        # One that is catching up keeps its latest, so as not to read that run again.
        for number in list(self.loaded)[: None if self.is_serving else -1]:
            if number not in wanted:
                self._send(f"{Order.DROP} {number}")
                del self.loaded[number]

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
