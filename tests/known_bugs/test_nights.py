"""Open bugs of erasure, and nights that the checks misjudge."""

import numpy as np
import pandas as pd
import pytest

import graphquilt
from graphquilt import Table
from tests.known_bugs.expected import open_bug, where_it_shows

FIRST_DAY = pd.Timestamp("2025-03-01")


@pytest.fixture
def night(tmp_path):
    """Publishes the orders and any other tables as that day's run."""

    def night(day, orders, *tables, **options):
        graph = [Table(orders, src_type="shopper", relation="bought", dst_type="product"), *tables]
        run_id = str((FIRST_DAY + pd.Timedelta(days=day)).date())
        graphquilt.embed(graph, tmp_path, run_id=run_id, workers=1, progress=False, **options).close()

    return night


def sales(day, rows=2000, shoppers=2000, products=600):
    """Each shopper keeps to one of 20 departments."""
    random = np.random.default_rng([0, day + 1000, 6, 98])
    src = random.integers(shoppers, size=rows)
    dst = random.integers(products // 20, size=rows) * 20 + src % 20
    seconds = 86_400 * day + np.sort(random.integers(86_400, size=rows))
    return pd.DataFrame({"src": src, "dst": dst, "time": FIRST_DAY + pd.to_timedelta(seconds, "s")})


@open_bug("ue1")
def test_many_private_sessions_do_not_hand_an_erased_history_back(night, tmp_path):
    orders, ids, erased = sales(0, 36_000, 3000, 2000).drop(columns="time"), np.arange(3000), np.arange(60)
    sessions = pd.DataFrame({"src": erased.repeat(40), "dst": range(40 * len(erased))})
    kept = (
        Table(pd.DataFrame({"src": ids, "dst": ids}), src_type="shopper", relation="at", dst_type="address"),
        Table(sessions, src_type="shopper", relation="opened", dst_type="session"),
    )
    night(0, orders, *kept)
    night(1, orders[~orders.src.isin(erased)], *kept)
    with graphquilt.open(tmp_path) as run:
        best = run.recommend("shopper", erased.tolist(), among="product", k=1).to_pandas()["id"].to_numpy()
    with where_it_shows():
        assert np.count_nonzero(best % 20 == erased % 20) <= 15, "chance would give 3"
