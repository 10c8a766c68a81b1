"""A verdict on a day depends on that day alone, and what has expired or been erased holds no night."""

import numpy as np
import pyarrow as pa
import pytest

import graphquilt
from graphquilt.checks.counts import HEAD, ROWS, Counts
from graphquilt.dataflow.transport import unpack_sections
from graphquilt.pipeline.facts import Forecast, Holdout, Recall
from graphquilt.published.format import Manifest
from graphquilt.runs import submission
from graphquilt.runs.recall import lower_forecast
from support.nights import shuffled
from tests.earlier_homes import command
from tests.runs.chain import Chain, sample_few
from tests.runs.test_dated_days import Shop, joined, rows_of
from tests.runs.test_wrecks_and_sound_changes import edges, log, purchases, since


@pytest.fixture
def chain(tmp_path):
    return Chain(tmp_path)


def day(number, rows=600):
    return edges(*purchases(number, rows))


def test_sound_days_do_not_let_a_shuffled_one_in(chain):
    assert not chain.night(old := log([600] * 10))
    later = [day(number) for number in range(11, 15)]
    assert "of 2023-12-19 fit their sources no better" in chain.night(
        joined(old, shuffled(day(10), 1), *later)
    )
    assert not chain.night(joined(old, day(10), *later))


def test_the_rest_of_a_day_is_new_in_a_log_that_is_dated_by_the_day(chain):
    shoppers, products, days = rows_of(range(12), 600)
    rows = edges(shoppers, products, days // 1)
    old, rest, early = rows[:6030], rows[6030:6600], rows[6600:6630]
    assert not chain.night(old)
    assert "fit their sources no better" in chain.night(joined(old, shuffled(rest, 1), early))
    assert not chain.night(joined(old, rest, early))


@pytest.mark.parametrize("zone", [0, 0.4])
def test_a_day_may_not_repeat_another_that_is_new_too(chain, zone):
    shoppers, products, days = rows_of(range(7))
    rows = edges(shoppers, products, days + zone)
    again = edges(shoppers, products, days + zone + 1).filter(days >= 6)
    assert not chain.night(rows.filter(days < 6))
    assert "was that day loaded again" in chain.night(joined(rows, again))
    assert not chain.night(rows)


@pytest.mark.parametrize(("start", "hours"), [(3.3, 24), (3.5, 3), (9.2, 12)])
def test_a_doubled_stretch_is_held_wherever_it_begins(chain, start, hours):
    rows = edges(*(columns := rows_of(range(10))))
    days = columns[2]
    assert not chain.night(rows.filter(days < 9))
    assert "2 times over" in chain.night(
        joined(rows, rows.filter((days >= start) & (days < start + hours / 24)))
    )


@pytest.mark.parametrize("is_sampled", [False, True])
def test_an_hour_may_not_vanish_though_as_many_rows_may_be_cancelled(chain, monkeypatch, is_sampled):
    if is_sampled:
        sample_few(monkeypatch, 512)
    rows = edges(*(columns := rows_of(range(8), 1000)))
    days = columns[2]
    assert not chain.night(rows.filter(days < 7))
    assert "is a file missing" in chain.night(rows.filter(abs(days - 3) > 1 / 48))
    assert not chain.night(rows.filter(np.arange(len(days)) % 24 > 0))


@pytest.mark.parametrize(("end", "share"), [(0, 1), (1, 1), (1, 0.5)])
def test_a_day_that_is_joined_to_one_node_is_held_in_a_long_window(chain, end, share):
    *ends, days = purchases(40, 200)
    ends[end] = np.where(np.random.default_rng(0).random(200) < share, 9999, ends[end])
    assert not chain.night(old := log([200] * 40))
    assert "is a join broken" in chain.night(joined(old, edges(*ends, days), day(41, 200)))


def test_a_short_window_may_have_a_wholesale_order_but_no_guest_with_as_many_rows(chain):
    assert not chain.night(log([600] * 3))
    buyer, products, tonight = np.full(250, 9999), np.arange(250), log([0, 600, 600, 600])
    assert "a few nodes have gained" in chain.night(
        joined(tonight, edges(buyer, products, 3 + products / 250))
    )
    assert not chain.night(joined(tonight, edges(buyer, products, np.full(250, 3.5))))


def test_a_day_with_swapped_columns_is_held(chain):
    shoppers, products, days = rows_of(range(31), 100)
    rows, swapped = edges(shoppers + 1000, products, days), edges(products, shoppers + 1000, days)
    assert not chain.night(old := rows.filter(days < 30))
    assert "are its columns swapped" in chain.night(joined(old, swapped.filter(days >= 30)))


def test_new_products_may_have_the_numbers_of_old_shoppers(chain):
    shoppers, products, days = purchases(10, 300)
    assert not chain.night(old := log([300] * 10))
    assert not chain.night(
        joined(old, edges(shoppers, np.where(products < 100, products + 400, products), days))
    )


@pytest.mark.parametrize("rows", [3, 40])
def test_the_last_rows_of_a_rare_relation_may_expire_but_not_go_before(chain, rows):
    rare = edges(*purchases(0, rows), relation="disputed", types=("shopper", "case"))
    assert not chain.night(since(0, joined(rare, log([300] * 7))))
    assert "of relation 'disputed' are gone" in chain.night(since(0, log([300] * 8)))
    assert not chain.night(since(1, joined(rare, log([300] * 8))))


def test_a_feed_that_fails_in_a_window_of_one_day_has_not_just_expired(chain):
    returns = edges(*purchases(0, 100), relation="returned")
    assert not chain.night(since(0, joined(returns, day(0))))
    assert "of relation 'returned' are gone" in chain.night(since(1, joined(returns, day(0), day(1))))


@pytest.mark.parametrize(("relations", "types"), [(40, 1), (300, 1), (1, 12)])
def test_a_peak_may_expire_among_many_relations_or_types(chain, relations, types):
    *ends, days = rows_of(range(6), 2400)
    names = pa.array((np.arange(len(days)) % relations).astype(str))
    events = edges(*ends, days).drop_columns("relation").append_column("relation", names)
    when = np.append(np.linspace(0, 0.9, 25), np.linspace(1.1, 5.9, 10))
    coupons = [
        edges(np.arange(35), np.arange(35), when, relation="redeemed", types=("shopper", f"coupon{kind}"))
        for kind in range(types)
    ]
    rows = joined(events.select(coupons[0].column_names).cast(coupons[0].schema), *coupons)
    is_old = np.concatenate([days, *[when] * types]) < 5
    assert not chain.night(since(0, rows.filter(is_old)))
    assert not chain.night(since(1, rows))


def test_erasing_the_last_customer_of_the_day_holds_no_night(tmp_path):
    shop, rows = Shop(tmp_path / "home"), edges(*(columns := rows_of(range(5))))
    rows = joined(rows.filter(columns[2] < 4.7), edges(np.full(3, 9999), np.arange(3), np.full(3, 4.9)))
    assert not shop.night(rows, day=4)
    (ids := tmp_path / "ids.txt").write_text("9999\n")
    command(shop.home, "erase", "shopper", "--ids", ids)
    assert not shop.night(rows, day=5)


@pytest.mark.parametrize(("days", "recall", "is_held"), [(1, 0.13, True), (12, 0.13, False), (12, 0, True)])
def test_less_is_expected_of_an_exam_that_looks_further_ahead(days, recall, is_held):
    def holdout(days, recall):
        scores = {"bought": Recall(edges=3000, recall=recall, standard_error=0.005)}
        newest = Forecast(edges=3000, days=days, half_life_days=7, by_relation=scores)
        return Holdout(edges=0, held_out=0, seen_before=0, newest=newest)

    assert bool(list(lower_forecast(holdout(days, recall), holdout(1, 0.62), 0.1))) == is_held


def test_a_long_log_is_sampled_thinly_and_still_judged(chain, monkeypatch):
    monkeypatch.setattr("graphquilt.checks.counts._MOST_ROWS", 4000)
    rows = edges(*(columns := rows_of(range(301), 60)))
    days = columns[2]
    assert not chain.night(rows.filter(days < 300))
    assert "has lost 100% of its rows" in chain.night(rows.filter(days // 1 != 20))
    assert not chain.night(rows.filter(days >= 1))
    sample = Manifest.read(chain.blobs, chain.latest.manifest).row_sample
    [packed] = chain.blobs.read_sections([(sample, 1)])
    counts = unpack_sections(Counts, [packed]).rows
    assert np.count_nonzero((counts.kinds == ROWS) & (counts.keys != HEAD)) < 6000


def test_a_night_counts_the_erasures_since_the_night_that_it_comes_to_continue(tmp_path, monkeypatch):
    shop, (shoppers, products, days) = Shop(tmp_path / "home"), rows_of(range(5))
    returns = edges(np.where(shoppers % 3, shoppers, 9999), products, days, relation="returned")
    rows = joined(edges(shoppers, products, days), returns)

    def erase(shopper):
        (ids := tmp_path / "ids.txt").write_text(f"{shopper}\n")
        command(shop.home, "erase", "shopper", "--ids", ids)

    def promote(point):
        if point == "before-submission":
            command(shop.home, "promote", "n1")

    assert not shop.night(rows, day=4)
    erase(shoppers[0])
    graphquilt.embed(rows, shop.home, run_id=f"n{next(shop.ids)}", promote=False, workers=1).close()
    erase(9999)
    monkeypatch.setattr(submission, "crash_point", promote)
    assert not shop.night(rows, day=5)


def test_one_of_a_few_countries_may_have_all_of_some_hours_but_not_of_a_day(chain):
    shoppers, _, days = rows_of(range(31))
    countries = (days % 1 * 3).astype(np.int64)
    rows = edges(shoppers, countries, days, types=("shopper", "country"))
    wreck = edges(shoppers, countries * (days < 30), days, types=("shopper", "country"))
    assert not chain.night(rows.filter(days < 30))
    assert "is a join broken" in chain.night(wreck)
    assert "is a join broken" not in chain.night(rows.filter(days < 30.33))


def test_the_newest_day_does_not_expire_while_older_ones_come_back(chain):
    rows = edges(*(columns := rows_of(range(10), 600)))
    shoppers, _, days = columns
    assert not chain.night(rows.filter((days >= 5) & (days < 7)))
    shifted = days + 4 * (shoppers % 3 == 0)
    assert "is it an old copy" in chain.night(rows.filter((shifted >= 6) & (shifted < 9)))
    assert not chain.night(rows.filter((days >= 6) & (days < 9)))
