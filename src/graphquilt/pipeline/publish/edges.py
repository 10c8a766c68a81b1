"""All that publishing needs of the raw arcs. Each holder works it out, and sends it to the tails' owners."""

from dataclasses import dataclass
from functools import cached_property
from typing import TypeVar

import numpy as np

from graphquilt.dataflow import Outputs, Parcel, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, U8, Columns, Mask
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import distinct, group, paired, take
from graphquilt.method import handles, recency
from graphquilt.pipeline.common import Owners
from graphquilt.pipeline.held import Flag, HeldNodes, RawArcs
from graphquilt.pipeline.index.holdout import Edges, TestEdges
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.weighing import final_weights, hidden_newest
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.judges import Past
from graphquilt.pipeline.publish.members import Members
from graphquilt.pipeline.publish.ties import SentTies
from graphquilt.pipeline.train.leanings import LatestEdges

T = TypeVar("T", bound=Columns)

_TYPE_SHIFT = 4
_SAMPLED, _DRAWN, _TESTED = int(Flag.SAMPLED), int(Flag.DRAWN), 1


class DatedEdges(recency.Sums):
    """Each row is for one node and one relation. A giant gets some from each holder."""

    numbers: I64
    relations: I32

    def entries_among(self, members: Members) -> I32:
        """Which of the members' degrees counts each row's edges."""
        return members.entries(members.rows_of(self.numbers), self.relations)


class Known(Edges):
    """An exam's sources' other edges. They go to their targets, which must not compete."""

    is_newest: Mask
    """Which exam it is."""


class ForExams(Parcel):
    known: Shuffle[Known]
    dated: Shuffle[DatedEdges]


class SetAside(Outputs):
    tests: TestEdges
    """The random sample, and the drawn sources' newest edges that no night has trained on."""
    ties: Shuffle[SentTies]
    for_exams: ForExams
    latest: Shuffle[LatestEdges]
    own_dated: DatedEdges
    own_latest: LatestEdges
    """If the holder is a partition, what it sends lacks these."""
    latest_before: LatestEdges
    """Those of the drawn sources, as of the cutoff."""
    past_of_volunteers: Past
    latest_of_volunteers: LatestEdges


@dataclass(frozen=True)
class _Holder:
    task: Task
    nodes: HeldNodes
    raw: RawArcs
    owners: Owners
    labels: Labels

    @cached_property
    def numbers(self) -> I64:
        return handles.numbers(self.nodes.handles)

    @cached_property
    def are_loose(self) -> Mask:
        return self.nodes.flagged.has(Flag.LOOSE)

    def tests(self, sampled: I64, newest: I64) -> TestEdges:
        arcs = np.append(sampled, newest)
        sources, targets = self.numbers[self.raw.tails_of(arcs)], self.numbers[self.raw.heads[arcs]]
        edges = Edges(sources, self.raw.kinds[arcs] >> 1, targets)
        period = self.labels.period
        return TestEdges(
            **vars(edges),
            is_newest=np.arange(len(arcs)) >= len(sampled),
            target_residues=handles.types(self.nodes.handles[self.raw.heads[arcs]]),
            tickets=np.append(self.raw.tickets[sampled], period.tickets(edges.sources[len(sampled) :])),
            times=period.believed(self.raw.times[arcs]),
            repeats=self.raw.repeats[arcs].astype(np.int64),
        ).merged()

    def by_owner(self, chosen: Mask) -> I32:
        """The chosen among the own rows, in the order in which their results are sent."""
        rows = np.flatnonzero(chosen).astype(np.int32)
        return rows[group(self.owners.partitions[rows], layout(self.task.spec).partitions)[0]]

    def send_in_order(self, rows: T, tails: I32) -> Shuffle[T]:
        partitions = np.arange(layout(self.task.spec).partitions + 1, dtype=np.int32)
        return Shuffle(rows, take(self.owners.partitions, tails).searchsorted(partitions))

    def dated(self, chosen: Mask, ages: I32) -> Shuffle[DatedEdges]:
        raw, cutoff = self.raw, self.labels.period.cutoff
        tails = self.by_owner(chosen)
        tails, relations, sums = recency.add_up(tails, raw.bounds, raw.kinds, ages, raw.repeats, cutoff)
        numbers = take(self.numbers, tails)
        return self.send_in_order(DatedEdges(**vars(sums), numbers=numbers, relations=relations), tails)

    def latest(self, chosen: Mask, ages: I32, cutoff: int) -> Shuffle[LatestEdges]:
        """The latest edges that the chosen tails are the sources of, as of the cutoff."""
        raw = self.raw
        tails = self.by_owner(chosen)
        arcs, bounds = recency.latest_arcs(tails, raw.bounds, raw.kinds, ages, raw.repeats, cutoff)
        tails = tails.repeat(np.diff(bounds))
        heads = take(raw.heads, arcs)
        # A loose node will be placed among its neighbours, and nearly always has no other.
        heads = np.where(take(self.are_loose, heads), tails, heads)
        edges = LatestEdges(take(self.numbers, tails), take(ages, arcs), take(self.numbers, heads))
        return self.send_in_order(edges, tails)

    def of_exams(self) -> tuple[I64, I64, Shuffle[Known]]:
        """The positions of the test edges of the two exams, and the edges that those know."""
        task, nodes, raw, owners, labels = self.task, self.nodes, self.raw, self.owners, self.labels
        types, _ = handles.types_and_grades(nodes.handles)
        traits = (types << _TYPE_SHIFT | nodes.flags & (_SAMPLED | _DRAWN)).astype(np.uint8)
        hidden = hidden_newest(task, nodes, raw, labels)
        newest = hidden[(raw.kinds[hidden] & 1 == 0) & (traits[self.raw.tails_of(hidden)] & _DRAWN > 0)]
        arcs, tails, roles = _roles(
            raw.bounds, raw.heads, raw.kinds, raw.tickets, traits, labels.reserve.sampled
        )
        roles[arcs.searchsorted(hidden[traits[raw.heads[hidden]] & _DRAWN > 0])] &= ~np.uint8(_DRAWN)
        random, later = (np.flatnonzero(roles & flag > 0).astype(np.int32) for flag in (_SAMPLED, _DRAWN))
        places = np.append(random, later)
        tails, known, numbers = take(tails, places), take(arcs, places), self.numbers
        rows = Known(
            sources=take(numbers, take(raw.heads, known)),
            relations=take(raw.kinds, known) >> 1,
            targets=take(numbers, tails),
            is_newest=np.arange(len(places)) >= len(random),
        )
        sent = Shuffle.by(rows, take(owners.partitions, tails), layout(task.spec).partitions)
        return arcs[roles & _TESTED > 0].astype(np.int64), newest, sent

    def ties(self) -> Shuffle[SentTies]:
        """The distinct arcs of the loose nodes."""
        task, nodes, raw, labels = self.task, self.nodes, self.raw, self.labels
        arcs, tails = raw.leaving(nodes.tails.has(Flag.LOOSE))
        weights = final_weights(task, labels, raw.kinds[arcs], raw.logarithms[arcs]) * raw.repeats[arcs]
        firsts, repeats = distinct(paired(tails.astype(np.int64), raw.heads[arcs]))
        sums = np.bincount(repeats, weights).clip(max=np.finfo(np.float32).max)
        heads = nodes.flagged.take(raw.heads[arcs[firsts]])
        ties = SentTies(
            tails=nodes.own[tails[firsts]],
            heads=heads.handles,
            weights=sums.astype(np.float32),
            tickets=raw.tickets[arcs[firsts]],
            head_is_loose=heads.has(Flag.LOOSE),
            places=np.arange(len(firsts), dtype=np.int32),
            partitions=self.owners.partitions[tails[firsts]],
            rows=np.zeros(len(firsts), np.int32),
        )
        return ties.to_shards(layout(task.spec).shards)


@kernel("Tuple((i4[::1], i4[::1], u1[::1]))(i8[::1], i4[::1], i4[::1], i8[::1], u1[::1], i8)")
def _roles(
    bounds: I64, heads: I32, kinds: I32, tickets: I64, traits: U8, sampled: int
) -> tuple[I32, I32, U8]:
    """The arcs that are `_TESTED` in the random sample, or known to a head that is `_SAMPLED` or `_DRAWN`.

    Returns their positions, their tails and those bits.
    """
    arcs, tails = np.empty(len(heads) + 1, np.int32), np.empty(len(heads) + 1, np.int32)
    roles = np.empty(len(heads) + 1, np.uint8)
    found = np.uint64(0)
    for tail in range(len(bounds) - 1):
        own = traits[tail]
        for arc in range(np.uint64(bounds[tail]), np.uint64(bounds[tail + 1])):
            other = traits[np.uint32(heads[arc])]
            is_forward = kinds[arc] & 1 == 0
            is_sampled = (tickets[arc] < sampled) & (own & other & _SAMPLED > 0)
            # An edge also counts from its target if it joins two nodes of one type.
            counts_from_head = (not is_forward) | (own ^ other < 1 << _TYPE_SHIFT)
            role = other & (_DRAWN | _SAMPLED * (counts_from_head & (not is_sampled)))
            role |= _TESTED * (is_sampled & is_forward)
            arcs[found], tails[found], roles[found] = arc, tail, role
            found += np.uint64(role > 0)
    return arcs[:found], tails[:found], roles[:found]


def set_aside(task: Task, nodes: HeldNodes, raw: RawArcs, owners: Owners, labels: Labels) -> SetAside:
    """Find the exams' edges and the loose nodes' arcs, and sum up how old each node's edges are."""
    holder = _Holder(task, nodes, raw, owners, labels)
    sampled, newest, known = holder.of_exams()

    period = labels.period
    ages = np.full_like(raw.heads, recency.NO_AGE)
    if task.spec.snapshot.has_times:
        ages = recency.ages_of(raw.times, period.now, end=period.end)
    stay = (owners.partitions == task.index) & task.spec.keeps_cut
    dated, own_dated = (holder.dated(some, ages) for some in (~stay, stay))
    latest, own_latest = (holder.latest(some, ages, cutoff=0) for some in (~stay, stay))
    of_volunteers = holder.latest(nodes.tails.has(Flag.VOLUNTEER), ages, cutoff=0).rows
    is_drawn = nodes.tails.has(Flag.DRAWN)
    asked, _ = raw.leaving(is_drawn)
    ages[asked[holder.are_loose[raw.heads[asked]]]] = recency.NO_AGE
    return SetAside(
        tests=holder.tests(sampled, newest),
        ties=holder.ties(),
        for_exams=ForExams(known, dated),
        latest=latest,
        own_dated=own_dated.rows,
        own_latest=own_latest.rows,
        latest_before=holder.latest(is_drawn, ages, period.cutoff).rows,
        past_of_volunteers=Past.of_holder(nodes, raw),
        latest_of_volunteers=of_volunteers,
    )


set_aside_by_shard = step("pack", per="shard")(set_aside)
