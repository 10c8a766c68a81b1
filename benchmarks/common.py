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
MARKET_FLOORS = {
    20e6: {"community": 0.885, "department": 0.925, "link": 0.71, "fine_link": 0.59, "seam_label": 0.90},
    300e6: {"community": 0.895, "department": 0.925, "link": 0.825, "fine_link": 0.59, "seam_label": 0.92},
}
"""The least scores that are acceptable on the referee's market, by its number of edges."""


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
    """The graph that was given, or else the referee's market."""
    options.work.mkdir(parents=True, exist_ok=True)
    return options.graph.resolve() if options.graph else market(options.work, options.edges, options.seed)


def market(work: Path, edges: float, seed: int = 0) -> Path:
    """The referee's market, which is generated once and then kept."""
    graph = work / f"market-{edges:.0f}-{seed}"
    if not graph.exists():
        partial = graph.with_suffix(".partial")
        recipe = [f"--edges={edges}", f"--seed={seed}"]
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


def recall(graph: Path, vectors: Path, sources: int = 0) -> dict[str, float]:
    """The referee's Recall@20 and NDCG@20 of exported vectors and biases, over so many sources or all."""
    command = [sys.executable, REFEREE / "recall.py", graph, vectors, f"--sources={sources}"]
    found = json.loads(subprocess.check_output(command))
    return {"recall": found["recall@20"], "ndcg": found["ndcg@20"]}


def print_table(rows: list[dict[str, object]]) -> None:
    """Print the rows as a Markdown table, with a column for every key."""
    names = list(dict.fromkeys(name for row in rows for name in row))
    lines = [names, ["---"] * len(names), *([str(row.get(name, "")) for name in names] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print("|", " | ".join(cell.ljust(width) for cell, width in zip(line, widths, strict=True)), "|")
    print()
