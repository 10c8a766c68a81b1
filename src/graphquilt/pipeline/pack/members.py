"""Joining the nodes that a partition has won into one graph."""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from graphquilt.kernels.columns import I32, I64
from graphquilt.kernels.grouping import bounds_of, group, take
from graphquilt.method.arcs import Arcs, count_arcs_in
from graphquilt.pipeline.common import ShardSize, is_landmark
from graphquilt.pipeline.cut.assignment import Members
from graphquilt.pipeline.returning import Whereabouts
from graphquilt.pipeline.wanted import number_rows


class Share(NamedTuple):
    """Some of a partition's members, in order of shard and rank, with heads that are `rows` of their own."""

    members: I64
    whereabouts: Whereabouts
    arcs: Arcs
    rows: I64
    arcs_in: I32

    @classmethod
    def of(cls, members: I64, whereabouts: Whereabouts, arcs: Arcs, rows: I64) -> Self:
        return cls(members, whereabouts, arcs, rows, count_arcs_in(arcs.heads, len(rows)))

    @classmethod
    def received(cls, sent: Members, shards: int) -> Self:
        """This uses them up, and joins the slices of each giant."""
        members, places = number_rows(sent.handles[:0], sent.handles, shards)
        rows, heads = number_rows(members[:0], sent.pop("head_handles"), shards)
        order, bounds = group(places, len(members))
        arcs = Arcs(bounds_of(sent.lengths), heads, sent.pop("weights")).of_nodes(order)
        whereabouts = Whereabouts.concatenated([sent]).take(order[bounds[:-1]])
        return cls.of(members, whereabouts, arcs._replace(bounds=arcs.bounds[bounds]), rows)


def with_landmarks(own: I64, shares: Sequence[Share], sizes: Sequence[ShardSize]) -> tuple[I64, I64]:
    """The members and the other landmarks that they lead to, and how many arcs lead to each landmark."""
    chosen = [(each, np.flatnonzero(is_landmark(each.rows, sizes) & (each.arcs_in > 0))) for each in shares]
    nodes, rows = number_rows(own, np.concatenate([each.rows[at] for each, at in chosen]), len(sizes))
    counts = np.concatenate([each.arcs_in[at] for each, at in chosen])
    return nodes, np.bincount(rows, counts, len(nodes)).astype(np.int64)


def joined_arcs(shares: Sequence[Share], places: Sequence[I32], heads: Sequence[I32], owned: int) -> Arcs:
    """Each share's members have these `places`, and those of its rows that arcs lead to are these `heads`."""
    joined = None
    for share, its_places, its_heads in zip(shares, places, heads, strict=True):
        new_rows, counts = np.zeros(len(share.rows), np.int32), np.zeros(owned, np.int64)
        new_rows[np.flatnonzero(share.arcs_in)], counts[its_places] = its_heads, share.arcs.counts()
        arcs = Arcs(bounds_of(counts), take(new_rows, share.arcs.heads), share.arcs.weights)
        joined = joined.joined(arcs) if joined else arcs
    assert joined
    return joined
