"""Puts runs in order: which one a run continues, and whether it may take the current one's place.

Order is stated. Two runs are compared by their dates if both have one, and by their newest edges if both have
times. Only if neither tells them apart does `undated` look for other signs.

A feed that has stopped stays silent over several runs, so each record hands on when that began.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from datetime import timedelta
from typing import Final, NamedTuple

from graphquilt.checks.findings import Log
from graphquilt.pipeline.facts import SAME_END, Census
from graphquilt.runs import checks, undated
from graphquilt.runs.dates import DAY, moment, parse_date
from graphquilt.runs.ledger import Ledger, Stored
from graphquilt.runs.recall import Leads
from graphquilt.runs.records import CENSUS_STEP, PastRun, RecordChanges, RunRecord, Silence
from graphquilt.upgrade import doubts

_CONCERNS_KEPT: Final = 10
_AROUND_A_DATE: Final = DAY
"""A date may be meant in any time zone, and may name the day that is read or the day of reading."""
_AHEAD_OF_THE_CLOCK: Final = 2 * DAY
"""Local times may have been taken for UTC, and a log that is known to run ahead goes on by a day a night."""
_AS_A_BACKFILL: Final = "if it is a backfill, give --backfill"


class Start(NamedTuple):
    """The run that another sets out from."""

    run: Stored
    is_later: bool = False
    """If so, it is not continued. The other starts from nothing, and is then turned onto it."""


def start_of(ledger: Ledger, run: RunRecord) -> Start | None:
    """The current run or, if that knows of a later time than this one may, the latest that does not."""
    if run.terms.fresh:
        return None
    current = ledger.pointer().run
    if current and not run.terms.backfill and not _knows_more(current.record, run):
        return Start(current)
    usable = (each for each in ledger.all_stored() if each.record.is_deliverable and not each.record.retired)
    if earlier := [each for each in usable if not _knows_more(each.record, run)]:
        return Start(max(earlier, key=lambda each: (each.record.moment or 0, each.record.order)))
    return current and Start(current, is_later=True)


def new_start(ledger: Ledger, run: RunRecord) -> Start | None:
    """What a queued run will set out from when its turn comes, if that has changed since it was submitted."""
    start = None if run.restarts else start_of(ledger, run)
    if start is None or start.run.record.id == run.continues or start.run.record.order > run.order:
        return None
    return None if ledger.receipts(run) else start


def _knows_more(other: RunRecord, run: RunRecord) -> bool:
    """Whether the other has seen anything after the end of a run that has yet to read its edges."""
    until = run.spec.snapshot.until
    if _has_earlier_date(run, other):
        return True
    if until is not None and other.newest_edge is not None:
        # Erasing whoever had the newest row moves an end that nobody stated.
        slack = SAME_END if run.terms.ends_with_edges and not run.terms.backfill else 0
        return _most_believed(other.census) >= until + slack
    end = run.date.end if run.date else until
    if end is None or other.moment is None:
        return run.terms.backfill
    return other.moment > end + (0 if run.terms.backfill else _AROUND_A_DATE)


def _most_believed(census: Census | None) -> int:
    return max(census.end or 0, census.lenient_end or 0) if census else 0


def concerns(ledger: Ledger, run: RunRecord, current: RunRecord | None) -> tuple[str, ...]:
    """The reasons why `run` should not replace `current`, as far as they are known yet."""
    tonight = census(ledger, run)
    is_compared = not (run.terms.fresh or run.terms.backfill)
    found = list(_ends_too_late(run, tonight, current if is_compared else None))
    # Someone who watches a run may have read its record just before it became the current one.
    if current and current.id != run.id and not run.terms.backfill:
        found += _begun_too_early(ledger, run, current)
        if is_compared:
            found += _out_of_order(ledger, run, tonight, current)
            found += _content_concerns(ledger, run, current)
    if len(found) > _CONCERNS_KEPT:
        found[_CONCERNS_KEPT:] = [f"and {len(found) - _CONCERNS_KEPT:,} more"]
    return tuple(found)


def reason_to_hold(run: RunRecord, current: RunRecord | None, concerns: Sequence[str]) -> str | None:
    if concerns:
        in_place = f" in place of run {current.id}" if current else ""
        return f"not made current{in_place}: {'; '.join(concerns)}"
    if run.terms.backfill:
        return "not made current, as --backfill asked" + (f"; it {run.turned}" if run.turned else "")
    return None if run.terms.promote else "not made current, as --no-promote asked"


def as_backfill(run: RunRecord) -> RecordChanges | None:
    """How a run that was held for being too early becomes a backfill. It has continued no later run."""
    if run.state != "held" or not any(concern.endswith(_AS_A_BACKFILL) for concern in run.concerns):
        return None
    terms = run.terms.model_copy(update={"backfill": True, "promote": False})
    left = tuple(_ends_too_late(run, run.census, None))  # As if it had been begun as one.
    reason = reason_to_hold(run.changed(terms=terms), None, left)
    return {"terms": terms, "concerns": left, "reason": reason, "exit_code": run.exit_code if left else 0}


def carried_on(run: RunRecord, current: RunRecord | None) -> RecordChanges:
    """What a complete run takes over from the current one, so that the next needs to look at no other."""
    if current is None or run.terms.fresh or run.terms.backfill:
        return {}
    date = current.date or current.last_date
    leads = _leads(current).including(current.census.foreseen if current.census else {})
    dated = run.census.dated if run.census else {}
    return {
        **_silences_carried_on(run.census, current),
        "last_date": str(date) if date else None,
        "last_foreseen": {name: each for name, each in leads.known.items() if name in dated},
        "undecided": {name: each for name, each in leads.undecided.items() if name in dated},
    }


def _leads(run: RunRecord) -> Leads:
    return Leads(run.last_foreseen, run.undecided)


def _ends_too_late(run: RunRecord, tonight: Census | None, current: RunRecord | None) -> Iterator[str]:
    """Many wrong times look like a log that goes on. Only a date or a clock can tell."""
    if tonight is None or tonight.end is None or run.spec.settings.as_of:
        return
    advice = "leave them out with --window or --until, or give --as-of if their times are right"
    if run.date:
        if tonight.end > run.date.end + _AROUND_A_DATE:
            yield f"its edges go on to {moment(tonight.end)}, after its date of {run.date}: {advice}"
        return
    now = run.snapshot_cost.ended
    if tonight.end > max(now, (current and current.newest_edge) or now) + _AHEAD_OF_THE_CLOCK:
        advice = advice.replace("--window or ", "")
        yield f"its edges end {(tonight.end - now) / DAY:,.0f} days in the future: {advice}"


def _begun_too_early(ledger: Ledger, run: RunRecord, current: RunRecord) -> Iterator[str]:
    if run.terms.promote and (pinned := ledger.pinned()[0]):
        yield f"run {pinned} is pinned, until `graphquilt unpin`"
    if run.order <= ledger.last_rollback():
        yield "it was begun before the last rollback"
    if run.order < current.order:
        yield f"run {current.id} has a newer snapshot"


def _out_of_order(
    ledger: Ledger, run: RunRecord, tonight: Census | None, current: RunRecord
) -> Iterator[str]:
    if reason := _why_earlier(run, tonight, current) or _why_input_is_old(ledger, run, tonight, current):
        yield reason
    elif tonight and tonight.end is not None:
        yield from _stopped_feeds(run, tonight, tonight.end, current)


def _has_earlier_date(run: RunRecord, other: RunRecord) -> bool:
    theirs = other.date or (parse_date(other.last_date) if other.last_date else None)
    return bool(run.date and theirs and run.date.is_before(theirs))


def _why_earlier(run: RunRecord, tonight: Census | None, current: RunRecord) -> str | None:
    if _has_earlier_date(run, current):
        return f"its date of {run.date} is before {current.date or current.last_date}: {_AS_A_BACKFILL}"
    if tonight is None and run.spec.snapshot.has_times:
        return None
    newest = tonight.end if tonight else None
    if tonight and newest is not None and current.newest_edge is not None:
        # A log that has dwindled may not be believed as far tonight as it was last night.
        if tonight.first_stray <= current.newest_edge:
            newest = _most_believed(tonight)
        newest = max(newest, tonight.erased_end or newest)
        if current.newest_edge - newest > SAME_END:
            lag = timedelta(seconds=current.newest_edge - newest)
            return f"its newest edge is older than that of run {current.id}, by {lag}: {_AS_A_BACKFILL}"
        return None
    seen = tonight.previous_latest if tonight and run.continues == current.id else None
    if seen is not None and newest is not None and seen - newest > SAME_END:
        # It has continued that run, so no repeat may make a backfill of it.
        return (
            f"its newest edge is older than one that run {current.id} has seen, of {moment(seen)}: "
            "if that time was wrong, promote the run"
        )
    ours = run.date.end if run.date else newest
    theirs = current.date.first if current.date else current.newest_edge
    if theirs is None:
        return None
    if ours is None:
        return f"it has neither a date nor times to show that it is later than run {current.id}: give --date"
    if ours + _AROUND_A_DATE < theirs:
        return f"it ends at {moment(ours)}, before run {current.id} does: {_AS_A_BACKFILL}"
    return None


def _why_input_is_old(
    ledger: Ledger, run: RunRecord, tonight: Census | None, current: RunRecord
) -> str | None:
    if run.input_hashes() & current.input_hashes():
        return None
    if ledger.is_rejected(run):
        return "a rollback rejected a run of the same input"
    if doubt := doubts.why_held(ledger.catalog, tonight):
        return doubt
    if run.spec.snapshot.has_times and tonight is None:
        return None
    newest = tonight.end if tonight else None
    if newest is not None and current.newest_edge is not None and newest - current.newest_edge > SAME_END:
        return None
    known = [past for _, past in ledger.submitted()] if run.rows else []
    if _data_order(run, known) < _data_order(current, known):
        return f"its input was first submitted before the input of run {current.id}"
    return None if run.date and current.date else undated.why_earlier(ledger, run, current)


def _data_order(run: RunRecord, known: Sequence[PastRun]) -> int:
    """When its data was first submitted, even if that was in other files."""
    orders = [past.data_order for past in known if run.rows and run.rows in past.input_hashes()]
    return min(filter(None, [run.data_order, *orders]))


def census(ledger: Ledger, run: RunRecord) -> Census | None:
    """The run's counts of nodes and edges. Until it ends, they come from the receipt of an early step."""
    if run.facts:
        return run.facts.census
    receipts = ledger.receipts(run, CENSUS_STEP)
    return Census.model_validate(receipts[0].result.facts, extra="ignore") if receipts else None


def _content_concerns(ledger: Ledger, run: RunRecord, current: RunRecord) -> Iterator[str]:
    has_branched = run.continues != current.id and run.shares_lineage_with(current)
    if has_branched and not new_start(ledger, run):
        yield (
            f"it continues run {run.continues}, so it would undo run {current.id}, "
            f"which ends later or was promoted meanwhile: {_AS_A_BACKFILL}"
        )
    yield from checks.concerns(*comparison(ledger, run, current), run.terms.checks)


def comparison(ledger: Ledger, run: RunRecord, other: RunRecord) -> tuple[checks.Figures, checks.Figures]:
    """The figures of `run` and of `other`, in that order."""
    unrelated = _why_unrelated(run, other)
    if unrelated and run.state == "running" and not run.facts and new_start(ledger, run):
        unrelated = None
    ours = replace(_figures(ledger, run), unrelated=unrelated)
    snapshot = run.spec.snapshot
    has_new_erasures = snapshot.has_new_erasures and other.spec.snapshot.erased == snapshot.erased_before
    if ours.census and not has_new_erasures:  # Its counts are of erasures since another run.
        tables = [each.model_copy(update={"erased": {}}) for each in ours.census.tables]
        ours = replace(ours, census=ours.census.model_copy(update={"tables": tables}))
    if run.forgot:
        ours = replace(
            ours, drift=None if run.has_jumped_in_place else ours.drift, drift_by_type={}, moved={}
        )
    return ours, replace(_figures(ledger, other), leads=_leads(other))


def _figures(ledger: Ledger, run: RunRecord) -> checks.Figures:
    rows = run.spec.snapshot.edge_rows
    figures = checks.Figures.of(run.facts) if run.facts else checks.Figures(rows, census(ledger, run))
    return replace(figures, edge_rows=rows)


def _why_unrelated(run: RunRecord, other: RunRecord) -> str | None:
    if not run.shares_lineage_with(other):
        return "it does not follow on from that run, so their vectors are unrelated"
    if run.turned:
        return f"it {run.turned}"
    if run.builds_on is None:
        return "it could not continue the previous run, so its vectors are unrelated to that run's"
    if run.facts and run.facts.edges and run.facts.drift is None:
        return "its edges have no node in common with the run that it continues"
    return None


def _silences_carried_on(tonight: Census | None, current: RunRecord) -> RecordChanges:
    return {
        "silent_since": _silent_since(tonight, current),
        "silences": _silences(tonight, current),
        "lags": _lags(tonight, current),
    }


def _stopped_feeds(run: RunRecord, tonight: Census, end: int, current: RunRecord) -> Iterator[str]:
    """The whole graph, or else each relation or table. Without a date, the others show how time passes."""
    limits = run.terms.checks
    allowed = f"(max_silent_days allows {limits.max_silent_days:g})"
    if current.newest_edge is None or current.census is None:
        return
    days = _silent_days(run, current.silent_since or current.stated, advance=end - current.newest_edge)
    if days > limits.max_silent_days:
        yield (
            f"its feed seems to have stopped: the date has moved on by {days:,.3g} days, and the newest "
            f"edge is still of {moment(end)} {allowed}"
        )
        return
    for relation, log in tonight.dated.items():
        before = current.census.dated.get(relation)
        if before is None or log.lull is None or not checks.is_a_feed(relation, limits):
            continue
        since = _silence(current, relation)
        days = _silent_days(run, since.stated, advance=log.end - before.end)
        if None in (run.stated, since.stated) and log.end <= before.end:
            days = round((end - (since.newest_edge or end)) / DAY)
        if days > max(limits.max_silent_days, log.lull / DAY):
            yield (
                f"the feed of relation {relation!r} seems to have stopped: {days:,.3g} days have passed, and "
                f"its newest edge is still of {moment(log.end)} {allowed}. If it has ended, give its "
                'table closed = true. If it need not gain rows, give that kind = "state", or the relation a '
                "max_turnover of 1"
            )
            continue
        for table, days in _stopped_tables(
            log, before, current.lags.get(relation, {}), limits.max_silent_days
        ):
            yield (
                f"{table.feed} seems to have stopped: relation {relation!r} has gone on for {days:,} days, "
                f"and it still ends at {moment(table.end)} {allowed}. If it has ended, give it closed = "
                "true, or promote the run. If another table goes on from it, give both the same feed. "
                'If it often pauses, give it kind = "state"'
            )


def _silent_days(run: RunRecord, since: int | None, advance: int) -> float:
    """A feed may stop between two runs. Only the bounds of a window show that its times follow the dates."""
    if run.stated is None or since is None:
        return 0
    with_edges = math.ceil(max(advance, 0) / DAY)
    if with_edges and not (run.spec.snapshot.since and run.spec.snapshot.until):
        return 0
    return (run.stated - since) / DAY - with_edges


def _silence(current: RunRecord, relation: str) -> Silence:
    first = Silence(stated=current.silent_since or current.stated, newest_edge=current.newest_edge)
    return current.silences.get(relation, first)


def _silences(tonight: Census | None, current: RunRecord) -> dict[str, Silence]:
    ours, theirs = (census.dated if census else {} for census in (tonight, current.census))
    silent = (name for name, log in ours.items() if name in theirs and log.end <= theirs[name].end)
    return {name: _silence(current, name) for name in silent}


def _silent_since(tonight: Census | None, current: RunRecord) -> int | None:
    """If tonight brings no newer edge, the time that was stated by the first run to have the newest one."""
    if tonight is None or tonight.end is None or current.newest_edge is None:
        return None
    return (current.silent_since or current.stated) if tonight.end <= current.newest_edge else None


def _stopped_tables(
    log: Log, before: Log, lags: Mapping[str, int], allowed: float
) -> Iterator[tuple[Log, int]]:
    """A table that the current run already had silent for too long is closed, and its relation goes on."""
    for table, last, lag in _feeds(log, before, lags):
        days, days_before = _days_behind(table, log) - lag, _days_behind(last, before) - lag
        if table.lull is not None and days > max(allowed, table.lull / DAY) >= days_before:
            yield table, days


def _days_behind(table: Log, relation: Log) -> int:
    return round((relation.end - table.end) / DAY)


def _feeds(log: Log, before: Log, lags: Mapping[str, int]) -> Iterator[tuple[Log, Log, int]]:
    """Each table as it is and as it was, with the days by which it lags even while it gains rows."""
    earlier = {table.feed: table for table in before.tables}
    for table in log.tables:
        last = (
            earlier.get(table.feed)
            if table.end_before is None
            else Log(end=table.end_before, lull=table.lull)
        )
        if table.feed and last:
            if table.end > last.end:
                yield table, last, min(_days_behind(table, log), _days_behind(last, before))
            elif last.end - table.end <= max(last.lull or 0, DAY):  # Or else another table has its place.
                yield table, last, lags.get(table.feed, 0)


def _lags(tonight: Census | None, current: RunRecord) -> dict[str, dict[str, int]]:
    ours, theirs = (census.dated if census else {} for census in (tonight, current.census))
    lags: dict[str, dict[str, int]] = {}
    for name in filter(theirs.get, ours):
        for table, _, lag in _feeds(ours[name], theirs[name], current.lags.get(name, {})):
            if table.feed and lag:
                lags.setdefault(name, {})[table.feed] = lag
    return lags
