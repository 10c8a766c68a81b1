"""Whom the test edges' targets compete with, and how popular those are. None of this needs a vector.

A *contest* has the test edges of one relation, one exam and one type of target. Every node of that type that
has edges competes, except the source and the targets that it already has by that relation.
"""

from collections.abc import Iterator
from dataclasses import dataclass, fields, replace
from functools import cached_property
from typing import Annotated, NamedTuple

import numpy as np

from graphquilt.dataflow import Outputs, Task
from graphquilt.kernels.columns import I32, I64, Columns, Mask, Width
from graphquilt.kernels.grouping import distinct, paired, take
from graphquilt.kernels.keys import Keys
from graphquilt.method import handles
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import HALF_LIVES, POPULARITY_SCALE, ByHalfLife
from graphquilt.pipeline.common import with_own
from graphquilt.pipeline.index.holdout import TestEdges
from graphquilt.pipeline.index.labels import MOST_TYPES, Labels
from graphquilt.pipeline.publish.edges import DatedEdges, ForExams, Known
from graphquilt.pipeline.publish.folding import AddressedTies
from graphquilt.pipeline.publish.members import Introductions, Members
from graphquilt.pipeline.publish.spread import Spread


class Contest(NamedTuple):
    relation: int
    is_newest: bool
    type: int


def by_contest(relations: I32, is_newest: Mask, types: I32) -> Iterator[tuple[Contest, Mask]]:
    """Each contest of these edges, and which are its."""
    kinds = (2 * relations + is_newest) * MOST_TYPES + types
    for kind in np.unique(kinds).tolist():
        yield Contest(kind // MOST_TYPES // 2, bool(kind // MOST_TYPES % 2), kind % MOST_TYPES), kinds == kind


class Standing(Columns):
    """How popular some nodes are in one relation, as an exam sees them."""

    degrees: I64
    popularity: ByHalfLife
    """The random sample is ranked by degrees alone, so its candidates have no rows here."""


class Ends(Standing):
    """The test edges' sources and targets."""

    slots: I64
    """The edge's position for its source. For its target, that plus the number of edges."""
    types: I32
    all_degrees: I64
    returning: Mask
    """As in `DayHits`."""


class Totals(Columns):
    """What a partition adds to the choice of the half-life. The columns differ in length."""

    repeated: I64
    """The newest test edges whose source and target a known edge joins, so that the pair is not new."""
    contests: Annotated[I64, Width(len(Contest._fields))]
    candidates: I64
    popularity: ByHalfLife


class Candidates(Standing):
    """A partition's in one contest. The last three columns have other lengths."""

    rows: I32
    numbers: I64
    sources: I64
    excluded: I32
    """The source with this number is not offered the candidate in this place."""
    targets: I32
    """For each test edge, its target's place, or -1."""


class Entrants(Candidates):
    """Those of all the contests, end to end."""

    contests: Annotated[I64, Width(len(Contest._fields))]
    sizes: Annotated[I64, Width(len(fields(Candidates)))]

    def of(self, contest: Contest) -> Candidates:
        [at] = np.flatnonzero((self.contests == contest).all(axis=1))
        spans = zip(fields(Candidates), self.sizes[:at].sum(axis=0), self.sizes[at], strict=True)
        return Candidates(*(getattr(self, each.name)[first : first + size] for each, first, size in spans))


class Popularity(Columns):
    by_half_life: ByHalfLife
    """For each entry of the members' degrees, if edges have times. It counts held-out edges too."""

    def at(self, half_life_days: float, degrees: Degrees) -> Degrees:
        if not len(self.by_half_life):
            return replace(degrees, edge_counts=POPULARITY_SCALE * degrees.edge_counts)
        return replace(degrees, edge_counts=self.by_half_life[:, HALF_LIVES.index(half_life_days)].copy())


@dataclass(frozen=True)
class _Record:
    """What a partition knows of its members' edges."""

    members: Members
    held_out: TestEdges
    dated: DatedEdges | None
    cutoff: int

    def standing(self, rows: I32, relation: int, *, is_newest: bool) -> Standing:
        """Of the members in these distinct rows."""
        entries = self.members.entries(rows, np.full_like(rows, relation))
        counts = np.append(self.members.edge_counts, 0)
        if is_newest and self.dated:
            places = np.full(len(counts), -1, np.int32)
            places[entries] = np.arange(len(rows))
            places = take(places, self._dated_entries)
            return Standing(*self.dated.popularity_then(counts[entries], places, self.cutoff))
        return replace(Standing.empty(), degrees=counts[entries] - self._held_out_counts[entries])

    def popularity(self) -> Popularity:
        if not self.dated:
            return Popularity.empty()
        return Popularity(
            self.dated.popularity_now(self.members.edge_counts, self._dated_entries, self.cutoff)
        )

    @cached_property
    def _dated_entries(self) -> I32:
        return (self.dated or DatedEdges.empty()).entries_among(self.members)

    @cached_property
    def _held_out_counts(self) -> I64:
        """For each entry of the members' degrees, and then a zero."""
        members, edges = self.members, self.held_out
        ends = members.rows_of(np.append(edges.sources, edges.targets))
        entries = members.entries(ends, np.tile(edges.relations, 2))
        repeats = np.tile(edges.repeats, 2)[entries >= 0]
        return np.bincount(entries[entries >= 0], repeats, len(members.relations) + 1).astype(np.int64)


class Described(Outputs):
    ends: Ends
    totals: Totals
    entrants: Entrants
    spread: Spread
    popularity: Popularity
    ties: AddressedTies
    members: Members
    keys: Keys
    """These four are passed on, so that no later step need ask every holder or shard."""


def describe_ends(
    task: Task,
    edges: TestEdges,
    held_out: TestEdges,
    told: Introductions,
    sent: ForExams,
    own_dated: DatedEdges | None,
    labels: Labels,
) -> Described:
    """Describe the ends that this partition owns, and its nodes that the targets compete with."""
    members = told.members.rows
    dated = with_own(sent.dated, own_dated) if task.spec.snapshot.has_times else None
    record = _Record(members, held_out, dated, labels.period.cutoff)
    found = Ends.empty(), Totals.empty(), Entrants.empty()
    if len(edges.sources):
        found = _describe(task, edges, record, sent.known.rows, labels)
    spread, ties = Spread.of(members.types, members.degrees), AddressedTies.of(told.ties.rows, members)
    return Described(*found, spread, record.popularity(), ties, members, told.keys.rows)


def _describe(
    task: Task, edges: TestEdges, record: _Record, known: Known, labels: Labels
) -> tuple[Ends, Totals, Entrants]:
    own, count = record.members, len(edges.sources)
    rows, had = np.split(
        own.rows_of(np.concatenate([edges.sources, edges.targets, known.targets])), [2 * count]
    )
    slots = np.flatnonzero(rows >= 0)
    standings = Standing(np.zeros(len(rows), np.int64), np.zeros((len(rows), len(HALF_LIVES)), np.int64))
    contests, entrants = [], []
    for (relation, is_newest, residue), its in by_contest(
        edges.relations, edges.is_newest, edges.target_residues
    ):
        seen = np.flatnonzero((known.relations == relation) & (known.is_newest == is_newest))
        sources = np.append(edges.sources[its], known.sources[seen])
        for type in range(residue, len(labels.types), handles.TYPES):
            theirs = np.flatnonzero((own.types == type) & (own.relation_counts > 0)).astype(np.int32)
            places = np.full(len(own.types) + 1, -1, np.int32)  # The last is for the row -1.
            places[theirs] = np.arange(len(theirs))
            standing = record.standing(theirs, relation, is_newest=is_newest)
            targets = np.where(its, places[rows[count:]], np.int32(-1))
            here = np.flatnonzero(targets >= 0)
            standings.degrees[count + here] = standing.degrees[targets[here]]
            if is_newest:
                standings.popularity[count + here] = standing.popularity[targets[here]]
            excluded = places[np.append(rows[:count][its], had[seen])]
            exclusions = sources[excluded >= 0], excluded[excluded >= 0]
            contests.append(Contest(relation, is_newest, type))
            entrants.append(
                Candidates(
                    standing.degrees, standing.popularity, theirs, own.numbers[theirs], *exclusions, targets
                )
            )
    rows = rows[slots]
    return (
        Ends(
            **vars(standings.take(slots)),
            slots=slots,
            types=own.types[rows],
            all_degrees=own.degrees.of()[rows],
            returning=own.returning[rows] | (task.spec.previous is None),
        ),
        Totals(
            repeated=_repeated(edges, slots[slots >= count] - count, known),
            contests=np.array(contests, np.int64),
            candidates=np.array([len(each.rows) for each in entrants]),
            popularity=np.array([each.popularity.sum(axis=0) for each in entrants]),
        ),
        Entrants(
            **vars(Candidates.concatenated(entrants)),
            contests=np.array(contests, np.int64),
            sizes=np.array([list(map(len, vars(each).values())) for each in entrants]),
        ),
    )


def _repeated(edges: TestEdges, with_own_targets: I64, known: Known) -> I64:
    asked = with_own_targets[edges.is_newest[with_own_targets]]
    seen = np.flatnonzero(known.is_newest)
    _, sources = distinct(np.append(known.sources[seen], edges.sources[asked]))
    _, targets = distinct(np.append(known.targets[seen], edges.targets[asked]))
    firsts, pairs = distinct(paired(sources.astype(np.int64), targets))
    return np.asarray(asked[firsts[pairs[len(seen) :]] < len(seen)])
