"""Finding where a partition's neighbours are, among the rows of the other partitions."""

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.kernels.grouping import group
from graphquilt.pipeline.common import Addresses, Rows
from graphquilt.pipeline.cut.assignment import News
from graphquilt.pipeline.layout import layout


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
