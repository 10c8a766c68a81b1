"""The commands that read a run: `export`, `recommend` and `similar`."""

import json
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option, echo

import graphquilt
from graphquilt.cli.options import (
    Columns,
    HomeOption,
    JsonOption,
    PrecisionOption,
    RelationOption,
    RunOption,
    input_settings,
)
from graphquilt.errors import UsageError
from graphquilt.published.export.options import Format, place_named
from graphquilt.settings import InputSettings

if TYPE_CHECKING:
    from graphquilt.published.format import NodeType
    from graphquilt.published.search import Rankings

TypeArgument = Annotated[str, Argument(help="The type of the nodes that are asked about.")]
IdsArgument = Annotated[
    list[str], Argument(metavar="ID...", help="Their ids. If one is negative, put -- before the type.")
]
CountOption = Annotated[int, Option("-k", min=1, help="How many nodes to list for each.")]
ExactOption = Annotated[bool, Option("--exact", help="Scan a large type instead of using the index.")]


def recommend(
    type: TypeArgument,
    ids: IdsArgument,
    among: Annotated[str, Option(help="The type to recommend.")],
    home: HomeOption,
    k: CountOption = 10,
    relation: Annotated[str | None, Option(help="The kind of edge to predict. By default, any.")] = None,
    exclude: Annotated[
        list[str] | None, Option(metavar="ID", help="Never recommend this. It may be repeated.")
    ] = None,
    exclude_edges: Annotated[
        Path | None,
        Option(help="A CSV or Parquet file of edges, such as orders, not to recommend again."),
    ] = None,
    column: Columns = None,
    only: Annotated[Path | None, Option(help="A file of the allowed ids, one on a line.")] = None,
    exact: ExactOption = False,
    run_id: RunOption = None,
    as_json: JsonOption = False,
) -> None:
    """List what each node is most likely to have an edge to next."""
    with graphquilt.open(home.location, run_id) as run:
        targets = run.kind(among)
        excluded = {source: list(exclude or []) for source in ids}
        if exclude_edges:
            settings = input_settings(InputSettings.model_validate({}), columns=column, defaults=None)
            for source, target in _edges_from(exclude_edges, ids, settings):
                excluded[source].append(target)
        for name in exclude or []:
            if Path(name).is_file() and not run.find(among, _parsed(targets, [name])).known.any():
                raise UsageError(f"--exclude takes an id; for a file, say --exclude-edges {name}")
        allowed = None
        if only:
            allowed = _parsed(targets, only.read_text(encoding="utf-8-sig").splitlines())
            if allowed and not run.find(among, allowed).known.any():
                raise UsageError(f"{only}: no line is the id of a {among}; the first is {allowed[0]!r}")
        rankings = run.recommend(
            type,
            _parsed(run.kind(type), ids),
            among=among,
            k=k,
            exclude=[_parsed(targets, excluded[source]) for source in ids],
            only=allowed,
            relation=relation,
            exact=exact,
        )
    _print(rankings, as_json=as_json)


def similar(
    type: TypeArgument,
    ids: IdsArgument,
    home: HomeOption,
    among: Annotated[str | None, Option(help="The type to search. By default, their own.")] = None,
    k: CountOption = 10,
    exact: ExactOption = False,
    run_id: RunOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the nodes that are most like each node, however popular they are."""
    with graphquilt.open(home.location, run_id) as run:
        rankings = run.similar(type, _parsed(run.kind(type), ids), among=among, k=k, exact=exact)
    _print(rankings, as_json=as_json)


def _edges_from(path: Path, sources: Sequence[str], settings: InputSettings) -> Iterator[tuple[str, str]]:
    """The file's edges that start at these sources, with their ids as text."""
    import pyarrow as pa
    from pyarrow import csv, dataset

    from graphquilt.inputs.schema import as_bad_input

    src = settings.columns.get("src", "src")
    dst = settings.columns.get("dst", "dst")
    as_text = {src: pa.string(), dst: pa.string()}
    text_format = dataset.CsvFileFormat(convert_options=csv.ConvertOptions(column_types=as_text))
    with as_bad_input(str(path)):
        table = dataset.dataset(path, format=text_format if ".csv" in path.suffixes else "parquet")
        if not as_text.keys() <= set(table.schema.names):
            raise UsageError(f"{path} lacks {src!r} or {dst!r}; say --column src=NAME --column dst=NAME")
        wanted = dataset.field(src).cast(pa.string()).isin(sources)
        edges = table.to_table(columns=[src, dst], filter=wanted).drop_null().cast(pa.schema(as_text))
    if not len(edges):
        echo(f"warning: no row of {path} has one of these ids as its {src!r}", err=True)
    return zip(edges[src].to_pylist(), edges[dst].to_pylist(), strict=True)


def _parsed(kind: "NodeType", texts: Sequence[str]) -> list[int | str]:
    if kind.textual:
        return list(texts)
    return [int(text) if re.fullmatch(r"-?[0-9]{1,19}", text) else text for text in texts if text]


def _print(rankings: "Rankings", *, as_json: bool) -> None:
    rows = rankings.to_arrow().to_pylist()
    if as_json:
        echo(json.dumps(rows))
        return
    for row in rows:
        echo(f"{row['source']}\t{row['score']:.4f}\t{row['type']}\t{row['id']}")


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
    here: Annotated[bool, Option("--here", help="Write from this machine, not the fleet.")] = False,
) -> None:
    """Write a run's vectors, biases and degrees as files."""
    from graphquilt.progress import say

    with graphquilt.open(home.location, run_id) as run:
        written = run.export(
            out, types=types or (), relation=relation, format=format, precision=precision, here=here, say=say
        )
    echo(f"exported {written:,} vectors of run {run.id} to {place_named(out, run.id)}")
