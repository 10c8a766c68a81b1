"""The graph as its *holders* have it: every arc exactly once, with the raw values of its row.

A holder is a partition if the night keeps last night's cut, and otherwise a shard. It has all the arcs of its
*residents*. The arcs of a *giant* would swamp any one task, so every holder has a *slice* of them.

Where an arc lies depends only on tonight's rows and on last night's published run. It does not depend on the
order of the rows, on their files, or on the night on which they were read.
"""

from enum import IntEnum
from functools import cached_property
from typing import TypeVar

import numpy as np

from graphquilt.dataflow import Shuffle
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import I32, I64, Columns, Mask
from graphquilt.kernels.grouping import bounds_of, ranges
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.method import handles
from graphquilt.method.arcs import MOST_ARCS
from graphquilt.pipeline.common import locate
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import ShardNodes

NO_TICKET = (1 << 63) - 1
"""Stands for the ticket of a pair that no night can reserve. It is above every threshold."""
_SMALLEST_GIANT = 16 * MOST_ARCS
_DEGREE_OF_A_LODGER = 2 * MOST_ARCS
"""Hubs gather in a few partitions, which train only samples of their arcs and could not hold them all."""
_OWNER_SHIFT = 6


class Flag(IntEnum):
    """What a node's shard tells the holders of its arcs. Each is one bit."""

    LOOSE = 1
    SAMPLED = 2
    """It has an edge in the random sample, and is not loose."""
    DRAWN = 4
    """It is asked about its newest edges."""
    ESTABLISHED = 8
    """It has an edge that is older than the newest ones, and is not reserved."""
    GIANT = 16
    VOLUNTEER = 32
    """Its list may be tried: see `index.volunteers`."""


def count_holders(spec: RunSpec) -> int:
    return layout(spec).partitions if spec.keeps_cut else layout(spec).shards


def keeps_holders(spec: RunSpec) -> bool:
    """Whether each holder has a part of the cache, most of whose arcs stay with it."""
    cache = spec.cache
    return cache is not None and (cache.by_partition, cache.parts) == (spec.keeps_cut, count_holders(spec))


def are_giants(spec: RunSpec, degrees: I64) -> Mask:
    return degrees >= max(_SMALLEST_GIANT, spec.snapshot.edge_rows / count_holders(spec) / 4)


def holders_of_slices(spec: RunSpec, heads: I64, times: I64) -> I32:
    """For arcs of giants. A head's shard is the same on every night, so these arcs stay where they are."""
    shards, _ = locate(handles.numbers(heads), layout(spec).shards)
    return ((shards + (hashes(0, times) >> 1)) % count_holders(spec)).astype(np.int32)


class Flagged(Columns):
    handles: I64
    flags: I32
    """Each `Flag`, and above those 1 + the node's owner of last night."""

    @classmethod
    def of(cls, spec: RunSpec, nodes: I64, last_owners: I32, masks: dict[Flag, Mask]) -> "Flagged":
        flags = (last_owners + 1 << _OWNER_SHIFT) * spec.keeps_cut
        for flag, is_set in masks.items():
            flags |= is_set * np.int32(flag)
        return cls(nodes, flags)

    @classmethod
    def received(cls, sent: "Shuffle[AnyFlagged]") -> "Flagged":
        """A shard sends local handles, since the receiver knows who sent them."""
        shards = len(sent.bounds) - 1
        senders = np.arange(shards).repeat(np.diff(sent.bounds))
        return cls(handles.in_shard(sent.rows.handles, senders, shards), sent.rows.flags)

    def has(self, flag: Flag) -> Mask:
        return np.asarray(self.flags & np.int32(flag) != 0)

    @property
    def last_owners(self) -> I32:
        """It is -1 for a new node, and for every node unless the cut is kept."""
        return (self.flags >> _OWNER_SHIFT) - 1

    def homes(self, spec: RunSpec) -> I32:
        """Each node's partition until the vote: last night's, or else a random one."""
        homes = self.last_owners
        new = np.flatnonzero((homes < 0) | (homes >= layout(spec).partitions))
        homes[new] = hashes(derive("home"), self.handles[new]) % layout(spec).partitions
        return homes

    def holders(self, spec: RunSpec) -> I32:
        """Where each node is a resident."""
        shards, _ = locate(handles.numbers(self.handles), layout(spec).shards)
        if not spec.keeps_cut:
            return shards
        holders = self.homes(spec)
        hubs = np.flatnonzero(handles.degrees(self.handles) >= _DEGREE_OF_A_LODGER)
        holders[hubs] = (holders[hubs] + shards[hubs]) % layout(spec).partitions
        return holders


class Known(Flagged):
    hashes: I64
    """Of the keys, for the next night's survey. They are zero unless the run `keeps_hashes`."""

    @classmethod
    def of_keys(cls, spec: RunSpec, nodes: Flagged, hashes: I64) -> "Known":
        return cls(nodes.handles, nodes.flags, hashes if spec.keeps_hashes else np.zeros_like(nodes.handles))


AnyFlagged = TypeVar("AnyFlagged", bound=Flagged)


class HeldNodes(ShardNodes):
    """The rows of a holder. Its `own` are its residents, by shard and rank, and then the other giants."""

    flags: I32

    @cached_property
    def flagged(self) -> Flagged:
        return Flagged(self.handles, self.flags)

    @property
    def tails(self) -> Flagged:
        return Flagged(self.own, self.flags[: len(self.own)])


class ArcValues(Columns):
    """What an arc has of its row of the input, besides its ends."""

    kinds: I32
    """Twice the relation's code, plus 1 if the arc runs from the edge's target to its source."""
    logarithms: I32
    """Of the weights as they were given: see `method.weights`."""
    times: I64
    tickets: I64
    """See `reserve`."""
    repeats: I32
    """How many equal rows it stands for. Only an arc between two giants stands for several."""
    origins: I32
    """The tag of the split that had it."""


class _Lengths(Columns):
    lengths: I64
    """How many arcs each of the holder's own rows has. This is stored first, for `Runs`."""


class RawArcs(ArcValues, _Lengths):
    """A holder's arcs, in order of tail, of head and of kind. The even kinds are its share of the edges."""

    heads: I32

    @cached_property
    def bounds(self) -> I64:
        return bounds_of(self.lengths)

    @cached_property
    def tails(self) -> I32:
        return np.arange(len(self.lengths), dtype=np.int32).repeat(self.lengths)

    @cached_property
    def _with_tickets(self) -> I64:
        return np.flatnonzero(self.tickets != NO_TICKET)

    def below(self, threshold: int) -> I64:
        """The positions of the arcs that have a lower ticket."""
        return np.asarray(self._with_tickets[self.tickets[self._with_tickets] < threshold])

    def tails_of(self, arcs: I32 | I64) -> I64:
        return np.asarray(self.bounds.searchsorted(arcs, side="right") - 1)

    def leaving(self, chosen: Mask) -> tuple[I32, I32]:
        """The positions of the arcs of the chosen rows, and their tails."""
        tails = np.flatnonzero(chosen[: len(self.lengths)]).astype(np.int32)
        return ranges(self.bounds[tails], self.lengths[tails]), tails.repeat(self.lengths[tails])
