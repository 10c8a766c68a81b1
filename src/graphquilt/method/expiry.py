"""Telling which of the last run's rows have expired, from where its logs began and where tonight's do."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple, Self

from graphquilt.method.recency import DAY, UNDATED
from graphquilt.settings import Frozen


class Stretch(Frozen):
    """The times of one table that has any."""

    number: int
    """Among all the run's tables."""
    name: str
    """As it was declared, if it was."""
    is_state: bool
    """If so, its rows expire only by `since`."""
    by_relation: dict[str, int]
    """The time of the earliest row."""
    end: int
    since: int = UNDATED
    """No earlier row is read."""
    kept_from: int | None = None
    """If it has a `keep` or a window, it should have all its rows from then on."""

    @property
    def first(self) -> int:
        return min(self.by_relation.values())


class Expiry(NamedTuple):
    """One of the last run's tables need no longer have its rows of a relation from before `stop`."""

    table: Stretch
    successor: Stretch | None
    relation: str
    stop: int


class Reach(Frozen):
    """The times that a run's rows cover."""

    tables: Sequence[Stretch] = ()
    since: int = UNDATED
    """As in the `Snapshot`."""
    end: int = UNDATED
    stated: int | None = None
    """The time that the run was asked to reach."""

    def expired_since(self, before: Self) -> dict[str, list[tuple[int, int]]]:
        """For each relation, the times of the rows that have left a window, whether or not one is stated."""
        spans = defaultdict[str, list[tuple[int, int]]](list)
        for table, _, relation, stop in self.expiries(before):
            spans[relation].append((table.by_relation[relation], stop))
        return spans

    def expiries(self, before: Self) -> Iterator[Expiry]:
        passed = max(self.end - before.end, self.since - before.since if before.since != UNDATED else 0)
        if self.stated is not None and before.stated is not None:
            passed = max(passed, self.stated - before.stated)
        for table in before.tables:
            now = self._successor(table, before)
            for relation, first in table.by_relation.items():
                stop = max(self.since, now.since if now else UNDATED)
                if now and passed > 0 and not table.is_state:
                    stop = max(stop, min(_rolled_to(table, now, relation, passed), table.end + 1))
                if first < stop:
                    yield Expiry(table, now, relation, stop)

    def _successor(self, table: Stretch, before: Self) -> Stretch | None:
        """Paths may change, so only a declared name counts. One that begins as another did is that other."""
        named = [each for each in self.tables if table.name and each.name == table.name]
        alike = [each for each in named or self.tables if each.by_relation.keys() & table.by_relation.keys()]
        taken = {each.first for each in before.tables if each is not table}
        later = (each for each in alike if each.first >= table.first)
        return min(later, key=lambda each: (each.first in taken, each.first), default=None)


def _rolled_to(table: Stretch, now: Stretch, relation: str, passed: int) -> int:
    """Only a table's oldest rows expire: those that it need not keep, or else no faster than time passes.

    A relation may be kept for less long than its table. Lakes go by the day, so each limit has one to spare.
    """
    first = now.by_relation.get(relation)
    if now.kept_from is not None:
        return min(now.kept_from + DAY, now.end if first is None else first)
    pace = max(passed, now.end - table.end) + DAY
    if first is not None and first - table.by_relation[relation] <= pace:
        return first
    return min(now.first, table.first + pace)
