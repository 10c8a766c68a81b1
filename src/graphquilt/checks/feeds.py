"""What users have declared of their tables: which are one feed, and for how long each keeps its rows."""

from collections import defaultdict
from typing import NamedTuple, Self

from pydantic import Field

from graphquilt.inputs.splits import Declared
from graphquilt.method.recency import DAY
from graphquilt.settings import Frozen


class Scope(Frozen):
    """What a run keeps beside its counts."""

    tables: list[Declared]
    starts: list[int | None]
    """Each table's `since`."""
    types: list[str]
    end: int
    """The time of the graph's newest edge that is believed."""
    now: int
    """The time that the run was asked to reach, or else that `end`."""
    window: tuple[int, int] | None
    """The bounds of the input's times, if both were given."""
    fronts: dict[str, dict[int, int]] = Field(default_factory=dict)
    """By relation and table, the day before which the days have left, but perhaps for their late rows."""
    moves: dict[str, dict[int, int]] = Field(default_factory=dict)
    """For each of those, the `stated` time of the run that saw the last day leave."""
    stated: int | None = None

    def seconds_since(self, earlier: Self) -> int:
        """On a holiday no edge comes, and only the bounds of a window show that time has passed."""
        moved = 0
        if self.window and earlier.window:
            moved = min(ours - theirs for ours, theirs in zip(self.window, earlier.window, strict=True))
        return max(seconds_between(earlier.end, self.end), moved)

    def title(self, table: int) -> str:
        """What messages call its feed."""
        declared = self.tables[table]
        if declared.feed or declared.name:
            return f"feed {declared.feed!r}" if declared.feed else f"table {declared.name!r}"
        return f"table {table + 1}" if len(self.tables) > 1 else "the table"

    def start(self, tables: list[int]) -> int | None:
        return min(filter(None, (self.starts[table] for table in tables)), default=None)

    def successor(self, table: int, tonight: Self) -> int | None:
        """Paths change, so a table is known by its name, or else by its feed, or else by its place."""
        ours = self.tables[table]
        for key in ("name", "feed"):
            theirs = [getattr(each, key) for each in tonight.tables]
            if getattr(ours, key) and getattr(ours, key) in theirs:
                return theirs.index(getattr(ours, key))
        if table >= len(tonight.tables):
            return None
        other = tonight.tables[table]
        is_another = bool(other.name) and any(each.name == other.name for each in self.tables)
        has_shifted = other.is_state and len(tonight.tables) != len(self.tables)
        return None if is_another or has_shifted else table


def seconds_between(earlier: int, later: int) -> int:
    """Files go by the day, so it is at least one, and a midnight or half a day counts as a whole one."""
    days = max(later // DAY - earlier // DAY, (later - earlier + DAY // 2) // DAY, 1)
    return max(later - earlier, days * DAY)


class Feed(NamedTuple):
    title: str
    tables: list[int]
    tables_before: list[int]
    since: int | None
    since_before: int | None
    """The start of its window, tonight and in the last run."""
    kept_from: int | None
    """The start of the first whole day that its `keep` covers."""
    is_closed: bool


def feeds_of(tonight: Scope, before: Scope) -> list[Feed]:
    """Tonight's declarations count at once. A table that has gone keeps its own, and a state is no feed."""
    tables, earlier, gone = (defaultdict[str, list[int]](list) for _ in range(3))
    for table, declared in enumerate(tonight.tables):
        if not declared.is_state:
            tables[tonight.title(table)].append(table)
    for table, declared in enumerate(before.tables):
        if (successor := before.successor(table, tonight)) is not None:
            earlier[tonight.title(successor)].append(table)
        elif not declared.is_state:
            gone[before.title(table)].append(table)

    def feed(
        title: str, its: list[int], then: list[int], declared: list[Declared], since: int | None
    ) -> Feed:
        keep = max(each.keep for each in declared)
        kept_from = -((keep - tonight.now) // DAY) * DAY if keep else None
        is_closed = all(each.is_closed for each in declared)
        return Feed(title, its, then, since, before.start(then), kept_from, is_closed)

    return [
        feed(title, its, earlier[title], [tonight.tables[at] for at in its], tonight.start(its))
        for title, its in tables.items()
    ] + [
        feed(title, [], its, [before.tables[at] for at in its], tonight.window and tonight.window[0])
        for title, its in gone.items()
    ]
