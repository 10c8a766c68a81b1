"""Frame-of-reference bit packing of integer columns, which halves what a run writes to disks and networks.

A column is cut into pieces, such as one for each task that will read it. A packed piece begins with two
64-bit words. The first has its length and its width in bits, and the second has its least value. Then comes
each value's difference from that least one, in as many bits as the width says.
"""

from collections.abc import Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels.columns import I64
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of

Column: TypeAlias = NDArray[Any]
"""An array of int64, int32 or uint8."""

_KINDS = ("i8", "i4", "u1")
_HEADER = 2


@kernel(*(f"i8[:, ::1]({kind}[::1], i8[::1])" for kind in _KINDS))
def _measure(column: Column, bounds: I64) -> I64:
    """Return three rows, which have each piece's least value, its width in bits and its size in words."""
    shapes = np.zeros((3, len(bounds) - 1), np.int64)
    for piece in range(len(bounds) - 1):
        values, width = column[bounds[piece] : bounds[piece + 1]], 0
        if len(values):
            least = most = values[0]
            for i in range(len(values)):
                least, most = min(least, values[i]), max(most, values[i])
            shapes[0, piece], span = least, np.uint64(most) - np.uint64(least)
            while span:
                width, span = width + 1, span >> np.uint64(1)
        shapes[1, piece], shapes[2, piece] = width, _HEADER + (len(values) * width + 63) // 64
    return shapes


@kernel(*(f"void({kind}[::1], i8[::1], i8[:, ::1], i8[::1], i8[::1])" for kind in _KINDS))
def _write(column: Column, bounds: I64, shapes: I64, words: I64, cursors: I64) -> None:
    for piece in range(len(cursors)):
        values, at = column[bounds[piece] : bounds[piece + 1]], cursors[piece]
        least, width = shapes[0, piece], shapes[1, piece]
        words[at], words[at + 1] = len(values) << 8 | width, least
        at, word, used = at + _HEADER, np.uint64(0), 0
        for i in range(len(values) if width else 0):
            value = np.uint64(values[i]) - np.uint64(least)
            word |= value << np.uint64(used)
            words[at], used = word, used + width
            full = used >= 64
            word = value >> np.uint64(1) >> np.uint64(63 - (used - width)) if full else word
            at, used = at + full, used & 63
        if used:
            words[at] = word
        cursors[piece] += shapes[2, piece]


@kernel(*(f"void(i8[::1], i8[::1], {kind}[::1])" for kind in _KINDS))
def _read(words: I64, cursors: I64, column: Column) -> None:
    done = 0
    for piece in range(len(cursors)):
        at = cursors[piece]
        count, width, least = words[at] >> 8, words[at] & 255, np.uint64(words[at + 1])
        mask = ~np.uint64(0) >> np.uint64(64 - width) if width else np.uint64(0)
        values, start = column[done : done + count], np.uint64(at + _HEADER)
        for i in range(count):
            word, used = start + np.uint64(i * width >> 6), np.uint64(i * width & 63)
            low, high = np.uint64(words[word]), np.uint64(words[word + np.uint64(1)])
            values[i] = least + ((low >> used | high << np.uint64(1) << np.uint64(63) - used) & mask)
        cursors[piece], done = at + _HEADER + (count * width + 63) // 64, done + count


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
        return self._words[self._cursors] >> 8

    def next(self, dtype: type[np.integer] = np.int32) -> Column:
        column = np.empty(self.counts().sum(), dtype)
        _read(self._words, self._cursors, column)
        return column
