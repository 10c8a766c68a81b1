"""The votes by which each node chooses a partition.

This is label propagation, balanced by an auction. In each round a node bids for the partitions that its
neighbours are in, and each partition's price rises or falls until it wins about an even share.

A shard is a fair sample of the graph, so in the early rounds each shard finds prices of its own, and tells
the others at once where its nodes went. Only the last round, which decides the balance, waits for prices that
are found from all the shards.
"""

import math
from collections.abc import Sequence

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, Columns, Mask
from graphquilt.kernels.randomness import derive
from graphquilt.method import handles, partitioning, tuning
from graphquilt.method.arcs import MOST_ARCS, Arcs
from graphquilt.method.partitioning import NOWHERE
from graphquilt.pipeline.common import (
    Adjacency,
    Bids,
    Owners,
    Prices,
    ShardSize,
    is_landmark,
    look_up_landmarks,
)
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import ShardNodes, Wanted, answer

_EARLY_SAMPLE = 250
"""How many bids for each partition a shard needs at most to find its own prices."""


class VotedFor(Columns):
    partitions: I32
    """The partition for which each node votes, or NOWHERE."""


class Roles(Columns):
    """What the votes need to know of a shard's nodes, so that they need not read any handles again."""

    hubs: Mask
    above_their_neighbours: Mask


class Voted(Outputs):
    own: VotedFor
    answers: Shuffle[VotedFor]


class FirstVoted(Voted):
    roles: Roles


@step("cut", per="shard")
def first_vote(
    task: Task,
    nodes: ShardNodes,
    adjacency: Adjacency,
    wanted: Shuffle[Wanted],
    seeds: Lookup[Owners],
    sizes: Sequence[ShardSize],
) -> FirstVoted:
    """Follow the landmarks, which stay where the frame stage put them. No other node has a partition yet."""
    arcs = adjacency.arcs
    landmarks = np.flatnonzero(is_landmark(nodes.handles, sizes))
    voters = landmarks[~is_hub(task, nodes.handles.take(landmarks))]
    labels = np.full(len(nodes.handles), NOWHERE, np.int32)
    labels[voters] = look_up_landmarks(seeds, nodes.handles.take(voters), sizes).partitions
    bids = _bid(task, 1, arcs, labels, pinned=np.ones(arcs.nodes, np.bool_))
    roles = Roles(
        hubs=is_hub(task, nodes.own),
        above_their_neighbours=partitioning.above_their_neighbours(
            arcs.bounds, arcs.heads, arcs.weights, nodes.handles
        ),
    )
    # A component without landmarks would never hear a vote, so its centre goes to a partition at random.
    centres = partitioning.centres(arcs.bounds, arcs.heads, nodes.handles)
    own = _choose(task, bids, arcs, voting=(partitioning.have_heard_votes(bids) | centres) & ~roles.hubs)
    return FirstVoted(own, answer(wanted, own), roles)


@step("cut", per="shard")
def vote(
    task: Task,
    turn: int,
    adjacency: Adjacency,
    wanted: Shuffle[Wanted],
    roles: Roles,
    last: VotedFor,
    others: Shuffle[VotedFor],
) -> Voted:
    """Let every node follow its neighbours."""
    arcs = adjacency.arcs
    labels = np.concatenate([last.partitions, others.rows.partitions])
    bids = _bid(task, turn, arcs, labels, pinned=np.zeros(arcs.nodes, np.bool_))
    own = _choose(task, bids, arcs, voting=partitioning.have_heard_votes(bids) & ~roles.hubs)
    return Voted(own, answer(wanted, own))


class FinalBids(Outputs):
    bids: Bids
    sample: Bids


@step("cut", per="shard")
def last_vote(
    task: Task, adjacency: Adjacency, roles: Roles, last: VotedFor, others: Shuffle[VotedFor]
) -> FinalBids:
    """Bid once more. The nodes with higher degrees than their neighbours stay put.

    If all nodes moved at once, shoppers would go where their products were, just as the products left for
    where the shoppers were.
    """
    labels = np.concatenate([last.partitions, others.rows.partitions])
    bids = _bid(task, tuning.VOTES, adjacency.arcs, labels, pinned=roles.above_their_neighbours)
    return FinalBids(Bids(bids), sample_bids(task, bids, adjacency.lengths))


def is_hub(task: Task, nodes: I64) -> Mask:
    """Which nodes are too large to vote. Their neighbours could not all join them in one partition."""
    edges_of_a_partition = task.spec.snapshot.edge_rows / layout(task.spec).partitions
    return handles.degrees(nodes) >= max(MOST_ARCS, edges_of_a_partition / 4)


def _bid(task: Task, turn: int, arcs: Arcs, labels: I32, pinned: Mask) -> I32:
    seed = derive(task.spec.settings.seed, "vote", turn, task.index)
    return partitioning.bid(arcs, labels, pinned=pinned, partitions=layout(task.spec).partitions, seed=seed)


def _choose(task: Task, bids: I32, arcs: Arcs, voting: Mask) -> VotedFor:
    """Choose at the shard's own prices, which ignore any imbalance that may be the chance of the sample.

    A node that has heard no vote would choose at random and mislead its neighbours, so it is not `voting`.
    """
    shape = layout(task.spec)
    count = min(_EARLY_SAMPLE * shape.partitions, len(bids))
    sample = bids[partitioning.sample_by_work(arcs.counts() + tuning.WORK_OF_A_NODE, count)]
    standard_error = math.sqrt((1 - 1 / shape.shards) * shape.partitions / max(len(bids), 1))
    prices = partitioning.find_prices(sample, shape.partitions, slack=2 * standard_error)
    return VotedFor(np.where(voting, partitioning.choose(bids, prices), np.int32(NOWHERE)))


def sample_bids(task: Task, bids: I32, arc_counts: I64) -> Bids:
    """One shard's share of the sample for the final prices, in which each bid stands for equal work."""
    shards = layout(task.spec).shards
    partitions = layout(task.spec).partitions
    # A thousand bids measure a partition's load to 3%. One task reads them all, so it gets more only if the
    # partitions are few.
    per_partition = min(max(1000, 2**20 // partitions), 4000)
    count = math.ceil(per_partition * partitions / shards)
    return Bids(bids[partitioning.sample_by_work(arc_counts + tuning.WORK_OF_A_NODE, count)])


@step("cut", per="run")
def price(task: Task, sample: Bids) -> Prices:
    """Find prices at which the bids fill the partitions evenly."""
    return Prices(partitioning.find_prices(sample.bids, layout(task.spec).partitions))
