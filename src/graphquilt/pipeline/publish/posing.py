"""Completing the drafts of the questions, once the vectors are final."""

import numpy as np

from graphquilt.dataflow import Lookup, Task, step
from graphquilt.kernels.linalg import row_dots
from graphquilt.method.bias import STRENGTHS
from graphquilt.pipeline.common import Embedding
from graphquilt.pipeline.index.holdout import TestEdges, fits
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.contests import Standing, by_contest
from graphquilt.pipeline.publish.exams import Draft, Exams, Questions, Traits
from graphquilt.pipeline.returning import Returning
from graphquilt.pipeline.train.leanings import LatestEdges, Leanings
from graphquilt.published.format import published_vectors


@step("publish", per="slice")
def pose_questions(
    task: Task,
    edges: TestEdges,
    exams: Exams,
    traits: Traits,
    draft: Draft,
    earlier: LatestEdges,
    last_night: Returning,
    finished: Lookup[Embedding],
) -> Questions:
    """Fetch the vectors of some edges' ends, and work out the score of each target in each ranking."""
    rows = np.array_split(np.arange(len(edges.sources)), layout(task.spec).slices)[task.index]
    edges, traits, half_lives = edges.take(rows), traits.take(rows), draft.half_lives[rows]
    standing = Standing(draft.degrees, draft.popularity).take(rows)

    drawn, of_edge = np.unique(edges.sources[edges.is_newest], return_inverse=True)
    leanings = Leanings.of(earlier.where(np.isin(earlier.sources, drawn)), drawn)
    nodes = np.unique(np.concatenate([edges.sources, edges.targets, leanings.numbers]))
    at = draft.numbers.searchsorted(nodes)
    found = finished.gather(draft.partitions[at], draft.rows[at])
    source_rows, target_rows = np.searchsorted(nodes, [edges.sources, edges.targets])

    starts = found.codes[nodes.searchsorted(drawn)]
    before = last_night.where(np.isin(last_night.numbers, drawn))
    starts[drawn.searchsorted(before.numbers)] = before.codes
    leaning = leanings.queries(starts, found.codes[nodes.searchsorted(leanings.numbers)])
    queries = found.codes[source_rows]
    queries[edges.is_newest] = leaning[of_edge]

    cosines = row_dots(published_vectors(queries), published_vectors(found.codes[target_rows]))
    scores = np.empty((len(rows), len(STRENGTHS) + 1), np.float32)
    for contest, its in by_contest(edges.relations, edges.is_newest, traits.target_types):
        for column in np.unique(half_lives[its]).tolist():
            some = its & (half_lives == column)
            base_bias = found.base_bias[target_rows[some]]
            scores[some] = exams.biases(contest, edges.targets[some], standing.where(some), base_bias, column)
    scores[:, :-1] += cosines[:, None]
    scores[edges.is_newest & ~traits.is_new] = np.inf
    return Questions(
        sources=edges.sources,
        relations=edges.relations,
        targets=edges.targets,
        is_newest=edges.is_newest,
        is_fitted=~edges.is_newest & fits(edges.tickets),
        target_types=traits.target_types,
        half_lives=half_lives,
        queries=queries,
        cosines=cosines,
        scores=scores,
    )
