"""What a part of the kept graph knows of its nodes, and how it learns the rest.

Each part leaves a *roll* for the next night, which lists all its rows for their shards. `number` answers it
with what the nodes are tonight.

On a cluster, a partition also keeps the hashes of its rows' keys, which come with the arcs. A night that
reads everything would send half as much again for that, and keeps none. `identify` then answers the roll.
"""

from dataclasses import replace
from typing import NamedTuple, Self, TypeVar

import numpy as np

from graphquilt.dataflow import Shuffle, Task, cache, step
from graphquilt.dataflow.transport import Runs, read_columns, read_shuffle
from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.kernels.grouping import inverse, joined
from graphquilt.kernels.keys import Keys
from graphquilt.pipeline.held import Flagged, HeldNodes, RawArcs
from graphquilt.pipeline.history import last_run
from graphquilt.pipeline.index.origins import KEPT_ARCS
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import Wanted, answer, ask, number_rows
from graphquilt.published.directory import Buckets

T = TypeVar("T", bound=Columns)


class Identities(Columns):
    hashes: I64
    """Of the keys."""


class Tails(Flagged, Identities):
    """A part's own rows, as they were on the night that left it, and the hashes of all its rows."""

    places: I32
    """In its roll. The other rows have the remaining places, in order."""

    @classmethod
    def kept(cls, task: Task, identities: Shuffle[Identities] | None) -> Self:
        tails = read_columns(task.blobs, cls, [cache.left_for(task, "collect.tails")])
        if identities:
            return replace(tails, hashes=tails.by_row(identities.rows).hashes)
        return tails

    def by_row(self, answers: T) -> T:
        """The answers to the part's roll, in the order of its rows."""
        others: I32 = np.delete(np.arange(len(self.hashes), dtype=np.int32), self.places)
        return answers.take(joined(self.places, others))


def call_roll(task: Task, nodes: HeldNodes, hashes: I64) -> tuple[Shuffle[Wanted], Tails]:
    shards = layout(task.spec).shards
    listed, places = number_rows(nodes.own[:0], nodes.handles, shards)
    return ask(listed, shards), Tails(**vars(nodes.tails), hashes=hashes, places=places[: len(nodes.own)])


def kept_arcs(task: Task) -> Runs[RawArcs]:
    return Runs(task.blobs, RawArcs, cache.left_for(task, KEPT_ARCS))


class KeptKeys(NamedTuple):
    """A shard's, by their ranks in the cache."""

    keys: Keys
    types: list[str]

    @classmethod
    def read(cls, task: Task) -> Self:
        keys = read_columns(task.blobs, Keys, [cache.left_for(task, "number.keys")])
        return cls(keys, [kind.name for kind in last_run(task).types])

    def last_rows(self, task: Task) -> I32:
        """Those that they have in the previous run's directory."""
        return inverse(Buckets.of(self.keys, self.types, layout(task.spec).shards).order)


@step("index", per="shard")
def identify(task: Task) -> Shuffle[Identities]:
    """Tell each part who its nodes are."""
    called = read_shuffle(task.blobs, Wanted, cache.left_by_all(task, "collect.roll"), task.index)
    keys, types = KeptKeys.read(task)
    return answer(called, Identities(keys.hashes(types)))
