"""Counting how many of last night's nodes still have edges, in each relation.

If a join takes its ids from the wrong column, this falls, and every other count stays as it was. The counts
are those of one shard, and mean something once those of all shards are added up.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from graphquilt.checks.findings import EDGES_PER_HUB
from graphquilt.kernels.columns import I32, I64
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import take
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.facts import Hub, Survivors
from graphquilt.pipeline.history import SEVERAL_EDGES, LastDirectory
from graphquilt.pipeline.index.labels import codes_in


def count_survivors(
    last: LastDirectory, rows: I32, degrees: Degrees, relations: Sequence[str], surveyed: Sequence[str]
) -> dict[str, dict[str, Survivors]]:
    """By relation and by type. Tonight's nodes had these `rows`, or -1. At most 63 relations are surveyed."""
    ours, theirs = (
        np.array([surveyed.index(name) if name in surveyed else len(surveyed) for name in names], np.int32)
        for names in (relations, last.relations)
    )
    sums = np.zeros((len(surveyed) + 1, len(last.types), 3), np.int64)
    before = last.degrees
    tonight = take(rows, degrees.nodes), take(ours, degrees.relations)
    _add_up(*tonight, before.nodes, take(theirs, before.relations), before.edge_counts, last.keys.types, sums)
    found: dict[str, dict[str, Survivors]] = {}
    for place, kind in sorted(np.argwhere(sums[:-1, :, 0]).tolist(), key=lambda each: surveyed[each[0]]):
        nodes, weight_before, weight = (sums[place, kind] * [last.is_first, last.is_first, 1]).tolist()
        survivors = Survivors(nodes_before=nodes, weight_before=weight_before, weight=weight)
        found.setdefault(surveyed[place], {})[last.types[kind].name] = survivors
    return found


@kernel("void(i4[::1], i4[::1], i4[::1], i4[::1], i8[::1], i4[::1], i8[:, :, ::1])")
def _add_up(rows: I32, ours: I32, nodes: I32, theirs: I32, edge_counts: I64, types: I32, sums: I64) -> None:
    """The first two are of tonight's entries, and the next three of last night's."""
    relations_of = np.zeros(len(types) + 1, np.int64)
    for entry, row in enumerate(rows):
        relations_of[row] |= 1 << ours[entry]
    for entry, node in enumerate(nodes):
        weight = min(edge_counts[entry], SEVERAL_EDGES)
        sums[theirs[entry], types[node], 0] += 1
        sums[theirs[entry], types[node], 1] += weight
        sums[theirs[entry], types[node], 2] += weight * (relations_of[node] >> theirs[entry] & 1)


def find_hubs(
    last: LastDirectory, rows: I32, degrees: Degrees, edges: Mapping[str, int], shard: int
) -> dict[str, dict[str, Hub]]:
    """`edges` says how many each relation has, in order of code. No other shard gives a hub the same key."""
    names, sizes = list(edges), np.array(list(edges.values()), np.int64)
    large = np.flatnonzero(EDGES_PER_HUB * degrees.edge_counts > take(sizes, degrees.relations))
    codes = degrees.relations[large]
    last_codes = codes_in(last.relations, [names])[1]
    entries = last.degrees.entries(rows[degrees.nodes[large]], last_codes[codes])
    before = np.append(last.degrees.edge_counts, 0)[entries]
    found: dict[str, dict[str, Hub]] = {name: {} for name in edges}
    for entry, code, count in zip(large.tolist(), codes.tolist(), before.tolist(), strict=True):
        found[names[code]][f"{shard}.{entry}"] = Hub(int(degrees.edge_counts[entry]), count)
    return found
