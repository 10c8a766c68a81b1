"""Telling which nodes' edges have changed since last night, without moving or keeping the edges.

A node's *signature* is a MinHash: for each of four hash functions, the least hash of any of its edges. A
minimum does not depend on order, so each split of the input signs its own edges, and the shard merges them.
Each lane of two signatures agrees with a probability that is the share of edges that the two sets have in
common. So the more of its edges a node has changed, the likelier it is to be noticed tonight.

A signature says how much has changed. Whether anything has is told by a node's *checksum*, which is the sum
of its edges' hashes. Its lowest bits ignore the weights, and so tell whether only those have changed.
"""

from typing import Annotated, TypeAlias

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels.columns import F32, I32, I64, U8, Mask, Width
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.grouping import take
from graphquilt.kernels.randomness import mix
from graphquilt.kernels.simd import prefetch_item

LANES = 4
Signatures: TypeAlias = Annotated[U8, Width(LANES)]

_AHEAD = 64
_BITS_OF_ONE = 127 << 23
_LANE_BITS = 31
"""The least of n hashes is about 2^bits / n, so a lane must have more bits than a hub's degree has."""
_DROPPED_BITS = 20
"""Of a float's 23 bits of fraction. Eight steps for each of a lane's 31 octaves then fit in a byte."""
NO_EDGES = 255
"""Every lane of a node that training saw no edge of."""
_GROWTH = 1 / 8
"""A degree that moves by more than this share is a change, whatever the signature says."""
_BITS_WITHOUT_WEIGHTS = (1 << 24) - 1


@inline
def _signature(bits: int) -> int:
    """That of a single edge with this hash, as four bytes.

    Each is the upper bits of a float, so it rises like a logarithm, which suits a minimum of many.
    """
    signature = 0
    for lane in range(LANES):
        value = np.float32((mix(bits, lane) >> (63 - _LANE_BITS)) + 1)
        byte = (int(value.view(np.int32)) - _BITS_OF_ONE) >> _DROPPED_BITS
        signature |= byte << (8 * lane)
    return signature


@kernel("u4[:, ::1](i8[::1], i8[::1], i8[::1])")
def _sign_ends(seeds: I64, sources: I64, targets: I64) -> NDArray[np.uint32]:
    signatures = np.empty((2, len(seeds)), np.uint32)
    of_sources = signatures[0]
    of_targets = signatures[1]
    for edge in range(len(seeds)):
        bits = mix(mix(seeds[edge], sources[edge]), targets[edge])
        of_sources[edge] = _signature(bits)
        of_targets[edge] = _signature(~bits)
    return signatures


def sign(ends: I32, hashes: I64, seeds: I64, relations: I32, weights: F32, nodes: int) -> U8:
    """A signature for each node. Edge i joins the nodes ends[:, i], whose keys have the hashes[:, i].

    `seeds` are of the relations' names. An edge whose weight has doubled or halved counts as another edge.
    """
    seeds = take(seeds, relations)  # A lookup inside the kernel would stop it from using SIMD.
    seeds += weights.view(np.int32) >> 23
    parts = _sign_ends(seeds, hashes[0], hashes[1])
    return merge(parts.view(np.uint8).reshape(-1, LANES), ends.ravel(), nodes)


@kernel("u1[:, ::1](u1[:, ::1], i4[::1], i8)")
def merge(parts: U8, node_of_part: I32, nodes: int) -> U8:
    """Each node's signature, from those of parts of its edges."""
    signatures = np.full((nodes, LANES), NO_EDGES, np.uint8)
    words = parts.ravel().view(np.uint32)
    merged = signatures.ravel().view(np.uint32)
    for part, node in enumerate(node_of_part):
        prefetch_item(merged, node_of_part[min(part + _AHEAD, len(parts) - 1)])
        least = 0
        for lane in range(LANES):
            lane_bits = 255 << (8 * lane)
            least |= min(merged[node] & lane_bits, words[part] & lane_bits)
        merged[node] = least
    return signatures


def checksums(
    ends: I32, hashes: I64, seeds: I64, relations: I32, weights: F32, lifts: I32, nodes: int
) -> I64:
    """A checksum for each node, from what `sign` takes. Those of parts of a node's edges add up."""
    exact = weights.view(np.int32).astype(np.int64)
    if len(lifts):
        exact -= lifts.astype(np.int64) << 23
    return _sum_edges(ends, hashes[0], hashes[1], take(seeds, relations), exact, nodes)


@inline
def _spliced(upper: int, lower: int) -> int:
    return upper & ~_BITS_WITHOUT_WEIGHTS | lower & _BITS_WITHOUT_WEIGHTS


@kernel("i8[::1](i4[:, :], i8[::1], i8[::1], i8[::1], i8[::1], i8)")
def _sum_edges(ends: I32, sources: I64, targets: I64, seeds: I64, weights: I64, nodes: int) -> I64:
    sums = np.zeros(nodes, np.uint64)
    for edge in range(len(seeds)):
        plain = mix(mix(seeds[edge], sources[edge]), targets[edge])
        weighed = mix(plain, weights[edge])
        sums[ends[0, edge]] += np.uint64(_spliced(weighed, plain))
        sums[ends[1, edge]] += np.uint64(_spliced(mix(weighed, 1), mix(plain, -1)))
    return sums.view(np.int64)


def have_other_edges(checksums_before: I64, checksums: I64) -> Mask:
    """Whether each node has gained or lost any edge. Its weights do not count."""
    return np.asarray((checksums_before ^ checksums) & _BITS_WITHOUT_WEIGHTS != 0)


def are_untrained(signatures: U8) -> Mask:
    return np.asarray(signatures[:, 0] == NO_EDGES)


def agreeing_lanes(before: U8, after: U8) -> I64:
    return np.asarray(np.count_nonzero(before == after, axis=1))


def have_changed(agreeing: I64, degrees_before: I64, degrees: I64) -> Mask:
    """Whether each node's edges are noticeably other than they were."""
    return np.asarray((agreeing < LANES) | (np.abs(degrees - degrees_before) > _GROWTH * degrees_before))


def baselines(signatures: U8, degrees: I64) -> I64:
    """Each node's signature and degree in one number, which is never zero."""
    words = np.ascontiguousarray(signatures).view(np.int32).ravel().astype(np.int64)
    return np.asarray(words << 32 | degrees.clip(max=(1 << 31) - 1) << 1 | 1)


def have_left(baselines: I64, signatures: U8, degrees: I64) -> Mask:
    """Whether each node has a baseline, and has changed since then."""
    before = (baselines >> 32).astype(np.int32).view(np.uint8).reshape(-1, LANES)
    changed = have_changed(agreeing_lanes(before, signatures), (baselines & 0xFFFFFFFF) >> 1, degrees)
    return np.asarray(changed & (baselines != 0) & (degrees > 0))


def have_kept_their_place(agreeing: I64, degrees_before: I64, degrees: I64) -> Mask:
    """Whether most of each node's edges are as they were, so that last night's vector still tells of it."""
    return np.asarray(
        (2 * agreeing >= LANES) & (degrees < 2 * degrees_before) & (degrees_before < 2 * degrees)
    )
