"""Rotating a trained subgraph onto the frame, and measuring the error on which the gate decides."""

import numpy as np

from graphquilt.kernels.columns import F32
from graphquilt.kernels.linalg import multiply, row_dots
from graphquilt.method import handles, procrustes
from graphquilt.method.subgraph import Subgraph

_PROBES = 4096
_FEWEST_PROBES = 32


def _ranking_error(subgraph: Subgraph, vectors: F32) -> float:
    """Twice the share of ordinary nodes that prefer a global anchor to a neighbour: 1 if they are noise.

    The held-out anchors test only the anchors. Not every arc is a fair probe: a node need not be near the
    end of a light arc, of one among very many, or of one that it shares with a crowd.
    """
    arcs, anchors, crowd = subgraph.arcs, subgraph.anchors, len(vectors) / 8
    probes = np.arange(0, len(arcs.heads), len(arcs.heads) // _PROBES + 1)
    tails, heads = np.searchsorted(arcs.bounds, probes, side="right") - 1, arcs.heads[probes]
    fair = (arcs.weights[probes] > 0.5) & (arcs.counts()[tails] < min(crowd, 128))
    fair &= (handles.degrees(subgraph.handles[heads]) < crowd) & ~subgraph.mask(anchors.rows)[tails]
    if fair.sum() < _FEWEST_PROBES:
        return 0.0
    nodes, neighbours = vectors[tails[fair]], vectors[heads[fair]]
    negatives = vectors[np.resize(anchors.rows[anchors.is_global], len(nodes))]
    return float(2 * np.mean(row_dots(nodes, neighbours) <= row_dots(nodes, negatives)))


def align(subgraph: Subgraph, vectors: F32) -> tuple[F32, float]:
    """The owned nodes' vectors in the frame's space, and the alignment error."""
    rows, frame, held_out = subgraph.anchors.rows, subgraph.anchors.frame, subgraph.anchors.held_out
    arcs_in = np.bincount(subgraph.arcs.heads, minlength=len(vectors))[rows[~held_out]]
    fitted = procrustes.fit(
        vectors[rows[~held_out]], frame[~held_out], np.sqrt(1 + arcs_in).astype(np.float32)
    )
    error = procrustes.alignment_error(
        fitted, vectors[rows[held_out]], frame[held_out], everywhere=frame[subgraph.anchors.is_global]
    )
    rotated = multiply(vectors[subgraph.owned], fitted.rotation)
    if not np.isfinite(rotated).all():
        return rotated, 1.0
    return rotated, max(error, _ranking_error(subgraph, vectors))
