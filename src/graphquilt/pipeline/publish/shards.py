"""Write every node's vector under its key, and prove that each node has exactly one."""

import hashlib
import math
from collections.abc import Collection, Sequence

import numpy as np
from pydantic import Field

from graphquilt.dataflow import Kept, Lookup, Outputs, Refused, Replan, Shuffle, Task, step
from graphquilt.errors import BrokenPromiseError
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, U8, Columns
from graphquilt.kernels.grouping import inverse
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.linalg import row_dots
from graphquilt.method.bias import Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import Addresses, Embedding, Signed, Vectors, locate
from graphquilt.pipeline.facts import Census, Holdout, Moved, PartitionFacts, RunFacts, fitting_names
from graphquilt.pipeline.history import History, Night
from graphquilt.pipeline.imprints import Sample
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.folding import Placed
from graphquilt.pipeline.publish.inspection import ProbeCounts
from graphquilt.pipeline.publish.turning import Turn
from graphquilt.pipeline.returning import Returning, can_drift
from graphquilt.pipeline.train.proposals import Proposals, agreed_temperature
from graphquilt.published.cells import Directory, write_directory
from graphquilt.published.format import (
    Manifest,
    NodeRows,
    NodeType,
    Shard,
    bucket_count,
    buckets_of,
    published_rows,
    published_vectors,
    write_shard,
)
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

_ALL = slice(None)
_FEWEST_NODES_FOR_DRIFT = 10
"""In a smaller type, a few nodes that have really changed would pass for a wreck."""
_FAR = 0.5
"""A vector has moved far if its cosine with last night's is below this."""


class Likeness(Frozen):
    """How like last night's vectors tonight's are, by type."""

    returning: dict[str, int]
    """The nodes that have edges, and had some last night."""
    sum_of_cosines: dict[str, float]
    """Over all of those nodes, as estimated from a sample."""
    moved: dict[str, Moved] = Field(default_factory=dict)

    def drift(self, types: Collection[str]) -> float:
        nodes = sum(self.returning[name] for name in types)
        return round(1 - math.fsum(self.sum_of_cosines[name] for name in types) / nodes, 4)


class Listing(Columns):
    """What the later steps need of a published shard's nodes, in order of rank."""

    types: I32
    partitions: I32
    buckets: I32
    base_bias: F32

    def read_codes(self, blobs: Blobs, vectors: BlobRef, ranks: I32 | slice = _ALL) -> U8:
        rows = published_rows(self.buckets)[ranks]
        return Lookup(blobs, [vectors], Vectors).gather(np.zeros_like(rows), rows).codes


class Published(Outputs):
    keys: Kept[BlobRef]
    vectors: Kept[BlobRef]
    degrees: Kept[BlobRef]
    signatures: Kept[BlobRef]
    summary: Likeness
    listing: Listing
    places: Lookup[Addresses]
    """Each node's partition, and its row in its published shard."""


@step("publish", per="shard")
def publish(
    task: Task,
    keys: Keys,
    degrees: Degrees,
    signed: Signed,
    imprints: Sample,
    history: History,
    returning: Returning,
    labels: Labels,
    addresses: Lookup[Addresses],
    finished: Lookup[Embedding],
    folded: Shuffle[Placed],
    turn: Turn | None,
) -> Published:
    """Gather the vectors of the shard's nodes, check them, and write them in the published format."""
    at = addresses.read()
    gathered = finished.gather(at.partitions, at.rows)
    folded.rows.write_into(task, gathered)
    codes = turn.applied(gathered.codes, degrees.relation_counts > 0) if turn else gathered.codes
    nodes = NodeRows(keys, at.partitions, codes, gathered.base_bias, degrees)
    return publish_shard(task, nodes, signed, imprints, history, returning, labels)


def publish_shard(
    task: Task,
    nodes: NodeRows,
    signed: Signed,
    imprints: Sample,
    history: History,
    returning: Returning,
    labels: Labels,
) -> Published:
    """Check that each node has a sound vector, and write them all. Everything is in order of rank."""
    keys = nodes.keys
    has_direction = quantization.normalise(nodes.codes)
    sound = np.count_nonzero(has_direction & np.isfinite(nodes.base_bias))
    if sound != len(keys):
        raise BrokenPromiseError(f"shard {task.index} has {sound} sound vectors for {len(keys)} nodes")
    buckets = buckets_of(keys, list(labels.types), layout(task.spec).shards, bucket_count(len(keys)))
    shard = write_shard(task.blobs, task.space, task.index, nodes, buckets)
    rows = published_rows(buckets)
    in_order = signed.take(inverse(rows))
    baselines = [history.baselines[inverse(rows)]] if task.spec.is_incremental else []
    return Published(
        keys=shard.keys,
        vectors=shard.vectors,
        degrees=shard.degrees,
        signatures=task.blobs.put_sections(
            task.space, [in_order.signatures, in_order.checksums, imprints.to_bytes(), *baselines], task.index
        ),
        summary=_compare_with_last_night(task, nodes, history, returning, labels),
        listing=Listing(
            types=keys.types, partitions=nodes.partitions, buckets=buckets, base_bias=nodes.base_bias
        ),
        places=Lookup.write(task, Addresses(nodes.partitions, rows)),
    )


def _compare_with_last_night(
    task: Task, nodes: NodeRows, history: History, returning: Returning, labels: Labels
) -> Likeness:
    counted = can_drift(history, has_edges=nodes.degrees.relation_counts > 0)
    _, sample = locate(returning.numbers, layout(task.spec).shards)
    all_cosines = row_dots(published_vectors(nodes.codes[sample]), published_vectors(returning.codes))
    likeness = Likeness(returning={}, sum_of_cosines={})
    for code, name in enumerate(labels.types):
        is_of_type = nodes.keys.types[sample] == code
        cosines = all_cosines[is_of_type]
        if len(cosines):
            count = int(np.count_nonzero((nodes.keys.types == code) & counted))
            likeness.returning[name] = count
            likeness.sum_of_cosines[name] = math.fsum(cosines) * count / len(cosines)
            settled = history.settled[sample[is_of_type]]
            far = int((cosines[settled] < _FAR).sum())
            likeness.moved[name] = Moved(sampled=int(settled.sum()), far=far)
    return likeness


class Concluded(Outputs):
    manifest: Kept[BlobRef]
    directory: Kept[BlobRef]
    facts: RunFacts


@step("publish", per="run")
def write_manifest(
    task: Task,
    keys: Sequence[BlobRef],
    vectors: Sequence[BlobRef],
    degrees: Sequence[BlobRef],
    signatures: Sequence[BlobRef],
    queries: Sequence[BlobRef] | None,
    popularity: Sequence[BlobRef] | None,
    ranking: Ranking,
    cells: Sequence[BlobRef],
    directory: Directory,
    likeness: Likeness,
    trained: PartitionFacts,
    census: Census,
    row_sample: BlobRef | None,
    holdout: Holdout,
    labels: Labels,
    statistics: Frozen,
    inspected: ProbeCounts,
    proposals: Proposals | None,
    night: Night,
) -> Concluded | Refused | Replan:
    """Write the one blob that names all the others. To publish the run is then to point at that blob."""
    nodes = sum(census.nodes.values())
    counts = {"in partitions": trained.nodes, "published": sum(table.count for table in vectors)}
    if set(counts.values()) != {nodes}:
        raise BrokenPromiseError(f"the graph has {nodes} nodes, but the counts of vectors are {counts}")
    if objection := inspected.objection(task):
        return objection
    listed = write_directory(task.blobs, task.space, directory, type_count=len(labels.types))
    manifest = Manifest(
        types=tuple(
            NodeType(name=name, textual=textual, nodes=count)
            for (name, textual), count in zip(labels.types.items(), census.nodes.values(), strict=True)
        ),
        relations=tuple(labels.relations_with_edges),
        ranking=ranking,
        shards=tuple(
            Shard(
                keys=keys[shard],
                vectors=vectors[shard],
                degrees=degrees[shard],
                signatures=signatures[shard],
                queries=queries[shard] if queries else None,
                popularity=popularity[shard] if popularity else None,
            )
            for shard in range(len(keys))
        ),
        partition_count=layout(task.spec).partitions,
        night=night.number,
        row_sample=row_sample,
        cells=tuple(cells),
        directory=listed,
        training_temperature=agreed_temperature(night, proposals),
        unseen_below=labels.reserve.unseen,
        unseen=task.blobs.put_sections(task.space, [np.array([labels.reserve.unseen])]),
        latest=labels.period.latest,
        statistics={
            "cut": statistics.model_dump(mode="json"),
            "worst_published_error": max(inspected.errors().values(), default=None),
        },
    )
    content = [*labels.types.items(), manifest.relations, ranking.model_dump(), manifest.digests]
    facts = RunFacts(
        nodes=nodes,
        edges=sum(tally.edges for tally in census.tables),
        partitions=manifest.partition_count,
        digest=hashlib.sha256(ascii(content).encode()).hexdigest(),
        drift=likeness.drift(likeness.returning) if likeness.returning else None,
        drift_by_type=fitting_names(
            {
                name: likeness.drift([name])
                for name, count in likeness.returning.items()
                if count >= _FEWEST_NODES_FOR_DRIFT
            }
        ),
        moved=fitting_names(likeness.moved),
        census=census,
        holdout=holdout,
    )
    return Concluded(manifest=manifest.write(task.blobs, task.space), directory=listed, facts=facts)
