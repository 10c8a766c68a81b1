"""Deciding how much of the previous run a refresh takes over, and so whose arcs it needs."""

from typing import Self

import numpy as np

from graphquilt.dataflow import Outputs, Task, step
from graphquilt.kernels.columns import Mask
from graphquilt.method.bias import Ranking
from graphquilt.method.recency import DAY
from graphquilt.pipeline.facts import Holdout
from graphquilt.pipeline.held import Mark, Marked
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.numbering import NodeCounts
from graphquilt.published.format import Lift, Manifest
from graphquilt.settings import Frozen

_HALF_LIVES_OF_A_BASE = 0.25
"""In that time an edge would have lost 16% of its weight."""
_MOST_ALTERED_UNSCORED = 0.05
"""That share of the nodes is half of the share of its recall that a run may lose by default."""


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
    is_scored: bool = True
    """The exams need every node's arcs, so a small refresh sets none."""

    def renews(self, nodes: Marked) -> Mask:
        """Whether each node's popularity and query are reckoned tonight."""
        return nodes.has(Mark.RENEWED) | (self.base is None)

    def needs_arcs_of(self, task: Task, nodes: Marked) -> Mask:
        if self.is_scored or not task.spec.borrows_cache:
            return np.ones(len(nodes.marks), np.bool_)
        return nodes.has(Mark.STALE) | nodes.has(Mark.VOLUNTEER) | self.renews(nodes)


class LastScore(Frozen):
    holdout: Holdout | None = None
    """It stands for that of a run which is not scored, so the next night has one to be compared with."""


class Measured(Outputs):
    extent: Extent = Extent()
    last_score: LastScore = LastScore()


@step("index", per="run")
def measure_changes(task: Task, counts: NodeCounts, labels: Labels) -> Measured:
    """Decide whether the run keeps the last one's biases, its parts and its score."""
    spec = task.spec
    if not spec.previous or spec.lost:
        return Measured()
    last = Manifest.read(task.blobs, spec.previous)
    if not (base := Base.of(task, last, labels)):
        return Measured()
    changes = counts.changes
    gone = sum(kind.nodes for kind in last.types) - (changes.nodes - changes.new) + changes.lost_all_edges
    holdout = None
    if changes.altered <= _MOST_ALTERED_UNSCORED * changes.with_edges and "holdout" in last.statistics:
        holdout = Holdout.model_validate(last.statistics["holdout"]).model_copy(update={"inherited": True})
    extent = Extent(base=base, shares_parts=not gone, is_scored=not holdout)
    return Measured(extent, LastScore(holdout=holdout))
