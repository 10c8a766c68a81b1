"""What does the top 50 for everyone cost, and how much of an exact search's answers and recall does it keep?

    python -m benchmarks table [--edges 20e6 | --graph DIR] [--home DIR] [--similar] [--peers PYTHON]

The CPU time is that of the whole command, with the graph as its exclusions. The exact search is NumPy's, for
sources that have held-out edges. It fails under 98% of the exact Recall@20, or under 95% of the exact lists.
`--peers` names a Python that has faiss-cpu, pyspark, pyarrow and psutil, and times those on the same vectors.
"""

import json
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

import graphquilt
from benchmarks.common import GRAPHQUILT, add_graph_options, chosen_graph, make_parser, print_table
from graphquilt.published.scan import vectors_of

K = 50
AT_ONCE = 200


def timed(*words: object) -> tuple[dict[str, float], float, float]:
    """What the command printed, and its CPU and wall seconds."""
    before, began = resource.getrusage(resource.RUSAGE_CHILDREN), time.perf_counter()
    printed = subprocess.check_output([*GRAPHQUILT, *map(str, words), "--json"])
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return json.loads(printed), sum(after[:2]) - sum(before[:2]), time.perf_counter() - began


def rows_by_source(
    path: Path, columns: list[str], filters: list, sources: pd.Index, targets: pd.Index
) -> list:
    """For each source, the positions of the targets that the files give it, in their order."""
    table = pq.read_table(path, columns=columns, filters=[*filters, (columns[0], "in", list(sources))])
    owners = sources.get_indexer(table[columns[0]].to_numpy())
    rows = targets.get_indexer(table[columns[1]].to_numpy())
    owners, rows = owners[rows >= 0], rows[rows >= 0]
    counts = np.bincount(owners, minlength=len(sources))
    return np.split(rows[np.argsort(owners, kind="stable")], np.cumsum(counts)[:-1])


def exact_lists(queries: np.ndarray, vectors: np.ndarray, excluded: list) -> np.ndarray:
    lists = []
    for first in range(0, len(queries), AT_ONCE):
        for at, losses in enumerate(-queries[first : first + AT_ONCE] @ vectors.T, first):
            losses[excluded[at]] = np.inf
            near = np.flatnonzero(losses <= np.partition(losses[:: len(losses) // 20_000 + 1], K)[K])
            lists.append(near[np.argsort(losses[near], kind="stable")[:K]])
    return np.array(lists)


def main() -> None:
    parser = make_parser(__doc__)
    add_graph_options(parser)
    parser.add_argument("--home", help="one whose current run is of that graph; by default, a run is made")
    parser.add_argument("--type", default="shopper")
    parser.add_argument("--among", default="product")
    parser.add_argument("--similar", action="store_true", help="rank by the cosine, and exclude nothing")
    parser.add_argument("--sample", type=int, default=5000)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--peers", metavar="PYTHON")
    options = parser.parse_args()
    graph = chosen_graph(options)
    type, among = options.type, options.among
    of_the_types = [("src_type", "=", type), ("dst_type", "=", among)]

    with tempfile.TemporaryDirectory(dir=options.work) as folder:
        home = options.home or f"{folder}/home"
        where = [f"--home={home}", *([f"--workers={options.workers}"] if options.workers else [])]
        if not options.home:
            subprocess.run([*GRAPHQUILT, "run", graph, *where], check=True, stdout=sys.stderr)
        words = ["similar"] if options.similar else ["recommend", f"--exclude-edges={graph}"]
        out = Path(folder, "table")
        report, cpu, wall = timed(
            *words, type, "--all", f"--among={among}", f"-k{K}", f"--out={out}", "--approximate", *where
        )

        with graphquilt.open(home) as run:
            if options.similar:
                asked = pa.chunked_array(b["id"].filter(b["degree"].to_numpy() > 0) for b in run.scan(type))
            else:
                asked = pq.read_table(graph / "truth/heldout.parquet", filters=of_the_types)["src"]
            sources = pd.Index(np.random.default_rng(0).permutation(asked.unique())[: options.sample])
            sources = sources[run.find(type, sources).known]
            queries = run.vectors(type, sources) if options.similar else run.queries(type, sources)
            queries = np.c_[queries, np.full(len(queries), not options.similar)]
            columns = [(b["id"], np.c_[vectors_of(b), b["bias"]]) for b in _with_edges(run, among)]
        targets = pd.Index(pa.chunked_array(ids for ids, _ in columns).to_numpy())
        vectors = np.concatenate([some for _, some in columns])
        ours = rows_by_source(out, ["source", "id"], [], sources, targets)
        if options.similar:
            excluded = [[row] if type == among else [] for row in targets.get_indexer(sources)]
            wanted = []
        else:
            excluded, wanted = (
                rows_by_source(graph / name, ["src", "dst"], of_the_types, sources, targets)
                for name in ("edges", "truth/heldout.parquet")
            )
        exact = exact_lists(queries, vectors, excluded)
        bars = (queries * vectors[exact[:, -1]]).sum(axis=1) - 1e-5

        def recalls(lists: list) -> np.ndarray:
            return np.array(
                [np.isin(some, lists[at][:20]).mean() for at, some in enumerate(wanted) if len(some)]
            )

        def scored(name: str, lists: list, seconds: float) -> dict[str, object]:
            hits = [np.sum(vectors[rows] @ queries[at] >= bars[at]) for at, rows in enumerate(lists)]
            row = {"": name, "CPU us a source": round(seconds * 1e6), "overlap": round(np.mean(hits) / K, 4)}
            if wanted:
                best, gains = recalls(exact).mean(), recalls(lists) - recalls(exact)
                row["exact Recall@20"] = round(best, 4)
                row["share of it"] = round(1 + gains.mean() / best, 4)
                row["standard error"] = round(gains.std() / len(gains) ** 0.5 / best, 4)
            return row

        rows = [scored("graphquilt", ours, cpu / report["sources"])]
        rows[0] |= {"reported overlap": report["overlap"], "wall s": round(wall, 1)}
        if options.peers:
            most = int(np.quantile([len(set(some)) for some in excluded], 0.5))
            np.savez(
                f"{folder}/given.npz", queries=queries, vectors=vectors, k=K + most, sources=report["sources"]
            )
            subprocess.run([options.peers, Path(__file__).with_name("table_peers.py"), folder], check=True)
            for path in sorted(Path(folder).glob("peer-*.npz")):
                with np.load(path) as peer:
                    lists = [
                        row[~np.isin(row, [-1, *some])][:K]
                        for row, some in zip(peer["lists"], excluded, strict=True)
                    ]
                    rows.append(scored(path.stem.removeprefix("peer-"), lists, float(peer["seconds"])))
    print(
        f"{report['sources']:,} sources, {report['targets']:,} targets, {report['excluded']:,} excluded pairs"
    )
    print_table(rows)
    sys.exit(bool(rows[0]["overlap"] < 0.95 or rows[0].get("share of it", 1) < 0.98))


def _with_edges(run: "graphquilt.reader.Run", type: str) -> list[pa.RecordBatch]:
    return [batch.filter(batch["degree"].to_numpy() > 0) for batch in run.scan(type)]
