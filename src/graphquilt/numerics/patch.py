"""A *patch* is one partition as it is trained: its own nodes, a halo, and its anchors."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from graphquilt.numerics import codes, handles, procrustes
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.chance import random_vectors
from graphquilt.numerics.kernel import F32, I32, I64, Mask
from graphquilt.numerics.landmarks import linked
from graphquilt.numerics.linalg import aligned, lengths, multiply
from graphquilt.numerics.smoothing import surroundings
from graphquilt.numerics.training import Lessons, Model, lessons
from graphquilt.tune import T


class Anchors(NamedTuple):
    rows: I32
    """Their rows in the patch."""
    frame: F32
    links: I64
    """The context that they share with every other patch."""
    judges: Mask
    """Left out of the fit, and never told their frame vector."""
    strangers: Mask
    """Drawn from the whole frame, to stand for the rest of the graph."""


@dataclass(frozen=True)
class Patch:
    handles: I64
    """Of each row: the owned nodes, then the guests, which are the halo and other partitions' landmarks."""
    arcs: Arcs
    """Of the owned nodes, to any row."""
    anchors: Anchors

    @property
    def owned(self) -> int:
        return self.arcs.nodes

    def ties(self) -> I64:
        """For each row, how many owned nodes have an arc to it."""
        return np.bincount(self.arcs.heads, minlength=len(self.handles))


def graph_of(patch: Patch) -> Arcs:
    """Arcs for every row: an owned node's own, the way back from every other, and the anchors' links."""
    own, anchors = patch.arcs, patch.anchors
    tails = own.tails()
    one_way = np.ones(len(patch.handles), np.bool_)
    one_way[: patch.owned] = own.counts() == 0
    back = np.flatnonzero(one_way[own.heads])
    links = linked(anchors.links, anchors.rows, patch.handles)
    if T("uselinks", 0) == 0:
        judge = np.zeros(len(patch.handles), np.bool_)
        judge[anchors.rows[anchors.judges]] = True
        links = links.where(judge[links.heads] | judge[links.tails()])
    return Arcs.of(
        np.concatenate([tails, own.heads[back], links.tails()]),
        np.concatenate([own.heads, tails[back], links.heads]),
        np.concatenate(
            [own.weights, own.weights[back], np.sqrt(links.weights) * np.float32(T("linkw", 0.5))]
        ),
        len(patch.handles),
    ).scaled(handles.damping(patch.handles))


def course_of(patch: Patch, graph: Arcs) -> Lessons:
    strangers = patch.anchors.rows[patch.anchors.strangers]
    return lessons(
        graph, handles.types(patch.handles), strangers if len(strangers) else np.zeros(1, np.int32)
    )


def random_start(patch: Patch, seed: int) -> Model:
    vectors = random_vectors(seed, handles.numbers(patch.handles)) * np.float32(0.1)
    return Model(aligned(vectors), np.tile(np.array([0.35, 1e-3], np.float32), (len(vectors), 1)))


def frame_start(patch: Patch, graph: Arcs, last_night: F32 | None, seed: int) -> Model:
    """Anchors start at their frame vectors and the rest among their neighbours; judges know nothing.

    `last_night` has a row for each owned node, which is zero if the node is new.
    """
    anchors = patch.anchors
    judges, informed = anchors.rows[anchors.judges], anchors.rows[~anchors.judges]
    given = np.zeros((len(patch.handles), anchors.frame.shape[1]), np.float32)
    given[informed] = anchors.frame[~anchors.judges]
    if last_night is not None:
        returning = np.flatnonzero(lengths(last_night))
        given[returning] = last_night[returning]
        given[judges] = 0
    free = lengths(given) == 0
    noise = random_vectors(seed, handles.numbers(patch.handles))
    movers = np.flatnonzero(free).astype(np.int32)
    table, arcs = codes.encode(given), graph.of_nodes(movers)
    silence = table[judges]
    for _ in range(int(T("spread", 3))):
        table[movers] = codes.encode(surroundings(arcs, table))
        table[judges] = silence
    length = np.float32(T("norm", 0.8) * (np.median(lengths(anchors.frame)) if len(anchors.rows) else 1))
    vectors = aligned(given)
    vectors[movers] = (codes.decode(table[movers]) + np.float32(T("noise", 0.05)) * noise[movers]) * length
    pace = np.tile(np.array([T("rate", 0.6), T("sq", 10)], np.float32), (len(vectors), 1))
    pace[informed, 0] *= np.where(informed < patch.owned, T("own", 1), T("guest", 0.1))
    pace[judges, 0] = T("judge", 0.5)
    return Model(vectors, pace)


def align(patch: Patch, vectors: F32) -> tuple[F32, float]:
    """The owned nodes' vectors in the frame's space, and the alignment error."""
    rows, frame, _, judges, strangers = patch.anchors
    weights = np.sqrt(1 + patch.ties()[rows[~judges]]).astype(np.float32)
    fitted = procrustes.fit(vectors[rows[~judges]], frame[~judges], weights)
    error = procrustes.alignment_error(
        fitted, vectors[rows[judges]], frame[judges], procrustes.rank_of(frame[strangers])
    )
    if T("rotate", 1) == 0:
        return vectors[: patch.owned], error
    return multiply(vectors[: patch.owned], fitted.rotation), error
