"""Telling the shards and the checks of the kept edges, as `parse` and `sample_rows` do of the new ones."""

import numpy as np

from graphquilt.dataflow import Shuffle, Task, step
from graphquilt.kernels.columns import I32
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import group, take
from graphquilt.method import handles
from graphquilt.pipeline.common import locate
from graphquilt.pipeline.index.directory import KeptSummaries
from graphquilt.pipeline.index.distinct import Fingerprints, Shares
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.roll import Identities, by_row, kept_arcs, kept_nodes
from graphquilt.pipeline.index.row_sample import SampledRows, Sampler, SomeEdges
from graphquilt.pipeline.index.summaries import ArcsByTail, Summaries, summarize
from graphquilt.pipeline.layout import layout

_ARCS_AT_ONCE = 1 << 17


class Surveyed(SampledRows):
    summaries: Shuffle[KeptSummaries]
    fingerprints: Fingerprints


@step("index", per="kept")
def survey_kept(task: Task, identities: Shuffle[Identities], labels: Labels) -> Surveyed:
    """Sum up and sample the arcs of one part of the cache, but for those whose splits have gone."""
    nodes = kept_nodes(task)
    keys = by_row(task, nodes, identities.rows)
    types = take(labels.kept_types, keys.types)
    names = labels.last_relations
    sampler = Sampler(task, labels)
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
        some = SomeEdges(
            sources=take(arcs.tails, edges) + np.int32(first),
            targets=take(arcs.heads, edges),
            relations=take(arcs.kinds, edges) >> 1,
            times=take(arcs.times, edges),
            tables=labels.tables_of(take(arcs.origins, edges)),
            counts=take(arcs.repeats, edges),
            keys=keys.hashes,
            types=types,
            relation_names=names,
        )
        sampler.sift(some)
        fingerprints.append(Fingerprints.of(shares, *some.hashes_of_ends, some.relations, names))

    found = Summaries.concatenated(summed_up)
    for codes in found.relations, found.stamp_relations:
        codes[:] = take(labels.kept_relations, codes)
    shards, ranks = locate(handles.numbers(nodes.own), layout(task.spec).shards)
    with_arcs = np.flatnonzero(found.relation_counts)
    order, bounds = group(shards[with_arcs], layout(task.spec).shards)
    return Surveyed(
        **vars(sampler.sample()),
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
