"""The pipeline computes what reference.py says, to within the noise of its sampling and rounding."""

from typing import NamedTuple

import numpy as np
import pytest

import reference
from graphquilt.method import tuning
from support.recommending import biases
from support.shapes import SHAPES, edge_table, node_table
from tests.pipeline.embedding import embed

SHOPPERS = 1600
PRODUCTS = 800
TYPES = np.repeat([0, 1], [SHOPPERS, PRODUCTS])
PARTITIONS = 4


class Market(NamedTuple):
    """Both masks have a row for each shopper, and a column for each product."""

    bought: np.ndarray
    held_out: np.ndarray

    def edges(self):
        shoppers, products = np.nonzero(self.bought)
        return np.stack([shoppers, SHOPPERS + products])

    def recall(self, scores):
        best = np.argsort(np.where(self.bought, np.inf, -scores), axis=1)[:, :20]
        return np.take_along_axis(self.held_out, best, axis=1).sum() / self.held_out.sum()


class Embedding(NamedTuple):
    vectors: np.ndarray
    biases: np.ndarray

    def cosines(self):
        return self.vectors[:SHOPPERS] @ self.vectors[SHOPPERS:].T

    def scores(self):
        return self.cosines() + self.biases[SHOPPERS:]


def make_market(seed):
    """Shoppers buy what is popular and near their taste. Tastes form no clumps, so any cut is rough."""
    random = np.random.default_rng(seed)
    tastes = random.random((SHOPPERS + PRODUCTS, 3))
    gaps = np.abs(tastes[:SHOPPERS, None] - tastes[SHOPPERS:])
    distances = np.linalg.norm(np.minimum(gaps, 1 - gaps), axis=2)
    appeal = random.normal(size=PRODUCTS) - distances / 0.045 + random.gumbel(size=distances.shape)
    market = Market(np.zeros(appeal.shape, bool), np.zeros(appeal.shape, bool))
    for shopper, purchases in enumerate(random.lognormal(2, 0.8, SHOPPERS).astype(int).clip(1, 60)):
        basket = random.permutation(np.argsort(-appeal[shopper])[: purchases + 3])
        market.held_out[shopper, basket[:3]] = True
        market.bought[shopper, basket[3:]] = True
    return market


def run_pipeline(folder, market, seed):
    edges = edge_table(*market.edges(), src_type="shopper", dst_type="product")
    catalogue = node_table(SHOPPERS + np.arange(PRODUCTS), "product")
    done = embed(folder, edges, catalogue, partitions=PARTITIONS, holdout_share=0, seed=seed)
    published = done.published()
    order = np.argsort(published.keys.words)
    return Embedding(published.vectors[order], biases(done.blobs, published)[order])


def correlation(some, others):
    return np.corrcoef(some.ravel(), others.ravel())[0, 1]


def test_the_pipeline_scores_as_the_reference_does(tmp_path):
    market = make_market(seed=0)
    plain = Embedding(*reference.embed(market.edges(), TYPES, PARTITIONS))
    real = run_pipeline(tmp_path, market, seed=0)

    by_popularity = market.recall(market.bought.sum(axis=0))
    assert market.recall(plain.scores()) > 5 * by_popularity
    assert market.recall(real.scores()) == pytest.approx(market.recall(plain.scores()), rel=0.04)
    assert market.recall(real.cosines()) == pytest.approx(market.recall(plain.cosines()), rel=0.07)

    # Each has a space of its own, but they agree on which nodes are alike, and on how alike they are.
    assert correlation(real.vectors @ real.vectors.T, plain.vectors @ plain.vectors.T) > 0.96
    assert correlation(real.biases, plain.biases) > 0.98
    for pairs in (market.bought, market.held_out):
        assert real.cosines()[pairs].mean() == pytest.approx(plain.cosines()[pairs].mean(), abs=0.025)


@pytest.mark.parametrize("shape", ["grid", "islands"])
def test_the_reference_embeds_a_graph_whose_nodes_are_all_alike(shape):
    edges = SHAPES[shape](600)
    vectors, _ = reference.embed(edges, np.zeros(edges.max() + 1, int), partitions=3)
    assert reference.dots(*vectors[edges]).mean() > 0.7


def test_the_reference_refuses_a_partition_that_is_turned_the_wrong_way(monkeypatch):
    wrong = np.roll(np.eye(reference.DIMENSION, dtype=np.float32), 1, axis=0)
    monkeypatch.setattr(reference, "procrustes", lambda *_: wrong)
    with pytest.raises(reference.RefusedError):
        reference.embed(make_market(seed=0).edges(), TYPES, PARTITIONS)


def test_the_reference_s_constants_are_those_of_the_pipeline():
    shared = [name for name in vars(reference) if name.isupper() and hasattr(tuning, name)]
    assert [getattr(reference, name) for name in shared] == [getattr(tuning, name) for name in shared]
