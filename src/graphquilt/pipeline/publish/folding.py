"""Placing the loose nodes, whose every edge is reserved, at the mean of their neighbours.

That is about where training puts a node with one edge. But it comes after all training, and the next night
starts such a node anew, so no other vector learns of the pair.
"""

from typing import Self

import numpy as np

from graphquilt.dataflow import Lookup, Task
from graphquilt.errors import BrokenPromiseError
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import I32
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.randomness import derive, random_vectors
from graphquilt.method import handles
from graphquilt.pipeline.common import Embedding
from graphquilt.pipeline.publish.members import Members
from graphquilt.pipeline.publish.ties import SentTies, Ties


class Placed(Embedding):
    """Vectors that replace those which training gave the partition's nodes in these rows."""

    rows: I32

    def among(self, task: Task, finished: Embedding) -> Embedding:
        """Write them into the partition's finished vectors, scale all to unit length, and check them."""
        finished.codes[self.rows] = self.codes
        finished.base_bias[self.rows] = self.base_bias
        finished.seals[self.rows] = self.seals
        is_sound = quantization.normalise(finished.codes) & np.isfinite(finished.base_bias)
        if not is_sound.all():
            counts = f"{is_sound.sum()} sound vectors for {len(is_sound)} nodes"
            raise BrokenPromiseError(f"partition {task.index} has {counts}")
        return finished


class AddressedTies(Ties):
    partitions: I32
    rows: I32
    """Those of the heads. The rows of the distinct tails follow."""

    @classmethod
    def of(cls, sent: SentTies, members: Members) -> Self:
        ties = vars(sent.take(np.argsort(sent.places, kind="stable")))
        del ties["places"]
        ties["rows"] = np.append(ties["rows"], members.rows_of(handles.numbers(np.unique(sent.tails))))
        return cls(**ties)

    def fold(self, task: Task, finished: Lookup[Embedding]) -> Placed:
        """Put each of the partition's loose nodes among its trained neighbours."""
        count = len(self.heads)
        heads = finished.gather(self.partitions[:count], self.rows[:count])
        return Placed(**vars(_means(task, self, heads)), rows=self.rows[count:])


def _means(task: Task, ties: Ties, heads: Embedding) -> Embedding:
    """`heads` has a row for each tie. Two loose neighbours meet in a random direction of their own."""
    is_sound = quantization.normalise(heads.codes)
    heads.codes[~is_sound] = 0  # For its owner to report.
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
    return Embedding.sealed(quantization.encode(unit(means)), base_bias.astype(np.float32))
