"""Placing the loose nodes, whose every edge is reserved, at the mean of their neighbours.

That is about where training puts a node with one edge. But it comes after all training, and the next night
starts such a node anew, so no other vector learns of the pair. One task does it, since the reserve is small.
"""

import numpy as np

from graphquilt.dataflow import Lookup, Shuffle, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import I64
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.randomness import derive, random_vectors
from graphquilt.method import handles
from graphquilt.pipeline.common import Addresses, Embedding, locate, look_up
from graphquilt.pipeline.index.weighing import Ties
from graphquilt.pipeline.layout import layout


class Placed(Embedding):
    """Vectors that replace those which training gave these nodes."""

    numbers: I64

    def to_shards(self, task: Task) -> Shuffle["Placed"]:
        shards = layout(task.spec).shards
        return Shuffle.by(self, locate(self.numbers, shards)[0], shards)

    def write_into(self, task: Task, shard: Embedding) -> None:
        _, ranks = locate(self.numbers, layout(task.spec).shards)
        shard.codes[ranks] = self.codes
        shard.base_bias[ranks] = self.base_bias


@step("publish", per="run")
def fold(
    task: Task, ties: Ties, addresses: Lookup[Addresses], finished: Lookup[Embedding]
) -> Shuffle[Placed]:
    """Put each loose node among its trained neighbours, and send it to its shard."""
    at = look_up(addresses, ties.heads)
    return folded(task, ties, finished.gather(at.partitions, at.rows)).to_shards(task)


def folded(task: Task, ties: Ties, heads: Embedding) -> Placed:
    """`heads` has a row for each tie. Two loose neighbours meet in a random direction of their own."""
    is_sound = quantization.normalise(heads.codes)
    heads.codes[~is_sound] = 0  # For `publish` to report.
    vectors = quantization.decode(heads.codes)
    seed = derive(task.spec.settings.seed, "loose pairs")
    vectors[ties.head_is_loose] = random_vectors(seed, ties.tickets[ties.head_is_loose])
    crowding = np.where(ties.head_is_loose, 0, heads.base_bias / handles.confidence(ties.heads))

    nodes, rows = np.unique(ties.tails, return_inverse=True)
    shares = ties.weights.astype(np.float64) * handles.damping(ties.heads)
    shares /= np.bincount(rows, shares)[rows]
    means = np.zeros((len(nodes), vectors.shape[1]), np.float32)
    np.add.at(means, rows, shares.astype(np.float32)[:, None] * vectors)
    base_bias = handles.confidence(nodes) * np.bincount(rows, shares * crowding)
    return Placed(quantization.encode(unit(means)), base_bias.astype(np.float32), handles.numbers(nodes))
