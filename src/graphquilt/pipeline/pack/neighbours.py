"""Finding where a partition's neighbours are, among the rows of the other partitions."""

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.kernels.grouping import bounds_of, group, inverse
from graphquilt.pipeline.common import Addresses, Owners, Rows
from graphquilt.pipeline.cut.assignment import News
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.pack.subgraphs import Enquiries
from graphquilt.pipeline.wanted import Wanted, answer


class Addressed(Outputs):
    own: Lookup[Addresses]
    answers: Shuffle[Addresses]
    news: Shuffle[News]


@step("pack", per="shard")
def address(task: Task, owners: Owners, sent: Shuffle[Enquiries], news: News) -> Addressed:
    """Work out where each of the shard's nodes has ended up, and tell the partitions that have asked."""
    partitions = owners.partitions
    first_rows = sent.rows.first_rows
    order, bounds = group(partitions, len(first_rows))
    rows = inverse(order) - bounds[partitions] + first_rows[partitions]
    addresses = Addresses(partitions, rows.astype(np.int32))
    wanted = Shuffle(Wanted(sent.rows.gaps), bounds_of(sent.rows.lengths))
    return Addressed(Lookup.write(task, addresses), answer(wanted, addresses), answer(wanted, news))


class Neighbours(Columns):
    """The nodes of a partition's graph that other partitions own, grouped by owner."""

    bounds: I64
    rows_there: I32
    rows_here: I32


class Found(Outputs):
    every: Neighbours
    news: News
    """In the order of their rows here."""


@step("pack", per="partition", stashed=True)
def find_neighbours(task: Task, enquired: Rows, answers: Shuffle[Addresses], news: Shuffle[News]) -> Found:
    """Group the partition's outside neighbours by owner.

    Both the answers and an owner's rows are in order of shard and rank, so each owner's table is later read
    from front to back.
    """
    outside = answers.rows
    order, bounds = group(outside.partitions, layout(task.spec).partitions)
    every = Neighbours(bounds=bounds, rows_there=outside.rows[order], rows_here=enquired.rows[order])
    return Found(every, news.rows.take(np.argsort(enquired.rows)))
