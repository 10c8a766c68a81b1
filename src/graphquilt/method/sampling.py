"""Weighted draws in constant time, by Walker's alias method."""

from typing import NamedTuple

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.randomness import below
from graphquilt.method.arcs import Arcs

_CERTAIN = 1 << 24


class Choices(NamedTuple):
    """Node i chooses among the slots bounds[i]:bounds[i + 1]."""

    bounds: I64
    slots: I32
    """(arcs, 3): the chance of the first outcome in 2^24, the first outcome, and the other."""


@kernel("void(i8[::1], i4[::1], f4[::1], i4[:, ::1], i8)")
def _fill_slots(bounds: I64, heads: I32, weights: F32, slots: I32, longest: int) -> None:
    shares, stack = np.empty(longest), np.empty(longest, np.int32)
    for node in range(len(bounds) - 1):
        start, count, whole = bounds[node], bounds[node + 1] - bounds[node], 0.0
        for arc in range(start, start + count):
            whole += weights[arc]
        light, heavy = 0, count  # two stacks grow towards each other
        for i in range(count):
            slots[start + i, 0] = _CERTAIN
            slots[start + i, 1] = slots[start + i, 2] = heads[start + i]
            shares[i] = weights[start + i] * count / whole
            if shares[i] < 1:
                stack[light], light = i, light + 1
            else:
                stack[heavy - 1], heavy = i, heavy - 1
        while light > 0 and heavy < count:
            small, large, light = stack[light - 1], stack[heavy], light - 1
            slots[start + small, 0], slots[start + small, 2] = shares[small] * _CERTAIN, heads[start + large]
            shares[large] -= 1 - shares[small]
            if shares[large] < 1:
                stack[light], light, heavy = large, light + 1, heavy + 1


def choices(arcs: Arcs) -> Choices:
    slots = np.empty((len(arcs.heads), 3), np.int32)  # NumPy asks for huge pages, and Numba does not
    _fill_slots(*arcs, slots, arcs.counts().max(initial=0))
    return Choices(arcs.bounds, slots)


@inline
def slot_of(bounds: I64, node: int, bits: int) -> int:
    """The first half of a draw; the slot can be prefetched before the second. The node must have arcs."""
    return bounds[node] + below(bits, bounds[node + 1] - bounds[node])  # type: ignore[no-any-return]


@inline
def outcome(slots: I32, slot: int, bits: int) -> int:
    return slots[slot, 1 + (bits & _CERTAIN - 1 >= slots[slot, 0])]  # type: ignore[no-any-return]
