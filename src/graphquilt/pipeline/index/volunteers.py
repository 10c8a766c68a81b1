"""Drawing the sources whose lists will decide the lift of unsold nodes: see `publish.unsold`.

A *trial* is that of one type's lists, for one relation that leads to it or for all together. Its sources are
drawn before any edge travels.
"""

from enum import IntEnum
from typing import Final, NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Task
from graphquilt.kernels.columns import I32, I64, Columns, Mask
from graphquilt.kernels.grouping import take
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.layout import layout

_MOST_TRIED: Final = 128
_FEWEST_JUDGES: Final = 1024
"""Like products enter a list together, so a hundredth of the places may be those of only ten such judges."""
_MOST_JUDGES: Final = 4096
_PAIRS_SCORED: Final = 1 << 24
_MOST_EDGES: Final = 16_000
"""Those of every judge go to every partition."""


class Panel(IntEnum):
    """Whom a judge stands for. Each is one bit."""

    BUYERS = 1
    """The sources that have edges of the trial's relation."""
    EVERYONE = 2
    """The nodes of those sources' types that have any edges."""
    IDLE = 4
    """The nodes without edges, whose query is zero."""


class Trial(NamedTuple):
    type: int
    relation: int | None


def trials(labels: Labels) -> list[Trial]:
    """Those of the types that could have unsold nodes, from the most important to the least."""
    sizes = [labels.relations[name].count for name in labels.relations_with_edges]
    sales = {type: some for type, some in labels.sales.items() if len(some) < len(sizes)}
    pairs = sorted((-sizes[relation], type, relation) for type, some in sales.items() for relation in some)
    return [*(Trial(type, None) for type in sales), *(Trial(*pair[1:]) for pair in pairs)]


def size_of_a_panel(targets: int) -> int:
    return min(max(_PAIRS_SCORED // max(targets, 1), _FEWEST_JUDGES), _MOST_JUDGES)


def are_unsold(types: I32, degrees: Degrees, labels: Labels) -> Mask:
    found = np.zeros(len(types), np.bool_)
    for type, sales in labels.sales.items():
        found |= (types == type) & degrees.have_only_others(sales)
    return found


class Volunteers(Columns):
    """A row for each node that is drawn for a panel of a trial."""

    trials: I64
    panels: I64
    numbers: I64
    types: I64
    turns: I64
    """Each one's place among those that its shard has drawn."""

    @classmethod
    def of_shard(cls, task: Task, types: I32, degrees: Degrees, labels: Labels, ranks: I32) -> Self:
        """`ranks` are those of the nodes that training places, in a random order."""
        shards = layout(task.spec).shards
        rows = [np.empty((5, 0), np.int64)]
        if tried := trials(labels)[:_MOST_TRIED]:
            ranks = ranks.compress(take(degrees.of(), ranks) <= _MOST_EDGES)
        their_types, sales = take(types, ranks), labels.sales
        by_type = np.bincount(their_types, minlength=len(labels.types))
        for at, (type, relation) in enumerate(tried):
            count = -(-size_of_a_panel(shards * int(by_type[type])) // shards)
            relations = sales[type] if relation is None else [relation]
            buyers = take(degrees.have_any(relations), ranks) & (their_types != type)
            everyone = take(
                np.bincount(their_types.compress(buyers), minlength=len(by_type)) > 0, their_types
            )
            for panel, are_in in (Panel.BUYERS, buyers), (Panel.EVERYONE, everyone):
                drawn = ranks[np.flatnonzero(are_in)[:count]].astype(np.int64)
                columns = at, panel, drawn * shards + task.index, types[drawn], np.arange(len(drawn))
                rows.append(np.stack(np.broadcast_arrays(*columns)))
        return cls(*np.concatenate(rows, axis=1))


class Catalogues(Columns):
    """A row for each type, from each shard."""

    idle: I64
    sold: I64
    unsold: I64
    surplus_of_sales: I64
    """The sold nodes' edges in the relations that lead to the type, less their others."""
    top_degree_of_sold: I64
    top_degree_of_unsold: I64

    @classmethod
    def of_shard(cls, types: I32, degrees: Degrees, labels: Labels) -> Self:
        has_edges = degrees.relation_counts > 0
        rows = np.zeros((5, len(labels.types)), np.int64)
        counts = degrees.of()
        for type, sales in labels.sales.items():
            sold = (types == type) & degrees.have_any(sales)
            unsold = (types == type) & has_edges & ~sold
            signs = np.where(np.isin(np.arange(len(labels.relations)), sales), 1, -1)
            surplus = (take(signs, degrees.relations) * degrees.edge_counts) @ take(sold, degrees.nodes)
            tops = ((counts * some).max(initial=0) for some in (sold, unsold))
            rows[:, type] = np.count_nonzero(sold), np.count_nonzero(unsold), surplus, *tops
        return cls(np.bincount(types[~has_edges], minlength=len(labels.types)), *rows)

    def of_type(self, type: int, labels: Labels) -> Self:
        return self.take(np.arange(type, len(self.idle), len(labels.types)))

    @property
    def has_sales_that_lead_away(self) -> bool:
        """For one type: whether what looks like its attributes is where its popularity comes from.

        So it is for shoppers, if a few have been blocked by a seller. The size of a catalogue plays no part.
        """
        are_busy = 2 * self.top_degree_of_unsold.max() > self.top_degree_of_sold.max()
        return bool(are_busy and self.surplus_of_sales.sum() < 0)
