"""Dividing the nodes that are to be trained into *batches* of similar nodes, of one type and like degree.

This is a recursive bisection, like the one that seeds the cut. It is redone whenever training starts, so it
is made cheap: each axis comes from a small sample, and the nodes are read from the model's 8-bit table.
"""

from collections.abc import Iterator

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I8, I32, I64
from graphquilt.method import handles, tuning
from graphquilt.method.partitioning import main_axis

_SAMPLE_SIZE = 512


def similar_rows(table: I8, rows: I32, nodes: I64, seed: int) -> Iterator[I32]:
    """The batches of these sorted rows. Each is sorted too. `nodes` has the handles of all rows.

    The highest degrees come first, so that the many nodes around a hub see where it has gone.
    """
    bands = np.digitize(handles.degrees(nodes[rows]), tuning.DEGREE_BANDS[::-1])
    kinds = bands * handles.TYPES + handles.types(nodes[rows])
    for kind in np.flatnonzero(np.bincount(kinds)):
        members = rows[kinds == kind]
        yield from _bisect(table, members, -(-len(members) // tuning.BATCH_SIZE), seed)


def _bisect(table: I8, rows: I32, batches: int, seed: int) -> Iterator[I32]:
    if batches == 1:
        yield rows
        return
    sample = fixed_point.as_floats(table[rows[:: len(rows) // _SAMPLE_SIZE + 1]])
    axis, _ = main_axis(sample, np.arange(len(sample), dtype=np.int32), seed)
    # The row breaks ties, so that even identical vectors are divided evenly.
    positions = (fixed_point.projections(table, rows, axis) * 2**20).astype(np.int64)
    ranks = (positions << 32) | rows
    half = batches // 2
    middle = len(rows) * half // batches
    is_lower = ranks < np.partition(ranks, middle)[middle]
    yield from _bisect(table, rows.compress(is_lower), half, seed)
    yield from _bisect(table, rows.compress(~is_lower), batches - half, seed)
