"""The command `export`."""

from typing import Annotated

from typer import Argument, Option, echo

import graphquilt
from graphquilt.cli.options import DimensionsOption, HomeOption, PrecisionOption, RelationOption, RunOption
from graphquilt.published.export.options import Format, place_named
from graphquilt.settings import DIMENSION


def export(
    out: Annotated[
        str, Argument(help="A folder or an s3:// URL that is new or empty. {run} is the run's ID.")
    ],
    home: HomeOption,
    run_id: RunOption = None,
    types: Annotated[
        list[str] | None, Option("--type", help="Export only this type. It may be repeated.")
    ] = None,
    relation: RelationOption = None,
    format: Annotated[Format, Option(help="The kind of files to write.")] = "parquet",
    precision: PrecisionOption = "float32",
    dimensions: DimensionsOption = DIMENSION,
    changed_since: Annotated[
        str | None,
        Option(metavar="RUN", help="Write only the nodes that differ from that run's, or are gone."),
    ] = None,
    # `Run.export` says what this gains, why it is off and when to turn it on.
    here: Annotated[bool, Option("--here", help="Write from this machine, not the fleet.")] = False,
) -> None:
    """Write a run's vectors, biases and degrees as files."""
    from graphquilt.progress import say

    with graphquilt.open(home.location, run_id) as run:
        written = run.export(
            out,
            types=types or (),
            relation=relation,
            format=format,
            precision=precision,
            dimensions=dimensions,
            changed_since=changed_since,
            here=here,
            say=say,
        )
    echo(f"exported {written:,} vectors of run {run.id} to {place_named(out, run.id)}")
