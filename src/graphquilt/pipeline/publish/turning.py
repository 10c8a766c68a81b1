"""Turning tonight's vectors back onto last night's, by one rigid rotation.

Nothing holds the space still during the stitch, and it turns by a few degrees. It turns the same way every
night, so within weeks no vector would be like its first.
"""

from typing import Annotated

import numpy as np

from graphquilt.dataflow import Lookup, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I8, I32, I64, U8, Columns, Mask, Width
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.fixed_point import prefetch_row
from graphquilt.kernels.linalg import aligned, dot, inverse_length, multiply_into, scratch, set_scaled
from graphquilt.kernels.simd import TILE
from graphquilt.method import procrustes
from graphquilt.pipeline.common import Addresses, Embedding, by_number
from graphquilt.pipeline.returning import Returning
from graphquilt.settings import DIMENSION


class Turn(Columns):
    rotation: Annotated[F32, Width(DIMENSION)]

    def apply(self, codes: U8, has_edges: Mask) -> None:
        """A node without edges was not trained, and so has not turned with the others."""
        _turn(*quantization.parts(codes), np.flatnonzero(has_edges), aligned(self.rotation))
        quantization.normalise(codes)

    def cosines(self, before: U8, after: U8, rows: I32, has_edges: Mask) -> F32:
        """That of each vector as it was with the one in its row of `after`, if that is turned back."""
        back = aligned(self.rotation.T)
        return _cosines(*quantization.parts(before), *quantization.parts(after), rows, has_edges, back)


@kernel("void(i1[:, ::1], f4[:], i8[::1], f4[:, ::1])")
def _turn(integers: I8, scales: F32, rows: I64, rotation: F32) -> None:
    vectors, turned = scratch(TILE[0], DIMENSION), scratch(TILE[0], DIMENSION)
    vectors[:] = 0
    for first in range(0, len(rows), TILE[0]):
        some = rows[first : first + TILE[0]]
        for i, row in enumerate(some):
            set_scaled(vectors, i, scales[row], integers, row)
        multiply_into(turned, vectors, rotation, TILE[0], DIMENSION, DIMENSION)
        for i, row in enumerate(some):
            scales[row] = quantization.encode_row(integers, row, turned, i)


@kernel("f4[::1](i1[:, ::1], f4[:], i1[:, ::1], f4[:], i4[::1], b1[::1], f4[:, ::1])")
def _cosines(
    before: I8, its_scales: F32, after: I8, scales: F32, rows: I32, is_turned: Mask, back: F32
) -> F32:
    vectors, turned = scratch(TILE[0], DIMENSION), scratch(TILE[0], DIMENSION)
    vectors[:] = 0
    cosines = np.empty(len(rows), np.float32)
    for first in range(0, len(rows), TILE[0]):
        some = rows[first : first + TILE[0]]
        for i, row in enumerate(some):
            prefetch_row(after, rows[min(first + i + 2 * TILE[0], len(rows) - 1)])
            set_scaled(vectors, i, scales[row], after, row)
        multiply_into(turned, vectors, back, TILE[0], DIMENSION, DIMENSION)
        for i in range(len(some)):
            its = turned if is_turned[first + i] else vectors
            cosines[first + i] = (
                dot(its, i, before, first + i) * its_scales[first + i] * inverse_length(its, i)
            )
    return cosines


@step("publish", per="run")
def turn_back(
    task: Task, returning: Returning, addresses: Lookup[Addresses], finished: Lookup[Embedding]
) -> Turn:
    """Fit the rotation that brings a sample of the returning nodes nearest to where they were last night."""
    codes = by_number(finished, addresses, returning.numbers).codes
    is_sound = quantization.normalise(codes)  # Any other is for its owner to report.
    tonight = quantization.decode(codes[is_sound])
    last_night = quantization.decode(returning.codes[is_sound])
    return Turn(procrustes.fit(tonight, last_night, weights=np.ones(len(tonight), np.float32)).rotation)
