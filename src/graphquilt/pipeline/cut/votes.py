"""The votes by which each node chooses a partition.

This is label propagation, balanced by an auction. In each round a node bids for the partitions that its
neighbours are in, and each partition's price rises or falls until it wins about an even share.

A shard is a fair sample of the graph, so in the early rounds each shard finds prices of its own, and tells
the others at once where its nodes went. Only the last round, which decides the balance, waits for prices that
are found from all the shards.

A night that keeps the cut has only that last round, which each partition holds among its own nodes.
"""

import math
from collections.abc import Sequence

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, Columns, Mask
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.method import handles, partitioning, tuning
from graphquilt.method.arcs import MOST_ARCS, Arcs, count_neighbours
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
from graphquilt.pipeline.frame.vectors import Cooccurrences
from graphquilt.pipeline.held import Flag, Flagged, HeldNodes, RawArcs, count_holders
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.weighing import trainable_arcs, weighed
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import Wanted, answer

_EARLY_SAMPLE = 250
"""How many bids for each partition a shard needs at most to find its own prices."""


class VotedFor(Columns):
    partitions: I32
    """The partition for which each node votes, or NOWHERE."""


class Terms(Columns):
    """On which a holder's own rows take part in the votes."""

    work: I64
    fixed: I32
    """The partition of a node that has no choice, or else NOWHERE."""


class Weighed(Outputs):
    adjacency: Adjacency
    terms: Terms
    wanted: Shuffle[Wanted]
    """Asks the other shards about the neighbours."""
    cooccurrences: Shuffle[Cooccurrences]


@step("index", per="shard")
def weigh(task: Task, nodes: HeldNodes, raw: RawArcs, labels: Labels, sizes: Sequence[ShardSize]) -> Weighed:
    """Merge the arcs of the shard's nodes, and tell landmarks which other landmarks they occur with."""
    arcs = trainable_arcs(task, nodes, raw, labels, np.ones(len(nodes.own), np.bool_))
    return Weighed(
        adjacency=Adjacency(arcs.counts(), arcs.heads, arcs.weights),
        terms=_terms(task, nodes.tails, arcs.counts()),
        wanted=nodes.wanted,
        cooccurrences=Cooccurrences.of(task, nodes.handles, arcs, sizes),
    )


def _terms(task: Task, own: Flagged, arc_counts: I64) -> Terms:
    """The slices of a giant cannot agree on a move."""
    is_fixed = own.has(Flag.GIANT)
    # A partition must also have room for the rows that its nodes' arcs were merged from.
    rows = np.minimum(handles.degrees(own.handles), MOST_ARCS).astype(np.int64)
    of_residents = np.maximum(arc_counts + tuning.WORK_OF_A_NODE, rows // 2)
    return Terms(
        work=np.where(own.holders(task.spec) == task.index, of_residents, arc_counts),
        fixed=np.where(is_fixed, own.homes(task.spec), np.int32(NOWHERE)),
    )


class SampledBids(Bids):
    work: I64
    """Each stands for work in proportion to this."""


class FinalBids(Outputs):
    bids: Bids
    sample: SampledBids


def revise(task: Task, nodes: HeldNodes, raw: RawArcs, labels: Labels, night: Night) -> FinalBids:
    """Let a partition's residents bid for where their neighbours were. Raw arcs are good enough for that."""
    arcs = weighed(task, nodes, raw, labels)
    counts = count_neighbours(*arcs)
    counts[nodes.tails.has(Flag.GIANT)] = MOST_ARCS // count_holders(task.spec)
    terms = _terms(task, nodes.tails, counts)
    votes = np.where(is_hub(task, nodes.handles), np.int32(NOWHERE), nodes.flagged.last_owners)
    rests = hashes(derive("rest", night.number), nodes.own) % tuning.NIGHTS_PER_REST == 0
    bids = _bid(task, tuning.VOTES + night.number, arcs, votes, terms, pinned=rests)
    return FinalBids(Bids(bids), sample_bids(task, bids, terms.work))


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
    nodes: HeldNodes,
    adjacency: Adjacency,
    terms: Terms,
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
    bids = _bid(task, 1, arcs, labels, terms, pinned=np.ones(arcs.nodes, np.bool_))
    roles = Roles(
        hubs=is_hub(task, nodes.own),
        above_their_neighbours=partitioning.above_their_neighbours(
            arcs.bounds, arcs.heads, arcs.weights, nodes.handles
        ),
    )
    # A component without landmarks would never hear a vote, so its centre goes to a partition at random.
    centres = partitioning.centres(arcs.bounds, arcs.heads, nodes.handles)
    own = _choose(task, bids, terms, voting=(partitioning.have_heard_votes(bids) | centres) & ~roles.hubs)
    return FirstVoted(own, answer(wanted, own), roles)


@step("cut", per="shard")
def vote(
    task: Task,
    turn: int,
    adjacency: Adjacency,
    terms: Terms,
    wanted: Shuffle[Wanted],
    roles: Roles,
    last: VotedFor,
    others: Shuffle[VotedFor],
) -> Voted:
    """Let every node follow its neighbours."""
    arcs = adjacency.arcs
    labels = np.concatenate([last.partitions, others.rows.partitions])
    bids = _bid(task, turn, arcs, labels, terms, pinned=np.zeros(arcs.nodes, np.bool_))
    own = _choose(task, bids, terms, voting=partitioning.have_heard_votes(bids) & ~roles.hubs)
    return Voted(own, answer(wanted, own))


@step("cut", per="shard")
def last_vote(
    task: Task, adjacency: Adjacency, terms: Terms, roles: Roles, last: VotedFor, others: Shuffle[VotedFor]
) -> FinalBids:
    """Bid once more. The nodes with higher degrees than their neighbours stay put.

    If all nodes moved at once, shoppers would go where their products were, just as the products left for
    where the shoppers were.
    """
    labels = np.concatenate([last.partitions, others.rows.partitions])
    bids = _bid(task, tuning.VOTES, adjacency.arcs, labels, terms, pinned=roles.above_their_neighbours)
    return FinalBids(Bids(bids), sample_bids(task, bids, terms.work))


def is_hub(task: Task, nodes: I64) -> Mask:
    """Which nodes are too large to vote. Their neighbours could not all join them in one partition."""
    edges_of_a_partition = task.spec.snapshot.edge_rows / layout(task.spec).partitions
    return handles.degrees(nodes) >= max(MOST_ARCS, edges_of_a_partition / 4)


def _bid(task: Task, turn: int, arcs: Arcs, labels: I32, terms: Terms, pinned: Mask) -> I32:
    seed = derive(task.spec.settings.seed, "vote", turn, task.index)
    bids = partitioning.bid(arcs, labels, pinned=pinned, partitions=layout(task.spec).partitions, seed=seed)
    fixed = np.flatnonzero(terms.fixed != NOWHERE)
    bids[fixed] = partitioning.firm_bids(terms.fixed[fixed])
    return bids


def _choose(task: Task, bids: I32, terms: Terms, voting: Mask) -> VotedFor:
    """Choose at the shard's own prices, which ignore any imbalance that may be the chance of the sample.

    A node that has heard no vote would choose at random and mislead its neighbours, so it is not `voting`.
    """
    shape = layout(task.spec)
    count = min(_EARLY_SAMPLE * shape.partitions, len(bids))
    sample = bids[partitioning.sample_by_work(terms.work, count)]
    standard_error = math.sqrt((1 - 1 / shape.shards) * shape.partitions / max(len(bids), 1))
    prices = partitioning.find_prices(sample, shape.partitions, slack=2 * standard_error)
    return VotedFor(np.where(voting, partitioning.choose(bids, prices), np.int32(NOWHERE)))


def _size_of_sample(task: Task) -> int:
    """A thousand bids measure a partition's load to 3%. One task reads them all, which limits them."""
    partitions = layout(task.spec).partitions
    return min(max(1000, 2**20 // partitions), 16_000) * partitions


def sample_bids(task: Task, bids: I32, work: I64) -> SampledBids:
    """One holder's share of the sample for the final prices."""
    count = math.ceil(_size_of_sample(task) / count_holders(task.spec))
    chosen = partitioning.sample_by_work(work, count)
    return SampledBids(bids[chosen], np.full(len(chosen), work.sum()))


@step("cut", per="run")
def price(task: Task, sample: SampledBids) -> Prices:
    """Find prices at which the bids fill the partitions evenly."""
    even = partitioning.sample_by_work(sample.work, len(sample.work))
    return Prices(partitioning.find_prices(sample.bids[even], layout(task.spec).partitions))
