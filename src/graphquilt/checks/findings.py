"""What a run records of its dated rows. The catalog keeps these, so old ones must parse."""

import operator
from collections.abc import Iterator
from datetime import UTC, date, datetime, timedelta
from typing import Final

from pydantic import Field

from graphquilt.settings import CheckSettings, Frozen

FEWEST_NODES = 6
"""Fewer may be erased, merged or given another id on any sound night."""
EDGES_PER_HUB = 100
"""A hub has more than one in so many of a relation's edges."""
MOST_TYPES: Final = 8
"""A relation lists the expired nodes of only so many."""
_DAYS_GAIN: Final = 5
"""One node may gain so many times `max_hub_gain` of a single day."""
_HALF: Final = 0.5
"""Of a day's rows. A declared turnover also grows with the days between two runs, up to this."""


class Log(Frozen):
    """The edges of one relation that have times."""

    end: int
    """The time of the latest whose date is believed, in seconds since the epoch."""
    tables: "list[Log]" = Field(default_factory=list)
    """The same for each of the relation's feeds, if it has several."""
    lull: int | None = None
    """The seconds over which its last few rows came, if it has so many and is not closed.

    A silence as long may be chance.
    """
    feed: str | None = None
    """What messages call a feed."""
    end_before: int | None = None
    """Where its tables ended in the continued run, whatever they were called there."""


class LostRows(Frozen):
    """Of the newest pairs that the continued run sampled in one feed, those whose latest row has gone."""

    table: str
    newest: int
    gone: int
    least_share: float
    """The lowest rate of loss that could cost so many by chance."""


class LostDay(Frozen):
    """What a feed has lost of one day, other than by expiry, by erasure, or to another table."""

    table: str
    day: int
    """Since the epoch."""
    share: float
    count: int
    """Of rows, or of sampled pairs."""


class Gap(Frozen):
    """A stretch of time of which a feed has lost nearly every row."""

    table: str
    within: tuple[int, int]
    """The times of the first and the last that were sampled."""
    share: float
    count: int


class CrowdedDay(Frozen):
    """A new day on which one node has far more of the rows than any usually has."""

    day: int
    share: float
    """By how much, at least."""
    of_all: float


class RepeatedDay(Frozen):
    """A new day of a feed, and the earlier one with which it has the most pairs in common."""

    table: str
    day: int
    earlier: int
    share: float


class DoubledDay(Frozen):
    """A day of a feed, and the share of its rows that now have so many times their copies."""

    table: str
    day: int
    times: int
    share: float
    within: tuple[int, int] | None = Field(default=None, exclude_if=operator.not_)
    """As in a `Gap`, if the share is of that stretch of time alone."""


class Rewritten(Frozen):
    """Of some rows of the continued run, those that now have another id at one end."""

    sampled: int
    rows: int
    nodes: int
    """About how many ids have been replaced in them."""


class CommonDays(Frozen):
    """A relation's rows. Those from `before` are the continued run's, less the `expired`."""

    expired: int
    rows_before: int
    rows: int
    """Tonight's, less those that are newer than any from before."""
    distinct_before: int
    distinct: int
    at_hubs_before: float
    """As a share of the rows."""
    expired_nodes: dict[str, float]
    """By the `short_name` of their type, the share of the relation's nodes that had no other rows."""
    sampled_nodes: dict[str, int] = Field(default_factory=dict)
    """How many nodes each of those shares rests on."""
    sampled_share: float = 0
    """Of the distinct rows. Versions up to 0.4 recorded neither."""


class ErasedNodes(Frozen):
    """Those of one type that would have had rows of a relation, but for the newest erasures."""

    nodes: int
    weight: int
    """As in `Survivors`."""


class Overlap(Frozen):
    """What has become of the dated rows that a relation had in the continued run."""

    days: int
    """How many have passed, by the newest edges or by a stated window. It is at least one."""
    thin_days: int = 0
    """The new days at its end that have some rows, but under a quarter of those of a usual day before."""
    lost: LostRows | None = None
    emptied: LostDay | None = None
    """By its rows."""
    changed: LostDay | None = None
    """By its pairs, among several sources."""
    repeated: RepeatedDay | None = None
    doubled: DoubledDay | None = None
    gap: Gap | None = Field(default=None, exclude_if=operator.not_)
    """Each of those six is the worst of any feed."""
    crowded: CrowdedDay | None = Field(default=None, exclude_if=operator.not_)
    in_large_orders: int = Field(default=0, exclude_if=operator.not_)
    """The new rows at hubs that are single orders."""
    gone_back: str | None = None
    """A feed that now ends before it began."""
    retimed: str | None = None
    """A feed in which the rows of most days have moved to other times of those days."""
    rewritten: Rewritten | None = None
    common: CommonDays | None = None
    """This is None if the runs have no day in common, unless the relation's rows come only now and then."""

    @property
    def gravity(self) -> float:
        """The largest share of any loss or repeat."""
        days = self.emptied, self.changed, self.repeated, self.doubled, self.gap, self.crowded
        shares = [each.share for each in days if each]
        return max(*shares, self.lost.least_share if self.lost else 0, bool(self.gone_back or self.retimed))


def reasons(overlap: Overlap, relation: str, turnover: float | None, limits: CheckSettings) -> Iterator[str]:
    """The limits to what may become of a relation's dated rows. Each reason names what settles it.

    `relation` is quoted. If all of its rows may go, then none need come either.
    """
    if turnover == 1:
        return
    of_relation = f"of relation {relation}"
    if turnover is not None or limits.max_shrink < 1:
        yield from _losses(overlap, of_relation, turnover, limits)
        if overlap.gone_back:
            yield (
                f"the rows {of_relation} in {overlap.gone_back} now end before they began: "
                "if the tables have only changed places, give each a name"
            )
        if overlap.retimed:
            yield (
                f"in {overlap.retimed}, most days' rows {of_relation} have other times than they had: "
                "has its time zone changed? If it was meant, promote the run"
            )
    if (twice := overlap.doubled) and twice.share > limits.max_repeated:
        when = _between(*twice.within) if twice.within else f"of {day_of(twice.day)}"
        yield (
            f"in {twice.table}, {twice.share:.0%} of the rows {of_relation} {when} are there "
            f"{twice.times} times over (max_repeated allows {100 * limits.max_repeated:g}%): was that day "
            "loaded again? If it was meant, promote the run"
        )
    if (day := overlap.repeated) and day.share > limits.max_repeated:
        yield (
            f"in {day.table}, the rows {of_relation} of {day_of(day.day)} repeat {day.share:.0%} of the "
            f"pairs of {day_of(day.earlier)} (max_repeated allows {100 * limits.max_repeated:g}%): was that "
            'day loaded again? If its rows get a new time each night, give the table kind = "state"'
        )
    if (full := overlap.crowded) and full.share > _DAYS_GAIN * limits.max_hub_gain + (turnover or 0):
        yield (
            f"one node has {full.of_all:.0%} of the new rows {of_relation} of {day_of(full.day)}, far more "
            "than any usually has: is a join broken? If that was a sale, promote the run, and if there often "
            "is one, give the relation a max_turnover"
        )
    if overlap.thin_days > limits.max_silent_days:  # They move the newest edge beyond the next sound night's.
        yield (
            f"the newest {overlap.thin_days:,} days {of_relation} each have under "
            f"a quarter of the usual rows (max_silent_days allows {limits.max_silent_days:g}): "
            "are their times wrong? If not, as after an import, promote the run"
        )


def _losses(
    overlap: Overlap, of_relation: str, turnover: float | None, limits: CheckSettings
) -> Iterator[str]:
    allowed = limits.max_shrink / 2
    if turnover is not None:
        allowed = max(turnover, min(turnover * overlap.days, _HALF))
    if (lost := overlap.lost) and lost.least_share > allowed:
        yield (
            f"of the {lost.newest:,} newest sampled rows {of_relation} in {lost.table}, {lost.gone:,} are "
            f"gone ({allowed:.0%} is allowed): is it an old copy? If its rows may go, give the table "
            'kind = "state", or the relation a max_turnover. If they move to another, give both the same feed'
        )
    most = max(allowed, limits.max_shrink, _HALF)
    for day, what, share, count in (
        (overlap.emptied, "rows", most, limits.ignored_loss + 1),
        (overlap.changed, "pairs", allowed if turnover is None else most, FEWEST_NODES),
    ):
        if day and day.share >= share and day.count >= count:
            yield (
                f"{day.table} has lost {day.share:.0%} of its {what} {of_relation} of {day_of(day.day)}: if "
                "that day has expired, give the table a keep, or give --window. If they move to another, "
                'give both the same feed, and if any may go, kind = "state". If it was meant, promote the run'
            )
            return
    is_told = lost and lost.least_share > allowed
    if (gap := overlap.gap) and turnover is None and gap.count > limits.ignored_loss and not is_told:
        yield (
            f"{gap.table} has lost {gap.share:.0%} of its rows {of_relation} {_between(*gap.within)}: is a "
            "file missing? If it was meant, promote the run"
        )


def _between(first: int, last: int) -> str:
    return " ".join(
        f"{word} {datetime.fromtimestamp(time, UTC):%Y-%m-%d %H:%M}"
        for word, time in (("from", first), ("to", last))
    )


def day_of(day: int) -> date:
    return date(1970, 1, 1) + timedelta(days=day)
