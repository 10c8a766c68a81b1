"""Exact degrees by relation. They are sparse, since a node has only a few of the graph's relations."""

from collections.abc import Sequence
from functools import cached_property
from typing import Annotated, Self

import numpy as np

from graphquilt.kernels.columns import I32, I64, Columns, Mask, RaggedBy
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of, ranges, runs_of, take
from graphquilt.kernels.simd import count_ones


class Degrees(Columns):
    """For each node, the relations in which it has edges, in ascending order, and its degree in each."""

    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    edge_counts: Annotated[I64, RaggedBy("relation_counts")]

    @classmethod
    def count(cls, nodes: I32, relations: I32, edge_counts: I64, node_count: int) -> tuple[Self, I32]:
        """Add up rows that each give a node so many edges of one relation. Returns each row's entry too."""
        counts, listed, sums, entries = _add_up(nodes, relations, edge_counts, node_count)
        return cls(counts, listed, sums), entries

    @cached_property
    def nodes(self) -> I32:
        """That of each entry."""
        return runs_of(self.relation_counts)

    def of(self, relation: int | None = None) -> I64:
        """Each node's degree in the relation with this code, or in all relations together."""
        return _sums(
            self.relation_counts, self.relations, self.edge_counts, -1 if relation is None else relation
        )

    def have_any(self, relations: Sequence[int]) -> Mask:
        """Whether each node has edges in any of these relations."""
        is_given = np.bincount(np.array(relations, np.int64), minlength=self.relations.max(initial=0) + 1)
        found = np.zeros(len(self.relation_counts), np.bool_)
        found[self.nodes.compress(take(is_given > 0, self.relations))] = True
        return found

    def have_only_others(self, relations: Sequence[int]) -> Mask:
        """Whether it has edges, but none in those."""
        return np.asarray((self.relation_counts > 0) & ~self.have_any(relations))

    def entries(self, rows: I32, relations: I32) -> I32:
        """Where each of these nodes has its count of that relation. It is -1 for none, and for the row -1."""
        return _entries(bounds_of(self.relation_counts), self.relations, rows, relations)

    def take(self, rows: I32 | I64) -> Self:
        rows = rows.astype(np.int32, copy=False)
        counts = take(self.relation_counts, rows)
        entries = ranges(take(bounds_of(self.relation_counts), rows), counts)
        return type(self)(counts, take(self.relations, entries), take(self.edge_counts, entries))


@kernel("i8[::1](i8[::1], i4[::1], i8[::1], i8)")
def _sums(relation_counts: I64, relations: I32, values: I64, wanted: int) -> I64:
    """A running sum has no branch to mispredict."""
    running = np.empty(len(values) + 1, np.int64)
    running[0] = so_far = 0
    for entry in range(len(values)):
        so_far += values[entry] * ((relations[entry] == wanted) | (wanted < 0))
        running[entry + 1] = so_far
    sums = np.empty_like(relation_counts)
    first = np.uint64(0)
    for row in range(len(sums)):
        end = first + np.uint64(relation_counts[row])
        sums[row] = running[end] - running[first]
        first = end
    return sums


@kernel("i4[::1](i8[::1], i4[::1], i4[::1], i4[::1])")
def _entries(bounds: I64, relations: I32, rows: I32, wanted: I32) -> I32:
    found = np.full(len(rows), -1, np.int32)
    for at, row in enumerate(rows):
        if row >= 0:
            for entry in range(bounds[row], bounds[row + 1]):
                found[at] = entry if relations[entry] == wanted[at] else found[at]
    return found


@kernel("Tuple((i8[::1], i4[::1], i8[::1], i4[::1]))(i4[::1], i4[::1], i8[::1], i8)")
def _add_up(nodes: I32, relations: I32, edge_counts: I64, node_count: int) -> tuple[I64, I32, I64, I32]:
    """A node has a bit for each relation, so an entry is found by counting the bits below its own."""
    bits = np.zeros((node_count, (relations.max() >> 6) + 1 if len(nodes) else 0), np.int64)
    relation_counts = np.zeros(node_count, np.int64)
    for row, node in enumerate(nodes.view(np.uint32)):
        word, shift = np.uint32(relations[row] >> 6), relations[row] & 63
        relation_counts[node] += ~bits[node, word] >> shift & 1
        bits[node, word] |= 1 << shift
    starts = np.cumsum(relation_counts) - relation_counts
    sums = np.zeros(relation_counts.sum(), np.int64)
    listed, entries = np.empty(len(sums), np.int32), np.empty_like(nodes)
    for row, node in enumerate(nodes.view(np.uint32)):
        entry = starts[node] + count_ones(bits[node, relations[row] >> 6] & (1 << (relations[row] & 63)) - 1)
        for earlier in range(relations[row] >> 6):
            entry += count_ones(bits[node, earlier])
        entries[row], listed[np.uint64(entry)] = entry, relations[row]
        sums[np.uint64(entry)] += edge_counts[row]
    return relation_counts, listed, sums, entries
