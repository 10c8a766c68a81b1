"""Exact degrees by relation. They are sparse, since a node has only a few of the graph's relations."""

from collections.abc import Sequence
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
    def count(cls, ends: Sequence[I32], relations: I32, edge_counts: I64, node_count: int) -> Self:
        """Add up rows of edges. Each row gives a positive count to its node in every column of `ends`."""
        by_relation = group(relations, int(relations.max(initial=0)) + 1)
        nodes, relations, sums = _add_up(np.stack(ends), edge_counts, *by_relation, node_count)
        order, bounds = group(nodes, node_count)
        return cls(np.diff(bounds), relations.take(order), sums.take(order))

    def of(self, relation: int | None = None) -> I64:
        """Each node's degree in the relation with this code, or in all relations together."""
        counts = self.edge_counts if relation is None else self.edge_counts * (self.relations == relation)
        return np.diff(bounds_of(counts).take(bounds_of(self.relation_counts)))

    def take(self, rows: I32 | I64) -> Self:
        counts = self.relation_counts.take(rows)
        entries = ranges(bounds_of(self.relation_counts).take(rows), counts)
        return type(self)(counts, self.relations.take(entries), self.edge_counts.take(entries))


@kernel("Tuple((i4[::1], i4[::1], i8[::1]))(i4[:, ::1], i8[::1], i4[::1], i8[::1], i8)")
def _add_up(ends: I32, edge_counts: I64, order: I32, bounds: I64, node_count: int) -> tuple[I32, I32, I64]:
    """Every distinct pair of a node and a relation, with its count, in order of relation.

    The rows order[bounds[r]:bounds[r + 1]] are those of relation r. Taking one relation at a time needs only
    one counter for each node, however many relations there are.
    """
    nodes, relations = np.empty(ends.size + 1, np.int32), np.empty(ends.size, np.int32)
    sums, counters, found = np.empty(ends.size, np.int64), np.zeros(node_count, np.int64), 0
    for relation in range(len(bounds) - 1):
        first = found
        for nodes_at_end in ends:
            for row in order[bounds[relation] : bounds[relation + 1]]:
                node = nodes[found] = nodes_at_end[row]
                found += counters[node] == 0  # A branch here would be mispredicted about half of the time.
                counters[node] += edge_counts[row]
        for pair in range(first, found):
            relations[pair], sums[pair] = relation, counters[nodes[pair]]
            counters[nodes[pair]] = 0
    return nodes[:found], relations[:found], sums[:found]
