"""Telling the shards of the kept edges, as `parse` does of the new ones, and while it does."""

from collections import Counter

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, cache, step
from graphquilt.kernels.grouping import group, take
from graphquilt.method import handles
from graphquilt.pipeline.common import locate
from graphquilt.pipeline.index.directory import KeptSummaries
from graphquilt.pipeline.index.distinct import Fingerprints, Shares
from graphquilt.pipeline.index.labels import KeptLabels
from graphquilt.pipeline.index.origins import matching
from graphquilt.pipeline.index.reserve import Reserve
from graphquilt.pipeline.index.roll import Identities, Tails, kept_arcs
from graphquilt.pipeline.index.summaries import ArcsByTail, Summaries, summarize
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import Wanted
from graphquilt.settings import Frozen

_ARCS_AT_ONCE = 1 << 15


class Stock(Frozen):
    """What tonight keeps of the cache."""

    places: list[int]
    """For each of tonight's splits, its place among last night's, or -1."""
    is_live: list[bool]
    """By origin."""
    rows: dict[str, int]
    """How many edges those have, for each relation that the cache has a code for."""
    reserve: Reserve


@step("index", per="run")
def take_stock(task: Task) -> Stock:
    """Find the splits that stay, so that the survey need not wait for the new ones."""
    last = KeptLabels.read(task)
    kept = matching(task).kept
    splits = [last.splits[place] for place in kept.values()]
    live = {split.origin.number for split in splits}
    rows = Counter[str]()
    for split in splits:
        rows.update({name: edges.count for name, edges in split.relations.items()})
    return Stock(
        places=[kept.get(split, -1) for split in range(task.spec.snapshot.splits)],
        is_live=[origin in live for origin in range(1 + max(split.origin.number for split in last.splits))],
        rows={name: rows[name] for name in last.relations},
        reserve=Reserve.of(task),
    )


class Surveyed(Outputs):
    summaries: Shuffle[KeptSummaries]
    roll: Shuffle[Wanted]
    """As the cache has it. So it reaches each shard in one read with the summaries."""
    fingerprints: Fingerprints


@step("index", per="kept")
def survey_kept(task: Task, identities: Shuffle[Identities] | None, stock: Stock) -> Surveyed:
    """Sum up and sample the arcs of one part of the cache, but for those whose splits have gone."""
    tails = Tails.kept(task, identities)
    names = list(stock.rows)
    # The new splits can only lower each relation's share, so this samples enough.
    shares = Shares.of(task.spec, {name: rows for name, rows in stock.rows.items() if rows})
    highest = shares.limits(names)
    is_live = np.array(stock.is_live, np.int32)
    summed_up, fingerprints = [], []
    for first, arcs in kept_arcs(task).in_blocks(_ARCS_AT_ONCE):
        arcs.repeats[:] *= take(is_live, arcs.origins)
        by_tail = ArcsByTail(
            arcs.bounds, arcs.heads, arcs.kinds, arcs.logarithms, arcs.times, arcs.repeats, first
        )
        found, sampled = summarize(by_tail, tails.hashes, names, stock.reserve, highest)
        summed_up.append(Summaries.concatenated([found]))  # The copy has no spare room.
        fingerprints.append(sampled.copy())

    found = Summaries.concatenated(summed_up)
    shards, ranks = locate(handles.numbers(tails.handles), layout(task.spec).shards)
    with_arcs = np.flatnonzero(found.relation_counts)
    order, bounds = group(shards[with_arcs], layout(task.spec).shards)
    return Surveyed(
        summaries=Shuffle(KeptSummaries(**vars(found), ranks=ranks).take(with_arcs[order]), bounds),
        roll=cache.left_for(task, "collect.roll"),
        fingerprints=Fingerprints.sampled(np.concatenate(fingerprints), names),
    )
