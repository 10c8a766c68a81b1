"""Tables are read as common tools make them, whatever their unread columns hold."""

import gzip
import os
import struct
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from graphquilt import Table
from graphquilt.errors import BadInputError
from graphquilt.inputs import sources, spool
from graphquilt.inputs.inspection import inspect
from graphquilt.settings import InputSettings
from tests.inputs.reading import edges, upload, write


@pytest.fixture
def tags_of(rows_of):
    def tags_of(products):
        rows = rows_of(Table(products, id="sku", type="product", attributes=["tags"]))
        return [(row[1], row[3]) for row in rows if len(row) > 2]

    return tags_of


@pytest.mark.parametrize(
    "kind", [pl.List(pl.Categorical), pl.List(pl.Enum(["a", "b"])), pl.Array(pl.Categorical, 2)], ids=str
)
def test_polars_lists_of_categories_are_attributes(tags_of, kind):
    products = pl.DataFrame({"sku": [1, 2], "tags": pl.Series([None, ["a", "b"]]).cast(kind)})
    assert tags_of(products) == [(2, "a"), (2, "b")]


def test_a_polars_column_that_arrow_lacks_matters_only_if_it_is_read(pairs_of):
    orders = pl.DataFrame({"src": [1], "dst": [2], "hash": pl.Series([3], dtype=pl.Int128)})
    assert pairs_of(orders) == [(1, 2)]
    with pytest.raises(BadInputError, match="column 'hash'"):
        pairs_of(Table(orders, dst="hash"))


def test_the_bands_of_pandas_cut_are_attributes(tags_of):
    products = pd.DataFrame({"sku": [1, 2, 3], "tags": pd.cut([5, 500, 50], [0, 10, 100])})
    assert tags_of(products) == [(1, "(0, 10]"), (3, "(10, 100]")]


def test_a_decimal_zero_is_the_attribute_0(tags_of):
    products = pa.table({"sku": [1, 2], "tags": pa.array([Decimal(0), Decimal(7)], pa.decimal128(38, 9))})
    assert tags_of(products) == [(1, "0"), (2, "7")]


@pytest.mark.parametrize(
    "time", ["20270105T093000Z", "20270105T0930", "20270105T103000.5+0100", "2027-01-05 09:30:00,123"]
)
def test_the_other_forms_of_iso_8601_are_read(rows_of, time):
    [row] = rows_of(edges(1, time=[time]))
    assert row[-1] == datetime(2027, 1, 5, 9, 30, tzinfo=UTC).timestamp()


@pytest.mark.parametrize("name", ["0000_part_00", "orders.parquet.gzip", "orders.parquet.snappy"])
def test_one_object_is_read_under_any_name_as_one_file_is(graph, read, s3_url, name):
    upload(write(graph / name, edges()).parent, s3_url)
    assert read(f"{s3_url}/{name}") == read(graph / name)


def test_hadoops_lz4_is_refused_as_such(graph, read):
    block = pa.compress(b"1,2\n", "lz4_raw", asbytes=True)
    with pytest.raises(BadInputError, match="Spark and Hadoop"):
        read(write(graph / "a.csv.lz4", struct.pack(">II", 4, len(block)) + block))


@pytest.mark.parametrize(
    "unpack", [sources.find_files, lambda graph: inspect(graph, InputSettings(), None, None).files]
)
def test_unpacked_files_do_not_each_take_a_mapping_or_a_descriptor(graph, tmp_path, monkeypatch, unpack):
    for number in range(50):
        write(graph / f"{number}.csv.gz", gzip.compress(b"1,2\n"))
    (temporary := tmp_path / "temporary").mkdir()
    monkeypatch.setattr("tempfile.tempdir", str(temporary))
    files = unpack(str(graph))
    held = [Path("/proc/self/maps").read_text(), *map(os.path.realpath, Path("/proc/self/fd").iterdir())]
    assert (len(files), "".join(held).count(str(temporary))) == (50, 1)


def test_files_that_are_unpacked_side_by_side_keep_their_own_rows(graph, pairs_of, monkeypatch):
    monkeypatch.setattr(spool, "_PIECE_BYTES", 7)
    monkeypatch.setattr("graphquilt.inputs.text.BLOCK_BYTES", 100)
    for src in range(10):
        write(graph / f"{src}.csv.gz", gzip.compress(b"".join(b"%d,%d\n" % (src, dst) for dst in range(99))))
    assert pairs_of(graph) == [(src, dst) for src in range(10) for dst in range(99)]
