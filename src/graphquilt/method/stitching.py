"""The two averages over neighbours that come before and after the stitch's training."""

import numpy as np

from graphquilt.kernels import elementary
from graphquilt.kernels.columns import F32, I64
from graphquilt.kernels.linalg import unit
from graphquilt.method import handles
from graphquilt.method.arcs import Arcs
from graphquilt.method.handles import DEGREES
from graphquilt.method.model import Model, Objective, in_blocks

_OWN_WEIGHT = np.float32(0.125)
_RELIABILITY = (elementary.power(DEGREES, 0.75) / (DEGREES + 20)).astype(np.float32)
"""By grade. A neighbour with few edges has an uncertain vector, and one with very many an unspecific one."""
_SMOOTHING = (3 / DEGREES).astype(np.float32)
"""By grade, how much of its neighbours' mean is added to a node's vector."""


def blend(model: Model, objective: Objective) -> None:
    """Move each node most of the way to the mean of its neighbours, many of which it has not seen before."""
    own = np.arange(objective.arcs.nodes, dtype=np.int32)
    model.set(own, _OWN_WEIGHT * model.vectors[own] + unit(model.neighbour_sums(objective.arcs)))


def smoothed(model: Model, nodes: I64, arcs: Arcs) -> F32:
    """The vectors to publish. A node with few edges is placed better by its neighbours than by training."""
    grades = handles.grades(nodes)
    means = model.neighbour_sums(arcs.normalised(_RELIABILITY.take(grades)))
    means *= _SMOOTHING.take(grades[: arcs.nodes])[:, None]
    means += model.vectors[: arcs.nodes]
    for rows in in_blocks(np.arange(arcs.nodes, dtype=np.int32)):
        means[rows] = unit(means[rows])
    return means
