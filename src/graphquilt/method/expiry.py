"""Telling which of the last run's rows have expired, from where its logs began and where tonight's do."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Self

from graphquilt.method.recency import DAY, UNDATED
from graphquilt.settings import Frozen


class Beginning(Frozen):
    """Of one table that has times."""

    name: str
    """As it was declared, if it was."""
    is_state: bool
    """If so, its rows expire only by a stated window."""
    by_relation: dict[str, int]
    """The time of the earliest row."""

    @property
    def time(self) -> int:
        return min(self.by_relation.values())

    def successor(self, tables: Sequence[Self]) -> Self | None:
        """The same table among those of a later run. Paths may change, so only a declared name counts."""
        named = [table for table in tables if self.name and table.name == self.name]
        alike = [table for table in named or tables if table.by_relation.keys() & self.by_relation.keys()]
        later = (table for table in alike if table.time >= self.time)
        return min(later, key=lambda table: table.time, default=None)


class Reach(Frozen):
    """The times that a run's rows cover."""

    tables: Sequence[Beginning] = ()
    since: int = UNDATED
    later_starts: tuple[int, ...] = ()
    """Both are as in the `Snapshot`."""
    end: int = UNDATED

    def expired_since(self, before: Self) -> dict[str, list[tuple[int, int]]]:
        """For each relation, the times of the rows that have left a window, whether or not one is stated.

        Those are the ones before a table's new beginning, if time has passed. A relation may keep its rows
        for less long than its table, but then its beginning moves no faster than the end.
        """
        spans = defaultdict[str, list[tuple[int, int]]](list)
        has_rolled = (
            self.end > before.end or self.since > before.since or self.later_starts > before.later_starts
        )
        for table in before.tables:
            now = table.successor(self.tables) if has_rolled and not table.is_state else None
            for relation, first in table.by_relation.items():
                stop = self.since
                if now:
                    own = now.by_relation.get(relation, now.time)
                    stop = max(stop, own if own - first <= self.end - before.end + DAY else now.time)
                if first < stop:
                    spans[relation].append((first, stop))
        return spans
