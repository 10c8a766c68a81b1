"""A `where` gives what a filtered copy of the table would, wherever rows are read."""

import json
from functools import partial

import deltalake
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt import BadInputError, HeldError, Table, UsageError
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs.folder import FolderBlobs
from tests.earlier_homes import command
from tests.following.shop import QUIETLY, Shop, hour, trade
from tests.inputs.reading import all_rows, upload, write

VISITS = pd.DataFrame(
    {
        "src": [1, 2, 3, 4, 5, 6],
        "dst": [7, 7, 8, 8, 9, 9],
        "is_bot": pd.array([False, True, None, False, False, False], "boolean"),
        "price": [5, 5, 5, 50, 9, 12],
        "at": pd.to_datetime(["2027-01-05T23:30Z"] * 5 + ["2027-01-06T00:30Z"]),
        "email": "someone@example.invalid",
    }
)
HUMAN = "not is_bot"


def sources(tmp_path, graph, where=None) -> list:
    blobs = FolderBlobs(tmp_path / "blobs")
    snapshot = take_snapshot(graph, blobs, "run", InputSettings(where=where))
    rows = all_rows(blobs, snapshot)
    assert snapshot.edge_rows == sum(len(row) > 2 for row in rows)
    return [row[1] for row in rows]


@pytest.mark.parametrize("form", ["memory", "parquet", "csv", "bucket", "delta"])
@pytest.mark.parametrize(
    ("where", "expected"),
    [
        (HUMAN, [1, 4, 5, 6]),
        ("is_bot is null or price::int between 10 and 20", [3, 6]),
        ("\"at\"::timestamptz >= '2027-01-06' or src::int in (1, 2)", [1, 2, 6]),
    ],
)
def test_only_the_rows_that_meet_it_are_read(tmp_path, request, monkeypatch, form, where, expected):
    monkeypatch.setenv("TZ", "Asia/Tokyo")
    lake = tmp_path / "lake"
    lake.mkdir()
    if form == "csv":
        VISITS.to_csv(lake / "a.csv", index=False)
    elif form == "delta":
        deltalake.write_deltalake(lake, VISITS, partition_by=["price", "is_bot"])
    else:
        VISITS.to_parquet(lake / "a.parquet", row_group_size=4, compression=None)
    graph = VISITS if form == "memory" else str(lake)
    if form == "bucket":
        upload(lake, graph := request.getfixturevalue("s3_url") + "/lake")
    assert sorted(sources(tmp_path, Table(graph, where=where))) == expected
    assert not any(b"example" in path.read_bytes() for path in tmp_path.glob("blobs/**/*") if path.is_file())


def test_the_flag_and_a_tables_own_both_apply_but_nodes_have_only_their_own(tmp_path):
    products = pa.table({"id": [20, 21], "brand": ["a", "b"], "is_sold": [True, False]})
    nodes = Table(products, id="id", type="node", attributes=["brand"], where="is_sold")
    visits = Table(VISITS, src_type="node", dst_type="node", where="price < 10")
    assert sources(tmp_path, [visits, nodes], HUMAN) == [1, 5, 20, 20]
    write(tmp_path / "graph/edges/hour=09/a.parquet", pa.table(VISITS[:2]))
    write(tmp_path / "graph/edges/hour=10/a.parquet", pa.table(VISITS[2:]))
    write(tmp_path / "graph/nodes/a.csv", "id\n30\n")
    assert sources(tmp_path, str(tmp_path / "graph"), "hour::int = 9") == [1, 2, 30]


def test_a_row_that_is_left_out_is_not_bad_and_makes_no_ids_strings(tmp_path):
    file = write(tmp_path / "a.csv", "src,dst,kind\ntest,7,test\n,7,test\n1,7,real\n")
    assert sources(tmp_path, str(file), "kind = 'real'") == [1]


def test_the_size_of_a_lake_of_many_files_is_estimated_whatever_their_order(tmp_path):
    for at in range(480):
        write(tmp_path / f"lake/day={at // 24:02}/hour={at % 24:02}/a.parquet", pa.table(VISITS))
    blobs, settings = FolderBlobs(tmp_path / "blobs"), InputSettings(where="hour::int % 2 = 0")
    assert take_snapshot(str(tmp_path / "lake"), blobs, "run", settings).edge_rows == pytest.approx(
        1440, 0.25
    )


@pytest.mark.parametrize(
    ("where", "complaint"),
    [
        ("not is_robot", "column 'is_robot', which is missing; it has src, dst, is_bot"),
        ("price >", "syntax error"),
        ("price > 1; select 2", "price > 1; select 2"),
        ("price > 1 from other", "price > 1 from other"),
        ("email > 3", "explicit cast"),
        ("1 = 1", "some column"),
        ('"at" > now()', r"now\(\) is not allowed"),
        ('"at" > CURRENT_DATE - interval 3 day', "CURRENT_DATE is not allowed"),
        ('age("at") < interval 3 day', r"age\(\) is not allowed"),
        ("price > random()", r"random\(\) is not allowed"),
        ("price > avg(price)", r"avg\(\) is not allowed"),
        ("row_number() over () < price", "a window is not allowed"),
        ("src in (select 1)", "a subquery is not allowed"),
        ("price > 99", "no row is left"),
    ],
)
def test_a_mistake_is_refused_by_name(tmp_path, where, complaint):
    with pytest.raises(UsageError, match=complaint):
        graphquilt.embed(Table(VISITS, where=where), tmp_path, **QUIETLY)


def with_bots(rows: pd.DataFrame) -> pd.DataFrame:
    return rows.assign(is_bot=rows.src.str.endswith(("3", "5", "7")))


@pytest.fixture
def shop(tmp_path) -> Shop:
    shop = Shop(tmp_path)
    for name, rows in shop.files.items():
        shop.write(name, with_bots(rows))
    return shop


def humans(shop: Shop):
    return shop.degrees_in(pd.concat(shop.files.values()).query(HUMAN))


def run(shop: Shop, *words: str, graph=None) -> dict:
    command(shop.home, "run", graph or shop.lake, "--workers=1", "--partitions=2", *words)
    return json.loads(command(shop.home, "status", "--json"))


def test_a_night_has_the_bits_of_a_filtered_copy_also_from_an_upload(shop):
    copy = pd.concat(shop.files.values()).query(HUMAN)
    with graphquilt.embed(copy, shop.folder / "other", **QUIETLY | {"partitions": 2}) as expected:
        assert run(shop, "--where", HUMAN)["digest"] == expected.digest
        command(shop.home, "upload", shop.lake, "store://lake", "--keep=is_bot")
        assert run(shop, "--where", HUMAN, "--fresh", graph="store://lake")["digest"] == expected.digest


def test_another_condition_is_another_input(shop):
    embed = partial(graphquilt.embed, home=shop.home, **QUIETLY)
    embed(shop.lake, run_id="all").close()
    with pytest.raises(UsageError, match="has changed since run all"):
        embed(Table(shop.lake, where=HUMAN), run_id="all")
    with pytest.raises(HeldError):
        embed(Table(shop.lake, where=HUMAN), run_id="humans")
    command(shop.home, "promote", "humans")
    assert shop.degrees() == humans(shop)
    assert json.loads(command(shop.home, "status", "--json"))["forget_due"]
    shop.write("date=2027-01-10/0", with_bots(hour(0)))
    embed(shop.lake, run_id="again").close()
    assert shop.degrees() == shop.expected()


def test_steps_leave_out_what_their_night_did(shop):
    run(shop, "--where", HUMAN, "--run-id=night")
    shop.write("date=2027-01-10/0", with_bots(hour(0)))
    shop.write("date=2027-01-10/bots", with_bots(trade(50, 0, 60)).query("is_bot"))
    assert run(shop, "--where", HUMAN, "--incremental")["step"]
    assert shop.degrees() == humans(shop)
    shop.write("date=2027-01-10/1", with_bots(hour(1)))
    with shop.followed() as follower:
        follower.says("the `where` of run night is 'not is_bot', and not ''")
    with shop.followed("--where", HUMAN):
        shop.wait_for(humans(shop))
    assert not run(shop, "--incremental")["step"]
    assert shop.degrees() == shop.expected()


def test_exclusions_have_only_the_rows_that_meet_it(shop):
    shop.night()
    with graphquilt.open(shop.home) as night:
        best = [each.id for each in night.recommend("shopper", ["s1"], among="product", k=3)[0]]
        seen = pa.table({"src": ["s1", "s1"], "dst": best[:2], "event": ["viewed", "bought"]})
        bought = Table(seen, where="event = 'bought'")
        night.recommend_all("shopper", "product", shop.folder / "top", 2, exclude_edges=bought, workers=1)
        with pytest.raises(UsageError, match="holds an export"):
            viewed = Table(seen, where="event = 'viewed'")
            night.recommend_all("shopper", "product", shop.folder / "top", 2, exclude_edges=viewed, workers=1)
        with pytest.raises(BadInputError, match="'kind', which is missing"):
            unfit = Table(seen, where="kind = 1")
            night.recommend_all("shopper", "product", shop.folder / "no", 2, exclude_edges=unfit, workers=1)
    assert pq.read_table(shop.folder / "top", filters=[("source", "=", "s1")])["id"].to_pylist() == best[::2]
    words = "--exclude-edges", write(shop.folder / "seen.parquet", seen), "--where", "event = 'bought'"
    lists = command(shop.home, "recommend", "shopper", "s1", "--among=product", "-k2", "--json", *words)
    assert [row["id"] for row in json.loads(lists)] == best[::2]
