"""Nights as a user makes and reads them, through `embed`, `open` and `status`. Nothing here knows a step."""

import json
import shutil
import tempfile
from contextlib import suppress
from functools import cached_property
from pathlib import Path

import numpy as np
import pyarrow as pa

import graphquilt
from graphquilt.errors import HeldError
from graphquilt.method.tuning import WORK_OF_A_NODE
from graphquilt.published.scan import vectors_of
from support.shapes import write_graph
from tests.earlier_homes import command

Node = tuple[str, int | str]


class Night:
    """The current run of a home that nothing changes any more."""

    def __init__(self, home: Path) -> None:
        self.home = home
        self.status = json.loads(command(home, "status", "--json"))
        self.digest = self.status["digest"]
        with graphquilt.open(home) as run:
            self.manifest, self.spec = run.manifest, run.chosen.record.spec
            batches = list(run.scan())
        nodes = [
            (kind, id)
            for each in batches
            for kind, id in zip(*each.select(["type", "id"]).to_pydict().values(), strict=True)
        ]
        order = sorted(range(len(nodes)), key=nodes.__getitem__)
        self.nodes: list[Node] = [nodes[row] for row in order]
        """By type and id. The arrays have a row for each."""
        self.vectors = np.concatenate([vectors_of(each) for each in batches])[order]
        self.partitions, self.biases, self.degrees = (
            np.concatenate([each[name].to_numpy() for each in batches])[order]
            for name in ("partition", "bias", "degree")
        )

    @cached_property
    def _row_of(self) -> dict[Node, int]:
        return {node: row for row, node in enumerate(self.nodes)}

    def rows_of(self, nodes) -> np.ndarray:
        """It is -1 for a node that this night lacks."""
        return np.array([self._row_of.get(node, -1) for node in nodes])

    def of_type(self, kind: str = "node") -> np.ndarray:
        """The vectors, in the order of their ids."""
        return self.vectors[[each == kind for each, _ in self.nodes]]

    def of_partitions(self, figure: str) -> list:
        return [partition[figure] for partition in self.status["partitions"]]

    def shares_of_work(self) -> np.ndarray:
        """Each partition's, over their mean."""
        work = 2 * np.array(self.of_partitions("edges")) + WORK_OF_A_NODE * np.array(
            self.of_partitions("nodes")
        )
        return work / work.mean()

    def ends_of(self, *tables: pa.Table) -> np.ndarray:
        """The rows of the edges' sources, and those of their targets."""
        edges = [table.to_pydict() for table in tables]
        ends = (
            [node for each in edges for node in zip(each[f"{end}_type"], each[end], strict=True)]
            for end in ("src", "dst")
        )
        return np.stack([self.rows_of(nodes) for nodes in ends])


def night(folder: Path, *graph: pa.Table | Path, after: Night | None = None, **options) -> Night:
    """Embed some tables, or a graph's folder, in a new home or in a copy of that of the night `after`.

    What a check holds is promoted, since the vectors are what these tests are about.
    """
    folder.mkdir(parents=True, exist_ok=True)
    place = Path(tempfile.mkdtemp(dir=folder, prefix="night-"))
    home = place / "home"
    if after:
        shutil.copytree(after.home, home)
    source = graph[0] if isinstance(graph[0], Path) else write_graph(place / "graph", *graph)
    with suppress(HeldError):
        graphquilt.embed(source, home, run_id=place.name, promote=False, progress=False, **options).close()
    command(home, "promote", place.name)
    return Night(home)


def stayers(before: Night, after: Night) -> tuple[np.ndarray, np.ndarray]:
    """The rows on each night of the nodes that both have."""
    rows = before.rows_of(after.nodes)
    return rows[rows >= 0], np.flatnonzero(rows >= 0)


def cosine_of_stayers(before: Night, after: Night) -> float:
    then, now = stayers(before, after)
    return (before.vectors[then] * after.vectors[now]).sum(axis=1).mean()


def share_cut(done: Night, *tables: pa.Table) -> float:
    """Of the distinct pairs of neighbours, the share that lie in two partitions."""
    ends = done.ends_of(*tables)
    ones, others = done.partitions[np.unique(np.sort(ends[:, ends[0] != ends[1]], axis=0), axis=1)]
    return (ones != others).mean()
