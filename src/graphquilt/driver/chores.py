"""Exports and repairs. Their tasks go through a dispatcher as a run's do, but need no receipts."""

import math
from collections.abc import Sequence
from contextlib import closing, suppress
from typing import TYPE_CHECKING, Final

from graphquilt.driver.blame import Health
from graphquilt.driver.dispatcher import Attempt, Dispatcher
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Loop
from graphquilt.driver.requests import Chore, ChoreRequest, Share, TaskFailure, TaskSuccess
from graphquilt.engines import Machine
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.runs.exporting.exporter import PATIENCE_SECONDS
from graphquilt.runs.records import HistoryEntry, TaskId
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef

if TYPE_CHECKING:
    from graphquilt.published.export.tasks import ExportTask, Written

BYTES_PER_REPAIR: Final = 64 << 20
"""A smaller share of a repair is not worth a task."""
MOST_REPAIRS: Final = 64
REPAIR_SECONDS: Final = 60.0
"""How long the workers get for a repair, before the driver does whatever is left."""


def export(fleet: Fleet, tasks: "Sequence[ExportTask]") -> "list[Written]":
    from graphquilt.published.export.tasks import Written  # It loads the compiler, which is slow.

    successes = _Chores(fleet, "export", tasks).perform(seconds=math.inf)
    return [Written.model_validate(success.result.facts) for success in successes]


def repair(fleet: Fleet, refs: list[BlobRef]) -> list[BlobRef]:
    """Bring the blobs back to all their copies if possible, and return those that have none.

    A lost machine may have held 20 GB. If all of it went through the driver, that would take minutes, in
    which a second loss might take the last copies. So the workers help, and we check their work.
    """
    count = min(len(refs), MOST_REPAIRS, math.ceil(sum(ref.size for ref in refs) / BYTES_PER_REPAIR))
    if count > 1 and fleet.engine.machines():
        by_size = sorted(refs, key=lambda ref: ref.size)
        shares = [Share(refs=by_size[number::count]) for number in range(count)]
        with suppress(GraphquiltError):
            _Chores(fleet, "repair", shares).perform(seconds=REPAIR_SECONDS)
    return fleet.blobs.repair(refs, deep=False)


class _Chores:
    def __init__(self, fleet: Fleet, kind: Chore, tasks: Sequence[Frozen]) -> None:
        self._fleet = fleet
        self._kind = kind
        self._tasks = tasks
        self._successes: dict[int, TaskSuccess] = {}

    def perform(self, seconds: float) -> list[TaskSuccess]:
        # A machine that cannot see an export's place is not sick, so these strikes are kept apart.
        fleet, loop = self._fleet, Loop()
        dispatcher = self._dispatcher = Dispatcher(self, fleet.engine, loop, Health(), fleet.code_version)
        unstarted = list(range(len(self._tasks)))
        began = last_well = loop.now()
        with closing(loop), closing(dispatcher):
            while len(self._successes) < len(self._tasks):
                fleet.check_term()
                dispatcher.advance()
                while unstarted and dispatcher.machines:
                    number = unstarted.pop()
                    dispatcher.start(TaskId(self._kind, number), home=None, is_urgent=True)
                dispatcher.submit()
                done = len(self._successes)
                loop.turn()
                obstacle = dispatcher.obstacle()
                if done < len(self._successes) or not (obstacle or dispatcher.is_troubled):
                    last_well = loop.now()
                if loop.now() - began > seconds or loop.now() - last_well > PATIENCE_SECONDS:
                    raise UnavailableError(f"gave up {obstacle or 'waiting for the workers'}")
        return [self._successes[number] for number in range(len(self._tasks))]

    def tasks_in(self, step: str) -> int:
        return len(self._tasks)

    def is_due(self, task: TaskId) -> bool:
        return task.number not in self._successes

    is_ready = is_due

    def request(self, task: TaskId, machine: Machine) -> str:
        request = ChoreRequest(
            code_version=self._fleet.code_version,
            catalog=self._fleet.catalog,
            directions=self._fleet.directions,
            avoid=self._dispatcher.avoided,
            chore=self._kind,
            task=self._tasks[task.number].model_dump_json(),
        )
        return request.model_dump_json()

    def succeeded(self, attempt: Attempt, success: TaskSuccess) -> None:
        self._successes[attempt.task.number] = success

    def missed_blobs(self, attempt: Attempt, failure: TaskFailure) -> None:
        """A chore cannot remake them, and only waits."""

    def record(self, entry: HistoryEntry) -> None:
        """Chores have no history."""
