"""The frame: vectors for the landmarks, made by diffusing random vectors over their links.

Diffusion finds the graph's coarse structure, which is all that the frame needs. The whole run waits for it,
so it is built for speed: the vectors are kept in a fixed-point table, and are floats only for a block that
fits the cache. The blocks are independent of each other, so any number of threads gives the same bits.

Each function works on the landmarks whose arcs it is given. Those are one *piece* of all the landmarks.
A table has their rows first, and then a row for each other landmark that an arc leads to.
"""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import numpy as np

from graphquilt.kernels import elementary, fixed_point, quantization
from graphquilt.kernels.columns import F32, I8, I32, I64, U8
from graphquilt.kernels.linalg import cross_products, multiply, row_dots, svd, unit
from graphquilt.kernels.randomness import random_vectors
from graphquilt.method import handles, tuning
from graphquilt.method.arcs import Arcs
from graphquilt.settings import DIMENSION

_BLOCK = 1024
_SAMPLED = 8192
"""Landmarks are in the order of a hash, so the first ones are a fair sample.

That holds in every piece. So each piece finds nearly the same whitening and the same means of the types from
its own sample, and the pieces need no exchange to agree on them.
"""

_Rows = Callable[[Any], F32]
"""A function that computes the unit vectors of a slice of the landmarks."""


def random_table(numbers: I64, seed: int, threads: int) -> I8:
    return _tabulate(lambda block: unit(random_vectors(seed, numbers[block])), len(numbers), threads)


def diffuse(turn: int, arcs: Arcs, table: I8, threads: int) -> I8:
    """One round, counted from 1. Some rounds whiten the vectors, so that they do not all converge to one."""
    rows: _Rows = partial(_mixed, arcs, table, tuning.OWN_WEIGHT_IN_DIFFUSION)
    if turn % tuning.DIFFUSIONS_PER_WHITENING == 0:
        rows = _whitened(rows, arcs.nodes)
    return _tabulate(rows, arcs.nodes, threads)


def last_nights_table(codes: U8, threads: int) -> I8:
    return _tabulate(lambda block: unit(quantization.decode(codes[block])), len(codes), threads)


def place_newcomers(arcs: Arcs, table: I8, numbers: I64, seed: int) -> None:
    """Give each landmark that has no vector from last night one that lies among its neighbours."""
    new = np.flatnonzero(~fixed_point.has_vector(table[: arcs.nodes])).astype(np.int32)
    around = unit(arcs.of_nodes(new).sums(table))
    noise = np.float32(tuning.NOISE_OF_NEW_LANDMARKS) * random_vectors(seed, numbers[new])
    fixed_point.set_rows(table, new, unit(around + noise))


def blur(arcs: Arcs, table: I8, types: I32, threads: int) -> I8:
    """One of the rounds that leave little but the coarse structure that a cut should follow.

    Most links join landmarks of one type, so blurring would bring out the types, and the cut would separate
    shoppers from their products. Each type's mean is therefore removed.
    """
    rows = _without_types(partial(_mixed, arcs, table, tuning.OWN_WEIGHT_IN_BLUR), types[: arcs.nodes])
    return _tabulate(rows, arcs.nodes, threads)


def agreement(arcs: Arcs, table: I8, types: I32) -> float:
    """How well the vectors suit the links.

    It is about 0 for vectors of another graph, and 1 if linked landmarks are always nearer than random ones.
    """
    places = _without_types(lambda rows: fixed_point.as_floats(table[rows]), types)
    probes = np.arange(0, len(arcs.heads), len(arcs.heads) // 100_000 + 1)
    known = fixed_point.has_vector(table)
    tails = np.searchsorted(arcs.bounds, probes, side="right") - 1
    heads = arcs.heads[probes]
    others = np.roll(heads, len(heads) // 2)
    nearer = np.sign(row_dots(places(tails), places(heads) - places(others)))
    compared = nearer[known[tails] & known[heads] & known[others]]
    # If only a few landmarks had a vector, the result is scaled down, however well those agree.
    return float(compared.sum(dtype=np.float64) / max(len(compared), len(nearer) / 4, 1))


def _tabulate(rows: _Rows, count: int, threads: int) -> I8:
    """Compute the vectors of all the landmarks, block by block."""
    table = fixed_point.empty_table(count)

    def fill(thread: int) -> None:
        for first in range(thread * _BLOCK, count, threads * _BLOCK):
            end = min(first + _BLOCK, count)
            fixed_point.set_rows(table, np.arange(first, end, dtype=np.int32), rows(slice(first, end)))

    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(fill, range(threads)))
    return table


def _mixed(arcs: Arcs, table: I8, own_weight: float, block: slice) -> F32:
    """Mix each vector of the block with the mean direction of its neighbours, and normalise it."""
    bounds = arcs.bounds[block.start : block.stop + 1]
    around = unit(fixed_point.weighted_sums(table, bounds, arcs.heads, arcs.weights))
    return unit(around + np.float32(own_weight) * fixed_point.as_floats(table[block]))


def _whitened(rows: _Rows, landmarks: int) -> _Rows:
    """Centre the vectors, and stretch them until they spread about equally in every direction.

    A small frame is mostly left alone, as if it came with 128 more vectors that were white already.
    """
    sample = rows(slice(0, min(landmarks, _SAMPLED)))
    count = np.float32(len(sample) + DIMENSION)
    mean = sample.sum(axis=0, dtype=np.float64).astype(np.float32) / count
    products = cross_products(sample, sample) + np.eye(DIMENSION, dtype=np.float32)
    axes, variances, _ = svd(products / count - np.outer(mean, mean))
    variances += np.float32(tuning.LEAST_VARIANCE / DIMENSION)
    stretch = elementary.power(variances, tuning.WHITENING_EXPONENT).astype(np.float32)
    transform = cross_products(axes * stretch[:, None], axes)
    return lambda block: unit(multiply(rows(block) - mean, transform))


def _without_types(rows: _Rows, types: I32) -> _Rows:
    """Subtract its type's mean from each vector, so that it says where a node is and not what type it is."""
    sample = slice(0, min(len(types), _SAMPLED))
    members = np.eye(handles.TYPES, dtype=np.float32)[types[sample]].T
    means = multiply(members, rows(sample)) / (members.sum(axis=1, keepdims=True) + 1)
    return lambda block: unit(rows(block) - means.take(types[block], axis=0))
