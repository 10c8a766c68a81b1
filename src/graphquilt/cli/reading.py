"""The commands that read a run: `export`, `recommend` and `similar`."""

import json
import re
import sys
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option, echo

import graphquilt
from graphquilt.cli.options import (
    Columns,
    Defaults,
    HomeOption,
    JsonOption,
    PrecisionOption,
    RelationOption,
    RunOption,
    input_settings,
)
from graphquilt.errors import UsageError
from graphquilt.published.export.options import Format, place_named
from graphquilt.settings import IGNORED, InputSettings

if TYPE_CHECKING:
    import pyarrow as pa

    from graphquilt.inputs.tables import Source
    from graphquilt.published.format import NodeType
    from graphquilt.published.search import Rankings

TypeArgument = Annotated[str, Argument(help="The type of the nodes that are asked about.")]
IdsArgument = Annotated[
    list[str], Argument(metavar="ID...", help="Their ids. If one is negative, put -- before the type.")
]
CountOption = Annotated[int, Option("-k", min=1, help="How many nodes to list for each.")]
# `Search` says what this gains, why it is off and when to turn it on.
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
    default: Defaults = None,
    only: Annotated[Path | None, Option(help="A file of the allowed ids, one on a line.")] = None,
    exact: ExactOption = False,
    run_id: RunOption = None,
    as_json: JsonOption = False,
) -> None:
    """List what each node is most likely to have an edge to next."""
    with graphquilt.open(home.location, run_id) as run:
        targets = run.kind(among)
        sources = _parsed(run.kind(type), ids)
        excluded = {source: _parsed(targets, exclude or []) for source in sources}
        if exclude_edges:
            settings = input_settings(home.config.input, columns=column, defaults=default)
            edges = list(_edges_from(exclude_edges, settings, run.kind(type), targets, sources))
            if not edges:
                echo(f"warning: no row of {exclude_edges} leads from one of these ids to a {among}", err=True)
            for source, target in edges:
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
            sources,
            among=among,
            k=k,
            exclude=[excluded[source] for source in sources],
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
        sources = _parsed(run.kind(type), ids)
        rankings = run.similar(type, sources, among=among, k=k, exact=exact)
        for source, degree in zip(sources, run.degrees(type, sources), strict=True):
            if not degree:
                echo(f"warning: {type} {source} has no edges, so no node is like it", err=True)
    _print(rankings, as_json=as_json)


def _edges_from(
    path: Path, settings: InputSettings, source: "NodeType", target: "NodeType", ids: Sequence[int | str]
) -> Iterator[tuple[int | str, int | str]]:
    """The file's edges from these ids to any target, read as a run reads them. Types it lacks are assumed."""
    import pyarrow as pa
    import pyarrow.compute as pc

    from graphquilt.inputs.schema import ENDS, UNTYPED
    from graphquilt.inputs.snapshot import read_rows

    only_the_ends = {
        "columns": settings.columns | dict.fromkeys(("relation", "weight", "time"), IGNORED),
        "defaults": settings.defaults | {"relation": "any"},
        "since": None,
        "until": None,
        "max_bad_rows": sys.maxsize,
        "csv_ids": "string",
    }
    lenient = settings.model_copy(update=only_the_ends)
    rows = (each for table in _tables_in(path, settings) for each in read_rows(table, lenient))
    for excerpt, columns, tally, _ in rows:
        if excerpt.file.holds != "edges":
            continue
        if tally.skipped:
            echo(f"warning: skipped {tally.describe()}", err=True)
        edges = pa.table(columns)
        for label, kind in zip(ENDS["edges"].values(), (source, target), strict=True):
            field = excerpt.binding[label]
            is_untyped = field.constant == UNTYPED[label] and label not in excerpt.settings.defaults
            if not is_untyped:
                edges = edges.filter(pc.equal(edges[label].cast(pa.string()), kind.name))
        starts = _as_text(source, edges["src"])
        wanted = pc.is_in(starts, pa.array(map(str, ids), starts.type))
        ends = _as_text(target, edges["dst"].filter(wanted))
        for start, end in zip(starts.filter(wanted).to_pylist(), ends.to_pylist(), strict=True):
            yield _id(source, start), _id(target, end)


def _tables_in(path: Path, settings: InputSettings) -> list["Source"]:
    """The tables that a file describes have windows and columns of their own, which must drop no edge."""
    from graphquilt.inputs.tables import tables_of

    if path.suffix != ".toml":
        return [path]
    return [
        replace(table, relation=None, weight=None, time=None, since=None, until=None)
        for table, _ in tables_of(path, settings)
        if not table.lists_nodes
    ]


def _as_text(kind: "NodeType", ids: "pa.ChunkedArray") -> "pa.ChunkedArray":
    """An integer gets its one spelling, whether it was written 007, or 7.0 as pandas does beside a gap."""
    import pyarrow as pa
    import pyarrow.compute as pc

    from graphquilt.inputs.values import integers_in

    texts = ids.cast(pa.large_string())
    return texts if kind.textual else pc.coalesce(integers_in(texts, padded=True).cast(texts.type), texts)


def _parsed(kind: "NodeType", texts: Sequence[str]) -> list[int | str]:
    return [_id(kind, text) for text in texts if text or kind.textual]


def _id(kind: "NodeType", text: str) -> int | str:
    return int(text) if not kind.textual and re.fullmatch(r"-?[0-9]{1,19}", text) else text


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
            changed_since=changed_since,
            here=here,
            say=say,
        )
    echo(f"exported {written:,} vectors of run {run.id} to {place_named(out, run.id)}")
