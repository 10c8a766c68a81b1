"""Giving a fair bias to the nodes that have had no chance yet, such as products that have only a category.

A node is *unsold* if it has edges, but none of a relation by which other types lead to its own. Its bias has
no popularity in it, so it would be in no list, and never sell. The run makes the exact lists of some random
sources, the *judges*, and finds the lift at which unsold nodes take a small share of the places. That share
is so steep in the lift that no approximation of a list will do, though a judge's query may be rounded.

The lift may be negative: an unsold node lies at the very centre of its category, and where tastes within that
hardly differ, it is nearer to every source than the nodes that sell.
"""

import math
from itertools import compress
from typing import Annotated, Final

import numpy as np

from graphquilt.dataflow import Lookup, Task, step
from graphquilt.kernels.best_scores import Lists, best_scores
from graphquilt.kernels.columns import F32, U8, Columns, Mask, Width
from graphquilt.kernels.grouping import bounds_of
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.volunteers import Catalogues, Panel, trials
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.judges import Judges
from graphquilt.pipeline.publish.members import Members
from graphquilt.published.format import Lift, published_vectors
from graphquilt.published.parts import BiasesByRelation

SHARE = 0.01
"""Of the buyers' places. It is less if unsold nodes are a smaller share of their type."""
_MOST_SHARES: Final = {Panel.EVERYONE: 1.25 * SHARE, Panel.IDLE: 0}
_UNFITTED: Final = -8.0
"""This lift puts unsold nodes after all the others."""
_PLACES: Final = 20
_LISTS_OF_A_HEARING: Final = 1 << 16
_STEPS: Final = 10_000
"""A lift is a multiple of one in so many."""


class BestScores(Columns):
    """For each judge, those of a partition's nodes, best first. A short row ends in -inf."""

    sold: Annotated[F32, Width(_PLACES)]
    unsold: Annotated[F32, Width(_PLACES)]

    @classmethod
    def of(
        cls,
        judges: Judges,
        members: Members,
        codes: U8,
        unsold: Mask,
        biases: BiasesByRelation,
        labels: Labels,
    ) -> "BestScores":
        found = np.full((2, len(judges.trials), _PLACES), -np.inf, np.float32)
        if not len(judges.trials):
            return cls(*found)
        tried, rankings = np.unique(judges.trials, return_inverse=True)
        types, relations = zip(*map(trials(labels).__getitem__, tried), strict=True)
        had = members.rows_of(judges.had)
        for type in set(types):
            is_its = np.equal(types, type)
            its = is_its[rankings]
            askers, queries = np.unique(judges.askers[its], return_inverse=True)
            vectors = published_vectors(judges.queries[askers])
            of_trials = np.array([biases(relation) for relation in compress(relations, is_its)])
            offered = (members.types == type) & (members.relation_counts > 0)
            theirs = had[its.repeat(judges.lengths)]
            for scores, chosen in zip(found, (offered & ~unsold, offered & unsold), strict=True):
                rows = np.flatnonzero(chosen)
                places = np.full(len(codes) + 1, -1, np.int32)  # The last is for the row -1.
                places[rows] = np.arange(len(rows))
                lists = Lists(
                    queries=queries.astype(np.int32),
                    rankings=(is_its.cumsum(dtype=np.int32) - 1)[rankings[its]],
                    bounds=bounds_of(judges.lengths[its]),
                    excluded=places[theirs],
                )
                scores[its] = best_scores(
                    vectors, codes.take(rows, axis=0), of_trials[:, rows], lists, _PLACES
                )
        return cls(*found)


class Needs(Columns):
    lifts: Annotated[F32, Width(_PLACES)]
    """For each judge, the lift above which each further unsold node gets a place. It is inf if none can."""

    def places_at(self, lift: float) -> int:
        return int(np.count_nonzero(self.lifts < lift))

    def lift_for(self, share: float) -> float:
        """The highest that is of use, and gives at most this share of the places. Ties all stay out."""
        needed = np.sort(self.lifts[np.isfinite(self.lifts)])[: int(share * self.lifts.size) + 1]
        return (math.floor(float(needed[-1]) * _STEPS) - 1) / _STEPS if len(needed) else math.inf


@step("publish", per="shard")
def hear_judges(task: Task, tried: Lookup[BestScores]) -> Needs:
    """Merge some judges' lists. The n-th unsold node gets a place once it beats the n-th last of the rest."""
    judges, partitions = int(tried.lengths[0]), len(tried.parts)
    # Each that hears any must read from every partition, so only a few do. The first shards are inspecting.
    shards = layout(task.spec).shards
    hearing = min(judges * partitions // _LISTS_OF_A_HEARING + 1, shards)
    place = task.index - (shards - hearing) // 2
    first, end = (min(max(judges * at // hearing, 0), judges) for at in (place, place + 1))
    if first == end:
        return Needs.empty()
    rows = np.arange(first, end, dtype=np.int32)
    best = np.full((2, len(rows), _PLACES), -np.inf, np.float32)
    for parts in np.array_split(
        np.arange(partitions, dtype=np.int32), len(rows) * partitions // _LISTS_OF_A_HEARING + 1
    ):
        some = tried.gather(np.tile(parts, len(rows)), rows.repeat(len(parts)))
        scores = np.stack([some.sold, some.unsold]).reshape(2, len(rows), -1)
        best = np.sort(np.concatenate([best, scores], axis=2))[:, :, -_PLACES:]
    sold, unsold = best
    bars = np.sort(np.where(np.isfinite(sold), sold, np.inf))
    return Needs(bars - unsold[:, ::-1])


def fit_lifts(needs: Needs, judges: Judges, catalogues: Catalogues, labels: Labels) -> tuple[Lift, ...]:
    lifts = []
    every_sales, names = labels.sales, labels.relations_with_edges
    by_type = {type: catalogues.of_type(type, labels) for type in every_sales}
    tried = set(judges.trials.tolist())
    for at, (type, relation) in enumerate(trials(labels)):
        catalogue = by_type[type]
        if not (unsold := catalogue.unsold.sum()):
            continue
        sales, name = every_sales[type], _name(relation, names)
        amount = _UNFITTED
        if at in tried:
            panels = judges.panels * (judges.trials == at)
            heard = {panel: needs.where(panels & panel > 0) for panel in Panel}
            share = min(unsold / (unsold + catalogue.sold.sum()), SHARE)
            amount = _fit(heard, share)
        if amount > 0 or name is not None or not catalogue.has_sales_that_lead_away:
            lifts.append(Lift(type=type, sales=sales, relation=name, amount=amount))
    return tuple(lifts)


def _fit(heard: dict[Panel, Needs], share: float) -> float:
    if not heard[Panel.BUYERS].places_at(math.inf):
        return _UNFITTED
    return min(heard[panel].lift_for(most) for panel, most in ({Panel.BUYERS: share} | _MOST_SHARES).items())


def _name(relation: int | None, names: list[str]) -> str | None:
    return None if relation is None else names[relation]
