"""A condition is obeyed or refused, and a column has the type that its table gives it."""

import json
import uuid
from datetime import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.types import BooleanType

from graphquilt import BadInputError, Table, UsageError
from graphquilt.inputs import sources
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.settings import InputSettings
from tests.inputs.reading import all_rows, write

PRICES = (
    "src,dst,price,at\n1,7,0.40,2027-01-09T23:00:00-05:00\n2,7,0,2027-01-09T10:00:00Z\n3,7,3,2027-01-08\n"
)
CONTEXTS = [{"is_bot": each == 1, "mail": f"private-{each}@example.invalid"} for each in range(3)]
EVENTS = pa.table({"src": [0, 1, 2], "dst": [7] * 3, "context": CONTEXTS})


@pytest.fixture
def kept(pairs_of):
    return lambda graph, **settings: sorted(src for src, _ in pairs_of(graph, **settings))


def has_addresses(tmp_path) -> bool:
    return any(b"private-" in path.read_bytes() for path in tmp_path.glob("blobs/**/*") if path.is_file())


def test_a_field_that_is_not_utf8_is_a_bad_row(tmp_path, kept):
    file = write(tmp_path / "a.csv", "src,dst,store\n1,7,Köln\n2,7,Ulm\n3,7,Test\n".encode("cp1252"))
    with pytest.raises(BadInputError, match=r"column 'store': found 'K.ln', which is not UTF-8"):
        kept(file, where="store != 'Test'")
    assert kept(file, where="store is null or store != 'Test'", max_bad_rows=1) == [2]


def test_a_value_that_cannot_be_cast_is_a_bad_row(tmp_path, kept):
    file = write(tmp_path / "a.csv", "src,dst,price\n1,7,free\n2,7,3\n3,7,\n4,7,n/a\n")
    assert kept(file, where="price::double > 0", max_bad_rows=2) == [2]
    for limit in 0, 1:
        with pytest.raises(BadInputError, match="'free'"):
            kept(file, where="price::double > 0", max_bad_rows=limit)


def test_each_condition_is_parsed_alone(kept):
    rows = pa.table({"src": [1, 2, 3], "dst": [7] * 3, "a": [True, True, False], "b": [False, True, True]})
    assert kept(Table(rows, where="\nb -- consent"), where="a -- crawlers") == [2]
    for flag, own in ("src > 0\nb", None), ("a) or (b", "b"), ("a /*", "*/ and b"), ("a order by b", None):
        with pytest.raises(UsageError, match="where"):
            kept(Table(rows, where=own), where=flag)


@pytest.mark.parametrize(
    ("where", "expected"),
    [
        ("price != 0", "would round '0.40'"),
        ("price in (0, 3)", "would round '0.40'"),
        ("nullif(price, 0) is not null", "would round '0.40'"),
        ("case price when 0 then false else true end", "would round '0.40'"),
        ("src::int = '1.4'", "would round '1.4'"),
        ("\"at\"::date = '2027-01-09'", "zone"),
        ("\"at\"::timestamp < '2027-01-10'", "zone"),
        ("\"at\" < '2027-01-10T01:00:00Z'", "zone"),
        ("\"at\" >= '2027-01-10'", "zone"),
        ("\"at\" < concat('2027-01-10T0', src, ':00:00Z')", "zone"),
        ("price > '10'", "number '3' as text"),
        ("price < concat(src, '0')", [1, 2, 3]),
        ("price::double != 0", [1, 3]),
        ("src in (1, 2)", [1, 2]),
        ("\"at\"::timestamptz::date = '2027-01-09'", [2]),
        ("\"at\" >= '2027-01-09'", [1, 2]),
    ],
)
def test_text_is_compared_exactly_or_not_at_all(tmp_path, kept, where, expected):
    file = write(tmp_path / "a.csv", PRICES)
    if isinstance(expected, list):
        assert kept(file, where=where) == expected
    else:
        with pytest.raises(BadInputError, match=expected):
            kept(file, where=where)


@pytest.mark.parametrize("unit", ["us", "ns"])
def test_a_times_zone_is_never_dropped(kept, unit):
    times = pa.array([datetime(2027, 1, 9, hour) for hour in (5, 8, 12)], pa.timestamp(unit))
    rows = pa.table({"src": [1, 2, 3], "dst": [7] * 3, "seen": times})
    assert kept(rows, where="seen >= '2027-01-09T06:00:00Z'") == [2, 3]
    for bound in "'{}'", "timestamp '{}'", "greatest(seen, '{}')":
        with pytest.raises(BadInputError, match="zone"):
            kept(rows, where="seen >= " + bound.format("2027-01-09T06:00:00-05:00"))


@pytest.mark.parametrize("where", ["not context.is_bot", "not context['IS_BOT']"])
def test_only_the_fields_that_are_named_are_copied(tmp_path, kept, where):
    assert kept(write(tmp_path / "a.parquet", EVENTS, compression="none"), where=where) == [0, 2]
    assert not has_addresses(tmp_path)


def test_a_structs_fields_go_by_the_tables_names(tmp_path, kept):
    catalog = SqlCatalog("shop", uri=f"sqlite:///{tmp_path}/db", warehouse=f"file://{tmp_path}")
    catalog.create_namespace("sales")
    table = catalog.create_table(
        "sales.events", EVENTS.schema, properties={"write.parquet.compression-codec": "uncompressed"}
    )
    table.append(EVENTS)
    with table.update_schema() as change:
        change.rename_column("context.is_bot", "was_bot")
    with table.update_schema() as change:
        change.add_column(("context", "is_bot"), BooleanType())
    catalog.close()
    assert kept(table.metadata_location, where="context.is_bot is not true") == [0, 1, 2]
    assert kept(table.metadata_location, where="context.was_bot") == [1]
    assert not has_addresses(tmp_path)
    write_deltalake(tmp_path / "delta", EVENTS, configuration={"delta.columnMapping.mode": "name"})
    assert kept(tmp_path / "delta", where="context.is_bot") == [1]


def test_tables_with_one_source_get_one_version_of_it(tmp_path, blobs, monkeypatch):
    def commit(version: str) -> None:
        write_deltalake(
            tmp_path / "t", pa.table({"id": [1], "a": [version], "b": [version]}), mode="overwrite"
        )

    def then_commit(*arguments):
        files = list_files(*arguments)
        commit("later")
        return files

    commit("first")
    list_files = sources.list_files
    monkeypatch.setattr(sources, "list_files", then_commit)
    table = Table(tmp_path / "t", id="id", type="product", attributes=["a", "b"])
    rows = all_rows(blobs, take_snapshot(table, blobs, "run", InputSettings()))
    assert [row[3] for row in rows if len(row) > 2] == ["first", "first"]


@pytest.mark.parametrize("form", ["json", "parquet", "link"])
def test_a_checkpoint_reaches_nothing_outside_its_table(tmp_path, kept, form):
    write_deltalake(tmp_path / "private", EVENTS)
    DeltaTable(tmp_path / "private").create_checkpoint()
    foreign = next(tmp_path.glob("private/_delta_log/*.checkpoint.parquet"))
    write_deltalake(tmp_path / "table", EVENTS)
    log = tmp_path / "table/_delta_log"
    actions = [json.loads(line) for line in (log / f"{0:020}.json").read_text().splitlines()]
    actions = [each for each in actions if each.keys() & {"protocol", "metaData"}]
    path = "own.parquet" if form == "link" else foreign.as_uri()
    sidecar = {"sidecar": {"path": path, "sizeInBytes": foreign.stat().st_size, "modificationTime": 0}}
    name = f"{0:020}.checkpoint.{uuid.uuid4()}"
    if form == "parquet":
        pq.write_table(pa.Table.from_pylist([sidecar]), log / f"{name}.parquet")
    else:
        lines = map(json.dumps, [{"checkpointMetadata": {"version": 0}}, *actions, sidecar])
        write(log / f"{name}.json", "\n".join(lines))
    if form == "link":
        (log / "_sidecars").mkdir()
        (log / "_sidecars/own.parquet").symlink_to(foreign)
    with pytest.raises(BadInputError, match=r"no plain name|outside the table"):
        kept(tmp_path / "table")
