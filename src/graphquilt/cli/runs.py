"""The commands that make runs and look after them."""

import json
import math
import signal
import threading
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

from typer import Argument, Exit, Option, echo

from graphquilt.cli import options
from graphquilt.cli.backups import AcceptCut
from graphquilt.cli.cluster import warn_of_a_weak_layout
from graphquilt.cli.options import (
    DimensionsOption,
    HomeOption,
    JsonOption,
    PrecisionOption,
    RelationOption,
    RunOption,
    input_flags,
    open_ledger,
)
from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.published.export.options import ExportOptions, Precision, place_named
from graphquilt.settings import DIMENSION

if TYPE_CHECKING:
    from graphquilt.runs.exporting.records import ExportStatus
    from graphquilt.runs.records import RunRecord
    from graphquilt.runs.submission import Submission

PROBLEMS_LISTED = 20

RunArgument = Annotated[str, Argument(metavar="RUN", help="The run's ID.")]


@input_flags()
def run(
    graph: Annotated[str, Argument(help="A file, a folder, a URL, or a .toml file of tables.")],
    home: HomeOption,
    run_id: Annotated[
        str | None, Option("--run-id", "--run", help="Repeat an ID to resume or rejoin its run.")
    ] = None,
    date: Annotated[
        str | None, Option(help="The day or time that it stands for. By default, an ID that is a date.")
    ] = None,
    window: Annotated[
        str | None, Option(help="Keep the edges of so long up to the date, such as 90d or 36h.")
    ] = None,
    backfill: Annotated[
        bool, Option("--backfill", help="Use nothing after the date, and leave the current run alone.")
    ] = False,
    partitions: Annotated[int | None, Option(help="By default, chosen from the graph's size.")] = None,
    seed: Annotated[int | None, Option(help="Seeds every random choice.")] = None,
    max_alignment_error: Annotated[float | None, Option(help="The gate's threshold.")] = None,
    as_of: Annotated[str | None, Option(help="Reckon the ages of edges from this date.")] = None,
    # `Submission` says what these four gain, why they are off and when to turn them on.
    fresh: Annotated[bool, Option("--fresh", help="Ignore the previous run.")] = False,
    forget: Annotated[
        bool,
        Option("--forget", help="Train from nothing, in the same space, to leave no trace of erased rows."),
    ] = False,
    incremental: Annotated[
        bool, Option("--incremental", help="Lay the new rows over the current night, as a step.")
    ] = False,
    reread: Annotated[
        bool, Option("--reread", help="Read every file, and use no graph kept from the last run.")
    ] = False,
    # Lets someone look at a run before readers get it; the gain was not measured. Off, because each night
    # would wait for a person. Give it for a trial. See journal/which-run-becomes-current.md.
    no_promote: Annotated[bool, Option("--no-promote", help="Hold it until `promote`.")] = False,
    deadline: Annotated[str | None, Option(help="Fail it after so long, such as 6h or 90m.")] = None,
    export: Annotated[
        str | None, Option(help="Also write Parquet to this new folder or URL. {run} is the run's ID.")
    ] = None,
    precision: PrecisionOption = "float32",
    dimensions: DimensionsOption = DIMENSION,
    relation: RelationOption = None,
    scheduler: options.SchedulerOption = None,
    workers: options.WorkersOption = None,
    **flags: Any,
) -> None:
    """Give every node of a graph a vector, and publish them."""
    from graphquilt.delivering import deliver
    from graphquilt.embedding import carried_out, settings_of
    from graphquilt.progress import say
    from graphquilt.runs.dates import parse_date, parse_window
    from graphquilt.runs.submission import Submission, new_run_id

    reading = options.input_settings(settings_of(home, deadline).input, **flags)
    home.config = home.config.model_copy(update={"input": reading})
    settings = {
        "partitions": partitions,
        "seed": seed,
        "max_alignment_error": max_alignment_error,
        "as_of": as_of,
    }
    request = Submission(
        source=graph,
        run_id=new_run_id() if run_id is None else run_id,
        overrides={name: value for name, value in settings.items() if value is not None},
        fresh=fresh,
        forget=forget,
        incremental=incremental,
        reread=reread,
        promote=not no_promote,
        date=None if date is None else parse_date(date),
        window=None if window is None else parse_window(window),
        backfill=backfill,
        deadline=home.config.deadline_seconds(deadline),
    )
    exporting = _export_options(
        export, request, home, precision=precision, dimensions=dimensions, relation=relation
    )
    with carried_out(request, home, scheduler=scheduler, workers=workers, export=exporting) as outcome:
        _announce(outcome.record, outcome.current, home)
        if exported := outcome.wait_for_export():
            _announce_export(exported, is_published=outcome.record.is_deliverable)
    if outcome.record.exit_code:
        raise Exit(outcome.record.exit_code)
    deliver(home, outcome.record, say, {"scheduler": scheduler, "workers": workers})


@input_flags(but=["since", "until"])
def follow(
    graph: Annotated[str, Argument(help="A folder, a URL, or a .toml file of tables.")],
    home: HomeOption,
    every: Annotated[str, Option(help="How often to look for new files, such as 30s or 5m.")] = "10s",
    state: Annotated[
        Path | None, Option(help="A folder on a fast disk for the day's nodes, which then outlast a stop.")
    ] = None,
    **flags: Any,
) -> None:
    """Lay new rows over the current night as their files come, until it is stopped."""
    stop = threading.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: stop.set())
    from graphquilt.embedding import settings_of
    from graphquilt.following import jobs
    from graphquilt.progress import say
    from graphquilt.runs.windows import Input
    from graphquilt.settings import validated

    reading = options.input_settings(settings_of(home, None).input, **flags)
    jobs.follow(Input(graph, reading), home, validated(jobs.Pace, {"every": every}).every, state, stop, say)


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
    from graphquilt.runs.noted_end import require_noted_end
    from graphquilt.runs.patience import until_answered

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
            keepers.strike_off(ledger, record, keepers.of(ledger, record))
        if record and unpublished:
            cancelling.give_up_work(ledger, blobs, record)
        cancelling.free(ledger, blobs, run_id, record, has_driver)
    require_noted_end(home)


def promote(run_id: RunArgument, home: HomeOption, scheduler: options.SchedulerOption = None) -> None:
    """Make a held run the current one, atomically. Write its outputs, or finish those of the current run."""
    from graphquilt.delivering import deliver
    from graphquilt.progress import say
    from graphquilt.runs.exporting.client import ExportClient
    from graphquilt.runs.noted_end import require_noted_end
    from graphquilt.runs.patience import patiently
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
        ledger.promote(run_id)
        promoted = patiently(lambda: ledger.run(run_id))
        echo(f"run {run_id} is current")
        if before and (before.order > promoted.order or (before.moment or 0) > (promoted.moment or math.inf)):
            undo = f"`graphquilt rollback {before.id}` undoes this"
            echo(f"warning: it replaced run {before.id}, which is newer; {undo}", err=True)
        exports = ExportClient(ledger, blobs, say, has_fleet=home.cluster is not None)
        if export := exports.request_with(promoted, None):
            stack.callback(patiently(lambda: ledger.hold(run_id)).release)
            _announce_export(exports.wait(export), is_published=True)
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
    from graphquilt.runs.exporting.rollbacks import refuse_unfinished_rollback, stop_rolled_back
    from graphquilt.runs.noted_end import require_noted_end
    from graphquilt.runs.steps import Steps

    with open_ledger(home) as ledger:
        restores.after_the_switch(home, ledger.catalog)
        if run_id is None:
            refuse_unfinished_rollback(ledger)
        step = None
        if run_id and not ledger.stored(run_id):
            with closing(home.blobs()) as blobs:
                step = Steps(ledger).find(run_id, blobs).step
        run_id = step.night if step else run_id
        is_repeat = [run_id] == ledger.succession()[-1:]
        kept = {run.id for run in ledger.runs() if is_repeat or not run.rolled_back}
        current = ledger.roll_back(run_id, step)
        echo(f"run {current} is current")
        with suppress(UnavailableError):  # It has taken effect, and must not be taken for one to repeat.
            for under_way in ledger.queue():
                echo(f"run {under_way.id} goes on, and will be held; `graphquilt cancel` would end it")
        stop_rolled_back(ledger, current, kept, say)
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
    from graphquilt.runs.exporting.rollbacks import stop_rolled_back
    from graphquilt.runs.noted_end import require_noted_end
    from graphquilt.runs.steps import Steps

    with open_ledger(home) as ledger, closing(home.blobs()) as blobs:
        restores.after_the_switch(home, ledger.catalog)
        kept = {run.id for run in ledger.runs() if not run.rolled_back}
        pinned = ledger.pin(Steps(ledger).find(run_id, blobs) if run_id else None)
        echo(f"run {pinned} is current, and pinned until `graphquilt unpin`")
        stop_rolled_back(ledger, pinned, kept, say)
        with suppress(GraphquiltError):
            warn_of_missing(home, ledger, say)
    require_noted_end(home, f"pin {pinned}")


def unpin(home: HomeOption) -> None:
    """Let nights and steps become current again. Those that were held meanwhile stay so."""
    from graphquilt.runs.noted_end import require_noted_end

    with open_ledger(home) as ledger:
        echo(f"run {pinned} is no longer pinned" if (pinned := ledger.unpin()) else "no run is pinned")
    require_noted_end(home)


def verify(home: HomeOption, run_id: RunOption = None, accept_cut: AcceptCut = False) -> None:
    """Read every copy of all that the home keeps, or of one run's blobs. Exits 0 only if all are sound."""
    from graphquilt.inputs.stored import StoredGraphs
    from graphquilt.progress import say
    from graphquilt.runs import copies
    from graphquilt.runs.noted_end import require_noted_end
    from graphquilt.runs.status import chosen_run
    from graphquilt.storage.catalog.commit_log import NotWrittenError

    home = Home(home.location, is_reader=True)
    warn_of_a_weak_layout(home)
    verdicts: dict[str, copies.Verdict] = {}
    if not home.cluster:
        if accept_cut:
            home.storage.accept_cut()
        if run_id is None:
            home.storage.require_readable()
            home.storage.guard_if_put_back()
    with open_ledger(home) as ledger, closing(home.blobs()) as blobs, ExitStack() as stack:
        has_only_graphs = not (run_id or ledger.runs()) and StoredGraphs(ledger.catalog, blobs).urls()
        record = None if has_only_graphs else chosen_run(ledger, run_id, blobs)
        absent = copies.absent_stores(blobs, say)
        verified = []
        if record:
            with suppress(AccessDeniedError, NotWrittenError):
                stack.callback(ledger.hold(record.night).release)
            if lock := ledger.holds.lock(record.space):  # Unlike a hold, that outlasts a pause.
                stack.enter_context(lock)
            verdict = copies.verify(ledger, blobs, record, absent)
            if ledger.stored(record.night) is None:
                raise GraphquiltError(f"run {record.id} was deleted while it was being verified")
            verdicts[f"run {record.id}" + ("" if verdict.problems else f" ({record.state})")] = verdict
            verified = verdict.refs
        if run_id is None and (verdict := copies.verify_the_rest(ledger, blobs, verified, absent)).refs:
            verdicts["the rest of the home"] = verdict
        for remark in copies.remarks(ledger, blobs, absent) if run_id is None else ():
            echo(f"note: {remark}")
        each = "one copy" if blobs.copies == 1 else f"{blobs.copies} copies"
    uncounted = f", not counting any on {', '.join(absent)}, which gave no answer" if absent else ""
    failures = []
    for what, (refs, problems) in verdicts.items():
        for problem in problems[:PROBLEMS_LISTED]:
            echo(problem)
        if problems:
            found = f"{len(problems):,} problem(s) with the copies of its {len(refs):,} blobs"
            failures.append(f"{what} is not sound: {found}")
        else:
            found = f"{len(refs):,} blobs, {sum(ref.size for ref in refs) / 1e6:,.1f} MB, {each} of each"
            echo(f"{what} is sound: {found}{uncounted}")
    if failures:
        raise GraphquiltError("; ".join(failures) + uncounted)
    try:
        if not home.cluster:
            home.storage.mend_the_logs_end()
    except AccessDeniedError:  # This command has changed nothing, so it has nothing to confirm.
        echo("note: catalog/last-commit is behind. `verify` mends that with keys that may write")
    except GraphquiltError:
        require_noted_end(home)


def _announce(record: "RunRecord", current: "RunRecord | None", home: Home) -> None:
    if record.facts is None:
        echo(f"error: run {record.id} {record.state}: {record.reason}", err=True)
        return
    facts = record.facts
    if record.state == "held":  # The reasons may be many, and must not push the outcome off the end of a log.
        echo(f"run {record.id} was {record.reason}", err=True)
    echo(f"{record.state} run {record.id}: {facts.nodes:,} nodes, digest {facts.digest[:16]}")
    if record.rolled_back:
        echo(f"run {record.id} was rolled back", err=True)
    if record.state == "published" and current and current.id != record.id:
        echo(f"run {record.id} is no longer current: readers get run {current.id}")
        echo(f"To return to it: graphquilt rollback {record.id} --home {home.location}", err=True)
    if record.restarted:
        echo(f"run {record.id} was {record.restarted}")
    if record.awaits_decision:
        echo(f"To make it current: graphquilt promote {record.id} --home {home.location}", err=True)


def adopt(
    home: HomeOption,
    # Frees the room that a lost catalog's runs take; how much was not measured. Off, because they may be the
    # last copies. Give it once no backup of that catalog will be restored. See journal/identity.md.
    delete_unknown: Annotated[
        bool, Option("--delete-unknown", help="Also delete, for good, what the catalog does not know.")
    ] = False,
) -> None:
    """Start over: give the stores to this home's catalog, after the one that they belonged to was lost."""
    from graphquilt.runs.ledger import Ledger
    from graphquilt.runs.retention import free_abandoned, sweeper, unknown_spaces
    from graphquilt.runs.unknown import give_up, preserve

    if not (home.exists() or Path(home.location).is_dir()):
        raise UsageError(f"there is no home at {home.location}")
    with closing(home.catalog(start_over=True)) as catalog, closing(home.blobs()) as blobs:
        missed = blobs.adopt()
        sweep = sweeper(ledger := Ledger(catalog), blobs)
        unknown = unknown_spaces(ledger, blobs)
        if delete_unknown:
            for space in unknown:
                sweep(space, ())
            free_abandoned(ledger, blobs)
            blobs.require_swept()
            give_up(ledger)
        else:
            preserve(ledger, blobs)  # Now, so that it covers none of the runs to come.
    if unknown:
        fate = "were deleted" if delete_unknown else "are kept, and `--delete-unknown` would delete them"
        echo(f"{len(unknown)} space(s) that this catalog does not know {fate}: {', '.join(unknown[:3])}, ...")
    if missed:
        raise UnavailableError(f"no answer came from {', '.join(missed)}: repeat this when they are back")
    echo("The stores belong to this catalog.")


def _export_options(
    out: str | None,
    request: "Submission",
    home: Home,
    *,
    precision: Precision,
    dimensions: int,
    relation: str | None,
) -> ExportOptions | None:
    """The options of a run's own export. A place that cannot take it is refused now, before any work."""
    if out is None:
        if precision != "float32" or dimensions != DIMENSION or relation is not None:
            raise UsageError(
                "--precision, --dimensions and --relation are an export's, so they need --export"
            )
        return None
    from graphquilt.embedding import once_reached
    from graphquilt.published.export import places

    options = ExportOptions(
        place=place_named(out, request.run_id), precision=precision, dimensions=dimensions, relation=relation
    )
    try:
        claim = places.prepare(options, request.run_id)
    except UnavailableError as error:
        echo(f"warning: {error}. The run goes ahead, and its export will be tried after it", err=True)
        return options
    record = once_reached(lambda: _record_if_free(home, request.run_id, options), request.deadline)
    # Another home may have a run of the same ID. A resumable one may have ended before a restore.
    if claim and not (record and record.is_resumable):
        digest = record.facts.digest if record and record.facts else None
        places.require_digest(places.open_place(options.place), claim, digest)
    return options


def _record_if_free(home: Home, run_id: str, options: ExportOptions) -> "RunRecord | None":
    from graphquilt.runs.exporting.outputs import Outputs
    from graphquilt.runs.steps import Steps

    if not home.exists():
        return None
    with open_ledger(home) as ledger:
        Outputs(ledger).require_free(options, run_id)
        step = Steps(ledger).named(run_id)
        stored = ledger.stored(step.night if step else run_id)
        return stored.record.at(step, ledger.line(stored.record)[0]) if stored else None


def _announce_export(export: "ExportStatus", *, is_published: bool) -> None:
    """Say how a run's own export ended. It is an error if the run is published and the export is not."""
    from graphquilt.runs.exporting.client import require_complete

    place = export.options.place
    if is_published:
        require_complete(export, f"the run is published, but not exported to {place}")
        echo(f"exported {export.vectors:,} vectors to {place}")
    elif export.state == "complete":
        echo(f"warning: it had already been exported to {place}", err=True)
    else:
        echo(f"nothing was exported to {place}, because {export.reason}", err=True)
