"""The rows that a Delta or Iceberg table has deleted without rewriting their files.

The snapshot records them with each block, so workers need neither the table's library nor its log.
"""

import base64
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class Deleted(NamedTuple):
    """Some of the rows of a file, or of one of its blocks."""

    rows: int
    """How many."""
    bitmap: str
    """It is compressed, and may end at the last bit that is set."""

    @classmethod
    def of(cls, is_deleted: NDArray[np.bool_]) -> "Deleted":
        packed = zlib.compress(np.packbits(is_deleted).tobytes(), level=1)
        return cls(int(np.count_nonzero(is_deleted)), base64.b64encode(packed).decode())

    def mask(self, rows: int) -> NDArray[np.bool_]:
        packed = np.frombuffer(zlib.decompress(base64.b64decode(self.bitmap)), np.uint8)
        is_deleted = np.unpackbits(packed, count=rows).view(bool)
        if np.count_nonzero(is_deleted) != self.rows:
            raise ValueError(f"its table deletes rows beyond the {rows:,} that it has")
        return is_deleted

    def by_block(self, block_rows: Sequence[int]) -> dict[int, "Deleted"]:
        """Those of the file's blocks that have any, by position."""
        masks = np.split(self.mask(sum(block_rows)), np.cumsum(block_rows)[:-1])
        return {index: Deleted.of(mask) for index, mask in enumerate(masks) if mask.any()}
