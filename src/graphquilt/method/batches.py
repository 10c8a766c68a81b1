"""Dividing the nodes that are to be trained into *batches* of similar nodes, of one type and like degree.

This is a recursive bisection, like the one that seeds the cut. It is redone whenever training starts, so it
is made cheap: each axis comes from a small sample, and the nodes are read from the model's 8-bit table.
"""

from collections.abc import Iterator

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I8, I32, I64
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import group, take
from graphquilt.kernels.linalg import scratch
from graphquilt.method import handles, tuning
from graphquilt.method.partitioning import main_axis
from graphquilt.settings import DIMENSION

_SAMPLE_SIZE = 512


def similar_rows(table: I8, rows: I32, nodes: I64, seed: int) -> Iterator[I32]:
    """The batches of these sorted rows. Each is sorted too. `nodes` has the handles of all rows.

    The highest degrees come first, so that the many nodes around a hub see where it has gone.
    """
    types, grades = handles.types_and_grades(take(nodes, rows))
    bands = np.digitize(handles.DEGREES, tuning.DEGREE_BANDS[::-1]).astype(np.int32)
    kinds = (bands * handles.TYPES)[grades] + types
    order, bounds = group(kinds, kinds.max(initial=0) + 1)
    for members in np.split(take(rows, order), np.unique(bounds)[1:-1]):
        yield from _bisect(table, members, -(-len(members) // tuning.BATCH_SIZE), seed)


def _bisect(table: I8, rows: I32, batches: int, seed: int) -> Iterator[I32]:
    if batches <= 1:
        yield rows
        return
    ranks = _ranks(table, rows, seed)
    half = batches // 2
    middle = len(rows) * half // batches
    lower, upper = _divide(ranks, np.partition(ranks, middle)[middle])
    yield from _bisect(table, lower, half, seed)
    yield from _bisect(table, upper, batches - half, seed)


@kernel("i8[::1](i1[:, ::1], i4[::1], i8)")
def _ranks(table: I8, rows: I32, seed: int) -> I64:
    """Each row's position along their main axis, above the row, so that even equal vectors are divided."""
    chosen = rows[:: len(rows) // _SAMPLE_SIZE + 1]
    sample = scratch(len(chosen), DIMENSION)
    for i, row in enumerate(chosen):
        fixed_point.load_row(sample, i, table, row)
    axis, _ = main_axis(sample, np.arange(len(sample), dtype=np.int32), seed)
    positions = fixed_point.projections(table, rows, axis)
    ranks = np.empty(len(rows), np.int64)
    for i in range(len(rows)):
        ranks[i] = np.int64(positions[i] * 2**20) << 32 | rows[i]
    return ranks


@kernel("UniTuple(i4[::1], 2)(i8[::1], i8)")
def _divide(ranks: I64, middle: int) -> tuple[I32, I32]:
    """The rows whose ranks are below the middle one, and the others."""
    lower, upper = np.empty(len(ranks), np.int32), np.empty(len(ranks), np.int32)
    below = np.uint64(0)
    for i in range(np.uint64(len(ranks))):
        lower[below] = upper[i - below] = ranks[i]
        below += np.uint64(ranks[i] < middle)
    return lower[:below], upper[: len(ranks) - np.int64(below)]
