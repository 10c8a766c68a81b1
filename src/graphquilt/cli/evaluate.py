"""The `evaluate` command."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

import graphquilt
from graphquilt.cli.options import HomeOption, JsonOption, RunOption

if TYPE_CHECKING:
    from graphquilt.tools.evaluation.scores import Evaluation


def evaluate(
    graph: Annotated[Path, typer.Argument(help="The graph's folder, which must contain truth/.")],
    home: HomeOption,
    run_id: RunOption = None,
    as_json: JsonOption = False,
) -> None:
    """Score a run against its graph's labels, held-out edges and fraud rings."""
    from graphquilt.tools.evaluation.scores import evaluate

    with graphquilt.open(home, run_id) as run:
        evaluation = evaluate(run, graph)
    typer.echo(evaluation.model_dump_json() if as_json else describe(evaluation))


def describe(evaluation: "Evaluation") -> str:
    from graphquilt.tools.evaluation.scores import MEANINGS, RING_MEANING

    lines = [f"{name:<16}{value:.3f}  {MEANINGS[name]}" for name, value in evaluation.scores.items()]
    lines += [f"{ring.type + ' rings':<16}{ring.recall:.3f}  {RING_MEANING}" for ring in evaluation.rings]
    if evaluation.by_degree:
        lines += ["", f"{'degree':<10}{'nodes':>7}{'community':>11}{'link':>7}"]
    for band in evaluation.by_degree:
        lines.append(f"{band.degree:<10}{band.share:>7.1%}{_shown(band.community):>11}{_shown(band.link):>7}")
    return "\n".join(lines)


def _shown(score: float | None) -> str:
    return "-" if score is None else f"{score:.3f}"
