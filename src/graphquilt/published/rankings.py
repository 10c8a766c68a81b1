"""What a search returns."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple, TypeAlias, TypeVar

import pyarrow as pa

from graphquilt.published.ids import Id

Measure: TypeAlias = Callable[[], float]
Item = TypeVar("Item")


class Neighbour(NamedTuple):
    """One node that a search found. `pandas.DataFrame` and `polars.DataFrame` both take a list of them."""

    type: str
    id: Id
    score: float
    """What the results are ordered by: the cosine, plus the bias if this is a recommendation."""
    cosine: float
    bias: float
    degree: int


class Answer(list[Item]):
    """A list that says whether it is exact.

    Attributes:
        approximate: Whether some of the best targets may have been missed.
    """

    def __init__(self, items: Iterable[Item], measure: Measure | None) -> None:
        super().__init__(items)
        self.approximate = measure is not None
        self._overlap: Measure | float = measure or 1.0

    @property
    def overlap(self) -> float:
        """The share of the exact lists that these have, measured on up to 100 of them.

        If they are approximate, the first use takes an exact search, so their run must still be open.
        """
        self._overlap = overlap = measure() if callable(measure := self._overlap) else measure
        return overlap

    def __getstate__(self) -> dict[str, object]:
        return vars(self) | {"_overlap": self.overlap}


class Rankings(Answer[list[Neighbour]]):
    """A list of neighbours for each source, best first.

    As a table it has a row for each neighbour, with the columns `source`, `rank` (from 1) and the fields of
    `Neighbour`. If the queries were plain vectors, a source is the position of its vector.
    """

    def __init__(
        self,
        sources: Sequence[Id],
        rankings: Iterable[list[Neighbour]],
        id_types: tuple[pa.DataType, pa.DataType],
        measure: Measure | None,
        known: Sequence[bool] = (),
    ) -> None:
        super().__init__(rankings, measure)
        self.sources = sources
        self.known = known or [True] * len(sources)
        """Whether the run has each source. Only a recommendation with `context` takes others."""
        self._id_types = id_types

    def first(self) -> Answer[Neighbour]:
        return Answer(self[0], (lambda: self.overlap) if self.approximate else None)

    def to_arrow(self) -> pa.Table:
        rows = [
            (source, rank, *neighbour)
            for source, ranking in zip(self.sources, self, strict=True)
            for rank, neighbour in enumerate(ranking, start=1)
        ]
        of_sources, of_targets = self._id_types
        columns = {"source": of_sources, "rank": pa.int64(), "type": pa.string(), "id": of_targets}
        columns |= dict.fromkeys(("score", "cosine", "bias"), pa.float64()) | {"degree": pa.int64()}
        return pa.table([[row[at] for row in rows] for at in range(len(columns))], schema=pa.schema(columns))

    def to_pandas(self) -> Any:
        return self.to_arrow().to_pandas()

    def to_polars(self) -> Any:
        import polars

        return polars.from_arrow(self.to_arrow())
