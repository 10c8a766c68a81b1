"""Setting one relation's counts against those of the last run.

That includes finding a day that was loaded again, with the same times or with later ones.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from typing import Final, NamedTuple, TypeVar

import numpy as np

from graphquilt.checks.counts import (
    EVENTS,
    EVERY_KEY,
    HEAD,
    NO_DAY,
    PAIRS,
    ROWS,
    Counts,
    Days,
    count_distinct,
    degrees,
    hash_of,
)
from graphquilt.checks.feeds import Feed, Scope
from graphquilt.checks.findings import (
    EDGES_PER_HUB,
    FEWEST_NODES,
    CommonDays,
    DoubledDay,
    ErasedNodes,
    Log,
    LostDay,
    LostRows,
    Overlap,
    RepeatedDay,
    Rewritten,
)
from graphquilt.checks.losses import Losses, Relation, Samples
from graphquilt.kernels.columns import F64, I64, Mask
from graphquilt.method.recency import DAY, UNDATED

T = TypeVar("T", LostDay, RepeatedDay, DoubledDay)

_MOST_TYPES: Final = 8
_RECENT_DAYS: Final = 28
_THIN_DAY: Final = 1 / 4
"""As a share of the rows of a usual day."""
_FEWEST_ROWS: Final = 10
"""Of the days that have lost over half, one that has lost more rows than this comes first."""
_FEWEST_PAIRS: Final = 20
_MOST_NEW_DAYS: Final = 32
_BY_CHANCE: Final = 1 / 2
"""A day that has over this share of most days' pairs is just busy, in a shop with little to choose from."""
_A_HABIT: Final = 0.9
"""An old day that had this share in common with another shows that they recur, as subscriptions do."""
_PRIMES: Final = 2, 3, 5, 7
_STANDARD_ERRORS: Final = 4
_NEARLY_ALL: Final = 3 / 4
_LATEST_DAYS: Final = 14


class Night(NamedTuple):
    """A run's counts of one relation, or of all."""

    scope: Scope
    counts: Counts

    def of_relation(self, name: str) -> "Night":
        return Night(self.scope, self.counts.of_relation(name))

    def believed(self) -> "Night":
        """The rows of a day that comes after the end of the log count as undated."""
        is_stray = self.counts.days > self.scope.end // DAY
        times = np.where(is_stray, UNDATED, self.counts.times.clip(max=self.scope.end))
        counts = replace(self.counts, days=np.where(is_stray, NO_DAY, self.counts.days), times=times)
        return Night(self.scope, counts.merged() if is_stray.any() else counts)

    def samples(self, tables: Sequence[int] | None = None) -> Samples:
        counts = self.counts if tables is None else self.counts.where(np.isin(self.counts.tables, tables))
        return Samples(Days.of(counts, PAIRS), Days.of(counts, ROWS))

    def feeds_among(self, feeds: Iterable[Feed], *, before: bool = False) -> list[Feed]:
        """Those that have dated rows here."""
        dated = set(self.counts.tables[(self.counts.keys == HEAD) & (self.counts.days != NO_DAY)].tolist())
        return [feed for feed in feeds if dated.intersection(feed.tables_before if before else feed.tables)]


def log_of(tonight: Night, before: Night | None, all_feeds: Sequence[Feed]) -> Log | None:
    tonight = tonight.believed()
    if not (feeds := tonight.feeds_among(all_feeds)):
        return None
    logs = []
    for feed in feeds if len(feeds) > 1 else ():
        rows = tonight.samples(feed.tables).rows
        then = before.believed().samples(feed.tables_before).rows.end if before else UNDATED
        lull = None if feed.is_closed else rows.lull
        logs.append(Log(end=rows.end, lull=lull, feed=feed.title, end_before=then if then > 0 else None))
    rows = tonight.samples().rows
    return Log(end=rows.end, tables=logs, lull=None if all(feed.is_closed for feed in feeds) else rows.lull)


def new_rows(tonight: Night, before: Night) -> Counts:
    """The sampled rows that are later than any from before, in a random order."""
    rows, end = tonight.samples().rows.sampled, before.believed().samples().rows.end
    rows = rows.where((rows.times > end) & (rows.times <= tonight.scope.end) & (end != UNDATED))
    return rows.take(np.argsort(rows.keys))


class Comparison(NamedTuple):
    overlap: Overlap
    fronts: dict[int, int]
    moves: dict[int, int]
    """Both are as in `Scope`."""


def compare(
    tonight: Night, before: Night, all_feeds: Sequence[Feed], name: str, erased: Counts
) -> Comparison | None:
    """A row that was believed may be a stray tonight. It is still there, so all of tonight's are searched.

    So are the newly `erased` rows, as if they were tonight's. So they explain their own loss, and no other.
    """
    lake = tonight
    if len(erased.keys):
        lake = Night(tonight.scope, Counts.concatenated([tonight.counts, erased]).merged())
    before = before.believed()
    if not (feeds := before.feeds_among(all_feeds, before=True)):
        return None
    believed = tonight.believed()
    relation = Relation(
        before.samples(),
        lake.samples(),
        tonight.scope.seconds_since(before.scope),
        tonight.scope.end // DAY,
    )
    is_expired = np.zeros(len(before.counts.keys), np.bool_)
    newest: list[LostRows] = []
    emptied: list[LostDay] = []
    changed: list[LostDay] = []
    repeated: list[RepeatedDay] = []
    doubled: list[DoubledDay] = []
    fronts: dict[int, int] = {}
    moves: dict[int, int] = {}
    stated = tonight.scope.stated or 0
    gone_back = retimed = None
    for feed in feeds:
        then, now = before.samples(feed.tables_before), believed.samples(feed.tables)
        front, moved = (
            min(each.get(name, {}).get(table, 0) for table in feed.tables_before)
            for each in (before.scope.fronts, before.scope.moves)
        )
        is_soon = 0 < stated - moved < DAY // 2
        losses = Losses(feed, then, lake.samples(feed.tables), relation, front, is_soon=is_soon)
        if losses.front:
            fronts |= dict.fromkeys(feed.tables, losses.front)
            moves |= dict.fromkeys(feed.tables, stated if losses.front > front else moved)
        is_its = np.isin(before.counts.tables, feed.tables_before)
        is_expired[is_its] = losses.have_expired(before.counts.where(is_its))
        newest += losses.lost_newest()
        emptied += losses.emptied_days()
        changed += losses.changed_days()
        repeated += repeated_days(feed.title, then.pairs, now.pairs)
        doubled += doubled_days(feed.title, then.rows, now.rows)
        if losses.is_retimed():
            retimed = retimed or feed.title
        first = then.pairs.heads.days[then.pairs.heads.days != NO_DAY][0]
        if 0 < now.pairs.end < first * DAY and _is_known(feed, tonight.scope, before.scope):
            gone_back = gone_back or feed.title
    if len(all_feeds) > 1:
        doubled += doubled_days("all tables together", relation.before.rows, believed.samples().rows)
    overlap = Overlap(
        days=round(relation.seconds / DAY),
        thin_days=_thin_days(believed.samples().pairs.heads, relation.before.pairs.heads),
        lost=max(newest, key=lambda each: each.least_share, default=None),
        emptied=_worst(
            [each for each in emptied if each.count > _FEWEST_ROWS and each.share > 1 / 2] or emptied
        ),
        changed=_worst(changed),
        repeated=_worst(repeated),
        doubled=_worst(doubled),
        gone_back=gone_back,
        retimed=retimed,
        rewritten=_rewritten(tonight.counts, before.counts, is_expired),
        common=_common_days(believed, before, is_expired),
    )
    return Comparison(overlap, fronts, moves)


def _is_known(feed: Feed, tonight: Scope, before: Scope) -> bool:
    """A table without a name may be another than before, if the list has grown or shrunk."""
    is_named = any(before.tables[table].name or before.tables[table].feed for table in feed.tables_before)
    return is_named or len(tonight.tables) == len(before.tables)


def _worst(days: Sequence[T]) -> T | None:
    return max(days, key=lambda each: each.share, default=None)


def _thin_days(tonight: Counts, before: Counts) -> int:
    """A usual day has the median of the latest that had any rows."""
    usual = np.median(before.rows[before.days != NO_DAY][-_RECENT_DAYS:])
    new = tonight.rows[tonight.days > before.days[-1]]
    return int(np.logical_and.accumulate(new[::-1] < _THIN_DAY * usual).sum())


def _rewritten(tonight: Counts, before: Counts, is_expired: Mask) -> Rewritten:
    """An event that has gained or lost rows proves nothing: one may be cancelled, and another come late.

    So may one on a day that is expiring.
    """
    staying = before.where((before.days != NO_DAY) & ~np.isin(before.days, before.days[is_expired]))
    events = [Days.of(staying, kind).sampled for kind in EVENTS]
    then = Counts.concatenated(events)
    now = Counts.concatenated(
        [Days.of(tonight, kind).find(its) for kind, its in zip(EVENTS, events, strict=True)]
    )
    changes = (now.others - then.others)[now.rows == then.rows]
    changes = changes[changes != 0]
    # A row is in an event at each of its ends, and one id that replaces another always changes a sum alike.
    return Rewritten(
        sampled=then.rows[now.rows > 0].sum() // 2, rows=len(changes), nodes=count_distinct(changes)
    )


def _common_days(tonight: Night, before: Night, is_expired: Mask) -> CommonDays | None:
    then, now = before.samples().rows, tonight.samples().rows
    stays = ~np.isin(then.sampled.keys, before.counts.keys[is_expired & (before.counts.kinds == ROWS)])
    if not (stays & (then.sampled.days != NO_DAY)).any() or now.end == UNDATED:
        return None
    rows_before = then.weights[stays].sum()
    _, at_nodes = degrees(then.sampled.where(stays), then.weights[stays])
    nodes = {
        name: found
        for name in before.scope.types
        if any(found := _expired_nodes(before.counts, is_expired, name))
    }
    commonest = sorted((name for name in nodes if nodes[name][0]), key=lambda name: -nodes[name][0])[
        :_MOST_TYPES
    ]
    return CommonDays(
        expired=round(then.weights[~stays].sum()),
        rows_before=round(rows_before),
        rows=round(now.weights[now.sampled.times <= then.end].sum()),
        distinct_before=round((1 / then.rates[stays]).sum()),
        distinct=round((1 / now.rates).sum()),
        sampled_share=(1 / now.rates).sum() / (1 / now.rates**2).sum() if len(now.rates) else 1,
        at_hubs_before=beyond_hubs(at_nodes, round(rows_before)) / rows_before,
        expired_nodes={name: nodes[name][0] / nodes[name][1] for name in commonest},
        sampled_nodes={name: nodes[name][1] for name in commonest},
    )


def _expired_nodes(counts: Counts, is_expired: Mask, kind: str) -> tuple[int, int]:
    """Of the type's nodes that every day has sampled, those that have only expired rows, and all of them."""
    is_its = counts.kinds == hash_of(kind)
    if not is_its.any():
        return 0, 0
    is_its &= (counts.keys != HEAD) & (counts.keys <= counts.limits[is_its].min())
    sampled = count_distinct(counts.keys[is_its])
    return sampled - count_distinct(counts.keys[is_its & ~is_expired]), sampled


def erased_nodes(read: Counts, erased: Counts, kind: str, heaviest: int) -> ErasedNodes:
    """Of one relation. It is exact if every node is sampled, and else the most that chance allows."""
    read, erased = (each.where(each.kinds == hash_of(kind)) for each in (read, erased))
    if not len(erased.keys):
        return ErasedNodes(nodes=0, weight=0)
    limit = min(read.limits.min(initial=EVERY_KEY), erased.limits.min())
    gone = erased.where((erased.keys != HEAD) & (erased.keys <= limit) & ~np.isin(erased.keys, read.keys))
    rows = np.bincount(np.unique(gone.keys, return_inverse=True)[1], gone.rows)
    rate = limit / EVERY_KEY
    unseen = _STANDARD_ERRORS * np.sqrt((len(rows) + _STANDARD_ERRORS**2) * (1 - rate))
    weight = rows.clip(max=heaviest).sum() + heaviest * unseen
    return ErasedNodes(nodes=round((len(rows) + unseen) / rate), weight=round(weight / rate))


def beyond_hubs(degrees: I64 | F64, edges: int) -> int:
    """The sum of the edges that each node has beyond 1% of all."""
    return int((degrees - edges // EDGES_PER_HUB).clip(min=0).sum())


def doubled_days(title: str, before: Days, tonight: Days) -> Iterator[DoubledDay]:
    """By the rows that the last run had of each day, and by all of its rows.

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
    """A day is new if most of its rows are. Either it or the old one may have more than they share."""
    heads = tonight.heads
    is_new = (heads.days != NO_DAY) & (heads.rows > 2 * before.rows_on(heads.days))
    for place in np.flatnonzero(is_new)[-_MOST_NEW_DAYS:].tolist():
        day, pairs = int(heads.days[place]), tonight.sampled.where(tonight.places == place)
        if not _has_several_nodes(pairs):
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
