"""Cut: give each node one owner partition, so that hyperedges span few partitions and work is even."""

import numpy as np

from graphquilt.numerics import handles, partitioning
from graphquilt.numerics.arcs import MOST_ARCS, Arcs
from graphquilt.numerics.chance import derive
from graphquilt.numerics.grouping import group
from graphquilt.numerics.kernel import I32, I64
from graphquilt.numerics.partitioning import BIDS, NOWHERE
from graphquilt.pipeline import exchange
from graphquilt.pipeline.exchange import Neighbourhoods
from graphquilt.pipeline.history import NEW, History
from graphquilt.pipeline.index import is_landmark
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.tasks import Result, Task

ROUNDS = 3
WORK_OF_A_NODE = 4
"""In arcs."""


def _work_of(arcs: Arcs) -> I64:
    return arcs.counts() + WORK_OF_A_NODE


def _prices(task: Task, turn: int) -> I32:
    if turn == 0:
        return np.zeros(layout(task.spec).partitions, np.int32)
    return exchange.load(task, *task.all_of(f"price-{turn}.prices")).next()


def seed(task: Task) -> Result:
    """For one shard: its landmarks' partitions, as the bids of round 0."""
    labels = exchange.receive(task, "sketch.seeds").next()
    return Result(blobs={"bids": exchange.put_rows(task, partitioning.firm_bids(labels))})


def _stay(task: Task) -> Result:
    """Bid for last night's partitions, which needs no look at the graph and no prices."""
    past = History.load(task).partitions
    anywhere = np.arange(len(past), dtype=np.int32) % layout(task.spec).partitions
    bids = partitioning.firm_bids(np.where(past == NEW, anywhere, past))
    return Result(blobs={"bids": exchange.put_rows(task, bids), "sample": exchange.save(task, bids[:0])})


def vote(task: Task, turn: int) -> Result:
    """For one shard: see where the neighbours went in the last round, and bid anew.

    A run that keeps last night's cut needs only the last round.
    """
    if turn < ROUNDS and task.every["sketch"][0].facts["same_cut"]:
        return _stay(task)
    nodes, arcs = Neighbourhoods.load(task, "collect.graph")
    shards, partitions = layout(task.spec)
    # A hub's neighbours cannot all be with it, so its vote would only be noise.
    voting = handles.degrees(nodes) < max(MOST_ARCS, task.spec.snapshot.edge_rows / partitions / 4)
    if turn == 1:
        voting &= is_landmark(task, nodes)
    labels, voters = np.full(len(nodes), NOWHERE, np.int32), np.flatnonzero(voting)
    their_bids = exchange.look_up(task, f"vote-{turn - 1}.bids", handles.numbers(nodes.take(voters)))
    labels[voters] = partitioning.choose(their_bids.view(np.int32), _prices(task, turn - 1))
    seed = derive(task.spec.settings.seed, "vote", turn, task.index)
    # The landmarks hold still while the rest gather round them, or the two sides would swap for ever.
    bids = partitioning.bid(arcs, labels, partitions, seed, 1.0 if turn == 1 else partitioning.LOYALTY)
    # Only the last round's prices decide the balance, so only they need a large sample.
    per_partition = 1000 if turn == ROUNDS else 250
    sample = partitioning.sample_by_work(_work_of(arcs), -(-per_partition * partitions // shards))
    return Result(blobs={"bids": exchange.put_rows(task, bids), "sample": exchange.save(task, bids[sample])})


def price(task: Task, turn: int) -> Result:
    """Find the prices at which this round's bids would fill the partitions evenly."""
    sample = exchange.load(task, *task.all_of(f"vote-{turn}.sample")).next().reshape(-1, BIDS)
    prices = _prices(task, turn - 1)
    if len(sample):
        prices = partitioning.clear_market(sample, prices)
    return Result(blobs={"prices": exchange.save(task, prices)})


def deal(task: Task) -> Result:
    """For one shard: send each node, with its hyperedge, to its best bid at the final prices."""
    nodes, arcs = Neighbourhoods.load(task, "collect.graph")
    bids = exchange.read_rows(task.blobs, task.own_of(f"vote-{ROUNDS}.bids")).view(np.int32)
    owners = partitioning.choose(bids, _prices(task, ROUNDS))
    order, bounds = group(owners, layout(task.spec).partitions)
    arcs, past = arcs.of_nodes(order), History.load(task)
    by_node = nodes[order], past.partitions[order], past.seats[order], arcs.counts()
    by_arc = nodes.take(arcs.heads), exchange.narrow(arcs.weights)
    columns = [(column, bounds) for column in by_node] + [(column, arcs.bounds[bounds]) for column in by_arc]
    return Result(blobs={"nodes": exchange.send(task, columns), "owners": exchange.save(task, owners)})
