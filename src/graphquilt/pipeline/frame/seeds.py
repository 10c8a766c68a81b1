"""The first partitions of the landmarks, which are the seeds of the cut.

One task bisects a sample of the blurred vectors, and its planes give every landmark a partition. Planes cut
through many communities, so a few votes, with prices as in the cut, then mend the borders.
"""

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Replan, Task, step
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import I32
from graphquilt.kernels.grouping import bounds_of, ranges
from graphquilt.kernels.randomness import derive
from graphquilt.method import partitioning
from graphquilt.method.partitioning import Planes
from graphquilt.pipeline.common import Bids, CoarseVectors, FrameVectors, Nodes, Owners
from graphquilt.pipeline.frame.vectors import Agreement, Piece
from graphquilt.pipeline.history import Changes, last_run
from graphquilt.pipeline.index.numbering import NodeCounts
from graphquilt.pipeline.layout import layout

_LEAST_AGREEMENT = 0.2
"""Related graphs score 0.45 or more, and unrelated ones about 0."""
_FEWEST_VOTES = 100
"""With fewer, chance would often score as much."""
_LANDMARKS_PER_PARTITION = 64
"""The planes are fitted to a sample of this size. The prices make up for its errors."""
_BIDS_PER_PARTITION = 200
"""The size of the sample from which the prices are found."""


@step("frame", per="run")
def fit_planes(
    task: Task, nodes: Lookup[Nodes], blurred: Lookup[FrameVectors], agreement: Agreement, counts: NodeCounts
) -> Planes | Replan:
    """Divide the space of the blurred vectors among the partitions, so that they get about equal work.

    Only a single task may change the plan, so this one also judges the sum of the pieces' `agreement`.
    """
    shape = layout(task.spec)
    if task.spec.continues and not _is_same_graph(task, counts.changes, agreement):
        afresh = task.spec.model_copy(update={"continuation": "space"})
        return Replan(afresh, "last night's vectors do not suit this graph")
    # Landmarks are in the order of a hash, so the first ones of each piece are a fair sample.
    sampled = nodes.lengths.clip(max=_LANDMARKS_PER_PARTITION * shape.partitions // shape.pieces + 1)
    bounds = bounds_of(sampled)
    rows = ranges(np.zeros_like(sampled), sampled)
    vectors = quantization.decode(blurred.gather_grouped(bounds, rows).codes)
    work = partitioning.work_of_landmarks(nodes.gather_grouped(bounds, rows).handles)
    _, planes = partitioning.bisect(vectors, work, shape.partitions, derive(task.spec.settings.seed, "seeds"))
    return planes


def _is_same_graph(task: Task, changes: Changes, agreement: Agreement) -> bool:
    """Equal ids do not prove that it is last night's. Its edges must, or else the fit of the vectors."""
    last = last_run(task)
    suit = agreement.lead > _LEAST_AGREEMENT * max(agreement.votes, _FEWEST_VOTES)
    return changes.show_the_same_graph(last) or changes.carry_on(last) or suit


class Ballot(Outputs):
    bids: Lookup[Bids]
    sample: Bids
    """A sample of the bids, in which each stands for an equal amount of work."""


@step("frame", per="piece")
def apply_planes(task: Task, piece: Piece, blurred: Lookup[CoarseVectors], planes: Planes) -> Ballot:
    """See where the planes put the piece's landmarks and their neighbours, and bid."""
    return _bid(task, 1, piece, planes.find(fixed_point.as_floats(piece.table(blurred))))


@step("frame", per="piece")
def vote_on_seeds(task: Task, turn: int, piece: Piece, bids: Lookup[Bids], sample: Bids) -> Ballot:
    """See where the last round's bids have put the piece's landmarks and their neighbours, and bid anew."""
    return _bid(task, turn, piece, _choose(task, bids.gather(piece.parts, piece.rows_there), sample))


@step("frame", per="piece")
def settle_seeds(task: Task, bids: Lookup[Bids], sample: Bids) -> Lookup[Owners]:
    """Give each of the piece's landmarks to its best bid at the final prices."""
    return Lookup.write(task, Owners(_choose(task, bids.read(), sample)))


def _bid(task: Task, turn: int, piece: Piece, labels: I32) -> Ballot:
    shape = layout(task.spec)
    nodes = piece.arcs.nodes
    seed = derive(task.spec.settings.seed, "seeds", turn, task.index)
    bids = partitioning.bid(piece.arcs, labels, np.zeros(nodes, np.bool_), shape.partitions, seed)
    work = partitioning.work_of_landmarks(piece.handles[:nodes])
    count = min(nodes, _BIDS_PER_PARTITION * shape.partitions // shape.pieces)
    return Ballot(Lookup.write(task, Bids(bids)), Bids(bids[partitioning.sample_by_work(work, count)]))


def _choose(task: Task, bids: Bids, sample: Bids) -> I32:
    """Every piece works out the same prices, which is quicker than waiting for one task to do it."""
    return partitioning.choose(bids.bids, partitioning.find_prices(sample.bids, layout(task.spec).partitions))
