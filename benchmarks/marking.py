"""Score a run that was made in this process as the referee would, without exporting it."""

from pathlib import Path

import pyarrow.compute as pc

from benchmarks.referee import score
from graphquilt.kernels.columns import I32
from support.inprocess import Published
from support.recommending import find


class Exam(score.Exam):
    def __init__(self, graph: Path) -> None:
        super().__init__(graph)
        parts = pc.split_pattern(self.wanted, "\x1f")
        self._types, self._ids = pc.list_element(parts, 0), pc.list_element(parts, 1)

    def rows(self, published: Published) -> I32:
        """The rows of the nodes that the referee scores."""
        return find(published, self._types, self._ids)

    def mark(self, published: Published, seams: Published | None = None) -> dict[str, float]:
        """The referee's scores. `seams` is the run whose partitions count, if not this one."""
        seams = seams or published
        scores = self.score(published.vectors[self.rows(published)], seams.partitions[self.rows(seams)])
        return {name: round(value, 3) for name, value in scores.items()}
