"""The `export` command."""

import re
from typing import Annotated, Literal

import typer

import graphquilt
from graphquilt.cli.options import HomeOption, RunOption
from graphquilt.errors import UsageError


def export(
    out: Annotated[str, typer.Argument(help="A folder or an s3:// URL: empty, or holding an older export.")],
    home: HomeOption,
    run_id: RunOption = None,
    types: Annotated[list[str] | None, typer.Option("--type", help="Only this type. Repeatable.")] = None,
    format: Annotated[Literal["parquet", "npy", "word2vec"], typer.Option()] = "parquet",
    part: Annotated[str, typer.Option(help="I/N: write the I-th of N shares, counted from 0.")] = "0/1",
) -> None:
    """Write a run's vectors as files, by type."""
    from graphquilt.export.writers import export

    if not (share := re.fullmatch(r"(\d+)/(\d+)", part)):
        raise UsageError(f"--part must look like 3/16, found {part!r}")
    with graphquilt.open(home, run_id) as run:
        written = export(run, out, types=types or (), format=format, part=(int(share[1]), int(share[2])))
    typer.echo(f"exported {written:,} vectors of run {run.id} to {out}")
