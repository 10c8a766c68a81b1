"""A lake goes on changing while a night reads it, and before that night is repeated."""

import signal

import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.errors import BlobUnreachedError
from graphquilt.runs import submission
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.storage.object_stores import locate
from support.shapes import communities, edge_table
from tests.runs.calm_run import DIGEST
from tests.runs.commands import Commands

KILLED = -signal.SIGKILL


@pytest.fixture
def cli(tmp_path):
    commands = Commands(tmp_path)
    (lake := tmp_path / "lake").mkdir()
    commands.graph.rename(lake / "early.csv")
    commands.graph = lake
    return commands


def repeated(cli):
    process = cli.start_run("a")
    _, said = process.communicate()
    assert process.returncode == 0, said
    return said


def rewrite(cli):
    (cli.graph / "early.csv").rename(cli.graph / "compacted.csv")


@pytest.mark.parametrize("point", ["after-submission", "before-publication"])
@pytest.mark.parametrize("late", ["src,dst\n7,8\n", "src,dst\n"], ids=["with rows", "just begun"])
def test_a_repeated_run_goes_on_without_a_late_file_and_says_so(cli, point, late):
    cli.run("a", expect=KILLED, GRAPHQUILT_CRASH_AT=point)
    finished = cli.receipted("a")
    (cli.graph / "late.csv").write_text(late)
    assert ("it goes on without them" in repeated(cli)) == ("7" in late)
    assert cli.status()["digest"] == DIGEST
    assert all(cli.starts("a")[task] == 1 for task in finished)


@pytest.mark.parametrize(("run_id", "code"), [("2027-01-05", 0), ("nightly", 2)])
def test_once_it_has_ended_only_a_date_shows_that_the_files_are_late(cli, run_id, code):
    cli.run(run_id, expect=KILLED, GRAPHQUILT_CRASH_AT="after-publication")
    (cli.graph / "late.csv").write_text("src,dst\n7,8\n")
    cli.run(run_id, expect=code)


def test_a_repeated_run_whose_files_were_rewritten_takes_a_new_snapshot(cli):
    cli.run("a", expect=KILLED, GRAPHQUILT_CRASH_AT="after-submission")
    rewrite(cli)
    assert "takes a new snapshot" in repeated(cli)
    assert cli.current() == "a"
    cli.call("verify")


def test_but_no_saved_partition_is_given_up_for_that(cli):
    cli.run("a", expect=KILLED, GRAPHQUILT_CRASH_AT="before-publication")
    rewrite(cli)
    assert "use a new run ID" in cli.run("a", expect=2)
    assert cli.receipted("a", "train")


def test_nor_does_an_id_pass_to_another_graph(cli):
    cli.run("a", expect=KILLED, GRAPHQUILT_CRASH_AT="after-submission")
    cli.graph = cli.graph / "early.csv"
    assert "use a new run ID" in cli.run("a", expect=2)


def test_a_compaction_in_mid_run_costs_only_a_new_snapshot(tmp_path, s3_url, monkeypatch):
    store, key = locate(s3_url)
    edge_table(*communities(400)).to_pandas().to_parquet(file := tmp_path / "edges.parquet")
    store.put(f"{key}/small.parquet", file)
    compactions = [lambda: store.rename(f"{key}/small.parquet", f"{key}/large.parquet")]

    def compact(point):
        if point == "after-submission" and compactions:
            compactions.pop()()

    monkeypatch.setattr(submission, "crash_point", compact)
    with graphquilt.embed(s3_url, tmp_path / "home", run_id="a", workers=1) as run:
        assert run.id == "a" and not compactions
        with graphquilt.embed(s3_url, tmp_path / "calm", workers=1) as calm:
            assert (run.vectors("node", range(400)) == calm.vectors("node", range(400))).all()


def test_a_repeated_command_waits_for_a_listing_that_is_away(cli, monkeypatch):
    cli.run("2027-01-05")
    (cli.graph / "late.csv").write_text("src,dst\n7,8\n")
    files_of, outages = submission.files_of, [BlobUnreachedError(["listing"], ["store-1"])]

    def once_away(*arguments):
        if outages:
            raise outages.pop()
        return files_of(*arguments)

    monkeypatch.setattr(submission, "files_of", once_away)
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    words = ["run", str(cli.graph), "--run-id=2027-01-05", f"--home={cli.home.location}"]
    assert CliRunner().invoke(app, words).exit_code == 0
    assert cli.status()["digest"] == DIGEST and not outages


def test_a_new_snapshot_keeps_the_runs_flags(cli):
    cli.run("a", "--no-promote", expect=KILLED, GRAPHQUILT_CRASH_AT="after-submission")
    rewrite(cli)
    assert "takes a new snapshot" in repeated(cli)
    assert cli.status("a")["state"] == "held"


def test_a_new_snapshot_does_not_take_a_run_past_a_rollback(cli):
    cli.run("first")
    (cli.graph / "late.csv").write_text("src,dst\n7,8\n")
    cli.run("second")
    (cli.graph / "later.csv").write_text("src,dst\n7,9\n")
    cli.run("a", expect=KILLED, GRAPHQUILT_CRASH_AT="after-submission")
    cli.call("rollback")
    rewrite(cli)
    assert "begun before the last rollback" in cli.run("a", expect=3)
    assert cli.current() == "first"


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_a_repeat_without_the_condition_is_refused_and_leaves_the_run(cli, is_rewritten):
    where = "--where", "src <> 7"
    cli.run("a", *where, expect=KILLED, GRAPHQUILT_CRASH_AT="after-submission")
    if is_rewritten:
        rewrite(cli)
    assert "repeat its flags" in cli.run("a", expect=2)
    cli.run("a", *where)
