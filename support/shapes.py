"""Small graphs of awkward shapes.

Each function takes a rough number of nodes, and returns the ids of the edges' ends with the shape (2, edges).
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt.kernels.columns import I64


def star(nodes: int) -> I64:
    return np.stack([np.arange(1, nodes), np.zeros(nodes - 1, np.int64)])


def stars(nodes: int) -> I64:
    leaves = np.flatnonzero(np.arange(nodes) % 20)
    return np.stack([leaves, leaves // 20 * 20])


def few_stars(nodes: int) -> I64:
    return np.stack([np.arange(6, nodes), np.arange(6, nodes) % 6])


def hub_and_communities(nodes: int) -> I64:
    """Three quarters of the nodes have no edge but the one to the hub."""
    return np.hstack([star(nodes), communities(nodes // 4)])


def pairs(nodes: int) -> I64:
    return np.arange(nodes // 2 * 2).reshape(-1, 2).T


def chain(nodes: int) -> I64:
    return np.stack([np.arange(nodes - 1), np.arange(1, nodes)])


def tree(nodes: int) -> I64:
    return np.stack([np.arange(1, nodes), np.arange(nodes - 1) // 3])


def grid(nodes: int) -> I64:
    side = int(nodes**0.5)
    cells = np.arange(side * side).reshape(side, side)
    across, down = (cells[:, :-1], cells[:, 1:]), (cells[:-1], cells[1:])
    return np.hstack([np.reshape(across, (2, -1)), np.reshape(down, (2, -1))])


def clique(nodes: int) -> I64:
    """Smaller than asked, so that it has about as many edges as the other shapes."""
    return np.stack(np.triu_indices(min(nodes, int((20 * nodes) ** 0.5)), 1))


def islands(nodes: int) -> I64:
    """Cliques of six."""
    return (clique(6)[:, None] + np.arange(0, nodes, 6)[:, None]).reshape(2, -1)


def biclique(nodes: int) -> I64:
    return np.stack([np.arange(5, nodes).repeat(5), np.tile(np.arange(5), nodes - 5)])


def sparse_noise(nodes: int) -> I64:
    return np.random.default_rng(0).integers(nodes, size=(2, 2 * nodes))


def noise(nodes: int) -> I64:
    return np.random.default_rng(0).integers(nodes, size=(2, 10 * nodes))


def dense_noise(nodes: int) -> I64:
    return np.random.default_rng(0).integers(max(nodes // 10, 10), size=(2, 10 * nodes))


def communities(nodes: int, size: int = 100, degree: int = 20, mixing: float = 0.1) -> I64:
    """Node i belongs to community i // size, which only the share `mixing` of its edges leave."""
    random, count = np.random.default_rng(0), nodes * degree // 2
    sources, anywhere = random.integers(nodes, size=(2, count))
    near = np.minimum(sources // size * size + random.integers(size, size=count), nodes - 1)
    return np.stack([sources, np.where(random.random(count) < mixing, anywhere, near)])


SHAPES: dict[str, Callable[[int], I64]] = {
    shape.__name__: shape
    for shape in (
        *(star, stars, few_stars, hub_and_communities, pairs, chain, tree, grid, clique, islands, biclique),
        *(sparse_noise, noise, dense_noise, communities),
    )
}


def edge_table(src: Any, dst: Any, **others: Any) -> pa.Table:
    """Each of the other columns may be given as one value for all rows."""
    others = {"src_type": "node", "relation": "edge", "dst_type": "node"} | others
    filled = {name: pa.repeat(each, len(src)) if np.isscalar(each) else each for name, each in others.items()}
    return pa.table({"src": src, "dst": dst} | filled)


def node_table(ids: Any, kind: str = "node") -> pa.Table:
    return pa.table({"type": pa.repeat(kind, len(ids)), "id": ids})


def write_graph(folder: Path, *tables: pa.Table) -> Path:
    for index, table in enumerate(tables):
        place = folder / ("edges" if "src" in table.column_names else "nodes")
        place.mkdir(parents=True, exist_ok=True)
        pq.write_table(table, place / f"{index:05}.parquet")
    return folder
