"""The steps of a night that keeps the cut, on which each partition holds the arcs of nearly all its nodes.

`collect` patches the raw arcs, and `pack` reads them once for all that training and the exams need. Between
the two, only the few nodes that belong to another partition are touched.
"""

from collections.abc import Sequence

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Parcel, Shuffle, Task, step
from graphquilt.dataflow.transport import Runs
from graphquilt.kernels.columns import I32, Mask
from graphquilt.kernels.grouping import bounds_of
from graphquilt.method import partitioning
from graphquilt.pipeline.common import Bids, FrameVectors, Owners, Prices, ShardSize
from graphquilt.pipeline.cut.assignment import Members, send
from graphquilt.pipeline.cut.votes import FinalBids, revise
from graphquilt.pipeline.graph_sample import Drawn
from graphquilt.pipeline.held import Flag, Flagged, HeldNodes, RawArcs
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.index import collect as patching
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.roll import Identities
from graphquilt.pipeline.index.route import Announced, RoutedArcs
from graphquilt.pipeline.index.weighing import trainable_arcs
from graphquilt.pipeline.pack.subgraphs import Packed, Share, packed
from graphquilt.pipeline.publish.edges import SetAside, set_aside
from graphquilt.pipeline.returning import Whereabouts
from graphquilt.pipeline.train.memory import Carried


class Revised(patching.Collected, FinalBids):
    pass


@step("index", per="partition", checkpoint=True)
def collect(
    task: Task,
    announced: Shuffle[Announced],
    routed: Shuffle[RoutedArcs],
    forwarded: Shuffle[RoutedArcs] | None,
    renumbered: Shuffle[Flagged] | None,
    identities: Shuffle[Identities] | None,
    labels: Labels,
) -> Revised:
    """Patch the partition's arcs, and let its residents bid."""
    held = patching.collect(task, announced, routed, forwarded, renumbered, identities, labels)
    return Revised(**vars(held), **vars(revise(task, held.nodes, held.arcs, labels, Night.of(task))))


class Moving(Parcel):
    members: Shuffle[Members]
    carried: Shuffle[Carried]


class Reassigned(Outputs):
    moving: Moving
    owners: Owners


@step("cut", per="partition")
def assign(
    task: Task,
    nodes: HeldNodes,
    whereabouts: Whereabouts,
    raw: Runs[RawArcs],
    bids: Bids,
    prices: Prices,
    labels: Labels,
) -> Reassigned:
    """Send each node, with its arcs and its past, to its best bid at the final prices, unless it is there."""
    owners = partitioning.choose(bids.bids, prices.by_partition)
    go = ~_stay(task, nodes, owners)
    sent = send(task, nodes, whereabouts, trainable_arcs(task, nodes, raw.only(go), labels, go), owners, go)
    return Reassigned(Moving(sent, Carried.along(task, sent.rows, sent.bounds)), Owners(owners))


def _stay(task: Task, nodes: HeldNodes, owners: I32) -> Mask:
    """The slices of a giant all travel, so that they are joined in one way."""
    return np.asarray((owners == task.index) & ~nodes.tails.has(Flag.GIANT))


class Repacked(Packed, SetAside):
    carried: Carried


@step("pack", per="partition", checkpoint=True)
def pack(
    task: Task,
    sent: Moving,
    nodes: HeldNodes,
    whereabouts: Whereabouts,
    raw: RawArcs,
    owners: Owners,
    frame: Lookup[FrameVectors],
    drawn: Drawn,
    sizes: Sequence[ShardSize],
    labels: Labels,
) -> Repacked:
    """Join the nodes that stay with those that come, and set aside what publishing needs of the raw arcs."""
    aside = set_aside(task, nodes, raw, owners, labels)
    stay = _stay(task, nodes, owners.partitions)
    arcs = trainable_arcs(task, nodes, raw, labels, stay)
    vars(raw).clear()  # Its memory is needed.
    arcs = arcs._replace(bounds=bounds_of(arcs.counts()[stay]))
    shares = [
        Share.of(nodes.own[stay], whereabouts.where(stay), arcs, nodes.handles),
        Share.received(sent.members.rows, len(sizes)),
    ]
    return Repacked(
        **vars(packed(task, shares, frame, drawn, None, sizes)), **vars(aside), carried=sent.carried.rows
    )
