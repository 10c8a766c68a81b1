"""A *subgraph* is one partition as it is trained: its own nodes, a halo around them, and its anchors."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64, Mask
from graphquilt.kernels.grouping import take
from graphquilt.method.arcs import Arcs
from graphquilt.method.landmarks import linked
from graphquilt.method.model import Model, Objective
from graphquilt.method.negatives import Population
from graphquilt.method.partitioning import bisect

LINK_WEIGHT = np.float32(0.5)
"""How much a link between two landmarks counts, where an arc counts 1 on average."""


class Anchors(NamedTuple):
    """The rows by which a subgraph is aligned: its landmarks, and in an incremental run some controls."""

    rows: I32
    frame: F32
    """Their vectors in the frame."""
    held_out: Mask
    """Those that test the alignment. They are not told their frame vector, and are left out of the fit."""
    is_global: Mask
    """Those that were drawn from the whole frame, and not for being near this partition."""
    linked_rows: I32
    """The anchors that must find their place without a frame vector to start from."""
    links: I64
    """Their links in the frame's graph, which give them the same context in every partition."""

    @property
    def held_out_rows(self) -> I32:
        return self.rows[self.held_out]


@dataclass(frozen=True)
class Subgraph:
    handles: I64
    """Of each row: the partition's own nodes, then its halo and anchors, and then its other neighbours."""
    arcs: Arcs
    """The arcs of the partition's own nodes, to any row."""
    owned: I32
    """The rows whose vectors it delivers: all the partition's own nodes, unless it has been re-cut."""
    size: int
    """How many rows there are without the other neighbours."""
    anchors: Anchors
    population: Population
    temperature: float

    def objective(self, arcs: Arcs, usable: Mask | None = None) -> Objective:
        return Objective.of(self.handles, arcs, self.population, self.temperature, usable)

    def mask(self, rows: I32) -> Mask:
        marked = np.zeros(len(self.handles), np.bool_)
        marked[rows] = True
        return marked

    def alone(self) -> "Subgraph":
        """Without the other neighbours. Of the sample of the whole graph, only the anchors have vectors."""
        arcs = self.arcs.where(self.arcs.heads < self.size)
        population = self.population.only(self.mask(self.anchors.rows))
        return replace(self, handles=self.handles[: self.size], arcs=arcs, population=population)

    def halves(self, model: Model, seed: int) -> list["Subgraph"]:
        """Divided by their vectors. Each half has every anchor, and has the other half as its halo."""
        sides = bisect(model.vectors(self.owned), self.arcs.counts() + 1, 2, seed)
        of_tails = sides.astype(np.int8).repeat(self.arcs.counts())
        return [
            replace(self, arcs=self.arcs.where(of_tails == side), owned=self.owned[sides == side])
            for side in (0, 1)
        ]

    def arcs_both_ways(self, rows: Mask | None = None) -> Arcs:
        """The own nodes' arcs and, for each node that has none, the arcs that lead to it, reversed.

        If `rows` is given, only those rows get any.
        """
        own = self.arcs
        lacks_arcs = ~self.mask(np.flatnonzero(self.arcs.counts()).astype(np.int32))
        out = own if rows is None else own.where(rows[: own.nodes].repeat(own.counts()))
        back = own.where(take(lacks_arcs if rows is None else lacks_arcs & rows, own.heads))
        return out.joined(Arcs.of(back.heads, back.tails(), back.weights, self.size))

    def links(self) -> Arcs:
        """The links of the anchors that have brought theirs, as arcs both ways."""
        links = linked(self.anchors.links, self.anchors.linked_rows, self.handles[: self.size])
        return links._replace(weights=np.sqrt(links.weights) * LINK_WEIGHT)
