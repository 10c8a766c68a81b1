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

from graphquilt.kernels.columns import I32, I64, U8, Mask, Width
from graphquilt.kernels.compiling import inline
from graphquilt.kernels.randomness import derive, mix
from graphquilt.kernels.simd import least_bytes
from graphquilt.method.weights import OCTAVE

LANES = 4
Signatures: TypeAlias = Annotated[U8, Width(LANES)]

_BITS_OF_ONE = 127 << 23
_LANE_BITS = 31
"""The least of n hashes is about 2^bits / n, so a lane must have more bits than a hub's degree has."""
_DROPPED_BITS = 20
"""Of a float's 23 bits of fraction. Eight steps for each of a lane's 31 octaves then fit in a byte."""
NO_EDGES = 255
"""Every lane of a node that training saw no edge of."""
EMPTY = (1 << 8 * LANES) - 1
_GROWTH = 1 / 8
"""A degree that moves by more than this share is a change, whatever the signature says."""
_BITS_WITHOUT_WEIGHTS = (1 << 24) - 1


def seed_of(relation: str) -> int:
    """Of its edges' hashes, however those are weighed. Stored signatures depend on these very words."""
    return derive(relation, "tempered", 1.0)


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


@inline
def merged(one: int, other: int) -> int:
    """The signature of two sets of edges together."""
    return int(least_bytes(one, other))


@inline
def _spliced(upper: int, lower: int) -> int:
    return upper & ~_BITS_WITHOUT_WEIGHTS | lower & _BITS_WITHOUT_WEIGHTS


@inline
def of_arcs(
    seeds: I64, tails: I64, heads: I64, kinds: I32, logarithms: I32, signed: I64, summed: I64
) -> None:
    """Fill in each arc's signature and checksum. The seeds are the relations', and the ends hashes of keys.

    For a signature, an edge whose weight has doubled or halved is another edge. Each loop is only one hash
    deep, since a processor cannot overlap longer chains of products. The seeds are used up.
    """
    count = len(kinds)
    for at in range(count):
        source = heads[at] if kinds[at] & 1 else tails[at]
        signed[at], summed[at] = mix(seeds[at] + logarithms[at] // OCTAVE, source), mix(seeds[at], source)
    for at in range(count):
        target = tails[at] if kinds[at] & 1 else heads[at]
        signed[at], summed[at] = mix(signed[at], target) ^ -(kinds[at] & 1), mix(summed[at], target)
    for at in range(count):
        signed[at] = _signature(signed[at])
    for at in range(count):
        seeds[at] = mix(summed[at], logarithms[at] * ((1 << 23) // OCTAVE))
    for at in range(count):
        backward = _spliced(mix(seeds[at], 1), mix(summed[at], -1))
        summed[at] = backward if kinds[at] & 1 else _spliced(seeds[at], summed[at])


@inline
def added(checksum: int, other: int, times: int) -> int:
    return np.int64(np.uint64(checksum) + np.uint64(other) * np.uint64(times))  # type: ignore[return-value]


def have_other_edges(checksums_before: I64, checksums: I64) -> Mask:
    """Whether each node has gained or lost any edge. Its weights do not count."""
    return np.asarray((checksums_before ^ checksums) & _BITS_WITHOUT_WEIGHTS != 0)


def are_untrained(signatures: U8) -> Mask:
    return np.asarray(signatures[:, 0] == NO_EDGES)


def agreeing_lanes(before: U8, after: U8) -> I64:
    return np.asarray(np.bitwise_count((before == after).view(np.uint32)).ravel().astype(np.int64))


def have_changed(agreeing: I64, degrees_before: I64, degrees: I64) -> Mask:
    """Whether each node's edges are noticeably other than they were."""
    return np.asarray((2 * agreeing <= LANES) | (np.abs(degrees - degrees_before) > _GROWTH * degrees_before))


def degrees_of(baselines: I64) -> I64:
    return (baselines & 0xFFFFFFFF) >> 1


def _signatures_of(baselines: I64) -> U8:
    return (baselines >> 32).astype(np.int32).view(np.uint8).reshape(-1, LANES)


def have_left(baselines: I64, signatures: U8, degrees: I64) -> Mask:
    """Whether each node has changed since its *baseline*: its signature and degree before 0.5's refreshes."""
    changed = have_changed(
        agreeing_lanes(_signatures_of(baselines), signatures), degrees_of(baselines), degrees
    )
    return np.asarray(changed & (baselines != 0) & (degrees > 0))


def have_kept_their_place(agreeing: I64, degrees_before: I64, degrees: I64) -> Mask:
    """Whether most of each node's edges are as they were, so that last night's vector still tells of it."""
    return np.asarray(
        (2 * agreeing >= LANES) & (degrees < 2 * degrees_before) & (degrees_before < 2 * degrees)
    )
