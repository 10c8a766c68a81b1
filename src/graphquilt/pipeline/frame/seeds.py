"""The first partitions of the landmarks, which are the seeds of the cut.

One task fits the first levels of the bisection to a sample. That divides the space into *regions*, as many as
there are pieces, and each region is then bisected by a task of its own. A few votes, with prices as
in the cut, then mend the borders.
"""

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Replan, Shuffle, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, I64, Columns
from graphquilt.kernels.grouping import bounds_of, group, inverse
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.randomness import derive, random_vectors
from graphquilt.method import handles, partitioning
from graphquilt.method.partitioning import Regions
from graphquilt.pipeline.common import Bids, Nodes, Owners, Prices, Rows, Vectors
from graphquilt.pipeline.frame.vectors import Agreement, Piece, rows_in_parts
from graphquilt.pipeline.index.numbering import NodeCounts
from graphquilt.pipeline.layout import layout

_LEAST_AGREEMENT = 0.2
"""Related graphs score 0.45 or more, and unrelated ones about 0."""
_SAMPLED = 65_536
_SAMPLED_PER_REGION = 256
"""The sample has at least so many landmarks, which measure each region's work to within about 7%."""
_NOISE = np.float32(0.01)
"""Landmarks with the same links have the same vector, and without noise no plane could divide them."""


class Points(Columns):
    """Landmarks with their blurred vectors."""

    handles: I64
    codes: Codes8

    def vectors(self) -> F32:
        return quantization.decode(self.codes) + _NOISE * random_vectors(0, self.handles)

    def work(self) -> I64:
        return partitioning.work_of_landmarks(handles.degrees(self.handles))


@step("frame", per="run")
def fit_regions(
    task: Task,
    nodes: Lookup[Nodes],
    blurred: Lookup[Vectors],
    agreement: Agreement | None,
    counts: NodeCounts,
) -> Regions | Replan:
    """Divide the space of the blurred vectors into regions of about equal work.

    Only a single task may change the plan, so this one also judges the sum of the pieces' `agreement`.
    """
    partitions = layout(task.spec).partitions
    pieces = layout(task.spec).pieces
    # Equal ids do not prove that this is last night's graph. Its edges must, or else the fit of the vectors.
    if agreement and agreement.score / pieces <= _LEAST_AGREEMENT and not counts.changes.are_few:
        afresh = task.spec.model_copy(update={"continuation": "none"})
        return Replan(afresh, "last night's vectors do not suit this graph")
    starts = bounds_of(nodes.lengths)
    stride = max(starts[-1] // max(_SAMPLED, _SAMPLED_PER_REGION * pieces), 1)
    bounds, rows = rows_in_parts(np.arange(0, starts[-1], stride), starts)
    sample = Points(nodes.gather_grouped(bounds, rows).handles, blurred.gather_grouped(bounds, rows).codes)
    return Regions.fit(sample.vectors(), sample.work(), partitions, pieces, _seed(task))


class Grouped(Outputs):
    points: Shuffle[Points]
    order: Rows
    """The piece's rows, in the order in which they were sent."""


@step("frame", per="piece")
def send_to_regions(task: Task, nodes: Lookup[Nodes], blurred: Lookup[Vectors], regions: Regions) -> Grouped:
    """Send each of the piece's landmarks to the task of the region that it lies in."""
    points = Points(nodes.read().handles, blurred.read().codes)
    order, bounds = group(regions.find(points.vectors()), layout(task.spec).pieces)
    return Grouped(Shuffle(points.take(order), bounds), Rows(order))


@step("frame", per="piece")
def bisect_region(task: Task, sent: Shuffle[Points], regions: Regions) -> Shuffle[Owners]:
    """Divide a region's landmarks among its partitions, and tell their pieces. Spare tasks have no region."""
    first = regions.partitions[: task.index].sum()
    count = regions.partitions[task.index : task.index + 1].sum()
    labels = partitioning.bisect(sent.rows.vectors(), sent.rows.work(), count, _seed(task))
    return Shuffle(Owners(labels + np.int32(first)), sent.bounds)


class Ballot(Outputs):
    bids: Lookup[Bids]
    sample: Bids
    """A sample of the bids, in which each stands for an equal amount of work."""
    last_prices: Prices


def _ballot(task: Task, nodes: Lookup[Nodes], bids: I32, last_prices: I32) -> Ballot:
    work = partitioning.work_of_landmarks(handles.degrees(nodes.read().handles))
    shape = layout(task.spec)
    count = -(-partitioning.LANDMARK_BIDS_PER_PARTITION * shape.partitions // shape.pieces)
    sample = bids[partitioning.sample_by_work(work, min(len(work), count))]
    return Ballot(Lookup.write(task, Bids(bids)), Bids(sample), Prices(last_prices))


@step("frame", per="piece")
def receive_seeds(task: Task, replies: Shuffle[Owners], order: Rows) -> Lookup[Bids]:
    """Put the partitions that the regions have sent back in the order of the piece's rows."""
    labels = replies.rows.partitions.take(inverse(order.rows))
    return Lookup.write(task, Bids(partitioning.firm_bids(labels)))


@step("frame", per="piece", threaded=True)
def vote_on_seeds(
    task: Task,
    turn: int,
    nodes: Lookup[Nodes],
    piece: Piece,
    bids: Lookup[Bids],
    sample: Bids | None,
    last_prices: Prices | None,
) -> Ballot:
    """See where the last round's bids have put the piece's landmarks and their neighbours, and bid anew."""
    prices = _prices(task, sample, last_prices)
    arcs = piece.arcs_for_the_cut()
    own = bids.part(task.index).read()
    others = bids.gather_grouped(piece.bounds, piece.rows_there)
    labels = partitioning.choose(np.concatenate([own.bids, others.bids]), prices)
    nobody = np.zeros(arcs.nodes, np.bool_)
    seed = derive(_seed(task), turn, task.index)
    return _ballot(
        task, nodes, partitioning.bid(arcs, labels, pinned=nobody, partitions=len(prices), seed=seed), prices
    )


@step("frame", per="piece", threaded=True)
def settle_seeds(task: Task, bids: Lookup[Bids], sample: Bids, last_prices: Prices) -> Lookup[Owners]:
    """Give each of the piece's landmarks to its best bid at the final prices."""
    owners = partitioning.choose(bids.read().bids, _prices(task, sample, last_prices))
    return Lookup.write(task, Owners(owners))


def _prices(task: Task, sample: Bids | None, last: Prices | None) -> I32:
    """Every piece works out the same prices, which is quicker than waiting for one task to do it."""
    if sample is None or last is None:
        return np.zeros(layout(task.spec).partitions, np.int32)
    return partitioning.find_prices(sample.bids, last.by_partition, task.threads)


def _seed(task: Task) -> int:
    return derive(task.spec.settings.seed, "seeds")
