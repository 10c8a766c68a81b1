"""Every kind of time arrives as seconds since the epoch."""

from datetime import UTC, date, datetime

import pyarrow as pa
import pytest

from graphquilt.errors import BadInputError
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.settings import InputSettings
from tests.inputs.reading import edges, write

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
