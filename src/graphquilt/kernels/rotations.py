"""Turning many vectors of bytes by one rotation.

A rotation is split into a multiple of the identity, which is applied exactly, and a rest, which is applied by
products of bytes. So a vector is off by a sixtieth of the way that it is turned, and most turns are slight.
"""

import numpy as np

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I8, I32, U8, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.linalg import aligned, dot, inverse_length, scratch
from graphquilt.kernels.simd import TILE, WIDTH, fma, load, multiply_bytes_tile, splat, store, store_halved
from graphquilt.kernels.top_k import WORDS
from graphquilt.settings import DIMENSION

_SPLIT = "Tuple((f8, f8, f4[:, ::1]))"
_Split = tuple[float, float, F32]
"""The multiple of the identity, and the step and the bytes of the rest. A last row has their excess."""


def _split(rotation: F32) -> _Split:
    along = np.float32(np.sum(rotation.diagonal(), dtype=np.float64) / DIMENSION)
    rest = rotation - along * np.eye(DIMENSION, dtype=np.float32)
    step = max(np.abs(rest).max() / np.float32(127), np.float32(1e-12))
    levels = np.rint(rest / step).astype(np.int8)
    # A vector's numbers are halved, which rounds down by a quarter on average, and raised by 64.
    excess = (63.75 * levels.sum(axis=0)).astype(np.float32)
    words = np.ascontiguousarray(levels.T).view(np.float32).T
    return float(along), 2 * float(step), aligned(np.vstack([words, excess]))


@inline
def _turn_tile(turned: F32, integers: I8, rows: I32, first: int, left: F32, rotation: _Split) -> int:
    """Turn up to eight of the rows, from the `first` on, and return how many."""
    along, step, words = rotation
    count = min(TILE[0], len(rows) - first)
    for i in range(count):
        fixed_point.prefetch_row(integers, rows[min(first + i + 2 * TILE[0], len(rows) - 1)])
        for k in range(0, DIMENSION, 4 * WIDTH):
            store_halved(left.view(np.uint8), i, k, integers, rows[first + i])
    for k in range(0, DIMENSION, TILE[1]):
        multiply_bytes_tile(turned, left, words, 0, k, WORDS)
    for i in range(count):
        for k in range(0, DIMENSION, WIDTH):
            rest = (load(turned, i, k) - load(words, WORDS, k)) * splat(step)
            store(turned, i, k, fma(load(integers, rows[first + i], k), splat(along), rest))
    return count


def turn_codes(codes: U8, chosen: Mask, rotation: F32) -> None:
    """In place. All then have length 1."""
    _turn(codes.view(np.int8), np.flatnonzero(chosen).astype(np.int32), _split(rotation))
    quantization.parts(codes)[1][chosen] = 1
    quantization.normalise(codes)


def turn_table(table: I8, chosen: Mask, rotation: F32) -> None:
    _turn(table, np.flatnonzero(chosen).astype(np.int32), _split(rotation))


@kernel(f"void(i1[:, ::1], i4[::1], {_SPLIT})")
def _turn(integers: I8, rows: I32, rotation: _Split) -> None:
    turned, left = scratch(TILE[0], DIMENSION), scratch(TILE[0], WORDS)
    for first in range(0, len(rows), TILE[0]):
        for i in range(_turn_tile(turned, integers, rows, first, left, rotation)):
            if integers.shape[1] == DIMENSION:
                fixed_point.set_row(integers, rows[first + i], inverse_length(turned, i), turned, i)
            else:
                quantization.encode_row(integers, rows[first + i], turned, i)


def cosines(before: U8, after: U8, rows: I32, is_turned: Mask, rotation: F32) -> F32:
    """That of each unit code `before` with the one in its row of `after`, if that is turned back."""
    found = _cosines(*quantization.parts(before), after.view(np.int8), rows, is_turned, _split(rotation.T))
    return found * np.sign(quantization.parts(after)[1][rows])


@kernel(f"f4[::1](i1[:, ::1], f4[:], i1[:, ::1], i4[::1], b1[::1], {_SPLIT})")
def _cosines(before: I8, scales: F32, after: I8, rows: I32, is_turned: Mask, back: _Split) -> F32:
    turned, left = scratch(TILE[0], DIMENSION), scratch(TILE[0], WORDS)
    found = np.empty(len(rows), np.float32)
    for first in range(0, len(rows), TILE[0]):
        for i in range(_turn_tile(turned, after, rows, first, left, back)):
            at = first + i
            if is_turned[at]:
                found[at] = dot(turned, i, before, at) * scales[at] * inverse_length(turned, i)
            else:
                found[at] = dot(after, rows[at], before, at) * scales[at] * inverse_length(after, rows[at])
    return found
