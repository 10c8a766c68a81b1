"""The run scores itself: how often is a held-out edge's target among its source's 20 best?

Every node of the target's type competes, except the source and the targets that it has by that relation in
training. No task holds them all, and none needs a list of the best: each *scorer* counts the nodes in its
shards that beat the target, and a question is a hit if the counts add up to less than 20.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from graphquilt.dataflow import Shuffle, Table, Task, step
from graphquilt.kernels.columns import F32, F64, I32, I64, U8, Columns, Mask
from graphquilt.kernels.linalg import row_dots
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.kernels.ranking import Exclusions, count_better
from graphquilt.method.bias import bias, ranking_temperature
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import Vectors, locate
from graphquilt.pipeline.facts import Census, Holdout, Recall
from graphquilt.pipeline.holdout import KnownTargets
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.parse import Labels
from graphquilt.pipeline.published import published_vectors, read_degrees
from graphquilt.pipeline.questions import Ends, HeldOutDegrees, Questions, SampleSize, pair_with_relation
from graphquilt.storage.blobs import BlobRef

TOP = 20
_DEGREE_BANDS = {"1-3": 1, "4-15": 4, "16-63": 16, "64-255": 64, "256-4095": 256, "4096+": 4096}


class Listing(Columns):
    """For each node of a shard, in order of rank: its type, and its row in the published shard."""

    types: I32
    rows: I32


class BetterCounts(Columns):
    """For each question, how many of one scorer's nodes beat its target. Counting stops at `TOP`."""

    by_vectors: I32
    by_popularity: I32


class _Asked(NamedTuple):
    """What a scorer needs of each question."""

    questions: Questions
    lists: I64
    """Questions with the same source and relation exclude the same nodes, and have the same value here."""
    target_types: I32
    source_vectors: F32
    target_scores: F32
    target_popularity: F32
    temperature: float


class _Excluded(Columns):
    lists: I64
    relations: I32
    numbers: I64


class _Candidates(NamedTuple):
    """The nodes of one type in one shard, in order of rank."""

    type: int
    numbers: I64
    codes: U8
    base_bias: F32
    degrees: Degrees

    def find(self, numbers: I64) -> I32:
        """The row of each of these nodes, or -1."""
        rows = np.searchsorted(self.numbers, numbers).clip(max=len(self.numbers) - 1)
        return np.where(self.numbers[rows] == numbers, rows, -1).astype(np.int32)


@step("publish", per="scorer")
def rank_targets(
    task: Task,
    questions: Questions,
    ends: Ends,
    held_out: HeldOutDegrees,
    known: Shuffle[KnownTargets],
    listing: Table[Listing],
    vectors: Sequence[BlobRef],
    degrees: Sequence[BlobRef],
    census: Census,
) -> BetterCounts:
    """Count the nodes that beat each target, in the published shards that fall to this scorer."""
    counts = np.zeros((2, len(questions.sources)), np.int32)
    asked, excluded = _prepare(questions, ends, known.rows, ranking_temperature(sum(census.nodes.values())))
    shards, scorers = layout(task.spec).shards, layout(task.spec).scorers
    for shard in range(task.index, shards, scorers):
        here = excluded.take(np.flatnonzero(locate(excluded.numbers, shards)[0] == shard))
        nodes = listing.part(shard).read()
        for candidates in _read(task, shard, nodes, vectors[shard], degrees[shard], asked.target_types):
            of_type = asked.target_types == candidates.type
            for relation in np.unique(questions.relations[of_type]).tolist():
                some = np.flatnonzero(of_type & (questions.relations == relation))
                counts[:, some] += _count(asked, some, candidates, relation, held_out, here)
    return BetterCounts(*counts.clip(max=TOP))


def _prepare(
    questions: Questions, ends: Ends, known: KnownTargets, temperature: float
) -> tuple[_Asked, _Excluded]:
    sources, targets = ends.sources_and_targets()
    askers, lists = np.unique(pair_with_relation(questions.sources, questions.relations), return_inverse=True)
    vectors = published_vectors(sources.codes)
    cosines = row_dots(vectors, published_vectors(targets.codes))
    asked = _Asked(
        *(questions, lists, targets.types, vectors),
        target_scores=cosines + bias(targets.degrees_in_relation, targets.base_bias, temperature),
        target_popularity=_popularity(targets.degrees_in_relation, questions.targets),
        temperature=temperature,
    )
    owners = pair_with_relation(known.sources, known.relations)
    theirs = np.flatnonzero(np.isin(owners, askers))
    return asked, _Excluded(
        lists=np.append(np.searchsorted(askers, owners[theirs]), lists),
        relations=np.append(known.relations[theirs], questions.relations),
        numbers=np.append(known.targets[theirs], questions.sources),
    )


def _read(
    task: Task, shard: int, listing: Listing, vectors: BlobRef, degrees: BlobRef, types: I32
) -> Iterator[_Candidates]:
    """A shard's nodes of the given types. The vectors of other types, usually most, are never read."""
    base_bias, by_relation = read_degrees(task.blobs, [(degrees, bucket) for bucket in range(degrees.count)])
    table = Table(task.blobs, [vectors], Vectors)
    for kind in np.intersect1d(types, np.flatnonzero(np.bincount(listing.types))).tolist():
        ranks = np.flatnonzero(listing.types == kind)
        numbers, rows = ranks * layout(task.spec).shards + shard, listing.rows[ranks]
        codes = table.gather_grouped(np.array([0, len(rows)]), rows).codes
        yield _Candidates(kind, numbers, codes, base_bias[rows], by_relation.take(rows))


def _count(
    asked: _Asked, some: I64, nodes: _Candidates, relation: int, held_out: HeldOutDegrees, excluded: _Excluded
) -> tuple[I32, I32]:
    """For some questions of one relation, the nodes that beat the target by vectors, and by popularity."""
    degrees, rows = nodes.degrees.of(relation), nodes.find(held_out.numbers)
    theirs = (rows >= 0) & (held_out.relations == relation)
    np.subtract.at(degrees, rows[theirs], held_out.edges[theirs])

    excluded = excluded.take(np.flatnonzero(excluded.relations == relation))
    rows, targets = nodes.find(excluded.numbers), nodes.find(asked.questions.targets[some])
    skipped = Exclusions(asked.lists[some], excluded.lists[rows >= 0], rows[rows >= 0], targets)
    queries, biases = asked.source_vectors[some], bias(degrees, nodes.base_bias, asked.temperature)
    # With queries of zero only the bias counts, so the same search ranks by popularity.
    no_queries, popularity = np.zeros_like(queries), _popularity(degrees, nodes.numbers)
    return (
        count_better(queries, asked.target_scores[some], nodes.codes, biases, skipped, TOP),
        count_better(no_queries, asked.target_popularity[some], nodes.codes, popularity, skipped, TOP),
    )


def _popularity(degrees: I64, numbers: I64) -> F32:
    """Many nodes have the same degree, so a random fraction breaks their ties."""
    return (degrees + hashes(derive("ties"), numbers) / 2**63).astype(np.float32)


@step("publish", per="run")
def score(
    task: Task, questions: Questions, ends: Ends, counts: BetterCounts, size: SampleSize, labels: Labels
) -> Holdout:
    """Add up the scorers' counts, and work out the recall, overall and for each kind of question."""
    if not len(questions.sources):
        return Holdout(edges=0, **size.model_dump(), note=_why_unscored(task, size))
    shape, (sources, targets) = (layout(task.spec).scorers, -1), ends.sources_and_targets()
    hits = [column.reshape(shape).sum(axis=0) < TOP for column in (counts.by_vectors, counts.by_popularity)]
    askers = np.stack([questions.sources, questions.relations, targets.types], axis=1)
    answers = _Answers(questions.tickets, np.unique(askers, axis=0, return_inverse=True)[1], *hits)
    bands, least_degrees = list(_DEGREE_BANDS), list(_DEGREE_BANDS.values())[1:]
    return Holdout(
        **answers.recall().model_dump(),
        **size.model_dump(),
        by_relation=answers.by(labels.relations_with_edges, questions.relations),
        by_source_degree=answers.by(bands, np.digitize(sources.degrees, least_degrees)),
        by_target_degree=answers.by(bands, np.digitize(targets.degrees, least_degrees)),
        by_seam=answers.by(["within", "across"], (sources.partitions != targets.partitions).astype(np.int32)),
    )


def _why_unscored(task: Task, size: SampleSize) -> str:
    if not task.spec.settings.holdout_share:
        return "the setting holdout_share is 0"
    if size.seen_before:
        return (
            "an earlier night may have trained on the held-out edges; a run with --fresh starts a new record"
        )
    return "the graph is too small to spare any edges"


class _Answers(Columns):
    tickets: I64
    askers: I64
    """The same for the questions with one source, relation and type of target."""
    hits: Mask
    popular_hits: Mask

    def by(self, names: Sequence[str], labels: I32 | I64) -> dict[str, Recall]:
        return {
            names[at]: self.take(np.flatnonzero(labels == at)).recall() for at in np.unique(labels).tolist()
        }

    def recall(self) -> Recall:
        """A mean over sources, as in published tables, so a source's questions share one vote."""
        weights: F64 = 1 / np.bincount(self.askers).take(self.askers)
        weights /= math.fsum(weights)
        recall, popular = (math.fsum(weights[hits]) for hits in (self.hits, self.popular_hits))
        # Pairs were sampled independently, but the questions about one pair tend to have one answer.
        errors = np.bincount(np.unique(self.tickets, return_inverse=True)[1], weights * (self.hits - recall))
        return Recall(
            edges=len(self.hits),
            recall=round(recall, 5),
            popular_recall=round(popular, 5),
            standard_error=round(math.sqrt(math.fsum(errors * errors)), 5),
        )
