"""The runbook's steps for an upgrade."""

import json
import time

from graphquilt.cluster.health import cluster_status
from graphquilt.cluster.leader import VERSION_SECONDS
from graphquilt.runs.records import RunRecord
from tests.driver.fakes import MemoryBlobs, toy_run
from tests.local_cluster import eventually
from tests.runs.calm_run import DIGEST, run_until_saved, train_starts
from tests.runs.commands import Commands


def test_fields_that_a_newer_version_adds_survive_a_rewrite_by_this_one():
    newer = json.loads(toy_run(MemoryBlobs(), 1).model_dump_json())
    newer["priority"], newer["spec"]["settings"]["dimension"] = 7, 256
    changed = RunRecord.model_validate_json(json.dumps(newer)).model_copy(update={"state": "failed"})
    assert json.loads(changed.model_dump_json()) == newer | {"state": "failed"}


def test_an_upgraded_coordinator_gives_way_to_one_that_can_finish_the_run(cli, cluster, gate, monkeypatch):
    client, old = run_until_saved(cli), cluster.leader()
    [upgraded] = set(cluster.names("coordinator")) - {old}
    with monkeypatch.context() as patch:
        patch.setenv("TOY_VERSION", "next")
        cluster.restart(upgraded)
    cluster.kill(old)
    eventually(lambda: "one code version" in (cli.status("a")["reason"] or ""))
    gate.touch()
    cluster.start(old)
    cli.finish(client)
    assert (cli.status()["digest"], cli.status()["reason"]) == (DIGEST, None)
    assert set(train_starts(cli).values()) == {1}


def test_upgrading_every_machine_in_turn_loses_no_run(cli, cluster, gate, monkeypatch):
    under_way, queued = run_until_saved(cli), cli.start_run("b", "--fresh")
    eventually(lambda: '"b"' in cli.call("runs", "--json"))
    monkeypatch.setenv("TOY_VERSION", "next")
    leader, starts = cluster.leader(), train_starts(cli)
    standbys = [name for name in cluster.names("coordinator") if name != leader]
    for name in (
        *cluster.names("catalog"),
        *cluster.names("store"),
        *standbys,
        *cluster.names("worker"),
        leader,
    ):
        cluster.restart(name)
    nodes = cluster_status(cli.home).nodes
    assert all(node.version for node in nodes)
    assert {node.code_version for node in nodes} == {"next", None}
    gate.touch()
    eventually(lambda: "saved partitions of code version toy" in (cli.status("a")["reason"] or ""))
    assert any("run a has saved partitions" in each for each in cluster_status(cli.home).warnings)
    with monkeypatch.context() as patch:
        patch.setenv("TOY_VERSION", "toy")
        cluster.restart(leader)
        cluster.restart("worker-0")
    assert "started again" not in cli.finish(under_way)
    assert cli.status("a")["digest"] == DIGEST
    assert train_starts(cli) == starts
    cli.finish(queued)
    for name in ("worker-0", leader):
        cluster.restart(name)
    cli.run("newer-client", "--fresh", TOY_VERSION="after-next")
    cli.run("older-client", "--fresh", TOY_VERSION="toy")
    assert cli.status("b")["digest"] == DIGEST
    for status in map(cli.status, ("newer-client", "older-client")):
        assert (status["state"], status["digest"]) == ("published", DIGEST)
        assert "code version next in place of" in status["reason"]


def test_a_run_with_a_saved_partition_stays_with_its_version_though_most_workers_have_moved_on(
    cli, cluster, gate, monkeypatch
):
    client, starts, leader = run_until_saved(cli), train_starts(cli), cluster.leader()
    monkeypatch.setenv("TOY_VERSION", "next")
    for name in (*(set(cluster.names("coordinator")) - {leader}), *cluster.names("worker")):
        cluster.restart(name)
    eventually(lambda: "code version next, not toy" in (cli.status("a")["reason"] or ""))
    time.sleep(4 * VERSION_SECONDS)  # The leader has had its chance to give way.
    assert cluster.leader() == leader
    monkeypatch.setenv("TOY_VERSION", "toy")
    cluster.restart("worker-0")
    gate.touch()
    assert "started again" not in cli.finish(client)
    assert train_starts(cli) == starts


def test_a_driver_of_another_version_keeps_the_saved_partitions_and_names_the_version_to_use(tmp_path):
    cli = Commands(tmp_path)
    cli.run("a", expect=-9, GRAPHQUILT_CRASH_AT="before-publication")
    assert "Finish it with code version toy" in cli.run("a", expect=1, TOY_VERSION="next")
    cli.run("a")
    assert set(cli.starts("a").values()) == {1}
    assert cli.status()["digest"] == DIGEST


def test_an_embedded_run_with_no_saved_partition_starts_again_after_an_upgrade(tmp_path):
    cli = Commands(tmp_path)
    cli.run("a", expect=-9, GRAPHQUILT_CRASH_AT="after-receipts", TOY_FRAME_AFTER=tmp_path / "never")
    assert "started again" in cli.run("a", TOY_VERSION="next")
    assert cli.status()["digest"] == DIGEST
