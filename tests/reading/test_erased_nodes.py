"""An erased node is in no answer of any run, although the run's blobs still have it."""

import json
from contextlib import closing

import httpx
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.home import Home
from graphquilt.runs import erasures
from tests.earlier_homes import command
from tests.following.shop import MARKETS, PRODUCTS, Shop, eventually, hour, nodes_of, purchases

TODAY = "date=2027-01-10"
SHOPPERS = ["s1", "s9", "s9000"]
"""Only a step has the last."""
GOODS = list(range(1, PRODUCTS - 40, MARKETS))
"""Nearly all of one market, so that they fill the top of its lists."""
GONE = {*(("shopper", id) for id in SHOPPERS), *(("product", id) for id in GOODS)}
QUIETLY = {"progress": False}


def erase(shop: Shop) -> None:
    with closing(Home(shop.home).catalog()) as catalog, closing(Home(shop.home).blobs()) as blobs:
        erasures.add(catalog, blobs, "shopper", pa.array(SHOPPERS))
        erasures.add(catalog, blobs, "product", pa.array(GOODS))


def with_a_step(tmp_path, home=None) -> Shop:
    shop = Shop(tmp_path, home)
    shop.night()
    shop.write(f"{TODAY}/0", hour(0), purchases(9000, [1, 9, 393], 5))
    shop.step(run_id="step", **{"workers": None} if home else {}).close()
    return shop


@pytest.fixture
def shop(tmp_path) -> Shop:
    return with_a_step(tmp_path)


def ids_in(lists) -> list[list]:
    return [[each.id for each in found] for found in lists]


def nodes_in(place, removed: bool | None = None) -> set:
    rows = [row for file in place.glob("*.parquet") for row in pq.read_table(file).to_pylist()]
    return {(row["type"], row["id"]) for row in rows if row.get("removed") == removed}


@pytest.mark.parametrize("run_id", ["night", "step"])
def test_a_new_reader_gives_all_else_as_before(shop, run_id):
    sources, left = ["s17", "s2"], [id for id in range(PRODUCTS) if id not in GOODS]
    with graphquilt.open(shop.home, run_id) as before:
        erase(shop)
        with graphquilt.open(shop.home, run_id) as run:
            assert nodes_of(run) == {node: row for node, row in nodes_of(before).items() if node not in GONE}
            assert run.find("shopper", ["s2", *SHOPPERS]).known.tolist() == [True, False, False, False]
            for ask in run.vectors, run.queries, run.degrees, run.similar:
                with pytest.raises(graphquilt.UnknownNodeError):
                    ask("product", [2, GOODS[0]])
            expected = before.recommend("shopper", sources, "product", 8, only=left)
            assert list(run.recommend("shopper", sources, "product", 8)) == list(expected)
            assert ids_in(run.recommend("shopper", sources, "product", only=GOODS)) == [[], []]
            assert len(run.similar("product", 393, k=1000)) == len(left) - 1
            [nearest] = run.nearest(before.vectors("shopper", ["s1"]), "shopper", 300)
            assert len(nearest) == 300 and not {each.id for each in nearest} & set(SHOPPERS)


@pytest.mark.parametrize("where", ["folder", "cluster"])
def test_no_output_has_them_even_from_a_reader_that_was_open(tmp_path, request, where):
    shop = with_a_step(tmp_path, request.getfixturevalue("cluster").home.path if where == "cluster" else None)
    with graphquilt.open(shop.home) as run:
        left = nodes_of(run).keys() - GONE
        run.export(tmp_path / "before")
        erase(shop)
        with closing(Home(shop.home).catalog()) as catalog, closing(Home(shop.home).blobs()) as blobs:
            erasures.add(catalog, blobs, "shopper", pa.array([f"never-{number}" for number in range(30_000)]))
        assert run.export(tmp_path / "vectors") == len(left)
        assert nodes_in(tmp_path / "vectors") == left
        with pytest.raises(graphquilt.UsageError, match="an erasure"):
            run.export(tmp_path / "before")
        run.recommend_all("shopper", "product", tmp_path / "table", k=5, **QUIETLY)
        table = pq.read_table(tmp_path / "table").to_pydict()
        assert set(table["source"]) == {id for type, id in left if type == "shopper"}
        assert len(table["id"]) == 5 * len(set(table["source"])) and not set(table["id"]) & set(GOODS)
        for format in "npy", "word2vec":
            assert run.export(tmp_path / format, format=format) == len(left)
    ids = np.load(tmp_path / "npy/product/ids.npy")
    assert len(np.load(tmp_path / "npy/product/queries.npy")) == len(ids) == PRODUCTS - len(GOODS)
    head, *lines = (tmp_path / "word2vec/vectors.txt").read_text().splitlines()
    assert head == f"{len(lines)} 128" and len(lines) == len(left)


def test_an_export_of_changes_removes_them_once(shop, tmp_path):
    erase(shop)
    for number, since in (1, "step"), (2, "hour-1"):
        shop.write(f"{TODAY}/{number}", hour(number), purchases([1, 2], [2, 1], 60 * number))
        with shop.step(run_id=f"hour-{number}") as run:
            run.export(place := tmp_path / run.id, changed_since=since)
        assert nodes_in(place, removed=True) == (GONE if number == 1 else set())
        assert not nodes_in(place, removed=False) & GONE


def test_a_step_takes_no_row_of_theirs(shop):
    erase(shop)
    expected = shop.degrees()
    shop.write(f"{TODAY}/1", purchases([1, 2, 3], [2, 1, 3], 70))
    shop.step().close()
    assert shop.degrees() - expected == {("shopper", "s3"): 1, ("product", 3): 1}


def test_no_analysis_names_them(tmp_path):
    shop, ring = Shop(tmp_path), np.arange(9000, 9012)
    shop.write("date=2027-01-09/ring", purchases(ring.repeat(8), np.tile(np.arange(9000, 9008), 12), -5))
    shop.write("date=2027-01-09/pair", purchases([17, 25, 17, 25], [1, 1, 393, 393], -5))
    shop.night()

    def named() -> set:
        with graphquilt.open(shop.home) as run:
            found = run.explain("shopper", "s17", "s25", shop.lake, k=100, **QUIETLY)
            [group] = [each for each in run.groups("shopper", workers=1, **QUIETLY) if "s9001" in each.ids]
        steps = {(step.type, step.id) for path in found.shared + found.paths for step in path.via}
        return steps | {("shopper", id) for id in group.ids}

    assert {("shopper", "s9000"), ("product", GOODS[0])} <= named()
    erase(shop)
    assert not named() & GONE


def test_a_server_hides_them_from_whatever_it_serves(shop, tmp_path):
    command(shop.home, "backup", tmp_path / "backup")
    with graphquilt.serve(shop.home, port=0, workers=2, preload=["product"]) as server:

        def ask(path: str, **body):
            return httpx.post(f"{server.url}/v1/{path}", json=body, timeout=60).json()

        def is_hidden(run_id: str) -> bool:
            known = ask("lookup", type="shopper", ids=["s1"])
            [found] = ask("recommend", type="shopper", ids=["s17"], among="product")["results"]
            offered = {int(item["id"]) for item in found["items"]}
            assert len(offered) == 10
            return known["run"] == run_id and not (known["results"][0]["known"] or offered & set(GOODS))

        assert not any(is_hidden("step") for _ in range(10))
        erase(shop)
        eventually(lambda: all(is_hidden("step") for _ in range(10)))
        for words, run_id in (["rollback", "night"], "night"), (["restore", tmp_path / "backup"], "step"):
            command(shop.home, *words)
            eventually(lambda: json.loads(httpx.get(f"{server.url}/v1/run").text)["run"] == run_id)  # noqa: B023
            assert all(is_hidden(run_id) for _ in range(10))
            assert not shop.degrees().keys() & GONE


def test_a_loader_of_changes_stays_right_through_an_erasure_a_night_a_compaction_and_a_pin(shop, tmp_path):
    loaded, last = {}, None

    def load() -> None:
        nonlocal last
        with graphquilt.open(shop.home) as run:
            run.export(place := tmp_path / f"load-{len(list(tmp_path.glob('load-*')))}", changed_since=last)
            for row in (row for file in place.glob("*.parquet") for row in pq.read_table(file).to_pylist()):
                loaded[row["type"], row["id"]] = None if row.get("removed") else row["degree"]
            assert {node: degree for node, degree in loaded.items() if degree} == shop.degrees()
            last = run.id

    def without_theirs():
        rows = pd.concat(each for name, each in shop.files.items() if "compacted" not in name)
        return shop.degrees_in(rows[~rows.src.isin(SHOPPERS)])

    load()
    (tmp_path / "ids.txt").write_text("\n".join(SHOPPERS) + "\n")
    command(shop.home, "erase", "shopper", "--ids", tmp_path / "ids.txt")
    load()
    assert not any(loaded["shopper", id] for id in SHOPPERS)
    shop.night("second")
    load()
    with shop.followed():
        shop.write("date=2027-01-09/compacted", shop.files["date=2027-01-09/a"], shop.files[f"{TODAY}/0"])
        shop.write(f"{TODAY}/1", hour(1), purchases([1, 9000], 3, 70))
        shop.wait_for(without_theirs())
        load()
        command(shop.home, "pin", "step")
        load()
    assert last == "step" and not any(loaded["shopper", id] for id in SHOPPERS)
