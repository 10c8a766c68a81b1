"""The records that the steps of several stages share, and the arithmetic of node numbers.

A node's number is its rank in its shard, times the number of shards, plus its shard. A shard's landmarks
have its first ranks. So a number says where the node's row is in any table that is written by shard.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import Annotated, TypeVar

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Shuffle
from graphquilt.kernels import rotations
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns, Mask, Weights, Width
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.quantization import Codes4, Codes8
from graphquilt.kernels.randomness import mix
from graphquilt.method import handles
from graphquilt.method.arcs import Arcs
from graphquilt.method.landmarks import LINKS
from graphquilt.method.partitioning import BIDS
from graphquilt.method.signatures import Signatures
from graphquilt.settings import DIMENSION

T = TypeVar("T", bound=Columns)


class Nodes(Columns):
    handles: I64


class Owners(Columns):
    """The partition of each node."""

    partitions: I32


class Addresses(Columns):
    """Each node's partition, and its row in a table."""

    partitions: I32
    rows: I32


class Rows(Columns):
    rows: I32


class Steady(Columns):
    are_steady: Mask
    """Whether each node is to start the stitch with the row that it showed at the end of last night."""


class Bids(Columns):
    bids: Annotated[I32, Width(BIDS)]


class Prices(Columns):
    by_partition: I32


class Signed(Columns):
    signatures: Signatures
    checksums: I64


class FrameVectors(Columns):
    codes: Codes8
    seals: I32
    """They show a partition that it has each vector under the right landmark: see `landmarks.seals_of`."""


class CoarseVectors(Columns):
    codes: Codes4


class Embedding(Columns):
    """What is published of a node."""

    codes: Codes8
    base_bias: F32
    seals: I32
    """A checksum of each direction and bias as they were made, by which any later damage shows."""

    @staticmethod
    def sealed(codes: U8, base_bias: F32) -> "Embedding":
        return Embedding(codes, base_bias, _seals(codes.view(np.int32), base_bias.view(np.int32)))

    def are_intact(self) -> Mask:
        return np.asarray(self.seals == self.sealed(self.codes, self.base_bias).seals)


@kernel("i4[::1](i4[:, ::1], i4[::1])")
def _seals(codes: I32, biases: I32) -> I32:
    """The last word of a code is its scale, which is set anew when it is published."""
    seals, words = np.empty(len(codes), np.int32), codes.view(np.uint32)
    keys = np.array([mix(1, k) | 1 for k in range(codes.shape[1] - 1)]).astype(np.uint32)
    for row in range(len(codes)):
        total = np.uint64(0)
        for k in range(len(keys)):
            total += np.uint64(keys[k]) * np.uint64(words[row, k])
        seals[row] = mix(mix(0, biases[row]), total) >> 32  # type: ignore[arg-type]
    return seals


class Turn(Columns):
    rotation: Annotated[F32, Width(DIMENSION)]

    def apply(self, codes: U8, has_edges: Mask) -> None:
        """A node without edges was not trained, and so has not turned with the others."""
        rotations.turn_codes(codes, has_edges, self.rotation)


class Links(Columns):
    """For each landmark, the other landmarks that it most often occurs with: see `strongest_links`."""

    links: Annotated[I64, Width(LINKS)]


class Adjacency(Columns):
    """The arcs of the nodes of one shard, one partition or one piece of the frame."""

    lengths: I64
    """How many arcs each node has."""
    heads: I32
    """The row to which each arc leads. The nodes themselves come first, and then their other neighbours."""
    weights: Weights

    @cached_property
    def arcs(self) -> Arcs:
        return Arcs(bounds_of(self.lengths), self.heads, self.weights)


class Graph(Adjacency):
    handles: I64
    """Of every row."""


class ShardSize(Facts):
    nodes: int
    landmarks: int
    without_edges: int = 0


def with_own(sent: Shuffle[T] | None, own: T | None) -> T | None:
    """What a partition has for itself on a kept cut is no part of the shuffle, and needs no second copy."""
    if sent is None or own is None:
        return sent.rows if sent else None
    return type(own).concatenated([own, sent.rows])


def count_nodes_with_edges(sizes: Sequence[ShardSize]) -> int:
    return sum(size.nodes - size.without_edges for size in sizes)


def landmark_counts(sizes: Sequence[ShardSize]) -> I64:
    return np.array([size.landmarks for size in sizes], np.int64)


def locate(numbers: I64, shards: int) -> tuple[I32, I32]:
    """The shard of each node, and its rank there. The number of shards is a power of two."""
    shard_bits = shards.bit_length() - 1
    return (numbers & (shards - 1)).astype(np.int32), (numbers >> shard_bits).astype(np.int32)


def is_landmark(nodes: I64, sizes: Sequence[ShardSize]) -> Mask:
    return _is_landmark(nodes, landmark_counts(sizes))


@kernel("b1[::1](i8[::1], i8[::1])")
def _is_landmark(nodes: I64, counts: I64) -> Mask:
    found = np.empty(len(nodes), np.bool_)
    for row, node in enumerate(nodes):
        number = node >> handles.NUMBER_SHIFT
        shard = number & (len(counts) - 1)
        found[row] = number < counts[shard] * len(counts)
    return found


def locate_landmarks(nodes: I64, counts: I64, pieces: int) -> tuple[I32, I32]:
    """The piece of each landmark, and its row there. `counts` says how many landmarks each shard has."""
    shards, ranks = locate(handles.numbers(nodes), len(counts))
    counts = counts.reshape(pieces, -1)
    first_rows = (counts.cumsum(axis=1) - counts).astype(np.int32).ravel()
    return shards // counts.shape[1], first_rows.take(shards) + ranks


def look_up_landmarks(table: Lookup[T], nodes: I64, sizes: Sequence[ShardSize]) -> T:
    """The rows of the landmarks with these handles, from a table with a part for each piece."""
    pieces, rows = locate_landmarks(nodes, landmark_counts(sizes), len(table.parts))
    return table.gather(pieces, rows)


def by_number(table: Lookup[T], addresses: Lookup[Addresses], numbers: I64) -> T:
    """The rows of the nodes with these numbers, from a table with a part for each partition."""
    at = addresses.gather(*locate(numbers, len(addresses.parts)))
    return table.gather(at.partitions, at.rows)


def look_up(table: Lookup[T], nodes: I64) -> T:
    """The rows of the nodes with these handles, from a table with a part for each shard."""
    shards, ranks = locate(handles.numbers(nodes), len(table.parts))
    return table.gather(shards, ranks)
