"""Exact degrees by relation. They are sparse, since a node has only a few of the graph's relations."""

from typing import Annotated, Self

import numpy as np

from graphquilt.kernels.columns import I32, I64, Columns, RaggedBy
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of, group, ranges


class Degrees(Columns):
    """For each node, the relations in which it has edges, in ascending order, and its degree in each."""

    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    edge_counts: Annotated[I64, RaggedBy("relation_counts")]

    @classmethod
    def count(cls, nodes: I32, relations: I32, edge_counts: I64, node_count: int) -> Self:
        """Add up rows that each say that one node has so many more edges of one relation."""
        by_relation, _ = group(relations, int(relations.max(initial=0)) + 1)
        return cls(*_add_up(by_relation, nodes, relations, edge_counts, node_count))

    def of(self, relation: int | None = None) -> I64:
        """Each node's degree in the relation with this code, or in all relations together."""
        counts = self.edge_counts if relation is None else self.edge_counts * (self.relations == relation)
        return np.diff(bounds_of(counts).take(bounds_of(self.relation_counts)))

    def take(self, rows: I32 | I64) -> Self:
        counts = self.relation_counts.take(rows)
        entries = ranges(bounds_of(self.relation_counts).take(rows), counts)
        return type(self)(counts, self.relations.take(entries), self.edge_counts.take(entries))


@kernel("Tuple((i8[::1], i4[::1], i8[::1]))(i4[::1], i4[::1], i4[::1], i8[::1], i8)")
def _add_up(
    order: I32, nodes: I32, relations: I32, edge_counts: I64, node_count: int
) -> tuple[I64, I32, I64]:
    """The rows are visited in order of relation, so a node only has to remember the last one that it saw.

    The first pass counts each node's relations, and the second fills them in.
    """
    state = np.full((node_count, 2), -1, np.int32)  # The last relation, and the place of its entry.
    for row in order:
        node = nodes[row]
        state[node, 1] += state[node, 0] != relations[row]
        state[node, 0] = relations[row]
    relation_counts, entries = np.empty(node_count, np.int64), 0
    for node in range(node_count):
        relation_counts[node] = state[node, 1] + 1
        state[node, 0], state[node, 1] = -1, entries - 1
        entries += relation_counts[node]
    distinct, sums = np.empty(entries, np.int32), np.zeros(entries, np.int64)
    for row in order:
        node = nodes[row]
        state[node, 1] += state[node, 0] != relations[row]
        state[node, 0] = distinct[state[node, 1]] = relations[row]
        sums[state[node, 1]] += edge_counts[row]
    return relation_counts, distinct, sums
