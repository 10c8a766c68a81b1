"""The worker's end of its connections to the coordinators. It hands each request to a task process.

Its attempts belong to the work and not to a leader, so they go on while the leader changes.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from functools import partial
from typing import Final, NamedTuple

from distributed.comm.core import connect
from distributed.security import Security

from graphquilt.cluster.dask_engine import dask_setup, messages
from graphquilt.cluster.dask_engine.connection import Connection
from graphquilt.cluster.dask_engine.messages import Message
from graphquilt.cluster.task_processes.process_pool import ProcessPool, TaskProcessError
from graphquilt.errors import describe
from graphquilt.runs.task_requests import LATE, TaskFailure

log = logging.getLogger(__name__)

REPORT_SECONDS: Final = 0.6
JOIN_SECONDS: Final = 20.0
REMEMBER_SECONDS: Final = 10.0
"""How long an outcome is kept after a leader was told of it. By then its receipt should be in the catalog."""
CALL_GRACE_SECONDS: Final = 3.0
"""How long an unwanted call may go on, so that it can clean up outside the cluster before it is killed."""
LEADERLESS_SECONDS: Final = 120.0
"""Tasks are stopped after this long without a leader, since their run may have been cancelled meanwhile."""


@dataclass(eq=False)
class _Coordinator:
    connection: Connection
    fence: int = 0
    assignment: messages.Assign | None = None
    calls: dict[int, asyncio.Task[bytes]] = field(default_factory=dict)


class _Attempt(NamedTuple):
    start: messages.Start
    answer: asyncio.Task[bytes]


class _Finished(NamedTuple):
    told: float
    task: messages.Task
    outcome: bytes


class TaskWorker:
    def __init__(self, pool: ProcessPool, code_version: str, *, name: str, slots: int) -> None:
        dask_setup.configure()
        self._pool, self._about = pool, messages.Hello(name, slots, code_version)
        self._slots = asyncio.Semaphore(slots)
        self._coordinators: list[_Coordinator] = []
        self._leader: _Coordinator | None = None
        self._work = ""
        self._attempts: dict[int, _Attempt] = {}
        self._finished: deque[_Finished] = deque()

    @property
    def has_leader(self) -> bool:
        return self._leader is not None

    async def serve(self, address: str, security: Security | None = None) -> None:
        """Connect to a coordinator, and return when the connection ends. Raises `OSError` if none is made."""
        async with asyncio.timeout(JOIN_SECONDS):
            comm = await connect(address, **(security.get_connection_args("worker") if security else {}))
        coordinator = _Coordinator(Connection(comm))
        coordinator.connection.send(self._about)
        self._coordinators.append(coordinator)
        try:
            await coordinator.connection.serve(partial(self._receive, coordinator))
        finally:
            self._coordinators.remove(coordinator)
            for call in coordinator.calls.values():
                _hang_up(call)
            self._choose_leader()

    async def keep_reporting(self) -> None:
        """Tell the leader what is still running, for ever. Cancelling this kills the tasks."""
        earlier: set[int] = set()
        leader_seen = time.monotonic()
        try:
            while True:
                await asyncio.sleep(REPORT_SECONDS)
                if self._leader:
                    leader_seen = time.monotonic()
                    if not earlier.isdisjoint(self._attempts):  # Most attempts end too soon to need a report.
                        self._leader.connection.send(messages.Running(list(self._attempts)))
                elif time.monotonic() - leader_seen > LEADERLESS_SECONDS:
                    self._take_up("")
                earlier = set(self._attempts)
        finally:
            stopped = [attempt.answer for attempt in self._attempts.values()]
            self._take_up("")
            await asyncio.gather(*stopped, return_exceptions=True)

    def _receive(self, sender: _Coordinator, message: Message) -> None:
        match message:
            case messages.Lead(fence):
                sender.fence, sender.assignment = fence, None
                self._choose_leader()
            case messages.Assign():
                sender.assignment = message
                if sender is self._leader:
                    self._answer_roll_call(sender)
            case messages.Start() if sender is self._leader:
                self._start(message)
            case messages.Abort(attempt) if sender is self._leader and attempt in self._attempts:
                self._attempts[attempt].answer.cancel()
            case messages.Call(number) if self._leader not in (None, sender):
                sender.connection.send(messages.Answer(number, b"", "it obeys another coordinator"))
            case messages.Call(number, request):
                sender.calls[number] = asyncio.create_task(self._pool.ask(request, math.inf))
                sender.calls[number].add_done_callback(partial(_answer_call, sender, number))
            case messages.HangUp(number) if number in sender.calls:
                _hang_up(sender.calls[number])

    def _choose_leader(self) -> None:
        """Obey the highest fencing token, since a paused leader may not know that it was replaced."""
        claimants = (coordinator for coordinator in self._coordinators if coordinator.fence)
        leader = max(claimants, key=lambda claimant: claimant.fence, default=None)
        if leader is not self._leader:
            self._leader = leader
            if leader:
                log.info("joined", extra={"fence": leader.fence})
                self._answer_roll_call(leader)

    def _answer_roll_call(self, leader: _Coordinator) -> None:
        if leader.assignment is None:
            return
        self._take_up(leader.assignment.work)
        self._finished = deque(each._replace(told=time.monotonic()) for each in self._finished)
        running = [(start.attempt, start.task, start.threads) for start, _ in self._attempts.values()]
        finished = [(each.task, each.outcome) for each in self._finished]
        leader.connection.send(messages.Present(leader.assignment.number, running, finished))

    def _take_up(self, work: str) -> None:
        """Drop all that belongs to other work, so that no leader can mistake it for its own."""
        if work != self._work:
            for attempt in self._attempts.values():
                attempt.answer.cancel()
            self._work, self._attempts, self._finished = work, {}, deque()

    def _start(self, start: messages.Start) -> None:
        now = time.monotonic()
        while self._finished and self._finished[0].told < now - REMEMBER_SECONDS:
            self._finished.popleft()
        answer = asyncio.create_task(self._perform(start, is_late=now > start.expires))
        self._attempts[start.attempt] = _Attempt(start, answer)
        answer.add_done_callback(partial(self._report, start))

    async def _perform(self, start: messages.Start, *, is_late: bool) -> bytes:
        if is_late:  # It may have waited in a socket while this machine was paused.
            return LATE.model_dump_json().encode()
        async with self._slots:
            return await self._pool.ask(start.request, start.expires)

    def _report(self, start: messages.Start, answer: asyncio.Task[bytes]) -> None:
        outcome = _outcome(answer)
        if self._attempts.pop(start.attempt, None):
            self._finished.append(_Finished(time.monotonic(), start.task, outcome))
            if self._leader:
                # While tasks are waiting for a slot, outcomes are saved up, so that they share a packet.
                has_waiting = len(self._attempts) > self._about.slots
                self._leader.connection.send(messages.Done(start.attempt, outcome), urgent=not has_waiting)


def _hang_up(call: asyncio.Task[bytes]) -> None:
    asyncio.get_running_loop().call_later(CALL_GRACE_SECONDS, call.cancel)


def _answer_call(caller: _Coordinator, number: int, answer: asyncio.Task[bytes]) -> None:
    del caller.calls[number]
    if not answer.cancelled():
        error = describe(failure) if (failure := answer.exception()) else ""
        caller.connection.send(messages.Answer(number, b"" if error else answer.result(), error))


def _outcome(answer: asyncio.Task[bytes]) -> bytes:
    """What the task process said, or a failure that says why it said nothing."""
    if answer.cancelled():
        failure = TaskFailure(kind="aborted", message="the coordinator no longer wanted it")
    elif error := answer.exception():
        message = str(error) if isinstance(error, TaskProcessError) else describe(error)
        failure = TaskFailure(kind="crash", message=message)
    else:
        return answer.result()
    return failure.model_dump_json().encode()


@asynccontextmanager
async def working_for(
    address: str,
    pool: ProcessPool,
    code_version: str,
    *,
    name: str,
    slots: int,
    security: Security | None = None,
) -> AsyncIterator[None]:
    """Work for one coordinator, over one connection. Leaving the block kills the tasks that still run."""
    worker = TaskWorker(pool, code_version, name=name, slots=slots)
    jobs = [asyncio.create_task(job) for job in (worker.serve(address, security), worker.keep_reporting())]
    try:
        yield
    finally:
        for job in jobs:
            job.cancel()
        await asyncio.gather(*jobs, return_exceptions=True)
