"""Rotating a partition onto the frame, and measuring how well it then fits."""

from typing import NamedTuple

import numpy as np

from graphquilt.kernels.columns import F32, F64
from graphquilt.kernels.linalg import cross_products, multiply, row_dots, svd, unit
from graphquilt.method import tuning
from graphquilt.settings import DIMENSION


class Fit(NamedTuple):
    rotation: F32
    """Orthogonal; applied as vectors @ rotation."""
    rank: float
    """The effective rank of the anchors' cross-covariance: how many directions they pin down."""


def _effective_rank(singular_values: F32) -> float:
    """Of the square roots, which are spreads: 128 if all are equal, k if only k are not zero."""
    whole = singular_values.sum(dtype=np.float64)
    return float(np.square(np.sqrt(singular_values).sum(dtype=np.float64)) / whole) if whole else 0.0


def directions(vectors: F32) -> float:
    """About how many they span."""
    vectors = unit(vectors)
    _, singular_values, _ = svd(cross_products(vectors, vectors))
    return _effective_rank(singular_values)


def fit(anchors: F32, frame: F32, weights: F32) -> Fit:
    """Orthogonal Procrustes: the rotation that brings the anchors' directions closest to the frame's."""
    covariance = cross_products(unit(anchors) * weights[:, None], unit(frame))
    # Directions that no anchor reaches, as in a graph of ten nodes, are left as they are.
    ridge = np.float32(1e-5) * np.abs(covariance).max()
    if ridge == 0:
        ridge = np.float32(1)
    left, singular_values, right = svd(covariance + ridge * np.eye(DIMENSION, dtype=np.float32))
    return Fit(cross_products(left, right), _effective_rank(singular_values))


def alignment_error(fitted: Fit, held_out: F32, frame: F32, everywhere: F32) -> float | None:
    """How far the held-out anchors land from their `frame` vectors, where shuffled anchors would score 1.

    `everywhere` is a sample of the whole frame. A fit that leaves most of its directions open scores 1,
    however well the held-out anchors land: they may all lie in the few directions that the fit does fix.
    Otherwise, with no anchors held out, there is no error to give.
    """
    is_low = fitted.rank < tuning.LEAST_COVERAGE * DIMENSION
    if is_low and fitted.rank < tuning.LEAST_COVERAGE * directions(everywhere):
        return 1.0
    if not len(held_out):  # The graph is tiny, or hardly any two landmarks meet.
        return None
    missed, by_chance = _misses(multiply(held_out, fitted.rotation), frame, everywhere)
    error = float(missed.mean() / max(by_chance.mean(), tuning.LEAST_ROOM_OF_CHANCE))
    return error if np.isfinite(error) else 1.0


def distances(landed: F32, frame: F32, everywhere: F32) -> F64:
    """How far each vector is from its `frame` vector, where those from `everywhere` would score 1."""
    missed, by_chance = _misses(landed, frame, everywhere)
    return np.asarray(missed / by_chance.clip(min=tuning.LEAST_ROOM_OF_CHANCE))


def _misses(landed: F32, frame: F32, everywhere: F32) -> tuple[F64, F64]:
    """For each vector, 1 - its cosine with its own frame vector, and with a random one."""
    landed = unit(landed)
    everywhere = unit(everywhere if len(everywhere) else frame)  # A graph's only landmark may be new.
    centre = everywhere.sum(axis=0, dtype=np.float64) / max(len(everywhere), 1)
    matched = row_dots(landed, unit(frame)).astype(np.float64)
    return (1 - matched).clip(min=0), 1 - (landed * centre).sum(axis=1)
