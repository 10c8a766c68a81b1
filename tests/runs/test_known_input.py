"""Data is known by its content, and a path or an ID gives only a guess at its age."""

import gzip
import os
import shutil
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from graphquilt import Table
from graphquilt.errors import UsageError
from graphquilt.home import Config
from graphquilt.inputs.tables import canonical
from graphquilt.pipeline.facts import Census, DistinctEdges, Log, Survivors
from graphquilt.runs.submission import Submission, Submitter
from graphquilt.settings import InputSettings
from graphquilt.tools.synth import Recipe, write_graph
from support.inprocess import prepare, run
from support.shapes import edge_table
from tests.runs.nights import FULL, HALF


def counted(graph, blobs):
    return Census.model_validate(run(*prepare(graph, blobs), until="census").results["census"][0].facts)


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    """The censuses of five real nights in a row."""
    folder = tmp_path_factory.mktemp("market")
    for night in range(5):
        write_graph(str(folder / str(night)), Recipe(edges=20_000, night=night))
    return [counted(folder / str(night), folder / "blobs") for night in range(5)]


def ending(census, day):
    return census.model_copy(update={"end": round(day * 86_400)})


def submit(nights, run_id, source, **reading):
    submitter = Submitter(nights.ledger, nights.blobs, Config(input=InputSettings(**reading)), print)
    with submitter.submitted(Submission(str(source), run_id)) as record:
        return record


@pytest.mark.parametrize("keep", [1, 3])
@pytest.mark.parametrize("fresh", [False, True], ids=["promoted", "fresh"])
def test_new_data_on_an_old_path_is_not_replaced_by_stale_input(nights, fresh, keep):
    nights.publish("a", "b")
    nights.complete(nights.submit("new", data="new", path="a", fresh=fresh))
    nights.ledger.promote("new")
    nights.clean_up(keep)
    assert nights.complete(nights.submit("stale", data="b")) == "held"


def test_paths_may_take_turns(nights, market):
    for night, census in enumerate(market):
        tonight = nights.submit(f"n{night}", data=f"d{night}", path="ab"[night % 2])
        assert nights.complete(tonight, census) == "published"


@pytest.mark.parametrize("late", [0, 1, 2])
def test_the_edges_of_a_corrected_night_do_not_pass_for_a_later_ones(nights, market, late):
    for night in range(4):
        nights.complete(nights.submit(f"n{night}"), market[night])
    assert nights.complete(nights.submit("again", data="corrected", path=f"n{late}"), market[late]) == "held"


@pytest.mark.parametrize("rolled_back", [False, True])
def test_old_files_are_known_under_another_name_and_other_tolerances(nights, rolled_back):
    nights.publish("mon", "tue")
    if rolled_back:
        nights.roll_back()
    copy = shutil.copy(nights.folder / ("tue.csv" if rolled_back else "mon.csv"), nights.folder / "wed.csv")
    assert nights.complete(submit(nights, "wed", copy, max_bad_rows=5)) == "held"


def test_rejected_files_are_new_input_once_other_columns_are_read(nights):
    nights.publish("mon", "tue")
    nights.roll_back()
    turned = submit(nights, "wed", nights.folder / "tue.csv", columns={"src": "dst", "dst": "src"})
    assert nights.complete(turned) == "published"


@pytest.mark.parametrize("spelling", ["mon.csv", "link.csv", "folder/../mon.csv"])
def test_a_night_that_is_completed_in_place_is_known_however_its_path_is_spelled(
    nights, spelling, monkeypatch
):
    nights.publish("sun")
    nights.complete(nights.submit("mon"), HALF)
    nights.publish("tue")
    monkeypatch.chdir(nights.folder)
    (nights.folder / "mon.csv").write_text("src,dst\na,whole\n")
    (nights.folder / "link.csv").symlink_to("mon.csv")
    (nights.folder / "folder").mkdir()
    assert nights.complete(submit(nights, "again", spelling), FULL) == "held"


def test_a_url_has_one_spelling():
    assert canonical("s3a://graphs/monday/") == canonical("s3://graphs/monday")


def test_a_night_that_is_backfilled_does_not_replace_a_later_one(nights, tmp_path):
    states = []
    for night in (5, 6, 1, 7):
        write_graph(str(tmp_path / str(night)), Recipe(edges=20_000, night=night, times=True))
        census = counted(tmp_path / str(night), tmp_path / "blobs")
        states.append(nights.complete(nights.submit(f"n{night}"), census))
    assert states == ["published", "published", "held", "published"]
    assert "its newest edge is older than that of run n6" in nights.ledger.run("n1").reason


def test_a_night_with_wrong_dates_does_not_hold_the_next(nights, market):
    for night, day in enumerate([0, 1, 400, 3, 4]):
        assert nights.complete(nights.submit(f"n{night}"), ending(market[night], day)) == "published"


def test_a_night_whose_dates_leap_into_the_future_is_held_and_holds_no_other(nights, market):
    today = time.time() / 86_400
    states = [
        nights.complete(nights.submit(f"n{night}"), ending(market[night], today + day))
        for night, day in enumerate([-3, -2, 364, 0])
    ]
    assert states == ["published", "published", "held", "published"]
    assert "its edges end 364 days in the future" in nights.ledger.run("n2").reason


@pytest.mark.parametrize("days", [(-400, 0), (0, 20, 40), (365, 366)], ids=["resumed", "made up", "bookings"])
def test_dates_may_leap_to_the_present_or_run_ahead_by_small_steps(nights, market, days):
    today = time.time() / 86_400
    for night, day in enumerate(days):
        assert nights.complete(nights.submit(f"n{night}"), ending(market[night], today + day)) == "published"


def test_later_dates_show_that_an_old_path_has_a_new_night(nights):
    for day, path in enumerate("aba"):
        tonight = nights.submit(f"n{day}", data=f"d{day}", path=path)
        assert nights.complete(tonight, ending(FULL, day)) == "published"
    assert nights.complete(nights.submit("corrected"), ending(FULL, 1.99)) == "published"


def having(edges, day=None):
    """A census with the same counts as `FULL`, and the sketch that these edges would have."""
    hashes = np.random.default_rng(0).integers(0, 1 << 40, (256, 10_000))[:, list(edges)]
    sketch = hashes.min(axis=1).astype(np.uint8).tobytes().hex()
    distinct = DistinctEdges(by_relation={"bought": 1000}, sampled_share=1, sketch=sketch)
    census = FULL.model_copy(update={"distinct": distinct})
    return census if day is None else ending(census, day)


def week_until(day):
    return range(100 * (day - 7), 100 * day)


@pytest.mark.parametrize("timed", [True, False])
def test_a_night_from_within_a_long_gap_does_not_replace_the_one_after_it(nights, timed):
    def night(day):
        return having(week_until(day), day if timed else None)

    nights.complete(nights.submit("before"), night(10))
    assert nights.complete(nights.submit("missed"), HALF) == "held"
    nights.complete(nights.submit("after"), night(20))
    assert nights.complete(nights.submit("again", data="whole", path="missed"), night(19)) == "held"


def test_a_night_is_not_taken_for_a_later_one_because_the_first_was_a_small_trial(nights):
    nights.complete(nights.submit("trial"), having(week_until(10)[::10]))
    assert nights.complete(nights.submit("mon"), HALF) == "held"
    nights.complete(nights.submit("tue"), having(week_until(12)))
    assert nights.complete(nights.submit("again", data="whole", path="mon"), having(week_until(11))) == "held"


@pytest.mark.parametrize(
    "days", [[(10, 10), (11, 400), (11, 11)], [(10, 10), (11, 400), (12, 401), (13, 402), (14, 14)]], ids=str
)
def test_nights_with_wrong_dates_hold_neither_their_correction_nor_a_later_night(nights, days):
    for number, (day, dated) in enumerate(days):
        assert nights.complete(nights.submit(f"n{number}"), having(week_until(day), dated)) == "published"


@pytest.fixture(scope="module")
def mixed(tmp_path_factory):
    """The census of a dated log until one day, beside an undated table as it was on another."""
    folder = tmp_path_factory.mktemp("mixed")
    edges = np.random.default_rng(5).integers(0, 2000, (2, 30_000))

    def mixed(until, today):
        times = (np.arange(100 * until) * 864 + 1_800_000_000).astype("datetime64[s]")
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


def test_wrong_dates_beside_an_undated_table_do_not_hold_the_next_night(nights, mixed):
    for day, dated in [(40, 40), (41, 400), (42, 42)]:
        assert nights.complete(nights.submit(f"n{day}"), ending(mixed(day, day), dated)) == "published"


@pytest.fixture
def tables(tmp_path):
    """The census of some tables. Each is a range of rows. Those with times have 100 for each day."""
    edges = np.random.default_rng(5).integers(0, 2000, (2, 30_000))

    def tables(*, undated=(), hours_late=0, **dated):
        graph = Path(tempfile.mkdtemp(dir=tmp_path))
        for number, (relation, rows) in enumerate(dated.items()):
            seconds = np.array(rows) * 864 + 1_700_000_000 + (3600 * hours_late if relation == "sells" else 0)
            table = edge_table(
                *edges[:, rows] + number, relation=relation, time=seconds.astype("datetime64[s]")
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


def test_wrong_dates_in_a_log_that_loses_rows_hold_no_later_night(nights, tables):
    days = [(0, 60, 0), (4, 61, 200), (8, 62, 200), (12, 63, 0)]
    censuses = [tables(sells=range(100 * since, 100 * until), hours_late=late) for since, until, late in days]
    assert states_of(nights, censuses) == ["published"] * 4


@pytest.mark.parametrize(("rows", "state"), [(6300, "published"), (6050, "held")], ids=["next", "backfill"])
def test_wrong_dates_hold_no_later_night_though_a_refresh_added_hardly_a_row(nights, tables, rows, state):
    runs = [(6000, 0, False), (6100, 0, False), (6200, 480, False), (6201, 480, True), (rows, 0, False)]
    for number, (count, late, incremental) in enumerate(runs):
        tonight = nights.submit(f"n{number}", incremental=incremental)
        found = nights.complete(tonight, tables(sells=range(count), hours_late=late))
    assert found == state


def test_wrong_dates_in_a_table_that_does_not_change_hold_no_later_night(nights, tables):
    censuses = [
        tables(sells=range(500), hours_late=hours, undated=range(200 * night, 200 * night + 8000))
        for night, hours in enumerate([0, 0, 9, 0, 0])
    ]
    assert states_of(nights, censuses) == ["published"] * 5


@pytest.mark.parametrize("today", [44, 45])
@pytest.mark.parametrize("step", [1, 10], ids=["as large", "smaller"])
def test_todays_dated_table_does_not_excuse_a_backfill_of_another(nights, tables, step, today):
    days = [(40, 40), (42, 42), (43, 43), (44, 44), (41, today), (45, 45)]
    censuses = [tables(bought=range(0, 100 * one, step), sells=range(100 * other)) for one, other in days]
    assert states_of(nights, censuses) == ["published"] * 4 + ["held", "published"]
    assert "its newest edge of relation 'bought' is older" in nights.ledger.run("n4").reason


@pytest.fixture
def shops(tmp_path):
    """The census of some tables of one relation, under new paths. Each is a range of rows, 100 for a day."""
    edges = np.random.default_rng(5).integers(0, 2000, (2, 30_000))

    def shops(*tables, last_is_hours_late=0):
        graph = Path(tempfile.mkdtemp(dir=tmp_path))
        listing = ""
        for number, rows in enumerate(tables, start=1):
            late = 3600 * last_is_hours_late if number == len(tables) else 0
            times = (np.array(rows) * 864 + 1_700_000_000 + late).astype("datetime64[s]")
            pq.write_table(edge_table(*edges[:, rows], time=times), graph / f"{number}.parquet")
            listing += f'[[table]]\nsource = "{number}.parquet"\n'
        (graph / "graph.toml").write_text(listing)
        return counted(graph / "graph.toml", tmp_path / "counted")

    return shops


def web(day, step=2):
    return range(0, 100 * day, step)


def till(day):
    return range(1, 100 * day, 2)


def offers(day):
    return range(2, 100 * day, 10)


@pytest.mark.parametrize("today", [43, 44])
@pytest.mark.parametrize("step", [2, 10], ids=["as large", "smaller"])
def test_todays_table_does_not_excuse_a_backfill_of_another_of_the_same_relation(nights, shops, step, today):
    censuses = [shops(web(day, step), till(day)) for day in (39, 42, 43)]
    censuses += [shops(till(today), web(40, step)), shops(till(45), web(45, step))]
    assert states_of(nights, censuses) == ["published"] * 3 + ["held", "published"]


@pytest.mark.parametrize(
    "last",
    [
        [offers(30), till(44), web(44, 10)],
        [till(44), offers(30)],
        [web(44, 10), till(20), range(2001, 4400, 2), offers(30)],
        [web(43, 10), till(44), offers(30)],
        [web(44, 10), till(44), offers(25)],
    ],
    ids=["reordered", "one goes", "one is split", "one is late", "an offer ends"],
)
def test_the_tables_of_a_relation_may_change_on_a_sound_night(nights, shops, last):
    censuses = [shops(web(day, 10), till(day), offers(30)) for day in (41, 42, 43)]
    assert states_of(nights, [*censuses, shops(*last)]) == ["published"] * 4


def test_wrong_dates_in_the_tables_of_a_relation_hold_no_later_night(nights, shops):
    days = [(41, 0), (42, 0), (43, 60), (44, 0)]
    censuses = [shops(web(day), till(day - 5), last_is_hours_late=hours) for day, hours in days]
    assert states_of(nights, censuses) == ["published"] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue in README.md")
def test_todays_rows_do_not_excuse_a_backfill_of_others_in_the_same_table(nights, tables):
    days = [(40, 40), (42, 42), (43, 43), (41, 44)]
    censuses = [tables(bought=[*range(0, 100 * one, 2), *range(1, 100 * other, 2)]) for one, other in days]
    assert states_of(nights, censuses) == ["published"] * 3 + ["held"]


@pytest.mark.parametrize(
    "sells",
    [
        [(3000, 0), (3000, 0), (3000, 0), (3300, 0), (3000, 0)],
        [(3000, 0), (3100, 0), (3200, 0), (3300, 0), (3295, 0)],
        [(3000, 0), (3100, 0), (3200, 0), (3300, 120), (3400, 0)],
    ],
    ids=["an offer ends", "its last few rows go", "its dates were wrong"],
)
def test_one_of_several_tables_may_end_sooner_on_a_sound_night(nights, tables, sells):
    censuses = [
        tables(bought=range(100 * day), sells=range(rows), hours_late=hours)
        for day, (rows, hours) in enumerate(sells, start=40)
    ]
    assert states_of(nights, censuses) == ["published"] * 5


@pytest.mark.parametrize("refreshes", [0, 3])
def test_a_sale_may_end_in_a_home_that_has_seen_only_one_full_night(nights, tables, refreshes):
    standing = [*range(1000)]
    sale = [*standing, *range(3900, 3915)]
    sells = [standing, *[sale] * refreshes, standing] if refreshes else [sale, standing]
    for day, rows in enumerate(sells, start=40):
        tonight = nights.submit(f"n{day}", incremental=bool(refreshes) and day > 40)
        assert nights.complete(tonight, tables(bought=range(100 * day), sells=rows)) == "published"


def test_todays_dated_table_does_not_excuse_a_backfill_on_the_second_night(nights, tables):
    censuses = [tables(bought=range(100 * one), sells=range(100 * day)) for one, day in [(44, 44), (41, 45)]]
    assert states_of(nights, censuses) == ["published", "held"]


@pytest.mark.parametrize(
    ("count", "years", "apart"), [(30, 63, 0), (30, 63, 1000), (6000, 63, 0), (6000, 200, 1)]
)
def test_placeholder_dates_do_not_hide_where_a_relation_ends(tmp_path, count, years, apart):
    bought = [*range(0, 4100 * 864, 864), *(86_400 * (365 * years + apart * np.arange(count)))]
    for relation, seconds in [("bought", bought), ("sells", range(0, 4500 * 864, 864 * 30 // count))]:
        times = (np.array(seconds) + 1_700_000_000).astype("datetime64[s]")
        rows = np.arange(len(times))
        (tmp_path / "graph").mkdir(exist_ok=True)
        table = edge_table(rows, rows + 1, relation=relation, time=times)
        pq.write_table(table, tmp_path / "graph" / f"{relation}.parquet")
    log = counted(tmp_path / "graph", tmp_path / "counted").logs["bought"]
    assert (log.end, log.lenient_end) == (1_700_000_000 + 4090 * 864, 1_700_000_000 + 4099 * 864)


def test_the_same_edges_with_older_dates_are_a_backfill(nights):
    for day, state in [(10, "published"), (16, "published"), (11, "held")]:
        assert nights.complete(nights.submit(f"n{day}"), having(week_until(10), day)) == state


def test_a_night_that_is_completed_in_place_is_known_though_every_night_is_typed_alike(nights, monkeypatch):
    def night(run_id, day, census):
        (folder := nights.folder / day).mkdir(exist_ok=True)
        (folder / "edges.csv").write_text(f"src,dst\na,{run_id}\n")
        monkeypatch.chdir(folder)
        return nights.complete(submit(nights, run_id, "edges.csv"), census)

    states = [night("sun", "sun", FULL), night("mon", "mon", HALF), night("tue", "tue", FULL)]
    assert [*states, night("again", "mon", FULL)] == ["published", "held", "published", "held"]
    assert night("wed", "wed", FULL) == "published"


def test_a_link_may_point_to_two_folders_in_turn(nights):
    for night in range(5):
        (file := nights.folder / f"{night % 2}.csv").write_text(f"src,dst\na,n{night}\n")
        (latest := nights.folder / "latest.csv").unlink(missing_ok=True)
        latest.symlink_to(file)
        assert nights.complete(submit(nights, f"n{night}", latest)) == "published"


def test_a_rollback_rejects_the_input_of_a_run_that_retention_has_removed(nights):
    nights.publish("mon")
    reader = nights.ledger.hold("mon")
    nights.publish("tue", "wed")
    assert nights.clean_up(keep=1) == ["mon", "wed"]
    assert nights.roll_back() == "mon"
    reader.release()
    assert nights.complete(nights.submit("again", data="tue")) == "held"


@pytest.mark.parametrize("listed", [100, 3])
def test_a_rollback_rejects_the_input_of_any_number_of_removed_runs(nights, monkeypatch, listed):
    monkeypatch.setattr("graphquilt.runs.ledger.SUCCESSION_LENGTH", listed)
    nights.publish("good")
    reader = nights.ledger.hold("good")
    nights.publish(*(f"bad-{number}" for number in range(12)))
    assert nights.clean_up(keep=1) == ["good", "bad-11"]
    nights.command("rollback", "good")
    assert nights.ledger.current().id == "good"
    reader.release()
    assert nights.complete(nights.submit("again", data="bad-0")) == "held"
    assert nights.complete(nights.submit("next")) == "published"


def test_a_rollback_rejects_runs_that_are_kept_but_were_current_long_ago(nights, monkeypatch):
    monkeypatch.setattr("graphquilt.runs.ledger.SUCCESSION_LENGTH", 3)
    nights.publish("early", "good", *(f"bad-{number}" for number in range(12)))
    nights.ledger.roll_back("good")
    assert [run.id for run in nights.ledger.runs() if not run.rolled_back] == ["early", "good"]
    assert nights.complete(nights.submit("again", data="bad-0")) == "held"


@pytest.mark.xfail(strict=True, raises=UsageError, reason="a known issue in README.md")
def test_a_plain_rollback_goes_to_a_kept_run_that_was_current_long_ago(nights, monkeypatch):
    monkeypatch.setattr("graphquilt.runs.ledger.SUCCESSION_LENGTH", 3)
    nights.publish(*(f"n{number}" for number in range(14)))
    nights.ledger.roll_back("n3")
    assert [nights.roll_back(), nights.roll_back()] == ["n2", "n1"]


def test_a_rollback_to_an_old_run_that_was_promoted_late_rejects_only_what_followed_that(nights, monkeypatch):
    monkeypatch.setattr("graphquilt.runs.ledger.SUCCESSION_LENGTH", 3)
    late = nights.submit("late")
    nights.publish(*(f"n{number}" for number in range(14)))
    assert nights.complete(late) == "held"
    nights.command("promote", "late")
    nights.publish("next")
    assert nights.roll_back() == "late"
    assert [run.id for run in nights.ledger.runs() if run.rolled_back] == ["next"]
    assert nights.roll_back() == "n13"


def test_a_plain_rollback_never_goes_to_a_run_that_0_3_left_unmarked(nights, monkeypatch):
    monkeypatch.setattr("graphquilt.runs.ledger.SUCCESSION_LENGTH", 3)
    nights.publish("good", "bad", "next")
    nights.ledger.catalog.commit(expect={}, put={"succession": b"good next"})
    for number in range(3):
        nights.ledger.take_order(f"failed-{number}", "nowhere")
    assert nights.roll_back() == "good"


def rewritten(edges, folder, how):
    folder.mkdir()
    if how == "as text":
        pyarrow.csv.write_csv(edges, folder / "0.csv")
    elif how == "in two files, backwards":
        pq.write_table(edges[100:][::-1], folder / "0.parquet", compression="gzip")
        pq.write_table(edges[:100], folder / "1.parquet")
    else:
        pq.write_table(edges.replace_schema_metadata(how), folder / "0.parquet")
    return folder


@pytest.fixture
def deliver(nights, tmp_path):
    """Submit one of two nights' rows, written in some way, and complete the run with their real census."""
    for night in range(2):
        write_graph(str(tmp_path / f"graph{night}"), Recipe(edges=5000, night=night))

    def deliver(run_id, night, how=None):
        folder = rewritten(pq.read_table(tmp_path / f"graph{night}/edges"), tmp_path / run_id, how)
        return nights.complete(submit(nights, run_id, folder), counted(folder, tmp_path / "counted"))

    return deliver


@pytest.mark.parametrize("rolled_back", [False, True], ids=["old", "rejected"])
@pytest.mark.parametrize(
    "how", ["as text", "in two files, backwards", {"org.apache.spark.version": "4"}], ids=str
)
def test_rows_are_known_in_files_that_were_written_again(nights, deliver, rolled_back, how):
    assert [deliver("mon", 0), deliver("tue", 1)] == ["published"] * 2
    if rolled_back:
        nights.roll_back()
    nights.clean_up(keep=1)
    assert deliver("wed", 1 if rolled_back else 0, how) == "held"
    assert ("a rollback rejected" if rolled_back else "first submitted") in nights.ledger.run("wed").reason
    assert deliver("thu", 0 if rolled_back else 1, how) == "published"


def test_what_an_author_notes_in_a_footer_counts_as_data(nights, deliver):
    assert [deliver("mon", 0), deliver("tue", 1, {"day": "tue"})] == ["published"] * 2
    nights.roll_back()
    assert deliver("again", 1, {"day": "tue", "writer.model.name": "other"}) == "held"
    assert deliver("wed", 1, {"day": "wed"}) == "published"


def test_the_checksum_depends_on_every_column(tmp_path):
    write_graph(str(tmp_path / "graph"), Recipe(edges=5000, times=True))
    edges = pq.read_table(tmp_path / "graph/edges")
    checksums = {counted(tmp_path / "graph", tmp_path / "blobs").checksum}
    for name in ("src_type", "src", "dst", "relation", "weight", "time", None):
        other = edges.set_column(edges.column_names.index(name), name, edges[name][::-1]) if name else edges
        checksums.add(counted(rewritten(other, tmp_path / str(name), None), tmp_path / "blobs").checksum)
    assert len(checksums) == 8


@pytest.mark.parametrize(("before", "missed"), [((0, 1, 3, 4), 2), ((0, 2), 1), ((1, 2, 3), 0)], ids=str)
def test_a_backfill_without_times_does_not_replace_a_later_night(nights, market, before, missed):
    for night in before:
        assert nights.complete(nights.submit(f"n{night}"), market[night]) == "published"
    assert nights.complete(nights.submit("missed"), market[missed]) == "held"
    assert nights.complete(nights.submit("next"), market[4]) == "published"


@pytest.mark.parametrize(
    ("hours_ago", "state"),
    [
        ({3: 24, 4: 1, 0: 96}, "held"),
        ({1: 1, 0: 24}, "held"),
        ({0: 48, 1: 1, 2: 5}, "published"),
        ({0: 0.1, 1: 0.5}, "published"),
        ({0: -48, 1: 1}, "published"),
    ],
    ids=["missed", "the second run", "after a late correction", "copied together", "after a wrong clock"],
)
def test_old_files_without_times_are_held_unless_their_edges_move_on(nights, market, hours_ago, state):
    for night, hours in hours_ago.items():
        (file := nights.folder / f"{night}.csv.gz").write_bytes(gzip.compress(b"src,dst\na,n%d\n" % night))
        os.utime(file, (0, time.time() - 3600 * hours))
        found = nights.complete(submit(nights, f"n{night}", file), market[night])
    assert found == state


@pytest.mark.parametrize("ends", [(7, 7, 7, 7), (0, 0, 0, 7)], ids=["never changed", "dated by the week"])
def test_dates_that_end_together_do_not_excuse_a_backfill(nights, market, ends):
    for night, day in zip((0, 1, 2, 4), ends, strict=True):
        assert nights.complete(nights.submit(f"n{night}"), ending(market[night], day)) == "published"
    assert nights.complete(nights.submit("missed"), ending(market[3], 7)) == "held"


def test_dates_that_end_together_do_not_excuse_old_files(nights, market):
    for night, state in [(1, "published"), (0, "held")]:
        (file := nights.folder / f"{night}.csv").write_text(f"src,dst\na,n{night}\n")
        os.utime(file, (0, time.time() - 86_400 * (2 - night)))
        assert nights.complete(submit(nights, f"n{night}", file), ending(market[night], 7)) == state


def test_a_night_that_is_known_by_its_dates_may_be_corrected_under_another_path(nights, market):
    for run_id, night, day in [("mon", 0, 0), ("tue", 2, 1), ("corrected", 1, 1)]:
        assert nights.complete(nights.submit(run_id), ending(market[night], day)) == "published"


def test_a_correction_in_place_may_remove_the_newest_file(nights):
    (folder := nights.folder / "latest").mkdir()
    for name in ("old", "junk"):
        (folder / f"{name}.csv").write_text(f"src,dst\na,{name}\n")
    os.utime(folder / "old.csv", (0, time.time() - 86_400))
    nights.complete(submit(nights, "mon", folder))
    (folder / "junk.csv").unlink()
    assert nights.complete(submit(nights, "corrected", folder)) == "published"


def test_a_correction_in_place_may_undo_some_of_last_nights_changes(nights, market):
    for run_id, night in [("mon", 0), ("tue", 2), ("corrected", 1)]:
        assert nights.complete(nights.submit(run_id, path="latest"), market[night]) == "published"


@pytest.mark.parametrize(("version", "state"), [(None, "published"), (1, "held")], ids=["latest", "older"])
def test_a_delta_table_is_corrected_in_place_by_its_latest_version(nights, market, version, state):
    folder = str(nights.folder / "delta")

    def night(run_id, census, version=None):
        submitter = Submitter(nights.ledger, nights.blobs, Config(), print)
        with submitter.submitted(Submission(Table(folder, version=version), run_id)) as record:
            return nights.complete(record, census)

    for number in range(3):
        write_deltalake(folder, edge_table([number], [9]), mode="append")
        assert number == 1 or night(f"n{number}", market[number]) == "published"
    write_deltalake(folder, edge_table([3], [9]), mode="overwrite")
    assert night("again", market[1], version) == state


def test_the_full_nights_are_remembered_behind_any_number_of_refreshes(nights, monkeypatch):
    monkeypatch.setattr("graphquilt.runs.ledger.SUCCESSION_LENGTH", 10)
    nights.publish("mon", "tue")
    for hour in range(24):
        assert nights.complete(nights.submit(f"refresh-{hour}", incremental=True)) == "published"
    nights.roll_back()
    assert list(nights.ledger.nights())[:2] == ["mon", "tue"]
    assert len(nights.ledger.succession()) <= 12


@pytest.mark.parametrize("refreshes", [2, 9])
def test_refreshes_do_not_show_how_many_nodes_a_night_usually_loses(nights, refreshes):
    def night(run_id, share, **request):
        counts = Survivors(nodes_before=1000, weight_before=1000, weight=round(1000 * share))
        census = FULL.model_copy(update={"survivors": {"bought": {"shopper": counts}}})
        return nights.complete(nights.submit(run_id, **request), census)

    nights.publish("first")
    for day, (share, state) in enumerate([(0.7, "published"), (0.5, "published"), (0.1, "held")]):
        for hour in range(refreshes):
            assert night(f"refresh-{day}-{hour}", 1, incremental=True) == "published"
        assert night(f"n{day}", share) == state
    assert night("wrecked-refresh", 0.5, incremental=True) == "held"


@pytest.mark.parametrize(("refreshes", "incremental"), [(1, True), (9, True), (1, False)])
def test_a_run_that_moves_the_window_is_judged_by_those_that_moved_it(nights, refreshes, incremental):
    def night(run_id, since, share, **request):
        counts = Survivors(nodes_before=1000, weight_before=1000, weight=round(1000 * share))
        log = Log(rows=1000, start=since, end=9, lenient_end=9, sketch="")
        census = FULL.model_copy(
            update={"survivors": {"bought": {"shopper": counts}}, "logs": {"bought": log}}
        )
        return nights.complete(nights.submit(run_id, **request), census)

    assert [night("first", 0, 1), night("refresh", 0, 1, incremental=True)] == ["published"] * 2
    for day, share in enumerate([0.7, 0.5, 0.5], start=1):
        assert night(f"slide-{day}", day, share, incremental=incremental) == "published"
        assert night(f"n{day}", day, 1) == "published"
        for hour in range(refreshes):
            assert night(f"refresh-{day}-{hour}", day, 1, incremental=incremental) == "published"
    assert night("wrecked-refresh", 3, 0.5, incremental=incremental) == "held"
    assert night("wrecked-night", 3, 0.5) == "held"
    assert night("wrecked-slide", 4, 0.05, incremental=True) == "held"


@pytest.mark.parametrize(
    ("expiring", "incremental"), [("offers", False), ("offers", True), ("bought", False)]
)
def test_rows_that_expire_at_any_hour_do_not_hide_which_run_moves_a_window(nights, expiring, incremental):
    starts = {"bought": 0, "offers": 0}

    def night(run_id, share, **request):
        starts[expiring] += 1
        starts["bought"] += share < 1
        counts = Survivors(nodes_before=1000, weight_before=1000, weight=round(1000 * share))
        logs = {name: Log(rows=9, start=at, end=99, lenient_end=99, sketch="") for name, at in starts.items()}
        census = FULL.model_copy(update={"survivors": {"bought": {"shopper": counts}}, "logs": logs})
        return nights.complete(nights.submit(run_id, **request), census)

    night("first", 1)
    for day, share in enumerate([0.7, 0.5, 0.5]):
        for hour in range(9):
            assert night(f"refresh-{day}-{hour}", 1, incremental=True) == "published"
        assert night(f"slide-{day}", share, incremental=incremental) == "published"
    assert night("wrecked", 0.05, incremental=incremental) == "held"


@pytest.mark.parametrize(
    "refreshes",
    [
        1,
        2,
        pytest.param(9, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="see README.md")),
    ],
)
@pytest.mark.parametrize("start", [None, 0], ids=["no times", "a very old row"])
def test_a_refresh_may_move_a_window_whose_start_does_not_show(nights, start, refreshes):
    def night(run_id, share, **request):
        counts = Survivors(nodes_before=1000, weight_before=1000, weight=round(1000 * share))
        logs = {} if start is None else {"bought": Log(rows=1000, start=0, end=9, lenient_end=9, sketch="")}
        census = FULL.model_copy(update={"survivors": {"bought": {"shopper": counts}}, "logs": logs})
        if (state := nights.complete(nights.submit(run_id, **request), census)) == "held":
            nights.ledger.promote(run_id)
        return state

    night("first", 1)
    for day in range(3):
        state = night(f"slide-{day}", 0.7, incremental=True)
        night(f"n{day}", 1)
        for hour in range(refreshes):
            night(f"refresh-{day}-{hour}", 1, incremental=True)
    assert state == "published"
    assert night("slide", 0.7, incremental=True) == "published"
    assert night("wrecked-refresh", 0.7, incremental=True) == "held"


@pytest.mark.parametrize(
    "restarts",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="see README.md")
        ),
    ],
)
def test_a_refresh_may_not_lose_as_many_nodes_as_a_full_night_by_starting_again(nights, restarts):
    def losing(share):
        counts = Survivors(nodes_before=1000, weight_before=1000, weight=round(1000 * (1 - share)))
        return FULL.model_copy(update={"survivors": {"bought": {"shopper": counts}}})

    for day in range(4):
        if day:
            nights.complete(nights.submit(f"refresh-{day}", incremental=True), losing(0))
        if nights.complete(nights.submit(f"n{day}"), losing(0.5)) == "held":
            nights.ledger.promote(f"n{day}")
    wreck = nights.submit("wreck", incremental=True)
    if restarts:
        full = wreck.spec.model_copy(update={"continuation": "full"})
        wreck = nights.writer(wreck).restart(full, wreck.code_version, "because many nodes are new")
    assert nights.complete(wreck, losing(0.75)) == "held"


def test_a_burst_of_edges_that_fades_is_no_backfill(nights, tmp_path):
    """The nights after it lie between the one before it and the burst, but each also has its own changes."""
    edges = np.random.default_rng(5).integers(0, 3000, (2, 30_000))
    for night, burst in enumerate([0, 0, 0, 2400, 1200, 600, 300]):
        tonight = np.hstack([edges[:, : 18_000 + 100 * night], edges[:, 30_000 - burst :]])
        pq.write_table(edge_table(*tonight), tmp_path / "edges.parquet")
        census = counted(tmp_path / "edges.parquet", tmp_path / "counted")
        assert nights.complete(nights.submit(f"n{night}"), census) == "published"


@pytest.mark.parametrize(("before", "missed"), [((0, 2, 3, 4), 1), ((0, 1, 2, 4), 3)], ids=str)
def test_a_backfill_is_known_after_a_fresh_night_that_moved_on(nights, market, before, missed):
    for night in before:
        assert nights.complete(nights.submit(f"n{night}", fresh=night == 4), market[night]) == "published"
    assert nights.complete(nights.submit("missed"), market[missed]) == "held"


@pytest.mark.parametrize("missed", range(4))
def test_refreshes_do_not_hide_a_backfill(nights, market, missed):
    for night in sorted({*range(5)} - {missed}):
        assert nights.complete(nights.submit(f"n{night}"), market[night]) == "published"
        for number in range(8):
            census = market[night].model_copy(update={"checksum": f"{night}-{number}"})
            refresh = nights.submit(f"n{night}-{number}", incremental=True)
            assert nights.complete(refresh, census) == "published"
    assert nights.complete(nights.submit("missed"), market[missed]) == "held"


def test_a_backfill_is_known_after_a_promoted_night_that_moved_on(nights, market):
    for night in (0, 2, 3):
        nights.complete(nights.submit(f"n{night}"), market[night])
    assert nights.complete(nights.submit("n4"), market[4], drift=0.9) == "held"
    nights.ledger.promote("n4")
    assert nights.complete(nights.submit("missed"), market[1]) == "held"


def test_the_nights_before_a_fresh_run_say_nothing_of_the_order_of_those_after_it(nights, market):
    for number, night in enumerate([0, 1, 3, 0, 1, 2]):
        census = market[night].model_copy(update={"checksum": str(number)})
        assert nights.complete(nights.submit(f"n{number}", fresh=night == 0), census) == "published"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sound night after a bad one looks the same")
def test_a_backfill_without_times_is_known_in_a_home_of_two_nights(nights, market):
    for night in (3, 4):
        nights.complete(nights.submit(f"n{night}"), market[night])
    assert nights.complete(nights.submit("n0"), market[0]) == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the fresh night may have gone back in time")
def test_a_backfill_is_known_after_a_fresh_night_that_followed_only_one(nights, market):
    nights.complete(nights.submit("n0"), market[0])
    nights.complete(nights.submit("n2", fresh=True), market[2])
    assert nights.complete(nights.submit("missed"), market[1]) == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue in README.md")
def test_rejected_rows_are_known_though_their_writer_stamps_each_file(nights, deliver):
    deliver("mon", 0, {"job": "1"})
    deliver("tue", 1, {"job": "2"})
    nights.roll_back()
    assert deliver("again", 1, {"job": "3"}) == "held"


def orders_and_sellers(folder, bought, sells):
    """Each is the ends of some edges, and their seconds."""
    graph = Path(tempfile.mkdtemp(dir=folder))
    for relation, (ends, seconds) in {"bought": bought, "sells": sells}.items():
        table = edge_table(*ends, relation=relation, time=np.array(seconds).astype("datetime64[s]"))
        pq.write_table(table, graph / f"{relation}.parquet")
    return counted(graph, folder / "counted")


def log(rows, *, pairs=10**6):
    """100 rows a day, whose edges recur after so many `pairs`."""
    rows = np.array(rows)
    return (rows % pairs, rows % pairs + 1), rows * 864 + 1_700_000_000


def test_a_backfill_of_a_log_whose_edges_recur_is_held_on_the_second_night(nights, tmp_path):
    censuses = [
        orders_and_sellers(tmp_path, log(range(100 * one), pairs=1000), log(range(100 * day)))
        for one, day in [(44, 44), (41, 45)]
    ]
    assert states_of(nights, censuses) == ["published", "held"]


def test_a_backfill_of_a_window_whose_edges_recur_is_held_on_the_second_night(nights, tmp_path):
    censuses = [
        orders_and_sellers(
            tmp_path, log(range(100 * (one - 30), 100 * one), pairs=1000), log(range(100 * day))
        )
        for one, day in [(44, 44), (41, 45)]
    ]
    assert states_of(nights, censuses) == ["published", "held"]


def test_a_sale_may_end_on_the_second_night_though_one_row_is_dated_1970(nights, tmp_path):
    censuses = []
    for day, rows in [(40, [*range(1000), *range(3900, 3915)]), (41, range(1000))]:
        ends, seconds = log(rows)
        censuses.append(orders_and_sellers(tmp_path, log(range(100 * day)), (ends, [0, *seconds[1:]])))
    assert states_of(nights, censuses) == ["published"] * 2


def test_rows_may_move_from_an_archive_to_the_live_table(nights, shops):
    days = [(60, 7), (61, 7), (62, 7), (63, 7), (64, 30)]
    censuses = [shops(range(100 * (day - live)), range(100 * (day - live), 100 * day)) for day, live in days]
    assert states_of(nights, censuses) == ["published"] * 5


def test_several_runs_a_day_do_not_hide_a_daily_table(nights, tables):
    runs = [(100 * (half // 2), 50 * half) for half in range(80, 87)] + [(4000, 4350)]
    censuses = [tables(bought=range(bought), sells=range(sells)) for bought, sells in runs]
    assert states_of(nights, censuses) == ["published"] * 7 + ["held"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the end of an offer looks the same")
def test_a_backfill_of_a_table_that_seldom_gains_rows_is_held(nights, tables):
    runs = [(40, 3000), (41, 3000), (42, 3000), (43, 3300), (44, 3000)]
    censuses = [tables(bought=range(100 * day), sells=range(rows)) for day, rows in runs]
    assert states_of(nights, censuses)[-1] == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue in README.md")
def test_a_few_rows_may_move_from_a_long_archive(nights, shops):
    runs = [(28_000, 28_700), (28_100, 28_800), (28_200, 28_900), (28_185, 29_000)]
    censuses = [shops(range(boundary), range(boundary, rows)) for boundary, rows in runs]
    assert states_of(nights, censuses) == ["published"] * 4


@pytest.mark.parametrize(("last", "state"), [(41, "held"), (45, "published")], ids=["backfill", "next"])
def test_wrong_dates_that_go_on_for_weeks_do_not_hide_where_a_relation_ends(nights, tmp_path, last, state):
    censuses = []
    for one, day in [(42, 42), (43, 43), (44, 44), (last, 45)]:
        bought = log([*range(100 * one), *range(73_000, 76_000, 30)])
        censuses.append(orders_and_sellers(tmp_path, bought, log(range(100 * day))))
    assert censuses[-1].stray_times == 100
    assert states_of(nights, censuses) == ["published"] * 3 + [state]


def test_a_relation_is_not_stale_because_tonight_doubts_its_newest_dates(nights, tables):
    censuses = [tables(bought=range(100 * day)) for day in (42, 43, 44, 40)]
    censuses[-1] = censuses[-1].model_copy(update={"lenient_end": censuses[-2].end + 86_400})
    censuses[-1] = censuses[-1].model_copy(update={"distinct": tables(bought=range(4500)).distinct})
    assert states_of(nights, censuses) == ["published"] * 4


def test_wrong_dates_that_go_on_for_weeks_do_not_hide_where_the_graph_ends(nights, tmp_path):
    censuses = [
        orders_and_sellers(
            tmp_path, log([*range(100 * day), *range(73_000, 76_000, 30)]), log(range(100 * day))
        )
        for day in (44, 41)
    ]
    assert states_of(nights, censuses) == ["published", "held"]


@pytest.mark.parametrize(("pairs", "ahead"), [(10**6, 20), (1000, 20), (10**6, 8)])
@pytest.mark.parametrize(("last", "state"), [(37, "held"), (63, "published")], ids=["backfill", "next"])
def test_a_backfill_is_held_though_its_stray_dates_reach_last_night(
    nights, tmp_path, last, state, pairs, ahead
):
    censuses = []
    for day in (62, last):
        rows = np.append(np.arange(-3000, 0), 100 * np.arange(ahead, ahead + 30) + 50) + 100 * day
        ends, seconds = log(rows, pairs=pairs)
        for end in ends:
            end[3000:] += 10**7  # No other night has the edges of the strays.
        censuses.append(orders_and_sellers(tmp_path, (ends, seconds), log(range(100 * day - 50, 100 * day))))
    assert censuses[-1].stray_times == 30
    assert states_of(nights, censuses) == ["published", state]


@pytest.mark.parametrize("window", [30, 1000])
@pytest.mark.parametrize(("last", "state"), [(37, "held"), (63, "published")], ids=["backfill", "next"])
def test_strays_that_begin_at_once_hide_no_backfill_of_edges_that_recur(
    nights, tmp_path, last, state, window
):
    censuses = []
    for day in (62, last):
        rows = np.append(
            np.arange(100 * max(day - window, 0), 100 * day), 100 * np.arange(day, day + 30) + 50
        )
        table = log(rows, pairs=1000)
        censuses.append(orders_and_sellers(tmp_path, table, table))
    assert censuses[-1].lenient_end
    assert states_of(nights, censuses) == ["published", state]
