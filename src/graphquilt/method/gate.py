"""Rotating a trained subgraph onto the frame, and measuring the error on which the gate decides.

The error is the worst of three tests, each scaled so that chance scores 1. They ask whether held-out anchors
land where the frame has them, whether ordinary nodes are near their neighbours, and whether those still face
the way in which they started. A held-out anchor is placed by other anchors, and so says little of the
ordinary nodes. Which anchors can be a test is settled before training, from the frame alone. Where no test
can be made, the error is None. In every case `sentinels` then follows the vectors through the stitch.

The vectors are judged again exactly as they are published, by a sample of arcs that are called *probes*. A
probe's tail should be nearer to its head than a *fellow* is, which is the tail of another probe from the same
partition. If the partition's vectors are noise, or have been shuffled, that is so only by chance. If they
have been rotated together, it is so by chance for the arcs that leave it, which are therefore scored apart.
"""

from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I8, I32, I64, U8, Mask
from graphquilt.kernels.grouping import group
from graphquilt.kernels.linalg import cross_products, multiply, row_dots, unit
from graphquilt.method import handles, procrustes, tuning
from graphquilt.method.arcs import MOST_ARCS, Arcs, count_arcs_in
from graphquilt.method.landmarks import linked, seals_of
from graphquilt.method.model import Model
from graphquilt.method.sentinels import Sentinels
from graphquilt.method.stitching import FEW
from graphquilt.method.subgraph import Subgraph
from graphquilt.settings import DIMENSION, USUAL_ALIGNMENT_LIMIT

Integer = TypeVar("Integer", np.int32, np.int64)

_ONE_CANDIDATE_IN = 6

_LEAST_ERROR = 1e-4
"""No sample can show that there is no error at all."""
_PROBES = 16_384
_OWN_PROBES = 2048
FEWEST_PROBES = 32
_FEWEST_NODES = 5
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


def can_be_placed(rows: I64, links: I64, nodes: I64, frame: F32, everywhere: F32) -> Mask:
    """Which of these rows of the `frame` their links would put in place in a perfect partition.

    No other anchor is a test. Landmarks that seldom meet are linked by chance, and last night's frame knows
    nothing of tonight's links. A hub may belong nowhere, and then is near none of the many that place it.
    """
    landed = _placed_by_links(links, nodes, fixed_point.table_of(frame))
    return is_in_place(nodes[rows], landed, frame[rows], everywhere)


def is_in_place(nodes: I64, landed: F32, frame: F32, everywhere: F32) -> Mask:
    is_hub = handles.degrees(nodes) >= MOST_ARCS
    is_vague = is_hub & (row_dots(landed, frame) < tuning.MARGIN_AFTER_TRAINING)
    errors = procrustes.distances(landed, frame, everywhere)
    return (errors <= tuning.WORST_ERROR_OF_THE_FRAME) & ~is_vague


def choose_held_out(candidates: I64, informative_ties: I64) -> I64:
    """The places of the candidates to hold out, given how many ties each has to nodes that are not common.

    Hubs come last. They belong everywhere, so the few ties that they bring cannot say where.
    """
    usable = np.count_nonzero(informative_ties)
    hub_degrees = handles.degrees(candidates).clip(min=MOST_ARCS)
    best_first = np.lexsort((hub_degrees, -informative_ties.clip(max=tuning.ENOUGH_TIES)))
    count = min(usable, tuning.MOST_HELD_OUT) if usable >= tuning.FEWEST_HELD_OUT else 0
    return best_first[:count]


def align(subgraph: Subgraph, model: Model, started: Sentinels) -> Alignment:
    """Fit the rotation to the anchors that are not held out, and test it.

    `started` has some of the nodes as they were before training.
    """
    anchors = subgraph.anchors
    rows = anchors.informed_rows
    arcs_in = count_arcs_in(subgraph.arcs.heads, len(subgraph.handles)).astype(np.float32)
    fitted = procrustes.fit(model.vectors(rows), anchors.informed_frame, np.sqrt(1 + arcs_in[rows]))
    if _has_wrong_anchors(subgraph) or _has_broken_vectors(model) or _has_untrained_nodes(subgraph, model):
        return Alignment(fitted.rotation, 1.0)
    error = _held_out_error(subgraph, model, fitted)
    within, to_neighbours = _ranking_errors(subgraph, model)
    to_frame = worst(to_neighbours, _turning_error(subgraph, model, started, fitted))
    if error is None and to_frame is None and (within or 0) <= USUAL_ALIGNMENT_LIMIT:
        return Alignment(fitted.rotation, None)  # It is sound within, which says nothing of its alignment.
    return Alignment(fitted.rotation, worst(error, within, to_frame, _LEAST_ERROR))


def _has_wrong_anchors(subgraph: Subgraph) -> bool:
    """Whether an anchor was given a vector that is not its own, so that the partition has another frame.

    Its vectors cannot always tell: some rotation fits any order of a few anchors, or of many that are alike.
    """
    anchors = subgraph.anchors
    seals = seals_of(subgraph.handles[anchors.rows], anchors.frame)
    return not np.array_equal(seals, anchors.seals) or _has_frame_left_last_night(subgraph)


def _has_frame_left_last_night(subgraph: Subgraph) -> bool:
    """A continued frame keeps the vectors of unchanged landmarks, which also reach their owner directly.

    A frame that was wrong before it was sealed would draw the partition out of last night's space.
    """
    if not len(subgraph.last_night):
        return False
    anchors = subgraph.anchors
    is_own = (anchors.rows < subgraph.arcs.nodes) & ~anchors.held_out
    before = subgraph.last_night[anchors.rows[is_own]]
    cosines = fixed_point.cosines(before, fixed_point.from_codes(anchors.codes[is_own]))
    cosines = cosines[fixed_point.has_vector(before) & ~subgraph.changed[anchors.rows[is_own]]]
    return len(cosines) >= _FEWEST_NODES and bool(np.median(cosines) < tuning.NEAR_ENOUGH)


def _has_broken_vectors(model: Model) -> bool:
    """A number that was not finite leaves a row whose length is far from 1."""
    lengths = fixed_point.lengths(model.table[: len(model.trained)])[model.trained]
    return bool((np.abs(lengths - 1) > 0.5).any())


def _has_untrained_nodes(subgraph: Subgraph, model: Model) -> bool:
    """Whether the trainer skipped a node. It started near its neighbours, so it would pass the tests."""
    nodes = subgraph.arcs.nodes
    may_stand_still = subgraph.mask(subgraph.anchors.informed_rows)[:nodes] | (subgraph.arcs.counts() == 0)
    if subgraph.waiting is not None:
        may_stand_still |= subgraph.waiting[:nodes]
    return not (model.trained[:nodes] | may_stand_still).all()


def _held_out_error(subgraph: Subgraph, model: Model, fitted: procrustes.Fit) -> float | None:
    """A held-out anchor finds its frame vector only if the rotation brings those that placed it to theirs.

    If the frame was diffused, the anchor is put at the mean of its links, as it was there. If the frame was
    trained last night, the anchor is where training has taken it.
    """
    anchors = subgraph.anchors
    rows = anchors.held_out_rows
    if len(anchors.links):
        landed = _placed_by_links(anchors.links, subgraph.handles[: subgraph.size], model.table)
    else:
        landed = model.vectors(rows) * model.trained[rows, None]  # A re-cut trains them half by half.
    placed = landed.any(axis=1)
    targets = anchors.frame[anchors.held_out]
    return procrustes.alignment_error(
        fitted, landed[placed], targets[placed], everywhere=anchors.frame[anchors.is_global]
    )


def _placed_by_links(links: I64, nodes: I64, table: I8) -> F32:
    """`nodes` has the handles of the table's rows, among which are all that the links lead to."""
    _, ties = linked(links, nodes)
    return ties._replace(weights=np.sqrt(ties.weights)).normalised(handles.damping(nodes)).sums(table)


def _ranking_errors(subgraph: Subgraph, model: Model) -> tuple[float | None, float | None]:
    """How often a node is not clearly nearer to a neighbour than to a random landmark, where chance scores 1.

    Nodes that have turned away from the frame together are still near each other. So the arcs to anchors, and
    those that leave the partition, are also scored on their own, which gives the second error.
    """
    anchors = subgraph.anchors
    tails, heads = _probes_of_subgraph(subgraph, model)
    negatives = np.resize(anchors.rows[anchors.is_global], len(tails))
    # A partition's nodes lie close together. Without a margin, a wrong rotation would often favour the
    # neighbours of nearly all of them, by luck.
    required = _margins(subgraph.handles[tails], tuning.MARGIN_AFTER_TRAINING)
    misses = model.cosines(tails, heads) <= (model.cosines(tails, negatives) + required).clip(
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
    to_frame = worst(error_of(is_anchor[heads]), error_of(is_outside[heads]))
    if not len(anchors.links) and (to_frame or 0) > USUAL_ALIGNMENT_LIMIT:
        return within, None  # Landmarks that cannot place each other may be no nearer to their neighbours.
    return within, to_frame


def _turning_error(
    subgraph: Subgraph, model: Model, started: Sentinels, fitted: procrustes.Fit
) -> float | None:
    """Whether the ordinary nodes still face the way in which they started, which was in the frame's space.

    Each keeps a trace of its own start, so this has its evidence however few or vague the anchors are. If the
    nodes have turned, the rotation must bring them back. If they have not, the anchors must not have either.
    """
    is_ordinary = ~subgraph.mask(subgraph.anchors.rows)[started.rows] & started.has_arcs
    is_ordinary &= ~_follow_a_free_hub(subgraph, started.rows)
    # A node that the frame did not reach has started at random. It may keep a trace of that, but need not.
    is_reached = is_ordinary & (row_dots(started.own, started.around) > tuning.MARGIN_AFTER_TRAINING)

    def error_of(vectors: F32) -> float:
        return min(_facing_error(vectors[some], started.own[some]) for some in (is_ordinary, is_reached))

    vectors = model.vectors(started.rows)
    error = error_of(vectors) if is_reached.sum() >= _FEWEST_NODES else None
    if (error or 0) <= USUAL_ALIGNMENT_LIMIT:
        return 1.0 if _have_anchors_strayed(subgraph, model, started) else error
    if fitted.rank < tuning.LEAST_COVERAGE * DIMENSION:
        return error
    return error_of(multiply(vectors, fitted.rotation))


def _follow_a_free_hub(subgraph: Subgraph, rows: I32) -> Mask:
    """Which are leaves, or nearly, of a hub that has no place in the frame or from last night.

    Such a crowd wanders as one, however many it has, and so cannot tell whether the partition has turned.
    """
    is_free = ~subgraph.mask(subgraph.anchors.informed_rows)
    is_free[: len(subgraph.last_night)] &= ~fixed_point.has_vector(subgraph.last_night)
    is_free &= count_arcs_in(subgraph.arcs.heads, len(is_free)) >= tuning.SMALLEST_CROWD
    theirs = subgraph.arcs.of_nodes(rows)
    return (theirs.counts() <= FEW) & (theirs.where(is_free[theirs.heads]).counts() > 0)


def _have_anchors_strayed(subgraph: Subgraph, model: Model, started: Sentinels) -> bool:
    """Whether nearly all are far from their frame vectors, and from all that could have drawn them away.

    That is the mean of an anchor's ordinary neighbours, or the place where any node's neighbours started.
    """
    anchors = subgraph.anchors
    if anchors.held_out.all():
        return False
    some = np.arange(DIMENSION) * len(anchors.informed_rows) // DIMENSION
    rows = anchors.informed_rows[some]
    vectors = model.vectors(rows)
    nearest = multiply(started.around, vectors.T).max(axis=0, initial=0)
    nearest = np.maximum(nearest, row_dots(vectors, unit(anchors.informed_frame[some])))
    is_own = rows < subgraph.arcs.nodes
    damping = handles.damping(subgraph.handles) * ~subgraph.mask(anchors.rows)
    around = subgraph.arcs.of_nodes(rows[is_own]).normalised(damping).sums(model.table)
    nearest[is_own] = np.maximum(nearest[is_own], row_dots(vectors[is_own], unit(around)))
    return bool(np.mean(nearest < tuning.NEAR_ENOUGH) > USUAL_ALIGNMENT_LIMIT)


def _facing_error(vectors: F32, starts: F32) -> float:
    """After a random rotation the sum of the rows' products is zero, give or take a known standard error.

    Hubs may repel a sound partition as a whole, so it is enough if the nodes' offsets from their mean agree.
    """
    whole = cross_products(vectors, starts).astype(np.float64)
    of_means = np.outer(vectors.mean(axis=0, dtype=np.float64), starts.sum(axis=0, dtype=np.float64))
    standard_errors = max(
        products.trace() / max(np.sqrt(np.square(products).sum() / DIMENSION), _LEAST_ERROR)
        for products in (whole, whole - of_means)
    )
    needed = USUAL_ALIGNMENT_LIMIT * tuning.STANDARD_ERRORS_OF_A_TURN
    return float(needed / max(standard_errors, needed))


def _error_within(subgraph: Subgraph, model: Model) -> float | None:
    """For a subgraph that is too small, or too dense, to have probes.

    A re-cut fixes its anchors, which then need not be near their neighbours, but must be where they were put.
    """
    ties = subgraph.arcs.where(fixed_point.has_vector(model.table)[subgraph.arcs.heads])
    tails = np.flatnonzero(model.trained[: ties.nodes] & (ties.counts() > 0)).astype(np.int32)
    tails = np.ascontiguousarray(tails[:: len(tails) // _PROBES + 1])
    around = ties.of_nodes(tails).normalised(handles.damping(subgraph.handles)).sums(model.table)
    astray = row_dots(model.vectors(tails), unit(around)) < tuning.MARGIN_AFTER_TRAINING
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
    has_vector = fixed_point.has_vector(model.table.take(heads, axis=0))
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
