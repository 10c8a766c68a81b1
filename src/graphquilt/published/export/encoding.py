"""How an export writes each vector: in how many dimensions, and with what precision."""

from collections.abc import Callable
from functools import lru_cache

import numpy as np
import pyarrow as pa

from graphquilt.kernels import quantization
from graphquilt.kernels.columns import U8
from graphquilt.published.axes import Axes
from graphquilt.published.export.options import Precision
from graphquilt.published.format import published_vectors
from graphquilt.settings import DIMENSION, Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

_read_axes: Callable[..., Axes] = lru_cache(1)(Axes.read)


class Encoding(Frozen):
    precision: Precision
    dimensions: int
    manifest: BlobRef
    """It has the axes."""

    @property
    def type(self) -> pa.DataType:
        return pa.list_(pa.type_for_alias(self.precision), self.dimensions)

    def encode(self, blobs: Blobs, codes: U8) -> pa.Array:
        """In all 128 dimensions, int8 gives just the numbers that the run has stored."""
        if self.dimensions < DIMENSION:
            vectors = _read_axes(blobs, self.manifest).reduce(quantization.decode(codes), self.dimensions)
            wide = quantization.encode(vectors).view(np.int8) if self.precision == "int8" else vectors
        else:
            wide = codes.view(np.int8) if self.precision == "int8" else published_vectors(codes)
        numbers = pa.array(wide[:, : self.dimensions].reshape(-1))
        return pa.FixedSizeListArray.from_arrays(numbers.cast(self.precision), self.dimensions)


def scales_of(vectors: pa.Array) -> pa.Array:
    """What gives each vector of int8 the length 1."""
    integers = vectors.flatten().to_numpy().reshape(-1, vectors.type.list_size)
    squares = np.einsum("ij,ij->i", integers, integers, dtype=np.int32)
    return pa.array((1 / np.sqrt(squares.clip(min=1))).astype(np.float32))
