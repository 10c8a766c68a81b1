"""Putting together each holder's arcs."""

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import schema
from graphquilt.kernels.grouping import take
from graphquilt.method import handles
from graphquilt.method.ordering import in_order
from graphquilt.pipeline.held import ArcValues, HeldNodes, Marked, RawArcs
from graphquilt.pipeline.index.route import RoutedArcs
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import ShardNodes, number_rows


class Collected(Outputs):
    nodes: HeldNodes
    arcs: RawArcs


@step("index", per="shard")
def collect(task: Task, announced: Shuffle[Marked], routed: Shuffle[RoutedArcs]) -> Collected:
    """Give a row to each end of the holder's arcs, and sort the arcs by those."""
    shards = layout(task.spec).shards
    own = Marked.received(announced)
    own = own.take(np.argsort(own.holders(task.spec) != task.index, kind="stable"))
    sent = routed.rows
    tail_numbers = sent.tail_ranks * np.int64(shards) + sent.tail_shards
    _, tails = number_rows(own.handles, tail_numbers << handles.NUMBER_SHIFT, shards)
    nodes, heads = number_rows(own.handles, sent.head_handles, shards)
    marks = np.empty(len(nodes), np.int32)
    marks[heads] = sent.head_marks
    marks[: len(own.marks)] = own.marks
    order, lengths, heads = in_order(tails, heads, sent.kinds, sent.times, sent.logarithms, len(own.marks))
    values = {column.name: take(getattr(sent, column.name), order) for column in schema(ArcValues)}
    return Collected(
        nodes=HeldNodes(**vars(ShardNodes.of(nodes, len(lengths), shards)), marks=marks),
        arcs=RawArcs(**values, lengths=lengths, heads=heads),
    )
