"""`run --export` from the command line, with the real pipeline."""

import json
import shutil
import signal
import socket

import pytest

from graphquilt.home import Home
from graphquilt.home.setup import create_reader
from tests.export.looking import contents, exported_run
from tests.faults.commands import Commands
from tests.local_cluster import eventually


@pytest.fixture
def graph(tmp_path):
    rows = (f"{node},{(node * step + 1) % 400}\n" for node in range(400) for step in (1, 7, 31))
    (tmp_path / "edges.csv").write_text("src,dst\n" + "".join(rows))
    return tmp_path / "edges.csv"


def test_an_unknown_relation_is_refused_before_the_run_is_published_and_can_be_corrected(graph, tmp_path):
    commands = Commands(tmp_path / "home")
    words = "run", graph, "--run-id", "a", "--export", tmp_path / "out", "--relation"
    code, output, errors = commands.attempt(*words, "sold")
    assert code == 2 and "no edges of the relation 'sold' to export; it has ['edge']" in output + errors
    assert commands.ask("status")["state"] == "failed"
    assert commands.attempt(*words, "sold")[0] == 2
    assert commands.ask("status")["state"] == "failed"
    commands.do(*words, "edge")
    assert exported_run(tmp_path / "out") == "a"


def test_embedded_nights(graph, tmp_path):
    commands, out = Commands(tmp_path / "home"), tmp_path / "out"
    code, _, errors = commands.attempt("run", graph, "--export", graph)
    assert code == 2 and "is a file" in errors and not commands.home.exists()

    crashing = Commands(commands.home, {"GRAPHQUILT_CRASH_AT": "before-marking-export"})
    assert crashing.attempt("run", graph, "--run-id", "a", "--export", out)[0] == -signal.SIGKILL
    assert not (out / "_SUCCESS").exists()

    # The next run mends that export, and its own waits for the promotion.
    options = ["--precision", "float16", "--relation", "edge"]
    commands.do("run", graph, "--run-id", "b", "--export", tmp_path / "{run}", *options, "--no-promote")
    assert exported_run(out) == "a"
    assert not contents(tmp_path / "b")
    assert "`promote` will export it" in commands.do("status", "--run", "b")
    assert "exported 400 vectors" in commands.do("promote", "b")
    commands.do("export", tmp_path / "again", *options)
    assert contents(tmp_path / "b") == contents(tmp_path / "again")

    for run_id in "a", "c":
        code, _, errors = commands.attempt("run", graph, "--run-id", run_id, "--export", tmp_path / "b")
        assert code == 2 and "holds the export of run b" in errors
    assert contents(tmp_path / "b") == contents(tmp_path / "again")
    assert commands.ask("status")["run_id"] == "b"
    commands.do("run", graph, "--run-id", "a", "--export", tmp_path / "other")
    assert contents(tmp_path / "other") == contents(out)


def test_a_killed_export_does_not_take_the_place_of_the_next_night(graph, tmp_path):
    commands, out = Commands(tmp_path / "home"), tmp_path / "out"
    crashing = Commands(commands.home, {"GRAPHQUILT_CRASH_AT": "before-marking-export"})
    assert crashing.attempt("run", graph, "--run-id", "a", "--export", out)[0] == -signal.SIGKILL
    shutil.rmtree(out)
    code, _, _ = commands.attempt("run", graph, "--run-id", "b", "--export", out)
    assert (code, exported_run(out)) == (0, "b")


def test_a_place_that_is_down_keeps_no_run_from_being_published(graph, tmp_path, s3_url):
    commands = Commands(tmp_path / "home")
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        outage = Commands(commands.home, {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{closed.getsockname()[1]}"})
        code, _, errors = outage.attempt("run", graph, "--run-id", "a", "--export", s3_url)
    assert code == 1 and "is published, but not exported" in errors
    assert commands.ask("status")["state"] == "published"
    commands.do("run", graph, "--run-id", "a")
    assert exported_run(s3_url) == "a"


def test_a_cluster_exports_to_s3_while_a_worker_and_leaders_die(
    idle_cluster, s3_url, graph, tmp_path, monkeypatch
):
    cluster, commands = idle_cluster, Commands(idle_cluster.home.path)
    deaths = {"worker": "before-writing-export", "coordinator": "before-marking-export"}
    for node in cluster.description.nodes:
        role = node.name.split("-")[0]
        monkeypatch.setenv("GRAPHQUILT_CRASH_AT", deaths.get(role, ""))
        monkeypatch.setenv("GRAPHQUILT_CRASH_ONCE", str(tmp_path / role))
        cluster.start(node.name)
    monkeypatch.delenv("GRAPHQUILT_CRASH_AT")
    cluster.wait_until_ready(*(node.name for node in cluster.description.nodes))

    with commands.start("run", graph, "--run-id", "a", "--export", s3_url) as client:
        eventually(lambda: (tmp_path / "worker").exists() or client.poll() is not None)
        client.kill()
    eventually(lambda: commands.ask("status")["exports"][0]["state"] == "complete")
    assert all((tmp_path / role).exists() for role in deaths)
    assert exported_run(s3_url) == "a"
    assert "not-a-secret" not in json.dumps(commands.ask("status"))

    code, _, errors = commands.attempt("export", tmp_path / "by-fleet")
    assert (code, errors) == (0, "")
    create_reader(cluster.home, Home(tmp_path / "reader"))
    code, _, errors = Commands(tmp_path / "reader").attempt("export", tmp_path / "by-reader")
    assert code == 0 and "alone, because a reader cannot" in errors
    assert contents(s3_url) == contents(tmp_path / "by-fleet") == contents(tmp_path / "by-reader")


def test_a_client_that_dies_once_its_run_is_queued_has_recorded_the_export(graph, tmp_path):
    crashing = Commands(tmp_path / "home", {"GRAPHQUILT_CRASH_AT": "after-submission"})
    assert crashing.attempt("run", graph, "--export", tmp_path / "out")[0] == -signal.SIGKILL
    assert [export["state"] for export in crashing.ask("status")["exports"]] == ["waiting"]


@pytest.mark.parametrize("copy", ["backup", "rehearsal"])
def test_a_copy_of_a_home_writes_an_open_export_only_if_its_command_is_repeated(graph, tmp_path, copy):
    original, out = Commands(tmp_path / "home"), tmp_path / "out"
    night = "run", graph, "--run-id", "a", "--export", out
    crashing = Commands(original.home, {"GRAPHQUILT_CRASH_AT": "before-marking-export"})
    assert crashing.attempt(*night)[0] == -signal.SIGKILL
    commands = Commands(tmp_path / copy)
    if copy == "backup":
        original.do("backup", commands.home)
    else:
        commands.do("restore", original.home, "--is-whole")
    commands.do("run", graph, "--run-id", "b")
    assert not (out / "_SUCCESS").exists()
    commands.do(*night)
    assert exported_run(out) == "a"
