"""What is trained, and what it is trained on."""

from typing import NamedTuple, Self

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32, I8, I32, I64, Mask
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.linalg import add_scaled, inverse_length, scratch, set_scaled, unit
from graphquilt.method import handles
from graphquilt.method.arcs import ARCS, Arcs
from graphquilt.method.negatives import Population
from graphquilt.method.trust import USUAL
from graphquilt.settings import DIMENSION

_ROWS_AT_ONCE = 512


def in_blocks(rows: I32) -> list[I32]:
    """A few rows at a time, so that temporaries stay in the cache."""
    return [rows[first : first + _ROWS_AT_ONCE] for first in range(0, len(rows), _ROWS_AT_ONCE)]


class Model(NamedTuple):
    table: I8
    """Every row's vector, in fixed point. There is no copy in floats: memory traffic is training's main cost,
    and rounding disturbs a step far less than the choice of the negatives does."""
    log_z: F32
    """For each of the first rows, which are those that can move, a running estimate of ln Z.

    Z is the denominator of the node's softmax. Like the push, ln Z is averaged over the types of the node's
    neighbours, and scaled by its confidence.
    """
    trained: Mask
    """Which of those rows the trainer has moved."""

    @classmethod
    def on(cls, table: I8, movable: int) -> Self:
        """An untrained model that takes over the table."""
        return cls(table, np.zeros(movable, np.float32), np.zeros(movable, np.bool_))

    def vectors(self, rows: I32) -> F32:
        return _directions(self.table, np.ascontiguousarray(rows, np.int32))

    def cosines(self, some: I32, others: I32) -> F32:
        return fixed_point.cosines(self.table.take(some, axis=0), self.table.take(others, axis=0))

    def set(self, rows: I32, vectors: F32) -> None:
        fixed_point.set_rows(self.table, rows, unit(vectors))

    def move_towards_neighbours(self, arcs: Arcs, rows: I32, own_weight: float) -> None:
        """Mix each of these rows' vectors with the mean direction of its neighbours, which has weight 1."""
        fixed_point.copy_rows(self.table, rows, self.among_neighbours(arcs, rows, own_weight))

    def among_neighbours(self, arcs: Arcs, rows: I32, own_weight: float = 0) -> I8:
        """A table of where `move_towards_neighbours` would put the rows."""
        if 4 * len(rows) > 3 * arcs.nodes:
            return _mix(self.table, *arcs, rows, rows, own_weight)
        # The kernel prefetches along the arcs, which would be in vain if it passed over most.
        return _mix(self.table, *arcs.of_nodes(rows), np.arange(len(rows), dtype=np.int32), rows, own_weight)


@kernel("f4[:, ::1](i1[:, ::1], i4[::1])")
def _directions(table: I8, rows: I32) -> F32:
    vectors = scratch(len(rows), DIMENSION)
    for i, row in enumerate(rows):
        fixed_point.prefetch_ahead(table, rows, i)
        fixed_point.load_row(vectors, i, table, row)
        set_scaled(vectors, i, inverse_length(vectors, i), vectors, i)
    return vectors


@kernel(f"i1[:, ::1](i1[:, ::1], {ARCS}, i4[::1], i4[::1], f4)")
def _mix(table: I8, bounds: I64, heads: I32, weights: F32, nodes: I32, rows: I32, own_weight: float) -> I8:
    """rows[i] has the arcs of nodes[i]."""
    mixed = np.empty((len(rows), DIMENSION), np.int8)
    mean = scratch(1, DIMENSION)
    for i, node in enumerate(nodes):
        fixed_point.sum_row(mean, 0, table, heads, weights, bounds[node], bounds[node + 1])
        if own_weight:
            set_scaled(mean, 0, inverse_length(mean, 0), mean, 0)
            add_scaled(mean, 0, own_weight * inverse_length(table, rows[i]), table, rows[i])
        fixed_point.set_row(mixed, i, inverse_length(mean, 0), mean, 0)
    return mixed


class Objective(NamedTuple):
    handles: I64
    """Of every row of the table."""
    arcs: Arcs
    """Of the first rows. Around each node, the weights sum to 1."""
    population: Population
    temperature: float
    """A cosine that is higher by this much makes an edge e times as likely."""
    trust: F32 = USUAL
    """By grade."""

    @classmethod
    def of(
        cls, nodes: I64, arcs: Arcs, population: Population, temperature: float, trust: F32 = USUAL
    ) -> Self:
        """Arcs to hubs and to leaves count for less."""
        factors = handles.by_grade(trust * handles.ATTENTION, nodes)
        return cls(nodes, arcs.normalised(factors), population, temperature, trust)
