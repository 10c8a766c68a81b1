"""A *handle* is a node's number together with the little that its neighbours need to know of it.

    bits 10 to 62  its number: rank * shards + shard
    bits  6 to  9  its type, modulo 16
    bits  0 to  5  its *grade*: the degree, in half octaves

Carrying these along every edge saves an exchange each time that a neighbour has to be weighed.
"""

import numpy as np

from graphquilt.kernels import elementary
from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import plain
from graphquilt.method import tuning

TYPES = 16
NUMBER_SHIFT = 10
_TYPE_SHIFT = 6
TYPE_BITS = (TYPES - 1) << _TYPE_SHIFT
GRADE_BITS = (1 << _TYPE_SHIFT) - 1

DEGREES = np.sqrt((1 << np.arange(64, dtype=np.uint64)).astype(np.float32))
"""The least degree of each grade."""

DAMPING: F32 = elementary.table_of_powers(DEGREES, tuning.DAMPING_EXPONENT).astype(np.float32)
ATTENTION = (DAMPING * (1 - np.float32(tuning.ECHO) / DEGREES)).astype(np.float32)
_WITHOUT_ECHO = np.where(DEGREES > 1, 1, tuning.MASS_OF_A_LEAF)
MASSES = (elementary.table_of_powers(DEGREES, tuning.MASS_EXPONENT) * _WITHOUT_ECHO).astype(np.float32)


def make(numbers: I64, types: I32, degrees: I64) -> I64:
    grades = np.searchsorted(DEGREES, np.maximum(degrees, 1), side="right") - 1
    return (numbers << NUMBER_SHIFT) | ((types % TYPES) << _TYPE_SHIFT) | grades


def in_shard(local: I64, shard: int | I64, shards: int) -> I64:
    """The full handles of nodes, from *local* ones that have the rank in place of the number."""
    made: I64 = local >> NUMBER_SHIFT
    made *= shards - 1
    made += shard
    made <<= NUMBER_SHIFT
    return np.add(made, local, out=made)


def numbers(handles: I64) -> I64:
    return handles >> NUMBER_SHIFT


def types(handles: I64) -> I32:
    return ((handles & TYPE_BITS) >> _TYPE_SHIFT).astype(np.int32)


def grades(handles: I64) -> I64:
    return handles & GRADE_BITS


def types_and_grades(handles: I64) -> tuple[U8, U8]:
    """In a byte each, for loops that look them up at random and are faster if they fit in the cache."""
    low = handles.astype(np.uint16)
    return ((low & TYPE_BITS) >> _TYPE_SHIFT).astype(np.uint8), (low & GRADE_BITS).astype(np.uint8)


@kernel("f4[::1](f4[::1], i8[::1])")
def _by_grade(values: F32, handles: I64) -> F32:
    found = np.empty(len(handles), np.float32)
    for row in range(len(handles)):
        found[row] = values[handles[row] & GRADE_BITS]
    return found


def by_grade(values: F32, handles: I64) -> F32:
    return _by_grade(values, plain(handles, np.int64).reshape(-1)).reshape(np.shape(handles))


def degrees(handles: I64) -> F32:
    return by_grade(DEGREES, handles)


def damping(handles: I64) -> F32:
    """The factor by which an arc to the node is weighted, which falls as the node grows popular."""
    return by_grade(DAMPING, handles)


def attention(handles: I64) -> F32:
    """The same in training, where a leaf also counts for less."""
    return by_grade(ATTENTION, handles)


def confidence(handles: I64) -> F32:
    """The factor by which the node's base bias is scaled, which rises to 1 with its degree."""
    counts = degrees(handles)
    return counts / (counts + tuning.DEGREE_OF_HALF_CONFIDENCE)


def mass(handles: I64) -> F32:
    """How much the node counts as a negative."""
    return by_grade(MASSES, handles)
