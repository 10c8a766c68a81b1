"""Input is known by its rows. Without dates, its path, files and edges give only a guess at its age."""

import gzip
import os
import shutil
import time

import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from graphquilt import Table
from graphquilt.errors import UsageError
from graphquilt.home import Config
from graphquilt.inputs.tables import canonical
from graphquilt.pipeline.facts import DistinctEdges
from graphquilt.runs.records import PastRun
from graphquilt.runs.request import Submission
from graphquilt.runs.submission import Submitter
from graphquilt.settings import InputSettings
from graphquilt.tools.synth import Recipe, write_graph
from support.shapes import edge_table
from tests.runs.nights import FULL, HALF, counted, ending, on


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    """The censuses of five real nights in a row."""
    folder = tmp_path_factory.mktemp("market")
    for night in range(5):
        write_graph(str(folder / str(night)), Recipe(edges=20_000, night=night))
    return [counted(folder / str(night), folder / "blobs") for night in range(5)]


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


def test_a_plain_rollback_goes_to_a_kept_run_that_was_current_long_ago(nights, monkeypatch):
    monkeypatch.setattr("graphquilt.runs.ledger.SUCCESSION_LENGTH", 3)
    nights.publish(*(f"n{number}" for number in range(14)))
    nights.ledger.roll_back("n3")
    assert [nights.roll_back(), nights.roll_back()] == ["n2", "n1"]
    assert [run.id for run in nights.ledger.runs() if not run.rolled_back] == ["n0", "n1"]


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
    with pytest.raises(UsageError, match="whether run bad was rolled back"):
        nights.ledger.roll_back()
    assert nights.ledger.current().id == "next"
    # Version 0.3 did mark the input, unless it was also that of the run to which it went back.
    mark = f"rejected/{nights.ledger.run('bad').spec.snapshot.fingerprint}"
    nights.ledger.catalog.commit(expect={}, put={mark: b"1"})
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


def test_a_backfill_without_times_is_known_in_a_home_of_two_nights(nights, market):
    """Only a date can tell it from a sound night after a bad one."""
    for night in (3, 4):
        nights.complete(nights.submit(f"n{night}", date=on(night)), market[night])
    assert nights.complete(nights.submit("n0", date=on(0)), market[0]) == "held"
    assert nights.complete(nights.submit("undated"), market[0]) == "held"


def test_a_backfill_is_known_after_a_fresh_night_that_followed_only_one(nights, market):
    """Only a date can tell that the fresh night did not go back in time."""
    nights.complete(nights.submit("n0", date=on(0)), market[0])
    nights.complete(nights.submit("n2", date=on(2), fresh=True), market[2])
    assert nights.complete(nights.submit("missed", date=on(1)), market[1]) == "held"
    assert nights.complete(nights.submit("undated"), market[1]) == "held"


def test_rejected_rows_are_known_though_their_writer_stamps_each_file(nights, deliver):
    deliver("mon", 0, {"job": "1"})
    deliver("tue", 1, {"job": "2"})
    nights.roll_back()
    assert deliver("again", 1, {"job": "3"}) == "held"
    assert "a rollback rejected" in nights.ledger.run("again").reason


def test_rows_that_version_0_4_knew_together_with_their_stamp_are_still_known(nights):
    def having_rows(checksum):
        return FULL.model_copy(update={"checksum": checksum * 16})

    past = PastRun(input_order=1, data_order=1, fingerprint="old", id_is_free=False, rows="a" * 16 + "1" * 16)
    put = {"order": b"1", "past/sun": past.model_dump_json().encode(), f"rejected/{'b' * 16}{'2' * 16}": b"1"}
    nights.ledger.catalog.commit(expect={}, put=put)
    nights.publish("mon")
    assert nights.complete(nights.submit("superseded"), having_rows("a")) == "held"
    assert nights.complete(nights.submit("rejected"), having_rows("b")) == "held"
    nights.ledger.promote("rejected")
    assert not nights.ledger.catalog.scan("rejected/")
