"""Remembering the pairs that last night had, so that none is taken for one of tonight's newest edges.

A row's time does not show that. A table may have one row for each pair, with the time of its last event, and
a sliding window may have dropped a pair's older row. So each run with times hands the next a hash of every
pair that a *watched* node has in its input. A small graph has all its nodes watched. In a large one, a hash
of the key chooses as many as keep the record small.

Nothing of an earlier record is handed on. Anyone can test a guess against these hashes, and a pair that has
left the input may have been erased.
"""

import math
from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import F32, I64, Columns, Mask
from graphquilt.kernels.randomness import derive, hashes

_BITS_OF_THE_PAIR = 39
LOTS = 1 << 63 - _BITS_OF_THE_PAIR
_WATCHED_ROWS = 1 << 22
_WATCHED_ROWS_PER_GIB = 1 << 21
"""One task sorts the record, beside last night's."""
_HUB = 1 << 16
"""A node with so many edges has one entry that stands for every pair, and so is never tested."""


def lots(keys: I64) -> I64:
    """For the hashes of these keys. The nodes with the lowest lots are watched."""
    return hashes(derive("watched"), keys) >> _BITS_OF_THE_PAIR


def entries(sources: I64, targets: I64) -> I64:
    """From the hashes of the ends' keys, whatever relation joins them. They sort by their sources' lots."""
    pairs = hashes(0, hashes(0, sources) ^ targets)
    return lots(sources) << _BITS_OF_THE_PAIR | pairs % (1 << _BITS_OF_THE_PAIR)


def _watched_rows(spec: RunSpec) -> int:
    return min(_WATCHED_ROWS, math.ceil(_WATCHED_ROWS_PER_GIB * spec.settings.task_memory_gib))


def _for_every_pair(entries: I64) -> I64:
    return entries >> _BITS_OF_THE_PAIR << _BITS_OF_THE_PAIR


def _distinct(entries: I64) -> I64:
    """In ascending order. The hash table of `np.unique` would take several times the memory."""
    entries = np.sort(entries)
    is_first = np.ones(len(entries), np.bool_)
    is_first[1:] = entries[1:] != entries[:-1]
    return entries[is_first]


class Entries(Columns):
    entries: I64

    @classmethod
    def of(cls, entries: I64, degrees_of_sources: F32) -> Self:
        return cls(_distinct(np.where(degrees_of_sources < _HUB, entries, _for_every_pair(entries))))


class Seen(NamedTuple):
    watched: int = 0
    """The nodes with a lower lot have all their edges here. It is 0 if there is no record."""
    entries: I64 = np.empty(0, np.int64)
    """In ascending order."""

    @classmethod
    def nothing(cls) -> Self:
        return cls(watched=LOTS)

    @classmethod
    def only(cls, some: Entries) -> Self:
        return cls(LOTS, _distinct(some.entries))

    def watched_tonight(self, spec: RunSpec) -> int:
        affordable = -(-LOTS * _watched_rows(spec) // max(spec.snapshot.edge_rows, 1))
        return min(affordable, self.watched or LOTS)

    def after_tonight(self, spec: RunSpec, tonight: Entries, watched: int) -> Self:
        """If the watched nodes have too many edges, fewer are watched from now on."""
        entries = _distinct(tonight.entries)
        most = 2 * _watched_rows(spec)  # An edge has an entry for each end.
        if len(entries) > most:
            watched = min(watched, int(entries[most]) >> _BITS_OF_THE_PAIR)
            entries = entries[: np.searchsorted(entries, watched << _BITS_OF_THE_PAIR)]
        return type(self)(watched, entries)

    def may_include(self, entries: I64) -> Mask:
        is_unwatched = entries >> _BITS_OF_THE_PAIR >= self.watched
        return is_unwatched | self._has(entries) | self._has(_for_every_pair(entries))

    def _has(self, entries: I64) -> Mask:
        return np.searchsorted(self.entries, entries) < np.searchsorted(self.entries, entries, side="right")
