"""Averaging over neighbourhoods, and whitening."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphquilt.numerics import codes
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.kernel import F32, F64, I32, I64, U8, kernel
from graphquilt.numerics.lanes import WIDTH, fma, load, load_integers, prefetch, splat, store, total
from graphquilt.numerics.linalg import cross_products, empty_vectors, multiply, svd, unit
from graphquilt.settings import DIMENSION
from graphquilt.tune import T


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
    blend += np.float32(T("keep", 0.4)) * unit(codes.decode(table[: arcs.nodes]))
    return unit(blend)


def moments(vectors: F32) -> F64:
    """(129, 128): the sums of products, and last the sums. Those of several partitions add up."""
    return np.vstack([cross_products(vectors, vectors), vectors.sum(axis=0, dtype=np.float64)])


def whitening(sums: F64, count: int) -> F32:
    """(129, 128): the covariance to the power -1/4, and last the mean.

    The matrix is symmetric, so it stretches the space without turning it. A graph of few nodes is mostly
    left alone, as if it came with 128 more that were already white.
    """
    mean = sums[-1] / (count + DIMENSION)
    covariance = (sums[:-1] + np.eye(DIMENSION) / DIMENSION * DIMENSION) / (count + DIMENSION) - np.outer(
        mean, mean
    )
    axes, variances, _ = svd(covariance.astype(np.float32))
    stretch = (variances + np.float32(T("ridge", 0.1) / DIMENSION)) ** np.float32(-T("white", 0.29))
    return np.vstack([cross_products(axes * stretch[:, None], axes), mean.astype(np.float32)])


def whiten(vectors: F32, transform: F32) -> F32:
    return unit(multiply(vectors - transform[-1], transform[:-1]))
