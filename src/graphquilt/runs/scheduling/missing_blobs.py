"""Times how long each blob has been missing, so that the run knows when to stop waiting for it.

Every blob has its own clock. With one clock for all, a steady trickle of unrelated misses, such as one worker
with a bad network link produces, would look like a single long outage.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from graphquilt.runs.records import TaskId


@dataclass
class _Absence:
    first_noticed: float
    last_noticed: float
    workers: set[str] = field(default_factory=set)


class MissingBlobs:
    """Blobs are named by their digests. `patience` is how many seconds each is waited for."""

    def __init__(self, patience: float) -> None:
        self._patience = patience
        self._absences: dict[str, _Absence] = {}
        self._missed_by_task: dict[TaskId, set[str]] = {}

    def missed(self, task: TaskId, worker: str, digests: Collection[str], now: float) -> None:
        """Note that an attempt at this task could not read these blobs."""
        self._missed_by_task.setdefault(task, set()).update(digests)
        for digest in digests:
            self._note(digest, now).workers.add(worker)

    def succeeded(self, task: TaskId) -> None:
        """The task has read its inputs, so the blobs that it missed earlier are there after all."""
        self.found(self._missed_by_task.pop(task, ()))

    def found(self, digests: Iterable[str]) -> None:
        for digest in digests:
            self._absences.pop(digest, None)

    def is_overdue(self, digest: str, now: float) -> bool:
        """Note that the blob is still missing, and say whether our patience with it has run out."""
        return now - self._note(digest, now).first_noticed >= self._patience

    def missed_on(self, digest: str) -> set[str]:
        """The workers that could not read this missing blob."""
        return self._absences[digest].workers

    def _note(self, digest: str, now: float) -> _Absence:
        absence = self._absences.get(digest)
        # If nobody has missed it for a long time, it may have been back in between.
        if absence is None or now - absence.last_noticed > self._patience / 3:
            absence = self._absences[digest] = _Absence(now, now)
        absence.last_noticed = now
        return absence
