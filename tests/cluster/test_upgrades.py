"""The runbook's steps for an upgrade."""

import json

from graphquilt.cluster.health import cluster_status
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
    leader = cluster.leader()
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
    assert "started again" in cli.finish(under_way)
    cli.finish(queued)
    cli.run("newer-client", "--fresh", TOY_VERSION="after-next")
    cli.run("older-client", "--fresh", TOY_VERSION="toy")
    for status in map(cli.status, ("b", "newer-client", "older-client")):
        assert (status["state"], status["digest"]) == ("published", DIGEST)
        assert "code version next in place of" in status["reason"]


def test_an_embedded_run_that_is_resumed_after_an_upgrade_starts_again(tmp_path):
    cli = Commands(tmp_path)
    cli.run("a", expect=-9, GRAPHQUILT_CRASH_AT="before-publication")
    assert "started again" in cli.run("a", TOY_VERSION="next")
    assert set(cli.starts("a").values()) == {2}
    assert cli.status()["digest"] == DIGEST
