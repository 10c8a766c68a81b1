"""Weighted draws in constant time, by Walker's alias method."""

from typing import NamedTuple

import numpy as np

from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.chance import below
from graphquilt.numerics.kernel import F32, I32, I64, inline, kernel

_CERTAIN = 1 << 24


class Choices(NamedTuple):
    """Node i chooses among the slots bounds[i]:bounds[i + 1]."""

    bounds: I64
    slots: I32
    """(arcs, 3): the chance of the first outcome in 2^24, the first outcome, and the other."""


@kernel("i4[:, ::1](i8[::1], i4[::1], f4[::1])")
def _fill_slots(bounds: I64, heads: I32, weights: F32) -> I32:
    slots = np.empty((len(heads), 3), np.int32)
    shares, stack = np.empty(len(heads)), np.empty(len(heads), np.int32)
    for node in range(len(bounds) - 1):
        start, end, whole = bounds[node], bounds[node + 1], 0.0
        for arc in range(start, end):
            whole += weights[arc]
        light, heavy = start, end  # two stacks grow towards each other
        for arc in range(start, end):
            slots[arc, 0], slots[arc, 1], slots[arc, 2] = _CERTAIN, heads[arc], heads[arc]
            shares[arc] = weights[arc] * (end - start) / whole
            if shares[arc] < 1:
                stack[light], light = arc, light + 1
            else:
                stack[heavy - 1], heavy = arc, heavy - 1
        while light > start and heavy < end:
            small, large, light = stack[light - 1], stack[heavy], light - 1
            slots[small, 0], slots[small, 2] = shares[small] * _CERTAIN, heads[large]
            shares[large] -= 1 - shares[small]
            if shares[large] < 1:
                stack[light], light, heavy = large, light + 1, heavy + 1
    return slots


def choices(arcs: Arcs) -> Choices:
    return Choices(arcs.bounds, _fill_slots(*arcs))


@inline
def slot_of(bounds: I64, node: int, bits: int) -> int:
    """The first half of a draw; the slot can be prefetched before the second. The node must have arcs."""
    return bounds[node] + below(bits, bounds[node + 1] - bounds[node])  # type: ignore[no-any-return]


@inline
def outcome(slots: I32, slot: int, bits: int) -> int:
    return slots[slot, 1 + (bits & _CERTAIN - 1 >= slots[slot, 0])]  # type: ignore[no-any-return]
