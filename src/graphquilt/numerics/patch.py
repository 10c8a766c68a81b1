"""A *patch* is one partition as it is trained: its own nodes, a halo, and its anchors."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from graphquilt.numerics import codes, handles, procrustes
from graphquilt.numerics.arcs import MOST_ARCS, Arcs
from graphquilt.numerics.chance import random_vectors
from graphquilt.numerics.kernel import F32, I32, I64, Mask
from graphquilt.numerics.landmarks import linked
from graphquilt.numerics.linalg import aligned, lengths, multiply, row_dots, unit
from graphquilt.numerics.partitioning import bisect
from graphquilt.numerics.smoothing import surroundings
from graphquilt.numerics.training import Lessons, Model, lessons, share_of_training
from graphquilt.settings import DIMENSION

_RATE = 0.6
_RETURNING_RATE = 0.3
"""At the full rate, night after night, partitions wear their shared structure away."""
_GUEST_ANCHOR_RATE = 0.06
"""Another partition's landmark shows only a slice of its neighbourhood here, so it should hardly move."""
_LINK_WEIGHT = np.float32(0.5)
_ARCS_PER_LINK_WEIGHT = 128
_SPREADS = 3
"""How many hops from a placed node the start reaches. A node farther off starts from noise."""
_CIRCLE = 2500
"""A partition has one circle of each type for so many nodes."""
_ROWS_AT_ONCE = 4096
"""Temporaries for a whole partition would be several times the size of its vectors."""
_DRIFT_UNDONE = 0.1
_LENGTH_KEPT = 0.96
_PROBES = 4096
_FEWEST_PROBES = 32


class Anchors(NamedTuple):
    rows: I32
    """Their rows in the patch."""
    frame: F32
    judges: Mask
    """Left out of the fit, and never told their frame vector."""
    strangers: Mask
    """Drawn from the whole frame, to stand for the rest of the graph."""
    linked_rows: I32
    """Anchors that start with no frame vector bring their links: the context that they have everywhere."""
    links: I64

    @property
    def judge_rows(self) -> I32:
        return self.rows[self.judges]


@dataclass(frozen=True)
class Patch:
    handles: I64
    """Of each row: the partition's nodes, then guests, which are the halo and other partitions' landmarks."""
    arcs: Arcs
    """Of the partition's nodes, to any row."""
    owned: I32
    """The rows whose vectors this patch delivers: all the partition's nodes, unless it has been re-cut."""
    anchors: Anchors

    def mask(self, rows: I32) -> Mask:
        marked = np.zeros(len(self.handles), np.bool_)
        marked[rows] = True
        return marked


def graph_of(patch: Patch) -> Arcs:
    """Arcs for every row: an owned node's own, the way back from every other, and the anchors' links."""
    own, tails = patch.arcs, patch.arcs.tails()
    back = np.flatnonzero(~patch.mask(np.flatnonzero(own.counts()).astype(np.int32)).take(own.heads))
    links = linked(patch.anchors.links, patch.anchors.linked_rows, patch.handles)
    # A thousand arcs that say nothing, as in a clique, must not drown the links by which a judge is found.
    say, judges = np.full(len(patch.handles), _LINK_WEIGHT), patch.anchors.judge_rows
    ties = np.bincount(own.heads, minlength=len(say))[judges]
    say[judges] += ties.clip(max=MOST_ARCS) / _ARCS_PER_LINK_WEIGHT
    return Arcs.of(
        np.concatenate([tails, own.heads[back], links.tails()]),
        np.concatenate([own.heads, tails[back], links.heads]),
        np.concatenate([own.weights, own.weights[back], np.sqrt(links.weights) * say[links.tails()]]),
        len(patch.handles),
    ).scaled(handles.damping(patch.handles))


def _pools(patch: Patch, graph: Arcs, vectors: F32) -> I32:
    """(2, rows): each row's type, and its *circle*: nodes of that type that lie near it.

    Fine structure is learnt from rivals that are alike, and in a large partition few would be by chance.
    """
    types, work = handles.types(patch.handles), graph.counts() + 1
    circles = types.copy()
    for kind in np.unique(types):
        members = np.flatnonzero(types == kind)
        regions = bisect(unit(vectors[members]), work[members], patch.arcs.nodes // _CIRCLE + 1, seed=0)
        circles[members] += handles.TYPES * (regions + 1)
    return np.stack([types, circles])


def course_of(patch: Patch, graph: Arcs, vectors: F32, last_night: F32 | None = None) -> Lessons:
    """In a continued run's short training, new nodes and judges are drawn as often as in a fresh run's."""
    emphasis = np.ones(len(patch.handles), np.float32)
    if last_night is not None:
        new = lengths(last_night) == 0
        emphasis[np.flatnonzero(new)] = emphasis[patch.anchors.judge_rows] = 1 / share_of_training(new)
    strangers = patch.anchors.rows[patch.anchors.strangers]
    return lessons(graph, _pools(patch, graph, vectors), strangers, emphasis=emphasis)


def faded(anchors: Anchors, last_night: F32) -> tuple[Anchors, F32]:
    """Undo a little of last night's training, so that hundreds of nights do not add up.

    Training lengthens the vectors, and pushes them all one way: away from the strangers, which stand still.
    """
    common = anchors.frame[anchors.strangers].sum(axis=0, dtype=np.float64) / max(anchors.strangers.sum(), 1)
    drift, returning = (_DRIFT_UNDONE * common).astype(np.float32), lengths(last_night)[:, None] > 0
    kept = np.float32(_LENGTH_KEPT)
    return anchors._replace(frame=(anchors.frame - drift) * kept), (last_night - drift) * (returning * kept)


def random_start(patch: Patch, seed: int) -> Model:
    return Model.starting_at(random_vectors(seed, patch.handles) * np.float32(0.1), _RATE)


def frame_start(patch: Patch, graph: Arcs, last_night: F32 | None, seed: int, *, held: bool = False) -> Model:
    """Anchors start at their frame vectors and the rest among their neighbours. Judges start at random.

    `last_night` has a row for each of the partition's nodes, which is zero if the node is new.
    `held` anchors stay where they start: if the edges are mostly noise, training would else scatter them.
    """
    anchors = patch.anchors
    judges, informed = anchors.judge_rows, anchors.rows[~anchors.judges]
    vectors = np.zeros((len(patch.handles), DIMENSION), np.float32)
    vectors[informed] = anchors.frame[~anchors.judges]
    if last_night is not None:
        returning = np.flatnonzero(lengths(last_night))
        vectors[returning] = last_night[returning]
        vectors[judges] = 0
    unplaced = np.flatnonzero(lengths(vectors) == 0).astype(np.int32)
    table, arcs = codes.encode(vectors), graph.of_nodes(unplaced)
    silence = table[judges]
    for _ in range(_SPREADS):
        table[unplaced] = codes.encode(surroundings(arcs, table))
        table[judges] = silence
    length = np.float32(0.8 * np.median(lengths(anchors.frame)))
    for rows in np.array_split(unplaced, len(unplaced) // _ROWS_AT_ONCE + 1):
        noise = np.float32(0.05) * random_vectors(seed, patch.handles[rows])
        vectors[rows] = (codes.decode(table[rows]) + noise) * length
    model = Model.starting_at(vectors, _RATE)
    if last_night is not None:
        model.pace[np.setdiff1d(returning, judges, assume_unique=True), 0] = _RETURNING_RATE
    model.pace[informed[~patch.mask(patch.owned)[informed]], 0] = _GUEST_ANCHOR_RATE
    if held:
        model.pace[informed, 0] = 0
    return model


def _estrangement(patch: Patch, vectors: F32) -> float:
    """Twice the share of ordinary nodes that prefer a stranger to a neighbour: 1 if they are noise.

    The judges vouch for the anchors alone. Not every arc is a fair probe: a node need not be near the end
    of a light arc, of one among very many, or of one that it shares with a crowd.
    """
    arcs, anchors, crowd = patch.arcs, patch.anchors, len(vectors) / 8
    probes = np.arange(0, len(arcs.heads), len(arcs.heads) // _PROBES + 1)
    tails, heads = np.searchsorted(arcs.bounds, probes, side="right") - 1, arcs.heads[probes]
    fair = (arcs.weights[probes] > 0.5) & (arcs.counts()[tails] < min(crowd, 128))
    fair &= (handles.degrees(patch.handles[heads]) < crowd) & ~patch.mask(anchors.rows)[tails]
    if fair.sum() < _FEWEST_PROBES:
        return 0.0
    nodes, neighbours = vectors[tails[fair]], vectors[heads[fair]]
    strangers = vectors[np.resize(anchors.rows[anchors.strangers], len(nodes))]
    return float(2 * np.mean(row_dots(nodes, neighbours) <= row_dots(nodes, strangers)))


def align(patch: Patch, vectors: F32) -> tuple[F32, float]:
    """The owned nodes' vectors in the frame's space, and the alignment error."""
    rows, frame, judges = patch.anchors.rows, patch.anchors.frame, patch.anchors.judges
    ties = np.bincount(patch.arcs.heads, minlength=len(vectors))[rows[~judges]]
    fitted = procrustes.fit(vectors[rows[~judges]], frame[~judges], np.sqrt(1 + ties).astype(np.float32))
    error = procrustes.alignment_error(
        fitted, vectors[rows[judges]], frame[judges], everywhere=frame[patch.anchors.strangers]
    )
    rotated = multiply(vectors[patch.owned], fitted.rotation)
    if not np.isfinite(rotated).all():
        return rotated, 1.0
    return rotated, max(error, _estrangement(patch, vectors))


def recut(patch: Patch, seed: int) -> list[Patch]:
    """Two halves, each with every anchor and the other half as its halo, and each with its own rotation."""
    places = frame_start(patch, graph_of(patch), None, seed).vectors[: patch.arcs.nodes]
    sides = bisect(aligned(places), patch.arcs.counts() + 1, 2, seed)
    tails = patch.arcs.tails()
    return [
        replace(patch, arcs=patch.arcs.where(sides[tails] == side), owned=patch.owned[sides == side])
        for side in (0, 1)
    ]
