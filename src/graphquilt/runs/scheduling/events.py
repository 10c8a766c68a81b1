"""The events that a schedule is told about, and the instructions that it gives in return."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

from graphquilt.dataflow.tasks import Replan, Result
from graphquilt.errors import brief
from graphquilt.runs.records import HistoryEntry, Receipt, State, TaskId
from graphquilt.runs.task_requests import Outcome, TaskRequest
from graphquilt.storage.blobs import BlobRef


class Orphan(NamedTuple):
    """An attempt that a worker was already running when it joined, usually for an earlier leader."""

    attempt: int
    task: TaskId
    threads: int


class Joined(NamedTuple):
    worker: str
    slots: int
    code_version: str
    running: Sequence[Orphan] = ()
    finished: Sequence[tuple[TaskId, bytes]] = ()
    """Its latest outcomes, as JSON. Like the orphans, they are all of the same `RunRecord.work`."""


class Left(NamedTuple):
    worker: str


class StillRunning(NamedTuple):
    """A worker has said that it is still running these attempts."""

    attempts: list[int]


class Reported(NamedTuple):
    attempt: int
    outcome: Outcome


class StepIndexWritten(NamedTuple):
    step: str
    step_index: BlobRef


class Audited(NamedTuple):
    """The answer to an `Audit`."""

    asked: list[BlobRef]
    lost: list[BlobRef]


class PreviousAudited(NamedTuple):
    """The answer to an `AuditPrevious`."""

    asked: "AuditPrevious"
    replan: Replan | None


class CopiesEnsured(NamedTuple):
    """The answer to `EnsureCopies`."""

    lost: list[BlobRef]
    short_of_copies: int


class Ticked(NamedTuple):
    """Time has passed, so timeouts should be checked."""

    held_up: str | None = None
    """What the coordinator's own reads and writes are waiting for."""


Event: TypeAlias = (
    Joined
    | Left
    | StillRunning
    | Reported
    | StepIndexWritten
    | Audited
    | PreviousAudited
    | CopiesEnsured
    | Ticked
)


class Start(NamedTuple):
    attempt: int
    worker: str
    request: TaskRequest


class Abort(NamedTuple):
    """Kill the attempt's process. The attempt then reports its outcome, as any other does."""

    attempt: int
    worker: str


class Evict(NamedTuple):
    """Disconnect a worker that has been silent for too long."""

    worker: str


class Free(NamedTuple):
    """Delete these blobs, but only once every earlier receipt is in the catalog.

    A coordinator that took over without those receipts would run their tasks again, and would need the blobs.
    """

    refs: list[BlobRef]


class WriteStepIndex(NamedTuple):
    """Store the results of a large step in a blob, for the tasks that read them all."""

    step: str
    results: list[Result]
    outputs: list[str | None]


class Audit(NamedTuple):
    """A worker could not read these blobs. Find out whether they are really lost, and repair them if not."""

    refs: list[BlobRef]


class AuditPrevious(NamedTuple):
    """A worker could not read blobs that this run did not write. See if it can do without them."""

    digests: frozenset[str]
    overdue: bool
    """Whether they have been waited for long enough."""
    message: str


class EnsureCopies(NamedTuple):
    """Every task is done. Make sure that each blob that will be published has all its copies."""

    refs: list[BlobRef]


@dataclass(frozen=True)
class End:
    """End the run in this state."""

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
    | AuditPrevious
    | EnsureCopies
    | End
    | Replan
)
"""A `Receipt` or a `HistoryEntry` is an instruction to record it. Nothing follows an `End` or a `Replan`."""
