"""Whether a night looks wrong beside the run that it would replace.

Each check takes the figures of both runs, and yields a sentence for each one that is out of bounds. It passes
over figures that are not known yet, so the same checks serve while a run is under way and when it ends.
"""

import math
import operator
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import timedelta
from itertools import dropwhile, pairwise, product, takewhile, zip_longest
from statistics import median_low
from typing import Final, Self

from graphquilt.pipeline.facts import (
    Census,
    DistinctEdges,
    Log,
    Moved,
    Recall,
    Renamed,
    RunFacts,
    Survivors,
    short_name,
)
from graphquilt.settings import CheckSettings

_LONGEST_NAME: Final = 60
_STANDARD_ERRORS: Final = 3
"""With unrelated samples, noise alone makes a larger fall on one night in 700. Most nights share theirs."""
_FEWEST_SCORED_EDGES: Final = 100
"""With fewer, the standard error is itself too uncertain to go by."""
_CLEARLY_MORE_SHARED: Final = 0.05
"""Sound nights share more edges with last night than with any other, so only noise could cross this."""
_FAR_MORE_SHARED: Final = 0.2
"""The same for one relation. A small one may change far more from night to night than its graph does."""
_UNLIKE_FOR_EACH_CHANCE: Final = 16
"""The bytes of unrelated sketches agree once in 256 times. This leaves room for bad luck."""
_SAME_END_SECONDS: Final = 3600
"""A night that is corrected may lose its last few edges."""
_LONG_WEEKEND: Final = 3
_USUAL_SURVIVAL: Final = 0.95
"""The share of a type's nodes that is expected to keep some edges, until the home's own nights tell."""
_NIGHTS_OF_TURNOVER: Final = 4
"""A sound night may lose as many nodes as usually go in so many, since the nights before it may be missed."""
_MOVED_PER_DRIFT: Final = 0.25
"""The share of a type's settled nodes that may move far, for each unit of `max_drift`."""
_RENAMED_PER_DRIFT: Final = 0.04
"""Likewise, the share that may have another id. Shops do merge a few accounts and products on any night."""
_LEAST_COMPARABLE: Final = 0.75
"""With a smaller share of last night's edges, tonight's no longer show how many imprints match by chance."""
_SLOWEST_STRETCH: Final = 0.25
"""A log that goes on may pause, and have rows on only this share of its usual days."""
_RECENT_DAYS: Final = 16
"""A log has rows on most of so many, even after a long weekend, or if it is loaded once a week."""
_FEWEST_NIGHTS: Final = 3
"""It takes so many to show whether a log usually goes on."""
_CHANCE_ROWS: Final = 2
"""The samples of unrelated tables may have so many hashes in common."""
_FEWEST_ROWS: Final = 10
"""So many sampled rows are neither there nor missing by chance."""
_FEW_ROWS_GONE: Final = 0.1
"""A log that only grows may seem to lose this share in a week, through deletions and the noise of samples."""
_DAY: Final = 86_400
_LONGEST_NIGHT: Final = 1.5 * _DAY
_SHORTEST_NIGHT: Final = 0.9 * _DAY
"""Runs that are meant to be a day apart are within these."""
_ODD_FOR_EACH_STRAY: Final = 4
"""A night that lies between two others may still differ from both here and there, since edges recur."""


@dataclass(frozen=True)
class Figures:
    """What is known of a run so far."""

    edge_rows: int
    census: Census | None = None
    holdout: Recall | None = None
    drift: float | None = None
    drift_by_type: Mapping[str, float] = field(default_factory=dict)
    moved: Mapping[str, Moved] = field(default_factory=dict)
    unrelated: str | None = None
    """Why its vectors have nothing to do with those that they would replace, whatever its drift."""
    shares_lineage: bool = True
    """Whether it set out from those vectors, or from comparable ones."""
    is_refresh: bool = False
    slid: Sequence[str] = ()
    taken: float = 0
    """When its snapshot was."""

    @classmethod
    def of(cls, facts: RunFacts) -> Self:
        return cls(
            facts.edges,
            facts.census,
            facts.holdout,
            facts.drift,
            facts.drift_by_type,
            facts.moved,
            is_refresh=facts.is_refresh,
            slid=facts.slid,
            taken=facts.taken,
        )

    @property
    def has_dates(self) -> bool:
        return self.census is not None and self.census.end is not None

    @property
    def day(self) -> int:
        """That of its newest edge, since the epoch."""
        return (self.census.end or 0) // _DAY if self.census else 0

    @property
    def logs(self) -> Mapping[str, Log]:
        return self.census.logs if self.census else {}

    def only(self, relation: str, table: Log | None = None) -> "Figures":
        """The dates and the sketch that the run would have if that relation's log were all of it.

        If one of its tables is given, then only that counts.
        """
        if not (self.census and self.census.end is not None and (log := self.logs.get(relation))):
            return Figures(0)
        log = table or log
        census = Census(
            nodes={},
            edges={relation: log.rows},
            distinct=DistinctEdges(
                by_relation={}, sampled_share=1, sketch=log.sketch, long_sketch=log.sketch
            ),
            end=min(log.end, self.census.end),
            lenient_end=log.lenient_end,
            logs={relation: log},
        )
        return Figures(log.rows, census, is_refresh=self.is_refresh)


def concerns(
    tonight: Figures, last_night: Figures, limits: CheckSettings, earlier_nights: Sequence[Figures] = ()
) -> list[str]:
    """A change from last night is no concern if it ends a short spell, and returns to how things were.

    Last night may have been the bad one, and it must not hold the good nights after it. The `earlier_nights`
    are those before it, oldest first.
    """
    *earlier_nights, last_night, tonight = _with_the_same_names([*earlier_nights, last_night, tonight])
    changes = _changes(tonight, last_night, limits)
    alike = [_are_alike(tonight, earlier, limits) for earlier in earlier_nights]
    like_last = [_are_alike(last_night, earlier, limits) for earlier in earlier_nights]
    within = _within_a_night([*earlier_nights, last_night], tonight)
    by_counts = _Spell.of(alike, like_last, within)
    if by_counts.ends(longest=_longest_spell(tonight, last_night, limits, sum(by_counts.alike))):
        changes = list(_lost_growth(tonight, [*earlier_nights, last_night], limits))

    def returns(relation: str | None = None) -> bool:
        """Permuted ids change no count, so only the edges themselves can tell which night is the odd one."""
        closer = [
            is_alike and _returns_to(earlier, tonight, last_night, relation)
            for is_alike, earlier in zip(alike, earlier_nights, strict=True)
        ]
        closer_to_last = [_returns_to(earlier, last_night, tonight, relation) for earlier in earlier_nights]
        by_edges = _Spell.of(closer, closer_to_last, within)
        return by_edges.ends(longest=sum(by_edges.alike))

    if returns():
        like_tonight = [earlier for earlier in earlier_nights if _returns_to(earlier, tonight, last_night)]
        departing = {
            relation
            for relation in (tonight.census.connected if tonight.census else ())
            if _returns_to(like_tonight[-1], last_night, tonight, relation) and not returns(relation)
        }
        # No return makes two spaces comparable, so only last night's own leap excuses another.
        ends_a_leap = tonight.shares_lineage and _has_leapt(last_night, limits)
        tonight = replace(_only_in(departing, tonight), unrelated=None if ends_a_leap else tonight.unrelated)
        spell = takewhile(lambda night: night is not like_tonight[-1], [last_night, *earlier_nights[::-1]])
        tonight = replace(tonight, drift_by_type=_new_drift(tonight, list(spell), limits))
    return [
        *changes,
        *_drift(tonight, limits),
        *_lost_nodes(tonight, [*earlier_nights, last_night], limits),
        *_renamed_nodes(tonight, [*earlier_nights, last_night], limits),
    ]


def _has_leapt(night: Figures, limits: CheckSettings) -> bool:
    return night.drift is None or any(_drift(night, limits))


def _new_drift(tonight: Figures, spell: Sequence[Figures], limits: CheckSettings) -> Mapping[str, float]:
    """Nodes that leap take their neighbours along, and bring them back when the spell ends."""
    if not any(_has_leapt(night, limits) for night in spell):
        return tonight.drift_by_type
    return {
        kind: drift
        for kind, drift in tonight.drift_by_type.items()
        if drift > 2 * sum(night.drift_by_type.get(kind, 1) for night in spell)
    }


def _only_in(relations: set[str], tonight: Figures) -> Figures:
    """What is strange in those relations, and in the types that have no others."""
    if not (census := tonight.census):
        return Figures(tonight.edge_rows)
    ours = {kind for relation in relations for kind in census.connected[relation]}
    others = {kind for relation in census.connected.keys() - relations for kind in census.connected[relation]}
    update = {
        "survivors": {name: each for name, each in census.survivors.items() if name in relations},
        "renamed": {name: each for name, each in census.renamed.items() if name in relations},
        "other_kind_of_id": [],
    }
    return replace(
        tonight,
        census=census.model_copy(update=update),
        drift=None,
        drift_by_type={kind: each for kind, each in tonight.drift_by_type.items() if kind in ours - others},
    )


def _lost_growth(tonight: Figures, nights: Sequence[Figures], limits: CheckSettings) -> Iterator[str]:
    """A log that has grown steadily was once as small as tonight's, but had rows then that tonight lacks."""
    before = nights[-1].census
    if not (tonight.census and before) or len({night.day for night in nights}) < _FEWEST_NIGHTS:
        return
    if not all(_are_alike(*step, limits) for step in pairwise(nights)):
        return
    for relation, count in before.edges.items():
        name = short_name(relation)
        first, last, ours = (night.logs.get(name) for night in (nights[0], nights[-1], tonight))
        if not (first and last and ours) or any(name in night.slid for night in nights[1:]):
            continue
        if not _keeps_the_rows(last, first) or _keeps_the_rows(ours, first) or _is_trimmed(ours, last):
            continue
        if not any(_returns_to(each, tonight, nights[-1], part) for each in nights for part in (None, name)):
            its = {"edges": {relation: count}, "connected": {relation: before.connected.get(relation, {})}}
            yield from _fewer_edges(tonight.census, before.model_copy(update=its), limits)


def _is_trimmed(log: Log, earlier: Log) -> bool:
    """Whether it keeps the newer half of each table, but for the oldest tables, or no sample could tell."""
    ours = {row for table in (log, *log.tables) for row in table.sample}
    tables = sorted(earlier.tables or [earlier], key=lambda table: table.end)
    *older, newest = (table.sample[len(table.sample) // 2 :] for table in tables)
    newer = set(newest).union(*dropwhile(ours.isdisjoint, older))
    return not ours or len(newer & ours) >= (1 - _FEW_ROWS_GONE) * len(newer)


def _keeps_the_rows(log: Log, earlier: Log) -> bool:
    """Whether their samples overlap as much as if rows had only been added. Without any, edges must do."""
    ours, theirs = (
        {row for table in (each, *each.tables) for row in table.sample} for each in (log, earlier)
    )
    if not (ours and theirs):
        ours, theirs = (
            {256 * place + byte for place, byte in enumerate(bytes.fromhex(each.sketch)) if byte}
            for each in (log, earlier)
        )
    least = min(earlier.rows / log.rows, 1) - _FEW_ROWS_GONE
    return len(ours & theirs) >= least * max(len(ours), len(theirs))


def _with_the_same_names(nights: list[Figures]) -> list[Figures]:
    if not any(night.census.has_short_names for night in nights if night.census):
        return nights
    return [replace(night, census=night.census and night.census.shortened()) for night in nights]


def _are_alike(one: Figures, other: Figures, limits: CheckSettings) -> bool:
    return not _changes(one, other, limits) and not _changes(other, one, limits)


def _returns_to(earlier: Figures, night: Figures, other: Figures, relation: str | None = None) -> bool:
    """Whether the night shares clearly more edges with the earlier one than with the other.

    If a relation is given, only its edges count.
    """
    if relation is None:
        return _shared_edges(night, earlier) > _shared_edges(night, other) + _CLEARLY_MORE_SHARED
    then, ours, theirs = (_relation_sketch(each, relation) for each in (earlier, night, other))
    if not (then and ours and theirs):
        return False
    more = sum(map(operator.eq, ours, then)) - sum(map(operator.eq, ours, theirs))
    return bool(more > _FAR_MORE_SHARED * len(ours))


def _within_a_night(runs: Sequence[Figures], tonight: Figures) -> list[bool]:
    """For each run, whether it is a refresh on the same day as a night, in a home with several full ones."""
    within = [False] * len(runs)
    runs = [*runs, tonight]
    full = [at for at, run in enumerate(runs) if not run.is_refresh]
    for first, stop in pairwise([*full, len(within)] if len(full) > 1 else []):
        night = runs[first]
        is_daily = _seconds_between(night, runs[stop]) <= _LONGEST_NIGHT
        for at in range(first + 1, stop):
            within[at] = is_daily or _seconds_between(night, runs[at]) < _SHORTEST_NIGHT
            night = night if within[at] else runs[at]
    return within


def _seconds_between(earlier: Figures, later: Figures) -> float:
    """By the clock or by their newest edges, whichever says more."""
    return max((lag(earlier, later) or timedelta()).total_seconds(), later.taken - earlier.taken)


@dataclass(frozen=True)
class _Spell:
    """For each night up to the last, whether it is like tonight, and whether it is like last night."""

    alike: list[bool]
    like_last: list[bool]

    @classmethod
    def of(cls, alike: list[bool], like_last: list[bool], within_a_night: list[bool]) -> Self:
        """The first two are for the runs before the last. A refresh that changes neither is not a night."""
        runs = [*zip(alike, like_last, strict=True), (False, True)]
        nights = [run for at, run in enumerate(runs) if not (within_a_night[at] and run == runs[at - 1])]
        return cls([night[0] for night in nights], [night[1] for night in nights])

    def ends(self, *, longest: int) -> bool:
        """Whether few nights have been unlike tonight since the first that was like it.

        If the graph was like last night for as long before that, the nights like tonight are the odd ones.
        """
        if not any(self.alike):
            return False
        first = self.alike.index(True)
        return self.alike[first:].count(False) <= longest and sum(self.like_last[:first]) < sum(self.alike)


def _longest_spell(tonight: Figures, last_night: Figures, limits: CheckSettings, alike: int) -> int:
    """A feed that fails looks like the end of a flood. So the more is lost, the less is taken on trust."""
    if not (tonight.census and last_night.census):
        return alike
    if any(count and not tonight.census.edges.get(name) for name, count in last_night.census.edges.items()):
        return 1
    if _worse_edges(tonight.census, last_night.census, limits):
        return alike
    return max(alike, _LONG_WEEKEND)


def _changes(tonight: Figures, before: Figures, limits: CheckSettings) -> list[str]:
    if tonight.census and before.census:
        found = [
            *_fewer_nodes(tonight.census, before.census, limits),
            *_worse_edges(tonight.census, before.census, limits),
        ]
    else:  # The rows are known from the snapshot, so they give the first warning.
        found = list(_shrinkage("rows of edges", limits, before=before.edge_rows, after=tonight.edge_rows))
    if tonight.holdout and before.holdout:
        found += _lower_recall(tonight.holdout, before.holdout, limits)
    return found


def _worse_edges(tonight: Census, before: Census, limits: CheckSettings) -> list[str]:
    return [
        *_fewer_edges(tonight, before, limits),
        *_larger_hubs(tonight, before, limits),
        *_repeats(tonight, before, limits),
    ]


def _fewer_nodes(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    for kind, count in before.nodes.items():
        what = f"nodes of type {_quoted(kind)}"
        yield from _shrinkage(what, limits, before=count, after=tonight.nodes.get(kind, 0))


def _fewer_edges(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    for relation, count in before.edges.items():
        what = f"edges of relation {_quoted(relation)}"
        yield from _shrinkage(what, limits, before=count, after=tonight.edges.get(relation, 0))
    for relation, by_type in tonight.connected.items():
        for kind, count in before.connected.get(relation, {}).items():
            what = f"nodes of type {_quoted(kind)} with edges of relation {_quoted(relation)}"
            yield from _shrinkage(what, limits, before=count, after=by_type.get(kind, 0))


def _larger_hubs(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    """A broken join sends many edges to one id. They are easy to guess, so recall even rises."""
    for relation in sorted(tonight.at_hubs.keys() & before.at_hubs.keys()):
        rows = tonight.edges[relation]
        gain = tonight.at_hubs[relation] / rows - before.at_hubs[relation] / before.edges[relation]
        if gain > max(limits.max_hub_gain, limits.ignored_loss / rows, _STANDARD_ERRORS / math.sqrt(rows)):
            yield (
                f"a few nodes have gained {gain:.0%} of all the edges of relation {_quoted(relation)} "
                f"({100 * limits.max_hub_gain:g}% is allowed)"
            )


def _repeats(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    """Whether a relation has far fewer distinct edges than so many rows would have had before."""
    if tonight.distinct is None or before.distinct is None:
        return
    for relation, rows in tonight.edges.items():
        if not rows or not (rows_before := before.edges.get(relation)):
            continue
        growth = rows / rows_before
        found = tonight.distinct.by_relation[relation]
        expected = growth * before.distinct.by_relation[relation]
        noise = math.hypot(tonight.distinct.error(relation), growth * before.distinct.error(relation))
        allowed = max(limits.max_shrink * expected, limits.ignored_loss, _STANDARD_ERRORS * noise)
        if expected - found > allowed:
            yield (
                f"the rows of relation {_quoted(relation)} repeat each other: "
                f"the distinct ones fell from {expected / rows:.0%} to {found / rows:.0%}"
            )


def _shrinkage(what: str, limits: CheckSettings, *, before: int, after: int) -> Iterator[str]:
    lost = before - after
    if lost <= 0 or lost / before <= limits.max_shrink:
        return
    if after == 0:
        yield f"all {before:,} {what} are gone"
    elif lost > limits.ignored_loss:
        allowed = f"{100 * limits.max_shrink:g}% is allowed"
        yield f"{what} fell by {lost / before:.1%}, from {before:,} to {after:,} ({allowed})"


def _lower_recall(tonight: Recall, before: Recall, limits: CheckSettings) -> Iterator[str]:
    """The fall must be both large enough to matter and too large to be sampling noise."""
    if min(tonight.edges, before.edges) < _FEWEST_SCORED_EDGES:
        return
    now = tonight.recall or 0
    then = before.recall or 0
    noise = _STANDARD_ERRORS * math.hypot(tonight.standard_error or 0, before.standard_error or 0)
    if then - now > (allowed := max(limits.max_recall_loss * then, noise)):
        yield (
            f"recall on held-out edges fell from {then:.3f} to {now:.3f} (a fall of {allowed:.3f} is allowed)"
        )


def _drift(tonight: Figures, limits: CheckSettings) -> Iterator[str]:
    """Unrelated vectors have a drift of 1, so that is what they count as."""
    allowed = f"({limits.max_drift:g} is allowed)"
    if tonight.unrelated and limits.max_drift < 1:
        yield tonight.unrelated
    elif tonight.drift is not None and tonight.drift > limits.max_drift:
        yield f"the vectors drifted by {tonight.drift:.3f} {allowed}"
    else:
        for kind, drift in tonight.drift_by_type.items():
            if drift > limits.max_drift:
                yield f"the vectors of type {_quoted(kind)} drifted by {drift:.3f} {allowed}"
            elif kind in tonight.moved and limits.max_drift < 1:
                yield from _moved_far(kind, tonight.moved[kind], limits)


def _moved_far(kind: str, moved: Moved, limits: CheckSettings) -> Iterator[str]:
    """If only some of a type's ids are permuted, the others hide that in the mean."""
    allowed = _MOVED_PER_DRIFT * limits.max_drift
    if moved.far > max(allowed * moved.sampled, limits.ignored_loss):
        yield (
            f"of the nodes of type {_quoted(kind)} that had several edges, {moved.far / moved.sampled:.0%} "
            f"have drifted far from where they were ({100 * allowed:g}% is allowed)"
        )


def _lost_nodes(tonight: Figures, nights: Sequence[Figures], limits: CheckSettings) -> Iterator[str]:
    """Ids from the wrong column change no count, and leave no node that could drift."""
    if tonight.census is None:
        return
    for kind in tonight.census.other_kind_of_id if limits.max_drift < 1 else ():
        yield f"the ids of type {_quoted(kind)} have changed between integers and strings"
    sliding = replace(tonight, slid=tonight.census.slides_from(nights[-1].census))
    for relation, by_type in tonight.census.survivors.items():
        # A relation's rows may simply recur, so its own return counts only once, and only against tonight.
        recurs = len(_telling(nights, None)) - len(_telling(nights, relation)) > 1
        parts = [None] if recurs else [None, relation]
        views = [_comparable(sliding, nights, relation, part) for part in parts]
        connected = tonight.census.connected.get(relation, {})
        for kind, survivors in by_type.items():
            least = 0.0
            for groups in views:
                recent = min(
                    (_recent_survival(relation, kind, group) for group in groups),
                    key=lambda shares: max(shares, default=_USUAL_SURVIVAL),
                )
                usual = max(recent, default=_USUAL_SURVIVAL)
                usually_stay = sum(share >= 1 - limits.max_shrink for share in recent) > 1
                if usually_stay or not _is_another_audience(survivors, connected, kind, usual, limits):
                    least = max(least, _least_survival(survivors, usual, limits))
            if survivors.share < least and kind not in tonight.census.other_kind_of_id:
                yield (
                    f"of the nodes of type {_quoted(kind)} that had edges of relation {_quoted(relation)}, "
                    f"only {survivors.share:.0%} still have any ({least:.0%} must): have their ids changed?"
                )


def _comparable(
    tonight: Figures, nights: Sequence[Figures], relation: str, part: str | None
) -> list[list[Figures]]:
    """The groups of runs that may show what the relation usually loses. Returns in the `part` count too."""
    telling = _telling(nights, part)
    groups = [telling]
    if len({(night.is_refresh, short_name(relation) in night.slid) for night in nights}) > 1:
        # Of a day's several runs, one may lose all the nodes that go on that day.
        lasting = [night for night in telling if not _is_undone(night, nights, part)]
        groups += _peers(tonight, lasting, short_name(relation))
    if tonight.is_refresh and not any(short_name(relation) in night.slid for night in nights):
        groups += _same_turns(tonight, telling)
    return groups


def _renamed_nodes(tonight: Figures, nights: Sequence[Figures], limits: CheckSettings) -> Iterator[str]:
    """If only a few ids are wrong, no more nodes are lost or drift than on a sound night."""
    if tonight.census is None or limits.max_drift >= 1:
        return
    before = nights[-1].census.edges if nights[-1].census else {}
    for relation, by_type in tonight.census.renamed.items():
        if tonight.census.edges.get(relation, 0) < _LEAST_COMPARABLE * before.get(relation, 0):
            continue
        telling = _telling(nights, relation)
        for kind, renamed in by_type.items():
            usual = _usual_renaming(relation, kind, telling, nights[-1])
            allowed = _RENAMED_PER_DRIFT * limits.max_drift + 2 * usual
            if _is_beyond_chance(renamed, limits) and renamed.share > allowed:
                yield (
                    f"about {renamed.share:.0%} of the nodes of type {_quoted(kind)} have the very edges of "
                    f"relation {_quoted(relation)} that another id had ({allowed:.0%} is allowed)"
                )


def _is_beyond_chance(renamed: Renamed, limits: CheckSettings) -> bool:
    """Where nodes often have the same neighbours, one may have what another has just lost.

    That happens up to twice as often as two nodes gain the same new imprint, however many never change.
    """
    by_chance = 2 * max(renamed.shared * (1 - renamed.kept / renamed.sampled), renamed.newly_shared)
    noise = math.sqrt(by_chance + 4 * renamed.newly_shared)
    return renamed.passed > by_chance + max(_STANDARD_ERRORS * noise, limits.ignored_loss)


def _usual_renaming(relation: str, kind: str, telling: Sequence[Figures], last_night: Figures) -> float:
    """The most that two nights have shown, or what last night did, since tonight may undo that."""

    def share(night: Figures) -> float:
        renamed = night.census.renamed.get(relation, {}).get(kind) if night.census else None
        return renamed.share if renamed else 0

    twice = sorted([0, *map(share, telling)])[-2]
    return max(twice, share(last_night)) if telling[-1] is last_night else twice


def _is_another_audience(
    survivors: Survivors, connected: Mapping[str, int], kind: str, usual: float, limits: CheckSettings
) -> bool:
    """Whether other nodes that we know have taken their place, as when other shoppers search tonight.

    That is natural only for the more numerous end of a relation, and only if few strangers came with them.
    """
    nodes = connected.get(kind, 0)
    known = survivors.share * survivors.nodes_before + survivors.joined
    is_more_numerous = any(count < nodes for count in connected.values())
    return is_more_numerous and known >= (1 - limits.max_shrink) * usual * max(nodes, survivors.nodes_before)


def _least_survival(survivors: Survivors, usual: float, limits: CheckSettings) -> float:
    is_wiped_out = survivors.weight == 0 and usual >= _USUAL_SURVIVAL
    if (usual - survivors.share) * survivors.nodes_before <= limits.ignored_loss and not is_wiped_out:
        return 0
    return (1 - limits.max_shrink) * max(usual**_NIGHTS_OF_TURNOVER, usual / _NIGHTS_OF_TURNOVER)


def _peers(tonight: Figures, nights: Sequence[Figures], relation: str) -> list[list[Figures]]:
    """The runs that moved the relation's window if tonight does, and else those that did not.

    Those that also are refreshes, or are not, form a group of their own: every run may lose an oldest row.
    """
    has_slid = relation in tonight.slid
    alike = [night for night in nights if (relation in night.slid) == has_slid]
    same_sort = [night for night in alike if night.is_refresh == tonight.is_refresh]
    groups = [same_sort] if len(same_sort) > 1 or not tonight.is_refresh else []  # One may have been a wreck.
    return [alike, *groups] if has_slid else groups


def _same_turns(tonight: Figures, runs: Sequence[Figures]) -> list[list[Figures]]:
    """For each number of runs that a day may have, the refreshes in tonight's turn on the last two days.

    Where no date shows which run moves a window, only its turn does.
    """
    runs = [*runs, tonight]
    turns = []
    for count in range(2, (len(runs) + 1) // 2):
        days = [runs[-2 * count - 1 : -count], runs[-count - 1 :]]
        if all(day[0].is_refresh and _is_a_day(day) for day in days):
            turns.append([day[0] for day in days])
    return turns


def _is_a_day(runs: Sequence[Figures]) -> bool:
    has_one_full_night = sum(not run.is_refresh for run in runs) == 1
    return has_one_full_night or _SHORTEST_NIGHT <= _seconds_between(runs[0], runs[-1]) <= _LONGEST_NIGHT


def _recent_survival(relation: str, kind: str, nights: Sequence[Figures]) -> list[float]:
    """Some types, such as orders in a short window, are largely new on every night.

    It takes two nights to show that, so that one planned change of ids does not excuse the next.
    """
    known = [night.census.survivors.get(relation, {}).get(kind) for night in nights if night.census]
    return [survivors.share for survivors in known if survivors][-2:]


def _telling(nights: Sequence[Figures], relation: str | None) -> list[Figures]:
    """A night that only repeats the last, or goes back to an earlier one, does not show what is usual."""
    changed = [nights[0]]
    for at, (last, night) in enumerate(pairwise(nights)):
        returns = (_returns_to(each, night, last, part) for each in nights[:at] for part in (None, relation))
        if not (_has_same_edges(last, night) or any(returns)):
            changed.append(night)
    return changed


def _is_undone(night: Figures, nights: Sequence[Figures], relation: str | None) -> bool:
    """Whether the last of the nights has gone back to how things were before that one, as after a wreck."""
    return any(
        _returns_to(before, nights[-1], night, part)
        for before, each in pairwise(nights)
        if each is night
        for part in (None, relation)
    )


def moves_on(tonight: Figures, last_night: Figures, night_before: Figures) -> bool:
    """Whether tonight's edges show that it comes after both of those nights, and not before the last.

    A later night keeps what last night changed, and changes what both had. An earlier one undoes the changes.
    Where all three differ, nothing shows their order.
    """
    return _sketches_move_on([_sketch(night) for night in (tonight, last_night, night_before)])


def _dated_edges_move_on(tonight: Figures, last_night: Figures, night_before: Figures) -> bool:
    """A table without times is read as it is today, even by a backfill.

    So it counts only if the dated edges are last night's own, and nothing but their dates can be older.
    """
    nights = (tonight, last_night, night_before)
    if not any(map(_dated_sketch, nights)) or _has_same_dated_edges(tonight, last_night):
        return moves_on(*nights)
    return _sketches_move_on([_dated_sketch(night) or _long_sketch(night) for night in nights])


def _sketches_move_on(sketches: Sequence[bytes]) -> bool:
    if not all(sketches):
        return False
    fewer, undone, by_chance = _odd_bytes(sketches)
    return fewer > 2 * undone + by_chance


def _odd_bytes(sketches: Sequence[bytes]) -> tuple[int, int, int]:
    """In how many bytes one of three sketches differs from the other two.

    That is given for the end that has fewer, and for the middle. Then comes how many may be due to chance.
    """
    first = middle = last = unlike = 0
    for a, b, c in zip(*sketches, strict=True):
        first += a != b == c
        middle += b != a == c
        last += c != a == b
        unlike += len({a, b, c}) == 3
    return min(first, last), middle, unlike // _UNLIKE_FOR_EACH_CHANCE


def _lies_between(night: bytes, one: bytes, other: bytes, usual: int) -> bool:
    """Whether a sketch has some of the changes from one to the other, lacks some, and has hardly any others.

    While a burst of edges fades, the others are few beside those, but as many as is `usual` for a night.
    """
    if not (night and one and other):
        return False
    fewer, strays, by_chance = _odd_bytes([one, night, other])
    return fewer > _ODD_FOR_EACH_STRAY * (strays + 1) + by_chance and strays <= usual / 2 + by_chance


def is_backfill(tonight: Figures, line: Sequence[Figures], *, may_correct: bool) -> bool:
    """Whether its edges place it among these nights, each of which continued the last, or before them all.

    If it `may_correct` the last night, then to undo some of that night's changes is no sign of age.
    """
    line = [night for at, night in enumerate(line) if not (at and _has_same_edges(line[at - 1], night))]
    steps = list(pairwise(map(_long_sketch, line)))
    usual = median_low([sum(map(operator.ne, *step)) for step in steps if all(step)] or [0])
    ours = _long_sketch(tonight)
    if any(_lies_between(ours, *step, usual) for step in (steps[:-1] if may_correct else steps)):
        return True
    # To undo one night's changes is also what a sound night does after a bad one.
    return len(steps) > 1 and all(_lies_between(earlier, ours, later, usual) for earlier, later in steps[:2])


def ends_wrong_dates(tonight: Figures, nights: Sequence[Figures]) -> bool:
    """Whether the last of these nights end after tonight only because their dates leapt ahead.

    A backfill also ends before them. So tonight must correct the last, or its edges must come after every one
    of them. If a night from within a gap seems to, it is because it ends near the far side of the gap.
    """
    sound = max((at for at, night in enumerate(nights) if not lag(tonight, night)), default=len(nights))
    if sound + 1 >= len(nights):
        return False
    ahead = lag(tonight, nights[sound + 1])
    if ahead is None or ahead <= (lag(nights[sound], tonight) or timedelta()):
        return False
    if any(_is_cut_short(log, nights[-1].logs.get(relation)) for relation, log in tonight.logs.items()):
        return False
    is_correction = _has_same_edges(tonight, nights[-1]) and not _has_same_edges(tonight, nights[sound])
    steps = [step for step in pairwise(nights[sound:]) if not _is_too_short(*step)]
    moved_on = [_dated_edges_move_on(tonight, later, earlier) for earlier, later in steps]
    return is_correction or (any(moved_on) and all(moved_on))


def _is_too_short(earlier: Figures, later: Figures) -> bool:
    """Whether a step to or from a refresh changed too few edges to show which way it went."""
    return (earlier.is_refresh or later.is_refresh) and _shared_edges(earlier, later) == 1


def _is_cut_short(log: Log, other: Log | None) -> bool:
    """Whether it lacks the other's newest edges and brings no newer ones, whatever else has been deleted."""
    return other is not None and other.has_newest_of(log) and not log.has_newest_of(other)


def stale_logs(tonight: Figures, nights: Sequence[Figures]) -> Iterator[tuple[str, timedelta]]:
    """Each relation that usually goes on from night to night and now goes back, and by how much."""
    for relation in tonight.logs:
        if behind := _staleness(tonight, nights, relation):
            yield relation, behind


def stale_tables(tonight: Figures, nights: Sequence[Figures]) -> Iterator[tuple[str, timedelta]]:
    """The same, where only one of a relation's tables does. A table is known by the rows that it has."""
    for relation, log in tonight.logs.items():
        for line in _suspects(log, nights, relation):
            if behind := _staleness(tonight, nights, relation, line):
                yield relation, behind
                break


def _suspects(log: Log, nights: Sequence[Figures], relation: str) -> Iterator[list[Log | None]]:
    """For each table that lacks its newest rows, what it may have been on each of the nights."""
    before = nights[-1].logs.get(relation)
    if not before:
        return
    if not before.tables and not any(each.has_newest_of(before) for each in (log, *log.tables)):
        # A relation's only table is known by its edges too, since they can show a smaller loss than its rows.
        yield from ([*[None] * len(nights), table] for table in log.tables if table.has_most_of(before))
    yield from ([*[None] * len(nights), table] for table in _old_copies(log, before))
    for table, former in _pairs(log, before):
        if _lacks_rows(table, former, log, before):
            yield _lineage(table, former, nights, relation)
            line = _in_the_place_of(former, nights, relation)
            if _has_an_earlier_end(log, before) and _take_turns(table, former, line):
                yield [*line, table]


def _old_copies(log: Log, before: Log) -> list[Log]:
    """The tables in which the rows of a relation's only table stop, if its later ones are in none.

    New tables crowd some of its rows out of the sample. The rest show how many later ones to expect.
    """
    rows = {row for table in log.tables for row in table.sample}
    found = [at for at, row in enumerate(before.sample) if row in rows][:-_CHANCE_ROWS]
    if len(found) < _FEWEST_ROWS:
        return []
    expected = len(before.sample[found[-1] + 1 :]) * len(found) / (found[-1] - found[0] + 1)
    if expected < _CHANCE_ROWS + _FEWEST_ROWS:
        return []
    return [table for table in log.tables if before.sample[found[-1]] in table.sample]


def _in_the_place_of(former: Log, nights: Sequence[Figures], relation: str) -> list[Log | None]:
    """Each night's table with as many that end later. A table for each day never goes on, but they all do."""
    place = sum(table.end > former.end for table in nights[-1].logs[relation].tables)
    line: list[Log | None] = []
    for night in nights[:-1]:
        tables = night.logs[relation].tables if relation in night.logs else []
        newest_first = sorted(tables, key=lambda table: -table.end)
        line.append(newest_first[place] if place < len(tables) else None)
    # A table for each week has too few days to show its feed's pace.
    earlier = [table for table in nights[-1].logs[relation].tables if table.end < former.start]
    days = sorted({day for table in (*earlier, former) for day in table.days})
    return [*line, former.model_copy(update={"days": days})]


def _take_turns(table: Log, former: Log, line: Sequence[Log | None]) -> bool:
    """Whether tables follow each other in that place. One that a sale has lifted into it was there before."""
    is_another = bool(table.sample) and set(table.sample).isdisjoint(former.sample)
    return is_another or any(earlier.end < former.start for earlier in line if earlier)


def _pairs(log: Log, before: Log) -> list[tuple[Log, Log]]:
    """Each table with the one that it was. Only if none is left over can two have been the same one."""
    rows = {row for table in log.tables for row in table.sample}

    def kinship(pair: tuple[Log, Log]) -> tuple[int, bool, int]:
        """Short windows share no rows. Those whose rows are gone choose first, and by their ends."""
        table, former = pair
        shared = {*table.sample} & {*former.sample}
        return len(shared), rows.isdisjoint(former.sample), -abs(table.end - former.end)

    ranked = sorted(product(log.tables, before.tables), key=kinship, reverse=True)
    pairs: list[tuple[Log, Log]] = []
    for may_share, (table, former) in product((False, True), ranked):
        if not any(table is ours or (former is theirs and not may_share) for ours, theirs in pairs):
            pairs.append((table, former))
    return pairs


def _lineage(table: Log, former: Log, nights: Sequence[Figures], relation: str) -> list[Log | None]:
    """What the table was on each of the nights, and is tonight."""
    line: list[Log | None] = [table, former]
    for later, earlier in pairwise(night.logs.get(relation) for night in reversed(nights)):
        pairs = _pairs(later, earlier) if later and earlier else []
        line.append(next((theirs for ours, theirs in pairs if ours is line[-1]), earlier))
    return line[::-1]


def _lacks_rows(table: Log, former: Log, log: Log, before: Log) -> bool:
    """Whether the table's newest rows are gone, and have not merely moved to another of its relation."""
    if table.goes_on_from(former):
        return False
    kept = set(table.sample)
    lost = set(takewhile(lambda row: row not in kept, reversed(former.sample)))
    elsewhere = {row for other in log.tables if other is not table for row in other.sample}
    # Rows that have come back from another table, and are still in it, are those of an old copy.
    is_copy = 2 * len((kept & elsewhere).difference(former.sample)) > len(kept)
    is_unknown = bool(kept) and all(kept.isdisjoint(other.sample) for other in before.tables)
    # An archive that has given rows to a live table looks the same, but that table goes on.
    goes_on = any(other.lenient_end > former.lenient_end for other in log.tables if lost & {*other.sample})
    is_in_its_stead = table.rows < 2 * former.rows and not goes_on
    has_left_the_archive = is_unknown or is_in_its_stead
    is_older = has_left_the_archive and table.lenient_end < former.start
    has_moved = 2 * len(lost & elsewhere) > len(lost) and not (is_copy or is_older)
    if not lost or kept.isdisjoint(former.sample):  # They are too few to show, or it may be a new table.
        may_be_joined = len(log.tables) < len(before.tables) and (not lost or bool(lost & elsewhere))
        return not (has_moved or may_be_joined) and _has_an_earlier_end(log, before)
    return not has_moved


def _has_an_earlier_end(log: Log, before: Log) -> bool:
    """Whether some table must have gone back, however they are matched. None need if one came or went."""
    theirs = sorted((table.end for table in before.tables), reverse=True)
    ours = sorted((table.lenient_end for table in log.tables), reverse=True)
    kept = theirs[max(len(theirs) - len(ours), 0) :]
    return any(then - now > _SAME_END_SECONDS for then, now in zip(kept, ours, strict=False))


def _staleness(
    tonight: Figures, nights: Sequence[Figures], relation: str, line: Sequence[Log | None] = ()
) -> timedelta | None:
    """A table that seldom gains a row may also lose its newest ones, as when an offer ends."""
    *theirs, ours = (night.only(relation, table) for night, table in zip_longest([*nights, tonight], line))
    behind = lag(ours, theirs[-1])
    if not behind or ends_wrong_dates(ours, theirs):
        return None
    if _may_doubt_the_end(tonight, theirs[-1], nights[-1].only(relation)):
        return None
    log = ours.logs[relation]
    before = theirs[-1].logs[relation]
    if _has_same_edges(ours, theirs[-1]) and log.newest_bins == before.newest_bins:
        return None  # Its dates have only been shifted.
    # It may go on with every run, or only with one of each day.
    days = {
        night.day: its
        for night, its in zip(nights, theirs, strict=True)
        if night.logs and not night.is_refresh
    }
    if _usually_goes_on(relation, theirs) or _usually_goes_on(relation, list(days.values())):
        return behind
    # The few days that a home remembers may be a weekend's, so the log's own dates count too.
    if len(days) >= _FEWEST_NIGHTS and not _keeps_its_pace(before, nights[-1].day):
        return None
    return behind if _lacks_a_stretch(log, before, behind) else None


def _may_doubt_the_end(tonight: Figures, before: Figures, whole: Figures) -> bool:
    """Whether the other's newest rows may still be there, but are among tonight's strays.

    If it is one table, only the `whole` of its relation can be compared with tonight's.
    """
    ours, theirs = tonight.census, before.census
    if not (ours and ours.end and theirs and theirs.end) or ours.end >= theirs.end:
        return False
    theirs = theirs.model_copy(update={"logs": whole.logs})
    return ours.may_reach(theirs) and not lag(tonight, replace(before, census=theirs))


def _keeps_its_pace(log: Log, today: int) -> bool:
    """Whether it has rows on most recent days. If it is dated by the week or the month, those count."""
    pace = min(log.gaps, default=1)
    return 2 * sum(day > today - _RECENT_DAYS * pace for day in log.days) > _RECENT_DAYS


def _lacks_a_stretch(log: Log, before: Log, behind: timedelta) -> bool:
    """Whether last night's log went on from where this one ends. A sale would come after a silence."""
    if log.goes_on_from(before):
        return False
    missing = sum(day > log.lenient_end // _DAY for day in before.days)
    usual_gap = median_low([1, *log.gaps])
    return missing == len(before.days) or max(missing, 1) * usual_gap >= _SLOWEST_STRETCH * behind.days


def _usually_goes_on(relation: str, nights: Sequence[Figures]) -> bool:
    gains = [_goes_on(relation, *step) for step in pairwise(nights)]
    return len(nights) >= _FEWEST_NIGHTS and 2 * sum(gains) > len(gains)


def _goes_on(relation: str, earlier: Figures, later: Figures) -> bool:
    return (
        relation in earlier.logs
        and relation in later.logs
        and (later.logs[relation].lenient_end > earlier.logs[relation].lenient_end)
    )


def are_told_apart_by_dates(line: Sequence[Figures]) -> bool:
    """Whether all the edges of these nights have times, and each night ends clearly after the last."""
    steps = list(pairwise(line))
    return bool(steps) and all(lag(earlier, later) and not _dated_sketch(later) for earlier, later in steps)


def lag(night: Figures, other: Figures) -> timedelta | None:
    """By how much the night's edges end before the other's, if they clearly do."""
    if not (night.census and other.census) or night.census.end is None or other.census.end is None:
        return None
    lenient_end = night.census.lenient_end if night.census.may_reach(other.census) else None
    seconds = other.census.end - (lenient_end or night.census.end)
    return timedelta(seconds=seconds) if seconds > _SAME_END_SECONDS else None


def _sketch(night: Figures) -> bytes:
    return bytes.fromhex(night.census.distinct.sketch) if night.census and night.census.distinct else b""


def _relation_sketch(night: Figures, relation: str) -> bytes:
    distinct = night.census and night.census.distinct
    return bytes.fromhex(distinct.relation_sketches.get(short_name(relation), "")) if distinct else b""


def _long_sketch(night: Figures) -> bytes:
    return bytes.fromhex(night.census.distinct.long_sketch) if night.census and night.census.distinct else b""


def _dated_sketch(night: Figures) -> bytes:
    distinct = night.census and night.census.distinct
    return bytes.fromhex(distinct.dated_sketch) if distinct else b""


def _has_same_edges(one: Figures, other: Figures) -> bool:
    if not (one.census and other.census):
        return False
    return _shared_edges(one, other) == 1 and one.census.edges == other.census.edges


def _has_same_dated_edges(one: Figures, other: Figures) -> bool:
    ours, theirs = ({name: log.rows for name, log in night.logs.items()} for night in (one, other))
    return bool(ours) and ours == theirs and _dated_sketch(one) == _dated_sketch(other)


def _shared_edges(one: Figures, other: Figures) -> float:
    """The distinct edges that both nights have, as a share of those that either has. It is 0 if unknown."""
    ours = _sketch(one)
    theirs = _sketch(other)
    if not (ours and theirs):
        return 0
    return float(sum(map(operator.eq, ours, theirs)) / len(ours))


def _quoted(name: str) -> str:
    return repr(name[:_LONGEST_NAME])
