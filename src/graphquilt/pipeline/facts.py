"""What the pipeline tells the coordinator about a run. The catalog keeps these, so old ones must parse."""

from pydantic import AliasChoices, Field

from graphquilt.dataflow.tasks import Facts


class PartitionFacts(Facts):
    """The facts of the step "train", which it reports at every checkpoint and at its end."""

    nodes: int
    edges: int
    halo: int
    anchors: int
    held_out_anchors: int = Field(validation_alias=AliasChoices("held_out_anchors", "judges"))
    work: int
    """Pairs trained in one attempt."""
    errors: tuple[float, ...]
    """The alignment error of each attempt so far: trained, retrained, re-cut."""


class Census(Facts):
    """The facts of the step "census": how large the graph is, known long before any training."""

    nodes: dict[str, int]
    """By type."""
    edges: dict[str, int]
    """By relation. Self-loops and edges of weight zero do not count, since they teach nothing."""


class RunFacts(Facts):
    """The facts of the last step, "manifest", whose blob "manifest" is what gets published."""

    nodes: int
    edges: int
    partitions: int
    digest: str
    drift: float | None
    """1 - the mean cosine between a node's vector and last night's, if the run continues one."""
    census: Census | None = None
    """None for runs that were published before there was one."""
