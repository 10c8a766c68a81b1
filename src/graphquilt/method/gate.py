"""Rotating a trained subgraph onto the frame, and measuring the error on which the gate decides.

The error is the worse of two tests, each scaled so that chance scores 1. One asks whether held-out anchors
land where the frame has them, and the other whether ordinary nodes are near their neighbours. Both are
needed: a held-out anchor is placed by other anchors, and so says little of the ordinary nodes. Where
neither can be made, the error is None. In every case `witnesses` then follows the vectors through the stitch.

The vectors are judged again exactly as they are published, by a sample of arcs that are called *probes*. A
probe's tail should be nearer to its head than a *fellow* is, which is the tail of another probe from the same
partition. If the partition's vectors are noise, or have been shuffled, that is so only by chance. If they
have been rotated together, it is so by chance for the arcs that leave it, which are therefore scored apart.
"""

from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I32, I64, U8, Mask
from graphquilt.kernels.grouping import group
from graphquilt.kernels.linalg import cross_products, row_dots, unit
from graphquilt.method import handles, procrustes, tuning
from graphquilt.method.arcs import MOST_ARCS, Arcs, count_arcs_in
from graphquilt.method.landmarks import linked
from graphquilt.method.model import Model
from graphquilt.method.subgraph import Subgraph
from graphquilt.method.witnesses import Witnesses
from graphquilt.settings import DIMENSION, USUAL_ALIGNMENT_LIMIT

Integer = TypeVar("Integer", np.int32, np.int64)

_ONE_CANDIDATE_IN = 6

_LEAST_ERROR = 1e-4
"""No sample can show that there is no error at all."""
_PROBES = 16_384
_OWN_PROBES = 2048
FEWEST_PROBES = 32
_FEWEST_NODES = 5
_FEWEST_PLACED_BY_ARCS = 3
_MOST_ARCS_OF_A_PROBED_NODE = 128


class Alignment(NamedTuple):
    rotation: F32
    error: float | None


def worst(*errors: float | None) -> float | None:
    """Of the tests that could be made."""
    return max((error for error in errors if error is not None), default=None)


def limit_after_training(max_alignment_error: float) -> float:
    """For the later tests. A threshold that was lowered to suit the first gate says nothing about those."""
    return max(max_alignment_error, USUAL_ALIGNMENT_LIMIT)


def candidates_to_hold_out(anchors: NDArray[Integer]) -> NDArray[Integer]:
    """Some of the first of these anchors. Most are passed over, since the fit needs them too."""
    spaced = anchors[_ONE_CANDIDATE_IN // 2 :: _ONE_CANDIDATE_IN]
    return spaced[: 4 * tuning.MOST_HELD_OUT]


def is_common(nodes: I64, nodes_with_edges: int) -> Mask:
    """Which nodes are tied to nearly everyone, as a star's centre is. Such a tie cannot place an anchor."""
    return handles.degrees(nodes) >= nodes_with_edges / 4


def choose_held_out(candidates: I64, informative_ties: I64) -> I64:
    """The places of the candidates to hold out, given how many ties each has to nodes that are not common.

    Hubs come last. They belong everywhere, so the few ties that they bring cannot say where.
    """
    usable = np.count_nonzero(informative_ties)
    hub_degrees = handles.degrees(candidates).clip(min=MOST_ARCS)
    best_first = np.lexsort((hub_degrees, -informative_ties.clip(max=tuning.ENOUGH_TIES)))
    count = min(usable, tuning.MOST_HELD_OUT) if usable >= tuning.FEWEST_HELD_OUT else 0
    return best_first[:count]


def align(subgraph: Subgraph, model: Model, started: Witnesses) -> Alignment:
    """Fit the rotation to the anchors that are not held out, and test it.

    `started` has some of the nodes as they were before training.
    """
    anchors = subgraph.anchors
    rows = anchors.informed_rows
    arcs_in = count_arcs_in(subgraph.arcs.heads, len(subgraph.handles)).astype(np.float32)
    fitted = procrustes.fit(model.vectors(rows), anchors.informed_frame, np.sqrt(1 + arcs_in[rows]))
    if _has_broken_vectors(model) or _has_untrained_nodes(subgraph, model):
        return Alignment(fitted.rotation, 1.0)
    error = _held_out_error(subgraph, model, fitted)
    within, to_frame = _ranking_errors(subgraph, model, started)
    if error is None and to_frame is None and (within or 0) <= USUAL_ALIGNMENT_LIMIT:
        return Alignment(fitted.rotation, None)  # It is sound within, which says nothing of its alignment.
    return Alignment(fitted.rotation, worst(error, within, to_frame, _LEAST_ERROR))


def _has_broken_vectors(model: Model) -> bool:
    """A number that was not finite leaves a row whose length is far from 1."""
    lengths = fixed_point.lengths(model.table[: len(model.trained)])[model.trained]
    return bool((np.abs(lengths - 1) > 0.5).any())


def _has_untrained_nodes(subgraph: Subgraph, model: Model) -> bool:
    """Whether the trainer skipped a node. It started near its neighbours, so it would pass the tests."""
    nodes = subgraph.arcs.nodes
    may_stand_still = subgraph.mask(subgraph.anchors.informed_rows)[:nodes] | (subgraph.arcs.counts() == 0)
    return not (model.trained[:nodes] | may_stand_still).all()


def _held_out_error(subgraph: Subgraph, model: Model, fitted: procrustes.Fit) -> float | None:
    """Landmarks that seldom meet are linked by chance, which a frame need not follow.

    Then it is enough if those links that are arcs put the held-out anchors clearly in place. In a trained
    frame it is also enough if the partition's own are clearly in place, as training has put them. Hubs may
    belong nowhere, and then nothing can place them. If that frame is one clump, and too few links are arcs,
    the links need only put the anchors where they would in a perfect partition.
    """
    anchors = subgraph.anchors
    rows = anchors.held_out_rows
    in_frame = anchors.frame[anchors.held_out]
    everywhere = anchors.frame[anchors.is_global]

    def error_of(landed: F32, targets: F32 = in_frame) -> float | None:
        placed = landed.any(axis=1)
        return procrustes.alignment_error(fitted, landed[placed], targets[placed], everywhere)

    ties = _held_out_ties(subgraph)
    by_links = ties.sums(model.table)
    error = error_of(by_links)
    if not len(anchors.links) or (not subgraph.has_trained_frame and (error or 0) <= USUAL_ALIGNMENT_LIMIT):
        return error
    perfect = Model.on(fixed_point.empty_table(subgraph.size), 0)
    perfect.set(anchors.rows, anchors.frame)
    if_perfect = ties.sums(perfect.table)
    error_if_perfect = procrustes.distance(if_perfect, in_frame, everywhere)
    if error_if_perfect <= tuning.WORST_ERROR_OF_THE_FRAME:
        return error
    if subgraph.has_trained_frame:
        degrees = handles.degrees(subgraph.handles[rows])
        if np.median(degrees) >= MOST_ARCS:
            return error_of(np.zeros_like(by_links))
        is_fair = subgraph.mask(subgraph.owned)[rows] & (degrees < MOST_ARCS)
        if _is_clear(own := error_of(model.vectors(rows) * is_fair[:, None])):
            return own
    by_arcs = _held_out_ties(subgraph, only_arcs=True).sums(model.table)
    if by_arcs.any(axis=1).sum() >= _FEWEST_PLACED_BY_ARCS:
        of_arcs = error_of(by_arcs)
        return of_arcs if _is_clear(of_arcs) else error
    if subgraph.has_trained_frame and error_if_perfect > USUAL_ALIGNMENT_LIMIT and _is_one_clump(everywhere):
        return error_of(by_links, targets=if_perfect)
    return error


def _is_clear(error: float | None) -> bool:
    return error is not None and error <= tuning.WORST_ERROR_OF_THE_FRAME


def _is_one_clump(frame: F32) -> bool:
    centre = unit(frame).sum(axis=0, dtype=np.float64) / max(len(frame), 1)
    return bool(np.square(centre).sum() >= tuning.COSINE_OF_A_CLUMP)


def _held_out_ties(subgraph: Subgraph, only_arcs: bool = False) -> Arcs:
    """Each held-out anchor is put at the mean of the trained vectors that it is tied to, as the frame did.

    So it lands on its frame vector only if the rotation brings those back onto theirs. The ties are its
    links, or in an incremental run its arcs. `only_arcs` leaves out the links that are weaker than an arc,
    and those to a node that much of the partition shares.
    """
    rows = subgraph.anchors.held_out_rows
    ties = subgraph.arcs
    if len(subgraph.anchors.links):
        links = linked(subgraph.anchors.links, rows, subgraph.handles[: subgraph.size])
        if only_arcs:
            is_crowded = _is_crowded(subgraph.handles[links.heads], subgraph.size)
            links = links.where((links.weights >= tuning.COOCCURRENCES_OF_AN_ARC) & ~is_crowded)
        ties = links._replace(weights=np.sqrt(links.weights))
    damping = handles.damping(subgraph.handles) * ~subgraph.mask(rows)
    return ties.of_nodes(rows).normalised(damping)


def _ranking_errors(
    subgraph: Subgraph, model: Model, started: Witnesses
) -> tuple[float | None, float | None]:
    """How often a node is not clearly nearer to a neighbour than to a random landmark, where chance scores 1.

    Nodes that have turned away from the frame together are still near each other. So the arcs to anchors, and
    those that leave the partition, are also scored on their own, which gives the second error.
    """
    anchors = subgraph.anchors
    tails, heads = _probes_of_subgraph(subgraph, model)
    nodes = model.vectors(tails)
    neighbours = fixed_point.as_floats(model.table[heads])
    negatives = model.vectors(np.resize(anchors.rows[anchors.is_global], len(nodes)))
    # A partition's nodes lie close together. Without a margin, a wrong rotation would often favour the
    # neighbours of nearly all of them, by luck.
    required = _margins(subgraph.handles[tails], tuning.MARGIN_AFTER_TRAINING)
    misses = row_dots(nodes, neighbours) <= (row_dots(nodes, negatives) + required).clip(
        max=tuning.NEAR_ENOUGH
    )
    by_chance = (1 + required.astype(np.float64) / tuning.MARGIN_AFTER_TRAINING) / 2

    def error_of(group: Mask) -> float | None:
        return float(misses[group].sum() / by_chance[group].sum()) if group.sum() >= FEWEST_PROBES else None

    is_anchor = subgraph.mask(anchors.rows)
    is_outside = np.arange(len(is_anchor)) >= subgraph.arcs.nodes
    within = error_of(np.ones(len(heads), np.bool_))
    if within is None:
        within = _error_within(subgraph, model)
    to_anchors = error_of(is_anchor[heads])
    leaving = error_of(is_outside[heads])
    if procrustes.directions(anchors.frame[anchors.is_global]) < tuning.FEWEST_DIRECTIONS:
        # Such probes may fail any partition. If they do, it is judged as if it had none.
        to_anchors = _if_passed(to_anchors)
        leaving = _if_passed(leaving)
    if to_anchors is None and leaving is None:
        to_anchors = _turning_error(subgraph, model, started, is_anchor | is_outside, fewest=_FEWEST_NODES)
    if leaving is None:
        leaving = _turning_error(subgraph, model, started, is_outside, fewest=FEWEST_PROBES)
    return within, worst(to_anchors, leaving)


def _if_passed(error: float | None) -> float | None:
    return error if (error or 0) <= USUAL_ALIGNMENT_LIMIT else None


def _turning_error(
    subgraph: Subgraph, model: Model, started: Witnesses, guides: Mask, fewest: int
) -> float | None:
    """Whether the ordinary nodes face their neighbours among the guides more than a turned partition would.

    This is for guides that are all hubs, to which no single arc is a fair probe. Hubs that belong nowhere may
    even repel a sound partition, so it is enough if the nodes still face the way in which they started.
    """
    is_ordinary = ~subgraph.mask(subgraph.anchors.rows)[: subgraph.arcs.nodes]
    vectors, means = _beside_neighbours(subgraph, model, tails=is_ordinary, heads=guides)
    if len(vectors) < fewest:
        return None
    some = is_ordinary[started.rows] & started.has_arcs
    return min(
        _facing_error(vectors, means), _facing_error(model.vectors(started.rows[some]), started.own[some])
    )


def _facing_error(vectors: F32, others: F32) -> float:
    """After a random rotation the sum of the rows' cosines is zero, give or take a known standard error."""
    products = cross_products(vectors, others).astype(np.float64)
    needed = tuning.STANDARD_ERRORS_OF_A_TURN * np.sqrt(np.square(products).sum() / DIMENSION)
    found = products.trace()
    return min(float(USUAL_ALIGNMENT_LIMIT * needed / found), 1.0) if found > 0 else 1.0


def _beside_neighbours(subgraph: Subgraph, model: Model, tails: Mask, heads: Mask) -> tuple[F32, F32]:
    """The vectors of the tails that have arcs to any of the heads, and the mean direction of those heads."""
    ties = subgraph.arcs.where((heads & fixed_point.has_vector(model.table))[subgraph.arcs.heads])
    rows = np.flatnonzero(tails & (ties.counts() > 0)).astype(np.int32)
    rows = np.ascontiguousarray(rows[:: len(rows) // _PROBES + 1])
    sums = ties.of_nodes(rows).normalised(handles.damping(subgraph.handles)).sums(model.table)
    return model.vectors(rows), unit(sums)


def _error_within(subgraph: Subgraph, model: Model) -> float | None:
    """For a subgraph that is too small, or too dense, to have probes.

    A re-cut fixes its anchors, which then need not be near their neighbours, but must be where they were put.
    """
    nodes = subgraph.arcs.nodes
    everyone = np.ones(len(subgraph.handles), np.bool_)
    vectors, means = _beside_neighbours(subgraph, model, tails=model.trained[:nodes], heads=everyone)
    astray = row_dots(vectors, means) < tuning.MARGIN_AFTER_TRAINING
    error = float(astray.mean()) if len(astray) >= _FEWEST_NODES else None
    rows = subgraph.anchors.informed_rows
    has_arcs = subgraph.mask(np.flatnonzero(subgraph.arcs.counts()).astype(np.int32))
    fixed = has_arcs[rows] & ~model.trained[rows]
    cosines = row_dots(model.vectors(rows[fixed]), unit(subgraph.anchors.informed_frame[fixed]))
    return worst(error, float(np.mean(cosines < tuning.NEAR_ENOUGH)) if fixed.any() else None)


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
    fair = (arcs.weights[chosen] > 0.5) & ~_is_crowded(nodes[heads], size_of_a_partition)
    return tails[firsts][fair], heads[fair]


def _is_crowded(nodes: I64, size_of_a_partition: float) -> Mask:
    return handles.degrees(nodes) >= tuning.CROWD_OF_A_PARTITION * size_of_a_partition


def _margins(tails: I64, full_margin: float) -> F32:
    """By how much each tail must prefer its neighbour. A node with many arcs cannot be so near to each."""
    shares = np.minimum(tuning.DEGREE_OF_FULL_MARGIN / handles.degrees(tails), 1)
    return np.asarray(full_margin * shares, np.float32)


def count_misses(
    tails: I64, owners: I32, leaves: Mask, tail_codes: U8, head_codes: U8, partitions: int
) -> tuple[I64, I64, I64]:
    """The numbers of probes, of misses and of distinct tails, for each partition's inner and leaving arcs.

    For each probe, this takes the handle and the partition of its tail, whether its head is in another
    partition, and the codes of the tail and of the head.
    """
    groups = 2 * owners + leaves
    fellows = _fellows(groups, 2 * partitions)
    of_tails = unit(quantization.decode(tail_codes), in_place=True)
    of_heads = unit(quantization.decode(head_codes), in_place=True)
    cosines = row_dots(of_tails, of_heads)
    fellows_cosines = row_dots(of_tails[fellows], of_heads)
    to_beat = fellows_cosines + _margins(tails, tuning.MARGIN_WHEN_PUBLISHED)
    misses = cosines <= to_beat.clip(max=tuning.NEAR_ENOUGH)
    fair = tails != tails[fellows]
    _, firsts = np.unique(2 * handles.numbers(tails[fair]) + leaves[fair], return_index=True)
    return (
        np.bincount(groups[fair], minlength=2 * partitions),
        np.bincount(groups[fair & misses], minlength=2 * partitions),
        np.bincount(groups[fair][firsts], minlength=2 * partitions),
    )


def published_errors(probes: I64, misses: I64, tails: I64) -> list[float | None]:
    """Each partition's error, from the sums of `count_misses`. Chance scores about 1, or more.

    A partition gets the benefit of one standard error. The probes of one tail tend to miss together.
    """
    errors = (2 * misses / probes.clip(min=1) - 1 / np.sqrt(tails.clip(min=1))).clip(min=0)
    by_group = [
        error if count >= FEWEST_PROBES else None
        for error, count in zip(errors.tolist(), probes, strict=True)
    ]
    return [worst(*pair) for pair in zip(by_group[::2], by_group[1::2], strict=True)]


def probed_error(model: Model, nodes: I64, arcs: Arcs, codes: U8) -> float | None:
    """The same test, made by a partition itself while there is still time for another attempt.

    `codes` are its finished vectors, and the model has those of its neighbours.
    """
    tails, heads = probes(arcs, nodes, nodes_to_probe(arcs, arcs.nodes), _OWN_PROBES, arcs.nodes)
    leaves = heads >= arcs.nodes
    head_codes = fixed_point.as_codes(model.table[heads])
    head_codes[~leaves] = codes[heads[~leaves]]
    owners = np.zeros(len(tails), np.int32)
    [error] = published_errors(*count_misses(nodes[tails], owners, leaves, codes[tails], head_codes, 1))
    return error


def _fellows(groups: I32, count: int) -> I32:
    """For each probe, the one that is halfway round its group."""
    order, bounds = group(groups, count)
    firsts = bounds[groups[order]]
    sizes = np.diff(bounds)[groups[order]]
    fellows = np.empty_like(order)
    fellows[order] = order[firsts + (np.arange(len(order)) - firsts + sizes // 2) % sizes]
    return fellows
