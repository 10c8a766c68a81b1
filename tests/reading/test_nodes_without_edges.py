"""A node of which nothing is known has a random vector, so no search may offer it or go by it."""

import json

import numpy as np
import pyarrow as pa
import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.errors import UnknownNodeError
from graphquilt.published import index, search
from tests.earlier_homes import extract_upgraded
from tests.published_runs import degree_of, publish, random_nodes

SOLD, LOST, LOOPED, WEIGHTLESS, VIEWED = range(50), 50, 51, 52, 53
IDLE_SHOPPER = 999


def edges(sources, targets, weight=1.0, source="shopper", relation="bought"):
    rows = pa.table({"src": sources, "dst": targets, "weight": np.full(len(sources), weight)})
    return graphquilt.Table(rows, src_type=source, dst_type="product", relation=relation)


def listing(ids, kind):
    return graphquilt.Table(pa.table({"id": ids}), id="id", type=kind)


@pytest.fixture(scope="module", params=[False, True], ids=["a full night", "a refresh"])
def home(request, tmp_path_factory):
    home = tmp_path_factory.mktemp("home")
    shoppers = np.arange(300).repeat(5)
    products = shoppers % 5 * 10 + np.random.default_rng(0).integers(0, 10, len(shoppers))
    tables = [
        edges(shoppers, products),
        edges([LOOPED], [LOOPED], source="product"),
        edges([1], [WEIGHTLESS], weight=0.0),
        edges([1, 6], [VIEWED] * 2, relation="viewed"),
        listing(np.arange(1050), "product"),
        listing([IDLE_SHOPPER], "shopper"),
        listing([1, 2], "store"),
    ]
    options = {"workers": 1, "progress": False}
    graphquilt.embed([*tables, edges([1, 6], [LOST] * 2)], home, **options).close()
    graphquilt.embed(tables, home, incremental=request.param, **options).close()
    return home


@pytest.fixture(params=["in memory", "by the index", "with no index"])
def run(request, home, monkeypatch):
    if request.param == "by the index":
        monkeypatch.setattr(index, "SMALL_TYPE", 10)
        monkeypatch.setattr(search, "FIRST_CELLS", 2)
    with graphquilt.open(home) as run:
        if request.param == "with no index":
            monkeypatch.setattr(type(run.manifest), "has_cells", False)
        yield run


def ids_of(ranking):
    return [one.id for one in ranking]


@pytest.mark.parametrize("exact", [False, True])
def test_a_search_offers_every_node_that_has_an_edge_and_no_other(run, exact):
    idle = run.vectors("product", [LOST, LOOPED, WEIGHTLESS, 1000])
    np.testing.assert_allclose(np.linalg.norm(idle, axis=1), 1, atol=1e-5)
    rankings = [
        run.similar("shopper", 1, among="product", k=100, exact=exact),
        *run.nearest(idle, "product", k=100, exact=exact),
        *run.recommend("shopper", [1], "product", k=100, relation="bought", exact=exact),
        *run.recommend("shopper", [1], "product", k=100, relation="bought", only=range(1050)),
    ]
    assert all(set(ids_of(ranking)) == {*SOLD, VIEWED} for ranking in rankings)
    assert run.recommend("shopper", [1], "product", only=[LOST, 1000]) == [[]]
    assert run.similar("product", 1, among="store", exact=exact) == []


def test_nothing_is_like_a_node_without_edges(run):
    assert run.similar("product", [LOST, 3, 1000]) == [[], run.similar("product", 3), []]
    assert run.similar("product", LOOPED) == []


def test_a_source_without_edges_is_offered_the_best_sellers(run):
    [ranking] = run.recommend("shopper", [IDLE_SHOPPER], "product", k=5)
    biases = run.biases("product", [*SOLD, VIEWED])
    assert [one.score for one in ranking] == pytest.approx(np.sort(biases)[:-6:-1])


def test_a_neighbour_without_edges_does_not_move_a_new_node(run):
    assert np.array_equal(run.fold_in([("product", LOST), ("product", 3)]), run.fold_in([("product", 3)]))
    with pytest.raises(UnknownNodeError, match="no edge"):
        run.fold_in([("product", 1000)])


def test_the_command_says_why_nothing_is_like_a_node(home):
    result = CliRunner().invoke(app, ["similar", "product", "1000", "3", "-k99", "--json", f"--home={home}"])
    assert "product 1000 has no edges" in result.stderr
    assert {row["id"] for row in json.loads(result.stdout)} == {*SOLD, VIEWED} - {3}


@pytest.mark.parametrize("small_type", [100, 10**6])
def test_a_search_by_the_vector_of_a_node_without_edges_finds_another(tmp_path, monkeypatch, small_type):
    monkeypatch.setattr(index, "SMALL_TYPE", small_type)
    publish(tmp_path, random_nodes(product=range(3000)))
    has_edges = degree_of(np.arange(3000)) > 0
    with graphquilt.open(tmp_path) as run:
        vectors = run.vectors("product", range(3000))
        cosines = np.where(has_edges, vectors[~has_edges] @ vectors.T, -1)
        found = run.nearest(vectors[~has_edges], "product", k=1, approximate=True)
    assert [best.id for [best] in found] == cosines.argmax(axis=1).tolist() != []


@pytest.mark.parametrize("small_type", [5, 10**6])
def test_the_cells_of_earlier_versions_hold_nodes_without_edges(tmp_path, monkeypatch, small_type):
    """Commit 6f955a3 made the fixture, from a list of twenty products of which the first ten were sold."""
    monkeypatch.setattr(index, "SMALL_TYPE", small_type)
    extract_upgraded("unsold-0.4", tmp_path)
    with graphquilt.open(tmp_path) as run:
        sold, unsold = np.split(run.vectors("product", range(20)), 2)
        found = run.nearest(unsold, "product", k=1, approximate=True)
    assert [best.id for [best] in found] == (unsold @ sold.T).argmax(axis=1).tolist()
