"""Adds up the receipts of one step."""

import bisect
import math

from graphquilt.dataflow.tasks import Step
from graphquilt.runs.records import Receipt, StepProgress


class Tally:
    """One thread adds to it, and any may ask for the progress."""

    def __init__(self, step: Step) -> None:
        self._blank = StepProgress(name=step.name, stage=step.stage, tasks=step.tasks)
        self._durations: list[float] = []
        self._done = self._peak_rss = self._bytes_written = 0
        self.seconds = self._cpu_seconds = self._ended = 0.0
        self._started = math.inf

    def add(self, receipt: Receipt) -> None:
        cost = receipt.cost
        self._done += receipt.result.refusal is None
        self._started = min(self._started, cost.started)
        self._ended = max(self._ended, cost.ended)
        self.seconds += cost.seconds
        self._cpu_seconds += cost.cpu_seconds
        self._peak_rss = max(self._peak_rss, cost.peak_rss)
        self._bytes_written += sum(ref.size for ref in receipt.result.blobs.values())
        bisect.insort(self._durations, cost.seconds)

    def add_redone(self, tasks: int, cpu_seconds: float) -> None:
        sums = {
            "redone": self._blank.redone + tasks,
            "redone_cpu_seconds": self._blank.redone_cpu_seconds + cpu_seconds,
        }
        self._blank = self._blank.model_copy(update=sums)

    def progress(self) -> StepProgress:
        if not self._durations:
            return self._blank
        sums = {
            "done": self._done,
            "started": self._started,
            "ended": self._ended,
            "seconds": self.seconds,
            "cpu_seconds": self._cpu_seconds,
            "median_task_seconds": self._durations[len(self._durations) // 2],
            "max_task_seconds": self._durations[-1],
            "peak_rss": self._peak_rss,
            "bytes_written": self._bytes_written,
        }
        return self._blank.model_copy(update=sums)
