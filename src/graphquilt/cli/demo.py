"""The whole of graphquilt in one command, on a small generated graph."""

import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

import graphquilt
from graphquilt.cli import evaluate, graphs, report, run_commands

if TYPE_CHECKING:
    from graphquilt.reader import Run

PARTITIONS = 8


def demo(
    keep: Annotated[Path | None, typer.Option(help="Keep the graph, home and report in this folder.")] = None,
    edges: Annotated[float, typer.Option(help="About how many edges the graph has.")] = 2e6,
) -> None:
    """Generate a retail graph, run on it, score the vectors and show some neighbours."""
    with ExitStack() as stack:
        folder = keep or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="graphquilt-demo-")))
        graph = folder / "graph"
        home = folder / "home"

        _heading("1. Generate a shop's graph, with planted communities, a hub and fraud rings")
        graphs.synth(str(graph), edges)
        _heading(f"2. Cut it into {PARTITIONS} partitions, train each alone, align, stitch and publish")
        run_commands.run(str(graph), str(home), run_id="demo", partitions=PARTITIONS)
        _heading("3. Score the vectors against what was planted")
        evaluate.evaluate(graph, str(home))
        _heading("4. Look at some neighbours. The run never saw the communities or the rings")
        with graphquilt.open(home) as run:
            _show_neighbours(run, graph / "truth")
        if keep:
            _heading("5. Write the report")
            report.report(str(home), folder / "report.html", truth=str(graph))
        else:
            typer.echo("\nTo explore the run and see its report, repeat this with --keep FOLDER.")


def _heading(text: str) -> None:
    typer.secho(f"\n{text}", bold=True)


def _show_neighbours(run: "Run", truth: Path) -> None:
    import pyarrow.parquet as pq

    labels = pq.read_table(truth / "labels.parquet").to_pylist()
    rings = pq.read_table(truth / "rings.parquet").to_pylist()
    planted = {(row["type"], row["id"]): f"community {row['community']}" for row in labels}
    planted |= {(row["type"], row["id"]): f"fraud ring {row['ring']}" for row in rings}
    examples = [(labels, "shopper", "product"), (labels, "term", "product"), (rings, "shopper", "shopper")]
    for rows, type, among in examples:
        one = next(row["id"] for row in rows if row["type"] == type)
        typer.echo(f"{among}s nearest to {type} {one} ({planted[type, one]})")
        for other in run.similar(type, one, among, k=4):
            typer.echo(f"  {other.cosine:.3f}  {other.id:>20}  {planted[among, other.id]}")
