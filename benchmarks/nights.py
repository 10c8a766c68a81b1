"""Do runs that continue one another stay as good as fresh runs, and do their vectors stay put?

    python -m benchmarks nights --edges 20e6 --nights 30 --every 5
    python -m benchmarks nights --graph yelp --partitions 16 --nights 30 --every 1

Each run continues the last, and is compared with a fresh run of the same graph. The market's nights come from
`graphquilt synth`. On a given graph, 1% of the nodes are replaced each night, and 3.5% of the edges come or
go. It prints three tables:

1. Every continued night. `cosine` is between the two nights' vectors of all the nodes that stayed, `balance`
   is the work of the least and the most loaded partition, and `own_recall` is the score that the run gave
   itself. `trouble` says whether it was retrained, replanned, or would have been held.
2. The compared nights. `recall` is Recall@20 with the bias. `new_source` and `new_target` count only the
   held-out edges from and to that night's new nodes.
3. Those recalls over all the compared nights, since one night has too few new nodes to tell 2%.
"""

import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.common import make_parser, print_table
from benchmarks.marking import Exam
from graphquilt.kernels.randomness import hashes
from graphquilt.tools.synth.recipe import Recipe
from graphquilt.tools.synth.writing import write_graph
from support.inprocess import Run, prepare, run
from support.nights import Recalls, Row, health, own_recall, recalls
from support.recommending import ring_recall

NODE_TURNOVER, EDGE_TURNOVER, EDGES_PRESENT = 0.01, 0.015, 0.85


def _phases(numbers: np.ndarray) -> np.ndarray:
    return hashes(1, numbers) % 10_000 / 10_000


def _renamed(table: pa.Table, night: int) -> pa.Table:
    """A node is replaced by giving it an id that no run has seen."""
    for name in {"id", "src", "dst"} & set(table.column_names):
        ids = table[name].to_numpy().copy()
        generation = (_phases(ids) + NODE_TURNOVER * night).astype(np.int64)
        table = table.set_column(table.column_names.index(name), name, pa.array(ids ^ generation << 61))
    return table


def write_churned(graph: Path, out: Path, night: int, *, replaces_nodes: bool = True) -> None:
    tables = {f"truth/{file.name}": pq.read_table(file) for file in graph.glob("truth/*.parquet")}
    edges = pq.read_table(graph / "edges")
    present = (_phases(np.arange(len(edges))) + EDGE_TURNOVER * night) % 1 < EDGES_PRESENT
    tables["edges/all.parquet"] = edges.filter(present)
    if "truth/labels.parquet" in tables:
        tables["nodes/all.parquet"] = tables["truth/labels.parquet"].select(["type", "id"])
    for name, table in tables.items():
        (out / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(_renamed(table, night) if replaces_nodes else table, out / name)


def _marks(graph: Path, runs: dict[str, Run], found: Recalls) -> list[Row]:
    exam, rows = Exam(graph) if (graph / "truth/labels.parquet").exists() else None, []
    for place, (name, done) in enumerate(runs.items()):
        marks = exam.mark(done.published()) if exam else {}
        row: Row = {subset: round(float(each[place].mean()), 4) for subset, each in found.items()}
        row["own_recall"] = own_recall(done)
        row |= {mark: marks[mark] for mark in ("community", "link", "fine_link") if mark in marks}
        if (graph / "truth/rings.parquet").exists():
            row["shopper_rings"] = ring_recall(graph, done.published(), "shopper")
        rows.append({"run": name, **row, "cpu_seconds": round(sum(map(sum, done.seconds.values())))})
    return rows


def pooled(nights: list[Recalls]) -> list[Row]:
    """The first run against the second. Both answered the same questions, so the error is that of pairs."""
    rows: list[Row] = []
    for name in nights[0]:
        continued, fresh = np.concatenate([night[name] for night in nights], axis=1)
        change = (continued - fresh) / fresh.mean()
        means = {"continued": round(continued.mean(), 4), "fresh": round(fresh.mean(), 4)}
        change_and_error = f"{change.mean():+.1%} ± {change.std() / np.sqrt(len(change)):.1%}"
        rows.append({"edges": name, "sources": len(fresh), **means, "change": change_and_error})
    return rows


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--edges", type=float, default=20e6)
    parser.add_argument("--seed", type=int, default=0, help="seeds the market")
    parser.add_argument("--graph", type=Path, help="a graph with its truth, in place of the market")
    parser.add_argument("--partitions", type=int)
    parser.add_argument("--nights", type=int, default=30)
    parser.add_argument("--every", type=int, default=5, help="compare one night in so many with a fresh run")
    parser.add_argument("--sources", type=int, default=20_000, help="how many sources a night's recall asks")
    parser.add_argument("--processes", type=int, default=8)
    options = parser.parse_args()

    nights, marks, found, last = [], [], [], None
    with tempfile.TemporaryDirectory() as scratch:
        for night in range(options.nights + 1):
            graph = Path(scratch, "graph")
            if options.graph:
                write_churned(options.graph, graph, night)
            else:
                recipe = Recipe(edges=int(options.edges), seed=options.seed, night=night)
                write_graph(graph, recipe, options.processes)
            spec, blobs = prepare(graph, Path(scratch, "blobs"), partitions=options.partitions)
            continued = spec.model_copy(update={"previous": last and last.manifest})
            tonight = run(continued, blobs, options.processes, space=f"night-{night}")
            if last:
                nights.append({"night": night, **health(last, tonight)})
                print(nights[-1], file=sys.stderr)
            if last and night % options.every == 0:
                runs = {"continued": tonight, "fresh": run(spec, blobs, options.processes, space="fresh")}
                found.append(recalls(graph, last, list(runs.values()), options.sources))
                marks += [{"night": night, **row} for row in _marks(graph, runs, found[-1])]
                print(*marks[-2:], sep="\n", file=sys.stderr)
            for space in ("input", "fresh", f"night-{night - 1}"):
                blobs.sweep(space)
            shutil.rmtree(graph)
            last = tonight
    for table in (nights, marks, pooled(found)):
        print_table(table)
