import json
import os
import shutil
import signal
import subprocess
import sys
from contextlib import closing

import psutil
import pytest

from graphquilt.runs.ledger import Ledger
from graphquilt.runs.status import concerns
from tests.local_cluster import eventually
from tests.runs.calm_run import DIGEST, PARTITIONS
from tests.runs.commands import Commands, toy_environment

KILLED = -signal.SIGKILL


@pytest.fixture
def cli(tmp_path):
    return Commands(tmp_path)


def stop_before_stitching(cli, run_id):
    process = cli.start_run(run_id, TOY_STITCH_AFTER=cli.graph.with_name("go"))
    eventually(lambda: len(cli.receipted(run_id, "train")) == PARTITIONS)
    return process


def sorted_steps(cli):
    return sorted(path.name.split("-", 2)[-1] for path in cli.home.path.glob("blobs/run-*"))


def test_a_run_is_published_and_leaves_only_what_it_keeps(cli):
    cli.run("a")
    status = cli.status()
    assert (status["run_id"], status["state"], status["nodes"], status["edges"]) == ("a", "published", 5, 9)
    assert len(status["stages"]) == 9
    assert [(p["saved"], p["attempts"]) for p in status["partitions"]] == [(True, 1)] * 10
    [snapshot] = cli.home.path.glob("blobs/run-" + "?" * 16)
    assert len(list(snapshot.iterdir())) == 2, "its two lists stay, and no copy of the input"
    assert sorted_steps(cli) == sorted(
        [snapshot.name[4:], "completion", "gather", "manifest", "stitch", "train"]
    )
    assert not cli.receipted("a", "pack")
    assert "a: published" in cli.call("status", "--watch")
    cli.run("a")
    assert set(cli.starts("a").values()) == {1}


def test_a_watcher_is_not_warned_by_comparing_a_run_with_itself_as_it_is_published(cli):
    process = stop_before_stitching(cli, "a")
    with closing(cli.home.catalog()) as catalog:
        ledger = Ledger(catalog)
        last_seen = ledger.run("a")
        cli.graph.with_name("go").touch()
        cli.finish(process)
        assert concerns(ledger, last_seen) == ()


def test_the_digest_does_not_depend_on_the_workers(cli):
    cli.run("a", "--workers", 1)
    cli.run("b", "--workers", 4, "--fresh")
    cli.run("c")
    a, b, c = (cli.status(run_id) for run_id in "abc")
    assert a["digest"] == b["digest"] != c["digest"]
    assert c["continues"] == "b"


@pytest.mark.parametrize(
    "point",
    [
        "before-submission",
        "after-submission",
        "before-receipts:2",
        "after-receipts:2",
        "before-freeing",
        "after-freeing",
        "before-publication",
        "after-publication",
        "while-sweeping",
    ],
)
def test_a_run_killed_anywhere_resumes_without_repeating_finished_tasks(cli, point):
    cli.run("a", expect=KILLED, GRAPHQUILT_CRASH_AT=point, TOY_SECONDS=0.02)
    assert cli.current() == ("a" if point in ("after-publication", "while-sweeping") else None)
    finished = cli.receipted("a")
    cli.run("a")
    assert cli.status()["digest"] == DIGEST
    starts = cli.starts("a")
    assert all(starts[task] == 1 for task in finished)
    cli.call("verify")


def test_a_child_killed_before_it_reports_costs_one_task(cli, tmp_path):
    cli.run("a", GRAPHQUILT_CRASH_AT="before-reporting:3", GRAPHQUILT_CRASH_ONCE=tmp_path / "crashed")
    assert [count for count in cli.starts("a").values() if count > 1] == [2]
    assert cli.status()["digest"] == DIGEST


def test_an_embedded_run_opens_no_port_and_leaves_no_process(cli):
    process = stop_before_stitching(cli, "a")
    family = [psutil.Process(process.pid), *psutil.Process(process.pid).children(recursive=True)]
    assert not [c for member in family for c in member.net_connections("inet")]
    process.kill()
    cli.finish(process, KILLED)


def test_lost_scratch_and_a_lost_snapshot_are_remade_and_saved_partitions_are_not(cli):
    process = stop_before_stitching(cli, "a")
    process.kill()
    cli.finish(process, KILLED)
    for space in cli.home.path.glob("blobs/run-*"):
        if not space.name.endswith("-train"):
            shutil.rmtree(space)
    cli.run("a")
    assert cli.status()["digest"] == DIGEST
    assert {count for task, count in cli.starts("a").items() if task.step == "train"} == {1}
    cli.call("verify")


def test_failures_have_their_exit_codes_and_leave_the_previous_run_current(cli):
    cli.run("a")
    assert "column src" in cli.run("bad", expect=2, TOY_FAULT="bad input")
    assert max(cli.starts("bad").values()) == 1
    assert "has error 0.25" in cli.run("refused", "--max-alignment-error", 0, expect=3)
    assert [0.25] in [partition["errors"] for partition in cli.status("refused")["partitions"]]
    cli.run("refused", expect=3)
    assert "memory" in cli.run("large", expect=1, TOY_FAULT="out of memory")
    assert cli.current() == "a"
    cli.run("large")
    assert cli.current() == "large"


def test_a_segmentation_fault_is_not_blamed_on_memory(cli):
    said = cli.run("a", expect=1, TOY_FAULT="segfault")
    assert "Segmentation fault" in said
    assert "memory" not in said


def test_a_run_id_stays_with_its_input_and_settings(cli):
    cli.run("a", "--seed", 1)
    assert "seed" in cli.run("a", "--seed", 2, expect=2)
    cli.graph.write_text("src,dst\n1,2\n2,4\n")
    assert "changed" in cli.run("a", expect=2)
    assert "partitions" in cli.run("b", "--partitions", 0, expect=2)
    assert "run ID" in cli.run("../b", expect=2)


def test_processes_that_begin_a_home_together_agree_on_its_current_run(cli):
    processes = [cli.start_run(run_id, "--fresh") for run_id in "aab"]
    for process in processes:
        assert "Traceback" not in process.communicate()[1]
    # A run that is slow to be queued may be passed. If the one with the older snapshot is, it must be held.
    current = cli.current()
    with closing(cli.home.catalog()) as catalog:
        assert current == max("ab", key=lambda run_id: Ledger(catalog).find(run_id)[0].order)
    for run_id, process in zip("aab", processes, strict=True):
        status = cli.status(run_id)
        if status["state"] == "held":
            assert process.returncode == 3 and run_id != current
            assert f"run {current} has a newer snapshot" in status["reason"]
        else:
            assert (process.returncode, status["state"]) == (0, "published")
    assert {cli.status(run_id)["digest"] for run_id in "ab"} == {DIGEST}
    assert set(cli.starts("a").values()) == {1}


def test_processes_that_share_a_home_take_turns(cli):
    cli.home.path.mkdir()
    (cli.home.path / "graphquilt.toml").write_text("keep_runs = 5")
    processes = [stop_before_stitching(cli, "a"), cli.start_run("a")]
    for run_id in "bcde":
        cli.graph = cli.graph.with_name(f"{run_id}.csv")
        cli.graph.write_text(f"src,dst\n1,2\n2,{run_id}\n")
        processes.append(cli.start_run(run_id))
        assert any("waiting for another" in line for line in processes[-1].stderr)
    cli.graph.with_name("go").touch()
    for process in processes:
        cli.finish(process)
    assert [cli.status(run_id)["continues"] for run_id in "abcde"] == [None, *"abcd"]
    assert cli.current() == "e"
    assert cli.status("a")["digest"] == DIGEST
    assert set(cli.starts("a").values()) == {1}


def test_an_older_snapshot_does_not_replace_a_newer_one(cli):
    cli.run("old", expect=KILLED, GRAPHQUILT_CRASH_AT="before-publication")
    cli.run("new")
    assert "not made current" in cli.run("old", expect=3)
    assert cli.current() == "new"


def test_a_held_run_gives_its_reasons_before_its_outcome_so_that_the_end_of_a_log_has_that(cli):
    cli.run("a", "--no-promote")
    command = [
        sys.executable,
        "-m",
        "graphquilt",
        "run",
        cli.graph,
        "--run-id=a",
        "--home",
        cli.home.location,
    ]
    said = subprocess.check_output(
        [*command, "--no-promote"], stderr=subprocess.STDOUT, env=os.environ | toy_environment(), text=True
    )
    assert [line.split()[0] for line in said.splitlines()[-3:]] == ["run", "held", "To"]


def test_retention_spares_what_is_held_and_rollback_returns_to_it(cli):
    def listed():
        return [run["run_id"] for run in json.loads(cli.call("runs", "--json"))["runs"]]

    cli.run("a")
    (cli.home.path / "graphquilt.toml").write_text("keep_runs = 1")
    with closing(cli.home.catalog()) as catalog:
        catalog.commit(expect={}, put={"holds/": b"junk", "holds/x/y/z": b"\xff"})
        hold = Ledger(catalog).hold("a")
        cli.run("b")
        assert listed() == ["a", "b"]
        cli.call("rollback")
        assert cli.current() == "a"
        cli.call("verify")
        hold.release()
    cli.run("c", expect=KILLED, GRAPHQUILT_CRASH_AT="after-retiring")
    cli.call("rollback", "b", expect=2)
    cli.run("d")
    assert "d" in listed()
    assert not {"a", "b"} & set(listed())


def test_verify_finds_one_wrong_bit(cli):
    cli.run("a")
    blob = next(cli.home.path.glob("blobs/*-train/*"))
    blob.chmod(0o600)
    blob.write_bytes(bytes([blob.read_bytes()[0] ^ 1]) + blob.read_bytes()[1:])
    assert blob.name in cli.call("verify", expect=1)


def test_the_id_of_a_run_that_bad_input_stopped_serves_for_the_mended_input(cli):
    cli.run("a", expect=2, TOY_FAULT="bad input")
    leftovers = set(cli.home.path.glob("blobs/run-*/*"))
    cli.graph.write_text("src,dst\n1,2\n2,4\n")
    cli.run("a")
    assert cli.current() == "a"
    assert leftovers
    assert not any(blob.exists() for blob in leftovers)


def test_status_says_where_the_time_of_alignment_is(cli):
    cli.run("a")
    [align] = [stage for stage in cli.status()["stages"] if stage["name"] == "align"]
    assert "train" in align["note"]
    assert align["note"] in cli.call("status")


def test_a_folder_that_cannot_be_made_is_a_mistake_of_usage(cli):
    assert str(cli.graph) in cli.call("synth", cli.graph / "graph", "--edges", 1000, expect=2)


def test_status_shows_a_run_that_has_trained_nothing_yet(cli):
    cli.run("a", expect=KILLED, GRAPHQUILT_CRASH_AT="after-submission")
    shown = cli.call("status")
    assert "0 of 10 partition(s) saved" in shown
    assert "repeat `graphquilt run`" in shown


def test_a_failed_run_makes_room_for_the_next_and_keeps_its_saved_partitions(cli):
    process = stop_before_stitching(cli, "a")
    process.kill()
    cli.finish(process, KILLED)
    [snapshot] = cli.home.path.glob("blobs/run-" + "?" * 16)
    with closing(cli.home.catalog()) as catalog:
        for hold in catalog.scan("holds/"):
            catalog.revoke(int(hold.rpartition("/")[2]))
    cli.run("b", "--no-promote")
    left = {space.name.removeprefix(snapshot.name) for space in snapshot.parent.glob(f"{snapshot.name}*")}
    assert left == {"-gather", "-train"}
    cli.run("a")
    assert cli.status()["digest"] == DIGEST
    assert {count for task, count in cli.starts("a").items() if task.step == "train"} == {1}
