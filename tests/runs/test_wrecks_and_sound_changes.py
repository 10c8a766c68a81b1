"""Wrecks that a pooled figure would hide, and the sound changes that look most like them."""

from itertools import starmap

import numpy as np
import pyarrow as pa
import pytest

from graphquilt import Table
from graphquilt.checks.findings import Log
from graphquilt.pipeline.facts import Foreseen
from graphquilt.runs.dates import DAY
from graphquilt.settings import CheckSettings
from support.nights import figures, shuffled
from support.shapes import edge_table
from tests.runs.chain import Chain, sample_few
from tests.runs.nights import FULL, ending, on

FIRST_DAY = 19_700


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
    [
        ([], True),
        ([1000], True),
        ([1000], False),
        ([100], False),
        ([3], False),
        ([1], False),
        ([1000, 0], False),
    ],
    ids=str,
)
def test_a_lost_day_has_not_expired_unless_the_window_has_passed_it(chain, before, window):
    sound, wreck = log([*before, 5000, *[1000] * 4]), log([*before, 0, *[1000] * 5])
    assert not chain.night(since(-84, sound) if window else sound)
    assert "edges of relation 'bought' fell" in chain.night(since(-83, wreck) if window else wreck)


def test_a_lost_day_is_held_though_the_sample_has_none_of_the_few_rows_before_it(chain, monkeypatch):
    sample_few(monkeypatch)
    assert not chain.night(log([3, 5000, *[1000] * 4]))
    assert "edges of relation 'bought' fell" in chain.night(log([3, 0, *[1000] * 5]))
    assert not chain.night(log([0, 0, *[1000] * 5]))


@pytest.mark.parametrize("is_sampled", [True, False])
@pytest.mark.parametrize(("start", "by_day"), [(2, False), (2, True), (2.3, False), (7, False), (7, True)])
def test_a_day_that_is_lost_in_the_midst_of_a_long_log_is_held(chain, monkeypatch, is_sampled, start, by_day):
    if is_sampled:
        sample_few(monkeypatch)
    open_days = (purchases(day, 400) for day in range(30) if day % 7 < 5)
    shoppers, products, days = map(np.concatenate, zip(*open_days, strict=True))
    rows = edges(shoppers, products, days // 1 if by_day else days)
    assert not chain.night(rows.filter(days < 29))
    assert "% of its rows" in chain.night(rows.filter((days < start) | (days >= start + 1)))
    assert not chain.night(rows)


@pytest.mark.parametrize("kept", ["an import", "a few rows of each day"])
def test_a_declared_window_may_roll_in_a_table_that_keeps_older_rows_too(chain, kept):
    shoppers, products, days = map(
        np.concatenate, zip(*(purchases(day, 200) for day in range(60)), strict=True)
    )
    stays = days < 3 if kept == "an import" else np.random.default_rng(0).random(len(days)) < 0.02
    for today in range(54, 60):
        rows = edges(shoppers, products, days).filter((stays | (days >= today - 20)) & (days < today))
        assert not chain.night(Table(rows, keep="20d"))


@pytest.mark.parametrize("stores", [1, 5])
@pytest.mark.parametrize("end", [0, 1])
def test_a_lost_day_is_held_though_one_end_has_only_a_few_nodes(chain, stores, end):
    *ends, days = map(np.concatenate, zip(*(purchases(day, 300) for day in range(15)), strict=True))
    ends[end] %= stores
    rows = edges(*ends, days)
    assert not chain.night(rows.filter(days < 14))
    assert "has lost 100% of its rows" in chain.night(rows.filter(days // 1 != 3))
    assert not chain.night(rows.filter(days >= 1))


@pytest.mark.parametrize("stores", [6, 9])
def test_a_lost_day_is_held_though_a_few_more_stores_have_since_opened(chain, stores):
    shoppers, products, days = map(
        np.concatenate, zip(*(purchases(day, 300) for day in range(15)), strict=True)
    )
    rows = edges(shoppers, products % np.where(days < 11, 5, stores), days)
    assert not chain.night(rows.filter(days < 14))
    assert "has lost 100% of its rows" in chain.night(rows.filter(days // 1 != 3))


def test_one_of_five_buyers_may_be_erased_though_two_old_days_were_theirs(chain):
    _, products, days = map(np.concatenate, zip(*(purchases(day, 60) for day in range(41)), strict=True))
    buyers = np.where(np.isin(days // 1, [5, 6]), 99, days.astype(np.int64) % 4)
    rows, orders = edges(buyers, products, days, relation="restocked"), log([300] * 41)
    assert not chain.night(log([300] * 40), rows.filter(days < 40))
    assert not chain.night(orders, rows.filter(buyers != 99))


@pytest.mark.parametrize("eve", [100, 40])
@pytest.mark.parametrize("lost", [3, 12])
def test_lost_days_are_held_however_few_days_are_kept_before_them(chain, lost, eve):
    assert not chain.night(log([100, 100, eve] + [100] * 87))
    assert "has lost 100% of its rows" in chain.night(log([100, 100, eve] + [0] * lost + [100] * (88 - lost)))


def test_an_old_day_that_comes_back_with_other_ids_at_both_ends_is_held(chain):
    shoppers, products, days = purchases(3, 300)
    assert not chain.night(log([300] * 14))
    wreck = [log([300] * 3 + [0] + [300] * 11), edges(shoppers + 1000, products + 1000, days)]
    assert "has lost 100% of its pairs" in chain.night(pa.concat_tables(wreck))


def test_an_erased_robot_may_have_had_all_the_rows_of_a_day(chain):
    robot = edges(np.full(300, 9999), *purchases(3, 300)[1:])
    assert not chain.night(pa.concat_tables([robot, log([300] * 3 + [0] + [300] * 16)]))
    assert not chain.night(log([300] * 3 + [0] + [300] * 17))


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


def held_days(nights, tmp_path, tables_on, days, promoted=(), feeds=()):
    """`tables_on` gives each table's rows by day. All are of one relation, and the `feeds` are one feed."""
    held = []
    for day in days:
        tables = [
            Table(
                pa.concat_tables(
                    edges(shoppers + 500 * place, products, times)
                    for shoppers, products, times in starmap(purchases, enumerate(rows_by_day))
                ),
                feed="web" if place in feeds else None,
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
    assert "table 2 seems to have stopped" in nights.ledger.run("n13").reason


def test_a_table_may_stop_between_two_runs_and_one_promotion_closes_it(nights, tmp_path):
    def tables(day):
        return [300] * day, [300] * min(day, 10)

    assert held_days(nights, tmp_path, tables, [8, 13, 14, 19], promoted=[13]) == [13]


@pytest.mark.parametrize(
    ("tables", "feeds"),
    [
        pytest.param(lambda day: ([300] * 9, [0] * 9 + [300] * (day - 9)), (0, 1), id="an archive"),
        pytest.param(lambda day: ([300] * 9, [0] * 8 + [15] + [300] * (day - 9)), (0, 1), id="and late rows"),
        pytest.param(
            lambda day: ([300] * day, [90] * 10, [0] * 10 + [90] * (day - 10)), (1, 2), id="a month"
        ),
        pytest.param(lambda day: ([300] * day, [300] * 4), (), id="closed long ago"),
        pytest.param(lambda day: ([300] * day, [300] * (day - 4)), (), id="always late"),
        pytest.param(lambda day: ([300] * day, [1] * 10), (), id="rare"),
    ],
)
def test_a_table_that_is_no_stopped_feed_holds_nothing(nights, tmp_path, tables, feeds):
    assert not held_days(nights, tmp_path, tables, range(10, 16), feeds=feeds)


@pytest.mark.parametrize(("tables", "room"), [(17, 1024), (60, 1024), (17, 4)])
def test_a_stopped_table_is_held_however_many_run_beside_it(nights, tmp_path, monkeypatch, tables, room):
    monkeypatch.setattr("graphquilt.pipeline.index.dated._MOST_LOGS", room)

    def tables_on(day):
        return [*[[30] * day] * (tables - 1), [300] * 10]

    assert held_days(nights, tmp_path, tables_on, [10, 12, 13]) == [13]
    assert f"table {tables} seems" in nights.ledger.run("n13").reason


def held_in_a_chain(nights, chain, tables_on, days, in_feed=0):
    """Here each run continues the current one. So many of the first tables are declared to be one feed."""
    held = []
    for day in days:
        current = chain.current
        tables = filter(len, tables_on(day))
        chain.night(*(Table(each, feed="web" if at < in_feed else None) for at, each in enumerate(tables)))
        run = nights.submit(f"n{day}", date=on(FIRST_DAY + day))
        is_held = nights.complete(run, figures(chain.latest).census) == "held"
        held += [day] * ("have stopped" in (nights.ledger.run(run.id).reason or ""))
        chain.current = current if is_held else chain.latest
    return held


def test_a_stopped_table_is_held_beside_one_that_grows_and_has_a_short_window(nights, chain):
    def tables(day):
        small = log([0] * (day - 4) + ([30] * 10 + [300] * 9)[day - 4 : day])
        return log([300] * min(day, 10)), small

    assert held_in_a_chain(nights, chain, tables, range(9, 15)) == [13, 14]


@pytest.mark.parametrize("is_sampled", [True, False])
@pytest.mark.parametrize("run_on", [range(7, 17), [5, 8, 11]], ids=["nightly", "with missed nights"])
def test_open_orders_may_stay_behind_when_rows_move_to_an_archive(
    nights, chain, monkeypatch, is_sampled, run_on
):
    if is_sampled:
        sample_few(monkeypatch)

    def tables(day):
        rows = log([300] * day)
        is_live = np.arange(len(rows)) >= 300 * (12 if day > 12 else 7 if day > 7 else 3)
        is_live[[900, 1300]] = day < 15, True
        return rows.filter(~is_live), rows.filter(is_live)

    assert not held_in_a_chain(nights, chain, tables, run_on, in_feed=2)


@pytest.mark.parametrize(
    "kept_from",
    [lambda day: day - 2, lambda day: day - 1, lambda day: (day - 6) // 7 * 7 + 5],
    ids=["two days stay", "one day stays", "weekly"],
)
def test_a_live_table_goes_on_from_its_archive_and_not_from_another_feed(nights, chain, kept_from):
    def tables(day):
        web, start = log([300] * day), 300 * kept_from(day)
        app = [edges(*purchases(each, 301)) for each in range(min(day, 10))]
        return web[:start], web[start:], pa.concat_tables(app)

    assert held_in_a_chain(nights, chain, tables, range(7, 15), in_feed=2) == [13, 14]


def test_a_feed_may_get_a_new_live_table(nights, chain):
    def tables(day):
        last = log([0] * min(day - 1, 9) + [300])
        archived = [300 * (each != min(day - 1, 9)) for each in range(day - 1)]
        return log(archived), last, *[log([0] * (day - 1) + [300])] * (day > 10)

    assert not held_in_a_chain(nights, chain, tables, range(8, 15), in_feed=3)


def test_an_archive_may_take_a_weeks_rows_in_another_form(chain):
    def tables(day):
        start = (day - 1) // 7 * 7
        by_day = [edges(*purchases(each, 300)[:2], np.full(300, each)) for each in range(start)]
        return pa.concat_tables(by_day), log([0] * start + [300] * (day - start))

    for day in range(13, 20):
        assert not chain.night(*(Table(each, feed="web") for each in tables(day)))


@pytest.mark.parametrize("layout", ["an archive", "a table a week", "the newest first"])
def test_a_feeds_tables_may_be_kept_by_arrival_though_rows_come_days_late(nights, chain, layout):
    rows = log([300] * 19)
    days = rows["time"].to_numpy().astype(np.int64) // DAY - FIRST_DAY
    arrives = days + np.random.default_rng(0).choice(5, len(days), p=[0.92, *[0.02] * 4])

    def tables(day):
        week = (day - 1) // 7
        places = arrives // 7 == week if layout == "an archive" else arrives // 7
        each = [rows.filter((arrives < day) & (places == place)) for place in range(3)]
        return each[::-1] if layout == "the newest first" else each

    assert not held_in_a_chain(nights, chain, tables, range(6, 20), in_feed=3)


@pytest.mark.parametrize(
    ("before", "after"),
    [(150, 750), (30, 300), (2, 300), (0, 10)],
    ids=["a sale", "in a small table", "in a tiny one", "a small new table"],
)
def test_a_stopped_table_is_held_though_another_gains_more_rows(nights, tmp_path, before, after):
    def tables(day):
        return [300] * 10, [before] * 10 + [after] * (day - 10)

    assert held_days(nights, tmp_path, tables, range(10, 15)) == [13, 14]


@pytest.mark.parametrize("days", [1, 2])
def test_rows_that_are_dated_too_late_are_held_in_a_short_log_with_no_full_new_day(chain, days):
    assert not chain.night(log([4000] * days))
    assert "are their times wrong" in chain.night(log([4000] * days + [120] * 5))


def test_ordinary_days_after_an_import_are_a_wrecks_very_rows_and_one_promotion_settles_it(chain):
    assert not chain.night(log([15_000]))
    shoppers, products, days = map(
        np.concatenate, zip(*(purchases(day, 1000) for day in range(1, 6)), strict=True)
    )
    true_days, mistakes = 1 + days % 1, np.arange(5).repeat(1000)
    wreck = pa.concat_tables([log([15_000]), edges(shoppers, products, true_days + mistakes)])
    assert wreck.equals(log([15_000, *[1000] * 5]))
    assert "as after an import, promote" in chain.night(wreck)
    chain.promote()
    assert not chain.night(log([15_000, *[1000] * 9]))


def test_two_ordinary_days_after_an_import_show_what_is_usual(chain):
    for days in (0, 2, 7):
        assert not chain.night(log([15_000, *[1000] * days]))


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


def test_a_shuffled_newest_day_is_held_though_it_is_a_small_part_of_the_log(chain):
    *old, sound, last = (edges(*purchases(day, 2000, shoppers=5000)) for day in range(30))
    how = {"holdout_share": 0.01}
    assert not chain.night(pa.concat_tables(old), holdout_share=0.01)
    assert not chain.night(pa.concat_tables([*old, sound]), **how)
    wreck = pa.concat_tables([*old, sound, shuffled(last, share=1)])
    assert "recall on the newest edges fell" in chain.night(wreck, **how)
    assert not chain.night(pa.concat_tables([*old, sound, last]), **how)


def test_a_shuffled_day_is_held_in_a_shop_too_small_to_score_its_newest_edges(chain):
    assert not chain.night(log([200] * 40))
    assert not chain.night(sound := log([200] * 41))
    assert figures(chain.latest).holdout.newest.edges < 20
    shoppers, products, times = purchases(41, 200)
    wreck = shuffled(last := edges(shoppers, products, times), share=1)
    assert "fit their sources no better" in chain.night(pa.concat_tables([sound, wreck]))
    robot = edges(np.full(400, 7), np.arange(400), np.full(400, 41.999))
    assert not chain.night(pa.concat_tables([sound, last, robot]))


@pytest.mark.parametrize("idle", [1, 2])
def test_runs_without_new_rows_hand_on_the_lead_that_a_shuffled_day_must_match(nights, idle):
    def night(run_id, day, lead=None):
        leads = {} if lead is None else {"bought": Foreseen(edges=150, lead=lead, standard_error=0.02)}
        return nights.complete(nights.submit(run_id), feeds(day, day).model_copy(update={"foreseen": leads}))

    assert night("n5", 5, lead=0.4) == "published"
    for hour in range(1, idle + 1):
        assert night(f"r{hour}", 5) == "published"
    assert night("wreck", 6, lead=0.01) == "held"
    assert "fell from 0.400 to 0.010" in nights.ledger.run("wreck").reason
    assert night("n6", 6, lead=0.35) == "published"


def test_a_small_type_of_a_large_relation_may_leave_with_its_window(chain, monkeypatch):
    sample_few(monkeypatch)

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


@pytest.mark.parametrize("rows", [20, 600])
def test_so_is_one_without_times(chain, monkeypatch, rows):
    monkeypatch.setattr("graphquilt.pipeline.index.distinct._SAMPLED_ROWS", 300)
    orders, refunds = (
        edges(*purchases(0, 20_000)[:2]),
        edges(*purchases(4, 2 * rows)[:2], relation="refunded"),
    )
    assert not chain.night(orders, refunds[:rows])
    twice = pa.concat_tables([refunds[:rows]] * 2)
    assert "'refunded' repeat each other" in chain.night(orders, twice)
    assert not chain.night(orders, refunds)


def home_stores(stores):
    return edges(np.arange(len(stores)), stores, relation="shops_at", types=("shopper", "store"))


@pytest.mark.parametrize(("stores", "hub"), [(25, 99), (25, 0), (3, 99)])
def test_a_false_hub_is_held_though_it_takes_from_other_hubs(chain, stores, hub):
    orders, sound = edges(*purchases(0, 20_000, shoppers=4000)[:2]), np.arange(4000) % stores
    assert not chain.night(orders, home_stores(sound))
    wreck = home_stores(np.where(np.arange(4000) < 800, hub, sound))
    assert "a few nodes have gained" in chain.night(orders, wreck)


def test_a_states_rows_may_move_between_values_but_a_false_hub_is_held_there_too(chain):
    orders, draw = edges(*purchases(0, 20_000, shoppers=4000)[:2]), np.random.default_rng(0).random(4000)

    def night(*bounds):
        return chain.night(orders, Table(home_stores(np.digitize(draw, bounds)), kind="state"))

    assert not night(0.5, 0.85, 0.97)
    for wreck in [(0.5, 0.7, 0.8), (0.5, 0.7, 0.8, 0.85), (0.9, 0.95, 0.97), (0.7, 0.85, 0.97)]:
        assert "a few nodes have gained" in night(*wreck)
    assert "give the relation a max_turnover" in night(0.62, 0.85, 0.97)
    chain.limits = CheckSettings(max_turnover={"shops_at": 0.2})
    assert not night(0.62, 0.85, 0.97)


def test_closing_a_few_stores_makes_no_hub_of_the_others(chain):
    orders, stores = edges(*purchases(0, 30_000, shoppers=12_000)[:2]), np.arange(12_000) % 60
    assert not chain.night(orders, home_stores(stores))
    assert not chain.night(orders, home_stores(stores).filter(stores >= 6))


def test_a_deal_of_the_day_is_held_like_a_broken_join_until_it_is_declared(chain):
    def rows(day):
        shoppers, products, days = purchases(day, 4000)
        return edges(shoppers, np.where(np.arange(4000) % 3, products, 1000 + day), days)

    windows = [pa.concat_tables(map(rows, range(first, first + 3))) for first in range(3)]
    assert not chain.night(windows[0])
    assert "give the relation a max_turnover" in chain.night(windows[1])
    chain.limits = CheckSettings(max_turnover={"bought": 0.2})
    assert chain.held(windows[1:2], windows[2:]) == [False, False]


def test_a_window_of_one_day_may_have_a_declared_deal_each_day_but_no_larger_one_and_no_second(chain):
    def rows(day, *shares):
        shoppers, products, days = purchases(day, 8000)
        for place, share in enumerate(shares):
            products[place :: round(1 / share)] = 10 * day + place
        return edges(shoppers, products, days)

    assert not chain.night(rows(0, 0.1))
    assert "a few nodes have gained" in chain.night(rows(1, 0.1))
    chain.limits = CheckSettings(max_turnover={"bought": 0.1})
    for day in (1, 2):
        assert not chain.night(rows(day, 0.1))
    assert "a few nodes have gained" in chain.night(rows(3, 0.2))
    assert "a few nodes have gained" in chain.night(rows(3, 0.1, 0.1))


def test_noise_among_a_few_nodes_is_held(chain):
    sound = edges(*purchases(0, 80_000, shoppers=14_000)[:2])
    assert not chain.night(
        pa.concat_tables([sound, edges(*purchases(1, 25_000, 220)[:2])]), holdout_share=0.01
    )
    noise = edges(*np.random.default_rng(0).integers(220, size=(2, 25_000)))
    assert "recall on held-out edges fell" in chain.night(
        pa.concat_tables([sound, noise]), holdout_share=0.01
    )
    assert chain.latest.spec.continuation == "full"


def test_a_market_that_came_in_small_parts_holds_no_night(chain):
    tables = [edges(*purchases(0, 40_000, shoppers=8000)[:2])]
    assert not chain.night(*tables, holdout_share=0.01)
    for hour in range(1, 4):
        tables.append(edges(*10**6 * hour + np.random.default_rng(hour).integers(200, size=(2, 4000))))
        assert not chain.night(*tables, holdout_share=0.01)
    assert not chain.night(*tables, holdout_share=0.01)


@pytest.mark.parametrize("late", [(np.full(40, 7), np.arange(40)), (np.arange(3), np.arange(3))])
def test_a_day_may_leave_before_an_older_late_basket_only_if_that_is_declared(chain, late):
    basket = edges(*late, np.full(len(late[0]), -0.5))
    assert not chain.night(pa.concat_tables([basket, log([5000, *[1000] * 4])]))
    tonight = pa.concat_tables([basket, log([0, *[1000] * 5])])
    assert "give the table a keep, or give --window" in chain.night(tonight)
    last = chain.current
    for declared in (since(1, tonight), Table(tonight, keep="5d")):
        chain.current = last
        assert not chain.night(declared)


@pytest.mark.parametrize("baskets", [1, 3])
def test_late_rows_at_the_end_of_a_log_that_only_grows_excuse_no_lost_day_at_its_start(chain, baskets):
    late = edges(np.arange(20), np.arange(20), np.full(20, 3.5))
    assert not chain.night(log([baskets, 5000, *[1000] * 3]))
    assert not chain.night(pa.concat_tables([late, log([baskets, 5000, *[1000] * 4])]))
    assert "'bought' fell" in chain.night(pa.concat_tables([late, log([baskets, 0, *[1000] * 5])]))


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


def test_a_day_that_keeps_only_a_few_of_its_rows_is_held(chain):
    def night(*rows_by_day):
        days = (edges(*purchases(day, 300)[:2], np.full(300, day)) for day in range(21))
        return chain.night(pa.concat_tables(day[:rows] for day, rows in zip(days, rows_by_day, strict=False)))

    assert not night(*[300] * 20)
    assert "has lost 98% of its rows" in night(300, 300, 300, 5, *[300] * 17)


@pytest.mark.parametrize(("days", "is_held"), [(27, True), (30, False), (31, False)])
def test_older_edges_are_held_though_the_current_run_is_of_0_3_and_recorded_no_end(
    nights, chain, days, is_held
):
    chain.night(log([100] * 30))
    counts = figures(chain.latest).census
    nights.complete(
        nights.submit("old"), FULL.model_copy(update={"nodes": counts.nodes, "edges": counts.edges})
    )
    chain.night(log([100] * days))
    tonight = figures(chain.latest).census.model_copy(update={"overlaps": {}})
    assert (nights.complete(nights.submit("new"), tonight) == "held") == is_held
    assert ("older than one that run old has seen" in (nights.ledger.run("new").reason or "")) == is_held


@pytest.mark.parametrize(("turnover", "is_held"), [(0.01, True), (0.2, False), (1, False)])
def test_a_state_of_many_values_may_move_as_many_rows_to_one_as_is_declared(tmp_path, turnover, is_held):
    chain = Chain(tmp_path, max_turnover={"shops_at": turnover})
    orders, stores = edges(*purchases(0, 20_000, shoppers=4000)[:2]), np.arange(4000) % 200
    assert not chain.night(orders, Table(home_stores(stores), kind="state"))
    moved = Table(home_stores(np.where(np.arange(4000) < 480, 0, stores)), kind="state")
    assert ("a few nodes have gained" in chain.night(orders, moved)) == is_held
