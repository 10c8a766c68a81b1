"""Telling the shards and the checks of the kept edges, as `parse` and `sample_rows` do of the new ones."""

import numpy as np

from graphquilt.dataflow import Shuffle, Task, step
from graphquilt.kernels.grouping import group, take
from graphquilt.method import handles
from graphquilt.pipeline.common import locate
from graphquilt.pipeline.index.directory import KeptSummaries
from graphquilt.pipeline.index.distinct import Fingerprints
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.roll import Identities, by_row, kept_arcs, kept_nodes
from graphquilt.pipeline.index.row_sample import SampledRows, SomeEdges, sample_of
from graphquilt.pipeline.index.summaries import ArcsByTail, summarize
from graphquilt.pipeline.layout import layout


class Surveyed(SampledRows):
    summaries: Shuffle[KeptSummaries]
    fingerprints: Fingerprints


@step("index", per="kept")
def survey_kept(task: Task, identities: Shuffle[Identities], labels: Labels) -> Surveyed:
    """Sum up and sample the arcs of one part of the cache, but for those whose splits have gone."""
    nodes = kept_nodes(task)
    arcs = kept_arcs(task, np.ones(len(nodes.own), np.bool_))
    keys = by_row(task, nodes, identities.rows)
    names = labels.last_relations
    tables = labels.tables_of(arcs.origins)
    is_live = tables >= 0

    by_tail = ArcsByTail(
        arcs.bounds, arcs.heads, arcs.kinds, arcs.logarithms, arcs.times, arcs.repeats * is_live
    )
    found = summarize(by_tail, keys.hashes, names, task.spec.settings, labels.reserve)
    found.relations[:] = take(labels.kept_relations, found.relations)
    shards, ranks = locate(handles.numbers(nodes.own), layout(task.spec).shards)
    with_arcs = np.flatnonzero(found.relation_counts)
    order, bounds = group(shards[with_arcs], layout(task.spec).shards)
    summaries = KeptSummaries(**vars(found), ranks=ranks).take(with_arcs[order])

    edges = np.flatnonzero(is_live & (arcs.kinds & 1 == 0)).astype(np.int32)
    some = SomeEdges(
        sources=take(arcs.tails, edges),
        targets=take(arcs.heads, edges),
        relations=take(arcs.kinds, edges) >> 1,
        times=take(arcs.times, edges),
        tables=take(tables, edges),
        counts=take(arcs.repeats, edges),
        keys=keys.hashes,
        types=take(labels.kept_types, keys.types),
        relation_names=names,
    )
    return Surveyed(
        **vars(sample_of(task, some, labels)),
        summaries=Shuffle(summaries, bounds),
        fingerprints=Fingerprints.of(task.spec, *some.hashes_of_ends, some.relations, names),
    )
