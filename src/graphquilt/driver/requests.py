"""The messages between the driver and a task process: a request goes out, and an outcome comes back.

A task may need the results of every task of an earlier step. If that step is large, the driver stores its
results in a blob, called the *step index*, so that a request need only name that blob.
"""

from typing import Annotated, Final, Literal, TypeAlias

from pydantic import BeforeValidator, TypeAdapter, ValidationError

from graphquilt.dataflow.tasks import Result, RunSpec
from graphquilt.engines import Report
from graphquilt.errors import brief, describe
from graphquilt.runs.records import Cost, TaskId
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef

Chore: TypeAlias = Literal["export", "repair"]


class _Request(Frozen):
    code_version: str
    catalog: str = ""
    """The catalog's identity, which stores demand of writers. Thousands of tasks need not ask the catalog."""
    directions: str = ""
    """How to find the stores of workers that come and go."""
    avoid: tuple[str, ...] = ()
    """The machines that are slow or have gone, whose stores it should use only if it must."""


class TaskRequest(_Request):
    """Asks for one attempt at a task of a run. Its size does not grow with the size of the run."""

    run_id: str
    spec: RunSpec
    task: TaskId
    work_space: str
    space: str
    every: dict[str, list[Result]]
    """The results of the small steps that the task reads in full."""
    step_indexes: dict[str, BlobRef]
    """The step indexes of the large ones."""
    own: dict[str, Result]
    last_segment: Result | None
    threads: int


class ChoreRequest(_Request):
    chore: Chore
    task: str
    """An `ExportTask` or a `Share`, as JSON."""


class Share(Frozen):
    """One worker's part of a repair."""

    refs: list[BlobRef]


class TaskSuccess(Frozen):
    result: Result
    cost: Cost


class TaskFailure(Frozen):
    """Why an attempt gave no result. The `kind` decides what the dispatcher does about it."""

    kind: Literal["usage", "out of reach", "broken promise", "unavailable", "lost", "crash"]
    message: Annotated[str, BeforeValidator(brief)]
    digests: tuple[str, ...] = ()
    """The blobs that could not be read."""


Outcome: TypeAlias = TaskSuccess | TaskFailure
REQUEST: Final = TypeAdapter[TaskRequest | ChoreRequest](TaskRequest | ChoreRequest)
OUTCOME: Final = TypeAdapter[Outcome](Outcome)


def read_outcome(report: Report) -> Outcome:
    """The outcome of a call that has ended."""
    if report.kind == "crashed":
        return TaskFailure(kind="crash", message=report.text)
    if report.kind == "lost":
        return TaskFailure(kind="unavailable", message=f"waiting for the engine: {report.text}")
    try:
        return OUTCOME.validate_json(report.text)
    except ValidationError as error:
        return TaskFailure(kind="crash", message=f"its answer cannot be read: {describe(error)}")
