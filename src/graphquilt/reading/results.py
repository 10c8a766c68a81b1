"""What a search returns."""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import pyarrow as pa

from graphquilt.reading.ids import Id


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
