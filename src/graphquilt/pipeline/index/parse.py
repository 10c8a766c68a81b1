"""Read the input, and agree on its types and relations."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Annotated

import numpy as np
import pyarrow as pa

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.errors import BadInputError
from graphquilt.inputs.splits import Rows, read_split
from graphquilt.inputs.tallies import Tally, by_table, check_tallies
from graphquilt.kernels.columns import F32, I32, I64, Columns, RaggedBy, Weights
from graphquilt.kernels.grouping import take
from graphquilt.kernels.keys import Keys, hash_ranges
from graphquilt.kernels.randomness import derive
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import UNDATED
from graphquilt.method.signatures import Signatures, sign
from graphquilt.method.weights import Moments, moments
from graphquilt.pipeline.facts import DistinctEdges
from graphquilt.pipeline.index.distinct import Fingerprints, count_distinct, sample_fingerprints
from graphquilt.pipeline.index.holdout import EdgeSample, Period, sample_edges
from graphquilt.pipeline.layout import layout
from graphquilt.settings import Frozen, RunSettings

MOST_TYPES = 1024
MOST_RELATIONS = 4096
"""The catalog records a count for each. More than this usually means that a column of ids was taken."""


def with_relation(nodes: I32 | I64, relations: I32) -> I64:
    """One number for each pair of a node and a relation, which sorts by node."""
    return nodes.astype(np.int64) * MOST_RELATIONS + relations


class TypeUse(Frozen):
    """Where a type was first met, and whether its ids were strings there."""

    name: str
    textual: bool
    file: str
    column: str


class SplitLabels(Frozen):
    """The types and relations of one split. Within the split, each is known by its position here."""

    types: list[TypeUse]
    relations: dict[str, Moments]
    fingerprints: Fingerprints
    tables: list[Tally]
    dated_relations: list[str]
    latest_time: int
    sampled_times: list[int]


class SplitKeys(Keys):
    """The distinct keys of one split, `without_hashes`, and the columns of their `Degrees` in the split."""

    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    edge_counts: Annotated[I64, RaggedBy("relation_counts")]
    sampled_degrees: I64
    """How many of those edges are in the `EdgeSample` that may be held out."""
    first_times: I64
    """The time of the earliest edge that is not in that sample."""
    signatures: Signatures


class SplitEdges(Columns):
    """The edges of one split. Their ends are rows of its `SplitKeys`."""

    sources: I32
    targets: I32
    relations: I32
    weights: Weights
    times: I64
    """This is empty if the graph has no times."""


class Parsed(Outputs):
    labels: SplitLabels
    keys: Shuffle[SplitKeys]
    edges: SplitEdges
    sample: EdgeSample


@step("index", per="split")
def parse(task: Task) -> Parsed:
    """Read one split, send each of its distinct keys to the shard that numbers it, and keep its edges."""
    split = read_split(task.blobs, task.spec.snapshot, task.index)
    types = _types_in(split)
    shards = layout(task.spec).shards
    type_names = [use.name for use in types]
    edges = [rows for rows in split if rows.relations is not None]
    # The keys are listed as every source, then every target, and then the nodes that have only a listing.
    ends = [rows.ends[end] for end in (0, 1) for rows in edges]
    ends += [rows.ends[0] for rows in split if rows.relations is None]
    keys = Keys.joined([Keys.of(_positions(type_names, labels), ids) for _, labels, ids in ends])
    hashes = keys.hashes(type_names)
    keys, bounds, key_of_end = keys.distinct_by(hash_ranges(hashes, shards), shards)

    relation_names, relations, weights = _relations_and_weights(edges)
    pairs = key_of_end[: 2 * len(weights)].reshape(2, -1)
    hashes = hashes[: 2 * len(weights)].reshape(2, -1)
    # A self-loop or an edge of weight zero shows that its nodes exist, and nothing more.
    matters = np.array([task.spec.settings.relation_weights.get(name) != 0 for name in relation_names], bool)
    useful = (pairs[0] != pairs[1]) & (weights > 0) & take(matters, relations)
    has_times = task.spec.snapshot.has_times
    times = _times(edges)[useful] if has_times else np.empty(0, np.int64)
    if not useful.all():
        pairs = pairs.compress(useful, axis=1)
        hashes = hashes.compress(useful, axis=1)
        relations = relations[useful]
        weights = weights[useful]
    kept = SplitEdges(sources=pairs[0], targets=pairs[1], relations=relations, weights=weights, times=times)
    sums = moments(relations, weights, len(relation_names))
    sample = sample_edges(task.spec, hashes)
    seeds = _relation_seeds(task.spec.settings, relation_names)
    first_times = (
        _first_times(pairs, times, sample, len(keys)) if has_times else np.zeros(len(keys), np.int64)
    )
    # The degrees travel with the keys, so counting them needs no exchange of its own.
    sent = SplitKeys(
        **vars(keys.without_hashes()),
        **vars(Degrees.count(pairs, relations, None, len(keys))),
        sampled_degrees=np.bincount(pairs[:, sample.edge_rows].ravel(), minlength=len(keys)),
        first_times=first_times,
        signatures=sign(
            ends=pairs, hashes=hashes, seeds=seeds, relations=relations, weights=weights, nodes=len(keys)
        ),
    )
    return Parsed(
        labels=SplitLabels(
            types=types,
            relations=dict(zip(relation_names, sums, strict=True)),
            fingerprints=sample_fingerprints(task.spec, hashes, relations, relation_names),
            tables=by_table(rows.tally for rows in split),
            dated_relations=_relation_names([rows for rows in edges if rows.times is not None]),
            latest_time=times.max(initial=UNDATED),
            sampled_times=times[sample.edge_rows].tolist() if has_times else [],
        ),
        keys=Shuffle(sent, bounds),
        edges=kept,
        sample=sample,
    )


def _times(edges: list[Rows]) -> I64:
    times = [np.empty(0, np.int64)]
    for rows in edges:
        times.append(np.full(len(rows.ends[0][1]), UNDATED) if rows.times is None else rows.times)
    return np.concatenate(times)


def _first_times(pairs: I32, times: I64, sample: EdgeSample, keys: int) -> I64:
    never = -UNDATED
    first_times = np.full(keys, never)
    times = times.copy()
    times[sample.edge_rows] = never
    for ends in pairs:
        np.minimum.at(first_times, ends, times)
    return first_times


def _relation_seeds(settings: RunSettings, names: list[str]) -> I64:
    """An edge that the settings weigh differently from last night counts as another edge."""
    seeds = [derive(name, settings.weights, settings.relation_weights.get(name, 1.0)) for name in names]
    return np.array(seeds, np.int64)


class Labels(Frozen):
    """The types and relations of the whole graph, in order of name. A *code* is a position here."""

    types: dict[str, bool]
    """For each type, whether its ids are strings."""
    relations: dict[str, Moments]
    distinct: DistinctEdges
    tables: list[Tally]
    dated_relations: list[str]
    """Those that have edges with times."""
    period: Period

    @property
    def relations_with_edges(self) -> list[str]:
        """The relations by which degrees are counted. A name that no edge uses must not change a digest."""
        return [name for name, edges in self.relations.items() if edges.count]


class LabelCodes(Columns):
    """For each split, the code of each of its types and of each of its relations."""

    type_counts: I64
    types: Annotated[I32, RaggedBy("type_counts")]
    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    """Positions in `Labels.relations_with_edges`, or -1 for a relation that is not there."""


class Listed(Outputs):
    labels: Labels
    codes: LabelCodes


@step("index", per="run")
def list_labels(task: Task, splits: Sequence[SplitLabels]) -> Listed:
    """Merge the splits' types and relations into one list of each."""
    tables = by_table(tally for split in splits for tally in split.tables)
    check_tallies(tables)
    types = _reconcile(use for split in splits for use in split.types)
    edges = defaultdict[str, Moments](Moments)
    for split in splits:
        for name, sums in split.relations.items():
            edges[name] += sums
    _check_count("relations", len(edges), MOST_RELATIONS)
    labels = Labels(
        types={use.name: use.textual for use in types},
        relations=dict(sorted(edges.items())),
        distinct=count_distinct(task.spec, [split.fingerprints for split in splits]),
        tables=tables,
        dated_relations=sorted({name for split in splits for name in split.dated_relations}),
        period=Period.of(
            task,
            latest=max(split.latest_time for split in splits),
            sampled_times=[time for split in splits for time in split.sampled_times],
        ),
    )
    type_counts, type_codes = _codes(labels.types, [[use.name for use in split.types] for split in splits])
    relation_counts, relation_codes = _codes(
        labels.relations_with_edges, [list(split.relations) for split in splits]
    )
    codes = LabelCodes(
        type_counts=type_counts, types=type_codes, relation_counts=relation_counts, relations=relation_codes
    )
    return Listed(labels, codes)


def _codes(names: Iterable[str], names_by_split: list[list[str]]) -> tuple[I64, I32]:
    """How many names each split has, and the position of each of those in `names`."""
    code_of = {name: code for code, name in enumerate(names)}
    codes = [code_of.get(name, -1) for some in names_by_split for name in some]
    return np.array([len(some) for some in names_by_split], np.int64), np.array(codes, np.int32)


def _types_in(split: list[Rows]) -> list[TypeUse]:
    return _reconcile(
        TypeUse(name=name, textual=not pa.types.is_integer(ids.type), file=rows.file, column=column)
        for rows in split
        for column, types, ids in rows.ends
        for name in types.dictionary.to_pylist()
    )


def _reconcile(uses: Iterable[TypeUse]) -> list[TypeUse]:
    """The first use of each type, in order of name.

    A type whose ids are both integers and strings is refused, since 17 and "17" may or may not be one node.
    """
    first: dict[str, TypeUse] = {}
    for use in uses:
        other = first.setdefault(use.name, use)
        if other.textual != use.textual:
            text, number = (use, other) if use.textual else (other, use)
            raise BadInputError(
                f"{text.file}: column {text.column!r} gives the type {use.name!r} string ids, "
                f"but column {number.column!r} of {number.file} gives it integers"
            )
        _check_count("types", len(first), MOST_TYPES)
    return [first[name] for name in sorted(first)]


def _relation_names(edges: list[Rows]) -> list[str]:
    columns = [rows.relations for rows in edges if rows.relations is not None]
    return sorted({name for column in columns for name in column.dictionary.to_pylist()})


def _relations_and_weights(edges: list[Rows]) -> tuple[list[str], I32, F32]:
    """The names of the relations, each edge's position among them, and its weight."""
    columns = [rows.relations for rows in edges if rows.relations is not None]
    names = _relation_names(edges)
    _check_count("relations", len(names), MOST_RELATIONS)
    relations = [np.empty(0, np.int32)]
    weights = [np.empty(0, np.float32)]
    for rows, column in zip(edges, columns, strict=True):
        relations.append(_positions(names, column))
        weights.append(np.ones(len(column), np.float32) if rows.weights is None else rows.weights)
    return names, np.concatenate(relations), np.concatenate(weights)


def _positions(names: list[str], column: pa.DictionaryArray) -> I32:
    position_of = {name: position for position, name in enumerate(names)}
    positions = np.array([position_of.get(name, 0) for name in column.dictionary.to_pylist()], np.int32)
    return take(positions, np.asarray(column.indices))


def _check_count(what: str, found: int, most: int) -> None:
    if found > most:
        raise BadInputError(f"expected at most {most:,} {what}, found more: is that column one of ids?")
