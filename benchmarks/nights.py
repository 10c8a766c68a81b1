"""Do runs that continue one another stay as good as fresh runs, and do their vectors stay put?

    python -m benchmarks nights --edges 20e6 --nights 10
    python -m benchmarks nights --graph yelp --partitions 16

Each run continues the last, and is compared with a fresh run of the same graph.
The market's nights come from `graphquilt synth`. On a given graph, 1% of the nodes are replaced each night,
and 3.5% of the edges come or go. `cosine` is between the two nights' vectors of every node that stayed.
The `new_` scores count only tonight's new nodes.
"""

import shutil
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.common import make_parser, print_table
from benchmarks.inprocess import Published, Run, prepare, run
from benchmarks.marking import Exam
from benchmarks.referee.score import reciprocal_ranks, unit
from graphquilt.kernels.randomness import hashes
from graphquilt.synth.recipe import Recipe
from graphquilt.synth.writing import write_graph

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


def write_churned(graph: Path, out: Path, night: int) -> None:
    edges, labels = pq.read_table(graph / "edges"), pq.read_table(graph / "truth/labels.parquet")
    present = (_phases(np.arange(len(edges))) + EDGE_TURNOVER * night) % 1 < EDGES_PRESENT
    tables = {
        "edges/all.parquet": edges.filter(present),
        "nodes/all.parquet": labels.select(["type", "id"]),
        "truth/labels.parquet": labels,
        "truth/heldout.parquet": pq.read_table(graph / "truth/heldout.parquet"),
    }
    for name, table in tables.items():
        (out / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(_renamed(table, night), out / name)


def cosine_of_returning_nodes(before: Published, after: Published) -> float:
    rows = before.keys.find(after.keys)
    return float(np.einsum("ij,ij->i", before.vectors[rows[rows >= 0]], after.vectors[rows >= 0]).mean())


def scores_of_new_nodes(exam: Exam, before: Published, after: Published) -> dict[str, float]:
    vectors, new = after.vectors[exam.rows(after)], exam.rows(before) < 0
    labels, labelled_new = exam.labels["community"].to_numpy(), new[exam.nodes]
    sums = np.zeros((labels.max() + 1, vectors.shape[1]), np.float32)
    np.add.at(sums, labels[~labelled_new], vectors[exam.nodes[~labelled_new]])
    nearest = (vectors[exam.nodes[labelled_new]] @ unit(sums).T).argmax(axis=1)
    ranks = reciprocal_ranks(vectors, exam.src, exam.dst, exam.relation)[new[exam.src] | new[exam.dst]]
    return {
        "new_community": round(float((nearest == labels[labelled_new]).mean()), 3),
        "new_link": round(float(ranks.mean()), 3),
    }


def describe(exam: Exam, before: Published, tonight: Run) -> dict[str, object]:
    after, arcs = tonight.published(), tonight.facts("pack", "arcs")
    return {
        "cosine": round(cosine_of_returning_nodes(before, after), 3),
        **{name: mark for name, mark in exam.mark(after).items() if name != "seam_link"},
        **scores_of_new_nodes(exam, before, after),
        "cut": round(sum(tonight.facts("pack", "cut_arcs")) / sum(arcs), 3),
        "balance": round(max(arcs) / float(np.median(arcs)), 2),
        "worst_error": round(max(errors[0] for errors in tonight.facts("train", "errors")), 2),
        "cpu_seconds": round(sum(map(sum, tonight.seconds.values())), 1),
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--edges", type=float, default=20e6)
    parser.add_argument("--graph", type=Path, help="a graph with its truth, in place of the market")
    parser.add_argument("--partitions", type=int)
    parser.add_argument("--nights", type=int, default=10)
    parser.add_argument(
        "--every", type=int, default=3, help="report the first night, and then one in so many"
    )
    parser.add_argument("--processes", type=int, default=8)
    options = parser.parse_args()

    rows, last = [], None
    with tempfile.TemporaryDirectory() as scratch:
        for night in range(options.nights + 1):
            graph = Path(scratch, "graph")
            if options.graph:
                write_churned(options.graph, graph, night)
            else:
                write_graph(graph, Recipe(edges=int(options.edges), night=night), options.processes)
            spec, blobs = prepare(graph, Path(scratch, "blobs"), partitions=options.partitions)
            continued = spec.model_copy(update={"previous": last and last.manifest})
            tonight = run(continued, blobs, options.processes, space=f"night-{night}")
            if last and (night - 1) % options.every == 0:
                exam, before = Exam(graph), last.published()
                fresh = run(spec, blobs, options.processes, space="fresh")
                rows.append({"night": night, "run": "continued", **describe(exam, before, tonight)})
                rows.append({"night": night, "run": "fresh", **describe(exam, before, fresh)})
            for space in ("input", "fresh", f"night-{night - 1}"):
                blobs.sweep(space)
            shutil.rmtree(graph)
            last = tonight
    print_table(rows)
