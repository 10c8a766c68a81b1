"""The contract between a plan, which says what to compute, and the driver that runs it.

A run is a fixed list of *steps*. A step is a number of *tasks* that call the same pure function, so any
attempt at a task, on any machine, gives the same `Result`. This module knows outputs only as the names of
blobs. Their types are handled by `planning`, which builds these steps from ordinary functions.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Annotated, Any, Final, Literal, NamedTuple, TypeAlias

from pydantic import BeforeValidator, Field

from graphquilt.inputs.splits import Snapshot
from graphquilt.settings import Frozen, RunSettings
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.formats import step_space

Stage: TypeAlias = Literal["snapshot", "index", "frame", "cut", "pack", "train", "align", "stitch", "publish"]
Continuation: TypeAlias = Literal["incremental", "full", "forget", "space", "none"]

PARTITION_STEP: Final = "train"
"""The name of the saved step, by which its receipts are found where no plan is at hand."""


def _as_named_today(continuation: object) -> object:
    """The records of version 0.2 have "brief" for what was then the default."""
    return "full" if continuation == "brief" else continuation


class CacheUse(Frozen):
    """What a run takes from the cache of the one that it continues. It decides the plan, and no bit."""

    index: BlobRef
    new_splits: int
    """Only so many of the snapshot's splits are read."""
    parts: int
    """The other splits' edges are kept in so many parts."""
    by_partition: bool = False
    """Whether those were a run's partitions, and not its shards."""
    has_hashes: bool = Field(default=False, exclude_if=lambda has: not has)
    """Whether that run was one that `keeps_hashes`."""
    on_workers: bool = Field(default=False, exclude_if=lambda is_there: not is_there)
    """Whether each part has a worker of its own from night to night, as on a cluster of ours."""
    stale: str = Field(default="", exclude_if=lambda bits: not bits)
    """In hexadecimal, a bit for the origin of each split in which a step has found a newly erased node."""


class Debt(Frozen):
    """When a night must *forget*, as far as is known before its rows are counted. Days count from 1970."""

    is_owed: bool = False
    """Whether the vectors that it continues may have a trace of rows that are gone, and did not expire."""
    since: int | None = None
    """The first night that lacked them. If nothing is owed, the first that was tried after those vectors."""
    noticed: int = 0
    """The same night, by the clock of whoever submitted it."""
    today: int | None = None
    """The run's own night. It is None if the newest edge is to say."""
    forgotten: str = ""
    """The digest of the erased nodes of which the vectors that it continues have no trace."""

    def began(self, today: int) -> int:
        return today if self.since is None else min(self.since, today)

    def due(self, today: int, settings: RunSettings) -> int | None:
        """The first night that must forget, if anything is owed."""
        return None if settings.forget_days == "never" else self.began(today) + settings.forget_days

    def is_due(self, today: int, settings: RunSettings) -> bool:
        return (due := self.due(today, settings)) is not None and due <= today


class RunSpec(Frozen):
    """Everything that a run's result depends on."""

    snapshot: Snapshot
    settings: RunSettings
    table: str = Field(default="", exclude_if=lambda job: not job)
    """A `TableJob` as JSON, if the plan is that of a table of everyone's best targets, and trains nothing."""
    previous: BlobRef | None = None
    """The manifest of the published run that this one continues."""
    axes_from: BlobRef | None = Field(default=None, exclude_if=lambda manifest: not manifest)
    """Another manifest, if that has the previous run's axes."""
    continuation: Annotated[Continuation, BeforeValidator(_as_named_today)] = "full"
    """How the previous run is built on. A step revises this if the graph has changed much, or is another.

    With "space" the run is trained from nothing, and takes over only the previous run's orientation. So it
    is with "forget", which is checked against that run and takes its place like any night.
    """
    debt: Debt = Debt()
    stated: int | None = None
    """The time that its date or `until` asks it to reach. Only the checks and expiry go by this."""
    previous_end: int | None = None
    """The time of the previous run's newest edge. A graph that ends well before it does not continue it."""
    previous_is_later: bool = False
    """Whether that is why only its "space" is taken over."""
    lost: tuple[str, ...] = ()
    """The digests of the previous run's blobs that are lost, and that this run does without."""
    nodes: int | None = None
    """How many nodes the graph has, if a step has counted them and found that they change the layout."""
    planned_rows: int | None = None
    """The layout is that of so many rows of edges, if an earlier night had nearly as many as tonight."""
    recut: bool = False
    """Whether a step has found that the previous run's partitions do not suit this graph."""
    failed_inspections: dict[int, tuple[float, ...]] = Field(default_factory=dict)
    """By partition, its error each time that it failed as it would be published. It then tries harder."""
    cache: CacheUse | None = None

    @property
    def continues(self) -> bool:
        """Whether training starts from the previous run's vectors."""
        return self.previous is not None and self.continuation in ("incremental", "full")

    @property
    def forgets(self) -> bool:
        return self.previous is not None and self.continuation == "forget"

    @property
    def follows(self) -> bool:
        """Whether its input must carry on from the previous run's."""
        return self.continues or self.forgets

    @property
    def keeps_cut(self) -> bool:
        """Whether each node starts in its partition of the previous run."""
        return self.continues and not self.recut

    @property
    def keeps_halo(self) -> bool:
        """Whether a partition's halo is kept from night to night. It must lie where its tasks run."""
        is_at_hand = self.cache is not None and self.cache.on_workers
        return self.keeps_cut and is_at_hand and not self.settings.low_memory

    @property
    def keeps_hashes(self) -> bool:
        """Whether a partition keeps the hashes of its rows' keys. That pays only where reads are dear."""
        return self.keeps_cut and self.cache is not None and self.cache.on_workers

    @property
    def is_turned(self) -> bool:
        """Whether the trained vectors are rotated onto the previous run's."""
        return self.previous is not None and self.continuation != "none"

    @property
    def splits_to_read(self) -> int:
        return self.cache.new_splits if self.cache else self.snapshot.splits

    def can_use(self, *refs: BlobRef | None) -> bool:
        """Whether the previous run has all these blobs, and none of them is lost."""
        return all(ref is not None and ref.digest not in self.lost for ref in refs)

    @property
    def is_incremental(self) -> bool:
        """Whether it is a refresh by 0.5 or earlier, which may share blobs with the run before it."""
        return self.previous is not None and self.continuation == "incremental"


@dataclass(frozen=True)
class Replan:
    """Returned by a step that finds that the plan does not suit the graph.

    The run then starts again from its snapshot, under the plan for `spec`. Only a step with a single task may
    return this, and `spec` must keep the snapshot and the settings, which are what the user asked for.
    """

    spec: RunSpec
    reason: str
    """Completes the sentence "the run was started again because ..."."""
    keeps_saved: bool = False
    """Whether only the steps after the saved one are done again. `spec` must then change no other's bytes.

    If it gives up any of the cache, the steps before the saved one are done again too.
    """


class Facts(Frozen):
    """A few hundred bytes that travel inside a task's result, where the driver can read them too."""


class Result(Frozen):
    """What a task returned, as it is sent and recorded."""

    blobs: dict[str, BlobRef] = Field(default_factory=dict)
    facts: dict[str, Any] = Field(default_factory=dict)
    """The task's `Facts`, as JSON."""
    refusal: str | None = None
    """Why the run must be refused."""
    replan: Replan | None = None


@dataclass(frozen=True)
class Task:
    """Everything that one attempt at a task may use."""

    spec: RunSpec
    index: int
    blobs: Blobs
    space: str
    """The space, which is like a folder in storage, where the task writes its blobs."""
    every: Mapping[str, Sequence[Result]]
    """By step name: the result of every task of each step in `Step.reads_all`."""
    own: Mapping[str, Result]
    """By step name: the result of the task with this index in each step in `Step.reads_own`."""
    threads: int = 1
    """How many cores it may use. The result must not depend on this."""
    broadcast: Blobs | None = None
    """The way to the sections that every task of the step reads, if there is a cheaper one."""
    read_inbox: Callable[[Sequence[BlobRef]], list[memoryview]] | None = None
    """Likewise, the way to this task's own section of each blob."""
    remade: dict[BlobRef, memoryview] = field(default_factory=dict)
    """The stashed inputs that it has had to make again, packed."""

    def writing(self, suffix: str) -> "Task":
        """The same task, whose blobs go to the step's space of this kind."""
        return replace(self, space=step_space(self.space) + suffix)


class Output(NamedTuple):
    """Names one output of a step."""

    step: str
    blob: str | None = None
    """None stands for the step's facts, which are in no blob."""


@dataclass(frozen=True)
class Step:
    name: str
    stage: Stage
    tasks: int
    work: Callable[[Task], Result]
    reads_all: tuple[Output, ...] = ()
    """Outputs needed from every task of earlier steps."""
    reads_own: tuple[Output, ...] = ()
    """Outputs needed only from the earlier step's task with the same index."""
    keeps: tuple[str, ...] = ()
    """Blobs that stay for as long as the run does. The rest are scratch, freed once nothing needs them."""
    caches: tuple[str, ...] = ()
    """Blobs that are left for the next run: see `dataflow.cache`."""
    threaded: bool = False
    """Whether a task gains from more than one core."""
    saved: bool = False
    """Whether its tasks are the saved partitions, which keep all their blobs and are never repeated."""
    checkpointed: Mapping[str, str] = field(default_factory=dict)
    """The blobs that are read beyond a checkpoint, each with the step until whose end it must be kept."""
