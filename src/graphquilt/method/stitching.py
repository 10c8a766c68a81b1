"""The two averages over neighbours that come before and after the stitch's training."""

import numpy as np

from graphquilt.kernels import elementary, quantization
from graphquilt.kernels.columns import F32, I64, U8
from graphquilt.kernels.linalg import multiply, unit
from graphquilt.method import handles
from graphquilt.method.arcs import Arcs
from graphquilt.method.handles import DEGREES
from graphquilt.method.model import Model, Objective, in_blocks

_OWN_WEIGHT = 0.05
_RELIABILITY = (elementary.power(DEGREES, 0.75) / (DEGREES + 20)).astype(np.float32)
"""By grade. A neighbour with few edges has an uncertain vector, and one with very many an unspecific one."""
_SMOOTHING = (2.7 / DEGREES).astype(np.float32)
"""By grade, how much of its neighbours' mean is added to a node's vector."""


def blend(model: Model, objective: Objective) -> None:
    """Move each node most of the way to the mean of its neighbours, many of which it has not seen before."""
    own = np.arange(objective.arcs.nodes, dtype=np.int32)
    model.move_towards_neighbours(objective.arcs, own, _OWN_WEIGHT)


def smoothed(model: Model, nodes: I64, arcs: Arcs, rotation: F32 | None = None) -> U8:
    """The codes to publish. A node with few edges is placed better by its neighbours than by training."""
    grades, codes = handles.grades(nodes), np.empty((arcs.nodes, quantization.WIDTH_8), np.uint8)
    reliable = arcs.normalised(_RELIABILITY.take(grades))
    for rows in in_blocks(np.arange(arcs.nodes, dtype=np.int32)):
        vectors = model.neighbour_sums(reliable.of_nodes(rows))
        vectors *= _SMOOTHING.take(grades[rows])[:, None]
        vectors += model.vectors(rows)
        unit(vectors, in_place=True)
        codes[rows] = quantization.encode(vectors if rotation is None else multiply(vectors, rotation))
    return codes
