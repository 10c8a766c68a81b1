"""Tempering the weights of edges.

Weights such as spend or dwell time span orders of magnitude. Taken literally, they let one edge of each node
drown all its others. So each relation's weights are drawn towards their geometric mean until their spread is
moderate, and those means are drawn towards each other. The order of a relation's weights is kept, and weights
that are moderate already are left as they are.

All of this is done to logarithms. A float's bits, read as an integer, are close enough to one, and sums of
integers do not depend on the order of the input.

Only ratios matter, so a weight may be too small for a float32. It is then raised by some octaves, which are
called its *lift*. Where no weight needs one, the array of lifts is empty.
"""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from graphquilt.kernels.columns import F32, F64, I32, I64
from graphquilt.kernels.compiling import kernel
from graphquilt.settings import Frozen, RunSettings

_DROPPED_BITS = 18
OCTAVE = 1 << (23 - _DROPPED_BITS)
"""How much the logarithm of a weight grows when the weight doubles."""
_LOGARITHM_OF_ONE = 127 * OCTAVE
_WIDEST_SPREAD = OCTAVE / 2
"""The most that is left of a relation's standard deviation, which is a factor of about 1.4."""
_FARTHEST = 4 * OCTAVE
"""No weight ends up more than 16 times above or below its relation's mean."""
_WIDEST_RANGE_OF_MEANS = 3 * OCTAVE
"""No relation's mean ends up more than 8 times another's, before `relation_weights` is applied."""
_LIMITS = np.finfo(np.float32)
_LIGHTEST = OCTAVE
_HEAVIEST = 255 * OCTAVE - 1
"""The logarithms of those limits."""
_FAINTEST = 64
"""Literal weights that are so many octaves below 1 on average are all raised together."""
_NO_LIFTS: I32 = np.empty(0, np.int32)


class Moments(Frozen):
    """Sums over one relation's edges, of 1, of the weight's logarithm, and of the square of that."""

    count: int = 0
    logs: int = 0
    squares: int = 0

    def __add__(self, other: "Moments") -> "Moments":
        return Moments(
            count=self.count + other.count, logs=self.logs + other.logs, squares=self.squares + other.squares
        )


def lifted(weights: F64) -> tuple[F32, I32]:
    """Positive weights as float32, and their lifts."""
    if weights.min(initial=1) >= _LIMITS.tiny:
        return weights.astype(np.float32), _NO_LIFTS
    fractions, exponents = np.frexp(weights)
    is_small = weights < _LIMITS.tiny
    return np.where(is_small, fractions, weights).astype(np.float32), -exponents * is_small


def logarithms(weights: F32, lifts: I32 = _NO_LIFTS) -> I32:
    """Rounded to the nearest."""
    rounded = (weights.view(np.int32) + (1 << (_DROPPED_BITS - 1))) >> _DROPPED_BITS
    return rounded - lifts * OCTAVE if len(lifts) else rounded


@kernel("i8[:, ::1](i4[::1], i4[::1], i8)")
def _sums(relations: I32, logarithms: I32, count: int) -> I64:
    sums = np.zeros((count, 3), np.int64)
    for edge, logarithm in enumerate(logarithms):
        sums[relations[edge], 0] += 1
        sums[relations[edge], 1] += logarithm
        sums[relations[edge], 2] += logarithm**2
    return sums


def moments(relations: I32, weights: F32, count: int, lifts: I32 = _NO_LIFTS) -> list[Moments]:
    """For each of `count` relations."""
    sums = _sums(relations, logarithms(weights, lifts), count)
    return [Moments(count=n, logs=a, squares=b) for n, a, b in sums.tolist()]


class Tempering(NamedTuple):
    """For each relation: new logarithm = new mean + factor * (logarithm - mean)."""

    means: F64
    factors: F64
    new_means: F64
    farthest: float = _FARTHEST

    @classmethod
    def of(cls, relations: Sequence[Moments]) -> Self:
        """Every relation must have edges. The largest of the new means is that of a weight of 1."""
        means = np.array([each.logs / each.count for each in relations])
        spreads = np.sqrt([(each.squares * each.count - each.logs**2) / each.count**2 for each in relations])
        narrowing = _WIDEST_RANGE_OF_MEANS / max(np.ptp(means), _WIDEST_RANGE_OF_MEANS)
        new_means = _LOGARITHM_OF_ONE + (means - means.max()) * narrowing
        return cls(means, _WIDEST_SPREAD / np.maximum(spreads, _WIDEST_SPREAD), new_means)

    @classmethod
    def literal(cls, relations: Sequence[Moments]) -> Self:
        """This leaves the weights in their true ratios, as far as a float32 can hold those."""
        below_one = (_LOGARITHM_OF_ONE - max(each.logs // each.count for each in relations)) // OCTAVE
        octaves = below_one if below_one > _FAINTEST else 0
        ones = np.ones(len(relations))
        return cls(0 * ones, ones, octaves * OCTAVE * ones, farthest=np.inf)

    @classmethod
    def chosen(cls, settings: RunSettings, relations: Sequence[Moments]) -> Self:
        return cls.of(relations) if settings.weights == "tempered" else cls.literal(relations)

    def apply(self, relations: I32, logarithms: I32) -> F32:
        return _temper(relations, logarithms, *self)


@kernel("f4[::1](i4[::1], i4[::1], f8[::1], f8[::1], f8[::1], f8)")
def _temper(
    relations: I32, logarithms: I32, means: F64, factors: F64, new_means: F64, farthest: float
) -> F32:
    tempered = np.empty(len(logarithms), np.int32)
    for edge in range(len(logarithms)):
        relation = np.uint32(relations[edge])
        above = (logarithms[edge] - means[relation]) * factors[relation]
        logarithm = min(max(above, -farthest), farthest) + new_means[relation]
        tempered[edge] = min(max(int(np.rint(logarithm)), _LIGHTEST), _HEAVIEST) << _DROPPED_BITS
    return tempered.view(np.float32)
