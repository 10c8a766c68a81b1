"""The sample of its rows that a run with times keeps, by which the next run sees what has become of them.

A row is sampled if its hash is low, so two runs sample the same rows however their files are arranged. Each
table's newest rows are kept too, and the next run looks for those in all its tables. A run keeps only hashes
and times, and only of rows that it has itself.
"""

import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any, Final, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray
from pydantic import Field

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.dataflow.transport import pack_sections, unpack_sections
from graphquilt.inputs.splits import Snapshot
from graphquilt.kernels.columns import I32, I64, U8, Columns, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import group, take
from graphquilt.kernels.randomness import derive, hashes, mix
from graphquilt.method.recency import UNDATED
from graphquilt.pipeline.history import last_run
from graphquilt.pipeline.index.labels import Labels, SplitLabels, codes_in
from graphquilt.pipeline.index.parse import SplitEdges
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
_NODES_OF_A_TYPE: Final = 64, 1024
"""Each type of each relation also gives those with the lowest hashes, so that a small one is not missed."""
_NODES_TIMES_ROWS: Final = 1 << 40
"""Every split sends its own to one task, so a larger graph takes fewer, within those bounds."""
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
        rows = self.take(np.argsort(self.tables, kind="stable"))
        firsts, places = _distinct(rows.hashes)
        return replace(rows.take(firsts), counts=_sums(places, rows.counts))

    def by_table(self) -> Iterator[I64]:
        """The places of the dated rows that one table has of one relation, for each such pair."""
        dated = np.flatnonzero(self.times != UNDATED)
        pairs = (self.tables * _MOST_RELATIONS + self.relations)[dated]
        order, bounds = group(pairs, int(pairs.max(initial=0)) + 1)
        for pair in np.flatnonzero(np.diff(bounds)):
            yield dated[order[bounds[pair] : bounds[pair + 1]]]

    def newest_of(self, some: Mask) -> Mask:
        """Among these rows, each table's newest of each relation. Its oldest come too."""
        chosen = some.copy()
        chosen[some] = self.where(some).extremes(1)
        return chosen

    def extremes(self, newest: int) -> Mask:
        """Each table's few oldest rows of each relation, and so many of its newest, counting repeats."""
        pairs = np.where(self.times == UNDATED, np.int32(-1), self.tables * _MOST_RELATIONS + self.relations)
        heaps, oldest = _no_extremes(pairs.max(initial=0) + 1, newest)
        return _extremes(
            pairs, self.times, self.hashes, self.counts.clip(max=newest).astype(np.int32), heaps, oldest
        )


def _no_extremes(pairs: int, newest: int) -> tuple[I64, I64]:
    return np.zeros((pairs, newest), np.int64), np.full((pairs, FEWEST_NEWEST), -_HIGHEST)


@inline
def _replace_lowest(heap: I64, value: int) -> None:
    at = 0
    while 2 * at + 1 < len(heap):
        left = 2 * at + 1
        child = left + (heap[min(left + 1, len(heap) - 1)] < heap[left])
        if heap[child] >= value:
            break
        heap[at] = heap[child]
        at = child
    heap[at] = value


@kernel("b1[::1](i4[::1], i8[::1], i8[::1], i4[::1], i8[:, ::1], i8[:, ::1])")
def _extremes(pairs: I32, times: I64, row_hashes: I64, counts: I32, heaps: I64, oldest: I64) -> Mask:
    """Each pair keeps its highest ranks in a heap, and the negatives of its lowest in another.

    Logs are mostly in order, so each heap starts at its own end.
    """
    ranks = times << _TIE_BITS | row_hashes >> (63 - _TIE_BITS)
    for row in range(len(pairs) - 1, -1, -1):
        pair = pairs[row]
        if pair < 0:
            continue
        for _ in range(counts[row]):
            if ranks[row] <= heaps[pair, 0]:
                break
            _replace_lowest(heaps[pair], ranks[row])
    for row, pair in enumerate(pairs):
        for _ in range(counts[row] * (pair >= 0)):
            if -ranks[row] <= oldest[pair, 0]:
                break
            _replace_lowest(oldest[pair], -ranks[row])
    chosen = np.empty(len(pairs), np.bool_)
    for row, pair in enumerate(pairs):
        chosen[row] = pair >= 0 and (ranks[row] >= heaps[pair, 0] or -ranks[row] >= oldest[pair, 0])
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
        return replace(
            self.take(firsts), counts=_sums(places, self.counts), others=_sums(places, self.others)
        )


class DatedEvents(Events):
    """Tonight's. They are kept without their times."""

    times: I64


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

    def sampled(self, scope: "Scope") -> Self:
        """Without those that were among the lowest only in some part of the graph."""
        nodes = self.merged()
        limits, seeds = (each[nodes.relations] for each in _limits_and_seeds(scope))
        keys = nodes.hashes ^ seeds
        is_lowest = _are_lowest(keys, nodes.relations, nodes.types, scope.fewest_nodes)
        return nodes.where(is_lowest | (keys // _NODES_FOR_EACH_ROW <= limits))


def _are_lowest(keys: I64, relations: I32 | int, types: I32, count: int) -> Mask:
    """Whether each key is among so many of the lowest of its relation and type."""
    groups = types.astype(np.int64) * _MOST_RELATIONS + relations
    order = np.lexsort((keys, groups))
    chosen = np.empty(len(keys), np.bool_)
    chosen[order] = np.arange(len(keys)) - np.searchsorted(groups[order], groups[order]) < count
    return chosen


def _distinct(values: I64) -> tuple[I64, I64]:
    _, firsts, places = np.unique(values, return_index=True, return_inverse=True)
    return firsts, places


def _sums(places: I64, values: I64) -> I64:
    sums = np.zeros(places.max(initial=-1) + 1, np.int64)
    np.add.at(sums, places, values)
    return sums


class Past(NamedTuple):
    """What the runs so far have seen of one table's rows of one relation."""

    first_day: int
    """That of its oldest row when it began, or that on which the last run without it ended, if later."""
    has_moved: bool
    """Whether its start has ever changed, as that of a log which only grows does not."""
    is_archive: bool = False
    """Whether it has been seen to take rows of a table that went on with later ones."""
    live_since: int = sys.maxsize
    """If it is such a table, its `first_day` before any move. It begins anew only to an archive."""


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
    fewest_nodes: int = 0
    """How many are sampled of each type of each relation, if it has so many."""
    late: dict[str, int] = Field(default_factory=dict)
    """By relation, the last day on which a run found a row that was no newer than the run before."""
    pasts: dict[str, dict[int, Past]] = Field(default_factory=dict)
    """By relation and table."""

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
            fewest_nodes=np.clip(_NODES_TIMES_ROWS // max(sum(counts.values()), 1), *_NODES_OF_A_TYPE),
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


class Candidates(Rows):
    """Of some edges: the sampled ones, their share of the newest, and the last run's extremes."""

    more_in: I32
    """It is -1, unless it is newer than all of that task's `runners_up` of its table and relation."""


class SampledRows(Outputs):
    rows: Candidates
    runners_up: Rows
    """The rest of the newest. Only a few parts of the graph can have any that matter, and are asked."""
    events: DatedEvents
    nodes: LastSeen


@dataclass(frozen=True)
class SomeEdges:
    """A new split, or a block of the kept graph. The ends are rows of `keys`, which are hashes."""

    sources: I32
    targets: I32
    relations: I32
    times: I64
    tables: I32
    counts: I32
    keys: I64
    types: I32
    relation_names: Sequence[str]

    @cached_property
    def hashes_of_ends(self) -> tuple[I64, I64]:
        return take(self.keys, self.sources), take(self.keys, self.targets)


@step("index", per="split")
def sample_rows(task: Task, edges: SplitEdges, own: SplitLabels, labels: Labels) -> SampledRows:
    """Take the split's part of the sample, now that the whole graph has shown which dates to believe."""
    _, type_codes = codes_in(labels.types, [[use.name for use in own.types]])
    some = SomeEdges(
        sources=edges.sources,
        targets=edges.targets,
        relations=edges.relations,
        times=edges.times,
        tables=np.full_like(edges.sources, labels.table_of_origin[own.origin.number]),
        counts=np.ones_like(edges.sources),
        keys=edges.keys,
        types=take(type_codes, edges.types),
        relation_names=list(own.relations),
    )
    sampler = Sampler(task, labels)
    sampler.sift(some)
    return sampler.sample()


class _Sifted(Rows):
    source_types: I32
    target_types: I32


class Sampler:
    """Takes one task's part of the sample, from edges that may come in several blocks."""

    def __init__(self, task: Task, labels: Labels) -> None:
        self._task = task
        self._scope = scope = Scope.of(task.spec.snapshot, labels)
        self._sought = _sought(task)
        may_be_sought = np.zeros(1 << _FILTER_BITS, np.bool_)
        may_be_sought[self._sought % len(may_be_sought)] = True
        self._may_be_sought = np.packbits(may_be_sought, bitorder="little")
        self._extremes = _no_extremes(len(scope.tables) * len(scope.relations), scope.newest)
        self._sifted: list[_Sifted] = []
        self._edges = 0

    def sift(self, edges: SomeEdges) -> None:
        """Keep the few edges that the sample may want."""
        scope = self._scope
        code_of = {name: code for code, name in enumerate(scope.relations)}
        # The relations that are not sampled share one more code, whose limit no hash is under.
        codes = np.array([code_of.get(name, len(code_of)) for name in edges.relation_names], np.int32)
        is_log = ~np.isin(np.arange(len(scope.tables)), scope.states)
        limits, seeds = _limits_and_seeds(scope)
        relations = take(codes, edges.relations)
        row_hashes, least = _hash_rows(*edges.hashes_of_ends, take(seeds, relations), edges.times)
        pairs, is_wanted = _sift(
            row_hashes,
            least,
            relations,
            edges.times,
            edges.tables,
            limits,
            is_log,
            scope.end,
            self._may_be_sought,
        )
        for code in np.flatnonzero(np.bincount(relations)[: len(code_of)]).tolist():
            is_wanted[_rows_of_lowest_nodes(edges, np.flatnonzero(relations == code), code, scope)] = True
        few = np.flatnonzero(
            is_wanted | _extremes(pairs, edges.times, row_hashes, edges.counts, *self._extremes)
        )
        sources, targets = edges.sources[few], edges.targets[few]
        sifted = _Sifted(
            hashes=row_hashes[few],
            relations=relations[few],
            tables=edges.tables[few],
            sources=edges.keys[sources],
            targets=edges.keys[targets],
            times=np.where(pairs[few] >= 0, edges.times[few], UNDATED),
            counts=edges.counts[few].astype(np.int64),
            source_types=edges.types[sources],
            target_types=edges.types[targets],
        )
        self._sifted.append(sifted)
        self._edges += len(edges.times)

    def sample(self) -> SampledRows:
        share = min(1.5 * self._edges / max(self._task.spec.snapshot.edge_rows, 1), 1)
        return _sample(self._task, _Sifted.concatenated(self._sifted), self._scope, self._sought, share)


def _rows_of_lowest_nodes(edges: SomeEdges, rows: I64, relation: int, scope: Scope) -> I64:
    """Among these rows of one relation, the newest of each node that is one of the lowest of its type."""
    ends = np.concatenate([edges.sources[rows], edges.targets[rows]])
    is_chosen = np.zeros(len(edges.keys), np.bool_)
    is_chosen[ends] = True
    nodes = np.flatnonzero(is_chosen)
    is_chosen[nodes] = _are_lowest(edges.keys[nodes], relation, edges.types[nodes], scope.fewest_nodes)
    places = np.flatnonzero(is_chosen[ends])
    ends, rows = ends[places], rows[places % len(rows)]
    times = edges.times[rows]
    times[(times <= 0) | (times > scope.end) | np.isin(edges.tables[rows], scope.states)] = _HIGHEST
    newest = np.zeros(len(edges.keys), np.int64)
    np.maximum.at(newest, ends, times)
    return np.asarray(rows[times == newest[ends]])


def _limits_and_seeds(scope: Scope) -> tuple[I64, I64]:
    return np.append(scope.limits, -1), np.array([*map(derive, scope.relations), 0], np.int64)


def _sample(task: Task, sifted: _Sifted, scope: Scope, sought: I64, share: float) -> SampledRows:
    """The task expects to have at most that share of the newest rows."""
    rows = Rows.concatenated([sifted])
    relations, sources, targets = rows.relations, rows.sources, rows.targets
    limits, seeds = (each[relations] for each in _limits_and_seeds(scope))
    is_dated = rows.times != UNDATED
    is_extreme = rows.extremes(scope.newest)
    is_first = rows.extremes(max(int(share * scope.newest), FEWEST_NEWEST))
    is_sent = is_first | (rows.hashes <= limits) | np.isin(rows.hashes, sought)

    moments = hashes(0, seeds ^ rows.times)
    of_sources, of_targets = hashes(0, moments ^ sources), hashes(1, moments ^ targets)
    ends = _Ends.low(of_sources, of_targets, np.where(is_dated, limits, -1))
    events = DatedEvents(
        hashes=ends.of(of_sources, of_targets),
        relations=ends.of(relations, relations),
        counts=ends.of(rows.counts, rows.counts),
        others=ends.of(targets * rows.counts, sources * rows.counts),
        times=ends.of(rows.times, rows.times),
    )
    in_scope = np.flatnonzero(limits >= 0)
    ends = _Ends(in_scope, in_scope)
    times = ends.of(rows.times, rows.times)
    nodes = LastSeen(
        hashes=ends.of(sources, targets) ^ ends.of(seeds, seeds),
        relations=ends.of(relations, relations),
        types=ends.of(sifted.source_types, sifted.target_types),
        times=np.where(times == UNDATED, _HIGHEST, times),
    )
    is_sent |= (is_next := rows.newest_of(is_extreme & ~is_sent))
    sent = Candidates(**vars(rows), more_in=np.where(is_next, np.int32(task.index), np.int32(-1)))
    return SampledRows(
        sent.where(is_sent), rows.where(is_extreme & ~is_sent), events.merged(), nodes.sampled(scope)
    )


@kernel("UniTuple(i8[::1], 2)(i8[::1], i8[::1], i8[::1], i8[::1])")
def _hash_rows(sources: I64, targets: I64, seeds: I64, times: I64) -> tuple[I64, I64]:
    """Each row's hash, and the least of those by which it, its events or its nodes are sampled."""
    row_hashes = np.empty(len(times), np.int64)
    least = np.empty(len(times), np.int64)
    for row in range(len(times)):
        source, target = sources[row], targets[row]
        moment = mix(0, seeds[row] ^ times[row])
        of_source, of_target = mix(0, moment ^ source), mix(1, moment ^ target)
        row_hashes[row] = hashed = mix(0, of_source ^ target)
        least[row] = min(hashed, of_source, of_target, min(source, target) // _NODES_FOR_EACH_ROW)
    return row_hashes, least


@kernel(
    "Tuple((i4[::1], b1[::1]))(i8[::1], i8[::1], i4[::1], i8[::1], i4[::1], i8[::1], b1[::1], i8, u1[::1])"
)
def _sift(
    row_hashes: I64,
    least: I64,
    relations: I32,
    times: I64,
    tables: I32,
    limits: I64,
    is_log: Mask,
    end: int,
    may_be_sought: U8,
) -> tuple[I32, Mask]:
    """Each row's table and relation if it is dated, and whether a sample may want it."""
    pairs = np.empty(len(times), np.int32)
    is_wanted = np.empty(len(times), np.bool_)
    for row in range(len(times)):
        limit = limits[np.uint32(relations[row])]
        bit = row_hashes[row] & ((1 << _FILTER_BITS) - 1)
        is_wanted[row] = (least[row] <= limit) | (may_be_sought[bit >> 3] >> (bit & 7) & 1)
        is_dated = (times[row] > 0) & (times[row] <= end) & (limit >= 0) & is_log[np.uint32(tables[row])]
        pairs[row] = tables[row] * (len(limits) - 1) + relations[row] if is_dated else -1
    return pairs, is_wanted


class _Ends(NamedTuple):
    """The rows whose sources are sampled, and those whose targets are."""

    sources: I64
    targets: I64

    @classmethod
    def low(cls, of_sources: I64, of_targets: I64, limits: I64) -> Self:
        return cls(np.flatnonzero(of_sources <= limits), np.flatnonzero(of_targets <= limits))

    def of(self, of_sources: NDArray[Any], of_targets: NDArray[Any]) -> NDArray[Any]:
        return np.concatenate([of_sources[self.sources], of_targets[self.targets]])


def _sought(task: Task) -> I64:
    ref = _last_blob(task)
    return np.frombuffer(b"".join(task.blobs.read_sections([(ref, 1)] if ref else [])), np.int64)
