"""A standby reads the receipts while a run goes on, so that it has few left to read if it is elected."""

import threading
from typing import TypeAlias

from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord, StepProgress
from graphquilt.runs.scheduling.finished_step import FinishedStep

Finished: TypeAlias = dict[str, tuple[StepProgress, FinishedStep]]


class ReadAhead:
    """Holds the steps that are complete. Receipts never change, so these cannot go stale."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger, self._lock = ledger, threading.Lock()
        self._by_work_space: dict[str, Finished] = {}

    def refresh(self) -> None:
        """Read the steps that have ended since the last call, and forget the runs that have."""
        runs = self._ledger.queue()
        with self._lock:
            self._by_work_space = {run.work_space: self._caught_up(run) for run in runs}

    def take(self, run: RunRecord) -> Finished:
        """The steps that the run's progress shows to be complete, whether they were read ahead or not."""
        with self._lock:
            self._caught_up(run)
            return self._by_work_space.pop(run.work_space)

    def _caught_up(self, run: RunRecord) -> Finished:
        known = self._by_work_space.setdefault(run.work_space, {})
        for step in self._ledger.progress(run).steps:
            # The receipts are counted again, since the run may have been restarted after we read its record.
            if (
                step.done == step.tasks
                and step.name not in known
                and (finished := FinishedStep.of(step.tasks, self._ledger.receipts(run, step.name)))
            ):
                known[step.name] = step, finished
        return known
