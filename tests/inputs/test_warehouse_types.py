"""What warehouses write by default is read. The rest is refused with its cause, and advice that works."""

import uuid
from datetime import UTC, datetime
from decimal import Decimal

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from graphquilt.errors import BadInputError
from graphquilt.inputs import text
from graphquilt.inputs.rows import by_table, read_split
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.settings import InputSettings
from tests.inputs.reading import all_rows, edges, write

SECONDS = datetime(2026, 9, 21, 4, 13, 30, tzinfo=UTC).timestamp()
TIMES = [
    "2026-09-21 04:13:30 UTC",
    "2026-09-21 04:13:30.123456 UTC",
    "2026-09-20 21:13:30.000 -0700",
    "2026-09-21 04:13:30.000 Z",
    "2026-09-21 04:13:30+00",
    "2026-09-21 09:43:30.5+05:30",
    "2026-09-21 06:13:30.1234567 +02:00",
    "2026-09-21T04:13:30.000000000+0000",
    "2026-09-21 00:13:30.000 America/New_York",
    "2026-09-21 01:13:30.000 America/Argentina/Buenos_Aires",
    "2026-09-21T06:13:30+02:00[Europe/Paris]",
    "2026-09-21T04:13:30Z[UTC]",
    "2026-09-21 06:13:30 +0200 CEST",
    "2026-09-21 04:13:30 +0000 UTC",
    "2026-09-21 06:13:30 GMT+02:00",
    "2026-09-21 04:13:30.000 Etc/UTC",
    "2026-09-21t04:13:30z",
    "2026/09/21 4:13:30",
    " 2026-09-21 04:13:30 ",
]


@pytest.mark.parametrize("times", [*([time] for time in TIMES), TIMES], ids=str)
def test_times_as_databases_print_them(graph, read, times):
    file = write(graph / "a.csv", "src,dst,time\n" + "".join(f"1,2,{time}\n" for time in times))
    assert [row[-1] for row in read(file)] == [SECONDS] * len(times)


def test_a_partitions_date_may_have_no_hyphens(graph, pairs_of):
    for day in (20, 21):
        write(graph / f"dt=202609{day}/a.parquet", edges(1, first=day))
    assert pairs_of(graph, columns={"time": "dt"}, since="2026-09-21") == [(21, 7)]


@pytest.mark.parametrize(
    "time", ["2026-09-21 04:13:30 CST", "2026-09-21 04:13:30 Mars/Olympus", "01/02/2026", "1790000000"]
)
def test_skipping_is_not_advised_if_no_time_can_be_read(graph, read, time):
    with pytest.raises(BadInputError, match=f"found '{time}'.*--time-unit s.*--column time=$"):
        read(write(graph / "a.csv", f"src,dst,time\n1,2,{time}\n"))


@pytest.mark.parametrize("kind", [pa.decimal128(38, 0), pa.decimal128(38, 9), pa.decimal256(76, 38)], ids=str)
def test_whole_decimals_are_integers(graph, read, kind):
    ids = [-(2**63), 0, 2**63 - 1]
    numbers = {"src": ids, "weight": [1, 2, 3], "time": [5 * 10**9] * 3}
    table = edges(**{name: pa.array(map(Decimal, each), kind) for name, each in numbers.items()})
    rows = read(write(graph / "a.parquet", table), time_unit="ns")
    assert [(row[1], *row[-2:]) for row in rows] == list(zip(ids, [1, 2, 3], [5] * 3, strict=True))
    assert {type(row[1]) for row in rows} == {int}


@pytest.mark.parametrize("odd", ["1.5", str(2**63), str(2**64 + 1)])
def test_a_decimal_that_no_integer_of_64_bits_holds_is_a_bad_row(graph, pairs_of, odd):
    file = write(
        graph / "a.parquet", edges(2, src=pa.array([Decimal(1), Decimal(odd)], pa.decimal128(38, 1)))
    )
    with pytest.raises(BadInputError, match=f"found {odd}.*write the column as strings"):
        pairs_of(file)
    assert pairs_of(file, max_bad_rows=1) == [(1, 7)]


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_the_types_of_duckdb(graph, rows_of, suffix):
    ids = [str(uuid.UUID(int=number * 0x1234_5678_9ABC_DEF0_1234_5678_9ABC_DEF)) for number in range(9)]
    query = f"""select unnest({[*ids, None]}::varchar[])::uuid src, 12::decimal(18, 0) dst,
        'a'::enum('a') src_type, 'r' relation, 'b' dst_type, 0.5 weight,
        timestamptz '2026-09-21 04:13:30+00' "time" """.replace("None", "null")
    graph.mkdir()
    duckdb.sql(f"copy ({query}) to '{graph}/a.{suffix}'")
    assert rows_of(graph, max_bad_rows=1) == [("a", each, "b", 12, "r", 0.5, SECONDS) for each in ids]


@pytest.mark.parametrize("frame", [pd.DataFrame, pl.DataFrame, pa.table])
def test_decimals_as_a_database_driver_returns_them(pairs_of, frame):
    assert pairs_of(frame({"src": [Decimal(12)], "dst": [Decimal("7.00")]})) == [(12, 7)]


def test_uuids_as_a_database_driver_returns_them(pairs_of):
    one = uuid.UUID(int=2**127 + 10)
    frame = pd.DataFrame({"src": [one, None], "dst": [one, one]})
    assert pairs_of(frame, max_bad_rows=1) == [(str(one), str(one))]


@pytest.mark.parametrize(
    ("column", "given", "complaint"),
    [
        ("src", [1.0], "holds float.*write the column as integers"),
        ("src", [b"a"], "holds binary.*Cast it to a string"),
        ("weight", [True], "holds bool.*To ignore it, say --column weight=$"),
        ("time", pa.array([1], pa.time32("ms")), r"holds time32\[ms\].*To ignore it"),
    ],
)
def test_a_type_that_is_of_no_use_is_named(graph, read, column, given, complaint):
    with pytest.raises(BadInputError, match=complaint):
        read(write(graph / "a.parquet", edges(1, **{column: given})))


@pytest.mark.parametrize("name", ["a.csv", "a.txt"])
@pytest.mark.parametrize("mark", ["|", "\x01", "\t", ";"])
def test_the_delimiters_of_warehouses(graph, pairs_of, name, mark):
    assert pairs_of(write(graph / name, f"1{mark}2\n3{mark}4\n")) == [(1, 2), (3, 4)]


@pytest.mark.usefixtures("small_splits")
@pytest.mark.parametrize("block_bytes", [777, 1 << 20])
@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        (b"1", "fields are missing in '1'. Expected 2 columns, got 1"),
        (b"1,2,3", "there are too many fields in '1,2,3'. Expected 2 columns, got 3"),
        (b"caf\xe9", "fields are missing in 'caf\ufffd'. Expected 2 columns, got 1"),
    ],
)
def test_a_malformed_line_is_reported_as_such(graph, blobs, monkeypatch, line, complaint, block_bytes):
    monkeypatch.setattr(text, "BLOCK_BYTES", block_bytes)
    lines = [line if number % 2 else b"%d,2" % number for number in range(3500)]
    file = write(graph / "a.csv", b"\n".join([b"src,dst", *lines]))
    snapshot = take_snapshot(file, blobs, "run", InputSettings(max_bad_rows=1750))
    [tally] = by_table(
        rows.tally for at in range(snapshot.splits) for rows in read_split(blobs, snapshot, at)
    )
    assert (tally.rows, tally.skipped, tally.example) == (3500, 1750, f"a.csv: {complaint}")
    assert [row[1] for row in all_rows(blobs, snapshot)] == list(range(0, 3500, 2))
    with pytest.raises(BadInputError, match=f"{complaint}. To skip"):
        take_snapshot(file, blobs, "run", InputSettings())


@pytest.mark.parametrize(
    ("content", "complaint"),
    [("src,dst\r1,2\r", "carriage return alone"), ("src, dst\n1, 2\n", "it has src, ' dst'")],
)
def test_what_cannot_be_seen_in_an_editor_is_named(graph, read, content, complaint):
    with pytest.raises(BadInputError, match=complaint):
        read(write(graph / "a.csv", content))


def test_a_bar_that_may_be_part_of_an_id_is_not_guessed_to_be_the_delimiter(graph, pairs_of):
    file = write(graph / "a.txt", "auth0|1 tea\n")
    with pytest.raises(BadInputError, match=r"could be part of an id.*csv.delimiter"):
        pairs_of(file, csv_header=False)
    assert pairs_of(file, csv_header=False, csv_delimiter=" ") == [("auth0|1", "tea")]
    assert pairs_of(write(file, "src|dst|sold by\n1|2|ann lee\n")) == [(1, 2)]


def test_short_decimals_are_integers_too(pairs_of):
    assert pairs_of(pa.table({"src": pa.array([Decimal(12)], pa.decimal32(9, 0)), "dst": [1]})) == [(12, 1)]
