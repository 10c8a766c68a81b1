"""Rows are never dropped, doubled or cut wrongly in silence. What has two readings is refused."""

from datetime import UTC, datetime
from uuid import UUID

import pandas as pd
import pyarrow as pa
import pytest

from graphquilt import Table
from graphquilt.errors import BadInputError, UsageError
from graphquilt.runs.records import RunOptions
from graphquilt.runs.windows import Input, bounded
from graphquilt.settings import InputSettings
from tests.inputs.reading import edges, write

BY_POSITION = {"columns": {"src": "1", "dst": "2"}, "csv_header": False}
PRODUCTS = pa.table({"sku": [7], "brand": ["acme"]})


@pytest.mark.parametrize("in_memory", [True, False])
def test_a_tables_own_until_leaves_each_attribute_edge_single(graph, rows_of, in_memory):
    products = PRODUCTS if in_memory else write(graph / "products.parquet", PRODUCTS)
    tables = [
        Table(edges(2, time=["2027-01-01", "2027-01-07"]), until="2027-01-09"),
        Table(products, id="sku", type="product", attributes=["brand"]),
    ]
    terms = RunOptions(until=int(datetime(2027, 1, 5, tzinfo=UTC).timestamp()))
    tables, settings = bounded(Input(tables, InputSettings()), terms)
    rows = rows_of(tables, until=settings.until)
    assert [row[4] for row in rows if len(row) > 2] == ["bought", "has_brand"]


def test_a_table_in_memory_that_is_listed_twice_is_refused(rows_of):
    orders = edges()
    with pytest.raises(UsageError, match="listed twice"):
        rows_of([orders, orders])
    assert len(rows_of([orders, Table(orders, relation="saw")])) == 6


@pytest.mark.parametrize("key", ["time", "weight"])
def test_a_table_of_nodes_takes_no_column_that_it_would_ignore(key):
    with pytest.raises(UsageError, match="as a table of edges"):
        Table(PRODUCTS, id="sku", type="product", attributes=["brand"], **{key: "launched"})


@pytest.mark.parametrize(
    ("name", "mark", "fields"),
    [
        ("a.csv", ";", ["K17", "A1", "12,90"]),
        ("a.csv", "\t", ["K17", "A1", "12,90"]),
        ("a.csv", "|", ["K17", "shoes, red"]),
        ("a.csv", ",", ["K17", "a;b"]),
        ("a.txt", " ", ["K17", "A1", "12,90"]),
        ("a.txt", ";", ["K17", "red shoes"]),
    ],
)
def test_text_with_no_header_and_two_possible_delimiters_is_refused(graph, pairs_of, name, mark, fields):
    file = write(graph / name, mark.join(fields) + "\r\n")
    for header in (None, False):
        with pytest.raises(BadInputError, match="Give its --csv-delimiter"):
            pairs_of(file, **BY_POSITION | {"csv_header": header})
    assert pairs_of(file, csv_delimiter=mark, **BY_POSITION) == [tuple(fields[:2])]


@pytest.mark.parametrize(
    ("name", "line"),
    [
        ("a.csv", 'K17;A1;"12,90"'),
        ("a.csv", 'K17,A1,"a;b"'),
        ("a.csv", "K17,A1,red shoes"),
        ("a.txt", "K17,A1,2027-01-05 09:30"),
        ("a.txt", "K17;A1;2027-01-05 09:30"),
        ("a.txt", "K17\tA1\t12,90"),
    ],
)
def test_a_mark_that_cannot_be_the_delimiter_raises_no_doubt(graph, pairs_of, name, line):
    assert pairs_of(write(graph / name, line), **BY_POSITION) == [("K17", "A1")]


def test_a_space_after_each_comma_is_no_part_of_an_id_until_that_is_said(graph, pairs_of):
    file = write(graph / "a.csv", "ann, bob\nbob, eve\n")
    with pytest.raises(BadInputError, match="would be part of ' bob'"):
        pairs_of(file, csv_header=False)
    assert pairs_of(file, csv_header=False, csv_delimiter=",") == [("ann", " bob"), ("bob", " eve")]
    assert pairs_of(write(graph / "b.txt", "1, 2, unread\n"), **BY_POSITION) == [(1, 2)]


def test_a_password_in_a_file_of_tables_is_not_taken_for_a_path(graph, rows_of):
    file = write(graph / "graph.toml", '[[table]]\nsource = "jdbc:oracle:thin:scott/SECRET@db"')
    with pytest.raises(UsageError, match="takes no credentials") as refusal:
        rows_of(file)
    assert "SECRET" not in str(refusal.value)


def test_an_empty_table_in_memory_is_not_said_to_have_files(rows_of):
    with pytest.raises(BadInputError, match=r"^the table: no rows$"):
        rows_of(edges()[:0])


def test_text_that_is_not_utf8_is_refused_with_the_remedy(graph, pairs_of):
    with pytest.raises(BadInputError, match="Save it as UTF-8"):
        pairs_of(write(graph / "a.csv", "src,dst\n1,2\n".encode("utf-16")))


@pytest.mark.parametrize("null", ["NULL", "null", "(null)", "NaN", "<NA>", "#N/A"])
def test_a_word_for_null_among_strings_is_a_bad_row_until_it_is_declared_or_quoted(graph, pairs_of, null):
    file = write(graph / "a.csv", f'src,dst\nann,tea\nbob,{null}\neve,"{null}"\n')
    with pytest.raises(BadInputError, match=r"column 'dst': found .* stands for a null.*--csv-ids string"):
        pairs_of(file)
    assert pairs_of(file, max_bad_rows=1) == [("ann", "tea"), ("eve", null)]
    assert pairs_of(file, csv_ids="string") == [("ann", "tea"), ("bob", null), ("eve", null)]


def test_null_is_no_relation_and_no_brand(graph, rows_of):
    orders = write(graph / "a.csv", "src_type,src,relation,dst_type,dst\nuser,1,NULL,item,2\n")
    with pytest.raises(BadInputError, match=r"column 'relation': found 'NULL'.*--csv-ids string"):
        rows_of(orders)
    products = write(graph / "b.csv", "sku,brand\n1,NULL\n2,acme\n")
    rows = rows_of(Table(products, id="sku", type="product", attributes=["brand"]))
    assert rows == [("product", 1), ("product", 2), ("product", 2, "brand", "acme", "has_brand")]


@pytest.mark.parametrize("null", ["", "%5CN", "__NULL__", "NULL"])
def test_a_folder_for_nulls_names_no_relation(graph, rows_of, null):
    for relation in ("saw", null):
        write(graph / f"relation={relation}/a.parquet", edges(1, relation=None))
    with pytest.raises(BadInputError, match="column 'relation': 1 of 1 values are null"):
        rows_of(graph)
    assert [row[4] for row in rows_of(graph, max_bad_rows=1)] == ["saw"]


@pytest.mark.parametrize(
    ("names", "complaint"),
    [
        (["a-00000-of-00003", "a-00002-of-00003"], "one of 3 parts, but there are 2"),
        (["a_1_of_12"], "one of 12 parts, but there are 1"),
        (["a-00000-of-00001", "a-00000-of-00002", "a-00001-of-00002"], "parts of two writes"),
        ([f"a-00000-of-00001-{digit * 16}" for digit in "0f"], "parts of two writes"),
        (["a-00000-of-00002", "a-00001-of-00002", "b-1-of-2", "b-2-of-2", "day=2/a-00000-of-00001"], None),
        ([f"a-0000{digit}-of-00002-{digit * 16}" for digit in "01"], None),
        (["top-10-of-2026"], None),
    ],
)
def test_parts_that_count_themselves_must_be_those_of_one_whole_write(graph, read, names, complaint):
    for name in names:
        write(graph / f"{name}.parquet", edges(1))
    if complaint is None:
        assert len(read(graph)) == len(names)
        return
    with pytest.raises(BadInputError, match=complaint):
        read(graph)


@pytest.mark.parametrize("form", ["part-0000{}.csv", "00000{}_0", "a-0000{}-of-00002.txt"])
def test_text_of_no_bytes_is_an_empty_part_only_once_the_write_has_ended(graph, pairs_of, form):
    write(graph / form.format(0), "1,2\n")
    for name in (form.format(1), "READY", "2027-01-05.done", "_ready.txt"):
        write(graph / name, b"")
    with pytest.raises(BadInputError, match=f"{form.format(1)}: the file is empty.*_SUCCESS"):
        pairs_of(graph, csv_delimiter=",")
    write(graph / "_SUCCESS", b"")
    assert pairs_of(graph, csv_delimiter=",") == [(1, 2)]


def test_an_empty_text_marker_beside_parquet_is_no_part(graph, read):
    write(graph / "part-0.parquet", edges(1))
    write(graph / "done.txt", b"")
    assert len(read(graph)) == 1
    write(graph / "more.txt", "src,dst\n1,2\n")
    with pytest.raises(BadInputError, match=r"done\.txt: the file is empty"):
        read(graph)


def test_one_table_may_give_its_attributes_in_two_lists(rows_of):
    products = pa.table({"sku": [1], "brand": ["acme"], "aisle": ["nine"]})
    tables = [Table(products, id="sku", type="product", attributes=[each]) for each in ("brand", "aisle")]
    assert [row[4] for row in rows_of(tables) if len(row) > 2] == ["has_brand", "has_aisle"]
    with pytest.raises(UsageError, match="listed twice"):
        rows_of([*tables, Table(products, id="sku", type="product", attributes=["brand", "aisle"])])


def test_the_term_null_beside_integer_ids_is_quoted_or_skipped(graph, pairs_of):
    searches = Table(graph, src_type="shopper", relation="searched", dst_type="term")
    write(graph / "a.csv", "src,dst\n1,null\n2,shoes\n")
    with pytest.raises(BadInputError, match="null"):
        pairs_of(searches)
    assert pairs_of(searches, max_bad_rows=1) == [(2, "shoes")]
    write(graph / "a.csv", 'src,dst\n1,"null"\n2,shoes\n')
    assert pairs_of(searches) == [(1, "null"), (2, "shoes")]


@pytest.mark.parametrize(
    "odd", [{"time": [datetime(2027, 1, 5, tzinfo=UTC), 20270106]}, {"dst": [UUID(int=1), "x" * 16]}]
)
def test_a_column_of_objects_is_not_made_times_or_uuids(rows_of, odd):
    with pytest.raises(BadInputError, match="one type"):
        rows_of(Table(pd.DataFrame({"src": [1, 2], "dst": [3, 4]} | odd)))
