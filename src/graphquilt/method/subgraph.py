"""A *subgraph* is one partition as it is trained: its own nodes, and the anchors that it shares."""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import Annotated

import numpy as np

from graphquilt.kernels.columns import F32, I8, I32, I64, Columns, Mask, Width
from graphquilt.kernels.grouping import take
from graphquilt.kernels.quantization import Codes8, decode
from graphquilt.method.arcs import Arcs
from graphquilt.method.landmarks import LINKS
from graphquilt.method.model import Model
from graphquilt.method.negatives import Population
from graphquilt.method.partitioning import bisect


class Anchors(Columns):
    """The rows by which a subgraph is aligned: its landmarks, and on a continued night some controls."""

    rows: I32
    codes: Codes8
    """Their vectors in the frame."""
    seals: I32
    """These were made with the frame, and say whose each vector is: see `landmarks.seals_of`."""
    held_out: Mask
    """Those that test the alignment. They are not told their frame vector, and are left out of the fit."""
    is_global: Mask
    """Those that were drawn from the whole frame, and not for being near this partition."""
    links: Annotated[I64, Width(LINKS)]
    """The held-out anchors' links in the frame's graph. Last night's frame has none."""

    @cached_property
    def frame(self) -> F32:
        return decode(self.codes)

    @property
    def held_out_rows(self) -> I32:
        return self.rows[self.held_out]

    @property
    def informed_rows(self) -> I32:
        return self.rows[~self.held_out]

    @cached_property
    def informed_frame(self) -> F32:
        return self.frame[~self.held_out]


@dataclass(frozen=True)
class Subgraph:
    handles: I64
    """Of each row: the partition's own nodes, then its other anchors, and then its other neighbours."""
    arcs: Arcs
    """The arcs of the partition's own nodes, to any row."""
    owned: I32
    """The rows whose vectors it delivers: all the partition's own nodes, unless it has been re-cut."""
    size: int
    """How many rows there are without the other neighbours."""
    anchors: Anchors
    population: Population
    temperature: float
    last_night: I8
    """A row for each own node, which is zero if it starts anew. On a fresh night there are none."""
    changed: Mask
    """For each of those rows."""
    waiting: Mask | None = None
    """The rows that need not be trained until the stitch: see `with_controls`."""

    def mask(self, rows: I32) -> Mask:
        marked = np.zeros(len(self.handles), np.bool_)
        marked[rows] = True
        return marked

    def without_vectors(self, rows: Mask) -> "Subgraph":
        """With these own nodes starting anew."""
        return replace(self, last_night=self.last_night * ~rows[:, None])

    def alone(self) -> "Subgraph":
        """Without the other neighbours. Of the sample of the whole graph, only the anchors have vectors."""
        arcs = self.arcs.where(self.arcs.heads < self.size)
        population = self.population.only(self.mask(self.anchors.rows))
        return replace(self, handles=self.handles[: self.size], arcs=arcs, population=population)

    def halves(self, model: Model, seed: int) -> list["Subgraph"]:
        """Divided by their vectors. Each half has every anchor, and sees its neighbours in the other half."""
        sides, _ = bisect(model.vectors(self.owned), self.arcs.counts() + 1, 2, seed)
        of_tails = sides.astype(np.int8).repeat(self.arcs.counts())
        return [
            replace(self, arcs=self.arcs.where(of_tails == side), owned=self.owned[sides == side])
            for side in (0, 1)
        ]

    def arcs_both_ways(self) -> Arcs:
        """The own nodes' arcs and, for each node that has none, the arcs that lead to it, reversed."""
        lacks_arcs = ~self.mask(np.flatnonzero(self.arcs.counts()).astype(np.int32))
        back = self.arcs.where(take(lacks_arcs, self.arcs.heads))
        return self.arcs.joined(Arcs.of(back.heads, back.tails(), back.weights, self.size))
