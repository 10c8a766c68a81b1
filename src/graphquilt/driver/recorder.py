"""Everything that a driver writes to the catalog about a run.

Each commit is *fenced*, which means that it succeeds only while this driver is still the leader. Each is
also safe to repeat, since a commit that got no answer may or may not have been applied.
"""

import time
from collections.abc import Callable, Mapping, Sequence
from datetime import datetime, timedelta
from typing import Any, NamedTuple, Self, cast

from graphquilt.crashpoints import crash_point
from graphquilt.dataflow.tasks import Result, RunSpec
from graphquilt.driver.election import DeposedError
from graphquilt.errors import BadInputError, GraphquiltError, RefusedError, brief
from graphquilt.pipeline.facts import RunFacts
from graphquilt.runs import promotion, receipt_batches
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
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import HistoryEntry, Progress, Receipt, RunRecord, State
from graphquilt.runs.submission import continuing


class End(NamedTuple):
    """How a run should end."""

    state: State
    reason: str | None = None
    exit_code: int = 0
    manifest: Result | None = None
    bad_input: bool = False

    @classmethod
    def by(cls, error: GraphquiltError) -> Self:
        return cls("failed", str(error), error.exit_code, bad_input=isinstance(error, BadInputError))


class EndedError(Exception):
    """The run is no longer running. It was cancelled, its deadline passed, or we have just concluded it."""

    def __init__(self, state: State) -> None:
        self.state = state


class Recorder:
    """Writes about one start of a run. After a restart, another is needed."""

    def __init__(self, ledger: Ledger, run: RunRecord, fence: int) -> None:
        self._ledger = ledger
        self._run = run
        self._fence = fence

    def running(self) -> Stored:
        """The run's record as it is now. Raises `EndedError` unless it is running."""
        stored = self._ledger.stored(self._run.id)
        if stored is None or stored.record.space != self._run.space:  # After bad input, an ID is reused.
            raise EndedError("cancelled")
        if stored.record.state != "running":
            raise EndedError(stored.record.state)
        return stored

    def continue_current(self) -> RunRecord:
        """Make a run that has done no work yet continue the run that is current now.

        Another may have become current while this one was queued, and a delay must not change a chain's bits.
        """
        while True:
            stored = self.running()
            run = stored.record
            current, _ = self._ledger.pointer()
            if not current or run.terms.fresh or run.restarts or run.continues == current.record.id:
                return run
            previous = current.record
            if run.order < previous.order or self._ledger.receipts(run):
                return run
            self._change(stored, expect={run_key(previous.id): current.revision}, **continuing(run, previous))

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
            if self._ledger.catalog.commit(expect={LEADER: self._fence}, put=put) is None:
                raise DeposedError
        if receipts:
            crash_point("after-receipts")

    def restart(self, spec: RunSpec, code_version: str, why: str) -> RunRecord:
        """Abandon the run's work and keep its snapshot, in one commit."""
        while (stored := self.running()).record.restarts == self._run.restarts:
            run = stored.record
            earlier = f"{run.restarted}, and again" if run.restarted else "started again from its snapshot"
            crash_point("before-restart")
            self._change(
                stored,
                expect={},
                also_put={progress_key(run): b"{}"},
                spec=spec,
                code_version=code_version,
                partitions=load_pipeline().layout(spec).partitions,
                restarts=run.restarts + 1,
                restarted=brief(f"{earlier} {why}"),
            )
            crash_point("after-restart")
        self._ledger.delete_earlier_receipts(stored.record)
        return stored.record

    def conclude(self, end: End) -> State:
        """End the run. One compare-and-swap sets its record and, if it is published, makes it current.

        This starts by reading the record, so calling it again settles a commit whose outcome was unknown. It
        returns the state in which the run really ended, which may be "held" or "cancelled" instead.
        """
        while True:
            try:
                stored = self.running()
            except EndedError as ended:
                return ended.state
            reason = brief(end.reason) if end.reason else stored.record.restarted
            fields: dict[str, Any] = {"state": end.state, "reason": reason, "exit_code": end.exit_code}
            fields["bad_input"] = end.bad_input
            expect = {}
            if end.manifest:
                current, expect[CURRENT] = self._ledger.pointer()
                fields |= self._completed(stored.record, end.manifest, current.record if current else None)
            crash_point("before-publication")
            if self._change(stored, expect=expect, ended=datetime.now().timestamp(), **fields):
                crash_point("after-publication")
                return cast(State, fields["state"])

    def _completed(self, run: RunRecord, result: Result, current: RunRecord | None) -> dict[str, Any]:
        """The fields to change in the record of a run that has produced all its vectors."""
        facts = RunFacts.model_validate(result.facts, extra="ignore")
        fields: dict[str, Any] = {"manifest": result.blobs["manifest"], "facts": facts}
        fields["compared_with"] = current.id if current else None
        concerns = promotion.concerns(self._ledger, run.model_copy(update=fields), current)
        if (reason := promotion.reason_to_hold(run, current, concerns)) is None:
            return fields | {"make_current": True}
        exit_code = RefusedError.exit_code if concerns else 0
        return fields | {
            "state": "held",
            "reason": brief(reason),
            "concerns": concerns,
            "exit_code": exit_code,
        }

    def _change(self, stored: Stored, *, expect: Mapping[str, int], **fields: Any) -> bool:
        """Returns False if the record or one of the expected keys has changed since it was read."""
        is_changed = self._ledger.change(stored, expect={LEADER: self._fence, **expect}, **fields)
        if not (is_changed or self._ledger.is_leader(self._fence)):
            raise DeposedError
        return is_changed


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
            if (used := self._ledger.seconds_used(run) + passed) < deadline:
                expect = self._fenced | {run_key(run.id): stored.revision}
                self._ledger.catalog.commit(expect=expect, put={clock_key(run): b"%f" % used})
            else:
                allowed = timedelta(seconds=deadline)
                reason = f"its deadline of {allowed} passed; repeat the command to resume it"
                self._ledger.stop(stored, "failed", reason, expect=self._fenced)
