"""Read the input, and agree on its types and relations."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from typing import Annotated, Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.errors import BadInputError
from graphquilt.inputs.rows import CheckedRows, Tally, by_table, check_tallies, read_split
from graphquilt.inputs.schema import ENDS
from graphquilt.kernels.columns import I32, I64, Columns, Mask, RaggedBy, Weights
from graphquilt.kernels.grouping import take
from graphquilt.kernels.keys import Keys, hash_ranges
from graphquilt.kernels.randomness import derive
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import UNDATED
from graphquilt.method.signatures import Signatures, checksums, sign
from graphquilt.method.weights import Moments, lifted, moments
from graphquilt.pipeline import imprints
from graphquilt.pipeline.facts import DistinctEdges
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.index.distinct import Fingerprints, count_distinct, sample_fingerprints, sum_rows
from graphquilt.pipeline.index.holdout import Period
from graphquilt.pipeline.index.reserve import Reserve, ReservedEdges
from graphquilt.pipeline.index.stray_times import Marks
from graphquilt.pipeline.layout import layout
from graphquilt.settings import Frozen, InputColumn

MOST_TYPES = 1024
MOST_RELATIONS = 4096
"""The catalog records a count for each. More than this usually means that a column of ids was taken."""

_EdgeColumns = dict[InputColumn, pa.Array]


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
    stretches: list[tuple[str, int]]
    """The table of each stretch of its edges, and how many that has."""
    sum_of_rows: int
    tables: list[Tally]
    dated_relations: list[str]
    marks: Marks
    sampled_times: list[int]


class SplitKeys(Keys):
    """The distinct keys of one split, `without_hashes`, and the columns of their `Degrees` in the split."""

    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    edge_counts: Annotated[I64, RaggedBy("relation_counts")]
    lowest_counts: I64
    lowest: Annotated[I64, RaggedBy("lowest_counts")]
    """See `imprints.lowest_of_edges`."""
    reserved_degrees: I64
    is_sampled: Mask
    """Whether it has an edge in the random sample."""
    has_new_test_edge: Mask
    """Whether it is the source of a reserved edge that is later than last night's."""
    first_times: I64
    """The time of the earliest edge that is not reserved."""
    signatures: Signatures
    checksums: I64


class SplitEdges(Columns):
    """The edges of one split. Their ends are rows of its `SplitKeys`."""

    sources: I32
    targets: I32
    relations: I32
    weights: Weights
    lifts: I32
    """See `method.weights`."""
    times: I64
    """These are empty if the graph has none."""
    keys: I64
    types: I32
    """A hash of each of the `SplitKeys`, and its type."""


class Parsed(Outputs):
    labels: SplitLabels
    keys: Shuffle[SplitKeys]
    edges: SplitEdges
    reserved: ReservedEdges


@step("index", per="split")
def parse(task: Task) -> Parsed:
    """Read one split, send each of its distinct keys to the shard that numbers it, and keep its edges."""
    settings = task.spec.settings
    split = read_split(task.blobs, task.spec.snapshot, task.index)
    types = _reconcile(_type_uses(split))
    type_names = [use.name for use in types]
    # The keys are listed as every source, then every target, and then the nodes that have only a listing.
    keys = Keys.joined(
        [
            Keys.of(_positions(type_names, rows.columns[label]), rows.columns[ids])
            for ids, label in (ENDS["edges"] | ENDS["nodes"]).items()
            for rows in split
            if ids in rows.columns
        ]
    )
    hashes = keys.hashes(type_names)
    shards = layout(task.spec).shards
    keys, bounds, key_of_end = keys.distinct_by(hash_ranges(hashes, shards), shards)

    edges = [rows.columns for rows in split if "relation" in rows.columns]
    relation_names = _relation_names(edges)
    _check_count("relations", len(relation_names), MOST_RELATIONS)
    relations = _concatenated([_positions(relation_names, each["relation"]) for each in edges], np.int32)
    given = _concatenated([_numbers(each, "weight", default=1) for each in edges], np.float64)
    times = sampled_times = np.empty(0, np.int64)
    if task.spec.snapshot.has_times:
        times = _concatenated([_numbers(each, "time", default=UNDATED) for each in edges], np.int64)
    sum_of_rows = sum_rows(hashes, relations, relation_names, given, times)
    pairs = key_of_end[: 2 * len(given)].reshape(2, -1)
    hashes = hashes[: 2 * len(given)].reshape(2, -1)

    # A self-loop or an edge of weight zero shows that its nodes exist, and nothing more.
    factors = [settings.relation_weights.get(name, 1.0) for name in relation_names]
    useful = (pairs[0] != pairs[1]) & (given > 0) & take(np.array(factors, bool), relations)
    if not useful.all():
        pairs = pairs.compress(useful, axis=1)
        hashes = hashes.compress(useful, axis=1)
        relations = relations[useful]
        given = given[useful]
    weights, lifts = lifted(given)
    del given
    reserve = Reserve.of(task)
    reserved = reserve.among(hashes)
    sampled = reserved.edge_rows[reserved.tickets < reserve.sampled]
    newer = sampled[:0]

    first_times = np.zeros(len(keys), np.int64)
    if task.spec.snapshot.has_times:
        times = times[useful]
        sampled_times = times[sampled]
        newer = reserved.edge_rows[times[reserved.edge_rows] > reserve.last_time]
        first_times = _first_times(pairs, times, reserved, len(keys))

    # An edge that the settings weigh differently from last night counts as another edge.
    seeds = [
        derive(name, settings.weights, factor) for name, factor in zip(relation_names, factors, strict=True)
    ]
    # The degrees travel with the keys, so counting them needs no exchange of its own.
    degrees = Degrees.count(pairs, relations, None, len(keys))
    sent = SplitKeys(
        **vars(keys.without_hashes()),
        **vars(degrees),
        **vars(imprints.lowest_of_edges(degrees, pairs, hashes, relations, relation_names)),
        reserved_degrees=np.bincount(pairs[:, reserved.edge_rows].ravel(), minlength=len(keys)),
        is_sampled=np.bincount(pairs[:, sampled].ravel(), minlength=len(keys)) > 0,
        has_new_test_edge=np.bincount(pairs[0, newer], minlength=len(keys)) > 0,
        first_times=first_times,
        signatures=sign(
            ends=pairs,
            hashes=hashes,
            seeds=np.array(seeds, np.int64),
            relations=relations,
            weights=weights,
            nodes=len(keys),
        ),
        checksums=checksums(
            ends=pairs,
            hashes=hashes,
            seeds=np.array(seeds, np.int64),
            relations=relations,
            weights=weights,
            lifts=lifts,
            nodes=len(keys),
        ),
    )
    sums = moments(relations, weights, len(relation_names), lifts)
    return Parsed(
        labels=SplitLabels(
            types=types,
            relations=dict(zip(relation_names, sums, strict=True)),
            fingerprints=sample_fingerprints(task.spec, hashes, relations, relation_names),
            stretches=list(_stretches(split, useful)),
            sum_of_rows=sum_of_rows,
            tables=by_table(rows.tally for rows in split),
            dated_relations=_relation_names(each for each in edges if "time" in each),
            marks=Marks.of(times),
            sampled_times=sampled_times.tolist(),
        ),
        keys=Shuffle(sent, bounds),
        edges=SplitEdges(
            sources=pairs[0],
            targets=pairs[1],
            relations=relations,
            weights=weights,
            lifts=lifts,
            times=times,
            keys=keys.hashes(type_names),
            types=keys.types,
        ),
        reserved=reserved,
    )


def _numbers(edges: _EdgeColumns, column: InputColumn, default: int) -> Any:
    return edges.get(column, np.broadcast_to(default, len(edges["src"])))


def _concatenated(parts: list[Any], dtype: type) -> NDArray[Any]:
    """A split that only lists nodes has no parts."""
    return np.concatenate(parts or [[]], dtype=dtype, casting="unsafe")


def _stretches(split: Sequence[CheckedRows], useful: Mask) -> Iterator[tuple[str, int]]:
    first = 0
    for table, parts in groupby((rows.tally for rows in split), key=lambda tally: tally.table):
        stop = first + sum(tally.edges for tally in parts)
        yield table, int(np.count_nonzero(useful[first:stop]))
        first = stop


def _first_times(pairs: I32, times: I64, reserved: ReservedEdges, keys: int) -> I64:
    never = -UNDATED
    first_times = np.full(keys, never)
    times = times.copy()
    times[reserved.edge_rows] = never
    for ends in pairs:
        np.minimum.at(first_times, ends, times)
    return first_times


class Labels(Frozen):
    """The types and relations of the whole graph, in order of name. A *code* is a position here."""

    types: dict[str, bool]
    """For each type, whether its ids are strings."""
    relations: dict[str, Moments]
    distinct: DistinctEdges
    checksum: str
    tables: list[Tally]
    dated_relations: list[str]
    """Those that have edges with times."""
    reserve: Reserve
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
    night: Night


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
    reserve = Reserve.of(task)
    period = Period.of(
        task,
        marks=[split.marks for split in splits],
        sampled_times=[time for split in splits for time in split.sampled_times],
        reserve=reserve,
    )
    labels = Labels(
        types={use.name: use.textual for use in types},
        relations=dict(sorted(edges.items())),
        distinct=count_distinct(task.spec, [split.fingerprints for split in splits]),
        checksum=f"{sum(split.sum_of_rows for split in splits) % 2**64:016x}",
        tables=tables,
        dated_relations=sorted({name for split in splits for name in split.dated_relations}),
        reserve=reserve,
        period=period,
    )
    type_counts, type_codes = codes_in(labels.types, [[use.name for use in split.types] for split in splits])
    relation_counts, relation_codes = codes_in(
        labels.relations_with_edges, [list(split.relations) for split in splits]
    )
    codes = LabelCodes(
        type_counts=type_counts, types=type_codes, relation_counts=relation_counts, relations=relation_codes
    )
    return Listed(labels, codes, Night.of(task))


def codes_in(names: Iterable[str], names_by_split: list[list[str]]) -> tuple[I64, I32]:
    """How many names each split has, and the position of each of those in `names`."""
    code_of = {name: code for code, name in enumerate(names)}
    codes = [code_of.get(name, -1) for some in names_by_split for name in some]
    return np.array([len(some) for some in names_by_split], np.int64), np.array(codes, np.int32)


def _type_uses(split: list[CheckedRows]) -> Iterator[TypeUse]:
    for excerpt, columns, _, _ in split:
        for ids, label in ENDS[excerpt.file.holds].items():
            field = excerpt.binding[ids]
            for name in columns[label].dictionary.to_pylist():
                yield TypeUse(
                    name=name, textual=field.kind != "integer", file=excerpt.file.name, column=field.name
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


def _relation_names(edges: Iterable[_EdgeColumns]) -> list[str]:
    return sorted({name for each in edges for name in each["relation"].dictionary.to_pylist()})


def _positions(names: list[str], column: pa.DictionaryArray) -> I32:
    position_of = {name: position for position, name in enumerate(names)}
    positions = np.array([position_of[name] for name in column.dictionary.to_pylist()], np.int32)
    return take(positions, np.asarray(column.indices))


def _check_count(what: str, found: int, most: int) -> None:
    if found > most:
        raise BadInputError(f"expected at most {most:,} {what}, found more: is that column one of ids?")
