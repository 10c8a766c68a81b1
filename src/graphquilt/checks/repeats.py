"""Finding rows that were loaded again, with the same times or with later ones."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Final

import numpy as np

from graphquilt.checks.counts import NO_DAY, Counts, Days, count_distinct
from graphquilt.checks.findings import FEWEST_NODES, DoubledDay, RepeatedDay
from graphquilt.checks.stretches import HOUR, stretches
from graphquilt.kernels.columns import F64, I64, Mask
from graphquilt.method.recency import DAY

_FEWEST_PAIRS: Final = 20
_MOST_NEW_DAYS: Final = 64
_BY_CHANCE: Final = 1 / 2
"""A day that has over this share of most days' pairs is just busy, in a shop with little to choose from."""
_A_HABIT: Final = 0.9
"""An old day that had this share in common with another shows that they recur, as subscriptions do."""
_PRIMES: Final = 2, 3, 5, 7
_STANDARD_ERRORS: Final = 4
_NEARLY_ALL: Final = 3 / 4
_LATEST_DAYS: Final = 14
_COPIED_BY_CHANCE: Final = 1 / 3


def doubled_days(title: str, before: Days, tonight: Days) -> Iterator[DoubledDay]:
    """By the rows that the last run had of each day or stretch of time, and by all of its rows.

    Rows may recur at one time, above all in a log that is dated by the day. But then no more than about half
    of them come an even number of times, however busy the day is.
    """
    rows = tonight.sampled
    then = before.find(rows).rows
    # A day that has not grown has only had its times rounded.
    has_grown = tonight.heads.rows > before.rows_on(tonight.heads.days)
    is_judged = before.covers(rows) & (rows.days != NO_DAY) & has_grown[tonight.places]
    expected = np.lcm(np.maximum(then, 1), _usual_copies(before))
    for factor in _factors(rows.rows // expected):
        is_copied = rows.rows % (factor * expected) == 0
        for among in (is_judged & (then > 0), is_judged):
            shares = _shares_beyond_chance(tonight, among, is_copied)
            for place in np.flatnonzero(shares).tolist():
                if _has_several_nodes(rows.where(among & (tonight.places == place))):
                    share = round(shares[place], 4)
                    yield DoubledDay(table=title, day=tonight.heads.days[place], times=factor, share=share)
            for found in stretches(rows.where(among), is_copied[among], _COPIED_BY_CHANCE):
                if found.events > _STANDARD_ERRORS**2:
                    yield DoubledDay(
                        table=title, day=found.first // DAY, times=factor, share=found.share, within=found[:2]
                    )


def _factors(copies: I64) -> list[int]:
    """The small primes, and any number of copies that enough rows have and that none of them divides."""
    values, counts = np.unique(copies, return_counts=True)
    common = values[(values > 1) & (counts > _STANDARD_ERRORS**2)].tolist()
    return [*_PRIMES, *(value for value in common if all(value % prime for prime in _PRIMES))]


def _shares_beyond_chance(days: Days, among: Mask, is_copied: Mask) -> F64:
    """For each day, that of the copied rows among these. It is 0 if chance could give so many."""
    counts, copied = days.by_day(among), days.by_day(among & is_copied)
    return np.asarray(
        (2 * copied > counts + _STANDARD_ERRORS * np.sqrt(counts)) * copied / np.maximum(counts, 1)
    )


def _usual_copies(days: Days) -> int:
    """How many times over the log writes its rows: nearly always, or on several of its latest days."""
    rows, usual = days.sampled.rows, 1
    for factor in _factors(rows):
        while (is_copied := rows % (usual * factor) == 0).any():
            latest = _shares_beyond_chance(days, days.sampled.days != NO_DAY, is_copied)[-_LATEST_DAYS:]
            if is_copied.mean() <= _NEARLY_ALL and np.count_nonzero(latest > _NEARLY_ALL) <= 1:
                break
            usual *= factor
    return usual


def _has_several_nodes(keys: Counts) -> bool:
    return max(count_distinct(keys.sources), count_distinct(keys.targets)) >= FEWEST_NODES


def repeated_days(title: str, before: Days, tonight: Days) -> Iterator[RepeatedDay]:
    """By the days of UTC, and by those that begin where the last run ended, as a shop's own would."""
    heads = tonight.heads
    new = heads.days[(heads.days != NO_DAY) & (heads.rows > 2 * before.rows_on(heads.days))]
    yield from _repeated(title, before, tonight, new)
    if len(new) and HOUR < (start := (before.end + 1) % DAY) < DAY - HOUR:
        before, tonight = _beginning_at(start, before), _beginning_at(start, tonight)
        new = tonight.heads.days[tonight.heads.days > before.heads.days.max(initial=0)]
        yield from _repeated(title, before, tonight, new)


def _beginning_at(start: int, days: Days) -> Days:
    """The same pairs, in days that begin so many seconds after midnight. Their rows are not counted."""
    pairs = days.sampled.where(days.sampled.days != NO_DAY)
    pairs = replace(pairs, days=(pairs.times - start) // DAY).merged()
    pairs = pairs.take(np.lexsort((pairs.keys, pairs.days)))
    return Days(pairs.take(np.unique(pairs.days, return_index=True)[1]), pairs)


def _repeated(title: str, last_night: Days, tonight: Days, new: I64) -> Iterator[RepeatedDay]:
    """Each new day is set against the old ones, and the new ones before it. Either may have more pairs."""
    for day in new[-_MOST_NEW_DAYS:].tolist():
        pairs = tonight.sampled.where(tonight.sampled.days == day)
        if not _has_several_nodes(pairs):
            continue
        before = last_night.with_days_of(tonight, new[new < day])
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
