"""How fast is a single search on the current run of a home, and how much of the exact top 50 does it find?

    python -m benchmarks search GRAPH --home DIR [--source shopper] [--among product] [--recall] [--faiss]

GRAPH is what the run was made from. It gives the targets that each source has already, which are excluded.
With `--recall`, its truth/heldout.parquet gives Recall@20 as a share of an exact search's.
Each row has a new reader, which asks every query once with what it has cached so far ("cold"), then once
more ("warm"), and then all in one call. Times include looking the source up, except for `nearest` and FAISS.
It fails if any overlap is under 0.95. `--faiss` needs the package faiss-cpu.
"""

import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

import graphquilt
from benchmarks.common import make_parser, print_table
from graphquilt.published.scan import vectors_of
from graphquilt.reader import Run

K, RECALL_K = 50, 20
SOURCES_FOR_RECALL = 10_000
FLOOR = 0.95
STOCKS = (0.8, 0.25, 0.1, 0.001)


def ids_with_edges(run: Run, kind: str) -> pa.Array:
    return pa.concat_arrays([batch["id"].filter(pc.greater(batch["degree"], 0)) for batch in run.scan(kind)])


def drawn(ids: pa.Array, count: int) -> pa.Array:
    return ids.sort().take(np.random.default_rng(count).permutation(len(ids))[:count])


def edges_between(path: Path, source: str, among: str) -> ds.Dataset:
    return ds.dataset(path).filter((pc.field("src_type") == source) & (pc.field("dst_type") == among))


def targets_of(edges: ds.Dataset, sources: list) -> list[set]:
    found = {source: set() for source in sources}
    for row in edges.to_table(["src", "dst"], filter=pc.field("src").isin(sources)).to_pylist():
        found[row["src"]].add(row["dst"])
    return list(found.values())


def milliseconds(ask: Callable[[slice], object], count: int) -> np.ndarray:
    clock = [time.perf_counter()]
    for row in range(count):
        ask(slice(row, row + 1))
        clock.append(time.perf_counter())
    return 1000 * np.diff(clock)


def spread(times: np.ndarray) -> str:
    return f"{np.median(times):.2f} / {np.quantile(times, 0.99):.1f}"


def overlap(scores: Sequence[Sequence[float]], exact: Sequence[list]) -> float:
    """A node that ties with the exact search's last one is as good an answer."""
    pairs = zip(scores, exact, strict=True)
    return np.mean(
        [sum(score >= best[-1].score - 1e-5 for score in found) / len(best) for found, best in pairs]
    )


def recall(rankings: Sequence[list], later: Sequence[set]) -> float:
    pairs = zip(rankings, later, strict=True)
    return np.mean([len({one.id for one in found} & some) / len(some) for found, some in pairs])


def recalls(run: Run, graph: Path, source: str, among: str, relation: str | None) -> str:
    """Recall is noisier than overlap, so it takes many more sources."""
    held_out = edges_between(graph / "truth/heldout.parquet", source, among)
    askers = ids_with_edges(run, source)
    askers = askers.filter(pc.is_in(askers, held_out.to_table(["src"])["src"].cast(askers.type)))
    sources = drawn(askers, SOURCES_FOR_RECALL).to_pylist()
    seen, later = (
        targets_of(each, sources) for each in (edges_between(graph / "edges", source, among), held_out)
    )
    found, best = (
        recall(
            run.recommend(source, sources, among, RECALL_K, exclude=seen, relation=relation, exact=exact),
            later,
        )
        for exact in (False, True)
    )
    return f"Recall@{RECALL_K} of {len(sources):,} sources is {found:.4f}, or {found / best:.3f} of exact."


def measure(home: str, name: str, ask: Callable[..., list], count: int) -> dict:
    """`ask` takes a reader, a slice of the queries, and options."""
    with graphquilt.open(home) as run:
        cold = milliseconds(lambda some: ask(run, some, approximate=True), count)
        warm = milliseconds(lambda some: ask(run, some, approximate=True), count)
        started = time.perf_counter()
        found = ask(run, slice(None), approximate=True)
        together = 1000 * (time.perf_counter() - started) / count
        exact = ask(run, slice(None), exact=True)
    return {
        "search": name,
        "overlap": round(overlap([[one.score for one in some] for some in found], exact), 4),
        "first ms": round(cold[0]),
        "next 20": f"{np.median(cold[1:21]):.1f}",
        "cold p50 / p99": spread(cold[1:]),
        "warm p50 / p99": spread(warm),
        "in a batch": f"{together:.2f}",
    }


def with_faiss(run: Run, among: str, relation: str | None, queries: np.ndarray) -> list[dict]:
    """An inverted file of floats in memory, with the bias as a further coordinate, at several depths."""
    import faiss

    points = np.vstack(
        [np.c_[vectors_of(batch), batch["bias"].to_numpy()] for batch in run.scan(among, relation)]
    )
    points = points[np.concatenate([batch["degree"].to_numpy() > 0 for batch in run.scan(among)])]
    started = time.process_time()
    index = faiss.index_factory(points.shape[1], f"IVF{len(points) // 256},Flat", faiss.METRIC_INNER_PRODUCT)
    index.train(points[::6])
    index.add(points)
    built = time.process_time() - started
    faiss.omp_set_num_threads(1)
    exact = run.nearest(queries, among, K, with_bias=True, relation=relation, exact=True)
    asked = np.c_[queries, np.ones(len(queries), np.float32)]
    rows = []
    for index.nprobe in (16, 64, 256):
        times = milliseconds(lambda some: index.search(asked[some], K), len(asked))
        found = round(overlap(index.search(asked, K)[0], exact), 4)
        rows.append(
            {
                "FAISS cells": index.nprobe,
                "overlap": found,
                "p50 / p99": spread(times),
                "build CPU s": round(built),
            }
        )
    return rows


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("graph", type=Path)
    parser.add_argument("--home", required=True)
    parser.add_argument("--source", default="shopper")
    parser.add_argument("--among", default="product")
    parser.add_argument("--relation")
    parser.add_argument("--queries", type=int, default=1000)
    parser.add_argument(
        "--stocks", type=float, nargs="*", default=STOCKS, help="The shares that are in stock."
    )
    parser.add_argument("--recall", action="store_true")
    parser.add_argument("--faiss", action="store_true")
    options = parser.parse_args()
    home, source, among, relation = options.home, options.source, options.among, options.relation

    run = graphquilt.open(home)
    targets, askers = ids_with_edges(run, among), ids_with_edges(run, source)
    sources = drawn(askers, options.queries).to_pylist()
    others = drawn(targets, options.queries).to_pylist()
    seen = targets_of(edges_between(options.graph / "edges", source, among), sources)
    queries = run.queries(source, sources)

    def recommend(only: object = None) -> Callable[..., list]:
        return lambda run, some, **how: run.recommend(
            source, sources[some], among, K, exclude=seen[some], only=only, relation=relation, **how
        )

    def nearest(run: Run, some: slice, **how: bool) -> list:
        return run.nearest(queries[some], among, K, with_bias=True, relation=relation, **how)

    rows = [
        measure(home, "recommend", recommend(), len(sources)),
        measure(home, "nearest", nearest, len(sources)),
        measure(
            home,
            "similar",
            lambda run, some, **how: run.similar(among, others[some], k=K, **how),
            len(others),
        ),
    ]
    for share in options.stocks:
        stock = run.stock(among, drawn(targets, max(int(share * len(targets)), K)))
        rows.append(measure(home, f"{share:.1%} in stock", recommend(stock), len(sources)))
    print(f"{len(targets):,} {among}; times are in milliseconds")
    print_table(rows)
    if options.recall:
        print(recalls(run, options.graph, source, among, relation))
    if options.faiss:
        print_table(with_faiss(run, among, relation, queries))

    command = [
        sys.executable,
        "-m",
        "graphquilt",
        "recommend",
        f"--among={among}",
        f"--home={home}",
        "--",
        source,
    ]
    times = milliseconds(
        lambda some: subprocess.run([*command, str(*sources[some])], check=True, capture_output=True), 3
    )
    print(f"The command takes {np.median(times) / 1000:.2f} s.")
    sys.exit(any(row["overlap"] < FLOOR for row in rows))
