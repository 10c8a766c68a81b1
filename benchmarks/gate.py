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
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.common import make_parser
from support.damages import DAMAGES, MISHAPS, Damage, first_attempt, mean_cosine
from support.inprocess import Run, prepare, run
from support.shapes import SHAPES, edge_table, write_graph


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
    result, saved = first_attempt(sound, partition), sound.results["train"][partition]
    return result.facts["errors"][0], mean_cosine(sound, result, saved) if "vectors" in result.blobs else None


def _summary(trials: list[dict[str, list[Any]]], night: int) -> list[object]:
    every = {name: [value for trial in trials for value in trial[name]] for name in trials[0]}
    firsts = [errors[0] or 0 for errors in every["errors"]]
    return [
        min(every["held_out_anchors"]),
        " / ".join(f"{error:.2f}" for error in np.percentile(firsts, [50, 99, 100])),
        f"{sum(len(errors) > 1 for errors in every['errors'])} of {len(firsts)}",
        len(every["refusals"]),
        *(_least(every[name]) if every[name] else "" for name in _damages(night)),
    ]


def _least(outcomes: list[tuple[float, float | None]]) -> str:
    errors, cosines = (
        [error or 0 for error, _ in outcomes],
        [each for _, each in outcomes if each is not None],
    )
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
            settings = {"partitions": partitions, "nodes_per_landmark": options.nodes_per_landmark}
            jobs = [
                (graph, settings | {"seed": seed}, options.night, options.broken * (seed < 4))
                for seed in range(options.seeds)
            ]
            pending.append((f"{name}, {partitions}", pool.starmap_async(_trial, jobs, chunksize=1)))
        for name, trials in pending:
            print("|", " | ".join(map(str, [name, *_summary(trials.get(), options.night)])), "|", flush=True)
            refused |= any(trial["refusals"] for trial in trials.get())
    sys.exit(refused)
