"""The state of a run, as `graphquilt status` and the report show it."""

import time
from collections.abc import Sequence
from typing import get_args

from graphquilt.dataflow.tasks import PARTITION_STEP, Stage
from graphquilt.errors import UsageError
from graphquilt.pipeline.facts import Census, Holdout, PartitionFacts, StitchFacts
from graphquilt.runs import forgetting, promotion
from graphquilt.runs.dates import moment
from graphquilt.runs.exporting.records import Exports, ExportStatus
from graphquilt.runs.ledger import LEADER, Ledger, progress_key
from graphquilt.runs.records import Progress, Receipt, RunRecord, State, Step, StepProgress
from graphquilt.runs.steps import Steps
from graphquilt.settings import Frozen, RunSettings
from graphquilt.storage.blobs import Blobs

STAGES: tuple[Stage, ...] = get_args(Stage)
_NOTES: dict[Stage, str] = {"align": "done by the task that trains each partition, and timed under train"}


class StageStatus(Frozen):
    name: Stage
    seconds: float
    """Wall time during which at least one of its steps was under way. Stages may overlap."""
    cpu_seconds: float
    tasks: int
    done: int
    note: str | None = None


class PartitionStatus(Frozen):
    """The figures of one partition. They are zero until it has been trained."""

    id: int
    nodes: int = 0
    edges: int = 0
    anchors: int = 0
    work: int = 0
    alignment_error: float | None = None
    errors: tuple[float | None, ...] = ()
    attempts: int = 0
    saved: bool = False
    seconds: float = 0


class RunStatus(Frozen):
    run_id: str
    night: str
    step: Step | None
    """The ID, newest edge, counts, digest and exports are its own. The rest is the night's."""
    state: State
    reason: str | None
    """Why it was not made current, what it is waiting for, or why it was started again."""
    current: bool
    pinned: bool
    rolled_back: bool
    date: str | None
    """The date that was stated, by `--date` or by the run's ID."""
    newest_edge: str | None
    backfill: bool
    concerns: tuple[str, ...]
    """The reasons to hold it: those found when it completed or, while it runs, those known so far."""
    census: Census | None
    deadline: float | None
    nodes: int | None
    """This and the digest are known only once the run is complete."""
    edges: int
    digest: str | None
    drift: float | None
    drift_by_type: dict[str, float]
    holdout: Holdout | None
    source: str
    continues: str | None
    forgot: bool
    forget_due: str | None
    """The date from which a night that follows on from it will forget."""
    splits: int
    splits_read: int
    """The cache had the others."""
    settings: RunSettings
    started: float
    ended: float | None
    """This and `started` are dates, which come from the wall clocks of different machines."""
    seconds: float
    redone: int
    """How often a finished task ran again, because its blobs were lost."""
    redone_cpu_seconds: float
    stages: list[StageStatus]
    steps: tuple[StepProgress, ...]
    partitions: list[PartitionStatus]
    exports: list[ExportStatus]


def chosen_run(ledger: Ledger, run_id: str | None, blobs: Blobs | None = None) -> RunRecord:
    """The run with this ID. Without an ID it is the current run, or the latest if none is published."""
    if run_id is not None:
        return Steps(ledger).find(run_id, blobs)
    if current := Steps(ledger).current():
        return current
    if runs := ledger.runs():
        return runs[-1]
    raise UsageError("there is no run yet; start one with `graphquilt run`")


def status(ledger: Ledger, run_id: str | None = None, blobs: Blobs | None = None) -> RunStatus:
    run = chosen_run(ledger, run_id, blobs)
    progress = ledger.progress(run)
    facts = run.facts
    current = Steps(ledger).current()
    reason = run.reason
    if run.state == "running":
        reason = why_queued(ledger, run) or progress.waiting_for or run.restarted
    return RunStatus(
        run_id=run.id,
        night=run.night,
        step=run.step,
        state=run.state,
        reason=reason,
        current=current is not None and run.id in (current.id, current.night),
        pinned=run.id == ledger.pinned()[0],
        rolled_back=run.rolled_back,
        date=str(run.date) if run.date else None,
        newest_edge=None if run.reach is None else str(moment(run.reach)),
        backfill=run.terms.backfill,
        concerns=concerns(ledger, run),
        census=promotion.census(ledger, run),
        deadline=run.terms.deadline,
        nodes=facts.nodes if facts else None,
        edges=facts.edges if facts else run.spec.snapshot.edge_rows,
        digest=facts.digest if facts else None,
        drift=facts.drift if facts else None,
        drift_by_type=facts.drift_by_type if facts else {},
        holdout=facts.holdout if facts else None,
        source=run.spec.snapshot.source,
        continues=run.builds_on,
        forgot=run.forgot,
        forget_due=forgetting.due_date(run),
        splits=run.spec.snapshot.splits,
        splits_read=run.spec.splits_to_read,
        settings=run.spec.settings,
        started=run.snapshot_cost.started,
        ended=run.ended,
        seconds=elapsed(run, progress),
        redone=sum(step.redone for step in progress.steps),
        redone_cpu_seconds=sum(step.redone_cpu_seconds for step in progress.steps),
        stages=stages(run, progress),
        steps=progress.steps,
        partitions=_partitions(ledger, run),
        exports=[export.status(run) for export in Exports(ledger).all(run)],
    )


def elapsed(run: RunRecord, progress: Progress) -> float:
    """A complete run is timed on its own timeline. For any other, only the wall clock can give a figure."""
    ends = [step.ended for step in progress.steps if step.ended]
    ended = max(ends) if ends and run.has_vectors else run.ended or time.time()
    return max(0.0, ended - run.snapshot_cost.started)


def stages(run: RunRecord, progress: Progress) -> list[StageStatus]:
    cost = run.snapshot_cost
    snapshot = StepProgress(
        name="snapshot",
        stage="snapshot",
        tasks=1,
        done=1,
        started=cost.started,
        ended=cost.ended,
        cpu_seconds=cost.cpu_seconds,
    )
    steps = [snapshot, *progress.steps]
    return [_stage(name, [step for step in steps if step.stage == name]) for name in STAGES]


def seconds_left(progress: Progress, earlier: Progress) -> float | None:
    """Estimate the time left from the pace so far.

    Each step is weighted by what it cost in the `earlier` run or, failing that, by its number of tasks.
    """
    costs = {step.name: step.seconds for step in earlier.steps}
    known = all(costs.get(step.name) for step in progress.steps)
    weights = [costs[step.name] if known else step.tasks for step in progress.steps]
    weighted = zip(weights, progress.steps, strict=True)
    done = sum(weight * step.done / step.tasks for weight, step in weighted if step.tasks)
    if not done:
        return None
    return _busy_seconds(progress.steps) * (sum(weights) - done) / done


def concerns(ledger: Ledger, run: RunRecord) -> tuple[str, ...]:
    """A run that has yet to begin may be compared with one ahead of it, and not with the current one."""
    if run.state != "running":
        return run.concerns
    found = promotion.concerns(ledger, run, ledger.current())
    ahead = (other for other in ledger.queue() if other.order < run.order) if found else ()
    if any(other.terms.promote and other.order > ledger.last_rollback() for other in ahead):
        return found if ledger.receipts(run) else ()
    return found


def why_queued(ledger: Ledger, run: RunRecord) -> str | None:
    """Why this unfinished run is not being driven, or None if it is."""
    if ledger.catalog.get(LEADER) is None:
        return "waiting for a coordinator; with no cluster, repeat `graphquilt run` with this run ID"
    # One run is driven at a time, so it must be the one whose progress was written last.
    written = {}
    for queued in ledger.queue():
        if entry := ledger.catalog.get(progress_key(queued)):
            written[entry.revision] = queued.id
    if not written:
        return "waiting for its driver and the workers to start"
    if (driven := written[max(written)]) != run.id:
        return f"waiting for run {driven} to end; `graphquilt cancel {driven}` would end it now"
    return None


def _stage(name: Stage, steps: Sequence[StepProgress]) -> StageStatus:
    return StageStatus(
        name=name,
        seconds=_busy_seconds(steps),
        cpu_seconds=sum(step.cpu_seconds for step in steps),
        tasks=sum(step.tasks for step in steps),
        done=sum(step.done for step in steps),
        note=_NOTES.get(name),
    )


def _busy_seconds(steps: Sequence[StepProgress]) -> float:
    """The length of the union of the steps' intervals."""
    total = 0.0
    covered = 0.0
    for started, ended in sorted((step.started, step.ended) for step in steps if step.started and step.ended):
        total += max(0.0, ended - max(started, covered))
        covered = max(covered, ended)
    return total


def _partitions(ledger: Ledger, run: RunRecord) -> list[PartitionStatus]:
    trained = {receipt.task.number: _partition(receipt) for receipt in ledger.receipts(run, PARTITION_STEP)}
    shown = {
        number: _retried(partition, run.spec.failed_inspections.get(number, ()))
        for number, partition in trained.items()
    }
    for refusal in ledger.refusals(run):
        if "stitch_errors" in refusal.result.facts:
            facts = StitchFacts.model_validate(refusal.result.facts)
            number = refusal.task.number if facts.partition is None else facts.partition
            if number in trained:
                shown[number] = _refused_in_stitch(trained[number], facts)
    return [shown.get(number) or PartitionStatus(id=number) for number in range(run.partitions)]


def _partition(receipt: Receipt) -> PartitionStatus:
    facts = PartitionFacts.model_validate(receipt.result.facts, extra="ignore")
    return PartitionStatus(
        id=receipt.task.number,
        alignment_error=facts.errors[-1] if facts.errors else None,
        attempts=len(facts.errors),
        saved=receipt.result.refusal is None,
        seconds=receipt.cost.seconds,
        **facts.model_dump(include=set(PartitionStatus.model_fields)),
    )


def _retried(trained: PartitionStatus, failed_inspections: tuple[float, ...]) -> PartitionStatus:
    """The error that stands still comes last."""
    errors = (*trained.errors[:-1], *failed_inspections, *trained.errors[-1:])
    return trained.model_copy(update={"errors": errors, "attempts": len(errors)})


def _refused_in_stitch(trained: PartitionStatus, facts: StitchFacts) -> PartitionStatus:
    errors = (*trained.errors, *facts.stitch_errors)
    changes = {"alignment_error": errors[-1], "errors": errors, "attempts": len(errors), "saved": False}
    return trained.model_copy(update=changes)
