"""Each partition writes its part of the run. Meanwhile each shard lists where its nodes' vectors are."""

from dataclasses import replace
from functools import partial

import numpy as np

from graphquilt.dataflow import Kept, Lookup, Outputs, Shuffle, Task, step
from graphquilt.errors import BrokenPromiseError
from graphquilt.kernels.grouping import inverse, spread
from graphquilt.kernels.keys import Keys
from graphquilt.method.bias import Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import (
    Addresses,
    Embedding,
    Owners,
    Rows,
    Signed,
    Turn,
)
from graphquilt.pipeline.imprints import Sample
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.volunteers import are_unsold
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.arranging import Listings
from graphquilt.pipeline.publish.contests import Popularity
from graphquilt.pipeline.publish.drift import DriftSample, Likeness
from graphquilt.pipeline.publish.folding import Placed
from graphquilt.pipeline.publish.inspection import Damage
from graphquilt.pipeline.publish.judges import Judges
from graphquilt.pipeline.publish.members import Members
from graphquilt.pipeline.publish.unsold import BestScores
from graphquilt.pipeline.train.leanings import OwnLeanings
from graphquilt.published.directory import Buckets, Entries
from graphquilt.published.parts import Cells, PartNodes, write_part
from graphquilt.storage.blobs import SCRATCH, BlobRef
from graphquilt.storage.formats import SIGNATURES


class Published(Outputs):
    nodes: Kept[BlobRef]
    vectors: Kept[BlobRef]
    memory_rows: Kept[BlobRef]
    likeness: Likeness
    damage: Damage
    tried: Lookup[BestScores]


@step("publish", per="partition")
def publish(
    task: Task,
    own: Members,
    keys: Keys,
    finished: Lookup[Embedding],
    placed: Placed,
    cells: Cells,
    turn: Turn | None,
    recent: Popularity,
    drift: DriftSample | None,
    judges: Judges,
    ranking: Ranking,
    labels: Labels,
) -> Published:
    """Write the partition's vectors in search cells, with their keys, degrees and popularity."""
    embedding = placed.among(task, finished.part(task.index).read())
    codes = embedding.codes.copy()
    popularity = recent.at(ranking.half_life_days, own.degrees)
    nodes = PartNodes.of(keys.in_full(), embedding.base_bias, own.degrees, popularity)
    unsold = are_unsold(own.types, own.degrees, labels)
    relations = labels.relations_with_edges
    biases = nodes.biases_by(ranking, relations)
    has_edges = own.relation_counts > 0
    if turn:
        turn.apply(codes, has_edges)
    likeness = drift.compare(codes, labels.types) if drift else Likeness()
    judges = replace(judges)  # Read them now, and try them while the part is being stored.

    part = write_part(
        task.blobs,
        task.space,
        task.index,
        nodes,
        codes,
        cells,
        biases,
        len(relations),
        len(labels.types),
        unsold,
    )
    tried = BestScores.of(judges, own, embedding.codes, unsold, biases, labels)
    return Published(
        nodes=part.nodes,
        vectors=part.vectors,
        memory_rows=Lookup.write(task, Rows(cells.order)).parts[0],
        likeness=likeness,
        damage=Damage.of(task, embedding, turn, has_edges, part.codes, inverse(cells.order)),
        tried=Lookup.write(task.writing(SCRATCH), tried),
    )


@step("publish", per="partition")
def write_queries(
    task: Task,
    finished: Lookup[Embedding],
    placed: Placed,
    cells: Cells,
    turn: Turn | None,
    leanings: OwnLeanings,
    addresses: Lookup[Addresses],
) -> Kept[BlobRef]:
    """Write each node's query, in the row of its vector. This fills the wait for the ranking."""
    codes = placed.among(task, finished.part(task.index).read()).codes
    queries = leanings.queries(codes, leanings.fetch(task, codes, addresses, finished))
    queries = queries.take(cells.order, axis=0)
    if turn:
        turn.apply(queries, has_edges=np.arange(len(queries)) < cells.bounds[-1])
    return task.blobs.put_table(task.space, queries, task.index)


class Listed(Outputs):
    keys: Kept[BlobRef]
    degrees: Kept[BlobRef]
    popularity: Kept[BlobRef | None]
    signatures: Kept[BlobRef]


@step("publish", per="shard")
def write_directory(
    task: Task,
    listings: Shuffle[Listings],
    owners: Owners,
    keys: Keys,
    degrees: Degrees,
    signed: Signed,
    imprints: Sample,
    labels: Labels,
) -> Listed:
    """Check that each of the shard's nodes has one vector, and write under its key where that is."""
    shape = layout(task.spec)
    places, bounds = spread(owners.partitions, shape.partitions)
    if not np.array_equal(bounds, listings.bounds):
        raise BrokenPromiseError(f"shard {task.index} was not told of one vector for each of its nodes")
    told = listings.rows
    entries = Entries(keys.in_full(), owners.partitions, owners.partitions, told.rows[places])
    base_bias = told.base_bias[places]
    buckets = Buckets.of(keys, list(labels.types), shape.shards)
    popularity = []
    if task.spec.snapshot.has_times:
        counts = Degrees(told.relation_counts, told.relations, told.edge_counts).take(places)
        popularity = buckets.of_degrees(np.zeros_like(base_bias), counts)
    signed = signed.take(buckets.order)
    put = partial(task.blobs.put_sections, task.space, affinity=task.index)
    return Listed(
        keys=put(buckets.of_entries(entries)),
        degrees=put(buckets.of_degrees(base_bias, degrees)),
        popularity=put(popularity) if popularity else None,
        signatures=task.blobs.put_sections(
            task.space + SIGNATURES,
            [signed.signatures, signed.checksums, imprints.to_bytes()],
            task.index,
        ),
    )
