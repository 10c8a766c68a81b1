"""Commands that make runs and look after them."""

import json
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from typing import TYPE_CHECKING, Annotated

import typer

from graphquilt.cli import input_options
from graphquilt.cli.export import announce, checked_options
from graphquilt.cli.options import HomeOption, JsonOption, PrecisionOption, RelationOption, RunOption
from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError
from graphquilt.home import Home

if TYPE_CHECKING:
    from graphquilt.runs.ledger import Ledger
    from graphquilt.runs.records import RunRecord

PROBLEMS_LISTED = 20

RunArgument = Annotated[str, typer.Argument(metavar="RUN", help="The run's ID.")]


def run(
    graph: Annotated[str, typer.Argument(help="A file, a folder, a URL, or a .toml file of tables.")],
    home: HomeOption,
    run_id: Annotated[
        str | None, typer.Option("--run-id", "--run", help="Repeat an ID to resume or rejoin its run.")
    ] = None,
    partitions: Annotated[int | None, typer.Option(help="By default, chosen from the graph's size.")] = None,
    seed: Annotated[int | None, typer.Option(help="Seeds every random choice.")] = None,
    max_alignment_error: Annotated[float | None, typer.Option(help="The gate's threshold.")] = None,
    as_of: Annotated[str | None, typer.Option(help="Reckon the ages of edges from this date.")] = None,
    fresh: Annotated[bool, typer.Option("--fresh", help="Ignore the previous run.")] = False,
    incremental: Annotated[
        bool, typer.Option("--incremental", help="Train only new and changed nodes, as a quick refresh.")
    ] = False,
    no_promote: Annotated[bool, typer.Option("--no-promote", help="Hold it until `promote`.")] = False,
    deadline: Annotated[str | None, typer.Option(help="Fail it after so long, such as 6h or 90m.")] = None,
    export: Annotated[
        str | None, typer.Option(help="Also write Parquet to this new folder or URL. {run} is the run's ID.")
    ] = None,
    precision: PrecisionOption = "float32",
    relation: RelationOption = None,
    scheduler: Annotated[
        str | None, typer.Option(help="Do the work on this Dask scheduler, or on ray://ADDRESS.")
    ] = None,
    workers: Annotated[int | None, typer.Option(min=1, help="Embedded only; by default one a core.")] = None,
    column: input_options.Columns = None,
    default: input_options.Defaults = None,
    since: input_options.Since = None,
    until: input_options.Until = None,
    time_unit: input_options.TimeUnit = None,
    max_bad_rows: input_options.MaxBadRows = None,
    csv_ids: input_options.CsvIds = None,
    csv_header: input_options.CsvHeader = None,
    csv_delimiter: input_options.CsvDelimiter = None,
) -> None:
    """Give every node of a graph a vector, and publish them."""
    from graphquilt.embedding import carried_out
    from graphquilt.runs.submission import Request, new_run_id

    installation = Home(home)
    reading = input_options.input_settings(
        installation.config.input,
        columns=column,
        defaults=default,
        since=since,
        until=until,
        time_unit=time_unit,
        max_bad_rows=max_bad_rows,
        csv_ids=csv_ids,
        csv_header=csv_header,
        csv_delimiter=csv_delimiter,
    )
    installation.config = installation.config.model_copy(update={"input": reading})
    flags = {
        "partitions": partitions,
        "seed": seed,
        "max_alignment_error": max_alignment_error,
        "as_of": as_of,
    }
    request = Request(
        source=graph,
        run_id=new_run_id() if run_id is None else run_id,
        overrides={name: value for name, value in flags.items() if value is not None},
        fresh=fresh,
        incremental=incremental,
        promote=not no_promote,
        deadline=installation.config.deadline_seconds(deadline),
    )
    exporting = checked_options(export, request.run_id, precision=precision, relation=relation)
    with carried_out(
        request, installation, scheduler=scheduler, workers=workers, export=exporting
    ) as outcome:
        _announce(outcome.record, outcome.current, home)
        if exported := outcome.wait_for_export():
            announce(exported, is_published=outcome.record.state == "published")
    if outcome.record.exit_code:
        raise typer.Exit(outcome.record.exit_code)


def status(
    home: HomeOption,
    run_id: RunOption = None,
    as_json: JsonOption = False,
    watch: Annotated[bool, typer.Option("--watch", help="Follow the run under way until it ends.")] = False,
) -> None:
    """Show how a run stands, by stage."""
    from graphquilt.cli.status import print_status
    from graphquilt.progress import showing_progress
    from graphquilt.runs.status import chosen_run, status

    with _ledger(home) as ledger:
        if watch:
            under_way = [] if run_id else ledger.queue()
            record = under_way[0] if under_way else chosen_run(ledger, run_id)
            run_id = record.id
            with showing_progress(ledger, record) as watcher:
                watcher.join()
        found = status(ledger, run_id)
    if as_json:
        typer.echo(found.model_dump_json(indent=2))
    else:
        print_status(found)


def runs(home: HomeOption, as_json: JsonOption = False) -> None:
    """List the runs, oldest first."""
    from graphquilt.cli.status import print_table
    from graphquilt.runs.status import elapsed

    with _ledger(home) as ledger:
        records = ledger.runs()
        current = ledger.current()
        seconds = {record.id: elapsed(record, ledger.progress(record)) for record in records}
    rows = [
        {
            "run_id": record.id,
            "state": record.state,
            "current": current is not None and record.id == current.id,
            "started": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(record.snapshot_cost.started)),
            "seconds": round(seconds[record.id], 1),
            "nodes": record.facts.nodes if record.facts else None,
            "continues": record.builds_on,
        }
        for record in records
    ]
    if as_json:
        typer.echo(json.dumps({"runs": rows}, indent=2))
    elif rows:
        print_table(rows)
    else:
        typer.echo("there is no run yet")


def metrics(home: HomeOption) -> None:
    """Print Prometheus metrics about the runs, for a textfile collector or a Pushgateway."""
    from prometheus_client import generate_latest

    from graphquilt.runs.metrics import RunMetrics

    with _ledger(home) as ledger:
        run_metrics = RunMetrics(ledger)
        run_metrics.refresh()
    typer.echo(generate_latest(run_metrics), nl=False)


def cancel(run_id: RunArgument, home: HomeOption) -> None:
    """End a run that is queued, under way or failed. Its tasks stop, and all its blobs are freed."""
    from graphquilt.runs.retention import free_cancelled

    with _ledger(home) as ledger, closing(Home(home).blobs()) as blobs:
        record = None if ledger.cancel_submission(run_id) else ledger.cancel(run_id)
        typer.echo(f"run {run_id} is cancelled")
        if record is None:
            return  # Its client stops at its next check, and retention frees what it had copied.
        try:
            free_cancelled(ledger, blobs, record)
        except UnavailableError as error:
            typer.echo(f"a coordinator will free the rest of its blobs later: {error}", err=True)


def promote(run_id: RunArgument, home: HomeOption) -> None:
    """Make a held run the current one, atomically, and export it if `run` was given --export."""
    from graphquilt.progress import say
    from graphquilt.runs.exporting.client import ExportClient

    with _ledger(home) as ledger, closing(Home(home).blobs()) as blobs, ExitStack() as stack:
        before = ledger.current()
        ledger.promote(run_id)
        typer.echo(f"run {run_id} is current")
        if before and before.order > ledger.run(run_id).order:
            undo = f"`graphquilt rollback {before.id}` undoes this"
            typer.echo(f"warning: it replaced run {before.id}, which is newer; {undo}", err=True)
        exports = ExportClient(ledger, blobs, say, has_fleet=Home(home).cluster is not None)
        if export := exports.request_with(ledger.run(run_id), None):
            stack.callback(ledger.hold(run_id).release)
            announce(exports.wait(export), is_published=True)


def rollback(
    home: HomeOption,
    run_id: Annotated[str | None, typer.Argument(help="By default, the one that was current before.")] = None,
) -> None:
    """Make an earlier run the current one, atomically."""
    with _ledger(home) as ledger:
        run_id = run_id or ledger.before_current().id
        ledger.roll_back(run_id)
        typer.echo(f"run {run_id} is current")
        for under_way in ledger.queue():
            typer.echo(f"run {under_way.id} goes on, and will be held; `graphquilt cancel` would end it")


def verify(home: HomeOption, run_id: RunOption = None) -> None:
    """Read every copy of a run's blobs. Exits 0 only if all are sound."""
    from graphquilt.progress import say
    from graphquilt.runs import copies
    from graphquilt.runs.status import chosen_run

    with _ledger(home) as ledger, closing(Home(home).blobs()) as blobs, ExitStack() as stack:
        record = chosen_run(ledger, run_id)
        with suppress(AccessDeniedError):
            stack.callback(ledger.hold(record.id).release)
        absent = copies.absent_stores(blobs, say)
        refs, problems = copies.verify(ledger, blobs, record, absent)
        each = "one copy" if blobs.copies == 1 else f"{blobs.copies} copies"
    for problem in problems[:PROBLEMS_LISTED]:
        typer.echo(problem)
    uncounted = f", not counting any on {', '.join(absent)}, which gave no answer" if absent else ""
    if problems:
        found = f"{len(problems):,} problem(s) with the copies of its {len(refs):,} blobs"
        raise GraphquiltError(f"run {record.id} is not sound: {found}{uncounted}")
    found = f"{len(refs):,} blobs, {sum(ref.size for ref in refs) / 1e6:,.1f} MB, {each} of each"
    typer.echo(f"run {record.id} ({record.state}) is sound: {found}{uncounted}")


@contextmanager
def _ledger(path: str) -> "Iterator[Ledger]":
    from graphquilt.runs.ledger import Ledger

    with closing(Home(path).existing_catalog()) as catalog:
        yield Ledger(catalog)


def _announce(record: "RunRecord", current: "RunRecord | None", home: str) -> None:
    if record.facts is None:
        typer.echo(f"error: run {record.id} {record.state}: {record.reason}", err=True)
        return
    facts = record.facts
    typer.echo(f"{record.state} run {record.id}: {facts.nodes:,} nodes, digest {facts.digest[:16]}")
    if record.state == "published" and current and current.id != record.id:
        typer.echo(f"run {record.id} is no longer current: readers get run {current.id}")
        typer.echo(f"To return to it: graphquilt rollback {record.id} --home {home}", err=True)
    if record.restarted:
        typer.echo(f"run {record.id} was {record.restarted}")
    if record.state == "held":
        typer.echo(f"To make it current: graphquilt promote {record.id} --home {home}", err=True)
        typer.echo(f"run {record.id} was {record.reason}", err=True)
