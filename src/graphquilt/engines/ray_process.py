"""Keeps the connection to Ray in a child process, and starts another whenever that is lost.

When Ray's head goes, its library ends the process that was connected, or waits for ever. It also gives the
workers that process's current folder to import from, so the child runs in the root folder.
"""

import os
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection
from queue import SimpleQueue
from typing import Final

from graphquilt import children
from graphquilt.engines import Call, Machine, Report, Term
from graphquilt.engines.ray import CLOSE_SECONDS, LOOK_SECONDS, RayEngine
from graphquilt.engines.task_processes import Setup
from graphquilt.errors import UnavailableError, describe

SILENT_POLLS: Final = 30
"""The child is replaced after so many seconds without a look at Ray. A pause of ours counts as one."""
CONNECTING_POLLS: Final = 120
_FIRST_TRIES: Final = 3
"""A head that answers may still fail, now and then, to start the server that each Ray Client gets."""


class RayProcess:
    """An engine that passes everything on to a `RayEngine` in the child."""

    def __init__(
        self, address: str, setup: Setup, *, name: str, term: Term, is_rejoining: bool = False
    ) -> None:
        """Unless it `is_rejoining`, a head that does not answer is an error."""
        self._arguments = (address, setup, name)
        self._term = term
        self._machines: dict[str, Machine] = {}
        self._listeners: dict[int, Callable[[Report], None]] = {}
        self._outbox: SimpleQueue[tuple[str, object] | None] = SimpleQueue()
        """Each child has its own. Nobody who puts a message there waits for the child."""
        self._closed = threading.Event()
        self._has_tried = threading.Event()
        self._has_connected = is_rejoining
        self._watcher = threading.Thread(target=self._keep_connected, daemon=True)
        self._watcher.start()
        self._has_tried.wait()
        if not self._has_connected:
            problems = "".join(f": {machine.problem}" for machine in self._machines.values())
            raise UnavailableError(f"Ray does not answer at {address}{problems}")

    def machines(self) -> dict[str, Machine]:
        return self._machines

    def submit(self, calls: Sequence[Call], listener: Callable[[Report], None]) -> None:
        self._listeners |= {call.id: listener for call in calls}
        self._outbox.put(("submit", list(calls)))

    def cancel(self, call: int) -> None:
        if self._listeners.pop(call, None):
            self._outbox.put(("cancel", call))

    def close(self) -> None:
        self._closed.set()
        self._outbox.put(("close", None))
        self._watcher.join(3 * CLOSE_SECONDS)

    def _keep_connected(self) -> None:
        tries = 0
        while not self._closed.is_set():
            tries += 1
            may_retry = False
            try:
                self._follow_a_child()
            except (EOFError, OSError) as error:
                may_retry = isinstance(error, ConnectionAbortedError) and tries < _FIRST_TRIES
                problem = describe(error) if str(error) else "the connection to it was lost"
                self._machines = {"Ray's head": Machine(problem=problem)}
            self._outbox.put(None)
            self._outbox = SimpleQueue()
            for call in list(self._listeners):
                self._pass_on(Report(call, "dropped", text="Ray's head has gone"))
            if not may_retry:
                if not self._has_connected:
                    self._closed.set()
                self._has_tried.set()
            self._closed.wait(LOOK_SECONDS)

    def _follow_a_child(self) -> None:
        child, line = children.start(__name__, cwd="/", process_group=0)
        ours = Connection(line.detach())
        try:
            ours.send(self._arguments)
            threading.Thread(target=_keep_sending, args=[self._outbox, ours], daemon=True).start()
            self._listen(ours)
        finally:
            child.kill()
            child.wait()

    def _listen(self, child: Connection) -> None:
        polls_left = CONNECTING_POLLS
        while polls_left:
            if not child.poll(1):
                polls_left -= 1
                continue
            match child.recv():
                case "looked", machines:
                    self._machines = machines
                    self._has_connected = True
                    self._has_tried.set()
                    polls_left = SILENT_POLLS
                case "report", report:
                    self._pass_on(report)
                case "term", _:
                    self._outbox.put(("term", self._term.alive))
                case "aborted", reason:
                    raise ConnectionAbortedError(reason)
                case "failed", reason:
                    raise ConnectionError(reason)
        raise TimeoutError("it does not answer")

    def _pass_on(self, report: Report) -> None:
        find = self._listeners.get if report.kind == "started" else self._listeners.pop
        if listener := find(report.call, None):
            listener(report)


def _keep_sending(outbox: SimpleQueue[tuple[str, object] | None], child: Connection) -> None:
    with suppress(OSError):
        while message := outbox.get():
            child.send(message)


class _Parent:
    """The child's view of the driver. It is also the engine's `Term`."""

    def __init__(self, line: Connection) -> None:
        self._line = line
        self._sending = threading.Lock()
        self._asking = threading.Lock()
        self._answers: SimpleQueue[bool] = SimpleQueue()
        self.orders: SimpleQueue[tuple[str, object]] = SimpleQueue()
        threading.Thread(target=self._listen, daemon=True).start()

    def tell(self, kind: str, content: object) -> None:
        with self._sending, suppress(OSError):
            self._line.send((kind, content))

    @property
    def alive(self) -> bool:
        """The driver is asked each time, since it may be paused while we are not."""
        with self._asking:
            self.tell("term", None)
            return self._answers.get()

    def _listen(self) -> None:
        with suppress(EOFError, OSError):
            while True:
                kind, content = self._line.recv()
                if kind == "term":
                    self._answers.put(content)
                else:
                    self.orders.put((kind, content))
        os._exit(0)


def _serve(line: Connection) -> None:
    address, setup, name = line.recv()
    parent = _Parent(line)
    try:
        engine = RayEngine(
            address, setup, name=name, term=parent, on_look=lambda machines: parent.tell("looked", machines)
        )
        while True:
            match parent.orders.get():
                case "submit", list(calls):
                    engine.submit(calls, lambda report: parent.tell("report", report))
                case "cancel", int(call):
                    engine.cancel(call)
                case _:
                    engine.close()
                    break
    except Exception as error:
        parent.tell("aborted" if isinstance(error, ConnectionAbortedError) else "failed", describe(error))
    os._exit(0)


if __name__ == "__main__":
    _serve(Connection(children.parent().detach()))
