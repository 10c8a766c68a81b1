"""Kernels that add and check the 4-byte checksum after each row of a table.

Rows are as short as 4 bytes, so a call to a hash library for each would cost more than moving them. The
checksum is a multilinear hash, which compiles to vector instructions, mixed with the salt and the index.
"""

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.randomness import mix

_ROWS = "Array(uint32, 2, 'C', readonly=True)"
_WORDS = "Array(uint32, 1, 'C', readonly=True)"


@kernel("uint64[::1](int64, int64)")
def _keys(words: int, salt: int) -> NDArray[np.uint64]:
    """An odd multiplier for each word of a row."""
    keys = np.empty(words, np.int64)
    for j in range(words):
        keys[j] = mix(salt, j + 1) << 1 | 1
    return keys.view(np.uint64)


@inline
def _copy_and_hash(
    source: NDArray[np.uint32], target: NDArray[np.uint32], keys: NDArray[np.uint64], salt: int, index: int
) -> int:
    total = np.uint64(salt)
    for j in range(len(keys)):
        word = source[j]
        target[j] = word
        total += keys[j] * np.uint64(word)
    return mix(total, index + 1) >> 31  # type: ignore[arg-type]


@kernel(f"void({_ROWS}, int64, uint32[:, ::1])")
def seal(rows: NDArray[np.uint32], salt: int, records: NDArray[np.uint32]) -> None:
    """Fill `records` (count, words + 1) from `rows` (count, words)."""
    count, words = rows.shape
    keys = _keys(words, salt)
    for i in range(count):
        records[i, words] = _copy_and_hash(rows[i], records[i], keys, salt, i)


@kernel(f"boolean({_WORDS}, {_WORDS}, int64, uint32[:, ::1])")
def unseal(
    stored: NDArray[np.uint32], indices: NDArray[np.uint32], salt: int, rows: NDArray[np.uint32]
) -> bool:
    """Fill `rows` from what claims to be the table's rows with these `indices`, and say whether it is.

    In `stored`, either each row is followed by its checksum, or the last is followed by the sum of them all.
    """
    count, words = rows.shape
    keys = _keys(words, salt)
    has_each_checksum = len(stored) == count * (words + 1)
    balance = 0 if has_each_checksum else int(stored[-1])
    for i in range(count):
        record = stored[i * (words + has_each_checksum) :]
        balance -= _copy_and_hash(record, rows[i], keys, salt, indices[i])
        if has_each_checksum:
            balance += int(record[words])
    return balance % 2**32 == 0
