"""All that publishing needs of the raw arcs. Each holder works it out, and sends it to the tails' owners."""

from typing import NamedTuple, TypeVar

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, U8, Columns, Mask, Weights
from graphquilt.kernels.grouping import distinct, paired, take
from graphquilt.method import handles, recency, tuning
from graphquilt.pipeline.common import Owners
from graphquilt.pipeline.held import HeldNodes, Mark, RawArcs
from graphquilt.pipeline.index.holdout import Edges, TestEdges
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.weighing import final_weights, hidden_newest
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.queries import LatestEdges

T = TypeVar("T", bound=Columns)


class DatedEdges(recency.Sums):
    """Each row is for one node and one relation. A giant gets one from each holder."""

    numbers: I64
    relations: I32


class Ties(Columns):
    """The arcs of the loose nodes. Their ends are handles."""

    tails: I64
    heads: I64
    weights: Weights
    tickets: I64
    head_is_loose: Mask


class SetAside(Outputs):
    tests: TestEdges
    """The random sample, and the drawn sources' newest edges that no night has trained on."""
    known: Shuffle[Edges]
    known_before: Shuffle[Edges]
    """For each of those exams, its sources' other edges. They go to their targets, which must not compete."""
    ties: Shuffle[Ties]
    dated: Shuffle[DatedEdges]
    latest: Shuffle[LatestEdges]
    dated_before: Shuffle[DatedEdges]
    latest_before: LatestEdges
    """These two are as of the cutoff. The second is only for the drawn sources."""


class _Holder(NamedTuple):
    task: Task
    nodes: HeldNodes
    raw: RawArcs
    owners: Owners
    labels: Labels

    def send(self, rows: T, arcs: I32 | I64) -> Shuffle[T]:
        """Each row goes to the owner of its arc's tail."""
        owners = self.owners.partitions.take(self.raw.tails.take(arcs))
        return Shuffle.by(rows, owners, layout(self.task.spec).partitions)

    def edges(self, arcs: I32 | I64) -> Edges:
        raw = self.raw
        tails, heads = (take(self.nodes.handles, ends.take(arcs)) for ends in (raw.tails, raw.heads))
        return Edges(handles.numbers(tails), raw.kinds.take(arcs) >> 1, handles.numbers(heads))

    def known(self, chosen: Mask) -> Shuffle[Edges]:
        """These arcs, reversed."""
        arcs = np.flatnonzero(chosen)
        edges = self.edges(arcs)
        return self.send(Edges(edges.targets, edges.relations, edges.sources), arcs)

    def tests(self, sampled: I64, newest: I64) -> TestEdges:
        arcs = np.append(sampled, newest)
        edges = self.edges(arcs)
        period = self.labels.period
        return TestEdges(
            **vars(edges),
            is_newest=np.arange(len(arcs)) >= len(sampled),
            tickets=np.append(self.raw.tickets[sampled], period.tickets(edges.sources[len(sampled) :])),
            times=period.believed(self.raw.times[arcs]),
            repeats=self.raw.repeats[arcs].astype(np.int64),
        ).merged()

    def dated(self, ages: I32, cutoff: int) -> Shuffle[DatedEdges]:
        arcs, sums = recency.add_up(self.raw.tails, self.raw.kinds >> 1, ages, self.raw.repeats, cutoff)
        edges = self.edges(arcs)
        return self.send(DatedEdges(**vars(sums), numbers=edges.sources, relations=edges.relations), arcs)

    def latest(self, chosen: Mask, ages: I32) -> tuple[LatestEdges, I32]:
        """The latest among the chosen arcs, and their positions."""
        arcs = np.flatnonzero(chosen).astype(np.int32)
        arcs = arcs.repeat(take(self.raw.repeats, arcs).clip(max=tuning.LATEST_EDGES))
        in_view, _ = recency.latest(take(self.raw.tails, arcs), take(ages, arcs), len(self.nodes.own))
        arcs = take(arcs, in_view)
        edges = self.edges(arcs)
        return LatestEdges(edges.sources, take(ages, arcs), edges.targets), arcs

    def ties(self) -> Shuffle[Ties]:
        """The distinct arcs of the loose nodes that get a new vector tonight."""
        task, nodes, raw, _, labels = self
        arcs, tails = raw.leaving(nodes.tails.has(Mark.LOOSE) & nodes.tails.has(Mark.STALE))
        weights = final_weights(task, labels, raw.kinds[arcs], raw.logarithms[arcs]) * raw.repeats[arcs]
        firsts, repeats = distinct(paired(tails.astype(np.int64), raw.heads[arcs]))
        sums = np.bincount(repeats, weights).clip(max=np.finfo(np.float32).max)
        heads = nodes.marked.take(raw.heads[arcs[firsts]])
        ties = Ties(
            tails=nodes.own[tails[firsts]],
            heads=heads.handles,
            weights=sums.astype(np.float32),
            tickets=raw.tickets[arcs[firsts]],
            head_is_loose=heads.has(Mark.LOOSE),
        )
        return self.send(ties, arcs[firsts])


@step("pack", per="shard")
def set_aside(task: Task, nodes: HeldNodes, raw: RawArcs, owners: Owners, labels: Labels) -> SetAside:
    """Find the exams' edges and the loose nodes' arcs, and sum up how old each node's edges are."""
    holder = _Holder(task, nodes, raw, owners, labels)
    is_forward = raw.kinds & 1 == 0
    marks = nodes.marks.astype(np.uint8)
    tails = take(marks, raw.tails)
    heads = take(marks, raw.heads)
    types, _ = handles.types_and_grades(nodes.handles)
    # An edge also counts from its target if it joins two nodes of one type.
    counts_from_head = ~is_forward | (take(types, raw.tails) == take(types, raw.heads))
    is_sampled = (raw.tickets < labels.reserve.sampled) & _have(tails & heads, Mark.SAMPLED)
    is_hidden = np.zeros_like(is_sampled)
    is_hidden[hidden_newest(task, nodes, raw, labels)] = True
    is_asked = is_forward & _have(tails, Mark.DRAWN)

    period = labels.period
    ages = np.full_like(raw.heads, recency.NO_AGE)
    if task.spec.snapshot.has_times:
        ages = recency.ages_of(raw.times, period.now)
        ages[period.believed(raw.times) == recency.UNDATED] = recency.NO_AGE
    popular_ages = ages
    if labels.base and labels.base.popular_as_of is not None:
        popular_ages = np.where(ages < 0, ages, recency.ages_of(raw.times, labels.base.popular_as_of))
    return SetAside(
        tests=holder.tests(np.flatnonzero(is_sampled & is_forward), np.flatnonzero(is_hidden & is_asked)),
        known=holder.known(_have(heads, Mark.SAMPLED) & counts_from_head & ~is_sampled),
        known_before=holder.known(_have(heads, Mark.DRAWN) & ~is_hidden),
        ties=holder.ties(),
        dated=holder.dated(popular_ages, cutoff=0),
        latest=holder.send(*holder.latest(is_forward & (ages >= 0), ages)),
        dated_before=holder.dated(ages, period.cutoff),
        latest_before=holder.latest(is_asked & (ages >= period.cutoff) & ~_have(heads, Mark.LOOSE), ages)[0],
    )


def _have(marks: U8, mark: Mark) -> Mask:
    return np.asarray(marks & np.uint8(mark) != 0)
