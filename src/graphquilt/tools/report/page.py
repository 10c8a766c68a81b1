"""One self-contained page about a run, whether it is still going or has ended in any way."""

import os
from collections import Counter
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime

import jinja2

from graphquilt.home import Home
from graphquilt.pin import connected
from graphquilt.pipeline.facts import Holdout, Recall
from graphquilt.reader import Run
from graphquilt.runs import promotion
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import HistoryEntry, RunRecord
from graphquilt.runs.status import chosen_run, status
from graphquilt.tools.evaluation import MEANINGS, RING_MEANING, evaluate

_MOST_INCIDENTS = 200


def report(home: str | os.PathLike[str], run_id: str | None = None, truth: str | None = None) -> str:
    """Return the page's HTML. A complete run is also scored against the graph `truth`, if one is given."""
    with connected(Home(home)) as (ledger, blobs):
        state = status(ledger, chosen_run(ledger, run_id, blobs).night)
        record = ledger.run(state.run_id)
        history = ledger.history(record)
        comparison = _compare(ledger, record)
        holdouts = _earlier_holdouts(ledger, record) | {record.id: state.holdout}
    evaluation = None
    if truth and state.digest:
        with Run(home, state.run_id) as run:
            evaluation = evaluate(run, truth)
    takeovers = [incident for incident in history if incident.kind == "coordinator"][1:]
    troubles = [incident for incident in history if incident.kind in ("failed", "raced", "worker lost")]
    return _template().render(
        run=state,
        comparison=comparison,
        holdouts=_scored(holdouts),
        forecasts=_scored({night: holdout.newest for night, holdout in holdouts.items() if holdout}),
        census=record.facts and record.facts.census,
        evaluation=evaluation,
        meanings=MEANINGS,
        ring_meaning=RING_MEANING,
        retries=_retries(history),
        incidents=sorted(troubles + takeovers, key=lambda incident: incident.time),
        most_incidents=_MOST_INCIDENTS,
    )


def _earlier_holdouts(ledger: Ledger, run: RunRecord) -> dict[str, Holdout | None]:
    """The scores of the nights that led up to this run, as far back as the ledger remembers."""
    holdouts = {}
    for run_id, facts in ledger.nights().items():
        holdouts[run_id] = facts.holdout
        if run_id == run.compared_with:
            return holdouts
    return {}


def _scored(nights: Mapping[str, Recall | None]) -> dict[str, Recall]:
    return {run_id: score for run_id, score in nights.items() if score and score.edges}


def _compare(ledger: Ledger, run: RunRecord) -> dict[str, object] | None:
    """Compare the run with the one that it replaced or would have replaced, if that is still kept."""
    other_id = run.compared_with or run.continues
    if other_id is None or (other := ledger.stored(other_id)) is None:
        return None
    ours, theirs = promotion.comparison(ledger, run, other.record)
    counts = [("rows of edges", theirs.edge_rows, ours.edge_rows)]
    if theirs.census and ours.census:
        is_short = theirs.census.has_short_names or ours.census.has_short_names
        for unit in ("nodes", "edges"):
            before = Counter(getattr(theirs.census.shortened() if is_short else theirs.census, unit))
            now = Counter(getattr(ours.census.shortened() if is_short else ours.census, unit))
            counts += [(f"{name} {unit}", before[name], now[name]) for name in sorted({*before, *now})]
    return {"run_id": other_id, "counts": counts}


def _retries(history: Sequence[HistoryEntry]) -> list[HistoryEntry]:
    """Every start of a task after its first."""
    starts = [incident for incident in history if incident.kind in ("started", "raced")]
    first = {incident.task: incident for incident in reversed(starts)}
    return [incident for incident in starts if incident is not first[incident.task]]


def _template() -> jinja2.Template:
    pages = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__, "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    pages.filters |= {
        "count": lambda number: "-" if number is None else f"{number:,}",
        "score": lambda number: "-" if number is None else f"{number:.3f}",
        "share": lambda part, whole: f"{part / (whole or 1):.3%}",
        "duration": _duration,
        "moment": lambda time: f"{datetime.fromtimestamp(time, UTC):%Y-%m-%d %H:%M} UTC",
    }
    return pages.get_template("report.html")


def _duration(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.1f} s"
    return f"{seconds / 60:.1f} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"
