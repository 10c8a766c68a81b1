"""Decides whether a run that completes becomes current by itself, or is held until someone promotes it."""

import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Final

from graphquilt.pipeline.facts import Census, RunFacts
from graphquilt.runs import checks
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import CENSUS_STEP, PastRun, RecordChanges, RunRecord, normalised
from graphquilt.settings import CheckSettings

_CONCERNS_KEPT: Final = 10
_SAME_DELIVERY_SECONDS: Final = 3600
"""Several nights that are copied at once may arrive in any order."""
_DAY: Final = 86_400
_LONGEST_LEAP_DAYS: Final = 31
"""Made-up nights may run ahead of the clock, and so may a log of bookings, but they do so by small steps."""


def concerns(ledger: Ledger, run: RunRecord, current: RunRecord | None) -> tuple[str, ...]:
    """The reasons why `run` should not replace `current`, as far as they are known yet."""
    # Someone who watches a run may have read its record just before it became the current one.
    if current is None or current.id == run.id:
        return ()
    found = list(_out_of_order(ledger, run, current))
    if not run.terms.fresh:
        tonight, last_night = comparison(ledger, run, current)
        if remembered := ledger.nights().get(current.id):
            last_night = replace(last_night, slid=remembered.slid)
        found += _leap_into_the_future(run, tonight, last_night)
        found += checks.concerns(tonight, last_night, run.terms.checks, _earlier_nights(ledger, current))
    if len(found) > _CONCERNS_KEPT:
        found[_CONCERNS_KEPT:] = [f"and {len(found) - _CONCERNS_KEPT:,} more"]
    return tuple(found)


def reason_to_hold(run: RunRecord, current: RunRecord | None, concerns: Sequence[str]) -> str | None:
    if current and concerns:
        return f"not made current in place of run {current.id}: {'; '.join(concerns)}"
    return None if run.terms.promote else "not made current, as --no-promote asked"


def comparison(ledger: Ledger, run: RunRecord, other: RunRecord) -> tuple[checks.Figures, checks.Figures]:
    """The figures of `run` and of `other`, in that order."""
    unrelated = _why_unrelated(run, other)
    if unrelated and run.state == "running" and not run.facts and is_to_continue(ledger, run, other):
        unrelated = None
    ours = replace(_figures(ledger, run), unrelated=unrelated, shares_lineage=run.shares_lineage_with(other))
    return ours, _figures(ledger, other)


def is_to_continue(ledger: Ledger, run: RunRecord, current: RunRecord) -> bool:
    """Whether a queued run will be made to continue `current` when its turn comes."""
    if run.terms.fresh or run.restarts or run.continues == current.id or run.order < current.order:
        return False
    return not ledger.receipts(run)


def census(ledger: Ledger, run: RunRecord) -> Census | None:
    """The run's counts of nodes and edges. Until it ends, they come from the receipt of an early step."""
    if run.facts:
        return run.facts.census
    receipts = ledger.receipts(run, CENSUS_STEP)
    return Census.model_validate(receipts[0].result.facts, extra="ignore") if receipts else None


def _figures(ledger: Ledger, run: RunRecord) -> checks.Figures:
    rows = run.spec.snapshot.edge_rows
    figures = checks.Figures.of(run.facts) if run.facts else checks.Figures(rows, census(ledger, run))
    return replace(figures, edge_rows=rows, is_refresh=run.spec.is_incremental, taken=run.snapshot_cost.ended)


def _earlier_nights(ledger: Ledger, current: RunRecord) -> list[checks.Figures]:
    return [checks.Figures.of(facts) for run_id, facts in ledger.nights().items() if run_id != current.id]


def _why_unrelated(run: RunRecord, other: RunRecord) -> str | None:
    if not run.shares_lineage_with(other):
        return "it does not follow on from that run, so their vectors are unrelated"
    if run.builds_on is None:
        return "it could not continue the previous run, so its vectors are unrelated to that run's"
    if run.facts and run.facts.edges and run.facts.drift is None:
        return "its edges have no node in common with the run that it continues"
    return None


def _out_of_order(ledger: Ledger, run: RunRecord, current: RunRecord) -> Iterator[str]:
    if run.order <= ledger.last_rollback():
        yield "it was begun before the last rollback"
    if run.order < current.order:
        yield f"run {current.id} has a newer snapshot"
    elif not run.terms.fresh and (reason := _why_input_is_old(ledger, run, current)):
        yield reason


def _leap_into_the_future(
    run: RunRecord, tonight: checks.Figures, last_night: checks.Figures
) -> Iterator[str]:
    """Many wrong dates look like a log that goes on. Only a clock can tell, and no task may look at one."""
    ours = tonight.census.end if tonight.census else None
    theirs = last_night.census.end if last_night.census else None
    if ours is None or theirs is None or run.spec.settings.as_of:
        return
    if ours - max(theirs, run.snapshot_cost.ended) > _LONGEST_LEAP_DAYS * _DAY:
        days = (ours - run.snapshot_cost.ended) / _DAY
        yield f"its edges end {days:,.0f} days in the future: if those dates are wrong, give --until"


def _why_input_is_old(ledger: Ledger, run: RunRecord, current: RunRecord) -> str | None:
    if run.marks() & current.marks():
        return None
    if ledger.is_rejected(run):
        return "a rollback rejected a run of the same input"
    # Whatever was guessed from the current run's ID or path, it has since been taken for the newest.
    known = [past for _, past in _submitted(ledger)] if run.rows else []
    if _data_order(run, known) < _data_order(current, known):
        return f"its input was first submitted before the input of run {current.id}"
    return _why_edges_are_old(ledger, run, current, has_old_name=run.input_order < current.data_order)


def _submitted(ledger: Ledger) -> list[tuple[str, PastRun]]:
    return [*ledger.past().items(), *((run.id, PastRun.of(run)) for run, _ in ledger.all_stored())]


def _data_order(run: RunRecord, known: Sequence[PastRun]) -> int:
    """When its data was first submitted, even if that was in other files."""
    orders = [past.data_order for past in known if run.rows and past.rows == run.rows]
    return min(filter(None, [run.data_order, *orders]))


def _why_edges_are_old(
    ledger: Ledger, run: RunRecord, current: RunRecord, *, has_old_name: bool
) -> str | None:
    """Unknown data may be a backfill, or an old night that was corrected in place."""
    if run.facts is None or current.facts is None:
        return None
    tonight = checks.Figures.of(run.facts)
    last_night = _figures(ledger, current)
    earlier = _earlier_nights(ledger, current)
    moves_on = bool(earlier) and checks.moves_on(tonight, last_night, earlier[-1])
    if lag := checks.lag(tonight, last_night):
        # It may be the current run whose dates are wrong, and that must not hold the nights after it.
        if not checks.ends_wrong_dates(tonight, [*earlier, last_night]):
            return f"its newest edge is older than that of run {current.id}, by {lag}"
    elif has_old_name and not (moves_on or checks.lag(last_night, tonight)):
        return f"its ID or its path was first submitted before the input of run {current.id}"
    elif not checks.lag(last_night, tonight):  # Dates that end together say no more of the order than none.
        asked = run.spec.snapshot.asked
        is_in_place = run.place == current.place or bool(asked and asked == current.spec.snapshot.asked)
        if any(
            _is_among(tonight, _lines(nights, run.terms.checks), is_in_place=is_in_place)
            for nights in _with_and_without_refreshes(ledger.nights())
        ):
            return f"its edges are those of a night before run {current.id}, unless it corrects that run"
        if _has_older_files(run, current) and not (moves_on or is_in_place):
            return f"its files are older than those of run {current.id}"
    for relation, lag in checks.stale_logs(tonight, [*earlier, last_night]):
        return f"its newest edge of relation {relation!r} is older than that of run {current.id}, by {lag}"
    for relation, lag in checks.stale_tables(tonight, [*earlier, last_night]):
        return f"one of its tables of relation {relation!r} ends before that of run {current.id}, by {lag}"
    return None


def _has_older_files(run: RunRecord, current: RunRecord) -> bool:
    """Files that were dated after their own snapshot had a wrong clock."""
    theirs = current.spec.snapshot.written
    is_believed = theirs <= current.snapshot_cost.ended + _SAME_DELIVERY_SECONDS
    return is_believed and 0 < run.spec.snapshot.written < theirs - _SAME_DELIVERY_SECONDS


def _is_among(tonight: checks.Figures, lines: list[list[checks.Figures]], *, is_in_place: bool) -> bool:
    *earlier_lines, line = lines
    is_same_night = tonight.has_dates and checks.are_told_apart_by_dates(line)
    is_older = any(checks.is_backfill(tonight, each, may_correct=False) for each in earlier_lines)
    return is_older or checks.is_backfill(tonight, line, may_correct=is_in_place or is_same_night)


def _with_and_without_refreshes(runs: Mapping[str, RunFacts]) -> Iterator[Mapping[str, RunFacts]]:
    """Refreshes are soon forgotten, and change too little to show what is usual from night to night."""
    yield runs
    if refreshes := [run_id for run_id, facts in runs.items() if facts.is_refresh]:
        # A refresh that does not follow on from a night may have gone back in time, so it stays in the line.
        yield {
            run_id: facts.model_copy(update={"follows": facts.follows_night or facts.follows})
            for run_id, facts in runs.items()
            if run_id not in refreshes or not facts.follows_night
        }


def _lines(nights: Mapping[str, RunFacts], limits: CheckSettings) -> list[list[checks.Figures]]:
    """The nights that are known to have led to the current one, oldest first, parted before each odd one.

    A fresh or promoted night may have gone back in time. So those before it count only if its edges move on.
    """
    lines: list[list[checks.Figures]] = [[]]
    seen: list[checks.Figures] = []
    last_id = None
    for run_id, facts in nights.items():
        night = checks.Figures.of(facts)
        if facts.follows != last_id:
            if len(seen) < 2 or not checks.moves_on(night, seen[-1], seen[-2]):
                lines = [[]]
            elif checks.concerns(night, seen[-1], limits):
                lines.append([])
        lines[-1].append(night)
        seen.append(night)
        last_id = run_id
    return lines


def first_submitted(ledger: Ledger, new: RunRecord) -> RecordChanges:
    """The orders of the earliest submissions that had this input, this ID or this source.

    Old data must not pass for new because it is submitted under another ID, or again after a correction.
    """
    earlier = _submitted(ledger)
    marks = new.marks()
    same_data = [past for _, past in earlier if marks & past.marks()]
    same = same_data + [past for past_id, past in earlier if past_id == new.id]
    spellings = _spellings(new)
    same_source = [past for _, past in earlier if past.source in spellings]
    current = ledger.current()
    # A path such as /data/latest gets new data every night, so it says nothing about the data's age.
    is_reused = len({past.content or past.fingerprint for past in same_source if past.published}) > 1
    if not is_reused and not (current and _has_same_path(new, current)):
        same += same_source

    def earliest(orders: Iterable[int]) -> int | None:
        return min((order for order in orders if order < new.order), default=None)

    return {
        "first_submitted": earliest(past.input_order for past in same),
        "data_first_submitted": earliest(past.data_order or past.input_order for past in same_data),
    }


def _has_same_path(new: RunRecord, current: RunRecord) -> bool:
    """A relative path that is typed alike may be another, unless it is a link that has been moved."""
    typed = os.path.normpath(Path(new.spec.snapshot.source).absolute())
    if current.spec.snapshot.place and normalised(typed) == new.place:
        return new.place == current.place
    return bool(_spellings(new) & _spellings(current))


def _spellings(run: RunRecord) -> set[str]:
    """Its source as it was typed counts too, since that may be a link that is moved every night."""
    return {run.place, normalised(run.spec.snapshot.source)}
