"""Wrecks that a pooled figure would hide, and the sound changes that look most like them."""

from itertools import starmap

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
    [([], True), ([1000], True), ([1000], False), ([100], False), ([3], False), ([1000, 0], False)],
    ids=str,
)
def test_a_lost_day_has_not_expired_unless_the_window_has_passed_it(chain, before, window):
    sound, wreck = log([*before, 5000, *[1000] * 4]), log([*before, 0, *[1000] * 5])
    assert not chain.night(since(-84, sound) if window else sound)
    assert "edges of relation 'bought' fell" in chain.night(since(-83, wreck) if window else wreck)


def test_a_lost_day_is_held_though_the_sample_has_none_of_the_few_rows_before_it(chain, monkeypatch):
    monkeypatch.setattr("graphquilt.pipeline.index.row_sample._ROWS_OF_A_RELATION", 300)
    assert not chain.night(log([3, 5000, *[1000] * 4]))
    assert "edges of relation 'bought' fell" in chain.night(log([3, 0, *[1000] * 5]))
    assert not chain.night(log([0, 0, *[1000] * 5]))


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


def held_days(nights, tmp_path, tables_on, days, promoted=()):
    """`tables_on` gives each table's rows by day. They are all of one relation."""
    held = []
    for day in days:
        tables = [
            pa.concat_tables(
                edges(shoppers + 500 * place, products, times)
                for shoppers, products, times in starmap(purchases, enumerate(rows_by_day))
            )
            for place, rows_by_day in enumerate(tables_on(day))
            if any(rows_by_day)
        ]
        run = nights.submit(f"n{day}", date=on(FIRST_DAY + day))
        if nights.complete(run, Chain(tmp_path).census(*tables)) == "held":
            held.append(day)
        if day in promoted:
            nights.ledger.promote(run.id)
    return held


@pytest.mark.parametrize("rows", [30, 600])
@pytest.mark.parametrize("lag", [0, 4])
def test_a_feed_that_stops_beside_another_table_of_its_relation_is_held(nights, tmp_path, rows, lag):
    def tables(day):
        return [300] * day, [rows] * ((day if day > 14 else min(day, 10)) - lag)

    assert held_days(nights, tmp_path, tables, range(9, 16)) == [13, 14]
    assert "the feed of table 2 seems to have stopped" in nights.ledger.run("n13").reason


def test_a_table_may_stop_between_two_runs_and_one_promotion_closes_it(nights, tmp_path):
    def tables(day):
        return [300] * day, [300] * min(day, 10)

    assert held_days(nights, tmp_path, tables, [8, 13, 14, 19], promoted=[13]) == [13]


@pytest.mark.parametrize(
    "tables",
    [
        pytest.param(lambda day: ([300] * 9, [0] * 9 + [300] * (day - 9)), id="an archive"),
        pytest.param(lambda day: ([300] * 9, [0] * 8 + [15] + [300] * (day - 9)), id="and late rows"),
        pytest.param(lambda day: ([300] * day, [90] * 10, [0] * 10 + [90] * (day - 10)), id="a new month"),
        pytest.param(lambda day: ([300] * day, [300] * 4), id="closed long ago"),
        pytest.param(lambda day: ([300] * day, [300] * (day - 4)), id="always late"),
        pytest.param(lambda day: ([300] * day, [1] * 10), id="rare"),
    ],
)
def test_a_table_that_is_no_stopped_feed_holds_nothing(nights, tmp_path, tables):
    assert not held_days(nights, tmp_path, tables, range(10, 16))


@pytest.mark.parametrize(("before", "after"), [(150, 750), (0, 10)], ids=["a sale", "a small new table"])
def test_a_table_that_does_not_take_over_a_stopped_feed_is_not_its_heir(nights, tmp_path, before, after):
    def tables(day):
        return [300] * 10, [before] * 10 + [after] * (day - 10)

    assert held_days(nights, tmp_path, tables, range(10, 15)) == [13, 14]


@pytest.mark.parametrize("days", [1, 2])
def test_rows_that_are_dated_too_late_are_held_in_a_short_log_with_no_full_new_day(chain, days):
    assert not chain.night(log([4000] * days))
    assert "are their times wrong" in chain.night(log([4000] * days + [120] * 5))


def test_rows_that_are_dated_too_late_are_held_after_a_single_day_too(chain):
    assert not chain.night(log([4000]))
    assert "are their times wrong" in chain.night(log([4000, 4000, 300, 300, 300]))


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


@BOTH_KINDS
def test_a_shuffled_day_is_held_in_a_shop_too_small_to_score_its_newest_edges(chain, continuation):
    how = {"continuation": continuation}
    assert not chain.night(log([200] * 40))
    assert not chain.night(sound := log([200] * 41), **how)
    assert figures(chain.latest).holdout.newest.edges < 20
    shoppers, products, times = purchases(41, 200)
    wreck = shuffled(last := edges(shoppers, products, times), share=1)
    assert "fit their sources no better" in chain.night(pa.concat_tables([sound, wreck]), **how)
    robot = edges(np.full(400, 7), np.arange(400), np.full(400, 41.999))
    assert not chain.night(pa.concat_tables([sound, last, robot]), **how)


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


@BOTH_KINDS
@pytest.mark.parametrize("rows", [20, 600])
def test_so_is_one_without_times(chain, monkeypatch, rows, continuation):
    monkeypatch.setattr("graphquilt.pipeline.index.distinct._SAMPLED_ROWS", 300)
    orders, refunds = (
        edges(*purchases(0, 20_000)[:2]),
        edges(*purchases(4, 2 * rows)[:2], relation="refunded"),
    )
    assert not chain.night(orders, refunds[:rows])
    twice = pa.concat_tables([refunds[:rows]] * 2)
    assert "'refunded' repeat each other" in chain.night(orders, twice, continuation=continuation)
    assert not chain.night(orders, refunds, continuation=continuation)


def home_stores(stores):
    return edges(np.arange(len(stores)), stores, relation="shops_at", types=("shopper", "store"))


@BOTH_KINDS
@pytest.mark.parametrize(("stores", "hub"), [(25, 99), (25, 0), (3, 99)])
def test_a_false_hub_is_held_though_it_takes_from_other_hubs(chain, stores, hub, continuation):
    orders, sound = edges(*purchases(0, 20_000, shoppers=4000)[:2]), np.arange(4000) % stores
    assert not chain.night(orders, home_stores(sound))
    wreck = home_stores(np.where(np.arange(4000) < 800, hub, sound))
    assert "a few nodes have gained" in chain.night(orders, wreck, continuation=continuation)


def test_a_states_rows_may_move_between_values_but_a_false_hub_is_held_there_too(chain):
    orders, draw = edges(*purchases(0, 20_000, shoppers=4000)[:2]), np.random.default_rng(0).random(4000)

    def night(*bounds):
        return chain.night(orders, Table(home_stores(np.digitize(draw, bounds)), kind="state"))

    assert not night(0.5, 0.85, 0.97)
    for wreck in [(0.5, 0.7, 0.8), (0.5, 0.7, 0.8, 0.85), (0.9, 0.95, 0.97)]:
        assert "a few nodes have gained" in night(*wreck)
    assert not night(0.62, 0.85, 0.97)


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


def test_a_window_of_one_day_may_have_another_deal_each_day_but_no_larger_one_and_no_second(chain):
    def rows(day, *shares):
        shoppers, products, days = purchases(day, 8000)
        for place, share in enumerate(shares):
            products[place :: round(1 / share)] = 10 * day + place
        return edges(shoppers, products, days)

    for day in range(3):
        assert not chain.night(rows(day, 0.1))
    assert "a few nodes have gained" in chain.night(rows(3, 0.2))
    assert "a few nodes have gained" in chain.night(rows(3, 0.1, 0.1))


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


def test_a_few_baskets_that_were_seen_to_come_late_are_not_taken_for_the_start_either(chain):
    late = edges(np.arange(3), np.arange(3), np.full(3, -0.5))
    assert not chain.night(log([5000, *[1000] * 2]))
    for rows_by_day in ([5000, *[1000] * 3], [5000, *[1000] * 4], [0, *[1000] * 5]):
        assert not chain.night(pa.concat_tables([late, log(rows_by_day)]))


def test_late_rows_of_a_day_that_expires_are_not_its_old_rows_with_other_ids(chain):
    def of_day(day, seed, rows):
        return edges(*purchases(seed, rows)[:2], np.full(rows, day))

    days = [of_day(day, day, 600) for day in range(4)]
    assert not chain.night(pa.concat_tables(days[:3]))
    assert not chain.night(pa.concat_tables([*days[1:], of_day(0, 9, 60)]))


def test_rows_that_outlast_their_day_came_late_though_no_run_saw_them_come(chain):
    late = edges(np.arange(3), np.arange(3), np.full(3, 0.5))
    for rows_by_day in ([1000, 5000, *[1000] * 3], [0, 5000, *[1000] * 4], [0, 0, *[1000] * 5]):
        assert not chain.night(pa.concat_tables([late, log(rows_by_day)]))


def test_an_import_whose_rows_have_other_ids_has_not_expired(chain):
    shoppers, products, _ = purchases(0, 6000, shoppers=3000)

    def lake(imported, days):
        return pa.concat_tables([edges(shoppers, imported, np.zeros(6000)), log([0, *[1000] * days])])

    assert not chain.night(lake(products, 8))
    assert "another id at one end" in chain.night(lake(np.random.default_rng(0).permutation(products), 9))
    assert not chain.night(lake(products, 9))


def test_an_old_copy_is_held_in_a_shop_of_few_and_large_baskets(chain):
    shoppers = np.arange(30 * 21).repeat(25)
    days = shoppers / 30
    orders = edges(shoppers, np.random.default_rng(0).integers(1000, size=len(days)), days)
    assert not chain.night(orders.filter(days < 20))
    assert "is it an old copy" in chain.night(orders.filter((days < 17) | (shoppers % 3 > 0)))
