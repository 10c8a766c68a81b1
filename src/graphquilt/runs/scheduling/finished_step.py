"""The receipts of a step that is complete, in the form in which a new schedule can take them in at once."""

from collections.abc import Sequence
from typing import NamedTuple, Self

from graphquilt.dataflow.tasks import Result
from graphquilt.runs.records import Receipt, TaskId


class FinishedStep(NamedTuple):
    segments: list[list[Result]]
    """For each task, the result of each of its segments."""
    outputs: list[str]
    """The names of the blobs in the tasks' last results."""
    workers: dict[TaskId, str]
    seconds: list[float]
    """How long each segment took, shortest first."""
    ended: float

    @classmethod
    def of(cls, tasks: int, receipts: Sequence[Receipt]) -> Self | None:
        """Takes the receipts in order of task. Returns None if a task is unfinished or has refused."""
        finals = [r.result for r in receipts if not r.result.unfinished and r.result.refusal is None]
        if not finals or len(finals) != tasks:
            return None
        segments: list[list[Result]] = [[] for _ in range(tasks)]
        for receipt in receipts:
            segments[receipt.task.number].append(receipt.result)
        return cls(
            segments=segments,
            outputs=list({blob: None for result in finals for blob in result.blobs}),
            workers={receipt.task: receipt.worker for receipt in receipts},
            seconds=sorted(receipt.cost.seconds for receipt in receipts),
            ended=max(receipt.cost.started + receipt.cost.seconds for receipt in receipts),
        )
