"""Dividing nodes into *cells*: a few hundred with similar vectors and similar biases.

A search then judges each cell by its centre and its highest bias, and reads only the most promising ones.
"""

import numpy as np

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.grouping import group
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.ranking import nearest
from graphquilt.method.partitioning import bisect

_CELL_SIZE = 256
_MOST_CELLS = 64
"""For one band. Beyond this, cells grow, which keeps both the clustering and the list of all cells cheap."""
_BAND = 0.4
"""The range of biases in a cell. Without bands, a few popular nodes would make every cell look promising."""
_SAMPLE_OF_A_CELL = 64


def divide(nodes: I64, types: I32, codes: U8, biases: F32) -> tuple[I32, I64]:
    """Return (order, bounds) for these rows. Cell c is order[bounds[c]:bounds[c + 1]], and has one type."""
    types = types[nodes]
    biases = biases[nodes]
    cells = np.empty(len(nodes), np.int32)
    used = 0
    for kind in np.flatnonzero(np.bincount(types)):
        rows = np.flatnonzero(types == kind)
        bands = ((biases[rows] - np.median(biases[rows])) / _BAND).clip(min=0).astype(np.int32)
        for band in np.flatnonzero(np.bincount(bands)):
            members = rows[bands == band]
            cells[members] = used + _cluster(codes, nodes[members].astype(np.int32))
            used += _MOST_CELLS
    order, bounds = group(cells, used)
    return nodes[order].astype(np.int32), np.unique(bounds)  # Without the empty cells.


def centres(codes: U8, bounds: I64) -> U8:
    """The mean direction of each cell, whose codes lie between these bounds."""
    integers, scales = quantization.parts(codes)
    rows = np.arange(len(codes), dtype=np.int32)
    return quantization.encode(unit(fixed_point.weighted_sums(integers, bounds, rows, scales.copy())))


def _cluster(codes: U8, members: I32) -> I32:
    """Bisect a sample. Each vector then goes to the nearest centre, which mends what a plane cut through."""
    count = min(-(-len(members) // _CELL_SIZE), _MOST_CELLS)
    if count == 1:
        return np.zeros_like(members)
    sample = codes[members[:: -(-len(members) // (count * _SAMPLE_OF_A_CELL))]]
    work = np.ones(len(sample), np.int64)
    labels, _ = bisect(quantization.decode(sample), work=work, partitions=count, seed=0)
    order, bounds = group(labels, count)
    return nearest(codes, members, quantization.decode(centres(sample[order], bounds)))
