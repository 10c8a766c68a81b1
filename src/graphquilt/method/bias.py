"""The bias that turns a cosine into a recommender's score.

Training draws negatives in proportion to their popularity, so a cosine says how well a target fits a source
with popularity divided out. Adding the target's bias puts the popularity back.
"""

import numpy as np

from graphquilt.kernels.columns import F32, I64
from graphquilt.kernels.elementary import log

TEMPERATURE = 0.125
"""A cosine that is higher by this much makes an edge e times as likely."""
_CROWDING = 0.9
_CALIBRATED_NODES = 1e6
"""Training treats a larger graph as if it had about so many nodes: see `schedules.Step`."""
_NEIGHBOURS_COSINE = 0.6
"""Roughly how much higher a node's cosine is with its neighbours than with strangers."""


def base_bias(log_z: F32) -> F32:
    """The part of the bias that is not degree. `log_z` is the trainer's estimate for each node.

    A node in a crowded region has a high cosine with many others, so each of those says less about it.
    """
    return np.asarray(-_CROWDING * TEMPERATURE * log_z.clip(min=-1), np.float32)


def ranking_temperature(nodes: int) -> float:
    """The cosine that is worth a factor of e in a target's popularity, in a graph of so many nodes.

    In a graph that is k times larger, a neighbour is k times likelier than a stranger. But its cosine is no
    higher, so each unit of cosine stands for more. With the trainer's own temperature, the best sellers of a
    huge catalogue would outrank everything that a shopper likes.
    """
    growth = float(log(np.array([max(nodes / _CALIBRATED_NODES, 1)]))[0])
    return round(1 / (1 / TEMPERATURE + growth / _NEIGHBOURS_COSINE), 4)


def bias(degrees: I64, base_bias: F32, temperature: float) -> F32:
    """Each node's bias, given its degree overall or in one relation. Every processor gives the same bits."""
    return (temperature * (log(1 + degrees) + base_bias / TEMPERATURE)).astype(np.float32)
