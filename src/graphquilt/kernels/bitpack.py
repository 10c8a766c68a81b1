"""Frame-of-reference bit packing of integer columns, which halves what a run writes to disks and networks.

A column is cut into pieces, such as one for each task that will read it. A packed piece is 64-bit words:

1. A header. From its lowest bit: the width (7 bits), whether repeats are left out (1), and the number of
   values. If the header is negative, that number has 32 bits, and the next 23 hold the least value.
   Otherwise the least value follows in a word of its own.
2. If repeats are left out, one bit for each value, which says that it differs from the one before.
3. Each remaining value's difference from the least one, in as many bits as the width says.

Published runs hold such pieces, so every piece that was ever valid must stay so.
"""

from collections.abc import Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels.columns import I64
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import bounds_of

Column: TypeAlias = NDArray[Any]
"""An array of int64, int32 or uint8."""

_KINDS = ("i8", "i4", "u1")
_WITHOUT_REPEATS = 128
_LEAST_SHIFT = 40
_SHORT = -(1 << 63)


@inline
def _words(bits: int) -> int:
    return bits + 63 >> 6


@inline
def _count(header: int) -> int:
    return header >> 8 & 0xFFFFFFFF if header < 0 else header >> 8


@kernel(*(f"i8[:, ::1]({kind}[::1], i8[::1])" for kind in _KINDS))
def _measure(column: Column, bounds: I64) -> I64:
    """Return three rows, which have each piece's least value, its header and its size in words."""
    shapes = np.zeros((3, len(bounds) - 1), np.int64)
    for piece in range(len(bounds) - 1):
        values, width, runs = column[bounds[piece] : bounds[piece + 1]], 0, 1
        if len(values):
            least = most = values[0]
            for i in range(len(values)):
                least, most = min(least, values[i]), max(most, values[i])
            for i in range(len(values) - 1):
                runs += values[i] != values[i + 1]
            shapes[0, piece], span = least, np.uint64(most) - np.uint64(least)
            while span:
                width, span = width + 1, span >> np.uint64(1)
        width += column.itemsize == 1 and width == 7  # Text moves much faster as whole bytes.
        header, size = len(values) << 8 | width, _words(len(values) * width)
        smaller = _words(len(values)) + _words(runs * width)
        if 4 * smaller < 3 * size:  # Leaving out repeats takes time, so it must save at least a quarter.
            header, size = header | _WITHOUT_REPEATS, smaller
        if len(values) < 1 << 32 and 0 <= shapes[0, piece] < 1 << 63 - _LEAST_SHIFT:
            header |= _SHORT | shapes[0, piece] << _LEAST_SHIFT
        shapes[1, piece], shapes[2, piece] = header, size + 1 + (header >= 0)
    return shapes


@inline
def _leave_out_repeats(values: Column, marks: I64, kept: Column) -> int:
    """Mark the values that differ from the one before, and return how many of them there are."""
    count, last = 0, ~values[0]
    for word in range(_words(len(values))):
        some, bits = values[word << 6 : word + 1 << 6], 0
        for bit in range(len(some)):
            differs = count == 0 or some[bit] != last
            kept[count] = last = some[bit]
            count, bits = count + differs, bits | differs << bit
        marks[word] = bits
    return count


@inline
def _write_values(values: Column, least: int, width: int, words: I64) -> None:
    at, word, used = np.uint64(0), np.uint64(0), 0
    for i in range(len(values) if width else 0):
        value = np.uint64(values[i]) - np.uint64(least)
        word |= value << np.uint64(used)
        words[at], used = word, used + width
        full = used >= 64
        word = value >> np.uint64(1) >> np.uint64(63 - (used - width)) if full else word
        at, used = at + np.uint64(full), used & 63
    if used:
        words[at] = word


@kernel(*(f"void({kind}[::1], i8[::1], i8[:, ::1], i8[::1], i8[::1])" for kind in _KINDS))
def _write(column: Column, bounds: I64, shapes: I64, words: I64, cursors: I64) -> None:
    kept = np.empty((bounds[1:] - bounds[:-1]).max() + 1, column.dtype)
    for piece in range(len(cursors)):
        values, at = column[bounds[piece] : bounds[piece + 1]], cursors[piece]
        least, header = shapes[0, piece], shapes[1, piece]
        words[at + (header >= 0)], words[at] = least, header
        at += 1 + (header >= 0)
        if header & _WITHOUT_REPEATS:
            runs = _leave_out_repeats(values, words[at:], kept)
            at, values = at + _words(len(values)), kept[:runs]
        if header & 127 == 8:  # Whole bytes, such as the codes of vectors, can be moved many at a time.
            words[at + _words(8 * len(values)) - 1], target = 0, words[at:].view(np.uint8)
            for i in range(len(values)):
                target[i] = values[i] - least
        else:
            _write_values(values, least, header & 127, words[at:])
        cursors[piece] += shapes[2, piece]


@inline
def _bits_at(words: I64, position: int, mask: np.uint64) -> np.uint64:
    word, used = np.uint64(position >> 6), np.uint64(position & 63)
    low, high = np.uint64(words[word]), np.uint64(words[word + np.uint64(1)])
    return (low >> used | high << np.uint64(1) << np.uint64(63) - used) & mask


@kernel(*(f"void(i8[::1], i8[::1], {kind}[::1])" for kind in _KINDS))
def _read(words: I64, cursors: I64, column: Column) -> None:
    done = 0
    for piece in range(len(cursors)):
        header, at = words[cursors[piece]], cursors[piece] + 1
        least = np.uint64((header ^ _SHORT) >> _LEAST_SHIFT if header < 0 else words[at])
        values, width, at = column[done : done + _count(header)], header & 127, at + (header >= 0)
        mask, stored = ~np.uint64(0) >> np.uint64(64 - width), len(values)
        if header & _WITHOUT_REPEATS:
            marks, at, stored = words[at:], at + _words(len(values)), 0
            for i in range(len(values)):
                stored += marks[i >> 6] >> (i & 63) & 1
                values[i] = least + _bits_at(words, (at << 6) + (stored - 1) * width, mask)
        elif width == 8:
            source = words[at:].view(np.uint8)
            for i in range(len(values)):
                values[i] = least + source[i]
        elif width:
            for i in range(len(values)):
                values[i] = least + _bits_at(words, (at << 6) + i * width, mask)
        else:
            values[:] = least
        cursors[piece], done = at + _words(stored * width), done + len(values)


@kernel("i8[::1](i8[::1])")
def _counts(headers: I64) -> I64:
    return np.array([_count(header) for header in headers])


def pack(columns: Sequence[tuple[Column, I64]]) -> list[I64]:
    """Pack columns, each given with the bounds of its pieces. Buffer i holds piece i of every column."""
    columns = [(np.require(column, requirements=["C", "W"]), bounds) for column, bounds in columns]
    shapes = [_measure(column, bounds) for column, bounds in columns]
    starts = bounds_of(np.sum([shape[2] for shape in shapes], axis=0))
    words, cursors = np.empty(starts[-1], np.int64), starts[:-1].copy()
    for (column, bounds), shape in zip(columns, shapes, strict=True):
        _write(column, bounds, shape, words, cursors)
    cuts = starts.tolist()
    return [words[cuts[piece] : cuts[piece + 1]] for piece in range(len(cursors))]


class Unpacker:
    """Reads columns in the order in which they were packed, and joins the given pieces of each."""

    def __init__(self, pieces: Sequence[memoryview]) -> None:
        padding = bytes(16)  # The kernel reads a little past a piece's last word.
        self._words = np.frombuffer(bytearray().join([*pieces, padding]), np.int64)
        self._cursors = bounds_of([piece.nbytes // 8 for piece in pieces])[:-1]

    def counts(self) -> I64:
        """How many values each piece has in the next column."""
        return _counts(self._words[self._cursors])

    def next(self, dtype: type[np.integer] = np.int32) -> Column:
        column = np.empty(self.counts().sum(), dtype)
        _read(self._words, self._cursors, column)
        return column
