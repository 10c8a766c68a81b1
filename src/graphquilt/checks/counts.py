"""The exact number of rows of each table, relation and day, with samples of them that can be merged.

A sample has the keys up to a *limit*, which is halved until few enough are left. Keys are hashes, so two
nights sample the same things however their files are arranged. A split is counted once, when it is read.
There are only hashes and times here, and only of rows that the run has itself.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Final, Self

import numpy as np

from graphquilt.kernels.columns import F64, I32, I64, Columns, Mask
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import distinct, table_size, take
from graphquilt.kernels.randomness import derive, hashes, mix
from graphquilt.method.recency import DAY, UNDATED

PAIRS: Final = 0
"""A pair is a source and a target, whatever the time."""
ROWS: Final = 1
"""A pair at one time."""
EVENTS: Final = 2, 3
"""An event is all the rows that have one time, and one source or one target. Any other kind is the nodes of
one type, and is the `hash_of` its name."""
HEAD: Final = -1
"""Each sample begins with this key, which stands for all of its rows."""
NO_DAY: Final = -1
EVERY_KEY: Final = 2**63 - 1

_MOST_OF_A_DAY: Final = 4096
_FEWEST_OF_A_DAY: Final = 512
_FEWEST_OF_A_SPLITS_DAY: Final = 16
_KEYS_OF_A_NIGHT: Final = 1 << 16
_KEYS_OF_A_SPLIT: Final = 1 << 18
_KEYS_OF_ALL_SPLITS: Final = 1 << 20
_KEYS_OF_ALL_SHARDS: Final = 1 << 18
"""Of each kind. A split gives fewer if there are many, which then share each day."""
_MOST_ROWS: Final = 1 << 19
"""Sampled in a night, however many days and relations it has. One task holds them, at about 2 kB each."""
_ROWS_OF_ANY_SHARD: Final = 1 << 14
_FEWEST_OF_AN_OLD_DAY: Final = 2
_ROWS_AT_ONCE: Final = 1 << 19
FEWEST_NEWEST: Final = 8
_HALVINGS: Final = 64
_KEY, _SAMPLE, _NEXT = 4, 5, 6


def hash_of(name: str) -> int:
    return derive("name", name)


def combined(first: I32 | I64, *others: I32 | I64) -> I64:
    """A hash of each row of these columns."""
    mixed = hashes(0, first.astype(np.int64, copy=False))
    for column in others:
        mixed = hashes(0, mixed ^ column)
    return mixed


class Counts(Columns):
    """The first four columns say which sample a key is in."""

    tables: I32
    """Or the origins of splits, until those of a night are merged."""
    relations: I64
    kinds: I64
    days: I64
    limits: I64
    keys: I64
    rows: I64
    times: I64
    """That of the latest of those rows."""
    others: I64
    """In an event, the sum of the other ends."""
    sources: I64
    targets: I64
    """In a pair or a row, the hashes of its ends' keys."""

    def merged(self, most: int = EVERY_KEY) -> Self:
        """Each key once, and at most so many in a sample. Neither order nor earlier merges matter."""
        firsts, samples = distinct(combined(self.tables, self.relations, self.kinds, self.days))
        limits = np.full(len(firsts), EVERY_KEY)
        np.minimum.at(limits, samples, self.limits)
        chosen, rows, times, others = _sample(
            samples, self.keys, self.rows, self.times, self.others, limits, most
        )
        return replace(
            self.take(chosen), limits=limits[samples[chosen]], rows=rows, times=times, others=others
        )

    def of_a_shard(self, shards: int) -> Self:
        """Merged, and so small that one task can take those of all the shards. Each has whole days."""
        return self._within(_KEYS_OF_ALL_SHARDS // shards).thinned(
            max(_MOST_ROWS // shards, _ROWS_OF_ANY_SHARD)
        )

    def of_a_night(self) -> Self:
        """Merged, as small as a run keeps them, and in order of relation."""
        found = self._within(_KEYS_OF_A_NIGHT).thinned(_MOST_ROWS)
        return found.take(np.lexsort((found.keys, found.days, found.tables, found.kinds, found.relations)))

    def _within(self, keys: int) -> Self:
        is_head = (self.keys == HEAD) & (self.kinds == PAIRS)
        days, _ = distinct(combined(self.tables[is_head], self.relations[is_head], self.days[is_head]))
        return self.merged(_share_out(keys, len(days), _FEWEST_OF_A_DAY))

    def thinned(self, most: int) -> Self:
        """With about so many sampled rows. The latest days keep half, and the others sample at one rate."""
        days = self.days[(self.kinds == ROWS) & (self.keys != HEAD)]
        if len(days) <= most:
            return self
        is_old = (self.days <= np.sort(days)[-1 - most // 2]) & (self.days != NO_DAY)
        _, samples = distinct(combined(self.tables, self.relations, self.days))
        rows = np.bincount(samples, self.rows * (is_old & (self.kinds == ROWS) & (self.keys == HEAD)))
        ones_in = np.minimum(
            4 * int(rows.sum()) // max(most, 1), rows.astype(np.int64) // _FEWEST_OF_AN_OLD_DAY
        )
        halvings = np.frexp(ones_in.clip(min=1))[1].astype(np.int64) - 1
        limits = np.minimum(self.limits, EVERY_KEY >> halvings[samples])
        return replace(self, limits=limits).where(self.keys <= limits)

    def of_relation(self, name: str) -> Self:
        return self.take(self.places_of(name))

    def places_of(self, relation: str) -> I64:
        """These must be in order of relation."""
        return np.arange(*self.relations.searchsorted([hash_of(relation), hash_of(relation) + 1]))


def _share_out(keys: int, days: int, fewest: int) -> int:
    return min(max(keys // max(days, 1), fewest), _MOST_OF_A_DAY)


@kernel("i8[:, ::1](i4[::1], i8[::1], i8[::1], i8[::1], i8[::1], i8[::1], i8)")
def _sample(samples: I32, keys: I64, rows: I64, times: I64, others: I64, limits: I64, most: int) -> I64:
    """Halve each sample's limit until it has at most so many distinct keys.

    For each key that is left, returns where it first occurs, its rows, its latest time and its others.
    """
    slots = np.zeros(
        table_size(min(len(keys), len(limits) * (min(most, len(keys)) + 2) * _HALVINGS)), np.int32
    )
    # A sample's keys are a chain, from `latest` through the last column. Zero stands for none.
    met = np.empty((len(keys) + 1, 8), np.int64)
    latest, sizes = np.zeros_like(limits), np.zeros_like(limits)
    found = 0
    for at, key in enumerate(keys):
        sample = np.uint32(samples[at])
        if key > limits[sample]:
            continue
        slot = mix(key, samples[at]) & len(slots) - 1
        while slots[slot] and (met[slots[slot], _KEY] != key or met[slots[slot], _SAMPLE] != sample):
            slot = slot + 1 & len(slots) - 1
        entry = slots[slot] + 0
        if not entry:
            found += 1
            slots[slot] = entry = found
            met[entry] = at, 0, times[at], 0, key, np.int64(sample), latest[sample], 0
            latest[sample] = entry
            sizes[sample] += key != HEAD
        met[entry, 1] += rows[at]
        met[entry, 2] = max(met[entry, 2], times[at])
        met[entry, 3] += others[at]
        while sizes[sample] > most:
            limits[sample] >>= 1
            entry, latest[sample] = latest[sample], 0
            while entry:
                following = met[entry, _NEXT]
                if met[entry, _KEY] <= limits[sample]:
                    met[entry, _NEXT], latest[sample] = latest[sample], entry
                else:
                    sizes[sample] -= 1
                entry = following
    met = met[1 : found + 1]
    return met[met[:, _KEY] <= limits[met[:, _SAMPLE]], :_KEY].T.copy()


class Edges(Columns):
    """Their ends are hashes of keys, and their types and relations are the `hash_of` their names."""

    relations: I64
    sources: I64
    targets: I64
    source_types: I64
    target_types: I64
    times: I64
    rows: I64
    """How many each stands for."""

    @cached_property
    def days(self) -> I64:
        """A time up to 1970 is a placeholder."""
        return np.where(self.times > 0, self.times // DAY, NO_DAY)


def hashes_of(names: Sequence[str], codes: I32) -> I64:
    return take(np.array(list(map(hash_of, names)), np.int64), codes)


def blocks_of(rows: int) -> Iterator[slice]:
    return (slice(first, first + _ROWS_AT_ONCE) for first in range(0, rows, _ROWS_AT_ONCE))


def count(blocks: Iterable[Edges], table: int, splits: int = 1, of_its_table: int = 1) -> Counts:
    """The counts of one of so many splits. Those of a small table each give more of a day."""
    fewest = max(_FEWEST_OF_A_DAY // of_its_table, _FEWEST_OF_A_SPLITS_DAY)
    keys = min(_KEYS_OF_ALL_SPLITS >> splits.bit_length(), _KEYS_OF_A_SPLIT)
    found = Counts.empty()
    days = np.empty(0, np.int64)
    for edges in blocks:
        of_days = combined(edges.relations + edges.days)
        firsts, groups = distinct(of_days + edges.source_types + 3 * edges.target_types)
        days = np.union1d(days, of_days[firsts])
        most = _share_out(keys, len(days), fewest)
        found = Counts.concatenated([found, *_samples(edges, firsts, groups, most)]).merged(most)
    return replace(found, tables=np.full_like(found.tables, table)).thinned(_MOST_ROWS // 2)


def _samples(edges: Edges, firsts: I32, groups: I32, most: int) -> Iterator[Counts]:
    """The edges of a group have one relation, day and pair of types. It gives a sample of each kind."""
    none, zeros = np.zeros_like(edges.rows), np.zeros(len(firsts), np.int64)
    _, rows, times, _ = _sample(groups, none + HEAD, edges.rows, edges.times, none, zeros + EVERY_KEY, most)
    sources, targets, moments = combined(edges.sources), combined(edges.targets), combined(edges.times)
    pairs = hashes(0, sources ^ edges.targets)
    kinds: list[tuple[I64 | int, I64, I64]] = [
        (edges.source_types[firsts], sources, none),
        (edges.target_types[firsts], targets, none),
        (PAIRS, pairs, none),
        (ROWS, hashes(0, moments ^ pairs), none),
        (EVENTS[0], hashes(EVENTS[0], moments ^ edges.sources), edges.targets * edges.rows),
        (EVENTS[1], hashes(EVENTS[1], moments ^ edges.targets), edges.sources * edges.rows),
    ]
    for kind, keys, summed in kinds:
        limits = zeros + EVERY_KEY
        chosen, *totals = _sample(groups, keys, edges.rows, edges.times, summed, limits, most)
        heads = Counts(
            tables=zeros.astype(np.int32),
            relations=edges.relations[firsts],
            kinds=zeros + kind,
            days=edges.days[firsts],
            limits=limits,
            keys=zeros + HEAD,
            rows=rows,
            times=times,
            others=zeros,
            sources=zeros,
            targets=zeros,
        )
        sampled = replace(
            heads.take(groups[chosen]), keys=keys[chosen], rows=totals[0], times=totals[1], others=totals[2]
        )
        if isinstance(kind, int) and kind not in EVENTS:
            sampled = replace(sampled, sources=edges.sources[chosen], targets=edges.targets[chosen])
        for each in (heads, sampled):
            yield replace(each, times=np.where(each.days == NO_DAY, UNDATED, each.times))


@dataclass(frozen=True)
class Days:
    """One kind of sample of some tables' rows of one relation, day by day."""

    heads: Counts
    """One for each day, in order. Rows without a time count as a day, which comes first."""
    sampled: Counts

    @classmethod
    def of(cls, counts: Counts, kind: int) -> Self:
        counts = counts.where(counts.kinds == kind)
        if np.ptp(counts.tables if len(counts.tables) else 0):
            counts = replace(counts, tables=np.zeros_like(counts.tables)).merged()
        counts = counts.take(np.lexsort((counts.keys, counts.days)))
        return cls(counts.where(counts.keys == HEAD), counts.where(counts.keys != HEAD))

    @cached_property
    def places(self) -> I64:
        """For each sampled key, that of its day among the `heads`."""
        return self.heads.days.searchsorted(self.sampled.days)

    @cached_property
    def weights(self) -> F64:
        """For each sampled key, how many of its day's rows it stands for."""
        rows = self.sampled.rows
        return np.asarray(rows * self.heads.rows[self.places] / self.by_day(rows)[self.places])

    @property
    def rates(self) -> F64:
        """For each sampled key, the chance that it was."""
        return self.sampled.limits / EVERY_KEY

    @property
    def end(self) -> int:
        return int(self.heads.times.max(initial=UNDATED))

    @property
    def lull(self) -> int | None:
        times = np.sort(self.sampled.times[self.sampled.days != NO_DAY])
        return int(times[-1] - times[-FEWEST_NEWEST]) if len(times) >= FEWEST_NEWEST else None

    def with_days_of(self, other: Self, days: I64) -> Self:
        """The other's samples of those days take the place of any here."""

        def mixed(ours: Counts, theirs: Counts) -> Counts:
            parts = [ours.where(~np.isin(ours.days, days)), theirs.where(np.isin(theirs.days, days))]
            both = Counts.concatenated(parts)
            return both.take(np.argsort(both.days, kind="stable"))

        if not len(days):
            return self
        return type(self)(mixed(self.heads, other.heads), mixed(self.sampled, other.sampled))

    def by_day(self, values: F64 | I64 | Mask) -> F64:
        """The sums of a value for each sampled key."""
        return np.bincount(self.places, values, len(self.heads.days)).astype(np.float64)

    def rows_on(self, days: I64) -> I64:
        return np.append(self.heads.rows, 0)[_places(self.heads.days, days)]

    def covers(self, keys: Counts) -> Mask:
        """Whether each would be sampled, if it were here."""
        return keys.keys <= np.append(self.heads.limits, EVERY_KEY)[_places(self.heads.days, keys.days)]

    def find(self, keys: Counts) -> Counts:
        """What is sampled here of each. One that is not has no rows, and a time of 0."""
        ours = combined(self.sampled.days, self.sampled.keys)
        order = np.argsort(ours)
        places = np.append(order, -1)[_places(ours[order], combined(keys.days, keys.keys))]
        found = {
            name: np.append(getattr(self.sampled, name), 0)[places] for name in ("rows", "times", "others")
        }
        return replace(keys, **found)


def _places(ascending: I64, values: I64) -> I64:
    """It is -1 for a value that is not there."""
    places = ascending.searchsorted(values)
    return np.where(places < ascending.searchsorted(values, side="right"), places, -1)


def degrees(keys: Counts, weights: F64 | I64) -> tuple[I64, F64]:
    """The nodes at either end, in ascending order, and the sum of the weights at each."""
    nodes, places = np.unique(np.concatenate([keys.sources, keys.targets]), return_inverse=True)
    return nodes, np.bincount(places, np.tile(weights, 2)).astype(np.float64)


def count_distinct(values: I64) -> int:
    return len(np.unique(values))
