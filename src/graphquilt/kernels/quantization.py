"""Scalar quantization, which stores a vector in fewer bits.

A *code* is a row of 128 signed bytes, followed by the float32 that scales them.
A 4-bit code, which is called *coarse*, has no scale and keeps only the direction.
"""

from typing import Annotated, TypeAlias

import numpy as np

from graphquilt.kernels.columns import F32, I8, U8, Mask, Width
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.linalg import dot, empty_vectors, inverse_length, set_scaled
from graphquilt.kernels.simd import WIDTH, larger, largest, load, splat
from graphquilt.settings import DIMENSION

WIDTH_8 = DIMENSION + 4
"""The number of bytes in an 8-bit code."""

_HALF = DIMENSION // 2

Codes8: TypeAlias = Annotated[U8, Width(WIDTH_8)]
Codes4: TypeAlias = Annotated[U8, Width(_HALF)]

LEVELS_PER_UNIT = 34
"""Sixteen levels then span 2.7 standard deviations either way, which suits a normal distribution best."""


@inline
def encode_row(integers: I8, row: int, vectors: F32, i: int) -> np.float32:
    """Write the integers of the code of vectors[i], and return its scale."""
    peak = splat(1e-30)
    for k in range(0, DIMENSION, WIDTH):
        peak = larger(peak, larger(load(vectors, i, k), splat(0) - load(vectors, i, k)))
    scale = np.float32(largest(peak) / 127)
    factor = np.float32(1) / scale
    for k in range(DIMENSION):
        integers[row, k] = np.int32(np.rint(vectors[i, k] * factor))
    return scale


@kernel("void(f4[:, ::1], i1[:, ::1], f4[:])")
def _encode(vectors: F32, integers: I8, scales: F32) -> None:
    for i in range(len(vectors)):
        scales[i] = encode_row(integers, i, vectors, i)


@kernel("void(i1[:, ::1], f4[:], f4[:, ::1])")
def _decode(integers: I8, scales: F32, vectors: F32) -> None:
    for i in range(len(vectors)):
        set_scaled(vectors, i, scales[i], integers, i)


def parts(codes: U8) -> tuple[I8, F32]:
    """Views of the codes' integers and of their scales. Each row of integers ends with its scale's bytes."""
    return codes.view(np.int8), codes.view(np.float32)[:, -1]


def encode(vectors: F32) -> U8:
    """Quantize the vectors to eight bits, which moves each by under 1% of its length."""
    codes = np.empty((len(vectors), WIDTH_8), np.uint8)
    integers, scales = parts(codes)
    _encode(vectors, integers, scales)
    return codes


def decode(codes: U8) -> F32:
    vectors = empty_vectors(len(codes))
    integers, scales = parts(codes)
    _decode(integers, scales, vectors)
    return vectors


@kernel("b1[::1](i1[:, ::1], f4[:])")
def _normalise(integers: I8, scales: F32) -> Mask:
    sound = np.empty(len(scales), np.bool_)
    for i in range(len(scales)):
        length = np.sqrt(np.float64(dot(integers, i, integers, i)))
        sound[i] = 1e-15 < scales[i] * length < 1e19
        scales[i] = 1 / length
    return sound


def normalise(codes: U8) -> Mask:
    """Scale 8-bit codes to unit length, in place. Returns which of them had a finite length above zero."""
    integers, scales = parts(codes)
    return _normalise(integers, scales)


def has_direction(codes: U8) -> Mask:
    """A code of zeros stands for no vector."""
    _, scales = parts(codes)
    return scales > 0


@kernel("u1[:, ::1](f4[:, ::1])")
def coarsen(vectors: F32) -> U8:
    """Only the directions, in four bits a number. They move by a tenth, which a sum of many hides."""
    coarse = np.empty((len(vectors), _HALF), np.uint8)
    levels = np.empty(DIMENSION, np.int32)
    for i in range(len(vectors)):
        factor = np.float32(LEVELS_PER_UNIT * inverse_length(vectors, i))
        middle = np.float32(8 if factor else 0)
        for k in range(DIMENSION):
            levels[k] = min(max(vectors[i, k] * factor + middle, np.float32(0)), np.float32(15))
        for k in range(_HALF):
            coarse[i, k] = levels[k] | (levels[_HALF + k] << 4)
    return coarse
