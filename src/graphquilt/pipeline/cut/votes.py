"""The votes by which each node chooses a partition.

This is label propagation, balanced by an auction. In each round a node bids for the partitions that its
neighbours are in, and each partition's price rises or falls until it wins about an even share.

There are three rounds. A shard is a fair sample of the graph, so in the first two each shard finds prices of
its own, and tells the others at once where its nodes went. Only the last round, which decides the balance,
waits for prices that are found from all the shards.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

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
_SHARDS_THAT_SUGGEST_PRICES = 32
"""The final prices start from the mean of so many shards' own."""


class VotedFor(Columns):
    partitions: I32
    """The partition for which each node votes, or NOWHERE."""


class Standing(Columns):
    """What a shard carries from one round to the next, so that it need not read any handles again."""

    partitions: I32
    """Where each of its nodes is."""
    hubs: Mask
    above_their_neighbours: Mask
    centres: Mask
    prices: I32

    @property
    def votes(self) -> VotedFor:
        return VotedFor(np.where(self.hubs, np.int32(NOWHERE), self.partitions))


class Voted(Outputs):
    standing: Standing
    answers: Shuffle[VotedFor]


@step("cut", per="shard")
def first_vote(
    task: Task,
    nodes: ShardNodes,
    adjacency: Adjacency,
    wanted: Shuffle[Wanted],
    seeds: Lookup[Owners],
    sizes: Sequence[ShardSize],
) -> Voted:
    """Follow the landmarks, which stay where the frame stage put them. No other node has a partition yet."""
    arcs = adjacency.arcs
    landmarks = np.flatnonzero(is_landmark(nodes.handles, sizes))
    voters = landmarks[~is_hub(task, nodes.handles.take(landmarks))]
    labels = np.full(len(nodes.handles), NOWHERE, np.int32)
    labels[voters] = look_up_landmarks(seeds, nodes.handles.take(voters), sizes).partitions
    bids = _bid(task, 1, arcs, labels, pinned=np.ones(arcs.nodes, np.bool_))
    prices = _own_prices(task, bids, arcs, np.zeros(layout(task.spec).partitions, np.int32))
    above = partitioning.above_their_neighbours(arcs.bounds, arcs.heads, arcs.weights, nodes.handles)
    centres = partitioning.centres(arcs.bounds, arcs.heads, nodes.handles)
    standing = Standing(
        partitions=partitioning.choose(bids, prices),
        hubs=is_hub(task, nodes.own),
        above_their_neighbours=above,
        centres=centres,
        prices=prices,
    )
    return Voted(standing, answer(wanted, standing.votes))


@step("cut", per="shard")
def second_vote(
    task: Task, adjacency: Adjacency, wanted: Shuffle[Wanted], last: Standing, others: Shuffle[VotedFor]
) -> Voted:
    """Let every node follow its neighbours, except for the centres of small components."""
    arcs = adjacency.arcs
    labels = np.concatenate([last.votes.partitions, others.rows.partitions])
    bids = _bid(task, 2, arcs, labels, pinned=last.centres)
    prices = _own_prices(task, bids, arcs, last.prices)
    standing = replace(last, partitions=partitioning.choose(bids, prices), prices=prices)
    return Voted(standing, answer(wanted, standing.votes))


class FinalBids(Outputs):
    bids: Bids
    sample: Bids
    suggested: Prices


@step("cut", per="shard")
def last_vote(task: Task, adjacency: Adjacency, last: Standing, others: Shuffle[VotedFor]) -> FinalBids:
    """Bid once more. The centres, and the nodes with higher degrees than their neighbours, stay put.

    If all nodes moved at once, shoppers would go where their products were, just as the products left for
    where the shoppers were.
    """
    labels = np.concatenate([last.votes.partitions, others.rows.partitions])
    bids = _bid(task, 3, adjacency.arcs, labels, pinned=last.above_their_neighbours | last.centres)
    suggested = last.prices if task.index < _SHARDS_THAT_SUGGEST_PRICES else last.prices[:0]
    return FinalBids(Bids(bids), sample_bids(task, bids, adjacency.lengths), Prices(suggested))


def is_hub(task: Task, nodes: I64) -> Mask:
    """Which nodes are too large to vote. Their neighbours could not all join them in one partition."""
    edges_of_a_partition = task.spec.snapshot.edge_rows / layout(task.spec).partitions
    return handles.degrees(nodes) >= max(MOST_ARCS, edges_of_a_partition / 4)


def _bid(task: Task, turn: int, arcs: Arcs, labels: I32, pinned: Mask) -> I32:
    seed = derive(task.spec.settings.seed, "vote", turn, task.index)
    return partitioning.bid(arcs, labels, pinned=pinned, partitions=layout(task.spec).partitions, seed=seed)


def _own_prices(task: Task, bids: I32, arcs: Arcs, last_prices: I32) -> I32:
    """Prices from the shard's bids alone. They ignore any imbalance that may be the chance of the sample."""
    shards = layout(task.spec).shards
    partitions = len(last_prices)
    count = min(_EARLY_SAMPLE * partitions, len(bids))
    sample = bids[partitioning.sample_by_work(arcs.counts() + tuning.WORK_OF_A_NODE, count)]
    standard_error = math.sqrt((1 - 1 / shards) * partitions / max(len(bids), 1))
    return partitioning.find_prices(sample, last_prices, slack=2 * standard_error)


def sample_bids(task: Task, bids: I32, arc_counts: I64) -> Bids:
    """One shard's share of the sample for the final prices, in which each bid stands for equal work."""
    shards = layout(task.spec).shards
    partitions = layout(task.spec).partitions
    # A thousand bids measure a partition's load to 3%. One task reads them all, so it gets more only if the
    # partitions are few.
    per_partition = min(max(1000, 2**20 // partitions), 4000)
    count = math.ceil(per_partition * partitions / shards)
    return Bids(bids[partitioning.sample_by_work(arc_counts + tuning.WORK_OF_A_NODE, count)])


@step("cut", per="run", threaded=True)
def price(task: Task, sample: Bids, suggested: Prices | None) -> Prices:
    """Find prices at which the bids fill the partitions evenly, starting from any that the shards suggest."""
    start = np.zeros(layout(task.spec).partitions, np.int32)
    if suggested is not None:
        start[:] = np.rint(suggested.by_partition.reshape(-1, len(start)).mean(axis=0))
    return Prices(partitioning.find_prices(sample.bids, start, task.threads))
