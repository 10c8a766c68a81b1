"""What is trained, and what it is trained on."""

from typing import NamedTuple, Self

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32, I8, I32, I64, Mask
from graphquilt.kernels.linalg import unit
from graphquilt.method import handles
from graphquilt.method.arcs import Arcs
from graphquilt.method.negatives import Population

_ROWS_AT_ONCE = 4096


def in_blocks(rows: I32) -> list[I32]:
    """A few rows at a time. Temporaries for a whole partition would be larger than its model."""
    return np.array_split(rows, len(rows) // _ROWS_AT_ONCE + 1)


class Model(NamedTuple):
    table: I8
    """Every row, in fixed point. Training reads neighbours and negatives from here."""
    vectors: F32
    """The first rows, which are those that can move, in full precision and at unit length."""
    log_z: F32
    """For each of those, a running estimate of ln Z, where Z is the denominator of its softmax.

    Like the push, it is averaged over the types of the node's neighbours, and scaled by its confidence.
    """
    trained: Mask
    """Which of those rows the trainer has moved."""

    @classmethod
    def of(cls, vectors: F32, table: I8 | None = None) -> Self:
        """If a table is given, its first rows are overwritten, and its others are kept."""
        table = fixed_point.empty_table(len(vectors)) if table is None else table
        model = cls(
            table, unit(vectors), np.zeros(len(vectors), np.float32), np.zeros(len(vectors), np.bool_)
        )
        fixed_point.set_rows(table, np.arange(len(vectors), dtype=np.int32), model.vectors)
        return model

    def set(self, rows: I32, vectors: F32) -> None:
        self.vectors[rows] = vectors = unit(vectors)
        fixed_point.set_rows(self.table, rows, vectors)

    def neighbour_sums(self, arcs: Arcs) -> F32:
        """For each node that `arcs` lists, the sum over its arcs of the weight times the head's vector."""
        return fixed_point.weighted_sums(self.table, *arcs)


class Objective(NamedTuple):
    handles: I64
    """Of every row of the table."""
    arcs: Arcs
    """Of the first rows. Around each node, the weights sum to 1."""
    population: Population

    @classmethod
    def of(cls, nodes: I64, arcs: Arcs, population: Population, usable: Mask | None = None) -> Self:
        """Arcs to popular nodes are damped, and arcs to rows that are not `usable` get no weight."""
        factors = handles.damping(nodes)
        return cls(nodes, arcs.normalised(factors if usable is None else factors * usable), population)
