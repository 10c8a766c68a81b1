"""Exact degrees by relation. They are sparse, since a node has only a few of the graph's relations."""

from collections.abc import Sequence
from functools import cached_property
from typing import Annotated, Self

import numpy as np

from graphquilt.kernels.columns import I32, I64, Columns, Mask, RaggedBy
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of, ranges, runs_of, scatter, spread, take

_BLOCK_BITS = 13
_BLOCK = 1 << _BLOCK_BITS


class Degrees(Columns):
    """For each node, the relations in which it has edges, in ascending order, and its degree in each."""

    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    edge_counts: Annotated[I64, RaggedBy("relation_counts")]

    @classmethod
    def count(cls, nodes: I32, relations: I32, edge_counts: I64, node_count: int) -> tuple[Self, I32]:
        """Add up rows that each give a node so many edges of one relation. Returns each row's entry too."""
        kinds = int(relations.max(initial=0)) + 1
        # Sorting by blocks of nodes, and by relation within each, keeps the counting within the cache.
        labels = nodes >> _BLOCK_BITS
        labels *= kinds
        labels += relations
        places, bounds = spread(labels, ((node_count >> _BLOCK_BITS) + 1) * kinds)
        entries = scatter(nodes, places)
        return cls(*_add_up(entries, scatter(edge_counts, places), bounds, kinds, node_count)), take(
            entries, places
        )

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


@kernel("Tuple((i8[::1], i4[::1], i8[::1]))(i4[::1], i8[::1], i8[::1], i8, i8)")
def _add_up(nodes: I32, edge_counts: I64, bounds: I64, kinds: int, node_count: int) -> tuple[I64, I32, I64]:
    """The columns of `Degrees`. Each of the `nodes` is replaced with its row's entry.

    The rows in `bounds` are those of one block of nodes and one relation.
    So a node needs to remember only the last relation that it had, however many there are. For each block,
    the first pass counts each node's relations, and the second fills in their entries.
    """
    relation_counts = np.zeros(node_count, np.int64)
    found = 0
    relations = np.empty(len(nodes), np.int32)
    sums = np.empty(len(nodes), np.int64)
    last = np.empty(_BLOCK, np.int32)
    entries = np.empty(_BLOCK, np.uint32)
    for block in range((len(bounds) - 1) // kinds):
        starts = bounds[block * kinds :]
        counts = relation_counts[block * _BLOCK : (block + 1) * _BLOCK]
        last[:] = -1
        for relation in range(kinds):
            for node in nodes[starts[relation] : starts[relation + 1]]:
                at = node & (_BLOCK - 1)
                counts[at] += last[at] != relation
                last[at] = relation
        last[:] = -1
        first = found
        for at in range(len(counts)):
            entries[at] = found
            found += counts[at]
        sums[first:found] = 0
        for relation in range(kinds):
            for row in range(starts[relation], starts[relation + 1]):
                at = nodes[row] & (_BLOCK - 1)
                entries[at] += last[at] != relation
                last[at] = relation
                relations[entries[at] - 1] = relation
                sums[entries[at] - 1] += edge_counts[row]
                nodes[row] = entries[at] - 1
    return relation_counts, relations[:found], sums[:found]
