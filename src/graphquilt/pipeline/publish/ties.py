"""The arcs of the loose nodes, on their way to `folding`.

They pass through their heads' shards, which add the heads' addresses. So no partition need gather those.
"""

from dataclasses import replace

from graphquilt.dataflow import Shuffle
from graphquilt.kernels.columns import I32, I64, Columns, Mask, Weights
from graphquilt.method import handles
from graphquilt.pipeline.common import Addresses, locate


class Ties(Columns):
    """Their ends are handles."""

    tails: I64
    heads: I64
    weights: Weights
    tickets: I64
    head_is_loose: Mask


class SentTies(Ties):
    places: I32
    """Their order at their holder, in which they are summed."""
    partitions: I32
    rows: I32
    """The tail's owner on the way to a shard, with any row. From there on, the head's address."""

    def to_shards(self, shards: int) -> "Shuffle[SentTies]":
        return Shuffle.by(self, locate(handles.numbers(self.heads), shards)[0], shards)

    def to_owners(self, by_rank: Addresses, shards: int, partitions: int) -> "Shuffle[SentTies]":
        at = by_rank.take(locate(handles.numbers(self.heads), shards)[1])
        return Shuffle.by(replace(self, **vars(at)), self.partitions, partitions)
