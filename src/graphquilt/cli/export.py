"""The `export` command."""

import re
from typing import Annotated, Literal

import typer

import graphquilt
from graphquilt.cli.options import HomeOption, RunOption
from graphquilt.errors import UsageError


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
    format: Annotated[
        Literal["parquet", "npy", "word2vec"], typer.Option(help="The kind of files to write.")
    ] = "parquet",
    part: Annotated[str, typer.Option(metavar="I/N", help="Write share I of N, counted from 0.")] = "0/1",
    take_over: Annotated[
        bool, typer.Option("--take-over", help="In S3, displace an export that was killed.")
    ] = False,
) -> None:
    """Write a run's vectors, biases and degrees as files."""
    from graphquilt.export.writers import export

    if not (share := re.fullmatch(r"(\d+)/(\d+)", part)):
        raise UsageError(f"--part must look like 3/16, found {part!r}")
    with graphquilt.open(home, run_id) as run:
        written = export(
            run,
            out,
            types=types or (),
            relation=relation,
            format=format,
            part=(int(share[1]), int(share[2])),
            take_over=take_over,
        )
    typer.echo(f"exported {written:,} vectors of run {run.id} to {out}")
    if not run.has_bias:
        typer.echo("note: an older version published this run, so it has no biases or degrees", err=True)
