"""The frame: vectors for the landmarks, made by diffusing random vectors over their links.

Diffusion finds the graph's coarse structure, which is all that the frame needs.

Each function works on the landmarks whose arcs it is given. Those are one *piece* of all the landmarks.
A table has their rows first, and then a row for each other landmark that an arc leads to. A piece is a random
sample, so every piece finds nearly the same whitening and the same means of the types, with no exchange.
"""

import numpy as np

from graphquilt.kernels import elementary, fixed_point
from graphquilt.kernels.columns import F32, I8, I64, Mask
from graphquilt.kernels.linalg import cross_products, multiply, row_dots, svd, unit
from graphquilt.kernels.randomness import random_vectors
from graphquilt.method import handles, procrustes, sentinels, tuning
from graphquilt.method.arcs import Arcs
from graphquilt.settings import DIMENSION, USUAL_ALIGNMENT_LIMIT

_JUDGED_LANDMARKS = 1024


def diffuse(turn: int, arcs: Arcs, table: I8) -> F32:
    """One round, counted from 1. Some rounds whiten the vectors, so that they do not all converge to one."""
    mixed = _mixed(arcs, table, tuning.OWN_WEIGHT_IN_DIFFUSION)
    return _whitened(mixed) if turn % tuning.DIFFUSIONS_PER_WHITENING == 0 else mixed


def error_of_round(arcs: Arcs, table: I8, vectors: F32) -> float:
    """Whether the vectors follow from the `table` of the round before, over the links. Chance scores 1.

    In any graph, each lies near the mix of its old vector and its neighbours', or near where whitening takes
    that. And whitening loses no direction.
    """
    rows = np.arange(0, arcs.nodes, arcs.nodes // _JUDGED_LANDMARKS + 1, dtype=np.int32)
    if not len(rows):
        return 0.0
    own = np.float32(tuning.OWN_WEIGHT_IN_DIFFUSION) * fixed_point.as_floats(table[rows])
    before = unit(unit(arcs.of_nodes(rows).sums(table)) + own)
    after = unit(vectors[rows])
    if procrustes.directions(after) < procrustes.directions(before) / 2:
        return 1.0
    error = sentinels.distance(after, before)
    if error > USUAL_ALIGNMENT_LIMIT / 2:
        return min(error, sentinels.distance(after, _whitened(before)), 1.0)
    return error


def blur(arcs: Arcs, table: I8, nodes: I64) -> F32:
    """One of the rounds that leave little but the coarse structure that a cut should follow."""
    return _without_types(_mixed(arcs, table, tuning.OWN_WEIGHT_IN_BLUR), nodes[: arcs.nodes])


def newcomers(arcs: Arcs, table: I8, changed: Mask) -> Mask:
    """The landmarks that had no vector last night, or whose edges have changed and left it without meaning.

    So it is with a product that was listed long before it was sold.
    """
    own = table[: arcs.nodes]
    fit = row_dots(fixed_point.as_floats(own), unit(arcs.sums(table)))
    is_astray = changed & (arcs.counts() > 0) & (fit < tuning.LEAST_FIT_OF_A_CHANGED_NODE)
    return np.asarray(is_astray | ~fixed_point.has_vector(own))


def place_newcomers(arcs: Arcs, table: I8, nodes: I64, is_new: Mask, seed: int) -> F32:
    """Last night's vectors, and for each newcomer one that lies among its neighbours."""
    noise = np.float32(tuning.NOISE_OF_NEW_LANDMARKS) * random_vectors(seed, nodes[: arcs.nodes])
    around = unit(arcs.sums(table)) + noise
    return unit(np.where(is_new[:, None], around, fixed_point.as_floats(table[: arcs.nodes])))


def settle_newcomers(arcs: Arcs, table: I8, vectors: F32, is_new: Mask) -> F32:
    """A round of diffusion for the newcomers alone. In a new market they began as mere noise."""
    return np.where(is_new[:, None], _mixed(arcs, table, tuning.OWN_WEIGHT_IN_DIFFUSION), vectors)


def agreement(arcs: Arcs, table: I8, nodes: I64) -> F32:
    """A vote for each of some links whose ends have vectors: 1 if it is shorter than a random one, or -1.

    Their mean is about 0 for vectors of another graph.
    """
    has_vector, tails = fixed_point.has_vector(table), arcs.tails()
    probes = np.flatnonzero(has_vector[tails] & has_vector[arcs.heads])
    probes = probes[:: len(probes) // 100_000 + 1]
    heads = arcs.heads[probes]
    rows = np.stack([tails[probes], heads, np.roll(heads, len(heads) // 2)])
    at_tail, at_head, at_other = (
        _without_types(fixed_point.as_floats(table[each]), nodes[each]) for each in rows
    )
    return np.sign(row_dots(at_tail, at_head - at_other))


def _mixed(arcs: Arcs, table: I8, own_weight: float) -> F32:
    """Mix each vector with the mean direction of its neighbours."""
    own = fixed_point.as_floats(table[: arcs.nodes])
    return unit(unit(arcs.sums(table)) + np.float32(own_weight) * own)


def _whitened(vectors: F32) -> F32:
    """Centre the vectors, and stretch them until they spread about equally in every direction.

    A small frame is mostly left alone, as if it came with 128 more vectors that were white already.
    """
    count = np.float32(len(vectors) + DIMENSION)
    mean = vectors.sum(axis=0, dtype=np.float64).astype(np.float32) / count
    products = cross_products(vectors, vectors) + np.eye(DIMENSION, dtype=np.float32)
    axes, variances, _ = svd(products / count - np.outer(mean, mean))
    variances += np.float32(tuning.LEAST_VARIANCE / DIMENSION)
    stretch = elementary.power(variances, tuning.WHITENING_EXPONENT).astype(np.float32)
    return unit(multiply(vectors - mean, cross_products(axes * stretch[:, None], axes)))


def _without_types(vectors: F32, nodes: I64) -> F32:
    """Subtract its type's mean from each vector, so that it says where a node is and not what type it is.

    Otherwise the cut might separate all the shoppers from all the products.
    """
    types = handles.types(nodes)
    members = np.eye(handles.TYPES, dtype=np.float32)[types].T
    means = multiply(members, vectors) / (members.sum(axis=1, keepdims=True) + 1)
    return unit(vectors - means[types])
