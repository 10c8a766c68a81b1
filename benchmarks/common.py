"""What the benchmarks share: their options, the referee's graph and scores, and tables of results.

Nothing here imports graphquilt, so that `nightly` can time any version of it.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

GRAPHQUILT = (sys.executable, "-m", "graphquilt")
REFEREE = Path(__file__).parent / "referee"


def make_parser(docstring: str | None) -> argparse.ArgumentParser:
    """A parser whose help begins with the benchmark's docstring."""
    return argparse.ArgumentParser(
        sys.argv[0],
        description=docstring,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )


def add_graph_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--edges", type=float, default=20e6, help="the size of the referee's market")
    parser.add_argument("--seed", type=int, default=0, help="seeds the market")
    parser.add_argument("--graph", type=Path, help="a graph with its truth, in place of the market")
    parser.add_argument(
        "--work", type=Path, default=Path(".benchmarks"), help="a folder for graphs and scratch"
    )


def chosen_graph(options: argparse.Namespace) -> Path:
    """The graph that was given, or else the referee's market, which is generated once and then kept."""
    options.work.mkdir(parents=True, exist_ok=True)
    graph = options.graph or options.work / f"market-{options.edges:.0f}-{options.seed}"
    if not options.graph and not graph.exists():
        partial = graph.with_suffix(".partial")
        recipe = [f"--edges={options.edges}", f"--seed={options.seed}"]
        subprocess.run(
            [sys.executable, REFEREE / "market.py", partial, *recipe], check=True, stdout=sys.stderr
        )
        partial.rename(graph)
    return graph.resolve()


def score(graph: Path, vectors: Path) -> dict[str, float]:
    """The referee's scores of exported vectors."""
    return json.loads(subprocess.check_output([sys.executable, REFEREE / "score.py", graph, vectors]))[
        "scores"
    ]


def print_table(rows: list[dict[str, object]]) -> None:
    """Print the rows as a Markdown table, with a column for every key."""
    names = list(dict.fromkeys(name for row in rows for name in row))
    lines = [names, ["---"] * len(names), *([str(row.get(name, "")) for name in names] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print("|", " | ".join(cell.ljust(width) for cell, width in zip(line, widths, strict=True)), "|")
    print()
