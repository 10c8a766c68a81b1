"""Showing a run's progress: a live table on a terminal or in a notebook, and plain lines anywhere else."""

import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from datetime import timedelta
from functools import cache
from typing import Final, NamedTuple

from rich.console import Console
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from graphquilt.errors import UnavailableError, UsageError
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import Progress, RunRecord
from graphquilt.runs.status import StageStatus, concerns, seconds_left, stages, why_queued
from graphquilt.storage.catalog import polling

POLL_SECONDS: Final = 0.5
QUIET_SECONDS: Final = 5.0
"""A wait in the queue is first shown after this long, and a reason that keeps changing only this often."""


class _View(NamedTuple):
    stages: Sequence[StageStatus] = ()
    warnings: Sequence[str] = ()
    waiting_for: str | None = None
    time_left: str = ""


def say(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


@contextmanager
def showing_progress(ledger: Ledger, run: RunRecord) -> Iterator[threading.Thread]:
    """Show the run's progress on standard error, from a thread that ends with the run or with the block."""
    say(f"run {run.id}: {run.spec.snapshot.edge_rows:,} rows of edges, {run.partitions} partition(s)")
    with ExitStack() as stack:
        show = _open_display(stack)
        stop = threading.Event()
        watcher = threading.Thread(target=_watch, args=(ledger, run, show, stop), daemon=True)
        watcher.start()
        stack.callback(watcher.join, POLL_SECONDS)
        stack.callback(stop.set)
        yield watcher


def _open_display(stack: ExitStack) -> Callable[[_View], None]:
    console = Console(stderr=True)
    if console.is_jupyter:
        # Rich's own live display would need ipywidgets, and would be missing from the saved notebook.
        from IPython.display import display

        cell = display(Text(), display_id=True)
        return lambda view: cell.update(_bars(view))
    if sys.stderr.isatty():
        live = stack.enter_context(Live(console=console, auto_refresh=False))
        return lambda view: live.update(_bars(view), refresh=True)
    return _Lines().show


def warning(concern: str) -> str:
    return f"warning: this run will be held, because {concern}"


def _watch(ledger: Ledger, run: RunRecord, show: Callable[[_View], None], stop: threading.Event) -> None:
    view = _View()
    earlier = None
    quiet_until = time.monotonic() + QUIET_SECONDS
    while True:
        is_last = stop.is_set()
        try:
            if earlier is None:
                current = ledger.current()
                earlier = ledger.progress(current) if current else Progress()
            # This is asked first, or a run that ended meanwhile would seem to be waiting in the queue.
            with polling():
                queued = why_queued(ledger, run) if time.monotonic() > quiet_until else None
            run = ledger.run(run.id)
            view = _look(ledger, run, earlier, queued)
        except UnavailableError as error:
            view = view._replace(waiting_for=str(error))
        except UsageError:
            return  # The run has ended, and retention has already taken it.
        show(view)
        if is_last or run.state != "running":
            return
        stop.wait(POLL_SECONDS)


def _look(ledger: Ledger, run: RunRecord, earlier: Progress, queued: str | None) -> _View:
    """The time left is judged by the `earlier` run."""
    progress = ledger.progress(run)
    with_tasks = [stage for stage in stages(run, progress) if stage.tasks]
    if run.state != "running":
        return _View(with_tasks)
    seconds = seconds_left(progress, earlier)
    with polling():
        warnings = [warning(concern) for concern in concerns(ledger, run)]
    return _View(
        stages=with_tasks,
        warnings=warnings,
        waiting_for=queued or progress.waiting_for,
        time_left=f"about {timedelta(seconds=round(seconds))} left" if seconds else "",
    )


def _bars(view: _View) -> Table:
    caption = "\n".join([*view.warnings, view.waiting_for or view.time_left])
    table = Table(box=None, show_header=False, caption=Text(caption))
    for stage in view.stages:
        bar = ProgressBar(stage.tasks, stage.done, width=36)
        table.add_row(stage.name, bar, f"{stage.done}/{stage.tasks}", f"{stage.seconds:.1f} s")
    return table


class _Lines:
    """Prints a line when a stage ends, when something looks wrong, and when the run begins to wait."""

    def __init__(self) -> None:
        self._ended: set[str] = set()
        self._say_once = cache(say)
        self._waiting_for: str | None = None
        self._quiet_until = 0.0

    def show(self, view: _View) -> None:
        for stage in view.stages:
            if stage.done == stage.tasks and stage.name not in self._ended:
                self._ended.add(stage.name)
                cost = f"{stage.tasks:>6} task(s) {stage.seconds:8.1f} s {stage.cpu_seconds:9.1f} CPU s"
                say(f"{stage.name:<9}{cost}   {view.time_left}".rstrip())
        for line in view.warnings:
            self._say_once(line)
        if view.waiting_for != self._waiting_for and time.monotonic() >= self._quiet_until:
            self._waiting_for = view.waiting_for
            if view.waiting_for:
                self._quiet_until = time.monotonic() + QUIET_SECONDS
                say(view.waiting_for)
