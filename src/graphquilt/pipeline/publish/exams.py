"""Setting the *exams*, by which a run fits its bias and scores itself.

An exam ranks the target of each test edge in several ways at once. The random sample of `holdout` makes one
exam, which chooses the temperatures. If edges have times, the newest ones make a second, which chooses the
half-life. It sees popularity and queries as they were before them. A continued night has trained on the rest
of a test edge's basket, so there a query starts from last night's vector.

The half-life is chosen by popularity alone, before any target is ranked. So both exams are sat at once, each
at every strength that the fit may choose. No cosine changes when the whole space is turned, so they use
the vectors as they were before that.
"""

from functools import partial
from typing import Annotated, NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Outputs, Task, step
from graphquilt.kernels.columns import F32, F64, I32, I64, Columns, Mask, Width
from graphquilt.kernels.grouping import inverse
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.method import tuning
from graphquilt.method.bias import (
    STRENGTHS,
    Ranking,
    biases_by_ranking,
    bounded,
    choose,
    likelihoods,
    usual_temperature,
)
from graphquilt.method.recency import HALF_LIVES, POPULARITY_SCALE
from graphquilt.pipeline.common import Addresses, locate
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.index.holdout import Edges, TestEdges, fits
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.publish.contests import Contest, Ends, Standing, Totals, by_contest
from graphquilt.pipeline.publish.spread import Spread
from graphquilt.pipeline.returning import Returning
from graphquilt.pipeline.train.leanings import LatestEdges
from graphquilt.pipeline.train.proposals import Proposals, agreed_temperature
from graphquilt.settings import Frozen

_MOST_RELATIONS = 32
"""Each relation has biases of its own, and so costs a pass over the nodes. The largest ones are tested."""
_FOLDS = 3
_NEWEST_OF_A_SOURCE = 32
"""A source with more is asked about roughly so many. Otherwise a robot would fill the exam."""


class SampleSize(Facts):
    held_out: int
    """Rows of the input."""
    seen_before: int
    """Distinct held-out edges that an earlier night may have trained on."""


class Chosen(Outputs):
    edges: TestEdges
    held_out: TestEdges
    """The whole random sample. Published degrees count it, and its exam must not."""
    size: SampleSize


@step("pack", per="run")
def set_exams(task: Task, found: TestEdges, labels: Labels) -> Chosen:
    """Choose the held-out edges that no earlier night has seen, and some newest edges of each source."""
    found = found.merged()
    held_out = found.where(~found.is_newest)
    usable = (held_out.tickets < labels.reserve.unseen) | fits(held_out.tickets)  # The fit can do with any.
    newest = found.where(found.is_newest & _is_tested(found, labels))
    _, rows, sizes = np.unique(newest.sources, return_inverse=True, return_counts=True)
    lots = hashes(derive("test edges"), newest.targets ^ newest.tickets) % sizes[rows]
    chosen = _is_tested(found, labels)
    chosen[chosen & found.is_newest] = lots < _NEWEST_OF_A_SOURCE
    chosen[~found.is_newest] &= usable
    size = SampleSize(held_out=int(held_out.repeats.sum()), seen_before=int((~usable).sum()))
    return Chosen(found.where(chosen), held_out, size)


def _is_tested(edges: Edges, labels: Labels) -> Mask:
    sizes = np.array([labels.relations[name].count for name in labels.relations_with_edges])
    return np.isin(edges.relations, np.argsort(-sizes, kind="stable")[:_MOST_RELATIONS])


class Voters(NamedTuple):
    """Recall is a mean over sources, so the edges of one source, relation and type of target share a vote."""

    of_edges: I64

    @classmethod
    def of(cls, edges: TestEdges, target_types: I32) -> Self:
        voters = np.stack([edges.sources, edges.relations, target_types], axis=1)
        return cls(np.unique(voters, axis=0, return_inverse=True)[1])

    def votes(self, some: Mask) -> F64:
        return 1 / np.bincount(self.of_edges[some])[self.of_edges[some]]

    def best_column(
        self, gains: F64, some: Mask, usual: int, first: int = 0, errors: float = tuning.STANDARD_ERRORS
    ) -> int:
        """The best for these edges, among those from the column `first` on."""
        weighed = gains[some, first:] * self.votes(some)[:, None]
        return first + choose(weighed, self.of_edges[some], usual - first, errors)


class Questions(Edges):
    """The test edges, with all that is needed to rank their targets."""

    is_newest: Mask
    is_fitted: Mask
    """Whether the temperatures are chosen by it."""
    target_types: I32
    half_lives: I32
    """The position of the one by which each is ranked."""
    queries: Codes8
    cosines: F32
    scores: Annotated[F32, Width(len(STRENGTHS) + 1)]
    """The target's, which a rival must beat."""


class Fame(NamedTuple):
    """What `bounded` needs of a relation."""

    degrees: list[int]
    edges: int


class Exams(Frozen):
    """The rankings that each exam tries."""

    relations: list[str]
    random: list[Ranking]
    newest: list[Ranking]
    """An exam has a column for each of the `STRENGTHS`, and a last one that ranks by popularity alone."""
    half_life_days: float
    trained_at: float
    fames: list[Fame]
    """Of each relation, and last of all together."""

    @classmethod
    def of(
        cls, labels: Labels, edges: TestEdges, spread: Spread, trained_at: float, half_life_days: float
    ) -> Self:
        fitting = ~edges.is_newest & fits(edges.tickets)
        # Best sellers are lifted only where the fit has enough edges to see whether that does harm.
        names = labels.relations_with_edges
        enough = np.flatnonzero(np.bincount(edges.relations[fitting]) >= tuning.FEWEST_TO_FIT)
        sizes: dict[str | None, int] = {names[code]: labels.relations[names[code]].count for code in enough}
        sizes[None] = sum(each.count for each in labels.relations.values()) * bool(sizes)
        tested = np.unique(edges.relations[~edges.is_newest]).tolist()
        rankings = [Ranking.of(each, {names[code]: each for code in tested}, sizes) for each in STRENGTHS]
        return cls(
            relations=names,
            random=rankings,
            newest=[each.following_time(labels.dated_relations, half_life_days) for each in rankings],
            half_life_days=half_life_days,
            trained_at=trained_at,
            fames=[
                Fame(spread.usual_and_famous(code, labels).tolist(), sizes.get(name, 0))
                for code, name in (*enumerate(names), (None, None))
            ],
        )

    def usual(self, questions: Questions, code: int | None = None) -> int:
        """The column that stands unless the random sample shows a better one, for a relation or for all."""
        its = (questions.relations == code) & ~questions.is_newest
        cosines = questions.cosines[questions.is_fitted & its if its.any() else questions.is_fitted]
        fame = self.fames[-1 if code is None else code]
        return bounded(usual_temperature(self.trained_at, cosines), np.array(fame.degrees), fame.edges)

    def ranking(self, overall: int, columns: dict[str, int]) -> Ranking:
        """With these columns for all relations together, and for some of them."""
        lifted = self.random[-1]
        strengths = {name: STRENGTHS[column] for name, column in columns.items()}
        sizes: dict[str | None, int] = {None: lifted.edges}
        sizes.update(lifted.edges_by_relation.items())
        return Ranking.of(STRENGTHS[overall], strengths, sizes)

    def biases(self, contest: Contest, nodes: I64, standing: Standing, base_bias: F32, half_life: int) -> F32:
        """A row for each of the nodes with these numbers."""
        biases = np.empty((len(nodes), len(STRENGTHS) + 1), np.float32)
        relation, is_newest, _ = contest
        recent = usual = POPULARITY_SCALE * standing.degrees
        if is_newest:
            recent, usual = standing.popularity[:, [half_life, HALF_LIVES.index(tuning.HALF_LIFE_DAYS)]].T
        columns = biases_by_ranking(
            self.newest if is_newest else self.random,
            self.relations[relation],
            popularity=recent,
            degrees=standing.degrees,
            base_bias=base_bias,
        )
        biases[:, :-1] = np.transpose(columns)
        # Many nodes are equally popular, so a random fraction breaks their ties.
        fractions = hashes(derive("ties"), nodes) / 2**63
        biases[:, -1] = usual + fractions
        return biases


class Traits(Columns):
    """For each test edge, that by which its result is broken down."""

    is_new: Mask
    """Whether it is among the newest, and no known edge joins its ends."""
    target_types: I32
    source_degrees: I64
    target_degrees: I64
    across: Mask
    returning: Mask


class Draft(Standing):
    """That of each test edge's target. The last three columns have another length."""

    half_lives: I32
    numbers: I64
    """Sorted, of all the nodes whose vectors the questions need."""
    partitions: I32
    rows: I32


class Drafted(Outputs):
    exams: Exams
    traits: Traits
    draft: Draft
    earlier: LatestEdges
    last_night: Returning
    """These two are of the newest edges' sources."""


@step("publish", per="run")
def draft_questions(
    _: Task,
    edges: TestEdges,
    ends: Ends,
    totals: Totals,
    spread: Spread,
    earlier: LatestEdges,
    last_night: Returning,
    addresses: Lookup[Addresses],
    labels: Labels,
    proposals: Proposals | None,
    night: Night,
) -> Drafted:
    """Do all that needs no vector, while the last round is being trained."""
    count = len(edges.sources)
    sources, targets = (ends.take(rows) for rows in inverse(ends.slots).reshape(2, count))
    drawn = edges.sources[edges.is_newest]
    earlier = earlier.where(np.isin(earlier.sources, drawn))
    nodes = np.unique(np.concatenate([edges.sources, edges.targets, earlier.targets]))
    at = addresses.gather(*locate(nodes, len(addresses.parts)))
    of_sources, of_targets = at.partitions[np.searchsorted(nodes, [edges.sources, edges.targets])]
    is_new = edges.is_newest.copy()
    is_new[totals.repeated] = False
    half_lives, half_life = _half_lives(edges, is_new, targets, totals, night)
    return Drafted(
        exams=Exams.of(labels, edges, spread, agreed_temperature(night, proposals), HALF_LIVES[half_life]),
        traits=Traits(
            is_new=is_new,
            target_types=targets.types,
            source_degrees=sources.all_degrees,
            target_degrees=targets.all_degrees,
            across=of_sources != of_targets,
            returning=sources.returning | targets.returning,
        ),
        draft=Draft(targets.degrees, targets.popularity, half_lives, nodes, at.partitions, at.rows),
        earlier=earlier,
        last_night=last_night.where(np.isin(last_night.numbers, drawn)),
    )


def _half_lives(
    edges: TestEdges, is_new: Mask, targets: Ends, totals: Totals, night: Night
) -> tuple[I32, int]:
    """The position of the half-life by which each edge is ranked, and that of the one to publish.

    One night's edges are a small sample, so the half-life stays unless they show a better one. Few of them
    are hits, but each says how well popularity foresaw its target, so that decides.
    """
    gains = np.zeros(targets.popularity.shape)
    for contest, its in by_contest(edges.relations, edges.is_newest, targets.types):
        rows = (totals.contests == contest).all(axis=1)
        popularity, nodes = totals.popularity[rows].sum(axis=0), int(totals.candidates[rows].sum())
        gains[its] = likelihoods(targets.popularity[its], popularity, nodes)
    # Last night's code may have had other half-lives to choose among.
    usual = HALF_LIVES.index(min(HALF_LIVES, key=lambda days: abs(days - night.half_life_days)))
    gains[:, usual] += tuning.LEAST_GAIN_OF_LIKELIHOOD
    errors = tuning.STANDARD_ERRORS if night.number else tuning.STANDARD_ERRORS_OF_A_FIRST_HALF_LIFE
    best = partial(Voters.of(edges, targets.types).best_column, gains, usual=usual, errors=errors)
    # There are few of these edges, so all are scored: each third by the half-life that the others choose.
    folds = edges.tickets % _FOLDS
    by_fold = np.array([best(is_new & (folds != fold)) for fold in range(_FOLDS)], np.int32)
    return by_fold[folds] * edges.is_newest, best(is_new)
