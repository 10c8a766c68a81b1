"""The contract between the pipeline, which says what to compute, and whoever runs it.

A run is a fixed list of *steps*. A step is a number of *tasks* that run the same pure function, so any
attempt at a task, anywhere, gives the same `Result`. An *output* is named "step.blob".
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal, TypeAlias, cast

from pydantic import Field

from graphquilt.inputs.splits import Snapshot
from graphquilt.settings import Frozen, RunSettings
from graphquilt.storage.blobs import BlobRef, Blobs

Stage: TypeAlias = Literal["snapshot", "index", "frame", "cut", "pack", "train", "align", "stitch", "publish"]


class RunSpec(Frozen):
    """All that a run's result depends on."""

    snapshot: Snapshot
    settings: RunSettings
    previous: BlobRef | None = None
    """The manifest of the published run that this one continues."""


class Result(Frozen):
    blobs: dict[str, BlobRef] = Field(default_factory=dict)
    facts: dict[str, Any] = Field(default_factory=dict)
    """A few hundred bytes of JSON."""
    unfinished: bool = False
    """The task goes on in another *leg*, which is handed this result. A crash then loses one leg at most."""
    refusal: str | None = None
    """Why the run must be refused."""


@dataclass(frozen=True)
class Task:
    """What one attempt may use."""

    spec: RunSpec
    index: int
    blobs: Blobs
    space: str
    """Where its blobs go."""
    every: Mapping[str, Sequence[Result]]
    """By step name: the result of every task of each step in `Step.reads_all`."""
    own: Mapping[str, Result]
    """By step name: the result of the task with this index in each step in `Step.reads_own`."""
    last_leg: Result | None = None
    threads: int = 1
    """Cores that it may use. They never change the result."""

    def all_of(self, output: str) -> list[BlobRef]:
        step, blob = output.split(".")
        return [result.blobs[blob] for result in self.every[step]]

    def total(self, step: str, fact: str) -> float:
        """Over every task of the step."""
        return cast(float, sum(result.facts[fact] for result in self.every[step]))

    def own_of(self, output: str) -> BlobRef:
        step, blob = output.split(".")
        return self.own[step].blobs[blob]


@dataclass(frozen=True)
class Step:
    name: str
    stage: Stage
    tasks: int
    work: Callable[[Task], Result]
    reads_all: tuple[str, ...] = ()
    """Outputs needed from every task of earlier steps. A bare step name asks for its facts alone."""
    reads_own: tuple[str, ...] = ()
    """Outputs needed only from the earlier step's task with the same index."""
    keeps: tuple[str, ...] = ()
    """Blobs that stay for as long as the run does. The rest are scratch, freed once nothing needs them."""
    threaded: bool = False
    """Whether a task gains from more than one core."""


class PartitionFacts(Frozen):
    """The facts of each leg of the step "train". The partition is saved once a leg ends it unrefused."""

    nodes: int
    edges: int
    halo: int
    anchors: int
    judges: int
    work: int
    """Pairs trained in one attempt."""
    errors: tuple[float, ...]
    """The alignment error of each attempt so far: trained, retrained, re-cut."""


class Census(Frozen):
    """The facts of the step "census": how large the graph is, known long before any training."""

    nodes: dict[str, int]
    """By type."""
    edges: dict[str, int]
    """By relation. Self-loops and edges of weight zero do not count, since they teach nothing."""


class RunFacts(Frozen):
    """The facts of the last step, "manifest", whose blob "manifest" is what gets published."""

    nodes: int
    edges: int
    partitions: int
    digest: str
    drift: float | None
    """1 - the mean cosine between a node's vector and last night's, if the run continues one."""
    census: Census | None = None
    """None for runs that were published before there was one."""
