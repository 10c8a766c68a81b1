"""Vectors in fewer bits: 128 signed integers, followed by the float32 that scales them."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphquilt.numerics.kernel import F32, U8, kernel
from graphquilt.numerics.lanes import WIDTH, larger, largest, load, load_integers, splat, store
from graphquilt.numerics.linalg import empty_vectors
from graphquilt.settings import DIMENSION

WIDTH_8 = DIMENSION + 4
"""Bytes in an 8-bit code."""


@kernel("void(f4[:, ::1], i8, i1[:, ::1], f4[:])", "void(f4[:, ::1], i8, i2[:, ::1], f4[:])")
def _encode(vectors: F32, top: int, integers: NDArray[Any], scales: F32) -> None:
    for i in range(len(vectors)):
        peak = splat(1e-30)
        for k in range(0, DIMENSION, WIDTH):
            peak = larger(peak, larger(load(vectors, i, k), splat(0) - load(vectors, i, k)))
        scales[i] = largest(peak) / top
        factor = np.float32(1) / scales[i]
        for k in range(DIMENSION):
            integers[i, k] = np.int32(np.rint(vectors[i, k] * factor))


@kernel("void(i1[:, ::1], f4[:], f4[:, ::1])", "void(i2[:, ::1], f4[:], f4[:, ::1])")
def _decode(integers: NDArray[Any], scales: F32, vectors: F32) -> None:
    for i in range(len(vectors)):
        for k in range(0, DIMENSION, WIDTH):
            store(vectors, i, k, splat(scales[i]) * load_integers(integers, i, k))


def parts(codes: U8) -> tuple[NDArray[Any], F32]:
    """Views of the integers (with the scale's bytes trailing each row) and of the scales."""
    return codes.view(f"i{codes.shape[1] // DIMENSION}"), codes.view(np.float32)[:, -1]


def encode(vectors: F32, bits: int = 8) -> U8:
    """Eight bits move a vector by under 1% of its length, and sixteen by under 0.01%."""
    codes = np.empty((len(vectors), DIMENSION * bits // 8 + 4), np.uint8)
    _encode(vectors, 2 ** (bits - 1) - 1, *parts(codes))
    return codes


def decode(codes: U8) -> F32:
    vectors = empty_vectors(len(codes))
    _decode(*parts(codes), vectors)
    return vectors
