"""Finding a partition's neighbours in other partitions, and fetching their vectors.

Each partition writes its vectors once, as a table, and the others gather the rows that they need. These
gathers are most of a run's traffic, so they fetch vectors in four bits a number.
"""

import numpy as np

from graphquilt.dataflow import Shuffle, Table, Task, step
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I8, I32, I64, Columns
from graphquilt.kernels.grouping import group, inverse
from graphquilt.pipeline.common import CoarseVectors, Graph, look_up
from graphquilt.pipeline.frame import Owners
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.pack import FirstRows


class Addresses(Columns):
    """Each node's partition, and its row there."""

    partitions: I32
    rows: I32


@step("pack", per="shard")
def address(task: Task, owners: Owners, firsts: Shuffle[FirstRows]) -> Table[Addresses]:
    """Work out where in its partition each of the shard's nodes has ended up."""
    partitions, first_rows = owners.partitions, firsts.rows.rows
    order, bounds = group(partitions, len(first_rows))
    rows = inverse(order) - bounds[partitions] + first_rows[partitions]
    return Table.write(task, Addresses(partitions, rows.astype(np.int32)))


class Neighbours(Columns):
    """The nodes of a partition's graph that other partitions own, grouped by owner."""

    bounds: I64
    rows_there: I32
    rows_here: I32


@step("pack", per="partition")
def find_neighbours(task: Task, graph: Graph, addresses: Table[Addresses]) -> Neighbours:
    """Look up where the partition's outside neighbours are."""
    owned = len(graph.lengths)
    outside = look_up(addresses, graph.handles[owned:])
    order, bounds = group(outside.partitions, layout(task.spec).partitions)
    return Neighbours(bounds, outside.rows[order], np.int32(owned) + order)


def gather_table(graph: Graph, neighbours: Neighbours, vectors: Table[CoarseVectors]) -> I8:
    """A table with a row for each node of the graph. The rows of the partition's own nodes are left zero."""
    gathered = vectors.gather_grouped(neighbours.bounds, neighbours.rows_there)
    table = fixed_point.empty_table(len(graph.handles))
    fixed_point.set_from_coarse(table, neighbours.rows_here, gathered.codes)
    return table
