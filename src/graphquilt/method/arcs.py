"""Neighbourhoods. An *arc* is an edge as one of its ends sees it; so each edge gives two arcs."""

from typing import Any, NamedTuple, Self, cast

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32, F64, I8, I32, I64, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import bounds_of, group
from graphquilt.kernels.randomness import fraction, mix
from graphquilt.kernels.simd import prefetch_item

MOST_ARCS = 1024
"""About how many arcs a hub keeps. Its edges all survive as arcs of their other ends."""
ARCS = "i8[::1], i4[::1], f4[::1]"
"""The three arrays of `Arcs`, in a kernel's signature."""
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

    def of_tails(self, kept: Mask) -> "Arcs":
        """The other nodes keep their rows, and have no arcs."""
        theirs = self.of_nodes(np.flatnonzero(kept).astype(np.int32))
        return theirs._replace(bounds=bounds_of(self.counts() * kept))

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

    def sums(self, table: I8) -> F32:
        """For each node, the sum over its arcs of the weight times the head's vector in the table."""
        return fixed_point.weighted_sums(table, self.bounds, self.heads, self.weights)

    def normalised(self, by_head: F32) -> "Arcs":
        """With each weight scaled by a factor for its head, and then so that a node's weights sum to 1."""
        weights = np.empty_like(self.weights)
        _normalise(self.bounds, self.heads, self.weights, by_head, weights)
        return self._replace(weights=weights)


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


@kernel(f"i8[::1]({ARCS})")
def count_neighbours(bounds: I64, heads: I32, weights: F32) -> I64:
    """About how many arcs `neighbourhoods` would leave each node. A pair is held out whole, or not at all."""
    counts = np.empty(len(bounds) - 1, np.int64)
    for node in range(len(counts)):
        its, their = heads[bounds[node] : bounds[node + 1]], weights[bounds[node] : bounds[node + 1]]
        count = int(len(its) > 0 and their[0] > 0)
        for arc in range(1, len(its)):
            count += (its[arc] != its[arc - 1]) & (their[arc] > 0)
        counts[node] = min(count, MOST_ARCS)
    return counts


@kernel(f"void({ARCS}, f4[::1], f4[::1])")
def _normalise(bounds: I64, heads: I32, weights: F32, by_head: F32, result: F32) -> None:
    for node in range(len(bounds) - 1):
        arcs = range(np.uint64(bounds[node]), np.uint64(bounds[node + 1]))
        whole = 1e-30
        for arc in arcs:
            prefetch_head(by_head, heads, np.int64(arc))  # type: ignore[arg-type]
            result[arc] = weights[arc] * by_head[np.uint32(heads[arc])]
            whole += result[arc]
        scale = np.float32(1 / whole)
        for arc in arcs:
            result[arc] *= scale


@inline
def _merge(raw: Arcs, node: int, kinds: I32, repeats: I32, factors: F64, heads: I32, sums: F64) -> int:
    """Write the node's distinct heads, and the sum of each one's arcs, and return how many there are.

    A sum is negated if its head is the first to bring some kind.
    """
    bounds, raw_heads, weights = raw
    first = np.uint64(bounds[node])
    end = np.uint64(bounds[node + 1])
    for arc in range(first, end):
        factors[np.uint32(kinds[arc])] = 0
    for arc in range(first, end):
        factors[np.uint32(kinds[arc])] -= np.float64(weights[arc]) * repeats[arc]
    count = 0
    last = -1
    total = 0.0
    sign = 1.0
    for arc in range(first, end):
        if weights[arc] > 0:
            kind = np.uint32(kinds[arc])
            is_same = raw_heads[arc] == last
            sign = sign if is_same else 1.0
            if factors[kind] < 0:  # It is still the kind's weight, negated.
                factors[kind] = 1 / np.sqrt(np.sqrt(-factors[kind]))
                sign = -1.0
            total = total * is_same + factors[kind] * weights[arc] * repeats[arc]
            count += not is_same
            heads[np.uint64(count - 1)] = last = raw_heads[arc]
            sums[np.uint64(count - 1)] = sign * total
    return count


@kernel(f"Tuple(({ARCS}))(Tuple(({ARCS})), i4[::1], i4[::1], i8[::1], f4[::1], i8)")
def _neighbourhoods(
    raw: Arcs, kinds: I32, repeats: I32, names: I64, shares: F32, seed: int
) -> tuple[I64, I32, F32]:
    bounds = np.zeros(len(shares) + 1, np.int64)
    heads = np.empty(len(kinds), np.int32)
    weights = np.empty(len(kinds), np.float32)
    factors = np.zeros(kinds.max() + 1 if len(kinds) else 0)
    most = np.diff(raw[0]).max() if len(shares) else 0
    merged = np.empty(most, np.int32)
    sums = np.empty(most)
    done = np.uint64(0)
    for node in range(len(shares)):
        count = _merge(raw, node, kinds, repeats, factors, merged, sums) if shares[node] else 0
        whole = 0.0
        for at in range(count):
            whole += abs(sums[at])
        quota = MOST_ARCS * shares[node]
        is_thinned = count > quota
        scale = (quota if is_thinned or shares[node] < 1 else count) / whole
        for at in range(count):
            weight = abs(sums[at]) * scale
            if is_thinned and weight < 1 and sums[at] > 0:
                if fraction(mix(mix(seed, names[node]), names[merged[at]])) >= weight:
                    continue
                weight = 1
            heads[done] = merged[at]
            weights[done] = max(weight, 1e-6)
            done += np.uint64(1)
        bounds[node + 1] = done
    return bounds, heads[:done], weights[:done]


def neighbourhoods(raw: Arcs, kinds: I32, repeats: I32, names: I64, shares: F32, seed: int) -> Arcs:
    """One arc for each pair, with a mean weight of 1 around each node.

    Each node's raw arcs must be in order of head. They are this share of all that it has, and each counts
    for so many `repeats`. A kind of arc that holds the share s of a node's weight counts as s^3/4, so that a
    few purchases are not drowned by many views.

    A hub keeps a sample with the same expected weights, which is drawn by the `names` of the rows. Its first
    arc of each kind is always kept, so that a rare relation survives.
    """
    return Arcs(*_neighbourhoods(cast(Arcs, tuple(raw)), kinds, repeats, names, shares, seed))
