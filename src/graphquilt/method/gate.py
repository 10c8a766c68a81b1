"""Rotating a trained subgraph onto the frame, and measuring the error on which the gate decides.

The error is the worse of two tests, each scaled so that chance scores 1. One asks whether held-out anchors
land where the frame has them, and the other whether ordinary nodes are near their neighbours. Both are
needed: a held-out anchor is placed by other anchors, and so says little of the ordinary nodes.

The vectors are judged again exactly as they are published, by a sample of arcs that are called *probes*. A
probe's tail should be nearer to its head than a *fellow* is, which is the tail of another probe from the same
partition. If the partition's vectors are noise, or have been shuffled, that is so only by chance. If they
have been rotated together, it is so by chance for the arcs that leave it, which are therefore scored apart.
"""

from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, F64, I32, I64, U8, Mask
from graphquilt.kernels.grouping import group
from graphquilt.kernels.linalg import row_dots, unit
from graphquilt.method import handles, procrustes, tuning
from graphquilt.method.arcs import MOST_ARCS, Arcs, count_arcs_in
from graphquilt.method.landmarks import linked
from graphquilt.method.model import Model
from graphquilt.method.subgraph import Subgraph

Integer = TypeVar("Integer", np.int32, np.int64)

_ONE_CANDIDATE_IN = 6

_PROBES = 16_384
FEWEST_PROBES = 32
_MOST_ARCS_OF_A_PROBED_NODE = 128


class Alignment(NamedTuple):
    rotation: F32
    error: float


def candidates_to_hold_out(anchors: NDArray[Integer]) -> NDArray[Integer]:
    """Some of the first of these anchors. Most are passed over, since the fit needs them too."""
    spaced = anchors[_ONE_CANDIDATE_IN // 2 :: _ONE_CANDIDATE_IN]
    return spaced[: 4 * tuning.MOST_HELD_OUT]


def is_common(nodes: I64, graph_nodes: int) -> Mask:
    """Which nodes are tied to nearly everyone, as a star's centre is. Such a tie cannot place an anchor."""
    return handles.degrees(nodes) >= graph_nodes / 4


def choose_held_out(candidates: I64, informative_ties: I64) -> I64:
    """The places of the candidates to hold out, given how many ties each has to nodes that are not common.

    Hubs come last. They belong everywhere, so the few ties that they bring cannot say where.
    """
    usable = np.count_nonzero(informative_ties)
    hub_degrees = handles.degrees(candidates).clip(min=MOST_ARCS)
    best_first = np.lexsort((hub_degrees, -informative_ties.clip(max=tuning.ENOUGH_TIES)))
    count = min(usable, tuning.MOST_HELD_OUT) if usable >= tuning.FEWEST_HELD_OUT else 0
    return best_first[:count]


def align(subgraph: Subgraph, model: Model) -> Alignment:
    """Fit the rotation to the anchors that are not held out, and test it."""
    anchors = subgraph.anchors
    rows = anchors.informed_rows
    arcs_in = count_arcs_in(subgraph.arcs.heads, len(subgraph.handles)).astype(np.float32)
    fitted = procrustes.fit(model.vectors(rows), anchors.informed_frame, np.sqrt(1 + arcs_in[rows]))
    if _has_broken_vectors(model) or _has_untrained_nodes(subgraph, model):
        return Alignment(fitted.rotation, 1.0)
    landed = _place_held_out(subgraph, model)
    placed = landed.any(axis=1)
    targets = anchors.frame[anchors.held_out]
    error = procrustes.alignment_error(
        fitted, landed[placed], targets[placed], anchors.frame[anchors.is_global]
    )
    return Alignment(fitted.rotation, max(error, _ranking_error(subgraph, model)))


def _has_broken_vectors(model: Model) -> bool:
    """A number that was not finite leaves a row whose length is far from 1."""
    lengths = fixed_point.lengths(model.table[: len(model.trained)])[model.trained]
    return bool((np.abs(lengths - 1) > 0.5).any())


def _has_untrained_nodes(subgraph: Subgraph, model: Model) -> bool:
    """Whether the trainer skipped a node. It started near its neighbours, so it would pass the tests."""
    nodes = subgraph.arcs.nodes
    may_stand_still = subgraph.mask(subgraph.anchors.informed_rows)[:nodes] | (subgraph.arcs.counts() == 0)
    return not (model.trained[:nodes] | may_stand_still).all()


def _place_held_out(subgraph: Subgraph, model: Model) -> F32:
    """Put each held-out anchor at the mean of the trained vectors that it is tied to, as the frame did.

    So it lands on its frame vector only if the rotation brings those back onto theirs. The ties are its
    links, or in an incremental run its arcs.
    """
    rows = subgraph.anchors.held_out_rows
    ties = subgraph.arcs
    if len(subgraph.anchors.links):
        links = linked(subgraph.anchors.links, rows, subgraph.handles[: subgraph.size])
        ties = links._replace(weights=np.sqrt(links.weights))
    damping = handles.damping(subgraph.handles) * ~subgraph.mask(rows)
    return ties.of_nodes(rows).normalised(damping).sums(model.table)


def _ranking_error(subgraph: Subgraph, model: Model) -> float:
    """How often a node is not clearly nearer to a neighbour than to a random landmark, where chance scores 1.

    Nodes that have turned away from the frame together are still near each other. So the arcs to anchors, and
    those that leave the partition, are also scored on their own, and the worst score counts.
    """
    anchors = subgraph.anchors
    tails, heads = _probes_of_subgraph(subgraph, model)
    nodes = model.vectors(tails)
    neighbours = fixed_point.as_floats(model.table[heads])
    negatives = model.vectors(np.resize(anchors.rows[anchors.is_global], len(nodes)))
    # A partition's nodes lie close together. Without a margin, a wrong rotation would often favour the
    # neighbours of nearly all of them, by luck.
    required = _margins(subgraph.handles[tails], tuning.MARGIN_AFTER_TRAINING)
    misses = row_dots(nodes, neighbours) <= row_dots(nodes, negatives) + required
    by_chance = (1 + required.astype(np.float64) / tuning.MARGIN_AFTER_TRAINING) / 2
    to_anchors = subgraph.mask(anchors.rows)[heads]
    leaving = heads >= subgraph.arcs.nodes
    groups = [np.ones(len(heads), np.bool_), to_anchors, leaving]
    errors = [misses[each].sum() / by_chance[each].sum() for each in groups if each.sum() >= FEWEST_PROBES]
    return float(max(errors, default=0))


def _probes_of_subgraph(subgraph: Subgraph, model: Model) -> tuple[I32, I32]:
    """Some arcs of ordinary nodes, since the anchors have a test of their own.

    A tiny graph has hardly any other nodes, so its anchors are probed too: a rotation could fit even noise.
    """
    nodes = nodes_to_probe(subgraph.arcs, subgraph.size)
    ordinary = nodes[~subgraph.mask(subgraph.anchors.rows)[nodes]]
    nodes = ordinary if len(ordinary) >= FEWEST_PROBES else nodes
    tails, heads = probes(
        subgraph.arcs, subgraph.handles, nodes, count=_PROBES, size_of_a_partition=subgraph.size
    )
    has_vector = fixed_point.has_vector(model.table[heads])
    return tails[has_vector], heads[has_vector]


def nodes_to_probe(arcs: Arcs, size_of_a_partition: float) -> I32:
    """The nodes that have a few arcs. One with very many need not be near the head of any one of them."""
    counts = arcs.counts()
    most = min(tuning.CROWD_OF_A_PARTITION * size_of_a_partition, _MOST_ARCS_OF_A_PROBED_NODE)
    return np.flatnonzero((counts > 0) & (counts < most)).astype(np.int32)


def probes(arcs: Arcs, nodes: I64, tails: I32, count: int, size_of_a_partition: float) -> tuple[I32, I32]:
    """The rows of the ends of up to `count` arcs, spread evenly over these tails. `nodes` has the handles.

    A node need not be near the head of a light arc, or one that much of the partition shares.
    """
    turns = np.arange(count if len(tails) else 0)
    tails = tails[turns * len(tails) // max(count, 1)]
    chosen, firsts = np.unique(arcs.bounds[tails] + turns % arcs.counts()[tails], return_index=True)
    heads = arcs.heads[chosen]
    is_crowded = handles.degrees(nodes[heads]) >= tuning.CROWD_OF_A_PARTITION * size_of_a_partition
    fair = (arcs.weights[chosen] > 0.5) & ~is_crowded
    return tails[firsts][fair], heads[fair]


def _margins(tails: I64, full_margin: float) -> F32:
    """By how much each tail must prefer its neighbour. A node with many arcs cannot be so near to each."""
    shares = np.minimum(tuning.DEGREE_OF_FULL_MARGIN / handles.degrees(tails), 1)
    return np.asarray(full_margin * shares, np.float32)


def count_misses(
    tails: I64, owners: I32, leaves: Mask, tail_codes: U8, head_codes: U8, partitions: int
) -> tuple[I64, I64]:
    """How many probes there were, and how many missed, for each partition's inner and then leaving arcs.

    For each probe, this takes the handle and the partition of its tail, whether its head is in another
    partition, and the codes of the tail and of the head.
    """
    groups = 2 * owners + leaves
    fellows = _fellows(groups, 2 * partitions)
    of_tails = unit(quantization.decode(tail_codes), in_place=True)
    of_heads = unit(quantization.decode(head_codes), in_place=True)
    cosines = row_dots(of_tails, of_heads)
    fellows_cosines = row_dots(of_tails[fellows], of_heads)
    room = ((1 - fellows_cosines) / tuning.ROOM_FOR_FULL_MARGIN).clip(max=1)
    to_beat = fellows_cosines + room * _margins(tails, tuning.MARGIN_WHEN_PUBLISHED)
    misses = cosines <= to_beat.clip(max=tuning.NEAR_ENOUGH)
    fair = tails != tails[fellows]
    probes = np.bincount(groups[fair], minlength=2 * partitions)
    return probes, np.bincount(groups[fair & misses], minlength=2 * partitions)


def published_errors(probes: I64, misses: I64) -> F64:
    """Each partition's error, from the sums of `count_misses`. Chance scores about 1, or more.

    There is no second attempt, so a partition gets the benefit of one standard error.
    """
    tested = probes.clip(min=1)
    by_group = (2 * misses / tested - 1 / np.sqrt(tested)) * (probes >= FEWEST_PROBES)
    return np.asarray(by_group.reshape(-1, 2).max(axis=1))


def _fellows(groups: I32, count: int) -> I32:
    """For each probe, the one that is halfway round its group."""
    order, bounds = group(groups, count)
    firsts = bounds[groups[order]]
    sizes = np.diff(bounds)[groups[order]]
    fellows = np.empty_like(order)
    fellows[order] = order[firsts + (np.arange(len(order)) - firsts + sizes // 2) % sizes]
    return fellows
