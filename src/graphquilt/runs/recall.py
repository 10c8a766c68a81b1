"""Whether a run recommends worse than the one that it would replace, on the edges that both can be asked.

A run's own recall is a mean over whatever its graph holds. So it also moves when a market or a relation
joins, or when an unusual day leaves a window, and none of those is a fault.
"""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple, Self, TypeAlias

from graphquilt.checks.findings import FEWEST_NODES, day_of
from graphquilt.pipeline.facts import DayHits, Foreseen, Holdout, Recall, short_name

_FEWEST_EDGES = 100
_STANDARD_ERRORS = 3
_FEWEST_NEWEST = 20
_FEWEST_SOURCES = 12
"""With fewer, the standard error of a lead is itself too uncertain."""
_ENOUGH_SOURCES = 100
"""The new rows of so many must beat chance, even if no earlier night has.

Those of fewer must then lead by one standard error, if there are `_FEWEST_EDGES`.
"""
_OF_RESERVED = 0.5
"""Reserved rows share their baskets with trained ones, so new rows are expected to have only this share of
their lead."""
_AS_FAR = 2
"""Two exams are alike if one looks up to so many times as far ahead."""
_DAILY_SWING = 0.5
"""Each run has other newest edges, so a sound one may lose this share of their recall."""

_Days: TypeAlias = tuple[list[DayHits], list[DayHits]]
"""One relation's counts of tonight, and of the run before."""


class _Hits(NamedTuple):
    edges: int
    hits: int


class _Comparison(NamedTuple):
    edges: int
    now: float
    then: float
    noise: float

    @classmethod
    def of(cls, ours: Recall, theirs: Recall) -> Self:
        noise = _STANDARD_ERRORS * math.hypot(ours.standard_error or 0, theirs.standard_error or 0)
        return cls(min(ours.edges, theirs.edges), ours.recall or 0, theirs.recall or 0, noise)


def lower_recall(tonight: Holdout, before: Holdout, max_loss: float) -> Iterator[str]:
    """The fall must be both large enough to matter and too large to be sampling noise.

    The days that both runs cover are compared first, and then again with tonight's new days. Rows that have
    expired excuse only a fall that the first comparison shows.
    """
    common = _like_with_like(tonight, before, _common_days)
    whole = _like_with_like(tonight, before, _common_and_new_days)
    if common.edges < _FEWEST_EDGES:
        common = whole = _like_with_like(tonight, before, lambda days: days)
    if common.edges < _FEWEST_EDGES:
        return
    left = _share_left_by_expiry(tonight, before)
    expected = whole.then * (max(common.now / common.then, left) if common.now < common.then else 1)
    for (_, now, then, _), least in (
        (common, min((1 - max_loss) * left * common.then, common.then - common.noise)),
        (whole, min((1 - max_loss) * expected, expected - whole.noise)),
    ):
        if now < least:
            allowed = f"a fall of {then - least:.3f} is allowed"
            yield f"recall on held-out edges fell from {then:.3f} to {now:.3f} ({allowed})"
            return


def lower_forecast(tonight: Holdout, before: Holdout, max_loss: float) -> Iterator[str]:
    """A wrecked day is a small part of the random sample, and all of the newest edges.

    If tonight's exam looks much further ahead, nothing is expected of the edges that lie further off.
    """
    if not (tonight.newest and before.newest):
        return
    ours, theirs = tonight.newest.by_relation, before.newest.by_relation
    near, far = before.newest.days, tonight.newest.days
    comparable = min(_AS_FAR * near / far, 1) if near and far else 1
    relations = sorted(ours.keys() & theirs.keys())
    groups = {"": relations} | {f" of relation {short_name(name)!r}": [name] for name in relations}
    for title, names in groups.items():
        edges, now, then, noise = _forecasts([(ours[name], theirs[name]) for name in names])
        allowed = (1 - comparable) * then + _allowed_fall(comparable * then, noise, max_loss)
        if edges >= _FEWEST_NEWEST and then - now > allowed:
            fall = f"from {then:.3f} to {now:.3f} (a fall of {allowed:.3f} is allowed)"
            yield f"recall on the newest edges{title} fell {fall}"
            return


class Leads(NamedTuple):
    """What the runs so far have shown of each relation's new rows."""

    known: Mapping[str, Foreseen] = {}
    """The lead of the last few nights that could be told from chance, or were found not to beat it."""
    undecided: Mapping[str, Foreseen] = {}
    """That of all the nights since. A small shop needs several."""

    def including(self, night: Mapping[str, Foreseen]) -> Self:
        known, undecided = dict(self.known), dict(self.undecided)
        for name, ours in night.items():
            pooled, theirs = _pooled_lead(undecided.pop(name, None), ours), known.get(name)
            pooled = pooled.model_copy(update={"days": {}})
            if _beats_chance(pooled):
                known[name] = _pooled_lead(theirs if theirs and _beats_chance(theirs) else None, pooled)
            elif pooled.sources >= _ENOUGH_SOURCES or _should_beat_chance(pooled, theirs, 0):
                known[name] = pooled
            else:
                undecided[name] = pooled
        return type(self)(known, undecided)


def lower_foresight(tonight: Mapping[str, Foreseen], before: Leads, max_loss: float) -> Iterator[str]:
    """New rows must beat chance, where there are enough to tell. So must those of each new day."""
    for name, ours in sorted(tonight.items()):
        theirs = before.known.get(name)
        whole = () if _beats_chance(ours) else (ours, _pooled_lead(before.undecided.get(name), ours))
        days = [
            (f" of {day_of(day)}", each.model_copy(update={"reserved": ours.reserved}))
            for day, each in ours.days.items()
        ]
        for when, found in [*(("", each) for each in whole), *days]:
            if not _beats_chance(found) and _should_beat_chance(found, theirs, max_loss):
                lead = f"fell from {theirs.lead:.3f} to" if theirs else "is"
                yield (
                    f"the new rows of relation {name!r}{when} fit their sources no better than each other's: "
                    f"their lead in cosine {lead} {found.lead:.3f}. If they are right, one promote settles "
                    "that, and a max_recall_loss of 1 turns the check off"
                )
                break


def _beats_chance(found: Foreseen) -> bool:
    return _sources(found) >= _FEWEST_SOURCES and found.lead >= _STANDARD_ERRORS * found.standard_error


def _should_beat_chance(ours: Foreseen, known: Foreseen | None, max_loss: float) -> bool:
    """Whether there are enough to tell. An earlier lead shows that, by the limits of `lower_forecast`."""
    shows_nothing = ours.lead < ours.standard_error
    has_many_rows = ours.edges >= _FEWEST_EDGES and ours.sources >= FEWEST_NODES
    if known is None and (ours.sources >= _ENOUGH_SOURCES or (has_many_rows and shows_nothing)):
        return max_loss < 1
    if (theirs := known or _stand_in(ours.reserved)) is None:
        return False
    # A few sources may agree by chance, so their error is at least what so many usually have.
    usual = theirs.standard_error * math.sqrt(_sources(theirs) / _sources(ours))
    seen = ours.standard_error if _sources(ours) > 2 else 0  # Two have no spread.
    noise = _STANDARD_ERRORS * math.hypot(max(seen, usual), theirs.standard_error)
    fall = theirs.lead - max(ours.lead, 0)
    if _sources(ours) < _FEWEST_SOURCES or ours.edges < _FEWEST_NEWEST:
        # They may all have one taste, which leads by nothing. A shuffle leaves each a share of its own rows.
        fall = min(fall, (theirs.cosine - ours.cosine) / (1 - 1 / _sources(ours)))
        if known and not shows_nothing:  # So few have odd days. A stand-in is cautious already.
            noise *= 2
    return fall > _allowed_fall(theirs.lead, noise, max_loss)


def _stand_in(reserved: Foreseen | None) -> Foreseen | None:
    """For an earlier lead, until a night has shown one."""
    if not (reserved and _beats_chance(reserved)):
        return None
    excess = (1 - _OF_RESERVED) * reserved.lead
    return reserved.model_copy(update={"lead": reserved.lead - excess, "cosine": reserved.cosine - excess})


def _sources(found: Foreseen) -> int:
    return found.sources or found.edges


def _pooled_lead(earlier: Foreseen | None, later: Foreseen) -> Foreseen:
    """Earlier nights count for no more than are enough, so they fade."""
    if earlier is None:
        return later
    before = min(_sources(earlier), _ENOUGH_SOURCES)
    share = before / (before + _sources(later))
    return Foreseen(
        edges=earlier.edges + later.edges,
        sources=before + _sources(later),
        lead=round(share * earlier.lead + (1 - share) * later.lead, 4),
        cosine=round(share * earlier.cosine + (1 - share) * later.cosine, 4),
        reserved=later.reserved,
        standard_error=round(
            math.hypot(share * earlier.standard_error, (1 - share) * later.standard_error), 4
        ),
    )


def _allowed_fall(then: float, noise: float, max_loss: float) -> float:
    return max(max(max_loss, _DAILY_SWING) * then, max_loss * then + noise)


def _forecasts(relations: Sequence[tuple[Recall, Recall]]) -> _Comparison:
    """Each relation weighs the same on both nights. A sample with no hit is not taken for an exact one."""
    edges = sum(min(ours.edges, theirs.edges) for ours, theirs in relations)
    now = then = variance = 0.0
    for ours, theirs in relations:
        one = _Comparison.of(ours, theirs)
        rate = (one.now * ours.edges + one.then * theirs.edges) / (ours.edges + theirs.edges)
        by_chance = _STANDARD_ERRORS**2 * rate * (1 - rate) * (1 / ours.edges + 1 / theirs.edges)
        share = one.edges / edges
        now += share * one.now
        then += share * one.then
        variance += share**2 * max(one.noise**2, by_chance)
    return _Comparison(edges, now, then, math.sqrt(variance))


def _like_with_like(tonight: Holdout, before: Holdout, choose: Callable[[_Days], _Days]) -> _Comparison:
    """Both recalls on the chosen days of the relations that both runs have, without an unrelated newcomer."""
    if not (tonight.by_day and before.by_day):
        return _Comparison.of(tonight, before)
    ours = []
    theirs = []
    for relation in sorted(tonight.by_day.keys() & before.by_day.keys()):
        now, then = choose((tonight.by_day[relation], before.by_day[relation]))
        ours.append(_Hits(sum(day.returning_edges for day in now), sum(day.returning_hits for day in now)))
        theirs.append(_Hits(sum(day.edges for day in then), sum(day.hits for day in then)))
    weights = [min(one.edges, other.edges) for one, other in zip(ours, theirs, strict=True)]
    return _Comparison.of(_pooled(ours, weights), _pooled(theirs, weights))


def _common_days(days: _Days) -> _Days:
    """If they have none, as when each night dates all its rows anew, then all the days are compared."""
    now, then = days
    if not (_days(now) and _days(then)):
        return days
    first = max(min(_days(now)), min(_days(then)))
    last = min(max(_days(now)), max(_days(then)))
    if first > last:
        return days
    return (
        [each for each in now if each.day is None or first <= each.day <= last],
        [each for each in then if each.day is None or first <= each.day <= last],
    )


def _common_and_new_days(days: _Days) -> _Days:
    return days[0], _common_days(days)[1]


def _days(counts: list[DayHits]) -> list[int]:
    return [each.day for each in counts if each.day is not None]


def _pooled(relations: Sequence[_Hits], weights: Sequence[int]) -> Recall:
    """Each relation weighs the same on both nights, however much it has grown."""
    recall = 0.0
    variance = 0.0
    for (edges, hits), weight in zip(relations, weights, strict=True):
        if weight:
            share = weight / sum(weights)
            rate = hits / edges
            recall += share * rate
            variance += share * share * rate * (1 - rate) / edges
    return Recall(edges=sum(weights), recall=recall, standard_error=math.sqrt(variance))


def _share_left_by_expiry(tonight: Holdout, before: Holdout) -> float:
    """A window that has lost a peak day has less to learn from, so its recall may fall as its rows did."""
    has_moved = any(
        min(_days(now), default=0) > min(_days(before.by_day.get(relation, [])), default=math.inf)
        for relation, now in tonight.by_day.items()
    )
    return min(tonight.rows / before.rows, 1) if has_moved else 1
