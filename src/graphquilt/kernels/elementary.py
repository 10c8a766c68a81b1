"""Logarithms and powers with the same bits on every processor.

NumPy's and the C library's differ in the last bit from one processor to another. These use only addition,
multiplication and division, which every processor rounds alike. They are good to about twelve digits.
"""

import math
from functools import partial
from inspect import unwrap

import numpy as np
from numpy.typing import ArrayLike

from graphquilt.kernels.columns import F64
from graphquilt.kernels.compiling import inline, kernel

_LN_2 = 0.6931471805599453


@inline
def log_of(value: float) -> float:
    """The natural logarithm of a positive number, by the series of the inverse hyperbolic tangent."""
    mantissa, exponent = math.frexp(value)
    if mantissa < 0.7:
        mantissa *= 2
        exponent -= 1
    z = (mantissa - 1) / (mantissa + 1)
    series = 0.0
    for odd in range(15, 0, -2):
        series = series * z * z + 1 / odd
    return 2 * z * series + exponent * _LN_2


@inline
def exp_of(value: float) -> float:
    exponent = math.floor(value / _LN_2 + 0.5)
    rest = value - exponent * _LN_2
    series = 1.0
    for term in range(11, 0, -1):
        series = series * rest / term + 1
    return math.ldexp(series, exponent)


@kernel("void(f8[::1], b1)")
def _apply(values: F64, logarithm: bool) -> None:
    for i in range(len(values)):
        values[i] = log_of(values[i]) if logarithm else exp_of(values[i])


def _elementwise(values: ArrayLike, logarithm: bool) -> F64:
    result = np.array(values, np.float64, order="C")
    _apply(result.reshape(-1), logarithm)
    return result


log = partial(_elementwise, logarithm=True)
exp = partial(_elementwise, logarithm=False)


def power(bases: ArrayLike, exponents: ArrayLike) -> F64:
    """Raise the bases, which must be positive, to the exponents."""
    return exp(log(bases) * np.asarray(exponents, np.float64))


def table_of_powers(bases: ArrayLike, exponents: ArrayLike) -> F64:
    """The bits of `power`, for a module's constants. Importing that then does not start the compiler."""
    pairs = np.broadcast(np.asarray(bases, np.float64), np.asarray(exponents, np.float64))
    return np.array([unwrap(exp_of)(unwrap(log_of)(base) * exponent) for base, exponent in pairs])


def geometric(ends: tuple[float, float], count: int) -> F64:
    """So many numbers from the first of the `ends` to the last, each the same multiple of the one before."""
    first, last = ends
    return first * power(last / first, np.arange(count) / max(count - 1, 1))
