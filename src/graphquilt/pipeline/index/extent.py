"""Deciding how much of the previous run a refresh takes over."""

from typing import Self

from graphquilt.dataflow import Outputs, Task, step
from graphquilt.kernels.columns import Mask
from graphquilt.method.bias import Ranking
from graphquilt.method.recency import DAY
from graphquilt.pipeline.held import Mark, Marked
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.numbering import NodeCounts
from graphquilt.published.format import Lift, Manifest
from graphquilt.settings import Frozen

_HALF_LIVES_OF_A_BASE = 0.25
"""In that time an edge would have lost 16% of its weight."""


class Base(Frozen):
    """What a refresh keeps of the last run that reckoned every bias, so that an unchanged node's stays."""

    ranking: Ranking
    lifts: tuple[Lift, ...]
    popular_as_of: int | None
    """Later edges all count as new."""

    @classmethod
    def of(cls, task: Task, last: Manifest, labels: Labels) -> Self | None:
        """It is None if every bias must be reckoned anew."""
        then = last.popular_as_of
        if not last.parts or task.spec.snapshot.has_times != (then is not None):
            return None
        if [(kind.name, kind.textual) for kind in last.types] != [*labels.types.items()]:
            return None
        if last.relations != tuple(labels.relations_with_edges):
            return None
        if not last.ranking.suits({name: edges.count for name, edges in labels.relations.items()}):
            return None
        longest = _HALF_LIVES_OF_A_BASE * last.ranking.half_life_days * DAY
        if then is not None and abs(labels.period.now - then) > longest:
            return None
        return cls(ranking=last.ranking, lifts=last.lifts, popular_as_of=then)


class Extent(Frozen):
    """The defaults are those of a night, which takes over nothing."""

    base: Base | None = None
    shares_parts: bool = False
    """It does not if a node has gone or lost all its edges, whose id and vector would outlast their runs."""

    def renews(self, nodes: Marked) -> Mask:
        """Whether each node's popularity and query are reckoned tonight."""
        return nodes.has(Mark.RENEWED) | (self.base is None)


class Measured(Outputs):
    extent: Extent = Extent()


@step("index", per="run")
def measure_changes(task: Task, counts: NodeCounts, labels: Labels) -> Measured:
    """Decide whether the run keeps the last one's biases and its parts."""
    spec = task.spec
    if not spec.previous or spec.lost:
        return Measured()
    last = Manifest.read(task.blobs, spec.previous)
    if not (base := Base.of(task, last, labels)):
        return Measured()
    changes = counts.changes
    gone = sum(kind.nodes for kind in last.types) - (changes.nodes - changes.new) + changes.lost_all_edges
    return Measured(Extent(base=base, shares_parts=not gone))
