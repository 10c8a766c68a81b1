"""One self-contained page about a run, whether it is still going or has ended in any way."""

import os
from collections.abc import Sequence
from datetime import UTC, datetime
from importlib import resources
from typing import NamedTuple

import jinja2
import matplotlib as mpl

from graphquilt.evaluation.scores import MEANINGS, RING_MEANING, evaluate
from graphquilt.home import Home
from graphquilt.pipeline.facts import Recall
from graphquilt.pipeline.published import read_preview
from graphquilt.reading.pin import connected
from graphquilt.reading.run import Run
from graphquilt.report import charts
from graphquilt.runs import promotion
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import HistoryEntry, RunRecord
from graphquilt.runs.status import RunStatus, status

_MOST_INCIDENTS = 200


class _Count(NamedTuple):
    what: str
    before: int
    now: int


class _Comparison(NamedTuple):
    run_id: str
    counts: list[_Count]
    holdout: Recall | None


def report(home: str | os.PathLike[str], run_id: str | None = None, truth: str | None = None) -> str:
    """Return the page's HTML. A complete run is also scored against the graph `truth`, if one is given."""
    with connected(Home(home)) as (ledger, _):
        state = status(ledger, run_id)
        record = ledger.run(state.run_id)
        history, comparison = ledger.history(record), _compare(ledger, record)
    retries = _retries(history)
    takeovers = [incident for incident in history if incident.kind == "coordinator"][1:]
    troubles = [incident for incident in history if incident.kind in ("failed", "raced", "worker lost")]
    manifest = preview = evaluation = None
    with mpl.rc_context(charts.STYLE):
        images = _charts(state, history, retries)
        if state.digest:
            with Run(home, state.run_id) as run:
                manifest, preview = run.manifest, _preview(run)
                evaluation = evaluate(run, truth) if truth else None
    return _template().render(
        run=state,
        comparison=comparison,
        images=images,
        preview=preview,
        types=manifest.types if manifest else (),
        evaluation=evaluation,
        meanings=MEANINGS,
        ring_meaning=RING_MEANING,
        retries=len(retries),
        lost=sum(incident.kind == "worker lost" for incident in history),
        incidents=sorted(troubles + takeovers, key=lambda incident: incident.time),
        most_incidents=_MOST_INCIDENTS,
    )


def _compare(ledger: Ledger, run: RunRecord) -> _Comparison | None:
    """Compare the run with the one that it replaced or would have replaced, if that is still kept."""
    other_id = run.compared_with or run.continues
    if other_id is None or (other := ledger.stored(other_id)) is None:
        return None
    ours, theirs = promotion.comparison(ledger, run, other.record)
    counts = [_Count("rows of edges", theirs.edge_rows, ours.edge_rows)]
    if theirs.census and ours.census:
        nodes = ("nodes", theirs.census.nodes, ours.census.nodes)
        edges = ("edges", theirs.census.edges, ours.census.edges)
        for unit, before, now in (nodes, edges):
            names = sorted({*before, *now})
            counts += [_Count(f"{name} {unit}", before.get(name, 0), now.get(name, 0)) for name in names]
    return _Comparison(other.record.id, counts, theirs.holdout)


def _retries(history: Sequence[HistoryEntry]) -> list[HistoryEntry]:
    """Every start of a task after its first."""
    starts = [incident for incident in history if incident.kind in ("started", "raced")]
    first = {incident.task: incident for incident in reversed(starts)}
    return [incident for incident in starts if incident is not first[incident.task]]


def _charts(
    state: RunStatus, history: Sequence[HistoryEntry], retries: Sequence[HistoryEntry]
) -> dict[str, str]:
    images = {"timeline": charts.timeline(state, history, retries)}
    if any(partition.nodes for partition in state.partitions):
        images["sizes"] = charts.sizes(state.partitions)
    if any(partition.errors for partition in state.partitions):
        images["errors"] = charts.alignment_errors(state.partitions, state.settings.max_alignment_error)
    return images


def _preview(run: Run) -> str | None:
    partitions, before, after = read_preview(run.blobs, run.manifest)
    return charts.before_and_after(partitions, before, after) if len(partitions) > 2 else None


def _template() -> jinja2.Template:
    pages = jinja2.Environment(
        autoescape=True, undefined=jinja2.StrictUndefined, trim_blocks=True, lstrip_blocks=True
    )
    pages.filters |= {
        "count": lambda number: "-" if number is None else f"{number:,}",
        "score": lambda number: "-" if number is None else f"{number:.3f}",
        "duration": _duration,
        "moment": lambda time: f"{datetime.fromtimestamp(time, UTC):%Y-%m-%d %H:%M} UTC",
    }
    return pages.from_string(resources.files(__package__).joinpath("report.html").read_text("utf-8"))


def _duration(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.1f} s"
    return f"{seconds / 60:.1f} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"
