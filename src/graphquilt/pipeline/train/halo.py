"""Fetching a partition's *halo*, which is the vectors of its neighbours in other partitions.

Each partition writes its vectors once a round, as a table, and the others gather the rows that they need.
These gathers are most of a run's traffic, so they fetch four bits a number. On a continued night, a partition
keeps its first halo on its own disk, and the middle rounds gather only the neighbours that have changed.
"""

import numpy as np

from graphquilt.dataflow import Lookup, Shuffle, Task, step
from graphquilt.kernels import fixed_point
from graphquilt.kernels.grouping import inverse
from graphquilt.method.model import Model
from graphquilt.pipeline.common import CoarseVectors, Graph, Rows
from graphquilt.pipeline.pack.neighbours import Neighbours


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


@step("stitch", per="partition", stashed=True)
def gather_halo(
    task: Task, neighbours: Neighbours, vectors: Lookup[CoarseVectors], handed: Shuffle[CoarseVectors] | None
) -> CoarseVectors:
    """Gather the saved vectors of all the neighbours, in the order of their rows in this partition."""
    places = neighbours.rows_here - np.int32(vectors.lengths[task.index])
    return _gathered(neighbours, vectors, handed).take(inverse(places))


def gather_model(
    task: Task,
    graph: Graph,
    vectors: Lookup[CoarseVectors],
    halo: CoarseVectors | None,
    neighbours: Neighbours | None,
    handed: Shuffle[CoarseVectors] | None,
) -> Model:
    """The own nodes and these `neighbours` have the latest `vectors`. The others come from the `halo`."""
    table = fixed_point.empty_table(len(graph.handles))
    rows = np.arange(len(table), dtype=np.int32)
    owned = graph.arcs.nodes
    fixed_point.set_from_coarse(table, rows[:owned], vectors.part(task.index).read().codes)
    if halo is not None:
        fixed_point.set_from_coarse(table, rows[owned:], halo.codes)
    if neighbours is not None:
        fixed_point.set_from_coarse(table, neighbours.rows_here, _gathered(neighbours, vectors, handed).codes)
    return Model.on(table, movable=owned)


def _gathered(
    neighbours: Neighbours, vectors: Lookup[CoarseVectors], handed: Shuffle[CoarseVectors] | None
) -> CoarseVectors:
    return handed.rows if handed else vectors.gather_grouped(neighbours.bounds, neighbours.rows_there)
