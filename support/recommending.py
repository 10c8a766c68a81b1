"""Recall@20 of a run that was made in this process, by the protocol of `benchmarks/referee/recall.py`.

The referee reads an export and reports means. This tells which edges were found, so that two runs can be
compared edge by edge, and on any subset of the edges.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq

from graphquilt.kernels.columns import F32, F64, I32, I64, Mask
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.randomness import hashes
from graphquilt.published.directory import read_biases, read_shard
from graphquilt.published.format import BiasFormula
from graphquilt.storage.blobs import Blobs
from support.inprocess import Published

_KIND = ["src_type", "relation", "dst_type"]
_PLACES = 20
_SOURCES_AT_ONCE = 128


def find(published: Published, types: pa.Array, ids: pa.Array) -> I32:
    """The rows of nodes with integer ids, or -1."""
    names = pa.array(published.manifest.type_names, pa.large_string())
    places = pc.index_in(types.cast(pa.large_string()), names).to_numpy().astype(np.int32)
    return published.keys.find(Keys.of(places, ids.cast(pa.int64())))


def ring_recall(graph: Path, published: Published, node_type: str) -> float:
    """Fellows of a fraud ring among a member's ten nearest, as a share of the most that there could be."""
    members = pq.read_table(graph / "truth/rings.parquet", filters=pc.field("type") == node_type)[:600]
    rows = find(published, members["type"].combine_chunks(), members["id"].combine_chunks())
    rings, shares = members["ring"].to_numpy(), []
    others = published.vectors[published.keys.types == published.manifest.type_names.index(node_type)]
    for ring in np.unique(rings):
        own = published.vectors[rows[rings == ring]]
        eleventh = np.partition(own @ others.T, -11, axis=1)[:, -11, None]  # The nearest is the node itself.
        fellows = ((own @ own.T >= eleventh - 1e-6).sum(axis=1) - 1).clip(max=10)
        shares.append(fellows.mean() / min(len(own) - 1, 10))
    return round(float(np.mean(shares)), 3)


def biases(blobs: Blobs, published: Published) -> F32:
    """The bias that an export would give each node."""
    buckets = [
        (shard, bucket) for shard in published.manifest.shards for bucket in range(shard.degrees.count)
    ]
    types = np.concatenate([read_shard(blobs, shard, 0).keys.types for shard in published.manifest.shards])
    return read_biases(blobs, buckets, types, BiasFormula.of(published.manifest, None))[0]


class Questions(NamedTuple):
    """Held-out edges of one kind, in order of their sources. Nodes are rows of a published run."""

    src: I64
    dst: I64
    targets: I64
    """Every node of the target's type, in rising order."""
    known: I64
    """The pairs that may not be recommended, as source << 32 | target, in rising order."""
    sampled: Mask
    """The edges of a fair sample of the sources. The others are here because they touch a special node."""

    def found(self, vectors: F32, biases: F32, threads: int) -> Mask:
        """Whether each edge's target is among the best twenty for its source."""
        targets, added = vectors[self.targets], biases[self.targets]

        def some(sources: I64) -> list[bool]:
            hits = []
            for source, scores in zip(sources, vectors[sources] @ targets.T, strict=True):
                known = self.known[slice(*np.searchsorted(self.known, [source << 32, source + 1 << 32]))]
                wanted = self.dst[slice(*np.searchsorted(self.src, [source, source + 1]))]
                scores += added
                scores[np.searchsorted(self.targets, known & 0xFFFFFFFF)] = -np.inf
                for score in scores[np.searchsorted(self.targets, wanted)]:
                    hits.append(bool(np.count_nonzero(scores >= score) <= _PLACES))
            return hits

        every = np.unique(self.src)
        with ThreadPoolExecutor(threads) as pool:
            parts = pool.map(some, np.array_split(every, len(every) // _SOURCES_AT_ONCE + 1))
            return np.array([hit for part in parts for hit in part], np.bool_)

    def recalls(self, found: Mask, counted: Mask) -> F64:
        """For each source of a counted edge, the share of those edges that were found."""
        _, sources = np.unique(self.src[counted], return_inverse=True)
        return np.bincount(sources, found[counted]) / np.bincount(sources)


def questions(graph: Path, published: Published, sources: int, special: Mask) -> list[Questions]:
    """For each kind of edge: those of its share of the `sources`, and all that touch a `special` node."""
    edges, held = ds.dataset(graph / "edges"), ds.dataset(graph / "truth/heldout.parquet").to_table()
    kinds = sorted(tuple(row.values()) for row in held.group_by(_KIND).aggregate([]).to_pylist())
    asked = []
    for kind in kinds:
        is_kind = (pc.field(_KIND[0]) == kind[0]) & (pc.field(_KIND[1]) == kind[1])
        is_kind &= pc.field(_KIND[2]) == kind[2]
        targets = np.flatnonzero(published.keys.types == published.manifest.type_names.index(kind[2]))
        truth = np.unique(_pairs(published, kind, held.filter(is_kind)))
        every = np.unique(truth >> 32)
        sample = every[np.argsort(hashes(0, every))[: sources // len(kinds)]]
        truth = truth[np.isin(truth >> 32, sample) | special[truth >> 32] | special[truth & 0xFFFFFFFF]]

        ids = pa.array(published.keys.words[np.unique(truth >> 32)])
        wanted = is_kind if kind[0] == kind[2] else is_kind & pc.field("src").isin(ids)
        known = _pairs(published, kind, edges.to_table(["src", "dst"], filter=wanted))
        if kind[0] == kind[2]:  # Between like nodes, an edge is known from either end.
            known = np.concatenate([known, known >> 32 | known << 32, targets << 32 | targets])
        truth = np.setdiff1d(truth, known)
        src, dst = truth >> 32, truth & 0xFFFFFFFF
        asked.append(Questions(src, dst, targets, np.sort(known), np.isin(src, sample)))
    return asked


def _pairs(published: Published, kind: tuple[str, ...], edges: pa.Table) -> I64:
    """As source << 32 | target. Edges with an end that is not in the graph are left out."""
    src, dst = (
        find(published, pa.repeat(name, len(edges)), edges[end].combine_chunks()).astype(np.int64)
        for name, end in ((kind[0], "src"), (kind[2], "dst"))
    )
    return (src << 32 | dst)[(src >= 0) & (dst >= 0)]
