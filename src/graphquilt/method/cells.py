"""Dividing nodes into *cells*: about a hundred with similar vectors and similar biases.

A search then judges each cell by its centre and its highest bias, and reads only the most promising ones.
"""

import numpy as np

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.grouping import group
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.top_k import nearest

_CELL_SIZE = 128
"""A centre that stands for several communities is near none. See journal/one-search-index.md."""
_MOST_CELLS = 1024
"""For one band. Beyond this, cells grow, which keeps both the clustering and the list of all cells cheap."""
_BAND = 0.4
"""The range of biases in a cell. Without bands, a few popular nodes would make every cell look promising."""
_SAMPLE_OF_A_CELL = 32
_ROUNDS = 3


def divide(nodes: I64, types: I32, codes: U8, biases: F32, size: int = _CELL_SIZE) -> tuple[I32, I64]:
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
            count = min(-(-len(members) // size), _MOST_CELLS)
            cells[members] = used + cluster(codes, nodes[members].astype(np.int32), count)
            used += count
    order, bounds = group(cells, used)
    return nodes[order].astype(np.int32), np.unique(bounds)  # Without the empty cells.


def centres(codes: U8, bounds: I64) -> U8:
    """The mean direction of each cell, whose codes lie between these bounds."""
    return _centres(codes, np.arange(len(codes), dtype=np.int32), bounds)


def cluster(codes: U8, rows: I32, count: int) -> I32:
    """A label below `count` for each of these rows, by spherical k-means on a sample. Some may go unused."""
    if count == 1:
        return np.zeros_like(rows)
    sample = rows[:: -(-len(rows) // (count * _SAMPLE_OF_A_CELL))].copy()
    means = codes[sample[np.arange(count) * len(sample) // count]]
    for _ in range(_ROUNDS):
        order, bounds = group(nearest(codes, sample, means), len(means))
        means = _centres(codes, sample[order], np.unique(bounds))
    return nearest(codes, rows, means)


def _centres(codes: U8, rows: I32, bounds: I64) -> U8:
    integers, scales = quantization.parts(codes)
    return quantization.encode(unit(fixed_point.weighted_sums(integers, bounds, rows, scales[rows])))
