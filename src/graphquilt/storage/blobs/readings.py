"""What a caller wants to read: sections, rows or a whole blob. A reading checks each part as it arrives."""

from abc import ABC, abstractmethod
from collections.abc import Collection, Sequence

import numpy as np
from numpy.typing import NDArray

from graphquilt.errors import BlobLostError, BlobUnreachedError, UsageError
from graphquilt.storage import formats
from graphquilt.storage.blobs.parts import NOTHING, PartReader
from graphquilt.storage.formats import BlobRef

_BLOCK_BYTES = 1 << 20


class Reading(ABC):
    """Many parts that are read at once. An *item* is a position in `refs`, which has each part's blob."""

    route: str
    items_per_request = 4096

    def __init__(self, refs: list[BlobRef]) -> None:
        self.refs = refs
        self.missing = set(range(len(refs)))

    def offer(self, item: int, stored: memoryview) -> bool:
        """Returns False if the part is rejected. A second one is ignored, so it cannot spoil the first."""
        if item in self.missing:
            if not self._accept(item, stored):
                return False
            self.missing.discard(item)
        return True

    def check_complete(self, unreached: Collection[str] = ()) -> None:
        if self.missing:
            digests = sorted({self.refs[item].digest for item in self.missing})
            raise BlobUnreachedError(digests, unreached) if unreached else BlobLostError(digests)

    @abstractmethod
    def expected_bytes(self) -> int:
        """About how large all the parts are together."""

    @abstractmethod
    def listing(self, items: list[int]) -> Sequence[object]:
        """What a storage node is told of these items."""

    @abstractmethod
    def stored_on(self, disk: PartReader, item: int) -> memoryview:
        """Take the part straight from a disk."""

    @abstractmethod
    def _accept(self, item: int, stored: memoryview) -> bool:
        """Keep the part, and say whether it is sound."""


class Sections(Reading):
    route = "/sections"

    def __init__(self, wanted: Sequence[tuple[BlobRef, int]]) -> None:
        super().__init__([ref for ref, _ in wanted])
        # A caller's mistake must not be taken for a lost blob.
        for ref, index in wanted:
            if ref.width or not 0 <= index < ref.count:
                raise UsageError(f"{ref} has no section {index}")
        self.indices = [int(index) for _, index in wanted]
        self.sections = [NOTHING] * len(wanted)

    def expected_bytes(self) -> int:
        return sum(ref.size // ref.count for ref in self.refs)

    def listing(self, items: list[int]) -> Sequence[object]:
        refs = self.refs
        return [(refs[item].space, refs[item].digest, self.indices[item]) for item in items]

    def stored_on(self, disk: PartReader, item: int) -> memoryview:
        ref = self.refs[item]
        return disk.section(ref.space, ref.digest, self.indices[item])

    def _accept(self, item: int, stored: memoryview) -> bool:
        section = formats.open_section(self.refs[item], self.indices[item], stored)
        if section is not None:
            self.sections[item] = section
        return section is not None


class TableRows(Reading):
    """Each item is a *block*: rows of one table, few enough for a processor's cache."""

    route = "/rows"
    items_per_request = 100
    """A block's indices take half a megabyte at most, so these stay within a node's limit for a request."""

    def __init__(self, wanted: Sequence[tuple[BlobRef, NDArray[np.uint32]]]) -> None:
        # Numba is slow to load, and most commands never need it.
        from graphquilt.storage import row_checksums

        self._unseal = row_checksums.unseal
        width = wanted[0][0].width if wanted else 0
        self.stride = width + formats.ROW_CHECKSUM_BYTES
        block_rows = max(1, _BLOCK_BYTES // self.stride)
        refs = []
        self._starts = [0]
        for ref, indices in wanted:
            if ref.width != width or not width:
                raise UsageError(f"expected tables of one width, found {wanted[0][0]} and {ref}")
            for done in range(0, len(indices), block_rows):
                refs.append(ref)
                self._starts.append(self._starts[-1] + min(block_rows, len(indices) - done))
        super().__init__(refs)

        self._indices = np.concatenate([np.empty(0, np.uint32), *(indices for _, indices in wanted)])
        for ref, last in zip(
            refs, np.maximum.reduceat(self._indices, self._starts[:-1]).tolist(), strict=True
        ):
            if last >= ref.count:
                raise UsageError(f"{ref} has no row {last}")
        self.words = np.empty((len(self._indices), width // 4), np.uint32)

    def expected_bytes(self) -> int:
        return self.words.nbytes

    def indices(self, item: int) -> NDArray[np.uint32]:
        return self._indices[self._starts[item] : self._starts[item + 1]]

    def listing(self, items: list[int]) -> Sequence[object]:
        blocks = ((self.refs[item], self.indices(item)) for item in items)
        return [(ref.space, ref.digest, ref.width, len(indices)) for ref, indices in blocks]

    def stored_on(self, disk: PartReader, item: int) -> memoryview:
        ref = self.refs[item]
        return disk.rows(ref.space, ref.digest, ref.width, self.indices(item))

    def _accept(self, item: int, stored: memoryview) -> bool:
        start = self._starts[item]
        end = self._starts[item + 1]
        rows = self.words[start:end]
        # A disk gives each row with its checksum, and a node gives only the sum of those.
        if len(stored) not in (len(rows) * self.stride, rows.nbytes + formats.ROW_CHECKSUM_BYTES):
            return False
        return self._unseal(
            np.frombuffer(stored, np.uint32), self._indices[start:end], self.refs[item].salt, rows
        )


class Whole(Reading):
    """One blob as it is stored, so that it can be copied."""

    route = "/blobs"
    data = NOTHING

    def expected_bytes(self) -> int:
        return self.refs[0].size

    def listing(self, items: list[int]) -> Sequence[object]:
        return [(ref.space, ref.digest) for ref in self.refs]

    def stored_on(self, disk: PartReader, item: int) -> memoryview:
        ref = self.refs[0]
        return disk.whole(ref.space, ref.digest)

    def _accept(self, item: int, stored: memoryview) -> bool:
        self.data = stored
        return formats.hash_of([stored], like=self.refs[0].digest) == self.refs[0].digest
