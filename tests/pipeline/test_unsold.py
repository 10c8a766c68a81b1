"""Products that have never sold get a small share of the places, in the lists that they suit."""

import numpy as np
import pandas as pd
import pytest

import graphquilt
from graphquilt.published import index

AISLES, SHOPPERS, SOLD, UNSOLD = 20, 3000, 2000, 1000
"""Node n is in the aisle n % 20. So fifty unsold products have the very same edges, and could fill a list."""


def graph_of(orders, products=SOLD + UNSOLD):
    catalogue = pd.DataFrame({"id": range(products), "aisle": np.arange(products) % AISLES})
    return [
        graphquilt.Table(orders, src_type="shopper", dst_type="product"),
        graphquilt.Table(catalogue, type="product", attributes=["aisle"]),
    ]


def embed(graph, home, **more):
    return graphquilt.embed(graph, home, partitions=4, workers=2, progress=False, **more)


@pytest.fixture(scope="module", params=[False, True], ids=["one taste an aisle", "two tastes"])
def shop(tmp_path_factory, request):
    """Views are ten times as many as purchases, so no one lift would suit both."""
    rng = np.random.default_rng(0)
    who = rng.integers(SHOPPERS, size=66_000)
    shelves = (rng.random(len(who)) ** 2 * SOLD // AISLES).astype(int)
    if request.param:
        shelves = shelves // 2 * 2 + who // AISLES % 2
    what = who % AISLES + AISLES * shelves
    orders = pd.DataFrame(
        {"src": who, "dst": what, "relation": np.where(np.arange(len(who)) % 11, "viewed", "bought")}
    )
    home = tmp_path_factory.mktemp("home")
    return home, orders, embed(graph_of(orders), home)


def lists_of(run, orders, relation=None, **more):
    had = orders[orders.relation == (relation or orders.relation)].groupby("src").dst.agg(list).to_dict()
    return run.recommend(
        "shopper", range(SHOPPERS), "product", 20, exclude=had, relation=relation, **more
    ).to_pandas()


@pytest.mark.parametrize("relation", [None, "viewed", "bought"])
def test_they_get_about_one_place_in_a_hundred_in_their_own_aisles(shop, relation):
    _, orders, run = shop
    lists = lists_of(run, orders, relation)
    new = lists[lists.id >= SOLD]
    assert 0.002 < len(new) / len(lists) < 0.02
    assert (new.id % AISLES == new.source % AISLES).all()


def test_every_way_of_reading_has_the_lift(shop, tmp_path, monkeypatch):
    home, orders, run = shop
    exact = lists_of(run, orders, exact=True).query("id >= @SOLD")
    assert exact.bias.tolist() == run.biases("product", exact.id).tolist()
    run.export(tmp_path / "vectors", types=["product"])
    assert (
        exact.bias.tolist() == pd.read_parquet(tmp_path / "vectors").set_index("id").bias[exact.id].tolist()
    )

    run.recommend_all("shopper", "product", tmp_path / "table", 20, exclude_edges=orders, workers=2)
    monkeypatch.setattr(index, "SMALL_TYPE", 100)
    for found in (
        pd.read_parquet(tmp_path / "table"),
        lists_of(graphquilt.open(home, run.id), orders, approximate=True),
    ):
        assert len(exact.merge(found[found.id >= SOLD], on=["source", "rank"])) > 0.95 * len(exact)


def test_a_product_that_has_sold_loses_its_lift(shop):
    home, orders, _ = shop
    sale = pd.DataFrame({"src": [0], "dst": [SOLD], "relation": ["bought"]})
    graph = graph_of(pd.concat([orders, sale], ignore_index=True), SOLD + UNSOLD + 1)
    second = embed(graph, home)
    [lift] = (each.amount for each in second.manifest.lifts if each.relation is None)
    some = [SOLD, SOLD + AISLES, SOLD + UNSOLD]
    lifted = second.biases("product", some)
    plain = graphquilt.open(home, second.id)
    plain.manifest = plain.manifest.model_copy(update={"lifts": ()})
    assert lifted - plain.biases("product", some) == pytest.approx([0, lift, lift], abs=1e-6)


def test_nothing_is_lifted_if_everything_has_sold(shop, tmp_path):
    assert not embed(graph_of(shop[1], SOLD), tmp_path).manifest.lifts


def test_a_night_fits_a_lift_anew_if_other_products_would_flood_the_lists_with_it(shop, tmp_path):
    """The night's one unsold product is like no other, so it needs a great lift."""
    orders = shop[1]
    odd = graphquilt.Table(pd.DataFrame({"id": [-1], "aisle": [-1]}), type="product", attributes=["aisle"])
    night = embed([*graph_of(orders, SOLD), odd], tmp_path / "home")
    second = embed([*graph_of(orders, SOLD + 200), odd], tmp_path / "home")
    for relation in None, "viewed", "bought":
        assert 0.002 < (lists_of(second, orders, relation).id >= SOLD).mean() < 0.02
    second.export(tmp_path / "changes", types=["product"], changed_since=night.id)
    changed = pd.read_parquet(tmp_path / "changes").set_index("id").bias
    assert changed[-1] == second.biases("product", [-1]) < night.biases("product", [-1])
