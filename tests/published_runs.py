"""Runs with chosen vectors, published without the pipeline."""

import hashlib
from collections.abc import Mapping, Sequence
from contextlib import closing
from pathlib import Path

import numpy as np
import pyarrow as pa

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.home import Home
from graphquilt.inputs.splits import Snapshot
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.quantization import decode, encode, normalise
from graphquilt.method.bias import TEMPERATURE, Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import POPULARITY_SCALE
from graphquilt.pipeline.facts import RunFacts
from graphquilt.published.cells import CellNodes, Directory, write_cells, write_directory
from graphquilt.published.format import (
    Manifest,
    NodeRows,
    NodeType,
    Shard,
    bucket_count,
    buckets_of,
    write_shard,
)
from graphquilt.runs.ledger import Ledger, Stored
from graphquilt.runs.records import Cost, RunRecord
from graphquilt.settings import DIMENSION, RunSettings
from graphquilt.storage.catalog import ABSENT

Nodes = Mapping[str, tuple[Sequence[int] | Sequence[str], np.ndarray]]
"""By type: ids, and their vectors."""


def unit(vectors):
    return (vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)).astype(np.float32)


def random_nodes(seed=0, **ids_by_type) -> Nodes:
    rng = np.random.default_rng(seed)
    return {
        name: (ids, unit(decode(encode(rng.standard_normal((len(ids), DIMENSION), np.float32)))))
        for name, ids in ids_by_type.items()
    }


RELATIONS = ("bought", "viewed")


def degree_of(places, relation=None):
    """The degrees that `publish` gives to the nodes at these places in `nodes`. They have a heavy tail."""
    bought, viewed = np.asarray(places) % 3, 5000 // (1 + np.asarray(places) % 997) - 5
    return {"bought": bought, "viewed": viewed, None: bought + viewed}[relation]


def base_bias_of(places):
    return (np.asarray(places) % 7 / -100).astype(np.float32)


def bias_of(places, relation=None):
    return TEMPERATURE * np.log1p(degree_of(places, relation)) + base_bias_of(places)


def _degrees(places) -> Degrees:
    counts = np.stack([degree_of(places, relation) for relation in RELATIONS], axis=1).astype(np.int64)
    nodes, relations = (each.astype(np.int32) for each in counts.nonzero())
    return Degrees.count(nodes, relations, counts[nodes, relations], len(places))


def _index(blobs, space, keys, vectors, type_count):
    places = np.arange(len(keys))
    degrees = _degrees(places)
    popularity = Degrees(degrees.relation_counts, degrees.relations, POPULARITY_SCALE * degrees.edge_counts)
    codes = encode(vectors)
    normalise(codes)
    nodes = CellNodes.of(keys, codes, base_bias_of(places), degrees, popularity)
    ranking = Ranking(temperature=TEMPERATURE)
    written = [
        write_cells(blobs, space, at, nodes.take(places[at::4]), ranking, RELATIONS) for at in range(4)
    ]
    columns = zip(*(vars(directory).values() for _, directory in written), strict=True)
    directory = Directory(*map(np.concatenate, columns))
    return [cells for cells, _ in written], write_directory(blobs, space, directory, type_count)


def publish(home: Path, nodes: Nodes, run_id="night-1", shards=5, **fields) -> RunRecord:
    """A node's partition is its place in `nodes`, modulo 4."""
    names, space = list(nodes), f"run-{run_id}"
    types, parts = [], []
    for number, (name, (ids, _)) in enumerate(nodes.items()):
        textual = isinstance(ids[0], str)
        types.append(NodeType(name=name, textual=textual, nodes=len(ids)))
        array = pa.array(ids, pa.large_string() if textual else pa.int64())
        parts.append(Keys.of(np.full(len(ids), number, np.int32), array))
    keys, vectors = Keys.joined(parts), np.concatenate([vectors for _, vectors in nodes.values()])
    with closing(Home(home).blobs()) as blobs, closing(Home(home).catalog()) as catalog:
        written, places = [], keys.hash_ranges(names, shards)
        for shard in range(shards):
            rows = np.flatnonzero(places == shard).astype(np.int32)
            buckets = buckets_of(keys.take(rows), names, shards, bucket_count(len(rows)))
            some = NodeRows(
                keys.take(rows), rows % 4, encode(vectors[rows]), base_bias_of(rows), _degrees(rows)
            )
            shard_blobs = write_shard(blobs, space, shard, some, buckets)
            written.append(Shard(**shard_blobs._asdict(), signatures=shard_blobs.degrees))
        nothing = blobs.put_sections(space, [b"", b"", b""])
        cells, directory = _index(blobs, space, keys, vectors, len(types))
        manifest = Manifest(
            types=types,
            relations=RELATIONS,
            ranking=Ranking(temperature=TEMPERATURE),
            shards=written,
            partition_count=4,
            night=0,
            cells=cells,
            directory=directory,
            unseen=nothing,
            latest=0,
        )
        snapshot = Snapshot(
            source="graph", fingerprint="", edge_rows=0, node_rows=0, splits=0, listing=nothing
        )
        digest = hashlib.sha256(vectors).hexdigest()
        ledger = Ledger(catalog)
        record = RunRecord(
            id=run_id,
            order=len(ledger.all_stored()),
            space=space,
            spec=RunSpec(
                snapshot=snapshot, settings=RunSettings(), previous=nothing if "continues" in fields else None
            ),
            code_version="test",
            partitions=4,
            snapshot_cost=Cost(started=1e9, seconds=1, cpu_seconds=1),
            ended=1e9 + 60,
            state="published",
            manifest=manifest.write(blobs, space),
            facts=RunFacts(nodes=len(keys), edges=0, partitions=4, digest=digest, drift=None),
        ).model_copy(update=fields)
        assert ledger.change(Stored(record, ABSENT), expect={}, make_current=record.state == "published")
    return record
