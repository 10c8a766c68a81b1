"""The steps that build the search index, whose format is in `cells`.

A partition is already a region of the space, so each can divide its own nodes into cells, alone.
"""

from dataclasses import replace

import numpy as np

from graphquilt.dataflow import Kept, Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.grouping import group
from graphquilt.kernels.keys import Keys
from graphquilt.method import signatures
from graphquilt.method.bias import Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import POPULARITY_SCALE
from graphquilt.pipeline.common import Embedding, Signed
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.shards import Listing
from graphquilt.pipeline.publish.turning import Turn
from graphquilt.published.cells import CellNodes, Directory, write_cells
from graphquilt.storage.blobs import BlobRef


@step("publish", per="shard")
def regroup(
    task: Task,
    keys: Keys,
    degrees: Degrees,
    signed: Signed,
    listing: Listing,
    vectors: BlobRef,
    recent: Degrees | None,
) -> Shuffle[CellNodes]:
    """Send each published node to its partition. `recent` is the shard's popularity, if edges have times."""
    popularity = recent or replace(degrees, edge_counts=POPULARITY_SCALE * degrees.edge_counts)
    if task.spec.is_incremental:
        codes = listing.read_codes(task.blobs, vectors)
    else:
        # Each partition still has the vectors that it trained. Zeros stand in for those, and take no room.
        codes = np.zeros((len(keys), quantization.WIDTH_8), np.uint8)
        is_loose = signatures.are_untrained(signed.signatures) & (degrees.relation_counts > 0)
        codes[is_loose] = listing.read_codes(task.blobs, vectors, np.flatnonzero(is_loose).astype(np.int32))
    nodes = CellNodes.of(keys, codes, listing.base_bias, degrees=degrees, popularity=popularity)
    order, bounds = group(listing.partitions, layout(task.spec).partitions)
    return Shuffle(nodes.take(order), bounds)


class Divided(Outputs):
    cells: Kept[BlobRef]
    directory: Directory


@step("publish", per="partition")
def divide(
    task: Task,
    sent: Shuffle[CellNodes],
    finished: Lookup[Embedding] | None,
    turn: Turn | None,
    ranking: Ranking,
    labels: Labels,
) -> Divided:
    """Write the partition's nodes with edges in cells. Like `finished`, all come by shard and rank."""
    nodes = sent.rows
    if finished:
        codes = finished.read().codes
        codes = turn.applied(codes, nodes.relation_counts > 0) if turn else codes
        quantization.normalise(codes)
        was_sent = nodes.codes.any(axis=1)
        codes[was_sent] = nodes.codes[was_sent]
        nodes = replace(nodes, codes=codes)
    if not nodes.relation_counts.all():
        nodes = nodes.take(np.flatnonzero(nodes.relation_counts))
    relations = labels.relations_with_edges
    cells, directory = write_cells(task.blobs, task.space, task.index, nodes, ranking, relations)
    return Divided(cells=cells, directory=directory)
