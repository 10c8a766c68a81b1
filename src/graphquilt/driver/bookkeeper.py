"""Works behind a schedule: it commits the receipts, and then frees the scratch that they make needless.

The loop's thread takes an immutable `Batch` from the schedule, and a job commits it. No job touches the
schedule, so the order in which the schedule changes its own state does not matter here.
"""

import logging
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Final

from graphquilt.crashpoints import crash_point
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Loop
from graphquilt.driver.recorder import Recorder
from graphquilt.driver.schedule import Batch, Schedule
from graphquilt.errors import UnavailableError
from graphquilt.pipeline.facts import Census
from graphquilt.runs.fitting import check_fit
from graphquilt.runs.records import CENSUS_STEP, Progress
from graphquilt.storage.blobs import BlobRef

log = logging.getLogger(__name__)

COMMIT_SECONDS: Final = 0.25
FREE_SECONDS: Final = 0.1
STORES_FREED_PER_SECOND: Final = 50
"""Each round of deletions costs a request to every store, so a large fleet gets fewer rounds."""


class Bookkeeper:
    """Every method belongs to the loop's thread. What is done in jobs is in `_Committer` and `_delete`."""

    def __init__(self, schedule: Schedule, recorder: Recorder, fleet: Fleet, loop: Loop) -> None:
        self._schedule = schedule
        self._fleet = fleet
        self._loop = loop
        self._committer = _Committer(recorder, fleet)
        self._freeable: list[BlobRef] = []
        """The unneeded blobs of the batches that have been committed."""

    def start(self) -> None:
        """Commit and free in the background, until the loop is closed."""
        self._loop.after(COMMIT_SECONDS, self._commit)
        self._loop.after(FREE_SECONDS, self._free)

    def flush(self, patiently: Callable[[Callable[[], None]], None]) -> None:
        """Commit all that has happened so far, in this thread. Its unneeded blobs are left to retention."""
        self._committer.add(self._schedule.take_batch())
        patiently(self._committer.commit_all)

    def abandon(self) -> None:
        """Commit no more, and outwait a job that still is. Its permits could replace the next run's."""
        self._committer.drop_all()

    def _commit(self) -> None:
        batch = self._schedule.take_batch()

        def on_committed(_: None) -> None:
            self._freeable += batch.unneeded
            self._schedule.note_committed(batch)
            self._loop.after(COMMIT_SECONDS, self._commit)

        self._committer.add(batch)
        self._loop.later(self._committer.commit_all, on_committed)

    def _free(self) -> None:
        # While they waited, some may have been written again to restore others.
        refs = [ref for ref in self._freeable if ref not in self._schedule.backlog.stored_with(ref.digest)]
        self._freeable = []
        pause = FREE_SECONDS + len(self._schedule.dispatcher.machines.fit) / STORES_FREED_PER_SECOND
        self._loop.later(partial(_delete, self._fleet, refs), lambda _: self._loop.after(pause, self._free))


def _delete(fleet: Fleet, refs: list[BlobRef]) -> None:
    """Try once, since the blobs may be needed again by a second try. Retention deletes whatever is left."""
    if refs:
        crash_point("before-freeing")
        with suppress(UnavailableError):
            fleet.blobs.delete(refs)
        crash_point("after-freeing")


class _Committer:
    """Commits batches in the order in which they were added. It is safe to share between threads."""

    def __init__(self, recorder: Recorder, fleet: Fleet) -> None:
        self._recorder = recorder
        self._fleet = fleet
        self._batches = deque[Batch]()
        self._committing = threading.Lock()
        """The last flush of a run may meet a job that is still committing."""
        self._unsaved: frozenset[int] | None = None
        self._progress: Progress | None = None

    def add(self, batch: Batch) -> None:
        self._batches.append(batch)

    def commit_all(self) -> None:
        """This is safe to repeat after an error."""
        with self._committing:
            while self._batches:
                self._commit(self._batches[0])
                self._batches.popleft()

    def drop_all(self) -> None:
        with self._committing:
            self._batches.clear()

    def _commit(self, batch: Batch) -> None:
        fleet = self._fleet
        # Promise 3: a partition loses its permit before it gets its receipt, so it cannot start once saved.
        if batch.unsaved != self._unsaved:
            fleet.permits.post(fleet.ledger, fleet.term.fence, batch.run.work_space, batch.unsaved)
            self._unsaved = batch.unsaved
        if batch.receipts or batch.history or batch.progress != self._progress:
            self._recorder.write(batch.receipts, batch.history, batch.progress)
            self._progress = batch.progress
        for receipt in batch.receipts:
            if receipt.task.step == CENSUS_STEP:  # Only now is it known which relations there are.
                check_fit(fleet.ledger, batch.run, Census.model_validate(receipt.result.facts))
        for _, kind, machine, task in batch.history:
            if kind != "started":
                log.info(kind, extra={"machine": machine, "task": task and str(task)})
