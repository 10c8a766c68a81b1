import json

import numpy as np
import pandas as pd
import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt import UnknownNodeError, UsageError
from graphquilt.cli import app
from graphquilt.published import index, search
from tests.published_runs import bias_of, degree_of, publish, random_nodes, unit

NODES = random_nodes(product=[*range(3000)], term=[f"{n}" for n in range(400)], seller=[17, -5])


@pytest.fixture
def run(tmp_path):
    publish(tmp_path, NODES)
    with graphquilt.open(tmp_path) as run:
        yield run


def by_brute_force(run, query, among, k):
    ids = NODES[among][0]
    ids = np.array(ids, object)[run.degrees(among, ids) > 0].tolist()
    return [ids[at] for at in np.argsort(-(run.vectors(among, ids) @ query))[:k]]


@pytest.mark.parametrize("among", ["product", "term", "seller"])
def test_a_small_type_is_searched_exactly(run, among):
    queries = run.vectors("product", range(20))
    for query, found in zip(queries, run.nearest(3 * queries, among, 7), strict=True):
        assert [other.id for other in found] == by_brute_force(run, query, among, 7)
        assert found[0].cosine == pytest.approx(run.vectors(among, [found[0].id])[0] @ query, abs=1e-5)


def test_a_node_is_not_its_own_neighbour_but_its_namesake_may_be(run):
    assert [other.id for other in run.similar("seller", 17)] == [-5]
    assert {other.id for other in run.similar("product", 17, among="seller")} == {17, -5}
    assert len(run.similar("product", 17, k=5)) == 5


@pytest.mark.parametrize("how", ["in memory", "by a scan", "by an index"])
def test_the_bias_acts_inside_the_search(run, monkeypatch, how):
    monkeypatch.setattr(index, "SMALL_TYPE", 10**6 if how == "in memory" else 100)
    monkeypatch.setattr(search, "FIRST_CELLS", 4)
    queries, products = run.vectors("term", map(str, range(40))), np.arange(3000)
    cosines = queries @ run.vectors("product", products).T
    for ranking in ({"relation": "bought"}, {}, {"with_bias": True}, {"relation": "viewed"}):
        relation = ranking.get("relation")
        scores = cosines + bias_of(products, relation) if ranking else cosines.copy()
        scores[:, degree_of(products) == 0] = -np.inf
        results = run.nearest(queries, "product", exact=how == "by a scan", **ranking)
        _, ids, *found = np.array(results, object).transpose(2, 0, 1)
        ids, rows = ids.astype(int), np.arange(len(queries))[:, None]
        expected = scores[rows, ids], cosines[rows, ids], bias_of(ids, relation), degree_of(ids, relation)
        np.testing.assert_allclose(np.array(found, float), expected, atol=1e-5)
        assert (np.diff(found[0]) <= 0).all()
        recall = np.mean(scores[rows, ids] >= np.sort(scores)[:, [-10]] - 1e-6)
        assert recall >= (0.95 if how == "by an index" else 1)


@pytest.mark.parametrize("ranking", [{}, {"with_bias": True}])
def test_no_queries_give_no_results(run, ranking):
    assert run.nearest(np.empty((0, 128)), "product", **ranking) == []


@pytest.mark.parametrize(("query", "k"), [(np.ones(64), 1), (np.full(128, np.nan), 1), (np.ones(128), 0)])
def test_a_senseless_query_is_refused(run, query, k):
    with pytest.raises(UsageError):
        run.nearest(query, "product", k)


def test_the_command_reads_an_id_as_its_type_demands(run, tmp_path):
    for name, one in (("seller", -5), ("term", "17")):
        result = CliRunner().invoke(app, ["similar", "--json", f"--home={tmp_path}", "--", name, str(one)])
        assert json.loads(result.stdout) == run.similar(name, [one]).to_arrow().to_pylist()


def ids_of(rankings):
    return [[one.id for one in ranking] for ranking in rankings]


@pytest.mark.parametrize("relation", [None, "bought"])
def test_recommendations_are_ranked_by_the_query_and_the_bias(run, relation):
    terms, products = ["3", "1", "3"], range(3000)
    scores = run.queries("term", terms, relation) @ run.vectors("product", products).T
    scores += run.biases("product", products, relation)
    found = run.recommend("term", terms, among="product", k=20, relation=relation)
    assert ids_of(found) == np.argsort(-scores)[:, :20].tolist()
    assert found[1][0].score == pytest.approx(scores[1].max(), abs=1e-5)


def test_each_source_has_its_own_exclusions_and_still_gets_k_targets(run):
    first, second = ids_of(run.recommend("term", ["1", "2"], among="product", k=500))
    seen = np.array([*first[:400], 10**9])
    grouped = pd.DataFrame({"term": ["0"] + ["1"] * 401, "product": [5, *seen]}).groupby("term")["product"]
    for exclude in ([seen, []], {"1": seen}, grouped.agg(list), pd.Series([seen, []])):
        found = run.recommend("term", ["1", "2"], among="product", k=5, exclude=exclude)
        assert ids_of(found) == [first[400:405], second[:5]]


def test_only_allowed_targets_are_recommended(run):
    [everything] = ids_of(run.recommend("term", ["1"], among="product", k=3000))
    found = run.recommend("term", ["1"], among="product", only=[5, 6, 7, 7, 10**9], exclude=[[6]])
    assert ids_of(found) == [[one for one in everything if one in (5, 7)]]
    assert run.recommend("term", ["1"], among="product", only=[]) == [[]]


def test_a_node_is_not_recommended_to_itself(run):
    assert ids_of(run.recommend("seller", [17, -5], among="seller")) == [[-5], [17]]


@pytest.mark.parametrize(
    ("mistake", "message"),
    [
        ({"exclude": [[1]]}, "a list for each of the 2 source"),
        ({"exclude": [1, 2]}, "expected a list of ids"),
        ({"exclude": [["1"], []]}, "the ids of product are int64, found '1'"),
        ({"only": [1.5]}, "the ids of product are int64, found 1.5"),
        ({"only": [2.0**53]}, "the ids of product are int64"),
        ({"only": pd.DataFrame({"product": [1]})}, "expected one column, found a table"),
        ({"exclude": {1: [5]}}, "the ids of term are strings, found 1"),
        ({"exclude": pd.DataFrame({"term": ["1"], "id": [5]}).groupby("term").agg(list)}, "takes no table"),
    ],
)
def test_a_filter_that_would_match_nothing_is_refused(run, mistake, message):
    with pytest.raises(UsageError, match=message):
        run.recommend("term", ["1", "2"], among="product", **mistake)


def test_ids_from_a_pandas_column_with_gaps_are_understood(run):
    orders = pd.DataFrame({"seller": [17, 17, None], "product": [5, None, 6]})
    sellers = orders["seller"].dropna().unique()
    sold = orders.groupby("seller")["product"].agg(list)
    found = run.recommend("seller", sellers, among="product", exclude=sold, only=orders["product"])
    assert ids_of(found) == [[6]]


def test_similar_takes_many_ids_and_gives_a_table(run):
    found = run.similar("product", np.array([17, 4]), k=2)
    assert ids_of(found) == ids_of(
        [run.similar("product", 17, k=2), run.similar("product", np.int64(4), k=2)]
    )
    for table in (found.to_pandas(), found.to_polars()):
        assert list(table["source"]) == [17, 17, 4, 4]
        assert list(table["rank"]) == [1, 2, 1, 2]
        assert list(table["id"]) == [one.id for ranking in found for one in ranking]


def test_the_command_recommends_with_filters(run, tmp_path):
    (tmp_path / "stock.txt").write_text("5\n6\n7\n")
    filters = ["--exclude=6", f"--only={tmp_path}/stock.txt", "--relation=bought"]
    command = ["recommend", "term", "1", "2", "--among=product", f"--home={tmp_path}", "--json", *filters]
    expected = run.recommend("term", ["1", "2"], among="product", only=[5, 7], relation="bought")
    assert [row["id"] for row in json.loads(CliRunner().invoke(app, command).stdout)] == [
        one.id for ranking in expected for one in ranking
    ]


def test_the_command_finds_similar_nodes_among_those_in_stock(run, tmp_path):
    (tmp_path / "stock.txt").write_text("5\n6\n7\n")
    command = ["similar", "product", "6", f"--only={tmp_path}/stock.txt", f"--home={tmp_path}", "--json"]
    assert {row["id"] for row in json.loads(CliRunner().invoke(app, command).stdout)} == {5, 7}


@pytest.mark.parametrize("name", ["orders.csv", "orders.csv.gz", "orders.parquet"])
def test_the_command_leaves_out_each_sources_own_edges(run, tmp_path, name):
    orders = pd.DataFrame({"who": ["1", "1", "2", "02", None, "2"], "sku": [5, 6, 7, 5, 6, None]})
    write = pd.DataFrame.to_csv if ".csv" in name else pd.DataFrame.to_parquet
    write(orders.convert_dtypes(), tmp_path / name)
    (tmp_path / "stock.txt").write_text("5\n6\n7\n", encoding="utf-8-sig")
    command = ["recommend", "term", "1", "2", "--among=product", f"--home={tmp_path}", "--json"]
    command += [f"--exclude-edges={tmp_path / name}", f"--only={tmp_path}/stock.txt", "--max-bad-rows=2"]

    named = CliRunner().invoke(app, [*command, "--column=src=who", "--column=dst=sku"])

    assert {(row["source"], row["id"]) for row in json.loads(named.stdout)} == {("1", 7), ("2", 5), ("2", 6)}
    mistaken = CliRunner().invoke(app, [*command, "--column=src=sku", "--column=dst=who"])
    assert "warning: no row" in mistaken.stderr
    assert "say --column src=NAME" in str(CliRunner().invoke(app, command).exception)


@pytest.mark.parametrize(("flag", "message"), [("--only", "no line is the id"), ("--exclude", "takes an id")])
def test_the_command_refuses_a_file_that_would_filter_wrongly(run, tmp_path, flag, message):
    (tmp_path / "stock.csv").write_text("term,count\n1,20\n")
    command = [
        "recommend",
        "seller",
        "17",
        "--among=term",
        f"--home={tmp_path}",
        f"{flag}={tmp_path}/stock.csv",
    ]
    assert message in str(CliRunner().invoke(app, command).exception)


def test_a_new_node_is_the_weighted_mean_of_its_known_neighbours(run):
    folded = run.fold_in([("product", 1), ("term", "2", 3.0), ("product", 1), ("product", 10**9, 50.0)])
    expected = unit(2 * NODES["product"][1][1] + 3 * NODES["term"][1][2])
    np.testing.assert_allclose(folded, expected, atol=1e-4)


@pytest.mark.parametrize("scale", [1e-300, 1e-161, 1e160, 5e307])
def test_only_the_ratios_of_a_new_nodes_weights_count(run, scale):
    folded = run.fold_in([("product", 1, scale), ("term", "2", 3 * scale), ("product", 10**9, 1e300)])
    np.testing.assert_allclose(folded, run.fold_in([("product", 1), ("term", "2", 3)]), atol=1e-6)


@pytest.mark.parametrize("scale", [1e-60, 1e-20, 1e20])
def test_only_the_direction_of_a_query_counts(run, scale):
    query = run.vectors("product", [1]).astype(float)
    assert ids_of(run.nearest(query * scale, among="product")) == ids_of(run.nearest(query, among="product"))


@pytest.mark.parametrize("edges", [[], [("product", 10**9)], [("product", 1, 0.0)]])
def test_a_new_node_needs_a_known_neighbour(run, edges):
    with pytest.raises(UnknownNodeError, match="no edge"):
        run.fold_in(edges)


@pytest.mark.parametrize("weight", [-1.0, np.nan, np.inf])
def test_a_new_nodes_weights_are_checked(run, weight):
    with pytest.raises(UsageError, match="finite and not negative"):
        run.fold_in([("product", 1, weight)])


@pytest.mark.parametrize("name", [None, 0, "customer"])
def test_a_series_of_exclusions_goes_by_its_index_whatever_that_is_called(run, name):
    exclude = pd.Series([[5], [6]], pd.Index([1, 2], name=name))
    found = run.recommend("product", [2, 1], among="product", only=[5, 6, 7], exclude=exclude)
    assert [set(ids) for ids in ids_of(found)] == [{5, 7}, {6, 7}]
    joined = pd.concat([exclude, pd.Series([[7]], pd.Index([1], name=name))])
    assert ids_of(run.recommend("product", [1], among="product", only=[5, 6, 7], exclude=joined)) == [[6]]


@pytest.mark.parametrize(
    "index", [pd.Index([1, 40], name="order_id"), pd.RangeIndex(2, name="order_id"), None]
)
def test_a_series_of_exclusions_that_might_go_by_position_is_refused(run, index):
    with pytest.raises(UsageError, match=r"to_dict\(\).*tolist\(\)"):
        run.recommend("product", [1, 0], among="product", exclude=pd.Series([[5], [6]], index))


@pytest.mark.parametrize(
    ("sources", "index"),
    [
        ([2, 2, 1], pd.Index([1, 2, 3], name="order_id")),  # A row for each order, so sources repeat.
        ([0, 1, 2], pd.Index([2, 0, 1])),  # The numbers of a frame's rows, after it was sorted.
        ([1, 2], None),  # Rows' numbers, and one list too many.
    ],
)
def test_row_numbers_that_happen_to_be_ids_are_not_taken_for_the_sources(run, sources, index):
    with pytest.raises(UsageError, match=r"to_dict\(\).*tolist\(\)"):
        run.recommend("product", sources, among="product", exclude=pd.Series([[5], [6], [7]], index))


def test_the_command_excludes_only_edges_of_the_right_types_however_an_id_is_padded(run, tmp_path):
    rows = ["product,007,product,05", "product,7,seller,6", "term,7,product,8", "product,7.0,product,9.0"]
    rows.append("product,7.000000e+00,product, 10")
    (tmp_path / "edges.csv").write_text("\n".join(["src_type,src,dst_type,dst", *rows]))
    (tmp_path / "stock.txt").write_text("5\n6\n8\n9\n10\n")
    command = ["recommend", "product", "7", "--among=product", f"--home={tmp_path}", "--json"]
    command += [f"--exclude-edges={tmp_path}/edges.csv", f"--only={tmp_path}/stock.txt"]
    assert {row["id"] for row in json.loads(CliRunner().invoke(app, command).stdout)} == {6, 8}


@pytest.mark.parametrize("keys", ["since = 2026-11-15", 'time = "time"\nuntil = 2026-11-15', 'weight = "w"'])
def test_the_command_excludes_every_edge_of_a_file_of_tables(run, tmp_path, keys):
    (tmp_path / "edges.csv").write_text("src,dst,time,w\n7,5,2026-10-01,-1\n7,9,2026-12-01,1\n")
    (tmp_path / "graph.toml").write_text(f'[[table]]\nsource = "edges.csv"\n{keys}\n')
    (tmp_path / "stock.txt").write_text("5\n6\n8\n9\n")
    command = ["recommend", "product", "7", "--among=product", f"--home={tmp_path}", "--json"]
    command += [f"--exclude-edges={tmp_path}/graph.toml", f"--only={tmp_path}/stock.txt"]
    result = CliRunner().invoke(app, command, catch_exceptions=False)
    assert {row["id"] for row in json.loads(result.stdout)} == {6, 8}
