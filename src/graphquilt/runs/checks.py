"""Whether a night looks wrong beside the run that it would replace.

Each check takes the figures of both runs, and yields a sentence for each one that is out of bounds. It passes
over figures that are not known yet, so the same checks serve while a run is under way and when it ends.
To add a check, add its figure to `Figures`, its limit to `CheckSettings`, and its function to `_CHECKS`.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Final, NamedTuple

from graphquilt.pipeline.facts import Recall
from graphquilt.settings import CheckSettings

_LONGEST_NAME: Final = 60
_STANDARD_ERRORS: Final = 3
"""With unrelated samples, noise alone makes a larger fall on one night in 700. Most nights share theirs."""
_FEWEST_SCORED_EDGES: Final = 100
"""With fewer, the standard error is itself too uncertain to go by."""


@dataclass(frozen=True)
class Figures:
    """What is known of a run so far."""

    edge_rows: int
    nodes: Mapping[str, int] | None = None
    """By type."""
    edges: Mapping[str, int] | None = None
    """By relation."""
    drift: float | None = None
    holdout: Recall | None = None
    continued_no_node: bool = False
    """It was to continue a run, and found none of its own nodes there."""
    started_afresh: bool = False
    """It was to continue a run, and a replan made it start from nothing."""
    other_lineage: bool = False
    """It continues neither the run that it would replace nor a relative of it, so its drift says nothing."""


def concerns(tonight: Figures, last_night: Figures, limits: CheckSettings) -> list[str]:
    return [concern for check in _CHECKS for concern in check(tonight, last_night, limits)]


def _fewer_nodes(tonight: Figures, last_night: Figures, limits: CheckSettings) -> Iterator[str]:
    if tonight.nodes is not None and last_night.nodes is not None:
        for name, before in last_night.nodes.items():
            what = f"nodes of type {name[:_LONGEST_NAME]!r}"
            yield from _shrinkage(what, before, tonight.nodes.get(name, 0), limits)


def _fewer_edges(tonight: Figures, last_night: Figures, limits: CheckSettings) -> Iterator[str]:
    """The total is known from the snapshot, so it gives the first warning."""
    if tonight.edges is None or last_night.edges is None:
        yield from _shrinkage("rows of edges", last_night.edge_rows, tonight.edge_rows, limits)
        return
    for name, before in last_night.edges.items():
        what = f"edges of relation {name[:_LONGEST_NAME]!r}"
        yield from _shrinkage(what, before, tonight.edges.get(name, 0), limits)


def _shrinkage(what: str, before: int, after: int, limits: CheckSettings) -> Iterator[str]:
    lost = before - after
    if lost <= 0 or lost / before <= limits.max_shrink:
        return
    if after == 0:
        yield f"all {before:,} {what} are gone"
    elif lost > limits.ignored_loss:
        allowed = f"{100 * limits.max_shrink:g}% is allowed"
        yield f"{what} fell by {lost / before:.1%}, from {before:,} to {after:,} ({allowed})"


def _drift(tonight: Figures, _: Figures, limits: CheckSettings) -> Iterator[str]:
    """Unrelated vectors have a drift of 1, so that is what a graph of wholly new nodes counts as."""
    if tonight.other_lineage and limits.max_drift < 1:
        yield "it does not follow on from that run, so their vectors are unrelated"
    elif tonight.started_afresh and limits.max_drift < 1:
        yield "it could not continue the previous run, so its vectors are unrelated to that run's"
    elif tonight.continued_no_node and limits.max_drift < 1:
        yield "it has no node in common with the run that it continues"
    elif tonight.drift is not None and tonight.drift > limits.max_drift:
        yield f"the vectors drifted by {tonight.drift:.3f} ({limits.max_drift:g} is allowed)"


def _lower_recall(tonight: Figures, last_night: Figures, limits: CheckSettings) -> Iterator[str]:
    """The fall must be both large enough to matter and too large to be sampling noise."""
    if not (now := _recall(tonight)) or not (before := _recall(last_night)):
        return
    noise = _STANDARD_ERRORS * math.hypot(now.error, before.error)
    if before.value - now.value > (allowed := max(limits.max_recall_loss * before.value, noise)):
        yield (
            f"recall on held-out edges fell from {before.value:.3f} to {now.value:.3f} "
            f"(a fall of {allowed:.3f} is allowed)"
        )


class _Measurement(NamedTuple):
    value: float
    error: float


def _recall(figures: Figures) -> _Measurement | None:
    scored = figures.holdout
    if scored is None or scored.edges < _FEWEST_SCORED_EDGES:
        return None
    return _Measurement(scored.recall or 0, scored.standard_error or 0)


_CHECKS: Final = (_fewer_nodes, _fewer_edges, _drift, _lower_recall)
