"""Telling each partition who its nodes are, and where their vectors were last night.

A partition's *members* are in order of shard and rank, like the rows of its finished vectors.
"""

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Parcel, Shuffle, Task, step
from graphquilt.errors import BrokenPromiseError
from graphquilt.kernels.columns import I32, I64, Mask
from graphquilt.kernels.grouping import bounds_of, find, group, inverse, plain, ranges, runs_of, scatter, take
from graphquilt.kernels.keys import Keys
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import Addresses, Owners, Rows, Steady
from graphquilt.pipeline.history import History
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.pack.neighbours import Answers, Askers
from graphquilt.pipeline.pack.subgraphs import Enquiries
from graphquilt.pipeline.publish.drift import DriftSample
from graphquilt.pipeline.publish.ties import SentTies
from graphquilt.pipeline.returning import Whereabouts, can_drift
from graphquilt.pipeline.train.memory import Carried, Memory
from graphquilt.pipeline.wanted import ranks_of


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
        return find(self.numbers, plain(numbers, np.int64))


class Introductions(Parcel):
    members: Shuffle[Members]
    keys: Shuffle[Keys]
    """They are `shortened` and `without_hashes`."""
    answers: Shuffle[Answers]
    """Of the neighbours that each partition has asked about."""
    askers: Shuffle[Askers]
    """Of its members."""
    ties: Shuffle[SentTies]


class Introduced(Outputs):
    owners: Owners
    addresses: Lookup[Addresses]
    """These two are of the shard's nodes, by rank."""
    told: Introductions


@step("pack", per="shard")
def introduce(
    task: Task,
    sent: Shuffle[Enquiries],
    keys: Keys,
    degrees: Degrees,
    history: History,
    last_ranks: Rows,
    steady: Shuffle[Steady] | None,
    ties: Shuffle[SentTies],
) -> Introduced:
    """Learn where each of the shard's nodes has ended up, and tell the partitions that have it."""
    heard, shape = sent.rows, layout(task.spec)
    bounds = bounds_of(heard.member_counts)
    ranks = ranks_of(heard.member_gaps, bounds)
    if not np.array_equal(np.bincount(ranks), np.ones(len(keys))):
        raise BrokenPromiseError(f"shard {task.index} was not told of one partition for each of its nodes")
    owners = np.arange(len(heard.member_counts), dtype=np.int32).repeat(heard.member_counts)
    addresses = Addresses(
        scatter(owners, ranks), scatter(ranges(heard.first_rows, heard.member_counts), ranks)
    )
    numbers = ranks * np.int64(shape.shards) + task.index
    returning = can_drift(history, has_edges=degrees.relation_counts > 0)[ranks]
    members = Members(
        **vars(degrees.take(ranks)), numbers=numbers, types=keys.types[ranks], returning=returning
    )
    are_steady = scatter(steady.rows.are_steady, ranks) if steady else False
    answers = Answers(
        **vars(addresses),
        changed=history.changed,
        forgetting=history.forgetting,
        lengths=scatter(heard.arc_counts, ranks),
        last_ranks=np.where(are_steady, last_ranks.rows, np.int32(-1)),
    )
    of_wanted = bounds_of(heard.lengths)
    wanted = ranks_of(heard.gaps, of_wanted)
    askers = Shuffle(Askers.empty(), np.zeros_like(bounds))
    if task.spec.continues or task.spec.settings.low_memory:
        order, by_member = group(take(inverse(ranks), wanted), len(ranks))
        askers = Shuffle(Askers(np.diff(by_member), take(runs_of(heard.lengths), order)), bounds)
    told = Introductions(
        members=Shuffle(members, bounds),
        keys=Shuffle(keys.take(ranks).without_hashes(), bounds),
        answers=Shuffle(answers.take(wanted), of_wanted),
        askers=askers,
        ties=ties.rows.to_owners(addresses, shape.shards, shape.partitions),
    )
    return Introduced(Owners(addresses.partitions), Lookup.write(task, addresses), told)


class LastNight(Outputs):
    memory: Memory
    """Where each member starts. One that is new or wiped has zeros, and starts among its neighbours."""
    drift: DriftSample
    told: Shuffle[Steady]
    """For the members' shards."""


@step("pack", per="partition")
def read_last_night(task: Task, before: Whereabouts, carried: Carried | None) -> LastNight:
    """Read the members' published vectors. Those that have not moved are in the partition's own part."""
    found = (carried or Carried.empty()).with_the_rest(task, before)
    drift = DriftSample.of(task, found.published, before.types, before.returning, before.settled)
    memory, is_as_shown = found.as_start(task, before)
    bounds = before.shards.searchsorted(np.arange(layout(task.spec).shards + 1))
    return LastNight(memory, drift, Shuffle(Steady(is_as_shown & ~before.changed), bounds))
