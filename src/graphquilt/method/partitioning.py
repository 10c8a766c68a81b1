"""Balanced graph partitioning by label propagation, seeded by recursive bisection of the landmarks.

In each round a node's neighbours vote for the partitions that they are in, and the node *bids* for those
with the most votes. Each partition has a *price*, and the node goes where its bid minus the price is highest.
A crowded partition raises its price, and an empty one lowers it below zero. Prices are found from a small
sample of the bids, so the workers need to share only one number for each partition.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Annotated

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64, Columns, Mask, Width
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.linalg import add_scaled, dot, inverse_length, set_scaled
from graphquilt.kernels.randomness import below, fraction, mix
from graphquilt.method import handles, tuning
from graphquilt.method.arcs import MOST_ARCS, Arcs, prefetch_head
from graphquilt.settings import DIMENSION

NOWHERE = -1
"""The label of a node that does not vote."""


BIDS = 4
"""A node bids for the three partitions with the most votes, and for one at random, so that prices can move
it out of a crowded region or into an empty partition."""
_VOTES_SHIFT = 16
_PARTITION_BITS = (1 << _VOTES_SHIFT) - 1
"""A bid is one integer, with its votes above its partition, so that the larger integer is the higher bid."""

LANDMARK_BIDS_PER_PARTITION = 200
"""The size of the sample from which the prices of those votes are found."""

_ALL_VOTES = 1024
"""The votes of all of a node's neighbours add up to this."""
_MOST_SPARE_VOTES = 31
"""The random bid has up to so many votes. Every other bid is given more, so that it wins at equal prices."""
_MOST_NOISE = 15
"""Up to so many votes are added to a bid at random, so that a price can move some of many identical nodes."""
_FEW = 3
"""The centre of a small component has at most so many neighbours, or they have at most so many edges each."""
_GRADE_OF_FEW = int(np.searchsorted(handles.DEGREES, _FEW, side="right")) - 1


@kernel("UniTuple(f4[::1], 2)(f4[:, ::1], i4[::1], i8)")
def main_axis(vectors: F32, members: I32, seed: int) -> tuple[F32, F32]:
    """An axis that separates the members well, found by 2-means on a sample, and their positions along it."""
    work = np.zeros((3, DIMENSION), np.float32)
    mean, axis, next_axis = 0, 1, 2  # The rows of `work`.
    stride = len(members) // 2048 + 1
    for i in range(0, len(members), stride):
        add_scaled(work, mean, stride / len(members), vectors, members[i])
        add_scaled(work, axis, fraction(mix(seed, i)) - 0.5, vectors, members[i])
    for _ in range(12):
        middle = dot(work, mean, work, axis)
        balance = 0.0
        set_scaled(work, next_axis, 0, work, mean)
        for i in range(0, len(members), stride):
            side = 1.0 if dot(vectors, members[i], work, axis) > middle else -1.0
            add_scaled(work, next_axis, side, vectors, members[i])
            balance += side
        add_scaled(work, next_axis, -balance, work, mean)
        set_scaled(work, axis, inverse_length(work, next_axis), work, next_axis)
    places = np.empty(len(members), np.float32)
    for i, member in enumerate(members):
        places[i] = dot(vectors, member, work, axis)
    return work[axis], places


def _halve(vectors: F32, members: I32, work: I64, partitions: int, seed: int) -> tuple[F32, float, I32, I32]:
    """An axis, the position on it that halves the work, and the members below and above that position."""
    axis, places = main_axis(vectors, members, seed)
    order = np.argsort(places, kind="stable")
    members = members[order]
    running = np.cumsum(work[members])
    middle = np.searchsorted(running, running[-1] * (partitions // 2) // partitions, side="right")
    return axis, places[order[min(middle, len(order) - 1)]], members[:middle], members[middle:]


def bisect(vectors: F32, work: I64, partitions: int, seed: int) -> I32:
    """Halve the vectors again and again, into compact partitions of equal work. Returns their labels."""
    labels = np.zeros(len(vectors), np.int32)
    pending = [(np.arange(len(vectors), dtype=np.int32), 0, partitions)]
    while pending:
        members, first, count = pending.pop()
        if count == 1 or len(members) < 2:
            labels[members] = first
            continue
        _, _, lower, upper = _halve(vectors, members, work, count, seed)
        pending += [(lower, first, count // 2), (upper, first + count // 2, count - count // 2)]
    return labels


class Regions(Columns):
    """The first levels of a bisection, as a tree of planes. Its leaves can be bisected further in parallel.

    Plane 1 is the root, and plane i has the children 2i and 2i + 1. Plane 0 is not used.
    """

    axes: Annotated[F32, Width(DIMENSION)]
    thresholds: F32
    partitions: I64
    """How many partitions each region is to be divided into."""

    @classmethod
    def fit(cls, sample: F32, work: I64, partitions: int, most: int, seed: int) -> "Regions":
        """`most` is a power of two. There are fewer regions than that only if there are fewer partitions."""
        count = min(most, 1 << (partitions.bit_length() - 1))
        axes = np.zeros((count, DIMENSION), np.float32)
        thresholds = np.zeros(count, np.float32)
        nodes = {1: (np.arange(len(sample), dtype=np.int32), partitions)}
        for plane in range(1, count):
            members, share = nodes.pop(plane)
            lower = upper = members
            if len(members):
                axes[plane], thresholds[plane], lower, upper = _halve(sample, members, work, share, seed)
            nodes |= {2 * plane: (lower, share // 2), 2 * plane + 1: (upper, share - share // 2)}
        return cls(axes, thresholds, np.array([share for _, share in nodes.values()], np.int64))

    def find(self, vectors: F32) -> I32:
        """The region of each vector."""
        return _descend(self.axes, self.thresholds, vectors)


@kernel("i4[::1](f4[:, ::1], f4[::1], f4[:, ::1])")
def _descend(axes: F32, thresholds: F32, vectors: F32) -> I32:
    regions = np.empty(len(vectors), np.int32)
    for row in range(len(vectors)):
        plane = 1
        while plane < len(axes):
            plane = 2 * plane + (dot(vectors, row, axes, plane) >= thresholds[plane])
        regions[row] = plane - len(axes)
    return regions


def firm_bids(labels: I32) -> I32:
    """Bids that keep each node in the given partition, whatever the prices are."""
    return labels.repeat(BIDS).reshape(-1, BIDS)


@kernel("i4[:, ::1](i8[::1], i4[::1], f4[::1], i4[::1], b1[::1], i8, i8)")
def _bid(bounds: I64, heads: I32, weights: F32, labels: I32, pinned: Mask, partitions: int, seed: int) -> I32:
    bids = np.empty((len(bounds) - 1, BIDS), np.int32)
    # A partition is tallied at its number plus 1. NOWHERE is then tallied too, which saves a branch.
    tally = np.zeros(partitions + 1, np.float32)
    named = np.empty(partitions + 2, np.int32)
    for node in range(len(bids)):
        own_place = labels[node] + 1
        named[0] = own_place
        tally[own_place] = 1e-30  # It is not zero, so it will not be named twice.
        count = 1
        whole = 1e-20
        for arc in range(bounds[node], bounds[node + 1]):
            prefetch_head(labels, heads, arc)
            place = labels[heads[arc]] + 1
            named[count] = place
            count += tally[place] == 0
            tally[place] += weights[arc]
            whole += weights[arc]

        draw = mix(seed, node)
        own_vote = tuning.OWN_VOTE + pinned[node]
        spare = ((draw & _MOST_SPARE_VOTES) << _VOTES_SHIFT) | below(draw, partitions)
        first = second = third = spare
        for place in named[:count]:
            share = tally[place] / whole + (own_vote if place == own_place else 0)
            tally[place] = 0
            noise = mix(draw, place) & _MOST_NOISE
            votes = int(share * _ALL_VOTES) + _MOST_SPARE_VOTES + 1 + noise
            offer = (votes << _VOTES_SHIFT) | (place - 1)  # For NOWHERE this is -1, which never wins.
            third = max(third, min(second, offer))
            second = max(second, min(first, offer))
            first = max(first, offer)
        bids[node] = first, second, third, spare
    return bids


def bid(arcs: Arcs, labels: I32, pinned: Mask, partitions: int, seed: int) -> I32:
    """Each node's bids, with the shape (nodes, BIDS).

    `labels` has a partition, or NOWHERE, for the nodes and then for the other heads of their arcs. A `pinned`
    node's own vote counts for more than all its neighbours' votes, so only a price can move it.
    """
    return _bid(arcs.bounds, arcs.heads, arcs.weights, labels, pinned, partitions, seed)


@kernel("b1[::1](i8[::1], i4[::1], f4[::1], i8[::1])")
def above_their_neighbours(bounds: I64, heads: I32, weights: F32, nodes: I64) -> Mask:
    """Whether each node has a higher degree than most of its neighbours of other types, counted by weight."""
    above = np.empty(len(bounds) - 1, np.bool_)
    for row in range(len(above)):
        margin = 0.0
        grade = nodes[row] & handles.GRADE_BITS
        for arc in range(bounds[row], bounds[row + 1]):
            prefetch_head(nodes, heads, arc)
            head = nodes[heads[arc]]
            is_other_type = ((head ^ nodes[row]) & handles.TYPE_BITS) != 0
            margin += weights[arc] * (np.sign(grade - (head & handles.GRADE_BITS)) * is_other_type)
        above[row] = margin > 0
    return above


@kernel("b1[::1](i8[::1], i4[::1], i8[::1])")
def centres(bounds: I64, heads: I32, nodes: I64) -> Mask:
    """Whether each node looks like the centre of a small component: none of its neighbours outranks it.

    Nodes rank by degree, and then by handle. A centre must stay put while the others vote. Otherwise the two
    sides of a pair, a star or a path would swap partitions in every round, and never be trained together.
    """
    found = np.zeros(len(bounds) - 1, np.bool_)
    for row in range(len(found)):
        rank = nodes[row] & handles.GRADE_BITS, nodes[row]
        highest_grade = rank[0] if bounds[row + 1] - bounds[row] <= _FEW else _GRADE_OF_FEW
        for arc in range(bounds[row], bounds[row + 1]):
            prefetch_head(nodes, heads, arc)
            grade = nodes[heads[arc]] & handles.GRADE_BITS
            found[row] = grade <= highest_grade and (grade, nodes[heads[arc]]) <= rank
            if not found[row]:
                break
    return found


@inline
def _best_bid(bids: I32, node: int, prices: I32) -> int:
    best = -(1 << 60)
    for place in range(BIDS):
        offer = bids[node, place]
        price = prices[offer & _PARTITION_BITS]
        best = max(best, offer - (price << _VOTES_SHIFT))
    return best & _PARTITION_BITS


@kernel("i4[::1](i4[:, ::1], i4[::1])")
def choose(bids: I32, prices: I32) -> I32:
    """For each node, the partition where its bid minus the price is highest."""
    labels = np.empty(len(bids), np.int32)
    for node in range(len(bids)):
        labels[node] = _best_bid(bids, node, prices)
    return labels


@kernel("i8[::1](i4[::1], i4[:, ::1])")
def _count_wins(prices: I32, bids: I32) -> I64:
    wins = np.zeros(len(prices), np.int64)
    for node in range(len(bids)):
        wins[_best_bid(bids, node, prices)] += 1
    return wins


def _wins(bids: I32, prices: I32, threads: int) -> I64:
    """How many of the bids each partition wins."""
    with ThreadPoolExecutor(threads) as pool:
        return np.asarray(sum(pool.map(partial(_count_wins, prices), np.array_split(bids, threads))))


def sample_by_work(work: I64, count: int) -> I64:
    """Choose `count` rows, with repeats, so that each stands for an equal share of the work."""
    running = np.cumsum(work)
    marks = (2 * np.arange(count if len(work) else 0) + 1) * work.sum() // (2 * count)
    return np.asarray(np.searchsorted(running, marks, side="right"))


def find_prices(sample: I32, prices: I32, threads: int = 1, slack: float = 0) -> I32:
    """Adjust the prices until each partition wins about an even share of the sampled bids.

    A price stays at zero unless it is needed, since any other price moves nodes away from their neighbours.
    `slack` widens the range of loads that counts as even, at both ends.
    """
    if not len(sample):
        return prices
    partitions = len(prices)
    least = tuning.LEAST_LOAD - slack
    most = tuning.MOST_LOAD + slack
    steps = np.full(partitions, 16.0)
    trend = np.zeros(partitions)
    for _ in range(40):
        load = _wins(sample, prices, threads) * partitions / len(sample)
        rising = (load > most) | ((prices < 0) & (load > least + tuning.LOAD_TOLERANCE))
        falling = (load < least) | ((prices > 0) & (load < most - tuning.LOAD_TOLERANCE))
        direction = rising.astype(np.float64) - falling
        # A step grows while the price keeps going one way, and shrinks once the price has overshot.
        steps = np.clip(steps * np.where(direction * trend > 0, 1.3, 0.5), 1, 128)
        prices = prices + np.rint(direction * steps).astype(np.int32)
        trend = direction
    return prices


@kernel("f4[::1](i8[::1], i4[::1], f4[::1], i4[::1])")
def _weights_between_types(bounds: I64, heads: I32, weights: F32, types: I32) -> F32:
    raised = weights.copy()
    for node in range(len(bounds) - 1):
        same = 0.0
        other = 1e-20
        for arc in range(bounds[node], bounds[node + 1]):
            if types[heads[arc]] == types[node]:
                same += weights[arc]
            else:
                other += weights[arc]
        gain = min(max(tuning.WEIGHT_OF_OTHER_TYPES * same / other, 1.0), tuning.MOST_GAIN_OF_A_LINK)
        for arc in range(bounds[node], bounds[node + 1]):
            if types[heads[arc]] != types[node]:
                raised[arc] *= gain
    return raised


def tie_types_together(links: Arcs, types: I32) -> Arcs:
    """Strengthen a landmark's links to other types, if they are weak beside those to its own type.

    Most links join two landmarks of one type, such as two products with the same buyers. Yet most edges join
    different types, and a cut that separated the products from their buyers would cut all of those.
    """
    return links._replace(weights=_weights_between_types(links.bounds, links.heads, links.weights, types))


def work_of_landmarks(degrees: F32) -> I64:
    """How much work each landmark will attract to its partition.

    A landmark with more edges attracts more nodes, but a hub attracts few for its degree, because its
    neighbours lie everywhere. If hubs counted in full, some partitions would get only hubs.
    """
    return np.sqrt(np.minimum(degrees, MOST_ARCS)).astype(np.int64)
