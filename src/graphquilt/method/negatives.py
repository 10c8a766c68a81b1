"""Choosing negatives.

A node's softmax should run over every node of a type, each counted by its *mass*, degree^0.78. That sum is
estimated from a few hundred negatives, which a whole cluster of similar nodes shares. Half of them are
*local*, drawn from the cluster's own neighbours, and teach the fine structure. The other half are *global*,
drawn from a sample of the whole graph, and keep the cluster away from everything else. Each negative is
weighted by its mass over how often it is expected to be drawn, which is importance sampling.
"""

import itertools
from typing import NamedTuple, Self

import numpy as np

from graphquilt.kernels.columns import F32, F64, I32, I64, Mask
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import group
from graphquilt.kernels.randomness import fraction, mix
from graphquilt.method import handles
from graphquilt.method.arcs import Arcs

_NEGATIVES_AT_ONCE = 32
"""The softmax takes them in panels of so many, so each type gets a whole number of panels."""


class Population(NamedTuple):
    """What a partition knows of the whole graph's nodes."""

    rows: I32
    """The rows of its sample of them."""
    represents: F32
    """How many nodes of the graph each of those stands for."""
    nodes: float
    masses: F64
    """For each type, the mass of all its nodes."""

    @classmethod
    def of(cls, nodes: I64, rows: I32, represents: F32) -> Self:
        sample = nodes[rows]
        masses = np.bincount(handles.types(sample), handles.mass(sample) * represents, handles.TYPES)
        return cls(rows, represents, float(represents.sum(dtype=np.float64)), masses.astype(np.float64))

    def only(self, present: Mask) -> Self:
        """With the sample cut down to the rows that are present. The totals are still the whole graph's."""
        kept = present[self.rows]
        return self._replace(rows=self.rows[kept], represents=self.represents[kept])


class Pool(NamedTuple):
    """Rows to draw from, in rising order, and the running sum of their probabilities."""

    rows: I32
    running: F64

    @classmethod
    def of(cls, rows: I32, weights: F32) -> Self:
        running = np.cumsum(weights, dtype=np.float64)
        return cls(rows, running / running[-1] if len(rows) else running)


class Target(NamedTuple):
    """One type of node to which a cluster has arcs."""

    type: int
    shares: F32
    """For each node of the cluster, the share of its arcs' weight that leads there, times its confidence."""
    mean_share: float
    local: Pool


def targets(arcs: Arcs, types: I32, confidence: F32, scratch: F32) -> list[Target]:
    """For the arcs of one cluster. `scratch` must have a zero for each row, and is left so."""
    shares, heads, weights = _sum_by_head(*arcs, types, scratch)
    return [
        Target(kind, shares[kind] * confidence, shares[kind].sum(dtype=np.float64) / arcs.nodes, pool)
        for kind, pool in enumerate(_pools_by_type(heads, weights, types))
        if len(pool.rows)
    ]


class Sampler(NamedTuple):
    global_pools: list[Pool]
    """One for each type."""
    masses: F32
    """Each row's share of its type's mass."""
    nodes: float
    negatives: int

    @classmethod
    def of(cls, nodes: I64, population: Population, negatives: int) -> Self:
        types, masses = handles.types(nodes), handles.mass(nodes)
        pools = _pools_by_type(population.rows, masses[population.rows] * population.represents, types)
        masses /= np.maximum(population.masses.astype(np.float32).take(types), masses)
        return cls(pools, masses, population.nodes, negatives)

    def draw(self, target: Target, most_nodes: float, seed: int) -> tuple[I32, F32]:
        """The sorted, distinct rows of one step's negatives of one type, and their weights.

        In a graph of more than `most_nodes`, local negatives weigh as if it had only so many. Otherwise
        a node's own surroundings would be a vanishing part of its softmax, and nothing would part it from
        the nodes that are most like it.
        """
        count = max(round(self.negatives * target.mean_share / _NEGATIVES_AT_ONCE), 1) * _NEGATIVES_AT_ONCE
        pool = self.global_pools[target.type]
        global_count = count // 2 if len(pool.rows) else 0
        local = _evenly(*target.local, count - global_count, seed)
        drawn = np.sort(np.concatenate([local, _evenly(*pool, global_count, seed + 1)]))
        return _weigh(
            drawn, *target.local, len(local), global_count, self.masses, max(self.nodes / most_nodes, 1)
        )


def _pools_by_type(rows: I32, weights: F32, types: I32) -> list[Pool]:
    """The rows must be distinct."""
    by_row = np.argsort(rows)
    by_type, bounds = group(types.take(rows.take(by_row)), handles.TYPES)
    rows, weights, cuts = rows.take(by_row.take(by_type)), weights.take(by_row.take(by_type)), bounds.tolist()
    return [Pool.of(rows[first:last], weights[first:last]) for first, last in itertools.pairwise(cuts)]


@kernel("Tuple((f4[:, ::1], i4[::1], f4[::1]))(i8[::1], i4[::1], f4[::1], i4[::1], f4[::1])")
def _sum_by_head(bounds: I64, heads: I32, weights: F32, types: I32, scratch: F32) -> tuple[F32, I32, F32]:
    """Each node's share of each type, and the distinct heads of all the arcs with their summed weights."""
    shares = np.zeros((handles.TYPES, len(bounds) - 1), np.float32)
    distinct, count = np.empty(len(heads) + 1, np.int32), 0
    for node in range(len(bounds) - 1):
        for arc in range(bounds[node], bounds[node + 1]):
            head, weight = heads[arc], weights[arc]
            distinct[count] = head
            count += (scratch[head] == 0) & (weight > 0)
            scratch[head] += weight
            shares[types[head], node] += weight
    summed = scratch[distinct[:count]]
    scratch[distinct[:count]] = 0
    return shares, distinct[:count], summed


@kernel("i4[::1](i4[::1], f8[::1], i8, i8)")
def _evenly(rows: I32, running: F64, count: int, seed: int) -> I32:
    """Systematic sampling: evenly spaced marks from a random start, which vary less than separate draws."""
    start, drawn, at = fraction(mix(seed, 0)), np.empty(count, np.int32), 0
    for i in range(count):
        while running[at] < (i + start) / count:
            at += 1
        drawn[i] = rows[at]
    return drawn


@kernel("Tuple((i4[::1], f4[::1]))(i4[::1], i4[::1], f8[::1], i8, i8, f4[::1], f8)")
def _weigh(
    drawn: I32, local: I32, running: F64, local_count: int, global_count: int, masses: F32, scale: float
) -> tuple[I32, F32]:
    """Merge repeats among the sorted `drawn`. A row could have come from either pool, so both count."""
    rows, weights, count, at = np.empty(len(drawn), np.int32), np.zeros(len(drawn), np.float32), 0, 0
    for i, row in enumerate(drawn):
        if not i or row != drawn[i - 1]:
            rows[count], count = row, count + 1
        while at < len(local) - 1 and local[at] < row:
            at += 1
        probability = running[at] - (running[at - 1] if at else 0) if local[at] == row else 0.0
        mass = min(masses[row] * scale, 1)
        weights[count - 1] += mass / (local_count * probability + global_count * mass + 1e-30)
    return rows[:count], weights[:count]
