"""Counting each node's rows by their *stamps*, so that the next run can tell who has lost one.

A stamp is a row's *slot* of time, followed by a few bits of a hash of its ends. So a row that comes hides
none that goes, and the rows that have only expired are known by their slots, however far a window has moved.
The rows of a *busy* node are counted by day alone, or by a shorter hash if they have no times, which keeps
its entries few. Most of them have another end that is not busy.
"""

from collections.abc import Sequence
from typing import Annotated, Final, NamedTuple, Self

import numpy as np

from graphquilt.kernels.columns import I32, I64, Columns, Mask, RaggedBy
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import bounds_of, group, ranges, take
from graphquilt.kernels.randomness import derive, mix
from graphquilt.method.expiry import Reach
from graphquilt.method.recency import DAY, UNDATED

_HASH_BITS: Final = 12
_SLOT_BITS: Final = 5
_SLOT: Final = DAY >> _SLOT_BITS
"""In seconds."""
_ORIGIN: Final = UNDATED // DAY * DAY
"""Slots count from this midnight, so that no stamp is negative."""
_STAMP_BITS: Final = 44
_WHOLE_DAYS: Final = -1 << _HASH_BITS + _SLOT_BITS
_MOST_ROWS: Final = 1024
"""A node with more is busy."""
_SHORT_HASHES: Final = -(1 << _HASH_BITS) // _MOST_ROWS
GONE: Final = -1
"""Stands for a node that tonight lacks."""
_FEW: Final = 48


class RowCounts(Columns):
    """For each node, how many rows it has with each relation and stamp."""

    stamp_counts: I32
    stamp_relations: Annotated[I32, RaggedBy("stamp_counts")]
    stamps: Annotated[I64, RaggedBy("stamp_counts")]
    stamp_rows: Annotated[I32, RaggedBy("stamp_counts")]

    @staticmethod
    def of_arcs(
        bounds: I64,
        heads: I32,
        kinds: I32,
        times: I64,
        repeats: I32,
        of_tails: I64,
        of_heads: I64,
        relations: Sequence[str],
    ) -> "RowCounts":
        """The arcs are as in `ArcsByTail`. `of_tails` and `of_heads` have the hashes of the keys."""
        seeds = np.array([derive("stamp", name, side) for name in relations for side in range(2)], np.int64)
        stamps = _stamps(bounds, take(of_heads, heads), kinds, times, of_tails, seeds)
        rows = repeats.copy() if len(repeats) else np.ones_like(kinds)
        return _tidied(np.diff(bounds).astype(np.int32), kinds >> 1, stamps, rows, is_final=False)

    @staticmethod
    def merged(parts: Sequence["RowCounts"], node_of_row: I32, nodes: int) -> "RowCounts":
        """The rows are those of the parts, end to end. The result is the same however they were divided."""
        lengths = np.concatenate([part.stamp_counts for part in parts]).astype(np.int64)
        order, bounds = group(node_of_row, nodes)
        entries = ranges(bounds_of(lengths)[order], lengths[order])
        relations, stamps, rows = (
            take(np.concatenate([getattr(part, name) for part in parts]), entries)
            for name in ("stamp_relations", "stamps", "stamp_rows")
        )
        return _tidied(
            np.diff(bounds_of(lengths[order])[bounds]).astype(np.int32),
            relations,
            stamps,
            rows,
            is_final=True,
        )

    def take(self, rows: I32 | I64) -> Self:
        lengths = self.stamp_counts[rows]
        entries = ranges(bounds_of(self.stamp_counts)[rows], lengths.astype(np.int64))
        relations, stamps = take(self.stamp_relations, entries), take(self.stamps, entries)
        return type(self)(lengths, relations, stamps, take(self.stamp_rows, entries))


class Recount(NamedTuple):
    """Tonight's counts, with the relations that their codes stand for."""

    counts: RowCounts
    relations: Sequence[str]
    reach: Reach

    def have_lost_rows(
        self, nodes: I64, before: RowCounts, places: I32, relations: Sequence[str], reach: Reach
    ) -> Mask:
        """Whether each of these nodes has lost a row other than by expiry. They had these `places` before."""
        code_of = {name: code for code, name in enumerate(sorted({*relations, *self.relations}))}
        expired = self.reach.expired_since(reach)
        spans = [expired.get(name, ()) for name in relations]
        return _have_lost_rows(
            places,
            *_plain(before, [code_of[name] for name in relations]),
            nodes,
            *_plain(self.counts, [code_of[name] for name in self.relations]),
            bounds_of([len(each) for each in spans]),
            np.array([span for each in spans for span in each], np.int64).reshape(-1, 2) - _ORIGIN,
        )


def _plain(counts: RowCounts, codes: list[int]) -> tuple[I64, I32, I64, I32, I64]:
    bounds = bounds_of(counts.stamp_counts)
    return bounds, counts.stamp_relations, counts.stamps, counts.stamp_rows, np.array(codes, np.int64)


def _tidied(lengths: I32, relations: I32, stamps: I64, rows: I32, *, is_final: bool) -> RowCounts:
    entries = _tidy(lengths, relations, stamps, rows, is_final)
    return RowCounts(lengths, relations[:entries], stamps[:entries], rows[:entries])


@kernel("i8[::1](i8[::1], i8[::1], i4[::1], i8[::1], i8[::1], i8[::1])")
def _stamps(bounds: I64, stamps: I64, kinds: I32, times: I64, of_tails: I64, seeds: I64) -> I64:
    """Overwrites `stamps`, which comes with the hashes of the heads."""
    for node in range(len(bounds) - 1):
        for arc in range(np.uint64(bounds[node]), np.uint64(bounds[node + 1])):
            hashed = mix(of_tails[node] ^ seeds[np.uint32(kinds[arc])], stamps[arc])
            time = min(max(times[arc], UNDATED), -UNDATED) if len(times) else UNDATED
            slot = (time - _ORIGIN) // _SLOT
            stamps[arc] = slot << _HASH_BITS | hashed >> 63 - _HASH_BITS
    return stamps


@inline
def _key(relation: int, stamp: int, kept_bits: int) -> int:
    """Rows without times are on the first day."""
    kept = kept_bits if stamp & _WHOLE_DAYS else kept_bits | _SHORT_HASHES
    return relation * (1 << _STAMP_BITS) | stamp & kept


@inline
def _is_busy(rows: I32, first: int, stop: int) -> bool:
    total = 0
    for entry in range(np.uint64(first), np.uint64(stop)):
        total += rows[entry]
    return total > _MOST_ROWS


@kernel("i8(i4[::1], i4[::1], i8[::1], i4[::1], b1)")
def _tidy(lengths: I32, relations: I32, stamps: I64, rows: I32, is_final: bool) -> int:
    """Sort each node's entries in place, join the equal ones and drop the empty. Returns how many remain.

    Only a busy node's are worth sorting before they are final.
    """
    keys = np.empty(lengths.max() if len(lengths) else 0, np.int64)
    counts = np.empty(len(keys), np.int32)
    first = done = 0
    for node in range(len(lengths)):
        stop = first + lengths[node]
        kept_bits = _WHOLE_DAYS if _is_busy(rows, first, stop) else -1
        found = 0
        for entry in range(first, stop):
            keys[found] = _key(relations[entry], stamps[entry], kept_bits)
            counts[found] = rows[entry]
            found += rows[entry] > 0
        to_sort = found if is_final or kept_bits == _WHOLE_DAYS else 0
        if to_sort > _FEW:
            order = np.argsort(keys[:found])
            keys[:found], counts[:found] = keys[order], counts[order]
        for at in range(1, to_sort):
            key, count, place = keys[at], counts[at], at
            while place and keys[place - 1] > key:
                keys[place], counts[place] = keys[place - 1], counts[place - 1]
                place -= 1
            keys[place], counts[place] = key, count
        start = done
        for at in range(found):
            if at and keys[at] == keys[at - 1]:
                rows[done - 1] += counts[at]
            else:
                relations[done], stamps[done] = keys[at] >> _STAMP_BITS, keys[at] & (1 << _STAMP_BITS) - 1
                rows[done] = counts[at]
                done += 1
        lengths[node], first = done - start, stop
    return done


_COUNTS: Final = "i8[::1], i4[::1], i8[::1], i4[::1], i8[::1]"


@kernel(f"b1[::1](i4[::1], {_COUNTS}, i8[::1], {_COUNTS}, i8[::1], i8[:, ::1])")
def _have_lost_rows(
    places: I32,
    last_bounds: I64,
    last_relations: I32,
    last_stamps: I64,
    last_rows: I32,
    last_codes: I64,
    nodes: I64,
    bounds: I64,
    relations: I32,
    stamps: I64,
    rows: I32,
    codes: I64,
    span_bounds: I64,
    spans: I64,
) -> Mask:
    """Both runs' entries are in order, which the `codes` keep. The spans are by last night's relations."""
    has_lost = np.zeros(len(nodes), np.bool_)
    for at, node in enumerate(nodes):
        first, stop = last_bounds[places[at]], last_bounds[places[at] + 1]
        ours, our_stop = (0, 0) if node == GONE else (bounds[node], bounds[node + 1])
        was_busy = _is_busy(last_rows, first, stop)
        kept_bits = _WHOLE_DAYS if was_busy or _is_busy(rows, ours, our_stop) else -1
        wanted = 0
        for entry in range(first, stop):
            relation = last_relations[entry]
            key = _key(last_codes[relation], last_stamps[entry], kept_bits)
            begins = (last_stamps[entry] >> _HASH_BITS) * _SLOT
            ends = begins + (DAY if was_busy else _SLOT)
            may_have_expired = False
            for span in range(span_bounds[relation], span_bounds[relation + 1]):
                may_have_expired |= spans[span, 0] < ends and begins < spans[span, 1]
            wanted += 0 if may_have_expired else last_rows[entry]
            after = entry + 1
            if after < stop and _key(last_codes[last_relations[after]], last_stamps[after], kept_bits) == key:
                continue
            while ours < our_stop and _key(codes[relations[ours]], stamps[ours], kept_bits) <= key:
                wanted -= rows[ours] * (_key(codes[relations[ours]], stamps[ours], kept_bits) == key)
                ours += 1
            has_lost[at] |= wanted > 0
            wanted = 0
    return has_lost
