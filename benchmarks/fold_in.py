"""How well `fold_in` places nodes that a run never saw, beside a run that trained on them.

    python benchmarks/fold_in.py --edges 2e6

One in fifty of the labelled nodes is held back with all its edges. The graph must fit in memory, and
its ids must be integers. The score is how often a node is nearest to its own community's centroid.
"""

import argparse
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from meter import add_graph_options, chosen_graph, print_table

import graphquilt
from graphquilt.reading.run import Run

Node = tuple[str, int]


def split(graph: Path, held: set[Node], rest: Path) -> dict[Node, list[Node]]:
    """Write the edges that touch no held-back node. Returns the other ends of those with one such end."""
    edges = pq.read_table(graph / "edges")
    types = [np.array(edges[name].cast(pa.string())) for name in ("src_type", "dst_type")]
    ids = [np.array(edges[name]) for name in ("src", "dst")]
    is_held = np.zeros((2, len(edges)), bool)
    for name in {name for name, _ in held}:
        is_held |= [
            (types[end] == name) & np.isin(ids[end], [i for t, i in held if t == name]) for end in (0, 1)
        ]
    pq.write_table(edges.filter(~is_held.any(0)), rest)
    neighbours = defaultdict(list)
    for own, other in ((0, 1), (1, 0)):
        for row in np.flatnonzero(is_held[own] & ~is_held[other]):
            neighbours[types[own][row], int(ids[own][row])].append((types[other][row], int(ids[other][row])))
    return neighbours


def trained(graph: Path, home: Path) -> Run:
    subprocess.run([sys.executable, "-m", "graphquilt", "run", graph, "--home", home], check=True)
    return graphquilt.open(home)


def centroids(run: Run, communities: dict[Node, int]) -> np.ndarray:
    sums = np.zeros((max(communities.values()) + 1, 128))
    for name in run.types:
        ids, labels = (
            np.array([(i, label) for (t, i), label in communities.items() if t == name]).reshape(-1, 2).T
        )
        found = run.find(name, ids)
        np.add.at(sums, labels[found.known].astype(int), found.vectors)
    return sums / np.linalg.norm(sums, axis=1, keepdims=True).clip(1e-9)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_graph_options(parser)
    options = parser.parse_args()
    graph = chosen_graph(options)
    labels = pq.read_table(graph / "truth/labels.parquet").to_pylist()
    communities = {(row["type"], row["id"]): row["community"] for row in labels if row["community"] >= 0}
    held = {node: communities.pop(node) for node in list(communities)[::50]}

    outcomes = defaultdict(list)
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        rest = Path(scratch, "rest.parquet")
        neighbours = split(graph, set(held), rest)
        with (
            trained(rest, Path(scratch, "before")) as before,
            trained(graph, Path(scratch, "whole")) as whole,
        ):
            centres = centroids(before, communities), centroids(whole, communities)
            for (name, one), edges in neighbours.items():
                try:
                    vectors = before.fold_in(edges), whole.vectors(name, [one])[0]
                except graphquilt.UnknownNodeError:
                    outcomes["no known neighbour"].append([False, np.nan])
                    continue
                right = [(c @ v).argmax() == held[name, one] for c, v in zip(centres, vectors, strict=True)]
                outcomes[name].append(right)
                outcomes["all"].append(right)
    means = {name: np.mean(outcomes[name], axis=0).round(3) for name in sorted(outcomes)}
    print_table(
        [
            {"held back": n, "nodes": len(outcomes[n]), "folded in": m[0], "trained": m[1]}
            for n, m in means.items()
        ]
    )


if __name__ == "__main__":
    main()
