"""What the analyses need of a run."""

from collections.abc import Iterable
from typing import Any, Protocol

import numpy as np
from numpy.typing import ArrayLike

from graphquilt.kernels.columns import F32, I64
from graphquilt.published.format import NodeType
from graphquilt.published.ids import Ids
from graphquilt.published.lookup import Published
from graphquilt.published.rankings import Rankings


class Reader(Published, Protocol):
    """The part of `reader.Run` that is used here."""

    id: str
    types: dict[str, NodeType]
    relations: tuple[str, ...]

    def kind(self, type: str) -> NodeType: ...
    def vectors(self, type: str, ids: Ids) -> F32: ...
    def degrees(self, type: str, ids: Ids, relation: str | None = None) -> I64: ...
    def find(self, type: str, ids: Ids, relation: str | None = None) -> Any: ...
    def nearest(self, vectors: ArrayLike, among: str, k: int, *, exact: bool | None) -> Rankings: ...
    def recommend(
        self,
        type: str,
        ids: Ids,
        among: str,
        k: int,
        *,
        exclude: Iterable[Ids],
        relation: str | None,
        exact: bool | None,
    ) -> Rankings: ...


def degrees_or_zero(run: Reader, type: str, ids: Ids, relation: str | None = None) -> I64:
    found = run.find(type, ids, relation)
    degrees = np.zeros(len(found.known), np.int64)
    degrees[found.known] = found.degrees
    return degrees
