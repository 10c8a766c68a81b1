"""Prometheus metrics about the current run. A cluster's leader serves them, and a command prints them."""

import re
from collections.abc import Iterator
from typing import Final

from prometheus_client import Metric
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from graphquilt.pipeline.facts import Holdout, Recall
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.runs.steps import Steps

_HOLDOUT_FIGURES: Final = {
    "edges": "Held-out edges that the current run was scored on.",
    "recall": "Its Recall@20 on those edges, over the whole catalogue.",
    "popular_recall": "The Recall@20 of ranking by popularity alone.",
    "standard_error": "The sampling error of its recall.",
}


class RunMetrics(Collector):
    """Answers each scrape from the last `refresh`, so that a scrape never waits for the catalog."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._current: RunRecord | None = None
        self._runs: list[RunRecord] = []

    def refresh(self) -> None:
        self._current = Steps(self._ledger).current()
        self._runs = self._ledger.runs()

    def collect(self) -> Iterator[Metric]:
        run = self._current
        queued = sum(other.state == "running" for other in self._runs)
        held = sum(other.awaits_decision and (run is None or other.order > run.order) for other in self._runs)
        yield _gauge("runs_queued", "Runs that are queued or under way.", queued)
        yield _gauge("runs_held", "Held runs that are newer than the current one.", held)
        if run is None or run.facts is None:
            return
        # This is a date, because an age would stand still in a file that is no longer rewritten.
        yield _gauge("current_run_timestamp_seconds", "When its snapshot began.", run.snapshot_cost.started)
        yield _gauge("current_run_nodes", "Nodes of the current run.", run.facts.nodes)
        yield _gauge("current_run_edges", "Rows of edges of the current run.", run.facts.edges)
        if run.reach is not None:
            yield _gauge("current_run_newest_edge_timestamp_seconds", "Its newest edge.", run.reach)
        if step := run.step:
            yield _gauge("current_step_timestamp_seconds", "When its last step was made.", step.made)
            yield _gauge("current_step_rows_set_aside", "Rows that its steps have set aside.", step.set_aside)
        yield _gauge("current_run_forgot", "1 if it forgot, which moves every vector.", run.forgot)
        if run.facts.drift is not None:
            yield _gauge("current_run_drift", "Its drift from the run that it continues.", run.facts.drift)
        if run.facts.holdout is not None:
            yield from _holdout_gauges(run.facts.holdout)


def _holdout_gauges(holdout: Holdout) -> Iterator[Metric]:
    """One gauge for each figure. The series labelled by="all" covers the whole sample."""
    breakdowns: dict[str, dict[str, Recall]] = {"all": {"all": holdout}, **holdout.breakdowns}
    if holdout.newest:
        breakdowns["newest"] = {"all": holdout.newest, **holdout.newest.by_relation}
    for figure, meaning in _HOLDOUT_FIGURES.items():
        gauge = GaugeMetricFamily(f"graphquilt_current_run_holdout_{figure}", meaning, labels=("by", "group"))
        for by, groups in breakdowns.items():
            for group, recall in groups.items():
                if (value := getattr(recall, figure)) is not None:
                    gauge.add_metric((by, _printable(group)), value)
        yield gauge


def _printable(name: str) -> str:
    """A name comes from the input, and the format leaves a terminal's control codes as they are."""
    return re.sub(r"[\x00-\x09\x0b-\x1f\x7f-\x9f]", lambda code: f"\\x{ord(code[0]):02x}", name)


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"graphquilt_{name}", meaning, value)
