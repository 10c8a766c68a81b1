"""The commands `recommend` and `similar`, which print a few nodes' lists or write everyone's."""

import json
import os
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Annotated, Any

from typer import Argument, Option, echo

import graphquilt
from graphquilt.cli.options import (
    HomeOption,
    JsonOption,
    RunOption,
    SchedulerOption,
    WorkersOption,
    input_flags,
    input_settings,
)
from graphquilt.errors import UsageError
from graphquilt.home import Home
from graphquilt.published.export.options import TableReport, place_named
from graphquilt.settings import InputSettings

if TYPE_CHECKING:
    import pyarrow as pa

    from graphquilt.published.filters import Given
    from graphquilt.published.ids import Id
    from graphquilt.published.rankings import Rankings
    from graphquilt.reader import Run

TypeArgument = Annotated[str, Argument(help="The type of the nodes that are asked about.")]
IdsArgument = Annotated[
    list[str] | None, Argument(metavar="ID...", help="Their ids. If one is negative, put -- before the type.")
]
IdsOption = Annotated[
    str | None,
    Option("--ids", metavar="FILE", help="More ids: one on a line, or a table with the column id."),
]
AllOption = Annotated[bool, Option("--all", help="Write a list for every node of the type to --out.")]
OutOption = Annotated[
    str | None,
    Option(metavar="PLACE", help="A folder or an s3:// URL that is new or empty. {run} is the run's ID."),
]
OnlyOption = Annotated[
    str | None, Option(metavar="FILE", help="The allowed ids: one on a line, or a table with the column id.")
]
CountOption = Annotated[int, Option("-k", min=1, help="How many nodes to list for each.")]
# `Run.recommend` says what this gains, why it is off and when to turn it on.
ApproximateOption = Annotated[
    bool, Option("--approximate", help="Search faster, and perhaps miss a few of the best.")
]
ExactOption = Annotated[bool, Option("--exact", help="Stay exact, however much that costs.")]


@input_flags(but=["since", "until", "time_unit", "csv_ids"])
def recommend(
    type: TypeArgument,
    among: Annotated[str, Option(help="The type to recommend.")],
    home: HomeOption,
    ids: IdsArgument = None,
    ids_file: IdsOption = None,
    everyone: AllOption = False,
    out: OutOption = None,
    k: CountOption = 10,
    relation: Annotated[str | None, Option(help="The kind of edge to predict. By default, any.")] = None,
    exclude: Annotated[
        list[str] | None, Option(metavar="ID", help="Never recommend this. It may be repeated.")
    ] = None,
    exclude_edges: Annotated[
        str | None, Option(metavar="GRAPH", help="Edges, such as orders, not to recommend again.")
    ] = None,
    exclude_relation: Annotated[
        list[str] | None,
        Option(metavar="NAME", help="Exclude only edges of this relation, or of `any`. It may be repeated."),
    ] = None,
    only: OnlyOption = None,
    approximate: ApproximateOption = False,
    exact: ExactOption = False,
    scheduler: SchedulerOption = None,
    workers: WorkersOption = None,
    run_id: RunOption = None,
    as_json: JsonOption = False,
    **flags: Any,
) -> None:
    """List what each node is most likely to have an edge to next."""
    _check_mode(
        everyone=everyone,
        for_some={"an id": ids, "--ids": ids_file, "--exclude": exclude},
        for_all={"--out": out, "--scheduler": scheduler, "--workers": workers},
    )
    if (exclude_relation or flags["where"]) and exclude_edges is None:
        raise UsageError(f"{'--where' if flags['where'] else '--exclude-relation'} needs --exclude-edges")
    reading = input_settings(home.config.input, **flags)
    with graphquilt.open(home.location, run_id) as run:
        if out is not None:
            report = run.recommend_all(
                type,
                among,
                out,
                k,
                exclude_edges=exclude_edges,
                exclude_relation=exclude_relation or (),
                only=only,
                relation=relation,
                approximate=approximate,
                exact=exact or None,
                scheduler=scheduler,
                workers=workers,
                reading=reading,
            )
            return _print_report(report, place_named(out, run.id), as_json=as_json)
        from graphquilt.published.filter_rule import Relations, ids_from_text
        from graphquilt.published.filters import given_edges
        from graphquilt.published.ids import id_from_text

        targets = run.kind(among)
        sources = _sources(run, type, ids, ids_file, reading)
        for name in exclude or []:
            is_file = os.path.isfile(name)  # noqa: PTH113  A Path would raise for a long id.
            if is_file and not run.find(among, [id_from_text(targets, name)]).known.any():
                raise UsageError(f"--exclude takes an id; for a file, say --exclude-edges {name}")
        excluded = {source: ids_from_text(targets, exclude or []) for source in sources}
        if exclude_edges is not None:
            relations = Relations.of(relation, exclude_relation or ())
            given = given_edges(run, exclude_edges, reading, (run.kind(type), targets), relations)
            edges = list(_edges_from(given, sources, home))
            if not edges:
                echo(f"warning: no row of {exclude_edges} leads from one of these ids to a {among}", err=True)
            for source, target in edges:
                excluded[source].append(target)
        rankings = run.recommend(
            type,
            sources,
            among=among,
            k=k,
            exclude=[excluded[source] for source in sources],
            only=None if only is None else _ids_in(run, among, only, reading),
            relation=relation,
            approximate=approximate,
            exact=exact or None,
        )
        return _print(rankings, as_json=as_json)


@input_flags("column", "max_bad_rows")
def similar(
    type: TypeArgument,
    home: HomeOption,
    ids: IdsArgument = None,
    ids_file: IdsOption = None,
    everyone: AllOption = False,
    out: OutOption = None,
    among: Annotated[str | None, Option(help="The type to search. By default, their own.")] = None,
    k: CountOption = 10,
    only: OnlyOption = None,
    approximate: ApproximateOption = False,
    exact: ExactOption = False,
    scheduler: SchedulerOption = None,
    workers: WorkersOption = None,
    run_id: RunOption = None,
    as_json: JsonOption = False,
    **flags: Any,
) -> None:
    """List the nodes that are most like each node, however popular they are."""
    _check_mode(
        everyone=everyone,
        for_some={"an id": ids, "--ids": ids_file},
        for_all={"--out": out, "--scheduler": scheduler, "--workers": workers},
    )
    reading = input_settings(home.config.input, **flags)
    with graphquilt.open(home.location, run_id) as run:
        if out is not None:
            report = run.similar_all(
                type,
                out,
                k,
                among=among,
                only=only,
                approximate=approximate,
                exact=exact or None,
                scheduler=scheduler,
                workers=workers,
                reading=reading,
            )
            return _print_report(report, place_named(out, run.id), as_json=as_json)
        sources = _sources(run, type, ids, ids_file, reading)
        allowed = None if only is None else _ids_in(run, among or type, only, reading)
        rankings = run.similar(
            type, sources, among=among, k=k, only=allowed, approximate=approximate, exact=exact or None
        )
        for source, degree in zip(sources, run.degrees(type, sources), strict=True):
            if not degree:
                echo(f"warning: {type} {source} has no edges, so no node is like it", err=True)
        return _print(rankings, as_json=as_json)


def _check_mode(*, everyone: bool, for_some: dict[str, object], for_all: dict[str, object]) -> None:
    """Each dict has the values of the options that suit only one way of asking."""
    for name, value in (for_some if everyone else for_all).items():
        if value not in (None, False):
            raise UsageError(f"{name} cannot be given with --all" if everyone else f"{name} needs --all")
    if everyone and for_all["--out"] is None:
        raise UsageError("--all writes files, so it needs --out PLACE")
    if not (everyone or for_some["an id"] or for_some["--ids"]):
        raise UsageError("say which nodes are meant: give their ids, or --ids FILE, or --all --out PLACE")


def _sources(
    run: "Run", type: str, ids: list[str] | None, file: str | None, reading: InputSettings
) -> "list[Id]":
    """One stranger in a file must not cost all the others their lists."""
    from graphquilt.published.filters import read_sources
    from graphquilt.published.ids import id_from_text

    named = [id_from_text(run.kind(type), text) for text in ids or ()]
    if not file:
        return named
    listed = read_sources(run, file, reading, run.kind(type), _warn)
    known = run.find(type, listed).known
    if unknown := listed.filter(~known).to_pylist():
        echo(
            f"warning: run {run.id} lacks {len(unknown):,} of the ids in {file}, such as {unknown[0]!r}",
            err=True,
        )
    return [*named, *listed.filter(known).to_pylist()]


def _ids_in(run: "Run", type: str, file: str, reading: InputSettings) -> "pa.Array":
    from graphquilt.published.filters import given_ids, read_ids

    return read_ids(given_ids(run, file, reading, run.kind(type)), _warn)


def _edges_from(edges: "Given", sources: "Sequence[Id]", home: Home) -> "Iterator[tuple[Id, Id]]":
    import pyarrow.compute as pc

    from graphquilt.pin import connected
    from graphquilt.published.filters import warn_of_skipped
    from graphquilt.published.ids import id_array

    wanted = id_array(edges.kinds[0], list(sources))
    tallies = []
    with connected(Home(home.location, is_reader=True)) as (ledger, blobs):
        for (starts, ends), _, tally, _ in edges.read(blobs, ledger.catalog):
            tallies.append(tally)
            is_wanted = pc.is_in(starts, wanted)
            yield from zip(
                starts.filter(is_wanted).to_pylist(), ends.filter(is_wanted).to_pylist(), strict=True
            )
    warn_of_skipped(tallies, _warn)


def _warn(warning: str) -> None:
    echo(warning, err=True)


def warn_of_overlap(overlap: float) -> None:
    _warn(f"the search was approximate: a sample of its lists has {overlap:.1%} of what an exact one finds")


def _print(rankings: "Rankings", *, as_json: bool) -> None:
    rows = rankings.to_arrow().to_pylist()
    if rankings.approximate:
        warn_of_overlap(rankings.overlap)
        rows = [row | {"approximate": True, "overlap": rankings.overlap} for row in rows]
    if as_json:
        echo(json.dumps(rows))
        return
    for row in rows:
        echo(f"{row['source']}\t{row['score']:.4f}\t{row['type']}\t{row['id']}")


def _print_report(report: TableReport, place: str, *, as_json: bool) -> None:
    if as_json:
        echo(report.model_dump_json())
        return
    echo(f"wrote {report.sources:,} lists to {place}: {report.rows:,} rows, from {report.targets:,} targets")
    if report.approximate:
        echo(
            f"they are approximate: a sample of {report.sample:,} has {report.overlap:.1%} of what an exact "
            "search finds"
        )
