"""What the catalog remembers about runs.

Times are seconds since the epoch. Those of receipts and history_entries are on the run's own timeline, which begins
at its snapshot and is advanced by each leader's monotonic clock, so no machine's wall clock can distort them.
"""

from typing import Final, Literal, NamedTuple, TypeAlias

from pydantic import Field

from graphquilt.dataflow.tasks import Result, RunSpec, Stage
from graphquilt.pipeline.facts import RunFacts
from graphquilt.settings import CheckSettings, Frozen
from graphquilt.storage.blobs import BlobRef

State: TypeAlias = Literal["running", "published", "held", "refused", "failed", "cancelled"]

PARTITION_STEP: Final = "train"
"""Each of its tasks is one partition."""
CENSUS_STEP: Final = "census"
"""The facts of its one task are a `Census`."""
SPACE_PREFIX: Final = "run-"


class TaskId(NamedTuple):
    step: str
    number: int
    segment: int = 0

    def __str__(self) -> str:
        return f"{self.step}/{self.number}/{self.segment}"


class Cost(Frozen):
    """Of a piece of work, as the process that did it measured."""

    started: float
    seconds: float
    cpu_seconds: float
    peak_rss: int = 0


class Receipt(Frozen):
    """A segment of a task is done, and its blobs were durable. It is written once and never changes."""

    task: TaskId
    result: Result
    worker: str
    cost: Cost
    keeps: tuple[str, ...] = ()
    """Which of the result's blobs stay for as long as the run does."""

    def kept(self) -> list[BlobRef]:
        return [self.result.blobs[name] for name in self.keeps]


class HistoryEntry(NamedTuple):
    """One line of a run's history, which is kept apart from its receipts."""

    time: float
    kind: Literal["started", "raced", "failed", "worker lost", "coordinator"]
    machine: str
    task: TaskId | None = None


class Terms(Frozen):
    """What was asked of a run, beyond its `RunSpec`. None of it changes a bit of the vectors."""

    fresh: bool = False
    """It is compared with no other run."""
    promote: bool = True
    deadline: float | None = None
    """In seconds from when it was queued or resumed."""
    checks: CheckSettings = Field(default_factory=CheckSettings.model_construct)


class PastRun(Frozen):
    """All that is remembered of a run once its record is gone, so that its input is known to be old."""

    input_order: int
    fingerprint: str
    id_is_free: bool
    """Bad input stopped it before it saved anything, so the mended input may have its ID."""


class RunRecord(Frozen):
    id: str
    order: int
    """Taken just before the snapshot, from a rising count, so it says which of two snapshots is the newer."""
    first_submitted: int | None = None
    """The order of the first run with this input or this ID, if that was an earlier one."""
    space: str
    """Holds the snapshot, and prefixes the run's other spaces. Unlike an ID, it is never used again."""
    spec: RunSpec
    code_version: str
    """Of every task that has a receipt."""
    restarts: int = 0
    """How often it was started again from its snapshot, by a replan or under another code version.

    Each start has receipts and spaces of its own, so a late write from an earlier start can do no harm.
    """
    restarted: str | None = None
    """Says why it was last started again."""
    partitions: int
    continues: str | None = None
    """The ID of the run that it was submitted to continue. It stays if a replan drops `spec.previous`."""
    continued_nodes: dict[str, int] | None = None
    """That run's nodes by type, from its manifest, if it is too old to have a census."""
    snapshot_cost: Cost
    terms: Terms = Terms()

    state: State = "running"
    reason: str | None = None
    compared_with: str | None = None
    """The ID of the run that was current when it completed."""
    concerns: tuple[str, ...] = ()
    """Why it was not made current when it completed. They stay if it is promoted."""
    exit_code: int = 0
    ended: float | None = None
    manifest: BlobRef | None = None
    facts: RunFacts | None = None
    retired: bool = False
    """Retention has taken it: it admits no new readers, and its blobs go once the old ones have."""

    @property
    def has_vectors(self) -> bool:
        return self.state in ("published", "held")

    @property
    def input_order(self) -> int:
        return self.first_submitted or self.order

    @property
    def builds_on(self) -> str | None:
        """The ID of the run whose vectors this one really starts from."""
        return self.continues if self.spec.previous else None

    @property
    def work_space(self) -> str:
        """The prefix of the receipts and the spaces of the latest start."""
        return f"{self.space}-{self.restarts}" if self.restarts else self.space

    def space_of(self, step: str) -> str:
        """Steps share no space, so freeing one's scratch cannot take another's blob of equal bytes."""
        return f"{self.work_space}-{step}"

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
