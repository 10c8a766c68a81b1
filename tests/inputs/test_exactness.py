"""Ids, columns and windows are read exactly, or refused. Each case here was once misread."""

import json
import os
from datetime import UTC, date, datetime
from unittest import mock

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from pyiceberg.catalog import load_catalog
from pyiceberg.expressions.literals import literal
from pyiceberg.manifest import DataFile
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DateType, NestedField

from graphquilt import Table
from graphquilt.errors import BadInputError, UsageError
from graphquilt.inputs.iceberg import partition_values
from graphquilt.inputs.snapshot import fingerprint, take_snapshot
from graphquilt.inputs.sources import find_files
from graphquilt.settings import InputSettings
from tests.inputs.reading import edges, write

LARGE = 1_700_000_000_000_000_001
MIDNIGHT = datetime(2026, 10, 2, tzinfo=UTC).timestamp()


@pytest.mark.parametrize("gap", [None, float("nan"), pd.NA])
def test_large_ids_among_pandas_objects_keep_their_digits(pairs_of, gap):
    frame = pd.DataFrame({"src": pd.Series([LARGE, LARGE + 1, gap], dtype=object), "dst": 7})
    assert pairs_of(frame, max_bad_rows=1) == [(LARGE, 7), (LARGE + 1, 7)]


@pytest.mark.parametrize("ids", [[LARGE, 5.0], [float(LARGE), 5.0], [2**64, 5]])
def test_pandas_objects_that_no_int64_holds_exactly_are_refused(pairs_of, ids):
    with pytest.raises(BadInputError, match="column 'src'"):
        pairs_of(pd.DataFrame({"src": pd.Series(ids, dtype=object), "dst": 7}))


@pytest.mark.parametrize("kind", [pa.timestamp("us"), pa.timestamp("ns", tz="UTC"), pa.date32()])
def test_times_that_pandas_keeps_in_arrow_are_read(rows_of, kind):
    times = pa.array([int(MIDNIGHT)], pa.timestamp("s")).cast(kind)
    [row] = rows_of(edges(1, time=times).to_pandas(types_mapper=pd.ArrowDtype))
    assert row[-1] == MIDNIGHT


def test_a_pandas_index_with_a_columns_name_is_refused(rows_of):
    with pytest.raises(UsageError, match="'weight' is its index"):
        rows_of(edges(weight=[1, 2, 3]).to_pandas().set_index("weight"))


def test_a_delta_column_that_was_renamed_is_read_by_its_physical_name(graph, pairs_of):
    write_deltalake(graph, pa.table({"src": [1], "dst": [2], "sku": [9002], "weight": [0]}))
    log = map(json.loads, (graph / f"_delta_log/{0:020}.json").read_text().splitlines())
    [meta] = [action["metaData"] for action in log if "metaData" in action]
    schema = json.loads(meta["schemaString"])
    del schema["fields"][-1]
    for number, (field, name) in enumerate(zip(schema["fields"], ["src", "old", "dst"], strict=True), 1):
        field["metadata"] = {
            "delta.columnMapping.id": number,
            "delta.columnMapping.physicalName": field["name"],
        }
        field["name"] = name
    meta["configuration"] = {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "4"}
    actions = [
        {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
        {"metaData": meta | {"schemaString": json.dumps(schema)}},
    ]
    write(graph / f"_delta_log/{1:020}.json", "\n".join(map(json.dumps, actions)))
    assert pairs_of(graph) == [(1, 9002)]


@pytest.fixture(params=["with field ids", "without"])
def iceberg(request, tmp_path):
    rows = pa.table({"src": [1], "dst": [2], "sku": [9002], "weight": [0.5]})
    with load_catalog("shop", uri=f"sqlite:///{tmp_path}/iceberg.db", warehouse=str(tmp_path)) as catalog:
        catalog.create_namespace("sales")
        table = catalog.create_table("sales.orders", rows.schema)
        if request.param == "without":
            table.add_files([str(write(tmp_path / "sales/orders/data/old.parquet", rows))])
        else:
            table.append(rows)
        yield table


def test_iceberg_columns_that_were_renamed_or_dropped_are_read_as_they_are_now(iceberg, rows_of):
    iceberg.update_schema().rename_column("dst", "old").delete_column("weight").commit()
    iceberg.update_schema().rename_column("sku", "dst").commit()
    assert rows_of(iceberg.metadata_location) == [("node", 1, "node", 9002, "edge")]


def test_a_change_of_an_iceberg_schema_changes_the_fingerprint(iceberg):
    seen = [fingerprint(iceberg.metadata_location, InputSettings())]
    iceberg.update_schema().delete_column("weight").commit()
    seen.append(fingerprint(iceberg.metadata_location, InputSettings()))
    iceberg.update_schema().rename_column("dst", "old").commit()
    iceberg.update_schema().rename_column("sku", "dst").commit()
    seen.append(fingerprint(iceberg.metadata_location, InputSettings()))
    assert len(set(seen)) == 3


def test_one_file_of_a_delta_table_is_refused(graph, rows_of):
    write_deltalake(graph, edges())
    with pytest.raises(BadInputError, match="a Delta table"):
        rows_of(next(graph.glob("*.parquet")))


@pytest.mark.parametrize("row", [",N/A,1,2026-10-02", "3,N/A,-1,2026-10-02", "3,007,1,2020-01-01", "3,x,1,?"])
def test_a_row_that_is_left_out_does_not_turn_the_ids_into_strings(graph, pairs_of, row):
    file = write(graph / "a.csv", f"src,dst,weight,time\n1,2,1,2026-10-02\n{row}\n")
    assert pairs_of(file, max_bad_rows=1, since="2026-01-01") == [(1, 2)]


@pytest.mark.parametrize("limit", [0, 10])
@pytest.mark.parametrize(
    "line", ['1,"27\\" monitor"\n', '1,"air max" shoes\n', '1,"running sh', '"1"2,a\r\n']
)
def test_a_stray_quote_is_refused(graph, pairs_of, line, limit):
    with pytest.raises(BadInputError, match=r"a\.csv: column '(src|dst)': a quote is not closed"):
        pairs_of(write(graph / "a.csv", f"src,dst\n1,a\n{line}"), max_bad_rows=limit)


@pytest.mark.parametrize("title", ['"air max" shoes', '"27\\" monitor"', '"red, \\"big\\" one"'])
def test_a_stray_quote_does_no_harm_in_a_column_that_is_not_read(graph, pairs_of, title):
    file = write(graph / "a.csv", f'src,title,dst\n1,{title},2\n3,plain,"4"\n')
    assert pairs_of(file) == [(1, 2), (3, 4)]
    with pytest.raises(BadInputError, match="column 'title': a quote is not closed"):
        pairs_of(file, columns={"dst": "title"})


@pytest.mark.parametrize(
    "line",
    ['1,"27\\" monitor, black",2', '1,"27\\" monitor, black"', '1,"open,2', '1,"a\\"",2', '1,"a" b,"2" c'],
)
def test_it_is_refused_there_too_if_it_could_move_another_field(graph, pairs_of, line):
    with pytest.raises(BadInputError, match="a quote is not closed"):
        pairs_of(write(graph / "a.csv", f'src,title,dst\n{line}\n3,"b",4\n'), max_bad_rows=10)


@pytest.mark.parametrize("first_line", ['"Nice 15\\" screen', '"A \\"nice\\" screen'])
def test_a_field_of_two_lines_is_refused_though_an_escaped_quote_seems_to_close_it(
    graph, pairs_of, first_line
):
    with pytest.raises(BadInputError, match="a quote is not closed"):
        pairs_of(write(graph / "a.csv", f'src,dst,review\n1,2,{first_line}\ncheap, light, fast"\n3,4,fine\n'))


@pytest.mark.parametrize("rest", ['cheap, light, fast"\n', 'a,b,c\r\nd,e,\\"f\\" g"\r\n', 'a,b,c"'])
@pytest.mark.parametrize("block_bytes", [20, 1000])
def test_a_field_of_two_lines_is_refused_though_each_is_a_sound_row(
    graph, pairs_of, monkeypatch, rest, block_bytes
):
    monkeypatch.setattr("graphquilt.inputs.text.BLOCK_BYTES", block_bytes)
    with pytest.raises(BadInputError, match="one field of several lines"):
        pairs_of(write(graph / "a.csv", f'src,dst,review\n1,2,"Nice 15\\"\n{rest}'))


@pytest.mark.parametrize("last", ["plain", '"D:\\"', '"a ""b"""', '""', '27" wide'])
def test_a_field_may_end_in_a_backslash_if_no_later_quote_could_close_it(graph, pairs_of, last):
    assert pairs_of(write(graph / "a.csv", f'src,dst,path\n1,2,"C:\\"\n3,4,{last}\n')) == [(1, 2), (3, 4)]


@pytest.mark.parametrize("mark", [",", "\t", "|", "^", "]", "\\"])
def test_sound_quotes_are_read(graph, pairs_of, mark):
    text = 'src,dst\r\n1,"27"" monitor"\r\n"2",27" café\n3,"a,b"\n4,""\n'.replace(",", mark)
    wanted = [("1", '27" monitor'), ("2", '27" café'), ("3", f"a{mark}b"), ("4", "")]
    assert pairs_of(write(graph / "a.csv", text), csv_delimiter=mark) == wanted


@pytest.mark.parametrize("again", ["dst,src", '"src","dst"', '\ufeff"src","dst"'])
def test_a_header_that_appears_again_in_another_form_is_refused(graph, pairs_of, again):
    with pytest.raises(BadInputError, match="header appears again"):
        pairs_of(write(graph / "a.csv", f"src,dst\n1,2\n{again}\n3,4\n"))


@pytest.mark.parametrize(("first", "second"), [("", ""), ("qty", "quantity"), ("qty", "")])
def test_a_second_header_is_known_by_the_columns_that_are_read(graph, pairs_of, first, second):
    with pytest.raises(BadInputError, match="header appears again"):
        pairs_of(write(graph / "a.csv", f"src,dst,{first}\n1,2,\nsrc,dst,{second}\n3,4,\n"))


def test_a_second_header_may_both_reorder_and_rename(graph, pairs_of):
    with pytest.raises(BadInputError, match="header appears again"):
        pairs_of(write(graph / "a.csv", "qty,src,dst\n1,2,3\nsrc,dst,quantity\n3,4,5\n"))


def test_a_second_header_may_move_every_column_that_is_read(graph, pairs_of):
    with pytest.raises(BadInputError, match="header appears again"):
        pairs_of(write(graph / "a.csv", "src,dst,land,device\n1,2,DE,ios\nland,device,src,dst\nFR,web,3,4\n"))


def test_a_wide_table_is_not_searched_for_a_header_once_for_each_column(graph, blobs, monkeypatch):
    monkeypatch.setattr(pc, "is_in", searches := mock.Mock(wraps=pc.is_in))
    lines = ["id", *(f"feature{number}" for number in range(100))], ["7"] * 101
    write(graph / "nodes/a.csv", "\n".join(map(",".join, lines)))
    write(graph / "edges/a.csv", "src,dst\n7,8\n")
    take_snapshot(str(graph), blobs, "run", InputSettings())
    assert searches.call_count < 100


def test_a_bad_row_that_tells_of_a_failure_is_still_bad_input(graph, pairs_of):
    with pytest.raises(BadInputError):
        pairs_of(write(graph / "a.csv", "src,dst\n1,2\n3,4,timed out (os error 110)\n"))


def test_columns_that_are_not_read_may_hold_the_names_of_those_that_are(graph, pairs_of):
    assert pairs_of(write(graph / "a.csv", "src,dst,one,other\nu1,p7,src,dst\n")) == [("u1", "p7")]


def test_ids_may_be_the_names_of_their_columns_in_a_row_that_has_a_number(graph, pairs_of):
    assert pairs_of(write(graph / "a.csv", "src,dst,qty\nsrc,dst,17\n")) == [("src", "dst")]


@pytest.mark.parametrize(
    "line",
    [
        b"3,4,2026-02-30",
        b"3,4,2026-03-01T10:00+99:00",
        b"caf\xe9",
        b"3,4,1 f\xe9vrier",
        b'"caf\xe9,a",4',
        b"0x10,4,2026-03-01",
        b"99999999999999999999,4,2026-03-01",
    ],
)
def test_any_bad_row_can_be_skipped(graph, pairs_of, line):
    file = write(graph / "a.csv", b"src,dst,time\n1,2,2026-03-01\n" + line + b"\n5,6,2026-03-01T10:00Z\n")
    assert pairs_of(file, max_bad_rows=1, csv_ids="int") == [(1, 2), (5, 6)]


@pytest.mark.parametrize("encoding", ["DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"])
def test_labels_may_have_parquets_newer_encodings(graph, rows_of, encoding):
    file = write(graph / "a.parquet", edges(), use_dictionary=False, column_encoding={"relation": encoding})
    assert rows_of(file) == rows_of(edges())


@pytest.mark.parametrize("bound", ["2026-10-02T00:00:00-07:00", "2026-10-02T07:00:00"])
def test_a_bound_in_toml_keeps_its_hour_and_zone(graph, pairs_of, bound):
    write(graph / "a.csv", "src,dst,time\n1,2,2026-10-02T06:59:59\n3,4,2026-10-02T07:00:00\n")
    assert pairs_of(write(graph / "graph.toml", f'[[table]]\nsource = "a.csv"\nsince = {bound}')) == [(3, 4)]


@pytest.mark.parametrize("bound", ["1791011200000", 1791011200, "2026-10-02-07:00"])
def test_a_bound_that_only_looks_like_a_time_is_refused(graph, rows_of, bound):
    write(graph / "a.csv", "src,dst,time\n1,2,2026-10-09\n")
    described = write(graph / "graph.toml", f'[[table]]\nsource = "a.csv"\nsince = {bound!r}')
    for source in (described, Table(graph / "a.csv", since=bound)):
        with pytest.raises(UsageError, match="since: expected a time such as"):
            rows_of(source)


@pytest.mark.parametrize("form", ["ms", "ns", "text", "number"])
def test_a_bound_within_a_second_is_exact(rows_of, form):
    numbers = pa.array([int(MIDNIGHT) * 1000 + each for each in (499, 500, 501)])
    times = numbers.cast(pa.timestamp("ms"))
    given = {
        "ms": times,
        "ns": times.cast(pa.timestamp("ns")),
        "text": times.cast(pa.string()),
        "number": numbers,
    }
    table = edges(time=given[form])
    unit = "ms" if form == "number" else None
    rows = rows_of(table, since="2026-10-02T00:00:00.5", until="2026-10-02T00:00:00.501", time_unit=unit)
    assert [(row[1], row[-1]) for row in rows] == [(1, MIDNIGHT)]


def test_a_file_without_times_does_not_escape_its_tables_window(graph, rows_of):
    write(graph / "a.parquet", edges(time=["2026-10-02"] * 3))
    write(graph / "b.parquet", edges())
    with pytest.raises(BadInputError, match=r"b\.parquet: it has no times"):
        rows_of(graph, since="2026-01-01")


@pytest.mark.parametrize(
    ("where", "times", "complaint"),
    [
        ("orders.parquet", ["2027-01-01"], "nodes but no edges"),
        ("edge/orders.parquet", ["2027-01-01"], "nodes but no edges"),
        ("edges/orders.parquet", ["2020-01-01"], "no row is left"),
        ("edges/orders.parquet", [datetime(2020, 1, 1, tzinfo=UTC)], "no row is left"),
        ("edges/orders.parquet", ["never"], "no row is left"),
    ],
)
def test_listed_nodes_do_not_hide_that_all_edges_were_dropped(graph, rows_of, where, times, complaint):
    write(graph / "nodes/all.parquet", pa.table({"type": ["shopper"], "id": [1]}))
    write(graph / where, edges(1, time=times))
    with pytest.raises(BadInputError, match=complaint):
        rows_of(graph, since="2026-01-01", max_bad_rows=1)


def test_two_hard_links_to_one_file_are_refused(graph, rows_of):
    (graph / "b.parquet").hardlink_to(write(graph / "a.parquet", edges()))
    with pytest.raises(BadInputError, match="are one file"):
        rows_of(graph)


def test_a_file_that_is_replaced_by_one_of_the_same_size_and_time_is_noticed(graph):
    path = write(graph / "a.csv", "1,2\n")
    [file] = find_files(str(path))
    other = write(graph / "b.csv", "3,4\n")
    os.utime(other, ns=(0, path.stat().st_mtime_ns))
    other.replace(path)
    with pytest.raises(BadInputError, match="changed while"):
        file.read(0, 4)


@pytest.mark.parametrize("ignored", ["time", "weight"])
def test_an_ignored_column_is_not_taken_for_the_nameless_one_that_pandas_writes(graph, pairs_of, ignored):
    file = write(graph / "a.csv", ",src,dst\nfirst,007,1\nsecond,7,1\n")
    assert pairs_of(file, columns={ignored: ""}, max_bad_rows=1) == [("007", "1"), ("7", "1")]


def test_a_folder_outside_the_window_does_not_turn_the_ids_into_strings(graph, pairs_of):
    write(graph / "time=2020-01-01/a.csv", "src,dst\nN/A,1\n")
    write(graph / "time=2027-01-01/a.csv", "src,dst\n2,1\n")
    assert pairs_of(graph, since="2026-01-01") == [(2, 1)]


@pytest.mark.parametrize("name", ["id", "type"])
def test_the_index_of_a_table_of_edges_may_be_named_like_a_column_of_nodes(rows_of, name):
    assert rows_of(edges().to_pandas().rename_axis(name)) == rows_of(edges())


def test_delta_partition_columns_that_were_renamed_are_read_as_they_are_now(graph, rows_of):
    write_deltalake(graph, edges(1, sku=["a"], dst=["b"]), partition_by=["sku", "dst"])
    map_columns(graph, {"sku": "dst", "dst": "old"})
    assert rows_of(Table(graph, src_type="s", dst_type="p", relation="r")) == [("s", 0, "p", "a", "r")]


def map_columns(table, renamed):
    log = map(json.loads, (table / f"_delta_log/{0:020}.json").read_text().splitlines())
    [meta] = [action["metaData"] for action in log if "metaData" in action]
    schema = json.loads(meta["schemaString"])
    for number, field in enumerate(schema["fields"], 1):
        field["metadata"] = {
            "delta.columnMapping.id": number,
            "delta.columnMapping.physicalName": field["name"],
        }
        field["name"] = renamed.get(field["name"], field["name"])
    meta["configuration"] = {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "9"}
    meta["partitionColumns"] = [renamed.get(name, name) for name in meta["partitionColumns"]]
    actions = [
        {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
        {"metaData": meta | {"schemaString": json.dumps(schema)}},
    ]
    write(table / f"_delta_log/{1:020}.json", "\n".join(map(json.dumps, actions)))


def test_times_among_pandas_dates_do_not_lose_their_hours(rows_of):
    frame = edges(3).to_pandas().assign(time=[date(2026, 10, 2), pd.NaT, date(2026, 10, 2)])
    assert [row[-1] for row in rows_of(frame, max_bad_rows=1)] == [MIDNIGHT] * 2
    frame.loc[1, "time"] = datetime(2026, 10, 2, 12, tzinfo=UTC)
    with pytest.raises(BadInputError, match="column 'time': it mixes dates and times"):
        rows_of(frame)


@pytest.mark.parametrize("unit", ["M", "D", "h", "s"])
@pytest.mark.parametrize("gap", [np.datetime64("NaT"), None], ids=str)
def test_objects_that_are_numpys_times_are_read_in_any_unit(rows_of, unit, gap):
    times = [np.datetime64("2026-10-01T05:07:09", unit), np.datetime64("2026-11-02T06:07:09", unit), gap]
    frame = edges().to_pandas()
    frame["time"] = pd.Series(times, dtype=object)
    plain = frame.assign(time=np.array(times, "datetime64[s]"))
    assert rows_of(Table(frame, max_bad_rows=1)) == rows_of(Table(plain, max_bad_rows=1))


def test_an_index_with_an_empty_name_is_not_taken_for_a_column_that_is_ignored(rows_of):
    frame = edges().to_pandas()
    assert rows_of(Table(frame.rename_axis(""), relation="bought")) == rows_of(
        Table(frame, relation="bought")
    )


@pytest.mark.parametrize("dst", [LARGE, 2**63 - 1, -(2**63), str(2**63), "spare.part"])
def test_an_id_in_a_folders_name_is_an_integer_if_it_fits_64_bits(graph, pairs_of, dst):
    write(graph / f"dst={dst}/a.parquet".replace(".part/", "%2Epart/"), pa.table({"src": [1]}))
    assert pairs_of(graph) == [(1, dst)]


def test_strings_of_another_type_leave_the_ids_of_a_csv_with_a_column_of_types_alone(graph, pairs_of):
    events = write(graph / "events.csv", "src_type,src,relation,dst_type,dst\nshopper,1,bought,item,2\n")
    aisles = write(graph / "aisles.csv", "src,dst\n2,dairy\n")
    tables = [events, Table(aisles, src_type="item", relation="in", dst_type="aisle")]
    assert pairs_of(tables) == [(1, 2), (2, "dairy")]


def test_strings_of_a_type_in_such_a_column_reach_every_type_that_shares_a_column_with_it(graph, pairs_of):
    rows = "shopper,1,saw,item,2\nshopper,1,saw,aisle,3\nshop,4,sold,item,2\n"
    events = write(graph / "events.csv", "src_type,src,relation,dst_type,dst\n" + rows)
    aisles = write(graph / "aisles.csv", "src,dst\n2,dairy\n")
    tables = [events, Table(aisles, src_type="item", relation="in", dst_type="aisle")]
    assert pairs_of(tables) == [(1, "2"), (1, "3"), (4, "2"), ("2", "dairy")]


@pytest.mark.parametrize("in_memory", [False, True])
def test_chunks_of_categories_may_together_have_more_ids_than_their_codes_hold(graph, pairs_of, in_memory):
    pairs = [(f"a{number}", "b") for number in range(300)]
    frames = [pd.DataFrame(pairs[at : at + 100], columns=["src", "dst"]) for at in (0, 100, 200)]
    chunks = [pa.Table.from_pandas(frame.astype("category")) for frame in frames]
    graph.mkdir()
    with pq.ParquetWriter(graph / "a.parquet", chunks[0].schema) as writer:
        for chunk in chunks:
            writer.write_table(chunk)
    assert pairs_of(pa.concat_tables(chunks) if in_memory else graph) == pairs


@pytest.mark.parametrize("column", ["dst", "relation", "weight", "time"])
def test_a_file_whose_column_has_only_nulls_has_bad_rows(graph, pairs_of, column):
    row = {"src_type": "a", "src": 1, "relation": "r", "dst_type": "b", "dst": 2, "weight": 1.0}
    row["time"] = date(2026, 10, 2)
    write(graph / "a.parquet", pa.Table.from_pylist([row]))
    write(graph / "b.parquet", pa.Table.from_pylist([row | {column: None}]))
    assert pairs_of(graph, max_bad_rows=1) == [(1, 2)]
    with pytest.raises(BadInputError, match=f"column '{column}'.*null"):
        pairs_of(graph)


@pytest.mark.parametrize("column", ["dst", "relation", "weight", "time"])
@pytest.mark.parametrize("time", [date(2026, 10, 2), datetime(2026, 10, 2, tzinfo=UTC)])
def test_an_imported_iceberg_file_gets_the_value_of_its_partition(tmp_path, rows_of, column, time):
    row = {"src_type": "a", "src": 1, "relation": "r", "dst_type": "b", "dst": 2, "weight": 0.5, "time": time}
    rows = pa.Table.from_pylist([row])
    with load_catalog("shop", uri=f"sqlite:///{tmp_path}/iceberg.db", warehouse=str(tmp_path)) as catalog:
        catalog.create_namespace("sales")
        table = catalog.create_table("sales.orders", rows.schema)
        table.update_spec().add_identity(column).commit()
        path = write(tmp_path / "sales/orders/data/a.parquet", rows.drop_columns(column))
        value = literal(row[column]).value
        file = {"file_path": str(path), "record_count": 1, "file_size_in_bytes": path.stat().st_size}
        with table.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(
                DataFile.from_args(content=0, file_format="PARQUET", partition=Record(value), **file)
            )
    assert rows_of(table.metadata_location) == rows_of(rows)


def test_strings_among_types_in_a_column_leave_the_text_ids_of_other_types_alone(graph, pairs_of):
    events = write(graph / "events.csv", "src_type,src,relation,dst_type,dst\nshopper,1,bought,item,2\n")
    terms = pa.Table.from_pylist(
        [{"src_type": "term", "src": "a", "relation": "on", "dst_type": "page", "dst": "b"}]
    )
    assert pairs_of([events, terms]) == [(1, 2), ("a", "b")]


def test_an_iceberg_partition_beyond_the_calendar_has_no_value():
    schema = Schema(NestedField(1, "day", DateType()))
    table = mock.Mock(specs=lambda: {0: PartitionSpec(PartitionField(1, 1000, IdentityTransform(), "day"))})
    for day, values in (1, {"day": "1970-01-02"}), (2**31 - 1, {"day": None}), (-800_000, {"day": None}):
        assert partition_values(table, mock.Mock(spec_id=0, partition=Record(day)), schema) == values


def test_a_folder_of_markers_may_end_like_an_unfinished_one(graph, pairs_of):
    write(graph / "a.csv", "src,dst\n1,2\n")
    write(graph / "_logs.tmp/job.log", "done")
    assert pairs_of(graph) == [(1, 2)]
