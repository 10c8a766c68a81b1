"""The `export` command, and what `run` and `promote` say about a run's own export."""

from typing import TYPE_CHECKING, Annotated

import typer

import graphquilt
from graphquilt.cli.options import HomeOption, PrecisionOption, RunOption
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.export.options import ExportOptions, Format, Precision, place_named

if TYPE_CHECKING:
    from graphquilt.runs.exporting.records import ExportRecord


def export(
    out: Annotated[
        str, typer.Argument(help="A folder or an s3:// URL that is empty or holds an older export.")
    ],
    home: HomeOption,
    run_id: RunOption = None,
    types: Annotated[
        list[str] | None, typer.Option("--type", help="Export only this type. It may be repeated.")
    ] = None,
    relation: Annotated[
        str | None, typer.Option(help="Give biases and degrees for this relation only.")
    ] = None,
    format: Annotated[Format, typer.Option(help="The kind of files to write.")] = "parquet",
    precision: PrecisionOption = "float32",
    here: Annotated[bool, typer.Option("--here", help="Write from this machine, not the fleet.")] = False,
) -> None:
    """Write a run's vectors, biases and degrees as files."""
    from graphquilt.progress import say

    with graphquilt.open(home, run_id) as run:
        written = run.export(
            out, types=types or (), relation=relation, format=format, precision=precision, here=here, say=say
        )
    typer.echo(f"exported {written:,} vectors of run {run.id} to {out}")


def checked_options(out: str | None, precision: Precision) -> ExportOptions | None:
    """The options of a run's own export. A place that cannot take it is refused now, before any work."""
    if out is None:
        if precision != "float32":
            raise UsageError("--precision is that of an export, so it needs --export")
        return None
    from graphquilt.export import places, staging

    options = ExportOptions(place=place_named(out), precision=precision)
    staging.check(places.open_place(options.place))
    return options


def announce(export: "ExportRecord", *, is_published: bool) -> None:
    """Say how a run's own export ended. It is an error if the run is published and the export is not."""
    place = export.options.place
    if export.state == "complete":
        typer.echo(f"exported {export.vectors:,} vectors to {place}")
    elif not is_published:
        typer.echo(f"nothing was exported to {place}, because {export.reason}", err=True)
    else:
        advice = ". Repeat the command to try the export again" if export.state == "failed" else ""
        raise GraphquiltError(
            f"run {export.run_id} is published, but not exported to {place}: {export.reason}{advice}"
        )
