"""The limits to what may become of a relation's dated rows. Each reason names what settles it."""

from collections.abc import Iterator
from datetime import date, timedelta
from typing import Final

from graphquilt.checks.findings import FEWEST_NODES, Overlap
from graphquilt.settings import CheckSettings

_HALF: Final = 0.5
"""Of a day's rows. A declared turnover also grows with the days between two runs, up to this."""


def reasons(overlap: Overlap, relation: str, turnover: float | None, limits: CheckSettings) -> Iterator[str]:
    """`relation` is quoted. If all of its rows may go, then none need come either."""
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
        yield (
            f"in {twice.table}, {twice.share:.0%} of the rows {of_relation} of {_date(twice.day)} are there "
            f"{twice.times} times over (max_repeated allows {100 * limits.max_repeated:g}%): was that day "
            "loaded again? If it was meant, promote the run"
        )
    if (day := overlap.repeated) and day.share > limits.max_repeated:
        yield (
            f"in {day.table}, the rows {of_relation} of {_date(day.day)} repeat {day.share:.0%} of the pairs "
            f"of {_date(day.earlier)} (max_repeated allows {100 * limits.max_repeated:g}%): was that day "
            'loaded again? If its rows get a new time each night, give the table kind = "state"'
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
                f"{day.table} has lost {day.share:.0%} of its {what} {of_relation} of {_date(day.day)}: if "
                "that day has expired, give the table a keep, or give --window. If they move to another, "
                'give both the same feed, and if any may go, kind = "state". If it was meant, promote the run'
            )
            return


def _date(day: int) -> date:
    return date(1970, 1, 1) + timedelta(days=day)
