"""Deciding which cells each of very many queries should scan, at a cost that does not grow with their number.

A graph's cut puts most nodes beside those that are like them. So most find their nearest cell among those of
their own partition, and only the ones that fit there worst are compared with every cell.
"""

import math

import numpy as np

from graphquilt.kernels.columns import F32, I64, Mask
from graphquilt.kernels.top_k import NOBODY, Targets, TopK

CENTRES_PER_NODE = (4096, 65_536)
"""While it looks for its nearest, the average node meets a share of the centres, within these bounds."""
_SHARE_OF_CENTRES = 0.1
SHORTLIST = (2048, 16_384)
"""Queries choose what to scan among a few cells for each that they belong in, within these bounds."""
_SHORTLIST_PER_HOME = 16
QUERIES_AT_ONCE = 2048
"""Their lists stay in the processor's cache."""
_STRIDES = (16, 4, 1)
"""In each round, one in so many of the worst fits meets every centre. The rest then try what those found."""
_LOYALTY = np.float32(0.02)
"""Another partition's cell must be nearer by so much, or equal vectors would all crowd into one cell."""
_LEVEL = np.float32(0.2)
"""Biases are rounded to multiples of this when they are compared with a cell's."""


def best(queries: F32, targets: Targets, count: int) -> tuple[I64, F32]:
    """The names and the scores of each query's best targets."""
    found = []
    for some in np.array_split(queries, len(queries) // QUERIES_AT_ONCE + 1):
        lists = TopK(some, count)
        lists.scan(targets)
        found.append(lists.ranked())
    names, scores = zip(*found, strict=True)
    return np.concatenate(names), np.concatenate(scores)


def nearest_cells(vectors: F32, centres: Targets, own: I64, biases: F32 | None = None) -> I64:
    """The cell that each vector belongs in. A centre is named by its row, and `own` lists the partition's.

    With `biases`, a cell's mean bias counts as one more dimension. A vector of zeros stays where it is.
    """
    levels = np.zeros(len(vectors), np.float32) if biases is None else np.rint(biases / _LEVEL) * _LEVEL

    def search(rows: I64, among: Targets) -> tuple[I64, F32]:
        cells, fits = np.empty(len(rows), np.int64), np.empty(len(rows), np.float32)
        for level in np.unique(levels[rows]):
            at = np.flatnonzero(levels[rows] == level)
            gaps = (among.biases - level) * np.float32(biases is not None)
            names, scores = best(vectors[rows[at]], among._replace(biases=-gaps * gaps / 2), 1)
            cells[at], fits[at] = names[:, 0], scores[:, 0]
        return cells, fits

    def improve(rows: I64, among: Targets) -> None:
        others, other_fits = search(rows, among)
        moves = other_fits > fits[rows] + _LOYALTY
        cells[rows[moves]], fits[rows[moves]] = others[moves], other_fits[moves]

    cells, fits = search(np.arange(len(vectors)), centres.take(own))
    unsure = np.flatnonzero(vectors.any(axis=1))
    per_node = np.clip(_SHARE_OF_CENTRES * len(centres.names), *CENTRES_PER_NODE)
    budget = len(vectors) * per_node / len(centres.names)
    strides = _STRIDES if budget < len(unsure) else (1,)
    for stride in strides:
        scouts = unsure[np.argsort(fits[unsure], kind="stable")][::stride][: math.ceil(budget / len(strides))]
        improve(scouts, centres)
        unsure = np.setdiff1d(unsure, scouts, assume_unique=True)
        improve(unsure, centres.take(np.unique(cells[scouts])))
    return cells


def probes(queries: F32, centres: Targets, homes: I64, count: int) -> I64:
    """Each query's most promising cells, best first. `homes` are the cells that the queries belong in.

    If the centres are many, only some queries meet them all, and the others choose among what those liked.
    """
    homes, firsts = np.unique(homes, return_index=True)
    length = np.clip(_SHORTLIST_PER_HOME * len(homes), *SHORTLIST) + count
    if (stride := math.ceil(len(centres.names) / length)) > 2:
        scouts = np.union1d(firsts, np.arange(0, len(queries), stride))
        liked = _votes(best(queries[scouts], centres, count)[0], len(centres.names))
        liked[homes] = np.inf
        centres = centres.take(np.argsort(-liked, kind="stable")[:length])
    else:  # The likely ones come first, so that few of the rest enter a list.
        centres = centres.take(np.argsort(~np.isin(centres.names, homes), kind="stable"))
    return best(queries, centres, count)[0]


def worth_fetching(probed: I64, sizes: I64, most_targets: int) -> Mask:
    """The cells that are most wanted for their size, up to so many targets in all."""
    votes = _votes(probed, len(sizes))
    order = np.argsort(-votes / sizes.clip(min=1), kind="stable")
    chosen = np.zeros(len(sizes), np.bool_)
    chosen[order[np.cumsum(sizes[order]) <= most_targets]] = True
    return chosen & (votes > 0)


def _votes(probed: I64, cells: int) -> F32:
    """A query's n-th choice counts for 1 / n."""
    _, ranks = np.nonzero(probed != NOBODY)
    return np.bincount(probed[probed != NOBODY], 1 / (1 + ranks), cells).astype(np.float32)
