"""Telling where a tight, isolated group of vectors ends. journal/groups.md has the figures behind it."""

import math
from typing import Final, NamedTuple

import numpy as np

from graphquilt.kernels.columns import F32, F64, I64, Mask

SMALLEST: Final = 3
OUTSIDERS: Final = 12
"""A group is set against so many of the nodes that are nearest to it."""
_SHARE_OF_GAP_IN_CUT: Final = 0.6
_SHARE_OF_GAP_IN_SCORE: Final = 0.4
_MOST_MERIT_OF_A_GAP: Final = 4
"""A town or a taste is tight and isolated too, but fades out, where a ring ends in a gap."""
_DROP_FOR_SCORE: Final = 0.8
_MOST_ROUNDS: Final = 8


def may_be_members(cosines: F32, min_score: float) -> Mask:
    """For each row of a node's nearest: whether some first ones are far nearer than those after them."""
    known = np.pad(
        np.nan_to_num(cosines, neginf=0), ((0, 0), (0, max(SMALLEST + OUTSIDERS - cosines.shape[1], 0)))
    )
    sums = known.cumsum(axis=1, dtype=np.float64)[:, SMALLEST - 2 :]
    inside = sums[:, :-OUTSIDERS]
    fellows = SMALLEST - 1 + np.arange(inside.shape[1])
    drops = inside / fellows - (sums[:, OUTSIDERS:] - inside) / OUTSIDERS
    return np.asarray(drops.max(axis=1) >= _DROP_FOR_SCORE * min_score)


class Cut(NamedTuple):
    members: I64
    """Rows, the surest first."""
    first_outsider: int
    cosines: F64
    """Each row's mean with the members, other than itself."""
    inside: float
    outside: float
    score: float


def settle(vectors: F32, doubts: F64, members: I64, *, is_fixed: bool = False) -> Cut:
    """From two or more of these rows, move to the best group around them. There must be rows to spare.

    One stray edge moves a node with few edges far. So each row's cosine counts for less by its *doubt*,
    which is the share of its edges that one of them makes. A group that `is_fixed` is only measured.
    """
    rounded = np.rint(vectors.astype(np.float64) * 2**16) / 2**16  # Products are then exact on any processor.
    squares = np.vecdot(rounded, rounded)
    outsiders = min(OUTSIDERS, max(len(vectors) // 4, 1))
    sizes = np.arange(SMALLEST, len(vectors) - outsiders + 1)
    if is_fixed:
        outsiders, sizes = min(outsiders, len(vectors) - len(members)), np.array([len(members)])

    def cosines_with(rows: I64) -> F64:
        own = np.bincount(rows, minlength=len(vectors))
        return np.asarray((rounded @ rounded[rows].sum(axis=0) - own * squares) / (len(rows) - own))

    for _ in range(_MOST_ROUNDS):
        evidence = cosines_with(members) - doubts
        order = np.argsort(-evidence, kind="stable")
        if is_fixed:
            order = order[np.argsort(~np.isin(order, members), kind="stable")]
        sums = rounded[order].cumsum(axis=0)
        within, with_outsiders = sums[sizes - 1], sums[sizes - 1 + outsiders]
        inside = (np.vecdot(within, within) - squares[order].cumsum()[sizes - 1]) / (sizes * (sizes - 1))
        outside = np.vecdot(within, with_outsiders - within) / (sizes * outsiders)
        gaps = evidence[order[sizes - 1]] - evidence[order[sizes]]
        merits = _SHARE_OF_GAP_IN_CUT * gaps + (1 - _SHARE_OF_GAP_IN_CUT) * (inside - outside)
        best = int(np.argmax(merits * np.sqrt(1 - 2 / sizes)))  # A few nodes are often alike by chance.
        before, members = members, order[: sizes[best]]
        if set(before) == set(members):
            break
    merit = _SHARE_OF_GAP_IN_SCORE * gaps[best] + (1 - _SHARE_OF_GAP_IN_SCORE) * (inside - outside)[best]
    merit = min(merit, _MOST_MERIT_OF_A_GAP * gaps[best])
    return Cut(
        members=members,
        first_outsider=int(order[len(members)]),
        cosines=cosines_with(members),
        inside=float(inside[best]),
        outside=float(outside[best]),
        score=float(merit * math.sqrt(1 - 2 / len(members)) * (1 - doubts[members].mean())),
    )
