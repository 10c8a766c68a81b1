"""A stock list or exclusions are obeyed or refused alike by the command, Python, a table and the server."""

import gzip
import json
import os
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import scipy.sparse

import graphquilt
from graphquilt import BadInputError, Table, UsageError
from graphquilt.errors import UnavailableError
from graphquilt.serving.stock import StockWatcher
from tests.local_cluster import eventually
from tests.published_runs import publish, random_nodes
from tests.serving.scenes import serving
from tests.table.test_table import command

QUIETLY = {"workers": 1, "progress": False}
LAMPS = ["PAR16", "PAR17", "x" * 300]


@pytest.fixture
def home(tmp_path):
    publish(tmp_path / "home", random_nodes(shopper=[1, 2], product=[1, 2, 3, 4], seller=[1, 2], lamp=LAMPS))
    return tmp_path / "home"


@pytest.fixture(params=["a list", "a table"])
def offered(request, home, tmp_path):
    """What shopper 1 is offered under these options."""

    def ask(*options, among="product"):
        words = "recommend", "shopper", f"--among={among}", "--json", *options
        if request.param == "a list":
            return {row["id"] for row in json.loads(command(home, *words, 1).stdout)}
        out = tmp_path / f"out-{len(list(tmp_path.glob('out-*')))}"
        command(home, *words, "--all", f"--out={out}", "--workers=1")
        return set(pd.read_parquet(out).query("source == 1").id)

    return ask


@pytest.fixture
def file(tmp_path):
    def write(text, name="given.csv"):
        (tmp_path / name).write_text(text)
        return tmp_path / name

    return write


def test_an_empty_among_keeps_to_the_stock(home, file):
    with serving(home, only={"product": file("2\n")}) as client:
        answer = client.post("/v1/similar", json={"type": "product", "ids": [1], "among": ""}).json()
    assert [item["id"] for item in answer["results"][0]["items"]] == ["2"]


def test_exclusions_that_name_no_target_are_refused(offered, file):
    with pytest.raises(BadInputError, match="leads from a shopper to a product"):
        offered("--exclude-edges", file("src,dst\n1,500\n2,501\n77,1\n"))


def test_a_column_of_types_that_may_be_the_shops_own_must_be_explained(offered, file):
    stock = file("id,type\n1,product\n2,bundle\n3,seller\n")
    with pytest.raises(BadInputError, match=r"'bundle'.*--column type=;.*--column type=type"):
        offered("--only", stock)
    assert offered("--only", stock, "--column=type=") == {1, 2, 3}
    assert offered("--only", stock, "--column=type=type") == {1}
    assert offered("--only", file("id,type\n1,product\n77,bundle\n2,seller\n")) == {1}


def test_the_server_refuses_such_a_column_too(home, file):
    with pytest.raises(BadInputError, match="'bundle'"):
        graphquilt.serve(home, port=0, only={"product": file("id,type\n1,product\n2,bundle\n")}).close()


@pytest.mark.parametrize(
    ("option", "text", "column"),
    [
        ("--only", "id,TYPE\n1,seller\n2,product\n3,product\n4,product\n", "type=TYPE"),
        ("--exclude-edges", "src,dst,dstType\n1,1,product\n1,2,seller\n", "dst_type=dstType"),
    ],
)
def test_a_near_miss_column_of_types_is_refused(offered, file, option, text, column):
    with pytest.raises(BadInputError, match=f"--column {column}"):
        offered(option, file(text))
    assert offered(option, file(text), "--column", column) == {2, 3, 4}


def test_padded_ids_in_a_table_are_not_dropped_in_silence(offered, file):
    with pytest.raises(BadInputError, match="'PAR17 ' only without the spaces"):
        offered("--only", file('id,count\nPAR16,1\n"PAR17 ",1\n'), among="lamp")


def test_a_file_of_tables_may_list_one_source_for_several_relations_and_windows(offered, file):
    file("src,dst,time,views\n1,1,2026-01-01,0\n1,2,2026-03-01,\n")
    keys = 'relation = "a"\nuntil = 2026-02-01', 'weight = "views"\nmax_bad_rows = 1', "since = 2026-02-01"
    graph = file("".join(f'[[table]]\nsource = "given.csv"\n{each}\n' for each in keys), "graph.toml")
    assert offered("--exclude-edges", graph) == {3, 4}


def test_a_file_of_lines_is_read_whatever_its_first_id_and_the_homes_columns(offered, home, file):
    (home / "graphquilt.toml").write_text('[input]\ncolumns = { type = "kind" }\n')
    assert offered("--only", file("PAR16\nPAR17\n", "stock.txt"), among="lamp") == {"PAR16", "PAR17"}


def test_an_id_that_is_too_long_for_a_files_name_may_be_excluded(home):
    printed = command(home, "recommend", "shopper", 1, "--among=lamp", "--json", "--exclude", LAMPS[-1])
    assert {row["id"] for row in json.loads(printed.stdout)} == {"PAR16", "PAR17"}


@pytest.mark.parametrize(("window", "left"), [({"since": "2026-02-01"}, 1), ({"until": "2026-02-01"}, 2)])
def test_a_window_drops_only_the_exclusions_that_are_known_to_be_outside(home, file, tmp_path, window, left):
    edges = Table(file("src,dst,at\n1,1,2026-01-01\n1,2,2026-03-01\n1,3,\n"), time="at", **window)
    with graphquilt.open(home) as run:
        run.recommend_all("shopper", "product", tmp_path / "out", exclude_edges=edges, **QUIETLY)
    assert set(pd.read_parquet(tmp_path / "out").query("source == 1").id) == {left, 4}


def test_one_tables_window_costs_another_no_exclusion(home, file, tmp_path):
    orders = Table(file("src,dst,time\n1,1,2026-03-01\n"), since="2026-02-01")
    returns = file("src,dst,time\n1,2,\n1,3,2026-01-01\n", "returns.csv")
    with graphquilt.open(home) as run:
        run.recommend_all("shopper", "product", tmp_path / "out", exclude_edges=[orders, returns], **QUIETLY)
    assert set(pd.read_parquet(tmp_path / "out").query("source == 1").id) == {4}


def test_python_refuses_bad_rows_too_and_warns_of_those_that_it_may_skip(home, file, tmp_path, capsys):
    edges = file("src,dst\n1,1\n1,\n")
    with graphquilt.open(home) as run:
        with pytest.raises(BadInputError, match="max_bad_rows"):
            run.recommend_all("shopper", "product", tmp_path / "out", exclude_edges=edges, **QUIETLY)
        edges = Table(edges, max_bad_rows=1)
        run.recommend_all("shopper", "product", tmp_path / "out", exclude_edges=edges, **QUIETLY)
    assert "skipped 1 row" in capsys.readouterr().err


def test_one_split_among_hundreds_makes_exclusions_sound(home, tmp_path):
    """Each table is a split, and the only one with a product is the last to be looked at."""
    last = np.random.default_rng(0).permutation(300)[-1]
    edges = [
        pd.DataFrame({"src": [1], "dst": [1], "dst_type": "product" if at == last else "seller"})
        for at in range(300)
    ]
    with graphquilt.open(home) as run:
        report = run.recommend_all("shopper", "product", tmp_path / "out", exclude_edges=edges, **QUIETLY)
    assert report.excluded == 1


@pytest.mark.parametrize("text", ["id\n", "id", '"id"\r\n\r\n'])
def test_a_stock_table_without_a_row_is_refused(offered, file, text):
    with pytest.raises(BadInputError):
        offered("--only", file(text))


@pytest.mark.parametrize(
    "rows", ["sku,note\nPAR16,\nPAR17,shelf\n(2 rows)\n", "note;sku\n;PAR16\nshelf;PAR17\n"]
)
def test_a_table_is_not_taken_for_lines_because_some_rows_end_in_blanks(offered, file, rows):
    with pytest.raises(BadInputError, match="--column id=NAME"):
        offered("--only", file(rows), among="lamp")
    assert offered("--only", file(rows), "--column", "id=sku", among="lamp") == {"PAR16", "PAR17"}
    assert offered("--only", file("PAR16,\nPAR99,\n"), among="lamp") == {"PAR16"}


def test_padded_ids_in_parquet_are_refused_too(offered, tmp_path):
    pd.DataFrame({"id": ["PAR16", "PAR17  "]}).to_parquet(tmp_path / "stock.parquet")
    with pytest.raises(BadInputError, match="only without the spaces"):
        offered("--only", tmp_path / "stock.parquet", among="lamp")


@pytest.mark.parametrize("rows", ["id,count\n2,5\n3,5\nGIFT CARD,5\n", "2\nGC:50\n3\nNULL\n"])
def test_the_server_skips_a_word_among_integer_ids_only_if_it_may(home, file, rows):
    with pytest.raises(BadInputError, match="--max-bad-rows"):
        graphquilt.serve(home, port=0, only={"product": file(rows)}).close()
    with serving(home, only={"product": file(rows)}, max_bad_rows=2) as client:
        answer = client.post("/v1/similar", json={"type": "product", "ids": [1]}).json()
    assert {item["id"] for item in answer["results"][0]["items"]} == {"2", "3"}


def test_a_header_vouches_for_no_stock_list_in_an_outage(home, file, monkeypatch):
    with graphquilt.open(home) as run:
        watcher = StockWatcher("lamp", file(""), Mock())
        watcher._take(b"sku\nPAR16\nPAR17\n", run, 0)
        monkeypatch.setattr("graphquilt.published.lookup.find", Mock(side_effect=UnavailableError("away")))
        with pytest.raises(UnavailableError):
            watcher._take(b"sku\n", run, 1)
        watcher._take(b"sku\nPAR17\n", run, 2)
        assert watcher.latest.value.to_pylist() == ["sku", "PAR17"]


@pytest.fixture(params=["a list", "a table", "the server"])
def in_stock(request, home, tmp_path):
    """What is offered from a stock list with these bytes, if so many bad rows are allowed."""

    def ask(content, name="stock.csv", among="product", allowed=0):
        (path := tmp_path / name).write_bytes(gzip.compress(content) if name.endswith(".gz") else content)
        words = "recommend", "shopper", f"--among={among}", f"--only={path}", f"--max-bad-rows={allowed}"
        if request.param == "a list":
            return {str(row["id"]) for row in json.loads(command(home, *words, "--json", 1).stdout)}
        if request.param == "a table":
            out = tmp_path / f"out-{len(list(tmp_path.glob('out-*')))}"
            command(home, *words, "--all", f"--out={out}", "--workers=1")
            return set(pd.read_parquet(out).id.astype(str))
        with graphquilt.open(home) as run:
            texts = StockWatcher(among, path, Mock(), allowed)._read(path.read_bytes(), run)
        return set(map(str.strip, texts.to_pylist()))

    return ask


@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz"])
def test_no_list_is_taken_that_is_plainly_half_written(in_stock, name):
    for content in [
        b"1\n2\nERROR: no connection\n3\n",
        b"1\n2\nKilled\n",
        b"ERROR: too slow\n1\n",
        b"id\nERROR: no connection\n1\n",
        b"id,qty\n1,5\nERROR: no connection\n",
        b"qty;id\r\n5;1\r\nKilled",
        b"id\tqty\n1\t5\nERROR 3024: interrupted, too slow\n",
        b"id,qty\n1,5\nERROR 3024: interrupted, too slow\n",
        b"1\n2\n" + bytes(99),
        b"id,qty\n1,5\n2",
        b"id,qty\n1,5\n2,1" + bytes(99),
        b"# 3 rows\n1\n2\n",
        b"# 3 rows\nid,qty\n1,5\n2,5\n",
        b"1\n2\n(3 rows)\n",
        b"",
    ]:
        with pytest.raises(BadInputError, match=r"ERROR|Killed|zeros|'2'|has 3 rows, but has 2|is empty"):
            in_stock(content, name)


def test_a_count_is_checked_however_it_is_spelled_and_vouches_for_no_half_row(in_stock):
    for count in b"# 1,000 rows", b"#  3 Rows,", b'"# 3 rows"', b"# of today\n\n# 3 rows", b"# 0 rows":
        with pytest.raises(BadInputError, match="rows, but has 2"):
            in_stock(count + b"\n1\n2\n")
    with pytest.raises(BadInputError, match="cut within its last row"):
        in_stock(b"# 2 rows\n1\n2")


def test_only_a_count_says_that_nothing_is_in_stock(in_stock):
    assert in_stock(b"# 0 rows\n") == in_stock(b"# 0 rows\nid,qty\n", among="lamp") == set()
    for content in b"\n", b"(0 rows)\n", b"# 2 rows\n":
        with pytest.raises(BadInputError, match="'# 0 rows'"):
            in_stock(content)


def test_the_server_offers_nothing_while_nothing_is_in_stock(home, file):
    def offered():
        answer = client.post("/v1/similar", json={"type": "product", "ids": [1]}).json()
        return [item["id"] for item in answer["results"][0]["items"]]

    with serving(home, only={"product": file("# 0 rows\n")}) as client:
        assert offered() == []
        file("2\n")
        eventually(lambda: offered() == ["2"])
        file("# 0 rows\n")
        eventually(lambda: offered() == [])


def test_a_failed_writer_shows_among_strings_and_is_never_skipped(in_stock):
    for message in b"ERROR: the query took too long", b"Killed", b"the server has gone away", b"<html>":
        for among, sound in ("lamp", b"PAR16\n"), ("product", b"1\n"):
            with pytest.raises(BadInputError, match="as if its writer had failed"):
                in_stock(sound + message, among=among, allowed=5)


def test_a_failed_writer_is_not_skipped_as_a_line_with_too_few_fields(offered, file):
    for option, rows in ("--only", "id,qty\n1,5\n"), ("--exclude-edges", "src,dst\n1,1\n"):
        with pytest.raises(BadInputError, match="as if its writer had failed"):
            offered(option, file(rows + "Killed\n"), "--max-bad-rows=5")


def test_a_type_or_a_relation_that_is_nearly_the_wanted_one_is_refused(offered, file):
    for labels in "Bought,product", "bought ,product", "bought,PRODUCT":
        edges = file(f"src,dst,relation,dst_type\n1,1,bought,product\n1,2,{labels}\n")
        with pytest.raises(BadInputError, match="which may mean"):
            offered("--exclude-edges", edges, "--exclude-relation=bought")


def test_a_stock_table_may_come_through_a_pipe(offered):
    reading, writing = os.pipe()
    os.write(writing, b"id,qty\n1,5\n2,5\n")
    os.close(writing)
    with os.fdopen(reading):
        assert offered("--only", f"/dev/fd/{reading}") == {1, 2}


def test_a_message_of_one_word_or_of_several_lines_shows_among_strings(in_stock):
    lost = b"server closed the connection unexpectedly\n\tThis probably means that it ended\nconnection lost"
    for message in lost, b"MemoryError", b'{"error":"timeout"}', b"__exception__":
        with pytest.raises(BadInputError, match=r"as if its writer had failed.*count"):
            in_stock(b"PAR16\n" + message, among="lamp")
    assert "PAR16" in in_stock(b"# 2 rows\nPAR16\nMission: Failed\n", among="lamp")


@pytest.mark.parametrize("rows", ["src,dst\n1,PAR16", "dst,src\nPAR16,1"])
def test_a_failed_writer_shows_in_exclusions_though_its_message_has_two_fields(offered, file, rows):
    edges = file(rows + "\nERROR 3024: interrupted, too slow\n")
    with pytest.raises(BadInputError, match="as if its writer had failed"):
        offered("--exclude-edges", edges, "--max-bad-rows=5", among="lamp")


def test_a_null_or_a_rounded_id_is_a_bad_row(in_stock):
    for bad in b"\\N", b"null", b"NaN", b"1.2E+11":
        with pytest.raises(BadInputError, match=r"stock\.csv.*--max-bad-rows"):
            in_stock(b"1\n2\n" + bad)
    assert in_stock(b"1\n2\n\\N\nnull\n", allowed=2) == {"1", "2"}
    with pytest.raises(BadInputError, match="allows 1"):
        in_stock(b"1\n2\n\\N\nnull\n", allowed=0.3)


@pytest.mark.parametrize(
    ("content", "name"),
    [
        (b" sku \n-----\n   1\n   2\n(2 rows)\n\n", "a.txt"),
        (b"\xef\xbb\xbf# 2 rows\r\nid,qty\r\n1,5\r\n2,5\r\n", "a.csv.gz"),
        (b"id|qty\n1|5\n2|5\n(2 rows)\n", "a.csv"),
        (b"id,name\n1,caf\xe9\n2,tea\n \n\x1a", "a.csv"),
    ],
)
def test_a_header_a_rule_or_a_count_is_no_bad_row(in_stock, content, name):
    assert in_stock(content, name) == {"1", "2"}


def test_a_list_of_joined_gzip_parts_may_end_in_an_empty_one(home, file):
    content = gzip.compress(b"1\n2\n") + gzip.compress(b"")
    with graphquilt.open(home) as run:
        watcher = StockWatcher("product", file("", "a.csv.gz"), Mock())
        assert watcher._read(content, run).to_pylist() == ["1", "2"]
        with pytest.raises(BadInputError, match="cannot unpack"):
            watcher._read(gzip.compress(b"1\n2\n") + bytes(99), run)


def test_a_zstd_list_whose_packed_tail_is_zeros_is_refused(home, file):
    """With no checksum they may unpack to other ids. Here they are in a frame that is skipped."""
    packed = pa.compress(b"1\n2\n3\n4\n5\n", "zstd", asbytes=True) + b"\x50\x2a\x4d\x18\x08\0\0\0" + bytes(8)
    with graphquilt.open(home) as run, pytest.raises(BadInputError, match="ends in zeros"):
        StockWatcher("product", file("", "a.csv.zst"), Mock())._read(packed, run)


def test_a_failed_writer_shows_in_a_list_that_is_large_enough_to_be_read_as_a_table(home, file, monkeypatch):
    monkeypatch.setattr("graphquilt.published.lines._MOST_BYTES_UNDER_A_HEADER", 0)
    with graphquilt.open(home) as run:
        watcher = StockWatcher("product", file(""), Mock())
        assert watcher._read(b"id\n1\n2\n(2 rows)\n", run).to_pylist() == ["1", "2"]
        with pytest.raises(BadInputError, match="found 'ERROR"):
            watcher._read(b"id\n1\nERROR: no connection\n", run)


def test_the_server_keeps_its_list_if_the_next_looks_cut_until_that_proves_its_end(tmp_path, file, caplog):
    def size():
        return client.get("/v1/run").json()["stock"]["product"]

    def lines(ids):
        return "".join(f"{id}\n" for id in ids)

    publish(home := tmp_path / "home", random_nodes(product=range(200)))
    with serving(home, only={"product": (stock := file(lines(range(200))))}) as client:
        file(lines(range(0, 200, 3)), "new").replace(stock)
        eventually(lambda: size() == 67)
        file(lines(range(198, 120, -3)))
        eventually(lambda: "has 26 rows, and looks like a longer list" in caplog.text)
        file(lines(range(0, 150, 3)), "new").replace(stock)
        eventually(lambda: "has 50 rows, and looks like a longer list" in caplog.text)
        assert size() == 67
        file("# 50 rows\n" + lines(range(0, 150, 3)))
        eventually(lambda: size() == 50)


def test_a_list_that_looks_cut_is_doubted_only_for_a_while(tmp_path, file, monkeypatch):
    def lines(ids):
        return "".join(f"{id}\n" for id in ids)

    publish(home := tmp_path / "home", random_nodes(product=range(400)))
    stock = file(lines(range(400)))
    with graphquilt.open(home) as run:
        watcher = StockWatcher("product", stock, Mock())
        for ids in range(400), range(300), range(300), range(280), range(1, 280):
            watcher._take(lines(ids).encode(), run, 0)
            assert len(watcher.latest.value) == 400
    monkeypatch.setattr("graphquilt.serving.stock.DOUBT_SECONDS", 1)
    with serving(home, only={"product": stock}) as client:
        file(lines(range(300)), "new").replace(stock)
        eventually(lambda: client.get("/v1/run").json()["stock"]["product"] == 300)


def test_an_excluded_id_is_read_as_in_a_file_or_is_refused(home):
    def served(among, *exclude):
        asked = {"type": "shopper", "ids": [1], "among": among, "exclude": [exclude]}
        answer = client.post("/v1/recommend", json=asked)
        if answer.status_code == 400:
            raise UsageError(answer.text)
        return {item["id"] for item in answer.json()["results"][0]["items"]}

    def printed(among, *exclude):
        words = "recommend", "shopper", 1, f"--among={among}", *(f"--exclude={id}" for id in exclude)
        return {str(row["id"]) for row in json.loads(command(home, *words, "--json").stdout)}

    with serving(home) as client:
        for ask in served, printed:
            assert ask("product", "1.0", " 2", "003", "77", "") == {"4"}
            for among, id in ("product", "1.2E+11"), ("product", "boots"), ("lamp", "PAR16 "):
                with pytest.raises(UsageError, match=r"are int64|without the spaces"):
                    ask(among, id)


def test_a_matrix_is_not_taken_for_lists_of_ids(tmp_path):
    publish(tmp_path, random_nodes(shopper=[1, 2], product=range(40)))
    counts = np.eye(2, 40, 5, dtype=int)
    sparse = scipy.sparse.csr_array(counts)
    with graphquilt.open(tmp_path) as run:
        for exclude in sparse, sparse.todok(), [sparse[0], sparse[1]], counts, counts.astype(float).tolist():
            with pytest.raises(UsageError, match="matrix"):
                run.recommend("shopper", [1, 2], "product", exclude=exclude)
        with pytest.raises(UsageError, match="matrix"):
            run.recommend("shopper", [1], "product", only=counts[0])


def test_python_takes_no_amounts_or_raw_lines_for_ids(tmp_path):
    publish(tmp_path, random_nodes(shopper=[1, 2], product=range(40), lamp=LAMPS))
    orders = pd.DataFrame({"product": [5, 7, 9], "qty": [1, 2, 3]})
    doubtful = [
        ("product", {5: 2, 7: 0}, "a dict that has 0 for 7"),
        ("product", {5: True, 7: False}, "a dict"),
        ("lamp", {"id": LAMPS}, "a dict"),
        ("product", orders["product"].value_counts(), "index or its values"),
        ("product", orders.set_index("product")["qty"], "index or its values"),
        ("product", np.arange(40).clip(max=1), "a mask"),
        ("lamp", ["PAR16\n", "PAR17"], "line breaks"),
        ("lamp", ['"PAR16"', "PAR17"], "quotes"),
    ]
    with graphquilt.open(tmp_path) as run:
        for among, ids, reason in doubtful:
            for given in {"only": ids}, {"exclude": [ids]}:
                with pytest.raises(UsageError, match=reason):
                    run.recommend("shopper", [1], among, **given)
            with pytest.raises(UsageError, match=reason):
                run.recommend_all("shopper", among, tmp_path / "out", only=ids, **QUIETLY)
        with pytest.raises(UsageError, match="no order"):
            run.recommend("shopper", [1, 2], "product", exclude={(5,), (7,)})
        for ids in {5: 1, 7: "tea", 9: None}, orders["product"], np.array([5, 7, 9], ">i8"):
            assert {each.id for each in run.recommend("shopper", [1], "product", only=ids)[0]} == {5, 7, 9}


MIXED = """src,dst,relation,dst_type
1,1,bought,product
1,2,viewed,product
1,3,returned,product
1,1,asked,seller
"""


def test_exclusions_of_mixed_relations_must_be_explained_if_one_is_predicted(offered, file):
    edges = "--exclude-edges", file(MIXED)
    with pytest.raises(BadInputError, match=r"bought, returned, viewed.*--exclude-relation"):
        offered(*edges, "--relation=bought")
    with pytest.raises(BadInputError, match="has the relation buoght"):
        offered(*edges, "--exclude-relation=buoght", "--exclude-relation=viewed")
    assert offered(*edges, "--relation=bought", "--exclude-relation=bought") == {2, 3, 4}
    assert offered(*edges, "--exclude-relation=bought", "--exclude-relation=returned") == {2, 4}
    assert offered(*edges, "--relation=bought", "--exclude-relation=any") == offered(*edges) == {4}


def test_each_table_of_a_file_of_tables_has_its_relation(offered, file):
    file("src,dst\n1,1\n", "bought.csv"), file("src,dst\n1,2\n", "viewed.csv")
    tables = (f'[[table]]\nsource = "{name}.csv"\nrelation = "{name}"\n' for name in ("bought", "viewed"))
    edges = "--relation=bought", "--exclude-edges", file("".join(tables), "graph.toml")
    with pytest.raises(BadInputError, match="--exclude-relation"):
        offered(*edges)
    assert offered(*edges, "--exclude-relation=bought") == {2, 3, 4}


@pytest.mark.parametrize(
    ("row", "reason"),
    [
        ("1,1.2E+11,bought,product", "too many bad rows"),
        (",1,bought,product", "null"),
        ("1,2,viewed,product", "--exclude-relation"),
        ("1,PAR17 ,bought,lamp", "without the spaces"),
    ],
)
def test_the_fleet_refuses_what_the_client_has_not_read(home, file, tmp_path, monkeypatch, row, reason):
    """Each table is a split, and the client is content with the first that it reads."""
    monkeypatch.setattr("graphquilt.published.filters._MOST_EDGES_CHECKED", 0)
    among, header = row.split(",")[-1], "src,dst,relation,dst_type\n"
    sound = file(f"{header}1,1,bought,product\n1,PAR16,bought,lamp\n")
    edges = [sound, file(f"{header}{row}\n", "bad.csv")]
    edges = [edges[at] for at in np.random.default_rng(0).permutation(2)]
    options = {"exclude_edges": edges, "relation": "bought", **QUIETLY}
    with graphquilt.open(home) as run, pytest.raises(graphquilt.GraphquiltError, match=reason) as raised:
        run.recommend_all("shopper", among, tmp_path / "out", **options)
    assert raised.value.exit_code == 2 and f"delete {tmp_path}/out" in str(raised.value)
    assert not [*tmp_path.glob("out/**/*.parquet"), *tmp_path.glob("out/**/_SUCCESS")]
