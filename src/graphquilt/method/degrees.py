"""Exact degrees by relation. They are sparse, since a node has only a few of the graph's relations."""

from collections.abc import Sequence
from typing import Annotated, Self

import numpy as np

from graphquilt.kernels.columns import I32, I64, Columns, RaggedBy
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of, group, ranges, take


class Degrees(Columns):
    """For each node, the relations in which it has edges, in ascending order, and its degree in each."""

    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    edge_counts: Annotated[I64, RaggedBy("relation_counts")]

    @classmethod
    def count(cls, ends: Sequence[I32], relations: I32, edge_counts: I64 | None, node_count: int) -> Self:
        """Add up rows of edges. Each row gives a positive count, or 1, to its node in each of `ends`."""
        by_relation = group(relations, int(relations.max(initial=0)) + 1)
        counts = np.empty(0, np.int64) if edge_counts is None else edge_counts
        return cls(*_add_up(np.stack(ends), counts, *by_relation, node_count))

    def of(self, relation: int | None = None) -> I64:
        """Each node's degree in the relation with this code, or in all relations together."""
        counts = self.edge_counts if relation is None else self.edge_counts * (self.relations == relation)
        return np.diff(bounds_of(counts).take(bounds_of(self.relation_counts)))

    def take(self, rows: I32 | I64) -> Self:
        rows = rows.astype(np.int32, copy=False)
        counts = take(self.relation_counts, rows)
        entries = ranges(take(bounds_of(self.relation_counts), rows), counts)
        return type(self)(counts, take(self.relations, entries), take(self.edge_counts, entries))


@kernel("Tuple((i8[::1], i4[::1], i8[::1]))(i4[:, ::1], i8[::1], i4[::1], i8[::1], i8)")
def _add_up(ends: I32, edge_counts: I64, order: I32, bounds: I64, node_count: int) -> tuple[I64, I32, I64]:
    """The columns of `Degrees`. The rows order[bounds[r]:bounds[r + 1]] are those of relation r.

    Relations are taken one at a time, so a node needs to remember only the last one that it had, however
    many there are. The first pass counts each node's relations, and the second fills in their entries.
    """
    state = np.zeros((node_count, 2), np.int32)  # 1 + that last relation, and the end of the node's entries
    for relation in range(len(bounds) - 1):
        for nodes in ends:
            for row in order[bounds[relation] : bounds[relation + 1]]:
                node = np.uint32(nodes[row])
                state[node, 1] += state[node, 0] != relation + 1
                state[node, 0] = relation + 1
    relation_counts, entries = np.empty(node_count, np.int64), 0
    for at in range(node_count):
        relation_counts[at], state[at, 0], state[at, 1] = state[at, 1], 0, entries
        entries += relation_counts[at]
    relations, sums = np.empty(entries, np.int32), np.zeros(entries, np.int64)
    for relation in range(len(bounds) - 1):
        for nodes in ends:
            for row in order[bounds[relation] : bounds[relation + 1]]:
                node = np.uint32(nodes[row])
                state[node, 1] += state[node, 0] != relation + 1
                state[node, 0], entry = relation + 1, np.uint32(state[node, 1] - 1)
                relations[entry] = relation
                sums[entry] += edge_counts[row] if len(edge_counts) else 1
    return relation_counts, relations, sums
