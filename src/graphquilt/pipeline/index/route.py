"""Sending the nodes and the arcs to their holders, once the nodes have numbers."""

from dataclasses import replace

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64
from graphquilt.kernels.grouping import group, scatter, spread, take
from graphquilt.method import handles
from graphquilt.method.recency import UNDATED
from graphquilt.pipeline.common import locate
from graphquilt.pipeline.held import ArcValues, Flag, Flagged, Known, count_holders, holders_of_slices
from graphquilt.pipeline.index.distinct import Fingerprints, Shares
from graphquilt.pipeline.index.labels import Labels, SplitLabels, codes_in
from graphquilt.pipeline.index.parse import SplitEdges
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.returning import Whereabouts


class RoutedArcs(ArcValues):
    tail_shards: I32
    tail_ranks: I32
    """The holder hears the rest of each tail from its shard."""
    head_handles: I64
    head_flags: I32
    head_hashes: I64
    """As in `Known`. They are zero for heads that the holder hears of from their shards."""

    @classmethod
    def of(cls, task: Task, nodes: Known, tails: I32, heads: I32, values: ArcValues) -> "RoutedArcs":
        """The ends are rows of `nodes`."""
        numbers = handles.numbers(nodes.handles[: tails.max(initial=0) + 1])
        shards, ranks = locate(numbers, layout(task.spec).shards)
        hashes = np.zeros(len(heads), np.int64)
        if task.spec.keeps_hashes:
            hashes, holders = take(nodes.hashes, heads), nodes.holders(task.spec)
            hashes *= take(np.where(nodes.has(Flag.GIANT), -1, holders), tails) != take(holders, heads)
        return cls(
            **vars(values),
            tail_shards=take(shards, tails),
            tail_ranks=take(ranks, tails),
            head_handles=take(nodes.handles, heads),
            head_flags=take(nodes.flags, heads),
            head_hashes=hashes,
        )


class Routed(Outputs):
    arcs: Shuffle[RoutedArcs]
    fingerprints: Fingerprints


@step("index", per="split")
def route(
    task: Task, edges: SplitEdges, replies: Shuffle[Flagged], own: SplitLabels, labels: Labels
) -> Routed:
    """Send each edge, as an arc, to the holder of each of its ends.

    The distinct edges are sampled here, since each relation's share depends on its size in the whole graph.
    """
    found, names = edges.fingerprints, list(own.relations)
    is_sampled = found[:, 0] <= Shares.of(task.spec, labels.rows).limits(names)[found[:, 1]]
    fingerprints = Fingerprints.sampled(found[is_sampled], names)
    nodes = Known.of_keys(task.spec, Flagged.received(replies), edges.hashes)
    _, codes = codes_in(labels.relations_with_edges, [names])
    ends = np.stack([edges.sources, edges.targets])
    values = ArcValues(
        kinds=take(2 * codes, edges.relations),
        logarithms=edges.logarithms,
        times=edges.times if task.spec.snapshot.has_times else np.full(len(edges.sources), UNDATED),
        tickets=edges.tickets,
        repeats=np.ones_like(edges.sources),
        origins=np.full_like(edges.sources, own.origin.number),
    )
    ends, values = _count_repeats_among_giants(nodes, ends, values)

    # The arcs from the edges' sources come first, and then those from their targets.
    values = ArcValues.concatenated([values, replace(values, kinds=values.kinds + 1)])
    return Routed(to_holders(task, nodes, ends.ravel(), ends[::-1].ravel(), values), fingerprints)


def holders_of_arcs(task: Task, nodes: Flagged, tails: I32, heads: I32, times: I64) -> I32:
    """The ends are rows of `nodes`."""
    holders = take(np.where(nodes.has(Flag.GIANT), np.int32(-1), nodes.holders(task.spec)), tails)
    sliced = np.flatnonzero(holders < 0)
    holders[sliced] = holders_of_slices(task.spec, nodes.handles[heads[sliced]], times[sliced])
    return holders


def to_holders(task: Task, nodes: Known, tails: I32, heads: I32, values: ArcValues) -> Shuffle[RoutedArcs]:
    places, bounds = spread(
        holders_of_arcs(task, nodes, tails, heads, values.times), count_holders(task.spec)
    )
    values = ArcValues(*(scatter(column, places) for column in vars(values).values()))
    return Shuffle(RoutedArcs.of(task, nodes, scatter(tails, places), scatter(heads, places), values), bounds)


def _count_repeats_among_giants(nodes: Flagged, ends: I32, values: ArcValues) -> tuple[I32, ArcValues]:
    """Equal rows all go to one holder, and between two giants there may be any number of them."""
    is_giant = nodes.has(Flag.GIANT)
    among = np.flatnonzero(take(is_giant, ends[0]) & take(is_giant, ends[1]))
    if not len(among):
        return ends, values
    rows = np.stack([each[among] for each in (*ends, values.kinds, values.logarithms, values.times)])
    order = np.lexsort(rows)
    firsts = np.flatnonzero(np.diff(rows[:, order], prepend=-1).any(axis=0))
    repeats = values.repeats.copy()
    repeats[among] = 0
    repeats[among[order[firsts]]] = np.diff(firsts, append=len(among))
    return ends.compress(repeats > 0, axis=1), replace(values, repeats=repeats).where(repeats > 0)


class Announced(Known, Whereabouts):
    """With local handles."""


def announce(task: Task, own: Known, whereabouts: Whereabouts) -> Shuffle[Announced]:
    """Tell each holder which of the shard's nodes are its residents, and tell them all of the giants."""
    count = count_holders(task.spec)
    is_giant = own.has(Flag.GIANT)
    ranks = np.arange(len(is_giant), dtype=np.int32).repeat(np.where(is_giant, count, 1))
    nodes = handles.in_shard(own.handles, task.index, layout(task.spec).shards)
    holders = take(Flagged(nodes, own.flags).holders(task.spec), ranks)
    holders[take(is_giant, ranks)] = np.tile(np.arange(count), np.count_nonzero(is_giant))
    order, bounds = group(holders, count)
    return Shuffle(Announced(**vars(own), **vars(whereabouts)).take(take(ranks, order)), bounds)
