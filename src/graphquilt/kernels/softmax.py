"""The dense part of training: a softmax of many nodes over one shared set of negatives.

This is two matrix products with an exponential between them. They are fused, eight nodes at a time, so that
the scores never leave the L1 cache. Both products are of bytes, which is exact on every processor and, on
recent ones, four times as fast as floats. The rounding disturbs a result far less than the choice of the
negatives does.
"""

import numpy as np

from graphquilt.kernels import simd
from graphquilt.kernels.columns import F32, I8, I32, U8
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.elementary import log_of
from graphquilt.kernels.fixed_point import SCALE, prefetch_ahead, prefetch_row
from graphquilt.kernels.linalg import add_scaled, scratch
from graphquilt.kernels.randomness import fraction, mix
from graphquilt.kernels.simd import TILE, WIDTH, fma, load, splat, store
from graphquilt.settings import DIMENSION

_BLOCK, _PANEL = TILE
_WORDS = DIMENSION // 4
_LARGEST_BYTE = 126
"""The left factor of a product of bytes must stay under 128, after up to 1 has been added for rounding."""

# Read as an integer, a positive float is nearly 2^23 * (127 + its logarithm to base 2). So an exponential
# is a multiplication, an addition and a change of type. It is off by 3% at most, and by nothing on average.
_BITS_OF_ONE = (127 - 0.0564) * 2**23
_BITS_PER_E = 2**23 / 0.6931471805599453


@kernel("f4[:, ::1](i8, i8)")
def _zeros(rows: int, columns: int) -> F32:
    matrix = scratch(rows, columns)
    matrix[:] = 0
    return matrix


@kernel("UniTuple(f4[:, ::1], 2)(i1[:, ::1], i4[::1], i8)")
def _lay_out(table: I8, negatives: I32, columns: int) -> tuple[F32, F32]:
    """The negatives as the right factors of the two products, four bytes to a word.

    In the first a word has four dimensions of one negative, and in the second one dimension of four.
    """
    for row in negatives:
        prefetch_row(table, row)
    words = _zeros(columns, _WORDS)
    source = table.view(np.float32)
    for j, row in enumerate(negatives):
        for k in range(0, _WORDS, WIDTH):
            store(words, j, k, load(source, row, k))
    by_dimension = scratch(_WORDS, columns + WIDTH)
    by_negative = scratch(columns // 4, DIMENSION)
    for j in range(0, columns, WIDTH):
        for k in range(0, _WORDS, WIDTH):
            simd.transpose_tile(words, j, k, by_dimension)
    rows = words.view(np.uint8)
    interleaved = by_negative.view(np.uint32)
    for j in range(columns // 4):
        a = rows[4 * j]
        b = rows[4 * j + 1]
        c = rows[4 * j + 2]
        d = rows[4 * j + 3]
        out = interleaved[j]
        for k in range(DIMENSION):
            out[k] = np.uint32(a[k]) | np.uint32(b[k]) << 8 | np.uint32(c[k]) << 16 | np.uint32(d[k]) << 24
    return by_dimension, by_negative


@kernel("f4[:, ::1](i1[:, ::1], i4[::1], f4[::1], i8, f8, i8)")
def _terms(table: I8, negatives: I32, weights: F32, columns: int, slope: float, seed: int) -> F32:
    """Two numbers for each negative: what is added to its exponent, and a random fraction for its rounding.

    A node's numbers are halved and raised by 64 to fit in seven bits, which adds to every score. Halving
    rounds down by a quarter on average, so 63.75 times the negative's sum is taken off again.
    """
    terms = _zeros(2, columns)
    terms[0] = _BITS_OF_ONE / 4  # These are the bits of 2^-95, so the padding counts for nothing.
    for j, row in enumerate(negatives):
        raised = np.int32(0)
        for k in range(DIMENSION):
            raised += table[row, k]
        terms[0, j] = _BITS_OF_ONE + _BITS_PER_E * log_of(weights[j]) - slope * 63.75 * raised
        terms[1, j] = fraction(mix(row, seed))  # Rounding at random keeps small terms from vanishing.
    return terms


@inline
def _softmax(scores: F32, row: int, slope: float, terms: F32, rounded: U8) -> tuple[np.float32, np.float32]:
    """Turn one node's scores into bytes that are in proportion to its softmax.

    Returns the softmax's denominator, and what a byte of 1 stands for.
    """
    columns = terms.shape[1]
    sums = splat(0)
    peaks = splat(0)
    for j in range(0, columns, WIDTH):
        powers = simd.from_bits(fma(load(scores, row, j), splat(slope), load(terms, 0, j)))
        store(scores, row, j, powers)
        sums = sums + powers
        peaks = simd.larger(peaks, powers)
    unit = simd.largest(peaks) / np.float32(_LARGEST_BYTE)
    factor = splat(np.float32(1) / unit)
    for j in range(0, columns, WIDTH):
        simd.store_bytes(rounded, row, j, fma(load(scores, row, j), factor, load(terms, 1, j)))
    return simd.total(sums), unit


@kernel("void(i1[:, ::1], i4[::1], f4[::1], i4[::1], f4[::1], f8, f4[:, ::1], f4[::1])")
def push_away(
    table: I8,
    nodes: I32,
    shares: F32,
    negatives: I32,
    weights: F32,
    temperature: float,
    gradients: F32,
    log_sums: F32,
) -> None:
    """For each i, with x = table[nodes[i]], and y_j = table[negatives[j]] for every j but the node itself:

        e_j = weights[j] * exp(x . y_j / temperature)
        gradients[i] -= shares[i] * sum(e_j * y_j) / sum(e_j)
        log_sums[i] += shares[i] * ln(sum(e_j))

    `nodes` and `negatives` must be sorted, and the weights positive. Nodes of share zero are skipped.
    """
    columns = -(-len(negatives) // _PANEL) * _PANEL
    by_dimension, by_negative = _lay_out(table, negatives, columns)
    slope = _BITS_PER_E / temperature / (SCALE * SCALE / 2)
    terms = _terms(table, negatives, weights, columns, slope, nodes[0])
    xs = _zeros(_BLOCK, _WORDS)
    means = _zeros(_BLOCK, DIMENSION)
    scores = _zeros(_BLOCK, columns + WIDTH)
    softmax = _zeros(_BLOCK, columns // 4)
    factors = np.zeros(_BLOCK, np.float32)
    x_bytes = xs.view(np.uint8)
    softmax_bytes = softmax.view(np.uint8)
    active = np.flatnonzero(shares)
    itself = 0
    rows = nodes[active]
    for first in range(0, len(active), _BLOCK):
        count = min(_BLOCK, len(active) - first)
        for b in range(count):
            prefetch_ahead(table, rows, first + b)
            node = rows[first + b]
            for k in range(DIMENSION):
                x_bytes[b, k] = (table[node, k] >> 1) + 64
        for j in range(0, columns, _PANEL):
            simd.multiply_bytes_tile(scores, xs, by_dimension, 0, j, _WORDS)
        for b in range(count):
            i = active[first + b]
            while itself < len(negatives) - 1 and negatives[itself] < nodes[i]:
                itself += 1
            if negatives[itself] == nodes[i]:
                scores[b, itself] -= 1.5 * SCALE * SCALE  # This takes 3 off its cosine.
            whole, unit = _softmax(scores, b, slope, terms, softmax_bytes)
            factors[b] = -shares[i] * unit / (whole * SCALE)
            log_sums[i] += shares[i] * (np.float32(whole).view(np.int32) - _BITS_OF_ONE) / _BITS_PER_E
        for k in range(0, DIMENSION, _PANEL):
            simd.multiply_bytes_tile(means, softmax, by_negative, 0, k, (len(negatives) + 3) // 4)
        for b in range(count):
            add_scaled(gradients, active[first + b], factors[b], means, b)
