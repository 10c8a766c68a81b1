"""Unsold products get their share of the places in shops of every shape, and too few rather than too many."""

import numpy as np
import pandas as pd
import pytest

from graphquilt.pipeline.index import volunteers
from graphquilt.published.format import BiasFormula, gather_codes, published_vectors
from graphquilt.published.parts import PartNodes, read_part
from support.inprocess import prepare, run
from support.shapes import edge_table, node_table, write_graph

SHOPPERS, SOLD, FIRST_UNSOLD = 3000, 2000, 100_000
YEAR = 365 * 86400


def sales(rows=66_000, relations=1, aisles=20, shoppers=SHOPPERS, sold=SOLD):
    random = np.random.default_rng(0)
    who = random.integers(shoppers, size=rows)
    what = who % aisles + aisles * (random.random(rows) ** 2 * sold // aisles).astype(int)
    kinds = (random.random(rows) ** 1.5 * relations).astype(int)
    return pd.DataFrame({"src": who, "dst": what, "relation": [f"r{kind}" for kind in kinds]})


def embed(folder, orders, *tables, unsold=200, aisles=20, new_aisles=False, last=None, partitions=4, **more):
    products = np.append(np.unique(orders.dst), FIRST_UNSOLD + np.arange(unsold))
    aisle = products % aisles + aisles * new_aisles * (products >= FIRST_UNSOLD)
    graph = write_graph(
        folder / "graph",
        *(edge_table(**orders[at::40], src_type="shopper", dst_type="product") for at in range(40)),
        edge_table(products, aisle, src_type="product", relation="in", dst_type="aisle"),
        *tables,
    )
    previous = (last.manifest, "full", last.leave_cache()) if last else ()
    return run(*prepare(graph, folder / "blobs", *previous, partitions=partitions, **more))


def are_new(done, orders, relation=None, shoppers=None):
    """For each of the top 20 places of each shopper, whether an unsold product has it."""
    manifest = done.published().manifest
    parts = [read_part(done.blobs, part) for part in manifest.parts]
    nodes = PartNodes.concatenated(parts)
    tables = np.arange(len(parts), dtype=np.int32).repeat([len(part.rows) for part in parts])
    queries, vectors = (
        published_vectors(gather_codes(done.blobs, refs, tables, nodes.rows))
        for refs in (manifest.query_tables, manifest.vector_tables)
    )
    queries[nodes.relation_counts == 0] = 0
    had = orders[orders.relation == (relation or orders.relation)]
    asked = np.isin(nodes.words, had.src if shoppers is None else shoppers)
    sources = asked & (nodes.types == manifest.type_names.index("shopper"))
    targets = nodes.types == manifest.type_names.index("product")
    scores = queries[sources] @ vectors[targets].T + nodes.biases(BiasFormula.of(manifest, relation))[targets]
    had = had[had.src.isin(nodes.words[sources])]
    rows, columns = pd.Index(nodes.words[sources]), pd.Index(nodes.words[targets])
    scores[rows.get_indexer(had.src), columns.get_indexer(had.dst)] = -np.inf
    return nodes.words[targets][np.argpartition(scores, -20)[:, -20:]] >= FIRST_UNSOLD


def assert_fair(*asked):
    assert 0.005 < are_new(*asked).mean() < 0.02


@pytest.fixture(scope="module")
def nine_relations(tmp_path_factory):
    orders = sales(relations=9)
    return embed(tmp_path_factory.mktemp("nine"), orders), orders


@pytest.mark.parametrize("relation", [None, "r0", "r8"])
def test_for_every_relation_and_for_none(nine_relations, relation):
    assert_fair(*nine_relations, relation)


def test_a_relation_that_was_not_tried_gives_them_no_place(tmp_path, monkeypatch):
    monkeypatch.setattr(volunteers, "_MOST_TRIED", 3)
    orders = sales(relations=2)
    done = embed(tmp_path, orders)
    assert_fair(done, orders, "r0")
    assert not are_new(done, orders, "r1").any()


def test_in_a_catalogue_that_is_larger_than_the_sales(tmp_path):
    orders = sales(rows=9000, aisles=50, shoppers=1500, sold=1000)
    assert_fair(embed(tmp_path, orders, unsold=10_000, aisles=50), orders)


def test_where_products_have_more_attributes_than_sales(tmp_path):
    orders = sales(rows=18_000)
    products = np.append(np.unique(orders.dst), FIRST_UNSOLD + np.arange(200)).repeat(12)
    tags = products % 20 * 12 + np.arange(len(products)) % 12
    tagged = edge_table(products, tags, src_type="product", relation="has", dst_type="tag")
    assert_fair(embed(tmp_path, orders, tagged), orders)


def test_in_a_small_catalogue(tmp_path):
    orders = sales(rows=15_000, aisles=2, sold=80)
    assert_fair(embed(tmp_path, orders, unsold=40, aisles=2), orders)


def test_for_shoppers_who_have_had_hundreds_of_products(tmp_path):
    orders = sales(aisles=4, shoppers=200)
    assert_fair(embed(tmp_path, orders, aisles=4), orders)


def test_with_times_and_on_a_night_that_reads_the_cache(tmp_path, monkeypatch):
    monkeypatch.setattr("graphquilt.inputs.splits.split_rows", lambda _: 1500)
    orders = sales(rows=20_000)
    orders["time"] = pd.to_datetime(50 * YEAR + np.arange(len(orders)) * YEAR // len(orders), unit="s")
    night = embed(tmp_path, orders)
    assert are_new(night, orders).mean() == pytest.approx(0.01, rel=0.1)
    second = embed(tmp_path, orders, unsold=400, last=night)
    assert second.spec.cache.new_splits < second.spec.snapshot.splits / 4
    assert_fair(second, orders)
    reread = run(second.spec.model_copy(update={"cache": None}), second.blobs)
    assert reread.summary["digest"] == second.summary["digest"]


def test_the_slices_of_questions_and_judges_change_no_bit(tmp_path, monkeypatch):
    orders = sales(rows=20_000)
    orders["time"] = np.arange(len(orders)).astype("datetime64[m]").astype("datetime64[s]")
    whole = embed(tmp_path, orders, last=embed(tmp_path, orders[:-500]))
    assert whole.summary["holdout"]["newest"]["edges"] and len(whole.output("choose_judges", 0).had)
    monkeypatch.setattr("graphquilt.pipeline.layout._PARTITIONS_OF_A_SLICE", 1)
    sliced = whole.again("pose_questions")
    assert len(sliced.results["pose_questions"]) == len(sliced.results["slice_judges"]) == 4
    assert sliced.results["rank_targets"] == whole.results["rank_targets"]
    assert sliced.summary == whole.summary


def test_with_best_sellers_in_one_of_many_partitions(tmp_path):
    orders = sales(rows=30_000, aisles=200)
    orders.loc[::3, "dst"] = np.random.default_rng(1).integers(30, size=10_000)
    done = embed(tmp_path, orders, aisles=200, partitions=128, task_memory_gib=0.002)
    assert len(done.results["hear_judges"]) > 1
    assert are_new(done, orders).mean() == pytest.approx(0.01, rel=0.1)


@pytest.mark.parametrize("have_edges", [False, True])
def test_shoppers_who_have_bought_nothing_are_not_flooded(tmp_path, have_edges):
    """The new products are like no others, so it takes a great lift to bring them into a buyer's list."""
    orders, newcomers = sales(rows=20_000), SHOPPERS + np.arange(1000)
    listed = node_table(newcomers, "shopper")
    if have_edges:
        listed = edge_table(newcomers, newcomers, src_type="shopper", relation="at", dst_type="address")
    done = embed(tmp_path, orders, listed, new_aisles=True)
    assert are_new(done, orders, "r0", range(SHOPPERS + 1000)).mean() < 0.02
    assert have_edges or not are_new(done, orders, "r0", newcomers).any()


def test_busy_shoppers_are_not_lowered_because_no_seller_has_blocked_them(tmp_path):
    few = np.arange(100)
    blocked = edge_table(few // 2, few, src_type="seller", relation="blocked", dst_type="shopper")
    manifest = embed(tmp_path, sales(), blocked).published().manifest
    lifts = BiasFormula.of(manifest, None).lifts
    assert [manifest.type_names[lift.type] for lift in lifts] == ["product"]
