"""`recommend --all` and `similar --all` on one machine, against an exact search."""

import csv
import json
from contextlib import closing

import numpy as np
import pandas as pd
import polars as pl
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt import Table, UsageError
from graphquilt.cli import app
from graphquilt.home import Home
from graphquilt.storage.object_stores import locate
from tests.earlier_homes import extract_upgraded
from tests.export.looking import contents, exported_run
from tests.published_runs import publish, random_nodes
from tests.table.market import PRODUCTS, SHOPPERS, check, orders_of, publish_market

QUIETLY = {"workers": 2, "progress": False}


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    publish_market(home := tmp_path_factory.mktemp("home"))
    return home


@pytest.fixture(scope="module")
def run(home):
    with graphquilt.open(home) as run:
        yield run


@pytest.fixture(scope="module")
def orders(run):
    return orders_of(run)


def command(home, *words):
    return CliRunner().invoke(app, [*map(str, words), f"--home={home}"], catch_exceptions=False)


def test_every_shopper_gets_nearly_the_exact_list_and_the_report_says_how_nearly(run, home, orders, tmp_path):
    strangers = pd.DataFrame({"src": ["nobody", SHOPPERS[1], None], "dst": [1, 10**9, 2]})
    edges = Table(pd.concat([orders, orders, strangers]), max_bad_rows=1)
    report = run.recommend_all(
        "shopper", "product", tmp_path / "{run}", 50, exclude_edges=edges, approximate=True, **QUIETLY
    )

    overlaps = check(run, place := tmp_path / run.id, "shopper", "product", 50, excluded=orders)
    assert overlaps.mean() > 0.95
    assert report.overlap == pytest.approx(overlaps.mean(), abs=0.005)
    assert 900 < report.sample < 1100
    assert (report.sources, report.rows) == (len(SHOPPERS), 50 * len(SHOPPERS))
    assert (report.excluded, report.skipped) == (len(orders), 1)
    assert report.targets == np.count_nonzero(run.degrees("product", PRODUCTS)) < len(PRODUCTS)
    assert json.loads((place / "_REPORT").read_text()) == report.model_dump()
    assert exported_run(place) == run.id
    without_edges = run.degrees("shopper", overlaps.index) == 0
    assert without_edges.any() and (overlaps[without_edges] == 1).all()
    with closing(Home(home).blobs()) as blobs:
        assert all(space.startswith("run-night-1") for space in blobs.spaces())

    bought = orders.groupby("src")["dst"].agg(list).to_dict()
    asked = run.recommend("shopper", SHOPPERS[:50], "product", 50, exclude=bought, exact=True).to_pandas()
    both = pq.read_table(place).to_pandas().merge(asked, on=["source", "id"])
    np.testing.assert_allclose(both["score_x"], both["score_y"], atol=1e-6)


def test_a_relation_and_a_stock_list_change_the_ranking(run, tmp_path):
    stock = PRODUCTS[::2]
    run.recommend_all(
        "shopper", "product", tmp_path, 20, only=stock, relation="bought", approximate=True, **QUIETLY
    )
    assert check(run, tmp_path, "shopper", "product", 20, only=stock, relation="bought").mean() > 0.98


@pytest.mark.parametrize("approximate", [False, True])
def test_a_list_is_short_only_when_no_allowed_target_is_left(run, tmp_path, approximate):
    """These buyers have the head and all the cells near them, and the first has everything."""
    left = {SHOPPERS[1]: 0, SHOPPERS[2]: 7, SHOPPERS[3]: 30, SHOPPERS[4]: 15_000}
    ranked = run.recommend("shopper", list(left), "product", len(PRODUCTS), exact=True)
    pairs = [
        (who, one.id) for who, all in zip(left, ranked, strict=True) for one in all[: len(all) - left[who]]
    ]
    edges = pd.DataFrame(pairs, columns=["src", "dst"])
    report = run.recommend_all(
        "shopper",
        "product",
        tmp_path,
        20,
        exclude_edges=pl.from_pandas(edges),
        approximate=approximate,
        **QUIETLY,
    )
    assert (check(run, tmp_path, "shopper", "product", 20, excluded=edges)[list(left)[1:]] == 1).all()
    assert report.sources == len(SHOPPERS) - 1


@pytest.mark.parametrize("k", [3, 10**9])
def test_a_tiny_stock_list_is_searched_exactly(run, orders, tmp_path, k):
    stock = [*orders["dst"][:8], 10**12]
    report = run.recommend_all("shopper", "product", tmp_path, k, exclude_edges=orders, only=stock, **QUIETLY)
    assert (check(run, tmp_path, "shopper", "product", k, excluded=orders, only=stock) == 1).all()
    assert report.overlap == 1


@pytest.mark.parametrize("among", ["shopper", "product"])
def test_similar_nodes_are_ranked_by_the_cosine_alone(run, home, tmp_path, among):
    printed = command(
        home, "similar", "shopper", "--all", f"--among={among}", f"--out={tmp_path}", "-k40"
    ).stdout
    assert "wrote 2,000 lists" in printed
    assert check(run, tmp_path, "shopper", among, 40, with_bias=False).mean() > 0.98
    lonely = SHOPPERS[np.argmin(run.degrees("shopper", SHOPPERS))]
    offered = pq.read_table(tmp_path, filters=[("source", "=", lonely)])
    [popular] = run.recommend("shopper", [lonely], among, 40, exact=True)
    assert list(run.biases(among, offered["id"])) == [one.bias for one in popular]
    assert set(offered["score"].to_pylist()) == {0}


def test_filters_give_the_same_lists_from_any_input_with_or_without_all(run, home, orders, tmp_path, s3_url):
    stock = pd.DataFrame({"id": PRODUCTS[::7], "count": 1})
    store, key = locate(s3_url)
    store.put(f"{key}/stock.txt", "\r\n".join(map(str, stock["id"])).encode("utf-8-sig"))
    store.put(f"{key}/stock/part-0.parquet", stock.to_parquet())
    typed = orders.assign(src_type="shopper", relation="bought", dst_type="product")
    others = typed.assign(dst=typed["dst"] + 1, dst_type="seller")
    for day, edges in enumerate([typed[:777], typed[777:], others], 1):
        store.put(f"{key}/lake/edges/date=2026-01-0{day}/part.parquet", edges.to_parquet())
    store.put(f"{key}/lake/nodes/part.parquet", stock.assign(type="product").to_parquet())
    orders.rename(columns={"src": "who", "dst": "sku"}).to_csv(tmp_path / "orders.csv.gz", quoting=2)
    stock.rename(columns={"id": "sku"}).to_csv(tmp_path / "stock.csv", sep=";")
    (tmp_path / "some.txt").write_text("\n".join([*SHOPPERS[1:30], "a stranger"]))
    ways = [
        [f"--exclude-edges={s3_url}/lake", f"--only={s3_url}/stock.txt"],
        [f"--exclude-edges={s3_url}/lake/edges", f"--only={s3_url}/stock"],
        [f"--exclude-edges={tmp_path}/orders.csv.gz", f"--only={tmp_path}/stock.csv"],
    ]
    ways[-1] += ["--column=src=who", "--column=dst=sku", "--column=id=sku"]
    for number, flags in enumerate(ways):
        words = ["recommend", "shopper", "--among=product", "--json", *flags]
        report = json.loads(command(home, *words, "--all", f"--out={tmp_path}/{number}").stdout)
        place = tmp_path / str(number)
        assert (check(run, place, "shopper", "product", 10, excluded=orders, only=stock["id"]) == 1).all()
        assert report["excluded"] == orders["dst"].isin(stock["id"]).sum()

        plain = command(home, *words, f"--ids={tmp_path}/some.txt")
        assert "lacks 1 of the ids" in plain.stderr
        rows = pq.read_table(place, filters=[("source", "in", SHOPPERS[1:30])]).to_pylist()
        assert _triples(json.loads(plain.stdout)) == _triples(rows)


def _triples(rows):
    return {(row["source"], row["rank"], round(row["score"], 3)) for row in rows}


def test_a_place_takes_one_table_for_good(run, orders, tmp_path):
    def write(k=5, edges=orders, workers=2):
        return run.recommend_all("shopper", "product", tmp_path, k, exclude_edges=edges, workers=workers)

    report = write()
    whole = contents(tmp_path)
    for other in lambda: write(k=6), lambda: write(edges=orders[1:]), lambda: run.export(tmp_path):
        with pytest.raises(UsageError, match="replaces nothing"):
            other()
    first, second, *_ = sorted(tmp_path.glob("*.parquet"))
    first.unlink()
    (tmp_path / "_SUCCESS").unlink()
    assert write(workers=1) == report
    assert contents(tmp_path) == whole

    second.write_bytes(whole[second.name][:-100])
    with pytest.raises(UsageError, match=f"holds a damaged {second.name}"):
        write()


@pytest.mark.parametrize(
    ("filters", "message"),
    [
        (
            {"exclude_edges": pd.DataFrame({"src": [1], "dst": [SHOPPERS[1]]})},
            "leads from a shopper to a product",
        ),
        ({"exclude_edges": pd.DataFrame({"who": ["a"], "dst": [1]})}, "column 'src' is missing"),
        ({"exclude_edges": "no-such-orders.csv"}, "no such file"),
        ({"only": "no-such-stock.txt"}, "no such file"),
        ({"only": [10**12]}, "no line is the id of a product"),
        ({"only": Table(pd.DataFrame({"sku": [1]}), id="code")}, "column 'code' is missing"),
        ({"only": []}, "no rows"),
        ({"only": ""}, "empty"),
        ({"exclude_edges": ""}, "empty"),
    ],
)
def test_bad_input_is_refused_and_leaves_the_place_free(run, tmp_path, filters, message):
    with pytest.raises(UsageError, match=message):
        run.recommend_all("shopper", "product", tmp_path, **filters, **QUIETLY)
    assert not contents(tmp_path)


@pytest.mark.parametrize(
    ("words", "message"),
    [
        (["--all"], "needs --out"),
        (["a", "--out=x"], "--out needs --all"),
        (["a", "--all", "--out=x"], "an id cannot be given with --all"),
        (["--all", "--out=x", "--exact", "--approximate"], "either exact or approximate"),
        ([], "say which nodes are meant"),
    ],
)
def test_options_that_do_not_go_together_are_refused(home, words, message):
    for name in "recommend", "similar":
        with pytest.raises(UsageError, match=message):
            command(home, name, "shopper", "--among=product", *words)


def test_a_night_with_times_and_its_refresh_each_get_their_own_lists(tmp_path):
    for night in 0, 1:
        graph = tmp_path / f"graph-{night}"
        CliRunner().invoke(app, ["synth", str(graph), "--edges=60000", "--times", f"--night={night}"])
        with graphquilt.embed(
            graph, tmp_path / "home", partitions=4, incremental=night > 0, **QUIETLY
        ) as run:
            assert run.manifest.has_queries
            edges = pq.read_table(graph / "edges").to_pandas()
            since = edges["time"].median().floor("s")
            edges = edges[(edges["src_type"] == "shopper") & (edges["dst_type"] == "product")]
            recent = Table(graph, since=since.to_pydatetime())
            place = tmp_path / run.id
            run.recommend_all(
                "shopper",
                "product",
                place,
                exclude_edges=recent,
                exclude_relation="any",
                relation="bought",
                **QUIETLY,
            )
            run.recommend_all("term", "product", f"{place}-terms", **QUIETLY)
            check(run, f"{place}-terms", "term", "product", 10)
            excluded = edges[edges["time"] >= since]
            assert (
                check(run, place, "shopper", "product", 10, relation="bought", excluded=excluded) == 1
            ).all()


@pytest.mark.parametrize(
    ("fixture", "folder"), [("home-0.2", "."), ("catalogs-0.3", "folder"), ("homes-0.4", "folder")]
)
def test_the_runs_of_earlier_versions_get_tables_too(tmp_path, fixture, folder):
    extract_upgraded(fixture, tmp_path / "old", folder)
    with graphquilt.open(tmp_path / "old" / folder) as run:
        type, *_, among = [*run.types] * 2
        run.recommend_all(type, among, tmp_path / "out", 3, **QUIETLY)
        assert (check(run, tmp_path / "out", type, among, 3) == 1).all()


def test_similar_takes_a_stock_list_with_or_without_all(run, home, tmp_path):
    stock = SHOPPERS[1:40]
    (tmp_path / "stock.txt").write_text("\n".join(stock))
    words = "similar", "shopper", f"--only={tmp_path}/stock.txt", "--json"
    command(home, *words, "--all", f"--out={tmp_path}/out")
    assert (check(run, tmp_path / "out", "shopper", "shopper", 10, with_bias=False, only=stock) == 1).all()
    rows = pq.read_table(tmp_path / "out", filters=[("source", "=", SHOPPERS[2])])
    assert [row["id"] for row in json.loads(command(home, *words, SHOPPERS[2]).stdout)] == rows[
        "id"
    ].to_pylist()


def test_a_table_looks_at_every_target_if_the_cells_tell_nothing(tmp_path):
    """A shopper is in no cell's neighbourhood here, since all the vectors are random."""
    publish(tmp_path / "home", random_nodes(shopper=SHOPPERS[:500], product=PRODUCTS))
    with graphquilt.open(tmp_path / "home") as run:
        report = run.similar_all(
            "shopper", tmp_path / "out", 20, among="product", approximate=True, **QUIETLY
        )
        overlaps = check(run, tmp_path / "out", "shopper", "product", 20, with_bias=False)
        assert report.overlap == overlaps.mean() == 1
        assert report.sample == np.count_nonzero(run.degrees("shopper", SHOPPERS[:500]))


def test_exclusions_may_be_a_stored_graph_and_the_home_a_bucket(orders, tmp_path, s3_url):
    publish_market(s3_url)
    orders.assign(src_type="shopper", relation="bought", dst_type="product").to_parquet(
        tmp_path / "o.parquet"
    )
    command(s3_url, "upload", tmp_path / "o.parquet", "store://orders")
    with graphquilt.open(s3_url) as run:
        run.recommend_all("shopper", "product", tmp_path / "out", exclude_edges="store://orders", **QUIETLY)
        assert check(run, tmp_path / "out", "shopper", "product", 10, excluded=orders).mean() > 0.95


def test_a_stock_list_in_another_order_is_the_same_table(run, tmp_path):
    first, again = (
        run.similar_all("shopper", tmp_path, only=SHOPPERS[::step], **QUIETLY) for step in (1, -1)
    )
    assert first == again


def test_a_run_that_has_lost_vectors_gets_no_table_and_says_why(tmp_path):
    publish(tmp_path / "home", random_nodes(product=PRODUCTS[:100]))
    with graphquilt.open(tmp_path / "home") as run:
        [file] = tmp_path.rglob(run.manifest.vector_tables[0].digest)
        file.unlink()
        with pytest.raises(graphquilt.GraphquiltError, match="graphquilt verify"):
            run.similar_all("product", tmp_path / "out", **QUIETLY)
    assert list(contents(tmp_path / "out")) == ["_EXPORT"]


@pytest.mark.parametrize("header", [False, True])
@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_a_stock_list_that_was_saved_as_one_column_of_csv_loses_no_id(tmp_path, header, quoting):
    stock = ["lid", "pan, large", '12" pot', "01\x1d17", "a\u2028b"]
    publish(tmp_path / "home", random_nodes(product=["first", *stock, "sold out"]))
    pd.DataFrame({"id": stock}).to_csv(tmp_path / "stock.csv", index=False, header=header, quoting=quoting)
    words = "similar", "product", f"--only={tmp_path}/stock.csv", "--json"
    command(tmp_path / "home", *words, "--all", f"--out={tmp_path}/out")
    assert set(pd.read_parquet(tmp_path / "out").id) == set(stock)
    printed = json.loads(command(tmp_path / "home", *words, "sold out").stdout)
    assert {row["id"] for row in printed} == set(stock)


@pytest.mark.parametrize("flag", ["--only", "--exclude-edges"])
@pytest.mark.parametrize("spoilt", ["1.23457E+11", '"1,001"', "1,001"])
def test_a_row_whose_id_a_spreadsheet_has_spoilt_is_refused_unless_it_may_be_skipped(
    home, tmp_path, flag, spoilt
):
    header = "who,id" if flag == "--only" else "src,dst"
    (tmp_path / "rows.csv").write_text(f"{header}\n{SHOPPERS[1]},{PRODUCTS[1]}\n{SHOPPERS[1]},{spoilt}\n")
    words = "recommend", "shopper", "--among=product", f"{flag}={tmp_path}/rows.csv"
    for whom in [SHOPPERS[1]], ["--all", f"--out={tmp_path}/out"]:
        with pytest.raises(UsageError, match="--max-bad-rows"):
            command(home, *words, *whom)
    words = *words, "--max-bad-rows=1"
    warning = command(home, *words, SHOPPERS[1]).stderr
    assert "skipped 1 of the 2 rows" in warning and spoilt.strip('"') in warning
    assert "skipped 1 row" in command(home, *words, "--all", f"--out={tmp_path}/out").stderr


def test_an_empty_file_is_no_stock_list_but_may_list_no_sources(home, tmp_path):
    (tmp_path / "ids.txt").touch()
    with pytest.raises(UsageError, match=r"ids\.txt is empty"):
        command(home, "similar", "shopper", SHOPPERS[1], f"--only={tmp_path}/ids.txt")
    result = command(home, "similar", "shopper", f"--ids={tmp_path}/ids.txt")
    assert not result.stdout and "ids.txt is empty" in result.stderr
