"""Finding the nodes that have exactly the neighbours which another id had last night.

A node's *imprint* in a relation is the sum of the eight lowest hashes of its neighbours there. Its own id has
no part in that, and most nights' changes leave it alone. An imprint hardly ever passes to another node,
unless ids are replaced or swapped. Each shard keeps its lowest, so one night samples the same as the next.
"""

from collections.abc import Sequence
from typing import Annotated, Final, Self

import numpy as np

from graphquilt.kernels.columns import I32, I64, Columns, RaggedBy
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import bounds_of, take
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.facts import Renamed

_NEIGHBOURS: Final = 8
"""With fewer, the nodes of a dense community share their imprints. With more, few outlast a night."""
_NONE: Final = 2**63 - 1
_SAMPLED: Final = 4096
"""For each relation and type, over all the shards."""
_FEWEST_IN_A_SHARD: Final = 4
_SEVERAL: Final = -1


class Lowest(Columns):
    """For each entry of some `Degrees`, its neighbours' lowest hashes: one for each edge, up to eight."""

    lowest_counts: I64
    lowest: Annotated[I64, RaggedBy("lowest_counts")]
    """Where edges repeat each other, the last few may be `_NONE`."""


def lowest_of_edges(
    degrees: Degrees, ends: I32, key_hashes: I64, relations: I32, names: Sequence[str]
) -> Lowest:
    """`degrees` counts these edges, which are given as to `sign`."""
    seeds = np.array([[derive(name, side) for name in names] for side in range(2)], np.int64)
    bounds = bounds_of(degrees.relation_counts)
    places = _places(degrees)
    lowest = np.full(places[-1], _NONE)
    for side in range(2):
        parts = hashes(0, take(seeds[side], relations) ^ key_hashes[1 - side])
        _keep_lowest(lowest, places, bounds, degrees.relations, ends[side], relations, parts)
    return Lowest(np.diff(places[bounds]), lowest)


def merge(degrees: Degrees, lowest: I64, nodes: I32, relations: I32, edge_counts: I64) -> I64:
    """The imprint of each entry, from the `lowest` of some parts of it. With one neighbour it is `_NONE`."""
    places = _places(degrees)
    merged = np.full(places[-1], _NONE)
    counts = np.minimum(edge_counts, _NEIGHBOURS)
    bounds = bounds_of(degrees.relation_counts)
    _keep_lowest(
        merged, places, bounds, degrees.relations, nodes.repeat(counts), relations.repeat(counts), lowest
    )
    is_known = merged != _NONE
    neighbours, sums = (np.diff(bounds_of(each)[places]) for each in (is_known, merged * is_known))
    return np.where(neighbours > 1, sums, _NONE)


def _places(degrees: Degrees) -> I64:
    return bounds_of(np.minimum(degrees.edge_counts, _NEIGHBOURS))


@inline
def _search(values: I32, first: int, last: int, wanted: int) -> int:
    while last - first > 1:
        middle = (first + last) >> 1
        if values[middle] > wanted:
            last = middle
        else:
            first = middle
    return first


@kernel("void(i8[::1], i8[::1], i8[::1], i4[::1], i4[:], i4[::1], i8[::1])")
def _keep_lowest(
    lowest: I64, places: I64, bounds: I64, listed: I32, nodes: I32, relations: I32, parts: I64
) -> None:
    """Each entry's stretch of `lowest` stays in ascending order, and gets no value twice."""
    for at, node in enumerate(nodes):
        entry = _search(listed, bounds[node], bounds[node + 1], relations[at])
        part = parts[at]
        for place in range(places[entry], places[entry + 1]):
            if lowest[place] == part:
                break
            lowest[place], part = min(lowest[place], part), max(lowest[place], part)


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


class Sample(Imprints):
    relations: I32
    types: I32

    @classmethod
    def of_shard(
        cls, imprints: I64, degrees: Degrees, keys: Keys, types: Sequence[str], surveyed: I64, shards: int
    ) -> Self:
        """`surveyed` has the codes of the relations to sample."""
        entries = np.flatnonzero((imprints != _NONE) & np.isin(degrees.relations, surveyed))
        nodes = np.searchsorted(bounds_of(degrees.relation_counts), entries, side="right") - 1
        seeds = np.array([derive(name) for name in types], np.int64)
        values = hashes(0, imprints[entries] ^ seeds[keys.types[nodes]])
        found, rows = Imprints(values, keys.hashes(types)[nodes]).merged()
        relations = degrees.relations[entries[rows]]
        kinds = keys.types[nodes[rows]]
        pairs = relations * len(types) + kinds
        order = np.argsort(pairs, kind="stable")
        places = np.arange(len(order)) - np.searchsorted(pairs[order], pairs[order])
        kept = order[places < max(_SAMPLED // shards, _FEWEST_IN_A_SHARD)]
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
