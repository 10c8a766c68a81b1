"""What the catalog remembers about runs. Times are seconds since the epoch."""

from typing import Final, Literal, NamedTuple, TypeAlias

from graphquilt.pipeline.tasks import Result, RunFacts, RunSpec, Stage
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef

State: TypeAlias = Literal["running", "published", "refused", "failed"]

PARTITION_STEP: Final = "train"
"""Each of its tasks is one partition."""
SPACE_PREFIX: Final = "run-"


class TaskId(NamedTuple):
    step: str
    number: int
    leg: int = 0

    def __str__(self) -> str:
        return f"{self.step}/{self.number}/{self.leg}"


class Cost(Frozen):
    """Of a piece of work, as the process that did it measured."""

    started: float
    seconds: float
    cpu_seconds: float
    peak_rss: int = 0


class Receipt(Frozen):
    """A leg of a task is done, and its blobs were durable. It is written once and never changes."""

    task: TaskId
    result: Result
    worker: str
    cost: Cost
    keeps: tuple[str, ...] = ()
    """Which of the result's blobs stay for as long as the run does."""

    def kept(self) -> list[BlobRef]:
        return [self.result.blobs[name] for name in self.keeps]


class Incident(NamedTuple):
    """One line of a run's history, which is kept apart from its receipts."""

    time: float
    kind: Literal["started", "raced", "failed", "worker lost", "coordinator"]
    machine: str
    task: TaskId | None = None


class RunRecord(Frozen):
    id: str
    order: int
    """Rises with each submission, so it says which of two snapshots is the newer."""
    space: str
    """Holds the snapshot, and prefixes the run's other spaces. Unlike an ID, it is never used again."""
    spec: RunSpec
    code_version: str
    partitions: int
    continues: str | None = None
    """The ID of the run whose manifest is `spec.previous`."""
    snapshot_cost: Cost

    state: State = "running"
    reason: str | None = None
    exit_code: int = 0
    ended: float | None = None
    manifest: BlobRef | None = None
    facts: RunFacts | None = None
    retired: bool = False
    """Retention has taken it: it admits no new readers, and its blobs go once the old ones have."""

    def space_of(self, step: str) -> str:
        """Steps share no space, so freeing one's scratch cannot take another's blob of equal bytes."""
        return f"{self.space}-{step}"

    def owns(self, space: str) -> bool:
        return space.startswith(self.space)


class StepProgress(Frozen):
    """A step's receipts, folded."""

    name: str
    stage: Stage
    tasks: int
    done: int = 0
    started: float | None = None
    ended: float | None = None
    """When its latest receipt was earned."""
    seconds: float = 0
    cpu_seconds: float = 0
    median_task_seconds: float = 0
    max_task_seconds: float = 0
    peak_rss: int = 0
    bytes_written: int = 0


class Progress(Frozen):
    """Small whatever the run, so that it can be polled."""

    steps: tuple[StepProgress, ...] = ()
    waiting_for: str | None = None
