"""Which nodes a partition trains alone, when last night's vectors are the frame.

A *settled* node has not changed. It was trained on all its arcs, and a partition alone sees only some, so it
waits for the stitch. A few are trained all the same, as *controls*, so that the gate always has the trainer's
work to judge. Some of those are held out: they start like new nodes, and must find last night's place.
"""

from dataclasses import replace

import numpy as np

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import I32, U8
from graphquilt.kernels.linalg import unit
from graphquilt.method import gate, handles, starts, tuning
from graphquilt.method.landmarks import seals_of
from graphquilt.method.subgraph import Anchors, Subgraph


def with_controls(subgraph: Subgraph, last_night: U8) -> Subgraph:
    """`last_night` has a code for each own node, which is zero unless the node is settled."""
    is_settled = quantization.has_direction(last_night)
    settled = np.flatnonzero(is_settled & (subgraph.arcs.counts() > 0)).astype(np.int32)
    controls = np.ascontiguousarray(settled[:: len(settled) // tuning.MOST_CONTROLS + 1])
    waiting = np.ones(subgraph.size, np.bool_)
    waiting[subgraph.owned] = is_settled
    waiting[controls] = False
    held_out = _hold_out(subgraph, np.ascontiguousarray(controls[::3]), last_night)
    return replace(subgraph, anchors=_as_anchors(subgraph, held_out, last_night[held_out]), waiting=waiting)


def _hold_out(subgraph: Subgraph, candidates: I32, last_night: U8) -> I32:
    """A node is a test only if its arcs to the others that have vectors would put it in its old place."""
    table = starts.known_vectors(subgraph, last_night)
    table[candidates] = 0
    arcs = subgraph.arcs.of_nodes(candidates)
    ties = arcs.where(fixed_point.has_vector(table[arcs.heads]))
    landed = unit(ties.normalised(handles.damping(subgraph.handles)).sums(table))
    targets = quantization.decode(last_night[candidates])
    anchors = subgraph.anchors
    is_fair = gate.is_in_place(
        subgraph.handles[candidates], landed, targets, anchors.frame[anchors.is_global]
    )
    return candidates[gate.choose_held_out(subgraph.handles[candidates], ties.counts() * is_fair)]


def _as_anchors(subgraph: Subgraph, held_out: I32, codes: U8) -> Anchors:
    anchors = subgraph.anchors
    others = ~np.isin(anchors.rows, held_out)
    seals = seals_of(subgraph.handles[held_out], quantization.decode(codes))
    return Anchors(
        rows=np.append(anchors.rows[others], held_out),
        codes=np.vstack([anchors.codes[others], codes]),
        seals=np.append(anchors.seals[others], seals),
        held_out=np.append(anchors.held_out[others], np.ones(len(held_out), np.bool_)),
        is_global=np.append(anchors.is_global[others], np.zeros(len(held_out), np.bool_)),
        links=anchors.links,
    )
