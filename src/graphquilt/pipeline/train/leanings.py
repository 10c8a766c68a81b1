"""Turning nodes' vectors towards their latest targets. `method.recency` has the formula.

To fetch every target's final vector would cost half as much as gathering the halo. But the last round has a
rough row of nearly each, and in a mean of several the errors cancel. So only the others are fetched.
"""

from typing import Self

import numpy as np

from graphquilt.dataflow import Lookup, Task
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I8, I32, I64, U8, Columns, Mask, Ragged
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of, distinct, find, group, plain, renumber, take
from graphquilt.kernels.linalg import add_scaled, inverse_length, scratch, set_scaled
from graphquilt.kernels.quantization import Codes4
from graphquilt.method import handles, recency
from graphquilt.pipeline.common import Addresses, Embedding, Graph, locate
from graphquilt.pipeline.pack.neighbours import Neighbours
from graphquilt.settings import DIMENSION

_MOST_OF_A_ROUGH_ROW = 0.15
"""A target with a larger share of a query is fetched. See journal/publishing-in-one-pass.md."""


class LatestEdges(Columns):
    """The latest edges that leave some nodes, in all relations. The ends are node numbers."""

    sources: I64
    ages: I32
    targets: I64


class Leanings(Columns):
    """What turns each of some nodes' queries: targets, each with its share, and perhaps a mean of others."""

    lengths: I64
    targets: Ragged[I32]
    shares: Ragged[F32]
    has_mean: Mask
    means: Codes4
    numbers: I64
    """Of the distinct targets, in which `targets` are places."""

    @staticmethod
    def of(latest: LatestEdges, numbers: I64) -> "Leanings":
        """Of the nodes with these distinct numbers, which include every source."""
        bounds, targets, shares = _attention(latest, numbers)
        firsts, places = distinct(targets)
        has_mean = np.zeros(len(numbers), np.bool_)
        return Leanings(np.diff(bounds), places, shares, has_mean, Leanings.empty().means, targets[firsts])

    def queries(self, codes: U8, of_targets: U8) -> U8:
        """From the codes of the nodes, and of the targets. A node with none keeps exactly its vector."""
        queries = codes.copy()
        table, means = fixed_point.from_codes(of_targets), fixed_point.from_coarse(self.means)
        bounds = bounds_of(self.lengths)
        _lean(*quantization.parts(queries), table, bounds, self.targets, self.shares, self.has_mean, means)
        return queries


class OwnLeanings(Leanings):
    """Those of a partition's own nodes."""

    partitions: I32
    rows: I32
    """Where each distinct target is. The partition is -1 for one that no trained arc leads to."""

    @classmethod
    def in_round(
        cls, task: Task, latest: LatestEdges | None, graph: Graph, neighbours: Neighbours, table: I8
    ) -> Self:
        """The table has a rough vector for each of the graph's rows."""
        if not latest:
            return cls.empty()
        numbers, owned = handles.numbers(graph.handles), len(graph.lengths)
        bounds, targets, shares = _attention(latest, numbers[:owned])
        everyone, rows = renumber(numbers, targets)
        is_rough = _are_minor(bounds, rows, shares, _MOST_OF_A_ROUGH_ROW) & (rows < len(numbers))
        rough, exact = (np.flatnonzero(some).astype(np.int32) for some in (is_rough, ~is_rough))
        lengths = np.diff(exact.searchsorted(bounds))
        counts = np.diff(bounds) - lengths
        means = fixed_point.table_of_sums(
            table, bounds_of(counts[counts > 0]), take(rows, rough), take(shares, rough)
        )

        partitions, there = np.full(len(everyone), -1, np.int32), np.arange(len(everyone), dtype=np.int32)
        partitions[:owned] = task.index
        partitions[neighbours.rows_here] = np.arange(len(neighbours.bounds) - 1).repeat(
            np.diff(neighbours.bounds)
        )
        there[neighbours.rows_here] = neighbours.rows_there
        firsts, places = distinct(rows[exact].astype(np.int64))
        rows = rows[exact[firsts]]
        coarse = fixed_point.as_coarse(means)
        return cls(
            lengths, places, shares[exact], counts > 0, coarse, everyone[rows], partitions[rows], there[rows]
        )

    def fetch(self, task: Task, own: U8, addresses: Lookup[Addresses], finished: Lookup[Embedding]) -> U8:
        """The final codes of the targets."""
        at = Addresses(self.partitions.copy(), self.rows.copy())
        unknown = np.flatnonzero(at.partitions < 0)
        found = addresses.gather(*locate(self.numbers[unknown], len(addresses.parts)))
        at.partitions[unknown], at.rows[unknown] = found.partitions, found.rows
        is_own = at.partitions == task.index
        codes: U8 = own.take(at.rows * is_own, axis=0)
        codes[~is_own] = finished.gather(at.partitions[~is_own], at.rows[~is_own]).codes
        return codes


def _attention(latest: LatestEdges, numbers: I64) -> tuple[I64, I64, F32]:
    """The bounds of each of these nodes' edges that are in view, and their targets and shares."""
    rows = find(numbers, plain(latest.sources))
    by_age, _ = group(latest.ages, len(recency.SECONDS))  # Repeats of an edge come in no fixed order.
    in_view, bounds = recency.latest(take(rows, by_age), take(latest.ages, by_age), len(numbers))
    in_view = take(by_age, in_view)
    return bounds, take(latest.targets, in_view), recency.attention(bounds, take(latest.ages, in_view))


@kernel("b1[::1](i8[::1], i4[::1], f4[::1], f8)")
def _are_minor(bounds: I64, targets: I32, shares: F32, most: float) -> Mask:
    """A source's edges to one target count together."""
    sums = np.zeros(targets.max() + 1 if len(targets) else 0, np.float32)
    found = np.empty(len(targets), np.bool_)
    for source in range(len(bounds) - 1):
        edges = range(np.uint64(bounds[source]), np.uint64(bounds[source + 1]))
        for edge in edges:
            sums[targets[edge]] += shares[edge]
        for edge in edges:
            found[edge] = sums[targets[edge]] <= most
        for edge in edges:
            sums[targets[edge]] = 0
    return found


@kernel("void(i1[:, ::1], f4[:], i1[:, ::1], i8[::1], i4[::1], f4[::1], b1[::1], i1[:, ::1])")
def _lean(
    integers: I8, scales: F32, table: I8, bounds: I64, targets: I32, shares: F32, has_mean: Mask, means: I8
) -> None:
    """The mean of targets that disagree is short, and so turns the vector little."""
    query = scratch(1, DIMENSION)
    used = 0
    for row in range(len(scales)):
        if has_mean[row] or bounds[row] < bounds[row + 1]:
            fixed_point.sum_row(query, 0, table, targets, shares, bounds[row], bounds[row + 1])
            if has_mean[row]:
                add_scaled(query, 0, 1 / fixed_point.SCALE, means, used)
                used += 1
            add_scaled(query, 0, inverse_length(integers, row), integers, row)
            set_scaled(query, 0, inverse_length(query, 0), query, 0)
            scales[row] = quantization.encode_row(integers, row, query, 0)
