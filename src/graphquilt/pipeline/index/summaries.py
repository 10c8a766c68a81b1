"""What a node's shard must know of the node's arcs, without being sent them.

Each new split, and each part of the kept graph, sums up its own arcs. The shard merges those summaries, and
the result does not depend on how the arcs were divided.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import cache
from typing import Annotated, Final, NamedTuple, Self

import numpy as np

from graphquilt.kernels.columns import I32, I64, U8, Columns, RaggedBy, schema
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of, ranges, runs_of, take
from graphquilt.kernels.randomness import derive
from graphquilt.kernels.simd import keep_if_low, prefetch, prefetch_item
from graphquilt.method import signatures
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import UNDATED
from graphquilt.pipeline import imprints
from graphquilt.pipeline.common import Signed
from graphquilt.pipeline.imprints import NEIGHBOURS, NO_NEIGHBOUR
from graphquilt.pipeline.index.distinct import fingerprint
from graphquilt.pipeline.index.reserve import Reserve, ticket

IS_TRAINED: Final = 1
"""The node has an edge that is not reserved."""
IS_SAMPLED: Final = 2
"""It has an edge in the random sample."""
HAS_NEW_TEST_EDGE: Final = 4
"""It is the source of a reserved edge that is later than last night's."""

_BLOCK: Final = 512
"""So many arcs are hashed at a time, with SIMD."""
_AHEAD: Final = 64


class ArcsByTail(NamedTuple):
    """Node i has the arcs bounds[i]:bounds[i + 1]. The other columns are as in `ArcValues`."""

    bounds: I64
    heads: I32
    kinds: I32
    logarithms: I32
    times: I64
    repeats: I32
    """These two may be empty. An arc that stands for no row is left out."""
    first_tail: int = 0
    """The row of node 0, as the heads count them."""


class Summaries(Columns):
    """A row for each node. The first three columns are like those of its `Degrees`, in any order."""

    relation_counts: I32
    relations: Annotated[I32, RaggedBy("relation_counts")]
    edge_counts: Annotated[I64, RaggedBy("relation_counts")]
    lowest_counts: I32
    lowest: Annotated[I32, RaggedBy("lowest_counts")]
    """For each relation, the neighbours' lowest hashes: one for each edge, up to eight. See `imprints`."""
    reserved_degrees: I64
    flags: U8
    first_times: I64
    """The time of the earliest edge that is not reserved, if there is one."""
    signatures: I32
    """The four lanes together."""
    checksums: I64

    def take(self, rows: I32 | I64) -> Self:
        places: dict[str | None, I32] = {None: rows.astype(np.int32)}
        for name in ("relation_counts", "lowest_counts"):
            counts = getattr(self, name).astype(np.int64)
            places[name] = ranges(bounds_of(counts)[rows], counts[rows])
        return type(self)(
            *(take(getattr(self, each.name), places[each.ragged_by]) for each in schema(type(self)))
        )


@cache
def _seeds(relation: str) -> list[tuple[int, int]]:
    """For its edges and its neighbours, on each side."""
    return [(signatures.seed_of(relation), derive(relation, side)) for side in range(2)]


def summarize(
    arcs: ArcsByTail,
    key_hashes: I64,
    relations: Sequence[str],
    reserve: Reserve,
    sampled: I64,
) -> tuple[Summaries, I64]:
    """There is a hash for each tail and each head.

    `sampled` has each relation's highest fingerprint. Those up to it are listed too, with their relations.
    """
    seeds = np.array([_seeds(name) for name in relations], np.int64).reshape(-1, 2)
    highest = np.full((len(relations), 2), -1)
    highest[:, 0] = sampled
    nodes = len(arcs.bounds) - 1
    most_lowest = arcs.repeats.sum(dtype=np.int64) if len(arcs.repeats) else len(arcs.heads)
    most_lowest = min(most_lowest, NEIGHBOURS * nodes * len(relations))
    sizes = {None: nodes, "relation_counts": len(arcs.heads), "lowest_counts": most_lowest + NEIGHBOURS}
    found = Summaries(*(np.empty(sizes[column.ragged_by], column.dtype) for column in schema(Summaries)))
    limits = np.array([max(reserve.sampled, reserve.unseen), reserve.sampled, reserve.last_time])
    by_kind = np.column_stack([seeds, highest.ravel()])
    entries, lowest, fingerprints = _summarize(*arcs, key_hashes, by_kind, limits, *vars(found).values())
    trimmed = replace(
        found,
        relations=found.relations[:entries],
        edge_counts=found.edge_counts[:entries],
        lowest=found.lowest[:lowest],
    )
    return trimmed, fingerprints


@kernel("void(i8[:, ::1], i4[::1], i4[::1], i8[:, ::1])")
def _hash_block(given: I64, kinds: I32, logarithms: I32, hashed: I64) -> None:
    """`given` has the hashes of the tails and of the heads, and the two seeds of each arc's kind."""
    tails, heads, of_edges, of_neighbours = given[0], given[1], given[2], given[3]
    signed, summed, neighbours, tickets, fingerprints = hashed[0], hashed[1], hashed[2], hashed[3], hashed[4]
    signatures.of_arcs(of_edges, tails, heads, kinds, logarithms, signed, summed)
    for at in range(len(kinds)):
        neighbours[at] = imprints.hash_of_neighbour(of_neighbours[at], heads[at])
    for at in range(len(kinds)):
        tickets[at] = ticket(tails[at], heads[at])
    for at in range(len(kinds)):
        fingerprints[at] = fingerprint(tails[at], heads[at])


@kernel(
    "Tuple((i8, i8, i8[:, ::1]))(i8[::1], i4[::1], i4[::1], i4[::1], i8[::1], i4[::1], i8, "
    "i8[::1], i8[:, ::1], i8[::1], "
    "i4[::1], i4[::1], i8[::1], i4[::1], i4[::1], i8[::1], u1[::1], i8[::1], i4[::1], i8[::1])"
)
def _summarize(
    bounds: I64,
    heads: I32,
    kinds: I32,
    logarithms: I32,
    times: I64,
    repeats: I32,
    first_tail: int,
    key_hashes: I64,
    by_kind: I64,
    limits: I64,
    relation_counts: I32,
    relations: I32,
    edge_counts: I64,
    lowest_counts: I32,
    lowest: I32,
    reserved_degrees: I64,
    flags: U8,
    first_times: I64,
    signed: I32,
    checksums: I64,
) -> tuple[int, int, I64]:
    """Fill in the columns of `Summaries`, and return the lengths of the ragged ones and the fingerprints.

    No loop goes by node, since a processor cannot foresee where a node's arcs end.
    """
    reserved_below, sampled_below, last_time = limits
    relation_counts[:] = lowest_counts[:] = reserved_degrees[:] = flags[:] = checksums[:] = 0
    first_times[:], signed[:] = -UNDATED, signatures.EMPTY
    tails = runs_of(np.diff(bounds))
    given, hashed = np.empty((4, _BLOCK), np.int64), np.empty((5, _BLOCK), np.int64)
    fingerprints = np.empty((len(heads), 2), np.int64)
    # For each relation, the last tail that had it and its entry. For each open entry, its tail and its sums.
    last = np.full((len(by_kind) // 2, 2), -1, np.int32)
    entry_of = np.zeros((_BLOCK + len(last), 3), np.int64)
    least = np.full((len(entry_of), NEIGHBOURS), NO_NEIGHBOUR, np.int32)
    first = opened = entries = kept = sampled = 0
    while first < len(heads):
        tail = np.int64(tails[first + _BLOCK]) if first + _BLOCK < len(heads) else len(bounds) - 1
        # A block ends with a node, unless that fills it.
        stop = bounds[tail] if bounds[tail] > first else first + _BLOCK
        _gather(tails[first:stop], heads[first:], kinds[first:], key_hashes, first_tail, by_kind, given)
        _hash_block(given, kinds[first:stop], logarithms[first:stop], hashed)
        for at in range(np.uint64(0), np.uint64(stop - first)):
            arc = np.uint64(first) + at
            if not (rows := repeats[arc] if len(repeats) else 1):
                continue
            node, kind = np.uint32(tails[arc]), np.uint32(kinds[arc])
            relation = kind >> np.uint32(1)
            is_new = last[relation, 0] != node
            entry = np.uint32(max(opened * is_new, last[relation, 1] * (not is_new)))
            opened += is_new
            last[relation, 0], last[relation, 1] = node, entry
            entry_of[entry, 0], entry_of[entry, 1] = node, relation
            entry_of[entry, 2] += rows
            keep_if_low(least, entry, hashed[2, at])
            signed[node] = signatures.merged(signed[node], hashed[0, at])
            checksums[node] = signatures.added(checksums[node], hashed[1, at], rows)
            time = times[arc] if len(times) else UNDATED
            if hashed[3, at] >= reserved_below:
                first_times[node] = min(first_times[node], time)
            else:
                reserved_degrees[node] += rows
                flags[node] |= IS_SAMPLED * (hashed[3, at] < sampled_below)
                flags[node] |= HAS_NEW_TEST_EDGE * (time > last_time and not kind & 1)
            if hashed[4, at] <= by_kind[kind, 2]:
                fingerprints[sampled, 0], fingerprints[sampled, 1] = hashed[4, at], relation
                sampled += 1
        first = stop
        if first == bounds[tail]:
            for done in range(np.uint64(opened)):
                node, count = np.uint32(entry_of[done, 0]), entry_of[done, 2]
                relations[np.uint64(entries)], edge_counts[np.uint64(entries)] = entry_of[done, 1], count
                for neighbour in range(NEIGHBOURS):
                    lowest[np.uint64(kept + neighbour)] = least[done, neighbour]
                entries += 1
                kept += min(count, NEIGHBOURS)
                relation_counts[node] += 1
                lowest_counts[node] += min(count, NEIGHBOURS)
            entry_of[:opened], least[:opened] = 0, NO_NEIGHBOUR
            opened = 0

    likely = times[0] if len(times) else UNDATED  # It packs into fewer bits.
    for row in range(len(flags)):
        is_trained = first_times[row] != -UNDATED
        flags[row] |= IS_TRAINED * is_trained
        first_times[row] = first_times[row] if is_trained else likely
    return entries, kept, fingerprints[:sampled]


@kernel("void(i4[::1], i4[::1], i4[::1], i8[::1], i8, i8[:, ::1], i8[:, ::1])")
def _gather(
    tails: I32, heads: I32, kinds: I32, key_hashes: I64, first_tail: int, by_kind: I64, given: I64
) -> None:
    """What `_hash_block` takes."""
    for at in range(len(tails)):
        prefetch_item(key_hashes, heads[np.uint64(min(at + _AHEAD, len(heads) - 1))])
        given[0, at] = key_hashes[np.uint64(first_tail + tails[at])]
        given[1, at] = key_hashes[np.uint32(heads[at])]
        given[2, at] = by_kind[np.uint32(kinds[at]), 0]
        given[3, at] = by_kind[np.uint32(kinds[at]), 1]


class Merged(NamedTuple):
    """The same for all the arcs of each of a shard's nodes."""

    degrees: Degrees
    imprints: I64
    """For each entry of the degrees."""
    reserved_degrees: I64
    flags: U8
    first_times: I64
    signed: Signed


def merge(parts: Sequence[Summaries], node_of_row: I32, nodes: int) -> Merged:
    """The rows are those of the parts, end to end. All use the same codes for the relations."""
    columns = ([getattr(part, column.name) for part in parts] for column in schema(Summaries))
    sent = Summaries(*(np.concatenate(each) if len(each) > 1 else each[0] for each in columns))
    node_of_entry = take(node_of_row, runs_of(sent.relation_counts))
    degrees, entries = Degrees.count(node_of_entry, sent.relations, sent.edge_counts, nodes)
    entries = take(entries, runs_of(np.minimum(sent.edge_counts, NEIGHBOURS)))
    values = sent.reserved_degrees, sent.flags, sent.first_times, sent.signatures, sent.checksums
    reserved, flags, first_times, signed, checksums = _merge(node_of_row, *values, nodes).T.copy()
    return Merged(
        degrees=degrees,
        imprints=imprints.merge(sent.lowest, entries, len(degrees.relations)),
        reserved_degrees=reserved,
        flags=flags.astype(np.uint8),
        first_times=first_times,
        signed=Signed(signed.astype("<u4").view(np.uint8).reshape(-1, signatures.LANES), checksums),
    )


@kernel("i8[:, ::1](i4[::1], i8[::1], u1[::1], i8[::1], i4[::1], i8[::1], i8)")
def _merge(
    node_of_row: I32,
    reserved: I64,
    flags: U8,
    first_times: I64,
    signed: I32,
    checksums: I64,
    nodes: int,
) -> I64:
    """A node's five values lie side by side, so that a row misses the cache only once."""
    merged = np.zeros((nodes, 5), np.int64)
    merged[:, 2] = -UNDATED
    merged[:, 3] = signatures.EMPTY
    for row in range(len(node_of_row)):
        prefetch(merged, node_of_row[min(row + _AHEAD, len(node_of_row) - 1)], 2)
        node = np.uint32(node_of_row[row])
        merged[node, 0] += reserved[row]
        merged[node, 1] |= flags[row]
        merged[node, 2] = min(merged[node, 2], first_times[row] if flags[row] & IS_TRAINED else -UNDATED)
        merged[node, 3] = signatures.merged(merged[node, 3], signed[row])
        merged[node, 4] = signatures.added(merged[node, 4], checksums[row], 1)
    return merged
