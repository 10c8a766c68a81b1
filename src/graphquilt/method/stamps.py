"""A *stamp* for each row, by which the next run tells which rows have gone, and whose they were.

It has the row's relation, its *slot* of time, and the leading bits of the hashes of its ends. So a row that
comes hides none that goes, and those that have only expired are known by their slots. Stamps are shared out
by a mix of both ends, so no share depends on any node's degree.
"""

from collections.abc import Mapping, Sequence
from typing import Final, Self

import numpy as np

from graphquilt.kernels.columns import I32, I64, Columns, Mask, Ragged
from graphquilt.kernels.grouping import bounds_of, distinct, group, paired, take
from graphquilt.kernels.keys import hash_ranges
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.method.recency import DAY, UNDATED

_END_BITS: Final = 28
_DROPPED_BITS: Final = 63 - _END_BITS
_SLOT: Final = DAY // 32
"""In seconds."""


def ends_of(key_hashes: I64) -> I32:
    return (key_hashes >> _DROPPED_BITS).astype(np.int32)


def shares_of(ends: I32, shares: int) -> I32:
    """For a power of two, this is the shard of each key that has such an end."""
    return hash_ranges(ends.astype(np.int64) << _DROPPED_BITS, shares)


def _mixed(ends: I32, targets: I32, slots: I32) -> I32:
    """This is its own inverse."""
    return ends ^ ends_of(hashes(0, paired(slots.astype(np.int64), targets)))


class Stamps(Columns):
    relations: I64
    """Hashes of their names."""
    mixes: I32
    """The sources, mixed with the next two columns."""
    targets: I32
    slots: I32

    @property
    def sources(self) -> I32:
        return _mixed(self.mixes, self.targets, self.slots)

    def without(self, others: Self) -> Self:
        """Once each, those of which the others have fewer."""
        words = [
            hashes(0, each.relations ^ each.slots) ^ paired(each.mixes.astype(np.int64), each.targets)
            for each in (self, others)
        ]
        firsts, codes = distinct(np.concatenate(words))
        ours, theirs = (np.bincount(each, minlength=len(firsts)) for each in np.split(codes, [len(words[0])]))
        return self.take(firsts[ours > theirs])


class PackedStamps(Columns):
    """A row for each share and relation, with its stamps in order of their mixes."""

    relations: I64
    firsts: I32
    lengths: I64
    gaps: Ragged[I32]
    targets: Ragged[I32]
    slots: Ragged[I32]

    @classmethod
    def of(
        cls, sources: I32, targets: I32, relations: I32, names: Sequence[str], times: I64, shares: int
    ) -> tuple[Self, I64]:
        """With the bounds of the shares. The rows have `ends_of` their keys, and perhaps no times."""
        times = times.clip(UNDATED, -UNDATED) if len(times) else np.full(len(sources), UNDATED)
        slots = (times // _SLOT).astype(np.int32)
        mixes = _mixed(sources, targets, slots)
        order = np.sort(paired(mixes.astype(np.int64), np.arange(len(mixes)))).astype(np.int32)
        kinds = max(len(names), 1)
        places, bounds = group(take(shares_of(mixes, shares) * kinds + relations, order), shares * kinds)
        order = take(order, places)
        used = np.flatnonzero(np.diff(bounds))
        mixes = take(mixes, order)
        gaps = np.diff(mixes, prepend=np.int32(0))
        gaps[bounds[used]] = 0
        packed = cls(
            relations=np.array(list(map(_hash_of, names)), np.int64)[used % kinds],
            firsts=mixes[bounds[used]],
            lengths=np.diff(bounds)[used],
            gaps=gaps,
            targets=take(targets, order),
            slots=take(slots, order),
        )
        return packed, used.searchsorted(np.arange(shares + 1) * kinds)

    def unpacked(self) -> Stamps:
        sums = self.gaps.cumsum(dtype=np.int32)  # It may wrap around, and the differences do not mind.
        mixes = sums + (self.firsts - sums[bounds_of(self.lengths)[:-1]]).repeat(self.lengths)
        return Stamps(self.relations.repeat(self.lengths), mixes, self.targets, self.slots)


class Losses(Columns):
    """Each says that a node with such an end has lost a row of that relation and slot."""

    ends: I32
    relations: I64
    slots: I32

    @classmethod
    def of(cls, gone: Stamps) -> Self:
        both = cls(np.append(gone.sources, gone.targets), np.tile(gone.relations, 2), np.tile(gone.slots, 2))
        words = both.relations ^ paired(both.slots.astype(np.int64), both.ends)
        return both.take(distinct(words)[0])

    def but_for(self, expired: Mapping[str, Sequence[tuple[int, int]]]) -> Self:
        """Without those whose slots meet one of their relation's spans of time."""
        has_expired = np.zeros(len(self.ends), np.bool_)
        for name, spans in expired.items():
            rows = np.flatnonzero(self.relations == _hash_of(name))
            begins = self.slots[rows].astype(np.int64) * _SLOT
            for first, stop in spans:
                has_expired[rows] |= (first < begins + _SLOT) & (begins < stop)
        return self.where(~has_expired)

    def among(self, key_hashes: I64) -> Mask:
        """In a graph of billions, some keys share their ends with a loser's, and so count too."""
        return np.isin(ends_of(key_hashes), self.ends)


def _hash_of(relation: str) -> int:
    return derive("stamp", relation)
