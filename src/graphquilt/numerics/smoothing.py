"""Averaging over neighbourhoods, and whitening."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphquilt.numerics import codes
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.kernel import F32, I32, I64, U8, kernel
from graphquilt.numerics.lanes import WIDTH, fma, load, load_integers, prefetch, splat, store, total
from graphquilt.numerics.linalg import cross_products, empty_vectors, multiply, svd, unit
from graphquilt.settings import DIMENSION

_OWN_WEIGHT = np.float32(0.4)
"""Of a node in a stitch, against 1 for all its neighbours."""


@kernel("f4[::1](i1[:, ::1])")
def _inverse_lengths(integers: NDArray[Any]) -> F32:
    result = np.empty(len(integers), np.float32)
    for i in range(len(integers)):
        squares = splat(0)
        for k in range(0, DIMENSION, WIDTH):
            squares = fma(load_integers(integers, i, k), load_integers(integers, i, k), squares)
        result[i] = 1 / np.sqrt(total(squares)) if total(squares) > 0 else 0
    return result


@kernel("void(i8[::1], i4[::1], f4[::1], i1[:, ::1], f4[:, ::1])")
def _sum(bounds: I64, heads: I32, weights: F32, integers: NDArray[Any], sums: F32) -> None:
    for node in range(len(sums)):
        for k in range(0, DIMENSION, WIDTH):
            store(sums, node, k, splat(0))
        for arc in range(bounds[node], bounds[node + 1]):
            ahead, head, weight = heads[min(arc + 12, len(heads) - 1)], heads[arc], splat(weights[arc])
            for k in (0, DIMENSION // 2, DIMENSION - 1):
                prefetch(integers, ahead, k)
            for k in range(0, DIMENSION, WIDTH):
                store(sums, node, k, fma(weight, load_integers(integers, head, k), load(sums, node, k)))


def surroundings(arcs: Arcs, table: U8) -> F32:
    """For each node, the direction of the weighted sum of its neighbours' directions, or zero.

    `table` holds 8-bit codes: four times as many fit in the cache, and noise averages out.
    """
    integers, sums = codes.parts(table)[0], empty_vectors(arcs.nodes)
    _sum(*arcs.scaled(_inverse_lengths(integers)), integers, sums)
    return unit(sums)


def stitch(arcs: Arcs, table: U8) -> F32:
    """Blend each node with its surroundings. The nodes are the first rows of the table."""
    blend = surroundings(arcs, table)
    blend += _OWN_WEIGHT * unit(codes.decode(table[: arcs.nodes]))
    return unit(blend)


def whitening(sample: F32) -> F32:
    """(129, 128): the covariance of some unit vectors to the power -9/32, and last their mean.

    The matrix is symmetric, so it stretches the space without turning it. A graph of few nodes is mostly
    left alone, as if it came with 128 more that were white already.
    """
    count = np.float32(len(sample) + DIMENSION)
    mean = sample.sum(axis=0, dtype=np.float64).astype(np.float32) / count
    products = cross_products(sample, sample) + np.eye(DIMENSION, dtype=np.float32)
    axes, variances, _ = svd(products / count - np.outer(mean, mean))
    # Square roots are exactly rounded everywhere, and powers are not. The floor keeps noise from growing.
    quarter = np.sqrt(np.sqrt(variances + np.float32(0.1 / DIMENSION)))
    stretch = 1 / (quarter * np.sqrt(np.sqrt(np.sqrt(quarter))))
    return np.vstack([cross_products(axes * stretch[:, None], axes), mean])


def whiten(vectors: F32, transform: F32) -> F32:
    return unit(multiply(vectors - transform[-1], transform[:-1]))
