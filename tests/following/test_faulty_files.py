"""One file never stops the others, and a look asks little of a lake that has not changed."""

import os
import time

import deltalake
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.sql import SqlCatalog

from graphquilt.errors import AccessDeniedError, BlobUnreachedError
from graphquilt.inputs import arrivals, files
from graphquilt.inputs.table_formats import iceberg_files
from graphquilt.storage.bucket import Bucket
from tests.following.shop import Shop, hour
from tests.inputs.reading import edges, upload, write

TODAY = "date=2027-01-10"


def test_leftovers_are_named_and_stop_no_step(shop):
    folder = shop.lake / "edges" / TODAY
    leftovers = ["empty.parquet", "1.parquet.tmp", "2.parquet.bak", "_temporary/0/3.parquet", "_4.parquet"]
    for name in leftovers:
        write(folder / name, b"PAR1" * (name != "empty.parquet"))
    write(folder / os.fsdecode(b"\xff.parquet"), b"PAR1")
    (folder / "broken.parquet").symlink_to("nowhere")
    os.mkfifo(folder / "_metadata")
    shop.write(f"{TODAY}/0", hour(0))
    with shop.looking() as look:
        said = look()
    assert all(name in said for name in [*leftovers, "broken.parquet", "not UTF-8"])
    assert shop.degrees() == shop.expected()


@pytest.mark.parametrize("record", ["_metadata", "_SUCCESS"])
def test_a_partial_listing_judges_as_the_whole_one_does(tmp_path, s3_url, monkeypatch, record):
    monkeypatch.setattr(arrivals, "MOST_LISTED", 1)
    shop = Shop(tmp_path)

    def finish(pattern: str) -> None:
        footers = [pq.read_metadata(shop.path(name)) for name in shop.files]
        for name, footer in zip(shop.files, footers, strict=True):
            footer.set_file_path(f"{name}.parquet")
            if record == "_SUCCESS":
                write(shop.path(f"{name}-empty"), b"")
        if record == "_metadata":
            pq.write_metadata(footers[0].schema.to_arrow_schema(), shop.lake / "edges" / record, footers)
        (shop.lake / "edges" / record).touch()
        for path in *shop.lake.glob(pattern), shop.lake / "edges" / record:
            Bucket(s3_url).put(str(path.relative_to(shop.lake)), path.read_bytes())

    finish("edges/*/*")
    shop.source = s3_url
    shop.night()
    shop.write(f"{TODAY}/0", hour(0))
    finish(f"edges/{TODAY}/*")
    with shop.looking() as look:
        assert "left out" not in look()
    assert shop.degrees() == shop.expected()


def test_an_object_that_may_not_be_read_is_taken_once_it_may(tmp_path, s3_url, monkeypatch):
    def refusing(self, start, stop):
        if self.url.endswith("partner.parquet"):
            raise AccessDeniedError(f"{self.url}: access was denied")
        return read(self, start, stop)

    shop, read = Shop(tmp_path), files._Object.__call__
    upload(shop.lake, s3_url)
    shop.source, shop.lake = s3_url, tmp_path / "later"
    shop.night()
    for number, name in enumerate(["ours", "partner"]):
        shop.write(name, hour(number))
    upload(shop.lake, s3_url)
    with shop.looking() as look:
        with monkeypatch.context() as patch:
            patch.setattr(files._Object, "__call__", refusing)
            assert "partner.parquet: access was denied" in look()
        assert shop.degrees() == shop.expected(without=["partner"])
        look()
    assert shop.degrees() == shop.expected()


def test_text_that_keeps_growing_is_taken_up_to_its_last_line(shop, monkeypatch):
    monkeypatch.setattr(arrivals, "_QUIET_SECONDS", 600)
    monkeypatch.setattr(arrivals, "_GROWING_SECONDS", 0)
    rows = pd.concat([hour(0, 100)] * 3)
    lines = rows.to_csv(index=False).splitlines(keepends=True)
    with shop.looking() as look:
        for count in 50, 150, 299:
            write(shop.lake / "edges/today.csv", "".join(lines[: 1 + count]) + lines[1 + count][:-20])
            time.sleep(0.01)
            assert "warning" not in look() + look()
            assert shop.degrees() == shop.expected() + shop.degrees_in(rows[:count])


def test_an_unchanged_table_costs_one_request_and_a_rewritten_day_counts_once(tmp_path, s3_url, bucket_proxy):
    def commit(day: str, rows: pd.DataFrame, **options) -> None:
        table = pa.table(rows.assign(day=day).reset_index(drop=True))
        deltalake.write_deltalake(shop.source, table, partition_by="day", **options)

    shop = Shop(tmp_path)
    shop.source = f"{s3_url}/table"
    for name, rows in shop.files.items():
        commit(name[5:15], rows, mode="append")
    shop.night()
    with shop.looking() as look:
        for _ in range(3):
            look()
        bucket_proxy.requests.clear()
        look()
        assert len(bucket_proxy.requests) == 1
        whole = pd.concat([shop.files["date=2027-01-07/a"], shop.files.setdefault("new", hour(0))])
        commit("2027-01-07", whole[::2], mode="overwrite", predicate="day = '2027-01-07'")
        commit("2027-01-07", whole[1::2], mode="append")
        bucket_proxy.requests.clear()
        look()
        assert not [path for method, path in bucket_proxy.requests if method == "HEAD" and "01-08" in path]
    assert shop.degrees() == shop.expected()


def test_a_look_closes_the_iceberg_catalog_that_it_opens(tmp_path, monkeypatch):
    catalog = SqlCatalog("shop", uri=f"sqlite:///{tmp_path}/db", warehouse=f"file://{tmp_path}")
    catalog.create_namespace("sales")
    catalog.create_table("sales.orders", edges().schema).append(edges())
    monkeypatch.setattr("pyiceberg.catalog.load_catalog", lambda _: catalog)
    assert len(iceberg_files("iceberg://shop/sales.orders", "edges", None)) == 1
    assert not catalog.engine.pool.checkedin()


def test_a_second_follower_outlives_the_first(shop):
    with shop.followed() as first:
        shop.write(f"{TODAY}/0", hour(0))
        shop.wait_for()
        with shop.looking(folder=next(shop.folder.glob("cache/graphquilt/follower-*"))) as look:
            first.terminate()
            assert first.wait() == 0
            shop.night("second")
            shop.write(f"{TODAY}/1", hour(1))
            look()
    assert shop.degrees() == shop.expected()


def test_a_copy_that_is_out_of_reach_holds_up_only_the_file_that_needs_it(shop, monkeypatch):
    def away(*_):
        raise BlobUnreachedError(["digest"], ["store-0"])

    rows = shop.files["date=2027-01-08/a"]
    shop.remove("date=2027-01-08/a")
    shop.write("compacted", rows)
    shop.write(f"{TODAY}/0", hour(0))
    monkeypatch.setattr(arrivals, "listed_split", away)
    with shop.looking() as look:
        assert "whose copy is out of reach" in look()
    assert shop.degrees() == shop.expected()
