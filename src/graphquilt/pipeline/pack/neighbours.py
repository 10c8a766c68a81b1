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


class LastNumbers(Columns):
    numbers: I64
    """Last night's, of the `Neighbours` that are `Steady`. The others have a negative one."""


class Found(Outputs):
    every: Neighbours
    last: LastNumbers
    news: News
    """In the order of their rows here."""


@step("pack", per="partition", stashed=True)
def find_neighbours(
    task: Task, enquired: Rows, answers: Shuffle[Addresses], news: Shuffle[News], last_ranks: Shuffle[Rows]
) -> Found:
    """Group the partition's outside neighbours by owner.

    Both the answers and an owner's rows are in order of shard and rank, so each owner's table is later read
    from front to back.
    """
    outside = answers.rows
    order, bounds = group(outside.partitions, layout(task.spec).partitions)
    every = Neighbours(bounds=bounds, rows_there=outside.rows[order], rows_here=enquired.rows[order])
    last = np.empty(0, np.int64)
    if task.spec.keeps_halo:
        shards = np.arange(len(last_ranks.bounds) - 1)
        last = (last_ranks.rows.rows * np.int64(len(shards)) + shards.repeat(np.diff(last_ranks.bounds)))[
            order
        ]
    return Found(every, LastNumbers(last), news.rows.take(np.argsort(enquired.rows)))
