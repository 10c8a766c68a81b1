"""Plans a gather of rows from many tables, and checks the rows as they arrive."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from graphquilt.errors import UsageError
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.disk import Disk
from graphquilt.storage.formats import ROW_CHECKSUM_BYTES

_BLOCK_BYTES = 1 << 20


class Gather:
    """Divides a gather into *blocks*: rows of one table, few enough for a processor's cache.

    A gather may touch thousands of tables, so it is planned by a few operations on whole arrays.
    """

    def __init__(self, wanted: Sequence[tuple[BlobRef, NDArray[np.uint32]]]) -> None:
        # Numba is slow to load, and most commands never need it.
        from graphquilt.storage import row_checksums

        self._unseal = row_checksums.unseal
        width = wanted[0][0].width if wanted else 0
        if odd := [ref for ref, _ in wanted if ref.width != width or not width]:
            raise UsageError(f"expected tables of one width, found {wanted[0][0]} and {odd[0]}")
        self._indices = np.concatenate([np.empty(0, np.uint32), *(indices for _, indices in wanted)])
        self._stride = width + ROW_CHECKSUM_BYTES
        self._words = np.empty((len(self._indices), width // 4), np.uint32)

        table_starts = np.cumsum([0, *(len(indices) for _, indices in wanted)])
        cuts = np.union1d(table_starts, np.arange(0, table_starts[-1], max(1, _BLOCK_BYTES // self._stride)))
        tables = np.searchsorted(table_starts, cuts[:-1], side="right") - 1
        self.refs: list[BlobRef] = [wanted[table][0] for table in tables.tolist()]
        """The table of each block."""
        self.lengths: list[int] = np.diff(cuts).tolist()
        """How many rows each block has."""
        self._cuts: list[int] = cuts.tolist()
        for ref, last in zip(self.refs, np.maximum.reduceat(self._indices, cuts[:-1]).tolist(), strict=True):
            if last >= ref.count:
                raise UsageError(f"{ref} has no row {last}")

    @property
    def rows(self) -> NDArray[np.uint8]:
        """The result, which is complete once every block has been accepted."""
        return self._words.view(np.uint8)

    def indices(self, block: int) -> NDArray[np.uint32]:
        return self._indices[self._cuts[block] : self._cuts[block + 1]]

    def read(self, disk: Disk, block: int) -> memoryview:
        ref = self.refs[block]
        return disk.rows(ref.space, ref.digest, ref.width, self.indices(block))

    def accept(self, block: int, stored: memoryview) -> bool:
        """Copy the block's rows into the result, without their checksums. False if any is not sound."""
        return len(stored) == self.lengths[block] * self._stride and self._unseal(
            np.frombuffer(stored, np.uint32),
            self._indices,
            self._cuts[block],
            self.refs[block].salt,
            self._words,
        )
