"""Telling which nodes' edges have changed since last night, without moving or keeping the edges.

A node's *signature* is a MinHash: for each of four hash functions, the least hash of any of its edges. A
minimum does not depend on order, so each split of the input signs its own edges, and the shard merges them.
Each lane of two signatures agrees with a probability that is the share of edges that the two sets have in
common. So the more of its edges a node has changed, the likelier it is to be noticed tonight.
"""

from typing import Annotated, TypeAlias

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64, U8, Mask, Width
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.randomness import mix

LANES = 4
Signatures: TypeAlias = Annotated[U8, Width(LANES)]

_LANE_BITS = 15
_NO_EDGES = 255
_GROWTH = 1 / 8
"""A degree that moves by more than this share is a change, whatever the signature says."""


def _codes_of_hashes() -> U8:
    """A byte for each hash of one lane. It rises like a logarithm, since a minimum of many is small."""
    bits = np.arange(1, (1 << _LANE_BITS) + 1, dtype=np.float32).view(np.int32)
    return np.asarray((bits - bits[0]) >> 19, np.uint8)


_CODES = _codes_of_hashes()


@inline
def _lower(signatures: U8, node: int, bits: int, codes: U8) -> None:
    for lane in range(LANES):
        code = codes[bits >> lane * _LANE_BITS & (1 << _LANE_BITS) - 1]
        signatures[node, lane] = min(signatures[node, lane], code)


@kernel("u1[:, ::1](i8[::1], i4[::1], i4[::1], i8[::1], i4[::1], i4[::1], u1[::1])")
def _sign(hashes: I64, sources: I32, targets: I32, seeds: I64, relations: I32, weights: I32, codes: U8) -> U8:
    signatures = np.full((len(hashes), LANES), _NO_EDGES, np.uint8)
    for edge in range(len(sources)):
        source, target = sources[edge], targets[edge]
        octave = weights[edge] >> 23
        bits = mix(mix(seeds[relations[edge]] + octave, hashes[source]), hashes[target])
        _lower(signatures, source, bits, codes)
        _lower(signatures, target, mix(bits, 1), codes)
    return signatures


def sign(hashes: I64, sources: I32, targets: I32, seeds: I64, relations: I32, weights: F32) -> U8:
    """A signature for each node. `hashes` are of the nodes' keys, and `seeds` of the relations' names.

    An edge whose weight has doubled or halved counts as another edge.
    """
    return _sign(hashes, sources, targets, seeds, relations, weights.view(np.int32), _CODES)


@kernel("u1[:, ::1](u1[:, ::1], i4[::1], i8)")
def merge(parts: U8, node_of_part: I32, nodes: int) -> U8:
    """Each node's signature, from those of parts of its edges."""
    signatures = np.full((nodes, LANES), _NO_EDGES, np.uint8)
    for part, node in enumerate(node_of_part):
        for lane in range(LANES):
            signatures[node, lane] = min(signatures[node, lane], parts[part, lane])
    return signatures


def as_changed(signatures: U8, nodes: Mask) -> U8:
    """The signatures, with those of `nodes` altered so that no later one agrees with them."""
    altered = signatures.copy()
    altered[nodes, 0] = _NO_EDGES - 1
    return altered


def agreeing_lanes(before: U8, after: U8) -> I64:
    return np.asarray(np.count_nonzero(before == after, axis=1))


def have_changed(agreeing: I64, degrees_before: I64, degrees: I64) -> Mask:
    """Whether each node's edges are noticeably other than they were."""
    return np.asarray((agreeing < LANES) | (np.abs(degrees - degrees_before) > _GROWTH * degrees_before))
