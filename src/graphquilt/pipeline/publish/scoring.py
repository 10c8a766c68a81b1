"""The run fits its bias and scores itself: how often is a test edge's target among its source's 20 best?

An *exam* ranks the target of each test edge in several ways at once. Every node of the target's type
competes, except the source and the targets that it already has by that relation. No task holds them all: each
shard counts its nodes that beat the target, and the counts are added up. A third of the test edges then
choose one of the rankings, and the others give its score.

The random sample of `holdout` makes one exam, which chooses the temperatures. If edges have times, the newest
ones make a second, which chooses the half-life. It sees popularity and queries as they were before them.
"""

import math
from collections.abc import Iterator, Sequence
from typing import Annotated, NamedTuple

import numpy as np

from graphquilt.dataflow import Facts, Kept, Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import F32, F64, I32, I64, U8, Columns, Mask, Width
from graphquilt.kernels.grouping import inverse
from graphquilt.kernels.linalg import row_dots
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.kernels.ranking import Exclusions, count_better
from graphquilt.method import recency, tuning
from graphquilt.method.bias import HALF_LIVES, TEMPERATURES, Ranking, bias, choose, nearest
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import CoarseVectors, locate
from graphquilt.pipeline.facts import Forecast, Holdout, Recall
from graphquilt.pipeline.history import last_run
from graphquilt.pipeline.index.holdout import Edges, SampledEdges, TestEdges, Unseen, fits
from graphquilt.pipeline.index.parse import Labels, with_relation
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.recent import EdgeCounts, LatestEdges, make_queries
from graphquilt.pipeline.publish.shards import Listing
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
_MOST_RELATIONS = 32
"""Each relation has biases of its own, and so costs a pass over the nodes. The largest ones are tested."""
_MOST_NEWEST_OF_A_SOURCE = 32
"""Otherwise a robot that was drawn would fill the exam."""
_DEGREE_OF_A_REGULAR = 16
_FEWEST_OF_A_GROUP = 30
_DEGREE_BANDS = {"1-3": 1, "4-15": 4, "16-63": 16, "64-255": 64, "256-4095": 256, "4096+": 4096}


class Exam(Frozen):
    rankings: list[Ranking]
    cutoff: int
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
    unseen: Kept[BlobRef]
    size: SampleSize


@step("index", per="run")
def set_random_exam(task: Task, sampled: SampledEdges, labels: Labels) -> RandomExam:
    """Choose the held-out edges that no earlier night has seen. The fit can do with the others too."""
    sampled = sampled.merged()
    unseen = Unseen.tonight(task, sampled)
    held_out = sampled.where(sampled.held_out)
    usable = unseen.includes(held_out.tickets) | fits(held_out.tickets)
    edges = TestEdges(
        sources=held_out.sources,
        relations=held_out.relations,
        targets=held_out.targets,
        tickets=held_out.tickets,
    )
    return RandomExam(
        exam=Exam(rankings=[Ranking(temperature=each) for each in TEMPERATURES], cutoff=0),
        edges=edges.where(usable & _is_tested(edges.relations, labels)),
        held_out=EdgeCounts(
            numbers=np.append(held_out.sources, held_out.targets),
            relations=np.tile(held_out.relations, 2),
            ages=np.full(2 * len(usable), recency.NEVER, np.int32),
            counts=np.tile(held_out.repeats, 2),
        ),
        unseen=unseen.write(task.blobs, task.space),
        size=SampleSize(held_out=int(held_out.repeats.sum()), seen_before=int((~usable).sum())),
    )


class NewestExam(Outputs):
    exam: Exam
    edges: TestEdges


@step("publish", per="run")
def set_newest_exam(task: Task, newest: TestEdges, ranking: Ranking, labels: Labels) -> NewestExam:
    """Choose some distinct edges of each drawn source, and try each half-life at the fitted temperatures."""
    newest = newest.where(_is_tested(newest.relations, labels))
    shuffled = hashes(derive("test edges"), newest.targets + newest.tickets)
    identities = np.stack([newest.sources, shuffled, newest.relations, newest.targets], axis=1)
    _, firsts = np.unique(identities, axis=0, return_index=True)
    newest = newest.take(firsts)
    places = np.arange(len(newest.sources)) - np.searchsorted(newest.sources, newest.sources)
    rankings = [ranking.following_time(labels.dated_relations, days) for days in HALF_LIVES]
    return NewestExam(
        exam=Exam(rankings=rankings, cutoff=labels.period.cutoff),
        edges=newest.where(places < _MOST_NEWEST_OF_A_SOURCE),
    )


def _is_tested(relations: I32, labels: Labels) -> Mask:
    sizes = np.array([labels.relations[name].count for name in labels.relations_with_edges], np.int64)
    return np.isin(relations, np.argsort(-sizes, kind="stable")[:_MOST_RELATIONS])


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
        positions = np.full(len(self.listing.types), -1, np.int32)
        positions[among] = np.arange(len(among))
        here = shards == self.task.index
        found = np.full(len(numbers), -1, np.int32)
        found[here] = positions[ranks[here]]
        return found

    def biases(self, ranks: I32, relation: int) -> F32:
        """A row for each of these distinct nodes, with the columns of the exam."""
        counts = self.counts.where(self.counts.relations == relation)
        rows = self.find(counts.numbers, among=ranks)
        counts = counts.where(rows >= 0)
        rows = rows[rows >= 0]
        degrees = self.degrees.take(ranks).of(relation)

        def popularity(half_life_days: float) -> I64:
            return recency.popularity(
                degrees,
                rows=rows,
                ages=counts.ages,
                counts=counts.counts,
                half_life_days=half_life_days,
                cutoff=self.exam.cutoff,
            )

        name = self.labels.relations_with_edges[relation]
        base_bias = self.listing.base_bias[ranks]
        columns = [
            bias(popularity(ranking.half_life_days), base_bias, ranking.temperature_of(name))
            for ranking in self.exam.rankings
        ]
        # Many nodes are equally popular, so a random fraction breaks their ties.
        fractions = hashes(derive("ties", self.task.index), ranks.astype(np.int64)) / 2**63
        columns.append((popularity(tuning.HALF_LIFE_DAYS) + fractions).astype(np.float32))
        return np.stack(columns, axis=1)


class Ends(Columns):
    """What is known of the test edges' sources and targets."""

    slots: I64
    """The edge's position for its source. For its target, that plus the number of edges."""
    types: I32
    partitions: I32
    degrees: I64
    biases: Annotated[F32, _COLUMNS]
    codes: Codes8
    """A target's vector, or a source's query."""

    def sources_and_targets(self) -> tuple["Ends", "Ends"]:
        """Given the ends from all shards. Both are in the order of the test edges."""
        sources, targets = inverse(self.slots).reshape(2, -1)
        return self.take(sources), self.take(targets)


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
    latest: LatestEdges | None = None,
    shared: Lookup[CoarseVectors] | None = None,
) -> Ends:
    """Tell the other shards of the ends that lie in this one. Without `latest`, a query is the vector."""
    shard = _Shard(task, exam, labels, listing, degrees, counts)
    shards, ranks = locate(np.append(edges.sources, edges.targets), layout(task.spec).shards)
    slots = np.flatnonzero(shards == task.index)
    ranks, rows = np.unique(ranks[slots], return_inverse=True)

    codes = listing.read_codes(task.blobs, vectors, ranks)
    queries = make_queries(codes, ranks, latest, shared, exam.cutoff) if latest and shared else codes
    is_source = slots < len(edges.sources)
    relations = np.tile(edges.relations, 2)[slots]
    biases = np.empty((len(slots), _COLUMNS.values), np.float32)
    for relation in np.unique(relations).tolist():
        biases[relations == relation] = shard.biases(ranks, relation)[rows[relations == relation]]
    return Ends(
        slots=slots,
        types=listing.types[ranks[rows]],
        partitions=listing.partitions[ranks[rows]],
        degrees=degrees.take(ranks[rows]).of(),
        biases=biases,
        codes=np.where(is_source[:, None], queries[rows], codes[rows]),
    )


class Rivals(Columns):
    """What one shard found for each test edge."""

    better: Annotated[U8, _COLUMNS]
    """How many of its nodes beat the target."""
    repeated: Mask
    """Whether the source already had the target, which it would then never be offered."""


@step("publish", per="shard")
def rank_targets(
    task: Task,
    exam: Exam,
    edges: TestEdges,
    ends: Ends,
    known: Shuffle[Edges],
    labels: Labels,
    listing: Listing,
    vectors: BlobRef,
    degrees: Degrees,
    counts: EdgeCounts,
) -> Rivals:
    """Count the shard's nodes that beat each target. The vectors of other types, often most, are not read."""
    shard = _Shard(task, exam, labels, listing, degrees, counts)
    sources, targets = ends.sources_and_targets()
    queries = published_vectors(sources.codes)
    cosines = row_dots(queries, published_vectors(targets.codes))
    scores = cosines[:, None] * _COSINE_WEIGHTS + targets.biases
    found = Rivals(np.zeros(scores.shape, np.uint8), np.zeros(len(scores), np.bool_))
    for kind in np.intersect1d(targets.types, listing.types).tolist():
        ranks = np.flatnonzero(listing.types == kind).astype(np.int32)
        codes = listing.read_codes(task.blobs, vectors, ranks)
        for relation in np.unique(edges.relations[targets.types == kind]).tolist():
            some = np.flatnonzero((targets.types == kind) & (edges.relations == relation))
            theirs = known.rows.where(known.rows.relations == relation)
            excluded = _exclusions(shard, ranks, edges.take(some), theirs)
            found.repeated[some] = excluded.has_target()
            found.better[some] = count_better(
                queries=queries[some],
                target_scores=scores[some],
                codes=codes,
                biases=shard.biases(ranks, relation),
                cosine_weights=_COSINE_WEIGHTS,
                excluded=excluded,
                most=_DEEPEST,
            )
    return found


def _exclusions(shard: _Shard, ranks: I32, edges: TestEdges, known: Edges) -> Exclusions:
    """A source is offered neither itself nor its known targets. All these edges have one relation."""
    sources, list_of_edge = np.unique(edges.sources, return_inverse=True)
    theirs = np.isin(known.sources, sources)
    lists = np.searchsorted(sources, np.append(known.sources[theirs], sources))
    rows = shard.find(np.append(known.targets[theirs], sources), among=ranks)
    return Exclusions(
        list_of_query=list_of_edge,
        lists=lists[rows >= 0],
        rows=rows[rows >= 0],
        target_rows=shard.find(edges.targets, among=ranks),
    )


class _Answers(Columns):
    """For each test edge, how many nodes of the whole graph beat its target."""

    tickets: I64
    relations: I32
    voters: I64
    """Recall is a mean over sources, so the edges of one source, relation and type of target share a vote."""
    better: Annotated[I64, _COLUMNS]
    source_degrees: I64
    target_degrees: I64
    across: Mask

    @staticmethod
    def of(task: Task, edges: TestEdges, ends: Ends, rivals: Rivals) -> "_Answers":
        shards = layout(task.spec).shards
        sources, targets = ends.sources_and_targets()
        voters = np.stack([with_relation(edges.sources, edges.relations), targets.types], axis=1)
        answers = _Answers(
            tickets=edges.tickets,
            relations=edges.relations,
            voters=np.unique(voters, axis=0, return_inverse=True)[1],
            better=rivals.better.reshape(shards, len(edges.sources), _COLUMNS.values).sum(
                axis=0, dtype=np.int64
            ),
            source_degrees=sources.degrees,
            target_degrees=targets.degrees,
            across=sources.partitions != targets.partitions,
        )
        return answers.where(rivals.repeated.reshape(shards, len(edges.sources)).sum(axis=0) == 0)

    def by(self, names: Sequence[str], groups: I32 | I64) -> Iterator[tuple[str, "_Answers"]]:
        return ((names[group], self.where(groups == group)) for group in np.unique(groups).tolist())

    def _votes(self) -> F64:
        return 1 / np.bincount(self.voters).take(self.voters)

    def _gains(self) -> F64:
        """A row for each voter, with the credit that each ranking earns."""
        credits = (1 - self.better[:, :-1] / _DEEPEST).clip(min=0) * self._votes()[:, None]
        voters, rows = np.unique(self.voters, return_inverse=True)
        gains = np.zeros((len(voters), credits.shape[1]))
        np.add.at(gains, rows, credits)
        return gains

    def best_column(self, usual: int, expected: int, standard_errors: float) -> int:
        """Regular and casual sources may want different rankings, and neither may outvote the other."""
        regular = self.source_degrees >= _DEGREE_OF_A_REGULAR
        groups = [self.where(regular)._gains(), self.where(~regular)._gains()]
        if min(map(len, groups)) < _FEWEST_OF_A_GROUP:
            groups = [self._gains()]
        return choose(groups, usual, expected, standard_errors)

    def recall(self, column_of_relation: I64) -> Recall:
        if not len(self.tickets):
            return Recall(edges=0)
        hits = self.better[np.arange(len(self.tickets)), column_of_relation[self.relations]] < TOP
        weights = self._votes() / math.fsum(self._votes())
        recall = math.fsum(weights[hits])
        # Tickets were drawn independently, but the edges of one ticket tend to have one answer.
        errors = np.bincount(np.unique(self.tickets, return_inverse=True)[1], weights * (hits - recall))
        return Recall(
            edges=len(hits),
            recall=round(recall, 5),
            popular_recall=round(math.fsum(weights[self.better[:, -1] < TOP]), 5),
            standard_error=round(math.sqrt(math.fsum(errors * errors)), 5),
        )


class Scored(Outputs):
    ranking: Ranking
    holdout: Holdout


@step("publish", per="run")
def score(
    task: Task,
    edges: TestEdges,
    ends: Ends,
    rivals: Rivals,
    size: SampleSize,
    labels: Labels,
    proposals: Proposals | None,
) -> Scored:
    """Fit the temperature of all relations together, and from there each one's own. Then score them."""
    names = labels.relations_with_edges
    answers = _Answers.of(task, edges, ends, rivals)
    fitting = answers.where(fits(answers.tickets))
    trained_at = agreed_temperature(task, proposals)
    expected = nearest(TEMPERATURES, tuning.USUAL_SHARE_OF_TEMPERATURE * trained_at)
    errors = tuning.TEMPERATURE_STANDARD_ERRORS
    overall = fitting.best_column(usual=expected, expected=expected, standard_errors=errors)
    columns = np.full(len(names), overall)
    by_relation = {}
    for name, some in fitting.by(names, fitting.relations):
        column = some.best_column(usual=overall, expected=expected, standard_errors=errors)
        columns[names.index(name)] = column
        by_relation[name] = TEMPERATURES[column]
    ranking = Ranking(temperature=TEMPERATURES[overall], temperature_by_relation=by_relation)

    scored = answers.where(~fits(answers.tickets))

    def breakdown(names: Sequence[str], groups: I32 | I64) -> dict[str, Recall]:
        return {name: some.recall(columns) for name, some in scored.by(names, groups)}

    least_degrees = list(_DEGREE_BANDS.values())[1:]
    holdout = Holdout(
        **scored.recall(columns).model_dump(),
        **size.model_dump(),
        note=None if len(scored.tickets) else _why_unscored(task, size),
        temperatures=by_relation,
        by_relation=breakdown(names, scored.relations),
        by_source_degree=breakdown(list(_DEGREE_BANDS), np.digitize(scored.source_degrees, least_degrees)),
        by_target_degree=breakdown(list(_DEGREE_BANDS), np.digitize(scored.target_degrees, least_degrees)),
        by_seam=breakdown(["within", "across"], scored.across.astype(np.int32)),
    )
    return Scored(ranking, holdout)


def _why_unscored(task: Task, size: SampleSize) -> str:
    if not task.spec.settings.holdout_share:
        return "the setting holdout_share is 0"
    if size.seen_before:
        return (
            "an earlier night may have trained on the held-out edges; a run with --fresh starts a new record"
        )
    return "the graph is too small to spare any edges"


@step("publish", per="run")
def score_newest(
    task: Task, exam: Exam, edges: TestEdges, ends: Ends, rivals: Rivals, holdout: Holdout, labels: Labels
) -> Scored:
    """Fit the half-life, and add the score of the newest edges to that of the random sample.

    One night's edges are a small sample, so the half-life stays as it was unless they show a better one.
    """
    names = labels.relations_with_edges
    answers = _Answers.of(task, edges, ends, rivals)
    before = last_run(task).ranking.half_life_days if task.spec.continues else tuning.HALF_LIFE_DAYS
    fitting = answers.where(fits(answers.tickets))
    column = fitting.best_column(
        usual=nearest(HALF_LIVES, before),
        expected=nearest(HALF_LIVES, tuning.HALF_LIFE_DAYS),
        standard_errors=tuning.HALF_LIFE_STANDARD_ERRORS,
    )
    columns = np.full(len(names), column)
    scored = answers.where(~fits(answers.tickets))
    newest = Forecast(
        **scored.recall(columns).model_dump(),
        days=round(recency.SECONDS[exam.cutoff] / recency.DAY, 3) if len(scored.tickets) else None,
        half_life_days=HALF_LIVES[column],
        by_relation={name: some.recall(columns) for name, some in scored.by(names, scored.relations)},
    )
    return Scored(exam.rankings[column], holdout.model_copy(update={"newest": newest}))
