"""Measuring how far a partition's vectors are from last night's."""

import math
from collections.abc import Collection, Iterable
from typing import Self

import numpy as np
from pydantic import Field

from graphquilt.dataflow import Task
from graphquilt.kernels.columns import I32, I64, U8, Columns, Mask
from graphquilt.kernels.linalg import row_dots
from graphquilt.kernels.quantization import Codes8
from graphquilt.pipeline.facts import Moved
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.returning import evenly
from graphquilt.published.format import published_vectors
from graphquilt.settings import Frozen

_OF_A_TYPE = 256
"""The most nodes of one type that are sampled for each partition, or for each shard if those are more."""
_FAR = 0.5
"""A vector has moved far if its cosine with last night's is below this."""


class Likeness(Frozen):
    """How like last night's vectors tonight's are, by type."""

    returning: dict[str, int] = Field(default_factory=dict)
    """The nodes that have edges, and had some last night."""
    sum_of_cosines: dict[str, float] = Field(default_factory=dict)
    settled: dict[str, float] = Field(default_factory=dict)
    far: dict[str, float] = Field(default_factory=dict)
    """These three are estimates, for all of those nodes. Only settled ones count as far."""
    sampled: dict[str, int] = Field(default_factory=dict)
    """The settled nodes in the sample."""

    def drift(self, types: Collection[str]) -> float:
        nodes = sum(self.returning[name] for name in types)
        return round(1 - math.fsum(self.sum_of_cosines[name] for name in types) / nodes, 4)

    @property
    def moved(self) -> dict[str, Moved]:
        """As in a fair sample. A partition that has few nodes of a type samples too many of them."""
        return {
            name: Moved(sampled=count, far=round(count * self.far[name] / max(self.settled[name], 1)))
            for name, count in self.sampled.items()
        }


class DriftSample(Columns):
    """A few of a partition's returning nodes of each type, however rare that is."""

    rows: I64
    types: I32
    settled: Mask
    codes: Codes8
    """Last night's."""
    returning: I64
    """How many there were to choose from, by the code of the type."""

    @classmethod
    def of(cls, task: Task, codes: U8, types: I32, returning: Mask, settled: Mask) -> Self:
        shape = layout(task.spec)
        most = _OF_A_TYPE * -(-shape.shards // shape.partitions)
        rows = np.flatnonzero(returning)
        counts = np.bincount(types[rows])
        samples = [evenly(rows[types[rows] == code], most) for code in np.flatnonzero(counts)]
        rows = np.concatenate([rows[:0], *samples])
        return cls(rows, types[rows], settled[rows], codes[rows], counts)

    def compare(self, codes: U8, type_names: Iterable[str]) -> Likeness:
        """`codes` are tonight's, for all the partition's nodes."""
        cosines = row_dots(published_vectors(codes[self.rows]), published_vectors(self.codes))
        likeness = Likeness()
        for code, name in enumerate(type_names):
            if (its := self.types == code).any():
                settled = its & self.settled
                weight = int(self.returning[code]) / int(its.sum())
                likeness.returning[name] = int(self.returning[code])
                likeness.sum_of_cosines[name] = weight * math.fsum(cosines[its])
                likeness.settled[name] = weight * int(settled.sum())
                likeness.far[name] = weight * int((cosines[settled] < _FAR).sum())
                likeness.sampled[name] = int(settled.sum())
        return likeness
