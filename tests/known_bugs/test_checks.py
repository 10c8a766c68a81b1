"""Nights that the checks misjudge."""

import numpy as np
import pytest

from graphquilt import Table
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.chain import Chain
from tests.runs.test_wrecks_and_sound_changes import (
    edges,
    home_stores,
    log,
    purchases,
)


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
