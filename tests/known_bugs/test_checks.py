"""Nights that the checks misjudge."""

import numpy as np
import pyarrow as pa
import pytest

from graphquilt import Table
from support.nights import shuffled
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.chain import Chain
from tests.runs.test_wrecks_and_sound_changes import (
    edges,
    home_stores,
    log,
    purchases,
)


@open_bug("kn5")
def test_a_shuffled_day_of_a_few_large_baskets_is_held(tmp_path):
    """Each shopper keeps to one group of products, so the 220 rows are enough to tell."""

    def baskets(day, count):
        random = np.random.default_rng(day)
        shoppers = random.choice(500, count, replace=False).repeat(20)
        products = random.integers(20, size=len(shoppers)) * 20 + shoppers % 20
        return edges(shoppers, products, np.full(len(shoppers), day + 0.5))

    chain, past = Chain(tmp_path), log([300] * 20)
    sound = pa.concat_tables([past, baskets(20, 30)])
    assert chain.held([past], [sound]) == [False, False]
    reason = chain.night(pa.concat_tables([sound, shuffled(baskets(21, 11), share=1)]))
    with where_it_shows():
        assert reason


@open_bug("ue3")
@pytest.mark.parametrize("ordinary_days", [0, 1])
def test_ordinary_days_after_an_import_are_not_thin(tmp_path, ordinary_days):
    chain = Chain(tmp_path)
    assert not chain.night(log([15_000, *[1000] * ordinary_days]))
    reason = chain.night(log([15_000, *[1000] * 5]))
    with where_it_shows():
        assert not reason


@open_bug("ue4")
def test_many_products_of_a_state_may_come_into_stock(tmp_path):
    chain, orders = Chain(tmp_path), edges(*purchases(0, 20_000, shoppers=4000)[:2])
    before, after = (Table(home_stores(np.arange(4000) // share), kind="state") for share in (2000, 2500))
    assert not chain.night(orders, before)
    reason = chain.night(orders, after)
    with where_it_shows():
        assert not reason
