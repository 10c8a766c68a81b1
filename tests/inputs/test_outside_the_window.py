"""What lies outside the window stops neither a snapshot nor its repeat, and is no part of either."""

import gzip
import json
import time
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pytest
from deltalake import write_deltalake
from obstore.exceptions import PermissionDeniedError
from obstore.store import S3Store

from graphquilt import Table
from graphquilt.errors import AccessDeniedError, BadInputError
from graphquilt.inputs import files, text
from graphquilt.inputs.inspection import _has_column
from graphquilt.inputs.known import KnownFiles
from graphquilt.inputs.snapshot import fingerprint, read_rows, take_snapshot
from graphquilt.inputs.sources import find_files
from graphquilt.published.filters import Given, rows_of_split
from graphquilt.runs.dates import date_of_id
from graphquilt.runs.records import RunOptions
from graphquilt.runs.windows import Input, find_end
from graphquilt.settings import InputSettings
from graphquilt.storage.object_stores import locate
from tests.inputs.reading import all_rows, edges, write
from tests.inputs.test_table_formats import DELETION_VECTORS, delete_from_delta
from tests.inputs.test_warehouse_folders import databricks_write, redshift_unload

DAYS_2_AND_3 = {"since": "2027-01-02", "until": "2027-01-04"}
BY_FOLDER = DAYS_2_AND_3 | {"columns": {"time": "date"}}
FORMS = ["int96", "numbers", "text", "no statistics", "a null", "a short line"]


def rows_of_day(day):
    times = pa.array(np.datetime64(f"2027-01-{day:02}", "us") + np.arange(4) * 6 * 3600 * 10**6)
    return edges(4, first=10 * day, time=times)


def write_day(graph, day, form):
    rows = rows_of_day(day)
    if form == "a short line":
        return write(graph / f"{day}.csv", rows.to_pandas().to_csv(index=False) + "shopper,17\n")
    if form == "a null":
        rows = pa.concat_tables([rows, edges(1)], promote_options="default")
    kind = {"numbers": pa.int64(), "text": pa.string()}.get(form, rows["time"].type)
    return write(
        graph / f"{day}.parquet",
        rows.set_column(5, "time", rows["time"].cast(kind)),
        row_group_size=3,
        use_deprecated_int96_timestamps=form == "int96",
        write_statistics=form != "no statistics",
    )


def settings_for(form, **window):
    return InputSettings(time_unit="us" if form == "numbers" else None, max_bad_rows=0.25, **window)


def sources(rows):
    return sorted(row[1] for row in rows)


@pytest.mark.parametrize("form", FORMS)
def test_days_may_come_and_go_outside_the_window_however_times_are_written(graph, blobs, form):
    settings = settings_for(form, **DAYS_2_AND_3)
    first_day, *_ = [write_day(graph, day, form) for day in (1, 2, 3)]
    snapshot = take_snapshot(graph, blobs, "run", settings)
    assert sources(all_rows(blobs, snapshot)) == [*range(20, 24), *range(30, 34)]
    first_day.unlink()
    write_day(graph, 4, form)
    assert fingerprint(graph, settings) == snapshot.fingerprint
    write_day(graph / "late", 3, form)
    assert fingerprint(graph, settings) != snapshot.fingerprint


@pytest.mark.parametrize("form", FORMS)
def test_a_window_that_moves_over_known_files_keeps_exactly_its_rows(graph, blobs, form):
    for day in (1, 2, 3):
        write_day(graph, day, form)
    time.sleep(2 * files._LONGEST_TICK_SECONDS)
    rows = pa.concat_tables(map(rows_of_day, (1, 2, 3))).to_pydict()
    known = None
    for first, stop in [(0, 1), (3, 5), (7, 11), (4, 8), (1, 4), (0, 11)]:
        settings = settings_for(form, since=rows["time"][first], until=rows["time"][stop])
        snapshot = take_snapshot(graph, blobs, "run", settings, known_files=known)
        assert sources(all_rows(blobs, snapshot)) == rows["src"][first:stop]
        assert snapshot.fingerprint == fingerprint(graph, settings)
        known = snapshot.known_files


def test_rows_with_no_time_go_with_their_file_only_if_they_are_few_and_may_be_skipped(graph, rows_of):
    write(graph / "2.parquet", rows_of_day(2))
    write_day(graph, 4, "a null")
    with pytest.raises(BadInputError, match=r"4\.parquet: column 'time'"):
        rows_of(graph, **DAYS_2_AND_3)
    undated = read_rows(graph, settings_for("a null", **DAYS_2_AND_3), keeps_undated=True)
    assert sum(rows.tally.edges for rows in undated) == 5
    write(graph / "4.parquet", edges(3, time=["2027-01-04", "03/01/2027", "03/01/2027"]))
    lenient = InputSettings(max_bad_rows=100, **DAYS_2_AND_3)
    assert sum(rows.tally.skipped for rows in read_rows(graph, lenient)) == 2


def test_an_exclusion_with_no_time_is_kept_in_a_file_outside_the_window(graph, blobs):
    for day in (2, 4):
        write_day(graph, day, "a null")
    kinds = (SimpleNamespace(name="shopper"), SimpleNamespace(name="product"))
    exclusions = Given(None, "orders", graph, settings_for("a null", **DAYS_2_AND_3), kinds)
    snapshot = exclusions.snapshot(blobs, "run", None)
    assert sum(rows.tally.edges for rows in rows_of_split(blobs, snapshot, 0)) == 6


def test_a_snapshot_of_a_version_that_surveyed_no_times_is_still_known(graph, blobs, monkeypatch):
    settings = InputSettings(**DAYS_2_AND_3)
    for day in (1, 2):
        write_day(graph, day, "int96")
    with monkeypatch.context() as older:
        older.setattr("graphquilt.inputs.windowing.surveyed", lambda file: file)
        old = take_snapshot(graph, blobs, "run", settings)
    old = old.model_validate(old.model_dump(exclude={"origins", "kept_strings"}))
    assert fingerprint(graph, settings, earlier=old) == old.fingerprint != fingerprint(graph, settings)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("{}/b.parquet", b"PAR1 and no footer yet"),
        ("{}/b.parquet", b""),
        ("{}/b.parquet", edges(dst=None)),
        ("{}/b.parquet.tmp", edges()),
        ("{}/b-00000-of-00002.parquet", edges()),
        ("{}/b.csv", "src,dst\n1,2\n17\n"),
        ("{}/b.csv.gz", b"\x1f\x8b"),
        ("{}/_committed_1", '{"added": ['),
        ("_temporary/0/task/{}/b.parquet", edges()),
    ],
)
def test_a_file_that_its_folder_places_outside_is_not_judged(graph, rows_of, name, content):
    write(graph / "date=2027-01-02/a.parquet", edges(1))
    for day in (1, 4):
        write(graph / name.format(f"date=2027-01-0{day}"), content)
    assert sources(rows_of(graph, **BY_FOLDER)) == [0]
    write(graph / name.format("date=2027-01-03"), content)
    with pytest.raises(BadInputError):
        rows_of(graph, **BY_FOLDER)


def test_a_file_that_its_times_place_outside_may_have_other_columns(graph, rows_of):
    write(graph / "1.parquet", rows_of_day(1).drop_columns("dst"))
    write(graph / "2.parquet", rows_of_day(2))
    assert sources(rows_of(graph, **DAYS_2_AND_3)) == [20, 21, 22, 23]


def test_a_folder_is_believed_only_if_the_files_own_times_are_the_same(graph, rows_of):
    write(graph / "same/date=2027-01-02/a.parquet", edges(1, date=["2027-01-02"]))
    write(graph / "same/date=2027-01-04/a.parquet", b"PAR1")
    assert sources(rows_of(graph / "same", **BY_FOLDER)) == [0]
    for day in (1, 2):
        write(graph / f"finer/time=2027-01-0{day}/a.parquet", rows_of_day(day))
    assert sources(rows_of(graph / "finer", since="2027-01-01T18:00")) == [13, 20, 21, 22, 23]
    assert sources(rows_of(graph / "finer", since="2027-01-02T18:00")) == [23]


def test_nodes_are_read_whatever_their_folders_date(graph, read_graph):
    for day in (1, 2):
        write(graph / f"edges/date=2027-01-0{day}/a.parquet", edges(1, first=day))
        write(graph / f"nodes/date=2027-01-0{day}/a.parquet", pa.table({"type": ["shop"], "id": [10 + day]}))
    assert sources(read_graph(**BY_FOLDER)) == [2, 11, 12]


def test_a_writers_records_are_judged_only_within_the_window(graph, rows_of):
    redshift_unload(graph / "a", {f"date=2027-01-0{day}/0000_part_00.parquet": day for day in (1, 2)})
    (graph / "a/date=2027-01-01/0000_part_00.parquet").unlink()
    assert sources(rows_of(graph / "a", **BY_FOLDER)) == [2]
    databricks_write(graph / "b/date=2027-01-02", 1)
    databricks_write(graph / "b/date=2027-01-03", 2, is_committed=False)
    write(graph / "b/date=2027-01-04/_committed_2", json.dumps({"added": []}))
    with pytest.raises(BadInputError, match="committed only its other partitions"):
        rows_of(graph / "b", **BY_FOLDER)


def test_a_backfill_opens_no_folder_after_its_date(graph, blobs):
    write(graph / "time=2027-01-02/a.parquet", edges(1))
    write(graph / "time=2027-01-03/a.parquet", b"PAR1")
    date = date_of_id("2027-01-02")
    given = Input(graph, InputSettings())
    assert find_end(given, RunOptions(backfill=True), date, None, blobs, None) == date.end


@pytest.mark.parametrize("change", ["a later day", "late rows", "a deletion"])
def test_a_delta_table_has_changed_only_if_its_window_has(graph, blobs, change):
    write_deltalake(graph, rows_of_day(2), configuration=DELETION_VECTORS)
    table = Table(graph, **DAYS_2_AND_3)
    snapshot = take_snapshot(table, blobs, "run", InputSettings())
    if change == "a deletion":
        delete_from_delta(graph, [1])
    else:
        write_deltalake(graph, rows_of_day(4 if change == "a later day" else 3), mode="append")
    found = fingerprint(table, InputSettings(), earlier=snapshot)
    assert (found == snapshot.fingerprint) == (change == "a later day")


@pytest.mark.parametrize("name", ["late.parquet", "late.csv", "late.csv.gz"])
@pytest.mark.parametrize("others_have_times", [True, False])
@pytest.mark.parametrize("folder", ["date=2027-01-01", "date=2027-01-04"])
def test_rows_inside_the_window_are_read_whatever_their_folder(
    graph, rows_of, name, others_have_times, folder
):
    write(graph / "date=2027-01-02/a.parquet", edges(1, date=["2027-01-02"] if others_have_times else None))
    late = edges(2, first=5, date=["2027-01-03", "2027-01-04"])
    lines = late.to_pandas().to_csv(index=False)
    contents = {"late.parquet": late, "late.csv": lines, "late.csv.gz": gzip.compress(lines.encode())}
    write(graph / folder / name, contents[name])
    assert sorted(sources(rows_of(graph, **BY_FOLDER))) == [0, 5]


def test_text_whose_own_times_bear_out_its_folder_is_scanned_only_once(graph, blobs, monkeypatch):
    for day in (1, 2):
        write(graph / f"date=2027-01-0{day}/a.csv", f"src,dst,date\n{day},9,2027-01-0{day}\n")
    write(graph / "date=2027-01-04/a.csv.tmp", "src,dst,date\n4,")
    time.sleep(0.1)  # A file that was only just written gets no stamp.
    table = Table(graph, time="date", **DAYS_2_AND_3)
    first = take_snapshot(table, blobs, "a", InputSettings())
    monkeypatch.setattr(text, "read_metadata", None)
    second = take_snapshot(table, blobs, "b", InputSettings(), known_files=first.known_files)
    assert (second.edge_rows, second.fingerprint) == (1, first.fingerprint)


def test_a_counted_write_must_be_whole_unless_it_is_of_a_day_outside(graph, rows_of):
    write(graph / "2-00000-of-00001.parquet", rows_of_day(2))
    for day in (5, 6):
        write(graph / f"2027-01-0{day}/a-00000-of-00003.parquet", rows_of_day(day))
        write(graph / f"2027-01-0{day}/a-00001-of-00003.parquet", rows_of_day(day))
    assert sources(rows_of(graph, **DAYS_2_AND_3)) == [20, 21, 22, 23]
    with pytest.raises(BadInputError, match="one of 3 parts"):
        find_files(str(graph))
    for rows in (rows_of_day(3), rows_of_day(3)[:0]):
        write(graph / "3-00000-of-00002.parquet", rows)
        with pytest.raises(BadInputError, match=r"3-00000-of-00002\.parquet is one of 2 parts"):
            rows_of(graph, **DAYS_2_AND_3)


@pytest.mark.parametrize("name", ["history", "2027-01-09/history"])
def test_the_old_parts_of_a_write_do_not_excuse_its_missing_ones(graph, rows_of, name):
    write(graph / "today.parquet", rows_of_day(3))
    write(graph / f"{name}-00000-of-00002.parquet", rows_of_day(1))
    with pytest.raises(BadInputError, match="one of 2 parts"):
        rows_of(graph, **DAYS_2_AND_3)


@pytest.mark.parametrize("column", ["updated_by", "date"])
def test_compressed_text_outside_the_window_may_be_half_written(graph, rows_of, column):
    write(graph / "date=2027-01-02/a.csv", f"src,dst,{column}\n1,2,2027-01-02\n")
    packed = gzip.compress(f"src,dst,{column}\n".encode() + b"3,4,2027-01-04\n" * 1_000_000)
    write(graph / "date=2027-01-04/a.csv.gz", packed[: len(packed) // 2])
    assert len(rows_of(graph, **BY_FOLDER)) == 1


def test_one_days_parts_do_not_complete_another_days(graph, rows_of):
    for day, part in (1, 1), (3, 0):
        write(graph / f"a-0000{part}-of-00002-2027010{day}.parquet", rows_of_day(day))
    with pytest.raises(BadInputError, match="one of 2 parts"):
        rows_of(graph, **DAYS_2_AND_3)


def test_a_file_that_may_not_be_read_may_have_late_rows():
    def has_times(error):
        file = files.SourceFile("a.parquet", "edges", 100, Mock(side_effect=error))
        return _has_column(file, "date", InputSettings(), KnownFiles())

    assert not has_times(files.ArchivedError("a.parquet"))
    with pytest.raises(AccessDeniedError):
        has_times(AccessDeniedError("403: AccessDenied"))


@pytest.fixture
def archive(monkeypatch):
    def get(store, key, *, get=S3Store.get, **options):
        if "archived" in key:
            raise PermissionDeniedError("403 Forbidden: <Code>InvalidObjectState</Code>")
        return get(store, key, **options)

    monkeypatch.setattr(S3Store, "get", get)


@pytest.mark.parametrize(("day", "is_needed"), [("2026-03-01", False), ("2027-01-01", True), ("old", True)])
def test_an_archived_object_is_passed_over_only_if_it_is_named_for_a_day_long_gone(
    graph, rows_of, s3_url, archive, day, is_needed
):
    store, key = locate(s3_url)
    for name in f"{day}/archived.parquet", "2027-01-03/a.parquet":
        store.put(f"{key}/{name}", write(graph / name, rows_of_day(3)))
    if is_needed:
        with pytest.raises(BadInputError, match=r"archived\.parquet: it is in an archive"):
            rows_of(s3_url, **DAYS_2_AND_3)
    else:
        assert len(rows_of(s3_url, **DAYS_2_AND_3)) == 4


def test_a_table_without_times_needs_its_archived_objects_whatever_their_names(
    graph, rows_of, s3_url, archive
):
    store, key = locate(s3_url)
    for name in "2026-03-01/archived.parquet", "2027-01-03/a.parquet":
        store.put(f"{key}/{name}", write(graph / name, edges()))
    tables = [Table(s3_url), Table(write(graph / "dated.parquet", rows_of_day(3)))]
    with pytest.raises(BadInputError, match=r"archived\.parquet: it is in an archive"):
        rows_of(tables, **DAYS_2_AND_3)


def test_a_write_in_the_order_of_time_is_excused_only_far_from_the_window(graph, rows_of):
    write(graph / "whole.parquet", rows_of_day(3))
    write(graph / "2027-01-05/a-00001-of-00003.parquet", rows_of_day(5))
    assert len(rows_of(graph, **DAYS_2_AND_3)) == 4
    for part in (1, 2):  # In Tokyo, that day began on the 3rd.
        write(graph / f"2027-01-04/a-0000{part}-of-00003.parquet", rows_of_day(4)[part - 1 : part])
    with pytest.raises(BadInputError, match="one of 3 parts"):
        rows_of(graph, **DAYS_2_AND_3)


def test_two_hours_unfinished_writes_do_not_complete_each_other(graph, rows_of):
    for part in (1, 2):
        write(graph / f"a_{part}_of_2_20270103T0{part}00.parquet", rows_of_day(3))
    with pytest.raises(BadInputError, match="If these are all, rename them"):
        rows_of(graph)


@pytest.mark.parametrize("day", [1, 4])
def test_parts_that_overlap_in_time_say_nothing_of_a_missing_one(graph, rows_of, day):
    write(graph / "whole.parquet", rows_of_day(3))
    for part in (1, 2):
        write(graph / f"2027-01-0{day}/a-0000{part}-of-00003.parquet", rows_of_day(day))
    with pytest.raises(BadInputError, match="one of 3 parts"):
        rows_of(graph, **DAYS_2_AND_3)


def test_an_unfinished_write_that_has_long_expired_is_excused(graph, rows_of):
    write(graph / "whole.parquet", rows_of_day(3))
    write(graph / "2027-01-01/a-00001-of-00003.parquet", rows_of_day(1))
    assert len(rows_of(graph, since="2027-01-03")) == 4


def at(*times):
    return edges(len(times), time=pa.array(np.array(times, "datetime64[us]")))


def test_a_table_that_may_lie_east_of_utc_excuses_no_write_of_the_next_day(graph, rows_of):
    """In Athens, the missing parts may have the last two hours of the window."""
    write(graph / "2027-01-03/whole.parquet", at("2027-01-03T06:00", "2027-01-03T19:00"))
    write(graph / "2027-01-04/a-00001-of-00003.parquet", at("2027-01-04T09:00"))
    with pytest.raises(BadInputError, match="one of 3 parts"):
        rows_of(graph, **DAYS_2_AND_3)


def test_the_next_days_unfinished_write_stops_no_run_in_new_york(graph, rows_of):
    write(graph / "2027-01-03/whole.parquet", at("2027-01-03T06:00", "2027-01-04T04:30"))
    write(graph / "2027-01-04/a-00001-of-00003.parquet", at("2027-01-04T15:00"))
    assert len(rows_of(graph, until="2027-01-04T00:00-05:00")) == 2


def test_a_whole_write_of_the_same_day_does_not_hide_what_its_eve_shows(graph, rows_of):
    write(graph / "2027-01-03/whole.parquet", at("2027-01-03T06:00", "2027-01-03T23:30"))
    write(graph / "2027-01-04/morning.parquet", at("2027-01-04T08:00"))
    write(graph / "2027-01-04/a-00001-of-00003.parquet", at("2027-01-04T09:00"))
    assert len(rows_of(graph, **DAYS_2_AND_3)) == 2


def test_the_next_hours_unfinished_write_stops_no_run(graph, rows_of):
    write(graph / "day=2027-01-03/hour=06/a.parquet", rows_of_day(3)[1:2])
    write(graph / "day=2027-01-03/hour=12/a-00001-of-00003.parquet", rows_of_day(3)[2:3])
    assert len(rows_of(graph, until="2027-01-03T12:00Z")) == 1


@pytest.mark.parametrize("day", [1, 4])
def test_whole_days_show_the_zone_of_an_unfinished_one(graph, rows_of, day):
    write(graph / "2027-01-03/whole.parquet", rows_of_day(3))
    write(graph / "2027-01-03/evening.parquet", at("2027-01-03T23:10"))
    write(graph / f"2027-01-0{day}/a-00001-of-00003.parquet", rows_of_day(day))
    assert len(rows_of(graph, **DAYS_2_AND_3)) == 5
    write(graph / "2027-01-03/morning-in-tokyo.parquet", rows_of_day(2)[3:])
    with pytest.raises(BadInputError, match="one of 3 parts"):
        rows_of(graph, **DAYS_2_AND_3)
