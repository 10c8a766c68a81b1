"""Neighbourhoods. An *arc* is an edge as one of its ends sees it; so each edge gives two arcs."""

from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32, I8, I32, I64, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import bounds_of, group, scatter, spread, take
from graphquilt.kernels.randomness import fraction, mix
from graphquilt.kernels.simd import prefetch_item

MOST_ARCS = 1024
"""About how many arcs a hub keeps. Its edges all survive as arcs of their other ends."""
ARCS = "i8[::1], i4[::1], f4[::1]"
"""The three arrays of `Arcs`, in a kernel's signature."""
_BLOCK_BITS = 8
_NEXT_BLOCK = 16_384
"""About how far the next block's arcs are. A processor cannot foresee reads that jump about in a block."""
_SMALLEST_TABLE = 2048
_HEAVIEST = 3e38
"""About the largest float32."""
_ARCS_AHEAD = 128
_NODES_AHEAD = 24


@inline
def prefetch_head(by_row: NDArray[Any], heads: I32, arc: int) -> None:
    """For a kernel that reads by_row[heads[arc]] for every arc, and would otherwise wait for each."""
    prefetch_item(by_row, heads[np.uint64(min(arc + _ARCS_AHEAD, len(heads) - 1))])


class Arcs(NamedTuple):
    """Node i has the arcs bounds[i]:bounds[i + 1]."""

    bounds: I64
    heads: I32
    weights: F32

    @classmethod
    def of(cls, tails: I32, heads: I32, weights: F32, nodes: int) -> Self:
        order, bounds = group(tails, nodes)
        return cls(bounds, heads.take(order), weights.take(order))

    @property
    def nodes(self) -> int:
        return len(self.bounds) - 1

    def counts(self) -> I64:
        return np.diff(self.bounds)

    def tails(self) -> I32:
        return np.repeat(np.arange(self.nodes, dtype=np.int32), self.counts())

    def of_nodes(self, nodes: I32) -> "Arcs":
        starts = self.bounds[nodes]
        counts = self.bounds[nodes + 1] - starts
        chosen = _unfilled(bounds_of(counts))
        _copy_runs(
            starts=starts,
            heads=self.heads,
            weights=self.weights,
            counts=counts,
            new_starts=chosen.bounds,
            new_heads=chosen.heads,
            new_weights=chosen.weights,
        )
        return chosen

    def where(self, kept: Mask) -> "Arcs":
        count = np.count_nonzero(kept)
        bounds = np.zeros_like(self.bounds)
        heads = np.empty(count + 1, np.int32)
        weights = np.empty(count + 1, np.float32)
        _copy_kept(self.bounds, self.heads, self.weights, kept, bounds, heads, weights)
        return Arcs(bounds, heads[:count], weights[:count])

    def joined(self, other: "Arcs") -> "Arcs":
        """Each node's arcs in this, and then those in the other, which may have more nodes."""
        mine = np.pad(self.bounds, (0, other.nodes - self.nodes), "edge")
        both = _unfilled(mine + other.bounds)
        _copy_runs(
            starts=mine,
            heads=self.heads,
            weights=self.weights,
            counts=np.diff(mine),
            new_starts=both.bounds,
            new_heads=both.heads,
            new_weights=both.weights,
        )
        after_mine = mine[1:] + other.bounds[:-1]
        _copy_runs(
            starts=other.bounds,
            heads=other.heads,
            weights=other.weights,
            counts=other.counts(),
            new_starts=after_mine,
            new_heads=both.heads,
            new_weights=both.weights,
        )
        return both

    def split(self, heads: Mask) -> tuple["Arcs", "Arcs"]:
        """The arcs that lead to these heads, and the other arcs. The mask may end before the rows do."""
        is_chosen = _are_among(self.heads, heads)
        return self.where(is_chosen), self.where(~is_chosen)

    def sums(self, table: I8) -> F32:
        """For each node, the sum over its arcs of the weight times the head's vector in the table."""
        return fixed_point.weighted_sums(table, self.bounds, self.heads, self.weights)

    def normalised(self, by_head: F32) -> "Arcs":
        """With each weight scaled by a factor for its head, and then so that a node's weights sum to 1."""
        weights = np.empty_like(self.weights)
        _normalise(self.bounds, self.heads, self.weights, by_head, weights)
        return self._replace(weights=weights)


@kernel("b1[::1](i4[::1], b1[::1])")
def _are_among(rows: I32, chosen: Mask) -> Mask:
    found = np.zeros(len(rows), np.bool_)
    last = len(chosen) - 1
    for i in range(len(rows) if len(chosen) else 0):
        found[i] = chosen[np.uint32(min(rows[i], last))] & (rows[i] <= last)
    return found


def _unfilled(bounds: I64) -> Arcs:
    return Arcs(bounds, np.empty(bounds[-1], np.int32), np.empty(bounds[-1], np.float32))


@kernel(f"void({ARCS}, i8[::1], {ARCS})")
def _copy_runs(
    starts: I64, heads: I32, weights: F32, counts: I64, new_starts: I64, new_heads: I32, new_weights: F32
) -> None:
    """For each i, copy counts[i] arcs from starts[i] to new_starts[i]."""
    for i, count in enumerate(counts):
        later = starts[min(i + _NODES_AHEAD, len(counts) - 1)]
        for arc in range(later, later + 48, 16):
            prefetch_item(heads, arc)
            prefetch_item(weights, arc)
        for step in range(count):
            old = np.uint64(starts[i] + step)
            new = np.uint64(new_starts[i] + step)
            new_heads[new] = heads[old]
            new_weights[new] = weights[old]


@kernel(f"void({ARCS}, b1[::1], {ARCS})")
def _copy_kept(
    bounds: I64, heads: I32, weights: F32, kept: Mask, new_bounds: I64, new_heads: I32, new_weights: F32
) -> None:
    """Every arc is written, and one that is not kept is overwritten by the next. That saves a branch."""
    done = np.uint64(0)
    for node in range(len(bounds) - 1):
        for arc in range(np.uint64(bounds[node]), np.uint64(bounds[node + 1])):
            new_heads[done] = heads[arc]
            new_weights[done] = weights[arc]
            done += np.uint64(kept[arc])
        new_bounds[node + 1] = done


@kernel("i4[::1](i4[::1], i8)")
def count_arcs_in(heads: I32, rows: int) -> I32:
    """How many of the arcs lead to each row."""
    counts = np.zeros(rows, np.int32)
    for arc, head in enumerate(heads):
        prefetch_head(counts, heads, arc)
        counts[head] += 1
    return counts


@kernel(f"void({ARCS}, f4[::1], f4[::1])")
def _normalise(bounds: I64, heads: I32, weights: F32, by_head: F32, result: F32) -> None:
    for arc in range(len(heads)):
        prefetch_head(by_head, heads, arc)
        result[arc] = weights[arc] * by_head[np.uint32(heads[arc])]
    for node in range(len(bounds) - 1):
        around = result[bounds[node] : bounds[node + 1]]
        whole = 1e-30
        for weight in around:
            whole += weight
        around *= 1 / whole


def sample_hubs(tails: I32, relations: I32, weights: F32, degrees: F32, seed: int) -> F32:
    """New weights, 0 for the arcs that hubs drop. Every hub's expected weights are what they were.

    A hub's first arc of each relation is always kept, so that a rare relation survives.
    """
    hubs = np.flatnonzero(degrees > MOST_ARCS)
    hub_of_node = np.full(len(degrees), -1, np.int32)
    hub_of_node[hubs] = np.arange(len(hubs))
    return _sample(
        hubs=take(hub_of_node, tails), relations=relations, weights=weights, degrees=degrees[hubs], seed=seed
    )


@kernel("f4[::1](i4[::1], i4[::1], f4[::1], f4[::1], i8)")
def _sample(hubs: I32, relations: I32, weights: F32, degrees: F32, seed: int) -> F32:
    """hubs[arc] is the row of the arc's tail in `degrees`, or -1 if that is not a hub."""
    sampled = weights.copy()
    arcs = np.flatnonzero(hubs >= 0)
    if not len(arcs):
        return sampled
    arcs_of_hub = np.zeros(len(degrees))
    weight_of_hub = np.zeros(len(degrees))
    seen = np.zeros((len(degrees), relations.max() // 64 + 1), np.int64)  # One bit for each relation.
    for arc in arcs:
        arcs_of_hub[hubs[arc]] += 1
        weight_of_hub[hubs[arc]] += weights[arc]
    for arc in arcs:
        if weights[arc] > 0:
            hub = hubs[arc]
            word = relations[arc] >> 6
            bit = 1 << (relations[arc] & 63)
            probability = MOST_ARCS / degrees[hub] * weights[arc] * arcs_of_hub[hub] / weight_of_hub[hub]
            if seen[hub, word] & bit and probability < 1:
                is_kept = fraction(mix(seed, int(arc))) < probability
                sampled[arc] = min(weights[arc] / probability, _HEAVIEST) if is_kept else 0
            seen[hub, word] |= bit
    return sampled


@inline
def _slot(head: int, heads: I32, first: int, table: I32, mask: int) -> int:
    """The slot of a hash table that has the head's place in `heads`, or that is free for it.

    A slot with a place before `first` was filled for an earlier node and is free, so none need be cleared.
    """
    slot = ((head * 0x9E3779B1) >> 20) & mask  # Fibonacci hashing.
    while table[slot] >= first and heads[table[slot]] != head:
        slot = (slot + 1) & mask
    return slot


@kernel("Tuple((i8[::1], i4[::1], f4[::1]))(i4[::1], i8[::1], i4[::1], f4[::1], i4[::1])")
def _merge(order: I32, bounds: I64, heads: I32, weights: F32, relations: I32) -> tuple[I64, I32, F32]:
    """Node i has the arcs order[bounds[i]:bounds[i + 1]]."""
    new_bounds = np.zeros(len(bounds), np.int64)
    new_heads = np.empty(len(heads), np.int32)
    new_weights = np.zeros(len(heads), np.float32)
    table = np.full(_SMALLEST_TABLE, -1, np.int32)
    masses = np.zeros(relations.max() + 1 if len(relations) else 0)
    done = 0
    for node in range(len(bounds) - 1):
        arcs = order[bounds[node] : bounds[node + 1]]
        size = _SMALLEST_TABLE
        while size < 4 * len(arcs):
            size *= 2
        if size > len(table):
            table = np.full(size, -1, np.int32)
        whole = 0.0
        first = done
        strength = 0.0
        relation = -1
        divisor = 1.0
        for ahead in range(bounds[node] + _NEXT_BLOCK, bounds[node + 1] + _NEXT_BLOCK, 16):
            prefetch_item(heads, ahead)
            prefetch_item(weights, ahead)
            prefetch_item(relations, ahead)
        for arc in arcs:
            masses[relations[arc]] += weights[arc]
            whole += weights[arc]
        for arc in arcs:
            slot = _slot(heads[arc], new_heads, first, table, size - 1)
            if table[slot] < first:
                table[slot] = done
                new_heads[done] = heads[arc]
                done += 1
            if relations[arc] != relation:
                relation = relations[arc]
                divisor = np.sqrt(np.sqrt(masses[relation] / whole))
            share = weights[arc] / whole / divisor
            new_weights[table[slot]] += share
            strength += share
        for arc in arcs:
            masses[relations[arc]] = 0
        for place in range(first, done):
            new_weights[place] = max(new_weights[place] * (done - first) / strength, 1e-6)
        new_bounds[node + 1] = done
    return new_bounds, new_heads[:done], new_weights[:done]


def neighbourhoods(tails: I32, heads: I32, weights: F32, relations: I32, nodes: int) -> Arcs:
    """One arc for each pair, with a mean weight of 1 around each node.

    A relation that holds the share s of a node's weight counts as s^3/4, so that a few purchases are
    not drowned by many views.
    """
    # The arcs are first brought together in blocks of nodes, so that the rest is done within the cache.
    places, _ = spread(tails >> _BLOCK_BITS, (nodes >> _BLOCK_BITS) + 1)
    order, bounds = group(scatter(tails, places), nodes)
    bounds, heads, weights = _merge(
        order,
        bounds,
        heads=scatter(heads, places),
        weights=scatter(weights, places),
        relations=scatter(relations, places),
    )
    return Arcs(bounds, heads, weights)
