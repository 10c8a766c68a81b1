"""What is trained, and what it is trained on."""

from typing import NamedTuple, Self

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32, I8, I32, I64, Mask
from graphquilt.kernels.linalg import unit
from graphquilt.method import handles, tuning
from graphquilt.method.arcs import Arcs
from graphquilt.method.negatives import Population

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
        return unit(fixed_point.as_floats(self.table.take(rows, axis=0)), in_place=True)

    def set(self, rows: I32, vectors: F32) -> None:
        fixed_point.set_rows(self.table, rows, unit(vectors))

    def move_towards_neighbours(self, arcs: Arcs, rows: I32, own_weight: float) -> None:
        """Mix each of these rows' vectors with the mean direction of its neighbours, which has weight 1."""
        blocks = in_blocks(rows)
        moved = []
        for block in blocks:
            mixed = unit(arcs.of_nodes(block).sums(self.table), in_place=True)
            if own_weight:
                mixed += np.float32(own_weight) * self.vectors(block)
            moved.append(fixed_point.table_of(unit(mixed, in_place=True)))
        for block, new in zip(blocks, moved, strict=True):  # Only now, so that all saw the same neighbours.
            self.table[block] = new


class Objective(NamedTuple):
    handles: I64
    """Of every row of the table."""
    arcs: Arcs
    """Of the first rows. Around each node, the weights sum to 1."""
    population: Population
    temperature: float
    """A cosine that is higher by this much makes an edge e times as likely."""

    @classmethod
    def of(
        cls, nodes: I64, arcs: Arcs, population: Population, temperature: float, usable: Mask | None = None
    ) -> Self:
        """Arcs to hubs and to leaves count for less, and those to rows that are not `usable` for nothing."""
        factors = handles.damping(nodes) * (1 - np.float32(tuning.ECHO) / handles.degrees(nodes))
        if usable is not None:
            factors *= usable
        return cls(nodes, arcs.normalised(factors), population, temperature)
