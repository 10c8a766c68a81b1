"""Taking back the part of a night's movement that means nothing.

The loss depends only on cosines, and in 128 dimensions a group of nodes can go far without changing any that
matter. So each group wanders, in its own way, and a tight one such as a ring wanders fastest. No rotation of
the whole space undoes that. But nodes that have last night's edges show where their surroundings have
wandered to, and moving everything there back by as much changes little within the group.

What is left is mostly the noise of training, which would still add up over the weeks. So such a node takes
only a tiny part of it, unless tonight's vector fits its neighbours clearly better than last night's.
"""

import numpy as np

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, F64, I8, I32, I64, U8, Mask
from graphquilt.kernels.linalg import row_dots, unit
from graphquilt.method import handles, tuning
from graphquilt.method.arcs import Arcs
from graphquilt.method.model import in_blocks


def steady(codes: U8, last_night: U8, rewired: Mask, nodes: I64, arcs: Arcs, table: I8) -> None:
    """Change the `codes` of one partition's own nodes in place. `last_night` is zero for a changed node.

    A node whose weights alone are new is not `rewired`. The `table` has the neighbours in other partitions.
    """
    inner = arcs.where(arcs.heads < arcs.nodes)
    has_stayed = _take_back(codes, last_night, rewired, nodes, inner)
    is_quiet = has_stayed & ~rewired
    damping = handles.damping(nodes)
    weighed = arcs.normalised(damping)
    if_kept = np.where(is_quiet[:, None], last_night, codes)
    gains = _fits(codes, weighed, table) - _fits(if_kept, weighed, table)
    # A node that has gone far with the same edges was in the wrong place, and may have misled those near it.
    misled = _shares_two_hops_away(inner.normalised(damping), among=~has_stayed & ~rewired)
    is_content = (gains < tuning.CLEAR_GAIN_OF_FIT) & (misled <= tuning.BEARABLE_SHARE_OF_MISPLACED_NODES)
    for rows in in_blocks(np.flatnonzero(is_quiet & is_content).astype(np.int32)):
        memory = np.float32(tuning.MEMORY_OF_A_QUIET_NODE) * _vectors(last_night, rows)
        codes[rows] = quantization.encode(unit(_vectors(codes, rows) + memory))


def _fits(codes: U8, arcs: Arcs, table: I8) -> F32:
    """Each node's mean cosine with its neighbours."""
    blocks = in_blocks(np.arange(arcs.nodes, dtype=np.int32))
    own = fixed_point.empty_table(arcs.nodes)
    for rows in blocks:
        fixed_point.set_rows(own, rows, _vectors(codes, rows))
    fits = np.empty(arcs.nodes, np.float32)
    is_own = np.ones(arcs.nodes, np.bool_)
    for rows in blocks:
        inner, outer = arcs.of_nodes(rows).split(is_own)
        fits[rows] = row_dots(_vectors(codes, rows), inner.sums(own) + outer.sums(table))
    return fits


def _shares_two_hops_away(arcs: Arcs, among: Mask) -> F64:
    """For each node, the chance that a walk of two steps ends `among` these."""
    tails = arcs.tails()
    near = np.bincount(tails, arcs.weights * among.take(arcs.heads), arcs.nodes)
    return np.asarray(np.bincount(tails, arcs.weights * near.take(arcs.heads), arcs.nodes), np.float64)


def _take_back(codes: U8, last_night: U8, rewired: Mask, nodes: I64, arcs: Arcs) -> Mask:
    """Returns the nodes that have stayed near their old vectors."""
    moves = fixed_point.empty_table(arcs.nodes)
    has_stayed = np.empty(arcs.nodes, np.bool_)
    for rows in in_blocks(np.arange(arcs.nodes, dtype=np.int32)):
        tonight = _vectors(codes, rows)
        before = _vectors(last_night, rows)
        has_stayed[rows] = row_dots(tonight, before) > tuning.LEAST_COSINE_OF_A_QUIET_NODE
        fixed_point.set_rows(moves, rows, tonight - before)
    is_quiet = has_stayed & ~rewired

    # Both one hop and two, since a node's neighbours may all be of another type, and move otherwise.
    near, has_near = _means(arcs, nodes, moves, among=is_quiet)
    far, has_far = _means(arcs, nodes, near, among=has_near)
    shares = 1 / np.maximum(has_near.astype(np.float32) + has_far, 1)
    for rows in in_blocks(np.flatnonzero(has_stayed).astype(np.int32)):
        wandered = fixed_point.as_floats(near[rows]) + fixed_point.as_floats(far[rows])
        codes[rows] = quantization.encode(unit(_vectors(codes, rows) - shares[rows, None] * wandered))

    # The others were trained among the wandered vectors, and must come along. But each has dragged the nodes
    # around it, and to go back with those would hide an account that is taken over. So it looks farther.
    for _ in range(tuning.FURTHER_HOPS_OF_A_CHANGED_NODE):
        far, has_far = _means(arcs, nodes, far, among=has_far & has_stayed)
    for rows in in_blocks(np.flatnonzero(~has_stayed & has_far).astype(np.int32)):
        codes[rows] = quantization.encode(unit(_vectors(codes, rows) - fixed_point.as_floats(far[rows])))
    return has_stayed


def _vectors(codes: U8, rows: I32) -> F32:
    return unit(quantization.decode(codes[rows]), in_place=True)


def _means(arcs: Arcs, nodes: I64, table: I8, among: Mask) -> tuple[I8, Mask]:
    """Each node's mean over its neighbours that are `among` these, and whether it has any."""
    arcs = arcs.where(among.take(arcs.heads)).normalised(handles.damping(nodes))
    means = fixed_point.empty_table(arcs.nodes)
    for rows in in_blocks(np.arange(arcs.nodes, dtype=np.int32)):
        fixed_point.set_rows(means, rows, arcs.of_nodes(rows).sums(table))
    return means, arcs.counts() > 0
