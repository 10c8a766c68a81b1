"""Kernels that add and check the 4-byte checksum after each row of a table.

Rows are as short as 4 bytes, so a call to a hash library for each would cost more than moving them. The
checksum is a multilinear hash, which compiles to vector instructions, mixed with the salt and the index.
"""

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels.compiling import inline, kernel

_GOLDEN = np.uint64(0x9E3779B97F4A7C15)
_ROWS = "Array(uint32, 2, 'C', readonly=True)"
_WORDS = "Array(uint32, 1, 'C', readonly=True)"


@inline
def _mix(x: np.uint64) -> np.uint64:
    """The finaliser of SplitMix64."""
    x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return x ^ (x >> np.uint64(31))


@kernel("uint64[::1](int64, uint64)")
def _keys(words: int, salt: np.uint64) -> NDArray[np.uint64]:
    keys = np.empty(words, np.uint64)
    for j in range(words):
        keys[j] = _mix(salt + np.uint64(j + 1) * _GOLDEN) | np.uint64(1)
    return keys


@kernel(f"void({_ROWS}, uint64, uint32[:, ::1])")
def seal(rows: NDArray[np.uint32], salt: np.uint64, records: NDArray[np.uint32]) -> None:
    """Fill `records` (count, words + 1) from `rows` (count, words)."""
    count, words = rows.shape
    keys = _keys(words, salt)
    for i in range(count):
        total = salt + np.uint64(i + 1) * _GOLDEN
        for j in range(words):
            word = rows[i, j]
            records[i, j] = word
            total += keys[j] * np.uint64(word)
        records[i, words] = _mix(total) >> np.uint64(32)


@kernel(f"boolean({_WORDS}, {_WORDS}, int64, int64, uint32[:, ::1])")
def unseal(
    stored: NDArray[np.uint32], indices: NDArray[np.uint32], first: int, salt: int, rows: NDArray[np.uint32]
) -> bool:
    """Fill `rows[first:]` from the `stored` records, which claim to be the table's rows `indices[first:]`."""
    words = rows.shape[1]
    seed = np.uint64(salt)
    keys = _keys(words, seed)
    for i in range(len(stored) // (words + 1)):
        record = stored[i * (words + 1) :]
        row = rows[first + i]
        total = seed + (np.uint64(indices[first + i]) + np.uint64(1)) * _GOLDEN
        for j in range(words):
            word = record[j]
            row[j] = word
            total += keys[j] * np.uint64(word)
        if record[words] != _mix(total) >> np.uint64(32):
            return False
    return True
