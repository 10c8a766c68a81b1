"""Dividing nodes into *cells*: a few hundred with similar vectors and similar biases.

A search then judges each cell by its centre and its highest bias, and reads only the most promising ones.
"""

from itertools import pairwise

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64
from graphquilt.kernels.grouping import group
from graphquilt.kernels.linalg import multiply, unit
from graphquilt.method.partitioning import bisect
from graphquilt.settings import DIMENSION

_CELL_SIZE = 256
_MOST_CELLS = 64
"""For one band. Beyond this, cells grow, which keeps both the clustering and the list of all cells cheap."""
_BAND = 0.4
"""The range of biases in a cell. Without bands, a few popular nodes would make every cell look promising."""
_SAMPLE_OF_A_CELL = 64


def divide(types: I32, vectors: F32, biases: F32) -> tuple[I32, I64]:
    """Return (order, bounds). The rows order[bounds[c]:bounds[c + 1]] are cell c, and have one type."""
    cells = np.empty(len(types), np.int64)
    used = 0
    for kind in np.unique(types):
        rows = np.flatnonzero(types == kind)
        bands = ((biases[rows] - np.median(biases[rows])) // _BAND).clip(min=0)
        for band in np.unique(bands):
            members = rows[bands == band]
            cells[members] = used + _cluster(vectors[members])
            used += _MOST_CELLS
    order, bounds = group(cells.astype(np.int32), used)
    return order, np.unique(bounds)  # Without the empty cells.


def centres(vectors: F32, order: I32, bounds: I64) -> F32:
    """The mean direction of each cell."""
    sums = [vectors.take(order[start:end], axis=0).sum(axis=0) for start, end in pairwise(bounds)]
    return unit(np.array(sums, np.float32).reshape(-1, DIMENSION))


def _cluster(vectors: F32) -> I64:
    """Bisect a sample. Each vector then goes to the nearest centre, which mends what a plane cut through."""
    count = min(-(-len(vectors) // _CELL_SIZE), _MOST_CELLS)
    sample = vectors[:: -(-len(vectors) // (count * _SAMPLE_OF_A_CELL))].copy()
    labels, _ = bisect(sample, work=np.ones(len(sample), np.int64), partitions=count, seed=0)
    order, bounds = group(labels, count)
    columns = np.zeros((DIMENSION, DIMENSION), np.float32)
    columns[:, :count] = centres(sample, order, bounds).T
    nearest: I64 = multiply(vectors, columns)[:, :count].argmax(axis=1)
    return nearest
