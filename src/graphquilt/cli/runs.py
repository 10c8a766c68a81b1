"""Commands that make runs and look after them: run, status, runs, rollback, verify."""

import json
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from graphquilt.cli import input_options
from graphquilt.cli.options import HomeOption, JsonOption, RunOption
from graphquilt.errors import GraphquiltError

if TYPE_CHECKING:
    from graphquilt.runs.ledger import Ledger
    from graphquilt.runs.records import RunRecord

PROBLEMS_LISTED = 20


def run(
    graph: Annotated[str, typer.Argument(help="A folder, a file of edges, an s3:// URL or store://NAME.")],
    home: HomeOption,
    run_id: Annotated[str | None, typer.Option(help="Repeat an ID to resume or rejoin its run.")] = None,
    partitions: Annotated[int | None, typer.Option(help="By default, chosen from the graph's size.")] = None,
    seed: Annotated[int | None, typer.Option(help="Seeds every random choice.")] = None,
    max_alignment_error: Annotated[float | None, typer.Option(help="The gate's threshold.")] = None,
    fresh: Annotated[bool, typer.Option("--fresh", help="Ignore the previous run.")] = False,
    workers: Annotated[int | None, typer.Option(min=1, help="Embedded only; by default one a core.")] = None,
    column: input_options.Columns = None,
    default: input_options.Defaults = None,
    csv_ids: input_options.CsvIds = None,
    csv_header: input_options.CsvHeader = None,
    csv_delimiter: input_options.CsvDelimiter = None,
) -> None:
    """Give every node of a graph a vector, and publish them."""
    from graphquilt import logs
    from graphquilt.cluster.children import Children
    from graphquilt.home import Home

    place = Home(home)
    csv = {"csv_ids": csv_ids, "csv_header": csv_header, "csv_delimiter": csv_delimiter}
    reading = input_options.input_settings(place.config.input, column, default, **csv)
    with ExitStack() as stack:
        catalog, children = stack.enter_context(closing(place.catalog())), None
        if place.cluster is None:
            # First of all, so that the pipeline loads there while the snapshot is taken here.
            children = stack.enter_context(closing(Children(place.path, "local")))
            logs.configure(place.log_file)

        from graphquilt.cli.progress import say, showing_progress
        from graphquilt.runs.ledger import Ledger
        from graphquilt.runs.submission import Request, Submitter, new_run_id

        flags = {"partitions": partitions, "seed": seed, "max_alignment_error": max_alignment_error}
        given = {name: value for name, value in flags.items() if value is not None}
        request = Request(graph, new_run_id() if run_id is None else run_id, given, fresh)
        ledger, blobs = Ledger(catalog), stack.enter_context(closing(place.blobs()))
        submitter = Submitter(ledger, blobs, place.config.model_copy(update={"input": reading}), say)
        record = stack.enter_context(submitter.submitted(request))
        with showing_progress(ledger, record):
            if children:
                from graphquilt.cluster.embedded import Embedded, default_workers

                slots = workers or default_workers(record)
                Embedded(place, ledger, blobs, children).carry_out(record, slots, say)
            record = submitter.wait(record.id)
    _announce(record)


def status(
    home: HomeOption,
    run_id: RunOption = None,
    as_json: JsonOption = False,
    watch: Annotated[bool, typer.Option("--watch", help="Follow the run under way until it ends.")] = False,
) -> None:
    """Show how a run stands, by stage."""
    from graphquilt.cli import progress
    from graphquilt.runs.status import chosen_run, status

    with _ledger(home) as ledger:
        if watch:
            under_way = [] if run_id else ledger.queue()
            record = under_way[0] if under_way else chosen_run(ledger, run_id)
            run_id = record.id
            with progress.showing_progress(ledger, record) as watcher:
                watcher.join()
        found = status(ledger, run_id)
    if as_json:
        typer.echo(found.model_dump_json(indent=2))
    else:
        progress.print_status(found)


def runs(home: HomeOption, as_json: JsonOption = False) -> None:
    """List the runs, oldest first."""
    from graphquilt.cli.progress import print_table
    from graphquilt.runs.status import elapsed

    with _ledger(home) as ledger:
        records, current = ledger.runs(), ledger.current()
    rows = [
        {
            "run_id": record.id,
            "state": record.state,
            "current": current is not None and record.id == current.id,
            "started": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(record.snapshot_cost.started)),
            "seconds": round(elapsed(record), 1),
            "nodes": record.facts.nodes if record.facts else None,
            "continues": record.continues,
        }
        for record in records
    ]
    if as_json:
        typer.echo(json.dumps({"runs": rows}, indent=2))
    elif rows:
        print_table(rows)
    else:
        typer.echo("there is no run yet")


def rollback(
    home: HomeOption,
    run_id: Annotated[str | None, typer.Argument(help="By default, the one before the current run.")] = None,
) -> None:
    """Make an earlier run the current one, atomically."""
    with _ledger(home) as ledger:
        run_id = run_id or ledger.before_current().id
        ledger.roll_back(run_id)
    typer.echo(f"run {run_id} is current")


def verify(home: HomeOption, run_id: RunOption = None) -> None:
    """Read every copy of a run's blobs. Exits 0 only if all are sound."""
    from graphquilt.cli.progress import say
    from graphquilt.home import Home
    from graphquilt.runs import copies
    from graphquilt.runs.status import chosen_run

    with _ledger(home) as ledger, closing(Home(home).blobs()) as blobs, ExitStack() as stack:
        record = chosen_run(ledger, run_id)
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
def _ledger(path: Path) -> "Iterator[Ledger]":
    from graphquilt.home import Home
    from graphquilt.runs.ledger import Ledger

    with closing(Home(path).existing_catalog()) as catalog:
        yield Ledger(catalog)


def _announce(record: "RunRecord") -> None:
    if record.facts is None:
        typer.echo(f"error: run {record.id} {record.state}: {record.reason}", err=True)
        raise typer.Exit(record.exit_code)
    facts, note = record.facts, f" ({record.reason})" if record.reason else ""
    typer.echo(f"published run {record.id}: {facts.nodes:,} nodes, digest {facts.digest[:16]}{note}")
