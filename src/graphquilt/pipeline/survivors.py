"""Counting how many of last night's nodes still have edges, in each relation.

If a join takes its ids from the wrong column, this falls, and every other count stays as it was.
"""

from collections.abc import Mapping, Sequence
from typing import Final

import numpy as np

from graphquilt.checks.findings import EDGES_PER_HUB
from graphquilt.kernels.columns import I32, I64
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.facts import Hub, Survivors
from graphquilt.published.format import NodeType

SEVERAL_EDGES: Final = 5
"""A node with fewer may come, go or move far on any sound night."""


class Survey:
    """The counts for one of tonight's shards. They mean something once those of all shards are added up."""

    def __init__(self, degrees: Degrees, relations: Sequence[str], surveyed: Sequence[str]) -> None:
        """The codes in `degrees` are places in `relations`. At most 63 of those can be `surveyed`."""
        self._surveyed = list(surveyed)
        self._last_types: list[str] = []
        self._last_relations: list[str] = []
        self._sums: dict[tuple[str, str], I64] = {}
        self.last_imprints: list[memoryview] = []
        """The samples of those of last night's shards that this one is the first to read."""
        self._relations_of = np.zeros(len(degrees.relation_counts), np.int64)
        """For each node, a bit for each surveyed relation in which it has edges tonight."""
        np.add.at(self._relations_of, _nodes_of_entries(degrees), self._bits(relations)[degrees.relations])
        self._relations = list(relations)
        self._degrees = degrees
        fewest_edges = np.bincount(degrees.relations, degrees.edge_counts) / 2
        self._large = np.flatnonzero(EDGES_PER_HUB * degrees.edge_counts > fewest_edges[degrees.relations])
        """The entries of the nodes that may be hubs, as far as this shard can tell."""
        self._large_before = np.zeros(len(self._large), np.int64)

    def compare_with(self, types: Sequence[NodeType], relations: Sequence[str]) -> None:
        """Say what the codes in last night's shards stand for."""
        self._last_types = [kind.name for kind in types]
        self._last_relations = list(relations)

    def add(self, types: I32, degrees: Degrees, *, known: I64, rows: I32, is_first: bool) -> None:
        """Count one of last night's shards, which has our `known` nodes in these `rows`.

        Several of tonight's shards may read it. Only the first of them counts what it had.
        """
        tonight = np.zeros(len(types), np.int64)
        tonight[rows] = self._relations_of[known]
        nodes = _nodes_of_entries(degrees)
        survives = tonight[nodes] & self._bits(self._last_relations)[degrees.relations] != 0
        weights = np.minimum(degrees.edge_counts, SEVERAL_EDGES)
        pairs = degrees.relations.astype(np.int64) * len(self._last_types) + types[nodes]
        counts = np.bincount(pairs)
        sums = np.stack(
            [
                counts * is_first,
                np.bincount(pairs, weights) * is_first,
                np.bincount(pairs, weights * survives),
            ]
        ).astype(np.int64)
        for pair in np.flatnonzero(counts):
            relation, kind = divmod(pair, len(self._last_types))
            if self._last_relations[relation] in self._surveyed:
                key = (self._last_relations[relation], self._last_types[kind])
                self._sums[key] = self._sums.get(key, 0) + sums[:, pair]
        self._find_large(degrees, known, rows)

    def _find_large(self, last: Degrees, known: I64, rows: I32) -> None:
        nodes = _nodes_of_entries(self._degrees)[self._large]
        places = np.flatnonzero(np.isin(nodes, known))
        each_once, of_places = np.unique(rows[np.searchsorted(known, nodes[places])], return_inverse=True)
        before = last.take(each_once)
        entries = zip(_nodes_of_entries(before), before.relations, before.edge_counts, strict=True)
        counts = {(node, self._last_relations[code]): count for node, code, count in entries}
        for place, node in zip(places, of_places, strict=True):
            relation = self._relations[self._degrees.relations[self._large[place]]]
            self._large_before[place] = counts.get((node, relation), 0)

    def hubs(self, edges: Mapping[str, int], shard: int) -> dict[str, dict[str, Hub]]:
        """For the relations that have so many `edges`. No other shard gives a hub the same key."""
        found: dict[str, dict[str, Hub]] = {name: {} for name in edges}
        for entry, before in zip(self._large, self._large_before.tolist(), strict=True):
            name = self._relations[self._degrees.relations[entry]]
            count = int(self._degrees.edge_counts[entry])
            if name in edges and EDGES_PER_HUB * count > edges[name]:
                found[name][f"{shard}.{entry}"] = Hub(count, before)
        return found

    def counts(self) -> dict[str, dict[str, Survivors]]:
        """By relation and by type."""
        found: dict[str, dict[str, Survivors]] = {}
        for (relation, kind), (nodes, before, weight) in sorted(self._sums.items()):
            survivors = Survivors(nodes_before=nodes, weight_before=before, weight=weight)
            found.setdefault(relation, {})[kind] = survivors
        return found

    def _bits(self, relations: Sequence[str]) -> I64:
        bit_of = {name: 1 << place for place, name in enumerate(self._surveyed)}
        return np.array([bit_of.get(name, 0) for name in relations], np.int64)


def _nodes_of_entries(degrees: Degrees) -> I64:
    return np.arange(len(degrees.relation_counts)).repeat(degrees.relation_counts)
