"""The cut stage: give each node to one partition, so that few arcs are cut and the work is even.

This is label propagation, balanced by an auction. In each round a node bids for the partitions that its
neighbours are in, and each partition's price rises or falls until it wins about an even share.
A round has three steps: `vote`, `price`, and then `announce`, in whose place the last round has `assign`.
"""

from collections.abc import Sequence
from typing import Annotated

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Table, Task, step
from graphquilt.kernels.columns import F32, I32, I64, Columns, Mask, Ragged, Weights, Width
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of, group, inverse
from graphquilt.kernels.randomness import derive
from graphquilt.kernels.simd import prefetch_item
from graphquilt.method import handles, partitioning
from graphquilt.method.arcs import MOST_ARCS, Arcs, prefetch_head
from graphquilt.method.partitioning import BIDS, NOWHERE, WORK_OF_A_NODE
from graphquilt.pipeline.common import Adjacency, Nodes, ShardSize, is_landmark, look_up_landmarks
from graphquilt.pipeline.frame import Owners
from graphquilt.pipeline.history import History
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import ShardNodes, Wanted, answer

ROUNDS = 3


class Bids(Columns):
    bids: Annotated[I32, Width(BIDS)]


class Prices(Columns):
    by_partition: I32


class Pinned(Columns):
    """The nodes that keep their partition in a round.

    If all nodes moved at once, shoppers would go where their products were, just as the products left for
    where the shoppers were. So in the first round the landmarks stay put, and in the last round the side with
    the higher degrees does.
    """

    nodes: Mask


class Voted(Outputs):
    bids: Bids
    sample: Bids
    """A sample of the bids, in which each stands for an equal amount of work."""


class FirstVoted(Voted):
    pinned: Pinned
    """For the last round. It depends on the neighbours' handles, which the later rounds do not read."""


@step("cut", per="shard")
def first_vote(
    task: Task, nodes: ShardNodes, adjacency: Adjacency, seeds: Table[Owners], sizes: Sequence[ShardSize]
) -> FirstVoted:
    """Bid for the partitions in which the frame stage has put the landmarks. No other node has one yet."""
    arcs, landmarks = adjacency.arcs, np.flatnonzero(is_landmark(nodes.handles, sizes))
    voters = landmarks[~is_hub(task, nodes.handles.take(landmarks))]
    labels = np.full(len(nodes.handles), NOWHERE, np.int32)
    labels[voters] = look_up_landmarks(seeds, nodes.handles.take(voters), sizes).partitions
    voted = _bid(task, 1, arcs, labels, np.ones(arcs.nodes, np.bool_))
    above = partitioning.above_their_neighbours(*arcs, nodes.handles)
    return FirstVoted(voted.bids, voted.sample, Pinned(above))


class VotedFor(Columns):
    partitions: I32
    """The partition for which each node votes, or NOWHERE."""


class Announced(Outputs):
    own: VotedFor
    answers: Shuffle[VotedFor]


@step("cut", per="shard")
def announce(task: Task, bids: Bids, prices: Prices, own: Nodes, wanted: Shuffle[Wanted]) -> Announced:
    """Move each of the shard's nodes to its best bid, and tell the shards of its neighbours where that is."""
    labels = partitioning.choose(bids.bids, prices.by_partition)
    labels[is_hub(task, own.handles)] = NOWHERE
    return Announced(VotedFor(labels), answer(wanted, VotedFor(labels)))


@step("cut", per="shard")
def vote(
    task: Task,
    turn: int,
    adjacency: Adjacency,
    own: VotedFor,
    others: Shuffle[VotedFor],
    pinned: Pinned | None,
) -> Voted:
    """Bid anew, for the partitions to which the neighbours went in the last round."""
    labels = np.concatenate([own.partitions, others.rows.partitions])
    stay = pinned.nodes if pinned else np.zeros(len(own.partitions), np.bool_)
    return _bid(task, turn, adjacency.arcs, labels, stay)


def is_hub(task: Task, nodes: I64) -> Mask:
    """A hub does not vote. Its neighbours cannot all join it, so where it is tells them nothing."""
    edges_of_a_partition = task.spec.snapshot.edge_rows / layout(task.spec).partitions
    return handles.degrees(nodes) >= max(MOST_ARCS, edges_of_a_partition / 4)


def _bid(task: Task, turn: int, arcs: Arcs, labels: I32, pinned: Mask) -> Voted:
    seed = derive(task.spec.settings.seed, "vote", turn, task.index)
    bids = partitioning.bid(arcs, labels, pinned, layout(task.spec).partitions, seed)
    return Voted(Bids(bids), sample_bids(task, bids, arcs.counts(), is_final=turn == ROUNDS))


def sample_bids(task: Task, bids: I32, arc_counts: I64, *, is_final: bool) -> Bids:
    """One shard's share of the sample from which prices are found."""
    shards, partitions = layout(task.spec).shards, layout(task.spec).partitions
    # Only the last round's prices decide the balance, so only they need a large sample. A thousand bids
    # measure a partition's load to 3%. One task reads them all, so it gets more only if partitions are few.
    per_partition = min(max(1000, 2**20 // partitions), 4000) if is_final else 250
    count = -(-per_partition * partitions // shards)
    return Bids(bids[partitioning.sample_by_work(arc_counts + WORK_OF_A_NODE, count)])


@step("cut", per="run", threaded=True)
def price(task: Task, sample: Bids, last_prices: Prices | None) -> Prices:
    """Find prices at which this round's bids would fill the partitions evenly."""
    prices = _or_free(task, last_prices)
    return Prices(partitioning.find_prices(sample.bids, prices, task.threads) if len(sample.bids) else prices)


def _or_free(task: Task, prices: Prices | None) -> I32:
    return np.zeros(layout(task.spec).partitions, np.int32) if prices is None else prices.by_partition


class Members(Columns):
    """Nodes on their way to their partition, with their arcs."""

    handles: I64
    last_shards: I32
    """With `last_rows`, this says where the previous run published the node's vector."""
    last_rows: I32
    lengths: I64
    head_handles: Ragged[I64]
    weights: Ragged[Weights]


class Assigned(Outputs):
    members: Shuffle[Members]
    owners: Owners


@step("cut", per="shard")
def assign(
    task: Task, nodes: ShardNodes, adjacency: Adjacency, bids: Bids, prices: Prices, history: History
) -> Assigned:
    """Send each of the shard's nodes, with its arcs, to its best bid at the final prices."""
    owners = partitioning.choose(bids.bids, prices.by_partition)
    order, bounds = group(owners, layout(task.spec).partitions)
    lengths = adjacency.lengths[order]
    head_handles, weights = _move_arcs(*adjacency.arcs, nodes.handles, bounds_of(lengths)[inverse(order)])
    members = Members(
        handles=nodes.handles[order],
        last_shards=history.shards[order],
        last_rows=history.rows[order],
        lengths=lengths,
        head_handles=head_handles,
        weights=weights,
    )
    return Assigned(Shuffle(members, bounds), Owners(owners))


@kernel("Tuple((i8[::1], f4[::1]))(i8[::1], i4[::1], f4[::1], i8[::1], i8[::1])")
def _move_arcs(bounds: I64, heads: I32, weights: F32, nodes: I64, starts: I64) -> tuple[I64, F32]:
    """The heads' handles and the weights, with the arcs of node i moved so that they begin at starts[i]."""
    head_handles, moved = np.empty(len(heads), np.int64), np.empty_like(weights)
    for node, start in enumerate(starts):
        shift, later = start - bounds[node], starts[min(node + 4, len(starts) - 1)]
        prefetch_item(head_handles, later)
        prefetch_item(moved, later)
        for arc in range(bounds[node], bounds[node + 1]):
            prefetch_head(nodes, heads, arc)
            head_handles[arc + shift], moved[arc + shift] = nodes[heads[arc]], weights[arc]
    return head_handles, moved
