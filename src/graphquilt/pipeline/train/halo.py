"""Fetching a partition's *halo*, which is the vectors of its neighbours in other partitions.

Each partition writes its vectors as a table, and the others gather the rows that they need. These gathers are
most of a run's traffic, so they fetch four bits a number. A fresh night gathers all of them in each round.

A continued night gathers each row once, when it is first needed, and is sent those that move. It ends with a
copy of the rows that its neighbours last showed, which it may keep on its own disk. That decides no bit, and
spares the next night all but its new neighbours, and those whose saved rows are others.
"""

from typing import Self

import numpy as np

from graphquilt.dataflow import Lookup, Shuffle, Task, cache, step
from graphquilt.dataflow.transport import unstash_columns
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I8, I32, I64, U8, Mask
from graphquilt.kernels.grouping import renumber, take
from graphquilt.method import handles
from graphquilt.method.model import Model
from graphquilt.pipeline.common import CoarseVectors, Graph, Rows
from graphquilt.pipeline.pack.neighbours import LastNumbers, Neighbours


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
def take_in(task: Task, handed: Shuffle[CoarseVectors]) -> CoarseVectors:
    """Keep those rows at hand, for all the rounds of a continued night."""
    return handed.rows


def gather_model(
    graph: Graph,
    own: CoarseVectors,
    vectors: Lookup[CoarseVectors],
    neighbours: Neighbours,
    handed: Shuffle[CoarseVectors] | None,
) -> Model:
    table = fixed_point.unset_table(len(graph.handles))
    fixed_point.set_from_coarse(table, np.arange(graph.arcs.nodes, dtype=np.int32), own.codes)
    gathered = handed.rows if handed else vectors.gather_grouped(neighbours.bounds, neighbours.rows_there)
    fixed_point.set_from_coarse(table, neighbours.rows_here, gathered.codes)
    return Model.on(table, movable=graph.arcs.nodes)


class Outside(CoarseVectors):
    """Some rows of a halo."""

    places: I32
    """Among the `Neighbours`. On their way, they are among those that the reader has asked of the sender."""


def send(asked: Shuffle[Rows], is_sent: Mask, shown: U8) -> Shuffle[Outside]:
    at = np.flatnonzero(take(is_sent, asked.rows.rows))
    bounds = at.searchsorted(asked.bounds)
    places = at - asked.bounds[:-1].repeat(np.diff(bounds))
    return Shuffle(Outside(shown.take(asked.rows.rows[at], axis=0), places.astype(np.int32)), bounds)


class KeptHalo(CoarseVectors):
    numbers: I64

    @classmethod
    def read(cls, task: Task) -> Self | None:
        ref = cache.spare_for(task, "last_stitch.halo")
        return unstash_columns(task, cls, ref) if ref else None


class Halo:
    """Fills in the outside rows of a continued round's table. A row is set by the first who offers it."""

    def __init__(
        self, table: I8, neighbours: Neighbours, saved: Lookup[CoarseVectors], handed: CoarseVectors | None
    ) -> None:
        self.table = table
        self._neighbours, self._saved, self._handed = neighbours, saved, handed
        self._is_lacking = np.ones(len(neighbours.rows_here), np.bool_)
        self._pieces = [Outside.empty()]

    def receive(self, moved: Shuffle[Outside], earlier: Outside) -> None:
        firsts = self._neighbours.bounds[:-1].astype(np.int32).repeat(np.diff(moved.bounds))
        self._set(moved.rows.codes, moved.rows.places + firsts)
        left = np.flatnonzero(self._is_lacking[earlier.places])
        self._set(earlier.codes.take(left, axis=0), earlier.places[left])

    def recall(self, kept: KeptHalo, last: LastNumbers) -> None:
        _, rows = renumber(kept.numbers, last.numbers)
        places = np.flatnonzero(self._is_lacking & (rows < len(kept.numbers))).astype(np.int32)
        self._set(kept.codes.take(rows[places], axis=0), places)

    def gather(self, *rows: I32) -> bool:
        """Those that are still lacking of these rows of the table, or of all. Returns whether any was."""
        neighbours, is_wanted = self._neighbours, np.full(len(self.table), not rows)
        for some in rows:
            is_wanted[some] = True
        places = np.flatnonzero(self._is_lacking & take(is_wanted, neighbours.rows_here)).astype(np.int32)
        if self._handed and len(places):
            self._set(self._handed.codes.take(places, axis=0), places)
        elif len(places):
            bounds = places.searchsorted(neighbours.bounds)
            self._set(self._saved.gather_grouped(bounds, take(neighbours.rows_there, places)).codes, places)
        return len(places) > 0

    def so_far(self) -> Outside:
        return Outside.concatenated(self._pieces)

    def to_keep(self, graph: Graph) -> KeptHalo:
        """In the neighbours' order, so that it does not show which rows could be recalled."""
        assert not self._is_lacking.any()
        codes = np.empty((len(self._is_lacking), self._pieces[0].codes.shape[1]), np.uint8)
        for piece in self._pieces:
            codes[piece.places] = piece.codes
        return KeptHalo(codes, handles.numbers(graph.handles[self._neighbours.rows_here]))

    def _set(self, codes: U8, places: I32) -> None:
        fixed_point.set_from_coarse(self.table, take(self._neighbours.rows_here, places), codes)
        self._is_lacking[places] = False
        self._pieces.append(Outside(codes, places))
