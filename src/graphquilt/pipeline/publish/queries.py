"""Turning nodes' vectors towards their latest targets. `method.recency` has the formula."""

from collections.abc import Callable

import numpy as np

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns
from graphquilt.kernels.grouping import distinct, group, take
from graphquilt.kernels.linalg import multiply, unit
from graphquilt.method import recency
from graphquilt.published.format import published_vectors

_QUERIES_AT_ONCE = 1024
"""Their floats stay in the processor's cache."""


class LatestEdges(Columns):
    """The latest edges that leave some nodes, in all relations. The ends are node numbers."""

    sources: I64
    ages: I32
    targets: I64


def make_queries(
    codes: U8, rows: I32, latest: LatestEdges, fetch: Callable[[I64], U8], rotation: F32 | None = None
) -> U8:
    """The query of each of these vectors. A node with no dated edge of its own keeps exactly its vector.

    `rows` says which is each edge's source. `fetch` gives the coarse codes of nodes, before the `rotation`.
    """
    by_age, _ = group(latest.ages, len(recency.SECONDS))  # Repeats of an edge come in no fixed order.
    in_view, bounds = recency.latest(take(rows, by_age), take(latest.ages, by_age), nodes=len(codes))
    in_view = take(by_age, in_view)
    numbers = take(latest.targets, in_view)
    firsts, targets = distinct(numbers)
    table = fixed_point.from_coarse(fetch(numbers[firsts]))
    shares = recency.attention(bounds, take(latest.ages, in_view))

    sources = np.flatnonzero(np.diff(bounds))
    bounds = np.append(bounds[sources], bounds[-1])
    queries = codes.copy()
    for first in range(0, len(sources), _QUERIES_AT_ONCE):
        some = sources[first : first + _QUERIES_AT_ONCE]
        # The mean of targets that disagree is short, and so turns the vector little.
        means = fixed_point.weighted_sums(table, bounds[first : first + len(some) + 1], targets, shares)
        if rotation is not None:
            means = multiply(means, rotation)
        means += published_vectors(codes[some])
        queries[some] = quantization.encode(unit(means, in_place=True))
    return queries
