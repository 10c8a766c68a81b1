"""The results of a large step, kept output by output. To make a `Result` of each would take far longer."""

from collections.abc import Mapping, Sequence
from typing import Any

from graphquilt.dataflow.tasks import Result


class Excerpts(Sequence[Result]):
    def __init__(self, columns: Mapping[str | None, Sequence[Any]]) -> None:
        """For each output, every task's blob or None. The facts are under None."""
        self.columns = columns

    def __len__(self) -> int:
        return len(next(iter(self.columns.values())))

    def __getitem__(self, number: int) -> Result:  # type: ignore[override]
        values = {name: each[number] for name, each in self.columns.items()}
        blobs = {name: ref for name, ref in values.items() if name and ref}
        return Result(blobs=blobs, facts=values.get(None, {}))


def column(results: Sequence[Result], output: str | None) -> Sequence[Any]:
    """This output of each result."""
    if isinstance(results, Excerpts):
        return results.columns[output]
    return [each.facts if output is None else each.blobs.get(output) for each in results]
