"""The run fits its bias and scores itself: how often is a test edge's target among its source's 20 best?

No test edge is scored by a ranking that it helped to choose.
"""

import math
from collections.abc import Sequence
from functools import partial

import numpy as np

from graphquilt.dataflow import Outputs, Task, step
from graphquilt.kernels.columns import F64, I32, I64, Mask
from graphquilt.method import recency, tuning
from graphquilt.method.bias import STRENGTHS, Ranking
from graphquilt.pipeline.facts import DayHits, Forecast, Holdout, Recall, largest_that_fit
from graphquilt.pipeline.index.holdout import TestEdges
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.publish.exams import Exams, Questions, SampleSize, Traits, Voters
from graphquilt.pipeline.publish.rivals import DEEPEST, TOP, Rivals

_DAYS_AT_EACH_END = 16
"""Hits are counted for each of a relation's first and last days, and together for those in between."""
_DEGREE_BANDS = {"1-3": 1, "4-15": 4, "16-63": 16, "64-255": 64, "256-4095": 256, "4096+": 4096}


class _Answers:
    """For each question, how many nodes of the whole graph beat its target. `some` selects questions."""

    def __init__(self, edges: TestEdges, traits: Traits, rivals: Rivals) -> None:
        self.better = rivals.added_up(len(edges.sources))
        self.credits: F64 = (1 - self.better[:, :-1] / DEEPEST).clip(min=0)
        self.tickets = edges.tickets
        self.voters = Voters.of(edges, traits.target_types)

    def fit(self, some: Mask, usual: int) -> int:
        """The column for these edges. It is weakened only until it no longer loses to plain cosines.

        Sources that copy one another give a held-out edge away to the cosine, and the sample then wants less
        of the bias than truly new edges would.
        """
        best = partial(self.voters.best_column, some=some)
        column = best(self.credits, usual=usual, first=usual)
        while column and best(
            self.credits[:, [column, 0]], usual=0, errors=tuning.STANDARD_ERRORS_OF_NO_BIAS
        ):
            column -= 1
        return column

    def hits(self, columns: I64) -> Mask:
        """Each question is judged by its own column."""
        return np.asarray(self.better[np.arange(len(columns)), columns] < TOP)

    def recall(self, some: Mask, columns: I64) -> Recall:
        if not some.any():
            return Recall(edges=0)
        hits = self.hits(columns)[some]
        weights = self.voters.votes(some) / math.fsum(self.voters.votes(some))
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
    exams: Exams,
    edges: TestEdges,
    traits: Traits,
    questions: Questions,
    rivals: Rivals,
    size: SampleSize,
    labels: Labels,
) -> Scored:
    """Fit a strength for each relation, and one for all together. Then score the relations' own."""
    answers = _Answers(edges, traits, rivals)
    fitting = questions.is_fitted
    scored = ~edges.is_newest & ~fitting

    names = labels.relations_with_edges
    usual_overall = exams.usual(questions)
    usual = [exams.usual(questions, code) for code in range(len(names))]
    overall = answers.fit(fitting, usual_overall)
    columns = np.full_like(edges.tickets, overall)
    fitted = {}
    for code in np.unique(edges.relations[~edges.is_newest]):
        its = edges.relations == code
        columns[its] = fitted[names[code]] = answers.fit(fitting & its, usual[code])
    temperatures = {name: STRENGTHS[column].temperature for name, column in fitted.items()}
    # A relation without test edges goes with the others, unless its best sellers would then fill its lists.
    weaker = {name: own for name, own in zip(names, usual, strict=True) if own < min(usual_overall, overall)}
    ranking = exams.ranking(overall, weaker | fitted)

    newest = None
    if task.spec.snapshot.has_times:
        ranking = ranking.following_time(labels.dated_relations, exams.half_life_days)
        days = round(recency.SECONDS[labels.period.cutoff] / recency.DAY, 3)
        newest = Forecast(
            **answers.recall(traits.is_new, columns).model_dump(),
            days=days if traits.is_new.any() else None,
            half_life_days=exams.half_life_days,
            by_relation=answers.recall_by(traits.is_new, columns, names, edges.relations),
        )

    bands = list(_DEGREE_BANDS)
    limits = list(_DEGREE_BANDS.values())[1:]
    holdout = Holdout(
        **answers.recall(scored, columns).model_dump(),
        **size.model_dump(),
        note=None if scored.any() else _why_unscored(task, size),
        temperatures=largest_that_fit(temperatures, {name: labels.relations[name].count for name in names}),
        by_relation=answers.recall_by(scored, columns, names, edges.relations),
        by_source_degree=answers.recall_by(
            scored, columns, bands, np.digitize(traits.source_degrees, limits)
        ),
        by_target_degree=answers.recall_by(
            scored, columns, bands, np.digitize(traits.target_degrees, limits)
        ),
        by_seam=answers.recall_by(scored, columns, ["within", "across"], traits.across),
        by_day=_by_day(edges.where(scored), traits.returning[scored], answers.hits(columns)[scored], names),
        rows=task.spec.snapshot.edge_rows,
        newest=newest,
    )
    return Scored(ranking, holdout)


def _by_day(edges: TestEdges, returning: Mask, hits: Mask, names: Sequence[str]) -> dict[str, list[DayHits]]:
    undated = recency.UNDATED // recency.DAY
    counts = {}
    for code in np.unique(edges.relations):
        its = edges.relations == code
        days = edges.times[its] // recency.DAY
        dated = np.unique(days[days != undated])
        firsts = np.unique([undated, *dated[: _DAYS_AT_EACH_END + 1], *dated[-_DAYS_AT_EACH_END:]])
        rows = np.searchsorted(firsts, days, side="right") - 1
        kinds = (its, hits, returning, returning & hits)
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
