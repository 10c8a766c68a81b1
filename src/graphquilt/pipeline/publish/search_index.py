"""The steps that build the search index, whose format is in `cells`.

A partition is already a region of the space, so each can divide its own nodes into cells, alone.
"""

from graphquilt.dataflow import Kept, Outputs, Shuffle, Task, step
from graphquilt.kernels.grouping import group
from graphquilt.kernels.keys import Keys
from graphquilt.method.bias import Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import POPULARITY_STEPS
from graphquilt.pipeline.index.parse import Labels
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.shards import Listing
from graphquilt.published.cells import CellNodes, Directory, write_cells, write_directory
from graphquilt.published.format import published_rows, read_degrees
from graphquilt.storage.blobs import BlobRef


@step("publish", per="shard")
def regroup(
    task: Task, keys: Keys, degrees: Degrees, listing: Listing, vectors: BlobRef, recent: BlobRef | None
) -> Shuffle[CellNodes]:
    """Send each published node to its partition. `recent` is the shard's popularity, if edges have times."""
    if recent:
        _, popularity = read_degrees(task.blobs, [(recent, bucket) for bucket in range(recent.count)])
        popularity = popularity.take(published_rows(listing.buckets))
    else:
        popularity = Degrees(
            degrees.relation_counts, degrees.relations, POPULARITY_STEPS * degrees.edge_counts
        )
    order, bounds = group(listing.partitions, layout(task.spec).partitions)
    nodes = CellNodes.of(
        keys=keys.take(order),
        codes=listing.read_codes(task.blobs, vectors, order),
        base_bias=listing.base_bias.take(order),
        degrees=degrees.take(order),
        popularity=popularity.take(order),
    )
    return Shuffle(nodes, bounds)


class Divided(Outputs):
    cells: Kept[BlobRef]
    directory: Directory


@step("publish", per="partition")
def divide(task: Task, nodes: Shuffle[CellNodes], ranking: Ranking, labels: Labels) -> Divided:
    """Write the partition's nodes in cells."""
    relations = labels.relations_with_edges
    cells, directory = write_cells(task.blobs, task.space, task.index, nodes.rows, ranking, relations)
    return Divided(cells=cells, directory=directory)


class ListedCells(Outputs):
    directory: Kept[BlobRef]


@step("publish", per="run")
def list_cells(task: Task, directory: Directory, labels: Labels) -> ListedCells:
    """Write the directory of all the partitions' cells."""
    return ListedCells(write_directory(task.blobs, task.space, directory, type_count=len(labels.types)))
