"""Whether a night looks wrong beside the run that it would replace.

Each check takes the figures of both runs, and yields a sentence for each one that is out of bounds. It passes
over figures that are not known yet, so the same checks serve while a run is under way and when it ends.
"""

import math
import operator
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Final, Self

from graphquilt.pipeline.facts import Census, Recall, RunFacts
from graphquilt.settings import CheckSettings

_LONGEST_NAME: Final = 60
_STANDARD_ERRORS: Final = 3
"""With unrelated samples, noise alone makes a larger fall on one night in 700. Most nights share theirs."""
_FEWEST_SCORED_EDGES: Final = 100
"""With fewer, the standard error is itself too uncertain to go by."""
_CLEARLY_MORE_SHARED: Final = 0.05
"""Sound nights share more edges with last night than with any other, so only noise could cross this."""


@dataclass(frozen=True)
class Figures:
    """What is known of a run so far."""

    edge_rows: int
    census: Census | None = None
    holdout: Recall | None = None
    drift: float | None = None
    drift_by_type: Mapping[str, float] = field(default_factory=dict)
    unrelated: str | None = None
    """Why its vectors have nothing to do with those that they would replace, whatever its drift."""

    @classmethod
    def of(cls, facts: RunFacts) -> Self:
        return cls(facts.edges, facts.census, facts.holdout, facts.drift, facts.drift_by_type)


def concerns(
    tonight: Figures, last_night: Figures, limits: CheckSettings, earlier_nights: Sequence[Figures] = ()
) -> list[str]:
    """A change from last night is no concern if it is a return to how one of the `earlier_nights` was.

    Last night may have been the bad one, and it must not hold the good nights after it.
    """
    changes = _changes(tonight, last_night, limits)
    drift = list(_drift(tonight, limits))
    for earlier in earlier_nights:
        if _changes(tonight, earlier, limits) or _changes(earlier, tonight, limits):
            continue
        changes = []
        # Permuted ids change no count, so only the edges themselves can tell which night is the odd one.
        if _shared_edges(tonight, earlier) > _shared_edges(tonight, last_night) + _CLEARLY_MORE_SHARED:
            drift = []
    return changes + drift


def _changes(tonight: Figures, before: Figures, limits: CheckSettings) -> list[str]:
    if tonight.census and before.census:
        found = [
            *_fewer(tonight.census, before.census, limits),
            *_larger_hubs(tonight.census, before.census, limits),
            *_repeats(tonight.census, before.census, limits),
        ]
    else:  # The rows are known from the snapshot, so they give the first warning.
        found = list(_shrinkage("rows of edges", limits, before=before.edge_rows, after=tonight.edge_rows))
    if tonight.holdout and before.holdout:
        found += _lower_recall(tonight.holdout, before.holdout, limits)
    return found


def _fewer(tonight: Census, before: Census, limits: CheckSettings) -> Iterator[str]:
    for kind, count in before.nodes.items():
        what = f"nodes of type {_quoted(kind)}"
        yield from _shrinkage(what, limits, before=count, after=tonight.nodes.get(kind, 0))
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


def _shared_edges(one: Figures, other: Figures) -> float:
    """The distinct edges that both nights have, as a share of those that either has. It is 0 if unknown."""
    if not (one.census and one.census.distinct and other.census and other.census.distinct):
        return 0
    ours = bytes.fromhex(one.census.distinct.sketch)
    theirs = bytes.fromhex(other.census.distinct.sketch)
    return float(sum(map(operator.eq, ours, theirs)) / len(ours))


def _quoted(name: str) -> str:
    return repr(name[:_LONGEST_NAME])
