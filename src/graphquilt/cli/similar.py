"""The `similar` command."""

import json
import re
from typing import Annotated

import typer

import graphquilt
from graphquilt.cli.options import HomeOption, JsonOption, RunOption


def similar(
    type: Annotated[str, typer.Argument(help="The node's type.")],
    id: Annotated[str, typer.Argument(help="The node's id. If it is negative, put -- before the type.")],
    home: HomeOption,
    among: Annotated[str | None, typer.Option(help="The type to search. By default, the node's own.")] = None,
    k: Annotated[int, typer.Option("-k", min=1, help="How many nodes to list.")] = 10,
    with_bias: Annotated[
        bool, typer.Option("--with-bias", help="Rank as a recommender does, by cosine plus bias.")
    ] = False,
    relation: Annotated[
        str | None, typer.Option(help="Rank as a recommender does, with this relation's bias.")
    ] = None,
    exact: Annotated[
        bool, typer.Option("--exact", help="Scan a large type instead of using an index.")
    ] = False,
    run_id: RunOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the nodes that are nearest to a node. The first search of a large type builds an index."""
    with graphquilt.open(home, run_id) as run:
        is_integer = not run.kind(type).textual and re.fullmatch(r"-?[0-9]{1,19}", id)
        neighbours = run.similar(
            type, int(id) if is_integer else id, among, k, with_bias=with_bias, relation=relation, exact=exact
        )
    if as_json:
        typer.echo(json.dumps([neighbour._asdict() for neighbour in neighbours]))
        return
    for neighbour in neighbours:
        typer.echo(f"{neighbour.score:.4f}\t{neighbour.type}\t{neighbour.id}")
