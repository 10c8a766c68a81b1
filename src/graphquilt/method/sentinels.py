"""The test that needs no probes: whether a partition's vectors carry on from some that have passed the gate.

A *sentinel* is a sampled node, with its vector and the mean of its neighbours' from before a round of
training. Afterwards it should be nearer to one of those than the other sentinels are. Noise, a shuffle, a
rotation and a collapse all score about 1, whatever the graph's shape and however small the partition is.

Nothing mends what the last round spoils, so there every node is also followed by itself: see `wrecked`.
"""

from typing import NamedTuple, Self

import numpy as np

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I8, I32, I64, U8, Mask
from graphquilt.kernels.linalg import multiply, row_dots, unit
from graphquilt.kernels.top_k import Targets
from graphquilt.method import handles, routing, tuning
from graphquilt.method.arcs import Arcs
from graphquilt.method.model import Model

_MOST_SENTINELS = 1024
_CLEARLY_NEARER = 0.4
_ASTRAY_BY_CHANCE = 3
"""So many do not count, or one odd node would fail a tiny partition."""
_FEW_ADRIFT = 8
_SHARE_ADRIFT = 0.001
"""So many nodes may have moved together: a sound pair or a chain's end may, in a huge graph."""


class Sentinels(NamedTuple):
    rows: I32
    has_arcs: Mask
    own: F32
    around: F32

    @classmethod
    def of(cls, model: Model, nodes: I64, arcs: Arcs, among: I32) -> Self:
        """Nodes without arcs never move and would hide what befell the others, so they are sampled apart."""
        has_arcs = arcs.counts() > 0
        groups = among[has_arcs[among]], among[~has_arcs[among]]
        rows = np.concatenate([group[:: len(group) // _MOST_SENTINELS + 1] for group in groups])
        around = arcs.of_nodes(rows).normalised(handles.damping(nodes)).sums(model.table)
        return cls(rows, has_arcs[rows], model.vectors(rows), unit(around))

    def turned(self, rotation: F32) -> Self:
        return self._replace(own=multiply(self.own, rotation), around=multiply(self.around, rotation))

    def error(self, codes: U8) -> float:
        """`codes` has a row for each of the partition's nodes, in eight bits a number or in four."""
        now = self._vectors(codes)
        errors = [
            min(distance(now[group], self.own[group]), distance(now[group], self.around[group]))
            for group in (self.has_arcs, ~self.has_arcs)
            if group.any()
        ]
        return max(errors, default=0)

    def share_astray(self, codes: U8) -> float:
        """The share that are near neither of their vectors, or clearly nearer to another's."""
        now = self._vectors(codes)
        nearest = np.maximum(row_dots(now, self.own), row_dots(now, self.around))
        everyone = Targets(quantization.encode(self.own), np.zeros(len(now), np.float32), np.arange(len(now)))
        anyones = routing.best(now, everyone, 1)[1][:, 0]
        is_astray = ~(nearest >= (anyones - _CLEARLY_NEARER).clip(min=tuning.MARGIN_AFTER_TRAINING))
        return max(
            float(is_astray[group].sum() - _ASTRAY_BY_CHANCE) / max(int(group.sum()), 1)
            for group in (self.has_arcs, ~self.has_arcs)
        )

    def _vectors(self, codes: U8) -> F32:
        theirs = codes[self.rows]
        if codes.shape[1] == quantization.WIDTH_8:
            return unit(quantization.decode(theirs))
        return unit(fixed_point.as_floats(fixed_point.from_coarse(theirs)))


def wrecked(before: I8, after: I8, model: Model, pulls: F32, arcs: Arcs, among: I32) -> I32:
    """Those of these rows that are now near neither their own vectors nor their neighbours in the model.

    A sound node stays, or moves towards its neighbours, each of which `pulls` it by so much.
    A random vector is so near to either once in 10^9.
    Nodes that were wrecked alike are near one another. So all but a few must have followed one that stayed.
    """

    def far_from_neighbours(rows: I32, ignored: I32) -> I32:
        theirs = arcs.of_nodes(rows).normalised(pulls)
        around = unit(theirs.where(~np.isin(theirs.heads, ignored)).sums(model.table))
        return rows[~(row_dots(unit(fixed_point.as_floats(after[rows])), around) > tuning.NEAR_ENOUGH)]

    has_stayed = fixed_point.cosines(before, after) > tuning.NEAR_ENOUGH
    adrift = moved = among[~has_stayed[among]]
    while len(adrift) > max(_FEW_ADRIFT, _SHARE_ADRIFT * len(among)):
        if len(left := far_from_neighbours(adrift, ignored=adrift)) == len(adrift):
            return adrift
        adrift = left
    return far_from_neighbours(moved, ignored=moved[:0])


def distance(vectors: F32, before: F32) -> float:
    """How far the vectors are from their own rows of `before`, where those of the others would score 1."""
    count = len(vectors)
    matched = row_dots(vectors, before).sum(dtype=np.float64)
    every = (vectors.sum(axis=0, dtype=np.float64) * before.sum(axis=0, dtype=np.float64)).sum()
    shuffled = (every - matched) / max(count * (count - 1), 1)
    error = float((1 - matched / count) / max(1 - shuffled, tuning.LEAST_ROOM_OF_CHANCE))
    return error if np.isfinite(error) else np.inf
