"""Setting one relation's counts against those of the last run."""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from statistics import mode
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
    combined,
    count_distinct,
    degrees,
    hash_of,
)
from graphquilt.checks.feeds import Feed, Scope
from graphquilt.checks.findings import (
    EDGES_PER_HUB,
    MOST_TYPES,
    CommonDays,
    CrowdedDay,
    DoubledDay,
    ErasedNodes,
    Gap,
    Log,
    LostDay,
    LostRows,
    Overlap,
    RepeatedDay,
    Rewritten,
)
from graphquilt.checks.losses import Losses, Relation, Samples
from graphquilt.checks.new_days import NewDays, thin_days
from graphquilt.checks.repeats import doubled_days, repeated_days
from graphquilt.kernels.columns import F64, I64, Mask
from graphquilt.method.recency import DAY, UNDATED

T = TypeVar("T", LostDay, RepeatedDay, DoubledDay, Gap, CrowdedDay)

_SILENT_DAYS: Final = 2
_FEWEST_ROWS: Final = 10
"""Of the days that have lost over half, one that has lost more rows than this comes first."""
_STANDARD_ERRORS: Final = 4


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

    def types_at_the_ends(self) -> list[str]:
        """The commonest type among one relation's sources, and that among its targets."""
        rows = self.counts.where((self.counts.kinds == ROWS) & (self.counts.keys != HEAD))
        kinds = {hash_of(name): name for name in self.scope.types}
        nodes = self.counts.where(np.isin(self.counts.kinds, list(kinds)))
        ends = (nodes.kinds[np.isin(nodes.keys, combined(end))] for end in (rows.sources, rows.targets))
        return [kinds[mode(end.tolist())] for end in ends if len(end)]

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


class Comparison(NamedTuple):
    overlap: Overlap
    fronts: dict[int, int]
    moves: dict[int, int]
    """Both are as in `Scope`."""
    new: NewDays
    is_expired: Mask
    """For each of the last run's keys, if that excuses a fall in other counts."""


def compare(
    tonight: Night, before: Night, all_feeds: Sequence[Feed], name: str, erased: Counts
) -> Comparison | None:
    """A row that was believed may be a stray tonight. It is still there, so all of tonight's are searched.

    So are the newly `erased` rows, as if they were tonight's. So they explain their own loss, and no other.
    """
    lake = tonight
    if len(erased.keys):
        lake = Night(tonight.scope, Counts.concatenated([tonight.counts, erased]).merged())
    given, before = before.counts, before.believed()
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
    gaps: list[Gap] = []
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
        gaps += losses.gaps()
        repeated += repeated_days(feed.title, then.pairs, now.pairs)
        doubled += doubled_days(feed.title, then.rows, now.rows)
        if losses.is_retimed():
            retimed = retimed or feed.title
        first = then.pairs.heads.days[then.pairs.heads.days != NO_DAY][0]
        if 0 < now.pairs.end < first * DAY and _is_known(feed, tonight.scope, before.scope):
            gone_back = gone_back or feed.title
    if len(all_feeds) > 1:
        doubled += doubled_days("all tables together", relation.before.rows, believed.samples().rows)
    whole = believed.samples()
    new = NewDays.of(whole, relation.before)
    is_live = not all(feed.is_closed for feed in feeds) and _is_live(relation.before.rows, before, tonight)
    common = _common_days(believed, before, is_expired, is_live=is_live)
    overlap = Overlap(
        days=round(relation.seconds / DAY),
        thin_days=thin_days(whole.pairs.heads, relation.before.pairs.heads),
        lost=max(newest, key=lambda each: each.least_share, default=None),
        emptied=_worst(
            [each for each in emptied if each.count > _FEWEST_ROWS and each.share > 1 / 2] or emptied
        ),
        changed=_worst(changed),
        repeated=_worst(repeated),
        doubled=_worst(doubled),
        gap=max(gaps, key=lambda each: each.count, default=None),
        crowded=_worst(list(new.crowded())),
        in_large_orders=new.in_large_orders(int(whole.rows.heads.rows.sum())),
        gone_back=gone_back,
        retimed=retimed,
        rewritten=_rewritten(tonight.counts, before.counts, is_expired),
        common=common,
    )
    expired = before.counts.where(is_expired & (common is not None))
    return Comparison(overlap, fronts, moves, new, np.isin(_names(given), _names(expired)))


def _names(keys: Counts) -> I64:
    return combined(keys.tables, keys.kinds, keys.days, keys.keys)


def _is_live(rows: Days, before: Night, tonight: Night) -> bool:
    """Whether new rows were to be expected, so that their lack is a failed feed."""
    was_silent = round((before.scope.end - rows.end) / DAY) > _SILENT_DAYS
    silence = max(tonight.scope.end, before.scope.end + tonight.scope.seconds_since(before.scope)) - rows.end
    return rows.lull is not None and rows.lull < silence and not was_silent


def _is_known(feed: Feed, tonight: Scope, before: Scope) -> bool:
    """A table without a name may be another than before, if the list has grown or shrunk."""
    is_named = any(before.tables[table].name or before.tables[table].feed for table in feed.tables_before)
    return is_named or len(tonight.tables) == len(before.tables)


def _worst(days: Sequence[T]) -> T | None:
    return max(days, key=lambda each: each.share, default=None)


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


def _common_days(tonight: Night, before: Night, is_expired: Mask, *, is_live: bool) -> CommonDays | None:
    """With no day in common, tonight's rows are set against all of the last run's, if it `is_live`."""
    then, now = before.samples().rows, tonight.samples().rows
    stays = ~np.isin(then.sampled.keys, before.counts.keys[is_expired & (before.counts.kinds == ROWS)])
    if (now.end == UNDATED) if (stays & (then.sampled.days != NO_DAY)).any() else is_live:
        return None
    rows_before = then.weights[stays].sum()
    _, at_nodes = degrees(then.sampled.where(stays), then.weights[stays])
    nodes = {
        name: found
        for name in before.scope.types
        if any(found := _expired_nodes(before.counts, is_expired, name))
    }
    commonest = sorted((name for name in nodes if nodes[name][0]), key=lambda name: -nodes[name][0])[
        :MOST_TYPES
    ]
    return CommonDays(
        expired=round(then.weights[~stays].sum()),
        rows_before=round(rows_before),
        rows=round(now.weights[now.sampled.times <= then.end].sum()),
        distinct_before=round((1 / then.rates[stays]).sum()),
        distinct=round((1 / now.rates).sum()),
        sampled_share=(1 / now.rates).sum() / (1 / now.rates**2).sum() if len(now.rates) else 1,
        at_hubs_before=beyond_hubs(at_nodes, round(rows_before)) / max(rows_before, 1),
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


def most_expired(counts: Counts, is_expired: Mask, kind: str) -> int:
    """How many of the type's nodes can have had only expired rows, in all relations."""
    expired, _ = _expired_nodes(counts, is_expired, kind)
    rate = counts.limits[counts.kinds == hash_of(kind)].min(initial=EVERY_KEY) / EVERY_KEY
    return round(float(expired + _STANDARD_ERRORS * np.sqrt(expired * (1 - rate))) / rate) if expired else 0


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
