"""Samples of the nodes that last night had too, with the vectors that they had then.

They are taken before any training, because no later step may read the previous run: see `history`.
"""

import numpy as np

from graphquilt.kernels.columns import I32, I64, Columns, Mask
from graphquilt.kernels.quantization import Codes8
from graphquilt.pipeline.history import NEW, History


class Returning(Columns):
    """Some nodes that have edges, and that last night had too."""

    numbers: I64
    codes: Codes8
    """Last night's."""


class Whereabouts(Columns):
    """What a partition must know of its members' last night. It travels with their arcs: see `History`."""

    shards: I32
    tables: I32
    rows: I32
    changed: Mask
    rewired: Mask
    forgetting: Mask
    wiped: Mask
    uprooted: Mask
    settled: Mask
    types: I32
    returning: Mask
    """Whether it has edges, and had some last night."""

    @classmethod
    def of_shard(cls, shard: int, history: History, types: I32, has_edges: Mask) -> "Whereabouts":
        known = {
            name: column for name, column in vars(history).items() if name in Whereabouts.__annotations__
        }
        return cls(
            **known, shards=np.full_like(types, shard), types=types, returning=can_drift(history, has_edges)
        )


def can_drift(history: History, has_edges: Mask) -> Mask:
    """Nodes without edges never move, so a catalogue full of them would hide what befell the others.

    A node that is trained for the first time leaves a makeshift vector, which is no drift.
    """
    return np.asarray((history.rows != NEW) & has_edges & ~history.was_idle)


def evenly(ranks: I64, most: int) -> I64:
    return ranks[:: len(ranks) // most + 1]
