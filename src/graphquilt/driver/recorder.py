"""Everything that a driver writes to the catalog about a run.

Each commit is *fenced*, which means that it succeeds only while this driver is still the leader. Each is
also safe to repeat, since a commit that got no answer may or may not have been applied.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Final, NamedTuple, Self, cast

from graphquilt.crashpoints import crash_point
from graphquilt.dataflow.tasks import Result, RunSpec, Step
from graphquilt.driver.election import DeposedError
from graphquilt.errors import GraphquiltError, RefusedError, brief
from graphquilt.pipeline.facts import RunFacts
from graphquilt.runs import promotion, receipt_batches
from graphquilt.runs.ledger import (
    CURRENT,
    HISTORY_ENTRIES,
    LEADER,
    Ledger,
    Stored,
    history_prefix,
    progress_key,
    run_key,
    timeline_key,
)
from graphquilt.runs.pipeline_loader import Pipeline
from graphquilt.runs.records import HistoryEntry, Progress, Receipt, RunRecord, State, StepProgress
from graphquilt.storage.blobs import BlobRef

HISTORY_ENTRIES_PER_KEY: Final = 5000


class Free(NamedTuple):
    """Blobs to delete, but only once every earlier receipt is in the catalog.

    A driver that took over without those receipts would run their tasks again, and would need the blobs.
    """

    refs: list[BlobRef]


@dataclass(frozen=True)
class End:
    """How a run should end."""

    state: State
    reason: str | None = None
    exit_code: int = 0
    manifest: Result | None = None

    def __post_init__(self) -> None:
        object.__setattr__(self, "reason", self.reason and brief(self.reason))

    @classmethod
    def by(cls, error: GraphquiltError) -> Self:
        return cls("failed", str(error), error.exit_code)


class ProgressTracker:
    """Sums up receipts, step by step, into the `Progress` that `status` shows."""

    def __init__(self, plan: Sequence[Step]) -> None:
        self._steps = {s.name: StepProgress(name=s.name, stage=s.stage, tasks=s.tasks) for s in plan}
        self._seconds: dict[str, list[float]] = {step.name: [] for step in plan}

    def add(self, receipts: Iterable[Receipt]) -> None:
        by_step = defaultdict(list)
        for receipt in receipts:
            by_step[receipt.task.step].append(receipt)
        for name, some in by_step.items():
            self._steps[name] = self._with(self._steps[name], some)

    def _with(self, step: StepProgress, receipts: Sequence[Receipt]) -> StepProgress:
        costs, results = [r.cost for r in receipts], [r.result for r in receipts]
        seconds = self._seconds[step.name]
        seconds += (cost.seconds for cost in costs)
        seconds.sort()
        started = min(cost.started for cost in costs)
        written = sum(ref.size for result in results for ref in result.blobs.values())
        return step.model_copy(
            update={
                "done": step.done + sum(not r.unfinished and r.refusal is None for r in results),
                "started": min(step.started or started, started),
                "ended": max(step.ended or 0, *(cost.ended for cost in costs)),
                "seconds": sum(seconds),
                "cpu_seconds": step.cpu_seconds + sum(cost.cpu_seconds for cost in costs),
                "median_task_seconds": seconds[len(seconds) // 2],
                "max_task_seconds": seconds[-1],
                "peak_rss": max(step.peak_rss, *(cost.peak_rss for cost in costs)),
                "bytes_written": step.bytes_written + written,
            }
        )

    def progress(self, waiting_for: str | None) -> Progress:
        return Progress(steps=tuple(self._steps.values()), waiting_for=waiting_for and brief(waiting_for))


class Recorder:
    def __init__(self, ledger: Ledger, run: RunRecord, fence: int) -> None:
        self._ledger, self._run, self._fence = ledger, run, fence

    def write(
        self, receipts: Sequence[Receipt], history: Sequence[HistoryEntry], progress: Progress | None
    ) -> None:
        """Commit in order, so that the catalog never has a receipt without those of the task's inputs."""
        commits = list(receipt_batches.commits(self._run, receipts)) or [{}]
        for number, at in enumerate(range(0, len(history), HISTORY_ENTRIES_PER_KEY)):
            key = f"{history_prefix(self._run)}{history[0].time:.6f}-{self._fence}-{at}"
            put = {key: HISTORY_ENTRIES.dump_json(list(history[at : at + HISTORY_ENTRIES_PER_KEY]))}
            if number:
                self._commit(put)
            else:  # Usually everything fits in one commit, and so waits for the catalog's disks only once.
                commits[0] |= put | {timeline_key(self._run): b"%f" % history[-1].time}
        if progress:
            commits[-1][progress_key(self._run)] = progress.model_dump_json().encode()
        if receipts:
            crash_point("before-receipts")
        for put in commits:
            self._commit(put)
        if receipts:
            crash_point("after-receipts")

    def conclude(self, end: End) -> State:
        """End the run. One compare-and-swap sets its record and, if it is published, makes it current.

        This starts by reading the record, so calling it again settles a commit whose outcome was unknown. It
        returns the state in which the run really ended, which may be "held" or "cancelled" whatever `end`
        says.
        """
        while (stored := self._ours()) and stored.record.state == "running":
            reason = end.reason or stored.record.restarted
            fields: dict[str, Any] = {"state": end.state, "reason": reason, "exit_code": end.exit_code}
            expect = {LEADER: self._fence}
            if end.manifest:
                current, expect[CURRENT] = self._ledger.pointer()
                fields |= self._completed(stored.record, end.manifest, current.record if current else None)
            crash_point("before-publication")
            if self._ledger.change(stored, expect=expect, ended=datetime.now().timestamp(), **fields):
                crash_point("after-publication")
                return cast(State, fields["state"])
            self._check_fence()
        return stored.record.state if stored else end.state

    def say_waiting(self, reason: str) -> None:
        self.write([], [], self._ledger.progress(self._run).model_copy(update={"waiting_for": reason}))

    def continue_current(self, pipeline: Pipeline) -> RunRecord:
        """Make a run that has done no work yet continue the run that is current now.

        Another may have become current while this one was queued, and a delay must not change a chain's bits.
        """
        while (stored := self._ours()) and (run := stored.record).state == "running":
            current, _ = self._ledger.pointer()
            if not current or run.terms.fresh or run.restarts or run.continues == current.record.id:
                return run
            if run.order < current.record.order or self._ledger.receipts(run):
                return run
            spec = run.spec.model_copy(update={"previous": current.record.manifest})
            if not self._ledger.change(
                stored,
                expect={LEADER: self._fence, run_key(current.record.id): current.revision},
                spec=spec,
                partitions=pipeline.layout(spec).partitions,
                continues=current.record.id,
                continued_lineage=current.record.lineage,
            ):
                self._check_fence()
        return self._run

    def restart(self, spec: RunSpec, code_version: str, partitions: int, why: str) -> RunRecord | None:
        """Abandon the run's work and keep its snapshot, in one commit. Returns None if the run has ended."""
        while (stored := self._ours()) and (run := stored.record).state == "running":
            if run.restarts > self._run.restarts:
                self._ledger.delete_earlier_receipts(run)
                return run
            crash_point("before-restart")
            earlier = f"{run.restarted}, and again" if run.restarted else "started again from its snapshot"
            if not self._ledger.change(
                stored,
                expect={LEADER: self._fence},
                also_put={progress_key(run): Progress().model_dump_json().encode()},
                spec=spec,
                code_version=code_version,
                partitions=partitions,
                restarts=run.restarts + 1,
                restarted=brief(f"{earlier} {why}"),
            ):
                self._check_fence()
            crash_point("after-restart")
        return None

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

    def _ours(self) -> Stored | None:
        """The run's record, unless its ID has passed to another run, as it can after bad input."""
        stored = self._ledger.stored(self._run.id)
        return stored if stored and stored.record.space == self._run.space else None

    def _check_fence(self) -> None:
        leader = self._ledger.catalog.get(LEADER)
        if leader is None or leader.revision != self._fence:
            raise DeposedError

    def _commit(self, put: Mapping[str, bytes]) -> None:
        if self._ledger.catalog.commit(expect={LEADER: self._fence}, put=put) is None:
            raise DeposedError
