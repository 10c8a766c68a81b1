"""Read the splits that the cache lacks."""

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.checks.counts import Counts, Edges, blocks_of, combined, count, hashes_of
from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.inputs.rows import CheckedRows, by_table, read_excerpt
from graphquilt.inputs.schema import ENDS
from graphquilt.inputs.spans import Span
from graphquilt.inputs.splits import ID_BYTES_PER_SPLIT, Split, listed_split
from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.kernels.grouping import group, take
from graphquilt.kernels.keys import Keys, hash_ranges
from graphquilt.method.recency import UNDATED
from graphquilt.method.stamps import PackedStamps, ends_of
from graphquilt.method.weights import lifted, logarithms, moments
from graphquilt.pipeline.index.distinct import sum_rows
from graphquilt.pipeline.index.labels import (
    MOST_RELATIONS,
    MOST_TYPES,
    SplitFacts,
    SplitLabels,
    TypeUse,
    check_count,
    reconcile,
)
from graphquilt.pipeline.index.origins import Origin, matching
from graphquilt.pipeline.index.reserve import Reserve, tickets_of
from graphquilt.pipeline.index.stray_times import Marks
from graphquilt.pipeline.index.summaries import ArcsByTail, Summaries, summarize
from graphquilt.pipeline.layout import layout
from graphquilt.settings import InputColumn

_EdgeColumns = dict[InputColumn, pa.Array]


class SplitKeys(Summaries, Keys):
    """The distinct keys of one split, `without_hashes`, each with the summary of its arcs there."""


class SplitEdges(Columns):
    """The edges of one split. Their ends are rows of its `SplitKeys`."""

    sources: I32
    targets: I32
    relations: I32
    logarithms: I32
    """Of the weights: see `method.weights`."""
    times: I64
    """These are empty if the graph has none."""
    keys: I64
    types: I32
    """A hash of each of the `SplitKeys`, and its type."""

    def as_arcs(self) -> ArcsByTail:
        ends = np.column_stack([self.sources, self.targets]).ravel()
        order, bounds = group(ends, len(self.keys))
        edges = order >> 1
        return ArcsByTail(
            bounds=bounds,
            heads=take(ends, order ^ 1),
            kinds=take(2 * self.relations, edges) | order & 1,
            logarithms=take(self.logarithms, edges),
            times=take(self.times, edges) if len(self.times) else self.times,
            repeats=np.empty(0, np.int32),
        )


class Parsed(Outputs):
    labels: SplitLabels
    keys: Shuffle[SplitKeys]
    edges: SplitEdges
    counts: Shuffle[Counts]
    stamps: Shuffle[PackedStamps]


@step("index", per="split")
def parse(task: Task) -> Parsed:
    """Read one split, send each of its distinct keys to the shard that numbers it, and keep its edges."""
    index, origin = matching(task).new[task.index]
    listed = listed_split(task.blobs, task.spec.snapshot, index)
    facts, keys, edges = _read(task, listed, origin)
    reserve = Reserve.of(task)
    labels = _with_samples(task, facts, edges, reserve)
    summaries = summarize(edges.as_arcs(), edges.keys, list(facts.relations), task.spec.settings, reserve)
    sent = Shuffle(SplitKeys(**vars(keys.rows), **vars(summaries)), keys.bounds)
    counts = count(_to_count(facts, edges), origin, task.spec.snapshot.splits, listed.of_its_table)
    shards = layout(task.spec).shards
    by_day = Shuffle.by(counts, hash_ranges(combined(counts.relations, counts.days), shards), shards)
    return Parsed(labels, sent, edges, by_day, _stamps(edges, list(facts.relations), shards))


def _stamps(edges: SplitEdges, relations: list[str], shards: int) -> Shuffle[PackedStamps]:
    ends = ends_of(edges.keys)
    sources, targets = take(ends, edges.sources), take(ends, edges.targets)
    return Shuffle(*PackedStamps.of(sources, targets, edges.relations, relations, edges.times, shards))


def _to_count(facts: SplitFacts, edges: SplitEdges) -> Iterator[Edges]:
    """There are none if the graph has no times. Those of a state count as if they had none."""
    types = [use.name for use in facts.types]
    for block in blocks_of(len(edges.times)):
        sources, targets, times = edges.sources[block], edges.targets[block], edges.times[block]
        yield Edges(
            relations=hashes_of(list(facts.relations), edges.relations[block]),
            sources=take(edges.keys, sources),
            targets=take(edges.keys, targets),
            source_types=hashes_of(types, take(edges.types, sources)),
            target_types=hashes_of(types, take(edges.types, targets)),
            times=np.full_like(times, UNDATED) if facts.tally.declared.is_state else times,
            rows=np.ones_like(times),
        )


class _Read(NamedTuple):
    facts: SplitFacts
    keys: Shuffle[Keys]
    edges: SplitEdges


def _read(task: Task, listed: Split, origin: int) -> _Read:
    split = [read_excerpt(task.blobs, each) for each in listed.excerpts]
    identity = listed.identity
    [tally] = by_table(rows.tally for rows in split)
    types = reconcile(_type_uses(split))
    type_names = [use.name for use in types]
    columns = [rows.columns for rows in split if "relation" in rows.columns]
    relation_names = _relation_names(columns)
    check_count("relations", len(relation_names), MOST_RELATIONS)
    relations = _concatenated([_positions(relation_names, each["relation"]) for each in columns], np.int32)
    given = _concatenated([_numbers(each, "weight", default=1) for each in columns], np.float64)
    times = np.empty(0, np.int64)
    if task.spec.snapshot.has_times:
        times = _concatenated([_numbers(each, "time", default=UNDATED) for each in columns], np.int64)

    keys = _take_out_keys(split, type_names)
    hashes = keys.hashes(type_names)
    sum_of_rows = sum_rows(hashes, relations, relation_names, given, times)
    shards = layout(task.spec).shards
    receivers = hash_ranges(hashes, shards)
    del hashes
    keys, bounds, key_of_end = keys.distinct_by(receivers, shards)
    sources, targets = key_of_end[: 2 * len(given)].reshape(2, -1)

    # A self-loop or an edge of weight zero shows that its nodes exist, and nothing more.
    factors = [task.spec.settings.relation_weights.get(name, 1.0) for name in relation_names]
    useful = (sources != targets) & (given > 0) & take(np.array(factors, bool), relations)
    if not useful.all():
        sources, targets, relations = sources[useful], targets[useful], relations[useful]
        given, times = given[useful], times[useful[: len(times)]]
    weights, lifts = lifted(given)
    sums = moments(relations, weights, len(relation_names), lifts)
    facts = SplitFacts(
        origin=Origin(
            origin, identity.digest, identity.window, times=Span.around(rows.times for rows in split)
        ),
        tally=tally,
        types=types,
        relations=dict(zip(relation_names, sums, strict=True)),
        dated_relations=_relation_names(each for each in columns if "time" in each),
        leads_to=[
            (relation_names[relation], type_names[type])
            for relation, type in _leads(relations, take(keys.types, sources), take(keys.types, targets))
        ],
        sum_of_rows=sum_of_rows,
        marks=Marks.of(times),
        first_times=_first_times(relation_names, relations, times),
    )
    edges = SplitEdges(
        sources, targets, relations, logarithms(weights, lifts), times, keys.hashes(type_names), keys.types
    )
    return _Read(facts, Shuffle(keys.without_hashes(), bounds), edges)


def _first_times(names: list[str], relations: I32, times: I64) -> dict[str, int]:
    firsts = np.full(len(names), -UNDATED)
    np.minimum.at(firsts, relations[: len(times)], np.where(times == UNDATED, -UNDATED, times))
    return {name: first for name, first in zip(names, firsts.tolist(), strict=True) if first != -UNDATED}


def _leads(relations: I32, source_types: I32, target_types: I32) -> list[tuple[int, int]]:
    """Each relation and type such that an edge of the one leads to the other from another type."""
    pairs = (relations * MOST_TYPES + target_types)[source_types != target_types]
    last_of_runs = pairs[np.diff(pairs, append=np.int32(-1)) != 0]
    return [divmod(pair, MOST_TYPES) for pair in np.flatnonzero(np.bincount(last_of_runs)).tolist()]


def _take_out_keys(split: list[CheckedRows], type_names: list[str]) -> Keys:
    """Every source, then every target, and then the listed nodes. Arrow's copy of their ids is freed."""
    keys = Keys.joined(
        [
            Keys.of(_positions(type_names, rows.columns[label]), rows.columns.pop(ids))
            for ids, label in (ENDS["edges"] | ENDS["nodes"]).items()
            for rows in split
            if ids in rows.columns
        ]
    )
    if len(keys.text) > ID_BYTES_PER_SPLIT // 2:  # Otherwise the next task is glad of those pages.
        pa.default_memory_pool().release_unused()
    return keys


def _with_samples(task: Task, facts: SplitFacts, edges: SplitEdges, reserve: Reserve) -> SplitLabels:
    sources, targets = take(edges.keys, edges.sources), take(edges.keys, edges.targets)
    is_sampled = tickets_of(sources, targets) < reserve.sampled
    return SplitLabels(
        **dict(facts),
        sampled_times=edges.times[is_sampled[: len(edges.times)]].tolist(),
    )


def _numbers(edges: _EdgeColumns, column: InputColumn, default: int) -> Any:
    return edges.get(column, np.broadcast_to(default, len(edges["src"])))


def _concatenated(parts: list[Any], dtype: type) -> NDArray[Any]:
    """A split that only lists nodes has no parts."""
    return np.concatenate(parts or [[]], dtype=dtype, casting="unsafe")


def _type_uses(split: list[CheckedRows]) -> Iterator[TypeUse]:
    for excerpt, columns, *_ in split:
        for ids, label in ENDS[excerpt.file.holds].items():
            field = excerpt.binding[ids]
            for name in columns[label].dictionary.to_pylist():
                yield TypeUse(
                    name=name, textual=field.kind != "integer", file=excerpt.file.name, column=field.name
                )


def _relation_names(edges: Iterable[_EdgeColumns]) -> list[str]:
    return sorted({name for each in edges for name in each["relation"].dictionary.to_pylist()})


def _positions(names: list[str], column: pa.DictionaryArray) -> I32:
    position_of = {name: position for position, name in enumerate(names)}
    positions = np.array([position_of[name] for name in column.dictionary.to_pylist()], np.int32)
    return take(positions, np.asarray(column.indices))
