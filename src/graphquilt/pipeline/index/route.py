"""Sending a split's edges, as arcs, to the shards of their ends, once those ends have numbers."""

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import F32, I32, I64, Columns, Mask, Weights
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import distinct, paired, take
from graphquilt.kernels.randomness import derive
from graphquilt.method import handles
from graphquilt.method.arcs import sample_hubs
from graphquilt.method.recency import UNDATED, ages_of
from graphquilt.method.weights import Tempering, literal
from graphquilt.pipeline.index.holdout import Edges, SplitGraph, TestEdges
from graphquilt.pipeline.index.parse import Labels, SplitEdges, SplitLabels, codes_in
from graphquilt.pipeline.index.reserve import ReservedEdges
from graphquilt.pipeline.layout import layout


class Replies(Columns):
    local_handles: I64
    """Handles that have the rank in place of the number, since the split knows which shard replied."""
    loose: Mask
    sampled: Mask
    """Whether the node has an edge in the random sample, and is not loose."""
    drawn: Mask
    """Whether it is asked about its newest edges."""
    established: Mask
    """Whether the node has an edge that is older than the newest ones, and is not reserved."""
    stale: Mask
    """Whether the node is trained tonight, and so needs its arcs."""


class RoutedArcs(Columns):
    tail_ranks: I32
    head_handles: I64
    relations: I32
    """Twice the relation's code, plus 1 if the arc runs from the edge's target to its source."""
    weights: Weights


class Ties(Columns):
    """The arcs of the loose nodes. Their ends are handles."""

    tails: I64
    heads: I64
    weights: Weights
    tickets: I64
    head_is_loose: Mask


class Routed(Outputs):
    arcs: Shuffle[RoutedArcs]
    sampled: TestEdges
    known: Shuffle[Edges]
    ties: Ties


@step("index", per="split")
def route(
    task: Task,
    edges: SplitEdges,
    reserved: ReservedEdges,
    replies: Shuffle[Replies],
    own: SplitLabels,
    labels: Labels,
) -> Routed:
    """Set the reserved edges aside, and send each other edge to the shard of each end that is stale.

    A hub gets only a sample of its arcs.
    """
    shards = layout(task.spec).shards
    graph = split_graph(edges, replies, own, labels)
    sample = reserved.where(reserved.tickets < labels.reserve.sampled)
    sample = sample.where(graph.both_ends(replies.rows.sampled)[sample.edge_rows])
    times = np.full(len(sample.edge_rows), UNDATED)
    trained = ~_among(graph, reserved)
    if task.spec.snapshot.has_times:
        times = labels.period.believed(edges.times[sample.edge_rows])
        if not task.spec.continues:
            ages = ages_of(labels.period.believed(edges.times), labels.period.now)
            trained &= ~hidden_newest(task, graph, reserved, ages, replies.rows, labels)
    sampled = graph.test_edges(sample.edge_rows, sample.tickets, times)
    known = graph.known(tested=replies.rows.sampled, seen=~_among(graph, sample), shards=shards)

    weights = _final_weights(task, labels, graph.relations, edges)
    ties = _ties(graph, reserved, weights, replies.rows)
    tails, relations, weights = _arcs(
        graph.sources, graph.targets, graph.relations, weights, trained, replies.rows.stale
    )
    seed = derive(task.spec.settings.seed, "route", task.index)
    weights = sample_hubs(
        tails=tails, relations=relations, weights=weights, degrees=handles.degrees(graph.nodes), seed=seed
    )
    shard_bits = shards.bit_length() - 1
    receivers, ranks, heads, relations, weights = _address(
        take(graph.nodes, tails), relations, weights, shard_bits
    )
    arcs = RoutedArcs(tail_ranks=ranks, head_handles=heads, relations=relations, weights=weights)
    return Routed(Shuffle.by(arcs, receivers, shards), sampled, known, ties)


def hidden_newest(
    task: Task, graph: SplitGraph, reserved: ReservedEdges, ages: I32, replies: Replies, labels: Labels
) -> Mask:
    """The newest edges of the drawn nodes that no night trains on, up to and including tonight.

    Those of a drawn target are among them, since one may be the reverse of a test edge.
    """
    hidden = (ages < labels.period.cutoff) & graph.both_ends(replies.established)
    hidden &= take(replies.drawn, graph.sources) | take(replies.drawn, graph.targets)
    if task.spec.continues:
        hidden &= _among(graph, reserved.where(reserved.tickets < labels.reserve.unseen))
    return hidden


def _among(graph: SplitGraph, some: ReservedEdges) -> Mask:
    chosen = np.zeros(len(graph.sources), np.bool_)
    chosen[some.edge_rows] = True
    return chosen


def _ties(graph: SplitGraph, reserved: ReservedEdges, weights: F32, replies: Replies) -> Ties:
    """The distinct arcs of the loose nodes that get a new vector tonight."""
    rows = np.tile(reserved.edge_rows, 2)
    tails = np.append(graph.sources[reserved.edge_rows], graph.targets[reserved.edge_rows])
    heads = np.roll(tails, len(reserved.edge_rows))
    arcs = np.flatnonzero(replies.loose[tails] & replies.stale[tails])
    firsts, repeats = distinct(paired(tails[arcs].astype(np.int64), heads[arcs]))
    sums = np.bincount(repeats, weights[rows[arcs]]).clip(max=np.finfo(np.float32).max)
    arcs = arcs[firsts]
    return Ties(
        tails=graph.nodes[tails[arcs]],
        heads=graph.nodes[heads[arcs]],
        weights=sums.astype(np.float32),
        tickets=np.tile(reserved.tickets, 2)[arcs],
        head_is_loose=replies.loose[heads[arcs]],
    )


def split_graph(edges: SplitEdges, replies: Shuffle[Replies], own: SplitLabels, labels: Labels) -> SplitGraph:
    """The split's edges, in the whole graph's handles and codes."""
    shards = len(replies.bounds) - 1
    shard_of_key = np.arange(shards).repeat(np.diff(replies.bounds))
    _, codes = codes_in(labels.relations_with_edges, [list(own.relations)])
    return SplitGraph(
        nodes=handles.in_shard(replies.rows.local_handles, shard_of_key, shards),
        sources=edges.sources,
        relations=take(codes, edges.relations),
        targets=edges.targets,
    )


def _final_weights(task: Task, labels: Labels, relations: I32, edges: SplitEdges) -> F32:
    """The weights tempered, unless the settings say otherwise, and then times their relations' factors."""
    settings = task.spec.settings
    names = labels.relations_with_edges
    if not names:
        return edges.weights
    sums = [labels.relations[name] for name in names]
    if settings.weights == "tempered":
        weights = Tempering.of(sums).apply(relations, edges.weights, edges.lifts)
    else:
        weights = literal(edges.weights, edges.lifts, sums)
    if not settings.relation_weights:
        return weights
    factors = np.array([settings.relation_weights.get(name, 1.0) for name in names])
    limits = np.finfo(np.float32)
    return np.asarray((weights * factors.take(relations)).clip(limits.tiny, limits.max), np.float32)


@kernel("Tuple((i4[::1], i4[::1], f4[::1]))(i4[::1], i4[::1], i4[::1], f4[::1], b1[::1], b1[::1])")
def _arcs(
    sources: I32, targets: I32, relations: I32, weights: F32, trained: Mask, stale: Mask
) -> tuple[I32, I32, F32]:
    """The tails, relations and weights of the arcs of the trained edges that have a stale end.

    First come the arcs from their sources, and then those from their targets. If a tail is not stale, its arc
    weighs nothing.
    """
    wanted = np.empty(len(sources), np.uint32)
    count = 0
    for edge in range(len(sources)):
        wanted[count] = edge  # A branch here would often be mispredicted.
        count += trained[edge] & (stale[np.uint32(sources[edge])] | stale[np.uint32(targets[edge])])
    tails = np.empty((2, count), np.int32)
    kinds = np.empty((2, count), np.int32)
    masses = np.empty((2, count), np.float32)
    for way, ends in enumerate((sources, targets)):
        for at, row in enumerate(wanted[:count]):
            tails[way, at] = ends[row]
            kinds[way, at] = 2 * relations[row] + way
            masses[way, at] = weights[row] * stale[np.uint32(ends[row])]
    return tails.ravel(), kinds.ravel(), masses.ravel()


@kernel("Tuple((i4[::1], i4[::1], i8[::1], i4[::1], f4[::1]))(i8[::1], i4[::1], f4[::1], i8)")
def _address(tails: I64, relations: I32, weights: F32, shard_bits: int) -> tuple[I32, I32, I64, I32, F32]:
    """For each arc that has a weight: its tail's shard and rank, its head, its relation and its weight.

    The tails are handles, in the order of `_arcs`, so an arc's head is the tail in the other half. The
    relations and the weights are overwritten.
    """
    shards = np.empty_like(relations)
    ranks = np.empty_like(relations)
    heads = np.empty_like(tails)
    edges = len(tails) // 2
    sent = 0
    for arc in range(len(tails)):
        number = tails[arc] >> handles.NUMBER_SHIFT
        weight = weights[arc]
        at = np.uint64(sent)
        shards[at] = number & ((1 << shard_bits) - 1)
        ranks[at] = number >> shard_bits
        heads[at] = tails[np.uint64(arc + edges if arc < edges else arc - edges)]
        relations[at] = relations[arc]
        weights[at] = weight
        sent += weight > 0
    return shards[:sent], ranks[:sent], heads[:sent], relations[:sent], weights[:sent]
