"""Steps among nights, rollbacks, retention, backups and losses."""

import json
import shutil
from contextlib import closing

import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.errors import GraphquiltError, RefusedError, UnknownRunError, UsageError
from graphquilt.home import Home
from graphquilt.pin import connected
from graphquilt.runs.step_audits import Damage, StepAudits
from graphquilt.runs.stepping import StepWriter
from graphquilt.runs.steps import Steps
from tests.conftest import S3_READER_KEY
from tests.export.test_changed_since import check_changes
from tests.export.test_smaller import orders
from tests.local_cluster import eventually
from tests.published_runs import publish, random_nodes
from tests.published_steps import add_step, current_rows, rows_of, step


def command(home, *words):
    return CliRunner().invoke(app, [*map(str, words), f"--home={home}"], catch_exceptions=False).stdout


def status(home, *words):
    return json.loads(command(home, "status", "--json", *words))


def current(home):
    with graphquilt.open(home) as run:
        return run.id


def night(home, day):
    graphquilt.embed(orders(day), home, run_id=f"day-{day}", partitions=1, workers=1, progress=False).close()


@pytest.fixture
def home(tmp_path):
    for name in "one", "two":
        publish(tmp_path / "home", random_nodes(product=range(100)), name)
    return tmp_path / "home"


@pytest.mark.parametrize(("followed", "left"), [(False, "two"), (True, "one")])
def test_a_plain_rollback_undoes_the_last_run_and_drops_the_steps(home, tmp_path, followed, left):
    first, _ = step(home, 1, followed=followed, product=[1, 500])
    second, _ = step(home, 2, followed=followed, product=[2])
    assert command(home, "rollback") == f"run {left} is current\n"
    assert current(home) == left
    assert [status(home, "--run", each)["rolled_back"] for each in (first, second)] == [True, True]
    assert check_changes(home, tmp_path, second, left) == (
        {("product", 1), ("product", 2)},
        {("product", 500)},
    )
    command(home, "rollback", "two")
    assert current(home) == "two"


def test_a_rollback_goes_to_any_step_and_later_ones_build_on_that(home):
    before = current_rows(home)
    first, rows = step(home, 1, product=[1], run_id="first")
    second, undone = step(home, 2, product=[2])
    command(home, "rollback", "first")
    third, more = step(home, 3, product=[3])
    assert current_rows(home) == before | rows | more

    def rolled_back():
        return [status(home, "--run", each)["rolled_back"] for each in (first, second, third)]

    assert rolled_back() == [False, True, False]
    command(home, "rollback", second)
    assert current_rows(home) == before | rows | undone
    assert rolled_back() == [False, False, True]
    listed = json.loads(command(home, "runs", "--json"))["runs"]
    assert [(each["run_id"], each["current"]) for each in listed[2:]] == [("first", False), (second, True)]
    with graphquilt.open(home) as run:
        assert [status(home)[name] for name in ("run_id", "night", "digest")] == [second, "two", run.digest]


@pytest.mark.parametrize("meanwhile", ["step", "night", "rollback", "there and back"])
def test_a_step_is_refused_if_anything_has_moved_since_it_began(home, meanwhile):
    with (
        connected(Home(home)) as (ledger, blobs),
        closing(StepWriter(ledger, blobs, followed=True)) as writer,
    ):
        tip = Steps(ledger).tip()
        if meanwhile == "step":
            step(home, product=[1])
        elif meanwhile == "night":
            publish(home, random_nodes(product=range(100)), "three")
        else:
            ledger.roll_back()
        if meanwhile == "there and back":
            ledger.roll_back("two")
        expected = current(home)
        assert add_step(writer, blobs, tip, {"product": [2]}, seed=1)[0] is None
    assert current(home) == expected


def test_a_step_changes_no_key_that_a_night_depends_on_and_takes_no_runs_id(home):
    with (
        connected(Home(home)) as (ledger, blobs),
        closing(StepWriter(ledger, blobs, followed=False)) as writer,
    ):
        before = ledger.catalog.scan("")
        assert add_step(writer, blobs, Steps(ledger).tip(), {"product": [2]}, seed=1, run_id="one")[0] is None
        step(home, product=[1])
        assert before.items() <= ledger.catalog.scan("").items()


def test_the_export_of_a_step_is_live_until_a_rollback_drops_it(home, tmp_path):
    command(home, "export", tmp_path / "{run}")
    first, _ = step(home, product=[1])
    assert command(home, "outputs", "--latest=vectors").strip() == str(tmp_path / "two")
    command(home, "export", tmp_path / "{run}")
    assert command(home, "outputs", "--latest=vectors").strip() == str(tmp_path / first)
    with graphquilt.open(home) as run:
        command(home, "rollback")
        with pytest.raises(RefusedError, match="rolled back"):
            run.similar_all("product", tmp_path / "table", workers=1, progress=False)
    assert command(home, "outputs", "--latest=vectors").strip() == str(tmp_path / "two")


def test_a_steps_own_export_leaves_the_nights_on_record_and_no_other_stands_in_for_them(tmp_path):
    def own_exports(run_id):
        return [
            each["options"]["place"] for each in status(home, "--run", run_id)["exports"] if each["with_run"]
        ]

    def latest():
        return command(home, "outputs", "--latest=vectors").strip()

    home, lake, first, second = tmp_path / "home", tmp_path / "lake", "2026-01-01T00:00", "2026-01-01T01:00"
    lake.mkdir()
    for number, run_id in enumerate((first, second)):
        rows = "".join(f"s{at % 9},p{at % 7},2025-12-31T2{number}:00:{at:02}\n" for at in range(40))
        (lake / f"{number}.csv").write_text("src,dst,time\n" + rows)
        command(home, "run", lake, "--incremental", "--run-id", run_id, "--export", tmp_path / "{run}")
    assert [own_exports(each) for each in (first, second)] == [
        [str(tmp_path / each)] for each in (first, second)
    ]
    shown = status(home)
    assert (shown["night"], shown["newest_edge"]) == (first, "2025-12-31T21:00:39Z")
    command(home, "export", tmp_path / "other", "--precision=int8")
    assert latest() == str(tmp_path / second)
    command(home, "rollback")
    assert latest() == str(tmp_path / first)


def test_steps_stay_while_their_night_is_kept_or_read_and_then_leave_nothing(tmp_path):
    (tmp_path / "graphquilt.toml").write_text("keep_runs = 1\n")
    night(tmp_path, 1)
    step(tmp_path, product=[1, 9999], run_id="named")
    step(tmp_path, product=[2])
    with graphquilt.open(tmp_path, "named") as run:
        rows = rows_of(run)
        night(tmp_path, 2)
        assert current(tmp_path) == "day-2"
        assert rows_of(run) == rows
    night(tmp_path, 3)
    with pytest.raises(UnknownRunError):
        graphquilt.open(tmp_path, "named")
    with connected(Home(tmp_path)) as (ledger, blobs):
        assert not [space for space in blobs.spaces() if "overlay" in space]
        assert not ledger.catalog.scan("steps/") | ledger.catalog.scan("line/")


def test_the_rows_of_steps_are_private_and_go_when_the_next_night_comes(tmp_path):
    night(tmp_path, 1)
    with (
        connected(Home(tmp_path)) as (ledger, blobs),
        closing(StepWriter(ledger, blobs, followed=False)) as writer,
    ):
        tip = Steps(ledger).tip()
        rows = blobs.put_sections(tip.night.step_input_space, [b"rows"])
        add_step(writer, blobs, tip, {"product": [1]}, seed=1, inputs=[rows], run_id="named")
        assert not (tmp_path / "blobs" / rows.space / rows.digest).stat().st_mode & 0o007
        graphquilt.embed(orders(1), tmp_path, promote=False, partitions=1, progress=False).close()
        assert blobs.audit([rows], deep=True) == [1]
        night(tmp_path, 2)
        assert blobs.audit([rows], deep=True) == [0]
    command(tmp_path, "rollback", "named")
    assert "is sound" in command(tmp_path, "verify")
    assert command(tmp_path, "promote", "named") == "run named is current\n"


def test_a_backup_has_the_steps(tmp_path):
    night(home := tmp_path / "home", 1)
    first, _ = step(home, product=[1, 9999])
    rows = current_rows(home)
    command(home, "backup", tmp_path / "backup")
    step(home, product=[2])
    command(home, "restore", tmp_path / "backup")
    assert (current(home), current_rows(home)) == (first, rows)
    assert first in command(home, "verify")


def test_a_lost_overlay_is_reported_stops_no_reader_and_is_made_again(tmp_path):
    night(home := tmp_path / "home", 1)
    first, _ = step(home, product=[1, 9999])
    rows = current_rows(home)
    shutil.rmtree(*(home / "blobs").rglob("*-overlay"))
    assert current(home) == "day-1"
    with pytest.raises(GraphquiltError, match="not sound"):
        command(home, "verify")
    with pytest.raises(UsageError, match="lacks 1 blob"):
        command(home, "backup", tmp_path / "backup")
    with connected(Home(home)) as (ledger, blobs):
        tip = Steps(ledger).tip()
        assert StepAudits(blobs, bytes_read=0).damage(tip.step) is Damage.LAST
        Steps(ledger).drop(tip)
    with pytest.raises(GraphquiltError, match="the rest of the home is not sound"):  # Readers were given it.
        command(home, "verify")
    assert step(home, product=[1, 9999])[0] == first
    command(home, "verify")
    assert current_rows(home) == rows


def test_a_cluster_exports_steps_and_repairs_them(cluster, tmp_path):
    night(home := cluster.home.path, 1)
    first, _ = step(home, 1, product=[1, 9999])
    second, rows = step(home, 2, product=[2])
    assert check_changes(home, tmp_path, first, second) == (set(rows), set())
    shutil.rmtree(next(home.rglob("*-overlay")))
    eventually(lambda: not CliRunner().invoke(app, ["verify", f"--home={home}"]).exception)


def test_in_a_bucket_steps_are_merged_read_without_writing_and_rolled_back(s3_url, tmp_path, monkeypatch):
    night(s3_url, 1)
    views = [("day-1", current_rows(s3_url))]
    for number in range(10):
        run_id, rows = step(s3_url, number, product=[number, 9000 + number])
        views.append((run_id, views[-1][1] | rows))
    with monkeypatch.context() as patch:
        patch.setenv("AWS_ACCESS_KEY_ID", S3_READER_KEY)
        assert (current(s3_url), current_rows(s3_url)) == views[-1]
    command(s3_url, "rollback", views[4][0])
    assert (current(s3_url), current_rows(s3_url)) == views[4]
    assert len(check_changes(s3_url, tmp_path, views[-1][0], views[4][0])[1]) == 6
