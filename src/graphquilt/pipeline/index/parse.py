"""Read the splits that the cache lacks."""

from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import islice
from typing import Annotated, Any, NamedTuple, Self, cast

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.checks.counts import Counts, Edges, blocks_of, combined, count, hash_of, hashes_of
from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.inputs.rows import CheckedRows, by_table, read_excerpt
from graphquilt.inputs.schema import ENDS
from graphquilt.inputs.spans import Span
from graphquilt.inputs.splits import ID_BYTES_PER_SPLIT, Excerpt, Snapshot, Split, listed_split
from graphquilt.kernels.columns import I32, I64, Columns, Width, schema
from graphquilt.kernels.grouping import group, take
from graphquilt.kernels.keys import Keys, hash_ranges
from graphquilt.method.recency import UNDATED
from graphquilt.method.stamps import PackedStamps, ends_of
from graphquilt.method.weights import lifted, logarithms, moments
from graphquilt.pipeline.index.distinct import Shares, sum_rows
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
from graphquilt.pipeline.index.reserve import Reserve, lasting, tickets_of
from graphquilt.pipeline.index.stray_times import Milestones
from graphquilt.pipeline.index.summaries import ArcsByTail, Summaries, summarize
from graphquilt.pipeline.layout import layout
from graphquilt.settings import InputColumn

_EdgeColumns = dict[InputColumn, pa.Array]


class SplitKeys(Summaries, Keys):
    """A split's distinct keys, `shortened` and `without_hashes`, each with the summary of its arcs there."""

    @classmethod
    def drawn_from(cls, columns: Iterator[NDArray[Any]]) -> Self:
        """The summaries wait until they are used. A shard has no room for them beside the keys."""
        record = cls.deferred(lambda: cast(Self, Summaries(*columns)))
        vars(record).update(vars(Keys(*islice(columns, len(schema(Keys))))))
        return record


class SplitEdges(Columns):
    """The edges of one split. Their ends are rows of its `SplitKeys`."""

    sources: I32
    targets: I32
    relations: I32
    logarithms: I32
    """Of the weights: see `method.weights`."""
    times: I64
    """These are empty if the graph has none."""
    tickets: I64
    """Those that are `lasting`."""
    fingerprints: Annotated[I64, Width(2)]
    """As many as could be sampled, were the split the whole graph, with their relations."""
    hashes: I64
    """Of its keys, if they are to be `Known`."""


class SplitCounts(Counts):
    """The rows that were newly erased are counted apart, under the complement of their split's origin."""

    table_names: I64
    """Their `hash_of`."""


class Parsed(Outputs):
    labels: SplitLabels
    keys: Shuffle[SplitKeys]
    edges: SplitEdges
    counts: Shuffle[SplitCounts]
    stamps: Shuffle[PackedStamps]


@step("index", per="split")
def parse(task: Task) -> Parsed:
    """Read one split, send each of its distinct keys to the shard that numbers it, and keep its edges."""
    index, origin = matching(task).new[task.index]
    listed = listed_split(task.blobs, task.spec.snapshot, index)
    reserve = Reserve.of(task)
    split = [read_excerpt(task.blobs, _as_compared(each, task.spec.snapshot)) for each in listed.excerpts]
    facts, keys, hashes, edges, ends, _ = read = _read(task, listed, origin, split)
    names, shards = list(facts.relations), layout(task.spec).shards
    tickets = tickets_of(*ends)
    sampled_times = edges.times[(tickets < reserve.sampled)[: len(edges.times)]]
    labels = SplitLabels(**dict(facts), sampled_times=sampled_times.tolist())
    shares = Shares.of(task.spec, {name: each.count for name, each in facts.relations.items() if each.count})
    summaries, fingerprints = summarize(
        _as_arcs(edges, len(hashes)), hashes, names, reserve, shares.limits(names)
    )
    sent = Shuffle(SplitKeys(**vars(keys.rows), **vars(summaries)), keys.bounds)
    tickets, hashes = lasting(tickets, task.spec, reserve), hashes if task.spec.keeps_hashes else hashes[:0]
    edges = replace(edges, tickets=tickets, fingerprints=fingerprints, hashes=hashes)
    counted = {origin: read}
    if erased := [rows._replace(columns=rows.erased) for rows in split if "relation" in rows.erased]:
        counted[~origin] = _read(task, listed, origin, erased)
    snapshot = task.spec.snapshot
    counts = Counts.concatenated(
        [
            count(_to_count(each, snapshot), table, snapshot.splits, listed.of_its_table)
            for table, each in counted.items()
        ]
    )
    counts = SplitCounts(**vars(counts), table_names=np.full_like(counts.keys, hash_of(facts.tally.table)))
    by_day = Shuffle.by(counts, hash_ranges(combined(counts.relations, counts.days), shards), shards)
    stamps = PackedStamps.of(ends_of(ends[0]), ends_of(ends[1]), edges.relations, names, edges.times, shards)
    return Parsed(labels, sent, edges, by_day, Shuffle(*stamps))


def _as_compared(excerpt: Excerpt, snapshot: Snapshot) -> Excerpt:
    """A run that was queued may continue another than was current when its splits were listed."""
    if not excerpt.erased:
        return excerpt
    return excerpt.model_copy(update={"erased": excerpt.erased._replace(before=snapshot.erased_before)})


def _as_arcs(edges: SplitEdges, nodes: int) -> ArcsByTail:
    ends = np.column_stack([edges.sources, edges.targets]).ravel()
    order, bounds = group(ends, nodes)
    rows = order >> 1
    return ArcsByTail(
        bounds=bounds,
        heads=take(ends, order ^ 1),
        kinds=take(2 * edges.relations, rows) | order & 1,
        logarithms=take(edges.logarithms, rows),
        times=take(edges.times, rows) if len(edges.times) else edges.times,
        repeats=np.empty(0, np.int32),
    )


def _to_count(read: "_Read", snapshot: Snapshot) -> Iterator[Edges]:
    """Those of a state count as if they had none."""
    facts, _, _, edges, ends, types = read
    names = [use.name for use in facts.types]
    is_dated = snapshot.has_times and not facts.tally.declared.is_state
    for block in blocks_of(len(edges.relations) * snapshot.is_counted):
        times = edges.times[block] if is_dated else np.full(len(edges.relations[block]), UNDATED)
        yield Edges(
            relations=hashes_of(list(facts.relations), edges.relations[block]),
            sources=ends[0, block],
            targets=ends[1, block],
            source_types=hashes_of(names, types[0, block]),
            target_types=hashes_of(names, types[1, block]),
            times=times,
            rows=np.ones_like(times),
        )


class _Read(NamedTuple):
    facts: SplitFacts
    keys: Shuffle[Keys]
    hashes: I64
    edges: SplitEdges
    """As yet without its last three columns."""
    ends: I64
    types: I32
    """The hashes of the edges' sources, above those of their targets, and likewise their types."""


def _read(task: Task, listed: Split, origin: int, split: list[CheckedRows]) -> _Read:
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
    end_types = keys.types[: 2 * len(given)].reshape(2, -1)
    keys, bounds, key_of_end = keys.by_shard(type_names, layout(task.spec).shards)
    hashes = keys.hashes(type_names)
    of_all = take(hashes, key_of_end)
    sum_of_rows = sum_rows(of_all, relations, relation_names, given, times)
    sources, targets = key_of_end[: 2 * len(given)].reshape(2, -1)
    ends = of_all[: 2 * len(given)].reshape(2, -1)

    # A self-loop or an edge of weight zero shows that its nodes exist, and nothing more.
    factors = [task.spec.settings.relation_weights.get(name, 1.0) for name in relation_names]
    useful = (sources != targets) & (given > 0) & take(np.array(factors, bool), relations)
    if not useful.all():
        rows = np.flatnonzero(useful)
        sources, targets, relations, given = sources[rows], targets[rows], relations[rows], given[rows]
        ends, end_types = ends.take(rows, axis=1), end_types.take(rows, axis=1)
        times = times[rows] if len(times) else times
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
            (relation_names[relation], type_names[type]) for relation, type in _leads(relations, *end_types)
        ],
        sum_of_rows=sum_of_rows,
        marks=Milestones.of(times),
        first_times=_first_times(relation_names, relations, times),
    )
    edges = SplitEdges(sources, targets, relations, logarithms(weights, lifts), times, *[times[:0]] * 3)
    return _Read(facts, Shuffle(keys.without_hashes().shortened(), bounds), hashes, edges, ends, end_types)


def _first_times(names: list[str], relations: I32, times: I64) -> dict[str, int]:
    firsts = np.full(len(names), -UNDATED)
    np.minimum.at(firsts, relations[: len(times)], np.where(times == UNDATED, -UNDATED, times))
    return {name: first for name, first in zip(names, firsts.tolist(), strict=True) if first != -UNDATED}


def _leads(relations: I32, source_types: I32, target_types: I32) -> list[tuple[int, int]]:
    """Each relation and type such that an edge of the one leads to the other from another type."""
    counts = np.bincount((relations * MOST_TYPES + target_types + 1) * (source_types != target_types))
    return [divmod(pair, MOST_TYPES) for pair in np.flatnonzero(counts[1:]).tolist()]


def _take_out_keys(split: list[CheckedRows], type_names: list[str]) -> Keys:
    """Every source, then every target, and then the listed nodes. Arrow's copy of their ids is freed."""
    keys = Keys.joined(
        [
            Keys.unhashed(_positions(type_names, rows.columns[label]), rows.columns.pop(ids))
            for ids, label in (ENDS["edges"] | ENDS["nodes"]).items()
            for rows in split
            if ids in rows.columns
        ]
    )
    if len(keys.text) > ID_BYTES_PER_SPLIT // 2:  # Otherwise the next task is glad of those pages.
        pa.default_memory_pool().release_unused()
    return keys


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
