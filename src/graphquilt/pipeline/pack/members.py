"""Joining the nodes that a partition has won into one graph."""

from typing import NamedTuple

import numpy as np

from graphquilt.dataflow import Task
from graphquilt.kernels.columns import I64, Mask
from graphquilt.kernels.grouping import bounds_of, group, joined, take
from graphquilt.method.arcs import Arcs, count_arcs_in
from graphquilt.pipeline.common import Adjacency
from graphquilt.pipeline.cut.assignment import Members
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.returning import Whereabouts
from graphquilt.pipeline.wanted import number_rows


class Held(NamedTuple):
    """What a partition has as a holder. It is empty if the shards are the holders."""

    handles: I64
    whereabouts: Whereabouts
    arcs: Arcs
    stays: Mask

    @classmethod
    def nothing(cls) -> "Held":
        return cls(np.empty(0, np.int64), Whereabouts.empty(), Adjacency.empty().arcs, np.empty(0, np.bool_))


def joined_members(task: Task, sent: Members, held: Held) -> tuple[I64, Arcs, Whereabouts]:
    """The handle of every row, and the members' arcs and whereabouts.

    The members come first and then their other neighbours, both in order of shard and rank.
    """
    shards = layout(task.spec).shards
    rows, whereabouts, arcs, stays = held
    leaving = arcs.of_nodes(np.flatnonzero(~stays).astype(np.int32))
    is_head = count_arcs_in(arcs.heads, len(rows)) > count_arcs_in(leaving.heads, len(rows))

    # The arcs that stay are numbered by their rows, which are far fewer.
    own, members = number_rows(rows[:0], np.append(sent.handles, rows[: len(stays)][stays]), shards)
    nodes, heads = number_rows(own, joined(sent.pop("head_handles"), rows[is_head]), shards)
    new_rows = np.zeros(len(rows), np.int32)
    heads, new_rows[is_head] = np.split(heads, [len(sent.weights)])
    both = Arcs(
        bounds_of(np.append(sent.lengths, arcs.counts())),
        joined(heads, take(new_rows, arcs.heads)),
        joined(sent.weights, arcs.weights),
    )
    order, bounds = group(members, len(own))
    chosen = np.flatnonzero(np.append(np.ones(len(sent.lengths), np.bool_), stays)).astype(np.int32)[order]
    arcs = both.of_nodes(chosen)
    whereabouts = Whereabouts.concatenated([sent, whereabouts]).take(chosen[bounds[:-1]])
    return nodes, arcs._replace(bounds=arcs.bounds[bounds]), whereabouts  # This joins the slices of a giant.
