"""What a part of the kept graph knows of its nodes, and how it learns the rest.

Each part leaves a *roll* for the next night, which lists all its rows for their shards. The shards answer it
twice, unasked: at once with who the nodes are, and in `number` with what they are tonight.
"""

from typing import TypeVar

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, cache, step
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


class Tails(Flagged):
    """A part's own rows, as they were on the night that left it."""

    places: I32
    """In its roll. The other rows have the remaining places, in order."""

    @classmethod
    def kept(cls, task: Task) -> "Tails":
        return read_columns(task.blobs, cls, [cache.left_for(task, "collect.tails")])

    def by_row(self, answers: T, count: int) -> T:
        """So many answers to the part's roll, in the order of its rows."""
        others: I32 = np.delete(np.arange(count, dtype=np.int32), self.places)
        return answers.take(joined(self.places, others))


def call_roll(task: Task, nodes: HeldNodes) -> tuple[Shuffle[Wanted], Tails]:
    shards = layout(task.spec).shards
    listed, places = number_rows(nodes.own[:0], nodes.handles, shards)
    return ask(listed, shards), Tails(**vars(nodes.tails), places=places[: len(nodes.own)])


def kept_arcs(task: Task) -> Runs[RawArcs]:
    return Runs(task.blobs, RawArcs, cache.left_for(task, KEPT_ARCS))


class Identities(Columns):
    hashes: I64
    """Of the keys."""


class Rolls(Wanted):
    """What all the parts' rolls have of one shard."""

    bounds: I64
    last_rows: I32
    """For each of the shard's ranks, the row that it has in the previous run's directory."""

    def answer(self, by_rank: T) -> Shuffle[T]:
        return answer(Shuffle(Wanted(self.gaps), self.bounds), by_rank)


class Identified(Outputs):
    identities: Shuffle[Identities]
    rolls: Rolls


@step("index", per="shard", stashed=True)
def identify(task: Task) -> Identified:
    """Tell each part who its nodes are."""
    called = read_shuffle(task.blobs, Wanted, cache.left_by_all(task, "collect.roll"), task.index)
    keys = read_columns(task.blobs, Keys, [cache.left_for(task, "number.keys")])
    types = [kind.name for kind in last_run(task).types]
    order = Buckets.of(keys, types, layout(task.spec).shards).order
    rolls = Rolls(called.rows.gaps, called.bounds, inverse(order))
    return Identified(rolls.answer(Identities(keys.hashes(types))), rolls)
