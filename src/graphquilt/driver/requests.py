"""The messages between the driver and a task process: a request goes out, and an outcome comes back.

A task may need the results of every task of an earlier step. If that step is large, the driver stores them in
a *step index*, so that a request need only name that blob. Every task process fetches it at the same moment.
So it is split into pages, which spreads it over many stores, and a page has a section for each output.
"""

import zlib
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any, Final, Literal, TypeAlias

from pydantic import BeforeValidator, TypeAdapter, ValidationError
from pydantic_core import from_json, to_json

from graphquilt.dataflow.excerpts import Excerpts, column
from graphquilt.dataflow.tasks import Result, RunSpec
from graphquilt.engines import Report
from graphquilt.errors import (
    BadInputError,
    BlobLostError,
    BlobMissedError,
    BrokenPromiseError,
    GraphquiltError,
    UnavailableError,
    UsageError,
    brief,
    describe,
)
from graphquilt.inputs.files import FileChangedError
from graphquilt.published.export.places import OutOfReachError
from graphquilt.runs.records import Cost, TaskId
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.laggards import Wait

RESULTS_PER_PAGE: Final = 512
_PAGES_AT_ONCE: Final = 16

FailureKind: TypeAlias = Literal[
    "out of reach", "changed file", "bad input", "usage", "broken promise", "unavailable", "lost", "crash"
]
ERRORS: Final[Mapping[FailureKind, type[GraphquiltError]]] = {
    "out of reach": OutOfReachError,
    "changed file": FileChangedError,
    "bad input": BadInputError,
    "usage": UsageError,
    "broken promise": BrokenPromiseError,
    "unavailable": UnavailableError,
}
"""The errors that travel as a kind and a message, and can be made again from those."""


class Request(Frozen):
    """What every request says. The dispatcher fills this in for each attempt."""

    code_version: str = ""
    catalog: str = ""
    """The catalog's identity, which stores demand of writers. Thousands of tasks need not ask the catalog."""
    directions: str = ""
    """How to find the stores of workers that come and go."""
    avoid: tuple[str, ...] = ()
    """The machines that are resting or have gone, whose stores it should use only if it must."""
    speeds: Mapping[str, float] = {}
    """The machines that have less than the usual share."""
    threads: int = 1


class StepRequest(Request):
    """What the requests for all the tasks of a step say. Its size does not grow with the size of the run."""

    run_id: str
    spec: RunSpec
    work_space: str
    space: str
    every: dict[str, list[Result]]
    """The results of the small steps that the task reads in full."""
    step_indexes: dict[str, BlobRef]
    """The step indexes of the large ones."""
    slots: int = 1
    """How many tasks a machine usually runs at once."""


class TaskRequest(StepRequest):
    """Asks for one attempt at a task of a run."""

    task: TaskId
    own: dict[str, Result]


class ExportRequest(Request):
    export: str
    """An `ExportTask`, as JSON."""


class RepairRequest(Request):
    repair: list[BlobRef]
    without: tuple[str, ...] = ()
    """The workers that are leaving, whose copies do not count."""
    only_count: bool = False
    """If so, the result's facts list as "whole" the positions of the blobs that have all their copies."""


class TaskSuccess(Frozen):
    result: Result
    cost: Cost
    storage_seconds: float = 0
    """For how long it waited for stores, which says little about its own machine."""
    waits: Mapping[str, Wait] = {}
    """The few stores that were the slowest to answer it, if they were far slower than the others."""


class TaskFailure(Frozen):
    """Why an attempt gave no result. The `kind` decides what the dispatcher does about it."""

    kind: FailureKind
    message: Annotated[str, BeforeValidator(brief)]
    digests: tuple[str, ...] = ()
    """The blobs that could not be read."""
    unreached: tuple[str, ...] = ()
    """The stores that gave no answer about them."""

    @classmethod
    def of(cls, error: Exception) -> "TaskFailure":
        if isinstance(error, BlobMissedError):
            return cls(kind="lost", message=str(error), digests=error.digests, unreached=error.unreached)
        kinds = (kind for kind in ERRORS if isinstance(error, ERRORS[kind]))
        return cls(kind=next(kinds, "crash"), message=describe(error))

    @property
    def is_outage(self) -> bool:
        """Whether it says only that something could not be reached, and nothing about the task."""
        return self.kind in ("unavailable", "lost")


AnyRequest: TypeAlias = TaskRequest | ExportRequest | RepairRequest
Outcome: TypeAlias = TaskSuccess | TaskFailure
REQUEST: Final = TypeAdapter[AnyRequest](AnyRequest)
OUTCOME: Final = TypeAdapter[Outcome](Outcome)


def read_outcome(report: Report) -> Outcome:
    """The outcome of a call that has ended."""
    if report.kind == "crashed":
        return TaskFailure(kind="crash", message=report.text)
    if report.kind == "unstarted":
        return TaskFailure(kind="unavailable", message=f"waiting for {report.machine}: {report.text}")
    if report.kind == "dropped":
        return TaskFailure(kind="unavailable", message=f"waiting for the engine: {report.text}")
    try:
        return OUTCOME.validate_json(report.text)
    except ValidationError as error:
        return TaskFailure(kind="crash", message=f"its answer cannot be read: {describe(error)}")


def excerpt(result: Result, outputs: Collection[str | None]) -> dict[str, dict[str, Any]]:
    """A result with nothing in it but these outputs, ready to become JSON."""
    blobs = {name: ref for name, ref in result.blobs.items() if name in outputs}
    return {"blobs": blobs, "facts": result.facts} if None in outputs else {"blobs": blobs}


class _Contents(Frozen):
    """The last section of the first page of a step index."""

    outputs: Sequence[str | None]
    """The output in each section of a page. None stands for the facts."""
    other_pages: list[BlobRef]


def write_step_index(
    blobs: Blobs, space: str, results: Sequence[Result], outputs: Sequence[str | None]
) -> list[BlobRef]:
    """Store these outputs of a step's results, and return the pages. The first stands for them all."""

    def sections(page: int) -> list[bytes]:
        some = results[page * RESULTS_PER_PAGE : (page + 1) * RESULTS_PER_PAGE]
        return [zlib.compress(to_json(column(some, name)), 1) for name in outputs]

    pages = range(1, -(-len(results) // RESULTS_PER_PAGE))
    with ThreadPoolExecutor(_PAGES_AT_ONCE) as pool:
        others = list(pool.map(lambda page: blobs.put_sections(space, sections(page), page), pages))
    contents = _Contents(outputs=outputs, other_pages=others)
    return [blobs.put_sections(space, [*sections(0), contents.model_dump_json().encode()]), *others]


def read_step_index(blobs: Blobs, step_index: BlobRef, outputs: Sequence[str | None]) -> Sequence[Result]:
    """The step's results, with nothing in them but these outputs."""
    [last_section] = blobs.read_sections([(step_index, step_index.count - 1)])
    contents = _Contents.model_validate_json(bytes(last_section))
    pages = [step_index, *contents.other_pages]
    wanted = [(page, contents.outputs.index(name)) for name in outputs for page in pages]
    try:
        sections = blobs.read_sections(wanted)
    except BlobMissedError as error:  # The driver knows only the first page, and writes them all again.
        raise BlobLostError([step_index.digest]) from error
    columns = {}
    for at, name in enumerate(outputs):
        its = sections[at * len(pages) : (at + 1) * len(pages)]
        values = [value for section in its for value in from_json(zlib.decompress(section))]
        columns[name] = [ref and BlobRef._make(ref) for ref in values] if name else values
    return Excerpts(columns)
