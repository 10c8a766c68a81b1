"""Ways to break a partition on purpose, and what the gate then says of it."""

import itertools
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import replace
from typing import Any, cast
from unittest import mock

import numpy as np

from graphquilt.dataflow import Lookup
from graphquilt.dataflow.tasks import Result, Task
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32
from graphquilt.kernels.linalg import multiply, row_dots, svd, unit
from graphquilt.method import gate, starts, training
from graphquilt.method.model import Model
from graphquilt.method.subgraph import Anchors, Subgraph
from graphquilt.pipeline.common import CoarseVectors, Embedding
from graphquilt.pipeline.train import alone, stitch
from graphquilt.settings import DIMENSION
from support.inprocess import Run

Damage = Callable[[], AbstractContextManager[Any]]


def after_training(spoil: Callable[[Subgraph, F32], None]) -> Damage:
    align = gate.align

    def spoiling(piece: Subgraph, model: Model, *rest: Any) -> gate.Alignment:
        rows = np.arange(piece.size, dtype=np.int32)
        spoil(piece, vectors := model.vectors(rows))
        model.set(rows, vectors)
        return align(piece, model, *rest)

    return lambda: mock.patch.object(gate, "align", spoiling)


def _skip_training() -> AbstractContextManager[Any]:
    """Only the partition's training is skipped. The gate uses the trainer too, and must keep working."""
    return mock.patch.object(alone, "training", mock.Mock())


def _noise(_: Subgraph, vectors: F32) -> None:
    vectors[:] = np.random.default_rng(0).normal(size=vectors.shape)


def _noise_but_for_anchors(piece: Subgraph, vectors: F32) -> None:
    anchors = vectors[piece.anchors.rows]
    _noise(piece, vectors)
    vectors[piece.anchors.rows] = anchors


def _rotated(vectors: F32) -> F32:
    left, _, right = svd(np.random.default_rng(0).standard_normal((DIMENSION, DIMENSION), np.float32))
    return multiply(vectors, multiply(left, right))


def _rotate_all_but_anchors(piece: Subgraph, vectors: F32) -> None:
    ordinary = ~piece.mask(piece.anchors.rows)[: piece.size]
    vectors[ordinary] = _rotated(vectors[ordinary])


def _rotate_own(piece: Subgraph, vectors: F32) -> None:
    vectors[piece.owned] = _rotated(vectors[piece.owned])


def _flatten(piece: Subgraph, vectors: F32) -> None:
    vectors[piece.anchors.rows, 8:] = 0


def _scramble() -> AbstractContextManager[Any]:
    def scrambled(anchors: Anchors) -> F32:
        return np.random.default_rng(0).permutation(quantization.decode(anchors.codes))

    return mock.patch.object(Anchors, "frame", property(scrambled))


def _from_spoiled_last_night(spoil: Callable[[F32], F32]) -> Damage:
    start = starts.from_frame

    def spoiling(piece: Subgraph, seed: int, **rest: Any) -> starts.Trainee:
        spoiled = fixed_point.table_of(spoil(fixed_point.as_floats(piece.last_night)))
        return start(replace(piece, last_night=spoiled), seed, **rest)

    return lambda: mock.patch.object(starts, "from_frame", spoiling)


DAMAGES: dict[str, Damage] = {
    "effort 0": lambda: mock.patch.object(training, "train", mock.Mock()),
    "untrained": _skip_training,
    "noise": after_training(_noise),
    "noise but for anchors": after_training(_noise_but_for_anchors),
    "rotated but for anchors": after_training(_rotate_all_but_anchors),
    "scrambled anchors": _scramble,
    "anchors of rank 8": after_training(_flatten),
}
"""The gate must refuse each of these."""

MISHAPS: dict[str, Damage] = {
    "own nodes rotated": after_training(_rotate_own),
    "last night rotated": _from_spoiled_last_night(_rotated),
    "last night shuffled": _from_spoiled_last_night(lambda own: np.random.default_rng(0).permutation(own)),
}
"""These may pass, if the training or the rotation makes up for them."""


SPOILS: dict[str, Callable[[F32], F32]] = {
    "noise": lambda vectors: np.random.default_rng(0).standard_normal(vectors.shape, np.float32),
    "shuffled": lambda vectors: np.random.default_rng(0).permutation(vectors),
    "rotated": _rotated,
}


def spoiled(rows: Embedding, spoil: Callable[[F32], F32]) -> Embedding:
    """As if the last round had made them so, and had passed them."""
    return Embedding.sealed(quantization.encode(spoil(quantization.decode(rows.codes))), rows.base_bias)


def spoiled_at_the_end(
    sound: Run, partition: int, spoil: Callable[[F32], F32], times: float = np.inf, **settings: Any
) -> Run:
    """The same run, with one partition's vectors spoiled so many times as they leave the last stitch."""
    turns = itertools.count()

    def last_stitch(task: Task, *given: Any) -> stitch.Finished:
        finished = cast("stitch.Finished", sound.call("last_stitch").step.function(task, *given))
        if task.index != partition or next(turns) >= times:
            return finished
        return replace(finished, embedding=Lookup.write(task, spoiled(finished.embedding.read(), spoil)))

    return sound.again("last_stitch", {"last_stitch": last_stitch}, **settings)


def first_attempt(packed: Run, partition: int) -> Result:
    with mock.patch.object(alone, "ATTEMPTS", alone.ATTEMPTS[:1]):
        return packed.perform("train", partition)


def first_error(packed: Run, partition: int) -> float:
    return first_attempt(packed, partition).facts["errors"][0]


def _saved_vectors(done: Run, result: Result) -> F32:
    saved = result.blobs["vectors"]
    table, rows = fixed_point.empty_table(saved.count), np.arange(saved.count, dtype=np.int32)
    fixed_point.set_from_coarse(table, rows, Lookup(done.blobs, [saved], CoarseVectors).read().codes)
    return fixed_point.as_floats(table)


def mean_cosine(done: Run, one: Result, other: Result) -> float:
    """Between two saved versions of a partition."""
    return float(row_dots(*(unit(_saved_vectors(done, each)) for each in (one, other))).mean())
