"""Rotating a trained subgraph onto the frame, and measuring the error on which the gate decides.

The error is the worse of two tests, each scaled so that chance scores 1. One asks whether held-out anchors
land where the frame has them, and the other whether ordinary nodes are near their neighbours.
"""

from typing import NamedTuple

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32
from graphquilt.kernels.linalg import row_dots
from graphquilt.kernels.randomness import random_vectors
from graphquilt.method import handles, procrustes, training
from graphquilt.method.arcs import MOST_ARCS
from graphquilt.method.model import Model, Objective
from graphquilt.method.schedules import Schedule
from graphquilt.method.subgraph import Subgraph

_ARCS_TO_DOUBLE_LINKS = 64
_PROBES = 4096
_FEWEST_PROBES = 32


class Alignment(NamedTuple):
    rotation: F32
    error: float


def align(subgraph: Subgraph, model: Model, schedule: Schedule, seed: int) -> Alignment:
    """Fit the rotation to the anchors that are not held out, and test it. `schedule` is for the test."""
    anchors, vectors = subgraph.anchors, model.vectors
    rows, frame = anchors.rows[~anchors.held_out], anchors.frame[~anchors.held_out]
    arcs_in = np.bincount(subgraph.arcs.heads, minlength=subgraph.size).astype(np.float32)
    fitted = procrustes.fit(vectors[rows], frame, np.sqrt(1 + arcs_in[rows]))
    if not np.isfinite(vectors).all() or _has_untrained_nodes(subgraph, model):
        return Alignment(fitted.rotation, 1.0)
    landed = _relearn_held_out(subgraph, model, arcs_in, schedule, seed)
    everywhere = anchors.frame[anchors.is_global]
    error = procrustes.alignment_error(fitted, landed, anchors.frame[anchors.held_out], everywhere)
    return Alignment(fitted.rotation, max(error, _ranking_error(subgraph, model)))


def _has_untrained_nodes(subgraph: Subgraph, model: Model) -> bool:
    """The start alone leaves nodes near their neighbours in the frame, so the tests would not notice."""
    anchors, nodes = subgraph.anchors, subgraph.arcs.nodes
    may_stand_still = subgraph.mask(anchors.rows[~anchors.held_out])[:nodes] | (subgraph.arcs.counts() == 0)
    return not (model.trained[:nodes] | may_stand_still).all()


def _relearn_held_out(subgraph: Subgraph, model: Model, arcs_in: F32, schedule: Schedule, seed: int) -> F32:
    """Where the held-out anchors land if they start at random and are trained on their arcs and links.

    Every other row stands still, so they can reach their places in the frame only if the rows around them
    are in the frame's space too. Afterwards the model is put back as it was.
    """
    rows, links = subgraph.anchors.held_out_rows, subgraph.links()
    is_held_out = subgraph.mask(rows)
    # Links count for more as an anchor's arcs grow many. In a clique the arcs say nothing about its place.
    emphasis = 1 + arcs_in[links.tails()].clip(max=MOST_ARCS) / np.float32(_ARCS_TO_DOUBLE_LINKS)
    arcs = subgraph.arcs_both_ways(is_held_out).joined(links._replace(weights=links.weights * emphasis))
    objective = Objective.of(subgraph.handles, arcs, subgraph.population)

    vectors, table, estimates = model.vectors[rows], model.table[rows], model.log_z[rows]
    model.set(rows, random_vectors(seed, subgraph.handles[rows]))
    training.train(model, objective, schedule, seed, 1, is_held_out[: arcs.nodes].astype(np.float32))
    landed = model.vectors[rows]
    model.vectors[rows], model.table[rows], model.log_z[rows] = vectors, table, estimates
    return landed


def _ranking_error(subgraph: Subgraph, model: Model) -> float:
    """Twice the share of sampled arcs whose tail is nearer to a random landmark than to the arc's head.

    Not every arc is a fair probe. A node need not be near the head of a light arc, of one among very many,
    or of one that much of the partition shares. Anchors are left out, since the other test covers them.
    """
    arcs, anchors, crowd = subgraph.arcs, subgraph.anchors, subgraph.size / 8
    probes = np.arange(0, len(arcs.heads), len(arcs.heads) // _PROBES + 1)
    tails, heads = np.searchsorted(arcs.bounds, probes, side="right") - 1, arcs.heads[probes]
    fair = (arcs.weights[probes] > 0.5) & (arcs.counts()[tails] < min(crowd, 128))
    fair &= (handles.degrees(subgraph.handles[heads]) < crowd) & ~subgraph.mask(anchors.rows)[tails]
    fair &= fixed_point.has_vector(model.table[heads])
    if fair.sum() < _FEWEST_PROBES:
        return 0.0
    nodes, neighbours = model.vectors[tails[fair]], fixed_point.as_floats(model.table[heads[fair]])
    negatives = model.vectors[np.resize(anchors.rows[anchors.is_global], len(nodes))]
    return float(2 * np.mean(row_dots(nodes, neighbours) <= row_dots(nodes, negatives)))
