"""The commands around a run: `demo`, `plan`, `evaluate` and `report`."""

import json
import math
import tempfile
from contextlib import ExitStack, closing
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option, echo, secho

import graphquilt
from graphquilt.cli import embedding, graphs
from graphquilt.cli.options import HomeOption, JsonOption, OptionalHome, RunOption
from graphquilt.errors import UsageError
from graphquilt.home import Config, Home
from graphquilt.paths import local_path

if TYPE_CHECKING:
    from graphquilt.reader import Run
    from graphquilt.tools.evaluation import Evaluation

PARTITIONS = 8


def demo(
    # Leaves the demo's files to look at; nothing was measured, and no journal entry covers it. Off, so that a
    # demo leaves nothing behind. Give it to read the report, or to try other commands on the run.
    keep: Annotated[Path | None, Option(help="Keep the graph, home and report in this folder.")] = None,
    edges: Annotated[float, Option(help="About how many edges the graph has.")] = 2e6,
) -> None:
    """Generate a retail graph, run on it, score the vectors and show some neighbours."""
    with ExitStack() as stack:
        folder = keep or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="graphquilt-demo-")))
        graph = folder / "graph"
        home = Home(folder / "home")

        _heading("1. Generate a shop's graph, with planted communities, a hub and fraud rings")
        graphs.synth(str(graph), edges)
        _heading(f"2. Cut it into {PARTITIONS} partitions, train each alone, align, stitch and publish")
        embedding.run(str(graph), home, run_id="demo", partitions=PARTITIONS)
        _heading("3. Score the vectors against what was planted")
        evaluate(graph, home)
        _heading("4. Look at some neighbours. The run never saw the communities or the rings")
        with graphquilt.open(home.location) as run:
            _show_neighbours(run, graph / "truth")
        if keep:
            _heading("5. Write the report")
            report(home, folder / "report.html", truth=str(graph))
        else:
            echo("\nTo explore the run and see its report, repeat this with --keep FOLDER.")


def _heading(text: str) -> None:
    secho(f"\n{text}", bold=True)


def _show_neighbours(run: "Run", truth: Path) -> None:
    import pyarrow.parquet as pq

    labels = pq.read_table(truth / "labels.parquet").to_pylist()
    rings = pq.read_table(truth / "rings.parquet").to_pylist()
    planted = {(row["type"], row["id"]): f"community {row['community']}" for row in labels}
    planted |= {(row["type"], row["id"]): f"fraud ring {row['ring']}" for row in rings}
    examples = [(labels, "shopper", "product"), (labels, "term", "product"), (rings, "shopper", "shopper")]
    for rows, type, among in examples:
        one = next(row["id"] for row in rows if row["type"] == type)
        echo(f"{among}s nearest to {type} {one} ({planted[type, one]})")
        for other in run.similar(type, one, among, k=4):
            echo(f"  {other.cosine:.3f}  {other.id:>20}  {planted[among, other.id]}")


def plan(
    graph: Annotated[str | None, Argument(help="A folder, a file of edges, s3:// or store://NAME.")] = None,
    nodes: Annotated[float | None, Option(min=1, help="Such as 2.1e9.")] = None,
    edges: Annotated[float | None, Option(min=1, help="In place of a graph.")] = None,
    machines: Annotated[int, Option(min=1)] = 1,
    cores: Annotated[int, Option(min=1, help="Of each machine.")] = 8,
    memory_gib: Annotated[float, Option(min=0.1, help="Of each machine.")] = 32,
    gbit: Annotated[float, Option(min=0.001, help="Each machine's link, in Gbit/s.")] = 1,
    slowness: Annotated[float, Option(min=0.1, help="CPU time against that of the measured fleets.")] = 1,
    partitions: Annotated[int | None, Option(help="By default, chosen from the graph's size.")] = None,
    input_bytes: Annotated[
        float | None,
        Option(min=0, help="For each edge: 53 with UUIDs (the default), 10 with integers, 0 in a bucket."),
    ] = None,
    home: OptionalHome = None,
    as_json: JsonOption = False,
) -> None:
    """Estimate a night's time, memory and disk."""
    from graphquilt.tools.estimate import EDGES_PER_NODE, INPUT_BYTES, Fleet, estimate

    if (graph is None) == (edges is None):
        raise UsageError("give either a graph or --edges")
    config = home.config if home else Config()
    edge_count, listed_nodes = _rows(graph, home) if graph else (int(edges or 0), 0)
    node_count = int(nodes or listed_nodes or edge_count // EDGES_PER_NODE + 1)
    copies = home.cluster.stated_copies if home and home.cluster else None
    found = estimate(
        nodes=node_count,
        edges=edge_count,
        fleet=Fleet(machines, cores, memory_gib, gbit, slowness, copies),
        settings=config.run_settings({} if partitions is None else {"partitions": partitions}),
        kept_runs=config.keep_runs,
        input_bytes=INPUT_BYTES if input_bytes is None else input_bytes,
    )
    if not (nodes or listed_nodes):
        found.warnings.append("the number of nodes is a guess: give it with --nodes")
    if as_json:
        echo(json.dumps({"nodes": node_count, "edges": edge_count, **found._asdict()}))
        return
    echo(f"{node_count:,} nodes, {edge_count:,} edges, {found.partitions:,} partition(s)")
    fresh, continued = (timedelta(seconds=math.ceil(s)) for s in (found.seconds, found.continued_seconds))
    echo(f"A fresh night would take about {fresh}, and a continued one {continued}.")
    memory = math.ceil(found.machine_memory_gib)
    disk = math.ceil(found.disk_gb)
    echo(f"Each machine would need up to {memory:,} GiB of memory and {disk:,} GB of disk.")
    echo(f"An export would write up to {math.ceil(found.export_gb):,} GB.")
    for warning in found.warnings:
        echo(f"warning: {warning}")


def _rows(graph: str, home: Home | None) -> tuple[int, int]:
    from graphquilt.inputs.snapshot import count_rows

    if home is None:
        return count_rows(graph, Config().input)
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        return count_rows(graph, home.config.input, blobs, catalog)


def evaluate(
    graph: Annotated[Path, Argument(help="The graph's folder, which must contain truth/.")],
    home: HomeOption,
    run_id: RunOption = None,
    as_json: JsonOption = False,
) -> None:
    """Score a run against its graph's labels, held-out edges and fraud rings."""
    from graphquilt.tools.evaluation import evaluate

    with graphquilt.open(home.location, run_id) as run:
        evaluation = evaluate(run, graph)
    echo(evaluation.model_dump_json() if as_json else _describe(evaluation))


def _describe(evaluation: "Evaluation") -> str:
    from graphquilt.tools.evaluation import MEANINGS, RING_MEANING

    lines = [f"{name:<16}{value:.3f}  {MEANINGS[name]}" for name, value in evaluation.scores.items()]
    lines += [f"{ring.type + ' rings':<16}{ring.recall:.3f}  {RING_MEANING}" for ring in evaluation.rings]
    if evaluation.by_degree:
        lines += ["", f"{'degree':<10}{'nodes':>7}{'community':>11}{'link':>7}"]
    for band in evaluation.by_degree:
        lines.append(f"{band.degree:<10}{band.share:>7.1%}{_shown(band.community):>11}{_shown(band.link):>7}")
    return "\n".join(lines)


def _shown(score: float | None) -> str:
    return "-" if score is None else f"{score:.3f}"


def report(
    home: HomeOption,
    out: Annotated[Path, Argument(dir_okay=False, help="The HTML file to write.")] = Path("report.html"),
    run_id: RunOption = None,
    truth: Annotated[
        str | None, Option(metavar="GRAPH", help="Also score the run against this graph's truth.")
    ] = None,
) -> None:
    """Write one self-contained HTML page about a run, in whatever state it is."""
    from graphquilt.tools.report.page import report

    out = local_path(out, "a report is written to a local file")
    page = report(home.location, run_id, truth)
    out.write_text(page, encoding="utf-8", errors="replace")
    echo(f"wrote {out}")
