"""Balanced graph partitioning by label propagation, seeded by recursive bisection of the landmarks.

In each round a node's neighbours vote for the partitions that they are in, and the node *bids* for those
with the most votes. Each partition has a *price*, and the node goes where its bid minus the price is highest.
A crowded partition raises its price, and an empty one lowers it below zero. Prices are found from a small
sample of the bids, so the workers need to share only one number for each partition.
"""

from typing import Annotated

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64, Columns, Mask, Width
from graphquilt.kernels.compiling import kernel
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

_ALL_VOTES = 1024
"""The votes of all of a node's neighbours add up to this."""
_MOST_SPARE_VOTES = 31
"""The random bid has up to so many votes. Every other bid is given more, so that it wins at equal prices."""
_MOST_NOISE = 15
"""Up to so many votes are added to a bid at random, so that a price can move some of many identical nodes."""
_FIRST_RATE = 1500.0
_LAST_RATE = 20.0
"""A price changes by so many votes for each unit of excess load. The first rate can outbid all of a node's
votes, and the last can divide a crowd of nodes that differ only by noise."""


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


class Planes(Columns):
    """The planes of a bisection. Plane p divides a range of partitions into those below p and the rest."""

    axes: Annotated[F32, Width(DIMENSION)]
    thresholds: F32

    def find(self, vectors: F32) -> I32:
        """The partition of each vector."""
        return _descend(self.axes, self.thresholds, vectors)


@kernel("i4[::1](f4[:, ::1], f4[::1], f4[:, ::1])")
def _descend(axes: F32, thresholds: F32, vectors: F32) -> I32:
    labels = np.empty(len(vectors), np.int32)
    for row in range(len(vectors)):
        first = 0
        end = len(axes)
        while end - first > 1:
            plane = (first + end) // 2
            if dot(vectors, row, axes, plane) < thresholds[plane]:
                end = plane
            else:
                first = plane
        labels[row] = first
    return labels


def bisect(vectors: F32, work: I64, partitions: int, seed: int) -> tuple[I32, Planes]:
    """Halve the vectors again and again, into compact partitions of equal work.

    Returns their labels, and the planes by which other vectors can be given one.
    """
    labels = np.zeros(len(vectors), np.int32)
    planes = Planes(np.zeros((partitions, DIMENSION), np.float32), np.zeros(partitions, np.float32))
    pending = [(np.arange(len(vectors), dtype=np.int32), 0, partitions)]
    while pending:
        members, first, end = pending.pop()
        if end - first == 1 or len(members) < 2:
            labels[members] = first
            continue
        plane = (first + end) // 2
        planes.axes[plane], positions = main_axis(vectors, members, seed)
        order = np.argsort(positions, kind="stable")
        members = members[order]
        running = np.cumsum(work[members])
        middle = np.searchsorted(running, running[-1] * (plane - first) // (end - first), side="right")
        planes.thresholds[plane] = positions[order[middle]]
        pending += [(members[:middle], first, plane), (members[middle:], plane, end)]
    return labels, planes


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
            count += (tally[place] == 0) & (weights[arc] > 0)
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
    """Whether each node outranks all its neighbours, by degree and then by handle. Each component has one."""
    found = np.ones(len(bounds) - 1, np.bool_)
    for row in range(len(found)):
        rank = nodes[row] & handles.GRADE_BITS, nodes[row]
        for head in heads[bounds[row] : bounds[row + 1]]:
            if (nodes[head] & handles.GRADE_BITS, nodes[head]) > rank:
                found[row] = False
                break
    return found


def have_heard_votes(bids: I32) -> Mask:
    """Whether each node has any bid but its random one."""
    return np.asarray(bids[:, 0] != bids[:, -1])


@kernel("i4[::1](i4[:, ::1], i4[::1])")
def choose(bids: I32, prices: I32) -> I32:
    """For each node, the partition where its bid minus the price is highest."""
    labels = np.empty(len(bids), np.int32)
    for node in range(len(bids)):
        best = -(1 << 60)
        for rank in range(BIDS):
            offer = bids[node, rank]
            best = max(best, offer - (prices[offer & _PARTITION_BITS] << _VOTES_SHIFT))
        labels[node] = best & _PARTITION_BITS
    return labels


def sample_by_work(work: I64, count: int) -> I64:
    """Choose `count` rows, with repeats, so that each stands for an equal share of the work."""
    running = np.cumsum(work)
    marks = (np.arange(count if work.any() else 0) + 0.5) * work.sum() // max(count, 1)
    return np.asarray(np.searchsorted(running, marks, side="right"))


def find_prices(sample: I32, partitions: int, slack: float = 0) -> I32:
    """Find prices at which each partition wins about an even share of the sampled bids.

    A price stays at zero unless it is needed, since any other price moves nodes away from their neighbours.
    `slack` widens the range of loads that counts as even, at both ends.
    """
    prices = np.zeros(partitions, np.int32)
    rate = _FIRST_RATE
    while rate > _LAST_RATE:
        wins = np.bincount(choose(sample, prices), minlength=partitions)
        load = (wins * partitions / max(len(sample), 1)).clip(max=2)  # More would overshoot beyond recovery.
        toll = prices + rate * (load - tuning.MOST_LOAD - slack)
        subsidy = prices + rate * (load - tuning.LEAST_LOAD + slack)
        prices = np.rint(toll.clip(min=0) + subsidy.clip(max=0)).astype(np.int32)
        rate *= 0.9
    return prices


def work_of_landmarks(nodes: I64) -> I64:
    """How much work each landmark will attract to its partition.

    A landmark with more edges attracts more nodes, but a hub attracts few for its degree, because its
    neighbours lie everywhere. If hubs counted in full, some partitions would get only hubs.
    """
    return np.sqrt(np.minimum(handles.degrees(nodes), MOST_ARCS)).astype(np.int64)
