"""Fetching a partition's *halo*, which is the vectors of its neighbours in other partitions.

Each partition writes its vectors once a round, as a table, and the others gather the rows that they need.
These gathers are most of a run's traffic, so they fetch four bits a number. A continued night gathers once,
but for what it has kept, and stashes that halo. After that, the others send it only the rows that have moved.
"""

from collections.abc import Sequence

import numpy as np

from graphquilt.dataflow import Lookup, Shuffle, Task, step
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I32, U8, Mask
from graphquilt.kernels.grouping import inverse, renumber, scatter, take
from graphquilt.method.model import Model
from graphquilt.pipeline.common import CoarseVectors, Graph, Rows
from graphquilt.pipeline.pack.neighbours import LastNumbers, Neighbours
from graphquilt.pipeline.train.kept_halo import KeptHalo, Vouched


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
    task: Task,
    neighbours: Neighbours,
    vectors: Lookup[CoarseVectors],
    handed: Shuffle[CoarseVectors] | None,
    last: LastNumbers | None,
    vouched: Sequence[Vouched],
) -> CoarseVectors:
    """The saved vectors of all the neighbours, in the order of their rows in this partition."""
    places = neighbours.rows_here - np.int32(vectors.lengths[task.index])
    kept = KeptHalo.read(task) if last else KeptHalo.empty()
    if not last or not len(kept.numbers):
        return _gathered(neighbours, vectors, handed).take(inverse(places))
    is_sure = np.repeat([each.is_as_foretold for each in vouched], np.diff(neighbours.bounds))
    _, rows = renumber(kept.numbers, np.where(is_sure, last.numbers, -1))
    lacking = np.flatnonzero(rows >= len(kept.numbers))
    codes = kept.codes.take(scatter(rows, places), axis=0, mode="clip")
    gathered = vectors.gather_grouped(lacking.searchsorted(neighbours.bounds), neighbours.rows_there[lacking])
    codes[places[lacking]] = gathered.codes
    return CoarseVectors(codes)


def gather_model(
    graph: Graph,
    own: CoarseVectors,
    vectors: Lookup[CoarseVectors],
    neighbours: Neighbours,
    handed: Shuffle[CoarseVectors] | None,
) -> Model:
    table = fixed_point.unset_table(len(graph.handles))
    fixed_point.set_from_coarse(table, np.arange(graph.arcs.nodes, dtype=np.int32), own.codes)
    fixed_point.set_from_coarse(table, neighbours.rows_here, _gathered(neighbours, vectors, handed).codes)
    return Model.on(table, movable=graph.arcs.nodes)


def model_of(graph: Graph, halo: CoarseVectors) -> Model:
    """Its own rows are yet to be set."""
    table = fixed_point.unset_table(len(graph.handles))
    fixed_point.set_from_coarse(table, np.arange(graph.arcs.nodes, len(table), dtype=np.int32), halo.codes)
    return Model.on(table, movable=graph.arcs.nodes)


class Moved(CoarseVectors):
    places: I32
    """Of each row, among those that its reader has asked of the sender."""


def send(asked: Shuffle[Rows], is_sent: Mask, shown: U8) -> Shuffle[Moved]:
    at = np.flatnonzero(take(is_sent, asked.rows.rows))
    bounds = at.searchsorted(asked.bounds)
    places = at - asked.bounds[:-1].repeat(np.diff(bounds))
    return Shuffle(Moved(shown.take(asked.rows.rows[at], axis=0), places.astype(np.int32)), bounds)


def rows_of(neighbours: Neighbours, moved: Shuffle[Moved]) -> I32:
    return neighbours.rows_here.take(moved.rows.places + neighbours.bounds[:-1].repeat(np.diff(moved.bounds)))


def _gathered(
    neighbours: Neighbours, vectors: Lookup[CoarseVectors], handed: Shuffle[CoarseVectors] | None
) -> CoarseVectors:
    return handed.rows if handed else vectors.gather_grouped(neighbours.bounds, neighbours.rows_there)
