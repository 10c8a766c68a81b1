"""Choosing the cells that promise a query most: the cosine with their centre, plus their highest bias."""

import numpy as np

from graphquilt.kernels.columns import F32, I64, U8
from graphquilt.kernels.top_k import Targets, TopK
from graphquilt.method import cells

_FEW_CENTRES = 150_000
"""A query is compared with so many in a millisecond. More are put into *groups*, which have centres too."""
_GROUP_SIZE = 12
"""With 32, a catalogue of 400 M lost about 5% of its answers. See journal/one-search-index.md."""
_GROUPED_TOGETHER = 1024
"""Cells that are listed together are of one partition or of its neighbours, and so are the most alike."""
_GROUPS_FOR_A_CELL = 4


class Router:
    def __init__(self, centres: U8, top_biases: F32) -> None:
        self._centres = Targets(centres, np.ascontiguousarray(top_biases), np.arange(len(centres)))
        self._groups = None
        if len(centres) > _FEW_CENTRES:
            orders, ends = [], [np.zeros(1, np.int64)]
            alike = np.zeros(len(centres), np.int32)
            for first in range(0, len(centres), _GROUPED_TOGETHER):
                some = self._centres.names[first : first + _GROUPED_TOGETHER]
                order, bounds = cells.divide(some, alike, centres, top_biases, _GROUP_SIZE)
                orders.append(order)
                ends.append(first + bounds[1:])
            self._centres = self._centres.take(np.concatenate(orders))
            self._bounds = np.concatenate(ends)
            self._groups = Targets(
                codes=cells.centres(self._centres.codes, self._bounds),
                biases=np.maximum.reduceat(self._centres.biases, self._bounds[:-1]),
                names=np.arange(len(self._bounds) - 1),
            )

    def route(self, queries: F32, count: int, *, with_bias: bool) -> I64:
        """So many cells for each query, or as many as there are, with the most promising first."""
        chosen = TopK(queries, min(count, len(self._centres.names)), with_bias=with_bias)
        if self._groups is None:
            chosen.scan(self._centres)
        else:
            each = min(_GROUPS_FOR_A_CELL * count, len(self._groups.names))
            near = TopK(queries, each, with_bias=with_bias)
            near.scan(self._groups)
            groups, spans = np.unique(near.ranked()[0].ravel(), return_inverse=True)
            askers = np.arange(len(queries)).repeat(each)
            chosen.scan_spans(self._centres, self._bounds[groups], self._bounds[groups + 1], askers, spans)
        return chosen.ranked()[0]
