"""The commands that make vectors: `run` and `follow`."""

import signal
import threading
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

from typer import Argument, Exit, Option, echo

from graphquilt.cli import options
from graphquilt.cli.options import (
    DimensionsOption,
    HomeOption,
    PrecisionOption,
    RelationOption,
    input_flags,
    open_ledger,
)
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.published.export.options import ExportOptions, Precision, place_named
from graphquilt.settings import DIMENSION, validated

if TYPE_CHECKING:
    from graphquilt.runs.exporting.records import ExportStatus
    from graphquilt.runs.records import RunRecord
    from graphquilt.runs.request import Submission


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
    from graphquilt.runs.request import Submission, new_run_id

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
            announce_export(exported, is_published=outcome.record.is_deliverable)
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

    reading = options.input_settings(settings_of(home, None).input, **flags)
    jobs.follow(Input(graph, reading), home, validated(jobs.Pace, {"every": every}).every, state, stop, say)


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


def announce_export(export: "ExportStatus", *, is_published: bool) -> None:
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
