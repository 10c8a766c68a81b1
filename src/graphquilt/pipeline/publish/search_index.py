"""The steps that build the search index, whose format is in `cells`.

A partition is already a region of the space, so each can divide its own nodes into cells, alone.
"""

from dataclasses import replace

from graphquilt.dataflow import Kept, Outputs, Shuffle, Task, step
from graphquilt.kernels.grouping import group
from graphquilt.kernels.keys import Keys
from graphquilt.method.bias import Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import POPULARITY_SCALE
from graphquilt.pipeline.index.parse import Labels
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.shards import Listing
from graphquilt.published.cells import CellNodes, Directory, write_cells
from graphquilt.storage.blobs import BlobRef


@step("publish", per="shard")
def regroup(
    task: Task, keys: Keys, degrees: Degrees, listing: Listing, vectors: BlobRef, recent: Degrees | None
) -> Shuffle[CellNodes]:
    """Send each published node to its partition. `recent` is the shard's popularity, if edges have times."""
    popularity = recent or replace(degrees, edge_counts=POPULARITY_SCALE * degrees.edge_counts)
    codes = listing.read_codes(task.blobs, vectors)
    nodes = CellNodes.of(keys, codes, listing.base_bias, degrees=degrees, popularity=popularity)
    order, bounds = group(listing.partitions, layout(task.spec).partitions)
    return Shuffle(nodes.take(order), bounds)


class Divided(Outputs):
    cells: Kept[BlobRef]
    directory: Directory


@step("publish", per="partition")
def divide(task: Task, nodes: Shuffle[CellNodes], ranking: Ranking, labels: Labels) -> Divided:
    """Write the partition's nodes in cells."""
    relations = labels.relations_with_edges
    cells, directory = write_cells(task.blobs, task.space, task.index, nodes.rows, ranking, relations)
    return Divided(cells=cells, directory=directory)
