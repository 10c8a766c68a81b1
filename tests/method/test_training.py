"""The trainer, against the loss that it claims to descend."""

import numpy as np
import pytest

from benchmarks.shapes import communities
from graphquilt.kernels.linalg import empty_vectors, unit
from graphquilt.kernels.randomness import random_vectors
from graphquilt.method import training
from graphquilt.method.arcs import Arcs
from graphquilt.method.training import PAIRS, Model


def loss(rows):
    """Of a batch: its centres, then their targets, then negatives."""
    logits = rows[:PAIRS] @ rows[PAIRS:].T
    return (np.log(np.exp(logits).sum(axis=1)) - logits.diagonal()).sum()


def test_a_batch_takes_one_adagrad_step_down_the_softmax_loss():
    start = 2 * random_vectors(0, np.arange(3 * PAIRS))
    slopes = np.zeros((2 * PAIRS, 128))
    for place in np.ndindex(slopes.shape):
        nudged = start.astype(np.float64)
        nudged[place] += 1e-6
        slopes[place] = (loss(nudged) - loss(start.astype(np.float64))) / 1e-6
    model, batch = Model.starting_at(start, rate=0.5), np.arange(3 * PAIRS, dtype=np.int32)[None]
    squares = model.adagrad[: 2 * PAIRS, 1] + np.square(slopes).sum(axis=1)
    training._learn(*model, batch, empty_vectors(2 * PAIRS), empty_vectors(training._WORKSPACE), True)
    steps = start - model.vectors
    assert np.allclose(steps[: 2 * PAIRS], 0.5 * slopes / np.sqrt(squares)[:, None], atol=3e-4)
    assert not steps[2 * PAIRS :].any()


def sampler_of(nodes):
    sources, targets = communities(nodes).astype(np.int32)
    tails, heads = np.concatenate([sources, targets]), np.concatenate([targets, sources])
    arcs = Arcs.of(tails, heads, np.ones(len(tails), np.float32), nodes)
    return training.make_sampler(arcs, np.arange(nodes, dtype=np.int32) % 3, np.arange(nodes, dtype=np.int32))


def fresh(nodes):
    return Model.starting_at(np.float32(0.1) * random_vectors(0, np.arange(nodes)), rate=0.6)


def test_a_batchs_targets_share_a_type_and_their_centres_are_neighbours():
    sampler, batches = sampler_of(600), np.empty((64, 3 * PAIRS), np.int32)
    training._draw(batches, 0, *sampler._replace(far_pairs=0))
    centres, targets = batches[:, :PAIRS], batches[:, PAIRS : 2 * PAIRS]
    assert (targets % 3 == targets[:, :1] % 3).all()
    assert len(np.unique(targets % 3)) == 3
    edges = set(map(frozenset, communities(600).T.tolist()))
    assert all(frozenset(pair) in edges for pair in zip(centres.flat, targets.flat, strict=True))


@pytest.mark.parametrize("threads", [2, 3, 8, 40])
def test_training_in_steps_gives_the_same_bits_on_any_number_of_threads(threads):
    sampler, alone, together = sampler_of(5000), fresh(5000), fresh(5000)
    training.train_in_steps(alone, sampler, seed=1, draws=100, threads=1)
    training.train_in_steps(together, sampler, seed=1, draws=100, threads=threads)
    assert alone.vectors.tobytes() == together.vectors.tobytes() != fresh(5000).vectors.tobytes()
    assert alone.adagrad.tobytes() == together.adagrad.tobytes()


@pytest.mark.parametrize("in_steps", [False, True])
def test_training_finds_communities(in_steps):
    sampler, model = sampler_of(10_000), fresh(10_000)
    if in_steps:
        training.train_in_steps(model, sampler, seed=1, draws=1000, threads=2)
    else:
        training.train(model, sampler, seed=1, pairs=1_000_000)
    vectors, asking = unit(model.vectors), np.arange(0, 10_000, 37)
    nearest = np.argsort(vectors[asking] @ vectors.T)[:, -2]
    assert np.mean(nearest // 100 == asking // 100) > 0.9


def test_an_error_in_one_thread_ends_them_all(monkeypatch):
    def fail_in_the_second_thread(*arguments):
        if arguments[-2] == 1:
            raise MemoryError

    monkeypatch.setattr(training, "_apply", fail_in_the_second_thread)
    with pytest.raises(MemoryError):
        training.train_in_steps(fresh(600), sampler_of(600), seed=1, draws=100, threads=3)
