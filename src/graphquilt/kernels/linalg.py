"""Linear algebra on vectors of 128 floats. Sums have a fixed order, so all processors give the same bits."""

from typing import TypeAlias

import numpy as np

from graphquilt.kernels.columns import F32, I8, U8
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.simd import TILE, WIDTH, fma, load, multiply_tile, splat, store, total
from graphquilt.settings import DIMENSION

CACHE_LINE = 64

Rows: TypeAlias = F32 | I8
"""Vectors that are only read may be of signed bytes too. Every dot product of two such is exact."""


@inline
def dot(a: Rows, i: int, b: Rows, j: int) -> np.float32:
    """The dot product of the vectors a[i] and b[j]."""
    even = odd = splat(0)
    for k in range(0, DIMENSION, 2 * WIDTH):
        even = fma(load(a, i, k), load(b, j, k), even)
        odd = fma(load(a, i, k + WIDTH), load(b, j, k + WIDTH), odd)
    return total(even + odd)  # type: ignore[no-any-return]


@inline
def add_scaled(a: F32, i: int, factor: float, b: Rows, j: int) -> None:
    """a[i] += factor * b[j]"""
    for k in range(0, DIMENSION, WIDTH):
        store(a, i, k, fma(splat(factor), load(b, j, k), load(a, i, k)))


@inline
def set_scaled(a: F32, i: int, factor: float, b: Rows, j: int) -> None:
    """a[i] = factor * b[j]"""
    for k in range(0, DIMENSION, WIDTH):
        store(a, i, k, splat(factor) * load(b, j, k))


@inline
def inverse_length(a: Rows, i: int) -> float:
    """One over the length of a[i], or 0 if it is too short to have a direction."""
    square = dot(a, i, a, i)
    return 1 / np.sqrt(square) if square > 1e-30 else 0.0


@inline
def multiply_into(out: F32, a: F32, b: F32, rows: int, inner: int, columns: int) -> None:
    """Compute out = a @ b. It works in whole tiles, so the arrays must be padded to multiples of `TILE`."""
    for i in range(0, rows, TILE[0]):
        for j in range(0, columns, TILE[1]):
            multiply_tile(out, a, b, i, j, inner)


@kernel("void(f4[:, ::1], f4[:, :], f4[:, ::1])")
def _multiply(out: F32, a: F32, b: F32) -> None:
    multiply_into(out, a, b, len(a), len(b), DIMENSION)


@kernel("u1[::1](u1[::1])")
def from_cache_line(room: U8) -> U8:
    """All but 64 of these bytes, from the start of a cache line. A load that straddles two is slower."""
    skip = -np.int64(room.ctypes.data) % CACHE_LINE
    return room[skip : skip + len(room) - CACHE_LINE]


@kernel("f4[:, ::1](i8, i8)")
def scratch(rows: int, columns: int) -> F32:
    """An aligned matrix for a kernel's own use. It is not cleared."""
    room = np.empty(4 * rows * columns + CACHE_LINE, np.uint8)
    return from_cache_line(room).view(np.float32).reshape(rows, columns)


def empty_vectors(count: int) -> F32:
    """(count, 128), aligned to cache lines."""
    room = np.empty(4 * count * DIMENSION + CACHE_LINE, np.uint8)
    return from_cache_line(room).view(np.float32).reshape(count, DIMENSION)


def aligned(vectors: F32) -> F32:
    copy = empty_vectors(len(vectors))
    copy[:] = vectors
    return copy


def multiply(a: F32, b: F32) -> F32:
    """The product a @ b, where `a` has the shape (n, k) and `b` has (k, 128)."""
    b = aligned(b)
    whole = len(a) - len(a) % TILE[0]
    out = empty_vectors(whole + TILE[0])
    _multiply(out, a[:whole], b)
    if whole < len(a):
        _multiply(out[whole:], np.pad(a[whole:], ((0, whole + TILE[0] - len(a)), (0, 0))), b)
    return out[: len(a)]


def cross_products(a: F32, b: F32) -> F32:
    """The product a.T @ b of two (n, 128) arrays, summed in blocks that stay in the cache."""
    sums = np.zeros((DIMENSION, DIMENSION))
    for start in range(0, len(a), 256):
        sums += multiply(a[start : start + 256].T, b[start : start + 256])
    return sums.astype(np.float32)


@kernel("f4[::1](f4[:, ::1], f4[:, ::1])", "f4[::1](i1[:, ::1], i1[:, ::1])")
def row_dots(a: Rows, b: Rows) -> F32:
    dots = np.empty(len(a), np.float32)
    for i in range(len(a)):
        dots[i] = dot(a, i, b, i)
    return dots


def lengths(vectors: Rows) -> F32:
    return np.sqrt(row_dots(vectors, vectors))


@kernel("void(f4[:, ::1], f4[:, ::1])")
def _unit(vectors: F32, out: F32) -> None:
    for i in range(len(vectors)):
        set_scaled(out, i, inverse_length(vectors, i), vectors, i)


def unit(vectors: F32, *, in_place: bool = False) -> F32:
    """The vectors scaled to length 1. A zero vector stays zero."""
    result = vectors if in_place else empty_vectors(len(vectors))
    _unit(vectors, result)
    return result


@inline
def _rotate_pair(rows: F32, i: int, j: int, cosine: float, sine: float) -> None:
    for k in range(0, DIMENSION, WIDTH):
        x = load(rows, i, k)
        y = load(rows, j, k)
        store(rows, i, k, splat(cosine) * x - splat(sine) * y)
        store(rows, j, k, splat(sine) * x + splat(cosine) * y)


@kernel("void(f4[:, ::1], f4[:, ::1])")
def _orthogonalise(rows: F32, rotation: F32) -> None:
    """The one-sided Jacobi method: rotate pairs of rows until all of them are orthogonal.

    The same rotations are applied to `rotation`, which so records their product.
    """
    for _ in range(30):
        converged = True
        for i in range(DIMENSION):
            for j in range(i + 1, DIMENSION):
                ii = np.float64(dot(rows, i, rows, i))
                jj = np.float64(dot(rows, j, rows, j))
                ij = np.float64(dot(rows, i, rows, j))
                if ij * ij > 1e-11 * ii * jj and min(ii, jj) > 1e-24:
                    converged = False
                    ratio = (jj - ii) / (2 * ij)
                    tangent = (1 if ratio >= 0 else -1) / (abs(ratio) + np.sqrt(1 + ratio * ratio))
                    cosine = 1 / np.sqrt(1 + tangent * tangent)
                    _rotate_pair(rows, i, j, cosine, cosine * tangent)
                    _rotate_pair(rotation, i, j, cosine, cosine * tangent)
        if converged:
            return


def svd(matrix: F32) -> tuple[F32, F32, F32]:
    """The singular value decomposition (u, s, v) of a 128 x 128 matrix, which equals u.T @ diag(s) @ v.

    The singular values are not sorted.
    """
    scale = np.abs(matrix).max() or np.float32(1)
    rows = aligned(matrix / scale)
    rotation = aligned(np.eye(DIMENSION, dtype=np.float32))
    _orthogonalise(rows, rotation)
    return rotation, lengths(rows) * scale, unit(rows)
