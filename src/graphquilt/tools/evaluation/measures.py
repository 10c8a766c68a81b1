"""The measures of quality. Each gives every trial's outcome.

Nodes are rows of `vectors`, and are listed in a random order.
"""

from typing import Final

import numpy as np

from graphquilt.kernels.columns import F32, F64, I32, I64, Mask
from graphquilt.kernels.grouping import paired
from graphquilt.kernels.linalg import row_dots, unit

NEGATIVES: Final = 100
_FEWEST_EXAMPLES: Final = 5
_TRIALS_AT_ONCE: Final = 2048
_BLOCK: Final = 64
"""So many edges share one draw of negatives."""
_TIE: Final = 1e-6
"""A tie counts as a loss, so vectors that have collapsed to one point earn nothing."""


def classified(vectors: F32, nodes: I32, labels: I64) -> tuple[I32, Mask]:
    """Compute each class's centroid from half of the nodes, and classify the other half by the nearest one.

    Returns the nodes that were classified, and whether each was given its true class.
    """
    rows = np.flatnonzero(labels >= 0)
    examples, trials = np.split(rows, [len(rows) // 2])
    classes, class_of, sizes = np.unique(labels[examples], return_inverse=True, return_counts=True)
    sums = np.zeros((len(classes), vectors.shape[1]), np.float32)
    np.add.at(sums, class_of, vectors[nodes[examples]])
    classes = classes[sizes >= _FEWEST_EXAMPLES]
    centroids = unit(sums[sizes >= _FEWEST_EXAMPLES])
    trials = trials[np.isin(labels[trials], classes)]
    nearest = np.empty_like(trials)
    for start in range(0, len(trials), _TRIALS_AT_ONCE):
        some = slice(start, start + _TRIALS_AT_ONCE)
        nearest[some] = (vectors[nodes[trials[some]]] @ centroids.T).argmax(1)
    return nodes[trials], classes[nearest] == labels[trials]


def reciprocal_ranks(vectors: F32, sources: I32, targets: I32, kinds: I64) -> F64:
    """The reciprocal rank of each edge's target among negatives.

    The negatives are the targets of other edges of the same kind, so popularity alone gives no advantage.
    """
    rng = np.random.default_rng(0)
    ranks = np.ones(len(sources))
    true = row_dots(vectors[sources], vectors[targets])
    for kind in np.unique(kinds):
        edges = np.flatnonzero(kinds == kind)
        for start in range(0, len(edges), _BLOCK):
            some = edges[start : start + _BLOCK]
            negatives = targets[rng.choice(edges, NEGATIVES)]
            ahead = vectors[sources[some]] @ vectors[negatives].T + _TIE >= true[some, None]
            ranks[some] += np.count_nonzero(ahead & (negatives != targets[some, None]), axis=1)
    return 1 / ranks


def fine_link(vectors: F32, sources: I32, targets: I32, kinds: I64, communities: I64) -> Mask:
    """Whether each edge beats the target of another of its kind, in its own target's community."""
    negatives = targets[_next_in_group(paired(kinds, communities + 1))]
    valid: Mask = (communities >= 0) & (negatives != targets)
    return _nearer(vectors, sources, positives=targets, negatives=negatives)[valid]


def seam_label(vectors: F32, owners: I32, nodes: I32, labels: I64) -> Mask:
    """Whether each node is nearer to its own label than to another, in a pair from other partitions."""
    positives = nodes[_next_in_group(labels)]
    negatives = nodes[::-1]
    valid: Mask = (
        (labels != labels[::-1]) & (owners[positives] != owners[nodes]) & (owners[negatives] != owners[nodes])
    )
    return _nearer(vectors, nodes, positives=positives, negatives=negatives)[valid]


def _nearer(vectors: F32, nodes: I32, positives: I32, negatives: I32) -> Mask:
    """Whether each node is nearer to its positive than to its negative."""
    own = vectors[nodes]
    return row_dots(own, vectors[positives]) > row_dots(own, vectors[negatives]) + _TIE


def _next_in_group(groups: I64) -> I64:
    """For each row, the next row of its group. The last gets the first, so a lone row gets itself."""
    order = np.argsort(groups, kind="stable")
    _, starts, sizes = np.unique(groups[order], return_index=True, return_counts=True)
    following = np.arange(1, len(order) + 1)
    following[starts + sizes - 1] = starts
    partners = np.empty_like(order)
    partners[order] = order[following]
    return partners
