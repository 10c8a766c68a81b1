"""Everything that a driver writes to the catalog about a run.

Each commit is *fenced*, which means that it succeeds only while this driver is still the leader. Each is
also safe to repeat, since a commit that got no answer may or may not have been applied.
"""

import time
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import NamedTuple, Self

from graphquilt.crashpoints import crash_point
from graphquilt.dataflow.tasks import Result, RunSpec
from graphquilt.driver.election import DeposedError, OrderedKey
from graphquilt.errors import BadInputError, GraphquiltError, brief
from graphquilt.inputs.files import FileChangedError
from graphquilt.pipeline.facts import RunFacts
from graphquilt.runs import promotion, receipt_batches, unknown
from graphquilt.runs.ledger import (
    CURRENT,
    HISTORY_ENTRIES,
    LEADER,
    Ledger,
    Stored,
    clock_key,
    history_prefix,
    progress_key,
    run_key,
    timeline_key,
)
from graphquilt.runs.records import HistoryEntry, Progress, Receipt, RunRecord, State, TaskId
from graphquilt.runs.submission import continuing
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import ABSENT, Entry


class End(NamedTuple):
    """How a run should end."""

    state: State
    reason: str | None = None
    exit_code: int = 0
    manifest: Result | None = None
    bad_input: bool = False
    cache: BlobRef | None = None
    file_changed: bool = False

    @classmethod
    def by(cls, error: GraphquiltError) -> Self:
        return cls(
            "failed",
            str(error),
            error.exit_code,
            bad_input=isinstance(error, BadInputError),
            file_changed=isinstance(error, FileChangedError),
        )


class EndedError(Exception):
    """The run is no longer running. It was cancelled, its deadline passed, or we have just concluded it."""

    def __init__(self, state: State) -> None:
        self.state = state


class Recorder:
    """Writes about one start of a run. After a restart, another is needed."""

    def __init__(
        self,
        ledger: Ledger,
        run: RunRecord,
        fence: int,
        *,
        beat: Callable[[], None] = lambda: None,
        blobs: Blobs | None = None,
    ) -> None:
        """`beat` is called while a job of thousands of commits moves on. The `completion` goes to `blobs`."""
        self._beat = beat
        self._blobs = blobs
        self._ledger = ledger
        self._run = run
        self._fence = fence
        self._progress = OrderedKey(progress_key(run))

    def running(self) -> Stored:
        """The run's record as it is now. Raises `EndedError` unless it is running."""
        stored = self._ledger.stored(self._run.id)
        if stored is None or stored.record.space != self._run.space:  # After bad input, an ID is reused.
            raise EndedError("cancelled")
        if stored.record.state != "running":
            raise EndedError(stored.record.state)
        return stored

    def running_on_our_snapshot(self) -> Stored:
        """A run that has failed and been resumed from a new snapshot, unknown to us, must be driven anew."""
        stored = self.running()
        if stored.record.spec.snapshot.listing != self._run.spec.snapshot.listing:
            raise EndedError("failed")
        return stored

    def shut_out_late_receipts(self) -> None:
        """An earlier driver of this term may have a commit on its way, which our fence would let in.

        It expects the progress to be unchanged. So from now on, a partition that has no receipt gets none
        but ours. No task starts before the first progress is written.
        """
        key = progress_key(self._run)
        while entry := self._ledger.catalog.get(key):
            expect = {LEADER: self._fence, key: entry.revision}
            if self._ledger.catalog.commit(expect=expect, put={key: entry.value}):
                return
            self._check_leading()

    def continue_current(self) -> RunRecord:
        """Make a run that has done no work yet continue the run that it would if it were submitted now.

        Another may have ended while this one was queued, and a delay must not change a chain's bits.
        """
        while True:
            stored = self.running()
            run = stored.record
            if not (start := promotion.new_start(self._ledger, run)):
                return run
            expect = {LEADER: self._fence, run_key(start.run.record.id): start.run.revision}
            if not self._ledger.change(stored, expect=expect, **continuing(self._ledger, run, start)):
                self._check_leading()

    def write(
        self, receipts: Sequence[Receipt], history: Sequence[HistoryEntry], progress: Progress | None
    ) -> None:
        """Commit in order, so that the catalog never has a receipt without those of the task's inputs."""
        # Usually everything fits in one commit, and so waits for the catalog's disks only once.
        commits = list(receipt_batches.commits(self._run, receipts)) or [{}]
        if history:
            key = f"{history_prefix(self._run)}{history[0].time:.6f}-{self._fence}"
            commits[0][key] = HISTORY_ENTRIES.dump_json(list(history))
            commits[0][timeline_key(self._run)] = b"%f" % history[-1].time
        if progress:
            commits[-1][progress_key(self._run)] = progress.model_dump_json().encode()
        if receipts:
            crash_point("before-receipts")
        for put in commits:
            self._progress.commit(self._ledger, self._fence, put)
        if receipts:
            crash_point("after-receipts")

    def retract(self, task: TaskId, made_from_it: Sequence[TaskId]) -> None:
        """Take back the receipts of a task and of those that were made from it, the last step first."""
        catalog = self._ledger.catalog
        for put, delete in receipt_batches.retractions(catalog, self._run, [task, *made_from_it]):
            if catalog.commit(expect={LEADER: self._fence}, put=put, delete=delete) is None:
                raise DeposedError
            self._beat()

    def revise(self, spec: RunSpec) -> RunRecord:
        """Change the run's spec, and keep its work."""
        while (stored := self.running_on_our_snapshot()).record.spec != spec:
            crash_point("before-revision")
            if not self._ledger.change(stored, expect={LEADER: self._fence}, spec=spec):
                self._check_leading()
        return stored.record

    def restart(self, spec: RunSpec, code_version: str, why: str) -> RunRecord:
        """Abandon the run's work and keep its snapshot, in one commit."""
        while (stored := self.running_on_our_snapshot()).record.restarts == self._run.restarts:
            crash_point("before-restart")
            fenced = {LEADER: self._fence}
            if not self._ledger.restart(stored, spec, code_version=code_version, why=why, expect=fenced):
                self._check_leading()
            crash_point("after-restart")
        fence = {LEADER: self._fence, run_key(self._run.id): stored.revision}
        self._ledger.delete_earlier_receipts(stored.record, fence)
        return stored.record

    def conclude(self, end: End) -> State:
        """End the run. One compare-and-swap sets its record and, if it is published, makes it current.

        This starts by reading the record, so calling it again settles a commit whose outcome was unknown. It
        returns the state in which the run really ended, which may be "held" or "cancelled" instead.
        """
        while True:
            try:
                stored = self.running_on_our_snapshot() if end.manifest else self.running()
            except EndedError as ended:
                return ended.state
            state = (
                self._complete(stored, end.manifest, end.cache) if end.manifest else self._stop(stored, end)
            )
            if state:
                crash_point("after-publication")
                return state
            self._check_leading()

    def _complete(self, stored: Stored, result: Result, cache: BlobRef | None) -> State | None:
        """Publish a run that has all its vectors, or hold it back. Returns None if the commit failed."""
        pointer = self._ledger.pointer()
        current = pointer.run.record if pointer.run else None
        run = stored.record.changed(
            manifest=result.blobs["manifest"],
            facts=RunFacts.model_validate(result.facts, extra="ignore"),
            cache=cache,
            compared_with=current.id if current else None,
        )
        concerns = promotion.concerns(self._ledger, run, current)
        reason = promotion.reason_to_hold(run, current, concerns)
        completed = Stored(run.changed(**promotion.carried_on(run, current)), stored.revision)
        expect = {LEADER: self._fence, CURRENT: pointer.revision}
        crash_point("before-publication")
        is_first = self._blobs and unknown.store_completion(self._blobs, run)
        if reason is None and self._ledger.publish(completed, expect=expect):
            return "published"
        if reason and self._ledger.hold_back(completed, brief(reason), concerns, expect=expect):
            return "held"
        if self._blobs and is_first:
            unknown.withdraw_completion(self._ledger, self._blobs, run)
        return None

    def _stop(self, stored: Stored, end: End) -> State | None:
        """End a run that has no vectors. Returns None if the commit failed."""
        crash_point("before-publication")
        is_stopped = self._ledger.stop(
            stored,
            end.state,
            brief(end.reason) if end.reason else stored.record.restarted,
            expect={LEADER: self._fence},
            exit_code=end.exit_code,
            bad_input=end.bad_input,
            file_changed=end.file_changed,
        )
        return end.state if is_stopped else None

    def _check_leading(self) -> None:
        """A commit has failed. It is worth trying again only if that was not because of the fence."""
        if not self._ledger.is_leader(self._fence):
            raise DeposedError


def deadline_reason(deadline: float) -> str:
    return f"its deadline of {timedelta(seconds=deadline)} passed; repeat the command to resume it"


class Deadlines:
    """Fails the runs whose deadline has passed.

    No two machines share a monotonic clock. So each leader adds the time that passes on its own clock to a
    total in the catalog, and the next leader carries on from that. Time with no leader is not counted.
    """

    def __init__(self, ledger: Ledger, fence: int, clock: Callable[[], float] = time.monotonic) -> None:
        self._ledger = ledger
        self._fenced = {LEADER: fence}
        self._clock = clock
        self._counted_until = clock()

    def keep_time(self) -> None:
        """Add the time that has passed to every unfinished run that has a deadline, queued ones included."""
        unfinished = self._ledger.unfinished()
        passed = self._clock() - self._counted_until
        self._counted_until += passed
        for stored in unfinished:
            run = stored.record
            if not (deadline := run.terms.deadline):
                continue
            clock = self._ledger.catalog.get(clock_key(run)) or Entry(b"0", ABSENT)
            if (used := float(clock.value) + passed) < deadline:
                # A commit that arrives late must not turn the clock back.
                expect = self._fenced | {run_key(run.id): stored.revision, clock_key(run): clock.revision}
                self._ledger.catalog.commit(expect=expect, put={clock_key(run): b"%f" % used})
            else:
                self._ledger.stop(stored, "failed", deadline_reason(deadline), expect=self._fenced)
