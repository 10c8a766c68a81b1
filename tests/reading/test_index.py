"""The search index, as the pipeline builds it."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import graphquilt
from graphquilt.kernels.quantization import decode, encode
from graphquilt.kernels.top_k import Targets
from graphquilt.published import index, search, stock
from graphquilt.published.cell_cache import Cached
from graphquilt.published.scan import vectors_of
from graphquilt.storage.blobs.folder import FolderBlobs

SHOPPERS, AISLES, PRODUCTS_IN_AN_AISLE, EDGES = 6000, 40, 500, 200_000
PRODUCTS = np.array([f"p{product}" for product in range(AISLES * PRODUCTS_IN_AN_AISLE)])


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    """Each shopper keeps to one aisle, but a few best sellers are bought by everyone."""
    rng = np.random.default_rng(0)
    shoppers = rng.integers(SHOPPERS, size=EDGES)
    products = shoppers % AISLES * PRODUCTS_IN_AN_AISLE + rng.integers(PRODUCTS_IN_AN_AISLE, size=EDGES)
    products[::5] = rng.zipf(1.5, EDGES // 5) % 100 * 199
    edges = pd.DataFrame({"src_type": "shopper", "src": shoppers, "dst_type": "product"})
    edges["dst"] = [f"p{product}" for product in products]
    edges["relation"] = rng.choice(["bought", "viewed"], EDGES)
    edges["time"] = pd.Timestamp("2026-01-01") + pd.to_timedelta(rng.integers(60, size=EDGES), "D")
    home = tmp_path_factory.mktemp("home")
    graphquilt.embed(edges, home=home, partitions=4, workers=2, progress=False).close()
    return home


@pytest.fixture
def run(home, monkeypatch):
    """It reads a tenth of the products for each query."""
    monkeypatch.setattr(index, "SMALL_TYPE", 5000)
    monkeypatch.setattr(search, "FIRST_CELLS", 16)
    with graphquilt.open(home) as run:
        yield run


@pytest.mark.parametrize("relation", [None, "viewed"])
def test_it_holds_every_node_once_with_what_the_shards_say(run, relation):
    query = run.vectors("shopper", [0])
    [found] = run.nearest(query, "product", k=10**6, with_bias=True, relation=relation, exact=True)
    expected = {}
    for batch in run.scan("product", relation):
        columns = vectors_of(batch) @ query[0], batch["bias"].to_numpy(), batch["degree"].to_numpy()
        expected |= zip(batch["id"].to_pylist(), np.stack(columns, axis=1), strict=True)
    assert sorted(one.id for one in found) == sorted(expected)
    actual = [(one.cosine, one.bias, one.degree) for one in found]
    np.testing.assert_allclose(actual, [expected[one.id] for one in found], atol=1e-5)


@pytest.mark.parametrize(("method", "options"), [("similar", {}), ("recommend", {"relation": "bought"})])
def test_a_tenth_of_the_nodes_holds_nearly_all_of_the_exact_answer(run, method, options):
    def search(exact):
        rankings = getattr(run, method)("shopper", range(100), among="product", k=20, exact=exact, **options)
        return {(source, one.id) for source, ranking in enumerate(rankings) for one in ranking}

    assert len(search(exact=False) & search(exact=True)) >= 0.95 * 100 * 20


@pytest.mark.parametrize("strangers", [1, 100_000])
def test_ids_that_the_run_lacks_do_not_make_the_search_of_a_small_stock_inexact(run, monkeypatch, strangers):
    monkeypatch.setattr(search, "_LATE_SHARE", float("inf"))
    known = PRODUCTS[run.find("product", PRODUCTS).known][::3][: index.SMALL_TYPE]
    only = [*known, *(f"new {each}" for each in range(strangers))]
    nearest = partial(run.nearest, np.random.default_rng(0).normal(size=(20, 128)), "product")
    assert nearest(only=only, approximate=True) == nearest(only=known)


@pytest.mark.parametrize("first_cells", [16, 2])
def test_a_search_goes_on_where_the_cells_tell_little(run, monkeypatch, first_cells):
    """Like a shopper with mixed tastes, these queries are near no aisle.

    In a large type the first cells are a tiny share, and good answers lie far beyond them.
    """
    monkeypatch.setattr("graphquilt.published.search.FIRST_CELLS", first_cells)
    queries = np.random.default_rng(0).normal(size=(100, 128)).astype(np.float32)

    def search(exact):
        rankings = run.nearest(queries, "product", k=20, exact=exact)
        return {(source, one.id) for source, ranking in enumerate(rankings) for one in ranking}

    assert len(search(exact=False) & search(exact=True)) >= 0.96 * 100 * 20


def test_the_neighbours_of_a_best_seller_are_found_in_every_aisle(run):
    found, exact = (run.similar("product", ["p0"], exact=exact)[0] for exact in (False, True))
    assert [one.id for one in found] == [one.id for one in exact]


def test_a_source_that_has_seen_more_than_a_search_reads_still_gets_k_targets(run):
    [best] = run.recommend("shopper", [0], among="product", k=5000, exact=True)
    seen = {one.id for one in best}
    [found] = run.recommend("shopper", [0], among="product", k=20, exclude=[seen], approximate=True)
    assert len({one.id for one in found} - seen) == 20


def test_a_search_reads_only_a_few_cells_and_only_once(run, monkeypatch):
    read = []
    read_sections = FolderBlobs.read_sections

    def counted(blobs, wanted):
        read.extend(section for ref, section in wanted if ref in [part.nodes for part in run.manifest.parts])
        return read_sections(blobs, wanted)

    monkeypatch.setattr(FolderBlobs, "read_sections", counted)
    first = run.similar("product", "p1", approximate=True)
    count = len(read)
    assert 0 < count < sum(part.nodes.count - 1 for part in run.manifest.parts) / 4
    assert run.similar("product", "p1", approximate=True) == first
    assert len(read) == count


@pytest.mark.parametrize("exact", [None, False])
def test_after_preloading_a_search_reads_nothing(home, run, monkeypatch, exact):
    queries = run.vectors("shopper", range(50))
    stocks = [None, *(run.stock("product", PRODUCTS[::step]) for step in (2, 100))]
    expected = [run.nearest(queries, "product", only=only, exact=exact) for only in stocks]
    monkeypatch.setattr(index, "CACHED_NODES", 0)
    with graphquilt.open(home) as other:
        assert other.nearest(queries, "product", exact=exact) == expected[0], "a full cache changes no answer"
        for only in stocks:
            other.preload("product", only=only)
        monkeypatch.setattr(FolderBlobs, "read", None)
        assert [other.nearest(queries, "product", only=only, exact=exact) for only in stocks] == expected


def ids_of(rankings):
    return {(source, one.id) for source, ranking in enumerate(rankings) for one in ranking}


def test_the_most_promising_cells_are_found_however_many_there_are():
    rng = np.random.default_rng(0)
    centres = encode(rng.standard_normal((160_000, 128), np.float32))
    queries = rng.standard_normal((10, 128), np.float32)
    chosen = search.Router(centres, np.zeros(len(centres), np.float32)).route(queries, 20, with_bias=False)
    best = np.argsort(-queries @ decode(centres).T)[:, :10]
    assert all(set(some) <= set(found) for some, found in zip(best, chosen, strict=True))


def found_among(cell_count, best_cells):
    """The share of the best that a search finds, if the cells promise less and less and those have them."""
    angles = np.linspace(0.5, 1.5, cell_count)
    vectors = np.zeros((cell_count, 128), np.float32)
    vectors[:, 0], vectors[:, 1] = np.cos(angles), np.sin(angles)
    biases = np.zeros(cell_count, np.float32)
    routes = search.Router(encode(vectors), biases)
    vectors[best_cells] = query = np.eye(1, 128, dtype=np.float32)
    rows = np.arange(cell_count)
    ids = pa.array(rows)
    cached = Cached(
        Targets(encode(vectors), biases, rows), rows, rows, {row: ids[row:] for row in range(cell_count)}
    )
    cells = search.Cells(np.arange(cell_count + 1), routes, lambda _: cached)
    [found] = search.Search("product", len(best_cells), exact=False).best(cells, query, [set()])
    return np.isin(best_cells, [one.id for one in found]).mean()


def test_a_search_of_a_vast_type_looks_beyond_the_many_cells_that_are_near_by_chance():
    assert found_among(200_000, np.arange(1000, 1020)) == 1


STOCKS = {
    "most": PRODUCTS[np.arange(len(PRODUCTS)) % 5 > 0],
    "a third": PRODUCTS[::3],
    "only some aisles": PRODUCTS[:6000],
    "a tenth": PRODUCTS[::10],
    "fewer than k": PRODUCTS[::1500],
}


@pytest.mark.parametrize("thin", [0, 1], ids=["as a filter", "in cells of its own"])
@pytest.mark.parametrize("name", STOCKS)
def test_a_stock_gives_full_lists_of_the_best_that_it_has(run, monkeypatch, name, thin):
    monkeypatch.setattr(index, "_THIN_STOCK", thin)
    allowed = {*STOCKS[name].tolist()}
    only = run.stock("product", pa.chunked_array([STOCKS[name], ["unknown", None], STOCKS[name][:5]]))
    searches = [
        partial(
            run.recommend, "shopper", range(40), "product", relation="bought", exclude=[PRODUCTS[::7]] * 40
        ),
        partial(run.similar, "product", PRODUCTS[1::500]),
        partial(run.nearest, run.vectors("shopper", range(40)), "product"),
    ]
    for ask in searches:
        best = [[one for one in ranking if one.id in allowed][:20] for ranking in ask(k=10**9, exact=True)]
        assert ask(k=20, only=only) == best
        found = ask(k=20, only=only, approximate=True)
        assert list(map(len, found)) == list(map(len, best))
        assert {id for _, id in ids_of(found)} <= allowed
        assert len(ids_of(found) & ids_of(best)) >= 0.95 * len(ids_of(best))


def test_a_list_is_full_even_if_all_the_stock_is_further_off_than_a_search_would_go(run, monkeypatch):
    monkeypatch.setattr(search, "_LATE_SHARE", float("inf"))
    furthest = [one.id for one in run.similar("shopper", 0, "product", k=10**6, exact=True)[-30:]]
    only = furthest + [f"unknown {number}" for number in range(5000)]  # So many filter the type's cells.
    assert [
        one.id for one in run.similar("shopper", 0, "product", k=20, only=only, approximate=True)
    ] == furthest[:20]


def test_a_stock_tells_apart_strings_that_have_one_hash(run, monkeypatch):
    monkeypatch.setattr(stock, "_words", lambda ids: np.array([len(id) for id in ids.tolist()]))
    found = run.stock("product", ["a", "b", "cc", "d"]).contains(pa.array(["d", "c", "a", "dd", "ccc"]))
    assert found.tolist() == [True, False, True, False, False]


def test_a_stock_of_another_type_is_refused(run):
    with pytest.raises(graphquilt.UsageError, match="expected a stock of product, found one of shopper"):
        run.similar("product", "p1", only=run.stock("shopper", [1]))


def test_a_reader_forgets_a_stock_that_is_no_longer_used(run):
    for ids in (PRODUCTS, PRODUCTS[:5]):
        run.similar("product", "p1", only=ids)
    products = run._index("product", None)
    assert not [*products._gathered, *products._judged]


def test_a_list_is_the_same_alone_in_a_batch_and_among_threads_that_overflow_the_cache(
    home, run, monkeypatch
):
    only = run.stock("product", STOCKS["most"])
    options = [{}, *({"approximate": True} | how for how in ({}, {"relation": "bought"}, {"only": only}))]
    seen = {shopper: PRODUCTS[shopper * 500 :][: shopper * 9] for shopper in range(40)}
    expected = [run.recommend("shopper", seen, "product", exclude=seen, **how) for how in options]
    monkeypatch.setattr(index, "CACHED_NODES", 8000)
    monkeypatch.setattr(search, "_NODES_AT_ONCE", 1000)
    with graphquilt.open(home) as shared, ThreadPoolExecutor(8) as threads:

        def one_by_one(how):
            return [shared.recommend("shopper", [one], "product", exclude=seen, **how)[0] for one in seen]

        assert list(threads.map(one_by_one, options * 2)) == expected * 2
        assert len(shared._cell_cache._arena.degrees) == 8000


@pytest.mark.parametrize(
    ("thin", "before", "after"),
    [(0, 19_000, 18_000), (0, 19_000, 3000), (0, 4000, 3000), (1, 12_000, 11_000)],
)
@pytest.mark.parametrize("strangers", [0, 6000])
def test_a_preloaded_stock_that_shrinks_needs_no_store(
    home, run, monkeypatch, thin, before, after, strangers
):
    def fail(*_):
        raise graphquilt.UnavailableError("the stores are away")

    monkeypatch.setattr(index, "_THIN_STOCK", thin)
    unknown = [f"new {each}" for each in range(strangers)]
    first, second = (run.stock("product", [*PRODUCTS[:count], *unknown]) for count in (before, after))
    queries = run.vectors("shopper", range(50))
    with graphquilt.open(home) as other:
        expected = other.nearest(queries, "product", only=second, approximate=True)
    run.preload("product", only=first)
    monkeypatch.setattr(FolderBlobs, "read", fail)
    monkeypatch.setattr(index.lookup, "find", fail)
    assert run.nearest(queries, "product", only=second, approximate=True) == expected
