"""The dense part of training: a softmax of many nodes over one shared set of negatives.

This is two matrix products with an exponential between them. They are fused, eight nodes at a time, so that
the scores never leave the L1 cache. Both products are of bytes, which is exact on every processor and, on
recent ones, four times as fast as floats. The rounding disturbs a result far less than the choice of the
negatives does.
"""

import numpy as np

from graphquilt.kernels import simd
from graphquilt.kernels.columns import F32, I8, I32
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.fixed_point import SCALE, prefetch_row
from graphquilt.kernels.linalg import add_scaled, scratch
from graphquilt.kernels.randomness import fraction, mix
from graphquilt.kernels.simd import TILE, WIDTH, fma, load, splat, store
from graphquilt.settings import DIMENSION

_BLOCK, _PANEL = TILE
_WORDS = DIMENSION // 4
_SCALE = SCALE / 4
"""The negatives have six bits, with which a processor that lacks VNNI multiplies much faster."""
_LARGEST_BYTE = 126
"""The left factor of a product of bytes must stay under 128, after up to 1 has been added for rounding."""
_LEAST_SHARE = 1e-9
"""Keeps a square from being zero, or so small that the processor is slow with it."""

# Read as an integer, a positive float is nearly 2^23 * (127 + its logarithm to base 2). So an exponential
# is a multiplication, an addition and a change of type. It is off by 3% at most, and by nothing on average.
_BITS_OF_ONE = (127 - 0.0564) * 2**23
_BITS_PER_E = 2**23 / 0.6931471805599453


@kernel("f4[:, ::1](i8, i8)")
def _zeros(rows: int, columns: int) -> F32:
    matrix = scratch(rows, columns)
    matrix[:] = 0
    return matrix


@kernel("f4[:, ::1](i1[:, ::1], i4[::1], i8)")
def _gather(table: I8, negatives: I32, columns: int) -> F32:
    """The negatives' rows in six bits, four numbers to a word, and then rows of zeros."""
    for row in negatives:
        prefetch_row(table, row)
    words = scratch(columns, _WORDS)
    words[len(negatives) :] = 0
    numbers = words.view(np.int8)
    for j in range(len(negatives)):
        source, target = table[negatives[j]], numbers[j]
        half = np.int16(1 + negatives[j] % 2)  # A tie goes up in one row, and down in the next.
        for k in range(DIMENSION):
            target[k] = np.int16(source[k] + half) >> 2
    return words


@kernel("f4[:, ::1](f4[:, ::1])")
def _by_dimension(words: F32) -> F32:
    """The right factor of the first product, in which a word has four dimensions of one negative."""
    by_dimension = scratch(_WORDS, len(words) + WIDTH)
    for j in range(0, len(words), WIDTH):
        for k in range(0, _WORDS, WIDTH):
            simd.transpose_tile(words, j, k, by_dimension)
    return by_dimension


@kernel("f4[:, ::1](f4[:, ::1])")
def _by_negative(words: F32) -> F32:
    """That of the second product, in which a word has one dimension of four negatives."""
    by_negative = scratch(len(words) // 4, DIMENSION + WIDTH)
    rows = words.view(np.uint8)
    interleaved = by_negative.view(np.uint32)
    for j in range(len(by_negative)):
        a = rows[4 * j]
        b = rows[4 * j + 1]
        c = rows[4 * j + 2]
        d = rows[4 * j + 3]
        out = interleaved[j]
        for k in range(DIMENSION):
            out[k] = np.uint32(a[k]) | np.uint32(b[k]) << 8 | np.uint32(c[k]) << 16 | np.uint32(d[k]) << 24
    return by_negative


@inline
def _logarithm_as_bits(value: np.float32) -> float:
    """_BITS_OF_ONE + _BITS_PER_E * ln(value). A parabola mends the mantissa to within half a percent."""
    bits = np.float32(value).view(np.int32)
    mantissa = bits % 2**23
    return bits + 0.346 * mantissa * (1 - mantissa / 2**23) + (_BITS_OF_ONE - 127 * 2**23)


@kernel("f4[:, ::1](f4[:, ::1], i4[::1], f4[::1], f8, i8)")
def _terms(words: F32, negatives: I32, weights: F32, slope: float, seed: int) -> F32:
    """Two numbers for each negative: what is added to its exponent, and a random fraction for its rounding.

    A node's numbers are halved and raised by 64 to fit in seven bits, which adds to every score. Halving
    rounds down by a quarter on average, so 63.75 times the negative's sum is taken off again.
    """
    terms = _zeros(2, len(words))
    numbers = words.view(np.int8)
    terms[0] = _BITS_OF_ONE / 4  # These are the bits of 2^-95, so the padding counts for nothing.
    for j, row in enumerate(negatives):
        sums = splat(0)
        for k in range(0, DIMENSION, WIDTH):
            sums = sums + load(numbers, j, k)
        raised = simd.total(sums)
        terms[0, j] = _logarithm_as_bits(weights[j]) - slope * 63.75 * raised
        terms[1, j] = fraction(mix(row, seed))  # Rounding at random keeps small terms from vanishing.
    return terms


@inline
def _exponentiate(scores: F32, row: int, slope: float, terms: F32) -> tuple[np.float32, np.float32]:
    """Turn one node's scores into the terms of its softmax. Returns their sum, and the largest."""
    sums = splat(0)
    peaks = splat(0)
    for j in range(0, terms.shape[1], _PANEL):
        left = simd.from_bits(fma(load(scores, row, j), splat(slope), load(terms, 0, j)))
        right = simd.from_bits(fma(load(scores, row, j + WIDTH), splat(slope), load(terms, 0, j + WIDTH)))
        store(scores, row, j, left)
        store(scores, row, j + WIDTH, right)
        sums = sums + (left + right)
        peaks = simd.larger(peaks, simd.larger(left, right))
    return simd.total(sums), simd.largest(peaks)


@inline
def _slope(temperature: float) -> float:
    """What one unit of a score adds to the bits of its exponential."""
    return _BITS_PER_E / temperature / (_SCALE * SCALE / 2)


@inline
def _score(
    table: I8, block: I32, negatives: I32, itself: int, by_dimension: F32, xs: F32, scores: F32
) -> int:
    """Score up to eight nodes. They are sought among the negatives from `itself` on, which is returned."""
    x_bytes = xs.view(np.uint8)
    for b, node in enumerate(block):
        for k in range(0, DIMENSION, 4 * WIDTH):
            simd.store_halved(x_bytes, b, k, table, node)
    for j in range(0, len(negatives), _PANEL):
        simd.multiply_six_bits_tile(scores, xs, by_dimension, 0, j, _WORDS)
    for b, node in enumerate(block):
        while itself < len(negatives) - 1 and negatives[itself] < node:
            itself += 1
        if negatives[itself] == node:
            scores[b, itself] -= 6 * _SCALE**2  # This takes 3 off its cosine.
    return itself


@kernel("f4[::1](i1[:, ::1], i4[::1], i4[::1], f4[::1], f8)")
def importances(table: I8, nodes: I32, negatives: I32, weights: F32, temperature: float) -> F32:
    """For each negative, the root of the sum of its squared shares of these nodes' softmaxes."""
    columns = -(-len(negatives) // _PANEL) * _PANEL
    words = _gather(table, negatives, columns)
    by_dimension = _by_dimension(words)
    slope = _slope(temperature)
    terms = _terms(words, negatives, weights, slope, 0)
    xs = _zeros(_BLOCK, _WORDS)
    scores = _zeros(_BLOCK, columns + WIDTH)
    squares = _zeros(1, columns)
    itself = 0
    for node in nodes:
        prefetch_row(table, node)
    for first in range(0, len(nodes), _BLOCK):
        block = nodes[first : first + _BLOCK]
        itself = _score(table, block, negatives, itself, by_dimension, xs, scores)
        for b in range(len(block)):
            whole, _ = _exponentiate(scores, b, slope, terms)
            factor = splat(np.float32(1) / whole)
            for j in range(0, columns, WIDTH):
                share = fma(load(scores, b, j), factor, splat(_LEAST_SHARE))
                store(squares, 0, j, fma(share, share, load(squares, 0, j)))
    return np.sqrt(squares[0, : len(negatives)])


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
    words = _gather(table, negatives, columns)
    by_dimension, by_negative = _by_dimension(words), _by_negative(words)
    slope = _slope(temperature)
    terms = _terms(words, negatives, weights, slope, nodes[0])
    xs = _zeros(_BLOCK, _WORDS)
    means = scratch(_BLOCK, DIMENSION)
    scores = scratch(_BLOCK, columns + WIDTH)
    softmax = _zeros(_BLOCK, columns // 4)
    softmax_bytes = softmax.view(np.uint8)
    wholes, scales = np.empty((2, _BLOCK), np.float32)
    active = np.flatnonzero(shares)
    itself = 0
    rows = nodes[active]
    for first in range(0, len(active), _BLOCK):
        block = rows[first : first + _BLOCK]
        itself = _score(table, block, negatives, itself, by_dimension, xs, scores)
        for b in range(len(block)):
            prefetch_row(table, rows[min(first + b + 2 * _BLOCK, len(rows) - 1)])
            wholes[b], peak = _exponentiate(scores, b, slope, terms)
            scales[b] = np.float32(_LARGEST_BYTE) / peak
        for b in range(len(block)):
            scale = splat(scales[b])
            for j in range(0, columns, WIDTH):
                simd.store_bytes(softmax_bytes, b, j, fma(load(scores, b, j), scale, load(terms, 1, j)))
        for k in range(0, DIMENSION, _PANEL):
            simd.multiply_six_bits_tile(means, softmax, by_negative, 0, k, columns // 4)
        for b in range(len(block)):
            i = active[first + b]
            add_scaled(gradients, i, -shares[i] / (scales[b] * wholes[b] * np.float32(_SCALE)), means, b)
            log_sums[i] += shares[i] * (_logarithm_as_bits(wholes[b]) - _BITS_OF_ONE) * (1 / _BITS_PER_E)
