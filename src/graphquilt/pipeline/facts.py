"""What the pipeline tells the coordinator about a run. The catalog keeps these, so old ones must parse."""

from pydantic import Field

from graphquilt.dataflow.tasks import Facts
from graphquilt.settings import Frozen


class PartitionFacts(Facts):
    """The facts of the step "train", which it reports at every checkpoint and at its end."""

    nodes: int
    edges: int
    halo: int
    anchors: int
    held_out_anchors: int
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


class Recall(Frozen):
    """Recall@20 over the whole catalogue, on some of the edges that training did not see."""

    edges: int
    """Repeats count once. The figures below are None if there are no edges."""
    recall: float | None = None
    popular_recall: float | None = None
    """The same, when every source is given the targets with the most edges of that relation."""
    standard_error: float | None = None
    """Of `recall`, from the choice of the sample."""


class Holdout(Recall, Facts):
    """The facts of the step "score": how well the run recommends."""

    held_out: int
    """The rows of the input that were kept out of training."""
    seen_before: int
    """Held-out edges that are not scored, because an earlier night may have trained on them."""
    note: str | None = None
    """Why there is no score."""
    by_relation: dict[str, Recall] = Field(default_factory=dict)
    by_source_degree: dict[str, Recall] = Field(default_factory=dict)
    by_target_degree: dict[str, Recall] = Field(default_factory=dict)
    by_seam: dict[str, Recall] = Field(default_factory=dict)
    """Edges "within" one partition, and "across" two."""

    @property
    def breakdowns(self) -> dict[str, dict[str, Recall]]:
        return {
            "relation": self.by_relation,
            "source_degree": self.by_source_degree,
            "target_degree": self.by_target_degree,
            "seam": self.by_seam,
        }


class RunFacts(Facts):
    """The facts of the last step, `write_manifest`, whose blob "manifest" is what gets published."""

    nodes: int
    edges: int
    partitions: int
    digest: str
    drift: float | None
    """1 - the mean cosine between a node's vector and last night's, if the run continues one."""
    census: Census | None = None
    holdout: Holdout | None = None
    """This and the census are None for runs that were published before there was one."""
