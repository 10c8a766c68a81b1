"""A node's key is its (type, id). Keys are compared exactly, and their hashes only say where to look."""

from collections.abc import Sequence
from typing import Self

import numpy as np
import pyarrow as pa

from graphquilt.kernels.columns import I32, I64, U8, Columns, Ragged
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of, distinct_keys
from graphquilt.kernels.randomness import below, derive, mix


@kernel("i8[::1](u1[::1], i8[::1])")
def _hash_texts(text: U8, bounds: I64) -> I64:
    words = np.empty(len(bounds) - 1, np.int64)
    for row in range(len(words)):
        word = bounds[row + 1] - bounds[row]
        for at in range(bounds[row], bounds[row + 1]):
            word = mix(word, text[at] + 1)
        words[row] = word
    return words


@kernel("u1[::1](u1[::1], i8[::1], i4[::1])")
def _take_texts(text: U8, starts: I64, lengths: I32) -> U8:
    """Gather strings without building an index for each byte, since a shard's ids can exceed 2 GiB."""
    taken, done = np.empty(lengths.sum(), np.uint8), 0
    for row, length in enumerate(lengths):
        for at in range(length):
            taken[done + at] = text[starts[row] + at]
        done += length
    return taken


@kernel("i8[::1](i8[::1], i4[::1], i8[::1])")
def _hash_keys(type_seeds: I64, types: I32, words: I64) -> I64:
    result = np.empty(len(words), np.int64)
    for row in range(len(words)):
        result[row] = mix(type_seeds[types[row]], words[row])
    return result


@kernel("i4[::1](i8[::1], i8)")
def _place(hashes: I64, places: int) -> I32:
    result = np.empty(len(hashes), np.int32)
    for row in range(len(hashes)):
        result[row] = below(hashes[row], places)
    return result


class Keys(Columns):
    """Keys, stored by column. Whether a type's ids are integers or strings is kept with the type's name."""

    types: I32
    """Each is an index into a list of type names."""
    words: I64
    """An integer id itself, or the hash of a string id."""
    lengths: I32
    """The length of each string id in bytes, or 0 for an integer id."""
    text: Ragged[U8]

    @classmethod
    def of(cls, types: I32, ids: pa.Array) -> Self:
        """Make keys from Arrow ids, which must be int64 or large_string and have no nulls."""
        if pa.types.is_integer(ids.type) or not len(ids):
            words = np.array(ids.to_numpy(zero_copy_only=False), np.int64)
            return cls(types, words, np.zeros(len(ids), np.int32), np.empty(0, np.uint8))
        _, offsets, data = ids.buffers()
        bounds = np.frombuffer(offsets, np.int64)[ids.offset : ids.offset + len(ids) + 1]
        text = np.frombuffer(data or b"", np.uint8)[bounds[0] : bounds[-1]].copy()
        return cls(types, _hash_texts(text, bounds - bounds[0]), np.diff(bounds).astype(np.int32), text)

    @classmethod
    def joined(cls, parts: Sequence["Keys"]) -> Self:
        parts = parts or [cls.of(np.empty(0, np.int32), pa.array([], pa.int64()))]
        columns = zip(*((part.types, part.words, part.lengths, part.text) for part in parts), strict=True)
        return cls(*map(np.concatenate, columns))

    def __len__(self) -> int:
        return len(self.words)

    def ids(self, *, textual: bool) -> pa.Array:
        if not textual:
            return pa.array(self.words)
        buffers = pa.py_buffer(bounds_of(self.lengths)), pa.py_buffer(self.text)
        return pa.LargeStringArray.from_buffers(len(self), *buffers)

    def take(self, rows: I32 | I64) -> "Keys":
        if not len(self.text):
            lengths = np.zeros(len(rows), np.int32)
            return Keys(self.types.take(rows), self.words.take(rows), lengths, self.text)
        lengths = self.lengths[rows]
        text = _take_texts(self.text, bounds_of(self.lengths)[rows], lengths)
        return Keys(self.types[rows], self.words[rows], lengths, text)

    def distinct(self) -> tuple[I32, I32]:
        """The first row of each distinct key, and each row's index among those."""
        bounds = bounds_of(self.lengths if len(self.text) else [])
        return distinct_keys(self.words, self.types, self.text, bounds)

    def find(self, wanted: "Keys") -> I32:
        """The row of each wanted key, or -1 if it is absent. These keys must be distinct."""
        codes = Keys.joined([self, wanted]).distinct()[1][len(self) :]
        return np.where(codes < len(self), codes, np.int32(-1))

    def hashes(self, type_names: Sequence[str]) -> I64:
        """63 bits that depend only on the type's name and the id, and so are the same on every night."""
        return _hash_keys(np.array([derive(name) for name in type_names], np.int64), self.types, self.words)

    def places(self, type_names: Sequence[str], count: int) -> I32:
        """Assign each key to one of `count` equal ranges of its hash.

        If one count is a multiple of another, each of its ranges lies within one of the other's.
        """
        return _place(self.hashes(type_names), count)
