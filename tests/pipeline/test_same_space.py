"""A vector moves only as far as its own evidence has, also with a large graph's share of landmarks."""

import numpy as np
import pytest

from support.inprocess import prepare, run
from support.shapes import edge_table, write_graph
from tests.pipeline.embedding import by_id

SHOPPERS, AISLES, DAY = 6000, 20, 86_400


def dated(day, sources, targets, relation="bought", target="product"):
    seconds = (20_000 + day) * DAY + np.random.default_rng(day).integers(DAY, size=len(sources))
    times = seconds.astype("datetime64[s]")
    return edge_table(sources, targets, src_type="shopper", relation=relation, dst_type=target, time=times)


def sales(day, rows=6000, shoppers=SHOPPERS, shelf=60, first=0, **kind):
    random = np.random.default_rng([day, rows, first])
    who = random.integers(shoppers, size=rows)
    aisle = np.where(random.random(rows) < 0.05, random.integers(AISLES, size=rows), who % AISLES)
    what = (random.random(rows) ** 2 * shelf).astype(int) * AISLES + aisle
    return dated(day, first + who, first + what, **kind)


@pytest.fixture
def night(tmp_path, nodes_per_landmark):
    def embed(tables, last=None, **settings):
        graph = write_graph(tmp_path / ("next" if last else "first"), *tables)
        settings = {"partitions": 2, "nodes_per_landmark": nodes_per_landmark} | settings
        return run(*prepare(graph, tmp_path / "blobs", last and last.manifest, **settings))

    return embed


def kept(before, after, kind, ids):
    """The cosine of each of these nodes with last night."""

    def vectors(published):
        rows = np.flatnonzero(published.keys.types == published.manifest.type_names.index(kind))
        row_of = dict(zip(published.keys.words[rows].tolist(), rows.tolist(), strict=True))
        return published.vectors[[row_of[each] for each in ids]]

    return (vectors(before.published()) * vectors(after.published())).sum(axis=1)


@pytest.mark.parametrize("peak", [0, 7], ids=["leaves", "comes"])
def test_a_peak_day_keeps_the_space(night, peak):
    days = [sales(day, 6000 * (12 if day == peak else 1)) for day in range(8)]
    last = night(days[:-1])
    tonight = night(days[1:], last)
    assert tonight.spec.continues
    assert kept(last, tonight, "product", range(600)).mean() > 0.75


def test_a_large_new_relation_keeps_the_space(night):
    orders = [sales(day) for day in range(6)]
    searches = [sales(day, 40_000, relation="searched", target="term") for day in range(6)]
    last = night(orders)
    tonight = night(orders + searches, last)
    assert tonight.spec.continues
    assert kept(last, tonight, "product", range(600)).mean() > 0.75


@pytest.mark.parametrize("change", [{"relation_weights": {"bought": 3.03}}, {"weights": "literal"}])
def test_a_weighing_that_changes_no_ratio_moves_nothing(night, change):
    orders = [sales(day) for day in range(6)]
    last = night(orders)
    assert kept(last, night(orders, last, **change), "product", range(600)).mean() > 0.99


def test_accounts_stay_put_however_often_they_log_in(night):
    who = np.random.default_rng(0).integers(4000, size=(8, 4000))
    days = [dated(day, each, each - (each % 5 == 4), "used", "device") for day, each in enumerate(who)]
    last = night(days[:-1])
    assert (kept(last, night(days[1:], last), "shopper", np.unique(who[1:-1])) < 0.5).mean() < 0.01


def test_one_erased_row_scatters_no_household_whose_rows_have_only_expired(night):
    homes = 10_000 + 4 * np.arange(100)
    others = (homes[:, None] + [1, 2, 3]).ravel()
    logins = [dated(0, homes, homes, "used", "device"), dated(5, homes, homes + 1, "used", "device")]
    logins += [dated(day, others, others // 4 * 4 + day % 2, "used", "device") for day in range(1, 7)]
    orders = [sales(day, 3000, 2000) for day in range(8)]
    last = night(logins + orders[:-1], partitions=1)
    orders[4] = orders[4][1:]
    tonight = night(logins[1:] + orders[1:], last, partitions=1)
    assert kept(last, tonight, "shopper", others).min() > 0.9


def test_a_market_that_was_always_apart_stays_put_when_one_of_its_stores_is_erased(night):
    random, everyone = np.random.default_rng(0), np.arange(SHOPPERS)
    who = random.integers(SHOPPERS, size=15_000)
    orders = dated(0, who, random.integers(20, size=len(who)) * 10 + who % 10)
    stores = dated(0, everyone, everyone % 30, "shops_at", "store")
    last = night([orders, stores], partitions=1)
    tonight = night([orders, stores.filter(everyone % 30 >= 3)], last, partitions=1)
    assert kept(last, tonight, "product", range(200)).min() > 0.6


def test_one_markets_peak_does_not_turn_another(night):
    week = [sales(day, 9000, shelf=120) for day in range(7)] + [sales(6, 4000, 400, shelf=8, first=10**6)]
    last = night(week)
    tonight = night([*week, sales(7, 40_000, shelf=120)], last)
    assert kept(last, tonight, "product", 10**6 + np.arange(160)).mean() > 0.97


def test_a_night_that_must_train_from_nothing_is_turned_onto_the_last(night):
    orders = sales(0, 40_000)
    renamed = np.random.default_rng(0).permutation(SHOPPERS)[orders["src"]]
    shuffled = np.random.default_rng(0).permutation(60 * AISLES)[orders["dst"]]
    last = night([orders])
    tonight = night([dated(0, renamed, shuffled)], last)
    before, after = (by_id(done, "product")[0] for done in (last, tonight))
    assert not tonight.spec.continues
    assert tonight.summary["drift"] > 0.5
    assert (before * after).sum(axis=1).mean() > 0.04


def test_a_low_effort_still_trains_every_night(night):
    days = [sales(day, 4000) for day in range(6)]
    assert night(days, night(days[:-1], effort=0.05), effort=0.05).refusal is None
