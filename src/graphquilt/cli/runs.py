"""The commands that show runs, end them, and choose the one that readers get."""

import json
import math
import time
from contextlib import ExitStack, closing, suppress
from typing import Annotated

from typer import Argument, Option, echo

from graphquilt.cli import options
from graphquilt.cli.embedding import announce_export
from graphquilt.cli.options import HomeOption, JsonOption, RunOption, open_ledger
from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.runs.noted_end import require_noted_end
from graphquilt.runs.patience import patiently, until_answered

RunArgument = Annotated[str, Argument(metavar="RUN", help="The run's ID.")]


def status(
    home: HomeOption,
    run_id: RunOption = None,
    as_json: JsonOption = False,
    # Shows a run's progress as it goes; nothing was measured, and no journal entry covers it. Off, so that
    # `status` returns at once. Give it to follow a run from another terminal.
    watch: Annotated[bool, Option("--watch", help="Follow the run under way until it ends.")] = False,
) -> None:
    """Show how a run stands, by stage."""
    from graphquilt.cli.status import print_status
    from graphquilt.progress import showing_progress
    from graphquilt.runs.status import chosen_run, status

    with open_ledger(home) as ledger, ExitStack() as stack:
        blobs = stack.enter_context(closing(home.blobs())) if run_id and not ledger.stored(run_id) else None
        if watch:
            under_way = [] if run_id else ledger.queue()
            record = under_way[0] if under_way else chosen_run(ledger, run_id, blobs)
            run_id = record.id
            with showing_progress(ledger, ledger.run(record.night)) as watcher:
                watcher.join()
        found = status(ledger, run_id, blobs)
    if as_json:
        echo(found.model_dump_json(indent=2))
    else:
        print_status(found)


def runs(home: HomeOption, as_json: JsonOption = False) -> None:
    """List the runs, oldest first."""
    from graphquilt.cli.status import print_table
    from graphquilt.runs.status import elapsed
    from graphquilt.runs.steps import Steps

    with open_ledger(home) as ledger:
        records = Steps(ledger).listed()
        current = Steps(ledger).current()
        seconds = {record.id: elapsed(record, ledger.progress(record)) for record in records}
    rows = [
        {
            "run_id": record.id,
            "state": record.state,
            "current": current is not None and record.id == current.id,
            "date": str(record.date) if record.date else None,
            "backfill": record.terms.backfill,
            "started": time.strftime(
                "%Y-%m-%dT%H:%M:%SZ",
                time.gmtime(record.step.made if record.step else record.snapshot_cost.started),
            ),
            "seconds": 0.0 if record.step else round(seconds[record.id], 1),
            "nodes": record.facts.nodes if record.facts else None,
            "continues": record.night if record.step else record.builds_on,
            "forgot": record.forgot,
        }
        for record in records
    ]
    if as_json:
        echo(json.dumps({"runs": rows}, indent=2))
    elif rows:
        print_table(rows)
    else:
        echo("there is no run yet")


def metrics(home: HomeOption) -> None:
    """Print Prometheus metrics about the runs, for a textfile collector or a Pushgateway."""
    from prometheus_client import generate_latest

    from graphquilt.runs.metrics import RunMetrics

    with open_ledger(home) as ledger:
        run_metrics = RunMetrics(ledger)
        run_metrics.refresh()
    echo(generate_latest(run_metrics), nl=False)


def cancel(
    run_id: RunArgument,
    home: HomeOption,
    scheduler: Annotated[
        str | None, Option(help="Also clear the workers of this Dask or Ray, on which it ran.")
    ] = None,
    # Lets `cancel` exit 0 once machines have left for good; nothing was measured. Off, because their disks
    # may still have the scratch. Give it for spot machines that have gone. See journal/losses-by-name.md.
    machines_gone: Annotated[
        bool, Option("--machines-gone", help="The disks of the machines that it cannot reach are gone.")
    ] = False,
    # Frees the work of a driver that died as it published; nothing was measured. Off, because readers may
    # have been given it. Give it unless the catalog has been put back. See journal/losses-by-name.md.
    unpublished: Annotated[
        bool, Option("--unpublished", help="No reader was ever given this run, so delete its vectors too.")
    ] = False,
) -> None:
    """End a run that is queued, under way or failed. Exits 0 only once all its blobs are deleted."""
    from graphquilt.children import has_ended
    from graphquilt.driver.election import leader
    from graphquilt.progress import say
    from graphquilt.runs import cancelling, keepers

    def has_driver() -> bool:
        return bool((driver := leader(ledger.catalog)) and not has_ended(driver.name))

    if scheduler is not None:
        from graphquilt.driver.caller import Caller, check_scheduler

        check_scheduler(home, scheduler)
    with open_ledger(home) as ledger, closing(home.blobs()) as blobs:
        record = until_answered(lambda: None if ledger.cancel_submission(run_id) else ledger.cancel(run_id))
        echo(f"run {run_id} is cancelled")
        if record and scheduler and keepers.of(ledger, record):
            with closing(Caller(home, ledger, blobs, say, run_id=run_id, scheduler=scheduler)) as caller:
                caller.with_fleet(lambda _: None)  # A turn ends by clearing the workers.
        if record and machines_gone:
            keepers.give_up(ledger, keepers.of(ledger, record))
        if record and unpublished:
            cancelling.give_up_work(ledger, blobs, record)
        cancelling.free(ledger, blobs, run_id, record, has_driver)
    require_noted_end(home)


def promote(run_id: RunArgument, home: HomeOption, scheduler: options.SchedulerOption = None) -> None:
    """Make a held run the current one, atomically. Write its outputs, or finish those of the current run."""
    from graphquilt.delivering import deliver, why_outdated
    from graphquilt.progress import say
    from graphquilt.runs.exporting import nightly
    from graphquilt.runs.exporting.client import ExportClient
    from graphquilt.runs.exporting.outputs import Outputs
    from graphquilt.runs.exporting.rollbacks import require_readable
    from graphquilt.runs.steps import Steps

    with open_ledger(home) as ledger, closing(home.blobs()) as blobs, ExitStack() as stack:
        if not ledger.stored(run_id):
            if Steps(ledger).find(run_id, blobs) != Steps(ledger).current():
                raise UsageError(
                    f"{run_id} is a step, which is never held; `graphquilt rollback {run_id}` goes to it"
                )
            echo(f"run {run_id} is current")
            return
        before = ledger.current()
        if (held := ledger.run(run_id)).state == "held":
            require_readable(home, ledger, blobs, held)
            if held.awaits_decision:
                Outputs(ledger).stop_outdated(held)
        ledger.promote(run_id)
        promoted = patiently(lambda: ledger.run(run_id))
        echo(f"run {run_id} is current")
        if before and (before.order > promoted.order or (before.moment or 0) > (promoted.moment or math.inf)):
            undo = f"`graphquilt rollback {before.id}` undoes this"
            echo(f"warning: it replaced run {before.id}, which is newer; {undo}", err=True)
        exports = ExportClient(ledger, blobs, say, has_fleet=home.cluster is not None)
        if export := exports.request_with(promoted, None):
            stack.callback(patiently(lambda: ledger.hold(run_id)).release)
            announce_export(exports.wait(export), is_published=True)
            for output, _ in patiently(lambda: nightly.listed(home, ledger)):
                if (output.place, output.space, output.state) == (
                    export.options.place,
                    promoted.space,
                    "outdated",
                ):
                    say(f"warning: {why_outdated(home, output)}")
    require_noted_end(home)
    deliver(home, promoted, say, {"scheduler": scheduler})


def rollback(
    home: HomeOption,
    run_id: Annotated[str | None, Argument(help="By default, the one that was current before.")] = None,
) -> None:
    """Make an earlier run the current one, atomically. Name the outputs of those that it leaves."""
    from graphquilt.delivering import warn_of_missing
    from graphquilt.progress import say
    from graphquilt.runs.exporting import restores
    from graphquilt.runs.exporting.rollbacks import (
        Before,
        refuse_unfinished_rollback,
        require_readable,
        stop_rolled_back,
    )
    from graphquilt.runs.steps import Steps

    with open_ledger(home) as ledger:
        restores.after_the_switch(home, ledger.catalog)
        if run_id is None:
            refuse_unfinished_rollback(ledger)
        with closing(home.blobs()) as blobs:
            target = Steps(ledger).find(run_id, blobs) if run_id else ledger.before_the_last_run()
            require_readable(home, ledger, blobs, target)
        run_id, step = run_id and target.night, target.step
        before = Before.of(ledger, run_id)
        current = ledger.roll_back(run_id, step)
        echo(f"run {current} is current")
        with suppress(UnavailableError):  # It has taken effect, and must not be taken for one to repeat.
            for under_way in ledger.queue():
                echo(f"run {under_way.id} goes on, and will be held; `graphquilt cancel` would end it")
        stop_rolled_back(ledger, current, before, say)
        with suppress(GraphquiltError):
            warn_of_missing(home, ledger, say)
    require_noted_end(home, f"rollback {current}")


def pin(
    home: HomeOption,
    run_id: Annotated[
        str | None, Argument(help="By default, the current one. Any other is rolled back to.")
    ] = None,
) -> None:
    """Keep a run current until `unpin`. Later nights are held meanwhile, and no step is taken."""
    from graphquilt.delivering import warn_of_missing
    from graphquilt.progress import say
    from graphquilt.runs.exporting import restores
    from graphquilt.runs.exporting.rollbacks import Before, require_readable, stop_rolled_back
    from graphquilt.runs.steps import Steps

    with open_ledger(home) as ledger, closing(home.blobs()) as blobs:
        restores.after_the_switch(home, ledger.catalog)
        before = Before.of(ledger)
        if target := Steps(ledger).find(run_id, blobs) if run_id else None:
            require_readable(home, ledger, blobs, target)
        pinned = ledger.pin(target)
        echo(f"run {pinned} is current, and pinned until `graphquilt unpin`")
        stop_rolled_back(ledger, pinned, before, say)
        with suppress(GraphquiltError):
            warn_of_missing(home, ledger, say)
    require_noted_end(home, f"pin {pinned}")


def unpin(home: HomeOption) -> None:
    """Let nights and steps become current again. Those that were held meanwhile stay so."""
    with open_ledger(home) as ledger:
        echo(f"run {pinned} is no longer pinned" if (pinned := ledger.unpin()) else "no run is pinned")
    require_noted_end(home)
