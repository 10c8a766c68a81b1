"""Tables of unit vectors at one byte a number, all with the same scale.

Training reads every neighbour and every negative from such a table. A row fills exactly two cache lines,
and rounding turns it by about a hundredth, which a sum over neighbours averages away.
"""

import numpy as np

from graphquilt.kernels.columns import F32, I8, I32, I64, U8, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.linalg import empty_rows
from graphquilt.kernels.quantization import LEVELS_PER_UNIT, WIDTH_8, parts
from graphquilt.kernels.simd import (
    WIDTH,
    fma,
    larger,
    load,
    load_integers,
    prefetch,
    splat,
    store,
    store_bytes,
)
from graphquilt.settings import DIMENSION

SCALE = 8 * LEVELS_PER_UNIT
"""What 1 is stored as. It makes the levels of a four-bit code whole numbers, and clips at 5.3 deviations."""

_HALF = DIMENSION // 2
_ROWS_AHEAD = 128
"""On a busy server a row takes some 400 ns to come from memory, which is time enough to add up 128 others."""


@inline
def _prefetch_row(table: I8, row: int) -> None:
    prefetch(table, row, 0)
    prefetch(table, row, _HALF)


def empty_table(rows: int) -> I8:
    """Rows that are never set are zero, and add nothing to a sum."""
    table = empty_rows(rows, np.int8)
    table[:] = 0
    return table


def has_vector(table: I8) -> Mask:
    return np.asarray(table.view(np.int64).any(axis=1))


def as_floats(table: I8) -> F32:
    return np.multiply(table, np.float32(1 / SCALE), dtype=np.float32)


def as_codes(table: I8) -> U8:
    """The same numbers in the form that `quantization` stores."""
    codes = np.empty((len(table), WIDTH_8), np.uint8)
    integers, scales = parts(codes)
    integers[:, :DIMENSION], scales[:] = table, 1 / SCALE
    return codes


def from_codes(codes: U8) -> I8:
    """The table from which `as_codes` made these codes."""
    return np.ascontiguousarray(parts(codes)[0][:, :DIMENSION])


@kernel("void(i1[:, ::1], i4[::1], f4[:, ::1])")
def set_rows(table: I8, rows: I32, vectors: F32) -> None:
    """Set rows[i] of the table from vectors[i], which has length 1 or 0."""
    for i, row in enumerate(rows):
        _prefetch_row(table, rows[min(i + _ROWS_AHEAD, len(rows) - 1)])
        for k in range(0, DIMENSION, WIDTH):
            raised = larger(fma(load(vectors, i, k), splat(SCALE), splat(128.5)), splat(1))
            store_bytes(table, row, k, splat(0) - larger(splat(0) - raised, splat(-255)))
        for k in range(DIMENSION):
            table[row, k] ^= -128  # Rounding down needed positive numbers, so they were raised by 128.


@kernel("void(i1[:, ::1], i4[::1], u1[:, ::1])")
def set_from_coarse(table: I8, rows: I32, coarse: U8) -> None:
    """Set rows[i] of the table from the four-bit code coarse[i]. A code of zeros stands for no vector."""
    for i, row in enumerate(rows):
        _prefetch_row(table, rows[min(i + _ROWS_AHEAD, len(rows) - 1)])
        bits = np.uint8(0)
        for k in range(_HALF):
            bits |= coarse[i, k]
        if bits:
            for k in range(_HALF):
                table[row, k] = 8 * (coarse[i, k] & 15) - 60
            for k in range(_HALF):
                table[row, _HALF + k] = 8 * (coarse[i, k] >> 4) - 60


@kernel("void(i1[:, ::1], i8[::1], i4[::1], f4[::1], f4[:, ::1])")
def _sum(table: I8, bounds: I64, heads: I32, weights: F32, sums: F32) -> None:
    for i in range(len(sums)):
        s0 = s1 = s2 = s3 = s4 = s5 = s6 = s7 = splat(0)  # These hold a whole vector in registers.
        for arc in range(bounds[i], bounds[i + 1]):
            _prefetch_row(table, heads[min(arc + _ROWS_AHEAD, len(heads) - 1)])
            head, weight = heads[arc], splat(weights[arc] * np.float32(1 / SCALE))
            s0 = fma(weight, load_integers(table, head, 0 * WIDTH), s0)
            s1 = fma(weight, load_integers(table, head, 1 * WIDTH), s1)
            s2 = fma(weight, load_integers(table, head, 2 * WIDTH), s2)
            s3 = fma(weight, load_integers(table, head, 3 * WIDTH), s3)
            s4 = fma(weight, load_integers(table, head, 4 * WIDTH), s4)
            s5 = fma(weight, load_integers(table, head, 5 * WIDTH), s5)
            s6 = fma(weight, load_integers(table, head, 6 * WIDTH), s6)
            s7 = fma(weight, load_integers(table, head, 7 * WIDTH), s7)
        for k, part in enumerate((s0, s1, s2, s3, s4, s5, s6, s7)):
            store(sums, i, k * WIDTH, part)


def weighted_sums(table: I8, bounds: I64, heads: I32, weights: F32) -> F32:
    """For each i, the sum over the arcs bounds[i]:bounds[i + 1] of the weight times the head's vector."""
    sums = empty_rows(len(bounds) - 1, np.float32)
    _sum(table, bounds, heads, weights, sums)
    return sums
