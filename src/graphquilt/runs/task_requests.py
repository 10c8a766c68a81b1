"""The messages between the coordinator and a worker: a task request goes out, and an outcome comes back.

A task may need the results of every task of an earlier step. If that step is large, the coordinator stores
its results in a blob, called the *step index*, so that a request need only name that blob.
"""

from typing import Annotated, Final, Literal, TypeAlias

from pydantic import BeforeValidator, Field, TypeAdapter

from graphquilt.dataflow.tasks import Result, RunSpec
from graphquilt.errors import brief
from graphquilt.runs.records import Cost, TaskId
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef

REQUEST_EXPIRY_SECONDS: Final = 2.0
"""A worker declines an older request, since another worker may have finished the task in the meantime."""


class TaskRequest(Frozen):
    """Asks a worker for one attempt at a task. Its size does not grow with the size of the run."""

    run_id: str
    code_version: str
    spec: RunSpec
    task: TaskId
    space: str
    every: dict[str, list[Result]]
    """The results of the small steps that the task reads in full."""
    step_indexes: dict[str, BlobRef]
    """The step indexes of the large ones."""
    own: dict[str, Result]
    last_segment: Result | None
    threads: int
    catalog: str = ""
    """The catalog's identity, which stores demand of writers. Thousands of tasks need not ask the catalog."""
    avoid: tuple[str, ...] = ()
    """The machines that tasks have found to be slow, which this one should use only if it must."""


class TaskSuccess(Frozen):
    result: Result
    cost: Cost
    waited: dict[str, float] = Field(default_factory=dict)
    """The stores that held it up for longest, each with the seconds."""


class TaskFailure(Frozen):
    """Why an attempt gave no result. The `kind` decides what the schedule does about it."""

    kind: Literal["usage", "broken promise", "unavailable", "lost", "crash", "aborted"]
    message: Annotated[str, BeforeValidator(brief)]
    digests: tuple[str, ...] = ()
    """The blobs that could not be read."""


LATE: Final = TaskFailure(kind="unavailable", message="waiting for a worker that answers promptly")

Outcome: TypeAlias = TaskSuccess | TaskFailure
OUTCOME: Final = TypeAdapter[Outcome](Outcome)
