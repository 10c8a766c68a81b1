"""The schedule's vocabulary. Events, named in the past tense, come in; instructions go out."""

from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

from graphquilt.dataflow.tasks import Replan, Result
from graphquilt.errors import brief
from graphquilt.runs.records import HistoryEntry, Receipt, State
from graphquilt.runs.task_requests import Outcome, TaskRequest
from graphquilt.storage.blobs import BlobRef


class Joined(NamedTuple):
    worker: str
    slots: int
    code_version: str


class Left(NamedTuple):
    worker: str


class StillRunning(NamedTuple):
    """These attempts are still under way."""

    attempts: list[int]


class Reported(NamedTuple):
    attempt: int
    outcome: Outcome


class StepIndexWritten(NamedTuple):
    step: str
    step_index: BlobRef


class Audited(NamedTuple):
    asked: list[BlobRef]
    lost: list[BlobRef]


class CopiesEnsured(NamedTuple):
    lost: list[BlobRef]
    short_of_copies: int


class Ticked(NamedTuple):
    """Time has passed."""

    held_up: str | None = None
    """What the coordinator's own reads and writes are waiting for."""


Event: TypeAlias = (
    Joined | Left | StillRunning | Reported | StepIndexWritten | Audited | CopiesEnsured | Ticked
)


class Start(NamedTuple):
    attempt: int
    worker: str
    request: TaskRequest


class Abort(NamedTuple):
    """Kill the attempt's process. It then reports, as any attempt does."""

    attempt: int
    worker: str


class Evict(NamedTuple):
    worker: str


class Free(NamedTuple):
    """Not before every earlier receipt is in the catalog: the next coordinator would need these again."""

    refs: list[BlobRef]


class WriteStepIndex(NamedTuple):
    step: str
    results: list[Result]


class Audit(NamedTuple):
    """A worker could not read these. See whether anyone can."""

    refs: list[BlobRef]


class EnsureCopies(NamedTuple):
    """Every task is done. See that what will be published has all its copies."""

    refs: list[BlobRef]


@dataclass(frozen=True)
class End:
    state: State
    reason: str | None = None
    exit_code: int = 0
    manifest: Result | None = None

    def __post_init__(self) -> None:
        object.__setattr__(self, "reason", self.reason and brief(self.reason))


Instruction: TypeAlias = (
    Start
    | Abort
    | Evict
    | Receipt
    | HistoryEntry
    | Free
    | WriteStepIndex
    | Audit
    | EnsureCopies
    | End
    | Replan
)
"""A receipt or an history_entry is an instruction to record it. Nothing follows an `End` or a `Replan`."""
