"""The `similar` command."""

import json
import re
from typing import Annotated

import typer

import graphquilt
from graphquilt.cli.options import HomeOption, JsonOption, RunOption


def similar(
    type: str,
    id: Annotated[str, typer.Argument(help="Put -- before the type if the id is negative.")],
    home: HomeOption,
    among: Annotated[str | None, typer.Option(help="The type to search. By default, the node's own.")] = None,
    k: Annotated[int, typer.Option("-k", min=1, help="How many neighbours.")] = 10,
    exact: Annotated[bool, typer.Option("--exact", help="Scan a large type; build no index.")] = False,
    run_id: RunOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the nodes nearest to one. The first search of a large type is slow: it builds an index."""
    with graphquilt.open(home, run_id) as run:
        is_integer = not run.kind(type).textual and re.fullmatch(r"-?[0-9]{1,19}", id)
        neighbours = run.similar(type, int(id) if is_integer else id, among, k, exact=exact)
    if as_json:
        typer.echo(json.dumps([neighbour._asdict() for neighbour in neighbours]))
        return
    for neighbour in neighbours:
        typer.echo(f"{neighbour.cosine:.4f}\t{neighbour.type}\t{neighbour.id}")
