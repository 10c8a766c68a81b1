"""The checks, on real runs: a wreck is held, whatever came before it, and the sound night after it is not."""

import re
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from graphquilt import Table
from graphquilt.pipeline.layout import layout
from graphquilt.runs.checks import concerns
from graphquilt.settings import CheckSettings
from graphquilt.tools.synth import Recipe, write_graph
from support.inprocess import prepare, run
from support.nights import WRECKS, figures, permuted, rekeyed, shuffled
from support.shapes import edge_table, node_table
from tests.runs.chain import Chain

CONCERNS = {
    "every target is 0": "nodes of type 'product' with edges of relation 'bought' fell",
    "a tenth of the targets are 0": "a few nodes have gained",
    "targets permuted": "drifted|started afresh",
    "three tenths of the targets permuted": "type 'product' that had several edges, .* drifted far",
    "every target has another id": "type 'product' that had edges of relation 'bought', only 0%",
    "half of the targets have another id": "type 'product' that had edges of relation 'bought', only",
    "nine tenths repeat the rest": "repeat each other",
    "three tenths repeat the rest": "repeat each other",
    "every row twice": "repeat each other",
}


@pytest.fixture(scope="module")
def run_night(tmp_path_factory):
    blobs = tmp_path_factory.mktemp("blobs")

    def run_night(night, last=None, wreck=None, idle_products=0, times=False):
        graph = tmp_path_factory.mktemp("night") / "graph"
        write_graph(str(graph), Recipe(edges=50_000, night=night, times=times))
        if idle_products:
            pq.write_table(node_table(range(idle_products), "product"), graph / "nodes/idle.parquet")
        for file in graph.glob("edges/*.parquet") if wreck else ():
            pq.write_table(WRECKS[wreck](pq.read_table(file)), file)
        return run(*prepare(graph, blobs, last and last.manifest))

    return run_night


@pytest.fixture(scope="module")
def monday(run_night):
    return run_night(0)


def judge(tonight, last_night, **limits):
    return "; ".join(concerns(figures(tonight), figures(last_night), CheckSettings(**limits)))


@pytest.mark.parametrize(("wreck", "concern"), CONCERNS.items())
def test_a_wreck_is_held_and_does_not_hold_the_next_night(run_night, monday, wreck, concern):
    assert re.search(concern, judge(run_night(1, monday, wreck), monday))
    assert not judge(run_night(2, monday), monday)


@pytest.mark.parametrize("every", [1, 2, 20])
@pytest.mark.parametrize("is_dated", [False, True])
def test_after_a_promoted_change_of_ids_a_night_with_the_retired_ones_is_held(tmp_path, is_dated, every):
    orders = shop_rows(12_000, "bought", is_dated=is_dated)
    migrated = rekeyed(orders, every)
    chain = Chain(tmp_path)
    assert chain.held([orders[:11_000]], [orders[:11_200]], [migrated[:11_400]]) == [False, False, True]
    chain.promote()
    assert chain.held([orders[:11_500]], [migrated[:11_600]], [orders[:11_800]]) == [True, False, True]


def test_earlier_sound_nights_do_not_excuse_permuted_ids(run_night, monday):
    tuesday = run_night(1, monday)
    assert not judge(tuesday, monday)
    assert judge(run_night(2, tuesday, "targets permuted"), tuesday)


def test_products_that_nobody_buys_do_not_hide_permuted_ids(run_night):
    monday = run_night(0, idle_products=5000)
    tuesday = run_night(1, monday, "targets permuted", idle_products=5000)
    assert figures(tuesday).drift_by_type["product"] > CheckSettings().max_drift


def purchases(folder, items, last=None, **settings):
    """Each of 400 shoppers buys the next ten of the items."""
    shoppers = np.arange(len(items)) // 10
    labels = {"src_type": "shopper", "relation": "bought", "dst_type": "item"}
    edges = {"src": shoppers, "dst": items} | {name: [label] * len(items) for name, label in labels.items()}
    pq.write_table(pa.table(edges), folder / "edges.parquet")
    return run(*prepare(folder / "edges.parquet", folder / "blobs", last and last.manifest, **settings))


ITEMS = np.random.default_rng(0).integers(0, 120, 4000)


def test_a_type_whose_ids_have_become_strings_is_held(tmp_path):
    monday = purchases(tmp_path, ITEMS)
    tuesday = purchases(tmp_path, ITEMS.astype(str), monday)
    assert "the ids of type 'item' have changed between integers and strings" in judge(tuesday, monday)


def test_survivors_are_counted_once_however_the_shards_change(tmp_path):
    last = purchases(tmp_path, ITEMS)
    shards = set()
    for memory in (0.0004, 0.0006, 2):
        last = purchases(tmp_path, ITEMS, last, task_memory_gib=memory, partitions=2)
        shards.add(layout(last.spec).shards)
        survivors = figures(last).census.survivors["bought"]
        assert [(each.nodes_before, each.share) for each in survivors.values()] == [(120, 1), (400, 1)]
    assert len(shards) == 3


@pytest.mark.parametrize("first_searcher", [200, 1000], ids=["known", "unknown"])
def test_other_shoppers_may_search_tonight_only_if_that_is_declared(tmp_path, first_searcher):
    def night(first, last=None):
        edges = pa.table(
            {
                "src_type": ["shopper"] * 4200,
                "src": [*np.arange(4000) // 10, *range(first, first + 200)],
                "relation": ["bought"] * 4000 + ["searched"] * 200,
                "dst_type": ["item"] * 4000 + ["term"] * 200,
                "dst": [*ITEMS, *np.arange(200) % 4],
            }
        )
        pq.write_table(edges, tmp_path / "edges.parquet")
        return run(*prepare(tmp_path / "edges.parquet", tmp_path / "blobs", last and last.manifest))

    monday = night(0)
    tuesday = night(first_searcher, monday)
    assert "have their ids changed" in judge(tuesday, monday)
    assert not judge(tuesday, monday, max_turnover={"searched": 1})


@pytest.mark.parametrize(
    "wreck", [partial(rekeyed, every=5), partial(permuted, share=0.08)], ids=["replaced", "permuted"]
)
def test_a_night_in_which_only_some_ids_are_wrong_is_held(run_night, monday, monkeypatch, wreck):
    monkeypatch.setitem(WRECKS, "small", wreck)
    tuesday = run_night(1, monday, "small")
    assert "the very edges of relation" in judge(tuesday, monday)


@pytest.mark.parametrize(
    ("wreck", "times"),
    [
        (partial(rekeyed, every=100), False),
        (partial(rekeyed, every=100), True),
        (partial(shuffled, share=0.05), True),
    ],
    ids=["few ids", "few dated ids", "single dated rows"],
)
def test_a_wreck_that_is_like_an_ordinary_change_is_held(run_night, monkeypatch, wreck, times):
    monkeypatch.setitem(WRECKS, "tiny", wreck)
    monday = run_night(0, times=times)
    assert "another id" in judge(run_night(1, monday, "tiny", times=times), monday)
    assert not judge(run_night(1, monday, times=times), monday)


def test_imprints_are_compared_however_the_shards_change(tmp_path):
    last = purchases(tmp_path, ITEMS)
    for swaps, memory in enumerate((0.0004, 0.0006, 2), start=1):
        items = np.where(ITEMS < 30, (ITEMS + swaps) % 30, ITEMS)
        last = purchases(tmp_path, items, last, task_memory_gib=memory, partitions=2)
        renamed = figures(last).census.renamed["bought"]["item"]
        assert (renamed.sampled, renamed.passed, renamed.kept) == (120, 30, 90)


@pytest.mark.parametrize(
    "wreck",
    [
        pytest.param(lambda items: (items + 90) % 1200, id="shifted"),
        pytest.param(lambda items: 4 * np.arange(len(items)), id="mostly unknown"),
    ],
)
def test_wrong_ids_that_belong_to_other_nodes_are_held(tmp_path, wreck):
    """All the items are viewed, and a tenth are bought. Only the purchases get wrong ids."""
    random = np.random.default_rng(0)
    viewers, buyers = np.arange(24_000) // 20, np.arange(2400) // 2
    viewed = viewers % 20 * 60 + random.integers(0, 60, len(viewers))
    bought = buyers % 20 * 60 + random.integers(0, 6, len(buyers))

    def night(items, last=None):
        edges = {
            "src_type": ["shopper"] * 26_400,
            "src": [*viewers, *buyers],
            "relation": ["viewed"] * len(viewers) + ["bought"] * len(buyers),
            "dst_type": ["item"] * 26_400,
            "dst": [*viewed, *items],
        }
        pq.write_table(pa.table(edges), tmp_path / "edges.parquet")
        return run(*prepare(tmp_path / "edges.parquet", tmp_path / "blobs", last and last.manifest))

    monday = night(bought)
    assert judge(night(wreck(bought), monday), monday)


@pytest.mark.parametrize("searches", [600, 36])
def test_a_small_relations_wreck_holds_no_sound_night_and_excuses_no_other(tmp_path, searches):
    random = np.random.default_rng(0)
    buyers, searchers = np.arange(30_000) // 30, 5000 + np.arange(searches) // (1 + searches // 200)
    items, terms = buyers % 10 * 40 + random.integers(0, 40, 30_000), random.integers(0, 30, searches)

    def night(number, *, is_wrecked):
        wrong = 5000 * is_wrecked * (searchers % 9 < 4)
        return [
            edge_table(buyers, items, src_type="shopper", relation="bought", dst_type="item")[number:],
            edge_table(searchers + wrong, terms, src_type="shopper", relation="searched", dst_type="term"),
        ]

    chain = Chain(tmp_path)
    wrecks = [False, False, True, False, True]
    assert chain.held(*(night(number, is_wrecked=each) for number, each in enumerate(wrecks))) == wrecks
    # To promote it says that its ids are right, so the way back is a change like any other.
    for number, is_wrecked in [(5, False), (6, True)]:
        chain.promote()
        assert chain.night(*night(number, is_wrecked=is_wrecked))


def test_the_permuted_ids_of_a_type_with_few_of_the_edges_hold_no_sound_night_unless_promoted(tmp_path):
    monday = sales(tmp_path, purchases=30_000)
    tuesday = sales(tmp_path, monday, purchases=30_000, sellers=50)
    assert judge(tuesday, monday)
    assert not judge(sales(tmp_path, monday, purchases=30_000), monday)
    assert judge(sales(tmp_path, tuesday, purchases=30_000), tuesday)


def sales(folder, last=None, *, purchases=12_000, lacks=False, sellers=0, items=0):
    """The purchases may lack a sixth of their rows. So many sellers and items have another's id."""
    buyers, sold = np.arange(purchases) // 30, np.arange(400)
    bought = buyers % 10 * 40 + np.random.default_rng(0).integers(0, 40, purchases)
    bought = np.where(bought % 10 < items / 40, (bought + 40) % 400, bought)
    seller = np.where(sold // 8 < sellers, (sold // 8 + 25) % 50, sold // 8)
    orders = edge_table(buyers, bought, src_type="shopper", relation="bought", dst_type="item")
    edges = [
        orders.filter(np.arange(purchases) % 6 >= lacks),
        edge_table(seller, sold, src_type="seller", relation="sells", dst_type="item"),
    ]
    pq.write_table(pa.concat_tables(edges), folder / "edges.parquet")
    return run(*prepare(folder / "edges.parquet", folder / "blobs", last and last.manifest))


def test_the_return_of_one_relations_rows_excuses_no_wrong_ids_in_another(tmp_path):
    monday = sales(tmp_path)
    tuesday = sales(tmp_path, monday, lacks=True)
    assert not judge(sales(tmp_path, tuesday), tuesday)
    assert "'seller' drifted" in judge(sales(tmp_path, tuesday, sellers=50), tuesday)


def test_the_return_of_a_relations_rows_excuses_no_wrong_ids_in_it(tmp_path):
    monday = sales(tmp_path)
    tuesday = sales(tmp_path, monday, lacks=True)
    assert judge(sales(tmp_path, tuesday, items=40), tuesday)


@pytest.mark.parametrize(("is_dated", "lost"), [(True, "any"), (True, "newest"), (False, "any")])
def test_a_log_that_grows_may_not_lose_many_rows(tmp_path, is_dated, lost):
    random = np.random.default_rng(0)
    buyers, rows = random.integers(0, 300, 6000), np.arange(6000)
    items = buyers % 10 * 40 + random.integers(0, 40, 6000)
    times = {"time": pa.array(1_700_000_000 + 86_400 * rows // 250, pa.timestamp("s"))} if is_dated else {}
    edges = edge_table(buyers, items, src_type="shopper", dst_type="item", **times)
    tonight = random.random(6000) < 0.7 if lost == "any" else (rows < 4200) | (rows >= 5900)
    nights = (rows < 4500, rows < 4750, rows < 5250, rows < 5750, tonight)
    assert "fell by" in judge_the_last(tmp_path, ([edges.filter(kept)] for kept in nights))


def shop_rows(count, relation, source="shopper", *, is_dated=True, a_day=250, nodes=300):
    random = np.random.default_rng(count)
    sources = random.integers(0, nodes, count)
    items = sources % 10 * 40 + random.integers(0, 40, count)
    seconds = 1_700_006_400 + 86_400 * np.arange(count) // a_day
    times = {"time": pa.array(seconds, pa.timestamp("s"))} if is_dated else {}
    return edge_table(sources, items, src_type=source, relation=relation, dst_type="item", **times)


def judge_the_last(folder, tables_by_night, **limits):
    """Each of the others is current in turn."""
    chain = Chain(folder, **limits)
    for tables in tables_by_night:
        found = chain.night(*tables)
        chain.promote()
    return found


@pytest.mark.parametrize("flood", ["without times", "doubled rows", "a window with an old row"])
def test_the_end_of_a_flood_that_came_by_small_steps_needs_one_promotion(tmp_path, flood):
    """It is also the failure of a feed that had begun by small steps."""
    orders = shop_rows(20_000, "bought")
    views = shop_rows(9000, "viewed", is_dated=flood != "without times", a_day=120)

    def tables(day, extra):
        log = orders[: 250 * day]
        if flood == "doubled rows":
            return [pa.concat_tables([log, log[: 15 * extra]])]
        first = 0 if flood == "without times" else 1000 * (day - 60)
        return [log, pa.concat_tables([views[:1], views[first : first + 1000 + extra]])]

    nights = list(map(tables, range(60, 67), [0, 0, 0, 170, 350, 0, 0]))
    assert "fell by" in judge_the_last(tmp_path, nights[:-1])
    assert not judge_the_last(tmp_path, nights, max_turnover={"viewed": 1})


def test_a_window_beside_a_log_that_grows_excuses_no_loss_in_that_log(tmp_path):
    orders, views = shop_rows(6000, "bought"), shop_rows(1200, "viewed", a_day=50)
    logs = [orders[: 250 * day] for day in range(20, 24)]
    logs.append(orders.filter(np.random.default_rng(0).random(6000) < 0.7))
    nights = [[log, views[50 * (day - 14) : 50 * day]] for day, log in enumerate(logs, start=20)]
    assert "edges of relation 'bought' fell" in judge_the_last(tmp_path, nights)


@pytest.mark.parametrize("tables", [1, 10])
def test_a_log_that_grows_may_not_lose_many_rows_though_its_edges_recur(tmp_path, tables):
    orders = shop_rows(6000, "bought", nodes=20)
    logs = [orders[: 250 * day] for day in range(20, 24)]
    logs.append(orders.filter(np.random.default_rng(0).random(6000) < 0.7))
    nights = ([log.take(np.arange(at, len(log), tables)) for at in range(tables)] for log in logs)
    assert "edges of relation 'bought' fell" in judge_the_last(tmp_path, nights)


TRIMS = pytest.mark.parametrize(
    ("first", "keep", "is_held"), [(3500, "20d", False), (4250, "20d", True), (4250, None, True)]
)


@TRIMS
def test_a_log_that_keeps_a_very_old_row_may_be_trimmed_to_its_keep(tmp_path, first, keep, is_held):
    """A larger trim is also the loss of its oldest files."""
    orders = shop_rows(9000, "bought")
    windows = [*(orders[2500 : 250 * day] for day in range(30, 34)), orders[first : 250 * 34]]
    nights = ([Table(pa.concat_tables([orders[:1], each]), keep=keep)] for each in windows)
    assert bool(judge_the_last(tmp_path, nights)) == is_held


@pytest.mark.parametrize("rows", [1750, 500], ids=["four tables", "twelve"])
@TRIMS
def test_so_may_one_that_has_a_table_for_each_period(tmp_path, rows, first, keep, is_held):
    orders = shop_rows(9000, "bought")

    def tables(first, stop):
        oldest, *others = (orders[at : min(at + rows, stop)] for at in range(first, stop, rows))
        declared = {"feed": "orders", "keep": keep} if keep else {}
        return [Table(each, **declared) for each in (pa.concat_tables([orders[:1], oldest]), *others)]

    nights = [*(tables(2500, 250 * day) for day in range(30, 34)), tables(first, 250 * 34)]
    assert bool(judge_the_last(tmp_path, nights)) == is_held


def test_a_held_wreck_does_not_hold_a_night_whose_window_has_moved_far(tmp_path):
    orders = shop_rows(30_000, "bought", a_day=430, nodes=1000)
    views = shop_rows(21_000, "viewed", "visitor", a_day=300)
    items = np.random.default_rng(0).permutation(400)[orders["dst"].to_numpy()]
    wreck = orders.set_column(1, "dst", pa.array(items))
    nights = [
        [(wreck if day == 63 else orders)[: 430 * day], views[300 * (day - 7) : 300 * day]]
        for day in (61, 62, 63, 66)
    ]
    assert Chain(tmp_path).held(*nights) == [False, False, True, False]


def test_the_return_of_a_relations_rows_excuses_no_drift_in_it(tmp_path):
    orders = shop_rows(12_000, "bought", is_dated=False)
    items = orders["dst"].to_numpy()
    wreck = orders.set_column(1, "dst", pa.array(np.where(items % 10 < 2, (items + 40) % 400, items)))
    assert judge_the_last(tmp_path, [[orders], [orders.filter(np.arange(12_000) % 16 >= 3)], [wreck]])


def test_searches_that_are_given_to_other_known_shoppers_are_held(tmp_path):
    terms = np.random.default_rng(0).integers(0, 100, 400)

    def night(first, last=None):
        edges = {
            "src_type": ["shopper"] * (4000 + len(terms)),
            "src": [*np.arange(4000) // 10, *first + np.arange(len(terms)) // 2],
            "relation": ["bought"] * 4000 + ["searched"] * len(terms),
            "dst_type": ["item"] * 4000 + ["term"] * len(terms),
            "dst": [*ITEMS, *terms],
        }
        pq.write_table(pa.table(edges), tmp_path / "edges.parquet")
        return run(*prepare(tmp_path / "edges.parquet", tmp_path / "blobs", last and last.manifest))

    monday = night(0)
    found = judge(night(200, monday), monday, max_turnover={"searched": 1})
    assert "type 'shopper' have the very edges of relation 'searched'" in found


def test_guests_whose_baskets_are_alike_by_chance_hold_no_night_among_members_who_stay(tmp_path):
    members = np.arange(3000).repeat(6)
    items = 30 * (members % 20) + np.random.default_rng(0).integers(0, 30, len(members))

    def night(number, last=None):
        guests = 10_000 * number + np.arange(700).repeat(2)
        offers = np.random.default_rng(number).integers(0, 70, len(guests))
        edges = edge_table(np.append(members, guests), 100_000 + np.append(items, offers))
        pq.write_table(edges, tmp_path / "edges.parquet")
        return run(*prepare(tmp_path / "edges.parquet", tmp_path / "blobs", last and last.manifest))

    monday = night(1)
    assert not judge(night(2, monday), monday)


@pytest.mark.parametrize("relation", ["bought", "follows"])
@pytest.mark.parametrize("is_dated", [False, True])
def test_a_new_market_or_relation_holds_nothing(tmp_path, is_dated, relation):
    home = shop_rows(12_000, "bought", is_dated=is_dated)
    abroad = shop_rows(24_000, relation, is_dated=is_dated, a_day=500, nodes=2000)
    for end in ("src", "dst"):
        abroad = abroad.set_column(abroad.column_names.index(end), end, pc.add(abroad[end], 10**6))
    chain = Chain(tmp_path)
    assert [chain.night(home[:11_750]), chain.night(home, abroad)] == ["", ""]
