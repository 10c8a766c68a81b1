"""The search index, as the pipeline builds it."""

import numpy as np
import pandas as pd
import pytest

import graphquilt
from graphquilt.published import index
from graphquilt.published.scan import vectors_of
from graphquilt.storage.blobs.folder import FolderBlobs

SHOPPERS, AISLES, PRODUCTS_IN_AN_AISLE, EDGES = 6000, 40, 500, 200_000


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
    monkeypatch.setattr(index, "FEWEST_CANDIDATES", 2000)
    monkeypatch.setattr(index, "FEWEST_CELLS", 1)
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


def test_a_search_goes_on_where_the_cells_tell_little(run):
    """Like a shopper with mixed tastes, these queries are near no aisle."""
    queries = np.random.default_rng(0).normal(size=(100, 128)).astype(np.float32)

    def search(exact):
        rankings = run.nearest(queries, "product", k=20, exact=exact)
        return {(source, one.id) for source, ranking in enumerate(rankings) for one in ranking}

    assert len(search(exact=False) & search(exact=True)) >= 0.96 * 100 * 20


def test_a_search_reads_a_share_of_a_type_however_large_that_is(run, monkeypatch):
    """Far larger types than this one have good answers in cells that a fixed number never reaches."""
    monkeypatch.setattr(index, "FEWEST_CANDIDATES", 1)
    monkeypatch.setattr(index, "CANDIDATES_PER_RESULT", 1)
    monkeypatch.setattr(index, "_FEWEST_WATCHED", 1)
    run.similar("product", "p1", k=1)
    products = run.kind("product")
    assert run._index(products, None)._cached_nodes >= products.nodes / 16


def test_the_neighbours_of_a_best_seller_are_found_in_every_aisle(run):
    found, exact = (run.similar("product", ["p0"], exact=exact)[0] for exact in (False, True))
    assert [one.id for one in found] == [one.id for one in exact]


def test_a_source_that_has_seen_more_than_a_search_reads_still_gets_k_targets(run):
    [best] = run.recommend("shopper", [0], among="product", k=5000, exact=True)
    seen = {one.id for one in best}
    [found] = run.recommend("shopper", [0], among="product", k=20, exclude=[seen])
    assert len({one.id for one in found} - seen) == 20


def test_a_search_reads_only_a_few_cells_and_only_once(run, monkeypatch):
    read = []
    read_sections = FolderBlobs.read_sections

    def counted(blobs, wanted):
        read.extend(section for ref, section in wanted if ref in [part.nodes for part in run.manifest.parts])
        return read_sections(blobs, wanted)

    monkeypatch.setattr(FolderBlobs, "read_sections", counted)
    first = run.similar("product", "p1")
    count = len(read)
    assert 0 < count < sum(part.nodes.count - 1 for part in run.manifest.parts) / 4
    assert run.similar("product", "p1") == first
    assert len(read) == count


def test_after_preloading_a_search_reads_nothing(run, monkeypatch):
    queries = run.vectors("shopper", range(50))
    expected = run.nearest(queries, "product")
    monkeypatch.setattr(index, "_CACHED_NODES", 0)
    assert run.nearest(queries, "product") == expected, "a full cache is emptied, and changes no answer"
    run.preload("product")
    monkeypatch.setattr(FolderBlobs, "read_sections", None)
    assert run.nearest(queries, "product") == expected
