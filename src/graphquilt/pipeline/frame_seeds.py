"""The first partitions of the landmarks, for a frame that is made in pieces.

One task fits the first levels of the bisection to a sample. That divides the space into *regions*, as many as
there are pieces, and each region is then bisected by a task of its own. One vote mends the borders.
"""

import numpy as np

from graphquilt.dataflow import Outputs, Replan, Shuffle, Table, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, I64, Columns
from graphquilt.kernels.grouping import bounds_of, group
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.randomness import derive, random_vectors
from graphquilt.method import handles, partitioning
from graphquilt.method.partitioning import Regions
from graphquilt.pipeline.common import Nodes, Vectors
from graphquilt.pipeline.frame import Owners, replan_unless_suited
from graphquilt.pipeline.frame_pieces import Agreement, Piece
from graphquilt.pipeline.layout import layout

_SAMPLED, _SAMPLED_PER_REGION = 65_536, 256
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
    task: Task, nodes: Table[Nodes], blurred: Table[Vectors], agreement: Agreement | None
) -> Regions | Replan:
    """Divide the space of the blurred vectors into regions of about equal work.

    Only a single task may change the plan, so this one also judges the sum of the pieces' `agreement`.
    """
    partitions, pieces = layout(task.spec).partitions, layout(task.spec).pieces
    if agreement and (replan := replan_unless_suited(task, agreement.score / pieces)):
        return replan
    starts = bounds_of(nodes.lengths)
    picks = np.arange(0, starts[-1], max(starts[-1] // max(_SAMPLED, _SAMPLED_PER_REGION * pieces), 1))
    bounds = np.searchsorted(picks, starts)
    rows = (picks - starts[:-1].repeat(np.diff(bounds))).astype(np.int32)
    sample = Points(nodes.gather_grouped(bounds, rows).handles, blurred.gather_grouped(bounds, rows).codes)
    return Regions.fit(sample.vectors(), sample.work(), partitions, pieces, _seed(task))


class Order(Columns):
    rows: I32


class Grouped(Outputs):
    points: Shuffle[Points]
    order: Order
    """The piece's rows, in the order in which they were sent."""


@step("frame", per="piece")
def send_to_regions(task: Task, nodes: Table[Nodes], blurred: Table[Vectors], regions: Regions) -> Grouped:
    """Send each of the piece's landmarks to the task of the region that it lies in."""
    points = Points(nodes.read().handles, blurred.read().codes)
    order, bounds = group(regions.find(points.vectors()), layout(task.spec).pieces)
    return Grouped(Shuffle(points.take(order), bounds), Order(order))


@step("frame", per="piece")
def bisect_region(task: Task, sent: Shuffle[Points], regions: Regions) -> Shuffle[Owners]:
    """Divide a region's landmarks among its partitions, and tell their pieces. Spare tasks have no region."""
    first, count = regions.partitions[: task.index].sum(), regions.partitions[task.index :][:1].sum()
    labels = partitioning.bisect(sent.rows.vectors(), sent.rows.work(), count, _seed(task))
    return Shuffle(Owners(labels + np.int32(first)), sent.bounds)


@step("frame", per="piece")
def label_piece(task: Task, replies: Shuffle[Owners], order: Order) -> Table[Owners]:
    """Write the partitions of the piece's landmarks in the order of its rows, for others to gather."""
    labels = np.empty_like(order.rows)
    labels[order.rows] = replies.rows.partitions
    return Table.write(task, Owners(labels))


@step("frame", per="piece")
def mend_seeds(task: Task, piece: Piece, labels: Table[Owners]) -> Table[Owners]:
    """Move each landmark to the partition that most of its links lead to.

    A single vote moves too few landmarks to upset the balance, so it needs no prices.
    """
    partitions, arcs = layout(task.spec).partitions, piece.arcs_for_the_cut()
    own, others = labels.part(task.index).read(), labels.gather_grouped(piece.bounds, piece.rows_there)
    known, nobody = np.concatenate([own.partitions, others.partitions]), np.zeros(arcs.nodes, np.bool_)
    bids = partitioning.bid(arcs, known, nobody, partitions, derive(_seed(task), task.index))
    return Table.write(task, Owners(partitioning.choose(bids, np.zeros(partitions, np.int32))))


def _seed(task: Task) -> int:
    return derive(task.spec.settings.seed, "seeds")
