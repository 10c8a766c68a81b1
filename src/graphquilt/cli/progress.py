"""Showing a run's progress: a live table on a terminal, and plain lines anywhere else."""

import sys
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from datetime import timedelta
from typing import Final, NamedTuple

from rich.console import Console
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from graphquilt.errors import UnavailableError, UsageError
from graphquilt.pipeline.facts import Holdout
from graphquilt.runs.exporting.records import ExportStatus
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import Progress, RunRecord
from graphquilt.runs.status import RunStatus, StageStatus, concerns, seconds_left, stages, why_queued

POLL_SECONDS: Final = 0.5
QUIET_SECONDS: Final = 5.0
"""A wait in the queue is first shown after this long, and a reason that keeps changing only this often."""


class _View(NamedTuple):
    stages: list[StageStatus]
    waiting_for: str | None
    seconds_left: float | None
    concerns: Sequence[str]

    @property
    def time_left(self) -> str:
        return f"about {timedelta(seconds=round(self.seconds_left))} left" if self.seconds_left else ""


def say(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


@contextmanager
def showing_progress(ledger: Ledger, run: RunRecord) -> Iterator[threading.Thread]:
    """Show the run's progress on standard error, from a thread that ends with the run or with the block."""
    say(f"run {run.id}: {run.spec.snapshot.edge_rows:,} rows of edges, {run.partitions} partition(s)")
    with ExitStack() as stack:
        show: Callable[[_View], None] = _Lines().show
        if sys.stderr.isatty():
            live = stack.enter_context(Live(console=Console(stderr=True), auto_refresh=False))

            def show(view: _View) -> None:
                live.update(_bars(view), refresh=True)

        stop = threading.Event()
        watcher = threading.Thread(target=_watch, args=(ledger, run, show, stop), daemon=True)
        watcher.start()
        stack.callback(watcher.join, POLL_SECONDS)
        stack.callback(stop.set)
        yield watcher


def print_status(status: RunStatus) -> None:
    saved = sum(partition.saved for partition in status.partitions)
    errors = [p.alignment_error for p in status.partitions if p.alignment_error is not None]
    print(f"run {status.run_id}: {status.state}" + (f" ({status.reason})" if status.reason else ""))
    if status.state == "running":
        for concern in status.concerns:
            print(_warning(concern))
    if status.digest:
        print(f"{status.nodes:,} nodes, {status.edges:,} edges, digest {status.digest}")
    if status.holdout:
        print(_describe_holdout(status.holdout))
    for export in status.exports:
        print(_describe_export(export))
    allowed = status.settings.max_alignment_error
    worst = f"; worst alignment error {max(errors):.3f} of {allowed} allowed" if errors else ""
    print(f"{saved} of {len(status.partitions)} partition(s) saved{worst}\n")
    rows = [
        {"stage": s.name, "tasks": f"{s.done}/{s.tasks}", "seconds": s.seconds, "cpu_seconds": s.cpu_seconds}
        for s in status.stages
        if s.tasks
    ]
    print_table(rows)
    for stage in status.stages:
        if stage.note:
            print(f"\n{stage.name}: {stage.note}")


def _describe_holdout(holdout: Holdout) -> str:
    if not holdout.edges:
        return f"not scored on held-out edges: {holdout.note}"
    return (
        f"Recall@20 on {holdout.edges:,} held-out edges: {holdout.recall:.3f} "
        f"(standard error {holdout.standard_error:.3f}), and {holdout.popular_recall:.3f} by popularity alone"
    )


def _describe_export(export: ExportStatus) -> str:
    reason = f" ({export.reason})" if export.reason else ""
    line = f"export to {export.options.place}: {export.state}{reason}"
    if not export.done:
        return line
    shards = f"{export.done:,} of {export.tasks:,} shards"
    return f"{line}; {shards}, {export.bytes / 1e6:,.1f} MB in {export.seconds:,.1f} s"


def print_table(rows: Sequence[Mapping[str, object]]) -> None:
    table = Table(*(name.replace("_", " ") for row in rows[:1] for name in row), box=None, pad_edge=False)
    for row in rows:
        table.add_row(*(Text(_cell(value)) for value in row.values()))
    Console(width=None if sys.stdout.isatty() else 1000).print(table)


def _cell(value: object) -> str:
    if value is None or isinstance(value, bool):
        return "*" if value else ""
    return f"{value:,.1f}" if isinstance(value, float) else str(value)


def _warning(concern: str) -> str:
    return f"warning: this run will be held, because {concern}"


def _watch(ledger: Ledger, run: RunRecord, show: Callable[[_View], None], stop: threading.Event) -> None:
    view, earlier, quiet_until = _View([], None, None, ()), None, time.monotonic() + QUIET_SECONDS
    while True:
        last = stop.is_set()
        try:
            if earlier is None:
                current = ledger.current()
                earlier = ledger.progress(current) if current else Progress()
            run = ledger.run(run.id)
            last = last or run.state != "running"
            view = _look(ledger, run, None if last else earlier)
            if not last and time.monotonic() > quiet_until:
                view = view._replace(waiting_for=why_queued(ledger, run) or view.waiting_for)
        except UnavailableError as error:
            view = view._replace(waiting_for=str(error))
        except UsageError:
            return  # The run has ended, and retention has already taken it.
        show(view)
        if last:
            return
        stop.wait(POLL_SECONDS)


def _look(ledger: Ledger, run: RunRecord, earlier: Progress | None) -> _View:
    """Read the run's progress. The time left is judged by the `earlier` run, and is omitted without one."""
    progress = ledger.progress(run)
    return _View(
        stages=[stage for stage in stages(run, progress) if stage.tasks],
        waiting_for=progress.waiting_for if run.state == "running" else None,
        seconds_left=seconds_left(progress, earlier) if earlier else None,
        concerns=concerns(ledger, run) if run.state == "running" else (),
    )


def _bars(view: _View) -> Table:
    caption = "\n".join([*map(_warning, view.concerns), view.waiting_for or view.time_left])
    table = Table(box=None, show_header=False, caption=Text(caption))
    for stage in view.stages:
        bar = ProgressBar(stage.tasks, stage.done, width=36)
        table.add_row(stage.name, bar, f"{stage.done}/{stage.tasks}", f"{stage.seconds:.1f} s")
    return table


class _Lines:
    """Prints a line when a stage ends, when something looks wrong, and when the run waits for something
    new.
    """

    def __init__(self) -> None:
        self._ended: set[str] = set()
        self._warned: set[str] = set()
        self._waiting_for: str | None = None
        self._quiet_until = 0.0

    def show(self, view: _View) -> None:
        for stage in view.stages:
            if stage.done == stage.tasks and stage.name not in self._ended:
                self._ended.add(stage.name)
                cost = f"{stage.tasks:>6} task(s) {stage.seconds:8.1f} s {stage.cpu_seconds:9.1f} CPU s"
                say(f"{stage.name:<9}{cost}   {view.time_left}".rstrip())
        for concern in view.concerns:
            if concern not in self._warned:
                self._warned.add(concern)
                say(_warning(concern))
        if view.waiting_for is None:
            self._waiting_for, self._quiet_until = None, 0.0
        elif view.waiting_for != self._waiting_for and time.monotonic() >= self._quiet_until:
            self._waiting_for, self._quiet_until = view.waiting_for, time.monotonic() + QUIET_SECONDS
            say(view.waiting_for)
