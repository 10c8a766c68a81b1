"""Tables of unit vectors at one byte a number, all with the same scale.

A model is trained in such a table. A row fills exactly two cache lines, and rounding turns it by about a
hundredth, which a sum over neighbours averages away.
"""

import numpy as np

from graphquilt.kernels import linalg
from graphquilt.kernels.columns import F32, I8, I32, I64, U8, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.linalg import CACHE_LINE, dot, empty_vectors, from_cache_line, scratch, set_scaled
from graphquilt.kernels.quantization import LEVELS_PER_UNIT, WIDTH_8, parts
from graphquilt.kernels.simd import (
    WIDTH,
    floor,
    fma,
    larger,
    load,
    prefetch,
    smaller,
    splat,
    store,
    store_bytes,
    total,
)
from graphquilt.settings import DIMENSION

SCALE = 8 * LEVELS_PER_UNIT
"""What 1 is stored as. It makes the levels of a four-bit code whole numbers, and clips at 5.3 deviations."""

_HALF = DIMENSION // 2
_ROWS_AHEAD = 128
"""On a busy server a row takes some 400 ns to come from memory, which is time enough to add up 128 others."""


@inline
def prefetch_row(table: I8, row: int) -> None:
    prefetch(table, row, 0)
    prefetch(table, row, _HALF)


@inline
def prefetch_ahead(table: I8, rows: I32, at: int) -> None:
    """For a loop that has come to rows[at]: start to fetch a row that it will need later."""
    prefetch_row(table, rows[np.uint64(min(at + _ROWS_AHEAD, len(rows) - 1))])


def empty_table(rows: int) -> I8:
    """Rows that are never set are zero, and add nothing to a sum."""
    room = np.zeros(rows * DIMENSION + CACHE_LINE, np.uint8)
    return from_cache_line(room).view(np.int8).reshape(rows, DIMENSION)


def unset_table(rows: int) -> I8:
    """For one who sets every row."""
    return scratch(rows, DIMENSION // 4).view(np.int8)


def table_of(vectors: F32) -> I8:
    """The vectors must be no longer than 1."""
    table = empty_table(len(vectors))
    set_rows(table, np.arange(len(vectors), dtype=np.int32), vectors)
    return table


def lengths(table: I8) -> F32:
    return linalg.lengths(table) * np.float32(1 / SCALE)


@kernel("f4[::1](i1[:, ::1], i1[:, ::1])")
def cosines(some: I8, others: I8) -> F32:
    """Row by row. It is zero where either has no vector."""
    found = np.empty(len(some), np.float32)
    for row in range(len(some)):
        squares = dot(some, row, some, row) * dot(others, row, others, row)
        found[row] = dot(some, row, others, row) / np.sqrt(max(squares, np.float32(1)))
    return found


def has_vector(table: I8) -> Mask:
    return lengths(table) > 0


@inline
def load_row(vectors: F32, i: int, table: I8, row: int) -> None:
    """vectors[i] = the vector that table[row] stands for."""
    set_scaled(vectors, i, 1 / SCALE, table, row)


@kernel("void(i1[:, ::1], f4[:, ::1])")
def _load_rows(table: I8, vectors: F32) -> None:
    for row in range(len(table)):
        load_row(vectors, row, table, row)


def as_floats(table: I8) -> F32:
    vectors = empty_vectors(len(table))
    _load_rows(np.ascontiguousarray(table), vectors)
    return vectors


def as_codes(table: I8) -> U8:
    """The same numbers in the form that `quantization` stores."""
    codes = np.empty((len(table), WIDTH_8), np.uint8)
    integers, scales = parts(codes)
    integers[:, :DIMENSION] = table
    scales[:] = 1 / SCALE
    return codes


@kernel("i1[:, ::1](u1[:, ::1])")
def from_codes(codes: U8) -> I8:
    """A table of the directions of these eight-bit codes."""
    integers = codes.view(np.int8)
    table = scratch(len(codes), DIMENSION // 4).view(np.int8)
    for row in range(len(codes)):
        set_row(table, row, linalg.inverse_length(integers, row), integers, row)
    return table


def from_coarse(coarse: U8) -> I8:
    """A table with a row for each of these four-bit codes."""
    table = unset_table(len(coarse))
    set_from_coarse(table, np.arange(len(coarse), dtype=np.int32), coarse)
    return table


def as_coarse(table: I8) -> U8:
    """The four-bit codes from which `set_from_coarse` comes nearest to these rows."""
    coarse = np.empty((len(table), _HALF), np.uint8)
    _coarsen(table, coarse)
    return coarse


@kernel("void(i1[:, ::1], u1[:, ::1])")
def _coarsen(table: I8, coarse: U8) -> None:
    for row in range(len(table)):
        # A number that lies halfway between two levels goes up in one row, and down in the next.
        middle = 64 - (row & 1)
        for k in range(_HALF):
            low = (table[row, k] + middle) >> 3
            high = (table[row, _HALF + k] + middle) >> 3
            coarse[row, k] = min(max(low, 0), 15) | (min(max(high, 0), 15) << 4)


@inline
def set_row(table: I8, row: int, factor: float, vectors: linalg.Rows, i: int) -> None:
    """Make table[row] stand for factor * vectors[i]."""
    for k in range(0, DIMENSION, WIDTH):
        raised = larger(fma(load(vectors, i, k), splat(factor * SCALE), splat(128.5)), splat(1))
        store_bytes(table, row, k, floor(smaller(raised, splat(255))) - splat(128))


@kernel("void(i1[:, ::1], i4[::1], f4[:, ::1])")
def set_rows(table: I8, rows: I32, vectors: F32) -> None:
    """Set rows[i] of the table from vectors[i], which has length 1 or 0."""
    for i, row in enumerate(rows):
        prefetch_ahead(table, rows, i)
        set_row(table, row, 1, vectors, i)


@kernel("void(i1[:, ::1], i4[::1], i1[:, ::1])")
def copy_rows(table: I8, rows: I32, source: I8) -> None:
    """table[rows] = source"""
    words, new_words = table.view(np.float32), source.view(np.float32)
    for i, row in enumerate(rows):
        prefetch_ahead(table, rows, i)
        for k in range(0, DIMENSION // 4, WIDTH):
            store(words, row, k, load(new_words, i, k))


@kernel("void(i1[:, ::1], i4[::1], u1[:, ::1])")
def set_from_coarse(table: I8, rows: I32, coarse: U8) -> None:
    """Set rows[i] of the table from the four-bit code coarse[i]. A code of zeros stands for no vector."""
    for i, row in enumerate(rows):
        prefetch_ahead(table, rows, i)
        bits = np.uint8(0)
        for k in range(_HALF):
            bits |= coarse[i, k]
        if bits:
            for k in range(_HALF):
                table[row, k] = 8 * (coarse[i, k] & 15) - 60
            for k in range(_HALF):
                table[row, _HALF + k] = 8 * (coarse[i, k] >> 4) - 60
        else:
            table[row] = 0


@kernel("f4[::1](i1[:, ::1], i4[::1], f4[::1])")
def projections(table: I8, rows: I32, axis: F32) -> F32:
    """The dot product of each of these rows with the axis."""
    result = np.empty(len(rows), np.float32)
    line = axis.reshape(1, DIMENSION)
    for i, row in enumerate(rows):
        prefetch_ahead(table, rows, i)
        sums = splat(0)
        for k in range(0, DIMENSION, WIDTH):
            sums = fma(load(table, row, k), load(line, 0, k), sums)
        result[i] = total(sums) * np.float32(1 / SCALE)
    return result


@inline
def sum_row(sums: F32, i: int, table: I8, heads: I32, weights: F32, first: int, last: int) -> None:
    """sums[i] = the sum over the arcs first:last of the weight times the head's vector."""
    s0 = s1 = s2 = s3 = s4 = s5 = s6 = s7 = splat(0)  # These hold a whole vector in registers.
    for arc in range(first, last):
        prefetch_ahead(table, heads, arc)
        head = heads[np.uint64(arc)]
        weight = splat(weights[np.uint64(arc)] * np.float32(1 / SCALE))
        s0 = fma(weight, load(table, head, 0 * WIDTH), s0)
        s1 = fma(weight, load(table, head, 1 * WIDTH), s1)
        s2 = fma(weight, load(table, head, 2 * WIDTH), s2)
        s3 = fma(weight, load(table, head, 3 * WIDTH), s3)
        s4 = fma(weight, load(table, head, 4 * WIDTH), s4)
        s5 = fma(weight, load(table, head, 5 * WIDTH), s5)
        s6 = fma(weight, load(table, head, 6 * WIDTH), s6)
        s7 = fma(weight, load(table, head, 7 * WIDTH), s7)
    for k, part in enumerate((s0, s1, s2, s3, s4, s5, s6, s7)):
        store(sums, i, k * WIDTH, part)


@kernel("void(i1[:, ::1], i8[::1], i4[::1], f4[::1], f4[:, ::1])")
def sum_into(table: I8, bounds: I64, heads: I32, weights: F32, sums: F32) -> None:
    for i in range(len(sums)):
        sum_row(sums, i, table, heads, weights, bounds[i], bounds[i + 1])


@kernel("i1[:, ::1](i1[:, ::1], i8[::1], i4[::1], f4[::1])")
def table_of_sums(table: I8, bounds: I64, heads: I32, weights: F32) -> I8:
    """`weighted_sums` as a table. No node's weights may sum to more than 1."""
    result = scratch(len(bounds) - 1, DIMENSION // 4).view(np.int8)
    sums = scratch(1, DIMENSION)
    for i in range(len(result)):
        sum_row(sums, 0, table, heads, weights, bounds[i], bounds[i + 1])
        set_row(result, i, 1, sums, 0)
    return result


def weighted_sums(table: I8, bounds: I64, heads: I32, weights: F32) -> F32:
    """For each i, the sum over the arcs bounds[i]:bounds[i + 1] of the weight times the head's vector."""
    sums = empty_vectors(len(bounds) - 1)
    sum_into(table, bounds, heads, weights, sums)
    return sums
