"""The `report` command."""

from pathlib import Path
from typing import Annotated

import typer

from graphquilt.cli.options import HomeOption, RunOption
from graphquilt.errors import UsageError
from graphquilt.paths import local_path


def report(
    home: HomeOption,
    out: Annotated[Path, typer.Argument(dir_okay=False, help="The HTML file to write.")] = Path(
        "report.html"
    ),
    run_id: RunOption = None,
    truth: Annotated[
        str | None, typer.Option(metavar="GRAPH", help="Also score the run against this graph's truth.")
    ] = None,
) -> None:
    """Write one self-contained HTML page about a run, in whatever state it is."""
    from graphquilt.tools.report.page import report

    out = local_path(out, "a report is written to a local file")
    page = report(home, run_id, truth)
    try:
        out.write_text(page, encoding="utf-8", errors="replace")
    except OSError as error:
        raise UsageError(f"cannot write {out}: {error.strerror}") from error
    typer.echo(f"wrote {out}")
