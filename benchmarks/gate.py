"""Does the gate pass every sound partition, and refuse those that are broken on purpose?

    python -m benchmarks gate --seeds 20 graphs/yelp:16 chain:20000:8 shapes:2000:4

A graph is FOLDER:PARTITIONS or SHAPE:NODES:PARTITIONS, where "shapes" stands for every shape. In a folder's
name, "{night}" stands for the number of the night. The table shows the alignment errors of first attempts,
over many seeds. If a damaged partition passes, it also shows in brackets the least mean cosine of such a
partition's vectors with the sound ones. It exits with 1 if a sound run is refused.
"""

import multiprocessing
import sys
import tempfile
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np

from benchmarks.common import make_parser
from benchmarks.inprocess import Run, prepare, run
from benchmarks.shapes import SHAPES, edge_table, write_graph
from graphquilt.dataflow import Table
from graphquilt.dataflow.tasks import Result, Task
from graphquilt.dataflow.transport import read_shuffle
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I32, U8
from graphquilt.kernels.linalg import multiply, row_dots, svd, unit
from graphquilt.method import gate, starts, training
from graphquilt.method.model import Model
from graphquilt.method.subgraph import Anchors, Subgraph
from graphquilt.pipeline import attempts
from graphquilt.pipeline.common import CoarseVectors, Embedding
from graphquilt.settings import DIMENSION

Damage = Callable[[], AbstractContextManager[Any]]


def after_training(spoil: Callable[[Subgraph, F32], None]) -> Damage:
    align = gate.align

    def spoiled(piece: Subgraph, model: Model, *rest: Any) -> gate.Alignment:
        rows = np.arange(piece.size, dtype=np.int32)
        spoil(piece, vectors := model.vectors(rows))
        model.set(rows, vectors)
        return align(piece, model, *rest)

    return lambda: mock.patch.object(gate, "align", spoiled)


def _skip_training() -> AbstractContextManager[Any]:
    """Only the partition's training is skipped. The gate uses the trainer too, and must keep working."""
    return mock.patch.object(attempts, "training", mock.Mock())


def _noise(_: Subgraph, vectors: F32) -> None:
    vectors[:] = np.random.default_rng(0).normal(size=vectors.shape)


def _noise_but_for_anchors(piece: Subgraph, vectors: F32) -> None:
    anchors = vectors[piece.anchors.rows]
    _noise(piece, vectors)
    vectors[piece.anchors.rows] = anchors


def _rotated(vectors: F32) -> F32:
    left, _, right = svd(np.random.default_rng(0).standard_normal((DIMENSION, DIMENSION), np.float32))
    return multiply(vectors, multiply(left, right))


def _rotate_all_but_anchors(piece: Subgraph, vectors: F32) -> None:
    ordinary = ~piece.mask(piece.anchors.rows)[: piece.size]
    vectors[ordinary] = _rotated(vectors[ordinary])


def _rotate_own(piece: Subgraph, vectors: F32) -> None:
    vectors[piece.owned] = _rotated(vectors[piece.owned])


def _flatten(piece: Subgraph, vectors: F32) -> None:
    vectors[piece.anchors.rows, 8:] = 0


def _scramble() -> AbstractContextManager[Any]:
    make = Anchors.__new__

    def scrambled(cls: type[Anchors], rows: I32, frame: F32, *rest: Any, **named: Any) -> Anchors:
        return make(cls, rows, np.random.default_rng(0).permutation(frame), *rest, **named)

    return mock.patch.object(Anchors, "__new__", scrambled)


def _from_spoiled_last_night(spoil: Callable[[F32], F32]) -> Damage:
    start = starts.from_frame

    def spoiled(piece: Subgraph, last_night: U8, seed: int, **rest: Any) -> starts.Trainee:
        return start(piece, quantization.encode(spoil(quantization.decode(last_night))), seed, **rest)

    return lambda: mock.patch.object(starts, "from_frame", spoiled)


DAMAGES: dict[str, Damage] = {
    "effort 0": lambda: mock.patch.object(training, "train", mock.Mock()),
    "untrained": _skip_training,
    "noise": after_training(_noise),
    "noise but for anchors": after_training(_noise_but_for_anchors),
    "rotated but for anchors": after_training(_rotate_all_but_anchors),
    "scrambled anchors": _scramble,
    "anchors of rank 8": after_training(_flatten),
}
"""The gate must refuse each of these."""

MISHAPS: dict[str, Damage] = {
    "own nodes rotated": after_training(_rotate_own),
    "last night rotated": _from_spoiled_last_night(_rotated),
    "last night shuffled": _from_spoiled_last_night(lambda own: np.random.default_rng(0).permutation(own)),
}
"""These may pass, if the training or the rotation makes up for them."""


SPOILS: dict[str, Callable[[F32], F32]] = {
    "noise": lambda vectors: np.random.default_rng(0).standard_normal(vectors.shape, np.float32),
    "shuffled": lambda vectors: np.random.default_rng(0).permutation(vectors),
    "rotated": _rotated,
}


def spoiled_at_the_end(sound: Run, partition: int, spoil: Callable[[F32], F32], **settings: Any) -> Run:
    """The same run, with one partition's vectors spoiled as they leave the last stitch."""

    def last_stitch(task: Task, *_: Any) -> Table[Embedding]:
        finished = Table(task.blobs, [sound.results["last_stitch"][task.index].blobs["result"]], Embedding)
        if task.index != partition:
            return finished
        rows = finished.read()
        codes = quantization.encode(spoil(quantization.decode(rows.codes)))
        return Table.write(task, Embedding(codes, rows.base_bias))

    return sound.again("last_stitch", {"last_stitch": last_stitch}, **settings)


def _first_attempt(packed: Run, partition: int) -> Result:
    result = packed.perform("train", partition)
    while not result.facts["errors"]:
        result = packed.perform("train", partition, result)
    return result


def first_error(packed: Run, partition: int) -> float:
    return _first_attempt(packed, partition).facts["errors"][0]


def _saved_vectors(done: Run, result: Result) -> F32:
    saved = result.blobs["vectors"]
    if done.spec.is_incremental:
        parts = (read_shuffle(done.blobs, Embedding, [saved], shard) for shard in range(saved.count))
        return quantization.decode(np.concatenate([part.rows.codes for part in parts]))
    table, rows = fixed_point.empty_table(saved.count), np.arange(saved.count, dtype=np.int32)
    fixed_point.set_from_coarse(table, rows, Table(done.blobs, [saved], CoarseVectors).read().codes)
    return fixed_point.as_floats(table)


def mean_cosine(done: Run, one: Result, other: Result) -> float:
    """Between two saved versions of a partition."""
    return float(row_dots(*(unit(_saved_vectors(done, each)) for each in (one, other))).mean())


def _trial(graph: Path, settings: dict[str, Any], night: int, broken: int) -> dict[str, list[Any]]:
    """Run up to the given night, and break that night's largest partitions in every way."""
    with tempfile.TemporaryDirectory() as scratch:
        previous = None
        for number in range(night + 1):
            prepared = prepare(str(graph).format(night=number), scratch, previous, **settings)
            sound = run(*prepared, until="train" if number == night else None)
            if number == night or sound.refusal:
                break
            previous = sound.manifest
        outcome = {name: sound.facts("train", name) for name in ("errors", "held_out_anchors")}
        outcome["refusals"] = [sound.refusal] if sound.refusal else []
        largest = np.argsort(sound.facts("train", "nodes"))[::-1][: 0 if sound.refusal else broken].tolist()
        for name, damage in _damages(night).items():
            with damage():
                outcome[name] = [_error_and_cosine(sound, partition) for partition in largest]
        return outcome


def _damages(night: int) -> dict[str, Damage]:
    return {name: each for name, each in (DAMAGES | MISHAPS).items() if night or "last night" not in name}


def _error_and_cosine(sound: Run, partition: int) -> tuple[float, float | None]:
    result, saved = _first_attempt(sound, partition), sound.results["train"][partition]
    return result.facts["errors"][0], mean_cosine(sound, result, saved) if "vectors" in result.blobs else None


def _summary(trials: list[dict[str, list[Any]]], night: int) -> list[object]:
    every = {name: [value for trial in trials for value in trial[name]] for name in trials[0]}
    firsts = [errors[0] for errors in every["errors"]]
    return [
        min(every["held_out_anchors"]),
        " / ".join(f"{error:.2f}" for error in np.percentile(firsts, [50, 99, 100])),
        f"{sum(len(errors) > 1 for errors in every['errors'])} of {len(firsts)}",
        len(every["refusals"]),
        *(_least(every[name]) if every[name] else "" for name in _damages(night)),
    ]


def _least(outcomes: list[tuple[float, float | None]]) -> str:
    errors, cosines = [error for error, _ in outcomes], [each for _, each in outcomes if each is not None]
    return f"{min(errors):.2f}" + (f" ({min(cosines):.2f})" if cosines else "")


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
    parser.add_argument("--nodes-per-landmark", type=int)
    parser.add_argument("--night", type=int, default=0, help="measure after so many earlier nights")
    parser.add_argument("--processes", type=int, default=8)
    options, refused = parser.parse_args(), False
    header = ["graph, partitions", "fewest held out", "sound: median / 99% / worst", "retrained", "refused"]
    header += [f"least if {name}" for name in _damages(options.night)]
    print("|", " | ".join(header), "|\n" + "|---" * len(header) + "|")
    with tempfile.TemporaryDirectory() as folder, multiprocessing.Pool(options.processes) as pool:
        pending = []
        for name, graph, partitions in _graphs(options.graphs, Path(folder)):
            settings = {"partitions": partitions, "start": options.start}
            settings["nodes_per_landmark"] = options.nodes_per_landmark
            jobs = [
                (graph, settings | {"seed": seed}, options.night, options.broken * (seed < 4))
                for seed in range(options.seeds)
            ]
            pending.append((f"{name}, {partitions}", pool.starmap_async(_trial, jobs, chunksize=1)))
        for name, trials in pending:
            print("|", " | ".join(map(str, [name, *_summary(trials.get(), options.night)])), "|", flush=True)
            refused |= any(trial["refusals"] for trial in trials.get())
    sys.exit(refused)
