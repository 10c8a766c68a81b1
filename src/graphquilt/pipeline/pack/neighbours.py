"""Finding where a partition's neighbours are, among the rows of the other partitions."""

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task
from graphquilt.kernels.columns import I32, I64, Columns, Mask, Ragged
from graphquilt.kernels.grouping import group, inverse, runs_of, take
from graphquilt.pipeline.common import Addresses, Rows
from graphquilt.pipeline.layout import layout


class Neighbours(Columns):
    """The nodes of a partition's graph that other partitions own, grouped by owner."""

    bounds: I64
    rows_there: I32
    rows_here: I32


class Asked(Columns):
    """The partition's rows that others have as neighbours, grouped by asker and in each asker's order."""

    bounds: I64
    rows: I32


class Askers(Columns):
    """The partitions that have each of some nodes as a neighbour."""

    lengths: I64
    partitions: Ragged[I32]


class LastNumbers(Columns):
    numbers: I64
    """Last night's, of the `Neighbours` that are `Steady`. The others have a negative one."""


class News(Columns):
    """What a partition learns of its neighbours in others. The flags are as in `History`."""

    changed: Mask
    forgetting: Mask
    lengths: I64
    """How many arcs each has. Only a continued run needs them."""


class Answers(Addresses, News):
    last_ranks: I32
    """As in `LastNumbers`."""


class Found(Outputs):
    every: Neighbours
    last: LastNumbers
    news: News
    """In the order of their rows here."""
    asked: Asked
    """It is empty unless rows are to be sent, or handed out."""


def find_neighbours(task: Task, enquired: Rows, answers: Shuffle[Answers], askers: Askers) -> Found:
    """Group the partition's outside neighbours by owner, and its own nodes by who has them as neighbours.

    Both the answers and an owner's rows are in order of shard and rank, so each owner's table is later read
    from front to back.
    """
    outside = answers.rows
    order, bounds = group(outside.partitions, layout(task.spec).partitions)
    every = Neighbours(bounds=bounds, rows_there=outside.rows[order], rows_here=enquired.rows[order])
    shards = np.arange(len(answers.bounds) - 1).repeat(np.diff(answers.bounds) * task.spec.keeps_halo)
    last = outside.last_ranks[: len(shards)] * np.int64(len(answers.bounds) - 1) + shards
    news = News(outside.changed, outside.forgetting, outside.lengths)
    by_row = inverse(enquired.rows - (enquired.rows.min() if len(order) else 0))
    by_asker, bounds = group(askers.partitions, layout(task.spec).partitions)
    asked = Asked(bounds, take(runs_of(askers.lengths), by_asker))
    return Found(every, LastNumbers(last[order[: len(last)]]), news.take(by_row), asked)
