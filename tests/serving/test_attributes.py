"""A request's `where` gives the exact best among the matches, from whichever run and table are current."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import deltalake
import pandas as pd
import pytest

import graphquilt
from graphquilt import UsageError
from graphquilt.serving import attributes
from tests.earlier_homes import command
from tests.following.shop import PRODUCTS, Shop, hour, purchases
from tests.inputs.reading import upload
from tests.local_cluster import eventually
from tests.published_runs import publish, random_nodes
from tests.serving.scenes import serving

CONDITIONS = [
    {"aisle": "tents"},
    {"aisle": ["tents", "größe", "no such"], "is_new": True},
    {"size": [3, "4"], "tags": "odd"},
    {"tags": ["odd", "third"]},
    {"aisle": []},
]


def catalogue(count: int, shift: int = 0) -> pd.DataFrame:
    ids = pd.Series(range(count))
    return pd.DataFrame(
        {
            "id": ids,
            "aisle": ((ids + shift) % 41).map({0: "tents", 1: "größe", 2: "stoves"}),
            "is_new": ids % 5 < 2,
            "size": (ids % 7).where(ids % 11 > 0),
            "tags": [["odd"] * (id % 2) + ["third"] * (id % 3 == 0) for id in ids],
            "added": pd.Timestamp("2027-01-01"),
        }
    )


def matches(table: pd.DataFrame, where: dict) -> set[int]:
    found = set(table.id)
    for column, values in where.items():
        values = values if isinstance(values, list) else [values]
        rows = table[["id", column]].explode(column)
        found &= set(rows.id[rows[column].isin([int(v) if column == "size" else v for v in values])])
    return found


def offered(client, where: dict, path: str = "recommend", **fields) -> list[int]:
    body = {"type": "shopper", "ids": ["s1"], "among": "product", "k": 20, "where": where} | fields
    answer = client.post(f"/v1/{path}", json={key: value for key, value in body.items() if value is not None})
    assert answer.status_code == 200 and "approximate" not in answer.json(), answer.text
    return [int(item["id"]) for item in answer.json()["results"][0]["items"]]


def assert_exact(client, home, table: pd.DataFrame, stock: set[int] | None, source="s1") -> None:
    with graphquilt.open(home) as run:
        eventually(lambda: client.get("/v1/run").json()["run"] == run.id)
        vector = run.vectors("shopper", [source])
        for where in CONDITIONS:
            for in_stock in True, False:
                only = sorted(matches(table, where) & stock if stock and in_stock else matches(table, where))
                asked = {"ids": [source], "in_stock": in_stock, "approximate": True}
                best = run.recommend("shopper", [source], "product", 20, only=only, context=[[41]])[0]
                assert offered(client, where, context=[[41]], **asked) == [each.id for each in best]
                alike = [each.id for each in run.similar("shopper", source, "product", 20, only=only)]
                assert offered(client, where, "similar", **asked) == alike
                asked |= {"type": None, "ids": None, "vectors": vector.tolist()}
                assert offered(client, where, "nearest", **asked) == alike


@pytest.mark.parametrize("has_stock", [False, True])
def test_it_follows_steps_nights_erasures_and_new_tables(tmp_path, has_stock):
    shop, table, file = Shop(tmp_path), catalogue(PRODUCTS + 100), tmp_path / "catalogue.parquet"
    shop.night()
    table.to_parquet(file)
    stock = {id for id in table.id if id % 4 != 3} if has_stock else None
    (tmp_path / "stock").write_text("\n".join(map(str, stock or ())))
    only = {"product": tmp_path / "stock"} if has_stock else {}
    with serving(shop.home, attributes={"product": file}, only=only) as client:
        assert_exact(client, shop.home, table, stock)
        for number in range(2):
            shop.write(f"date=2027-01-10/{number}", hour(number), purchases([1, 9], 410, 60 * number))
            shop.step().close()
            assert_exact(client, shop.home, table, stock)
        assert 410 in offered(client, {"aisle": "tents"})

        (tmp_path / "ids").write_text("82\n")
        command(shop.home, "erase", "product", "--ids", tmp_path / "ids")
        eventually(lambda: 82 not in offered(client, {"aisle": "tents"}))
        (table := catalogue(PRODUCTS, shift=1)).to_parquet(tmp_path / "new")
        (tmp_path / "new").rename(file)
        eventually(lambda: 40 in offered(client, {"aisle": "tents"}))
        file.write_text("half a file")
        shop.night("second")
        assert_exact(client, shop.home, table, stock)


def test_it_is_exact_among_a_type_that_has_an_index_and_needs_no_store(tmp_path, s3_url):
    home, table = tmp_path / "home", catalogue(300_000)
    publish(home, random_nodes(0, shopper=[1], product=[*range(300_000)]))
    table.to_parquet(tmp_path / "lake", partition_cols=["is_new"])
    upload(tmp_path / "lake", s3_url)
    with serving(
        home, attributes={"product": s3_url}, preload=["shopper", "product"], approximate=True
    ) as client:
        assert_exact(client, home, table, None, source=1)
        before = offered(client, {"aisle": "tents"}, ids=[1])
        shutil.rmtree(home / "blobs")
        assert offered(client, {"aisle": "tents"}, ids=[1]) == before
        assert {id % 41 for id in offered(client, {"aisle": "stoves"}, ids=[1])} == {2}


def test_requests_that_share_a_call_keep_their_own_conditions(tmp_path):
    home, file = tmp_path / "home", tmp_path / "catalogue.parquet"
    publish(home, random_nodes(0, shopper=[1], product=[*range(2000)]))
    catalogue(2000).to_parquet(file)
    with serving(home, attributes={"product": file}) as client, ThreadPoolExecutor(24) as pool:
        ask, conditions = partial(offered, client, ids=[1]), [*CONDITIONS, {}]
        assert list(pool.map(ask, conditions * 40)) == list(map(ask, conditions)) * 40


def test_mistakes_are_named(tmp_path):
    home, file = tmp_path / "home", tmp_path / "catalogue.csv"
    publish(home, random_nodes(0, shopper=[1], product=["a", "007"]))
    for text, complaint in ("sku,aisle\na,tents\n", "column 'id'"), ("id\na\n", "no column beside id"):
        file.write_text(text)
        with pytest.raises(UsageError, match=complaint):
            graphquilt.serve(home, port=0, attributes={"product": file})
    file.write_text("id,type\na,tents\n007, stoves\n")
    with pytest.raises(UsageError, match="no node type 'produce'"):
        graphquilt.serve(home, port=0, attributes={"produce": file})
    with serving(home, attributes={"product": file}) as client:
        body = {"type": "shopper", "ids": [1], "among": "product"}
        assert offered(client, {"type": "stoves"}, ids=[1]) == [7]
        for more, complaint in (
            ({"where": {"aisle": "tents"}}, "no column 'aisle'; the attributes are type"),
            ({"where": {"type": "tents"}, "among": "shopper"}, "no --attributes of shopper"),
            ({"where": {"type": None}}, "where.type"),
            ({"where": "type = 'tents'"}, "where"),
        ):
            answer = client.post("/v1/recommend", json=body | more)
            assert answer.status_code == 400 and complaint in answer.json()["error"]


def test_strings_that_differ_only_as_numbers_would_not_stay_apart(tmp_path):
    home, file = tmp_path / "home", tmp_path / "catalogue.parquet"
    publish(home, random_nodes(0, shopper=[1], product=[1, 2, 3]))
    pd.DataFrame({"id": [1, 2, 3], "release": ["1.1", "1.10", "7.0"]}).to_parquet(file)
    with serving(home, attributes={"product": file}) as client:
        assert [offered(client, {"release": each}, ids=[1]) for each in (1.1, "1.10", 7)] == [[1], [2], [3]]


@pytest.mark.parametrize("form", ["delta", "renamed"])
def test_a_table_that_has_changed_at_every_look_is_still_read(tmp_path, monkeypatch, form):
    def change(aisle: str) -> None:
        table = pd.DataFrame({"id": [1], "aisle": [aisle]})
        if form == "delta":
            deltalake.write_deltalake(source, table, mode="overwrite")
        else:
            table.to_parquet(tmp_path / "draft")
            (tmp_path / "draft").rename(source)

    monkeypatch.setattr(attributes, "_LONGEST_WAIT_SECONDS", 0.01)
    watcher = attributes.AttributesWatcher("product", str(source := tmp_path / "catalogue"), 0)
    for aisle in "abcd":
        change(aisle)
        watcher.look()
        time.sleep(0.02)
    assert len(watcher.latest.value.matching((("aisle", ("c", "d")),))[0]) == 1


def test_a_slow_listing_brings_no_long_rest(tmp_path, monkeypatch):
    def slowly(*arguments, **options):
        clock[0] += 2
        return list_tables(*arguments, **options)

    clock, list_tables = [1.0], attributes.list_tables
    monkeypatch.setattr(attributes, "list_tables", slowly)
    monkeypatch.setattr(attributes, "time", SimpleNamespace(monotonic=lambda: clock[0], time=time.time))
    (file := tmp_path / "catalogue.csv").write_text("id,aisle\n1,a\n")
    watcher = attributes.AttributesWatcher("product", str(file), 0)
    for second in range(6):
        if second == 2:
            file.write_text("id,aisle\n1,bb\n")
        watcher.look()
        clock[0] += 1
    assert len(watcher.latest.value.matching((("aisle", ("bb",)),))[0]) == 1


def test_one_part_of_an_unfinished_write_is_no_table(tmp_path):
    (tmp_path / "a-00000-of-00002.csv").write_text("id,aisle\n1,a\n")
    with pytest.raises(UsageError, match="one of 2 parts"):
        attributes.AttributesWatcher("product", str(tmp_path), 0).look()
