"""Choosing the cells that promise a query most: the cosine with their centre, plus their highest bias."""

from collections.abc import Sequence

import numpy as np

from graphquilt.kernels.columns import F32, I64, U8
from graphquilt.kernels.top_k import Targets, TopK


class Router:
    """A query meets every centre. See journal/bug-k17-groups-of-centres-hid-the-best.md."""

    def __init__(self, centres: U8, top_biases: F32) -> None:
        self._centres = Targets(centres, np.ascontiguousarray(top_biases), np.arange(len(centres)))

    def __len__(self) -> int:
        return len(self._centres.names)

    def with_more(self, cells: Sequence[tuple[U8, F32]]) -> "Router":
        """Each of these has the centres and the top biases of some further cells."""
        return Router(*map(np.concatenate, zip(self._centres[:2], *cells, strict=True)))

    def route(self, queries: F32, count: int, *, with_bias: bool) -> I64:
        """So many cells for each query, or as many as there are, with the most promising first."""
        chosen = TopK(queries, min(count, len(self)), with_bias=with_bias)
        chosen.scan(self._centres)
        return chosen.ranked()[0]
