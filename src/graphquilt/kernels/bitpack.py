"""Frame-of-reference bit packing of integer columns, which halves what a run writes to disks and networks.

A column's values are cut into groups, such as one for each task that will read them. A packed group is 64-bit
words:

1. A header. From its lowest bit: the width (7 bits), whether repeats are left out (1), and the number of
   values. If the header is negative, that number has 32 bits, and the next 23 hold the least value.
   Otherwise the least value follows in a word of its own.
2. If repeats are left out, one bit for each value, which says that it differs from the one before.
3. Each remaining value's difference from the least one, in as many bits as the width says.

Published runs hold such groups, so every group that was ever valid must stay so.
"""

from collections.abc import Iterator, Sequence
from functools import reduce
from itertools import pairwise
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels.columns import I64
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import bounds_of, plain
from graphquilt.kernels.simd import count_ones, in_eights, load_word, store_word, unpack_eight

Integers: TypeAlias = NDArray[Any]
"""An array of int64, int32 or uint8."""

_KINDS = ("i8", "i4", "u1")

# These are the fields of a header.
_WIDTH_MASK = 0x7F
_WITHOUT_REPEATS = 0x80
_COUNT_SHIFT = 8
_SHORT_COUNT_MASK = 0xFFFFFFFF
_LEAST_SHIFT = 40
_SHORT_LEAST_MASK = 0x7FFFFF
_SHORT = -(1 << 63)
_NARROW = 56
"""A value of at most so many bits lies within the eight bytes from its first one."""
_PADDING = 64
"""The kernel reads so many bytes past a group's last word."""
_CHUNK = 512
"""So many values fill whole words, whatever their width."""


@inline
def _words(bits: int) -> int:
    return (bits + 63) // 64


@inline
def _count(header: int) -> int:
    count = header >> _COUNT_SHIFT
    return count & _SHORT_COUNT_MASK if header & _SHORT else count


@inline
def _header_words(header: int) -> int:
    return 1 if header & _SHORT else 2


@kernel(*(f"i8[:, ::1]({kind}[::1], i8[::1])" for kind in _KINDS))
def _measure(column: Integers, bounds: I64) -> I64:
    """Return three rows, which have each group's least value, its header and its size in words."""
    shapes = np.empty((3, len(bounds) - 1), np.int64)
    for group in range(len(bounds) - 1):
        values = column[bounds[group] : bounds[group + 1]]
        least = most = values[0] if len(values) else column.dtype.type(0)
        runs = 1
        later = values[1:]
        for i in range(len(later)):
            least = min(least, later[i])
            most = max(most, later[i])
            runs += values[i] != later[i]
        span = np.uint64(most) - np.uint64(least)
        width = 0
        while span:
            width += 1
            span >>= np.uint64(1)
        if column.itemsize == 1 and width == 7:
            width = 8  # Text moves much faster as whole bytes.

        header = (len(values) << _COUNT_SHIFT) | width
        size = _words(len(values) * width)
        smaller = _words(len(values)) + _words(runs * width)
        if 4 * smaller < 3 * size:  # Leaving out repeats takes time, so it must save at least a quarter.
            header |= _WITHOUT_REPEATS
            size = smaller
        if len(values) <= _SHORT_COUNT_MASK and 0 <= least <= _SHORT_LEAST_MASK:
            header |= _SHORT | (least << _LEAST_SHIFT)
        shapes[0, group] = least
        shapes[1, group] = header
        shapes[2, group] = _header_words(header) + size
    return shapes


@inline
def _leave_out_repeats(values: Integers, marks: I64, kept: Integers) -> int:
    """Mark the values that differ from the one before, and return how many of them there are."""
    count = 0
    for word in range(_words(len(values))):
        first = max(64 * word, 1)
        some, before = values[first : 64 * (word + 1)], values[first - 1 :]
        bits = 0
        for bit in range(len(some)):
            bits |= (some[bit] != before[bit]) << bit
        marks[word] = bits = bits if word else bits << 1 | 1
        while bits:
            kept[count] = values[np.uint64(64 * word + count_ones(~bits & bits - 1))]
            count += 1
            bits &= bits - 1
    return count


@inline
def _write_narrow(values: I64, width: int, words: I64, size: int) -> None:
    """Each store may reach into the word after so many, which is put back."""
    after = words[size]
    words[size - 1] = 0
    at = word = used = np.uint64(0)
    for i in range(np.uint64(len(values))):
        word |= np.uint64(values[i]) << used
        store_word(words, at, word)
        used += np.uint64(width)
        at += used >> np.uint64(3)
        word >>= used & np.uint64(56)
        used &= np.uint64(7)
    words[size] = after


@inline
def _write_joined(values: Integers, least: int, width: int, words: I64, spare: I64) -> None:
    """Neighbours are joined into wider values, with SIMD, for as long as those stay narrow."""
    for first in range(0, len(values), _CHUNK):
        some, ones, others = values[first : first + _CHUNK], spare[: _CHUNK + 1], spare[_CHUNK + 1 :]
        count, joined = len(some), width
        for i in range(count):
            ones[i] = some[i] - least
        while 2 * joined <= _NARROW:
            ones[count] = 0
            count = (count + 1) // 2
            for i in range(count):
                others[i] = ones[2 * i] | ones[2 * i + 1] << joined
            ones, others, joined = others, ones, 2 * joined
        _write_narrow(ones[:count], joined, words[first * width // 64 :], _words(len(some) * width))


@inline
def _write_values(values: Integers, least: int, width: int, words: I64) -> None:
    """The word that is being filled is written after every value, because a branch would cost more."""
    at = word = np.uint64(0)
    used = 0
    for i in range(len(values) if width else 0):
        value = np.uint64(values[i]) - np.uint64(least)
        word |= value << np.uint64(used)
        words[at] = word
        overflow = (value >> np.uint64(1)) >> np.uint64(63 - used)  # One shift by 64 would be undefined.
        is_full = used + width >= 64
        word = overflow if is_full else word
        at += np.uint64(is_full)
        used = (used + width) & 63
    if used:
        words[at] = word


@kernel(*(f"void({kind}[::1], i8[::1], i8[:, ::1], i8[::1], i8[::1])" for kind in _KINDS))
def _write(column: Integers, bounds: I64, shapes: I64, words: I64, cursors: I64) -> None:
    kept = np.empty(np.diff(bounds).max() + 1, column.dtype)
    spare = np.empty(2 * _CHUNK + 2, np.int64)
    for group, at in enumerate(cursors):
        values = column[bounds[group] : bounds[group + 1]]
        least, header, size = shapes[:, group]
        width = header & _WIDTH_MASK
        words[at] = header
        if not header & _SHORT:
            words[at + 1] = least
        at += _header_words(header)
        if header & _WITHOUT_REPEATS:
            runs = _leave_out_repeats(values, words[at:], kept)
            at += _words(len(values))
            values = kept[:runs]
        if width == 8:  # Whole bytes, such as the codes of vectors, can be moved many at a time.
            words[at + _words(8 * len(values)) - 1] = 0
            target = words[at:].view(np.uint8)
            for i in range(len(values)):
                target[i] = values[i] - least
        elif 0 < width <= _NARROW:
            _write_joined(values, least, width, words[at:], spare)
        else:
            _write_values(values, least, width, words[at:])
        cursors[group] += size


@inline
def _field(words: I64, position: int, width: int, mask: np.uint64) -> np.uint64:
    if width <= _NARROW:
        return np.uint64(load_word(words, position >> 3) >> np.uint64(position & 7) & mask)
    word = np.uint64(position >> 6)
    used = np.uint64(position & 63)
    low = np.uint64(words[word]) >> used
    high = (np.uint64(words[word + np.uint64(1)]) << np.uint64(1)) << (np.uint64(63) - used)
    return (low | high) & mask


@inline
def _ones_between(marks: I64, first: int, stop: int) -> int:
    ones = -count_ones(marks[first >> 6] & ((1 << (first & 63)) - 1))
    for word in range(first >> 6, stop >> 6):
        ones += count_ones(marks[word])
    return int(ones + count_ones(marks[stop >> 6] & ((1 << (stop & 63)) - 1)))


@inline
def _read_group(words: I64, at: int, edges: I64, column: Integers) -> int:
    """Unpack the values from edges[0] to edges[1], from edges[2] to edges[3] and so on.

    Returns where the group ends.
    """
    header = words[at]
    least = np.uint64((header >> _LEAST_SHIFT) & _SHORT_LEAST_MASK if header & _SHORT else words[at + 1])
    width = header & _WIDTH_MASK
    mask = ~np.uint64(0) >> np.uint64(64 - width)
    stored = _count(header)
    at += _header_words(header)
    marks = words[at:]
    if header & _WITHOUT_REPEATS:
        at += _words(stored)
        stored = _ones_between(marks, 0, stored)
    done = passed = 0
    for run in range(0, len(edges), 2):
        first = edges[run]
        values = column[done : done + edges[run + 1] - first]
        done += len(values)
        whole = in_eights(len(values))
        if not width:
            values[:] = least
        elif header & _WITHOUT_REPEATS:
            passed += _ones_between(marks, edges[run - 1] if run else 0, first)
            for i in range(0, whole, 8):
                steps = np.int64(_field(marks, first + i, 8, np.uint64(255)))
                unpack_eight(
                    values, i, words, 64 * at + (passed - 1 + (steps & 1)) * width, width, least, steps
                )
                passed += count_ones(steps)
            for i in range(whole, len(values)):
                passed += marks[(first + i) >> 6] >> (first + i & 63) & 1
                values[np.uint64(i)] = least + _field(words, 64 * at + (passed - 1) * width, width, mask)
        elif width == 8:
            source = words[at:].view(np.uint8)[first:]
            for i in range(len(values)):
                values[i] = least + source[i]
        else:
            position = 64 * at + first * width
            for i in range(0, whole, 8):
                unpack_eight(values, i, words, position + i * width, width, least, 255)
            for i in range(whole, len(values)):
                values[np.uint64(i)] = least + _field(words, position + i * width, width, mask)
    return at + _words(stored * width)


@kernel(*(f"void(i8[::1], i8[::1], {kind}[::1])" for kind in _KINDS))
def _read(words: I64, cursors: I64, column: Integers) -> None:
    whole = np.zeros(2, np.int64)
    done = 0
    for group, at in enumerate(cursors):
        whole[1] = _count(words[at])
        cursors[group] = _read_group(words, at, whole, column[done:])
        done += whole[1]


@kernel(*(f"i8(i8[::1], i8, i8[::1], {kind}[::1])" for kind in _KINDS))
def _read_runs(words: I64, at: int, edges: I64, column: Integers) -> int:
    return _read_group(words, at, edges, column)


@kernel("i8[::1](i8[::1])")
def _counts(headers: I64) -> I64:
    return np.array([_count(header) for header in headers])


@kernel("i8(i8[::1], i8[::1])")
def _total(words: I64, cursors: I64) -> int:
    total = 0
    for at in cursors:
        total += _count(words[at])
    return total


def pack(columns: Sequence[tuple[Integers, I64]]) -> list[I64]:
    """Pack columns, each given with the bounds of its groups. Section i holds group i of every column."""
    columns = [(plain(column), bounds) for column, bounds in columns]
    shapes = [_measure(column, bounds) for column, bounds in columns]
    starts = bounds_of(reduce(np.add, [sizes for _, _, sizes in shapes]))
    words = np.empty(starts[-1] + 1, np.int64)
    cursors = starts[:-1].copy()
    for (column, bounds), shape in zip(columns, shapes, strict=True):
        _write(column, bounds, shape, words, cursors)
    return [words[start:stop] for start, stop in pairwise(starts.tolist())]


def _room_of(section: memoryview) -> memoryview | None:
    """The array that the section begins, if that goes on for long enough. It then needs no copy."""
    room = section.obj
    if not isinstance(room, np.ndarray) or room.nbytes < section.nbytes + _PADDING or section.readonly:
        return None
    begins_it = room.flags.owndata and room.ctypes.data == np.frombuffer(section, np.uint8).ctypes.data
    return room.data.cast("B")[: room.nbytes // 8 * 8] if begins_it and room.ndim == 1 else None


class Unpacker:
    """Reads columns in the order in which they were packed, and joins the groups that these sections hold."""

    def __init__(self, sections: Sequence[memoryview]) -> None:
        room = _room_of(sections[0]) if len(sections) == 1 else None
        self._words = np.frombuffer(room or bytearray().join([*sections, bytes(_PADDING)]), np.int64)
        self._cursors = bounds_of([section.nbytes // 8 for section in sections])[:-1]

    def counts(self) -> I64:
        """How many values each section has in the next column."""
        return _counts(self._words[self._cursors])

    def next(self, dtype: type[np.integer] = np.int32) -> Integers:
        column = np.empty(_total(self._words, self._cursors), dtype)
        _read(self._words, self._cursors, column)
        return column

    def runs(self, dtypes: Sequence[type[np.integer]], edges: I64) -> Iterator[Integers]:
        """Some of each of a single section's next columns, which stay next.

        `edges` has each run's start and end, in order.
        """
        at = self._cursors.item()
        for dtype in dtypes:
            column = np.empty((edges[1::2] - edges[::2]).sum(), dtype)
            at = _read_runs(self._words, at, edges, column)
            yield column
