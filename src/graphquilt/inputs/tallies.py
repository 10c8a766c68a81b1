"""Counting the rows that each table gave, and refusing a table that lost too many as bad."""

from collections.abc import Iterable, Sequence

from graphquilt.errors import BadInputError
from graphquilt.settings import Frozen


class Tally(Frozen):
    """The rows of a table, or of part of one, that are not outside the window on time."""

    table: str
    rows: int
    skipped: int
    """How many of those rows were bad."""
    edges: int
    """How many of the others were edges, and not listed nodes."""
    limit: float
    """The table's `max_bad_rows`."""
    example: str | None
    """What was wrong with one of the skipped rows."""

    def describe(self) -> str:
        return f"{self.skipped:,} of the {self.rows:,} rows of {self.table}, such as {self.example}"


def by_table(tallies: Iterable[Tally]) -> list[Tally]:
    sums: dict[str, Tally] = {}
    for tally in tallies:
        earlier = sums.get(tally.table)
        if earlier is None:
            sums[tally.table] = tally
            continue
        sums[tally.table] = Tally(
            table=tally.table,
            rows=earlier.rows + tally.rows,
            skipped=earlier.skipped + tally.skipped,
            edges=earlier.edges + tally.edges,
            limit=tally.limit,
            example=earlier.example or tally.example,
        )
    return list(sums.values())


def check_tallies(tables: Sequence[Tally]) -> None:
    for tally in tables:
        allowed = int(tally.limit * tally.rows if tally.limit < 1 else tally.limit)
        if tally.skipped > allowed:
            raise BadInputError(f"too many bad rows: {tally.describe()}. Its max_bad_rows allows {allowed:,}")
        if tally.rows == tally.skipped:
            raise BadInputError(
                f"{tally.table}: no row is left, since all are bad or outside the window on time"
            )
