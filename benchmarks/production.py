"""Production's size, piece by piece, on one machine of 8 cores: 2.1 B nodes and 40 B edges.

python benchmarks/production.py tasks --edges 300e6     # every step, in tasks as large as memory allows
python benchmarks/production.py tasks --leaves 20e6     # the same, where nearly every node has one edge
python benchmarks/production.py partition --edges 80e6  # the graph as one partition, on 8 threads and on 1
python benchmarks/production.py frame                   # the largest frame, on 8 threads and on 1
python benchmarks/production.py kernel                  # the trainer, against the core's peak arithmetic
"""

import argparse
import tempfile
import time
import timeit
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from inprocess import Run, prepare, run
from marking import Exam
from meter import add_graph_options, chosen_graph, print_table

from graphquilt.inputs import splitting
from graphquilt.inputs.splits import Snapshot
from graphquilt.numerics import handles, landmarks, lanes, sketching, training
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.bitpack import Unpacker
from graphquilt.numerics.chance import random_vectors
from graphquilt.numerics.kernel import F32, kernel
from graphquilt.pipeline import exchange, layout
from graphquilt.pipeline.plan import plan
from graphquilt.pipeline.tasks import Result, RunSpec, Task
from graphquilt.settings import DIMENSION, RunSettings
from graphquilt.storage.folder import FolderBlobs

NODES, EDGES, CORES = 2_100_000_000, 40_000_000_000, 8
GIB = 2**30
FMAS_A_PAIR = (32 + 32 + 16 + 2 + 2) * DIMENSION
"""The logits, the centre's gradient and the target's; then two rows' squared gradients and their steps."""

Row = dict[str, object]


def tasks(options: argparse.Namespace, scratch: Path) -> Iterator[Row]:
    graph = star_forest(int(options.leaves), scratch / "graph") if options.leaves else chosen_graph(options)
    with (
        mock.patch.object(splitting, "split_rows", return_value=splitting.split_rows(NODES + EDGES)),
        mock.patch.object(layout, "_QUICK_ROWS", EDGES),
    ):
        done = run(*prepare(graph, scratch / "blobs"), CORES)
    rows = done.spec.snapshot.edge_rows + done.spec.snapshot.node_rows
    for step, seconds in done.seconds.items():
        yield {
            "step": step,
            "tasks": len(seconds),
            "rows_a_task": rows // len(seconds),
            "cpu_seconds": round(sum(seconds), 1),
            "peak_gib": round(max(done.peaks[step]) / GIB, 2),
        }
    print(done.refusal or ("" if options.leaves else Exam(graph).mark(done.published())))


def star_forest(leaves: int, graph: Path) -> Path:
    """Each leaf has one edge, to one of a twentieth as many centres. All are listed as nodes."""
    ids, centres = (
        np.arange(leaves + leaves // 20),
        np.random.default_rng(0).integers(leaves // 20, size=leaves),
    )
    for name, table in {
        "nodes": {"id": ids},
        "edges": {"src": ids[:leaves], "dst": leaves + centres},
    }.items():
        (graph / name).mkdir(parents=True)
        pq.write_table(pa.table(table), graph / name / "all.parquet")
    return graph


def on_threads(done: Run, steps: list[str]) -> Iterator[Row]:
    """Each step on all cores and then on one. Blobs are named by their bytes, so equal names settle it."""
    for step in steps:
        for done.threads in (CORES, 1):
            before, started = done.results.pop(step, None), time.perf_counter()
            done.finish(until=step)
            yield {
                "step": step,
                "threads": done.threads,
                "seconds": round(time.perf_counter() - started, 1),
                "cpu_seconds": round(sum(done.seconds[step]), 1),
                "peak_gib": round(max(done.peaks[step]) / GIB, 1),
                "same_bits": before == done.results[step] if before else "",
            }


def partition(options: argparse.Namespace, scratch: Path) -> Iterator[Row]:
    graph = chosen_graph(options)
    done = run(*prepare(graph, scratch, partitions=1), CORES, until="pack")
    yield {"step": "pack", "threads": 1, "seconds": round(done.seconds["pack"][0], 1)} | {
        "peak_gib": round(done.peaks["pack"][0] / GIB, 1)
    }
    yield from on_threads(done, ["train"])
    print(done.results["train"][0].facts, Exam(graph).mark(done.finish().published()))


def planted_links(task: Task) -> Result:
    """Stands in for the step "link". Links go to the 64 nearest landmarks, the 4,096 nearest, or anywhere."""
    shards, dice = layout.layout(task.spec).shards, np.random.default_rng(task.index)
    count = task.every["number"][task.index].facts["landmarks"]
    numbers = np.arange(count) * shards + task.index
    reach = dice.choice([64, 4096, count * shards], (count, landmarks.LINKS), p=[0.5, 0.3, 0.2])
    others = numbers[:, None] // reach * reach + dice.integers(reach)
    own, others = (handles.make(each, np.int32(0), np.int64(1000)) for each in (numbers, others))
    links = others << 8 | dice.integers(1, 8, others.shape)
    return Result(blobs={"landmarks": exchange.save(task, own, links, np.empty(0, np.uint8))})


def frame(options: argparse.Namespace, scratch: Path) -> Iterator[Row]:
    blobs = FolderBlobs(scratch)
    sizes = {"edge_rows": EDGES, "node_rows": NODES, "splits": 1}
    snapshot = Snapshot(source="", fingerprint="", listing=blobs.put_sections("input", [b""]), **sizes)
    done = Run(RunSpec(snapshot=snapshot, settings=RunSettings()), blobs, processes=CORES)
    shards = layout.layout(done.spec).shards
    count = layout.MOST_LANDMARKS // shards
    done.results = {step.name: [] for step in plan(done.spec) if step.stage == "index"}
    done.results["number"] = [Result(facts={"landmarks": count})] * shards
    done.results["link"] = [
        planted_links(Task(done.spec, shard, blobs, "run", done.results, {})) for shard in range(shards)
    ]
    yield from on_threads(done, ["sketch", "frame"])

    stored = exchange.load(task := done.task("frame", 0), *task.all_of("link.landmarks"))
    known, links = stored.next(np.int64), stored.next(np.int64).reshape(-1, landmarks.LINKS)
    arcs = landmarks.web(links, known, np.arange(shards + 1) * count)
    sections = blobs.read_sections([(done.results["frame"][0].blobs["vectors"], at) for at in range(shards)])
    agreement = sketching.agreement(arcs, exchange.next_codes(Unpacker(sections)), handles.types(known))
    print(f"{len(known):,} landmarks; the frame agrees with their links by {agreement:.2f}; 0.8 is planted")


@kernel("f4(f4[:, ::1], i8)")
def spin(start: F32, turns: int) -> float:
    """Twelve independent chains of multiply-adds, which never leave the registers."""
    x = lanes.load(start, 12, 0)
    a, b, c = lanes.load(start, 0, 0), lanes.load(start, 1, 0), lanes.load(start, 2, 0)
    d, e, f = lanes.load(start, 3, 0), lanes.load(start, 4, 0), lanes.load(start, 5, 0)
    g, h, i = lanes.load(start, 6, 0), lanes.load(start, 7, 0), lanes.load(start, 8, 0)
    j, k, m = lanes.load(start, 9, 0), lanes.load(start, 10, 0), lanes.load(start, 11, 0)
    for _ in range(turns):
        a, b, c, d = lanes.fma(a, x, x), lanes.fma(b, x, x), lanes.fma(c, x, x), lanes.fma(d, x, x)
        e, f, g, h = lanes.fma(e, x, x), lanes.fma(f, x, x), lanes.fma(g, x, x), lanes.fma(h, x, x)
        i, j, k, m = lanes.fma(i, x, x), lanes.fma(j, x, x), lanes.fma(k, x, x), lanes.fma(m, x, x)
    return lanes.total(a + b + c + d + e + f + g + h + i + j + k + m)


def arithmetic(options: argparse.Namespace, scratch: Path) -> Iterator[Row]:
    """The best of three tries, on one core. Drawing the pairs is counted."""
    turns, pairs, dice = 100_000_000, 4_000_000, np.random.default_rng(0)
    start = np.full((13, lanes.WIDTH), 0.5, np.float32)
    peak = 12 * lanes.WIDTH * turns / min(timeit.repeat(partial(spin, start, turns), number=1, repeat=3))
    print(f"one core's peak is {peak / 1e9:.1f} G multiply-adds a second")
    for rows in (2_000, 35_000, 300_000, 4_000_000):
        heads = dice.integers(rows, size=24 * rows, dtype=np.int32)
        arcs = Arcs(np.arange(rows + 1) * 24, heads, np.ones(len(heads), np.float32))
        course = training.lessons(arcs, np.zeros(rows, np.int32), np.arange(2000, dtype=np.int32))
        model = training.Model.starting_at(random_vectors(0, np.arange(rows)), rate=0.6)
        seconds = min(timeit.repeat(partial(training.train, model, course, 0, pairs), number=1, repeat=3))
        share = FMAS_A_PAIR * pairs / seconds / peak
        yield {"rows": rows, "ns_a_pair": round(seconds / pairs * 1e9), "share_of_peak": f"{share:.0%}"}


def main() -> None:
    pieces = {"tasks": tasks, "partition": partition, "frame": frame, "kernel": arithmetic}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("piece", choices=pieces)
    parser.add_argument("--leaves", type=float, help="a forest of stars, in place of the market")
    add_graph_options(parser)
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        print_table(list(pieces[options.piece](options, Path(scratch))))


if __name__ == "__main__":
    main()
