"""Finding the nodes that have exactly the neighbours which another id had last night.

A node's *imprint* in a relation is a hash of the eight lowest hashes of its neighbours there. Its own id has
no part in that, and most nights' changes leave it alone. An imprint hardly ever passes to another node,
unless ids are replaced or swapped. Each shard keeps its lowest, so one night samples the same as the next.
"""

from collections.abc import Sequence
from typing import Final, Self

import numpy as np

from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.randomness import derive, hashes, mix
from graphquilt.kernels.simd import keep_if_low, prefetch
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.facts import Renamed

NEIGHBOURS: Final = 8
"""With fewer, the nodes of a dense community share their imprints. With more, few outlast a night."""
NO_NEIGHBOUR: Final = 1 << 30
_AHEAD: Final = 32
_NONE: Final = 2**63 - 1
_SAMPLED: Final = 4096
"""For each relation and type, over all the shards."""
_FEWEST_IN_A_SHARD: Final = 4
_SEVERAL: Final = -1


@inline
def hash_of_neighbour(seed: int, key_hash: int) -> int:
    return mix(0, seed ^ key_hash) >> 33


@kernel("i8[::1](i4[::1], i4[::1], i8)")
def merge(neighbours: I32, entries: I32, count: int) -> I64:
    """The imprint of each of so many entries, from their lowest hashes. With only one it is `_NONE`."""
    lowest = np.full((count, NEIGHBOURS), NO_NEIGHBOUR, np.int32)
    for at, entry in enumerate(entries.view(np.uint32)):
        prefetch(lowest, entries[min(at + _AHEAD, len(entries) - 1)], 0)
        keep_if_low(lowest, entry, neighbours[at])
    sums = np.zeros(count, np.uint64)
    for row in range(count):
        for at in range(NEIGHBOURS):
            sums[row] += np.uint64(mix(0, lowest[row, at]))
    return np.where(lowest[:, 1] == NO_NEIGHBOUR, _NONE, sums.view(np.int64))


class Imprints(Columns):
    """A sample of the imprints of one night."""

    values: I64
    owners: I64
    """The hash of the key of the node that has it, unless several do."""

    @classmethod
    def from_bytes(cls, sections: Sequence[memoryview]) -> Self:
        rows = np.frombuffer(b"".join(sections), np.int64).reshape(-1, 2)
        return cls(rows[:, 0].copy(), rows[:, 1].copy())

    def to_bytes(self) -> bytes:
        return np.column_stack([self.values, self.owners]).tobytes()

    def merged(self) -> tuple[Self, I64]:
        """Each imprint once, in ascending order, and a row in which it was."""
        values, rows, counts = np.unique(self.values, return_index=True, return_counts=True)
        return type(self)(values, np.where(counts > 1, _SEVERAL, self.owners[rows])), rows


def _low(values: I64, groups: I32, wanted: int) -> I64:
    """Rows that include so many of each group's lowest distinct values. Sorting all would be dear."""
    shares = 2 * wanted / np.bincount(groups).clip(min=1)
    while True:
        rows = np.flatnonzero(values <= (shares * 2.0**63)[groups])
        _, firsts = np.unique(values[rows], return_index=True)
        is_short = (np.bincount(groups[rows[firsts]], minlength=len(shares)) < wanted) & (shares < 1)
        if not is_short.any():
            return rows
        shares[is_short] *= 4


class Sample(Imprints):
    relations: I32
    types: I32

    @classmethod
    def of_shard(
        cls, imprints: I64, degrees: Degrees, keys: Keys, types: Sequence[str], surveyed: I64, shards: int
    ) -> Self:
        """`surveyed` has the codes of the relations to sample."""
        entries = np.flatnonzero((imprints != _NONE) & np.isin(degrees.relations, surveyed))
        nodes = degrees.nodes[entries]
        seeds = np.array([derive(name) for name in types], np.int64)
        values = hashes(0, imprints[entries] ^ seeds[keys.types[nodes]])
        wanted = max(_SAMPLED // shards, _FEWEST_IN_A_SHARD)
        low = _low(values, degrees.relations[entries] * len(types) + keys.types[nodes], wanted)
        entries, nodes, values = entries[low], nodes[low], values[low]
        found, rows = Imprints(values, keys.hashes(types)[nodes]).merged()
        relations = degrees.relations[entries[rows]]
        kinds = keys.types[nodes[rows]]
        pairs = relations * len(types) + kinds
        order = np.argsort(pairs, kind="stable")
        places = np.arange(len(order)) - np.searchsorted(pairs[order], pairs[order])
        kept = order[places < wanted]
        return cls(found.values[kept], found.owners[kept], relations[kept], kinds[kept])

    def compare(
        self, last_night: Imprints, relations: Sequence[str], types: Sequence[str]
    ) -> dict[str, dict[str, Renamed]]:
        """By relation and by type. Both samples are those of all the shards."""
        before, _ = last_night.merged()
        if not len(before.values):
            return {}
        now, rows = Imprints(self.values, self.owners).merged()
        places = np.searchsorted(before.values, now.values).clip(max=len(before.values) - 1)
        is_old = before.values[places] == now.values
        owners = np.where(is_old, before.owners[places], _SEVERAL)
        is_shared = now.owners == _SEVERAL
        is_known = ~is_shared & (owners != _SEVERAL)
        pairs = self.relations[rows] * len(types) + self.types[rows]
        sampled = np.bincount(pairs)
        masks = {
            "shared": is_shared,
            "newly_shared": is_shared & ~is_old,
            "kept": is_known & (owners == now.owners),
            "passed": is_known & (owners != now.owners),
        }
        sums = {name: np.bincount(pairs[mask], minlength=len(sampled)) for name, mask in masks.items()}
        found: dict[str, dict[str, Renamed]] = {}
        for pair in np.flatnonzero(sampled):
            relation, kind = divmod(int(pair), len(types))
            counts = Renamed(sampled=sampled[pair], **{name: each[pair] for name, each in sums.items()})
            found.setdefault(relations[relation], {})[types[kind]] = counts
        return found
