"""Wrecks that a pooled figure would hide, and the sound changes that look most like them."""

import numpy as np
import pyarrow as pa
import pytest

from graphquilt import Table
from graphquilt.pipeline.facts import Log
from graphquilt.runs.dates import DAY
from support.nights import figures, shuffled
from support.shapes import edge_table
from tests.runs.chain import Chain
from tests.runs.nights import FULL, ending, on

FIRST_DAY = 19_700
BOTH_KINDS = pytest.mark.parametrize("continuation", ["full", "incremental"])


@pytest.fixture
def chain(tmp_path):
    return Chain(tmp_path)


def edges(sources, targets, days=None, relation="bought", types=("shopper", "product")):
    times = {} if days is None else {"time": ((FIRST_DAY + days) * DAY).astype(np.int64).astype("M8[s]")}
    return edge_table(sources, targets, src_type=types[0], relation=relation, dst_type=types[1], **times)


def purchases(day, rows, shoppers=500):
    """Each shopper keeps to one of 20 groups of products."""
    random = np.random.default_rng(day)
    sources = random.integers(shoppers, size=rows)
    return sources, random.integers(20, size=rows) * 20 + sources % 20, day + np.sort(random.random(rows))


def log(rows_by_day):
    return pa.concat_tables(edges(*purchases(day, rows)) for day, rows in enumerate(rows_by_day) if rows)


def since(day, table):
    return Table(table, since=str(np.datetime64(FIRST_DAY + day, "D")))


@pytest.mark.parametrize(
    ("before", "window"),
    [([], True), ([1000], True), ([1000], False), ([100], False), ([1000, 0], False)],
    ids=str,
)
def test_a_lost_day_has_not_expired_unless_the_window_has_passed_it(chain, before, window):
    sound, wreck = log([*before, 5000, *[1000] * 4]), log([*before, 0, *[1000] * 5])
    assert not chain.night(since(-84, sound) if window else sound)
    assert "edges of relation 'bought' fell" in chain.night(since(-83, wreck) if window else wreck)


def test_a_peak_day_may_leave_a_tables_own_shorter_window(chain):
    views = edges(*purchases(3, 2000), relation="viewed")
    for day in (0, 1):
        assert not chain.night(since(day - 84, views), since(day, log([5000, *[1000] * (4 + day)])))


def feeds(day, last_order, lull=0):
    dated = {"viewed": Log(end=day * DAY, lull=0), "bought": Log(end=last_order * DAY, lull=lull)}
    return ending(FULL, day).model_copy(update={"dated": dated})


@pytest.mark.parametrize("has_dates", [True, False])
def test_a_feed_that_stops_beside_another_holds_each_night_from_the_third(nights, has_dates):
    states = []
    for day in range(5, 11):
        run = nights.submit(f"n{day}", date=on(day) if has_dates else None)
        states.append(nights.complete(run, feeds(day, last_order=5 if day < 10 else day)))
    assert states == ["published"] * 3 + ["held"] * 2 + ["published"]
    assert "the feed of relation 'bought' seems to have stopped" in nights.ledger.run("n8").reason


def test_a_rare_relation_has_stopped_only_once_its_silence_is_beyond_chance(nights):
    states = [
        nights.complete(nights.submit(f"n{day}", date=on(day)), feeds(day, last_order=5, lull=20 * DAY))
        for day in (5, 15, 25, 26)
    ]
    assert states == ["published"] * 3 + ["held"]


@pytest.mark.parametrize("late", [10, 100])
def test_a_few_rows_that_are_dated_too_late_hold_no_later_night(chain, late):
    assert not chain.night(log([100] * 100))
    wreck = log([100] * 101)
    times = wreck["time"].to_numpy().copy()
    times[::20] += np.timedelta64(late, "D")
    assert "are their times wrong" in chain.night(
        wreck.drop_columns("time").append_column("time", pa.array(times))
    )
    assert not chain.night(log([100] * 102))
    assert not chain.night(log([100] * 102 + [0] * 5 + [5, 5, 5, 100])), "a holiday, with no run"


@BOTH_KINDS
def test_a_shuffled_newest_day_is_held_though_it_is_a_small_part_of_the_log(chain, continuation):
    *old, sound, last = (edges(*purchases(day, 2000, shoppers=5000)) for day in range(30))
    how = {"continuation": continuation, "holdout_share": 0.01}
    assert not chain.night(pa.concat_tables(old), holdout_share=0.01)
    assert not chain.night(pa.concat_tables([*old, sound]), **how)
    wreck = pa.concat_tables([*old, sound, shuffled(last, share=1)])
    assert "recall on the newest edges fell" in chain.night(wreck, **how)
    assert not chain.night(pa.concat_tables([*old, sound, last]), **how)


def test_a_small_type_of_a_large_relation_may_leave_with_its_window(chain, monkeypatch):
    monkeypatch.setattr("graphquilt.pipeline.index.row_sample._ROWS_OF_A_RELATION", 100)

    def window(first):
        for day in range(first, first + 3):
            shoppers, products, days = purchases(day, 4000)
            yield edges(shoppers, products, days)
            yield edges(shoppers[::20], 12 * day + shoppers[::20] % 12, days[::20], types=("shopper", "deal"))

    assert not chain.night(pa.concat_tables(window(0)))
    for first in (1, 2):
        assert not chain.night(pa.concat_tables(window(first)))
        assert figures(chain.latest).census.overlaps["bought"].common.expired_nodes["deal"] == 1 / 3


@pytest.mark.parametrize("order", [1, -1], ids=["to stores", "from stores"])
def test_an_old_copy_of_a_few_stores_feed_is_held(chain, order):
    shoppers, _, days = map(np.concatenate, zip(*(purchases(day, 500) for day in range(21)), strict=True))
    visits = edges(*(shoppers, shoppers % 10)[::order], days, "visited", ("shopper", "store")[::order])
    assert not chain.night(visits.filter(days < 20))
    assert "is it an old copy" in chain.night(visits.filter((days < 18) | (shoppers % 10 > 3)))


def test_a_person_at_both_ends_of_the_newest_rows_may_be_erased(chain):
    def friends(*rows):
        ones, others, days = map(np.concatenate, zip(*rows, strict=True))
        return edges(
            np.append(ones, others), np.append(others, ones), np.tile(days, 2), "friend", ["person"] * 2
        )

    usual = [purchases(day, 500) for day in range(11)]
    assert not chain.night(friends(*usual[:10], (np.full(20, 9999), np.arange(20), np.full(20, 9.999))))
    assert not chain.night(friends(*usual))


def test_a_small_relation_that_is_loaded_twice_is_held(chain, monkeypatch):
    monkeypatch.setattr("graphquilt.pipeline.index.distinct._SAMPLED_ROWS", 300)
    orders, refunds = log([2000] * 5), edges(*purchases(4, 200), relation="refunded")
    assert not chain.night(orders, refunds)
    assert "'refunded' repeat each other" in chain.night(orders, pa.concat_tables([refunds] * 2))


def home_stores(stores):
    return edges(np.arange(len(stores)), stores, relation="shops_at", types=("shopper", "store"))


@BOTH_KINDS
@pytest.mark.parametrize(("stores", "hub"), [(25, 99), (25, 0), (3, 99)])
def test_a_false_hub_is_held_though_it_takes_from_other_hubs(chain, stores, hub, continuation):
    orders, sound = edges(*purchases(0, 20_000, shoppers=4000)[:2]), np.arange(4000) % stores
    assert not chain.night(orders, home_stores(sound))
    wreck = home_stores(np.where(np.arange(4000) < 800, hub, sound))
    assert "a few nodes have gained" in chain.night(orders, wreck, continuation=continuation)


def test_closing_a_few_stores_makes_no_hub_of_the_others(chain):
    orders, stores = edges(*purchases(0, 30_000, shoppers=12_000)[:2]), np.arange(12_000) % 60
    assert not chain.night(orders, home_stores(stores))
    assert not chain.night(orders, home_stores(stores).filter(stores >= 6))


def test_the_deal_of_the_day_may_take_the_place_of_one_that_has_expired(chain):
    def rows(day):
        shoppers, products, days = purchases(day, 4000)
        return edges(shoppers, np.where(np.arange(4000) % 3, products, 1000 + day), days)

    for first in range(3):
        assert not chain.night(pa.concat_tables(map(rows, range(first, first + 3))))


@BOTH_KINDS
def test_noise_among_a_few_nodes_is_held(chain, continuation):
    sound = edges(*purchases(0, 80_000, shoppers=14_000)[:2])
    assert not chain.night(
        pa.concat_tables([sound, edges(*purchases(1, 25_000, 220)[:2])]), holdout_share=0.01
    )
    noise = edges(*np.random.default_rng(0).integers(220, size=(2, 25_000)))
    assert "recall on held-out edges fell" in chain.night(
        pa.concat_tables([sound, noise]), continuation=continuation, holdout_share=0.01
    )
    assert chain.latest.spec.continuation == continuation


def test_a_market_that_came_by_refreshes_holds_no_night(chain):
    tables = [edges(*purchases(0, 40_000, shoppers=8000)[:2])]
    assert not chain.night(*tables, holdout_share=0.01)
    for hour in range(1, 4):
        tables.append(edges(*10**6 * hour + np.random.default_rng(hour).integers(200, size=(2, 4000))))
        assert not chain.night(*tables, continuation="incremental", holdout_share=0.01)
    assert not chain.night(*tables, holdout_share=0.01)


def test_a_late_basket_is_not_taken_for_the_start_of_a_window(chain):
    basket = edges(np.full(40, 7), np.arange(40), np.full(40, -0.5))
    for rows_by_day in ([5000, *[1000] * 4], [0, *[1000] * 5]):
        assert not chain.night(pa.concat_tables([basket, log(rows_by_day)]))
