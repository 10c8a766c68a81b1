"""Joining the nodes that a partition has won into one graph."""

import numpy as np

from graphquilt.dataflow import Task
from graphquilt.kernels.columns import I64
from graphquilt.kernels.grouping import bounds_of, group
from graphquilt.method.arcs import Arcs
from graphquilt.pipeline.common import Adjacency, Owners
from graphquilt.pipeline.cut.assignment import Members
from graphquilt.pipeline.held import HeldNodes
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import number_rows


def joined_members(
    task: Task, sent: Members, held: HeldNodes | None, adjacency: Adjacency | None, owners: Owners | None
) -> tuple[I64, Arcs]:
    """The handle of every row, and the members' arcs. If the partition is a holder, most were not sent.

    The members come first and then their other neighbours, both in order of shard and rank.
    """
    shards = layout(task.spec).shards
    if held and adjacency and owners:
        staying = np.flatnonzero(owners.partitions == task.index)
        sent = Members.concatenated(
            [sent, Members.of(held.handles, adjacency.arcs, staying.astype(np.int32))]
        )
    own, rows = number_rows(sent.handles[:0], sent.handles, shards)
    nodes, heads = number_rows(own, sent.head_handles, shards)
    order, bounds = group(rows, len(own))
    arcs = Arcs(bounds_of(sent.lengths), heads, sent.weights).of_nodes(order)
    return nodes, arcs._replace(bounds=arcs.bounds[bounds])  # This joins the slices of a giant.
