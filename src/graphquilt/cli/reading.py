"""Commands that read a run: export, similar, evaluate, report."""

import json
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

import graphquilt
from graphquilt.cli.options import HomeOption, JsonOption, RunOption
from graphquilt.errors import UsageError
from graphquilt.paths import local_path

if TYPE_CHECKING:
    from graphquilt.reading.evaluate import Evaluation


def export(
    out: Annotated[str, typer.Argument(help="A folder or an s3:// URL: empty, or holding an older export.")],
    home: HomeOption,
    run_id: RunOption = None,
    types: Annotated[list[str] | None, typer.Option("--type", help="Only this type. Repeatable.")] = None,
    format: Annotated[Literal["parquet", "npy", "word2vec"], typer.Option()] = "parquet",
    part: Annotated[str, typer.Option(help="I/N: write the I-th of N shares, counted from 0.")] = "0/1",
) -> None:
    """Write a run's vectors as files, by type."""
    from graphquilt.reading.export import export

    if not (share := re.fullmatch(r"(\d+)/(\d+)", part)):
        raise UsageError(f"--part must look like 3/16, found {part!r}")
    with graphquilt.open(home, run_id) as run:
        written = export(run, out, types=types or (), format=format, part=(int(share[1]), int(share[2])))
    typer.echo(f"exported {written:,} vectors of run {run.id} to {out}")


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


def evaluate(
    graph: Annotated[Path, typer.Argument(help="A graph with a truth/ folder.")],
    home: HomeOption,
    run_id: RunOption = None,
    as_json: JsonOption = False,
) -> None:
    """Score a run against its graph's labels, held-out edges and fraud rings."""
    from graphquilt.reading.evaluate import evaluate

    with graphquilt.open(home, run_id) as run:
        evaluation = evaluate(run, graph)
    typer.echo(evaluation.model_dump_json() if as_json else describe(evaluation))


def report(
    home: HomeOption,
    out: Annotated[Path, typer.Argument(dir_okay=False, help="The page to write.")] = Path("report.html"),
    run_id: RunOption = None,
    truth: Annotated[str | None, typer.Option(metavar="GRAPH", help="Score the run against it.")] = None,
) -> None:
    """Write one self-contained HTML page about a run, even a refused one."""
    from graphquilt.reading.report import report

    out = local_path(out, "a report is written to a local file")
    page = report(home, run_id, truth)
    try:
        out.write_text(page, encoding="utf-8", errors="replace")
    except OSError as error:
        raise UsageError(f"cannot write {out}: {error.strerror}") from error
    typer.echo(f"wrote {out}")


def describe(evaluation: "Evaluation") -> str:
    from graphquilt.reading.evaluate import MEANINGS, RING_MEANING

    lines = [f"{name:<16}{value:.3f}  {MEANINGS[name]}" for name, value in evaluation.scores.items()]
    lines += [f"{ring.type + ' rings':<16}{ring.recall:.3f}  {RING_MEANING}" for ring in evaluation.rings]
    if evaluation.by_degree:
        lines += ["", f"{'degree':<10}{'nodes':>7}{'community':>11}{'link':>7}"]
    for band in evaluation.by_degree:
        community, link = ("-" if score is None else f"{score:.3f}" for score in (band.community, band.link))
        lines.append(f"{band.degree:<10}{band.share:>7.1%}{community:>11}{link:>7}")
    return "\n".join(lines)
