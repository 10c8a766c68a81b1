"""Keeping a partition's halo from one night to the next, on its own disk. It decides no bit.

A night ends with each halo a copy of the rows that its nodes last showed, and those are published. So the
next night need gather only its new neighbours, and those whose saved rows are others.
"""

from typing import Self

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Task, cache, step
from graphquilt.dataflow.transport import unstash_columns
from graphquilt.kernels.columns import I64
from graphquilt.pipeline.common import CoarseVectors, Steady
from graphquilt.pipeline.train.memory import Memory


class KeptHalo(CoarseVectors):
    numbers: I64

    @classmethod
    def read(cls, task: Task) -> Self:
        ref = cache.spare_for(task, "last_stitch.halo")
        return (unstash_columns(task, cls, ref) if ref else None) or cls.empty()


class Vouched(Facts):
    is_as_foretold: bool


@step("stitch", per="partition")
def vouch(task: Task, saved: Lookup[CoarseVectors], memory: Memory, steady: Steady) -> Vouched:
    """Confirm that training has left alone the rows that were to stay. A second attempt may not have."""
    rows = np.flatnonzero(steady.are_steady)
    return Vouched(is_as_foretold=np.array_equal(saved.read().codes[rows], memory.shown[rows]))
