"""The trainer: softmax over shared negatives, with row-wise Adagrad.

A batch is sixteen pairs. Each pairs a *target* with a *centre* one or two hops from it. Every centre must
pick out its target among the batch's other targets, which are from the same pool of like nodes, and
sixteen *global negatives*, which stand for the rest of the world and are not moved.
"""

import threading
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, Self

import numpy as np

from graphquilt.kernels import simd
from graphquilt.kernels.columns import F32, I32, I64, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.linalg import add_scaled, aligned, dot, empty_vectors, multiply_into, set_scaled
from graphquilt.kernels.randomness import below, mix
from graphquilt.kernels.simd import TILE, WIDTH, load, prefetch, splat, store
from graphquilt.method.arcs import MOST_ARCS, Arcs
from graphquilt.method.sampling import choices, outcome, slot_of
from graphquilt.settings import DIMENSION

PAIRS = WIDTH
_ROWS = 3 * PAIRS
"""Of a batch: its centres, its targets and its negatives."""
_MOVED = 2 * PAIRS
"""The centres and the targets."""
_CANDIDATES = 2 * PAIRS
"""The targets and the negatives, among which a centre chooses."""
_WORKSPACE = _ROWS + _CANDIDATES + PAIRS * _CANDIDATES // DIMENSION
"""Rows that stay in the L1 cache: a batch's vectors, its candidates transposed, and its logits."""
_BATCHES_PER_DRAW = 64
_BATCHES_PER_NEGATIVES = 4

_FIRST_SQUARES = 10
"""As if each row had seen a few gradients already, so that a first one does not undo a good start."""

_SHARE_WHEN_CONTINUED = 0.1

_ROWS_FOR_STEPS = 500_000
"""A table this large is trained in steps, which threads can share. The size decides, never the threads."""
_DRAWS_PER_STEP = 16


class Sampler(NamedTuple):
    """What batches are drawn from."""

    hop_bounds: I64
    hop_slots: I32
    target_bounds: I64
    """One set of targets for each pool; the last set chooses a pool."""
    target_slots: I32
    negatives: I32
    far_pairs: int
    """How many pairs of a batch are two hops apart. They teach coarse structure, and blur the fine."""


class Model(NamedTuple):
    vectors: F32
    adagrad: F32
    """(rows, 2): each row's learning rate, and the sum of its squared gradients so far."""

    @classmethod
    def starting_at(cls, vectors: F32, rate: float) -> Self:
        return cls(aligned(vectors), np.tile(np.array([rate, _FIRST_SQUARES], np.float32), (len(vectors), 1)))


def share_of_training(new: Mask) -> float:
    """Of a fresh run's, when only these nodes are new. If a third of them are, it is all of it."""
    return min(_SHARE_WHEN_CONTINUED + 3 * int(new.sum()) / max(len(new), 1), 1)


def make_sampler(
    arcs: Arcs, pools: I32, negatives: I32, far_pairs: int = 2, emphasis: F32 | None = None
) -> Sampler:
    """Targets are drawn by their number of arcs, times any emphasis. Every head must have arcs of its own.

    A batch's targets all come from one of the `pools`, so it is these that they learn to differ from.
    `pools` gives each row's, or has several lines that each do.
    """
    nodes = np.flatnonzero(arcs.counts()).astype(np.int32)
    masses = np.minimum(arcs.counts()[nodes], 2 * MOST_ARCS).astype(np.float32)
    if emphasis is not None:
        masses *= emphasis[nodes]
    lines = np.atleast_2d(pools)[:, nodes]
    nodes, masses = np.tile(nodes, len(lines)), np.tile(masses, len(lines))
    by_pool = np.bincount(lines.ravel(), masses).astype(np.float32)
    present = np.flatnonzero(by_pool).astype(np.int32)
    targets = Arcs.of(
        np.concatenate([lines.ravel(), np.full(len(present), len(by_pool), np.int32)]),
        np.concatenate([nodes, present]),
        np.concatenate([masses, by_pool[present]]),
        len(by_pool) + 1,
    )
    return Sampler(*choices(arcs), *choices(targets), negatives, far_pairs)


@inline
def _hop(bounds: I64, slots: I32, sources: I32, arrivals: I32, seed: int) -> None:
    """All slots are asked for before any is used, so that the cache misses overlap."""
    for i in range(len(sources)):
        arrivals[i] = slot_of(bounds, sources[i], mix(seed, i))
        prefetch(slots, arrivals[i], 0)
    for i in range(len(sources)):
        arrivals[i] = outcome(slots, arrivals[i], mix(seed, i))


@kernel("void(i4[:, ::1], i8, i8[::1], i4[:, ::1], i8[::1], i4[:, ::1], i4[::1], i8)")
def _draw(
    batches: I32,
    seed: int,
    hop_bounds: I64,
    hop_slots: I32,
    target_bounds: I64,
    target_slots: I32,
    negatives: I32,
    far_pairs: int,
) -> None:
    """Fill each row of `batches` with its centres, its targets and its negatives."""
    count = len(batches)
    pools, targets, centres = np.empty((3, count * PAIRS), np.int32)
    pools[:count] = len(target_bounds) - 2
    _hop(target_bounds, target_slots, pools[:count], centres, mix(seed, 0))
    for pair in range(count * PAIRS):  # pair i of batch b is at i * count + b
        pools[pair] = centres[pair % count]
    _hop(target_bounds, target_slots, pools, targets, mix(seed, 1))
    _hop(hop_bounds, hop_slots, targets, centres, mix(seed, 2))
    farther = pools[: far_pairs * count]
    _hop(hop_bounds, hop_slots, centres[: len(farther)], farther, mix(seed, 3))
    for pair in range(len(farther)):
        centres[pair] = centres[pair] if farther[pair] == targets[pair] else farther[pair]
    for batch in range(count):
        negatives_seed = mix(seed, 4 + batch // _BATCHES_PER_NEGATIVES)
        for i in range(PAIRS):
            batches[batch, i] = centres[i * count + batch]
            batches[batch, PAIRS + i] = targets[i * count + batch]
            batches[batch, _MOVED + i] = negatives[below(mix(negatives_seed, i), len(negatives))]


@inline
def _softmax_gradient(logits: F32) -> None:
    for i in range(PAIRS):
        near, far = load(logits, i, 0), load(logits, i, WIDTH)
        peak = splat(simd.largest(simd.larger(near, far)))
        near, far = simd.exp(near - peak), simd.exp(far - peak)
        scale = splat(np.float32(1) / simd.total(near + far))
        store(logits, i, 0, near * scale)
        store(logits, i, WIDTH, far * scale)
    for i in range(PAIRS):
        logits[i, i] -= 1


@inline
def _fetch(vectors: F32, adagrad: F32, row: int) -> None:
    prefetch(adagrad, row, 0)
    for k in range(0, DIMENSION, WIDTH):
        prefetch(vectors, row, k)


@inline
def _descend(vectors: F32, adagrad: F32, row: int, gradients: F32, i: int) -> None:
    adagrad[row, 1] += dot(gradients, i, gradients, i)
    add_scaled(vectors, row, -adagrad[row, 0] / np.sqrt(adagrad[row, 1]), gradients, i)


@inline
def _find_gradients(
    vectors: F32,
    adagrad: F32,
    rows: I32,
    next_rows: I32,
    workspace: F32,
    columns: F32,
    logits: F32,
    out: F32,
    loaded: int,
) -> None:
    """Of one batch, whose rows from `loaded` on are on the workspace already.

    The next batch's rows are fetched a few at a time between the products, which hides the wait for them.
    """
    centres, candidates = workspace[:PAIRS], workspace[PAIRS:_ROWS]
    for i in range(loaded):
        set_scaled(workspace, i, 1, vectors, rows[i])
    for i in range(0, loaded - PAIRS, WIDTH):
        for k in range(0, DIMENSION, WIDTH):
            simd.transpose_tile(candidates, i, k, columns)
    for i in range(0, PAIRS, TILE[0]):
        for ahead in range(i, i + TILE[0]):
            _fetch(vectors, adagrad, next_rows[ahead])
        simd.multiply_tile(logits, centres, columns, i, 0, DIMENSION)
    _softmax_gradient(logits)
    ahead = PAIRS
    for i in range(0, PAIRS, TILE[0]):
        for k in range(0, DIMENSION, TILE[1]):
            _fetch(vectors, adagrad, next_rows[ahead])
            _fetch(vectors, adagrad, next_rows[ahead + 1])
            ahead += 2
            simd.multiply_tile(out, logits, candidates, i, k, _CANDIDATES)
    multiply_into(out[PAIRS:], logits.T, centres, PAIRS, PAIRS, DIMENSION)


@kernel("void(f4[:, ::1], f4[:, ::1], i4[:, ::1], f4[:, ::1], f4[:, ::1], b1)")
def _learn(vectors: F32, adagrad: F32, batches: I32, gradients: F32, workspace: F32, at_once: bool) -> None:
    """Work out each batch's gradients, and either apply them at once or leave them all in `gradients`."""
    columns = workspace[_ROWS : _ROWS + _CANDIDATES].reshape(DIMENSION, _CANDIDATES)
    logits = workspace[_ROWS + _CANDIDATES :].reshape(PAIRS, _CANDIDATES)
    for batch, rows in enumerate(batches):
        next_rows = batches[min(batch + 1, len(batches) - 1)]
        out = gradients[0 if at_once else batch * _MOVED :]
        if batch % _BATCHES_PER_NEGATIVES == _BATCHES_PER_NEGATIVES - 1:
            for i in range(_MOVED, _ROWS):
                _fetch(vectors, adagrad, next_rows[i])
        loaded = _MOVED if batch % _BATCHES_PER_NEGATIVES else _ROWS
        _find_gradients(vectors, adagrad, rows, next_rows, workspace, columns, logits, out, loaded)
        for i in range(_MOVED if at_once else 0):
            _descend(vectors, adagrad, rows[i], out, i)


@kernel("void(f4[:, ::1], f4[:, ::1], i4[:, ::1], f4[:, ::1], i8, i8)")
def _apply(vectors: F32, adagrad: F32, batches: I32, gradients: F32, thread: int, threads: int) -> None:
    """Each row belongs to one thread, which applies its gradients in the order of the batches."""
    mine, count = np.empty((len(batches) * _MOVED, 2), np.int32), 0
    for batch in range(len(batches)):
        for i in range(_MOVED):
            mine[count, 0], mine[count, 1] = batches[batch, i], batch * _MOVED + i
            count += below(mix(0, batches[batch, i] >> 3), threads) == thread
    for i in range(count):
        ahead = min(i + 4, count - 1)
        _fetch(vectors, adagrad, mine[ahead, 0])
        for k in range(0, DIMENSION, WIDTH):
            prefetch(gradients, mine[ahead, 1], k)
        _descend(vectors, adagrad, mine[i, 0], gradients, mine[i, 1])


def train(model: Model, sampler: Sampler, seed: int, pairs: int, threads: int = 1) -> None:
    """Train in place on at least so many pairs. The result does not depend on `threads`."""
    draws = -(-pairs // (PAIRS * _BATCHES_PER_DRAW)) if len(sampler.hop_slots) else 0
    if len(model.vectors) >= _ROWS_FOR_STEPS:
        train_in_steps(model, sampler, seed, draws, threads)
        return
    batches = np.empty((_BATCHES_PER_DRAW, _ROWS), np.int32)
    gradients, workspace = empty_vectors(_MOVED), empty_vectors(_WORKSPACE)
    for draw in range(draws):
        _draw(batches, seed ^ draw, *sampler)
        _learn(*model, batches, gradients, workspace, True)


def train_in_steps(model: Model, sampler: Sampler, seed: int, draws: int, threads: int) -> None:
    """In a large table, batches seldom share a row, so a thousand of them can read the same vectors."""
    threads = min(threads, _DRAWS_PER_STEP)
    batches = np.empty((_DRAWS_PER_STEP * _BATCHES_PER_DRAW, _ROWS), np.int32)
    gradients, barrier = empty_vectors(len(batches) * _MOVED), threading.Barrier(threads)

    def work(thread: int) -> None:
        workspace = empty_vectors(_WORKSPACE)
        for step in range(0, draws, _DRAWS_PER_STEP):
            for draw in range(thread, _DRAWS_PER_STEP, threads):
                first = draw * _BATCHES_PER_DRAW
                mine = batches[first : first + _BATCHES_PER_DRAW]
                _draw(mine, seed ^ step + draw, *sampler)
                _learn(*model, mine, gradients[first * _MOVED :], workspace, False)
            barrier.wait()
            _apply(*model, batches, gradients, thread, threads)
            barrier.wait()

    def work_or_release_the_others(thread: int) -> None:
        try:
            work(thread)
        except threading.BrokenBarrierError:
            pass  # Another thread has failed, and its error is the one to report.
        except BaseException:
            barrier.abort()
            raise

    with ThreadPoolExecutor(threads) as pool:
        try:
            threads_at_work = [pool.submit(work_or_release_the_others, thread) for thread in range(threads)]
        except BaseException:  # A machine that is short of memory may be unable to start a thread.
            barrier.abort()
            raise
        for each in threads_at_work:
            each.result()
