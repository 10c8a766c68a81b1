"""The `export` command, and what `run` and `promote` say about a run's own export."""

from typing import TYPE_CHECKING, Annotated

import typer

import graphquilt
from graphquilt.cli.options import HomeOption, PrecisionOption, RelationOption, RunOption
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.published.export.options import ExportOptions, Format, Precision, place_named

if TYPE_CHECKING:
    from graphquilt.runs.exporting.records import ExportStatus


def export(
    out: Annotated[
        str, typer.Argument(help="A folder or an s3:// URL that is new or empty. {run} is the run's ID.")
    ],
    home: HomeOption,
    run_id: RunOption = None,
    types: Annotated[
        list[str] | None, typer.Option("--type", help="Export only this type. It may be repeated.")
    ] = None,
    relation: RelationOption = None,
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
    typer.echo(f"exported {written:,} vectors of run {run.id} to {place_named(out, run.id)}")


def checked_options(
    out: str | None, run_id: str, *, precision: Precision, relation: str | None
) -> ExportOptions | None:
    """The options of a run's own export. A place that cannot take it is refused now, before any work."""
    if out is None:
        if precision != "float32" or relation is not None:
            raise UsageError("--precision and --relation are those of an export, so they need --export")
        return None
    from graphquilt.published.export import places

    options = ExportOptions(place=place_named(out, run_id), precision=precision, relation=relation)
    try:
        places.prepare(options, run_id)
    except UnavailableError as error:
        typer.echo(f"warning: {error}. The run goes ahead, and its export will be tried after it", err=True)
    return options


def announce(export: "ExportStatus", *, is_published: bool) -> None:
    """Say how a run's own export ended. It is an error if the run is published and the export is not."""
    from graphquilt.runs.exporting.client import require_complete

    place = export.options.place
    if is_published:
        require_complete(export, f"the run is published, but not exported to {place}")
        typer.echo(f"exported {export.vectors:,} vectors to {place}")
    else:
        typer.echo(f"nothing was exported to {place}, because {export.reason}", err=True)
