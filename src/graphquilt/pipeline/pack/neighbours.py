"""Finding a partition's neighbours in other partitions, and fetching their vectors.

Each partition writes its vectors once, as a table, and the others gather the rows that they need. These
gathers are most of a run's traffic, so they fetch vectors in four bits a number.
"""

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.kernels.grouping import bounds_of, group, inverse
from graphquilt.pipeline.common import Addresses, CoarseVectors, Owners, Rows
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.pack.subgraphs import Enquiries
from graphquilt.pipeline.wanted import Wanted, answer


class Addressed(Outputs):
    own: Lookup[Addresses]
    answers: Shuffle[Addresses]


@step("pack", per="shard")
def address(task: Task, owners: Owners, sent: Shuffle[Enquiries]) -> Addressed:
    """Work out where each of the shard's nodes has ended up, and tell the partitions that have asked."""
    partitions = owners.partitions
    first_rows = sent.rows.first_rows
    order, bounds = group(partitions, len(first_rows))
    rows = inverse(order) - bounds[partitions] + first_rows[partitions]
    addresses = Addresses(partitions, rows.astype(np.int32))
    wanted = Shuffle(Wanted(sent.rows.gaps), bounds_of(sent.rows.lengths))
    return Addressed(Lookup.write(task, addresses), answer(wanted, addresses))


class Neighbours(Columns):
    """The nodes of a partition's graph that other partitions own, grouped by owner."""

    bounds: I64
    rows_there: I32
    rows_here: I32


@step("pack", per="partition")
def find_neighbours(task: Task, enquired: Rows, answers: Shuffle[Addresses]) -> Neighbours:
    """Group the partition's outside neighbours by owner.

    Both the answers and an owner's rows are in order of shard and rank, so each owner's table is later read
    from front to back.
    """
    outside = answers.rows
    order, bounds = group(outside.partitions, layout(task.spec).partitions)
    return Neighbours(bounds=bounds, rows_there=outside.rows[order], rows_here=enquired.rows[order])


@step("pack", per="partition")
def ask_owners(task: Task, neighbours: Neighbours) -> Shuffle[Rows]:
    """Tell each partition which of its rows to hand out to this one."""
    return Shuffle(Rows(neighbours.rows_there), neighbours.bounds)


@step("stitch", per="partition")
def hand_out(task: Task, vectors: Lookup[CoarseVectors], asked: Shuffle[Rows]) -> Shuffle[CoarseVectors]:
    """Write out the rows that the other partitions would gather, so that each can read its own in one piece.

    A gather touches nearly every page of every table. Unless they all fit in memory, every task would read
    them all from the disk.
    """
    return Shuffle(vectors.part(task.index).read().take(asked.rows.rows), asked.bounds)
