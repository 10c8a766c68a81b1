"""Every kind of time arrives as seconds since the epoch, and a window keeps only some of them."""

from datetime import UTC, date, datetime, timedelta

import pyarrow as pa
import pytest

from graphquilt import Table
from graphquilt.errors import BadInputError
from graphquilt.inputs.snapshot import count_rows, take_snapshot
from graphquilt.settings import InputSettings
from tests.inputs.reading import all_rows, edges, write

MIDNIGHT = datetime(2027, 1, 5, tzinfo=UTC)
SECONDS = int(MIDNIGHT.timestamp())


@pytest.mark.parametrize(
    "times",
    [
        *(pa.array([MIDNIGHT], pa.timestamp(unit)) for unit in ("s", "ms", "us", "ns")),
        pa.array([MIDNIGHT.replace(microsecond=999_999)], pa.timestamp("us", tz="Asia/Tokyo")),
        pa.array([date(2027, 1, 5)], pa.date32()),
        pa.array([date(2027, 1, 5)], pa.date64()),
        pa.array(["2027-01-05"]).dictionary_encode(),
    ],
    ids=lambda times: str(times.type),
)
def test_timestamps_of_any_unit_or_zone_and_dates(graph, read, times):
    [row] = read(write(graph / "a.parquet", edges(1, time=times)))
    assert row[-1] == SECONDS


def test_text_may_mix_the_forms_of_iso_8601(graph, read):
    forms = ["2027-01-05", "2027-01-05 00:00", "2027-01-05T00:00:00.123456789Z", "2027-01-04 19:00:00-05:00"]
    path = write(graph / "a.csv", "src,dst,at\n" + "".join(f"1,2,{form}\n" for form in forms))
    assert [row[-1] for row in read(path, columns={"time": "at"})] == [SECONDS] * 4


@pytest.mark.parametrize("times", [["05/01/2027"], ["2027-13-01"], [SECONDS], pa.array([None], pa.date32())])
def test_a_doubtful_time_is_refused(graph, read, times):
    with pytest.raises(BadInputError, match=r"^a\.parquet: column 'time'"):
        read(write(graph / "a.parquet", edges(1, time=times)))


def test_the_snapshot_says_whether_any_edge_has_a_time(graph, blobs):
    write(graph / "edges/a.parquet", edges())
    assert not take_snapshot(str(graph), blobs, "run", InputSettings()).has_times
    write(graph / "edges/b.parquet", edges(1, time=[MIDNIGHT]))
    assert take_snapshot(str(graph), blobs, "run", InputSettings()).has_times


@pytest.mark.parametrize(("unit", "ticks"), [("s", 1), ("ms", 10**3), ("ns", 10**9)])
def test_numbers_are_times_once_their_unit_is_given(graph, read, unit, ticks):
    write(graph / "a.parquet", edges(1, time=[SECONDS * ticks]))
    write(graph / "b.csv", f"src_type,src,relation,dst_type,dst,time\na,1,b,c,2,{SECONDS * ticks}\n")
    assert [row[-1] for row in read(graph, time_unit=unit)] == [SECONDS] * 2


def test_a_column_named_time_may_be_ignored(graph, read):
    assert read(write(graph / "a.parquet", edges(1, time=[17])), columns={"time": ""})[0][-1] == "bought"


def days(count):
    return [date(2027, 1, 1) + timedelta(days=day) for day in range(count)]


@pytest.mark.parametrize(
    "kind", [pa.date32(), pa.timestamp("ms"), pa.timestamp("ns", "Asia/Tokyo"), pa.string()]
)
def test_a_window_keeps_its_start_and_tables_without_times_but_not_its_end(blobs, kind):
    orders = edges(5, src=[None, 1, 2, 3, 4], time=pa.array(days(5)).cast(kind))
    window = InputSettings(since="2027-01-02", until="2027-01-04T09:00+09:00")
    snapshot = take_snapshot([orders, edges(1, first=9)], blobs, "run", window)
    assert [row[1] for row in all_rows(blobs, snapshot)] == [1, 2, 9]
    assert snapshot.edge_rows == 3


def test_row_groups_and_partitions_outside_the_window_are_not_read(graph, blobs):
    write(graph / "sorted/a.parquet", edges(100, time=days(100)), row_group_size=10)
    for day in days(100)[::10]:
        write(graph / f"by-day/time={day}/a.parquet", edges(10))
    for table in ("sorted", "by-day"):
        window = Table(graph / table, since="2027-01-11", until="2027-01-25")
        assert count_rows(window, InputSettings()) == (20, 0)
        with pytest.raises(BadInputError, match="no row is left"):
            count_rows(Table(graph / table, since="2028-01-01"), InputSettings())


def test_a_null_time_is_not_taken_to_be_outside_the_window(graph, read):
    path = write(
        graph / "a.parquet", edges(time=[date(2020, 1, 1), None, date(2027, 1, 5)]), row_group_size=2
    )
    with pytest.raises(BadInputError, match="are null"):
        read(path, since="2027-01-01")


@pytest.mark.usefixtures("small_splits")
def test_the_size_of_a_large_window_is_estimated_generously(graph, blobs):
    path = write(graph / "a.parquet", edges(100_000, time=days(10) * 10_000), row_group_size=1000)
    snapshot = take_snapshot(Table(path, since="2027-01-09"), blobs, "run", InputSettings())
    assert 20_000 <= snapshot.edge_rows <= 25_000


@pytest.mark.parametrize("year", range(2300, 3000, 100))
def test_a_bound_beyond_what_the_column_can_hold_drops_nothing(graph, blobs, year):
    path = write(graph / "a.parquet", edges(time=pa.array([MIDNIGHT] * 3, pa.timestamp("ns"))))
    assert count_rows(Table(path, since="1500-01-01", until=f"{year}-01-01"), InputSettings()) == (3, 0)


@pytest.mark.parametrize("year", [1, 1500, 2611, 9999])
def test_the_96_bit_times_of_spark_and_hive_do_not_wrap_around(graph, read, year):
    odd = datetime(year, 12, 31, tzinfo=UTC)
    path = write(graph / "a.parquet", edges(2, time=[MIDNIGHT, odd]), use_deprecated_int96_timestamps=True)
    assert [row[-1] for row in read(path)] == [SECONDS, odd.timestamp()]
    assert len(read(path, since="2027-01-01")) == 1 + (odd > MIDNIGHT)


@pytest.mark.parametrize(
    ("kind", "odd"),
    [(pa.timestamp("us"), 2**63 - 1), (pa.timestamp("ms", "UTC"), -(10**15)), (pa.date32(), 2**31 - 1)],
)
def test_a_time_beyond_the_calendar_is_a_bad_row(graph, blobs, read, kind, odd):
    path = write(graph / "a.parquet", edges(time=pa.array([1, odd, 2], kind)))
    with pytest.raises(
        BadInputError, match=r"a\.parquet: column 'time': found a time outside the years 1 to 9999"
    ):
        read(path)
    snapshot = take_snapshot(str(path), blobs, "run", InputSettings(max_bad_rows=1))
    assert len(all_rows(blobs, snapshot)) == 2


@pytest.mark.parametrize("bound", [MIDNIGHT, datetime(1970, 1, 1, tzinfo=UTC)])
@pytest.mark.parametrize("kind", ["text", "integers", "timestamps"])
def test_the_last_nanosecond_before_a_bound_is_before_it(graph, blobs, bound, kind):
    times = [int(bound.timestamp()) * 10**9 + offset for offset in (-1, 0)]
    if kind == "text":
        path = write(graph / "a.csv", f"src,dst,time\n0,7,{times[0]}\n1,7,{times[1]}\n2,7,\n")
    else:
        column = pa.array([*times, None], pa.int64() if kind == "integers" else pa.timestamp("ns"))
        path = write(graph / "a.parquet", edges(time=column))
    for window, src in ({"until": bound}, 0), ({"since": bound}, 1):
        snapshot = take_snapshot(
            str(path), blobs, "run", InputSettings(time_unit="ns", max_bad_rows=1, **window)
        )
        assert [row[1] for row in all_rows(blobs, snapshot)] == [src]
