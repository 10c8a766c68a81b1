"""Runs are put in order by their dates and their newest edges. The coordinator's part is scripted."""

import datetime
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from graphquilt.driver.recorder import End
from graphquilt.errors import UsageError
from graphquilt.home import Config
from graphquilt.published.export.options import Baseline, ExportOptions
from graphquilt.runs.dates import DAY, date_of_id, parse_date, parse_window
from graphquilt.runs.exporting.records import ExportRecord, Exports
from graphquilt.runs.metrics import RunMetrics
from graphquilt.runs.request import Submission
from graphquilt.runs.status import status
from graphquilt.runs.submission import Submitter
from graphquilt.settings import CheckSettings, InputSettings
from graphquilt.tools.synth import Recipe, write_graph
from support.shapes import edge_table
from tests.runs.nights import FULL, HALF, counted, ending, on

TODAY = time.time() / DAY


def night(nights, run_id, *, date=None, end=None, **request):
    """`date` and `end` are the days of its stated date and of its newest edge. Returns its state."""
    run = nights.submit(run_id, date=None if date is None else on(date), **request)
    return nights.complete(run, FULL if end is None else ending(FULL, end))


@pytest.mark.parametrize(
    ("given", "said"),
    [
        ("2027-01-05", "2027-01-05"),
        ("20270105", "2027-01-05"),
        (datetime.date(2027, 1, 5), "2027-01-05"),
        ("2027-01-05T00:00", "2027-01-05T00:00:00Z"),
        (datetime.datetime(2027, 1, 5, 9, 30), "2027-01-05T09:30:00Z"),
        ("2027-01-05 09:30:00+02:00", "2027-01-05T07:30:00Z"),
    ],
    ids=str,
)
def test_a_date_is_a_whole_day_or_a_moment(given, said):
    date = parse_date(given)
    assert (str(date), parse_date(said)) == (said, date)
    assert date.end - date.first == (0 if "T" in said else DAY)


@pytest.mark.parametrize(
    "flag",
    ["--date=", "--date=yesterday", "--date=2027-02-30", "--date=9999-12-31", "--window=90", "--window=0d"],
)
def test_a_mistaken_date_or_window_is_named(nights, flag):
    result = nights.command("run", "nowhere", flag)
    assert isinstance(result.exception, UsageError)
    assert str(result.exception).startswith(flag[2:].partition("=")[0])


def test_a_window_has_a_unit():
    windows = ["90d", "36h", "2w", "1.5d", datetime.timedelta(days=3)]
    assert [parse_window(window) / DAY for window in windows] == [90, 1.5, 14, 1.5, 3]


@pytest.mark.parametrize("run_id", ["20270108-123807-ab12", "2027-01-05-again", "10000101", "2027", "monday"])
def test_other_ids_state_no_date(run_id):
    assert date_of_id(run_id) is None


@pytest.mark.parametrize("by_id", [False, True], ids=["flag", "ID"])
def test_an_earlier_date_is_held_and_the_same_date_is_a_correction(nights, by_id):
    states = [
        night(nights, str(on(day))) if by_id and number < 3 else night(nights, f"n{number}", date=day)
        for number, day in enumerate([5, 6, 4, 6, 9])
    ]
    assert states == ["published", "published", "held", "published", "published"]
    held = nights.ledger.runs()[2]
    assert held.exit_code == 3
    assert "its date of 1970-01-05 is before 1970-01-07: if it is a backfill, give --backfill" in held.reason


def test_the_flag_overrides_an_id_that_is_a_date(nights):
    assert [night(nights, "1970-02-01", date=5), night(nights, "1970-01-01", date=6)] == ["published"] * 2


def test_a_day_and_its_hours_are_in_no_order(nights):
    run_ids = ["2027-01-05", "2027-01-05T09:00", "2027-01-05T08:00", "2027-01-04", "2027-01-06"]
    states = [night(nights, run_id) for run_id in run_ids]
    assert states == ["published", "published", "held", "held", "published"]


@pytest.mark.parametrize(
    "time", ["09-15", "09-05", "09-00", "09-05-30", "09-0530", "09.15", "09:15.30", "0915-30"]
)
def test_minutes_are_never_taken_for_a_zone_or_dropped(time):
    assert date_of_id(f"2027-01-05T{time}") is None
    with pytest.raises(UsageError, match="expected a time such as"):
        parse_date(f"2027-01-05T{time}")


@pytest.mark.parametrize(
    "time", ["14", "14Z", "1400", "140000Z", "09-05:00", "09:00-05", "0900-0500", "09:00:00.0-0500", "16+02"]
)
def test_a_moment_with_one_reading_has_it(time):
    assert str(date_of_id(f"2027-01-05T{time}")) == "2027-01-05T14:00:00Z"


@pytest.mark.parametrize(("time", "hour"), [("02-00", "02"), ("09-05", "14"), ("09-0500", "14")])
def test_a_run_keeps_the_date_that_an_earlier_version_read_in_its_id(nights, monkeypatch, time, hour):
    with monkeypatch.context() as earlier:
        earlier.setattr("tests.runs.toy.CODE_VERSION", "109")
        assert night(nights, f"2026-01-08T{time}") == "published"
    assert str(nights.ledger.current().date) == f"2026-01-08T{hour}:00:00Z"
    assert [night(nights, "2026-01-06T0200"), night(nights, "2026-01-09T0200")] == ["held", "published"]
    assert nights.submit(f"2026-01-10T{time}").date is None


def test_a_day_is_not_before_the_midnight_that_ends_it(nights):
    assert night(nights, "2027-01-04") == "published"
    assert night(nights, "2027-01-06T00:00", incremental=True) == "published"
    assert night(nights, "2027-01-05") == "published"
    assert nights.ledger.current().continues == "2027-01-06T00:00"
    assert night(nights, "2027-01-06T01:00", incremental=True) == "published"
    assert night(nights, "again", date=(parse_date("2027-01-05").first // DAY)) == "held"


def test_a_refresh_without_a_date_is_ordered_by_its_edges_and_hides_no_date(nights):
    assert night(nights, "night", date=5, end=5.01) == "published"
    assert night(nights, "refresh", end=5.3, incremental=True) == "published"
    assert night(nights, "late", end=5.1, incremental=True) == "held"
    assert night(nights, "earlier", date=4, end=5.3) == "held"


@pytest.mark.parametrize("before", [{"date": 5}, {"end": 5}], ids=str)
def test_a_night_with_neither_a_date_nor_times_is_held_in_a_home_that_has_one(nights, before):
    night(nights, "before", **before)
    assert night(nights, "undated") == "held"
    assert "give --date" in nights.ledger.run("undated").reason
    assert night(nights, "dated", date=6) == "published"


@pytest.mark.parametrize(("before", "after"), [("date", "end"), ("end", "date")])
def test_a_date_is_compared_with_a_newest_edge_if_that_is_all_there_is(nights, before, after):
    night(nights, "before", **{before: 9})
    assert [night(nights, f"n{day}", **{after: day}) for day in (6, 8)] == ["held", "published"]


def test_a_later_date_excuses_neither_older_edges_nor_old_rows(nights):
    night(nights, "mon", date=5, end=5.9)
    night(nights, "tue", date=6, end=6.9)
    assert night(nights, "wed", date=7, end=5.9) == "held"
    night(nights, "thu", date=8)
    night(nights, "fri", date=9)
    assert night(nights, "sat", date=10, data="thu") == "held"


def test_dates_put_an_old_path_in_order(nights):
    states = [night(nights, f"n{day}", date=day, data=f"d{day}", path="ab"[day % 2]) for day in range(4)]
    assert states == ["published"] * 4


@pytest.mark.parametrize("fresh", [False, True], ids=["first", "fresh"])
@pytest.mark.parametrize("date", [None, int(TODAY)], ids=["the clock", "its date"])
def test_even_a_run_that_is_compared_with_none_may_not_end_after_its_date_or_the_clock(nights, date, fresh):
    if fresh:
        night(nights, "before", end=TODAY + 364, overrides={"as_of": "2100-01-01"})
    assert night(nights, "wrong", date=date, end=TODAY + 365, fresh=fresh) == "held"
    assert nights.ledger.run("wrong").exit_code == 3
    assert "--as-of" in nights.ledger.run("wrong").reason
    vouched = {"as_of": "2100-01-01"}
    assert night(nights, "right", date=date, end=TODAY + 365, fresh=fresh, overrides=vouched) == "published"


def test_a_log_may_go_on_into_the_day_after_its_date_and_no_further(nights):
    assert [night(nights, f"n{end}", date=5, end=end) for end in (7.1, 6.9)] == ["held", "published"]


def test_a_night_whose_dates_leap_into_the_future_is_held_and_holds_no_other(nights):
    states = [night(nights, f"n{number}", end=TODAY + day) for number, day in enumerate([-3, -2, 364, 0])]
    assert states == ["published", "published", "held", "published"]
    assert "its edges end 364 days in the future" in nights.ledger.run("n2").reason


@pytest.mark.parametrize(
    ("days", "held"),
    [((-400, 0, 1), []), ((0, 20, 40), [20, 40]), ((365, 366, 367), [365])],
    ids=["resumed", "made up", "bookings"],
)
def test_times_may_leap_to_the_present_or_run_ahead_by_small_steps(nights, days, held):
    """A leap beyond the clock is the same as wrong times, so it takes a `promote`."""
    for day in days:
        assert (night(nights, f"n{day}", end=TODAY + day) == "held") == (day in held)
        nights.ledger.promote(f"n{day}")


@pytest.mark.parametrize("ends", [(10, 400, 11), (10, 400, 401, 402, 14), (10, 19, 12)], ids=str)
def test_nights_with_wrong_dates_hold_no_later_night_once_runs_have_dates(nights, ends):
    dates = [10, *range(11, 9 + len(ends)), ends[-1]]
    states = [
        night(nights, f"n{number}", date=date, end=end)
        for number, (date, end) in enumerate(zip(dates, ends, strict=True))
    ]
    assert states == ["published", *["held"] * (len(ends) - 2), "published"]


def test_without_dates_a_night_with_wrong_times_is_undone_by_a_rollback(nights):
    """The night after it is the same as a backfill after a long pause."""
    states = [night(nights, f"n{number}", end=day) for number, day in enumerate([0, 1, 400, 3])]
    assert states == ["published", "published", "published", "held"]
    nights.roll_back()
    assert night(nights, "next", end=4) == "published"


@pytest.mark.parametrize(("first_stray", "state"), [(41, "published"), (45, "held")])
def test_a_log_that_has_dwindled_is_not_older_for_being_believed_less(nights, first_stray, state):
    night(nights, "before", end=44)
    doubts = {"lenient_end": 45 * DAY, "first_stray": first_stray * DAY}
    assert nights.complete(nights.submit("after"), ending(FULL, 40).model_copy(update=doubts)) == state


def test_a_night_that_is_backfilled_does_not_replace_a_later_one(nights, tmp_path):
    states = []
    for night in (5, 6, 1, 7):
        write_graph(str(tmp_path / str(night)), Recipe(edges=20_000, night=night, times=True))
        census = counted(tmp_path / str(night), tmp_path / "blobs")
        states.append(nights.complete(nights.submit(f"n{night}"), census))
    assert states == ["published", "published", "held", "published"]
    assert "its newest edge is older than that of run n6" in nights.ledger.run("n1").reason


def test_later_dates_show_that_an_old_path_has_a_new_night(nights):
    for day, path in enumerate("aba"):
        tonight = nights.submit(f"n{day}", data=f"d{day}", path=path)
        assert nights.complete(tonight, ending(FULL, day)) == "published"
    assert nights.complete(nights.submit("corrected"), ending(FULL, 1.99)) == "published"


def test_the_same_edges_with_older_dates_are_a_backfill(nights):
    assert [night(nights, f"n{day}", end=day) for day in (10, 16, 11)] == ["published", "published", "held"]


@pytest.fixture(scope="module")
def mixed(tmp_path_factory):
    """The census of a dated log until one day, beside an undated table as it was on another."""
    folder = tmp_path_factory.mktemp("mixed")
    edges = np.random.default_rng(5).integers(0, 2000, (2, 30_000))

    def mixed(until, today):
        times = (np.arange(100 * until) * 864 + 1_700_000_000).astype("datetime64[s]")
        (graph := folder / f"{until}-{today}").mkdir(exist_ok=True)
        pq.write_table(edge_table(*edges[:, : len(times)], time=times), graph / "log.parquet")
        wishes = edges[:, 400 * today :][:, :8000]
        pq.write_table(edge_table(*wishes, relation="wants"), graph / "wishes.parquet")
        return counted(graph, folder / "counted")

    return mixed


@pytest.mark.parametrize(("before", "missed"), [((40, 41, 42), 40), ((40, 45, 46), 41)], ids=str)
def test_todays_undated_table_does_not_excuse_a_backfill_of_the_log(nights, mixed, before, missed):
    for day in before:
        assert nights.complete(nights.submit(f"n{day}"), mixed(day, day)) == "published"
    assert nights.complete(nights.submit("missed"), mixed(missed, before[-1] + 1)) == "held"
    assert "its newest edge is older" in nights.ledger.run("missed").reason


@pytest.fixture
def tables(tmp_path):
    """The census of some tables. Each is a range of rows. Those with times have 100 for each day."""
    edges = np.random.default_rng(5).integers(0, 2000, (2, 30_000))

    def tables(*, undated=(), hours_late=0, **dated):
        graph = Path(tempfile.mkdtemp(dir=tmp_path))
        for number, (relation, rows) in enumerate(dated.items()):
            seconds = np.array(rows) * 864 + 1_700_000_000 + (3600 * hours_late if relation == "sells" else 0)
            table = edge_table(
                *edges.take(rows, axis=1, mode="wrap") + number,
                relation=relation,
                time=seconds.astype("datetime64[s]"),
            )
            pq.write_table(table, graph / f"{relation}.parquet")
        if undated:
            pq.write_table(edge_table(*edges[::-1, undated], relation="wants"), graph / "wants.parquet")
        return counted(graph, tmp_path / "counted")

    return tables


def states_of(nights, censuses):
    return [nights.complete(nights.submit(f"n{number}"), each) for number, each in enumerate(censuses)]


@pytest.mark.parametrize("missed", [40, 39], ids=["missed", "run again"])
@pytest.mark.parametrize("last", [44, 45], ids=["corrected", "next"])
def test_rows_that_were_deleted_from_a_log_do_not_excuse_its_backfill(nights, tables, last, missed):
    days = [(0, 39), (0, 42), (0, 43), (0, 44), (4, last), (4, missed)]
    states = states_of(nights, [tables(bought=range(100 * since, 100 * until)) for since, until in days])
    assert states == ["published"] * 5 + ["held"]


def test_a_backfill_is_held_though_its_log_loses_far_more_rows_than_it_gains_on_every_night(nights, tables):
    days = [(0, 60), (4, 61), (8, 62), (12, 60)]
    states = states_of(nights, [tables(bought=range(100 * since, 100 * until)) for since, until in days])
    assert states == ["published"] * 3 + ["held"]


def test_a_backfill_is_held_though_a_refresh_added_hardly_a_row_to_wrong_dates(nights, tables):
    runs = [(6000, 0, False), (6100, 0, False), (6200, 480, False), (6201, 480, True), (6050, 0, False)]
    for number, (count, late, incremental) in enumerate(runs):
        tonight = nights.submit(f"n{number}", incremental=incremental)
        found = nights.complete(tonight, tables(sells=range(count), hours_late=late))
    assert found == "held"


def test_wrong_dates_that_go_on_for_weeks_do_not_hide_where_the_graph_ends(nights, tables):
    strays = range(73_000, 76_000, 30)
    censuses = [tables(bought=[*range(100 * day), *strays], sells=range(100 * day)) for day in (44, 41)]
    assert states_of(nights, censuses) == ["published", "held"]
    assert "its newest edge is older" in nights.ledger.run("n1").reason


def test_a_stopped_feed_holds_the_third_night_and_all_until_it_resumes(nights):
    states = [night(nights, f"n{day}", date=day, end=min(day, 6) + 0.9) for day in range(5, 11)]
    assert states == ["published"] * 4 + ["held"] * 2
    assert "the date has moved on by 3 days" in nights.ledger.run("n9").reason
    nights.ledger.promote("n10")
    assert night(nights, "n11", date=11, end=6.9) == "held"
    assert night(nights, "n12", date=12, end=12.9) == "published"


def test_neither_the_same_files_nor_refreshes_without_a_date_hide_a_stopped_feed(nights):
    states = []
    for day in range(5, 9):
        states.append(night(nights, f"n{day}", date=day, end=5.9, data="same"))
        assert night(nights, f"refresh-{day}", end=5.9, data="same", incremental=True) == "published"
    assert states == ["published"] * 3 + ["held"]


def dated_log(folder, days):
    times = (np.array(days) * DAY + 12 * 3600).astype("datetime64[s]")
    pq.write_table(edge_table(days, np.add(days, 1), time=times), folder / "log.parquet")
    return str(folder / "log.parquet")


def submit(nights, run_id, source, config=None, **request):
    submitter = Submitter(nights.ledger, nights.blobs, config or Config(), print)
    with submitter.submitted(Submission(source, run_id, **request)) as record:
        return record


@pytest.mark.parametrize("by", ["until", "as_of"])
@pytest.mark.parametrize(("allowed", "held"), [(2, 1), (3, 0)])
def test_a_stopped_feed_is_known_however_the_date_is_stated(nights, by, allowed, held):
    log = dated_log(nights.folder, [4, 5])
    states = []
    for day in range(6, 10):
        reading = InputSettings(until=str(on(day)) if by == "until" else None)
        config = Config(input=reading, checks=CheckSettings(max_silent_days=allowed))
        run = submit(nights, f"n{day}", log, config, overrides={by: str(on(day))} if by == "as_of" else {})
        states.append(nights.complete(run, ending(FULL, 5.5)))
    assert states == ["published"] * (4 - held) + ["held"] * held


@pytest.mark.parametrize(
    ("date", "end", "state"),
    [(10, 6.9, "held"), (20, 16.5, "held"), (8, 6.7, "published"), (20, 18.1, "published")],
    ids=["a day later", "in a long gap", "closed at the weekend", "for two days"],
)
def test_nights_that_are_missed_do_not_hide_that_a_feed_has_left_its_window_empty(nights, date, end, state):
    """Each gets the verdict that it would if no night had been missed."""
    log = dated_log(nights.folder, list(range(21)))
    for day, newest, expected in [(5, 5.9, "published"), (date, end, state)]:
        run = submit(nights, f"n{day}", log, date=on(day), window=7 * DAY)
        assert nights.complete(run, ending(FULL, newest)) == expected
    assert ("feed seems to have stopped" in str(nights.ledger.run(run.id).reason)) == (state == "held")


def test_a_feed_that_is_always_late_has_not_stopped(nights):
    assert {night(nights, f"n{day}", date=day, end=day - 9) for day in (10, 11, 12, 13, 20)} == {"published"}


def test_a_metric_and_the_status_give_the_newest_edge(nights):
    night(nights, "mon", date=5, end=5.5)
    night(nights, "backfill", date=4, end=4.5, backfill=True)
    metrics = RunMetrics(nights.ledger)
    metrics.refresh()
    found = {family.name.removeprefix("graphquilt_"): family.samples[0].value for family in metrics.collect()}
    assert (found["current_run_newest_edge_timestamp_seconds"], found["runs_held"]) == (5.5 * DAY, 0)
    shown = status(nights.ledger)
    assert (shown.date, shown.newest_edge) == ("1970-01-06", "1970-01-06T12:00:00Z")


def test_a_backfill_continues_the_latest_kept_run_that_is_no_later(nights):
    for day in (3, 5, 6, 8):
        night(nights, f"n{day}", date=day)
    nights.ledger.roll_back("n5")
    nights.complete(nights.submit("shrunken", date=on(7)), HALF)
    night(nights, "n9", date=9)
    for day in (7, 4, 8, 10):
        assert night(nights, f"b{day}", date=day, backfill=True) == "held"
    backfills = [run for run in nights.ledger.runs() if run.terms.backfill]
    assert [(run.builds_on, run.exit_code) for run in backfills] == [
        ("n5", 0),
        ("n3", 0),
        ("b7", 0),
        ("n9", 0),
    ]
    assert (nights.current, nights.submit("n11", date=on(11)).continues) == ("n9", "n9")


@pytest.mark.parametrize(("theirs", "ours"), [(9, 4), (None, 4), (9, None)])
def test_a_backfill_is_turned_onto_the_current_run_if_none_is_known_to_be_no_later(nights, theirs, ours):
    night(nights, "current", date=theirs)
    night(nights, "backfill", date=ours, backfill=True, incremental=True)
    spec = nights.ledger.run("backfill").spec
    assert (spec.continues, spec.is_incremental, spec.is_turned) == (False, False, True)
    shown = status(nights.ledger, "backfill")
    assert shown.continues is None
    assert "started fresh" in shown.reason
    assert "turned onto run current" in shown.reason


def test_a_backfill_that_an_earlier_run_does_not_suit_is_still_turned_onto_it(nights):
    night(nights, "n3", date=3)
    run = nights.submit("b4", date=on(4), backfill=True)
    afresh = run.spec.model_copy(update={"continuation": "none"})
    spec = nights.writer(run).restart(afresh, run.code_version, "because it is another graph").spec
    assert (spec.continues, spec.is_turned) == (False, True)


def test_queued_backfills_continue_each_other(nights):
    night(nights, "current", date=9)
    first, second = (nights.submit(f"b{day}", date=on(day), backfill=True) for day in (1, 2))
    nights.complete(first)
    second = nights.writer(second).continue_current()
    assert (second.builds_on, second.turned) == ("b1", None)


def test_a_queued_backfill_does_not_continue_a_night_that_was_published_while_it_waited(nights):
    night(nights, "n3", date=3)
    later = nights.submit("n9", date=on(9))
    backfill = nights.submit("b4", date=on(4), backfill=True)
    assert nights.complete(later) == "published"
    assert nights.writer(backfill).continue_current().builds_on == "n3"


def test_a_night_that_failed_may_be_finished_as_a_backfill(nights):
    night(nights, "n4", date=4)
    nights.writer(nights.submit("n5", date=on(5))).conclude(End("failed", "interrupted", 1))
    night(nights, "n6", date=6)
    assert night(nights, "n5", date=5, backfill=True) == "held"
    assert (nights.ledger.run("n5").exit_code, nights.ledger.run("n5").builds_on) == (0, "n4")


def test_a_night_that_came_too_late_becomes_a_backfill_if_it_is_repeated_as_one_but_no_wreck_does(nights):
    night(nights, "n3", date=3)
    nights.complete(nights.submit("wreck", date=on(4)), HALF)
    night(nights, "n6", date=6)
    assert night(nights, "missed", date=5) == "held"
    missed, wreck = (nights.submit(run_id, backfill=True) for run_id in ("missed", "wreck"))
    assert (missed.exit_code, missed.is_deliverable, missed.builds_on) == (0, True, "n3")
    assert (wreck.exit_code, wreck.is_deliverable) == (3, False)
    assert nights.current == "n6"


def test_a_night_that_would_be_held_as_a_backfill_is_not_let_out_by_a_repeat_as_one(nights):
    log = dated_log(nights.folder, [4, 5])
    night(nights, "bookings", end=TODAY + 90)
    nights.ledger.promote("bookings")
    for run_id, backfill in {"begun": True, "repeated": False}.items():
        nights.complete(submit(nights, run_id, log, backfill=backfill), ending(FULL, TODAY + 30))
        run = submit(nights, run_id, log, backfill=True)
        assert (run.exit_code, run.is_deliverable) == (3, False)
        assert "days in the future" in run.reason


def test_a_night_that_has_read_past_its_date_does_not_become_a_backfill(nights):
    night(nights, "n6", date=6, end=6.5)
    log = dated_log(nights.folder, [4, 5])
    assert nights.complete(submit(nights, "missed", log, date=on(4)), ending(FULL, 5.5)) == "held"
    with pytest.raises(UsageError, match="not begun as a backfill"):
        submit(nights, "missed", log, backfill=True)


def test_a_run_id_stays_with_its_date_and_its_window(nights):
    log = dated_log(nights.folder, [3, 4, 5, 6])
    run = submit(nights, "mon", log, date=on(5), window=2 * DAY)
    assert submit(nights, "mon", log).space == run.space
    for other in ({"date": on(6)}, {"window": DAY}):
        with pytest.raises(UsageError, match="use a new run ID"):
            submit(nights, "mon", log, **other)
    submit(nights, "whole", log, date=on(5))
    with pytest.raises(UsageError, match="not begun as a backfill"):
        submit(nights, "whole", log, backfill=True)


def test_backfills_wait_for_their_export_and_push_no_other_run_out(nights):
    for day in (10, 11):
        night(nights, f"n{day}", date=day)
    nights.complete(nights.submit("held", date=on(12)), HALF)
    week = [f"b{day}" for day in range(7)]
    for day, run_id in enumerate(week):
        night(nights, run_id, date=day, backfill=True)
    assert nights.clean_up(keep=2) == ["n10", "n11", "held", *week]
    night(nights, "n13", date=13)
    assert nights.clean_up(keep=2) == ["n11", *week, "n13"]
    night(nights, "n14", date=14)
    assert nights.clean_up(keep=2) == ["n13", "n14"]


@pytest.mark.parametrize("option", ["types", "changed_since"])
def test_a_backfill_that_was_exported_only_in_part_still_waits(nights, option):
    night(nights, "n10", date=10)
    for day in range(3):
        night(nights, f"b{day}", date=day, backfill=True)
    run = nights.ledger.run("n10")
    since = Baseline(run_id=run.id, space=run.space, manifest=run.manifest)
    part = {"types": ("product",), "changed_since": since}[option]
    for run_id, options in ("b0", {option: part}), ("b1", {}):
        run = nights.ledger.run(run_id)
        export = ExportRecord.of(run, ExportOptions(place=f"/{run_id}", **options), with_run=False)
        Exports(nights.ledger).put(export.model_copy(update={"state": "complete"}))
    assert nights.clean_up(keep=1) == ["n10", "b0", "b2"]
