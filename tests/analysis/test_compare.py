"""Two runs are scored on the same later edges, as a plain scorer would."""

import json

import numpy as np
import pandas as pd
import pytest

import graphquilt
from graphquilt.errors import BadInputError, UsageError
from graphquilt.settings import InputSettings

SINCE = "2027-01-09"


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    """Each shopper keeps to one of twenty aisles. The bad run was given the products in a random order."""
    home = tmp_path_factory.mktemp("home")
    rng = np.random.default_rng(0)
    who = rng.integers(600, size=9000)
    days = pd.to_timedelta(np.where(who < 10, 9, rng.integers(10, size=len(who))), unit="D")
    orders = pd.DataFrame(
        {
            "src": who,
            "dst": who % 20 * 30 + rng.integers(30, size=len(who)),
            "time": pd.Timestamp("2027-01-01") + days,
        }
    ).assign(src_type="shopper", relation="bought", dst_type="product")
    past = orders[orders.time < SINCE]
    for name, edges in ("bad", past.assign(dst=rng.permutation(past.dst))), ("good", past):
        graphquilt.embed(edges, home, run_id=name, fresh=True, workers=1, progress=False).close()
    return home, orders


def test_the_figures_are_those_of_a_plain_scorer(shop):
    home, orders = shop
    had = orders[orders.time < SINCE].groupby("src").dst.agg(set)
    new = (orders[orders.time >= SINCE].groupby("src").dst.agg(set) - had).dropna()
    new = new[new.map(len) > 0]
    recalls = []
    for run in graphquilt.open(home, "bad"), graphquilt.open(home, "good"):
        lists = run.recommend("shopper", new.index, "product", 20, exclude=had.to_dict(), relation="bought")
        recalls.append(
            [
                len({it.id for it in some} & wanted) / len(wanted)
                for some, wanted in zip(lists, new, strict=True)
            ]
        )
    gains = np.subtract(*recalls[::-1])
    found = graphquilt.open(home, "bad").compare("good", orders, SINCE)
    expected = len(new), *np.mean(recalls, axis=1), gains.mean(), gains.std(ddof=1) / len(new) ** 0.5
    assert found.overall == pytest.approx(expected)
    assert found.by_relation == {"bought": found.overall}
    assert found.unknown_sources == 10
    assert found.overall.gain > 0.5


def test_the_sources_that_are_drawn_do_not_depend_on_the_order_of_the_rows(shop):
    home, orders = shop
    run = graphquilt.open(home, "bad")
    found = run.compare("good", orders, SINCE, sources=50)
    assert 25 < found.overall.lists <= 50
    assert run.compare("good", [orders[5000:], orders[4999::-1]], SINCE, sources=50) == found


def test_a_run_that_has_seen_the_later_edges_is_refused_and_so_is_a_time_without_any(shop):
    home, orders = shop
    run = graphquilt.open(home)
    with pytest.raises(UsageError, match="has had edges up to 2027-01-08"):
        run.compare("bad", orders, "2027-01-08")
    with pytest.raises(BadInputError, match="has a time from 2027-02-01"):
        run.compare("bad", orders, "2027-02-01")
    with pytest.raises(UsageError, match="expected a time such as"):
        run.compare("bad", orders, "Monday")


def test_the_command_says_whether_the_runs_differ(shop, command, tmp_path):
    home, orders = shop
    orders.to_csv(tmp_path / "orders.csv", index=False)
    on = ["--on", tmp_path / "orders.csv", "--since", SINCE, "--home", home]
    assert "good is better" in command("compare", "good", "bad", *on).stdout
    assert "do not show that either is better" in command("compare", "good", "good", *on).stdout
    whole, day = (
        json.loads(command("compare", "bad", "good", *on, "--json", *more).stdout)["overall"]
        for more in ([], ["--until", "2027-01-10"])
    )
    assert 0 < day["lists"] < whole["lists"]


def test_a_run_without_times_is_refused_only_if_it_has_seen_the_later_edges(shop, tmp_path):
    home, orders = shop
    honest, leaky = (
        graphquilt.embed(edges.drop(columns="time"), tmp_path, fresh=True, workers=1, progress=False)
        for edges in (orders[orders.time < SINCE], orders)
    )
    assert graphquilt.open(home, "bad").compare(honest, orders, SINCE).overall.gain > 0.5
    with pytest.raises(BadInputError, match="may have seen the later ones"):
        honest.compare(leaky, orders, SINCE)


def embed(edges, home, **options):
    return graphquilt.embed(
        edges, home, workers=1, progress=False, **{"fresh": True, "promote": False} | options
    )


@pytest.mark.parametrize("relations", ["viewed bought", "bought bought", "viewed ordered"])
def test_times_in_one_table_do_not_vouch_for_another(shop, tmp_path, relations):
    _, orders = shop
    dated, undated = relations.split()
    past = orders[orders.time < SINCE].assign(relation=dated)
    run = embed([past, orders.drop(columns="time").assign(relation=undated)], tmp_path)
    with pytest.raises(BadInputError, match="may have seen the later ones"):
        run.compare(run, orders, SINCE)


def test_a_table_without_times_in_another_relation_need_not_be_given(shop, tmp_path):
    _, orders = shop
    towns = orders.drop(columns="time").assign(relation="lives_in", dst_type="town", dst=orders.src % 7)
    run = embed([orders[orders.time < SINCE], towns], tmp_path)
    assert run.compare(run, orders, SINCE).overall.lists > 400


def test_a_short_span_without_times_is_refused_only_if_it_reaches_the_later_edges(shop, tmp_path):
    _, orders = shop
    early, late = (
        embed(orders[orders.time.between(*span)].drop(columns="time"), tmp_path)
        for span in [("2027-01-05", "2027-01-06"), ("2027-01-09", "2027-01-09")]
    )
    assert early.compare(early, orders, SINCE).overall.lists > 400
    with pytest.raises(BadInputError, match="may have seen the later ones"):
        early.compare(late, orders[orders.src >= 10], SINCE)


def test_earlier_edges_within_one_type_are_known_though_their_repeats_became_weights(shop, tmp_path):
    follows = shop[1].assign(dst_type="shopper")
    past = follows[follows.time < SINCE].drop(columns="time")
    run = embed(past.value_counts().reset_index(name="weight"), tmp_path)
    assert run.compare(run, follows, SINCE).overall.lists > 400


def test_later_edges_count_though_their_dates_were_not_believed(shop, tmp_path):
    _, orders = shop
    resumed = pd.concat([orders, orders[:500].assign(dst=599, time=pd.Timestamp("2027-06-01"))])
    run = embed(resumed, tmp_path)
    with pytest.raises(UsageError, match="has had edges up to 2027-06-01"):
        run.compare(run, resumed, "2027-05-01")


def test_a_run_has_seen_what_the_run_that_it_continues_had(shop, tmp_path):
    _, orders = shop
    embed(orders[orders.time <= SINCE].drop(columns="time"), tmp_path, run_id="all", promote=True).close()
    run = embed(orders[orders.time < SINCE].drop(columns="time"), tmp_path, run_id="past", fresh=False)
    with pytest.raises(BadInputError, match="run all, which past continues"):
        run.compare(run, orders, SINCE)


def test_a_target_of_a_type_that_one_run_lacks_is_a_miss(shop, tmp_path):
    home, orders = shop
    both = pd.concat([orders, orders.assign(relation="visited", dst_type="shop")])
    found = graphquilt.open(home, "good").compare(embed(both[both.time < SINCE], tmp_path), both, SINCE)
    assert found.by_relation["visited"].first == 0 < found.by_relation["visited"].second


def test_a_table_must_name_its_relation_if_the_runs_would_assume_different_ones(shop, tmp_path):
    home, orders = shop
    past = orders[orders.time < SINCE]
    both = pd.concat([past, past.assign(relation="viewed")])
    runs = [graphquilt.open(home, "good"), graphquilt.embed(both, tmp_path, workers=1, progress=False)]
    for first, second in runs, runs[::-1]:
        with pytest.raises(BadInputError, match="--default relation=NAME"):
            first.compare(second, orders.drop(columns="relation"), SINCE)
        with pytest.raises(BadInputError, match="--default relation=NAME"):
            first.compare(second, [past.drop(columns="relation"), orders[orders.time >= SINCE]], SINCE)
    gains = [first.compare(second, orders, SINCE).overall.gain for first, second in (runs, runs[::-1])]
    assert gains[0] == -gains[1]


def test_text_is_read_with_the_kind_of_ids_that_the_runs_have(shop, tmp_path):
    orders = shop[1].assign(dst=[f"{1589 - each:04}" for each in shop[1].dst])
    orders.to_csv(tmp_path / "orders.csv", index=False)
    run = graphquilt.embed(orders[orders.time < SINCE], tmp_path / "home", workers=1, progress=False)
    assert run.compare(run, tmp_path / "orders.csv", SINCE) == run.compare(run, orders, SINCE)


def test_edges_of_a_type_with_two_kinds_of_id_are_refused(shop, tmp_path):
    home, orders = shop
    past = orders[orders.time < SINCE].astype({"dst": str})
    with pytest.raises(BadInputError, match="product are integers in one run"):
        graphquilt.embed(past, tmp_path, workers=1, progress=False).compare(
            graphquilt.open(home), orders, SINCE
        )


def test_a_table_must_name_its_types_if_either_run_leaves_a_choice(shop, tmp_path):
    """Its shops would be taken for the products that have their ids."""
    home, orders = shop
    both = pd.concat([orders, orders.assign(dst_type="shop")])
    runs = [graphquilt.open(home, "good"), embed(both[both.time < SINCE], tmp_path)]
    plain = orders.drop(columns=["src_type", "dst_type"])
    named = InputSettings(defaults={"src_type": "shopper"})
    for first, second in runs, runs[::-1]:
        with pytest.raises(BadInputError, match="--default dst_type=NAME"):
            first.compare(second, plain, SINCE, reading=named)
        found = first.compare(second, both.drop(columns="src_type"), SINCE, reading=named)
        assert found == first.compare(second, both, SINCE)
