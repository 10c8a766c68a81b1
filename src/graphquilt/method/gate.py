"""Rotating a trained subgraph onto the frame, and measuring the error on which the gate decides.

The error is the worse of two tests, each scaled so that chance scores 1. One asks whether held-out anchors
land where the frame has them, and the other whether ordinary nodes are near their neighbours. Both are
needed: a held-out anchor finds its place mostly from other anchors, and so says little of the ordinary nodes.
"""

from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32, I32, I64, Mask
from graphquilt.kernels.linalg import row_dots
from graphquilt.kernels.randomness import random_vectors
from graphquilt.method import handles, procrustes, training
from graphquilt.method.arcs import MOST_ARCS, count_arcs_in
from graphquilt.method.model import Model, Objective
from graphquilt.method.schedules import Schedule
from graphquilt.method.subgraph import Subgraph

Integer = TypeVar("Integer", np.int32, np.int64)

_MOST_HELD_OUT = 64
_FEWEST_HELD_OUT = 8
"""With fewer anchors held out, as in a graph of a few dozen nodes, sound partitions would fail by chance."""
_ONE_CANDIDATE_IN = 6
_ENOUGH_TIES = 4
"""A held-out anchor with so many informative links or arcs is as good as any."""

_ARCS_TO_DOUBLE_LINKS = 64
_PROBES = 16_384
_FEWEST_PROBES = 32
_MARGIN = 0.25
"""Two standard deviations of the difference between two random cosines, so chance nearly always misses it."""
_DEGREE_OF_FULL_MARGIN = 12


class Alignment(NamedTuple):
    rotation: F32
    error: float


def candidates_to_hold_out(anchors: NDArray[Integer]) -> NDArray[Integer]:
    """Some of the first of these anchors. Most are passed over, since the fit needs them too."""
    spaced = anchors[_ONE_CANDIDATE_IN // 2 :: _ONE_CANDIDATE_IN]
    return spaced[: 4 * _MOST_HELD_OUT]


def is_common(nodes: I64, graph_nodes: int) -> Mask:
    """A tie to a node that nearly everyone has, such as the centre of a star, cannot place an anchor."""
    return handles.degrees(nodes) >= graph_nodes / 4


def choose_held_out(informative_ties: I64) -> I64:
    """The places of the candidates to hold out, given how many ties each has to nodes that are not common."""
    usable = np.count_nonzero(informative_ties)
    best_first = np.argsort(-informative_ties.clip(max=_ENOUGH_TIES), kind="stable")
    return best_first[: min(usable, _MOST_HELD_OUT) if usable >= _FEWEST_HELD_OUT else 0]


def align(subgraph: Subgraph, model: Model, schedule: Schedule, seed: int) -> Alignment:
    """Fit the rotation to the anchors that are not held out, and test it. `schedule` is for the test."""
    anchors = subgraph.anchors
    rows, frame = anchors.rows[~anchors.held_out], anchors.frame[~anchors.held_out]
    arcs_in = count_arcs_in(subgraph.arcs.heads, len(subgraph.handles)).astype(np.float32)
    fitted = procrustes.fit(model.vectors(rows), frame, np.sqrt(1 + arcs_in[rows]))
    if _has_broken_vectors(model) or _has_untrained_nodes(subgraph, model):
        return Alignment(fitted.rotation, 1.0)
    landed = _relearn_held_out(subgraph, model, arcs_in, schedule, seed)
    everywhere = anchors.frame[anchors.is_global]
    error = procrustes.alignment_error(fitted, landed, anchors.frame[anchors.held_out], everywhere)
    return Alignment(fitted.rotation, max(error, _ranking_error(subgraph, model)))


def _has_broken_vectors(model: Model) -> bool:
    """A number that was not finite leaves a row whose length is far from 1."""
    lengths = fixed_point.lengths(model.table[: len(model.trained)])[model.trained]
    return bool((np.abs(lengths - 1) > 0.5).any())


def _has_untrained_nodes(subgraph: Subgraph, model: Model) -> bool:
    """The start alone leaves nodes near their neighbours in the frame, so the tests would not notice."""
    anchors, nodes = subgraph.anchors, subgraph.arcs.nodes
    may_stand_still = subgraph.mask(anchors.rows[~anchors.held_out])[:nodes] | (subgraph.arcs.counts() == 0)
    return not (model.trained[:nodes] | may_stand_still).all()


def _relearn_held_out(subgraph: Subgraph, model: Model, arcs_in: F32, schedule: Schedule, seed: int) -> F32:
    """Where the held-out anchors land if they start at random and are trained on their arcs and links.

    Every other row stands still, so they can reach their places in the frame only if the anchors that they
    are linked to have kept theirs. Afterwards the model is put back as it was.
    """
    rows, links = subgraph.anchors.held_out_rows, subgraph.links()
    is_held_out = subgraph.mask(rows)
    # Links count for more as an anchor's arcs grow many. In a clique the arcs say nothing about its place.
    emphasis = 1 + arcs_in[links.tails()].clip(max=MOST_ARCS) / np.float32(_ARCS_TO_DOUBLE_LINKS)
    arcs = subgraph.arcs_both_ways(is_held_out).joined(links._replace(weights=links.weights * emphasis))
    objective = Objective.of(subgraph.handles, arcs, subgraph.population)

    table, estimates = model.table[rows], model.log_z[rows]
    model.set(rows, random_vectors(seed, subgraph.handles[rows]))
    training.train(model, objective, schedule, seed, 1, is_held_out[: arcs.nodes].astype(np.float32))
    landed = model.vectors(rows)
    model.table[rows], model.log_z[rows] = table, estimates
    return landed


def _ranking_error(subgraph: Subgraph, model: Model) -> float:
    """How often a node is not clearly nearer to a neighbour than to a random landmark, where chance scores 1.

    Nodes that have turned away from the frame together are still near each other. So the arcs to anchors, and
    those that leave the partition, are also scored on their own, and the worst score counts.
    """
    anchors, (tails, heads) = subgraph.anchors, _probes(subgraph, model)
    nodes, neighbours = model.vectors(tails), fixed_point.as_floats(model.table[heads])
    negatives = model.vectors(np.resize(anchors.rows[anchors.is_global], len(nodes)))
    # A partition's nodes lie close together. Without a margin, a wrong rotation would often favour the
    # neighbours of nearly all of them, by luck. A node with many arcs cannot be so near to each.
    margins = _MARGIN * np.minimum(_DEGREE_OF_FULL_MARGIN / handles.degrees(subgraph.handles[tails]), 1)
    misses = row_dots(nodes, neighbours) <= row_dots(nodes, negatives) + margins
    by_chance = (1 + margins.astype(np.float64) / _MARGIN) / 2
    groups = np.ones(len(heads), np.bool_), subgraph.mask(anchors.rows)[heads], heads >= subgraph.arcs.nodes
    errors = [misses[each].sum() / by_chance[each].sum() for each in groups if each.sum() >= _FEWEST_PROBES]
    return float(max(errors, default=0))


def _probes(subgraph: Subgraph, model: Model) -> tuple[I32, I32]:
    """The tails and heads of a sample of arcs, spread evenly over the nodes.

    Not every arc is a fair probe. A node need not be near the head of a light arc, of one among very many,
    or of one that much of the partition shares. The other test covers the anchors, so they are tails only in
    a graph so small that it has few other nodes. There a rotation can fit even noise to the frame.
    """
    arcs, crowd, counts = subgraph.arcs, subgraph.size / 8, subgraph.arcs.counts()
    nodes = np.flatnonzero((counts > 0) & (counts < min(crowd, 128)))
    ordinary = nodes[~subgraph.mask(subgraph.anchors.rows)[nodes]]
    nodes = ordinary if len(ordinary) >= _FEWEST_PROBES else nodes
    turns = np.arange(_PROBES if len(nodes) else 0)
    tails = nodes[turns * len(nodes) // _PROBES]
    probes, firsts = np.unique(arcs.bounds[tails] + turns % counts[tails], return_index=True)
    tails, heads = tails[firsts].astype(np.int32), arcs.heads[probes]
    fair = (arcs.weights[probes] > 0.5) & (handles.degrees(subgraph.handles[heads]) < crowd)
    fair &= fixed_point.has_vector(model.table[heads])
    return tails[fair], heads[fair]
