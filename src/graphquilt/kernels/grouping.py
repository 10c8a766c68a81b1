"""Grouping and deduplication in linear time, by counting sorts and hash tables."""

import numpy as np

from graphquilt.kernels.columns import I32, I64, U8
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.randomness import mix
from graphquilt.kernels.simd import prefetch

_AHEAD = 16
"""The hash table's slot is prefetched this many rows before it is needed."""


@kernel("Tuple((i4[::1], i8[::1]))(i4[::1], i8)")
def group(labels: I32, groups: int) -> tuple[I32, I64]:
    """Sort the rows by label, and return (order, bounds).

    The rows with the label g are order[bounds[g]:bounds[g + 1]], in their original order.
    """
    bounds = np.zeros(groups + 2, np.int64)
    for label in labels:
        bounds[label + 2] += 1
    for g in range(groups):
        bounds[g + 2] += bounds[g + 1]
    order = np.empty(len(labels), np.int32)
    for row, label in enumerate(labels):
        order[bounds[label + 1]] = row
        bounds[label + 1] += 1
    return order, bounds[:-1]


def inverse(order: I32 | I64) -> I32:
    """The inverse of a permutation, which says where each row went."""
    places = np.empty(len(order), np.int32)
    places[order] = np.arange(len(order), dtype=np.int32)
    return places


def bounds_of(counts: I32 | I64 | list[int]) -> I64:
    """The offsets of consecutive groups of these sizes: group g is bounds[g]:bounds[g + 1]."""
    return np.concatenate([[0], np.cumsum(counts, dtype=np.int64)])


@inline
def _same_text(text: U8, bounds: I64, a: int, b: int) -> bool:
    length = bounds[a + 1] - bounds[a]
    if length != bounds[b + 1] - bounds[b]:
        return False
    at = 0
    while at < length and text[bounds[a] + at] == text[bounds[b] + at]:
        at += 1
    return bool(at == length)


@kernel("UniTuple(i4[::1], 2)(i8[::1], i4[::1], u1[::1], i8[::1])")
def distinct_keys(words: I64, kinds: I32, text: U8, bounds: I64) -> tuple[I32, I32]:
    """Return (firsts, codes): the first row of each distinct key, and each row's index into `firsts`.

    A key has a 64-bit word. It also has a kind, unless `kinds` is empty, and the bytes
    text[bounds[row]:bounds[row + 1]], unless `text` is empty. All three are compared, so two keys whose words
    collide stay apart.
    """
    count, size = len(words), 16
    while size < count + count // 4:
        size *= 2
    # A slot holds the word, and then the kind and 1 + the code in 32 bits each. An empty slot is zero.
    slots = np.zeros((size, 2), np.int64)
    firsts, codes, found = np.empty(count, np.int32), np.empty(count, np.int32), 0
    for row in range(count):
        ahead = min(row + _AHEAD, count - 1)
        prefetch(slots, mix(kinds[ahead] if len(kinds) else 0, words[ahead]) & size - 1, 0)
        word, kind = words[row], kinds[row] if len(kinds) else 0
        slot = mix(kind, word) & size - 1
        while slots[slot, 1]:
            code = (slots[slot, 1] & 0xFFFFFFFF) - 1
            alike = slots[slot, 0] == word and slots[slot, 1] >> 32 == kind
            if alike and (len(text) == 0 or _same_text(text, bounds, firsts[code], row)):
                break
            slot = slot + 1 & size - 1
        else:
            code, found = found, found + 1
            slots[slot, 0], slots[slot, 1], firsts[code] = word, kind << 32 | found, row
        codes[row] = code
    return firsts[:found], codes


def distinct(words: I64) -> tuple[I32, I32]:
    """The same as `distinct_keys`, for keys that are plain integers."""
    return distinct_keys(words, np.empty(0, np.int32), np.empty(0, np.uint8), np.empty(0, np.int64))


def renumber(first: I64, others: I64) -> tuple[I64, I32]:
    """List the values of `first`, which are distinct, and then those that only `others` has.

    Returns that list, and the index in it of each of `others`.
    """
    everyone = np.concatenate([first, others])
    firsts, rows = distinct(everyone)
    return everyone.take(firsts), rows[len(first) :]


@kernel("i4[::1](i8[::1], i8[::1])")
def ranges(starts: I64, counts: I64) -> I32:
    """The concatenation of range(start, start + count) for every start and count."""
    rows, at = np.empty(counts.sum(), np.int32), 0
    for i in range(len(starts)):
        for step in range(counts[i]):
            rows[at + step] = starts[i] + step
        at += counts[i]
    return rows
