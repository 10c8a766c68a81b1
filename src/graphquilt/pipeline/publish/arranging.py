"""Giving each of a partition's nodes its row in the part.

This is done before the run is scored, so that the directory and the queries can be written meanwhile. The
cells' bands of bias are therefore those of the usual ranking. Their highest biases are of the fitted one.
"""

from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Lookup, Shuffle, Task
from graphquilt.errors import BrokenPromiseError
from graphquilt.kernels.columns import F32, I32
from graphquilt.kernels.grouping import bounds_of, inverse
from graphquilt.method.bias import Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import Embedding, Rows, locate
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.volunteers import are_unsold
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.contests import Popularity
from graphquilt.pipeline.publish.members import Members
from graphquilt.published.format import BiasFormula
from graphquilt.published.parts import Cells, lists_of
from graphquilt.storage.blobs import SCRATCH


class Listings(Degrees):
    """What a partition tells the shards of its members. The counts are of their popularity."""

    rows: I32
    base_bias: F32


class Arranged(NamedTuple):
    cells: Cells
    listings: Shuffle[Listings]
    places: Lookup[Rows]

    @classmethod
    def of(
        cls,
        task: Task,
        own: Members,
        embedding: Embedding,
        recent: Popularity,
        usual: Ranking,
        labels: Labels,
    ) -> Self:
        if len(embedding.codes) != len(own.numbers):
            raise BrokenPromiseError(
                f"partition {task.index} has {len(embedding.codes)} vectors for {len(own.numbers)} nodes"
            )
        popularity = recent.at(usual.half_life_days, own.degrees)
        biases = BiasFormula(usual, None, None).biases(
            own.types, embedding.base_bias, own.degrees, popularity
        )
        lists = lists_of(own.types, len(labels.types), are_unsold(own.types, own.degrees, labels))
        cells = Cells.of(lists, own.relation_counts > 0, embedding.codes, biases)
        rows = inverse(cells.order)
        listings = Listings(**vars(popularity), rows=rows, base_bias=embedding.base_bias)
        shards = layout(task.spec).shards
        by_shard = bounds_of(np.bincount(locate(own.numbers, shards)[0], minlength=shards))
        return cls(cells, Shuffle(listings, by_shard), Lookup.write(task.writing(SCRATCH), Rows(rows)))
