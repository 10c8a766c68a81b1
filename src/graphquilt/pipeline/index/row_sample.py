"""The sample of its rows that a run with times keeps, by which the next run sees what has become of them.

A row is sampled if its hash is low, so two runs sample the same rows however their files are arranged. Each
table's newest rows are kept too, and the next run looks for those in all its tables. A run keeps only hashes
and times, and only of rows that it has itself.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any, Final, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.dataflow.transport import pack_sections, unpack_sections
from graphquilt.inputs.rows import Tally
from graphquilt.inputs.splits import Snapshot
from graphquilt.kernels.columns import I32, I64, Columns, Mask
from graphquilt.kernels.grouping import group, take
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.method.recency import UNDATED
from graphquilt.pipeline.history import last_run
from graphquilt.pipeline.index.parse import Labels, SplitEdges, SplitLabels
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef

_MOST_RELATIONS: Final = 64
_ROWS_OF_A_RELATION: Final = 16_384
_MOST_ROWS: Final = 8 * _ROWS_OF_A_RELATION
_NEWEST_OF_A_TABLE: Final = 1024
_MOST_NEWEST: Final = 32 * _NEWEST_OF_A_TABLE
FEWEST_NEWEST: Final = 8
_NODES_FOR_EACH_ROW: Final = 4
"""Nodes are fewer than rows, so they are sampled at so many times the rate."""
_HIGHEST: Final = 2**63 - 1
_FILTER_BITS: Final = 20
_TIE_BITS: Final = 24


class Rows(Columns):
    """Distinct rows. A row is a relation, two ends and a time."""

    hashes: I64
    relations: I32
    """Here and below, places in `Scope.relations`."""
    tables: I32
    sources: I64
    targets: I64
    """Both are hashes of keys."""
    times: I64
    """UNDATED also if the date is not believed, or if the table is declared a state."""
    counts: I64

    def merged(self) -> Self:
        """A row that several tables have counts as the first one's."""
        firsts, places = _distinct(self.hashes)
        return replace(self.take(firsts), counts=_sums(places, self.counts))

    def by_table(self) -> Iterator[I64]:
        """The places of the dated rows that one table has of one relation, for each such pair."""
        dated = np.flatnonzero(self.times != UNDATED)
        pairs = (self.tables * _MOST_RELATIONS + self.relations)[dated]
        order, bounds = group(pairs, int(pairs.max(initial=0)) + 1)
        for pair in np.flatnonzero(np.diff(bounds)):
            yield dated[order[bounds[pair] : bounds[pair + 1]]]

    def extremes(self, newest: Sequence[int]) -> Mask:
        """Each table's oldest row of each relation, and as many of its newest as `newest` gives for it."""
        chosen = np.zeros(len(self.hashes), np.bool_)
        for rows in self.by_table():
            ranks = self.times[rows] << _TIE_BITS | self.hashes[rows] >> (63 - _TIE_BITS)
            older = max(len(rows) - newest[self.tables[rows[0]]], 0)
            chosen[rows[ranks >= np.partition(ranks, older)[older]]] = True
            chosen[rows[ranks.argmin()]] = True
        return chosen


class Events(Columns):
    """An event is all the rows of a relation that have one time and one node at the same end."""

    hashes: I64
    relations: I32
    counts: I64
    others: I64
    """The sum of the hashes of the keys at their other ends."""

    def merged(self) -> Self:
        firsts, places = _distinct(self.hashes)
        sums = _sums(places, self.counts), _sums(places, self.others)
        return type(self)(self.hashes[firsts], self.relations[firsts], *sums)


class LastSeen(Columns):
    """Nodes, each with the time of its newest row of one relation. An undated row is the newest of all."""

    hashes: I64
    relations: I32
    types: I32
    times: I64

    def merged(self) -> Self:
        firsts, places = _distinct(self.hashes)
        times = self.times[firsts]
        np.maximum.at(times, places, self.times)
        return type(self)(self.hashes[firsts], self.relations[firsts], self.types[firsts], times)


def _distinct(values: I64) -> tuple[I64, I64]:
    _, firsts, places = np.unique(values, return_index=True, return_inverse=True)
    return firsts, places


def _sums(places: I64, values: I64) -> I64:
    sums = np.zeros(places.max(initial=-1) + 1, np.int64)
    np.add.at(sums, places, values)
    return sums


class Scope(Frozen):
    """What a run samples."""

    relations: dict[str, int]
    """The largest of those that have times, each with the highest hash that is sampled."""
    types: list[str]
    tables: list[str]
    """The name that each was given, or an empty one."""
    states: list[int]
    """The tables that are declared to be states."""
    newest: int
    """How many rows are kept of each table and relation."""
    end: int
    """The time of the graph's newest edge."""
    window: tuple[int, int] | None
    """The bounds of the input's times, if both were given."""

    @classmethod
    def of(cls, snapshot: Snapshot, labels: Labels) -> Self:
        counts = {name: labels.relations[name].count for name in labels.dated_relations}
        largest = sorted(filter(counts.get, counts), key=lambda name: -counts[name])[:_MOST_RELATIONS]
        rows = min(_ROWS_OF_A_RELATION, _MOST_ROWS // max(len(largest), 1))
        newest = _MOST_NEWEST // max(len(largest) * len(labels.tables), 1)
        return cls(
            relations={name: min(_HIGHEST * rows // counts[name], _HIGHEST) for name in largest},
            types=list(labels.types),
            tables=[tally.declared.name for tally in labels.tables],
            states=[place for place, tally in enumerate(labels.tables) if tally.declared.is_state],
            newest=min(max(newest, FEWEST_NEWEST), _NEWEST_OF_A_TABLE),
            end=labels.period.end,
            window=(snapshot.since, snapshot.until) if snapshot.since and snapshot.until else None,
        )

    def seconds_since(self, earlier: Self) -> int:
        """On a holiday no edge comes, and only the bounds of a window show that time has passed."""
        moved = 0
        if self.window and earlier.window:
            moved = min(ours - theirs for ours, theirs in zip(self.window, earlier.window, strict=True))
        return max(self.end - earlier.end, moved)

    @property
    def limits(self) -> I64:
        return np.array(list(self.relations.values()), np.int64)

    def title(self, table: int) -> str:
        """What messages call a table."""
        if self.tables[table]:
            return f"table {self.tables[table]!r}"
        return f"table {table + 1}" if len(self.tables) > 1 else "the table"


@dataclass(frozen=True)
class RowSample:
    """What a run keeps, as a blob with a section for each field."""

    scope: Scope
    sought: I64
    """The hashes of the `extremes`, in ascending order."""
    rows: Rows
    events: Events
    nodes: LastSeen

    def write(self, task: Task) -> BlobRef:
        parts = (self.rows, self.events, self.nodes)
        packed = [pack_sections(Shuffle(part, np.array([0, len(part.hashes)])))[0] for part in parts]
        return task.blobs.put_sections(
            task.space, [self.scope.model_dump_json().encode(), self.sought, *packed]
        )

    @classmethod
    def of_last_run(cls, task: Task) -> Self | None:
        if not (ref := _last_blob(task)):
            return None
        scope, sought, rows, events, nodes = task.blobs.read_sections([(ref, at) for at in range(ref.count)])
        return cls(
            scope=Scope.model_validate_json(bytes(scope)),
            sought=np.frombuffer(sought, np.int64),
            rows=unpack_sections(Rows, [rows]).rows,
            events=unpack_sections(Events, [events]).rows,
            nodes=unpack_sections(LastSeen, [nodes]).rows,
        )


def _last_blob(task: Task) -> BlobRef | None:
    ref = last_run(task).row_sample if task.spec.previous else None
    return ref if task.spec.can_use(ref) else None


class SampledRows(Outputs):
    rows: Rows
    """The sample, the split's share of the extremes, and those of the last run's extremes that it has."""
    events: Events
    nodes: LastSeen


@step("index", per="split")
def sample_rows(task: Task, edges: SplitEdges, own: SplitLabels, labels: Labels) -> SampledRows:
    """Take the split's part of the sample, now that the whole graph has shown which dates to believe."""
    scope = Scope.of(task.spec.snapshot, labels)
    code_of = {name: code for code, name in enumerate(scope.relations)}
    # The relations that are not sampled share one more code, whose limit no hash is under.
    codes = np.array([code_of.get(name, len(code_of)) for name in own.relations], np.int32)
    relations = take(codes, edges.relations)
    limits = take(np.append(scope.limits, -1), relations)
    seeds = take(np.array([*map(derive, scope.relations), 0], np.int64), relations)
    place_of = {tally.table: place for place, tally in enumerate(labels.tables)}
    tables = np.array([place_of[table] for table, _ in own.stretches], np.int32)
    tables = tables.repeat([rows for _, rows in own.stretches])
    is_dated = (edges.times > 0) & (edges.times <= labels.period.end) & (limits >= 0)
    is_dated &= ~np.isin(tables, scope.states)

    sources, targets = take(edges.keys, edges.sources), take(edges.keys, edges.targets)
    moments = hashes(0, seeds ^ edges.times)
    of_sources, of_targets = hashes(0, moments ^ sources), hashes(1, moments ^ targets)
    rows = Rows(
        hashes=hashes(0, of_sources ^ targets),
        relations=relations,
        tables=tables,
        sources=sources,
        targets=targets,
        times=np.where(is_dated, edges.times, UNDATED),
        counts=np.ones(len(tables), np.int64),
    )
    is_kept = (rows.hashes <= limits) | rows.extremes(_shares(scope.newest, own.tables, labels.tables))
    is_kept |= _are_sought(task, rows.hashes)

    ends = _Ends.low(of_sources, of_targets, np.where(is_dated, limits, -1))
    events = Events(
        hashes=ends.of(of_sources, of_targets),
        relations=ends.of(relations, relations),
        counts=ends.of(rows.counts, rows.counts),
        others=ends.of(targets, sources),
    )
    ends = _Ends.low(sources // _NODES_FOR_EACH_ROW, targets // _NODES_FOR_EACH_ROW, limits)
    type_codes = np.array([scope.types.index(use.name) for use in own.types], np.int32)
    times = ends.of(rows.times, rows.times)
    nodes = LastSeen(
        hashes=ends.of(sources, targets) ^ ends.of(seeds, seeds),
        relations=ends.of(relations, relations),
        types=type_codes[edges.types[ends.of(edges.sources, edges.targets)]],
        times=np.where(times == UNDATED, _HIGHEST, times),
    )
    return SampledRows(rows.where(is_kept).merged(), events.merged(), nodes.merged())


class _Ends(NamedTuple):
    """The rows whose sources are sampled, and those whose targets are."""

    sources: I64
    targets: I64

    @classmethod
    def low(cls, of_sources: I64, of_targets: I64, limits: I64) -> Self:
        return cls(np.flatnonzero(of_sources <= limits), np.flatnonzero(of_targets <= limits))

    def of(self, of_sources: NDArray[Any], of_targets: NDArray[Any]) -> NDArray[Any]:
        return np.concatenate([of_sources[self.sources], of_targets[self.targets]])


def _shares(newest: int, own: Sequence[Tally], tables: Sequence[Tally]) -> list[int]:
    """A split gives its share of a table's newest rows, so that their number does not grow with the graph."""
    edges = {tally.table: tally.edges for tally in own}
    return [max(newest * edges.get(each.table, 0) // max(each.edges, 1), FEWEST_NEWEST) for each in tables]


def _are_sought(task: Task, row_hashes: I64) -> Mask:
    found = np.zeros(len(row_hashes), np.bool_)
    if ref := _last_blob(task):
        [section] = task.blobs.read_sections([(ref, 1)])
        sought = np.frombuffer(section, np.int64)
        may_be = np.zeros(1 << _FILTER_BITS, np.bool_)
        may_be[sought % len(may_be)] = True
        rows = np.flatnonzero(may_be[row_hashes & (len(may_be) - 1)])
        found[rows] = np.isin(row_hashes[rows], sought)
    return found
