"""Ranking given candidates for many queries, by the dot product and optionally the bias."""

from collections.abc import Iterable, Sequence, Set
from functools import partial
from itertools import islice
from typing import Any, Final, NamedTuple, Self

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.kernels.columns import F32, I64, U8
from graphquilt.kernels.quantization import decode
from graphquilt.published.ids import Id

_QUERIES_AT_ONCE: Final = 128
_CODES_AT_ONCE: Final = 1024
"""Their floats stay in the processor's cache."""


class Neighbour(NamedTuple):
    """One node that a search found. `pandas.DataFrame` and `polars.DataFrame` both take a list of them."""

    type: str
    id: Id
    score: float
    """What the results are ordered by: the cosine, plus the bias if this is a recommendation."""
    cosine: float
    bias: float
    degree: int


class Rankings(list[list[Neighbour]]):
    """A list of neighbours for each source, best first.

    As a table it has a row for each neighbour, with the columns `source`, `rank` (from 1) and the fields of
    `Neighbour`. If the queries were plain vectors, a source is the position of its vector.
    """

    def __init__(self, sources: Sequence[Id], rankings: Iterable[list[Neighbour]]) -> None:
        super().__init__(rankings)
        self.sources = sources

    def to_arrow(self) -> pa.Table:
        rows = [
            (source, rank, *neighbour)
            for source, ranking in zip(self.sources, self, strict=True)
            for rank, neighbour in enumerate(ranking, start=1)
        ]
        names = ("source", "rank", *Neighbour._fields)
        return pa.table({name: [row[at] for row in rows] for at, name in enumerate(names)})

    def to_pandas(self) -> Any:
        return self.to_arrow().to_pandas()

    def to_polars(self) -> Any:
        import polars

        return polars.from_arrow(self.to_arrow())


class Candidates(NamedTuple):
    """Some nodes of one type."""

    ids: NDArray[Any]
    codes: U8
    biases: F32
    degrees: I64

    def slice(self, start: int, end: int) -> Self:
        return type(self)._make(column[start:end] for column in self)

    def take(self, rows: I64) -> Self:
        return type(self)._make(column[rows] for column in self)

    @classmethod
    def joined(cls, parts: Iterable[Self]) -> Self:
        return cls._make(np.concatenate(column) for column in zip(*parts, strict=True))


def dot_products(queries: F32, codes: U8) -> F32:
    """Of each query with the vector of each code."""
    products = np.empty((len(queries), len(codes)), np.float32)
    for first in range(0, len(codes), _CODES_AT_ONCE):
        some = slice(first, first + _CODES_AT_ONCE)
        products[:, some] = queries @ decode(codes[some]).T
    return products


class Search(NamedTuple):
    """What to look for among the nodes of one type."""

    type: str
    k: int
    with_bias: bool = False
    relation: str | None = None
    # Finds all of the best 20, where the index found at least .97 of them on the graphs that we tried. Off,
    # because it reads all of a type, and the index as little as a sixteenth. Turn it on if no neighbour may
    # be missed, or for hundreds of queries at once, which share one pass. See journal/the-search-index.md.
    exact: bool = False

    def best(
        self, queries: F32, excluded: Sequence[Set[Id]], blocks: Iterable[Candidates]
    ) -> list[list[Neighbour]]:
        """Make one pass over the blocks, holding only one of them and each query's best results so far."""
        rankings: list[list[Neighbour]] = [[] for _ in queries]
        for block in blocks:
            for first in range(0, len(queries), _QUERIES_AT_ONCE):
                cosines = dot_products(queries[first : first + _QUERIES_AT_ONCE], block.codes)
                for query, row in enumerate(cosines, start=first):
                    self._improve(rankings[query], block, cosines=row, excluded=excluded[query])
        return rankings

    def _improve(self, ranking: list[Neighbour], block: Candidates, cosines: F32, excluded: Set[Id]) -> None:
        scores = cosines + block.biases if self.with_bias else cosines
        bar = ranking[-1].score if len(ranking) == self.k else -np.inf
        enough = self.k + len(excluded)
        if np.count_nonzero(scores >= bar) > enough:
            bar = np.partition(scores, -enough)[-enough]
        rows = np.flatnonzero(scores >= bar)
        rows = rows[np.argsort(-scores[rows], kind="stable")][:enough]
        columns = (block.ids, scores, cosines, block.biases, block.degrees)
        found = map(partial(Neighbour, self.type), *(column[rows].tolist() for column in columns))
        ranking += islice((each for each in found if each.id not in excluded), self.k)
        ranking.sort(key=lambda neighbour: (-neighbour.score, neighbour.id))
        del ranking[self.k :]
