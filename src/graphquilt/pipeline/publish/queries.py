"""Turning nodes' vectors towards their latest targets. `method.recency` has the formula."""

from collections.abc import Callable

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I8, I32, I64, U8, Columns
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import distinct, group, take
from graphquilt.kernels.linalg import add_scaled, inverse_length, scratch, set_scaled
from graphquilt.method import recency
from graphquilt.settings import DIMENSION


class LatestEdges(Columns):
    """The latest edges that leave some nodes, in all relations. The ends are node numbers."""

    sources: I64
    ages: I32
    targets: I64


def make_queries(codes: U8, rows: I32, latest: LatestEdges, fetch: Callable[[I64], U8]) -> U8:
    """The query of each of these vectors. A node with no dated edge of its own keeps exactly its vector.

    `rows` says which is each edge's source. `fetch` gives the coarse codes of nodes.
    """
    by_age, _ = group(latest.ages, len(recency.SECONDS))  # Repeats of an edge come in no fixed order.
    in_view, bounds = recency.latest(take(rows, by_age), take(latest.ages, by_age), nodes=len(codes))
    in_view = take(by_age, in_view)
    numbers = take(latest.targets, in_view)
    firsts, targets = distinct(numbers)
    table = fixed_point.from_coarse(fetch(numbers[firsts]))
    shares = recency.attention(bounds, take(latest.ages, in_view))

    queries = codes.copy()
    _lean(*quantization.parts(queries), table, bounds, targets, shares)
    return queries


@kernel("void(i1[:, ::1], f4[:], i1[:, ::1], i8[::1], i4[::1], f4[::1])")
def _lean(integers: I8, scales: F32, table: I8, bounds: I64, targets: I32, shares: F32) -> None:
    """The mean of targets that disagree is short, and so turns the vector little."""
    query = scratch(1, DIMENSION)
    for row in range(len(scales)):
        if bounds[row] < bounds[row + 1]:
            fixed_point.sum_row(query, 0, table, targets, shares, bounds[row], bounds[row + 1])
            add_scaled(query, 0, inverse_length(integers, row), integers, row)
            set_scaled(query, 0, inverse_length(query, 0), query, 0)
            scales[row] = quantization.encode_row(integers, row, query, 0)
