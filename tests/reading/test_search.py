import json

import numpy as np
import pyarrow as pa
import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt import UnknownNodeError, UsageError
from graphquilt.cli import app
from graphquilt.reading import approximate, search
from tests.published_runs import bias_of, degree_of, publish, random_nodes, unit

NODES = random_nodes(product=[*range(3000)], term=[f"{n}" for n in range(400)], seller=[17, -5])


@pytest.fixture
def run(tmp_path):
    publish(tmp_path, NODES)
    with graphquilt.open(tmp_path) as run:
        yield run


@pytest.fixture
def large(monkeypatch):
    """Every type but the sellers counts as large."""
    monkeypatch.setattr(search, "SMALL_TYPE", 100)


def by_brute_force(run, query, among, k):
    ids = NODES[among][0]
    return [ids[at] for at in np.argsort(-(run.vectors(among, ids) @ query))[:k]]


@pytest.mark.parametrize("among", ["product", "term", "seller"])
def test_a_small_type_is_searched_exactly(run, tmp_path, among):
    queries = run.vectors("product", range(20))
    for query, found in zip(queries, run.nearest(3 * queries, among, 7), strict=True):
        assert [other.id for other in found] == by_brute_force(run, query, among, 7)
        assert found[0].cosine == pytest.approx(run.vectors(among, [found[0].id])[0] @ query, abs=1e-5)
    assert not (tmp_path / "indexes").exists()


def test_a_node_is_not_its_own_neighbour_but_its_namesake_may_be(run):
    assert [other.id for other in run.similar("seller", 17)] == [-5]
    assert {other.id for other in run.similar("product", 17, among="seller")} == {17, -5}
    assert len(run.similar("product", 17, k=5)) == 5


@pytest.mark.usefixtures("large")
@pytest.mark.parametrize("among", ["product", "term"])
def test_an_index_finds_what_exact_search_does(run, tmp_path, among):
    queries = run.vectors("product", range(100))
    exact = run.nearest(queries, among, exact=True)
    assert not (tmp_path / "indexes").exists()
    pairs = zip(exact, run.nearest(queries, among), strict=True)
    assert np.mean([len({n.id for n in a} & {n.id for n in b}) for a, b in pairs]) >= 9.5


@pytest.mark.parametrize("how", ["in memory", "by a scan", "by an index"])
def test_the_bias_acts_inside_the_search(run, monkeypatch, how):
    monkeypatch.setattr(search, "SMALL_TYPE", 10**6 if how == "in memory" else 100)
    queries, products = run.vectors("term", map(str, range(40))), np.arange(3000)
    cosines = queries @ run.vectors("product", products).T
    for ranking in ({"relation": "bought"}, {}, {"with_bias": True}, {"relation": "viewed"}):
        relation = ranking.get("relation")
        scores = cosines + bias_of(products, relation) if ranking else cosines
        results = run.nearest(queries, "product", exact=how == "by a scan", **ranking)
        _, ids, *found = np.array(results, object).transpose(2, 0, 1)
        ids, rows = ids.astype(int), np.arange(len(queries))[:, None]
        expected = cosines[rows, ids], scores[rows, ids], bias_of(ids, relation), degree_of(ids, relation)
        np.testing.assert_allclose(np.array(found, float), expected, atol=1e-5)
        assert (np.diff(found[1]) <= 0).all()
        recall = np.mean(scores[rows, ids] >= np.sort(scores)[:, [-10]] - 1e-6)
        assert recall >= (0.95 if how == "by an index" else 1)


@pytest.mark.parametrize("ranking", [{}, {"with_bias": True}])
def test_no_queries_give_no_results(run, ranking):
    assert run.nearest(np.empty((0, 128)), "product", **ranking) == []


@pytest.mark.parametrize(
    ("option", "ranking"),
    [("--with-bias", {"with_bias": True}), ("--relation=bought", {"relation": "bought"})],
)
def test_the_command_ranks_as_a_recommender_when_asked(run, tmp_path, option, ranking):
    result = CliRunner().invoke(app, ["similar", "product", "17", "--json", f"--home={tmp_path}", option])
    assert json.loads(result.stdout) == [other._asdict() for other in run.similar("product", 17, **ranking)]
    assert run.similar("product", 17, **ranking) != run.similar("product", 17)


@pytest.mark.usefixtures("large")
def test_an_index_that_is_built_on_many_cores_can_reach_every_node(run, monkeypatch):
    monkeypatch.setattr(pa, "cpu_count", lambda: 32)
    assert len(run.similar("term", "17", among="product", k=3000)) == 3000


@pytest.mark.usefixtures("large")
def test_an_index_is_built_once_for_each_run(run, tmp_path, monkeypatch):
    (tmp_path / "indexes/run-long-gone").mkdir(parents=True)
    found = run.similar("term", "17")
    with monkeypatch.context() as patch, graphquilt.open(tmp_path) as second:
        patch.delattr(approximate, "build_index")
        assert second.similar("term", "17") == found
    publish(tmp_path, random_nodes(1, term=[*range(200)]), "night-2")
    with graphquilt.open(tmp_path) as newer:
        assert all(isinstance(other.id, int) for other in newer.similar("term", 17))
    assert {path.name for path in (tmp_path / "indexes").iterdir()} == {"run-night-1", "run-night-2"}


@pytest.mark.parametrize(("query", "k"), [(np.ones(64), 1), (np.full(128, np.nan), 1), (np.ones(128), 0)])
def test_a_senseless_query_is_refused(run, query, k):
    with pytest.raises(UsageError):
        run.nearest(query, "product", k)


def test_the_command_reads_an_id_as_its_type_demands(run, tmp_path):
    for name, one in (("seller", -5), ("term", "17")):
        result = CliRunner().invoke(app, ["similar", "--json", f"--home={tmp_path}", "--", name, str(one)])
        assert json.loads(result.stdout) == [other._asdict() for other in run.similar(name, one)]


def test_a_new_node_is_the_weighted_mean_of_its_known_neighbours(run):
    folded = run.fold_in([("product", 1), ("term", "2", 3.0), ("product", 1), ("product", 10**9, 50.0)])
    expected = unit(2 * NODES["product"][1][1] + 3 * NODES["term"][1][2])
    np.testing.assert_allclose(folded, expected, atol=1e-4)


@pytest.mark.parametrize("edges", [[], [("product", 10**9)], [("product", 1, 0.0)]])
def test_a_new_node_needs_a_known_neighbour(run, edges):
    with pytest.raises(UnknownNodeError, match="no edge"):
        run.fold_in(edges)


@pytest.mark.parametrize("weight", [-1.0, np.nan, np.inf])
def test_a_new_nodes_weights_are_checked(run, weight):
    with pytest.raises(UsageError, match="finite and not negative"):
        run.fold_in([("product", 1, weight)])
