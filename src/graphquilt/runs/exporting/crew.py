"""Spreads an export's tasks over the workers, and retries and races them.

A run's schedule does not suit these tasks. It expects every attempt to give the same result, and it takes a
worker that keeps failing for a sick one, whereas here a healthy worker may simply not see the destination.

Export tasks take little memory, so they run beside a run's tasks and never wait for its slots.
"""

import asyncio
import random
import statistics
import time
from collections import Counter
from collections.abc import Callable, Container, Mapping, Sequence
from typing import Final, NamedTuple

from pydantic import TypeAdapter

from graphquilt.errors import GraphquiltError, UsageError, describe
from graphquilt.export.places import OutOfReachError, TakenOverError
from graphquilt.export.tasks import Done, ExportTask, Failed, Write
from graphquilt.runs.exporting.records import EXPORT_REQUEST, NO_WORKER
from graphquilt.runs.workers import Workers

PATIENCE_SECONDS: Final = 600.0
"""An export fails once its tasks have gone on failing for this long, with no success in between."""
WORKERS_TO_TRY: Final = 8
"""If so many workers cannot reach the place and none has, the rest are not asked."""
TICK_SECONDS: Final = 0.1
FIRST_REST_SECONDS: Final = 0.5
LONGEST_REST_SECONDS: Final = 15.0
RACE_MEDIANS: Final = 2.0
RACE_AT_LEAST_SECONDS: Final = 2.0
_REPLY: Final = TypeAdapter[Done | Failed](Done | Failed)


class _Attempt(NamedTuple):
    number: int
    worker: str
    started: float


class Crew:
    """The workers as one export sees them."""

    def __init__(self, workers: Workers, busy: Counter[str], homes: Sequence[str]) -> None:
        """`busy` counts the attempts on each worker, and is shared by the exports that are under way.

        `homes` lists the workers in the order in which shards are assigned to their machines.
        """
        self._workers, self._busy = workers, busy
        self._first_shards, self._homes = {name: at for at, name in enumerate(homes)}, len(homes)
        self._out_of_reach: set[str] = set()
        self._failures: Counter[str] = Counter()
        self._rests: dict[str, float] = {}
        self._failing_since: float | None = None
        self._has_reached = False
        self.waiting_for: str | None = None

    async def perform(
        self, tasks: Mapping[int, ExportTask], on_done: Callable[[int, Done], None] = lambda *_: None
    ) -> None:
        """Return once each task has succeeded. `on_done` is called once for each, with its number."""
        queue, left, seconds = dict.fromkeys(tasks), set(tasks), list[float]()
        running: dict[asyncio.Task[Done | Failed], _Attempt] = {}
        ended = asyncio.Event()
        try:
            while left:
                for worker in self._free_slots():
                    number = (
                        self._take(queue, worker) if queue else _straggler(running, left, seconds, worker)
                    )
                    if number is None:
                        break
                    call = self._start(worker, tasks[number], ended)
                    running[call] = _Attempt(number, worker, time.monotonic())
                await _until(ended, TICK_SECONDS)
                for call in [call for call in running if call.done()]:
                    attempt, reply = running.pop(call), call.result()
                    if attempt.number not in left:
                        continue
                    self._judge(attempt.worker, reply, tasks[attempt.number])
                    if isinstance(reply, Failed):
                        queue[attempt.number] = None
                        continue
                    left.remove(attempt.number)
                    queue.pop(attempt.number, None)
                    if isinstance(tasks[attempt.number].action, Write):
                        seconds.append(time.monotonic() - attempt.started)
                    on_done(attempt.number, reply)
        finally:
            for call in running:
                call.cancel()

    def _free_slots(self) -> list[str]:
        """A worker's name for each of its free slots, in an order that spreads a few tasks widely."""
        slots, now = self._workers.slots(), time.monotonic()
        usable = [worker for worker in slots if worker not in self._out_of_reach]
        if not usable or self.waiting_for == NO_WORKER:
            self.waiting_for = None if usable else NO_WORKER
        random.shuffle(usable)
        rested = (worker for worker in usable if self._rests.get(worker, 0) <= now)
        free = [(slot, worker) for worker in rested for slot in range(self._busy[worker], slots[worker])]
        return [worker for _, worker in sorted(free, key=lambda pair: pair[0])]

    def _take(self, queue: dict[int, None], worker: str) -> int:
        """Take a task from the queue, preferring one whose shard is stored on the worker's own machine."""
        first = self._first_shards.get(worker)
        local = () if first is None else range(first, next(reversed(queue)) + 1, self._homes)
        number = next((number for number in local if number in queue), next(iter(queue)))
        del queue[number]
        return number

    def _start(self, worker: str, task: ExportTask, ended: asyncio.Event) -> asyncio.Task[Done | Failed]:
        async def ask() -> Done | Failed:
            try:
                request = EXPORT_REQUEST + task.model_dump_json().encode()
                return _REPLY.validate_json(await self._workers.call(worker, request))
            except Exception as error:
                return Failed(kind="unavailable", message=describe(error))

        def on_end(_: object) -> None:
            self._busy[worker] -= 1
            ended.set()

        self._busy[worker] += 1
        call = asyncio.create_task(ask())
        call.add_done_callback(on_end)
        return call

    def _judge(self, worker: str, reply: Done | Failed, task: ExportTask) -> None:
        """Learn from a reply, and raise an error if trying again is of no use."""
        now = time.monotonic()
        if isinstance(reply, Done):
            self._has_reached, self._failing_since, self.waiting_for = True, None, None
            self._failures.pop(worker, None)
            return
        problem = f"{worker}: {reply.message}"
        match reply.kind:
            case "taken over":
                raise TakenOverError(task.options.place)
            case "refused":
                raise UsageError(reply.message)
            case "out of reach":
                self._out_of_reach.add(worker)
                tried_enough = len(self._out_of_reach) >= WORKERS_TO_TRY and not self._has_reached
                if tried_enough or self._workers.slots().keys() <= self._out_of_reach:
                    raise OutOfReachError(problem)
            case "unavailable":
                rest = FIRST_REST_SECONDS * 2 ** min(self._failures[worker], 10)
                self._rests[worker] = now + min(rest, LONGEST_REST_SECONDS)
                self._failures[worker] += 1
                self._failing_since = self._failing_since or now
                self.waiting_for = f"retrying after {problem}"
                if now - self._failing_since >= PATIENCE_SECONDS:
                    kind = GraphquiltError if self._has_reached else OutOfReachError
                    raise kind(f"gave up after {PATIENCE_SECONDS / 60:.0f} minutes; {problem}")


def _straggler(
    running: Mapping[asyncio.Task[Done | Failed], _Attempt],
    left: Container[int],
    seconds: Sequence[float],
    worker: str,
) -> int | None:
    """The oldest task that deserves a second attempt on this worker. Only writes are ever raced."""
    if not seconds:
        return None
    attempts = Counter(attempt.number for attempt in running.values())
    overdue = time.monotonic() - max(RACE_AT_LEAST_SECONDS, RACE_MEDIANS * statistics.median(seconds[-100:]))
    slow = (a for a in running.values() if a.started < overdue and a.number in left and a.worker != worker)
    return next((attempt.number for attempt in slow if attempts[attempt.number] == 1), None)


async def _until(event: asyncio.Event, seconds: float) -> None:
    timer = asyncio.get_running_loop().call_later(seconds, event.set)
    await event.wait()
    timer.cancel()
    event.clear()
