"""Has a fleet write an export. Vectors take only a chore, and a table has a plan, which a schedule follows.

A table has no receipts. A new leader begins it again, and checks the files that it finds already written.
"""

from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from typing import TYPE_CHECKING, Final

from graphquilt.driver import chores
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health
from graphquilt.driver.heartbeat import Heartbeat
from graphquilt.driver.loop import Loop
from graphquilt.driver.recorder import End
from graphquilt.driver.schedule import Schedule
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.published.export.options import TableReport
from graphquilt.runs.copies import SNAPSHOT_LOST
from graphquilt.runs.exporting.records import Exports
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import Progress, RunRecord, Stopwatch

if TYPE_CHECKING:
    from graphquilt.published.export.table import TableJob
    from graphquilt.published.export.tasks import ExportTask, Written

PROGRESS_SECONDS: Final = 2.0
_INPUT_LOST: Final = "It is of the table's input. If `graphquilt verify` finds the run sound, repeat this"
TRIES: Final = 3
"""A table is begun again if a machine turns out to have given a wrong result."""


def export_while_due(fleet: Fleet, tasks: "Sequence[ExportTask]") -> "list[Written]":
    """Tasks are tried again for minutes while a place is down, and a rollback must end that."""
    exports = Exports(fleet.ledger)

    def watch() -> None:
        for task in tasks[:1]:
            exports.require_due_at(task.place, task.claim.run_id)
            if task.action == "claim":
                exports.require_unclaimed_at(task.place, task.claim.run_id)

    def show(job: "TableJob", progress: str) -> None:
        exports.note_progress(job.inputs, progress, fleet.term.fence)

    return perform_all(fleet, show, tasks, watch)


def perform_all(
    fleet: Fleet,
    show: Callable[["TableJob", str], None],
    tasks: "Sequence[ExportTask]",
    watch: Callable[[], None] | None = None,
) -> "list[Written]":
    from graphquilt.published.export.table import TableJob  # These load the compiler, which is slow.
    from graphquilt.published.export.tasks import Written

    if not isinstance(job := tasks[0].action, TableJob):
        return chores.export(fleet, tasks, watch)
    for _ in range(TRIES):
        try:
            if report := _tabulate(fleet, job, partial(show, job)):
                return [Written(report=report)]
        except GraphquiltError as error:
            if SNAPSHOT_LOST in str(error):
                raise GraphquiltError(str(error).replace(SNAPSHOT_LOST, _INPUT_LOST)) from error
            raise
    raise GraphquiltError("the workers keep contradicting each other's results")


def _tabulate(fleet: Fleet, job: "TableJob", show: Callable[[str], None]) -> TableReport | None:
    work = RunRecord(
        id=job.claim.run_id,
        order=0,
        space=f"{job.inputs.space}-{fleet.term.fence}",
        spec=job.spec,
        code_version=job.options.code_version,
        partitions=job.partitions,
        snapshot_cost=Stopwatch().cost(),
    )
    if work.code_version != fleet.code_version:
        raise GraphquiltError(
            f"it needs code version {work.code_version}, not the leader's {fleet.code_version}"
        )
    # A run may be under way too. A machine that cannot see the table's place is not too sick for that.
    health = Health(fleet.health.machines)
    loop = Loop()
    schedule = Schedule(work, load_pipeline().plan(work.spec), fleet, loop, health, Heartbeat())
    with closing(loop), closing(schedule.dispatcher), ExitStack() as stack:
        stack.callback(fleet.running_chores.discard, schedule)
        stack.enter_context(fleet.keeping(schedule.recovery.at_risk))
        loop.repeat(lambda: show(_in_words(schedule.progress())), PROGRESS_SECONDS)
        while schedule.end is None:
            fleet.check_term()
            schedule.advance()
            loop.turn()
            fleet.note_chore(schedule, is_running=schedule.dispatcher.is_working)
    with suppress(UnavailableError):  # Retention deletes whatever is left.
        for space in filter(work.owns, fleet.blobs.spaces()):
            fleet.blobs.sweep(space)
    if isinstance(schedule.end, End) and schedule.end.manifest:
        return TableReport.model_validate(schedule.end.manifest.facts)
    return None


def _in_words(progress: Progress) -> str:
    steps = progress.steps
    at = next((at for at, step in enumerate(steps) if step.done < step.tasks), len(steps) - 1)
    tasks = f"{steps[at].done:,} of {steps[at].tasks:,} task(s)"
    waiting = f"; {progress.waiting_for}" if progress.waiting_for else ""
    return f"step {at + 1} of {len(steps)}, {steps[at].name}: {tasks}{waiting}"
