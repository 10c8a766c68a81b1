"""A night is held if a day that should be kept has gone, if a day comes twice, or if a feed has stopped."""

import tracemalloc
from itertools import count

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt import Table
from graphquilt.errors import HeldError, UsageError
from graphquilt.method.recency import DAY
from support.inprocess import run
from support.nights import shuffled
from tests.earlier_homes import command
from tests.earlier_releases import Release
from tests.runs.chain import Chain
from tests.runs.test_wrecks_and_sound_changes import FIRST_DAY, edges, log, purchases


class Shop:
    def __init__(self, home):
        self.home, self.ids, self.last = home, count(), None

    def night(self, *tables, day=None, hour=None, **options):
        """Why it is held, or an empty string. Its `day` is the last that it has."""
        self.last = f"n{next(self.ids)}"
        date = None if day is None else str(np.datetime64(FIRST_DAY + day, "D"))
        if hour is not None:
            date = str(np.datetime64(24 * (FIRST_DAY + day) + hour, "h").astype("M8[m]"))
        try:
            graphquilt.embed(
                list(tables),
                home=self.home,
                run_id=self.last,
                date=date,
                workers=1,
                progress=False,
                **options,
            ).close()
        except HeldError as error:
            return str(error)
        with graphquilt.open(self.home) as run:
            assert run.id == self.last
        return ""

    def promote(self):
        command(self.home, "promote", self.last)

    def declare(self, checks):
        (self.home / "graphquilt.toml").write_text(f"[checks]\n{checks}")


@pytest.fixture
def shop(tmp_path):
    return Shop(tmp_path / "home")


def joined(*tables):
    return pa.concat_tables(tables)


def rows_of(days, rows=300):
    return list(map(np.concatenate, zip(*(purchases(day, rows) for day in days), strict=True)))


LATE = edges(np.arange(20), np.arange(20), np.full(20, 4.5))


def few_stores_at_first(is_kept):
    shoppers, _, days = rows_of(range(15))
    return edges(shoppers, np.arange(len(days)) % np.where(days < 3, 4, 28), days).filter(is_kept(days))


def among_many_relations(lost):
    small = [edges(*purchases(day, 20), relation="returned") for day in range(6) if day != lost]
    return joined(*small, *(edges(*rows_of(range(6), 25), relation=f"r{at}") for at in range(300)))


LOST_DAYS = {
    "after one basket in a rolling lake": lambda: (
        log([1000, 1, 5000, *[1000] * 3]),
        joined(LATE, log([0, 1, 5000, *[1000] * 4])),
        joined(LATE, log([0, 1, 0, *[1000] * 5])),
    ),
    "after a quiet day": lambda: (log([300, 300, 0, 4, *[300] * 11]), log([300, 300, 0, 4, 0, *[300] * 11])),
    "after a day of few stores": lambda: (
        few_stores_at_first(lambda days: days < 14),
        few_stores_at_first(lambda days: days // 1 != 3),
    ),
    "many, after a thin day": lambda: (
        log([300, 300, 30] + [300] * 87),
        log([300, 300, 30] + [0] * 12 + [300] * 76),
    ),
    "in the smallest of many relations": lambda: (among_many_relations(None), among_many_relations(3)),
    "two, for one new": lambda: (log([300] * 20), log([0, 0] + [300] * 19)),
}


@pytest.mark.parametrize("nights", LOST_DAYS.values(), ids=LOST_DAYS)
def test_a_lost_day_is_held(shop, nights):
    *sound, wreck = nights()
    assert not any(map(shop.night, sound))
    assert "has lost 100% of its rows" in shop.night(wreck)


def test_a_day_of_a_large_log_may_lose_a_few_of_its_pairs_but_not_a_fifth(shop):
    shoppers, products, days = rows_of(range(6), 6000)
    draws = np.where(days // 1 == 1, (shoppers * 31 + products) % 101 / 101, 1)
    assert not shop.night(rows := edges(shoppers, products, days))
    assert "% of its pairs of relation 'bought' of 2023-12-10" in shop.night(rows.filter(draws > 0.2))
    assert not shop.night(rows.filter(draws > 0.04))


def test_days_that_each_lose_a_sixth_do_not_explain_each_other(shop):
    shoppers, products, days = rows_of(range(21), 240)
    rows = edges(shoppers, products, days)
    assert not shop.night(rows.filter(days < 20))
    assert "% of its pairs" in shop.night(rows.filter((days >= 11) | (np.arange(len(days)) % 6 > 0)))


def test_a_small_table_beside_hundreds_of_splits_may_not_lose_its_last_hours(tmp_path, monkeypatch):
    *ends, days = rows_of(range(70), 100)
    small = edges(*ends, days, relation="returned")
    large = joined(*[log([0] * 60 + [70] * 10)] * 3)
    chain = Chain(tmp_path)
    monkeypatch.setattr("graphquilt.checks.counts._KEYS_OF_ALL_SPLITS", 1 << 11)  # As if they were hundreds.
    assert not chain.night(large, small)
    assert "is it an old copy" in chain.night(large, small.filter(days < 69.75))


def test_files_that_mix_many_days_get_the_same_verdicts_kept_or_read_again(shop, tmp_path):
    """The small tasks make several shards, each of which merges the counts of some days."""
    *ends, days = rows_of(range(41), 120)
    rows, parts = edges(*ends, days), np.arange(len(days)) % 6

    def night(is_kept, **options):
        for part in range(6):
            pq.write_table(rows.filter((parts == part) & is_kept), tmp_path / f"{part}.parquet")
        return shop.night(*(Table(tmp_path / f"{part}.parquet", feed="web") for part in range(6)), **options)

    shop.home.mkdir()
    (shop.home / "graphquilt.toml").write_text("[run]\ntask_memory_gib = 0.0003")
    assert not night(days < 40)
    wreck = (days < 40) & ((days // 1 != 9) | (parts > 1))
    for reread in (False, True):
        assert "has lost 33% of its pairs of relation 'bought' of 2023-12-18" in night(wreck, reread=reread)
    assert not night((days < 40) | (parts < 2))


def test_a_few_nodes_may_be_hubs_of_a_thousand_relations(tmp_path):
    def graph(today):
        rows = [edges(*rows_of(range(today), 3), relation="")] * 1000
        names = pa.array(np.arange(1000).astype(str).repeat(3 * today))
        return joined(*rows).drop_columns("relation").append_column("relation", names)

    chain = Chain(tmp_path)
    assert not chain.night(graph(2))
    spec = chain.latest.spec.model_copy(update={"previous": chain.current.manifest})
    tracemalloc.start()
    try:
        run(spec, chain.blobs, until="number")
        assert tracemalloc.get_traced_memory()[1] < 100e6
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(
    ("keep", "is_held"), [("forever", True), ("14d", True), ("13d", False), ("5d", False)]
)
def test_a_day_may_leave_only_once_it_is_older_than_its_tables_keep(shop, keep, is_held):
    assert not shop.night(log([300] * 13))
    tonight = log([0] * (9 if keep == "5d" else 1) + [300] * (5 if keep == "5d" else 13))
    assert bool(shop.night(Table(tonight, keep=keep))) == is_held


def test_a_keep_counts_back_from_the_runs_date_while_the_shop_is_closed(shop):
    assert not shop.night(Table(log([300] * 7), keep="7d"), day=6)
    assert not shop.night(Table(log([0, 0] + [300] * 5), keep="7d"), day=8)


@pytest.mark.parametrize("by_day", [False, True])
def test_hourly_refreshes_may_not_each_lose_the_oldest_day(shop, by_day):
    *ends, days = rows_of(range(12))

    def refresh(first, hour):
        rows = edges(*ends, days // 1 if by_day else days).filter((days >= first) & (days < 10 + hour / 24))
        return shop.night(rows, day=10, hour=hour, incremental=hour > 1)

    assert not any(refresh(*each) for each in [(0, 1), (1, 3)])
    assert "give the table a keep" in refresh(2, 4)
    assert not any(refresh(*each) for each in [(1.4, 7), (1.7, 12)] * (not by_day) + [(2, 26)])


def test_a_lake_that_goes_by_arrival_rolls_after_one_promotion(shop):
    shoppers, products, days = rows_of(range(14))
    arrives = days // 1 + 3 * (shoppers % 20 == 0)

    def lake(today):
        return edges(shoppers, products, days).filter((arrives <= today) & (arrives > today - 7))

    late_basket = edges(np.full(9, 7), np.arange(9), np.full(9, 1.5))
    assert not shop.night(joined(late_basket, lake(9).filter(pa.array(lake(9)["src"].to_numpy() % 20 > 0))))
    assert "give the table a keep" in shop.night(joined(late_basket, lake(10)))
    shop.promote()
    assert not shop.night(joined(late_basket, lake(11)))
    assert not shop.night(lake(12))


def test_a_day_that_leaves_a_live_table_must_reach_the_archive_of_its_feed(shop):
    def tables(archived, live, today):
        days = [300] * archived, [0] * live + [300] * (today - live)
        return (Table(log(each), feed="web") for each in days)

    assert not shop.night(*tables(8, 8, 10))
    assert "feed 'web'" in shop.night(*tables(8, 9, 11))
    assert not shop.night(*tables(9, 9, 11))


def test_an_old_days_times_may_be_cut_to_the_hour(shop):
    shoppers, products, days = purchases(3, 300)
    assert not shop.night(log([300] * 14))
    assert not shop.night(
        joined(log([300] * 3 + [0] + [300] * 11), edges(shoppers, products, days * 24 // 1 / 24))
    )


@pytest.mark.parametrize(("by_day", "hours"), [(True, 9), (False, 1), (False, -1)])
def test_a_log_whose_times_all_move_within_their_days_needs_a_promotion(shop, by_day, hours):
    def until(today, hours):
        *ends, days = rows_of(range(today))
        return edges(*ends, (days // 1 if by_day else days // 1 + 0.3 + days % 1 / 3) + hours / 24)

    assert not shop.night(until(14, 0))
    assert "has its time zone changed" in shop.night(until(15, hours))
    shop.promote()
    assert not shop.night(until(16, hours))


def test_a_whole_log_may_be_cut_to_the_day_and_each_day_may_be_stamped_again_once(shop):
    def until(today, hour_of_the_last):
        *ends, days = rows_of(range(today - 2 - (today == 3), today))
        return edges(*ends, days // 1 + (days >= today - 1) * hour_of_the_last / 24)

    assert not shop.night(edges(*rows_of(range(2))))
    for night in (3, 0), (4, 9), (5, 9), (6, 9):
        assert not shop.night(until(*night))


@pytest.mark.parametrize("by_day", [False, True], ids=["by the second", "by the day"])
@pytest.mark.parametrize(
    ("since", "until", "copies"),
    [(3, 4, 2), (3, 4, 3), (28, 29.2, 2), (29, 29.2, 2), (30, 31, 2)],
    ids=["an old day", "thrice", "two days", "the hours that the last run had", "the new day"],
)
def test_a_day_that_is_loaded_again_with_the_same_times_is_held(shop, by_day, since, until, copies):
    *ends, days = rows_of(range(31))
    rows = edges(*ends, days // 1 if by_day else days)
    assert not shop.night(rows.filter(days < 29.2))
    again = [rows.filter((since <= days) & (days < until))] * (copies - 1)
    assert f"are there {copies} times over (max_repeated" in shop.night(joined(rows, *again))
    assert not shop.night(rows)


def test_a_day_that_was_loaded_twice_and_promoted_holds_no_later_night(shop):
    again = log([0, 0, 3000])
    assert not shop.night(log([3000] * 12))
    assert "of 2023-12-11 are there 2 times" in shop.night(joined(log([3000] * 13), again))
    shop.promote()
    assert not shop.night(joined(log([3000] * 14), again))


def test_a_day_that_comes_again_in_another_table_is_held(shop):
    assert not shop.night(log([1000] * 12))
    assert "of 2023-12-11 are there 2 times" in shop.night(log([1000] * 13), log([0, 0, 1000]))


def test_a_day_that_is_loaded_eleven_times_is_held(shop):
    assert not shop.night(log([50] * 60))
    assert "are there 11 times" in shop.night(joined(log([50] * 61), *[log([0, 0, 50])] * 10))


def test_a_day_is_held_for_coming_again_in_a_log_that_writes_each_row_twice(shop):
    assert not shop.night(joined(*[log([500] * 12)] * 2))
    sound = joined(*[log([500] * 13)] * 2)
    assert "of 2023-12-11 are there 2 times" in shop.night(joined(sound, *[log([0, 0, 500])] * 2))
    assert not shop.night(sound)


def test_a_log_that_begins_to_write_each_row_twice_is_believed_after_two_days(shop):
    def until(today):
        return joined(log([500] * today), log([0] * 12 + [500] * (today - 12)))

    assert not shop.night(log([500] * 12))
    for today in 13, 14:
        assert "are there 2 times" in shop.night(until(today))
        shop.promote()
    assert not shop.night(until(15))


@pytest.mark.parametrize(
    "twice", [False, True], ids=["to the minute", "to the day, of pairs that come twice"]
)
def test_a_weekly_archive_may_round_its_times_in_a_short_window(shop, twice):
    shoppers, products, days = purchases(0, 1600)
    days, unit = days * 16, DAY if twice else 60
    if twice:
        shoppers, products = np.tile(shoppers, 2), np.tile(products, 2)
        days = np.concatenate([(days + days // 1 + half) / 2 for half in (0, 1)])
    rounded = (days * DAY // unit * unit + 0.5) / DAY
    for today, archived in (13, 4), (14, 6 if twice else 13):
        kept, is_old = (today - 10 <= days) & (days < today), days < archived
        archive = edges(shoppers, products, rounded).filter(kept & is_old)
        live = edges(shoppers, products, days).filter(kept & ~is_old)
        assert not shop.night(Table(archive, feed="orders"), Table(live, feed="orders"))


@pytest.mark.parametrize("copies", [1, 2], ids=["once", "each always twice"])
def test_rows_may_recur_within_their_day_as_a_log_fills_up(tmp_path, copies):
    """There are few pairs, and only dates. So most rows come again, and some late ones come twice."""
    chain, random = Chain(tmp_path), np.random.default_rng(0)
    shoppers, days = random.integers(20, size=4000), np.sort(random.random(4000)) * 40
    rows = edges(shoppers, shoppers + 20 * random.integers(3, size=4000), days // 1)
    late = edges(np.arange(20), 100 + np.arange(20), np.full(20, 30))
    for now in 36.3, 36.6, 37, 38.5, 40:
        assert not chain.night(joined(*[rows.filter(days < now), *[late] * 2 * (now > 37)] * copies))


@pytest.mark.parametrize("beside", [0, 1000], ids=["alone", "beside the day's own rows"])
def test_a_day_that_is_loaded_again_with_later_times_is_held(shop, beside):
    shoppers, products, days = purchases(13, 1000)
    assert not shop.night(log([1000] * 14))
    tonight = joined(log([1000] * 14 + [beside]), edges(shoppers, products, days + 1))
    assert "of the pairs of 2023-12-22 (max_repeated" in shop.night(tonight)
    shop.declare("max_repeated = 1")
    assert not shop.night(tonight)


def test_the_same_pairs_may_come_every_week(shop):
    def until(today):
        return joined(*(edges(*purchases(day % 7, 100)[:2], np.full(100, day)) for day in range(today)))

    assert not shop.night(until(15))
    assert not shop.night(until(16))


def app(days):
    return joined(*(edges(*purchases(day, 301)) for day in days))


def by_the_day(days):
    return joined(*(edges(*purchases(day, 300)[:2], np.full(300, day)) for day in days))


def both_with_archives(day):
    web, stopped = log([300] * day), app(range(10))
    is_old = np.arange(len(stopped)) < 301 * min(day - 2, 9)
    is_old[[400, 900]] = False  # These orders are still open.
    return web[:-600], web[-600:], stopped.filter(is_old), stopped.filter(~is_old)


STOPPED = {
    "as a new table begins": lambda day: (
        log([300] * day),
        app(range(10)),
        *[log([0] * 10 + [90] * 3)] * (day > 10),
    ),
    "beside an archive in another form": lambda day: (
        by_the_day(range(day - 2)),
        log([0] * (day - 2) + [300] * 2),
        app(range(10)),
    ),
    "with an archive of its own": both_with_archives,
}


@pytest.mark.parametrize("tables", STOPPED.values(), ids=STOPPED)
def test_a_stopped_feed_is_held(shop, tables):
    assert not shop.night(*tables(10), day=9)
    assert "seems to have stopped" in shop.night(*tables(13), day=12)


def test_a_table_that_is_declared_closed_need_gain_no_rows(shop):
    assert not shop.night(log([300] * 10), app(range(10)), day=9)
    assert "give it closed = true" in shop.night(log([300] * 13), app(range(10)), day=12)
    assert not shop.night(log([300] * 13), Table(app(range(10)), closed=True), day=12)


def next_month(day):
    return app(range(10)), log([0] * 7 + [1, 0, 0] + [300] * (day - 10))


def in_delivery(day):
    *ends, days = rows_of(range(day + 4))
    is_delivered = days + 1 + ends[0] % 96 / 24 < 14
    return edges(*ends, days).filter(is_delivered), edges(*ends, days).filter(~is_delivered)


@pytest.mark.parametrize("tables", [next_month, in_delivery])
def test_one_table_of_a_feed_may_go_on_from_another(shop, tables):
    assert not shop.night(*tables(10))
    assert "give both the same feed" in shop.night(*tables(13))
    assert not shop.night(*(Table(each, feed="web") for each in tables(13)))


def test_to_declare_a_feed_does_not_hide_that_it_has_stopped(shop):
    assert not shop.night(log([300] * 10), app(range(5)), app(range(5, 10)))
    tables = (Table(app(days), feed="app") for days in (range(5), range(5, 10)))
    assert "feed 'app' seems to have stopped" in shop.night(log([300] * 13), *tables)


@pytest.mark.parametrize(
    ("declared", "message"),
    [
        ([{"keep": "a week"}], "keep: expected a duration"),
        ([{"keep": "7d", "kind": "state"}], "only a log of edges"),
        ([{"closed": "yes"}], "true or false"),
        ([{"feed": ""}], "feed of 1 to 60"),
        ([{"feed": "web", "keep": "7d"}, {"feed": "web", "keep": "8d"}], "differ in their keep"),
    ],
)
def test_a_wrong_declaration_is_refused(shop, declared, message):
    with pytest.raises(UsageError, match=message):
        shop.night(*(Table(log([10]), **each) for each in declared))


def test_declarations_are_read_from_a_file_and_a_keep_needs_its_unit(shop, tmp_path):
    def night(rows_by_day, keep):
        pq.write_table(log(rows_by_day), tmp_path / "orders.parquet")
        (tmp_path / "graph.toml").write_text(f'[[table]]\nsource = "orders.parquet"\nkeep = {keep}')
        graphquilt.embed(tmp_path / "graph.toml", home=shop.home, workers=1, progress=False).close()

    with pytest.raises(UsageError, match="keep: expected a duration"):
        night([300] * 12, 9)
    night([300] * 12, '"9d"')
    night([0] * 4 + [300] * 9, '"9d"')


def test_a_small_shops_second_night_is_held_if_its_newest_day_is_shuffled(shop):
    assert not shop.night(log([200] * 8))
    wreck = joined(log([200] * 8), shuffled(edges(*purchases(8, 200)), share=1))
    assert "fit their sources no better" in shop.night(wreck)
    assert not shop.night(log([200] * 9))


def test_a_shop_with_two_dozen_customers_a_day_pools_its_days(shop):
    past = edges(*purchases(0, 4000)[:2], np.linspace(0, 100, 4000, endpoint=False))
    days = [edges(*purchases(day, 24)) for day in range(100, 108)]
    assert not any(shop.night(joined(past, *days[:new])) for new in range(5))
    wrecks = [shuffled(day, share=1) for day in days[4:6]]
    reasons = [shop.night(joined(past, *days[:4], *wrecks[:new])) for new in (1, 2)]
    assert "fit their sources no better" in reasons[-1]


def baskets(day, count, size, groups=range(20)):
    """Each shopper keeps to one group of products, as in `purchases`."""
    random = np.random.default_rng(day)
    shoppers = random.choice([each for each in range(500) if each % 20 in groups], count, replace=False)
    shoppers = shoppers.repeat(size)
    products = random.integers(20, size=len(shoppers)) * 20 + shoppers % 20
    return edges(shoppers, products, np.full(len(shoppers), day + 0.5))


@pytest.mark.parametrize("is_second_night", [False, True], ids=["after a lead", "on the second night"])
@pytest.mark.parametrize(("count", "size"), [(11, 20), (7, 20), (18, 1), (36, 1)])
def test_a_shuffled_day_of_a_few_baskets_is_held(shop, count, size, is_second_night):
    past, last = log([300] * 20), baskets(20, 30, 20)
    assert is_second_night or not shop.night(past)
    assert not shop.night(past := joined(past, last))
    today = baskets(21, count, size)
    assert "fit their sources no better" in shop.night(joined(past, shuffled(today, share=1)))
    assert not shop.night(joined(past, today))


@pytest.mark.parametrize("tastes", [(3, 4), (7, 15), (0, 19)])
def test_a_shuffled_day_of_two_large_baskets_is_held(shop, tastes):
    assert not shop.night(past := log([300] * 20))
    assert not shop.night(past := joined(past, baskets(20, 30, 20)))
    today = joined(*(baskets(21, 1, 40, groups=[taste]) for taste in tastes))
    assert "fit their sources no better" in shop.night(joined(past, shuffled(today, share=1)))
    assert not shop.night(joined(past, today))


@pytest.mark.parametrize("count", [2, 3, 8])
def test_a_few_customers_of_one_taste_lead_by_nothing_and_pass(shop, count):
    days = [log([300] * 20), baskets(20, 30, 20), baskets(21, count, 20, groups=[3])]
    assert not any(shop.night(joined(*days[:nights])) for nights in (1, 2, 3))


def test_a_log_without_habits_needs_one_promotion(shop):
    def until(today):
        return joined(*(shuffled(edges(*purchases(day, 600)), share=1) for day in range(today)))

    assert not shop.night(until(8))
    assert "one promote settles that" in shop.night(until(9))
    shop.promote()
    assert not shop.night(until(10))


@pytest.mark.parametrize("rows", [300, 3000], ids=["all sampled", "a part sampled"])
def test_the_first_night_after_0_5_is_checked_by_its_sample(shop, tmp_path, rows):
    pq.write_table(log([5 * rows] + [rows] * 9), tmp_path / "edges.parquet")
    assert Release("0.5", tmp_path).command(shop.home, "run", tmp_path / "edges.parquet")[0] == 0
    assert "has lost 100% of its rows" in shop.night(log([0, rows, 0] + [rows] * 8))
    assert not shop.night(log([0] + [rows] * 10))


def test_a_thin_day_that_an_erasure_empties_hides_no_other_days_loss(shop, tmp_path):
    days = [edges(*purchases(day, 1000)) for day in range(12)]
    guests = 1000 + np.arange(20).repeat(3)
    days[5] = edges(guests, np.arange(60), np.full(60, 5.5))
    assert not shop.night(joined(*days[:11]))
    (ids := tmp_path / "ids.txt").write_text("".join(f"{each}\n" for each in set(days[5]["src"].to_pylist())))
    command(shop.home, "erase", days[5]["src_type"][0].as_py(), "--ids", ids)
    assert "has lost 70% of its rows" in shop.night(joined(*days[:3], days[3][:300], *days[4:]))
    assert not shop.night(joined(*days))
