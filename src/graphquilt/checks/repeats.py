"""Finding a day that was loaded again with later times."""

from collections.abc import Iterator
from typing import Final

import numpy as np

from graphquilt.checks.counts import NO_DAY, Counts
from graphquilt.checks.days import Days, count_distinct
from graphquilt.checks.findings import FEWEST_NODES, RepeatedDay
from graphquilt.kernels.columns import F64

_FEWEST_PAIRS: Final = 20
_MOST_NEW_DAYS: Final = 32
_BY_CHANCE: Final = 1 / 2
"""A day that has over this share of most days' pairs is just busy, in a shop with little to choose from."""
_A_HABIT: Final = 0.9
"""An old day that had this share in common with another shows that they recur, as subscriptions do."""


def repeated_days(title: str, before: Days, tonight: Days) -> Iterator[RepeatedDay]:
    """A day is new if most of its rows are. Either it or the old one may have more than they share."""
    heads = tonight.heads
    is_new = (heads.days != NO_DAY) & (heads.rows > 2 * before.rows_on(heads.days))
    for place in np.flatnonzero(is_new)[-_MOST_NEW_DAYS:].tolist():
        day, pairs = int(heads.days[place]), tonight.sampled.where(tonight.places == place)
        if count_distinct(pairs.sources) < FEWEST_NODES and count_distinct(pairs.targets) < FEWEST_NODES:
            continue
        of_old, of_new = _in_common(before, pairs, day)
        for shares in (of_old, of_new):
            if not (shares > _BY_CHANCE).any():
                continue
            at = int(np.nanargmax(shares))
            earlier, its = int(before.heads.days[at]), before.sampled.where(before.places == at)
            among_old = _in_common(before, its, earlier)
            others = np.delete(of_old if shares is of_old else among_old[0], at)
            others = others[~np.isnan(others)]
            is_habit = (np.minimum(*among_old) > _A_HABIT).any()
            if is_habit or (len(others) and np.median(others) > _BY_CHANCE):
                continue
            share = shares[at] if len(others) else np.minimum(of_old, of_new)[at]
            yield RepeatedDay(table=title, day=day, earlier=earlier, share=round(np.nan_to_num(share), 4))


def _in_common(days: Days, pairs: Counts, day: int) -> tuple[F64, F64]:
    """For each other day, the share of its pairs that are among these, and of these that are among its.

    It is not a number if too few can be compared.
    """
    both = days.by_day(np.isin(days.sampled.keys, pairs.keys))
    theirs = days.by_day(days.sampled.keys <= pairs.limits.max(initial=0))
    ours = pairs.keys.searchsorted(days.heads.limits, side="right")
    is_other = (days.heads.days != day) & (days.heads.days != NO_DAY)
    of_theirs, of_ours = (
        np.where(is_other & (each >= _FEWEST_PAIRS), each, np.nan) for each in (theirs, ours)
    )
    return both / of_theirs, both / of_ours
