"""Whether a feed has stopped. A silence outlasts a run, so each run's record hands on when it began."""

import math
from collections.abc import Iterator, Mapping

from graphquilt.checks.findings import Log
from graphquilt.pipeline.facts import Census
from graphquilt.runs import checks
from graphquilt.runs.dates import DAY, moment
from graphquilt.runs.records import RecordChanges, RunRecord, Silence


def carried_on(tonight: Census | None, current: RunRecord) -> RecordChanges:
    return {
        "silent_since": _silent_since(tonight, current),
        "silences": _silences(tonight, current),
        "lags": _lags(tonight, current),
    }


def stopped_feeds(run: RunRecord, tonight: Census, end: int, current: RunRecord) -> Iterator[str]:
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
