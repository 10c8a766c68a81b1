"""Best sellers take no more of a list than they earn, whatever the size of the graph."""

import numpy as np
import pytest

from graphquilt.published.format import BiasFormula
from graphquilt.published.lookup import find
from support.shapes import edge_table
from tests.pipeline.embedding import embed

SHOPPERS, BOUGHT, SHELF = 10_000, 12, 30
FIRST_BEST = SHOPPERS // 20 * SHELF
HEADS = {
    "under twenty": np.full(19, 2100),
    "a few": np.full(25, 3000),
    "Zipf": (7000 / np.arange(1, 500) ** 0.8).astype(int),
}


@pytest.mark.parametrize(
    ("head", "holdout_share"), [("under twenty", 0), ("a few", 0.01), ("a few", 0), ("Zipf", 0.01)]
)
def test_lists_do_not_lose_to_plain_cosines(tmp_path, head, holdout_share):
    """Shoppers buy from the shelf of their niche, and best sellers at random."""
    random, sales = np.random.default_rng(0), HEADS[head]
    niches = np.arange(SHOPPERS)[:, None] // 20 * SHELF
    own = (niches + random.random((SHOPPERS, SHELF)).argsort()[:, :BOUGHT]).ravel()
    fans = [random.choice(SHOPPERS, count, replace=False) for count in sales]
    sources = np.concatenate([np.arange(SHOPPERS).repeat(BOUGHT), *fans])
    targets = np.append(own, FIRST_BEST + np.arange(len(sales)).repeat(sales))
    orders = edge_table(sources, targets, src_type="shopper", dst_type="product")
    done = embed(tmp_path, orders, holdout_share=holdout_share)

    published = done.published()
    ids, is_product = published.keys.words, published.keys.types == 0
    biases = find(
        done.blobs, published.manifest, published.keys, BiasFormula.of(published.manifest, "edge")
    ).biases
    asked = np.flatnonzero(~is_product)[:300]
    products = ids[is_product]
    is_had = np.array([np.isin(products, targets[sources == each]) for each in ids[asked]])
    cosines = np.where(is_had, -np.inf, published.vectors[asked] @ published.vectors[is_product].T)
    chances = (products // SHELF == ids[asked, None] // 20) * BOUGHT / (SHELF - BOUGHT)
    chances += np.append(np.zeros(FIRST_BEST), sales / SHOPPERS)[products]

    def found(scores):
        return np.take_along_axis(chances, np.argpartition(scores, -20)[:, -20:], axis=1).sum()

    assert found(cosines + biases[is_product]) > 0.97 * found(cosines)
