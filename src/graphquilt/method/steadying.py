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
from graphquilt.kernels.columns import F32, I8, I64, U8, Mask
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.fixed_point import SCALE
from graphquilt.kernels.linalg import add_scaled, dot, inverse_length, lengths, row_dots, scratch, set_scaled
from graphquilt.method import handles, tuning
from graphquilt.method.arcs import Arcs
from graphquilt.method.pulls import PULLS, PlainPulls, Pulls, sum_moving
from graphquilt.settings import DIMENSION


def steady(codes: U8, last_night: U8, rewired: Mask, nodes: I64, arcs: Arcs, table: I8) -> None:
    """Change the `codes` of one partition's own nodes in place. `last_night` is zero for a changed node.

    A node whose weights alone are new is not `rewired`. The `table` has the neighbours in other partitions.
    """
    is_own = np.arange(arcs.nodes + 1) < arcs.nodes
    pulls = Pulls.of(arcs.normalised(handles.damping(nodes)), table, moves=is_own)[:]
    before = fixed_point.from_codes(last_night)
    has_stayed = _take_back(codes, before, rewired, pulls)
    is_quiet = has_stayed & ~rewired
    tonight = fixed_point.from_codes(codes)
    before[~is_quiet] = tonight[~is_quiet]
    gains = _fits(pulls, tonight, is_quiet) - _fits(pulls, before, is_quiet)
    # A node that has gone far with the same edges was in the wrong place, and may have misled those near it.
    misled = _shares(pulls, _shares(pulls, (~has_stayed & ~rewired).astype(np.float32)))
    is_content = (gains < tuning.CLEAR_GAIN_OF_FIT) & (misled <= tuning.BEARABLE_SHARE_OF_MISPLACED_NODES)
    memory, _ = quantization.parts(last_night)
    weights = np.float32(tuning.MEMORY_OF_A_QUIET_NODE) / lengths(memory).clip(min=1)
    _add(codes, weights * (is_quiet & is_content), memory)


def _take_back(codes: U8, before: I8, rewired: Mask, pulls: PlainPulls) -> Mask:
    """Returns the nodes that have stayed near their old vectors."""
    moves = fixed_point.from_codes(codes)
    has_stayed = row_dots(moves, before) > tuning.LEAST_COSINE_OF_A_QUIET_NODE * SCALE**2
    moves -= before  # This fits in a byte for each node that has stayed.

    # Both one hop and two, since a node's neighbours may all be of another type, and move otherwise.
    everyone = np.ones(len(codes), np.bool_)
    near, has_near = _means(pulls, moves, among=has_stayed & ~rewired, wanted=everyone)
    far, has_far = _means(pulls, near, among=has_near, wanted=everyone)
    back = np.float32(-1 / SCALE)
    _add(codes, back * has_stayed * (2 - (has_near & has_far).astype(np.float32)), _halfway(near, far))

    # The others were trained among the wandered vectors, and must come along. But each has dragged the nodes
    # around it, and to go back with those would hide an account that is taken over. So it looks farther.
    for left in reversed(range(tuning.FURTHER_HOPS_OF_A_CHANGED_NODE)):
        far, has_far = _means(pulls, far, has_far & has_stayed, wanted=has_stayed if left else ~has_stayed)
    _add(codes, back * (has_far & ~has_stayed), far)
    return has_stayed


@kernel("i1[:, ::1](i1[:, ::1], i1[:, ::1])")
def _halfway(a: I8, b: I8) -> I8:
    """Overwrites `a`. A half is rounded to the even number, so that nothing drifts one way."""
    for row in range(len(a)):
        for k in range(DIMENSION):
            both = np.int16(a[row, k] + b[row, k])
            a[row, k] = (both + (both >> 1 & 1)) >> 1
    return a


@kernel("void(u1[:, ::1], f4[::1], i1[:, ::1])")
def _add(codes: U8, factors: F32, others: I8) -> None:
    """Add factors[i] * others[i] to the direction of each code whose factor is not zero."""
    integers, scales = codes.view(np.int8), codes.view(np.float32)[:, -1]
    vector = scratch(1, DIMENSION)
    for row in np.arange(len(codes))[factors != 0]:
        set_scaled(vector, 0, inverse_length(integers, row), integers, row)
        add_scaled(vector, 0, factors[row], others, row)
        scales[row] = quantization.encode_row(integers, row, vector, 0) * inverse_length(vector, 0)


@kernel(f"f4[::1]({PULLS}, i1[:, ::1], b1[::1])")
def _fits(pulls: PlainPulls, own: I8, wanted: Mask) -> F32:
    """Each wanted node's mean cosine with its neighbours."""
    fits = np.zeros(len(own), np.float32)
    sums = scratch(1, DIMENSION)
    for node in np.arange(len(wanted))[wanted]:
        inner = sum_moving(sums, 0, own, pulls, node) * dot(sums, 0, own, node)
        fits[node] = (inner + dot(pulls[-1], node, own, node)) / SCALE**2
    return fits


@kernel(f"f4[::1]({PULLS}, f4[::1])")
def _shares(pulls: PlainPulls, values: F32) -> F32:
    """Each node's mean of the values of its neighbours in the partition."""
    bounds, heads, weights, _, _ = pulls
    means = np.empty_like(values)
    for node in range(len(values)):
        total, whole = np.float32(0), 0
        for four in range(bounds[node], bounds[node + 1], 4):
            for i in range(4):
                arc = np.uint64(four + i)
                total += np.float32(weights[arc]) * values[np.uint32(heads[arc])]
                whole += weights[arc]
        means[node] = total / max(whole, 1)
    return means


@kernel(f"Tuple((i1[:, ::1], b1[::1]))({PULLS}, i1[:, ::1], b1[::1], b1[::1])")
def _means(pulls: PlainPulls, table: I8, among: Mask, wanted: Mask) -> tuple[I8, Mask]:
    """Each wanted node's mean over its neighbours that are `among` these, and whether it has any.

    The other rows of the table are cleared.
    """
    bounds, heads, weights, _, _ = pulls
    for row in np.flatnonzero(~among):
        table[row] = 0
    means = scratch(len(table), DIMENSION // 4).view(np.int8)
    has_any = np.zeros(len(table), np.bool_)
    sums = scratch(1, DIMENSION)
    counts = among.view(np.uint8)
    for node in np.arange(len(wanted))[wanted]:
        sum_moving(sums, 0, table, pulls, node)
        whole = 0
        for four in range(bounds[node], bounds[node + 1], 4):
            for i in range(4):
                arc = np.uint64(four + i)
                whole += int(weights[arc] * counts[np.uint32(heads[arc])])
        fixed_point.set_row(means, node, 1 / (SCALE * max(whole, 1)), sums, 0)
        has_any[node] = whole > 0
    return means, has_any
