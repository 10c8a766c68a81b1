"""A node's key is its (type, id). Keys are compared exactly, and their hashes only say where to look."""

from collections.abc import Sequence
from functools import cache
from typing import Self

import numpy as np
import pyarrow as pa

from graphquilt.kernels.columns import I32, I64, U8, Columns, Ragged
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import bounds_of, plain, scatter, spread, table_size, take
from graphquilt.kernels.randomness import below, derive, mix, reseeded
from graphquilt.kernels.simd import load_word, prefetch, prefetch_item, store_word

_TOGETHER = 128
"""A hash must wait for each byte before the next, so this many strings are hashed in SIMD lanes."""
_AHEAD = 24
_STAGE = 12
_ODD = 0x2545F4914F6CDD1D
_ONES = 0x0101010101010101
_UUID, _SHORT = 36, 17
_DASHES, _FOURS = (8, 13, 18, 23), (0, 4, 9, 14, 19, 24, 28, 32)
"""Where a UUID has its dashes, and where each four of its digits begin."""
_IS_SHORT = 0xFF
"""No string of UTF-8 has this byte."""
_seed_of = cache(derive)


@kernel("i8[::1](u1[::1], i8[::1], i4[::1])")
def _hash_texts(text: U8, starts: I64, lengths: I32) -> I64:
    """Published runs hold these hashes, so they must never change."""
    words = lengths.astype(np.int64)
    eights = np.zeros(_TOGETHER, np.uint64)
    for first in range(0, len(words), _TOGETHER):
        some = words[first : first + _TOGETHER]
        sizes = lengths[first : first + _TOGETHER]
        for at in range(sizes.max()):
            for row in range(0 if at % 8 else len(some)):
                start = starts[first + row] + at
                if start + 8 <= len(text):
                    eights[row] = load_word(text, start)
                else:
                    for byte in range(len(text) - 1, start - 1, -1):
                        eights[row] = eights[row] << np.uint64(8) | np.uint64(text[byte])
            shift = np.uint64(at % 8 * 8)
            for row in range(len(some)):
                mixed = mix(some[row], (eights[row] >> shift & np.uint64(255)) + np.uint64(1))
                some[row] = mixed if at < sizes[row] else some[row]
    return words


@kernel("i8[::1](i8[::1], i4[::1], i8[::1])")
def _hash_keys(type_seeds: I64, types: I32, words: I64) -> I64:
    result = np.empty(len(words), np.int64)
    for row in range(len(words)):
        result[row] = mix(type_seeds[types[row]], words[row])
    return result


def retyped(hashes: I64, name: str, other: str) -> I64:
    """The hashes that these keys' ids would have in another type. Each has two, as a hash has lost a bit."""
    return reseeded(hashes, _seed_of(name), _seed_of(other))


@kernel("i4[::1](i8[::1], i8)")
def hash_ranges(hashes: I64, count: int) -> I32:
    """Assign each hash to one of so many equal ranges."""
    result = np.empty(len(hashes), np.int32)
    for row in range(len(hashes)):
        result[row] = below(hashes[row], count)
    return result


@kernel("u1[::1](u1[::1], i8[::1], i4[::1])")
def _gather_texts(text: U8, starts: I64, lengths: I32) -> U8:
    """Eight bytes are moved at a time, and the next string overwrites those that were too many."""
    gathered = np.empty(lengths.sum() + 8, np.uint8)
    done = 0
    for row, start in enumerate(starts):
        ahead = min(row + _AHEAD, len(starts) - 1)
        prefetch_item(text, starts[ahead])
        prefetch_item(text, starts[ahead] + lengths[ahead])
        if start + lengths[row] + 8 <= len(text):
            for at in range(0, lengths[row], 8):
                store_word(gathered, done + at, load_word(text, start + at))
        else:
            for at in range(lengths[row]):
                gathered[done + at] = text[start + at]
        done += lengths[row]
    return gathered[:done]


@inline
def _quick_hash(text: U8, start: int, length: int) -> int:
    """It takes eight bytes at a step, and the last step may overlap the one before."""
    word = 0
    while 0 < length < 8:
        length -= 1
        word = word << 8 | text[np.uint64(start + length)]
    while length > 0:
        word = (word ^ word >> 29 ^ _word(text, start + max(length - 8, 0))) * _ODD
        length -= 8
    return word


@inline
def _are_equal(text: U8, one: int, other: int, length: int) -> bool:
    while 0 < length < 8 and text[np.uint64(one + length - 1)] == text[np.uint64(other + length - 1)]:
        length -= 1
    if length < 8:
        return not length
    while length > 8 and load_word(text, one + length - 8) == load_word(text, other + length - 8):
        length -= 8
    return bool(length <= 8 and load_word(text, one) == load_word(text, other))


@kernel("UniTuple(i4[::1], 2)(i4[::1], i8[::1], i4[::1], u1[::1])")
def _distinct(types: I32, words: I64, lengths: I32, text: U8) -> tuple[I32, I32]:
    """Hashes only say where to look: every key is compared in full with the one that is found there."""
    hashed = np.zeros(len(words) + 3 * _STAGE, np.int64)
    start = 0
    for row in range(len(words)):
        hashed[row] = mix(types[row], words[row] or _quick_hash(text, start, lengths[row]))
        start += lengths[row]

    # A slot has the upper half of a hash, above a row of `known`. That has the key's length and type, and
    # its integer or the start of its string. Each of the three is prefetched a stage before the next.
    slots = np.zeros(table_size(len(words)), np.int64)
    known = np.empty((len(words) + 1, 2), np.int64)
    firsts, codes = np.empty_like(types), np.empty_like(types)
    known[0] = found = start = 0
    mask = len(slots) - 1
    for row in range(len(words)):
        prefetch_item(slots, hashed[row + 3 * _STAGE] & mask)
        prefetch(known, np.uint32(slots[np.uint64(hashed[row + 2 * _STAGE] & mask)]), 0)
        if len(text):
            soon = known[np.uint32(slots[np.uint64(hashed[row + _STAGE] & mask)]), 1]
            prefetch_item(text, soon)
            prefetch_item(text, soon + lengths[row])
        length = lengths[row]
        kind, slot = length << 32 | np.uint32(types[row]), hashed[row] & mask
        while True:
            there = slots[np.uint64(slot)]
            code = np.uint32(there)
            if not there:
                firsts[found] = row
                found += 1
                code = np.uint32(found)
                slots[np.uint64(slot)] = hashed[row] >> 32 << 32 | code
                known[code, 0], known[code, 1] = kind, start if length else words[row]
                break
            if (there ^ hashed[row]) >> 32 == 0 and known[code, 0] == kind:
                other = known[code, 1]
                if _are_equal(text, start, other, length) if length else other == words[row]:
                    break
            slot = slot + 1 & mask
        codes[row] = code - 1
        start += length
    return firsts[:found], codes


@inline
def _as_hex(digits: int) -> int:
    """The characters for eight bytes that are each a digit."""
    return digits + 0x30 * _ONES + ((digits + 6 * _ONES) >> 4 & _ONES) * (ord("a") - ord("0") - 10)


@inline
def _word(text: U8, at: int) -> int:
    return np.int64(load_word(text, at))  # type: ignore[return-value]


@inline
def _shorten(text: U8, at: int, out: U8, done: int) -> bool:
    """Whether there is a UUID here, in small letters. If so, `out` has it."""
    wrong = 0
    for dash in _DASHES:
        wrong |= text[np.uint64(at + dash)] ^ ord("-")
    out[done] = _IS_SHORT
    for half in range(2):
        both = 0
        for quarter in range(2):
            left, right = _FOURS[4 * half + 2 * quarter], _FOURS[4 * half + 2 * quarter + 1]
            word = _word(text, at + left) & 0xFFFFFFFF | _word(text, at + right - 4) >> 32 << 32
            digits = (word & 15 * _ONES) + 9 * (word >> 6 & _ONES) & 15 * _ONES
            wrong |= _as_hex(digits) ^ word
            both |= digits << 4 * quarter
        store_word(out, done + 1 + 8 * half, both)
    return not wrong


@inline
def _lengthen(text: U8, at: int, out: U8, done: int) -> None:
    for four in range(8):
        digits = _word(text, at + 1 + four // 4 * 8) >> 4 * (four // 2 % 2) & 15 * _ONES
        store_word(out, done + _FOURS[four], _as_hex(digits) >> 32 * (four % 2))
    for dash in _DASHES:
        out[np.uint64(done + dash)] = ord("-")


@kernel("Tuple((i4[::1], u1[::1]))(i4[::1], u1[::1], b1)")
def _respell(lengths: I32, text: U8, shortens: bool) -> tuple[I32, U8]:
    growth = 0 if shortens else (_UUID - _SHORT) * (lengths == _SHORT).sum()
    out = np.empty(len(text) + growth + 8, np.uint8)
    new_lengths = lengths.copy()
    at = done = 0
    for row, length in enumerate(lengths):
        if shortens and length == _UUID and _shorten(text, at, out, done):
            new_lengths[row] = _SHORT
        elif not shortens and length == _SHORT and text[at] == _IS_SHORT:
            _lengthen(text, at, out, done)
            new_lengths[row] = _UUID
        else:
            for byte in range(length):
                out[np.uint64(done + byte)] = text[np.uint64(at + byte)]
        at += length
        done += new_lengths[row]
    return new_lengths, out[:done]


_KEYS = "Tuple((i4[::1], i8[::1], i4[::1], u1[::1]))"


@kernel(f"i4[::1]({_KEYS}, i8[::1], {_KEYS}, i8[::1])")
def _find_in_groups(
    keys: tuple[I32, I64, I32, U8], bounds: I64, wanted: tuple[I32, I64, I32, U8], groups: I64
) -> I32:
    types, words, lengths, text = keys
    wanted_types, wanted_words, wanted_lengths, wanted_text = wanted
    ends = np.cumsum(lengths.astype(np.int64))
    found = np.full(len(groups), -1, np.int32)
    end = 0
    for i, group in enumerate(groups):
        length = wanted_lengths[i]
        end += length
        if not 0 <= group < len(bounds) - 1:
            continue
        for row in range(bounds[group], bounds[group + 1]):
            is_alike = (
                words[row] == wanted_words[i] and types[row] == wanted_types[i] and lengths[row] == length
            )
            if is_alike and np.array_equal(
                text[ends[row] - length : ends[row]], wanted_text[end - length : end]
            ):
                found[i] = row
                break
    return found


def _bytes_of(strings: pa.Array) -> tuple[I64, U8]:
    """Return (bounds, text), where string i is text[bounds[i]:bounds[i + 1]]."""
    _, offsets, data = strings.buffers()
    bounds = np.frombuffer(offsets, np.int64)[strings.offset : strings.offset + len(strings) + 1]
    text = np.frombuffer(data or b"", np.uint8)[bounds[0] : bounds[-1]]
    return bounds - bounds[0], plain(text)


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
    def of(cls, types: I32, ids: pa.Array) -> "Keys":
        """Make keys from Arrow ids, which must be int64 or large_string and have no nulls."""
        return cls.unhashed(types, ids).with_hashes()

    @classmethod
    def unhashed(cls, types: I32, ids: pa.Array) -> Self:
        """The same, `without_hashes`."""
        if pa.types.is_integer(ids.type) or not len(ids):
            words = np.array(ids.to_numpy(zero_copy_only=False), np.int64)
            return cls(types, words, np.zeros(len(ids), np.int32), np.empty(0, np.uint8))
        bounds, text = _bytes_of(ids)
        return cls(types, np.zeros(len(ids), np.int64), np.diff(bounds).astype(np.int32), text)

    @classmethod
    def joined(cls, parts: Sequence["Keys"]) -> Self:
        return cls.concatenated(parts) if parts else cls.empty()

    def __len__(self) -> int:
        return len(self.words)

    def without_hashes(self) -> "Keys":
        """With zero as the word of every string id. Hashing it again costs less than sending 8 bytes."""
        words = np.where(self.lengths, 0, self.words) if len(self.text) else self.words
        return Keys(self.types, words, self.lengths, self.text)

    def with_hashes(self) -> "Keys":
        """The reverse of `without_hashes`. The hash of no bytes is zero, so integer ids stay as they are."""
        hashed = _hash_texts(self.text, bounds_of(self.lengths), self.lengths) if len(self.text) else 0
        return Keys(self.types, self.words + hashed, self.lengths, self.text)

    def shortened(self) -> "Keys":
        """For the way between tasks: a UUID's text is a mark and its 16 bytes. The words stay as they are."""
        return self._respelled(_UUID)

    def in_full(self) -> "Keys":
        """The reverse."""
        return self._respelled(_SHORT)

    def _respelled(self, length: int) -> "Keys":
        if not (self.lengths == length).any():
            return Keys(self.types, self.words, self.lengths, self.text)
        return Keys(self.types, self.words, *_respell(self.lengths, self.text, length == _UUID))

    def ids(self, *, textual: bool) -> pa.Array:
        if not textual:
            return pa.array(self.words)
        bounds = pa.py_buffer(bounds_of(self.lengths))
        return pa.LargeStringArray.from_buffers(len(self), bounds, pa.py_buffer(self.text))

    def take(self, rows: I32 | I64) -> "Keys":
        rows = rows.astype(np.int32, copy=False)
        types = take(self.types, rows)
        words = take(self.words, rows)
        if not len(self.text):
            return Keys(types, words, np.zeros(len(rows), np.int32), self.text)
        lengths = take(self.lengths, rows)
        return Keys(
            types, words, lengths, _gather_texts(self.text, take(bounds_of(self.lengths), rows), lengths)
        )

    def between(self, first: int, stop: int) -> "Keys":
        lengths, start = self.lengths[first:stop], self.lengths[:first].sum()
        text = self.text[start : start + lengths.sum()]
        return Keys(self.types[first:stop], self.words[first:stop], lengths, text)

    def distinct(self) -> tuple[I32, I32]:
        """The first row of each distinct key, and each row's index among those.

        Either all or none may be `without_hashes`.
        """
        columns = self.types, self.words, self.lengths, self.text
        return _distinct(*map(plain, columns))

    def by_shard(self, type_names: Sequence[str], shards: int) -> tuple["Keys", I64, I32]:
        """Return (keys, bounds, codes): the distinct keys in order of shard, and each row's index among them.

        These may be `without_hashes`, which saves hashing the repeats. Those have them.
        """
        firsts, codes = self.distinct()
        starts, lengths = take(bounds_of(self.lengths), firsts), take(self.lengths, firsts)
        types, words = take(self.types, firsts), take(self.words, firsts)
        if len(self.text):
            words = np.where(lengths, _hash_texts(self.text, starts, lengths), words)
        labels = Keys(types, words, lengths, self.text).hash_ranges(type_names, shards)
        places, bounds = spread(labels, shards)
        starts, lengths = scatter(starts, places), scatter(lengths, places)
        text = _gather_texts(self.text, starts, lengths) if len(self.text) else self.text
        return (
            Keys(scatter(types, places), scatter(words, places), lengths, text),
            bounds,
            take(places, codes),
        )

    def find(self, wanted: "Keys") -> I32:
        """The row of each wanted key, or -1 if it is absent. These keys must be distinct."""
        _, codes = Keys.joined([self, wanted]).distinct()
        codes = codes[len(self) :]
        return np.where(codes < len(self), codes, np.int32(-1))

    def find_in_groups(self, bounds: I64, wanted: "Keys", groups: I64) -> I32:
        """`find`, where each key can only be in one small group of rows. One that `bounds` lacks is empty."""
        mine, theirs = ((keys.types, keys.words, keys.lengths, keys.text) for keys in (self, wanted))
        return _find_in_groups(mine, bounds, theirs, groups)

    def hashes(self, type_names: Sequence[str]) -> I64:
        """63 bits that depend only on the type's name and the id, and so are the same on every night."""
        return _hash_keys(np.array([_seed_of(name) for name in type_names], np.int64), self.types, self.words)

    def hash_ranges(self, type_names: Sequence[str], count: int) -> I32:
        """Assign each key to one of `count` equal ranges of its hash.

        If one count is a multiple of another, each of its ranges lies within one of the other's.
        """
        return hash_ranges(self.hashes(type_names), count)
