"""Exact search among the nodes of one type, ranked by cosine alone or by cosine plus bias."""

from collections.abc import Iterable
from typing import Any, Final, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.kernels.columns import F32
from graphquilt.pipeline.published import NodeType
from graphquilt.pipeline.scan import vectors_of
from graphquilt.reading.ids import Id

SMALL_TYPE: Final = 250_000
"""A type of this size takes 128 MB, and comparing a query with all of its vectors takes milliseconds."""

_BLOCK_ROWS: Final = 4096
"""Blocks are short so that most queries soon find nothing better in a block, and can skip the selection."""


class Neighbour(NamedTuple):
    """One result of a search."""

    type: str
    id: Id
    cosine: float
    score: float
    """What the results are ordered by: the cosine, plus the bias if the search asked for it."""
    bias: float
    degree: int


def exact_nearest(
    batches: Iterable[pa.RecordBatch], kind: NodeType, queries: F32, k: int, *, with_bias: bool
) -> list[list[Neighbour]]:
    """Make one pass over the batches, holding only one of them and each query's best results so far."""
    k = min(k, kind.nodes)
    best_scores = np.full((len(queries), k), -np.inf, np.float32)
    best: dict[str, NDArray[Any]] = {}
    for block in (each.slice(at, _BLOCK_ROWS) for each in batches for at in range(0, len(each), _BLOCK_ROWS)):
        scores = queries @ vectors_of(block).T
        if with_bias:
            scores += block["bias"].to_numpy()
        improved = np.flatnonzero(scores.max(1) > best_scores.min(1))
        if not len(improved):
            continue
        # The first k candidates of each query are its best so far, and the others are the block's rows.
        candidates = np.hstack([best_scores[improved], scores[improved]])
        top = np.argpartition(candidates, -k, axis=1)[:, -k:]
        best_scores[improved] = np.take_along_axis(candidates, top, 1)
        for name in ("id", "bias", "degree"):
            values = block[name].to_numpy(zero_copy_only=False)
            if name not in best:
                best[name] = np.zeros(best_scores.shape, values.dtype)
            kept = np.take_along_axis(best[name][improved], top.clip(max=k - 1), 1)
            best[name][improved] = np.where(top < k, kept, values[(top - k).clip(min=0)])
    best["cosine"] = best_scores - best["bias"] if with_bias and best else best_scores
    best["score"] = best_scores
    return [ranked(kind, {name: best[name][query] for name in best}, k) for query in range(len(queries))]


def ranked(kind: NodeType, columns: dict[str, NDArray[Any]], k: int) -> list[Neighbour]:
    """The best k of some candidates, given as columns that are named after the fields of `Neighbour`."""
    rows = zip(*(column.tolist() for column in columns.values()), strict=True)
    found = [Neighbour(kind.name, **dict(zip(columns, row, strict=True))) for row in rows]
    return sorted(found, key=lambda neighbour: (-neighbour.score, neighbour.id))[:k]
