"""The messages between the coordinator and a worker: a task request goes out, and an outcome comes back.

A task may need the results of every task of an earlier step. If that step is large, the coordinator stores
its results in a blob, called the *step index*, so that a request need only name that blob.
"""

import zlib
from collections.abc import Sequence
from typing import Annotated, Final, Literal, TypeAlias

from pydantic import BeforeValidator, TypeAdapter

from graphquilt.dataflow.tasks import Result, RunSpec
from graphquilt.errors import BlobLostError, brief
from graphquilt.runs.records import Cost, TaskId
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

REQUEST_EXPIRY_SECONDS: Final = 2.0
"""A worker declines an older request, since another worker may have finished the task in the meantime."""

STEP_INDEX_PAGE: Final = 512
"""How many results each blob of a step index holds."""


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


class TaskSuccess(Frozen):
    result: Result
    cost: Cost


class TaskFailure(Frozen):
    """Why an attempt gave no result. The `kind` decides what the schedule does about it."""

    kind: Literal["usage", "broken promise", "unavailable", "lost", "crash", "aborted"]
    message: Annotated[str, BeforeValidator(brief)]
    digests: tuple[str, ...] = ()
    """The blobs that could not be read."""


LATE: Final = TaskFailure(kind="unavailable", message="waiting for a worker that answers promptly")

Outcome: TypeAlias = TaskSuccess | TaskFailure
OUTCOME: Final = TypeAdapter[Outcome](Outcome)


class _Page(Frozen):
    results: list[Result]
    more: list[BlobRef]
    """In the first page of a step index, the other pages."""

    @classmethod
    def unpack(cls, section: memoryview) -> "_Page":
        return cls.model_validate_json(zlib.decompress(section))


def write_step_index(blobs: Blobs, space: str, results: Sequence[Result]) -> BlobRef:
    """Store a step's results, and return the blob of the first page.

    Every worker fetches them at the same moment, so they are compressed, and spread over many stores if long.
    """

    def packed(at: int, more: list[BlobRef]) -> list[bytes]:
        page = _Page(results=list(results[at : at + STEP_INDEX_PAGE]), more=more)
        return [zlib.compress(page.model_dump_json().encode(), 1)]

    starts = range(STEP_INDEX_PAGE, len(results), STEP_INDEX_PAGE)
    more = [blobs.put_sections(space, packed(at, []), place) for place, at in enumerate(starts)]
    return blobs.put_sections(space, packed(0, more))


def read_step_index(blobs: Blobs, step_index: BlobRef) -> list[Result]:
    first = _Page.unpack(*blobs.read_sections([(step_index, 0)]))
    try:
        rest = blobs.read_sections([(ref, 0) for ref in first.more])
    except BlobLostError as error:  # The coordinator knows only the first page, and writes them all again.
        raise BlobLostError([step_index.digest]) from error
    return [result for page in (first, *map(_Page.unpack, rest)) for result in page.results]
