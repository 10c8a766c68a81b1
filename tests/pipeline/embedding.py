"""Embed a few tables in this process, and look at the vectors by (type, id)."""

from pathlib import Path

import numpy as np

from graphquilt.pipeline.layout import layout
from support.inprocess import Run, prepare, run
from support.shapes import write_graph


def embed(folder: Path, *tables, shards=1, until=None, before=None, **settings) -> Run:
    """Allows a task so little memory that the run has at least this many shards."""
    spec, blobs = prepare(write_graph(folder / "graph", *tables), folder / "blobs", **settings)
    # The nodes need memory too. If they were left out here, the census would ask for many times the shards.
    nodes = len(nodes_of(tables)) if shards > 1 else None
    while layout(spec.model_copy(update={"nodes": nodes})).shards < shards:
        changes = {"task_memory_gib": spec.settings.task_memory_gib / 2}
        less = spec.settings.model_copy(update=changes | {"partitions": settings.get("partitions") or shards})
        spec = spec.model_copy(update={"settings": less})
    return run(spec, blobs, until=until, before=before)


def nodes_of(tables) -> set[tuple[str, int | str]]:
    """The (type, id) of every node that the tables name."""
    return {
        node
        for table in tables
        for kind, name in (("src_type", "src"), ("dst_type", "dst"), ("type", "id"))
        if name in table.column_names
        for node in zip(table[kind].to_pylist(), table[name].to_pylist(), strict=True)
    }


def keys_of(published) -> list[tuple[str, int | str]]:
    keys, types = published.keys, published.manifest.types
    ids = keys.ids(textual=False).to_pylist(), keys.ids(textual=True).to_pylist()
    return [(types[kind].name, ids[types[kind].textual][row]) for row, kind in enumerate(keys.types.tolist())]


def by_id(done: Run, kind="node"):
    """The vectors and the partitions of a type with integer ids, in the order of those."""
    published = done.published()
    rows = np.flatnonzero(published.keys.types == published.manifest.type_names.index(kind))
    rows = rows[np.argsort(published.keys.words[rows])]
    return published.vectors[rows], published.partitions[rows]


def nearest(vectors, asking):
    similarities = vectors[asking] @ vectors.T
    similarities[np.arange(len(asking)), asking] = -1
    return similarities.argmax(axis=1)


def cosines(vectors, some, others):
    return (vectors[some] * vectors[others]).sum(axis=1)
