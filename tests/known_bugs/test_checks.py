"""Nights that the checks misjudge."""

import numpy as np
import pyarrow as pa
import pytest

from graphquilt import Table
from graphquilt.settings import CheckSettings
from support.nights import shuffled
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.chain import Chain
from tests.runs.test_wrecks_and_sound_changes import (
    edges,
    held_days,
    held_in_a_chain,
    home_stores,
    log,
    purchases,
)


@open_bug("kn5")
def test_a_small_shops_second_night_is_held_if_its_newest_day_is_shuffled(tmp_path):
    chain = Chain(tmp_path)
    sound = log([200] * 8)
    assert not chain.night(sound)
    reason = chain.night(pa.concat_tables([sound, shuffled(edges(*purchases(8, 200)), share=1)]))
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


@open_bug("kn34")
def test_a_lost_day_is_held_though_only_one_basket_precedes_it_in_a_rolling_lake_with_late_rows(tmp_path):
    chain, late = Chain(tmp_path), edges(np.arange(20), np.arange(20), np.full(20, 4.5))
    assert not chain.night(log([1000, 1, 5000, *[1000] * 3]))
    assert not chain.night(pa.concat_tables([late, log([0, 1, 5000, *[1000] * 4])]))
    reason = chain.night(pa.concat_tables([late, log([0, 1, 0, *[1000] * 5])]))
    with where_it_shows():
        assert reason


@open_bug("ze3")
def test_an_old_day_that_is_lost_after_a_quiet_one_is_held(tmp_path):
    chain = Chain(tmp_path)
    assert not chain.night(log([300, 300, 0, 4, *[300] * 11]))
    reason = chain.night(log([300, 300, 0, 4, 0, *[300] * 11]))
    with where_it_shows():
        assert reason


@open_bug("ze5")
def test_an_old_days_times_may_be_cut_to_the_hour(tmp_path):
    chain, (shoppers, products, days) = Chain(tmp_path), purchases(3, 300)
    assert not chain.night(log([300] * 14))
    by_hour = edges(shoppers, products, days * 24 // 1 / 24)
    tonight = pa.concat_tables([log([300] * 3 + [0] + [300] * 11), by_hour])
    reason = chain.night(tonight)
    chain.limits = CheckSettings(max_turnover={"bought": 0.2})
    assert not chain.night(tonight)
    with where_it_shows():
        assert not reason


@open_bug("ze6")
def test_an_early_row_in_the_next_months_table_holds_no_night(nights, tmp_path):
    def tables(day):
        return [300] * 10, [0] * 7 + [1, 0, 0] + [300] * (day - 10)

    held = held_days(nights, tmp_path, tables, [10, 13])
    with where_it_shows():
        assert not held


@open_bug("qd6")
def test_orders_in_delivery_may_stay_behind_when_rows_move_to_an_archive(nights, tmp_path):
    def tables(day):
        *ends, days = map(np.concatenate, zip(*(purchases(each, 300) for each in range(day)), strict=True))
        is_delivered = days + 1 + ends[0] % 96 / 24 < day // 7 * 7
        return edges(*ends, days).filter(is_delivered), edges(*ends, days).filter(~is_delivered)

    held = held_in_a_chain(nights, Chain(tmp_path), tables, range(13, 19))
    with where_it_shows():
        assert not held


@open_bug("ra1")
def test_a_lost_day_is_held_though_few_stores_were_open_on_its_eve(tmp_path):
    chain = Chain(tmp_path)
    shoppers, _, days = map(np.concatenate, zip(*(purchases(day, 300) for day in range(15)), strict=True))
    rows = edges(shoppers, np.arange(len(days)) % np.where(days < 3, 4, 28), days)
    assert not chain.night(rows.filter(days < 14))
    reason = chain.night(rows.filter(days // 1 != 3))
    with where_it_shows():
        assert reason


@open_bug("ra2")
def test_a_long_loss_is_held_though_its_eve_was_a_thin_day(tmp_path):
    chain = Chain(tmp_path)
    assert not chain.night(log([300, 300, 30] + [300] * 87))
    reason = chain.night(log([300, 300, 30] + [0] * 12 + [300] * 76))
    with where_it_shows():
        assert reason


@open_bug("ra3")
def test_a_stopped_feed_is_held_though_another_has_an_archive_too(nights, tmp_path):
    def tables(day):
        web = log([300] * day)
        app = pa.concat_tables(edges(*purchases(each, 301)) for each in range(min(day, 10)))
        is_old = np.arange(len(app)) < 301 * (day - 2)
        is_old[[400, 900]] = False  # These orders are still open.
        return web[:-600], web[-600:], app.filter(is_old), app.filter(~is_old)

    held = held_in_a_chain(nights, Chain(tmp_path), tables, range(8, 15))
    with where_it_shows():
        assert held


@open_bug("qd2")
def test_a_stopped_feed_is_held_beside_an_archive_in_another_form(nights, tmp_path):
    def tables(day):
        archive = [edges(*purchases(each, 300)[:2], np.full(300, each)) for each in range(day - 2)]
        app = [edges(*purchases(each, 301)) for each in range(min(day, 10))]
        return pa.concat_tables(archive), log([0] * (day - 2) + [300] * 2), pa.concat_tables(app)

    held = held_in_a_chain(nights, Chain(tmp_path), tables, range(9, 14))
    with where_it_shows():
        assert held == [13]


@open_bug("kn3")
def test_a_stopped_table_is_held_though_a_new_one_begins_on_that_day(nights, tmp_path):
    held = held_days(
        nights, tmp_path, lambda day: [[300] * day, [300] * 10, [0] * 10 + [300] * (day - 10)], [10, 13]
    )
    with where_it_shows():
        assert held == [13]
