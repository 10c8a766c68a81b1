"""The cut of an incremental run: last night's partitions stay, and only the changed nodes may move.

Only the stale nodes' arcs have left their splits. Each changed node bids once for the partitions that its
neighbours were in. The other nodes count towards their partitions' loads, so the prices keep the whole even.
"""

from typing import Annotated

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import I32, I64, Columns, Mask, Width
from graphquilt.kernels.grouping import renumber
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.method import handles, partitioning, tuning
from graphquilt.method.arcs import MOST_ARCS, Arcs
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import (
    Adjacency,
    CoarseVectors,
    Nodes,
    Owners,
    Prices,
    ShardSize,
    Vectors,
    look_up,
)
from graphquilt.pipeline.cut.assignment import Members, Probes, Touched, in_order_of_owner, send_members
from graphquilt.pipeline.cut.votes import SampledBids, is_hub, sample_bids
from graphquilt.pipeline.graph_sample import offer
from graphquilt.pipeline.held import HeldNodes, RawArcs
from graphquilt.pipeline.history import NEW, History, last_codes
from graphquilt.pipeline.index.parse import Labels
from graphquilt.pipeline.index.weighing import trainable_arcs
from graphquilt.pipeline.layout import layout

_SHARE_OF_A_GROUP = 0.25
"""A new node with more than this share of new neighbours goes where they go, whatever it bid."""


class LastOwners(Owners):
    displaced: I32
    """As in `History`. A table has no room for single bytes."""
    was_idle: I32


class CarriedOver(Outputs):
    """Tables with a row for each of the shard's nodes. A new node's vector is zero, and its owner is NEW."""

    vectors: Lookup[CoarseVectors]
    published: Vectors
    """The same vectors to the last bit, for the nodes that keep theirs."""
    owners: Lookup[LastOwners]
    offered: Lookup[Nodes]
    """The shard's landmarks, and after them a random sample of its other nodes."""


@step("frame", per="shard")
def carry_over(task: Task, own: Nodes, history: History, size: ShardSize) -> CarriedOver:
    """Lay out last night's vectors, which are tonight's frame, by tonight's node numbers."""
    codes = last_codes(task, history.shards, history.rows)
    coarse = quantization.coarsen_codes(codes)
    # Such a vector is random, or would tell its new neighbours of a reserved edge.
    makeshift = history.was_idle & history.touched
    coarse[makeshift] = quantization.coarsen_codes(np.zeros_like(codes[makeshift]))
    owners = LastOwners(
        history.partitions, history.displaced.astype(np.int32), history.was_idle.astype(np.int32)
    )
    return CarriedOver(
        vectors=Lookup.write(task, CoarseVectors(coarse)),
        published=Vectors(codes),
        owners=Lookup.write(task, owners),
        offered=offer(task, own, size),
    )


class Draws(Columns):
    """For a new node, the highest of the random numbers that it and its new neighbours drew. Else zero."""

    highest: I32


class StaleArcs(Facts):
    arcs: int
    cut_arcs: int
    """Those between returning nodes that were in different partitions last night."""
    among_new_nodes: int
    """A node that was only listed last night is as good as new."""
    adrift: int
    """Those of the nodes that may be adrift."""


class Offers(Columns):
    bids: Annotated[I32, Width(partitioning.BIDS)]
    is_new: Mask
    """For each row of the graph."""


class StaleBids(Outputs):
    nodes: Nodes
    adjacency: Adjacency
    """Only the stale nodes have arcs."""
    offers: Offers
    draws: Lookup[Draws]
    sample: SampledBids
    adrift: Members
    """The displaced nodes that have only displaced neighbours."""
    unseen: Members
    """The other touched nodes' arcs to displaced nodes, each weighed by its share of its tail's pull."""
    size: StaleArcs


@step("cut", per="shard")
def bid_for_stale(
    task: Task,
    held: HeldNodes,
    raw: RawArcs,
    names: Labels,
    degrees: Degrees,
    history: History,
    owners: Lookup[LastOwners],
) -> StaleBids:
    """Merge the arcs of the shard's stale nodes, and let those bid for their neighbours' partitions."""
    shape = layout(task.spec)
    nodes = held.handles
    arcs = trainable_arcs(task, held, raw, names)
    arcs = arcs.where(history.stale.repeat(arcs.counts()))
    outside = look_up(owners, nodes[arcs.nodes :])
    displaced = np.concatenate([history.displaced, outside.displaced > 0])
    is_guided = arcs.where(~displaced.take(arcs.heads)).counts() > 0
    unguided = np.flatnonzero(history.displaced & (arcs.counts() > 0) & ~is_guided)
    adrift = Members.of(nodes, arcs, unguided.astype(np.int32))
    to_displaced = arcs.normalised(handles.damping(nodes)).where(displaced.take(arcs.heads))
    has_unseen = history.touched & (to_displaced.counts() > 0)
    has_unseen[unguided] = False
    unseen = Members.of(nodes, to_displaced, np.flatnonzero(has_unseen).astype(np.int32))

    labels = np.concatenate([history.partitions, outside.partitions])
    is_new = labels == NEW
    of_tails = labels.take(arcs.tails())
    of_heads = labels.take(arcs.heads)
    cut_arcs = int(np.count_nonzero((of_tails != of_heads) & (np.minimum(of_tails, of_heads) != NEW)))

    labels[is_hub(task, nodes) | is_new] = partitioning.NOWHERE
    seed = derive(task.spec.settings.seed, "stale nodes", task.index)
    bids = partitioning.bid(
        arcs, labels, pinned=np.zeros(arcs.nodes, np.bool_), partitions=shape.partitions, seed=seed
    )
    bids[~history.changed] = partitioning.firm_bids(history.partitions[~history.changed])

    was_idle = np.concatenate([history.was_idle, outside.was_idle > 0])
    among = _among(arcs, nodes, is_new)
    draws = np.where(is_new, hashes(task.spec.settings.seed, nodes) >> 32, 0).astype(np.int32)
    return StaleBids(
        nodes=Nodes(nodes),
        adjacency=Adjacency(arcs.counts(), arcs.heads, arcs.weights),
        offers=Offers(bids, is_new),
        draws=Lookup.write(task, Draws(_highest_nearby(among, draws))),
        sample=sample_bids(task, bids, _arc_counts(degrees) + tuning.WORK_OF_A_NODE),
        adrift=adrift,
        unseen=unseen,
        size=StaleArcs(
            arcs=len(arcs.heads),
            cut_arcs=cut_arcs,
            among_new_nodes=len(_among(arcs, nodes, is_new | was_idle).heads),
            adrift=len(adrift.weights),
        ),
    )


def _arc_counts(degrees: Degrees) -> I64:
    """About how many arcs each node has. Only the stale nodes' have been counted."""
    return np.minimum(degrees.of(), MOST_ARCS)


def _among(arcs: Arcs, nodes: I64, is_new: Mask) -> Arcs:
    """The arcs between new nodes. The followers of a new hub would be too many for one partition."""
    may_be_followed = is_new & (handles.degrees(nodes) < MOST_ARCS)
    return arcs.where(is_new.take(arcs.tails()) & may_be_followed.take(arcs.heads))


def _highest_nearby(arcs: Arcs, values: I32) -> I32:
    highest = values[: arcs.nodes].copy()
    np.maximum.at(highest, arcs.tails(), values.take(arcs.heads))
    return highest


def _draws_of_groups(nodes: I64, arcs: Arcs, is_new: Mask, draws: Lookup[Draws]) -> tuple[I32, I32]:
    """The new nodes that have many new neighbours, such as a new fraud ring, and the highest draw near each.

    A new node has no vector for other partitions to gather, so an edge between two of them is trained only if
    one partition owns both. After a few rounds of copying the highest draw, a dense group agrees on it.
    """
    among = _among(arcs, nodes, is_new)
    grouped = np.flatnonzero(among.counts() > _SHARE_OF_A_GROUP * arcs.counts()).astype(np.int32)
    theirs = among.of_nodes(grouped)
    asked, heads = renumber(nodes.take(grouped), nodes.take(theirs.heads))
    return grouped, _highest_nearby(theirs._replace(heads=heads), look_up(draws, asked).highest)


@step("cut", per="shard")
def spread_draws(
    task: Task, nodes: Nodes, adjacency: Adjacency, offers: Offers, draws: Lookup[Draws]
) -> Lookup[Draws]:
    """Pass the highest draw on by one hop within each group of new nodes."""
    spread = draws.part(task.index).read().highest.copy()
    grouped, highest = _draws_of_groups(nodes.handles, adjacency.arcs, offers.is_new, draws)
    spread[grouped] = highest
    return Lookup.write(task, Draws(spread))


class Load(Columns):
    """What a partition owns of one shard, whether it is stale or not."""

    nodes: I64
    arcs: I64


class StaleAssigned(Outputs):
    members: Shuffle[Members]
    touched: Shuffle[Touched]
    loads: Shuffle[Load]
    owners: Owners
    probes: Probes


@step("cut", per="shard")
def assign_stale(
    task: Task,
    nodes: Nodes,
    adjacency: Adjacency,
    offers: Offers,
    draws: Lookup[Draws],
    prices: Prices,
    degrees: Degrees,
    history: History,
) -> StaleAssigned:
    """Send each of the shard's stale nodes, with its arcs, to its best bid."""
    partitions = layout(task.spec).partitions
    owners = partitioning.choose(offers.bids, prices.by_partition)
    grouped, highest = _draws_of_groups(nodes.handles, adjacency.arcs, offers.is_new, draws)
    owners[grouped] = highest % partitions
    load = Load(
        nodes=np.bincount(owners, minlength=partitions),
        arcs=np.bincount(owners, _arc_counts(degrees), partitions).astype(np.int64),
    )
    order, bounds = in_order_of_owner(task, owners, history)
    return StaleAssigned(
        touched=Shuffle(Touched(history.touched[order]), bounds),
        members=send_members(task, nodes.handles, adjacency.arcs, history, owners),
        loads=Shuffle(load, np.arange(partitions + 1)),
        owners=Owners(owners),
        probes=Probes.of(nodes.handles, adjacency.arcs, partitions / layout(task.spec).shards),
    )
