"""A *subgraph* is one partition as it is trained: its own nodes, a halo, and its anchors."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, I64, Mask
from graphquilt.kernels.linalg import aligned, lengths, unit
from graphquilt.kernels.randomness import random_vectors
from graphquilt.method import handles
from graphquilt.method.arcs import MOST_ARCS, Arcs
from graphquilt.method.landmarks import linked
from graphquilt.method.partitioning import bisect
from graphquilt.method.smoothing import surroundings
from graphquilt.method.training import Model, Sampler, make_sampler, share_of_training
from graphquilt.settings import DIMENSION

_RATE = 0.6
_RETURNING_RATE = 0.3
"""At the full rate, night after night, partitions wear their shared structure away."""
_FOREIGN_ANCHOR_RATE = 0.06
"""Another partition's landmark shows only a slice of its neighbourhood here, so it should hardly move."""
_LINK_WEIGHT = np.float32(0.5)
_ARCS_PER_LINK_WEIGHT = 128
_SPREADS = 3
"""How many hops from a placed node the start reaches. A node farther off starts from noise."""
_CLUSTER = 2500
"""A partition has one cluster of each type for so many nodes."""
_ROWS_AT_ONCE = 4096
"""Temporaries for a whole partition would be several times the size of its vectors."""
_DRIFT_UNDONE = 0.1
_LENGTH_KEPT = 0.96


class Anchors(NamedTuple):
    rows: I32
    """Their rows in the subgraph."""
    frame: F32
    held_out: Mask
    """Left out of the fit, and never told their frame vector."""
    is_global: Mask
    """Drawn from the whole frame, to stand for the rest of the graph."""
    linked_rows: I32
    """Anchors that start with no frame vector bring their links: the context that they have everywhere."""
    links: I64

    @property
    def held_out_rows(self) -> I32:
        return self.rows[self.held_out]


@dataclass(frozen=True)
class Subgraph:
    handles: I64
    """Of each row: first the partition's nodes, and then the halo and other partitions' landmarks."""
    arcs: Arcs
    """Of the partition's nodes, to any row."""
    owned: I32
    """The rows whose vectors this subgraph delivers: all the partition's nodes, unless it has been re-cut."""
    anchors: Anchors

    def mask(self, rows: I32) -> Mask:
        marked = np.zeros(len(self.handles), np.bool_)
        marked[rows] = True
        return marked


def all_arcs(subgraph: Subgraph) -> Arcs:
    """Arcs for every row: an owned node's own, the way back from every other, and the anchors' links."""
    own, tails = subgraph.arcs, subgraph.arcs.tails()
    back = np.flatnonzero(~subgraph.mask(np.flatnonzero(own.counts()).astype(np.int32)).take(own.heads))
    links = linked(subgraph.anchors.links, subgraph.anchors.linked_rows, subgraph.handles)
    # A held-out anchor is placed by its links, so they must outweigh its arcs even in a clique.
    link_weights, held_out = np.full(len(subgraph.handles), _LINK_WEIGHT), subgraph.anchors.held_out_rows
    arcs_in = np.bincount(own.heads, minlength=len(link_weights))[held_out]
    link_weights[held_out] += arcs_in.clip(max=MOST_ARCS) / _ARCS_PER_LINK_WEIGHT
    return Arcs.of(
        np.concatenate([tails, own.heads[back], links.tails()]),
        np.concatenate([own.heads, tails[back], links.heads]),
        np.concatenate(
            [own.weights, own.weights[back], np.sqrt(links.weights) * link_weights[links.tails()]]
        ),
        len(subgraph.handles),
    ).scaled(handles.damping(subgraph.handles))


def _pools(subgraph: Subgraph, graph: Arcs, vectors: F32) -> I32:
    """(2, rows): each row's type, and its *cluster*: nodes of that type that lie near it.

    Fine structure is learnt from negatives that are alike, and in a large partition few would be by chance.
    """
    types, work = handles.types(subgraph.handles), graph.counts() + 1
    clusters = types.copy()
    for kind in np.unique(types):
        members = np.flatnonzero(types == kind)
        regions = bisect(unit(vectors[members]), work[members], subgraph.arcs.nodes // _CLUSTER + 1, seed=0)
        clusters[members] += handles.TYPES * (regions + 1)
    return np.stack([types, clusters])


def sampler_for(subgraph: Subgraph, graph: Arcs, vectors: F32, last_night: F32 | None = None) -> Sampler:
    """In a continued run's short training, new nodes and held_out are drawn as often as in a fresh run's."""
    emphasis = np.ones(len(subgraph.handles), np.float32)
    if last_night is not None:
        new = lengths(last_night) == 0
        emphasis[np.flatnonzero(new)] = emphasis[subgraph.anchors.held_out_rows] = 1 / share_of_training(new)
    negatives = subgraph.anchors.rows[subgraph.anchors.is_global]
    return make_sampler(graph, _pools(subgraph, graph, vectors), negatives, emphasis=emphasis)


def faded(anchors: Anchors, last_night: F32) -> tuple[Anchors, F32]:
    """Undo a little of last night's training, so that hundreds of nights do not add up.

    Training lengthens the vectors, and pushes them all one way: away from the negatives, which stand still.
    """
    common = anchors.frame[anchors.is_global].sum(axis=0, dtype=np.float64) / max(anchors.is_global.sum(), 1)
    drift, returning = (_DRIFT_UNDONE * common).astype(np.float32), lengths(last_night)[:, None] > 0
    kept = np.float32(_LENGTH_KEPT)
    return anchors._replace(frame=(anchors.frame - drift) * kept), (last_night - drift) * (returning * kept)


def random_start(subgraph: Subgraph, seed: int) -> Model:
    return Model.starting_at(random_vectors(seed, subgraph.handles) * np.float32(0.1), _RATE)


def frame_start(
    subgraph: Subgraph, graph: Arcs, last_night: F32 | None, seed: int, *, held: bool = False
) -> Model:
    """Anchors start at their frame vectors and the rest among their neighbours, but held-out ones at random.

    `last_night` has a row for each of the partition's nodes, which is zero if the node is new.
    `held` anchors stay where they start: if the edges are mostly noise, training would else scatter them.
    """
    anchors = subgraph.anchors
    held_out, informed = anchors.held_out_rows, anchors.rows[~anchors.held_out]
    vectors = np.zeros((len(subgraph.handles), DIMENSION), np.float32)
    vectors[informed] = anchors.frame[~anchors.held_out]
    if last_night is not None:
        returning = np.flatnonzero(lengths(last_night))
        vectors[returning] = last_night[returning]
        vectors[held_out] = 0
    unplaced = np.flatnonzero(lengths(vectors) == 0).astype(np.int32)
    table, arcs = quantization.encode(vectors), graph.of_nodes(unplaced)
    silence = table[held_out]
    for _ in range(_SPREADS):
        table[unplaced] = quantization.encode(surroundings(arcs, table))
        table[held_out] = silence
    length = np.float32(0.8 * np.median(lengths(anchors.frame)))
    for rows in np.array_split(unplaced, len(unplaced) // _ROWS_AT_ONCE + 1):
        noise = np.float32(0.05) * random_vectors(seed, subgraph.handles[rows])
        vectors[rows] = (quantization.decode(table[rows]) + noise) * length
    model = Model.starting_at(vectors, _RATE)
    if last_night is not None:
        model.adagrad[np.setdiff1d(returning, held_out, assume_unique=True), 0] = _RETURNING_RATE
    model.adagrad[informed[~subgraph.mask(subgraph.owned)[informed]], 0] = _FOREIGN_ANCHOR_RATE
    if held:
        model.adagrad[informed, 0] = 0
    return model


def recut(subgraph: Subgraph, seed: int) -> list[Subgraph]:
    """Two halves, each with every anchor and the other half as its halo, and each with its own rotation."""
    places = frame_start(subgraph, all_arcs(subgraph), None, seed).vectors[: subgraph.arcs.nodes]
    sides = bisect(aligned(places), subgraph.arcs.counts() + 1, 2, seed)
    tails = subgraph.arcs.tails()
    return [
        replace(subgraph, arcs=subgraph.arcs.where(sides[tails] == side), owned=subgraph.owned[sides == side])
        for side in (0, 1)
    ]
