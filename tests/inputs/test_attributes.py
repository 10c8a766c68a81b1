"""A table of nodes may name attributes, whose values become nodes too."""

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from graphquilt import Table
from graphquilt.errors import BadInputError, UsageError
from graphquilt.inputs import splits
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.settings import InputSettings
from tests.inputs.reading import all_rows, write

CATALOGUE = pa.table({"sku": [1, 2, 3], "brand": ["Acme", None, "Bolt"], "size": [7, 8, None]})
EXPECTED = [(1, "brand", "Acme"), (1, "size", "7"), (2, "size", "8"), (3, "brand", "Bolt")]


@pytest.fixture
def edges_of(blobs):
    def edges_of(source, attributes=("brand", "size"), **keys):
        graph = Table(source, id="sku", type="product", attributes=attributes, **keys)
        rows = all_rows(blobs, take_snapshot(graph, blobs, "run", InputSettings()))
        edges = [row for row in rows if len(row) > 2]
        assert all((row[0], row[4]) == ("product", f"has_{row[2]}") for row in edges)
        assert {row[1] for row in edges} <= {row[1] for row in rows if len(row) == 2}
        return sorted(row[1:4] for row in edges)

    return edges_of


@pytest.mark.parametrize(
    "form",
    [
        lambda _: CATALOGUE,
        lambda _: CATALOGUE.to_pandas().astype({"brand": "category"}),
        lambda _: pl.from_arrow(CATALOGUE),
        lambda folder: write(folder / "a.parquet", pa.Table.from_pandas(CATALOGUE.to_pandas())),
        lambda folder: write(folder / "a.csv", "sku,brand,size\n1,Acme,7\n2,,8\n3,Bolt,\n"),
        lambda folder: write(
            folder / "a.csv", '\ufeffsku;brand;size;weight\r\n1;Acme ;7;x\r\n2;"";8;y\r\n3;Bolt; ;z'
        ),
    ],
)
def test_each_value_is_a_node_and_a_missing_one_is_no_bad_row(edges_of, tmp_path, form):
    assert edges_of(form(tmp_path)) == EXPECTED


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
def test_a_gap_in_a_column_of_numbers_gives_the_others_no_new_names(edges_of, tmp_path, name):
    """pandas then writes them all as floats."""
    frame = pd.DataFrame({"sku": range(6), "size": [7, -100, 0, 12_345_678_901_000, 7.05, None]})
    (frame.to_csv if name == "a.csv" else frame.to_parquet)(tmp_path / name, index=False)
    sizes = [size for _, _, size in edges_of(tmp_path / name, ["size"])]
    assert sizes == ["7", "-100", "0", "12345678901000", "7.05"]


def test_text_that_only_resembles_a_whole_number_stays_as_it_is(edges_of):
    sizes = ["007", "1.2.0", "7.0 oz", "1E5", "9" * 30]
    assert [size for _, _, size in edges_of(pa.table({"sku": range(5), "size": sizes}), ["size"])] == sizes


def test_a_list_gives_an_edge_for_each_value_even_if_its_row_group_is_cut(edges_of, monkeypatch):
    monkeypatch.setattr(splits, "split_rows", lambda _: 10)
    tags = [None if sku % 7 == 0 else [f"t{sku}", None, "all"][: sku % 4] for sku in range(100)]
    expected = sorted((sku, "tags", tag) for sku, some in enumerate(tags) for tag in some or () if tag)
    assert edges_of(pd.DataFrame({"sku": range(100), "tags": tags}), ["tags"]) == expected
    assert edges_of(pl.DataFrame({"sku": range(100), "tags": tags}), ["tags"]) == expected


def test_an_attribute_may_be_in_the_names_of_folders_or_have_no_value(edges_of, tmp_path):
    write(tmp_path / "all/brand=Acme/a.parquet", pa.table({"sku": [1], "size": [None]}))
    write(tmp_path / "all/brand=__HIVE_DEFAULT_PARTITION__/a.parquet", pa.table({"sku": [2], "size": [None]}))
    assert edges_of(tmp_path / "all") == [(1, "brand", "Acme")]


def test_a_file_of_tables_names_attributes(blobs, tmp_path):
    write(tmp_path / "a.parquet", CATALOGUE)
    text = '[[table]]\nsource = "a.parquet"\nid = "sku"\ntype = "product"\nattributes = ["brand", "size"]'
    snapshot = take_snapshot(write(tmp_path / "graph.toml", text), blobs, "run", InputSettings())
    assert sorted(row[1:4] for row in all_rows(blobs, snapshot) if len(row) > 2) == EXPECTED


def test_a_row_without_an_id_is_bad(edges_of):
    table = pa.table({"sku": [1, None], "brand": ["Acme", "Bolt"]})
    with pytest.raises(BadInputError, match="column 'sku': 1 of 2 values are null"):
        edges_of(table, ["brand"])
    assert edges_of(table, ["brand"], max_bad_rows=1) == [(1, "brand", "Acme")]


def test_mistakes_are_named(edges_of):
    with pytest.raises(BadInputError, match="the attribute 'colour' is no column; it has sku, brand, size"):
        edges_of(CATALOGUE, ["colour"])
    with pytest.raises(BadInputError, match=r"column 'box'.*expected a value, or a list"):
        edges_of(pa.table({"sku": [1], "box": [{"width": 2}]}), ["box"])
    with pytest.raises(UsageError, match="a list of columns"):
        edges_of(CATALOGUE, "brand")
    with pytest.raises(UsageError, match="only a table of nodes"):
        Table(CATALOGUE, src="sku", attributes=["brand"])
