"""Grouping and deduplication in linear time, by counting sorts and hash tables.

With millions of rows, what counts is missing the processor's cache. `group` and `take` read rows at random,
and miss it for each one. `spread` and `scatter` give the same order, but read in sequence and write to one
position for each group, so they are several times faster for up to a few thousand groups.
"""

from typing import Any, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels.columns import I32, I64
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.randomness import mix
from graphquilt.kernels.simd import prefetch, prefetch_item

Values = TypeVar("Values", bound=NDArray[Any])

_SIZES = ("u1", "u4", "u8")
_UNSIGNED = {np.dtype(size).itemsize: np.dtype(size) for size in _SIZES}
_AHEAD = 64
"""Memory is prefetched this many rows before it is needed."""
_SHORT_RANGE = 8
_CACHED_BYTES = 1 << 19
_CACHED_SLOTS = 1 << 14
"""An array or a hash table of this size stays in the cache, and needs no prefetching."""


@kernel("i8[::1](i4[::1], i8)")
def _cursors(labels: I32, groups: int) -> I64:
    """At g + 1, where group g starts. Once each has been moved past its group's rows, they are the bounds."""
    cursors = np.zeros(groups + 2, np.int64)
    for label in labels:
        cursors[label + 2] += 1
    for g in range(groups):
        cursors[g + 2] += cursors[g + 1]
    return cursors


@kernel("Tuple((i4[::1], i8[::1]))(i4[::1], i8)")
def group(labels: I32, groups: int) -> tuple[I32, I64]:
    """Sort the rows by label, and return (order, bounds).

    The rows with the label g are order[bounds[g]:bounds[g + 1]], in their original order.
    """
    bounds = _cursors(labels, groups)
    order = np.empty(len(labels), np.int32)
    for row, label in enumerate(labels):
        order[bounds[label + 1]] = row
        bounds[label + 1] += 1
    return order, bounds[:-1]


@kernel("Tuple((i4[::1], i8[::1]))(i4[::1], i8)")
def spread(labels: I32, groups: int) -> tuple[I32, I64]:
    """Like `group`, but return (positions, bounds), where positions[row] is where the row goes."""
    bounds = _cursors(labels, groups)
    positions = np.empty(len(labels), np.int32)
    for row, label in enumerate(labels):
        positions[row] = bounds[label + 1]
        bounds[label + 1] += 1
    return positions, bounds[:-1]


@kernel(*(f"void({size}[::1], i4[::1], {size}[::1])" for size in _SIZES))
def _take(values: NDArray[Any], rows: I32, taken: NDArray[Any]) -> None:
    unsigned = rows.view(np.uint32)
    highest = np.uint32(0)
    for at in range(len(unsigned)):
        highest = max(highest, unsigned[at])
    if len(rows) and highest >= len(values):
        raise IndexError("a row is out of range")
    ahead = unsigned[_AHEAD:]
    prefetched = len(ahead) if values.nbytes > _CACHED_BYTES else 0
    for at in range(prefetched):
        prefetch_item(values, ahead[at])
        taken[at] = values[unsigned[at]]
    for last in range(np.uint64(prefetched), np.uint64(len(rows))):
        taken[last] = values[unsigned[last]]


@kernel(*(f"void({size}[::1], i4[::1], {size}[::1])" for size in _SIZES))
def _scatter(values: NDArray[Any], positions: I32, scattered: NDArray[Any]) -> None:
    for at in range(len(positions)):
        prefetch_item(scattered, np.uint32(positions[min(at + _AHEAD, len(positions) - 1)]))
        scattered[np.uint32(positions[at])] = values[at]


def plain(values: Any, dtype: type | None = None) -> NDArray[Any]:
    """Contiguous and writable, as kernels take them. `np.require` is slower than most calls of one."""
    array = np.asarray(values, dtype, order="C")
    return array if array.flags.writeable else array.copy()


def _bits(values: NDArray[Any]) -> NDArray[Any]:
    return plain(values).view(_UNSIGNED[values.itemsize])


def take(values: Values, rows: I32, out: NDArray[Any] | None = None) -> Values:
    """values[rows], for one-dimensional values. NumPy would first copy all the rows to 64 bits."""
    taken = np.empty(len(rows), values.dtype) if out is None else out
    _take(_bits(values), _bits(rows).view(np.int32), _bits(taken))
    return cast(Values, taken)


def scatter(values: Values, positions: I32) -> Values:
    """Move values[i] to positions[i]. The positions must be a permutation."""
    if len(values) != len(positions):
        raise ValueError(f"expected {len(positions)} values to scatter, found {len(values)}")
    if values.ndim > 1:
        return cast(Values, values.take(inverse(positions), axis=0))
    scattered = np.empty(len(values), values.dtype)
    _scatter(_bits(values), positions, _bits(scattered))
    return cast(Values, scattered)


def joined(*parts: Values) -> Values:
    """End to end. If only one has any values, it is not copied."""
    filled = [part for part in parts if len(part)]
    return filled[0] if len(filled) == 1 else cast(Values, np.concatenate(parts))


def inverse(order: I32 | I64) -> I32:
    """The inverse of a permutation, which says where each row went."""
    return scatter(np.arange(len(order), dtype=np.int32), plain(order, np.int32))


def bounds_of(counts: I32 | I64 | list[int]) -> I64:
    """The offsets of consecutive groups of these sizes: group g is bounds[g]:bounds[g + 1]."""
    return _running_sums(plain(counts, np.int64))


@kernel("i8[::1](i8[::1])")
def _running_sums(counts: I64) -> I64:
    """NumPy's own takes five times as long."""
    bounds = np.empty(len(counts) + 1, np.int64)
    bounds[0] = total = 0
    for at, count in enumerate(counts):
        bounds[at + 1] = total = total + count
    return bounds


def paired(major: I64, minor: I32 | I64 | int) -> I64:
    """One integer for each pair of 32-bit numbers. If no minor is negative, they sort as the pairs do."""
    return np.asarray((major << 32) | minor)


@inline
def table_size(rows: int) -> int:
    """A power of two. A small table is kept emptier, which costs little and saves probing."""
    size = 16
    while size < rows + rows // 4 or size < min(2 * rows, _CACHED_SLOTS):
        size *= 2
    return size


@kernel("UniTuple(i4[::1], 2)(i8[::1])")
def distinct(words: I64) -> tuple[I32, I32]:
    """Return (firsts, codes): the first row of each distinct word, and each row's index into `firsts`."""
    slots = np.zeros((table_size(len(words)), 2), np.int64)  # Each holds a word, and then 1 + its code.
    firsts, codes = np.empty(len(words), np.int32), np.empty(len(words), np.int32)
    found, mask = 0, len(slots) - 1
    for row, word in enumerate(words):
        if mask >= _CACHED_SLOTS:
            prefetch(slots, mix(0, words[min(row + _AHEAD, len(words) - 1)]) & mask, 0)
        slot = np.uint64(mix(0, word) & mask)
        while slots[slot, 1] and slots[slot, 0] != word:
            slot = np.uint64(np.int64(slot) + 1 & mask)
        if not slots[slot, 1]:
            firsts[found] = row
            found += 1
            slots[slot, 0], slots[slot, 1] = word, found
        codes[row] = slots[slot, 1] - 1
    return firsts[:found], codes


@kernel("u4[::1](i8[::1], i8)")
def _homes(words: I64, size: int) -> NDArray[np.uint32]:
    """Each word's first slot, and then a few more for prefetching. By itself, this loop takes SIMD."""
    homes = np.zeros(len(words) + _AHEAD, np.uint32)
    for at in range(len(words)):
        homes[at] = mix(0, words[at]) & (size - 1)
    return homes


@kernel("i4[::1](i8[::1], i8[::1])")
def find(known: I64, wanted: I64) -> I32:
    """The row of each wanted word among the known ones, which are distinct, or -1.

    Most are in their first slot. The others are only noted at first, so that no branch is mispredicted.
    """
    rows = np.full(len(wanted), -1, np.int32)
    if not len(known):
        return rows
    slots = np.full(table_size(2 * len(known)), -1, np.int32)
    mask = len(slots) - 1
    homes = _homes(known, len(slots))
    for row in range(len(known)):
        prefetch_item(slots, homes[row + _AHEAD])
        slot = homes[row]
        while slots[slot] >= 0:
            slot = np.uint32(slot + 1 & mask)
        slots[slot] = row
    homes = _homes(wanted, len(slots))
    for at in range(len(wanted)):
        prefetch_item(slots, homes[at + _AHEAD])
        rows[at] = slots[homes[at]]
    displaced, count = np.empty(len(wanted) + 1, np.int32), 0
    for at in range(len(wanted)):
        prefetch_item(known, rows[min(at + _AHEAD, len(rows) - 1)])
        displaced[np.uint64(count)] = at
        count += (rows[at] >= 0) & (known[np.uint32(max(rows[at], 0))] != wanted[at])
    for at in displaced[:count]:
        slot = np.uint32(homes[at] + 1 & mask)
        while slots[slot] >= 0 and known[np.uint32(slots[slot])] != wanted[at]:
            slot = np.uint32(slot + 1 & mask)
        rows[at] = slots[slot]
    return rows


def renumber(first: I64, others: I64) -> tuple[I64, I32]:
    """List the values of `first`, which are distinct, and then those that only `others` has.

    Returns that list, and the index in it of each of `others`.
    """
    others = plain(others, np.int64)
    rows = find(plain(first, np.int64), others)
    places = np.flatnonzero(rows < 0)
    new = others[places]
    firsts, codes = distinct(new)
    rows[places] = len(first) + codes
    return np.concatenate([first, take(new, firsts)]), rows


@kernel("i4[::1](i4[::1])", "i4[::1](i8[::1])")
def runs_of(counts: I32 | I64) -> I32:
    """arange(len(counts)).repeat(counts), with no branch to mispredict."""
    runs = np.zeros(counts.sum() + 1, np.int32)
    end = run = 0
    for count in counts:
        end += count
        runs[np.uint64(end)] += 1
    for at in range(len(runs)):
        runs[at] = run = run + runs[at]
    return runs[:-1]


@kernel("i4[::1](i8[::1], i8[::1])")
def ranges(starts: I64, counts: I64) -> I32:
    """The concatenation of range(start, start + count) for every start and count."""
    rows = np.empty(counts.sum() + _SHORT_RANGE, np.int32)
    at = 0
    for i in range(len(starts)):
        for offset in range(_SHORT_RANGE):  # The next range overwrites those that were too many.
            rows[np.uint64(at + offset)] = starts[i] + offset
        for offset in range(_SHORT_RANGE, counts[i]):
            rows[np.uint64(at + offset)] = starts[i] + offset
        at += counts[i]
    return rows[:at]
