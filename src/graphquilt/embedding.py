"""Making a run from start to end. `graphquilt.embed` and `graphquilt run` are two doors to `carried_out`."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from typing import Final, NamedTuple, TypeVar

from graphquilt import logs
from graphquilt.driver.caller import Caller, check_scheduler
from graphquilt.driver.driver import why_it_needs
from graphquilt.driver.guest import Scheduler
from graphquilt.errors import (
    BadInputError,
    GraphquiltError,
    HeldError,
    RefusedError,
    UnavailableError,
    UsageError,
)
from graphquilt.home import Config, Home
from graphquilt.progress import say, showing_progress
from graphquilt.published.export.options import ExportOptions
from graphquilt.runs import forgetting
from graphquilt.runs.closing import close_to_readers
from graphquilt.runs.copies import SNAPSHOT_LOST, warn_of_missing_extras
from graphquilt.runs.exporting.client import ExportClient
from graphquilt.runs.exporting.records import ExportStatus
from graphquilt.runs.keepers import sweep_local_scratch
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.noted_end import require_noted_end
from graphquilt.runs.patience import GIVE_UP_SECONDS, patiently
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import RunRecord
from graphquilt.runs.request import Submission
from graphquilt.runs.retention import INTERRUPTED
from graphquilt.runs.steps import Steps
from graphquilt.runs.submission import REMINDER_SECONDS, SNAPSHOT_TRIES, Submitter, has_lost_its_files
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.catalog import CatalogDamagedError

T = TypeVar("T")

_NOT_SUBMITTED: Final = (
    "interrupted while submitting run {run_id}. Unless `graphquilt runs` lists it, it will not start."
)
_STOPPED: Final = (
    "run {run_id} has stopped, and keeps its work. To resume it, repeat this with --run-id {run_id}"
)
_GOES_ON: Final = "run {run_id} goes on in the cluster. To follow it, use `graphquilt status --watch`"
_HOW_TO_CANCEL: Final = "\nTo end it: graphquilt cancel {run_id} --home {home}"


class Outcome(NamedTuple):
    record: RunRecord
    current: RunRecord | None
    wait_for_export: Callable[[], ExportStatus | None]


@contextmanager
def carried_out(
    request: Submission,
    home: Home,
    *,
    scheduler: "Scheduler | None" = None,
    workers: int | None = None,
    export: ExportOptions | None = None,
    progress: bool = True,
) -> Iterator[Outcome]:
    """Submit the run, do its work unless a cluster does, and yield once it has ended, in whatever state.

    Retention spares the run inside the block.
    """
    check_scheduler(home, scheduler)
    with ExitStack() as stack:
        once_reached(lambda: home.config, request.deadline)
        ledger = Ledger(stack.enter_context(closing(once_reached(home.catalog, request.deadline))))
        blobs = stack.enter_context(closing(home.blobs()))
        if home.log_file:
            stack.enter_context(logs.diverted_to(home.log_file))
        exports = ExportClient(ledger, blobs, say, has_fleet=home.cluster is not None)
        if step := once_reached(partial(_as_a_step, request, home, ledger, blobs), request.deadline):
            stack.callback(once_reached(partial(ledger.hold, step.night)).release)
            exported = exports.request_with(step, export)
            current = once_reached(Steps(ledger).current)
            yield Outcome(step, current, lambda: exports.wait(exported) if exported else None)
            require_noted_end(home)
            return
        caller = None
        if not home.cluster:  # This comes first, so that the pipeline loads there and here at the same time.
            caller = Caller(
                home, ledger, blobs, say, run_id=request.run_id, scheduler=scheduler, workers=workers
            )
            stack.callback(caller.close)
            once_reached(partial(_leave_to_its_version, ledger, request.run_id), request.deadline)
            once_reached(caller.turns.announce, request.deadline)
            with suppress(GraphquiltError, OSError):  # Someone may have tidied too much away.
                home.storage.close_the_top()
            stack.callback(caller.turns.withdraw)
            caller.start_workers(request.run_id)
        load_pipeline()
        once_reached(partial(close_to_readers, ledger, blobs), request.deadline)

        on_full_disk = None
        if caller:  # An interrupted run may hold the space that our snapshot needs.
            once_reached(caller.turns.fail_abandoned, request.deadline)
            on_full_disk = partial(caller.turns.fail_abandoned, spare_distant=False)
        submitter = Submitter(ledger, blobs, home.config, say, on_full_disk=on_full_disk)
        for tries_left in reversed(range(SNAPSHOT_TRIES)):
            with _on_ctrl_c(_NOT_SUBMITTED.format(run_id=request.run_id)):
                record = stack.enter_context(submitter.submitted(replace(request, export=export)))
                exported = exports.request_with(record, export)
            for remark in record.spec.snapshot.remarks:
                say(remark)

            fate = (_STOPPED if caller else _GOES_ON) + _HOW_TO_CANCEL
            stack.enter_context(_on_ctrl_c(fate.format(run_id=record.id, home=home.location)))
            with showing_progress(ledger, record) if progress else nullcontext():
                if caller:
                    caller.carry_out(record)
                record = submitter.wait(record.id)
                while why := _reason_to_resume(record, is_ours=caller is not None):
                    say(f"{why}; it resumes its run")
                    record = submitter.resume(request)
                    exported = exports.request_with(record, export)
                    if caller:
                        caller.carry_out(record)
                    record = submitter.wait(record.id)
            if not (tries_left and once_reached(partial(has_lost_its_files, ledger, record))):
                break
            say(f"{record.reason}, so run {record.id} takes a new snapshot")
        if record.facts and record.facts.census:
            for line in record.facts.census.skipped:
                say(line)
        for line in forgetting.news(record.id, forgot=record.forgot, due=forgetting.due_date(record)):
            say(line)
        if home.cluster and record.has_vectors:
            warn_of_missing_extras(blobs, partial(ledger.kept, record), say)
        if scheduler:  # This machine may have begun a run alone, and retention now sees only the workers.
            sweep_local_scratch(ledger, blobs)
        current = submitter.current()
        yield Outcome(record, current, wait_for_export=lambda: exports.wait(exported) if exported else None)
    if not record.exit_code:
        require_noted_end(home)
    elif not home.cluster:
        with suppress(GraphquiltError):  # The run's own failure matters more.
            home.storage.mend_the_logs_end()


def _as_a_step(request: Submission, home: Home, ledger: Ledger, blobs: Blobs) -> RunRecord | None:
    if request.incremental:
        from graphquilt.following.jobs import step_once  # Numba must not delay a night's task processes.

        return step_once(request, home.config, ledger, blobs, say)
    if Steps(ledger).named(request.run_id):
        raise UsageError(f"run {request.run_id} is incremental: repeat it as such, or use a new run ID")
    return None


def _leave_to_its_version(ledger: Ledger, run_id: str) -> None:
    """Our first write would shut out an older release, and only that may be able to finish this run."""
    stored = ledger.stored(run_id)
    if stored and stored.record.is_resumable and ledger.keeps_its_version(stored.record):
        needed, ours = stored.record.code_version, str(load_pipeline().CODE_VERSION)
        if needed != ours:
            raise GraphquiltError(f"run {run_id} is left as it is: {why_it_needs(needed, ours)}")


def _reason_to_resume(record: RunRecord, *, is_ours: bool) -> str | None:
    reason = record.reason or "" if record.state == "failed" else ""
    if is_ours and reason.startswith(INTERRUPTED):
        return "this process was paused or cut off, and was taken for gone"
    if record.borrows_from and reason.endswith(SNAPSHOT_LOST):
        return "an earlier night's copy of a file is damaged, so this process copies the input again"
    return None


def once_reached(job: Callable[[], T], deadline: float | None = None) -> T:
    """Do a job that needs the home, for which it waits an hour, or as long as the run's deadline."""
    reminder_due = 0.0

    def meanwhile(error: UnavailableError) -> None:
        nonlocal reminder_due
        if isinstance(error, CatalogDamagedError):  # No wait mends that.
            raise error
        if time.monotonic() >= reminder_due:
            say(str(error))
            reminder_due = time.monotonic() + REMINDER_SECONDS

    return patiently(job, min(deadline or GIVE_UP_SECONDS, GIVE_UP_SECONDS), meanwhile=meanwhile)


def settings_of(home: Home, deadline: str | None) -> Config:
    """The home's settings, which are the first thing that a run asks of it."""
    return once_reached(lambda: home.config, Config().deadline_seconds(deadline))


def raise_unless_usable(record: RunRecord, home: Home) -> None:
    """Raise the error that has the run's exit code, unless that is zero."""
    if record.exit_code == 0:
        return
    if record.rolled_back:
        raise HeldError(
            f"run {record.id} was rolled back. "
            f"To return to it: graphquilt rollback {record.id} --home {home.location}"
        )
    if record.state == "held":
        raise HeldError(
            f"run {record.id} was {record.reason}. To make it current: graphquilt promote {record.id} "
            f"--home {home.location}. If this is another graph, pass fresh=True"
        )
    errors = {error.exit_code: error for error in (UsageError, RefusedError)}
    error = BadInputError if record.bad_input else errors.get(record.exit_code, GraphquiltError)
    raise error(f"run {record.id} {record.state}: {record.reason}")


@contextmanager
def _on_ctrl_c(message: str) -> Iterator[None]:
    try:
        yield
    except KeyboardInterrupt:
        say(f"\n{message}")
        raise
