"""The trainer: softmax over shared negatives, with row-wise Adagrad.

A batch is sixteen pairs. Each pairs a *target* with a *centre* one or two hops from it. Every centre must
pick out its target among the batch's other targets, which are of the same type and from this graph, and
sixteen *strangers*, which stand for the rest of the world and are not moved.
"""

import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from graphquilt.numerics import handles
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.chance import below, mix
from graphquilt.numerics.kernel import F32, I32, I64, inline, kernel
from graphquilt.numerics.lanes import (
    WIDTH,
    exp,
    larger,
    largest,
    load,
    prefetch,
    splat,
    store,
    total,
    transpose_tile,
)
from graphquilt.numerics.linalg import add_scaled, dot, empty_vectors, multiply_into, set_scaled
from graphquilt.numerics.sampling import choices, outcome, slot_of
from graphquilt.settings import DIMENSION
from graphquilt.tune import T

PAIRS = int(T("pairs", 16))
_MOVED = 2 * PAIRS
_RIVALS = int(T("rivals", 32))
_ROWS = PAIRS + _RIVALS
_DRAWN_AT_ONCE = 64

_ROWS_FOR_STEPS = 500_000
_BATCHES_PER_STEP = 1024


class Lessons(NamedTuple):
    """What batches are drawn from."""

    hop_bounds: I64
    hop_slots: I32
    target_bounds: I64
    """One set of targets for each type; the last set chooses a type."""
    target_slots: I32
    strangers: I32


@dataclass(frozen=True)
class Model:
    vectors: F32
    pace: F32
    """(rows, 2): each row's learning rate, and the sum of its squared gradients so far."""


def lessons(arcs: Arcs, types: I32, strangers: I32) -> Lessons:
    """Every head of an arc must have arcs of its own."""
    nodes = np.flatnonzero(arcs.counts()).astype(np.int32)
    counts = arcs.counts()[nodes].astype(np.float32)
    masses = counts ** np.float32(T("mass", 1))
    by_type = np.bincount(types[nodes], masses, handles.TYPES).astype(np.float32)
    present = np.flatnonzero(by_type).astype(np.int32)
    targets = Arcs.of(
        np.concatenate([types[nodes], np.full(len(present), handles.TYPES, np.int32)]),
        np.concatenate([nodes, present]),
        np.concatenate([masses, by_type[present]]),
        handles.TYPES + 1,
    )
    return Lessons(*choices(arcs), *choices(targets), strangers)


@inline
def _hop(bounds: I64, slots: I32, sources: I32, arrivals: I32, seed: int) -> None:
    """All slots are asked for before any is used, so that the cache misses overlap."""
    for i in range(len(sources)):
        arrivals[i] = slot_of(bounds, sources[i], mix(seed, i))
        prefetch(slots, arrivals[i], 0)
    for i in range(len(sources)):
        arrivals[i] = outcome(slots, arrivals[i], mix(seed, i))


@kernel("i4[:, ::1](i8[::1], i4[:, ::1], i8[::1], i4[:, ::1], i4[::1], i8, i8, f8)")
def _draw(
    hop_bounds: I64,
    hop_slots: I32,
    target_bounds: I64,
    target_slots: I32,
    strangers: I32,
    seed: int,
    batches: int,
    two: float,
) -> I32:
    """(batches, rows): the centres, the targets and the strangers of each batch."""
    walks = np.empty((4, batches * PAIRS), np.int32)
    kinds, targets, near, far = walks[0], walks[1], walks[2], walks[3]
    for batch in range(batches):
        bits = mix(mix(seed, 0), batch)
        kinds[batch * PAIRS : (batch + 1) * PAIRS] = outcome(
            target_slots, slot_of(target_bounds, handles.TYPES, bits), bits
        )
    _hop(target_bounds, target_slots, kinds, targets, mix(seed, 1))
    _hop(hop_bounds, hop_slots, targets, near, mix(seed, 2))
    _hop(hop_bounds, hop_slots, near, far, mix(seed, 3))
    rows = np.empty((batches, _ROWS), np.int32)
    for batch in range(batches):
        for i in range(PAIRS):
            pair = batch * PAIRS + i
            rows[batch, i] = far[pair] if i < two * PAIRS and far[pair] != targets[pair] else near[pair]
            rows[batch, PAIRS + i] = targets[pair]
        for i in range(_MOVED, _ROWS):
            rows[batch, i] = strangers[below(mix(mix(seed, 4), batch * _ROWS + i), len(strangers))]
    return rows


@inline
def _softmax_less_truth(logits: F32, bias: float) -> None:
    for i in range(PAIRS):
        for j in range(PAIRS, _RIVALS, WIDTH):
            store(logits, i, j, load(logits, i, j) + splat(bias))
        peak = load(logits, i, 0)
        for j in range(WIDTH, _RIVALS, WIDTH):
            peak = larger(peak, load(logits, i, j))
        peak, whole = splat(largest(peak)), splat(0)
        for j in range(0, _RIVALS, WIDTH):
            store(logits, i, j, exp(load(logits, i, j) - peak))
            whole = whole + load(logits, i, j)
        scale = splat(np.float32(1) / total(whole))
        for j in range(0, _RIVALS, WIDTH):
            store(logits, i, j, load(logits, i, j) * scale)
    for i in range(PAIRS):
        logits[i, i] -= 1


@inline
def _descend(vectors: F32, pace: F32, row: int, gradients: F32, i: int) -> None:
    if pace[row, 0] > 0:
        pace[row, 1] += dot(gradients, i, gradients, i)
        add_scaled(vectors, row, -pace[row, 0] / np.sqrt(pace[row, 1]), gradients, i)


@kernel("void(f4[:, ::1], f4[:, ::1], i4[:, ::1], f4[:, ::1], f4[:, ::1], b1, f4)")
def _learn(
    vectors: F32, pace: F32, batches: I32, gradients: F32, desk: F32, at_once: bool, bias: float
) -> None:
    """Work out each batch's gradients, and either apply them at once or leave them all in `gradients`."""
    centres, rivals = desk[:PAIRS], desk[PAIRS:_ROWS]
    columns = desk[_ROWS : _ROWS + _RIVALS].reshape(DIMENSION, _RIVALS)
    logits = desk[_ROWS + _RIVALS : _ROWS + _RIVALS + PAIRS * _RIVALS // DIMENSION].reshape(PAIRS, _RIVALS)
    for batch in range(len(batches)):
        ahead, first = min(batch + 1, len(batches) - 1), 0 if at_once else batch * _MOVED
        for i in range(_ROWS):
            set_scaled(desk, i, 1, vectors, batches[batch, i])
        for i in range(0, _RIVALS, WIDTH):
            for k in range(0, DIMENSION, WIDTH):
                transpose_tile(rivals, i, k, columns)
        multiply_into(logits, centres, columns, PAIRS, DIMENSION, _RIVALS)
        _softmax_less_truth(logits, bias)
        multiply_into(gradients[first:], logits, rivals, PAIRS, _RIVALS, DIMENSION)
        multiply_into(gradients[first + PAIRS :], logits.T, centres, PAIRS, PAIRS, DIMENSION)
        for i in range(_ROWS):
            prefetch(pace, batches[ahead, i], 0)
            for k in range(0, DIMENSION, WIDTH):
                prefetch(vectors, batches[ahead, i], k)
            if at_once and i < _MOVED:
                _descend(vectors, pace, batches[batch, i], gradients, i)


@kernel("void(f4[:, ::1], f4[:, ::1], i4[:, ::1], f4[:, ::1], i8, i8)")
def _apply(vectors: F32, pace: F32, batches: I32, gradients: F32, thread: int, threads: int) -> None:
    """Each row belongs to one thread, which applies its gradients in the order of the batches."""
    mine, count = np.empty((len(batches) * _MOVED, 2), np.int32), 0
    for batch in range(len(batches)):
        for i in range(_MOVED):
            mine[count, 0], mine[count, 1] = batches[batch, i], batch * _MOVED + i
            count += below(mix(0, batches[batch, i] >> 3), threads) == thread
    for i in range(count):
        ahead = min(i + 4, count - 1)
        prefetch(pace, mine[ahead, 0], 0)
        for k in range(0, DIMENSION, WIDTH):
            prefetch(vectors, mine[ahead, 0], k)
            prefetch(gradients, mine[ahead, 1], k)
        _descend(vectors, pace, mine[i, 0], gradients, mine[i, 1])


def train(
    model: Model, course: Lessons, seed: int, pairs: int, threads: int = 1, two: float = 0.5, bias: float = 0
) -> None:
    """The result does not depend on `threads`."""
    if not len(course.hop_slots):
        return
    draws = -(-pairs // (PAIRS * _DRAWN_AT_ONCE))
    if len(model.vectors) >= _ROWS_FOR_STEPS:
        _train_in_steps(model, course, seed, draws, threads)
        return
    gradients, desk = empty_vectors(_MOVED), empty_vectors(3 * _ROWS)
    for draw in range(draws):
        batches = _draw(*course, seed ^ draw, _DRAWN_AT_ONCE, two)
        _learn(model.vectors, model.pace, batches, gradients, desk, True, bias)


def _train_in_steps(model: Model, course: Lessons, seed: int, draws: int, threads: int) -> None:
    """In a large table, batches seldom share a row, so a thousand of them can read the same vectors."""
    draws_per_step = _BATCHES_PER_STEP // _DRAWN_AT_ONCE
    threads = min(threads, draws_per_step)
    batches = np.empty((_BATCHES_PER_STEP, _ROWS), np.int32)
    gradients, barrier = empty_vectors(_BATCHES_PER_STEP * _MOVED), threading.Barrier(threads)

    def work(thread: int) -> None:
        desk = empty_vectors(3 * _ROWS)
        for step in range(0, draws, draws_per_step):
            for draw in range(thread, draws_per_step, threads):
                first = draw * _DRAWN_AT_ONCE
                mine = batches[first : first + _DRAWN_AT_ONCE]
                mine[:] = _draw(*course, seed ^ step + draw, _DRAWN_AT_ONCE, 0.5)
                _learn(model.vectors, model.pace, mine, gradients[first * _MOVED :], desk, False, 0)
            barrier.wait()
            _apply(model.vectors, model.pace, batches, gradients, thread, threads)
            barrier.wait()

    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(work, range(threads)))
