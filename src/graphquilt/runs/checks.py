"""Whether a night looks wrong beside the run that it would replace. docs/checks.md lists the rules.

Each check takes the figures of those two runs alone, and yields a sentence for each that is out of bounds. It
passes over figures that are not known yet, so the same checks serve while a run is under way and at its end.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from datetime import timedelta
from typing import Final, Self

from graphquilt.checks.findings import (
    EDGES_PER_HUB,
    FEWEST_NODES,
    MOST_TYPES,
    CommonDays,
    ErasedNodes,
    reasons,
)
from graphquilt.pipeline.facts import (
    Census,
    Holdout,
    Hub,
    Moved,
    Renamed,
    RunFacts,
    short_name,
    with_short_names,
)
from graphquilt.runs.recall import Leads, lower_forecast, lower_foresight, lower_recall
from graphquilt.settings import CheckSettings

_LONGEST_NAME: Final = 60
_STANDARD_ERRORS: Final = 3
_MOVED_PER_DRIFT: Final = 0.25
"""The share of a type's settled nodes that may move far, for each unit of `max_drift`."""
_LEAST_COMPARABLE: Final = 0.75
"""With a smaller share of last night's edges, tonight's no longer show how many imprints match by chance."""
_SAME_END_SECONDS: Final = 3600
"""A night that is corrected may lose its last few edges."""


@dataclass(frozen=True)
class Figures:
    """What is known of a run so far."""

    edge_rows: int
    census: Census | None = None
    holdout: Holdout | None = None
    drift: float | None = None
    drift_by_type: Mapping[str, float] = field(default_factory=dict)
    moved: Mapping[str, Moved] = field(default_factory=dict)
    unrelated: str | None = None
    """Why its vectors have nothing to do with those that they would replace, whatever its drift."""
    leads: Leads = field(default_factory=Leads)
    """Those of the runs before it."""

    @classmethod
    def of(cls, facts: RunFacts) -> Self:
        return cls(facts.edges, facts.census, facts.holdout, facts.drift, facts.drift_by_type, facts.moved)


def concerns(tonight: Figures, last_night: Figures, limits: CheckSettings) -> list[str]:
    ours, theirs = tonight.census, last_night.census
    if ours and theirs:
        if ours.has_short_names or theirs.has_short_names:
            ours, theirs = ours.shortened(), theirs.shortened()
        found = [concern for check in _OF_THE_CENSUS for concern in check(ours, theirs, limits)]
        found += lower_foresight(
            ours.foreseen, last_night.leads.including(theirs.foreseen), limits.max_recall_loss
        )
    elif ours or not (theirs and theirs.dated):
        # The snapshot gives the first warning, unless rows may expire.
        found = list(
            _shrinkage("rows of edges", limits, before=last_night.edge_rows, after=tonight.edge_rows)
        )
    else:
        found = []
    if tonight.holdout and last_night.holdout and not tonight.holdout.inherited:
        found += lower_recall(tonight.holdout, last_night.holdout, limits.max_recall_loss)
        found += lower_forecast(tonight.holdout, last_night.holdout, limits.max_recall_loss)
    return [*found, *_drift(tonight, limits)]


def _common_days(tonight: Census, relation: str) -> CommonDays | None:
    """A count that is out of bounds must be so on these days too. Without any, whole runs are compared."""
    overlap = tonight.overlaps.get(short_name(relation))
    return overlap.common if overlap else None


def _expired(tonight: Census, relation: str, kind: str, nodes: int) -> float:
    """Of the relation's `nodes` of that type, the most that can have had only expired rows."""
    common = _common_days(tonight, relation)
    if not common:
        return min(tonight.expired_rows.get(short_name(relation), 0), nodes)
    if not (share := common.expired_nodes.get(short_name(kind))):
        return min(common.expired, nodes) if len(common.expired_nodes) == MOST_TYPES else 0
    sampled = common.sampled_nodes.get(short_name(kind), nodes)
    if sampled < nodes:
        share += _STANDARD_ERRORS * math.sqrt(share * (1 - share) * (1 / sampled - 1 / nodes))
    return min(share, 1) * nodes


def _erased_nodes(tonight: Census, relation: str, kind: str) -> ErasedNodes:
    """There are no more than erased rows. That is all that we know of a type that has gone altogether."""
    rows = _erased(tonight, relation)
    found = tonight.erased.get(short_name(relation), {}).get(short_name(kind))
    most = ErasedNodes(nodes=rows, weight=rows)
    return ErasedNodes(nodes=min(found.nodes, rows), weight=min(found.weight, rows)) if found else most


def _excused(tonight: Census, relation: str, kind: str, nodes: int) -> float:
    return min(_expired(tonight, relation, kind, nodes) + _erased_nodes(tonight, relation, kind).nodes, nodes)


def _erased(tonight: Census, relation: str) -> int:
    """How many rows it lacks because `erase` has named their nodes since the run that it is compared with."""
    names = {relation, short_name(relation)}
    return sum(table.erased.get(name, 0) for table in tonight.tables for name in names)


def _fewer_nodes(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    for kind, count in before.nodes.items():
        expired = sum(
            _excused(tonight, name, kind, each.get(kind, 0)) for name, each in before.connected.items()
        )
        others = before.edges.keys() - before.connected.keys()
        expired = max(expired, tonight.expired_nodes.get(short_name(kind), 0)) + _erased(tonight, "")
        for name in others if tonight.erased else ():
            if short_name(kind) in tonight.erased.get(short_name(name), {}):
                expired += _erased_nodes(tonight, name, kind).nodes
        what = f"nodes of type {_quoted(kind)}"
        yield from _shrinkage(what, limits, before=count, after=tonight.nodes.get(kind, 0), expired=expired)
    for relation, by_type in tonight.connected.items():
        for kind, count in before.connected.get(relation, {}).items():
            what = f"nodes of type {_quoted(kind)} with edges of relation {_quoted(relation)}"
            expired = _excused(tonight, relation, kind, count)
            yield from _shrinkage(what, limits, before=count, after=by_type.get(kind, 0), expired=expired)


def _fewer_edges(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    for relation, count in before.edges.items():
        common = _common_days(tonight, relation)
        if not common or common.rows < (1 - limits.max_shrink) * common.rows_before:
            what = f"edges of relation {_quoted(relation)}"
            yield from _shrinkage(
                what,
                limits,
                before=count,
                after=tonight.edges.get(relation, 0),
                expired=_erased(tonight, relation) + tonight.expired_rows.get(short_name(relation), 0),
            )


def _shrinkage(
    what: str, limits: CheckSettings, *, before: int, after: int, expired: float = 0
) -> Iterator[str]:
    staying = before - expired
    if staying <= after or (staying - after) / staying <= limits.max_shrink:
        return
    if after == 0:
        yield f"all {before:,} {what} are gone"
    elif staying - after > limits.ignored_loss:
        allowed = f"{100 * limits.max_shrink:g}% is allowed"
        yield f"{what} fell by {1 - after / before:.1%}, from {before:,} to {after:,} ({allowed})"


def _larger_hubs(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    """A broken join sends many edges to one id. They are easy to guess, so recall even rises."""
    for relation in sorted(tonight.at_hubs.keys() & before.at_hubs.keys()):
        rows = tonight.edges[relation]
        is_state = short_name(relation) in tonight.states
        share_before = before.at_hubs[relation] / before.edges[relation]
        if common := _common_days(tonight, relation):
            share_before = max(share_before, common.at_hubs_before)
        gain = tonight.at_hubs[relation] / rows - share_before
        if hubs := tonight.hubs.get(short_name(relation)):
            rows_before = before.edges[relation]
            of_all = _gain_of_all(hubs, rows, rows_before, common)
            of_a_few = _gain_of_a_few(hubs, rows, rows_before)
            declared = _declared_turnover(relation, limits) or 0
            gain = max(of_a_few - declared, min(gain, of_all) - (declared if is_state else 0))
        if overlap := tonight.overlaps.get(short_name(relation)):
            gain -= overlap.in_large_orders / rows
        if gain > max(limits.max_hub_gain, limits.ignored_loss / rows, _STANDARD_ERRORS / math.sqrt(rows)):
            yield (
                f"a few nodes have gained {gain:.0%} of all the edges of relation {_quoted(relation)} "
                f"(max_hub_gain allows {100 * limits.max_hub_gain:g}%): if so many of its rows often go to "
                "one node, as to a deal of the day, give the relation a max_turnover"
            )


def _gain_of_a_few(hubs: list[Hub], rows: int, rows_before: int) -> float:
    """The least share of the rows that they have gained. The hubs' sum stays if they take from each other."""
    growth = max(rows / rows_before, 1)
    surely = [
        max(
            hub.edges
            - max(growth * hub.before, rows / EDGES_PER_HUB)
            - _STANDARD_ERRORS * math.sqrt(hub.edges),
            0,
        )
        for hub in hubs
    ]
    return sum(sorted(surely)[1 - FEWEST_NODES :]) / rows


def _gain_of_all(hubs: list[Hub], rows: int, rows_before: int, common: CommonDays | None) -> float:
    """The most that they have gained. The hubs' sum rises with no gain if the relation shrinks."""
    kept = min((common.rows_before + max(rows - common.rows, 0)) / rows_before, 1) if common else 1
    return sum(max(hub.edges - kept * hub.before, 0) for hub in hubs) / rows


def _repeats(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    """Whether a relation has far fewer distinct edges than so many rows would have had before."""
    if tonight.distinct is None or before.distinct is None:
        return
    for relation, rows in tonight.edges.items():
        if not rows or not (rows_before := before.edges.get(relation)):
            continue
        if relation not in tonight.distinct.by_relation or relation not in before.distinct.by_relation:
            continue  # A census had no room for it.
        growth = rows / rows_before
        noise = math.hypot(
            tonight.distinct.error(relation, rows), growth * before.distinct.error(relation, rows_before)
        )
        estimates = [
            (tonight.distinct.by_relation[relation], growth * before.distinct.by_relation[relation], noise)
        ]
        if common := _common_days(tonight, relation):  # An edge that recurs at another time is no repeat.
            if not common.distinct_before:
                continue
            share_before = common.distinct_before / max(rows_before - common.expired, common.distinct_before)
            if common.distinct / rows >= (1 - limits.max_shrink) * share_before:
                continue
            # The sample of the whole graph may have none of a small relation.
            if share := common.sampled_share:
                expected = rows * min(share_before, common.distinct_before / common.rows_before)
                noise = math.sqrt(
                    (expected**2 / common.distinct_before + common.distinct) * (1 - share) / share
                )
                estimates.append((common.distinct, expected, noise))
        for found, expected, noise in estimates:
            if expected - found > max(
                limits.max_shrink * expected, limits.ignored_loss, _STANDARD_ERRORS * noise
            ):
                yield (
                    f"the rows of relation {_quoted(relation)} repeat each other: "
                    f"the distinct ones fell from {expected / rows:.0%} to {found / rows:.0%}"
                )
                break


def is_a_feed(relation: str, limits: CheckSettings) -> bool:
    """If all of a relation's rows may go, then none need come."""
    return _declared_turnover(relation, limits) != 1


def _declared_turnover(relation: str, limits: CheckSettings) -> float | None:
    return with_short_names(limits.max_turnover).get(short_name(relation))


def _dated_rows(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    """A lost day, or an old copy of one feed, hides behind the others in every other count."""
    for relation in tonight.edges:
        declared = _declared_turnover(relation, limits)
        may_go = (limits.max_shrink if declared is None else declared) == 1
        if overlap := tonight.overlaps.get(short_name(relation)):
            yield from reasons(overlap, _quoted(relation), declared, limits)
        elif not may_go and (behind := _behind(tonight, before, short_name(relation))):
            yield f"a table's newest edge of relation {_quoted(relation)} is older than before, by {behind}"


def _behind(tonight: Census, before: Census, relation: str) -> timedelta | None:
    """All that can be asked of a run without counts of its days: it is of 0.4, or the blob is lost."""
    ours, theirs = tonight.dated.get(relation), before.dated.get(relation)
    if not (ours and theirs):
        return None
    ends = [(ours.end, theirs.end)]
    if len(ours.tables) == len(theirs.tables):
        ends += zip(*(sorted(table.end for table in log.tables) for log in (ours, theirs)), strict=True)
    seconds = max(then - now for now, then in ends)
    return timedelta(seconds=seconds) if seconds > _SAME_END_SECONDS else None


def _lost_nodes(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    """Ids from the wrong column change no count, and leave no node that could drift."""
    for relation, by_type in tonight.survivors.items():
        declared = _declared_turnover(relation, limits)
        allowed = limits.max_shrink if declared is None else declared
        for kind, survivors in by_type.items():
            staying = 1 - _expired(tonight, relation, kind, survivors.nodes_before) / survivors.nodes_before
            staying -= _erased_nodes(tonight, relation, kind).weight / survivors.weight_before
            least = (1 - allowed) * staying
            is_noise = (
                survivors.weight
                and (staying - survivors.share) * survivors.nodes_before <= limits.ignored_loss
            )
            if survivors.share < least and not is_noise and kind not in tonight.other_kind_of_id:
                yield (
                    f"of the nodes of type {_quoted(kind)} that had edges of relation {_quoted(relation)}, "
                    f"only {survivors.share:.0%} still have any ({least:.0%} must): have their ids changed? "
                    "If so many always go, give the relation a max_turnover under [checks]"
                )


def _other_ids(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    """If only a few ids are wrong, no more nodes are lost or drift than on a sound night."""
    if limits.max_drift >= 1:
        return
    for kind in tonight.other_kind_of_id:
        yield f"the ids of type {_quoted(kind)} have changed between integers and strings"
    for relation, ids in tonight.misplaced.items():
        if ids.misplaced >= 2 * FEWEST_NODES and ids.misplaced / ids.new > ids.usual + 1 / 2:
            yield (
                f"of {ids.new:,} sampled ids that are new at one end of relation {relation!r}, "
                f"{ids.misplaced:,} are old ids of the other end: are its columns swapped? "
                "If not, promote the run"
            )
    allowed = f"(max_renamed allows {100 * limits.max_renamed:g}%)"
    for relation, edges in tonight.edges.items():
        if (overlap := tonight.overlaps.get(short_name(relation))) and (rewritten := overlap.rewritten):
            share = min(rewritten.rows / max(rewritten.sampled, 1), 1)
            if rewritten.nodes >= FEWEST_NODES and share > limits.max_renamed:
                what = f"{share:.1%} of the rows of relation {_quoted(relation)}"
                yield f"{what} have another id at one end {allowed}"
                continue
        if edges < _LEAST_COMPARABLE * before.edges.get(relation, 0):
            continue
        for kind, renamed in tonight.renamed.get(relation, {}).items():
            if _is_beyond_chance(renamed) and renamed.share > limits.max_renamed:
                yield (
                    f"about {renamed.share:.1%} of the nodes of type {_quoted(kind)} have the very edges of "
                    f"relation {_quoted(relation)} that another id had {allowed}"
                )


def _is_beyond_chance(renamed: Renamed) -> bool:
    """Where nodes often have the same neighbours, one may have what another has just lost.

    That happens up to twice as often as two nodes gain the same new imprint, however many never change.
    """
    by_chance = 2 * max(renamed.shared * (1 - renamed.kept / renamed.sampled), renamed.newly_shared)
    noise = math.sqrt(by_chance + 4 * renamed.newly_shared)
    return renamed.passed >= by_chance + max(_STANDARD_ERRORS * noise, FEWEST_NODES)


_OF_THE_CENSUS: Final = (
    _fewer_nodes,
    _fewer_edges,
    _larger_hubs,
    _repeats,
    _dated_rows,
    _lost_nodes,
    _other_ids,
)


def _drift(tonight: Figures, limits: CheckSettings) -> Iterator[str]:
    """Unrelated vectors have a drift of 1, so that is what they count as."""
    if tonight.unrelated and limits.max_drift < 1:
        yield tonight.unrelated
        return
    allowed = _allowing_for_expiry(limits.max_drift, tonight.census)
    if tonight.drift is not None and tonight.drift > allowed:
        yield f"the vectors drifted by {tonight.drift:.3f} ({allowed:.3g} is allowed)"
        return
    for kind, drift in tonight.drift_by_type.items():
        allowed = _allowing_for_expiry(limits.max_drift, tonight.census, kind)
        if drift > allowed:
            yield f"the vectors of type {_quoted(kind)} drifted by {drift:.3f} ({allowed:.3g} is allowed)"
        elif kind in tonight.moved and limits.max_drift < 1:
            # If only some of a type's ids are permuted, the others hide that in the mean.
            moved = tonight.moved[kind]
            allowed = _allowing_for_expiry(_MOVED_PER_DRIFT * limits.max_drift, tonight.census, kind)
            if moved.far > max(allowed * moved.sampled, limits.ignored_loss):
                yield (
                    f"of the nodes of type {_quoted(kind)} that had several edges, "
                    f"{moved.far / moved.sampled:.0%} have drifted far from where they were "
                    f"({allowed:.1%} is allowed)"
                )


def _allowing_for_expiry(limit: float, tonight: Census | None, kind: str | None = None) -> float:
    """The share of the nodes whose rows have expired may go anywhere, and the limit is for the others."""
    if tonight is None:
        return limit
    expired = rows = 0
    for relation, by_type in tonight.connected.items():
        if kind is None or short_name(kind) in with_short_names(by_type):
            common = _common_days(tonight, relation)
            expired += common.expired if common else 0
            rows += common.expired + common.rows_before if common else tonight.edges[relation]
    return limit + max(1 - limit, 0) * expired / max(rows, 1)


def _quoted(name: str) -> str:
    return repr(name[:_LONGEST_NAME])
