"""The stitch stage: smooth the aligned vectors over all edges, the cut ones too, and partly whiten them.

Each partition writes its vectors once, as a table, and the others gather the rows that they need. These
gathers are most of a run's traffic, so they fetch vectors in four bits a number.
"""

from typing import Annotated

import numpy as np

from graphquilt.dataflow import Shuffle, Table, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, I64, Columns, Weights, Width
from graphquilt.kernels.grouping import bounds_of, group, inverse
from graphquilt.kernels.linalg import unit
from graphquilt.method import handles, smoothing
from graphquilt.method.arcs import Arcs
from graphquilt.pipeline.common import Graph, Vectors, look_up
from graphquilt.pipeline.frame import Owners
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.pack import FirstRows, PartitionSize
from graphquilt.pipeline.train import CoarseVectors
from graphquilt.settings import DIMENSION

_WEIGHT_OF_UNTRAINED_ARCS = np.float32(1.6)
"""Arcs that leave the subgraph had no part in its training, so they count for more in the last round."""
_WHITENING_SAMPLE = 100_000


class Addresses(Columns):
    """Each node's partition, and its row there."""

    partitions: I32
    rows: I32


@step("stitch", per="shard")
def address(task: Task, owners: Owners, firsts: Shuffle[FirstRows]) -> Table[Addresses]:
    """Work out where in its partition each of the shard's nodes has ended up."""
    partitions, first_rows = owners.partitions, firsts.rows.rows
    order, bounds = group(partitions, len(first_rows))
    rows = inverse(order) - bounds[partitions] + first_rows[partitions]
    return Table.write(task, Addresses(partitions, rows.astype(np.int32)))


class Neighbours(Columns):
    """The rows that a partition must gather from the others, and its arcs.

    The heads of the arcs count the partition's own nodes first, and then the gathered rows in order.
    """

    bounds: I64
    """Groups `rows` by partition, twice over: first for the nodes that it trained, and then for the rest."""
    rows: I32
    lengths: I64
    heads: I32
    weights: Weights

    @property
    def arcs(self) -> Arcs:
        return Arcs(bounds_of(self.lengths), self.heads, self.weights)


@step("stitch", per="partition")
def find_neighbours(task: Task, graph: Graph, size: PartitionSize, addresses: Table[Addresses]) -> Neighbours:
    """Look up where the partition's outside neighbours are."""
    owned, partitions = len(graph.lengths), layout(task.spec).partitions
    outside = look_up(addresses, graph.handles[owned:])
    groups, weights = outside.partitions.copy(), handles.reliability(graph.handles)
    groups[size.trained_rows - owned :] += partitions
    weights[size.trained_rows :] *= _WEIGHT_OF_UNTRAINED_ARCS
    order, bounds = group(groups, 2 * partitions)
    heads = np.concatenate([np.arange(owned, dtype=np.int32), owned + inverse(order)]).take(graph.heads)
    return Neighbours(bounds, outside.rows[order], graph.lengths, heads, graph.arcs.scaled(weights).weights)


@step("stitch", per="partition")
def stitch_halo(task: Task, neighbours: Neighbours, vectors: Table[CoarseVectors]) -> Table[CoarseVectors]:
    """Blend each node with those of its neighbours that were trained with it."""
    halo = vectors.gather_grouped(neighbours.bounds[: len(vectors.parts) + 1], neighbours.rows)
    codes = quantization.from_coarse(vectors.part(task.index).read().codes, halo.codes)
    blended = smoothing.stitch(neighbours.arcs.where(neighbours.heads < len(codes)), codes)
    return Table.write(task, CoarseVectors(quantization.coarsen(blended)))


@step("stitch", per="partition")
def stitch(task: Task, neighbours: Neighbours, vectors: Table[CoarseVectors]) -> Table[Vectors]:
    """Blend each node with all of its neighbours."""
    twice = Table(vectors.blobs, [*vectors.parts] * 2, CoarseVectors)
    outside = twice.gather_grouped(neighbours.bounds, neighbours.rows)
    codes = quantization.from_coarse(vectors.part(task.index).read().codes, outside.codes)
    return Table.write(task, Vectors(quantization.encode(smoothing.stitch(neighbours.arcs, codes))))


class Whitening(Columns):
    transform: Annotated[F32, Width(DIMENSION)]


@step("stitch", per="run")
def fit_whitening(task: Task, vectors: Table[Vectors]) -> Whitening:
    """Fit the whitening to a sample, which is enough for 128 x 128 numbers and is quick at any size."""
    stride = vectors.lengths.sum() // _WHITENING_SAMPLE + 1
    rows = [np.arange(p % stride, length, stride, dtype=np.int32) for p, length in enumerate(vectors.lengths)]
    sample = vectors.gather_grouped(bounds_of(list(map(len, rows))), np.concatenate(rows))
    return Whitening(smoothing.whitening(unit(quantization.decode(sample.codes))))
