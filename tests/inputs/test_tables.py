"""Tables as a team has them: in memory, with columns of their own, compressed, and with some bad rows."""

import bz2
import gzip
import math
from datetime import date

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from graphquilt import Table
from graphquilt.errors import BadInputError, UsageError
from graphquilt.inputs import text
from graphquilt.inputs.files import SECTION_BYTES
from graphquilt.inputs.rows import by_table, check_tallies, read_split
from graphquilt.inputs.snapshot import fingerprint, snapshot_blobs, take_snapshot
from graphquilt.settings import InputSettings
from tests.inputs.reading import all_rows, edges, upload, write

PLAIN = InputSettings()
ORDERS = "household,sku\n1,A7\n2,8\n"


@pytest.fixture
def rows_of(blobs):
    return lambda graph: all_rows(blobs, take_snapshot(graph, blobs, "run", PLAIN))


@pytest.fixture
def tally_of(blobs):
    def tally_of(table):
        snapshot = take_snapshot(table, blobs, "run", PLAIN)
        splits = (read_split(blobs, snapshot, index) for index in range(snapshot.splits))
        tallies = by_table(rows.tally for split in splits for rows in split)
        check_tallies(tallies)
        return tallies[0]

    return tally_of


@pytest.mark.parametrize(
    "in_memory",
    [
        lambda table: table,
        lambda table: table.to_reader(),
        lambda table: table.to_pandas().astype({"relation": "category"}).assign(junk=[1, "a", object()]),
        lambda table: pl.from_arrow(table).cast({"relation": pl.Categorical}),
    ],
    ids=["arrow", "stream", "pandas", "polars"],
)
def test_a_table_in_memory_gives_the_rows_of_its_file(graph, read, rows_of, in_memory):
    table = edges(dst=["a", "b", "c"], weight=[1, 2.5, 3], time=[date(2027, 1, 5)] * 3)
    assert rows_of(in_memory(table)) == read(write(graph / "a.parquet", table))


def test_the_fingerprint_of_a_table_in_memory_follows_only_the_columns_that_are_read():
    first = fingerprint(edges(note=["a", "b", "c"]), PLAIN)
    chunked = pa.concat_tables([edges(1, note=["x"]), edges(2, first=1, note=["y", "z"])])
    assert fingerprint(chunked, PLAIN) == first
    assert fingerprint(edges(dst=[8, 8, 8], note=["a", "b", "c"]), PLAIN) != first


def test_pandas_ids_that_a_missing_value_made_floats_are_integers(rows_of):
    orders = pd.DataFrame({"src": [1, None, 3], "dst": [7, 7, 7]})
    assert [row[1] for row in rows_of(orders.dropna())] == [1, 3]
    for inexact in (0.5, 2**60 + 1):
        with pytest.raises(BadInputError, match="column 'src' holds float"):
            rows_of(orders.fillna(inexact))


def test_a_pandas_column_of_numbers_and_text_is_refused_with_advice(rows_of):
    for skus in ([71053, "85123A"], ["85123A", 71053]):
        with pytest.raises(BadInputError, match=r"column 'dst'.*astype"):
            rows_of(pd.DataFrame({"src": [1, 2], "dst": skus}))


def test_a_spreadsheets_semicolons_are_recognised(graph, rows_of):
    graph.mkdir(exist_ok=True)
    (graph / "orders.csv").write_text("src;price;dst\n1;2,50;7\n")
    assert rows_of(graph / "orders.csv") == rows_of(pd.DataFrame({"src": [1], "dst": [7]}))


def test_each_table_has_its_own_columns_types_and_relation(graph, rows_of):
    write(graph / "orders.csv", ORDERS)
    write(graph / "products.parquet", pa.table({"sku": ["A7"], "aisle": [3], "weight": [-1], "by": ["in"]}))
    write(graph / "households.parquet", pa.table({"number": [9], "type": ["family"]}))
    described = """
        [[table]]
        source = "orders.csv"
        src = "household"
        dst = "sku"
        src_type = "shopper"
        relation = "bought"
        dst_type = "product"

        [[table]]
        source = "products.parquet"
        src = "sku"
        dst = "aisle"
        weight = ""
        src_type = "product"
        relation = { column = "by" }
        dst_type = "aisle"

        [[table]]
        source = "households.parquet"
        id = "number"
        type = "shopper"
    """
    assert rows_of(write(graph / "graph.toml", described)) == [
        ("shopper", 1, "product", "A7", "bought"),
        ("shopper", 2, "product", "8", "bought"),
        ("product", "A7", "aisle", 3, "in"),
        ("shopper", 9),
    ]


def test_tables_may_be_in_different_places(graph, rows_of, s3_url):
    upload(write(graph / "part-0.parquet", edges(1)).parent, f"{s3_url}/orders.parquet")
    tables = [s3_url.replace("s3://", "s3a://") + "/orders.parquet", graph, edges(1, first=5)]
    assert [row[1] for row in rows_of(tables)] == [0, 0, 5]


@pytest.mark.parametrize(
    ("described", "complaint"),
    [
        ('source = "a.parquet"\nsrc_typ = "a"', "table.0.src_typ: there is no such setting"),
        ('source = "a.parquet"\nsrc = "who"', "column 'who' is missing; it has .*say Table.src=.NAME"),
        ('source = "a.parquet"\nsince = "last week"', "since: .*last week"),
        ('source = "a.parquet"\nsince = 2027-01-05', 'needs a column of times; say Table.time="NAME"'),
        ('source = "a.parquet"\nversion = 3', "only a Delta or Iceberg table has a version"),
        ('source = "a.parquet"\nid = "src"\nrelation = "saw"', "either nodes .* or edges"),
        ('source = "a.parquet"\n[[table]]\nsource = "a.parquet"', "read twice"),
        ('src = "who"', "table.0.source"),
    ],
)
def test_a_mistake_in_a_description_is_named(graph, rows_of, described, complaint):
    write(graph / "a.parquet", edges())
    with pytest.raises(UsageError, match=complaint):
        rows_of(write(graph / "graph.toml", f"[[table]]\n{described}"))


@pytest.mark.parametrize("given", [[], {"src": [1]}, [(1, 2)], pl.LazyFrame({"src": [1]})])
def test_what_is_not_a_table_is_refused(rows_of, given):
    with pytest.raises(UsageError, match="expected"):
        rows_of(given)


@pytest.mark.parametrize(
    ("suffix", "compress"),
    [
        ("gz", gzip.compress),
        ("gz", lambda data: gzip.compress(data[:100]) + gzip.compress(data[100:])),
        ("bz2", bz2.compress),
        ("zst", lambda data: pa.compress(data, "zstd", asbytes=True)),
        ("lz4", lambda data: pa.compress(data, "lz4", asbytes=True)),
    ],
)
@pytest.mark.usefixtures("small_splits")
def test_compressed_text_is_read_whole_or_refused(graph, read, monkeypatch, suffix, compress):
    monkeypatch.setattr(text, "BLOCK_BYTES", 777)
    lines = "".join(f"{number}\t{number**2}\n" for number in range(3000)).encode()
    assert read(write(graph / f"a.tsv.{suffix}", compress(lines))) == read(write(graph / "a.tsv", lines))
    with pytest.raises(BadInputError, match="two formats"):
        read(graph)
    with pytest.raises(BadInputError, match=rf"a\.tsv\.{suffix}: cannot unpack it"):
        read(write(graph / f"a.tsv.{suffix}", compress(lines)[:-30]))


def test_compressed_text_in_a_bucket_reaches_workers_through_the_snapshot(graph, blobs, s3_url):
    upload(write(graph / "a.csv.gz", gzip.compress(b"1,2\n")).parent, s3_url)
    snapshot = take_snapshot(f"{s3_url}/a.csv.gz", blobs, "run", PLAIN)
    assert len(snapshot_blobs(blobs, snapshot)) == 2
    assert all_rows(blobs, snapshot) == [("node", 1, "node", 2, "edge")]


def test_bad_rows_are_skipped_only_by_choice_and_up_to_a_limit(rows_of, tally_of):
    orders = edges(
        6,
        src=[0, None, 2, 3, 4, 5],
        relation=pa.array(["a", "only in bad rows", None, "a", "a", "a"], pa.string_view()),
        weight=[1, -1, 1, -1, math.nan, 1],
    )
    with pytest.raises(BadInputError, match=r"column 'src': 1 of 6 values are null.*max_bad_rows"):
        rows_of(orders)
    assert [row[1] for row in rows_of(Table(orders, max_bad_rows=4))] == [0, 5]
    for limit in (4, 0.7):
        tally = tally_of(Table(orders, max_bad_rows=limit))
        assert (tally.rows, tally.skipped, tally.edges) == (6, 4, 2)
    for limit in (3, 0.6):
        with pytest.raises(BadInputError, match=r"4 of the 6 rows.*column 'src'.*allows 3"):
            tally_of(Table(orders, max_bad_rows=limit))
    with pytest.raises(BadInputError, match="no row is left"):
        tally_of(Table(orders[1:5], max_bad_rows=4))


@pytest.mark.usefixtures("small_splits")
@pytest.mark.parametrize("block_bytes", [777, 1 << 20])
def test_every_line_of_text_is_read_or_counted(graph, rows_of, tally_of, monkeypatch, block_bytes):
    monkeypatch.setattr(text, "BLOCK_BYTES", block_bytes)
    bad = ["1,2", ",2,1,2027-01-05", "guest,2,1,2027-01-05", "1,2,heavy,2027-01-05", "1,2,1,0000-00-00"]
    lines = [bad[n // 7 % 5] if n % 7 == 0 else f"{n},2,1,2027-01-05" for n in range(3500)]
    path = write(graph / "a.csv", "\n".join(["src,dst,weight,time", *lines]))
    table = Table(path, csv_ids="int", max_bad_rows=500)
    assert [row[1] for row in rows_of(table)] == [n for n in range(3500) if n % 7]
    assert tally_of(table).skipped == 500


def test_a_stray_quote_is_never_skipped_as_one_row(graph, rows_of):
    with pytest.raises(BadInputError, match=r"a\.csv"):
        rows_of(Table(write(graph / "a.csv", 'src,dst\n0,1\n"1,2\n3,4\n5,6\n'), max_bad_rows=1))


def test_the_other_columns_of_a_wide_table_are_not_fetched(graph, blobs, monkeypatch):
    noise = np.random.default_rng(0).integers(2**62, size=(20, 50_000))
    path = write(graph / "a.parquet", pa.table(list(noise), names=["src", "dst", *"abcdefghijklmnopqr"]))
    snapshot = take_snapshot(path, blobs, "run", PLAIN)
    fetched = []
    read_sections = blobs.read_sections
    monkeypatch.setattr(blobs, "read_sections", lambda some: fetched.extend(some) or read_sections(some))
    assert [row[3] for row in all_rows(blobs, snapshot)] == noise[1].tolist()
    assert len(fetched) * SECTION_BYTES < path.stat().st_size / 3
