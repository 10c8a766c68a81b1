"""What passes between the coordinator and a worker: an order goes out, and an outcome comes back."""

import zlib
from collections.abc import Sequence
from typing import Final, Literal, TypeAlias

from pydantic import TypeAdapter

from graphquilt.pipeline.tasks import Result, RunSpec
from graphquilt.runs.records import Cost, TaskId
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

ORDER_SECONDS: Final = 2.0
"""A worker declines an order older than this: another may have been given it, and saved the partition."""

_RESULTS: Final = TypeAdapter(list[Result])


class Order(Frozen):
    """One attempt at a task. Its size does not grow with the run."""

    run_id: str
    code_version: str
    spec: RunSpec
    task: TaskId
    space: str
    every: dict[str, list[Result]]
    """The results of small steps."""
    rosters: dict[str, BlobRef]
    """A large step's results are in a blob, its *roster*."""
    own: dict[str, Result]
    last_leg: Result | None
    threads: int


class Done(Frozen):
    result: Result
    cost: Cost


class Trouble(Frozen):
    kind: Literal["usage", "broken promise", "unavailable", "lost", "crash"]
    message: str
    digests: tuple[str, ...] = ()
    """Of the blobs that could not be read."""


Outcome: TypeAlias = Done | Trouble
OUTCOME: Final = TypeAdapter[Outcome](Outcome)


def write_roster(blobs: Blobs, space: str, results: Sequence[Result]) -> BlobRef:
    # Every worker fetches it from the same two storage nodes at the same moment, so it is worth shrinking.
    return blobs.put_sections(space, [zlib.compress(_RESULTS.dump_json(list(results)), 1)])


def read_roster(blobs: Blobs, roster: BlobRef) -> list[Result]:
    [section] = blobs.read_sections([(roster, 0)])
    return _RESULTS.validate_json(zlib.decompress(section))
