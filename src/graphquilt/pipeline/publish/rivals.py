"""Counting the nodes that beat each test edge's target.

Every node of the target's type that has edges competes, except the source and the targets that it already has
by that relation. No task holds them all: each partition counts its own, and the counts are added up.
"""

import numpy as np

from graphquilt.dataflow import Lookup, Shuffle, Task, step
from graphquilt.kernels.columns import I64, U8, Columns, Mask
from graphquilt.kernels.grouping import paired, renumber
from graphquilt.kernels.ranking import Exclusions, count_better
from graphquilt.method.recency import HALF_LIVES, ByHalfLife
from graphquilt.pipeline.common import Embedding
from graphquilt.pipeline.index.holdout import Edges, TestEdges
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.publish.edges import DatedEdges
from graphquilt.pipeline.publish.exams import (
    COSINE_WEIGHTS,
    Examinees,
    Exams,
    Questions,
    Standing,
    by_relation,
)
from graphquilt.pipeline.publish.folding import Placed
from graphquilt.pipeline.publish.members import Members

TOP = 20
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
    repeated: I64
    """The questions whose source and target a known edge joins, so that the pair is not new."""
    offered: I64
    popularity: ByHalfLife
    """The number of its candidates and their total popularity, in order of relation, exam and type."""

    def added_up(self, questions: int) -> I64:
        """Those of all partitions, as a row for each question with the columns of an exam."""
        rankings = len(COSINE_WEIGHTS) - 1
        better = np.bincount(self.places, self.better, questions * rankings).reshape(questions, rankings)
        more_popular = self.more_popular.reshape(-1, max(questions, 1)).sum(axis=0)[:questions]
        return np.column_stack([better, more_popular]).astype(np.int64)


@step("publish", per="partition")
def rank_targets(
    task: Task,
    exams: Exams,
    questions: Questions,
    known: Shuffle[Edges],
    known_before: Shuffle[Edges] | None,
    members: Shuffle[Members],
    held_out: TestEdges,
    past: Shuffle[DatedEdges] | None,
    finished: Lookup[Embedding],
    placed: Placed,
    labels: Labels,
) -> Rivals:
    """Count the partition's nodes that beat each target, in the last exam that has its rankings."""
    if not len(questions.sources):
        return Rivals.empty()
    own = members.rows
    examinees = Examinees(own, held_out, past, labels.period.cutoff)
    embedding = placed.among(task, finished.read())
    counts = np.zeros((len(questions.sources), len(COSINE_WEIGHTS)), np.uint8)
    offered = []
    popularity = []
    for relation, is_newest, its in by_relation(questions.relations, questions.is_newest):
        seen = (known_before if known_before and is_newest else known).rows
        seen = seen.where(seen.relations == relation)
        for kind in np.unique(questions.target_types[its]):
            rows = np.flatnonzero((own.types == kind) & (own.relation_counts > 0)).astype(np.int32)
            nodes = own.numbers[rows]
            standing = examinees.standing(rows, relation, is_newest=is_newest)
            offered.append(len(rows))
            popularity.append(standing.popularity.sum(axis=0))
            if is_newest != bool(exams.newest):
                continue
            some = its & (questions.target_types == kind)
            asked = questions.where(some)
            of_targets = Standing(asked.degrees, asked.popularity)
            biases = exams.biases(relation, asked.targets, of_targets, asked.base_bias, is_newest=is_newest)
            counts[some] = count_better(
                queries=asked.queries,
                target_scores=asked.cosines[:, None] * COSINE_WEIGHTS + biases,
                codes=embedding.codes.take(rows, axis=0),
                biases=exams.biases(
                    relation, nodes, standing, embedding.base_bias[rows], is_newest=is_newest
                ),
                cosine_weights=COSINE_WEIGHTS,
                excluded=_exclusions(nodes, asked, seen),
                most=DEEPEST,
            )
    better = counts[:, :-1].ravel()
    repeated = questions.is_newest & (_are_joined(questions, known_before.rows) if known_before else False)
    return Rivals(
        more_popular=counts[:, -1],
        places=np.flatnonzero(better),
        better=better[better > 0],
        repeated=np.flatnonzero(repeated),
        offered=np.array(offered, np.int64),
        popularity=np.array(popularity, np.int64).reshape(-1, len(HALF_LIVES)),
    )


def _are_joined(asked: Edges, known: Edges) -> Mask:
    """Whether each of the first edges has the source and the target of a known one."""
    known = known.where(np.isin(known.targets, asked.targets))
    _, sources = np.unique(np.append(asked.sources, known.sources), return_inverse=True)
    _, targets = np.unique(np.append(asked.targets, known.targets), return_inverse=True)
    pairs = paired(sources, targets)
    return np.isin(pairs[: len(asked.sources)], pairs[len(asked.sources) :])


def _exclusions(candidates: I64, asked: Edges, known: Edges) -> Exclusions:
    """A source is offered neither itself nor its known targets. All these edges have one relation."""
    count = len(asked.sources)
    _, lists = np.unique(np.append(asked.sources, known.sources), return_inverse=True)
    _, rows = renumber(candidates, np.concatenate([asked.targets, asked.sources, known.targets]))
    rows[rows >= len(candidates)] = -1
    is_here = rows[count:] >= 0
    return Exclusions(lists[:count], lists[is_here], rows[count:][is_here], target_rows=rows[:count])
