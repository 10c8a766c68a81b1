"""Holds the results of attempts that this schedule did not start, until it can use them.

An earlier leader may have started a task whose inputs have no receipt yet, because receipts follow a little
behind. Such a result waits here until those inputs have been reported too, or have been made again. So the
catalog never gets a receipt before the receipts of the task's inputs.
"""

from collections.abc import Iterator
from contextlib import suppress

from pydantic import ValidationError

from graphquilt.runs.records import TaskId
from graphquilt.runs.scheduling.backlog import Backlog
from graphquilt.runs.scheduling.worker_pool import Attempt
from graphquilt.runs.task_requests import TaskSuccess


class AdoptedResults:
    def __init__(self, backlog: Backlog) -> None:
        self._backlog = backlog
        self._positions = {name: at for at, name in enumerate(backlog.steps)}
        self._waiting: list[tuple[Attempt, TaskSuccess]] = []

    def add(self, attempt: Attempt, done: TaskSuccess) -> None:
        self._waiting.append((attempt, done))

    def add_remembered(self, worker: str, task: TaskId, outcome: bytes, now: float) -> None:
        """Take an outcome that a worker had already sent. Most have receipts, and are not even parsed."""
        if self._backlog.result(task) is None:
            with suppress(ValidationError):  # It is a failure, so the task is simply still due.
                attempt = Attempt(0, task, worker, threads=0, started=now, heard=now, adopted=True)
                self.add(attempt, TaskSuccess.model_validate_json(outcome))

    def usable(self) -> Iterator[tuple[Attempt, TaskSuccess]]:
        """Yield the results whose inputs are known. Accepting one may make a later one usable too."""
        waiting, self._waiting = self._waiting, []
        for attempt, done in sorted(waiting, key=lambda pair: self._order(pair[0].task)):
            task = attempt.task
            is_next = self._backlog.is_due(task) and self._backlog.steps[task.step].is_ready(task.number)
            if is_next or self._backlog.result(task) is not None:
                yield attempt, done
            else:
                self.add(attempt, done)

    def _order(self, task: TaskId) -> tuple[int, int]:
        return self._positions[task.step], task.segment
