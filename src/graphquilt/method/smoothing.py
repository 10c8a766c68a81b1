"""Averaging over neighbourhoods, and whitening."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.linalg import cross_products, empty_vectors, multiply, svd, unit
from graphquilt.kernels.simd import WIDTH, fma, load_integers, prefetch, splat, store, total
from graphquilt.method.arcs import Arcs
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


@kernel("void(i8[::1], i4[::1], f4[::1], i1[:, ::1], f4[:], f4[:, ::1])")
def _sum(bounds: I64, heads: I32, weights: F32, integers: NDArray[Any], scales: F32, sums: F32) -> None:
    for node in range(len(sums)):
        s0 = s1 = s2 = s3 = s4 = s5 = s6 = s7 = splat(0)  # a whole vector, in registers
        for arc in range(bounds[node], bounds[node + 1]):
            ahead, head = heads[min(arc + 16, len(heads) - 1)], heads[arc]
            for k in (0, DIMENSION // 2, DIMENSION):
                prefetch(integers, ahead, k)
            weight = splat(weights[arc] * scales[head])
            s0 = fma(weight, load_integers(integers, head, 0 * WIDTH), s0)
            s1 = fma(weight, load_integers(integers, head, 1 * WIDTH), s1)
            s2 = fma(weight, load_integers(integers, head, 2 * WIDTH), s2)
            s3 = fma(weight, load_integers(integers, head, 3 * WIDTH), s3)
            s4 = fma(weight, load_integers(integers, head, 4 * WIDTH), s4)
            s5 = fma(weight, load_integers(integers, head, 5 * WIDTH), s5)
            s6 = fma(weight, load_integers(integers, head, 6 * WIDTH), s6)
            s7 = fma(weight, load_integers(integers, head, 7 * WIDTH), s7)
        for k, part in enumerate((s0, s1, s2, s3, s4, s5, s6, s7)):
            store(sums, node, k * WIDTH, part)


def weighted_sums(arcs: Arcs, integers: NDArray[Any], scales: F32) -> F32:
    """For each node, over its arcs: the weight times the head's scale times the head's integers."""
    sums = empty_vectors(arcs.nodes)
    _sum(*arcs, integers, scales, sums)
    return sums


def surroundings(arcs: Arcs, table: U8) -> F32:
    """For each node, the direction of the weighted sum of its neighbours' directions, or zero.

    `table` holds 8-bit codes: four times as many fit in the cache, and noise averages out.
    """
    integers = quantization.parts(table)[0]
    return unit(weighted_sums(arcs, integers, _inverse_lengths(integers)))


def stitch(arcs: Arcs, table: U8) -> F32:
    """Blend each node with its surroundings. The nodes are the first rows of the table."""
    blend = surroundings(arcs, table)
    blend += _OWN_WEIGHT * unit(quantization.decode(table[: arcs.nodes]))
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
