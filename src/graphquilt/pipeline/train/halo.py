"""Fetching a partition's *halo*, which is the vectors of its neighbours in other partitions.

Each partition writes its vectors as a table, and the others gather the rows that they need. These gathers are
most of a run's traffic, so they fetch four bits a number. A fresh night gathers all of them in each round.

A continued night gathers each row once, when it is first needed, and is sent those that move.

To ask every store is dear, even for few rows. So a partition that has a disk of its own fetches its whole
halo in the first round, and keeps it there. That decides no bit. With the rows that have moved, it spares the
next night all but its new neighbours, and those whose saved rows are others.
"""

from collections.abc import Sequence
from typing import Self

import numpy as np

from graphquilt.dataflow import Lookup, Shuffle, Task, cache, step
from graphquilt.dataflow.transport import unstash_columns
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I8, I32, I64, U8, Mask
from graphquilt.kernels.grouping import find, take
from graphquilt.method import handles
from graphquilt.method.model import Model
from graphquilt.pipeline.common import CoarseVectors, Graph
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.pack.neighbours import Asked, LastNumbers, Neighbours
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import BlobRef


@step("stitch", per="partition")
def hand_out(task: Task, vectors: Lookup[CoarseVectors], asked: Asked) -> Shuffle[CoarseVectors]:
    """Write out the rows that the other partitions would gather, so that each can read its own in one piece.

    A gather touches nearly every page of every table. Unless they all fit in memory, every task would read
    them all from the disk.
    """
    return Shuffle(vectors.part(task.index).read().take(asked.rows), asked.bounds)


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


def send(asked: Asked, is_sent: Mask, shown: U8) -> Shuffle[Outside]:
    at = np.flatnonzero(take(is_sent, asked.rows))
    bounds = at.searchsorted(asked.bounds)
    places = at - asked.bounds[:-1].repeat(np.diff(bounds))
    return Shuffle(Outside(shown.take(asked.rows[at], axis=0), places.astype(np.int32)), bounds)


def fingerprint(saved: BlobRef) -> int:
    """Short enough to be added up with a partition's other facts."""
    return int(saved.digest[:8], 16)


class WholeHalo(CoarseVectors):
    """The saved row of each of the `Neighbours`. It does not show which of them had to be gathered."""

    numbers: I64

    @classmethod
    def fetch(
        cls,
        task: Task,
        graph: Graph,
        neighbours: Neighbours,
        saved: Lookup[CoarseVectors],
        last: LastNumbers,
        trained: Sequence[PartitionFacts],
    ) -> Self:
        """Gather only the rows that last night's halo lacks."""
        codes, is_lacking = _recall(task, last)
        # A partition may have saved other rows for its steady nodes too, as one that was retrained has.
        pairs = zip(trained, saved.parts, strict=True)
        is_belied = np.array([facts.steady_in != fingerprint(part) for facts, part in pairs])
        is_lacking |= is_belied.repeat(np.diff(neighbours.bounds))
        places = np.flatnonzero(is_lacking).astype(np.int32)
        codes[places] = _gather(saved, neighbours, places)
        return cls(codes, handles.numbers(graph.handles[neighbours.rows_here]))


def _recall(task: Task, last: LastNumbers) -> tuple[U8, Mask]:
    """A row for each neighbour, as last night ended, and which of them are not set."""
    refs = cache.spares_for(task, "stitch-1.whole", "last_stitch.patch")
    patch = unstash_columns(task, Outside, refs[1]) if refs else None
    kept = unstash_columns(task, WholeHalo, refs[0]) if patch else None
    if not (patch and kept and len(kept.numbers)):
        return np.empty((len(last.numbers), DIMENSION // 2), np.uint8), np.ones(len(last.numbers), np.bool_)
    kept.codes[patch.places] = patch.codes
    rows = find(kept.numbers, last.numbers)
    return kept.codes.take(rows, axis=0), rows < 0


def _gather(saved: Lookup[CoarseVectors], neighbours: Neighbours, places: I32) -> U8:
    bounds = places.searchsorted(neighbours.bounds)
    return saved.gather_grouped(bounds, take(neighbours.rows_there, places)).codes


class Halo:
    """Fills in the outside rows of a continued round's table. A row is set by the first who offers it."""

    def __init__(
        self,
        task: Task,
        table: I8,
        neighbours: Neighbours,
        saved: Lookup[CoarseVectors],
        whole: CoarseVectors | BlobRef | None,
    ) -> None:
        """`whole` has the saved rows of all the neighbours, or names a spare that may have them."""
        self.table = table
        self._task, self._neighbours, self._saved, self._whole = task, neighbours, saved, whole
        self._is_lacking = np.ones(len(neighbours.rows_here), np.bool_)
        self._pieces = [Outside.empty()]

    def receive(self, moved: Shuffle[Outside], earlier: Outside) -> None:
        firsts = self._neighbours.bounds[:-1].astype(np.int32).repeat(np.diff(moved.bounds))
        self._set(moved.rows.codes, moved.rows.places + firsts)
        left = np.flatnonzero(self._is_lacking[earlier.places])
        self._set(earlier.codes.take(left, axis=0), earlier.places[left])

    def gather(self, *rows: I32) -> bool:
        """Those that are still lacking of these rows of the table, or of all. Returns whether any was."""
        neighbours, is_wanted = self._neighbours, np.full(len(self.table), not rows)
        for some in rows:
            is_wanted[some] = True
        places = np.flatnonzero(self._is_lacking & take(is_wanted, neighbours.rows_here)).astype(np.int32)
        if len(places):
            self._set(self._saved_rows(places), places)
        return len(places) > 0

    def so_far(self) -> Outside:
        return Outside.concatenated(self._pieces)

    def _saved_rows(self, places: I32) -> U8:
        if isinstance(self._whole, BlobRef):
            self._whole = unstash_columns(self._task, WholeHalo, self._whole)
        if self._whole:
            return self._whole.codes.take(places, axis=0)
        return _gather(self._saved, self._neighbours, places)

    def _set(self, codes: U8, places: I32) -> None:
        fixed_point.set_from_coarse(self.table, take(self._neighbours.rows_here, places), codes)
        self._is_lacking[places] = False
        self._pieces.append(Outside(codes, places))
