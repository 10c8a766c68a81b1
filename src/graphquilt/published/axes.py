"""The principal axes of a run's vectors, onto which an export in fewer dimensions projects them.

The first run of a space fits them, and each run that continues another copies them into its own manifest. So
reduced vectors are comparable whenever whole ones are, and a run needs no other in order to give them.
"""

from collections.abc import Sequence
from typing import Annotated, Final, Self

import numpy as np

from graphquilt.kernels.columns import F32, Columns, Width
from graphquilt.kernels.linalg import cross_products, multiply, svd, unit
from graphquilt.published.format import published_vectors, read_outline, read_vector_tables
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import BlobRef, Blobs

_SAMPLED_TABLES: Final = 256
_SAMPLED_ROWS: Final = 32_768


class Axes(Columns):
    directions: Annotated[F32, Width(DIMENSION)]
    """Orthonormal rows, the most important first."""

    @classmethod
    def fit(cls, blobs: Blobs, tables: Sequence[BlobRef]) -> Self:
        """Runs of version 0.4 and earlier have no axes but these, so the result must never change."""
        tables = [table for table in tables[:: len(tables) // _SAMPLED_TABLES + 1] if table.count]
        stride = sum(table.count for table in tables) // _SAMPLED_ROWS + 1
        # This turns no axis, and gives a graph of a few nodes all 128 of them.
        moments = np.eye(DIMENSION, dtype=np.float32)
        if rows := [(table, np.arange(0, table.count, stride, dtype=np.uint32)) for table in tables]:
            sample = published_vectors(blobs.gather_rows(rows))
            moments += cross_products(sample, sample)
        directions, variances, _ = svd(moments)
        return cls(directions[np.argsort(-variances, kind="stable")])

    @classmethod
    def read(cls, blobs: Blobs, manifest: BlobRef, lost: Sequence[str] = ()) -> Self:
        """`lost` are the digests of the run's blobs that cannot be read."""
        if not read_outline(blobs, manifest).has_axes:
            tables = read_vector_tables(blobs, manifest)
            return cls.fit(blobs, [table for table in tables if table.digest not in lost])
        [section] = blobs.read_sections([(manifest, manifest.count - 2)])
        return cls(np.frombuffer(bytearray(section), np.float32).reshape(DIMENSION, DIMENSION))

    def reduce(self, vectors: F32, dimensions: int) -> F32:
        """Unit vectors, in which all but so many of the 128 numbers are zero."""
        matrix = np.zeros((DIMENSION, DIMENSION), np.float32)
        matrix[:, :dimensions] = self.directions[:dimensions].T
        return unit(multiply(vectors, matrix), in_place=True)


NO_AXES: Final = Axes(np.empty((0, DIMENSION), np.float32))
