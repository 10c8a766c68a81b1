"""The end of the cut: send each node, with its arcs, to the partition that has won it."""

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, Columns, Mask, Ragged, Weights
from graphquilt.kernels.grouping import group, take
from graphquilt.method import gate, partitioning
from graphquilt.method.arcs import Arcs
from graphquilt.pipeline.common import Adjacency, Bids, Owners, Prices, Vectors
from graphquilt.pipeline.graph_sample import quota_of_shard
from graphquilt.pipeline.history import History, last_codes
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import ShardNodes

_PROBES_PER_PARTITION = 2048


class Probes(Columns):
    """The handles of the ends of some arcs, by which `inspect` will judge the published vectors."""

    tails: I64
    heads: I64

    @classmethod
    def of(cls, task: Task, nodes: I64, arcs: Arcs) -> "Probes":
        """From the arcs of one shard."""
        shape = layout(task.spec)
        size_of_a_partition = arcs.nodes * shape.shards / shape.partitions
        tails = gate.nodes_to_probe(arcs, size_of_a_partition)
        count = quota_of_shard(task, _PROBES_PER_PARTITION, available=int(arcs.counts()[tails].sum()))
        tails, heads = gate.probes(arcs, nodes, tails, count=count, size_of_a_partition=size_of_a_partition)
        return cls(nodes[tails], nodes[heads])


class Members(Columns):
    """Nodes on their way to their partition, with their arcs."""

    handles: I64
    lengths: I64
    head_handles: Ragged[I64]
    weights: Ragged[Weights]

    @classmethod
    def of(cls, nodes: I64, arcs: Arcs, rows: I32) -> "Members":
        theirs = arcs.of_nodes(rows)
        return cls(
            handles=nodes[rows],
            lengths=theirs.counts(),
            head_handles=take(nodes, theirs.heads),
            weights=theirs.weights,
        )


class Touched(Columns):
    touched: Mask
    """For each member, as in `History`. In an incremental run, the others are the controls."""


class Rewired(Touched):
    rewired: Mask
    """For each member, as in `History`."""


class Assigned(Outputs):
    members: Shuffle[Members]
    rewired: Shuffle[Rewired]
    owners: Owners
    probes: Probes


@step("cut", per="shard")
def assign(
    task: Task, nodes: ShardNodes, adjacency: Adjacency, bids: Bids, prices: Prices, history: History
) -> Assigned:
    """Send each of the shard's nodes, with its arcs, to its best bid at the final prices."""
    owners = partitioning.choose(bids.bids, prices.by_partition)
    order, bounds = in_order_of_owner(task, owners, history)
    return Assigned(
        members=send_members(task, nodes.handles, adjacency.arcs, history, owners),
        rewired=Shuffle(Rewired(history.touched[order], history.rewired[order]), bounds),
        owners=Owners(owners),
        probes=Probes.of(task, nodes.handles, adjacency.arcs),
    )


@step("cut", per="shard")
def send_last_night(task: Task, owners: Owners, history: History) -> Shuffle[Vectors]:
    """Send each member's vector of last night after it, or zeros if the node has changed.

    A partition's nodes are scattered over all of last night's shards. If it gathered them itself, and they
    did not fit in memory, a page would come from the disk for every row.
    """
    order, bounds = in_order_of_owner(task, owners.partitions, history)
    codes = last_codes(task, history.shards[order], history.rows_to_start_from()[order])
    return Shuffle(Vectors(codes), bounds)


def send_members(task: Task, nodes: I64, arcs: Arcs, history: History, owners: I32) -> Shuffle[Members]:
    """The shard's stale nodes, each addressed to its owner."""
    order, bounds = in_order_of_owner(task, owners, history)
    return Shuffle(Members.of(nodes, arcs, order), bounds)


def in_order_of_owner(task: Task, owners: I32, history: History) -> tuple[I32, I64]:
    """The ranks of the stale nodes in the order in which they travel, and the bounds of each partition's."""
    stale = np.flatnonzero(history.stale).astype(np.int32)
    order, bounds = group(owners.take(stale), layout(task.spec).partitions)
    return stale.take(order), bounds
