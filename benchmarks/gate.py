"""Does the gate pass every sound partition, and refuse those that are broken on purpose?

    python -m benchmarks gate --seeds 20 graphs/yelp:16 chain:20000:8 shapes:2000:4

A graph is FOLDER:PARTITIONS or SHAPE:NODES:PARTITIONS, where "shapes" stands for every shape. The table shows
the alignment errors of first attempts, over many seeds. It exits with 1 if a sound run is refused.
"""

import multiprocessing
import sys
import tempfile
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np

from benchmarks.common import make_parser
from benchmarks.inprocess import Run, prepare, run
from benchmarks.shapes import SHAPES, edge_table, write_graph
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32
from graphquilt.kernels.linalg import unit
from graphquilt.method import gate
from graphquilt.method.model import Model
from graphquilt.method.subgraph import Subgraph
from graphquilt.pipeline import train

Damage = Callable[[], AbstractContextManager[Any]]


def after_training(spoil: Callable[[Subgraph, F32], None]) -> Damage:
    align = gate.align

    def spoiled(piece: Subgraph, model: Model, *rest: Any) -> gate.Alignment:
        spoil(piece, model.vectors)
        fixed_point.set_rows(
            model.table, np.arange(piece.size, dtype=np.int32), unit(np.nan_to_num(model.vectors))
        )
        return align(piece, model, *rest)

    return lambda: mock.patch.object(gate, "align", spoiled)


def _skip_training() -> AbstractContextManager[Any]:
    """Only the partition's training is skipped. The gate uses the trainer too, and must keep working."""
    return mock.patch.object(train, "training", mock.Mock())


def _noise(_: Subgraph, vectors: F32) -> None:
    vectors[:] = np.random.default_rng(0).normal(size=vectors.shape)


def _noise_but_for_anchors(piece: Subgraph, vectors: F32) -> None:
    anchors = vectors[piece.anchors.rows]
    _noise(piece, vectors)
    vectors[piece.anchors.rows] = anchors


def _flatten(piece: Subgraph, vectors: F32) -> None:
    vectors[piece.anchors.rows, 8:] = 0


def _scramble() -> AbstractContextManager[Any]:
    unpack = train.unpack

    def scrambled(*inputs: Any, alone: bool) -> Subgraph:
        whole = unpack(*inputs, alone=alone)
        frame = np.random.default_rng(0).permutation(whole.anchors.frame)
        return replace(whole, anchors=whole.anchors._replace(frame=frame))

    return mock.patch.object(train, "unpack", scrambled)


DAMAGES: dict[str, Damage] = {
    "untrained": _skip_training,
    "noise": after_training(_noise),
    "noise but for anchors": after_training(_noise_but_for_anchors),
    "scrambled anchors": _scramble,
    "anchors of rank 8": after_training(_flatten),
}


def first_error(packed: Run, partition: int) -> float:
    result = packed.perform("train", partition)
    while not result.facts["errors"]:
        result = packed.perform("train", partition, result)
    return result.facts["errors"][0]


def _trial(graph: Path, settings: dict[str, Any], broken: int) -> dict[str, list[Any]]:
    with tempfile.TemporaryDirectory() as scratch:
        sound = run(*prepare(graph, scratch, **settings), until="train")
        outcome = {name: sound.facts("train", name) for name in ("errors", "held_out_anchors")}
        outcome["refusals"] = [sound.refusal] if sound.refusal else []
        largest = np.argsort(sound.facts("train", "nodes"))[::-1][:broken].tolist()
        for name, damage in DAMAGES.items():
            with damage():
                outcome[name] = [first_error(sound, partition) for partition in largest]
        return outcome


def _summary(trials: list[dict[str, list[Any]]]) -> list[object]:
    every = {name: [value for trial in trials for value in trial[name]] for name in trials[0]}
    firsts = [errors[0] for errors in every["errors"]]
    return [
        min(every["held_out_anchors"]),
        " / ".join(f"{error:.2f}" for error in np.percentile(firsts, [50, 99, 100])),
        f"{sum(len(errors) > 1 for errors in every['errors'])} of {len(firsts)}",
        len(every["refusals"]),
        *(f"{min(every[name]):.2f}" if every[name] else "" for name in DAMAGES),
    ]


def _graphs(specs: list[str], folder: Path) -> list[tuple[str, Path, int]]:
    graphs = []
    for spec in specs:
        source, *nodes, partitions = spec.split(":")
        if not nodes:
            graphs.append((Path(source).name, Path(source), int(partitions)))
            continue
        for shape in SHAPES if source == "shapes" else [source]:
            name, edges = f"{shape} {nodes[0]}", SHAPES[shape](int(nodes[0]))
            graphs.append((name, write_graph(folder / name, edge_table(*edges)), int(partitions)))
    return graphs


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("graphs", nargs="+")
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--broken", type=int, default=2, help="partitions to break under each of 4 seeds")
    parser.add_argument("--start", choices=["frame", "random"], default="frame")
    parser.add_argument("--processes", type=int, default=8)
    options, refused = parser.parse_args(), False
    header = ["graph, partitions", "fewest held out", "sound: median / 99% / worst", "retrained", "refused"]
    header += [f"least if {name}" for name in DAMAGES]
    print("|", " | ".join(header), "|\n" + "|---" * len(header) + "|")
    with tempfile.TemporaryDirectory() as folder, multiprocessing.Pool(options.processes) as pool:
        pending = []
        for name, graph, partitions in _graphs(options.graphs, Path(folder)):
            settings = {"partitions": partitions, "start": options.start}
            jobs = [(graph, settings | {"seed": s}, options.broken * (s < 4)) for s in range(options.seeds)]
            pending.append((f"{name}, {partitions}", pool.starmap_async(_trial, jobs, chunksize=1)))
        for name, trials in pending:
            print("|", " | ".join(map(str, [name, *_summary(trials.get())])), "|", flush=True)
            refused |= any(trial["refusals"] for trial in trials.get())
    sys.exit(refused)
