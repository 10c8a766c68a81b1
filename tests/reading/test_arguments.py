"""What users pass to an open run, in the forms in which they have it, is understood or clearly refused."""

import gzip
from decimal import Decimal
from uuid import UUID

import httpx
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt import Table, UsageError
from graphquilt.cli import app

QUIETLY = {"workers": 1, "progress": False}
PRODUCTS = ["a", "b", "c", "d", "e", " e", "f,", str(UUID(int=1))]


@pytest.fixture(scope="module")
def orders():
    rng = np.random.default_rng(0)
    times = pd.Timestamp("2027-01-01") + pd.to_timedelta(rng.integers(10, size=600), unit="D")
    edges = pd.DataFrame({"src": np.arange(600) % 100, "dst": rng.choice(PRODUCTS, 600), "time": times})
    return edges.assign(src_type="shopper", relation="bought", dst_type="product")


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    return tmp_path_factory.mktemp("home")


@pytest.fixture(scope="module")
def run(home, orders):
    catalogue = Table(pd.DataFrame({"id": PRODUCTS, "brand": "ours"}), type="product", attributes=["brand"])
    graph = [orders, catalogue]
    when = {"run_id": "2027-01-06", "window": "30d"}
    with graphquilt.embed(graph, home, **when, **QUIETLY) as run:
        yield run


def offered(rankings):
    return [{each.id for each in ranking} for ranking in rankings]


def test_a_comparison_ends_when_it_is_told_to_though_the_table_goes_on(run, orders):
    expected = run.compare(run, orders[orders.time < "2027-01-08"], "2027-01-07")
    assert run.compare(run, Table(orders, until="2027-01-10"), "2027-01-07", until="2027-01-08") == expected


def test_no_weight_or_time_costs_an_exclusion(run, orders, tmp_path):
    gappy = orders.assign(paid=np.nan, seen=1.0, when=orders.time.where(orders.src > 50))
    pairs = orders[run.find("shopper", orders.src).known].drop_duplicates(["src", "dst"])
    gappy.to_parquet(tmp_path / "orders.parquet")
    table = '[[table]]\nsource = "orders.parquet"\nrelation = "{0}"\nweight = "{0}"\n'
    (tmp_path / "graph.toml").write_text(table.format("paid") + table.format("seen"))
    for number, edges in enumerate([Table(gappy, weight="paid", time="when"), tmp_path / "graph.toml"]):
        out = tmp_path / str(number)
        report = run.recommend_all("shopper", "product", out, exclude_edges=edges, **QUIETLY)
        assert (report.excluded, report.skipped) == (len(pairs), 0)
        assert pd.read_parquet(out).merge(orders, left_on=["source", "id"], right_on=["src", "dst"]).empty


@pytest.mark.parametrize(
    ("name", "content", "expected"),
    [
        ("stock.txt", "a \r\n\tb\r\nc\N{NO-BREAK SPACE}\n\ufeffd".encode(), "abcd"),
        ("stock.csv", b'a,\n"b",\nc;;\nd\n', "abcd"),
        ("stock.csv", b"id\na \n\nb\n", "ab"),
        ("stock", b"id\na\n", "a"),
        ("stock.gz", gzip.compress(b"a\nb\n", mtime=0), "ab"),
        ("stock.txt", b" e\nf,\n", [" e", "f,"]),
    ],
)
def test_a_padded_line_is_an_id_as_it_is_only_if_the_run_has_that(
    run, home, tmp_path, name, content, expected
):
    (tmp_path / name).write_bytes(content)
    words = ["recommend", "shopper", "1", "--among=product", f"--only={tmp_path / name}", f"--home={home}"]
    printed = CliRunner().invoke(app, words, catch_exceptions=False).stdout
    assert {line.split("\t")[-1] for line in printed.splitlines()} == set(expected)


def test_tables_and_the_server_read_padded_lines_likewise(run, home, tmp_path):
    (file := tmp_path / "stock.txt").write_text("a \n e\nb\n")
    expected = {"a", " e", "b"}
    stream = pa.table({"id": list(expected)}).to_reader()
    for number, only in enumerate([file, run.stock("product", expected), stream]):
        run.recommend_all("shopper", "product", tmp_path / str(number), only=only, **QUIETLY)
        assert set(pq.read_table(tmp_path / str(number))["id"].to_pylist()) == expected
    with graphquilt.serve(home, port=0, only={"product": file}) as server:
        asked = {"type": "shopper", "ids": [1], "among": "product"}
        [result] = httpx.post(f"{server.url}/v1/recommend", json=asked, timeout=60).json()["results"]
    assert {item["id"] for item in result["items"]} == expected


def test_ids_are_taken_in_every_form_that_a_run_reads(run):
    assert run.find("shopper", [Decimal(1), pa.scalar(1), Decimal("1.5"), "1"]).known.tolist() == [1, 1, 0, 0]
    assert run.similar("shopper", np.array(1)) == run.similar("shopper", 1)
    for only in [UUID(int=1)], pd.Series([PRODUCTS[-1], None], dtype="string"):
        assert offered(run.recommend("shopper", [1], "product", only=only)) == [{PRODUCTS[-1]}]
    by_uuid = {UUID(int=1): ["a"]}
    for exclude in by_uuid, pd.Series(by_uuid):
        found = run.recommend("product", [UUID(int=1)], "product", exclude=exclude)
        assert offered(found) == [set(PRODUCTS[1:-1])]


@pytest.mark.parametrize(
    "exclude", [[["a"], None], pa.array([["a"], []]), pd.Series({1: ["a"]}).reindex([1, 2])]
)
def test_a_source_may_have_no_list_to_exclude(run, exclude):
    found = run.recommend("shopper", [1, 2], "product", exclude=exclude)
    assert offered(found) == [set(PRODUCTS[1:]), set(PRODUCTS)]


def test_a_column_of_vectors_can_be_searched_for(run):
    batch = next(run.scan("product"))
    for vectors in batch["vector"], batch.to_pandas()["vector"]:
        assert [best.id for [best] in run.nearest(vectors, "product", k=1)] == batch["id"].to_pylist()


def test_empty_lists_make_a_table_with_the_usual_types(run):
    full, empty = (run.recommend("shopper", [1], "product", only=only).to_arrow() for only in (None, []))
    assert pa.concat_tables([empty, full]) == full


@pytest.mark.parametrize(
    ("mistake", "message"),
    [
        (lambda run, out: run.recommend("shopper", [1], "product", k=2.5), "k must be an integer"),
        (lambda run, out: run.similar_all("product", out, k="2"), "k must be an integer"),
        (lambda run, out: run.recommend("shopper", [1], "product", exclude={2: [], "1": ["a"]}), "are int64"),
        (lambda run, out: run.recommend("shopper", [1], ["product"]), "no node type"),
        (lambda run, out: run.nearest([[1.0] * 128, [1.0]], "product"), "vectors of 128 numbers"),
        (lambda run, out: run.fold_in(("product", "a")), r"expected \(type, id\)"),
        (lambda run, out: run.fold_in([("product", "a", None)]), r"expected \(type, id\)"),
        (lambda run, out: run.compare(run, out, "2027-01-08", until="2027-01-07"), "until must be later"),
    ],
)
def test_a_mistake_is_named_and_leaves_nothing_behind(run, tmp_path, mistake, message):
    with pytest.raises(UsageError, match=message):
        mistake(run, tmp_path / "out")
    assert not (tmp_path / "out").exists()
