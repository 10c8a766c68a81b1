"""Telling the shards of the kept edges, as `parse` does of the new ones."""

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import group, take
from graphquilt.method import handles
from graphquilt.pipeline.common import locate
from graphquilt.pipeline.index.directory import KeptSummaries
from graphquilt.pipeline.index.distinct import Fingerprints, Shares
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.roll import Identities, by_row, kept_arcs, kept_nodes
from graphquilt.pipeline.index.summaries import ArcsByTail, Summaries, summarize
from graphquilt.pipeline.layout import layout

_ARCS_AT_ONCE = 1 << 17


class Surveyed(Outputs):
    summaries: Shuffle[KeptSummaries]
    fingerprints: Fingerprints


@step("index", per="kept")
def survey_kept(task: Task, identities: Shuffle[Identities], labels: Labels) -> Surveyed:
    """Sum up and sample the arcs of one part of the cache, but for those whose splits have gone."""
    nodes = kept_nodes(task)
    keys = by_row(task, nodes, identities.rows)
    names = labels.last_relations
    shares = Shares.of(task.spec, labels.rows)
    summed_up, fingerprints = [], []
    for first, arcs in kept_arcs(task).in_blocks(_ARCS_AT_ONCE):
        arcs.repeats[:] *= labels.are_live(arcs.origins)
        by_tail = ArcsByTail(
            arcs.bounds, arcs.heads, arcs.kinds, arcs.logarithms, arcs.times, arcs.repeats, first
        )
        found = summarize(by_tail, keys.hashes, names, task.spec.settings, labels.reserve)
        summed_up.append(Summaries.concatenated([found]))  # The copy has no spare room.

        edges = _edges_among(arcs.kinds, arcs.repeats)
        ends = take(arcs.tails, edges) + np.int32(first), take(arcs.heads, edges)
        sources, targets = (take(keys.hashes, end) for end in ends)
        fingerprints.append(Fingerprints.of(shares, sources, targets, take(arcs.kinds, edges) >> 1, names))

    found = Summaries.concatenated(summed_up)
    found.relations[:] = take(labels.kept_relations, found.relations)
    shards, ranks = locate(handles.numbers(nodes.own), layout(task.spec).shards)
    with_arcs = np.flatnonzero(found.relation_counts)
    order, bounds = group(shards[with_arcs], layout(task.spec).shards)
    return Surveyed(
        summaries=Shuffle(KeptSummaries(**vars(found), ranks=ranks).take(with_arcs[order]), bounds),
        fingerprints=Fingerprints.merged(fingerprints),
    )


@kernel("i4[::1](i4[::1], i4[::1])")
def _edges_among(kinds: I32, repeats: I32) -> I32:
    """The positions of the arcs that leave their edges' sources, and stand for some row."""
    edges = np.empty_like(kinds)
    found = np.uint64(0)
    for arc in range(len(kinds)):
        edges[found] = arc
        found += np.uint64((kinds[arc] & 1 == 0) & (repeats[arc] > 0))
    return edges[:found]
