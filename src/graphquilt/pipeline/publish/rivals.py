"""Counting the nodes that beat each test edge's target.

No task holds them all: each partition counts its own, and the counts are added up.
"""

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I64, U8, Columns
from graphquilt.kernels.grouping import distinct
from graphquilt.kernels.ranking import Exclusions, count_better
from graphquilt.method import tuning
from graphquilt.method.bias import STRENGTHS
from graphquilt.pipeline.common import Embedding, Rows
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.publish.arranging import Arranged, Listings
from graphquilt.pipeline.publish.contests import Entrants, Popularity, by_contest
from graphquilt.pipeline.publish.exams import Exams, Questions
from graphquilt.pipeline.publish.folding import AddressedTies, Placed
from graphquilt.pipeline.publish.members import Members
from graphquilt.published.parts import Cells

TOP = tuning.LENGTH_OF_A_LIST
DEEPEST = 2 * TOP
"""Counting stops here. The fit gives credit down to this rank, which is steadier than a hit or a miss."""


class Rivals(Columns):
    """How many of a partition's nodes beat each target. The columns differ in length."""

    more_popular: U8
    """For each question."""
    places: I64
    better: U8
    """The counts that are not zero, and where they are in a table of questions by rankings. Few partitions
    have any node that is near a given source."""

    def added_up(self, questions: int) -> I64:
        """Those of all partitions, as a row for each question with the columns of an exam."""
        rankings = len(STRENGTHS)
        better = np.bincount(self.places, self.better, questions * rankings).reshape(questions, rankings)
        more_popular = self.more_popular.reshape(-1, max(questions, 1)).sum(axis=0)[:questions]
        return np.column_stack([better, more_popular]).astype(np.int64)


class Ranked(Outputs):
    rivals: Rivals
    placed: Placed
    cells: Cells
    listings: Shuffle[Listings]
    places: Lookup[Rows]
    """Each member's row in the part."""


@step("publish", per="partition")
def rank_targets(
    task: Task,
    exams: Exams,
    questions: Questions,
    entrants: Entrants,
    ties: AddressedTies,
    finished: Lookup[Embedding],
    own: Members,
    recent: Popularity,
    labels: Labels,
) -> Ranked:
    """Place the partition's loose nodes. Count its nodes that beat each target, and arrange them."""
    placed = ties.fold(task, finished)
    embedding = placed.among(task, finished.part(task.index).read())
    usual = (exams.newest if task.spec.snapshot.has_times else exams.random)[exams.usual(questions)]
    rivals = _count_rivals(exams, questions, entrants, embedding)
    return Ranked(rivals, placed, *Arranged.of(task, own, embedding, recent, usual, labels))


def _count_rivals(exams: Exams, questions: Questions, entrants: Entrants, embedding: Embedding) -> Rivals:
    if not len(questions.sources):
        return Rivals.empty()
    counts = np.zeros(questions.scores.shape, np.uint8)
    for contest, its in by_contest(questions.relations, questions.is_newest, questions.target_types):
        theirs = entrants.of(contest)
        codes, base_bias = embedding.codes.take(theirs.rows, axis=0), embedding.base_bias[theirs.rows]
        for half_life in np.flatnonzero(np.bincount(questions.half_lives[its])).tolist():
            some = np.flatnonzero(its & (questions.half_lives == half_life))
            lists = distinct(np.append(questions.sources[some], theirs.sources))[1].astype(np.int64)
            counts[some] = count_better(
                queries=questions.queries.take(some, axis=0),
                target_scores=questions.scores[some],
                codes=codes,
                biases=exams.biases(contest, theirs.numbers, theirs, base_bias, half_life),
                excluded=Exclusions(
                    lists[: len(some)], lists[len(some) :], theirs.excluded, theirs.targets[some]
                ),
                most=DEEPEST,
            )
    better = counts[:, :-1].ravel()
    return Rivals(counts[:, -1], places=np.flatnonzero(better), better=better[better > 0])
