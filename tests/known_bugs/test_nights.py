"""Open bugs of erasure, and nights that the checks misjudge."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import graphquilt
from graphquilt import Table
from graphquilt.errors import HeldError
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.chain import Chain
from tests.runs.test_wrecks_and_sound_changes import edges, log, purchases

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


@open_bug("ue2")
def test_a_deal_of_the_day_holds_no_night_of_a_short_window(night):
    days = [sales(day, 20_000) for day in range(2)]
    for deal, orders in enumerate(days):
        orders.loc[::10, "dst"] = deal
    night(0, days[0], window="1d")
    with where_it_shows(HeldError, "a few nodes have gained"):
        night(1, pd.concat(days), window="1d")


@open_bug("ue4")
def test_an_attribute_that_many_products_gain_is_no_false_hub(night):
    orders, draw = sales(0, 30_000, products=4000).drop(columns="time"), np.random.default_rng(0).random(4000)

    def catalogue(stocked):
        value = np.where(draw < stocked, "in stock", np.where(draw < 0.85, "few left", "to order"))
        products = pd.DataFrame({"id": range(len(draw)), "availability": value})
        return Table(products, id="id", type="product", kind="state", attributes=["availability"])

    night(0, orders, catalogue(0.5))
    with where_it_shows(HeldError, "a few nodes have gained"):
        night(1, orders, catalogue(0.62))


@open_bug("ue3")
def test_ordinary_days_after_an_import_are_not_thin(night):
    night(0, imported := sales(0, 30_000))
    with where_it_shows(HeldError, "under a quarter of the usual rows"):
        night(4, pd.concat([imported, *map(sales, range(1, 5))]))


@open_bug("kn34")
def test_a_lost_day_that_follows_a_few_stragglers_is_held(tmp_path):
    chain = Chain(tmp_path)
    assert not chain.night(log([3, 5000, *[1000] * 4]))
    reason = chain.night(log([3, 0, *[1000] * 5]))
    with where_it_shows():
        assert reason


@open_bug("ni8")
def test_a_small_relation_without_times_that_is_loaded_twice_is_held(tmp_path, monkeypatch):
    monkeypatch.setattr("graphquilt.pipeline.index.distinct._SAMPLED_ROWS", 300)
    orders, refunds = edges(*purchases(0, 10_000)[:2]), edges(*purchases(4, 20)[:2], relation="refunded")
    chain = Chain(tmp_path)
    assert not chain.night(orders, refunds)
    reason = chain.night(orders, pa.concat_tables([refunds] * 2))
    with where_it_shows():
        assert reason
