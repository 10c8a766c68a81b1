"""The commands `recommend` and `similar`."""

import json
import re
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

import graphquilt
from graphquilt.cli.options import HomeOption, JsonOption, RunOption

if TYPE_CHECKING:
    from graphquilt.pipeline.published import NodeType
    from graphquilt.reading.search import Rankings

TypeArgument = Annotated[str, typer.Argument(help="The type of the nodes that are asked about.")]
IdsArgument = Annotated[
    list[str], typer.Argument(metavar="ID...", help="Their ids. If one is negative, put -- before the type.")
]
CountOption = Annotated[int, typer.Option("-k", min=1, help="How many nodes to list for each.")]
ExactOption = Annotated[bool, typer.Option("--exact", help="Scan a large type instead of using the index.")]


def recommend(
    type: TypeArgument,
    ids: IdsArgument,
    among: Annotated[str, typer.Option(help="The type to recommend.")],
    home: HomeOption,
    k: CountOption = 10,
    relation: Annotated[
        str | None, typer.Option(help="The kind of edge to predict. By default, any.")
    ] = None,
    exclude: Annotated[
        list[str] | None, typer.Option(metavar="ID", help="Never recommend this. It may be repeated.")
    ] = None,
    only: Annotated[Path | None, typer.Option(help="A file of the allowed ids, one on a line.")] = None,
    exact: ExactOption = False,
    run_id: RunOption = None,
    as_json: JsonOption = False,
) -> None:
    """List what each node is most likely to have an edge to next."""
    with graphquilt.open(home, run_id) as run:
        targets = run.kind(among)
        rankings = run.recommend(
            type,
            _parsed(run.kind(type), ids),
            among=among,
            k=k,
            exclude=[_parsed(targets, exclude or [])] * len(ids),
            only=_parsed(targets, only.read_text(encoding="utf-8").splitlines()) if only else None,
            relation=relation,
            exact=exact,
        )
    _print(rankings, as_json=as_json)


def similar(
    type: TypeArgument,
    ids: IdsArgument,
    home: HomeOption,
    among: Annotated[str | None, typer.Option(help="The type to search. By default, their own.")] = None,
    k: CountOption = 10,
    exact: ExactOption = False,
    run_id: RunOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the nodes that are most like each node, however popular they are."""
    with graphquilt.open(home, run_id) as run:
        rankings = run.similar(type, _parsed(run.kind(type), ids), among=among, k=k, exact=exact)
    _print(rankings, as_json=as_json)


def _parsed(kind: "NodeType", texts: Sequence[str]) -> list[int | str]:
    if kind.textual:
        return list(texts)
    return [int(text) if re.fullmatch(r"-?[0-9]{1,19}", text) else text for text in texts if text]


def _print(rankings: "Rankings", *, as_json: bool) -> None:
    rows = rankings.to_arrow().to_pylist()
    if as_json:
        typer.echo(json.dumps(rows))
        return
    for row in rows:
        typer.echo(f"{row['source']}\t{row['score']:.4f}\t{row['type']}\t{row['id']}")
