"""The right answers: each input's nodes, and what a calm, embedded run makes of it."""

import hashlib
import random
import shutil
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import graphquilt
from tests.faults.commands import CommandError, Commands
from tests.faults.history import Event, Json, Recording, task_starts

Node = tuple[str, int]
Probe = tuple[str, list[int]]

PROBES = 40
CHAIN_NIGHTS = 4
THRESHOLD = 0.85
IMPOSSIBLE_THRESHOLD = 0.01


@dataclass(frozen=True)
class Recipe:
    name: str
    graph: Path
    seed: int
    partitions: int
    threshold: float = THRESHOLD
    continues: str | None = None
    """The recipe of the run that must be current when this one starts."""
    incremental: bool = False
    no_promote: bool = False
    looks_wrong: bool = False
    """Beside the run that it continues, so that it must be held."""
    export: Path | None = None

    def described(self) -> Json:
        """What the checker needs to know of it."""
        terms = {"no_promote": self.no_promote, "looks_wrong": self.looks_wrong, "exports": bool(self.export)}
        return {"recipe": self.name, "threshold": self.threshold, **terms}

    def arguments(self, run: str) -> list[object]:
        return [
            *("run", self.graph, "--run-id", run, "--seed", self.seed, "--partitions", self.partitions),
            *("--max-alignment-error", self.threshold, *([] if self.continues else ["--fresh"])),
            *(["--incremental"] if self.incremental else []),
            *(["--no-promote"] if self.no_promote else []),
            *(["--export", self.export] if self.export else []),
        ]


@dataclass(frozen=True)
class Menu:
    """Any two recipes give different vectors, so that an answer shows which run it came from."""

    first: Recipe
    next_night: Recipe
    other: Recipe
    hopeless: Recipe
    shrunken: Recipe
    later_nights: list[Recipe]
    """Each continues the one before it, and the first continues `next_night`. `--incremental` makes them."""
    probes: list[Probe]


def prepare(
    calm: Commands, seed: int, edges: float, partitions: int, recording: Recording, episodes: Sequence[str]
) -> Menu:
    """The graphs go beside the calm runs' home. Those that only one episode needs are made only for it."""
    folder, shrinking = calm.home.parent, "shrink" in episodes
    graphs = [
        _synthesise(folder / "first", edges, seed, night=0),
        _synthesise(folder / "next-night", edges, seed, night=1),
        _synthesise(folder / "other", edges * 0.8, seed + 1, night=0),
    ]
    first = Recipe("first", graphs[0], seed, partitions)
    next_night = Recipe("next-night", graphs[1], seed, partitions, continues=first.name)
    other = Recipe("other", graphs[2], seed + 1, partitions * 3 // 2)
    hopeless = replace(first, name="hopeless", threshold=IMPOSSIBLE_THRESHOLD)
    shrunken = replace(next_night, name="shrunken", graph=folder / "shrunken", looks_wrong=True)
    nodes = {graph: _input_nodes(graph) for graph in graphs}
    probes = _choose_probes(sorted(set().union(*nodes.values())), random.Random(seed))
    if shrinking:
        nodes[shrunken.graph] = _input_nodes(_synthesise(shrunken.graph, edges / 2, seed, night=0))
    nights = [next_night]
    for night in range(2, CHAIN_NIGHTS if "chain" in episodes else 2):
        graph = _synthesise(folder / f"night-{night}", edges, seed, night)
        last = nights[-1]
        nights.append(replace(last, name=graph.name, graph=graph, continues=last.name, incremental=True))
        nodes[graph] = _input_nodes(graph)
    for recipe in first, *([shrunken] if shrinking else []), *nights, other:
        got = _calm_run(calm, recipe, probes) | {"input": _summarise_nodes(sorted(nodes[recipe.graph]))}
        recording.add([Event("reference", 0, 0, {"recipe": recipe.name}, got)])
    shutil.rmtree(calm.home)
    return Menu(first, next_night, other, hopeless, shrunken, nights[1:], probes)


def summarise_export(folder: Path) -> Json:
    return _summarise(*_read_export(folder))


def answer(known: Sequence[bool], vectors: np.ndarray) -> str:
    return fingerprint(np.asarray(known, bool).tobytes() + np.asarray(vectors, np.float32).tobytes())


def _synthesise(graph: Path, edges: float, seed: int, night: int) -> Path:
    arguments = ["synth", graph, "--edges", edges, "--seed", seed, "--night", night, "--threads", 2]
    subprocess.run(
        [sys.executable, "-m", "graphquilt", *map(str, arguments)], check=True, capture_output=True
    )
    return graph


def _input_nodes(graph: Path) -> set[Node]:
    nodes: set[Node] = set()
    for part, columns in (
        ("edges", ["src_type", "src"]),
        ("edges", ["dst_type", "dst"]),
        ("nodes", ["type", "id"]),
    ):
        for path in (graph / part).glob("*.parquet"):
            table = pq.read_table(path, columns=columns).unify_dictionaries().group_by(columns).aggregate([])
            nodes.update(zip(*(table[column].to_pylist() for column in columns), strict=True))
    return nodes


def _choose_probes(nodes: list[Node], chance: random.Random) -> list[Probe]:
    """Each asks for nodes of all the graphs, so that any run knows some of them and not others."""
    by_type: dict[str, list[int]] = {}
    for kind, id_ in nodes:
        by_type.setdefault(kind, []).append(id_)
    kinds = chance.choices(sorted(by_type), k=PROBES)
    return [(kind, chance.choices(by_type[kind], k=200)) for kind in kinds]


def _calm_run(calm: Commands, recipe: Recipe, probes: list[Probe]) -> Json:
    export = calm.home / f"export-{recipe.name}"
    code, _, errors = calm.attempt(*recipe.arguments(recipe.name))
    if code != (3 if recipe.looks_wrong else 0):
        raise CommandError(f"the calm run of {recipe.name} exited with {code}: {errors}")
    calm.do("export", export, "--run", recipe.name)
    nodes, vectors = _read_export(export)
    rows = {node: row for row, node in enumerate(nodes)}
    answers = [
        answer(
            [(kind, id_) in rows for id_ in ids], vectors[[rows[kind, i] for i in ids if (kind, i) in rows]]
        )
        for kind, ids in probes
    ]
    status = calm.ask("status", "--run", recipe.name)
    got = {"digest": status["digest"], "export": _summarise(nodes, vectors), "answers": answers}
    starts = [start.sent for start in task_starts(calm.home) if start.sent["run"] == recipe.name]
    replanned = sum(start["step"] == "list_labels" for start in starts) > 1
    got["pieces"] = sum(start["step"] == "start_piece" for start in starts)
    with graphquilt.open(calm.home, recipe.name) as run:
        spec = run.chosen.record.spec
    return got | {"kind": spec.continuation if spec.previous else "fresh", "replanned": replanned}


def _read_export(folder: Path) -> tuple[list[Node], np.ndarray]:
    table = pq.read_table(folder)
    table = table.set_column(table.column_names.index("type"), "type", table["type"].cast(pa.string()))
    table = table.sort_by([("type", "ascending"), ("id", "ascending")])
    nodes = list(zip(table["type"].to_pylist(), table["id"].to_pylist(), strict=True))
    return nodes, table["vector"].combine_chunks().flatten().to_numpy().reshape(-1, 128)


def _summarise(nodes: list[Node], vectors: np.ndarray) -> Json:
    unit = bool(np.all(np.abs(np.linalg.norm(vectors, axis=1) - 1) < 1e-3))
    return _summarise_nodes(nodes) | {"vectors": fingerprint(vectors.tobytes()), "unit": unit}


def _summarise_nodes(nodes: list[Node]) -> Json:
    return {"rows": len(nodes), "nodes": fingerprint(repr(nodes).encode())}


def fingerprint(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]
