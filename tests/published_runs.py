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
from graphquilt.published.directory import Buckets, Entries
from graphquilt.published.format import Manifest, NodeType, Part, Shard
from graphquilt.published.parts import Cells, PartNodes, write_part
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
    return Degrees.count(nodes, relations, counts[nodes, relations], len(places))[0]


def _parts(blobs, space, keys, vectors, type_count):
    """The parts, and each node's row in its part."""
    places = np.arange(len(keys))
    degrees = _degrees(places)
    popularity = Degrees(degrees.relation_counts, degrees.relations, POPULARITY_SCALE * degrees.edge_counts)
    codes = encode(vectors)
    normalise(codes)
    nodes = PartNodes.of(keys, base_bias_of(places), degrees, popularity)
    ranking = Ranking(temperature=TEMPERATURE)
    parts, rows = [], np.empty(len(keys), np.int32)
    for at in range(4):
        some = nodes.take(places[at::4])
        its_codes, biases = codes[at::4].copy(), some.biases_by(ranking, RELATIONS)
        cells = Cells.of(some.types, some.relation_counts > 0, its_codes, biases(None))
        part = write_part(
            blobs,
            space,
            at,
            some,
            its_codes,
            cells,
            biases,
            len(RELATIONS),
            type_count,
            places[at::4] < 0,
        )
        parts.append(Part(partition=at, nodes=part.nodes, cell_lists=2 * type_count, vectors=part.vectors))
        rows[at::4] = np.argsort(cells.order)
    return parts, rows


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
        parts, part_rows = _parts(blobs, space, keys, vectors, len(types))
        written, places = [], keys.hash_ranges(names, shards)
        for shard in range(shards):
            rows = np.flatnonzero(places == shard).astype(np.int32)
            buckets = Buckets.of(keys.take(rows), names, shards)
            entries = buckets.of_entries(Entries(keys.take(rows), rows % 4, rows % 4, part_rows[rows]))
            degrees = blobs.put_sections(space, buckets.of_degrees(base_bias_of(rows), _degrees(rows)), shard)
            written.append(
                Shard(keys=blobs.put_sections(space, entries, shard), degrees=degrees, signatures=degrees)
            )
        nothing = blobs.put_sections(space, [b"", b"", b""])
        manifest = Manifest(
            types=types,
            relations=RELATIONS,
            ranking=Ranking(temperature=TEMPERATURE),
            shards=written,
            partition_count=4,
            night=0,
            parts=parts,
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
