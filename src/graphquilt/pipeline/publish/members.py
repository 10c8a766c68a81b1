"""Telling each partition who its nodes are, and where their vectors were last night.

A partition's *members* are in order of shard and rank, like the rows of its finished vectors.
"""

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, Mask
from graphquilt.kernels.grouping import group, renumber
from graphquilt.kernels.keys import Keys
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import Owners
from graphquilt.pipeline.history import History, last_codes
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.drift import DriftSample
from graphquilt.pipeline.returning import can_drift
from graphquilt.pipeline.train.memory import Memory


class Members(Degrees):
    numbers: I64
    types: I32
    returning: Mask
    """Whether it has edges, and had some last night."""

    @property
    def degrees(self) -> Degrees:
        return Degrees(self.relation_counts, self.relations, self.edge_counts)

    def rows_of(self, numbers: I64) -> I32:
        """The row of each of these nodes, or -1 if it is no member."""
        _, rows = renumber(self.numbers, numbers)
        return np.where(rows < len(self.numbers), rows, np.int32(-1))


class Introduced(Outputs):
    members: Shuffle[Members]
    keys: Shuffle[Keys]
    """They are `without_hashes`."""
    history: Shuffle[History]


@step("pack", per="shard")
def introduce(task: Task, owners: Owners, keys: Keys, degrees: Degrees, history: History) -> Introduced:
    """Send what the shard knows of each node to its owner."""
    shape = layout(task.spec)
    order, bounds = group(owners.partitions, shape.partitions)
    members = Members(
        **vars(degrees.take(order)),
        numbers=order.astype(np.int64) * shape.shards + task.index,
        types=keys.types[order],
        returning=can_drift(history, has_edges=degrees.relation_counts > 0)[order],
    )
    return Introduced(
        members=Shuffle(members, bounds),
        keys=Shuffle(keys.take(order).without_hashes(), bounds),
        history=Shuffle(history.take(order), bounds),
    )


class LastNight(Outputs):
    memory: Memory
    """Where each member starts. One that has changed has zeros, so that it follows its new edges."""
    drift: DriftSample


@step("pack", per="partition")
def read_last_night(task: Task, members: Shuffle[Members], history: Shuffle[History]) -> LastNight:
    """Read the members' published vectors. Those that have not moved are in the partition's own part."""
    before = history.rows
    codes = last_codes(task, before.tables, before.rows)
    drift = DriftSample.of(task, codes, members.rows.types, members.rows.returning, before.settled)
    codes[before.changed] = 0
    return LastNight(Memory.recall(task, before, codes), drift)
