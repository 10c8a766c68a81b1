"""The run fits its bias and scores itself: how often is a test edge's target among its source's 20 best?

An *exam* ranks the target of each test edge in several ways at once. Every node of the target's type that
has edges competes, except the source and the targets that it already has by that relation. No task holds them
all: each shard counts its nodes that beat the target, and the counts are added up. No test edge is scored by
a ranking that it helped to choose.

The random sample of `holdout` makes one exam, which chooses the temperatures. If edges have times, the newest
ones make a second, which chooses the half-life. It sees popularity and queries as they were before them.
A continued night has trained on the rest of a test edge's basket, so there a query starts from last night's
vector.
"""

import math
from collections.abc import Sequence
from functools import cache
from typing import Annotated, NamedTuple

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import F32, F64, I32, I64, U8, Columns, Mask, Width
from graphquilt.kernels.grouping import inverse, paired
from graphquilt.kernels.linalg import row_dots
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.kernels.ranking import Exclusions, count_better
from graphquilt.method import recency, tuning
from graphquilt.method.bias import HALF_LIVES, TEMPERATURES, Ranking, choose, likelihoods, usual_temperature
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import CoarseVectors, locate
from graphquilt.pipeline.facts import DayHits, Forecast, Holdout, Recall, largest_that_fit
from graphquilt.pipeline.history import History, Night
from graphquilt.pipeline.index.holdout import Edges, TestEdges, fits
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.recent import EdgeCounts, LatestEdges, make_queries
from graphquilt.pipeline.publish.shards import Listing
from graphquilt.pipeline.returning import Returning, can_drift
from graphquilt.pipeline.train.proposals import Proposals, agreed_temperature
from graphquilt.published.format import published_vectors
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef

TOP = 20
_DEEPEST = 2 * TOP
"""Counting stops here. The fit gives credit down to this rank, which is steadier than a hit or a miss."""
_COSINE_WEIGHTS = np.array([1] * len(TEMPERATURES) + [0], np.float32)
"""An exam has a column for each of its rankings, and a last one that ranks by popularity alone."""
_COLUMNS = Width(len(_COSINE_WEIGHTS))
_RANKINGS = Width(len(TEMPERATURES))
_MOST_RELATIONS = 32
"""Each relation has biases of its own, and so costs a pass over the nodes. The largest ones are tested."""
_NEWEST_OF_A_SOURCE = 32
"""A source with more is asked about roughly so many. Otherwise a robot would fill the exam."""
_DAYS_AT_EACH_END = 16
"""Hits are counted for each of a relation's first and last days, and together for those in between."""
_FOLDS = 3
_DEGREE_BANDS = {"1-3": 1, "4-15": 4, "16-63": 16, "64-255": 64, "256-4095": 256, "4096+": 4096}


class Exam(Frozen):
    rankings: list[Ranking]
    cutoff: int = 0
    """Edges whose age is below this one count for nothing."""


class SampleSize(Facts):
    held_out: int
    """Rows of the input."""
    seen_before: int
    """Distinct held-out edges that an earlier night may have trained on."""


class RandomExam(Outputs):
    exam: Exam
    edges: TestEdges
    held_out: EdgeCounts
    """Published degrees count these, and the exam must not."""
    size: SampleSize


@step("index", per="run")
def set_random_exam(_: Task, sampled: TestEdges, labels: Labels) -> RandomExam:
    """Choose the held-out edges that no earlier night has seen. The fit can do with the others too."""
    held_out = sampled.merged()
    usable = (held_out.tickets < labels.reserve.unseen) | fits(held_out.tickets)
    edges = held_out.where(usable & _is_tested(held_out, labels))

    # Best sellers are lifted only where the fit has enough edges to see whether that does harm.
    names = labels.relations_with_edges
    to_fit = np.bincount(edges.relations[fits(edges.tickets)])
    sizes = {
        names[code]: labels.relations[names[code]].count
        for code in np.flatnonzero(to_fit >= tuning.FEWEST_TO_FIT)
    }
    total = sum(each.count for each in labels.relations.values()) if sizes else 0
    rankings = [Ranking(temperature=each, edges=total, edges_by_relation=sizes) for each in TEMPERATURES]
    return RandomExam(
        exam=Exam(rankings=rankings),
        edges=edges,
        held_out=EdgeCounts(
            numbers=np.append(held_out.sources, held_out.targets),
            relations=np.tile(held_out.relations, 2),
            ages=np.full(2 * len(usable), recency.NEVER, np.int32),
            counts=np.tile(held_out.repeats, 2),
        ),
        size=SampleSize(held_out=int(held_out.repeats.sum()), seen_before=int((~usable).sum())),
    )


class NewestExam(Outputs):
    exam: Exam
    edges: TestEdges


@step("publish", per="run")
def set_newest_exam(task: Task, newest: TestEdges, ranking: Ranking, labels: Labels) -> NewestExam:
    """Choose some distinct edges of each drawn source, and try each half-life at the fitted temperatures."""
    newest = newest.where(_is_tested(newest, labels)).merged()
    _, rows, sizes = np.unique(newest.sources, return_inverse=True, return_counts=True)
    lots = hashes(derive("test edges"), newest.targets ^ newest.tickets) % sizes[rows]
    rankings = [ranking.following_time(labels.dated_relations, days) for days in HALF_LIVES]
    return NewestExam(
        exam=Exam(rankings=rankings, cutoff=labels.period.cutoff),
        edges=newest.where(lots < _NEWEST_OF_A_SOURCE),
    )


def _is_tested(edges: Edges, labels: Labels) -> Mask:
    sizes = np.array([labels.relations[name].count for name in labels.relations_with_edges])
    return np.isin(edges.relations, np.argsort(-sizes, kind="stable")[:_MOST_RELATIONS])


class _Shard(NamedTuple):
    """The task's own nodes, as an exam sees them."""

    task: Task
    exam: Exam
    labels: Labels
    listing: Listing
    degrees: Degrees
    counts: EdgeCounts

    def find(self, numbers: I64, among: I32) -> I32:
        """The position of each of these nodes among the shard's nodes of these ranks, or -1."""
        shards, ranks = locate(numbers, layout(self.task.spec).shards)
        positions = np.full(len(self.listing.types) + 1, -1, np.int32)
        positions[among] = np.arange(len(among))
        return positions[np.where(shards == self.task.index, ranks, -1)]

    def biases(self, ranks: I32, relation: int) -> tuple[F32, I64]:
        """The biases of these distinct nodes in each column of the exam, and the popularity behind them."""
        rows = self.find(self.counts.numbers, among=ranks)
        theirs = (rows >= 0) & (self.counts.relations == relation)
        is_past = self.counts.ages >= self.exam.cutoff
        degrees = self.degrees.take(ranks).of(relation)
        np.subtract.at(degrees, rows[theirs & ~is_past], self.counts.counts[theirs & ~is_past])
        past = self.counts.where(theirs & is_past)
        rows = rows[theirs & is_past]

        @cache
        def popularity(half_life_days: float) -> I64:
            return recency.popularity(
                degrees,
                rows=rows,
                ages=past.ages,
                counts=past.counts,
                half_life_days=half_life_days,
                cutoff=self.exam.cutoff,
            )

        columns = [
            ranking.biases(
                self.labels.relations_with_edges[relation],
                popularity=popularity(ranking.half_life_days),
                degrees=degrees,
                base_bias=self.listing.base_bias[ranks],
            )
            for ranking in self.exam.rankings
        ]
        # Many nodes are equally popular, so a random fraction breaks their ties.
        fractions = hashes(derive("ties", self.task.index), ranks.astype(np.int64)) / 2**63
        biases = np.stack([*columns, popularity(tuning.HALF_LIFE_DAYS) + fractions], axis=1, dtype=np.float32)
        popularities = [popularity(ranking.half_life_days) for ranking in self.exam.rankings]
        return biases, np.stack(popularities, axis=1)


class Ends(Columns):
    """What is known of the test edges' sources and targets."""

    slots: I64
    """The edge's position for its source. For its target, that plus the number of edges."""
    types: I32
    partitions: I32
    degrees: I64
    returning: Mask
    """As in `DayHits`."""
    biases: Annotated[F32, _COLUMNS]
    popularity: Annotated[I64, _RANKINGS]
    codes: Codes8
    queries: Codes8


@step("publish", per="shard")
def describe_ends(
    task: Task,
    exam: Exam,
    edges: TestEdges,
    labels: Labels,
    listing: Listing,
    vectors: BlobRef,
    degrees: Degrees,
    counts: EdgeCounts,
    history: History,
    latest: LatestEdges | None = None,
    shared: Lookup[CoarseVectors] | None = None,
    last_night: Returning | None = None,
) -> Ends:
    """Describe the ends that lie in this shard. Without `latest`, a query is the vector."""
    shard = _Shard(task, exam, labels, listing, degrees, counts)
    shards, ranks = locate(np.append(edges.sources, edges.targets), layout(task.spec).shards)
    slots = np.flatnonzero(shards == task.index)
    ranks = ranks[slots]
    nodes, rows = np.unique(ranks, return_inverse=True)

    codes = listing.read_codes(task.blobs, vectors, nodes)
    queries = codes.copy()
    if latest and shared and last_night:
        found = shard.find(last_night.numbers, among=nodes)
        queries[found[found >= 0]] = last_night.codes[found >= 0]
        queries = make_queries(queries, nodes, latest, shared, exam.cutoff)
    relations = np.tile(edges.relations, 2)[slots]
    biases = np.empty((len(slots), _COLUMNS.values), np.float32)
    popularity = np.empty((len(slots), _RANKINGS.values), np.int64)
    for relation in np.unique(relations):
        some = relations == relation
        biases[some], popularity[some] = (each[rows[some]] for each in shard.biases(nodes, relation))
    return Ends(
        slots=slots,
        types=listing.types[ranks],
        partitions=listing.partitions[ranks],
        degrees=degrees.take(ranks).of(),
        returning=can_drift(history, degrees.relation_counts > 0)[ranks] | (task.spec.previous is None),
        biases=biases,
        popularity=popularity,
        codes=codes[rows],
        queries=queries[rows],
    )


class Questions(Edges):
    """The test edges, with all that is needed to rank their targets and to judge the result."""

    tickets: I64
    times: I64
    queries: Codes8
    cosines: F32
    scores: Annotated[F32, _COLUMNS]
    """Those that a rival must beat."""
    target_popularity: Annotated[I64, _RANKINGS]
    target_types: I32
    source_degrees: I64
    target_degrees: I64
    across: Mask
    returning: Mask


@step("publish", per="run")
def pose_questions(_: Task, edges: TestEdges, ends: Ends) -> Questions:
    """Put the ends together, so that no shard has to hear from every other."""
    source_rows, target_rows = inverse(ends.slots).reshape(2, -1)
    sources = ends.take(source_rows)
    targets = ends.take(target_rows)
    cosines = row_dots(published_vectors(sources.queries), published_vectors(targets.codes))
    return Questions(
        sources=edges.sources,
        relations=edges.relations,
        targets=edges.targets,
        tickets=edges.tickets,
        times=edges.times,
        queries=sources.queries,
        cosines=cosines,
        scores=cosines[:, None] * _COSINE_WEIGHTS + targets.biases,
        target_popularity=targets.popularity,
        target_types=targets.types,
        source_degrees=sources.degrees,
        target_degrees=targets.degrees,
        across=sources.partitions != targets.partitions,
        returning=sources.returning | targets.returning,
    )


class Rivals(Columns):
    """What one shard found for each test edge."""

    better: Annotated[U8, _COLUMNS]
    """How many of its nodes beat the target."""
    offered: I64
    popularity: Annotated[I64, _RANKINGS]
    """The sum over the nodes that it offered."""
    repeated: Mask
    """Whether any known edge joins the source and the target, so that the pair is not new."""


@step("publish", per="shard")
def rank_targets(
    task: Task,
    exam: Exam,
    questions: Questions,
    known: Shuffle[Edges],
    labels: Labels,
    listing: Listing,
    vectors: BlobRef,
    degrees: Degrees,
    counts: EdgeCounts,
) -> Rivals:
    """Count the shard's nodes that beat each target. The vectors of other types, often most, are not read."""
    shard = _Shard(task, exam, labels, listing, degrees, counts)
    found = Rivals(
        better=np.zeros_like(questions.scores, np.uint8),
        offered=np.zeros_like(questions.tickets),
        popularity=np.zeros_like(questions.target_popularity),
        repeated=_are_joined(questions, known.rows),
    )
    offered = degrees.relation_counts > 0
    for kind in np.intersect1d(questions.target_types, listing.types[offered]):
        ranks = np.flatnonzero((listing.types == kind) & offered).astype(np.int32)
        codes = listing.read_codes(task.blobs, vectors, ranks)
        of_kind = questions.target_types == kind
        for relation in np.unique(questions.relations[of_kind]):
            some = of_kind & (questions.relations == relation)
            asked = questions.where(some)
            excluded = _exclusions(shard, ranks, asked, known.rows.where(known.rows.relations == relation))
            biases, popularity = shard.biases(ranks, relation)
            found.offered[some] = len(ranks)
            found.popularity[some] = popularity.sum(axis=0)
            found.better[some] = count_better(
                queries=published_vectors(asked.queries),
                target_scores=asked.scores,
                codes=codes,
                biases=biases,
                cosine_weights=_COSINE_WEIGHTS,
                excluded=excluded,
                most=_DEEPEST,
            )
    return found


def _are_joined(asked: Edges, known: Edges) -> Mask:
    """Whether each of the first edges has the source and the target of a known one."""
    known = known.where(np.isin(known.targets, asked.targets))
    _, sources = np.unique(np.append(asked.sources, known.sources), return_inverse=True)
    _, targets = np.unique(np.append(asked.targets, known.targets), return_inverse=True)
    pairs = paired(sources, targets)
    return np.isin(pairs[: len(asked.sources)], pairs[len(asked.sources) :])


def _exclusions(shard: _Shard, ranks: I32, asked: Edges, known: Edges) -> Exclusions:
    """A source is offered neither itself nor its known targets. All these edges have one relation."""
    _, lists = np.unique(np.append(asked.sources, known.sources), return_inverse=True)
    rows = shard.find(np.append(asked.sources, known.targets), among=ranks)
    return Exclusions(
        list_of_query=lists[: len(asked.sources)],
        lists=lists[rows >= 0],
        rows=rows[rows >= 0],
        target_rows=shard.find(asked.targets, among=ranks),
    )


class _Answers:
    """For each question, how many nodes of the whole graph beat its target. `some` selects questions."""

    def __init__(self, task: Task, questions: Questions, rivals: Rivals) -> None:
        shards = layout(task.spec).shards
        self.fair: Mask = rivals.repeated.reshape(shards, -1).sum(axis=0) == 0
        self.better = rivals.better.reshape(shards, -1, _COLUMNS.values).sum(axis=0)
        self.credits: F64 = (1 - self.better[:, :-1] / _DEEPEST).clip(min=0)
        self.likelihoods = likelihoods(
            questions.target_popularity,
            totals=rivals.popularity.reshape(shards, -1, _RANKINGS.values).sum(axis=0),
            nodes=rivals.offered.reshape(shards, -1).sum(axis=0),
        )
        self.tickets = questions.tickets
        # Recall is a mean over sources, so the edges of one source, relation and type of target share a vote.
        voters = np.stack([questions.sources, questions.relations, questions.target_types], axis=1)
        _, self.voters = np.unique(voters, axis=0, return_inverse=True)

    def _votes(self, some: Mask) -> F64:
        return 1 / np.bincount(self.voters[some])[self.voters[some]]

    def best_column(self, gains: F64, some: Mask, usual: int, first: int = 0) -> int:
        """The best ranking among those from the column `first` on."""
        weighed = gains[some, first:] * self._votes(some)[:, None]
        return first + choose(weighed, self.voters[some], usual - first)

    def hits(self, columns: I64) -> Mask:
        """Each question is judged by its own column."""
        return np.asarray(self.better[np.arange(len(columns)), columns] < TOP)

    def recall(self, some: Mask, columns: I64) -> Recall:
        if not some.any():
            return Recall(edges=0)
        hits = self.hits(columns)[some]
        weights = self._votes(some) / math.fsum(self._votes(some))
        recall = math.fsum(weights[hits])
        # Tickets were drawn independently, but the edges of one ticket tend to have one answer.
        _, draws = np.unique(self.tickets[some], return_inverse=True)
        errors = np.bincount(draws, weights * (hits - recall))
        return Recall(
            edges=len(hits),
            recall=round(recall, 5),
            popular_recall=round(math.fsum(weights[self.better[some, -1] < TOP]), 5),
            standard_error=round(math.sqrt(math.fsum(errors * errors)), 5),
        )

    def recall_by(
        self, some: Mask, columns: I64, names: Sequence[str], groups: I32 | I64 | Mask
    ) -> dict[str, Recall]:
        recalls = {
            names[group]: self.recall(some & (groups == group), columns)
            for group in np.unique(groups[some]).tolist()
        }
        return largest_that_fit(recalls, {name: recall.edges for name, recall in recalls.items()})


class Scored(Outputs):
    ranking: Ranking
    holdout: Holdout


@step("publish", per="run")
def score(
    task: Task,
    exam: Exam,
    questions: Questions,
    rivals: Rivals,
    size: SampleSize,
    labels: Labels,
    proposals: Proposals | None,
    night: Night,
) -> Scored:
    """Fit a temperature for each relation, and one for all together. Then score the relations' own."""
    answers = _Answers(task, questions, rivals)
    fitting = answers.fair & fits(questions.tickets)
    scored = answers.fair & ~fitting

    def fit(some: Mask) -> int:
        # The sample may only make the bias warmer. Sources that copy one another give a held-out edge away to
        # the cosine, and the sample then wants less of the bias than truly new edges would.
        usual = usual_temperature(agreed_temperature(night, proposals), questions.cosines[some])
        return answers.best_column(answers.credits, some, usual=usual, first=usual)

    names = labels.relations_with_edges
    columns = np.zeros_like(questions.tickets)
    temperatures = {}
    for code in np.unique(questions.relations):
        its = questions.relations == code
        column = fit(fitting & its)
        columns[its] = column
        temperatures[names[code]] = TEMPERATURES[column]
    ranking = exam.rankings[fit(fitting)].model_copy(update={"temperature_by_relation": temperatures})

    bands = list(_DEGREE_BANDS)
    limits = list(_DEGREE_BANDS.values())[1:]
    holdout = Holdout(
        **answers.recall(scored, columns).model_dump(),
        **size.model_dump(),
        note=None if scored.any() else _why_unscored(task, size),
        temperatures=largest_that_fit(temperatures, {name: labels.relations[name].count for name in names}),
        by_relation=answers.recall_by(scored, columns, names, questions.relations),
        by_source_degree=answers.recall_by(
            scored, columns, bands, np.digitize(questions.source_degrees, limits)
        ),
        by_target_degree=answers.recall_by(
            scored, columns, bands, np.digitize(questions.target_degrees, limits)
        ),
        by_seam=answers.recall_by(scored, columns, ["within", "across"], questions.across),
        by_day=_by_day(questions.where(scored), answers.hits(columns)[scored], names),
        rows=task.spec.snapshot.edge_rows,
    )
    return Scored(ranking, holdout)


def _by_day(questions: Questions, hits: Mask, names: Sequence[str]) -> dict[str, list[DayHits]]:
    undated = recency.UNDATED // recency.DAY
    counts = {}
    for code in np.unique(questions.relations):
        its = questions.relations == code
        days = questions.times[its] // recency.DAY
        dated = np.unique(days[days != undated])
        firsts = np.unique([undated, *dated[: _DAYS_AT_EACH_END + 1], *dated[-_DAYS_AT_EACH_END:]])
        rows = np.searchsorted(firsts, days, side="right") - 1
        kinds = (its, hits, questions.returning, questions.returning & hits)
        sums = np.stack([np.bincount(rows[kind[its]], minlength=len(firsts)) for kind in kinds], axis=1)
        counts[names[code]] = [
            DayHits(None if day == undated else day, *row)
            for day, row in zip(firsts.tolist(), sums.tolist(), strict=True)
            if row[0]
        ]
    return largest_that_fit(counts, {name: sum(day.edges for day in days) for name, days in counts.items()})


def _why_unscored(task: Task, size: SampleSize) -> str:
    if not task.spec.settings.holdout_share:
        return "the setting holdout_share is 0"
    if size.seen_before:
        return "an earlier night may have trained on the held-out edges; a run with --fresh can be scored"
    return "the graph is too small to spare any edges"


@step("publish", per="run")
def score_newest(
    task: Task,
    exam: Exam,
    questions: Questions,
    rivals: Rivals,
    holdout: Holdout,
    labels: Labels,
    night: Night,
) -> Scored:
    """Fit the half-life, and add the score of the newest edges to that of the random sample.

    One night's edges are a small sample, so the half-life stays as it was unless they show a better one.
    Few of them are hits, but each says how well popularity foresaw its target, so that decides.
    """
    answers = _Answers(task, questions, rivals)
    # Last night's code may have had other half-lives to choose among.
    usual = HALF_LIVES.index(min(HALF_LIVES, key=lambda days: abs(days - night.half_life_days)))
    gains = answers.likelihoods + tuning.LEAST_GAIN_OF_LIKELIHOOD * (np.arange(len(HALF_LIVES)) == usual)
    column = answers.best_column(gains, answers.fair, usual)
    # There are few of these edges, so all are scored: each third by the half-life that the others choose.
    folds = questions.tickets % _FOLDS
    chosen = [answers.best_column(gains, answers.fair & (folds != fold), usual) for fold in range(_FOLDS)]
    columns = np.array(chosen)[folds]
    scored = answers.fair
    newest = Forecast(
        **answers.recall(scored, columns).model_dump(),
        days=round(recency.SECONDS[exam.cutoff] / recency.DAY, 3) if scored.any() else None,
        half_life_days=HALF_LIVES[column],
        by_relation=answers.recall_by(scored, columns, labels.relations_with_edges, questions.relations),
    )
    return Scored(exam.rankings[column], holdout.model_copy(update={"newest": newest}))
