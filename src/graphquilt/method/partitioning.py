"""The cut: seeded by bisecting the frame, refined by votes, and balanced by prices.

Each round, a node's hyperedge votes on where the node should be, which gives it a few *bids*. The Social
Hash Partitioner keeps the balance by pairing moves through a master. Here a crowded partition charges a
price instead, found from a small sample of the bids, so that only one number a partition is shared.
"""

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.linalg import add_scaled, dot, inverse_length, set_scaled
from graphquilt.kernels.randomness import below, fraction, mix
from graphquilt.method.arcs import Arcs
from graphquilt.settings import DIMENSION

NOWHERE = -1

WORK_OF_A_NODE = 4
"""A node costs a partition as much as so many arcs."""

BIDS = 4
"""A node bids for the three partitions with most votes, and one at random so that a crowd can always
disperse. A bid is its votes * 2^16 + the partition."""

_ALL_VOTES = 1024
LOYALTY = 0.12
"""A node's vote for where it is, against 1 for all its neighbours. It damps the swapping of places."""
_SLACK = 1.05
"""A partition's price rises only once it draws this much of an even share."""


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


def firm_bids(labels: I32) -> I32:
    return labels.repeat(BIDS).reshape(-1, BIDS)


@kernel("i4[:, ::1](i8[::1], i4[::1], f4[::1], i4[::1], f8, i8, i8)")
def _bid(
    bounds: I64, heads: I32, weights: F32, labels: I32, loyalty: float, partitions: int, seed: int
) -> I32:
    bids = np.empty((len(bounds) - 1, BIDS), np.int32)
    tally, named = np.zeros(partitions + 1, np.float32), np.empty(partitions + 2, np.int32)
    for node in range(len(bids)):
        count, whole, own = 1, 1e-20, mix(seed, node)
        named[0], tally[labels[node] + 1] = labels[node] + 1, 1e-30
        for arc in range(bounds[node], bounds[node + 1]):
            place = labels[heads[arc]] + 1  # NOWHERE is tallied too, which spares a branch
            named[count] = place
            count += tally[place] == 0
            tally[place] += weights[arc]
            whole += weights[arc]
        # The jitter in the votes lets a price move just a part of a crowd of like nodes.
        first = second = third = spare = (own & 31) << 16 | below(own, partitions)
        for place in named[:count]:
            share = tally[place] / whole + (loyalty if place - 1 == labels[node] else 0)
            offer = int(share * _ALL_VOTES) + 32 + (mix(own, place) & 15) << 16 | place - 1
            third = max(third, min(second, offer))
            second, first, tally[place] = max(second, min(first, offer)), max(first, offer), 0
        bids[node] = first, second, third, spare
    return bids


def bid(arcs: Arcs, labels: I32, partitions: int, seed: int, loyalty: float = LOYALTY) -> I32:
    """(nodes, BIDS). `labels` has the partition, or NOWHERE, of the nodes and then of the other heads."""
    return _bid(*arcs, labels, loyalty, partitions, seed)


@kernel("i4[::1](i4[:, ::1], i4[::1])")
def choose(bids: I32, prices: I32) -> I32:
    """The partition of each node's best bid, after prices."""
    labels = np.empty(len(bids), np.int32)
    for node in range(len(bids)):
        best = -(1 << 60)
        for place in range(BIDS):
            best = max(best, bids[node, place] - (prices[bids[node, place] & 0xFFFF] << 16))
        labels[node] = best & 0xFFFF
    return labels


def sample_by_work(work: I64, count: int) -> I64:
    """`count` rows, each standing for an equal share of the work."""
    running = np.cumsum(work)
    marks = (2 * np.arange(count if len(work) else 0) + 1) * work.sum() // (2 * count)
    return np.asarray(np.searchsorted(running, marks, side="right"))


def clear_market(sample: I32, prices: I32) -> I32:
    """Starting from `prices`, find some at which no partition draws much more than its share of the bids."""
    partitions = len(prices)
    capacity = _SLACK * len(sample) / partitions
    steps, trend = np.full(partitions, 16.0), np.zeros(partitions)
    for _ in range(40):
        excess = np.bincount(choose(sample, prices), minlength=partitions) / capacity - 1
        direction = np.where(excess > 0, 1, np.where((excess < -0.02) & (prices > 0), -1, 0))
        # Stride out while a price keeps going one way; shorten the step once it has overshot.
        steps = np.clip(steps * np.where(direction * trend > 0, 1.3, 0.5), 1, 128)
        prices, trend = np.maximum(prices + direction * steps, 0).astype(np.int32), direction
    return prices


def refine(arcs: Arcs, labels: I32, work: I64, partitions: int, seed: int) -> I32:
    """The same rounds, on a graph that fits in one process."""
    prices, sample = np.zeros(partitions, np.int32), sample_by_work(work, min(len(work), 200 * partitions))
    for turn in range(4):
        bids = bid(arcs, labels, partitions, seed ^ turn)
        prices = clear_market(bids[sample], prices)
        labels = choose(bids, prices)
    return labels
