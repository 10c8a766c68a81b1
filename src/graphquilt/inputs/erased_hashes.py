"""The keyed hashes of erased ids, and the blobs that hold them, which are called *segments*.

Section 0 of a segment describes its erasures. Each later one is a *bucket*: the entries whose tags lie in one
of so many equal ranges, in the order of their tags. So a few ids cost only a few small reads.
"""

import hashlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Final, Self

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.inputs.values import cast_or_null, matching
from graphquilt.storage.blobs import BlobRef, Blobs

HASH: Final = np.dtype([("tag", "<u4"), ("proof", "V12")])
"""The tag is quick to compute and rules most ids out. The proof is BLAKE2, and decides."""
ENTRY: Final = np.dtype([*HASH.descr, ("erasure", "<u4")])
"""The last is the place of its erasure in the list."""
BUCKET_ENTRIES: Final = 64


def hashes_of(type: str, key: str, texts: pa.Array) -> NDArray[np.void]:
    """A type's ids may be integers on one night, and strings on another. So such an id has two."""
    integers = cast_or_null(matching(pa.chunked_array([texts]), r"^(0|-?[1-9]\d*)$"), pa.int64())
    forms = texts, integers.drop_null().combine_chunks()
    hashes = np.empty(sum(map(len, forms)), HASH)
    hashes["tag"] = np.concatenate([tags_of(type, key, form) for form in forms])
    hashes["proof"] = [proof_of(type, key, id) for form in forms for id in form.to_pylist()]
    return hashes[np.argsort(hashes["tag"], stable=True)]


def tags_of(type: str, key: str, ids: pa.Array) -> NDArray[np.uint32]:
    from graphquilt.kernels.keys import Keys  # Numba must not delay a command that has no ids to test.

    hashes = Keys.of(np.zeros(len(ids), np.int32), ids).hashes([key + type])
    return (hashes >> 31).astype(np.uint32)


def proof_of(type: str, key: str, id: int | str) -> bytes:
    return hashlib.blake2b(f"{type}\0{id}".encode(), key=key.encode(), digest_size=12).digest()


def numbered(hashes: NDArray[np.void], erasure: int) -> NDArray[np.void]:
    entries = np.empty(len(hashes), ENTRY)
    entries["tag"], entries["proof"], entries["erasure"] = hashes["tag"], hashes["proof"], erasure
    return entries


@dataclass(eq=False)
class Entries:
    """Some entries in memory, in the order of their tags."""

    rows: NDArray[np.void]
    tags: NDArray[np.uint32]
    """A search in the rows' own column would copy it each time."""

    @classmethod
    def of(cls, pieces: Iterable[NDArray[np.void]]) -> Self:
        rows = np.concatenate([np.empty(0, ENTRY), *pieces])
        rows = rows[np.argsort(rows["tag"], stable=True)]
        return cls(rows, rows["tag"].copy())

    @classmethod
    def read(cls, blobs: Blobs, segment: BlobRef, tags: NDArray[np.uint32] | None = None) -> Self:
        """All of a segment, or just the buckets in which these tags would be."""
        buckets: Sequence[int] = range(segment.count - 1)
        if tags is not None:
            buckets = np.unique(_buckets_of(tags, len(buckets))).tolist()
        sections = blobs.read_sections([(segment, 1 + bucket) for bucket in buckets])
        rows = np.frombuffer(b"".join(sections), ENTRY)
        return cls(rows, rows["tag"].copy())

    def in_buckets(self) -> list[NDArray[np.void]]:
        count = len(self.rows) // BUCKET_ENTRIES + 1
        return np.split(self.rows, np.searchsorted(_buckets_of(self.tags, count), np.arange(1, count)))

    def having(self, tags: NDArray[np.uint32]) -> NDArray[np.void]:
        """The tags must be in order."""
        starts, ends = np.searchsorted(self.tags, tags), np.searchsorted(self.tags, tags, "right")
        counts = ends - starts
        places: NDArray[np.intp] = np.repeat(ends - counts.cumsum(), counts) + np.arange(counts.sum())
        return self.rows[places]


def slots_of(all_entries: Sequence[Entries]) -> NDArray[np.bool_]:
    """Whether any tag ends in these bits. That rules most ids out with one look."""
    count = sum(len(each.tags) for each in all_entries)
    slots = np.zeros(256 << min(count.bit_length(), 18), np.bool_)
    for each in all_entries:
        slots[each.tags & len(slots) - 1] = True
    return slots


def _buckets_of(tags: NDArray[np.uint32], count: int) -> NDArray[np.int64]:
    return tags.astype(np.int64) * count >> 32
