"""The end of the cut: send each node, with its arcs, to the partition that has won it."""

from collections.abc import Sequence

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, Columns, Mask, Ragged, Weights
from graphquilt.kernels.grouping import group, take
from graphquilt.method import gate, partitioning
from graphquilt.method.arcs import Arcs
from graphquilt.pipeline.common import Adjacency, Bids, Owners, Prices
from graphquilt.pipeline.held import HeldNodes
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.returning import Whereabouts

_PROBES_PER_PARTITION = 2048
_PARTITIONS_PER_INSPECTOR = 8
_MOST_INSPECTORS = 128


class Probes(Columns):
    """The handles of the ends of some arcs, by which `inspect` will judge the published vectors."""

    tails: I64
    heads: I64

    @classmethod
    def of(cls, nodes: I64, arcs: Arcs) -> "Probes":
        """From the arcs of one partition."""
        tails = gate.nodes_to_probe(arcs, arcs.nodes)
        count = min(_PROBES_PER_PARTITION, int(arcs.counts()[tails].sum()))
        tails, heads = gate.probes(arcs, nodes, tails, count=count, size_of_a_partition=arcs.nodes)
        return cls(nodes[tails], nodes[heads])

    @classmethod
    def of_shard(cls, task: Task, everyone: Sequence["Probes"]) -> "Probes":
        """The first few shards take them all, since each that has any must read from every other."""
        inspectors = min(layout(task.spec).shards, _MOST_INSPECTORS)
        count = max(-(-len(everyone) // inspectors), _PARTITIONS_PER_INSPECTOR)
        nothing = cls(np.empty(0, np.int64), np.empty(0, np.int64))
        return cls.concatenated([nothing, *everyone[task.index * count : (task.index + 1) * count]])


class Members(Whereabouts):
    """Nodes on their way to their partition, with their arcs. A giant comes once for each of its slices."""

    handles: I64
    lengths: I64
    head_handles: Ragged[I64]
    weights: Ragged[Weights]


class Assigned(Outputs):
    members: Shuffle[Members]
    owners: Owners
    """Of the holder's own rows."""


@step("cut", per="shard")
def assign(
    task: Task, nodes: HeldNodes, whereabouts: Whereabouts, adjacency: Adjacency, bids: Bids, prices: Prices
) -> Assigned:
    """Send each node, with its arcs, to its best bid at the final prices."""
    owners = partitioning.choose(bids.bids, prices.by_partition)
    everyone = np.ones(len(owners), np.bool_)
    return Assigned(send(task, nodes, whereabouts, adjacency.arcs, owners, everyone), Owners(owners))


def send(
    task: Task, nodes: HeldNodes, whereabouts: Whereabouts, arcs: Arcs, owners: I32, go: Mask
) -> Shuffle[Members]:
    sent = np.flatnonzero(go).astype(np.int32)
    order, bounds = group(owners[sent], layout(task.spec).partitions)
    sent = sent[order]
    arcs = arcs.of_nodes(sent)
    members = Members(
        **vars(whereabouts.take(sent)),
        handles=nodes.own[sent],
        lengths=arcs.counts(),
        head_handles=take(nodes.handles, arcs.heads),
        weights=arcs.weights,
    )
    return Shuffle(members, bounds)
