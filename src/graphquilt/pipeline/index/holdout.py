"""Choosing the test edges, on which `scoring` fits the bias and scores the run.

**The random sample** is the edges of the `reserve` with the lowest tickets, unless an end is loose. So it
does not depend on the order of the input, and is nearly the same on every night.

**The newest edges**, if edges have times, are those that came after last night's run, or else the last few
per cent. A few nodes are *drawn*, and are asked about their newest edges that no night has trained on. On a
continued night those are the reserved ones. A fresh run may take any, and keeps them out of its training.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Self

import numpy as np

from graphquilt.dataflow import Task
from graphquilt.kernels.columns import I32, I64, Columns, Mask
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.method.recency import UNDATED, ages_of
from graphquilt.pipeline.index.reserve import HELD_OUT_FOR_EACH_SCORED, NEWEST_SHARE, TICKETS, Reserve
from graphquilt.pipeline.index.stray_times import Milestones, end_of_log, first_stray
from graphquilt.settings import Frozen

_MOST_DRAWN = 0.2
"""The share of the nodes that a fresh run may draw. Only a small graph needs so many."""
_LONGEST_STEP_BACK = 7 * 24 * 3600
"""Tonight's edges may end so many seconds before last night's. If they end earlier still, last night probably
had a wrong date, and remembering that would leave every later night with no newest edges."""


def fits(tickets: I64) -> Mask:
    """The third of the random sample that serves the fit, and not the score."""
    return np.asarray(tickets % 3 == 0)


class Edges(Columns):
    """Edges whose ends are node numbers, and whose relations are codes."""

    sources: I64
    relations: I32
    targets: I64


class TestEdges(Edges):
    """Each asks whether its target is among the best that its source does not have yet, by that relation."""

    is_newest: Mask
    """Otherwise it is in the random sample."""
    target_residues: I32
    """The types of the targets as their handles have them."""
    tickets: I64
    """Edges that share a ticket were chosen together."""
    times: I64
    """Of its first row."""
    repeats: I64
    """How many rows of the input each stands for."""

    def merged(self) -> Self:
        """The distinct edges, in order of exam and ticket."""
        identities = np.stack(
            [self.is_newest, self.tickets, self.sources, self.relations, self.targets], axis=1
        )
        _, firsts, rows = np.unique(identities, axis=0, return_index=True, return_inverse=True)
        repeats = np.bincount(rows, self.repeats, len(firsts)).astype(np.int64)
        times = self.times[firsts]
        np.minimum.at(times, rows, self.times)
        return replace(self.take(firsts), times=times, repeats=repeats)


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
    drawn_share: float
    """Of the nodes that have a newest edge which no night has trained on."""

    @classmethod
    def of(
        cls, task: Task, milestones: Sequence[Milestones], sampled_times: Sequence[int], reserve: Reserve
    ) -> Self:
        """In a fresh run, the times of the random sample stand in for those of all the edges."""
        settings = task.spec.settings
        as_of = int(settings.as_of.timestamp()) if settings.as_of else UNDATED
        end, strays = end_of_log(milestones, trusted_until=as_of)
        now = as_of if settings.as_of else end
        times = np.sort(_up_to(end, np.array(sampled_times, np.int64)))
        latest = end
        if task.spec.continues and task.spec.snapshot.has_times:
            since = reserve.last_time
            if latest < since <= latest + _LONGEST_STEP_BACK:
                latest = since
        else:
            since = _before_the_newest(times[times != UNDATED])
        # One more than were seen, so that a rare kind of edge is not taken for none at all.
        newest_edges = task.spec.snapshot.edge_rows * ((times > since).sum() + 1) / (len(times) + 1)
        wanted = HELD_OUT_FOR_EACH_SCORED * settings.holdout_edges if settings.holdout_share else 0
        if task.spec.continues:
            newest_edges = sum(each.rows_between(since, end) for each in milestones)
            drawn_share = min(wanted / max(newest_edges * reserve.unseen / TICKETS, 1), 1)
        else:
            drawn_share = min(wanted / max(newest_edges, 1), _MOST_DRAWN)
        return cls(
            latest=latest,
            end=end,
            lenient_end=max(end_of_log(milestones, lenient=True).time, end),
            strays=strays,
            first_stray=first_stray(milestones, end),
            now=now,
            cutoff=0 if since == UNDATED else int(ages_of(np.array([since]), now)[0]),
            drawn_share=drawn_share,
        )

    def believed(self, times: I64) -> I64:
        return _up_to(self.end, times)

    def tickets(self, numbers: I64) -> I64:
        """These differ from night to night."""
        return hashes(derive("newest", self.now), numbers)

    def draws(self, numbers: I64) -> Mask:
        return self.tickets(numbers) < self.drawn_share * TICKETS


def _up_to(end: int, times: I64) -> I64:
    return np.where(times > end, UNDATED, times)


def _before_the_newest(times: I64) -> int:
    """The last of these sorted times that comes before the newest share of them."""
    if not len(times):
        return UNDATED
    first_newest = times[int(len(times) * (1 - NEWEST_SHARE))]
    return int(times[times < first_newest].max(initial=UNDATED))
