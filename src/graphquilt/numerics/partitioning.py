"""The cut: seeded by bisecting the frame, refined by votes, and balanced by prices.

Each round, a node's hyperedge votes on where the node should be, which gives it a few *bids*. The Social
Hash Partitioner keeps the balance by pairing moves through a master. Here a crowded partition charges a
price instead, found from a small sample of the bids, so that only one number a partition is shared.
"""

from typing import NamedTuple

import numpy as np

from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.chance import below, fraction, mix
from graphquilt.numerics.kernel import F32, I32, I64, kernel
from graphquilt.numerics.linalg import add_scaled, dot, inverse_length, set_scaled
from graphquilt.settings import DIMENSION
from graphquilt.tune import T

NOWHERE = -1
BIDS = 4
_FULL_VOTE = 1023
_SLACK = T("slack", 1.05)
_LOYALTY = T("loyal", 0.1)


class Bids(NamedTuple):
    partitions: I32
    """(nodes, 4): the three most voted for, and one at random, so that a crowd can always disperse."""
    votes: I32
    """(nodes, 4): their shares of the node's hyperedge, in 1023."""


@kernel("f4[::1](f4[:, ::1], i4[::1], i8)")
def _main_axis(vectors: F32, members: I32, seed: int) -> F32:
    """Where members lie along an axis that parts them well, found by 2-means on a sample."""
    axis, stride = np.zeros((3, DIMENSION), np.float32), len(members) // 2048 + 1
    for i in range(0, len(members), stride):
        add_scaled(axis, 0, stride / len(members), vectors, members[i])
        add_scaled(axis, 1, fraction(mix(seed, i)) - 0.5, vectors, members[i])
    for _ in range(12):
        middle, balance = dot(axis, 0, axis, 1), 0.0
        set_scaled(axis, 2, 0, axis, 0)
        for i in range(0, len(members), stride):
            side = 1.0 if dot(vectors, members[i], axis, 1) > middle else -1.0
            add_scaled(axis, 2, side, vectors, members[i])
            balance += side
        add_scaled(axis, 2, -balance, axis, 0)
        set_scaled(axis, 1, inverse_length(axis, 2), axis, 2)
    places = np.empty(len(members), np.float32)
    for i, member in enumerate(members):
        places[i] = dot(vectors, member, axis, 1)
    return places


def bisect(vectors: F32, work: I64, partitions: int, seed: int) -> I32:
    """Partitions of equal work, whose vectors lie close together."""
    labels = np.zeros(len(vectors), np.int32)
    pending = [(np.arange(len(vectors), dtype=np.int32), 0, partitions)]
    while pending:
        members, first, count = pending.pop()
        if count == 1 or len(members) < 2:
            labels[members] = first
            continue
        members = members[np.argsort(_main_axis(vectors, members, seed), kind="stable")]
        running, half = np.cumsum(work[members]), count // 2
        middle = np.searchsorted(running, running[-1] * half // count, side="right")
        pending += [(members[:middle], first, half), (members[middle:], first + half, count - half)]
    return labels


@kernel("UniTuple(i4[:, ::1], 2)(i8[::1], i4[::1], f4[::1], i4[::1], i4[::1], i8, i8, f8)")
def _bid(
    bounds: I64,
    heads: I32,
    weights: F32,
    voters: I32,
    current: I32,
    partitions: int,
    seed: int,
    loyalty: float,
) -> tuple[I32, I32]:
    choices, votes = np.empty((len(current), BIDS), np.int32), np.empty((len(current), BIDS), np.int32)
    tally, named = np.zeros(partitions + 1, np.float32), np.empty(partitions + 2, np.int32)
    for node in range(len(current)):
        count, whole, own = 0, 1e-20, mix(seed, node)
        for arc in range(bounds[node], bounds[node + 1]):
            label = voters[heads[arc]] + 1  # NOWHERE is tallied too, which spares a branch
            named[count] = label
            count += tally[label] == 0
            tally[label] += weights[arc]
            whole += weights[arc]
        for place in range(BIDS):  # the jitter lets a price move part of a crowd of like nodes
            choices[node, place], votes[node, place] = (
                below(mix(own, place), partitions),
                mix(own, place) & 31,
            )
        for label in named[:count]:
            share = tally[label] / whole + (loyalty if label - 1 == current[node] else 0)
            vote, place, tally[label] = int(share * _FULL_VOTE) + 32 + (mix(own, -label) & 15), BIDS - 2, 0
            if label and vote > votes[node, place]:
                while place and vote > votes[node, place - 1]:
                    choices[node, place], votes[node, place] = (
                        choices[node, place - 1],
                        votes[node, place - 1],
                    )
                    place -= 1
                choices[node, place], votes[node, place] = label - 1, vote
    return choices, votes


def bid(arcs: Arcs, voters: I32, current: I32, partitions: int, seed: int) -> Bids:
    """`voters` is the partition of each head and `current` that of each node; either may be NOWHERE."""
    return Bids(*_bid(*arcs, voters, current, partitions, seed, _LOYALTY))


@kernel("i4[::1](i4[:, ::1], i4[:, ::1], i4[::1])")
def choose(partitions: I32, votes: I32, prices: I32) -> I32:
    """Each node's best bid, after prices."""
    labels = np.empty(len(partitions), np.int32)
    for node in range(len(partitions)):
        best = -(1 << 60)
        for place in range(BIDS):
            label = partitions[node, place]
            best = max(best, (votes[node, place] - prices[label]) << 16 | label)
        labels[node] = best & 0xFFFF
    return labels


def sample_by_work(work: I64, count: int) -> I64:
    """`count` rows, each standing for an equal share of the work."""
    running = np.cumsum(work)
    marks = (2 * np.arange(count if len(work) else 0) + 1) * work.sum() // (2 * count)
    return np.searchsorted(running, marks, side="right")


def clear_market(sample: Bids, prices: I32) -> I32:
    """Starting from `prices`, find some at which no partition draws much more than its share of the bids."""
    partitions = len(prices)
    capacity = _SLACK * len(sample.votes) / partitions
    steps, trend = np.full(partitions, 16.0), np.zeros(partitions)
    for _ in range(int(T("market", 40))):
        excess = np.bincount(choose(*sample, prices), minlength=partitions) / capacity - 1
        direction = np.where(excess > 0, 1, np.where((excess < -0.02) & (prices > 0), -1, 0))
        # Stride out while a price keeps going one way; shorten the step once it has overshot.
        steps = np.clip(steps * np.where(direction * trend > 0, 1.3, 0.5), 1, 128)
        prices, trend = np.maximum(prices + direction * steps, 0).astype(np.int32), direction
    return prices


def refine(arcs: Arcs, labels: I32, work: I64, partitions: int, seed: int) -> I32:
    """The same rounds, on a graph that fits in one process."""
    prices, sample = np.zeros(partitions, np.int32), sample_by_work(work, min(len(work), 200 * partitions))
    for turn in range(int(T("refine", 4))):
        bids = bid(arcs, labels, labels, partitions, seed ^ turn)
        prices = clear_market(Bids(bids.partitions[sample], bids.votes[sample]), prices)
        labels = choose(*bids, prices)
    return labels
