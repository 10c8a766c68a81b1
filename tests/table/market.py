"""A run with more products than fit in the head, and an exact search of it in NumPy."""

import numpy as np
import pandas as pd
import pyarrow.parquet as pq

from graphquilt.settings import DIMENSION
from tests.published_runs import publish, unit

SHOPPERS = ["", *(f"shöpper-{'x' * (number % 40)}{number}" for number in range(1, 2000))]
PRODUCTS = list(range(-100, 39_900))
TASTES = 100


def publish_market(home):
    """Nodes lie around their tastes. A partition has a quarter of those, and some strays."""
    rng = np.random.default_rng(0)
    tastes = unit(rng.standard_normal((TASTES, DIMENSION)))

    def vectors(count):
        taste = np.where(rng.random(count) < 0.1, rng.integers(TASTES, size=count), np.arange(count) % TASTES)
        return unit(tastes[taste] + 0.3 * unit(rng.standard_normal((count, DIMENSION))))

    nodes = {"shopper": (SHOPPERS, vectors(len(SHOPPERS))), "product": (PRODUCTS, vectors(len(PRODUCTS)))}
    return publish(home, nodes)


def orders_of(run):
    """Each shopper has bought its five best products, so a list that ignored these would be very wrong."""
    best = run.recommend("shopper", SHOPPERS, "product", 5, exact=True).to_pandas()
    return pd.DataFrame({"src": best["source"], "dst": best["id"]})


def check(run, place, type, among, k, *, with_bias=True, relation=None, excluded=None, only=None):
    """Assert all that is promised of each list, and return the share that each has of the exact one."""
    table = pq.read_table(place).to_pandas()
    assert list(table.columns) == ["source", "rank", "id", "score"]
    sources, targets = (
        pd.Index([id for b in run.scan(t) for id in b["id"].to_pylist()]) for t in (type, among)
    )
    has_edges = run.degrees(type, sources) > 0
    queries = run.queries(type, sources) if with_bias else run.vectors(type, sources) * has_edges[:, None]
    scores = queries @ run.vectors(among, targets).T + with_bias * run.biases(among, targets, relation)
    scores[:, run.degrees(among, targets) == 0] = -np.inf
    if only is not None:
        scores[:, ~targets.isin(only)] = -np.inf
    if excluded is not None:
        scores[sources.get_indexer(excluded["src"]), targets.get_indexer(excluded["dst"])] = -np.inf
    if type == among:
        np.fill_diagonal(scores, -np.inf)

    rows, columns = sources.get_indexer(table["source"]), targets.get_indexer(table["id"])
    assert min(rows.min(), columns.min()) >= 0
    np.testing.assert_allclose(table["score"], scores[rows, columns], atol=2e-5)
    lengths = np.isfinite(scores).sum(axis=1).clip(max=k)
    assert np.array_equal(np.bincount(rows, minlength=len(sources)), lengths)
    assert not table.duplicated(["source", "id"]).any()
    lists = table.groupby("source", sort=False)
    assert np.array_equal(table["rank"], lists.cumcount() + 1)
    assert not (lists["score"].diff() > 0).any()

    best = -np.sort(np.partition(-scores, min(k, len(targets) - 1), axis=1)[:, :k], axis=1)
    bars = best[np.arange(len(sources)), lengths - 1]
    if with_bias and excluded is None:
        some = table[table["source"].isin(sources[:200])]
        asked = run.recommend(type, sources[:200], among, k, only=only, relation=relation, exact=True)
        both = some.merge(asked.to_pandas(), on=["source", "id"])
        np.testing.assert_allclose(both["score_x"], both["score_y"], atol=1e-6)
    hits = np.bincount(rows, scores[rows, columns] >= bars[rows] - 1e-5, len(sources))
    return pd.Series(hits / lengths.clip(min=1), sources)[lengths > 0]
