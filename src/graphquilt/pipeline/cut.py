"""The cut stage: give each node to one partition, so that few arcs are cut and the work is even.

This is label propagation, balanced by an auction. In each round a node bids for the partitions that its
neighbours are in, and each partition's price rises or falls until it wins about an even share.
"""

from collections.abc import Sequence
from typing import Annotated

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Table, Task, step
from graphquilt.kernels.columns import I32, I64, Columns, Mask, Ragged, Weights, Width
from graphquilt.kernels.grouping import group
from graphquilt.kernels.randomness import derive
from graphquilt.method import handles, partitioning
from graphquilt.method.arcs import MOST_ARCS
from graphquilt.method.partitioning import BIDS, NOWHERE, WORK_OF_A_NODE
from graphquilt.pipeline.common import Graph, ShardSize, is_landmark, look_up
from graphquilt.pipeline.frame import Owners
from graphquilt.pipeline.history import History
from graphquilt.pipeline.layout import layout

ROUNDS = 3


class Bids(Columns):
    bids: Annotated[I32, Width(BIDS)]


class Prices(Columns):
    by_partition: I32


@step("cut", per="shard")
def seed_cut(task: Task, seeds: Shuffle[Owners]) -> Table[Bids]:
    """The bids for the first vote: the partitions that `make_frame` gave the landmarks."""
    return Table.write(task, Bids(partitioning.firm_bids(seeds.rows.partitions)))


class Voted(Outputs):
    bids: Table[Bids]
    sample: Bids
    """A sample of the bids, in which each stands for an equal amount of work."""


@step("cut", per="shard")
def vote(
    task: Task,
    turn: int,
    graph: Graph,
    last_bids: Table[Bids],
    last_prices: Prices | None,
    sizes: Sequence[ShardSize],
) -> Voted:
    """See where the neighbours of the shard's nodes went in the last round, and bid anew."""
    shards, partitions = layout(task.spec)
    # A hub's neighbours cannot all be in its partition, so where it is tells them nothing.
    voting = handles.degrees(graph.handles) < max(MOST_ARCS, task.spec.snapshot.edge_rows / partitions / 4)
    if turn == 1:
        voting &= is_landmark(graph.handles, sizes)
    labels, voters = np.full(len(graph.handles), NOWHERE, np.int32), np.flatnonzero(voting)
    their_bids = look_up(last_bids, graph.handles.take(voters)).bids
    labels[voters] = partitioning.choose(their_bids, _or_free(task, last_prices))
    seed = derive(task.spec.settings.seed, "vote", turn, task.index)
    bids = partitioning.bid(graph.arcs, labels, _pinned(graph, turn), partitions, seed)

    # Only the last round's prices decide the balance, so only they need a large sample. A thousand bids
    # measure a partition's load to 3%. One task reads them all, so it gets more only if partitions are few.
    per_partition = min(max(1000, 2**20 // partitions), 4000) if turn == ROUNDS else 250
    count = -(-per_partition * partitions // shards)
    sample = partitioning.sample_by_work(graph.lengths + WORK_OF_A_NODE, count)
    return Voted(Table.write(task, Bids(bids)), sample=Bids(bids[sample]))


def _pinned(graph: Graph, turn: int) -> Mask:
    """The nodes that keep their partition in this round.

    If all nodes moved at once, shoppers would go where their products were, just as the products left for
    where the shoppers were. So in the first round the landmarks stay put, and in the last round the side with
    the higher degrees does.
    """
    if turn == ROUNDS:
        degrees, types = handles.degrees(graph.handles), handles.types(graph.handles)
        return partitioning.above_their_neighbours(*graph.arcs, degrees, types)
    return np.full(len(graph.lengths), turn == 1)  # In the first round only landmarks have a partition.


@step("cut", per="run")
def price(task: Task, sample: Bids, last_prices: Prices | None) -> Prices:
    """Find prices at which this round's bids would fill the partitions evenly."""
    prices = _or_free(task, last_prices)
    return Prices(partitioning.find_prices(sample.bids, prices) if len(sample.bids) else prices)


def _or_free(task: Task, prices: Prices | None) -> I32:
    return np.zeros(layout(task.spec).partitions, np.int32) if prices is None else prices.by_partition


class Members(Columns):
    """Nodes on their way to their partition, with their arcs."""

    handles: I64
    last_partitions: I32
    """With `last_rows`, this says where the previous run saved the node's vector."""
    last_rows: I32
    lengths: I64
    head_handles: Ragged[I64]
    weights: Ragged[Weights]


class Assigned(Outputs):
    members: Shuffle[Members]
    owners: Owners


@step("cut", per="shard")
def assign(task: Task, graph: Graph, bids: Table[Bids], prices: Prices, history: History) -> Assigned:
    """Send each of the shard's nodes, with its arcs, to its best bid at the final prices."""
    owners = partitioning.choose(bids.read().bids, prices.by_partition)
    order, bounds = group(owners, layout(task.spec).partitions)
    arcs = graph.arcs.of_nodes(order)
    members = Members(
        handles=graph.handles[order],
        last_partitions=history.partitions[order],
        last_rows=history.partition_rows[order],
        lengths=arcs.counts(),
        head_handles=graph.handles.take(arcs.heads),
        weights=arcs.weights,
    )
    return Assigned(Shuffle(members, bounds), Owners(owners))
