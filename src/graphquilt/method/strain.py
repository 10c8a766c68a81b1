"""Telling which nodes' surroundings have changed since they were last trained hard.

A node's *pose* is the mean of its neighbours' vectors, less half of its own. It changes if the node gains or
loses edges, if their weights shift, or if its neighbours move together. Moves that are mere noise cancel in
the mean. Its *strain* is how far that has gone from the pose in which hard training left it, so many small
changes add up, and no node goes stale.

A few of the coordinates tell a distance well enough, and a pose has only those.
"""

import numpy as np

from graphquilt.kernels import simd
from graphquilt.kernels.columns import F32, I8, I32, I64
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.fixed_point import SCALE
from graphquilt.kernels.simd import (
    floor,
    fma,
    larger,
    load,
    prefetch,
    prefetch_item,
    smaller,
    splat,
    store_bytes,
)
from graphquilt.method import handles, tuning
from graphquilt.method.arcs import ARCS, Arcs
from graphquilt.settings import DIMENSION

WIDTH = simd.WIDTH
UNKNOWN = -128
"""Every number of a pose that was not noted. No real one is near it."""
_ARCS_AHEAD = 128


def poses(table: I8, nodes: I64, arcs: Arcs, rows: I32 | None = None) -> I8:
    """Of these sorted rows, or of all that the arcs are of."""
    if rows is None or len(rows) == arcs.nodes:
        return _poses(table, np.arange(arcs.nodes, dtype=np.int32), *arcs, handles.attention(nodes))
    return _poses(table, rows, *arcs.of_nodes(rows), handles.attention(nodes))


def strains(now: I8, noted: I8) -> F32:
    differences = now.astype(np.int32) - noted
    squares = np.einsum("ij,ij->i", differences, differences).astype(np.float32)
    return np.asarray(np.sqrt(squares * np.float32(DIMENSION / WIDTH / SCALE**2)))


@kernel(f"i1[:, ::1](i1[:, ::1], i4[::1], {ARCS}, f4[::1])")
def _poses(table: I8, rows: I32, bounds: I64, heads: I32, weights: F32, factors: F32) -> I8:
    found = np.empty((len(rows), WIDTH), np.int8)
    for i, node in enumerate(rows):
        sums, whole = splat(0), np.float32(1e-30)
        for arc in range(np.uint64(bounds[i]), np.uint64(bounds[i + 1])):
            later = heads[min(arc + np.uint64(_ARCS_AHEAD), np.uint64(len(heads) - 1))]
            prefetch(table, later, 0)
            prefetch_item(factors, later)
            head = np.uint32(heads[arc])
            weight = weights[arc] * factors[head]
            sums = fma(splat(weight), load(table, head, 0), sums)
            whole += weight
        own = fma(splat(-tuning.OWN_WEIGHT_IN_POSE), load(table, node, 0), splat(128.5))
        raised = larger(fma(sums, splat(np.float32(1) / whole), own), splat(1))
        store_bytes(found, i, 0, floor(smaller(raised, splat(255))) - splat(128))
    return found
