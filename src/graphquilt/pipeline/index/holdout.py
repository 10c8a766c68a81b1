"""Keeping a few edges out of training, so that `scoring` can fit the bias and score the run on them.

**The random sample.** Each pair of nodes has a *ticket*: a hash of their two keys, which is the same on every
night and with every seed. Edges whose ticket is under a threshold are *sampled*. So repeated edges, the
reverse edge and other relations between the same two nodes are sampled together, and none can give away
another. A sampled edge is *held out* if both its ends also have an edge that was not sampled. So no node
loses all of its edges, and nothing depends on the order of the input.

**The newest edges**, if edges have times, are those that came after last night's run, or else the last few
per cent. A few nodes are *drawn*, and their newest edges are held out for this one night, unless that would
leave either end with no older edge. Only nodes that `seen` watches are drawn.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Shuffle, Task
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import I32, I64, Columns, Mask
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import take
from graphquilt.kernels.randomness import derive, hashes, mix
from graphquilt.method import handles
from graphquilt.method.recency import UNDATED, ages_of
from graphquilt.pipeline.common import locate
from graphquilt.pipeline.history import last_run
from graphquilt.pipeline.index import seen
from graphquilt.pipeline.index.seen import Entries, Seen
from graphquilt.pipeline.index.stray_times import Marks, end_of_log, first_stray
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

_TICKETS = 1 << 63
_ONE_FITS_IN = 3
"""A third of the held-out edges fit the bias. The others give the score, so the fit cannot flatter it."""
_HELD_OUT_FOR_EACH_SCORED = _ONE_FITS_IN / (_ONE_FITS_IN - 1)
_NEWEST_SHARE = 0.02
_MOST_DRAWN = 0.2
"""The share of the nodes that may be drawn. Only a small graph needs so many to give enough test edges."""
_MOST_DRAWN_OF_THE_WATCHED = 0.5
_SPARE_EXCEPTIONS = 1000
"""How many of the exceptions of `Unseen` a manifest repeats."""


def fits(tickets: I64) -> Mask:
    """Which test edges serve the fit, and not the score."""
    return np.asarray(tickets % _ONE_FITS_IN == 0)


def threshold(spec: RunSpec) -> int:
    """Pairs with a lower ticket are sampled. As a graph grows, its sample is a part of the earlier one."""
    share = min(spec.settings.holdout_share, spec.settings.holdout_edges / max(spec.snapshot.edge_rows, 1))
    return int(_HELD_OUT_FOR_EACH_SCORED * share * _TICKETS)


_LONGEST_STEP_BACK = 7 * 24 * 3600
"""Tonight's edges may end so many seconds before last night's. If they end earlier still, last night probably
had a wrong date, and remembering that would leave every later night with no newest edges."""


class EdgeSample(Columns):
    """The sampled edges of one split."""

    edge_rows: I32
    tickets: I64


def sample_edges(spec: RunSpec, hashes: I64) -> EdgeSample:
    """hashes[:, i] are those of the keys at the two ends of edge i."""
    tickets = _tickets(hashes[0], hashes[1])
    rows = np.flatnonzero(tickets < threshold(spec)).astype(np.int32)
    return EdgeSample(rows, tickets.take(rows))


@kernel("i8[::1](i8[::1], i8[::1])")
def _tickets(ones: I64, others: I64) -> I64:
    tickets = np.empty(len(ones), np.int64)
    for edge in range(len(ones)):
        tickets[edge] = mix(min(ones[edge], others[edge]), max(ones[edge], others[edge]))
    return tickets


def spared_edges(degrees: I64, sampled_degrees: I64) -> I64:
    """How many edges each node can spare: its sampled ones, unless it has no others."""
    return np.where(sampled_degrees < degrees, sampled_degrees, 0)


class Edges(Columns):
    """Edges whose ends are node numbers, and whose relations are codes."""

    sources: I64
    relations: I32
    targets: I64


class TestEdges(Edges):
    """Each asks whether its target is among the best that its source does not have yet, by that relation."""

    tickets: I64
    """Edges that share a ticket were chosen together."""
    held_out: Mask
    """An edge that was sampled but could not be spared is listed only so that `Unseen` knows of it."""
    repeats: I64
    """How many rows of the input each stands for."""

    def merged(self) -> Self:
        """The distinct edges, in order of ticket."""
        identities = np.stack([self.tickets, self.sources, self.relations, self.targets], axis=1)
        _, firsts, rows = np.unique(identities, axis=0, return_index=True, return_inverse=True)
        repeats = np.bincount(rows, self.repeats, len(firsts)).astype(np.int64)
        return replace(self.take(firsts), repeats=repeats)


class NewestEdges(TestEdges):
    entries: I64
    """As in `seen`."""


class SplitGraph(NamedTuple):
    """One split's edges, once their ends have numbers. Sources and targets are rows of `nodes`."""

    nodes: I64
    """Handles."""
    sources: I32
    relations: I32
    targets: I32
    keys: I64
    """A hash of each node's key. This is empty if the graph has no times."""

    def test_edges(self, rows: I32 | I64, tickets: I64, held_out: Mask) -> TestEdges:
        """There is a ticket for each of the rows, and `held_out` is of all the edges."""
        return self._test_edges(rows, tickets, held_out).merged()

    def newest_edges(self, rows: I64, tickets: I64, held_out: Mask) -> NewestEdges:
        entries = seen.entries(self.keys[self.sources[rows]], self.keys[self.targets[rows]])
        return NewestEdges(**vars(self._test_edges(rows, tickets, held_out)), entries=entries).merged()

    def _test_edges(self, rows: I32 | I64, tickets: I64, held_out: Mask) -> TestEdges:
        return TestEdges(
            sources=handles.numbers(self.nodes[self.sources[rows]]),
            relations=self.relations[rows],
            targets=handles.numbers(self.nodes[self.targets[rows]]),
            tickets=tickets,
            held_out=held_out[rows],
            repeats=np.ones(len(rows), np.int64),
        )

    def entries(self, watched: Mask, among: Mask) -> Entries:
        """Those of the pairs of the `watched` nodes, from whichever end, `among` some of the edges."""
        forward = take(watched, self.sources) & among
        backward = take(watched, self.targets) & among
        nodes = np.append(self.sources[forward], self.targets[backward])
        others = np.append(self.targets[forward], self.sources[backward])
        entries = seen.entries(self.keys[nodes], self.keys[others])
        return Entries.of(entries, handles.degrees(self.nodes)[nodes])

    def _edges_of(self, nodes: Mask, among: Mask) -> tuple[I32, I32, I32]:
        """Sources, relations and targets. Between two nodes of one type, an edge counts from either end."""
        forward = take(nodes, self.sources) & among
        types = handles.types(self.nodes)
        backward = (
            take(nodes, self.targets) & among & (take(types, self.sources) == take(types, self.targets))
        )
        return (
            np.append(self.sources[forward], self.targets[backward]),
            np.append(self.relations[forward], self.relations[backward]),
            np.append(self.targets[forward], self.sources[backward]),
        )

    def known(self, tested: Mask, seen: Mask, shards: int) -> Shuffle[Edges]:
        """The `seen` edges of the `tested` nodes, whose targets must not compete with a test edge's.

        Each goes to its target's shard, so even a hub's are spread over the fleet.
        """
        sources, relations, targets = self._edges_of(tested, among=seen)
        numbers = handles.numbers(self.nodes)
        known = Edges(sources=numbers[sources], relations=relations, targets=numbers[targets])
        receivers, _ = locate(known.targets, shards)
        return Shuffle.by(known, receivers, shards)


def hold_out(graph: SplitGraph, sample: EdgeSample, can_spare: Mask) -> Mask:
    """Which of a split's edges the random sample keeps out of training."""
    rows = sample.edge_rows
    held_out = np.zeros(len(graph.sources), np.bool_)
    held_out[rows] = can_spare[graph.sources[rows]] & can_spare[graph.targets[rows]]
    return held_out


class Unseen(NamedTuple):
    """The pairs that no night since the last fresh run has trained on. Each run hands this to the next.

    A continued run starts from vectors that remember every edge that an earlier night trained on, so it would
    score too well on any other pair.
    """

    threshold: int
    """The lowest of those nights' thresholds. A pair must have a lower ticket."""
    exceptions: I64
    """The lower tickets that were trained on all the same, because a node had no other edge."""
    seen: Seen = Seen()
    """What tells the same of the newest edges. A graph without times has no such record, nor had 0.3."""

    @classmethod
    def before_tonight(cls, task: Task) -> Self:
        """Up to tonight's threshold. If the last run's record is lost, its manifest has a spare."""
        none = np.empty(0, np.int64)
        if not task.spec.continues:
            return cls(threshold(task.spec), none, Seen.nothing())
        last = last_run(task)
        if task.spec.can_use(last.unseen):
            before = cls.read(task.blobs, last.unseen)
        else:
            before = cls(last.spare_unseen[-1], np.array(last.spare_unseen[:-1], np.int64))
        return before._replace(threshold=min(threshold(task.spec), before.threshold))

    def after_tonight(self, spec: RunSpec, sampled: TestEdges, entries: Entries, watched: int) -> Self:
        exceptions = np.append(sampled.tickets[~sampled.held_out], self.exceptions)
        return self._replace(
            exceptions=np.unique(exceptions[exceptions < self.threshold]),
            seen=self.seen.after_tonight(spec, entries, watched),
        )

    def includes(self, tickets: I64) -> Mask:
        return (tickets < self.threshold) & ~np.isin(tickets, self.exceptions)

    def write(self, blobs: Blobs, space: str) -> BlobRef:
        sections = [np.append(self.exceptions, self.threshold)]
        if self.seen.watched:
            sections.append(np.append(self.seen.entries, self.seen.watched))
        return blobs.put_sections(space, sections)

    @staticmethod
    def spare_of(blobs: Blobs, ref: BlobRef) -> tuple[int, ...]:
        """A record's lowest exceptions, and then a threshold: the next exception, or else its own."""
        [section] = blobs.read_sections([(ref, 0)])
        return tuple(np.frombuffer(section, np.int64)[: _SPARE_EXCEPTIONS + 1].tolist())

    @classmethod
    def read(cls, blobs: Blobs, ref: BlobRef) -> Self:
        sections = blobs.read_sections([(ref, section) for section in range(ref.count)])
        words, *more = (np.frombuffer(section, np.int64) for section in sections)
        return cls(int(words[-1]), words[:-1], *(Seen(int(each[-1]), each[:-1]) for each in more))


class Period(Frozen):
    """Where a run stands in time, in seconds since the epoch."""

    latest: int
    """The time of the latest edge that any night since the last fresh run has had, unless it looks wrong."""
    end: int
    """The time of tonight's latest edge, but for the `strays`."""
    lenient_end: int
    """No earlier night of the same log had a later `end`."""
    strays: int
    """About how many edges have a date that is too late to be believed. They count as undated."""
    first_stray: int
    now: int
    """Ages are reckoned from here."""
    cutoff: int
    """The newest edges are those whose age is below this one."""
    watched: int
    """As in `Seen`, for tonight."""
    drawn_share: float
    """Of the watched nodes."""

    @classmethod
    def of(cls, task: Task, marks: Sequence[Marks], sampled_times: Sequence[int], before: Seen) -> Self:
        """The times of the random sample stand in for those of all the edges."""
        settings = task.spec.settings
        as_of = int(settings.as_of.timestamp()) if settings.as_of else UNDATED
        end, strays = end_of_log(marks, trusted_until=as_of)
        now = as_of if settings.as_of else end
        times = np.sort(_up_to(end, np.array(sampled_times, np.int64)))
        latest = end
        if task.spec.continues and task.spec.snapshot.has_times:
            since = last_run(task).latest
            if latest < since <= latest + _LONGEST_STEP_BACK:
                latest = since
        else:
            since = _before_the_newest(times[times != UNDATED])
        # One more than were seen, so that a rare kind of edge is not taken for none at all.
        newest_edges = task.spec.snapshot.edge_rows * ((times > since).sum() + 1) / (len(times) + 1)
        wanted = _HELD_OUT_FOR_EACH_SCORED * settings.holdout_edges if settings.holdout_share else 0
        share = min(wanted / max(newest_edges, 1), _MOST_DRAWN)
        watched = before.watched_tonight(task.spec)
        return cls(
            latest=latest,
            end=end,
            lenient_end=max(end_of_log(marks, lenient=True).time, end),
            strays=strays,
            first_stray=first_stray(marks, end),
            now=now,
            cutoff=0 if since == UNDATED else int(ages_of(np.array([since]), now)[0]),
            watched=watched if task.spec.snapshot.has_times else 0,
            drawn_share=min(share * (seen.LOTS / watched), _MOST_DRAWN_OF_THE_WATCHED),
        )

    def believed(self, times: I64) -> I64:
        return _up_to(self.end, times)

    def tickets(self, numbers: I64) -> I64:
        """Other nodes are drawn on each night, so that no customer always goes without their newest edges."""
        return hashes(derive("newest", self.now), numbers)

    def watches(self, graph: SplitGraph) -> Mask:
        return seen.lots(graph.keys) < self.watched

    def drawn(self, graph: SplitGraph) -> Mask:
        tickets = self.tickets(handles.numbers(graph.nodes))
        return self.watches(graph) & (tickets < int(self.drawn_share * _TICKETS))

    def holds_out(self, graph: SplitGraph, ages: I32, established: Mask) -> Mask:
        """Which edges of a split are held out. The `established` nodes have an older edge too.

        A drawn target loses its newest edges too, since one of them may be the reverse of a test edge.
        """
        drawn = self.drawn(graph)
        chosen = take(drawn, graph.sources) | take(drawn, graph.targets)
        return (
            (ages < self.cutoff)
            & chosen
            & take(established, graph.sources)
            & take(established, graph.targets)
        )


def _up_to(end: int, times: I64) -> I64:
    return np.where(times > end, UNDATED, times)


def _before_the_newest(times: I64) -> int:
    """The last of these sorted times that comes before the newest share of them."""
    if not len(times):
        return UNDATED
    first_newest = times[int(len(times) * (1 - _NEWEST_SHARE))]
    return int(times[times < first_newest].max(initial=UNDATED))
