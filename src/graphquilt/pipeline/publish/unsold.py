"""Giving a fair bias to the nodes that have had no chance yet, such as products that have only a category.

A node is *unsold* if it has edges, but none of a relation by which other types lead to its own. Its bias has
no popularity in it, so it would be in no list, and never sell. The run tries the lists of some random
sources, the *judges*, and finds the lift at which unsold nodes take a small share of the places.

The lift may be negative: an unsold node lies at the very centre of its category, and where tastes within that
hardly differ, it is nearer to every source than the nodes that sell.

A refresh keeps each lift that still fits, so that unchanged nodes keep their biases. It must try them all the
same, since a lift that suited a few odd nodes would give ordinary new ones half of every list.
"""

from typing import Final, Self

import numpy as np

from graphquilt.dataflow import Lookup, Task, step
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns, Mask
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.top_k import NOBODY, Targets, TopK
from graphquilt.method.bias import Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import Addresses, Embedding, locate
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.layout import layout
from graphquilt.published.format import BiasFormula, Lift, published_vectors
from graphquilt.published.parts import PartNodes

SHARE = 0.01
"""Of the places. It is less if unsold nodes are a smaller share of their type."""
_PLACES: Final = 20
_MOST_KNOWN: Final = 100
"""A real list leaves out what its source has had. So a judge's is longer by its degree, up to this."""
_MOST_TRIED: Final = 8
"""Of the pairs of a type and a relation, those with the most edges."""
_FEWEST_JUDGES: Final = 256
_MOST_JUDGES: Final = 1024
_PAIRS_SCORED: Final = 1 << 23
_ALL_RELATIONS: Final = -1


def are_unsold(types: I32, degrees: Degrees, labels: Labels) -> Mask:
    found = np.zeros(len(types), np.bool_)
    for type, sales in labels.sales.items():
        found |= (types == type) & degrees.have_only_others(sales)
    return found


class Volunteers(Columns):
    """Random sources. The last three columns have a row for each type instead, from each shard."""

    target_types: I32
    relations: I32
    numbers: I64
    degrees: I64
    turns: I64
    """Each one's place among its shard's."""
    nodes: I64
    unsold: I64
    surplus_of_sales: I64
    """Its edges in the relations that lead to it, less its others."""

    @classmethod
    def of_shard(cls, task: Task, types: I32, degrees: Degrees, labels: Labels) -> Self:
        """The last ranks are in a random order."""
        shards = layout(task.spec).shards
        sizes = [labels.relations[name].count for name in labels.relations_with_edges]
        pairs = [(type, relation) for type, sales in labels.sales.items() for relation in sales]
        rows = [np.empty((5, 0), np.int64)]
        for type, relation in sorted(pairs, key=lambda pair: -sizes[pair[1]])[:_MOST_TRIED]:
            counts = degrees.of(relation)
            ranks = np.flatnonzero((counts > 0) & (types != type))[-_MOST_JUDGES // shards :]
            columns = type, relation, ranks * shards + task.index, counts[ranks], np.arange(len(ranks))
            rows.append(np.stack(np.broadcast_arrays(*columns)))
        target_types, relations, numbers, counts, turns = np.concatenate(rows, axis=1)
        kinds = degrees.relation_counts > 0, are_unsold(types, degrees, labels)
        nodes, unsold = (np.bincount(types[chosen], minlength=len(labels.types)) for chosen in kinds)
        surplus = np.zeros(len(labels.types), np.int64)
        for type, sales in labels.sales.items():
            signed = np.where(np.isin(degrees.relations, sales), degrees.edge_counts, -degrees.edge_counts)
            surplus[type] = signed[(types == type).repeat(degrees.relation_counts)].sum()
        return cls(
            target_types.astype(np.int32),
            relations.astype(np.int32),
            numbers,
            counts,
            turns,
            nodes,
            unsold,
            surplus,
        )


class Judges(Columns):
    target_types: I32
    relations: I32
    queries: Codes8
    places: I64
    lengths: I64
    """Of each one's list, with what it has had."""
    shares: F32
    may_lower: Mask
    """Not if most of the type's edges lead away from it, since those may be its real sales."""

    def trials(self) -> list[tuple[int, int, I64]]:
        """Each type and relation that is tried, with the rows of its judges."""
        kinds, trial_of = np.unique(
            np.stack([self.target_types, self.relations]), axis=1, return_inverse=True
        )
        return [
            (type, relation, np.flatnonzero(trial_of == at))
            for at, (type, relation) in enumerate(kinds.T.tolist())
        ]


@step("publish", per="run")
def choose_judges(
    _: Task,
    volunteers: Volunteers,
    addresses: Lookup[Addresses],
    finished: Lookup[Embedding],
    labels: Labels,
) -> Judges:
    """A type without unsold nodes has none, and so costs nothing."""
    nodes, unsold, surplus = (
        each.reshape(-1, len(labels.types)).sum(axis=0)
        for each in (volunteers.nodes, volunteers.unsold, volunteers.surplus_of_sales)
    )
    order = np.argsort(volunteers.turns, kind="stable")
    chosen, relations = [order[:0]], []
    for type in np.flatnonzero(unsold):
        count = np.clip(_PAIRS_SCORED // nodes[type], _FEWEST_JUDGES, _MOST_JUDGES)
        its = order[volunteers.target_types[order] == type]
        for relation in _ALL_RELATIONS, *np.unique(volunteers.relations[its]):
            chosen.append(its[(volunteers.relations[its] == relation) | (relation == _ALL_RELATIONS)][:count])
            relations += [relation] * len(chosen[-1])
    rows = np.concatenate(chosen)
    at = addresses.gather(*locate(volunteers.numbers[rows], len(addresses.parts)))
    types = volunteers.target_types[rows]
    places = np.minimum((nodes - unsold) // 10 + 1, _PLACES)[types]
    return Judges(
        target_types=types,
        relations=np.array(relations, np.int32),
        queries=finished.gather(at.partitions, at.rows).codes,
        places=places,
        lengths=places + volunteers.degrees[rows].clip(max=_MOST_KNOWN),
        shares=np.minimum(unsold[types] / nodes[types], SHARE).astype(np.float32),
        may_lower=surplus[types] > 0,
    )


class BestScores(Columns):
    """Those that a partition's nodes get from the judges."""

    judges: I32
    is_unsold: Mask
    scores: F32

    @classmethod
    def of(
        cls,
        task: Task,
        judges: Judges,
        nodes: PartNodes,
        codes: U8,
        unsold: Mask,
        ranking: Ranking,
        labels: Labels,
    ) -> "BestScores":
        """Few partitions have a node that is near a given judge, so each reports only its very best."""
        found = [BestScores(np.empty(0, np.int32), np.empty(0, np.bool_), np.empty(0, np.float32))]
        for type, relation, rows in judges.trials():
            name = _name(relation, labels)
            biases = nodes.biases(BiasFormula(ranking, name, None if name is None else relation))
            most = max(8 * judges.lengths[rows].sum() // layout(task.spec).partitions, len(rows) // 4)
            for is_unsold, lengths in (False, judges.lengths), (True, judges.places):
                chosen = np.flatnonzero(
                    (nodes.types == type) & (nodes.relation_counts > 0) & (unsold == is_unsold)
                )
                lists = TopK(published_vectors(judges.queries[rows]), lengths[rows])
                lists.scan(Targets(codes[chosen], biases[chosen], chosen))
                names, scores = lists.ranked()
                askers, _ = filled = np.nonzero(names != NOBODY)
                best = np.argsort(-scores[filled], kind="stable")[:most]
                found.append(
                    BestScores(
                        rows[askers[best]].astype(np.int32),
                        np.full(len(best), is_unsold),
                        scores[filled][best],
                    )
                )
        return BestScores.concatenated(found)

    def _merged(self, judges: Judges, *, is_unsold: bool) -> F32:
        """A row for each judge, best first, which ends in -inf if it is short."""
        some = self.where(self.is_unsold == is_unsold)
        lists = TopK(published_vectors(judges.queries), judges.places if is_unsold else judges.lengths)
        lists.offer(some.judges, np.arange(len(some.judges)), some.scores)
        return lists.ranked()[1]

    def lifts(self, judges: Judges, labels: Labels, earlier: tuple[Lift, ...]) -> tuple[Lift, ...]:
        """A judge's n-th unsold node gets a place once it beats the n-th last of the others."""
        if not len(judges.places):
            return ()
        sold, unsold = self._merged(judges, is_unsold=False), self._merged(judges, is_unsold=True)
        from_the_end = np.isfinite(sold).sum(axis=1, keepdims=True) - 1 - np.arange(unsold.shape[1])
        bars = np.take_along_axis(sold, from_the_end.clip(min=0), axis=1)
        kept = {(lift.type, lift.sales, lift.relation): lift for lift in earlier}
        lifts = []
        for type, relation, rows in judges.trials():
            heard = rows[from_the_end[rows, 0] >= 0]
            needed = np.sort(bars[heard] - unsold[heard], axis=None)
            needed = needed[np.isfinite(needed)]
            places = judges.places[heard].sum()
            quota = min(int(judges.shares[rows[0]] * places), len(needed))
            amount = round(float(needed[: quota + 1][-1]), 4) if len(needed) else 0
            sales, name = labels.sales[type], _name(relation, labels)
            last = kept.get((type, sales, name))
            if last and quota // 4 <= np.count_nonzero(needed < last.amount) <= 2 * SHARE * places:
                lifts.append(last)
            elif amount > 0 or (amount < 0 and judges.may_lower[rows[0]]):
                lifts.append(Lift(type=type, sales=sales, relation=name, amount=amount))
        return tuple(lifts)


def _name(relation: int, labels: Labels) -> str | None:
    return None if relation == _ALL_RELATIONS else labels.relations_with_edges[relation]
