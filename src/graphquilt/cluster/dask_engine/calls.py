"""Lets the leader call a worker's task processes directly, outside any run's schedule. Exports use this.

A call takes none of the worker's slots, and does not outlive the connection on which it was made.
"""

import asyncio
import itertools
import math
from typing import Any, Final

from distributed import Scheduler, SchedulerPlugin, Worker

from graphquilt.cluster.task_processes.process_pool import ProcessPool
from graphquilt.errors import UnavailableError, describe

_CALL: Final = "call-process"
_HANG_UP: Final = "hang-up"
_ANSWER: Final = "answer-call"


class Caller(SchedulerPlugin):
    """The leader's end. It implements the exporter's `Workers`."""

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler, self._numbers = scheduler, itertools.count()
        self._waiting: dict[int, tuple[str, asyncio.Future[bytes]]] = {}
        scheduler.stream_handlers[_ANSWER] = self._answered
        scheduler.add_plugin(self)

    def slots(self) -> dict[str, int]:
        """A worker of a version that cannot be called is left out."""
        workers = self._scheduler.workers.values()
        return {str(worker.name): worker.nthreads for worker in workers if worker.extra.get("takes_calls")}

    async def call(self, worker: str, request: bytes) -> bytes:
        if (address := self._scheduler.aliases.get(worker)) is None:
            raise UnavailableError("it went down")
        number, answer = next(self._numbers), asyncio.get_running_loop().create_future()
        self._waiting[number] = address, answer
        self._scheduler.worker_send(address, {"op": _CALL, "number": number, "request": request})
        try:
            return bytes(await answer)
        finally:
            del self._waiting[number]
            if answer.cancelled() and address in self._scheduler.stream_comms:
                self._scheduler.worker_send(address, {"op": _HANG_UP, "number": number})

    def _answered(self, number: int, answer: bytes = b"", error: str = "", **_: Any) -> None:
        if number in self._waiting and not (waiting := self._waiting[number][1]).done():
            if error:
                waiting.set_exception(UnavailableError(error))
            else:
                waiting.set_result(answer)

    def remove_worker(self, scheduler: Scheduler, worker: str, **_: Any) -> None:
        for number in [number for number, (address, _) in self._waiting.items() if address == worker]:
            self._answered(number, error="it went down")


class Callee:
    """A worker's end."""

    def __init__(self, worker: Worker, pool: ProcessPool) -> None:
        self._worker, self._pool = worker, pool
        self._calls: dict[int, asyncio.Task[None]] = {}
        worker.stream_handlers |= {_CALL: self._called, _HANG_UP: self._hung_up}
        worker.startup_information["takes_calls"] = lambda _: True

    def close(self) -> None:
        for call in self._calls.values():
            call.cancel()

    def _called(self, number: int, request: bytes) -> None:
        call = self._calls[number] = asyncio.create_task(self._answer(number, request))
        call.add_done_callback(lambda _: self._calls.pop(number))

    def _hung_up(self, number: int) -> None:
        if call := self._calls.get(number):
            call.cancel()

    async def _answer(self, number: int, request: bytes) -> None:
        reply: dict[str, object]
        try:
            reply = {"answer": await self._pool.ask(request, math.inf)}
        except Exception as error:
            reply = {"error": describe(error)}
        self._worker.batched_send({"op": _ANSWER, "number": number, **reply})
