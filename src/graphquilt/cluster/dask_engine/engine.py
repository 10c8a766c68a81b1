"""The coordinator's end of its connections to the workers. It lives as long as the process does."""

import asyncio
import itertools
import logging
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass, field
from typing import Any, Final

from distributed.comm.core import Comm, listen
from distributed.security import Security
from pydantic import ValidationError

from graphquilt.cluster.dask_engine import dask_setup, messages
from graphquilt.cluster.dask_engine.connection import Connection
from graphquilt.cluster.dask_engine.messages import Message
from graphquilt.errors import UnavailableError, describe
from graphquilt.runs.records import TaskId
from graphquilt.runs.scheduling import events
from graphquilt.runs.task_requests import OUTCOME, REQUEST_EXPIRY_SECONDS, Outcome, TaskFailure

log = logging.getLogger(__name__)

ROLL_CALL_SECONDS: Final = 1.0
"""How long to wait for every worker to say what it is running, before any task is started."""


@dataclass(eq=False)
class _Worker:
    connection: Connection
    about: messages.Hello
    is_present: bool = False
    """It has answered the latest `Assign`, so the listener knows of it."""
    calls: dict[int, asyncio.Future[bytes]] = field(default_factory=dict)


class DaskEngine:
    """Implements the driver's `Engine`, and turns the workers' messages into the schedule's events."""

    def __init__(self) -> None:
        self.address = ""
        self._connections: set[Connection] = set()
        self._workers: dict[str, _Worker] = {}
        self._fence = 0
        self._assignment: messages.Assign | None = None
        self._listener: Callable[[events.Event], None] | None = None
        self._numbers = itertools.count()

    @property
    def workers(self) -> int:
        return len(self._workers)

    def code_versions(self) -> Counter[str]:
        """How many workers have each code version."""
        return Counter(worker.about.code_version for worker in self._workers.values())

    def slots(self) -> dict[str, int]:
        return {name: worker.about.slots for name, worker in self._workers.items()}

    @contextmanager
    def leading(self, fence: int) -> Iterator[None]:
        """Have the workers obey us. Their tasks go on when the block ends, for the next leader to adopt."""
        self._fence = fence
        self._tell_all(messages.Lead(fence))
        try:
            yield
        finally:
            self._fence, self._assignment = 0, None
            self._tell_all(messages.Lead(0))

    @asynccontextmanager
    async def listening(self, work: str, listener: Callable[[events.Event], None]) -> AsyncIterator[None]:
        self._assign(work)
        self._listener = listener
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(ROLL_CALL_SECONDS):
                    while not all(worker.is_present for worker in self._workers.values()):
                        await asyncio.sleep(ROLL_CALL_SECONDS / 100)
            yield
        finally:
            self._listener = None

    def dismiss(self) -> None:
        """Stop every task, because no run is being driven."""
        if self._assignment is None or self._assignment.work:
            self._assign("")

    def submit(self, starts: Sequence[events.Start]) -> None:
        for attempt, name, request in starts:
            connection, encoded = self._workers[name].connection, request.model_dump_json().encode()
            expires = connection.peer_time() + REQUEST_EXPIRY_SECONDS
            connection.send(messages.Start(attempt, request.task, request.threads, encoded, expires))

    def abort(self, attempt: int, worker: str) -> None:
        if worker in self._workers:
            self._workers[worker].connection.send(messages.Abort(attempt))

    def evict(self, worker: str) -> None:
        if worker in self._workers:
            log.warning("evicting a silent worker", extra={"machine": worker})
            self._workers[worker].connection.close()

    async def call(self, name: str, request: bytes) -> bytes:
        """Have a task process on this worker answer the request. It is soon killed if this is cancelled.

        Raises `UnavailableError` if the worker or its process ends before it has answered.
        """
        if (worker := self._workers.get(name)) is None:
            raise UnavailableError("it went down")
        number = next(self._numbers)
        worker.calls[number] = asyncio.get_running_loop().create_future()
        worker.connection.send(messages.Call(number, request))
        try:
            return await worker.calls[number]
        finally:
            if worker.calls.pop(number).cancelled():
                worker.connection.send(messages.HangUp(number))

    async def serve(self, comm: Comm) -> None:
        """Serve one connection until it ends."""
        connection, worker = Connection(comm), None

        def receive(message: Message) -> None:
            nonlocal worker
            if isinstance(message, messages.Hello):
                worker = self._admit(_Worker(connection, message))
            elif worker:
                self._receive(worker, message)

        self._connections.add(connection)
        try:
            await connection.serve(receive)
        finally:
            self._connections.remove(connection)
            if worker:
                self._remove(worker)

    def close(self) -> None:
        for connection in self._connections:
            connection.close()

    def _admit(self, worker: _Worker) -> _Worker:
        # After a power cut or a partition, a worker is back before its old connection is known to be dead.
        if former := self._workers.get(worker.about.name):
            former.connection.close()
            self._remove(former)
        self._workers[worker.about.name] = worker
        worker.connection.send(messages.Lead(self._fence))
        if self._assignment:
            worker.connection.send(self._assignment)
        return worker

    def _remove(self, worker: _Worker) -> None:
        if self._workers.get(name := worker.about.name) is worker:
            del self._workers[name]
            self._mark_absent(worker)
        for call in worker.calls.values():
            _settle(call, b"", "it went down")

    def _mark_absent(self, worker: _Worker) -> None:
        if worker.is_present:
            worker.is_present = False
            self._tell(events.Left(worker.about.name))

    def _receive(self, worker: _Worker, message: Message) -> None:
        match message:
            case messages.Done(attempt, outcome) if worker.is_present:
                self._tell(events.Reported(attempt, _outcome(outcome)))
            case messages.Running(attempts) if worker.is_present:
                self._tell(events.StillRunning(list(attempts)))
            case messages.Present(number) if self._assignment and number == self._assignment.number:
                self._mark_absent(worker)  # It answers twice if it has obeyed another coordinator meanwhile.
                worker.is_present = True
                self._tell(_joined(worker.about, message))
            case messages.Answer(number, answer, error) if number in worker.calls:
                _settle(worker.calls[number], answer, error)

    def _assign(self, work: str) -> None:
        self._assignment = messages.Assign(next(self._numbers), work)
        for worker in self._workers.values():
            worker.is_present = False
        self._tell_all(self._assignment)

    def _tell_all(self, message: Message) -> None:
        for worker in self._workers.values():
            worker.connection.send(message)

    def _tell(self, event: events.Event) -> None:
        if self._listener:
            self._listener(event)


def _settle(call: asyncio.Future[bytes], answer: bytes, error: str) -> None:
    if call.done():
        return
    if error:
        call.set_exception(UnavailableError(error))
    else:
        call.set_result(answer)


def _joined(about: messages.Hello, present: messages.Present) -> events.Joined:
    running = [events.Orphan(attempt, TaskId(*task), threads) for attempt, task, threads in present.running]
    finished = [(TaskId(*task), outcome) for task, outcome in present.finished]
    return events.Joined(about.name, about.slots, about.code_version, running, finished)


def _outcome(answer: bytes) -> Outcome:
    try:
        return OUTCOME.validate_json(answer)
    except ValidationError as error:
        return TaskFailure(kind="crash", message=f"its answer cannot be read: {describe(error)}")


@asynccontextmanager
async def dask_engine(
    host: str = "", port: int = 0, security: Security | None = None
) -> AsyncIterator[DaskEngine]:
    """Accept workers at this address. Without one no port is opened, and only this process can connect."""
    dask_setup.configure()
    engine = DaskEngine()
    options: dict[str, Any] = security.get_listen_args("scheduler") if security else {}
    async with listen(f"tls://{host}:{port}" if host else "inproc://", engine.serve, **options) as listener:
        engine.address = listener.listen_address
        try:
            yield engine
        finally:
            engine.close()
