"""Cut: give each node one owner partition, so that hyperedges span few partitions and work is even."""

import numpy as np

from graphquilt.numerics import handles, partitioning
from graphquilt.numerics.arcs import MOST_ARCS, Arcs
from graphquilt.numerics.chance import derive
from graphquilt.numerics.grouping import group
from graphquilt.numerics.kernel import I32, I64
from graphquilt.numerics.partitioning import BIDS, NOWHERE, Bids
from graphquilt.pipeline import exchange
from graphquilt.pipeline.exchange import Neighbourhoods
from graphquilt.pipeline.history import History
from graphquilt.pipeline.index import is_landmark
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.tasks import Result, Task
from graphquilt.tune import T

ROUNDS = int(T("rounds", 4))
_WORK_OF_A_NODE = 4
"""In arcs."""


def work_of(arcs: Arcs) -> I64:
    return arcs.counts() + _WORK_OF_A_NODE


def seed(task: Task) -> Result:
    """For one shard: its landmarks' partitions, as a table from which the first votes are gathered."""
    return Result(
        blobs={"labels": exchange.put_rows(task, exchange.receive(task, "sketch.seeds").next()[:, None])}
    )


def _prices(task: Task, turn: int) -> I32:
    if turn == 0:
        return np.zeros(layout(task.spec).partitions, np.int32)
    return exchange.load(task, *task.all_of(f"price-{turn}.prices")).next()


def _bids(stored: "exchange.Unpacker") -> Bids:
    return Bids(stored.next().reshape(-1, BIDS), stored.next().reshape(-1, BIDS))


def vote(task: Task, turn: int) -> Result:
    """For one shard: its nodes' bids, and where they would go at the last prices."""
    nodes, arcs = Neighbourhoods.load(task, "collect.graph")
    shards, partitions = layout(task.spec)
    # A hub's neighbours cannot all be with it, so its vote would only be noise.
    voting = handles.degrees(nodes) < max(MOST_ARCS, task.spec.snapshot.edge_rows / partitions / 4)
    if turn == 1:
        voting &= is_landmark(task, nodes)
    labels, voters = np.full(len(nodes), NOWHERE, np.int32), np.flatnonzero(voting)
    last_round = f"vote-{turn - 1}.labels" if turn > 1 else "seed.labels"
    labels[voters] = exchange.look_up(task, last_round, handles.numbers(nodes.take(voters))).view(np.int32)[
        :, 0
    ]
    say = handles.damping(nodes) ** np.float32(T("votedamp", 1))
    bids = partitioning.bid(
        arcs.scaled(say),
        labels,
        labels[: arcs.nodes],
        partitions,
        derive(task.spec.settings.seed, turn, task.index),
    )
    per_partition = 1000 if turn == ROUNDS else 250
    sample = partitioning.sample_by_work(work_of(arcs), -(-per_partition * partitions // shards))
    blobs = {"sample": exchange.save(task, bids.partitions[sample], bids.votes[sample])}
    if turn == ROUNDS:
        blobs["bids"] = exchange.save(task, *bids)
    else:
        blobs["labels"] = exchange.put_rows(
            task, partitioning.choose(*bids, _prices(task, turn - 1))[:, None]
        )
    return Result(blobs=blobs)


def price(task: Task, turn: int) -> Result:
    sample = _bids(exchange.load(task, *task.all_of(f"vote-{turn}.sample")))
    prices = partitioning.clear_market(sample, _prices(task, turn - 1))
    return Result(blobs={"prices": exchange.save(task, prices)})


def deal(task: Task) -> Result:
    """For one shard: send each node, with its hyperedge, to the partition that it chose at the final prices."""
    nodes, arcs = Neighbourhoods.load(task, "collect.graph")
    owners = partitioning.choose(
        *_bids(exchange.load(task, task.own_of(f"vote-{ROUNDS}.bids"))), _prices(task, ROUNDS)
    )
    order, bounds = group(owners, layout(task.spec).partitions)
    arcs, past = arcs.of_nodes(order), History.load(task)
    by_node = nodes[order], past.partitions[order], past.seats[order], arcs.counts()
    by_arc = nodes.take(arcs.heads), exchange.narrow(arcs.weights)
    columns = [(column, bounds) for column in by_node] + [(column, arcs.bounds[bounds]) for column in by_arc]
    return Result(blobs={"nodes": exchange.send(task, columns), "owners": exchange.save(task, owners)})
