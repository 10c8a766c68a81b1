"""The commands `groups`, `explain` and `compare`."""

import json
from typing import Annotated, Any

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
from graphquilt.cli.searching import (
    ApproximateOption,
    ExactOption,
    OutOption,
    TypeArgument,
    warn_of_overlap,
)

_SURE = 2
"""A gain of so many standard errors is called real."""


@input_flags("column", "max_bad_rows")
def groups(
    type: TypeArgument,
    home: HomeOption,
    seeds: Annotated[
        str | None,
        Option(metavar="FILE", help="Grow groups from these ids alone: one on a line, or a table."),
    ] = None,
    out: OutOption = None,
    min_score: Annotated[
        float | None, Option(help="List groups that score this much. By default 0.2, or 0.12 from seeds.")
    ] = None,
    min_degree: Annotated[int, Option(help="A node with fewer edges is in no group.")] = 4,
    work: Annotated[
        str | None,
        Option(metavar="PLACE", help="For a table of suspects: a new place that workers can reach."),
    ] = None,
    approximate: ApproximateOption = False,
    exact: ExactOption = False,
    scheduler: SchedulerOption = None,
    workers: WorkersOption = None,
    run_id: RunOption = None,
    as_json: JsonOption = False,
    **flags: Any,
) -> None:
    """List tight, isolated groups of nodes, such as fraud rings."""
    with graphquilt.open(home.location, run_id) as run:
        found = run.groups(
            type,
            seeds,
            out=out,
            min_score=min_score,
            min_degree=min_degree,
            work=work,
            approximate=approximate,
            exact=exact or None,
            scheduler=scheduler,
            workers=workers,
            reading=input_settings(home.config.input, **flags),
        )
    if found.approximate:
        warn_of_overlap(found.overlap)
    if found.alone:
        echo(f"{len(found.alone):,} seed(s) are in no group: {' '.join(map(str, found.alone))}", err=True)
    if as_json:
        echo(json.dumps(_plain(found)))
        return
    for number, group in enumerate([] if out else found, start=1):
        last, outsider = group.members[-1], group.first_outsider
        echo(
            f"group {number}: {len(group.members)} members, score {group.score:.2f}. "
            f"It ends at {last.id} (cosine {last.cosine:.2f}), before {outsider.id} ({outsider.cosine:.2f})"
        )
        echo("  " + " ".join(map(str, group.ids)))
    counts = f"{len(found):,} group(s) of {sum(len(group.members) for group in found):,} nodes"
    echo(f"wrote {counts} to {out.replace('{run}', run.id)}" if out else f"found {counts}", err=not out)


@input_flags(but=["since", "until"])
def explain(
    type: TypeArgument,
    a: Annotated[str, Argument(help="One node's id. If an id is negative, put -- before the type.")],
    b: Annotated[str, Argument(help="The other's.")],
    edges: Annotated[str, Option(metavar="GRAPH", help="The edges, as `run` takes them.")],
    home: HomeOption,
    k: Annotated[int, Option("-k", min=1, help="How many neighbours and paths to list.")] = 10,
    run_id: RunOption = None,
    as_json: JsonOption = False,
    **flags: Any,
) -> None:
    """Name the rare neighbours that two nodes share, and the short paths between them."""
    reading = input_settings(home.config.input, **flags)
    from graphquilt.published.ids import id_from_text

    with graphquilt.open(home.location, run_id) as run:
        first, second = (id_from_text(run.kind(type), id) for id in (a, b))
        found = run.explain(type, first, second, edges, k, reading=reading)
    if as_json:
        echo(json.dumps(_plain(found)))
        return
    echo(f"{type} {a} and {b} have a cosine of {found.cosine:.2f}")
    echo("they have {:,} and {:,} neighbours, and share {:,}".format(*found.neighbours, found.shared_count))
    for heading, paths in ("the rarest that they share:", found.shared), ("other paths:", found.paths):
        if paths:
            echo("\n  ".join([heading, *(f"{a} {path} {b}" for path in paths)]))


@input_flags(but=["since"])
def compare(
    first: Annotated[str, Argument(metavar="RUN", help="A run's ID.")],
    second: Annotated[str, Argument(metavar="RUN", help="Another's.")],
    on: Annotated[str, Option(metavar="GRAPH", help="The edges, earlier and later, as `run` takes them.")],
    since: Annotated[str, Option(metavar="TIME", help="Edges from this time on are to be foreseen.")],
    home: HomeOption,
    k: Annotated[int, Option("-k", min=1, help="How long each list is.")] = 20,
    sources: Annotated[int, Option(min=1, help="How many sources of each type to draw.")] = 20_000,
    approximate: ApproximateOption = False,
    exact: ExactOption = False,
    as_json: JsonOption = False,
    **flags: Any,
) -> None:
    """Score two runs on the same later edges, and say whether they really differ."""
    until = flags.pop("until")
    reading = input_settings(home.config.input, **flags)
    with graphquilt.open(home.location, first) as run:
        found = run.compare(
            second,
            on,
            since,
            until=until,
            k=k,
            sources=sources,
            approximate=approximate,
            exact=exact or None,
            reading=reading,
        )
    if found.approximate:
        warn_of_overlap(found.overlap)
    if as_json:
        echo(json.dumps(_plain(found)))
        return
    echo(f"Recall@{k}\tlists\t{first}\t{second}\tgain\tstandard error")
    for name, row in [*found.by_relation.items(), ("(all)", found.overall)]:
        echo(
            f"{name}\t{row.lists}\t{row.first:.4f}\t{row.second:.4f}\t{row.gain:+.4f}\t{row.standard_error:.4f}"
        )
    if found.unknown_sources:
        echo(f"{found.unknown_sources:,} source(s) are left out, since a run has no edges of theirs")
    if abs(found.overall.gain) > _SURE * found.overall.standard_error:
        echo(f"{second if found.overall.gain > 0 else first} is better, by over {_SURE} standard errors")
    else:
        echo("these edges do not show that either is better")


def _plain(value: Any) -> Any:
    """JSON would write a named tuple as a list."""
    if hasattr(value, "_asdict"):
        value = value._asdict()
    if isinstance(value, dict):
        return {name: _plain(each) for name, each in value.items()}
    return list(map(_plain, value)) if isinstance(value, list) else value
