"""The commands `export` and `outputs`."""

import json
import time
from contextlib import closing
from typing import Annotated

from typer import Argument, Option, echo

import graphquilt
from graphquilt.cli.options import (
    DimensionsOption,
    HomeOption,
    JsonOption,
    PrecisionOption,
    RelationOption,
    RunOption,
    open_ledger,
)
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.home import Home
from graphquilt.published.export.options import Format, place_named
from graphquilt.runs.noted_end import require_noted_end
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


def outputs(
    home: HomeOption,
    latest: Annotated[
        str | None,
        Option(metavar="NAME", help="Print only the place of this output of the current run, or exit 1."),
    ] = None,
    abandon: Annotated[
        str | None,
        Option(metavar="PLACE", help="Give your word that its writers are dead, and its unseen files gone."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """List the exports, tables and groups that the catalog knows of, oldest first, and say which are live."""
    from graphquilt.cli.status import print_table
    from graphquilt.delivering import why_outdated
    from graphquilt.runs.exporting import nightly
    from graphquilt.runs.exporting.outputs import latest_of, require_not_replaced
    from graphquilt.runs.records import Dates

    if abandon is not None:
        if latest is not None or as_json:
            raise UsageError("--abandon goes with neither --latest nor --json")
        _abandon(home, abandon)
        return
    with open_ledger(Home(home.location, is_reader=True)) as ledger:
        listed = nightly.listed(home, ledger)
        current = ledger.current()
    if latest is not None:
        found = current and latest_of(listed, latest, current)
        if not found:
            for output, _ in listed if current else ():
                if (output.name, output.space, output.state) == (
                    latest,
                    current and current.space,
                    "outdated",
                ):
                    raise GraphquiltError(why_outdated(home, output))
            whose = f"run {current.id} has" if current else "no run is current, so there is"
            raise GraphquiltError(f"{whose} no complete output named {latest!r}")
        require_not_replaced(found.output)
        listed = [found]
    rows = [
        {
            "name": each.output.name,
            "kind": each.output.kind,
            "run_id": each.output.run_id,
            "state": "unfinished" if each.output.is_unfinished else each.output.state,
            "live": each.is_live,
            "current": current is not None and each.output.space == current.space,
            "rolled_back": each.output.is_left(each.run),
            "forgot": each.run.forgot if each.run else each.output.forgot,
            **(each.run.dates if each.run else each.output.model_dump(include=set(Dates.__annotations__))),
            "changed": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(each.output.changed)),
            "place": each.output.place,
        }
        for each in listed
    ]
    if as_json:
        echo(json.dumps({"outputs": rows}, indent=2))
    elif latest is not None:
        echo(rows[0]["place"])
    elif rows:
        print_table(rows)
    else:
        echo("there is no output yet")


def _abandon(home: Home, name: str) -> None:
    from graphquilt.runs.erasing import abandon

    with open_ledger(home) as ledger, closing(home.blobs()) as blobs:
        if not (count := abandon(ledger, blobs, name)):
            raise UsageError(
                f"{name} has no unfinished writer, and nothing that this machine cannot see. "
                "`graphquilt outputs` and `graphquilt erase --status` list the places"
            )
    echo(
        f"gave up {count} record(s) of {name}: no writer is awaited there, nor any file that is out of sight"
    )
    require_noted_end(home)
