"""What has become of the rows that the last run sampled. `runs.checks` sets the limits to these figures.

Rows *expire* when a window moves past them. Those are the oldest of a table, they span no more days than
have passed, and no stated window still covers them. Any other row that is gone has been lost.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Final, Self, TypeVar

import numpy as np

from graphquilt.dataflow import Kept, Outputs, Task, step
from graphquilt.kernels.columns import I64, Columns, Mask, schema
from graphquilt.kernels.grouping import bounds_of
from graphquilt.method.recency import DAY, UNDATED
from graphquilt.pipeline.facts import (
    EDGES_PER_HUB,
    FEWEST_NODES,
    CommonDays,
    Hole,
    Log,
    LostRows,
    Overlap,
    Rewritten,
    short_name,
)
from graphquilt.pipeline.index.foresight import NewRows
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.row_sample import (
    FEWEST_NEWEST,
    Candidates,
    DatedEvents,
    Events,
    LastSeen,
    Past,
    Rows,
    RowSample,
    Scope,
)
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef

T = TypeVar("T", bound=Columns)

_HOUR: Final = 3600
_GONE_FOR_EACH_KEPT: Final = 2
"""A window that has passed may leave some rows behind, such as those that came late."""
_STANDARD_ERRORS: Final = 3
_MOST_TYPES: Final = 8
_MOST_LOGS: Final = 2048
"""Beyond so many pairs of a relation and a table, each table is listed only once."""
_RECENT_DAYS: Final = 28
_FEWEST_DAYS: Final = 3
"""The median of fewer may be an import."""
_THIN_DAY: Final = 1 / 4
"""As a share of the rows of a usual day."""


class Findings(Frozen):
    """Both are as in the `Census`."""

    logs: dict[str, Log]
    overlaps: dict[str, Overlap]


class Compared(Outputs):
    sample: Kept[BlobRef]
    findings: Findings
    new_rows: NewRows


@step("index", per="run")
def compare_rows(
    task: Task,
    labels: Labels,
    rows: Candidates,
    runners_up: Sequence[Rows],
    events: DatedEvents,
    nodes: LastSeen,
    kept_rows: Candidates | None,
    kept_runners_up: Sequence[Rows],
    kept_events: DatedEvents | None,
    kept_nodes: LastSeen | None,
) -> Compared:
    """Look for the last run's sample among tonight's rows, and keep tonight's for the next run."""
    scope = Scope.of(task.spec.snapshot, labels)
    sent = _joined(Candidates, rows, kept_rows)
    of_splits, of_kept = np.split(np.where(sent.extremes(scope.newest), sent.more_in, -1), [len(rows.hashes)])
    more = [runners_up[at] for at in np.setdiff1d(of_splits, -1)]
    more += [kept_runners_up[at] for at in np.setdiff1d(of_kept, -1)]
    found = _joined(Rows, sent, *more)
    is_extreme = found.extremes(scope.newest)
    is_sampled = found.hashes <= np.append(scope.limits, -1)[found.relations]
    events = _joined(DatedEvents, events, kept_events).merged()
    sample = RowSample(
        scope=scope,
        sought=np.unique(found.hashes[is_extreme]),
        rows=found.where(is_extreme | is_sampled).merged(),
        events=_joined(Events, events),
        nodes=_joined(LastSeen, nodes, kept_nodes).sampled(scope),
    )
    last = RowSample.of_last_run(task)
    still_there = np.sort(found.hashes)
    snapshot = task.spec.snapshot
    starts = [] if snapshot.since is None else [snapshot.since, *snapshot.later_starts]
    logs = {}
    overlaps = {}
    pasts = {}
    new_rows = [NewRows.empty()]
    late = {name: day for name, day in last.scope.late.items() if name in scope.relations} if last else {}
    for code, name in enumerate(scope.relations):
        ours = _Relation.of(sample, name)
        if last and name in last.scope.relations and (theirs := _Relation.of(last, name)).tables:
            ours = replace(ours, pasts=_pasts(ours, theirs, found.where(found.relations == code).merged()))
            its_events = events.where(events.relations == code)
            new = _new_rows(ours, theirs)
            codes = np.full_like(new.relations, labels.dated_relations.index(name))
            new_rows.append(NewRows(codes, new.sources, new.targets))
            if _has_late_rows(ours, theirs):
                late[name] = ours.end // DAY
            overlaps[short_name(name)] = _overlap(
                ours, theirs, its_events, still_there, starts, late.get(name, 0)
            )
            if _has_stragglers(ours, theirs):  # Tonight they may be all that precedes a lost day.
                late[name] = ours.end // DAY
        if ours.tables:
            logs[short_name(name)], pasts[name] = ours.log(), ours.pasts
    sample = replace(sample, scope=scope.model_copy(update={"late": late, "pasts": pasts}))
    findings = Findings(logs=dict(_fitting(logs)), overlaps=overlaps)
    return Compared(sample.write(task), findings, _joined(NewRows, *new_rows))


def _fitting(logs: dict[str, Log]) -> Iterator[tuple[str, Log]]:
    """The census must fit in the catalog. The largest relations come first, and no feed is left out."""
    room = _MOST_LOGS
    listed: set[str | None] = {None}
    for name, log in logs.items():
        room -= len(log.tables)
        tables = [table for table in log.tables if room >= 0 or table.feed not in listed]
        listed.update(table.feed for table in tables)
        yield name, log.model_copy(update={"tables": tables})


def _joined(kind: type[T], *parts: T | None) -> T:
    present = [part for part in parts if part is not None]
    return kind(*(np.concatenate([getattr(part, each.name) for part in present]) for each in schema(kind)))


@dataclass(frozen=True)
class _Relation:
    """One relation's part of a sample."""

    sample: RowSample
    limit: int
    rows: Rows
    """In order of time."""
    events: Events
    nodes: LastSeen
    tables: dict[int, I64]
    """The places of each table's dated rows."""
    pasts: dict[int, Past]

    @classmethod
    def of(cls, sample: RowSample, name: str) -> Self:
        code = list(sample.scope.relations).index(name)
        rows = sample.rows.where(sample.rows.relations == code)
        rows = rows.take(np.argsort(rows.times, kind="stable"))
        tables = {int(rows.tables[places[0]]): places for places in rows.by_table()}
        unseen = {table: Past(int(rows.times[at[0]]) // DAY, has_moved=False) for table, at in tables.items()}
        return cls(
            sample=sample,
            limit=sample.scope.relations[name],
            rows=rows,
            events=sample.events.where(sample.events.relations == code),
            nodes=sample.nodes.where(sample.nodes.relations == code),
            tables=tables,
            pasts=unseen | sample.scope.pasts.get(name, {}),
        )

    @property
    def end(self) -> int:
        return int(self.rows.times.max(initial=0))

    def times(self, table: int) -> I64:
        return self.rows.times[self.tables[table]]

    def log(self) -> Log:
        return Log(
            end=self.end,
            tables=list(map(self._log_of, self.tables)) if len(self.tables) > 1 else [],
            lull=_lull(self.rows.times[self.rows.times != UNDATED]),
        )

    def _log_of(self, table: int) -> Log:
        times = self.times(table)
        eve = int(times[-1]) // DAY - 1  # A table that began before then ran beside it, as a feed of its own.
        is_archive = self.pasts[table].is_archive
        others = (
            other
            for other, past in self.pasts.items()
            if past.first_day >= eve and other != table and (is_archive or past.live_since >= eve)
        )
        has_heir = any(self._follows(other, times) and self._may_replace(other, table) for other in others)
        feed = None if has_heir else short_name(self.sample.scope.title(table))
        return Log(end=times[-1], lull=_lull(times), feed=feed)

    def _follows(self, table: int, earlier: I64) -> bool:
        """Whether the table was empty or thin until those times ended, as a live one is by its archive."""
        times, end = self.times(table), int(earlier[-1])
        if times[0] >= end:
            return True
        sampled = self._sampled_times(table)
        since = max(int(earlier[0]), end - (self.end - end))
        before, after = (
            np.count_nonzero((sampled > since) & (sampled <= end)),
            np.count_nonzero(sampled > end),
        )
        return bool(after >= FEWEST_NEWEST and before * (self.end - end) <= _THIN_DAY * after * (end - since))

    def _may_replace(self, heir: int, table: int) -> bool:
        """By the measure of the table's usual day, if that is known, an heir was thin and no longer is."""
        own, times = self._sampled_times(table), self._sampled_times(heir)
        thin, end = _THIN_DAY * _usual_day(own), int(self.times(table)[-1])
        if thin < FEWEST_NEWEST or _count(own // DAY) < _FEWEST_DAYS:
            return True
        before = np.count_nonzero((times > end - _FEWEST_DAYS * DAY) & (times <= end)) / _FEWEST_DAYS
        _, after = np.unique(times[times >= end] // DAY, return_counts=True)
        return bool((before <= thin or self.times(heir)[0] > end - DAY) and after.max(initial=0) >= thin)

    def _sampled_times(self, table: int) -> I64:
        return self.times(table)[self.rows.hashes[self.tables[table]] <= self.limit]

    def hubs(self) -> I64:
        """The nodes that have several of the sampled rows, and over 1% of them, in ascending order."""
        sampled = self.rows.where(self.rows.hashes <= self.limit)
        nodes, degrees = np.unique(np.concatenate([sampled.sources, sampled.targets]), return_counts=True)
        return nodes[degrees > max(len(sampled.hashes) // EDGES_PER_HUB, FEWEST_NODES)]

    def largest_shares(self) -> list[float]:
        sampled = self.rows.where(self.rows.hashes <= self.limit)
        largest = np.sort(_degrees(sampled))[:-FEWEST_NODES:-1]
        return [round(int(degree) / int(sampled.counts.sum()), 4) for degree in largest]

    def middles(self) -> Iterator[int]:
        """For each table, a time before which it has half of its rows at most."""
        for places in self.tables.values():
            sampled = places[self.rows.hashes[places] <= self.limit]
            yield int(self.rows.times[sampled[len(sampled) // 2] if len(sampled) else places[0]])


def _lull(times: I64) -> int | None:
    return int(times[-1] - times[-FEWEST_NEWEST]) if len(times) >= FEWEST_NEWEST else None


def _degrees(rows: Rows) -> I64:
    _, nodes = np.unique(np.concatenate([rows.sources, rows.targets]), return_inverse=True)
    return np.bincount(nodes, np.tile(rows.counts, 2)).astype(np.int64)


def _new_rows(ours: _Relation, theirs: _Relation) -> Rows:
    """In a random order. A large table's newest rows are of one moment, so only its sampled count."""
    rows = ours.rows.where(ours.rows.times > theirs.end)
    is_sampled = rows.hashes <= ours.limit
    if len(is_sampled) < _THIN_DAY * (int(is_sampled.sum()) + 1) * 2**63 / ours.limit:
        rows = rows.where(is_sampled)
    return rows.take(np.argsort(rows.hashes)[: ours.sample.scope.newest])


def _pasts(ours: _Relation, theirs: _Relation, found: Rows) -> dict[int, Past]:
    """Names and places change, so a table goes on in whichever has the oldest of its rows that are left.

    Any other has begun since the last run. So has a live table that has handed its old rows to an archive.
    """
    handed_on: dict[int, Past] = {}
    moves: set[tuple[int, int, int]] = set()
    is_known = (theirs.rows.hashes <= ours.limit) | _are_among(theirs.rows.hashes, theirs.sample.sought)
    for table, places in theirs.tables.items():
        rows, past = theirs.rows.take(places[is_known[places]]), theirs.pasts[table]
        is_gone = ~_are_among(rows.hashes, found.hashes)
        now_in = found.tables[found.hashes.searchsorted(rows.hashes[~is_gone])].tolist()
        if (live := _successor(table, theirs.sample.scope, ours.sample.scope)) in ours.tables:
            takers = ours.tables.keys() & set(now_in)
            since, newest_time = min(past.first_day, past.live_since), ours.times(live)[-1]
            moves |= {(live, since, taker) for taker in takers if ours.times(taker)[-1] < newest_time}
        for now in now_in[:1]:
            if now in ours.tables:
                passed = _passed(rows.times, is_gone, before=ours.end)
                has_expiry = _count(rows.sources[:passed]) >= min(_count(rows.sources), FEWEST_NODES)
                if has_expiry or ours.times(now)[0] < rows.times[0]:
                    past = past._replace(has_moved=True)
                for archive in ours.tables.keys() & set(now_in) - {now}:  # Open orders may stay behind.
                    if (end := int(ours.times(archive)[-1])) < ours.times(now)[-1]:
                        past = past._replace(first_day=max(past.first_day, end // DAY))
                handed_on[now] = min(past, handed_on.get(now, past))
    newest = ours.rows.take(np.array([places[-1] for places in ours.tables.values()], np.int64))
    archived = newest.times[~np.isin(newest.hashes, theirs.rows.hashes)].min(initial=ours.end)
    for table, past in handed_on.items():
        if ours.times(table)[0] > archived:  # The archive may have its rows in another form.
            handed_on[table] = past._replace(first_day=ours.pasts[table].first_day)
    renewed = {_successor(table, theirs.sample.scope, ours.sample.scope) for table in theirs.tables}
    pasts = {
        table: handed_on.get(table, Past(max(past.first_day, theirs.end // DAY), has_moved=table in renewed))
        for table, past in ours.pasts.items()
    }
    for live, since, archive in moves:
        pasts[live] = pasts[live]._replace(live_since=min(since, pasts[live].live_since))
        pasts[archive] = pasts[archive]._replace(is_archive=True)
    return pasts


def _has_late_rows(ours: _Relation, theirs: _Relation) -> bool:
    rows = ours.rows.where((ours.rows.hashes <= theirs.limit) & (ours.rows.times <= theirs.end))
    return not np.isin(rows.hashes[rows.times != UNDATED], theirs.rows.hashes).all()


def _has_stragglers(ours: _Relation, theirs: _Relation) -> bool:
    """Whether a table's oldest row has outlasted those just after it. It came late, though unsampled."""
    for table, places in theirs.tables.items():
        successor = _successor(table, theirs.sample.scope, ours.sample.scope)
        if successor in ours.tables:
            first, rows = ours.times(successor)[0], theirs.rows.take(places)
            is_next = (rows.times >= first) & (rows.times < first + DAY)
            rows = rows.where(is_next & (rows.hashes <= min(ours.limit, theirs.limit)))
            passed = _passed(rows.times, ~np.isin(rows.hashes, ours.rows.hashes), before=ours.end)
            if _count(rows.sources[:passed]) >= FEWEST_NODES:
                return True
    return False


def _overlap(
    ours: _Relation, theirs: _Relation, events: DatedEvents, found: I64, starts: Sequence[int], late: int
) -> Overlap:
    """`found` has the sorted hashes of their rows that are still there, and were sought or are sampled."""
    is_sampled = theirs.rows.hashes <= min(ours.limit, theirs.limit)
    is_known = is_sampled | _are_among(theirs.rows.hashes, theirs.sample.sought)
    is_gone = ~_are_among(theirs.rows.hashes, found)
    latest_middle = max(ours.middles(), default=0)
    seconds = max(ours.end - theirs.end, ours.sample.scope.seconds_since(theirs.sample.scope))
    days = max(round(seconds / DAY), 1)
    span = max(days * DAY, seconds - seconds % _HOUR)
    hubs = ours.hubs()
    is_passed = np.zeros(len(is_gone), np.bool_)
    losses: list[LostRows] = []
    gone_back = []
    gaps = []
    holes: list[Hole] = []
    for table, places in theirs.tables.items():
        successor = _successor(table, theirs.sample.scope, ours.sample.scope)
        if successor in ours.sample.scope.states:
            continue
        if successor in ours.tables and ours.times(successor)[-1] < theirs.times(table)[0]:
            gone_back.append(ours.sample.scope.title(successor))
        known = places[is_known[places]]
        times = theirs.rows.times[known]
        passed = _passed(
            times, is_gone[known] & ~_are_covered(times, is_gone[known], starts), before=latest_middle
        )
        rows, its_late = theirs.rows.take(known), late if theirs.pasts[table].has_moved else 0
        holes += _holes(theirs.sample.scope.title(table), rows, is_gone[known], is_sampled[known], passed)
        if passed and not _has_moved(rows, is_gone[known], is_sampled[known], passed, span, its_late):
            gaps.append(theirs.sample.scope.title(table))
            passed = 0
        is_passed[known[:passed]] = True
        newer_half = known[(passed + len(known)) // 2 :][::-1]
        losses += _losses(
            theirs.sample.scope.title(table), theirs.rows.take(newer_half), is_gone[newer_half], hubs
        )

    since, until = _busiest_stretch(theirs.rows.where(is_passed & is_sampled), span)
    until = min(until, max(starts, default=until))
    is_expired = is_passed & (theirs.rows.times >= since) & (theirs.rows.times < until)
    staying = theirs.rows.where(is_sampled & ~is_expired)
    has_common_days = bool((staying.times != UNDATED).any()) and bool(ours.tables)
    # On a day that has expired, a late row may take the place of one that went.
    is_excused = (events.times < until) & np.isin(events.times // DAY, _emptied_days(ours, theirs))
    return Overlap(
        days=days,
        thin_days=_thin_days(ours, theirs),
        expired_hubs=[] if has_common_days else theirs.largest_shares(),
        lost=max(losses, key=lambda loss: loss.least_share, default=None),
        gone_back=gone_back[0] if gone_back else None,
        gap=gaps[0] if gaps else None,
        hole=holes[0] if holes else None,
        rewritten=_rewritten(events.where(~is_excused), theirs.events),
        common=_common_days(ours, theirs, staying, range(since, until)) if has_common_days else None,
    )


def _emptied_days(ours: _Relation, theirs: _Relation) -> I64:
    """Those with under half as many rows as before. Rows with other ids seem gone too, but are as many."""
    limit = min(ours.limit, theirs.limit)
    now, then = (each.rows.times[each.rows.hashes <= limit] // DAY for each in (ours, theirs))
    days, before = np.unique(then, return_counts=True)
    return np.asarray(days[2 * (now.searchsorted(days, side="right") - now.searchsorted(days)) < before])


def _are_among(values: I64, ascending: I64) -> Mask:
    return np.asarray(ascending.searchsorted(values) < ascending.searchsorted(values, side="right"))


def _successor(table: int, theirs: Scope, ours: Scope) -> int | None:
    """Paths change, so a table is known by its name, or else by its place among as many as before."""
    name = theirs.tables[table]
    if name and name in ours.tables:
        return ours.tables.index(name)
    return table if len(ours.tables) == len(theirs.tables) else None


def _passed(times: I64, is_gone: Mask, before: int) -> int:
    """How many of a table's oldest rows a window has passed. It must have gone on to later ones."""
    ends = np.flatnonzero(np.diff(times, append=-1)) + 1
    scores = np.where(is_gone, 1, -_GONE_FOR_EACH_KEPT).cumsum()[ends - 1]
    if not len(scores) or scores.max() <= 0:
        return 0
    passed = int(ends[scores.argmax()])
    return passed if times[passed - 1] < before else 0


def _are_covered(times: I64, is_gone: Mask, starts: Sequence[int]) -> Mask:
    """Which of a table's rows a stated window still covers. Its own start has none of them left before it."""
    if not starts:
        return np.zeros(len(times), np.bool_)
    oldest = times[~is_gone].min(initial=max(starts))
    return times >= max((start for start in starts if start <= oldest), default=min(starts))


def _has_moved(rows: Rows, is_gone: Mask, is_sampled: Mask, passed: int, span: int, late: int) -> bool:
    """Whether the table's start has moved on, so that only stragglers are left before the rows that went.

    It has not if half a usual day's rows are left there, or if all are and they lead right up to the gap.
    Rows were seen to come late until the day `late`, so a few from before then show nothing. It is 0 for a
    table that has only ever grown.
    """
    is_passed = np.arange(len(is_gone)) < passed
    since, _ = _busiest_stretch(rows.where(is_passed & is_gone & is_sampled), span)
    is_older = is_sampled & (rows.times < since)
    is_before_gap = rows.times < rows.times[is_gone].min(initial=since)
    just_before = rows.sources[is_before_gap & (rows.times >= since - span)]  # A basket has many rows.
    fewest = FEWEST_NODES if late >= (since - span) // DAY else 1
    if not is_gone[is_older].any() and _count(just_before) >= fewest:
        return False
    left = int(np.count_nonzero(is_older & ~is_gone))
    return left < FEWEST_NODES or _GONE_FOR_EACH_KEPT * left < _usual_day(rows.times[is_sampled & ~is_passed])


def _holes(table: str, rows: Rows, is_gone: Mask, is_sampled: Mask, passed: int) -> Iterator[Hole]:
    """The stretches of a day or more that had rows and have none, in the midst of rows that are left.

    The rows before one must lead right up to it. If they do not, it may be the start of a window, in a table
    that also keeps an import or some stragglers. Among rows that seem `passed`, they must be no thin day.
    """
    times, left = rows.times, np.flatnonzero(~is_gone)
    erasable = [_erasable(end, rows.hashes, is_gone) for end in (rows.sources, rows.targets)]
    for at in np.flatnonzero((np.diff(times[left]) >= DAY) & (np.diff(left) > FEWEST_NODES)).tolist():
        first = int(
            times.searchsorted(times[left[at]], "right")
        )  # A moment that has kept a row is not in it.
        after = int(times.searchsorted(times[left[at + 1]]))
        before, gone = slice(times.searchsorted(times[first - 1] - DAY, "right"), first), slice(first, after)
        kept, usual = int((is_sampled & ~is_gone)[before].sum()), _usual_day(times[gone][is_sampled[gone]])
        if (
            first < after
            and (passed <= first or kept >= max(_THIN_DAY * usual, FEWEST_NODES))
            and times[first] - times[first - 1] < (np.diff(times[first:]).max() // DAY + 1) * DAY
            and _are_many(rows.hashes[before], *(end[before] for end in erasable))
            and _are_many(rows.hashes[gone], *(end[gone] for end in erasable))
            and _GONE_FOR_EACH_KEPT * is_gone[before].mean() < 1
        ):
            yield Hole(table=table, first=times[first], last=times[after - 1])


def _erasable(end: I64, rows: I64, is_gone: Mask) -> I64:
    """If a few nodes have most of an end's rows, each row of a node that is still there counts by itself."""
    _, degrees = np.unique(end, return_counts=True)
    is_narrow = 2 * np.sort(degrees)[1 - FEWEST_NODES :].sum() > len(end)
    return np.where(np.isin(end, end[~is_gone]), rows, end) if is_narrow else end


def _are_many(rows: I64, sources: I64, targets: I64) -> bool:
    """Whether it would take more than a few erased nodes to remove these."""
    return bool(_least_share(rows, sources, targets, np.ones(len(rows), np.bool_)))


def _ends(rows: Rows) -> list[I64]:
    """The sources and the targets. At an end with only a few nodes, each row counts by itself."""
    return [end if _count(end) >= FEWEST_NODES else rows.hashes for end in (rows.sources, rows.targets)]


def _usual_day(times: I64) -> float:
    """The median count of the latest days that have any."""
    _, counts = np.unique(times[times != UNDATED] // DAY, return_counts=True)
    return float(np.median(counts[-_RECENT_DAYS:])) if len(counts) else 0


def _thin_days(ours: _Relation, theirs: _Relation) -> int:
    limit = min(ours.limit, theirs.limit)
    usual = _usual_day(theirs.rows.times[theirs.rows.hashes <= limit])
    days = ours.rows.times[ours.rows.hashes <= limit] // DAY
    _, counts = np.unique(days[days > theirs.end // DAY], return_counts=True)
    return int(np.logical_and.accumulate(counts[::-1] < _THIN_DAY * usual).sum())


def _losses(table: str, newest_first: Rows, is_gone: Mask, hubs: I64) -> Iterator[LostRows]:
    """For the newest 8, 16, 32... rows, if several of them are gone.

    One erased person may have had most of them, so the loss is also reckoned in nodes. But tonight's `hubs`
    have not been erased, so each of their rows may count by itself.
    """
    rows = newest_first.hashes
    ends = _ends(newest_first)
    erasable = [np.where(_are_among(end, hubs), rows, end) for end in ends]
    count = FEWEST_NEWEST
    while is_gone.any():
        gone = is_gone[:count]
        shares = (
            _least_share(rows[:count], one[:count], other[:count], gone) for one, other in (ends, erasable)
        )
        if share := max(shares):
            yield LostRows(table=table, newest=len(gone), gone=gone.sum(), least_share=share)
        if count >= len(is_gone):
            break
        count *= 2


def _least_share(rows: I64, sources: I64, targets: I64, is_gone: Mask) -> float:
    """The least loss beyond chance: of rows, of sources, of targets, and of whichever end has lost more."""
    _, nodes = np.unique(np.concatenate([sources, targets]), return_inverse=True)
    of_sources, of_targets = np.split(np.bincount(nodes, np.tile(is_gone, 2))[nodes], 2)
    columns = [rows, sources, targets, np.where(of_sources >= of_targets, sources, targets)]
    lost = np.array([_count(column[is_gone]) for column in columns])
    if lost.min() < FEWEST_NODES:
        return 0
    least = (np.sqrt(lost + _STANDARD_ERRORS**2 / 4) - _STANDARD_ERRORS / 2) ** 2
    among = [_count(column) for column in columns]
    among[-1] = min(among)  # Rows that stay would add each item of a lost basket to a few dozen shoppers.
    return float((least / among).min())


def _count(values: I64) -> int:
    return len(np.unique(values))


def _busiest_stretch(rows: Rows, seconds: int) -> tuple[int, int]:
    """The bounds of the stretch of that length which has most of the rows."""
    if not len(rows.times):
        return 0, 0
    running = bounds_of(rows.counts)
    since = int(
        rows.times[(running[np.searchsorted(rows.times, rows.times + seconds)] - running[:-1]).argmax()]
    )
    return since, since + seconds


def _rewritten(ours: Events, theirs: Events) -> Rewritten:
    """An event that has gained or lost rows proves nothing: one may be cancelled, and another come late."""
    _, now, then = np.intersect1d(ours.hashes, theirs.hashes, assume_unique=True, return_indices=True)
    changes = (ours.others[now] - theirs.others[then])[ours.counts[now] == theirs.counts[then]]
    changes = changes[changes != 0]
    # A row is in an event at each of its ends, and one id that replaces another always changes a sum alike.
    return Rewritten(sampled=theirs.counts[then].sum() // 2, rows=len(changes), nodes=_count(changes))


def _common_days(ours: _Relation, theirs: _Relation, staying: Rows, expired: range) -> CommonDays:
    limit = min(ours.limit, theirs.limit)
    scale = 2**63 / limit
    tonight = ours.rows.where(ours.rows.hashes <= limit)
    has_expired = (theirs.nodes.times >= expired.start) & (theirs.nodes.times < expired.stop)
    by_type = np.bincount(theirs.nodes.types)
    expired_by_type = np.bincount(theirs.nodes.types[has_expired])
    commonest = np.argsort(-expired_by_type, kind="stable")[:_MOST_TYPES]
    return CommonDays(
        expired=round(scale * (theirs.rows.counts[theirs.rows.hashes <= limit].sum() - staying.counts.sum())),
        rows_before=round(scale * staying.counts.sum()),
        rows=round(scale * tonight.counts[tonight.times <= theirs.end].sum()),
        distinct_before=round(scale * len(staying.counts)),
        distinct=round(scale * len(tonight.counts)),
        sampled_share=1 / scale,
        at_hubs_before=beyond_hubs(_degrees(staying), staying.counts.sum()) / staying.counts.sum(),
        hubs_expired=_given_up(theirs.rows.where(theirs.rows.hashes <= limit), staying),
        expired_nodes={
            short_name(theirs.sample.scope.types[kind]): expired_by_type[kind] / by_type[kind]
            for kind in commonest
            if expired_by_type[kind]
        },
        sampled_nodes={
            short_name(theirs.sample.scope.types[kind]): by_type[kind]
            for kind in commonest
            if expired_by_type[kind]
        },
    )


def _given_up(rows: Rows, staying: Rows) -> float:
    ends = [rows.sources, rows.targets, staying.sources, staying.targets]
    _, nodes = np.unique(np.concatenate(ends), return_inverse=True)
    before, after = (np.tile(each.counts, 2) / each.counts.sum() for each in (rows, staying))
    losses = np.bincount(nodes, np.concatenate([before, -after])).clip(min=0)
    return math.fsum(np.sort(losses)[1 - FEWEST_NODES :])


def beyond_hubs(degrees: I64, edges: int) -> int:
    """The sum of the edges that each node has beyond 1% of all."""
    return int((degrees - edges // EDGES_PER_HUB).clip(min=0).sum())
