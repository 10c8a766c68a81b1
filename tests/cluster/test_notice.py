"""Nodes of a real cluster that get SIGTERM."""

import os
import signal
import time
from collections import Counter

import pytest

from graphquilt.cluster import processes
from tests.local_cluster import eventually
from tests.runs.calm_run import DIGEST, run_until_saved, starts_before_the_stitch


def packed_on(cluster, names):
    folders = (cluster.home.data_dir(name) / "store" for name in names)
    return Counter(path.name for folder in folders for path in folder.glob("*-pack.scratch/*"))


def test_a_worker_hands_over_its_scratch_leaves_and_works_again_once_restarted(
    cli, idle_cluster, gate, monkeypatch
):
    cluster = idle_cluster
    monkeypatch.setenv("TOY_AFFINITY", "1")
    cluster.up()
    client, starts = run_until_saved(cli), starts_before_the_stitch(cli)
    workers = cluster.names("worker")
    held = packed_on(cluster, workers)
    os.kill(cluster.pgid(workers[0]), signal.SIGTERM)
    os.killpg(cluster.pgid(workers[1]), signal.SIGTERM)
    eventually(lambda: not any(processes.supervisor_pid(cluster.home, name) for name in workers))
    left = packed_on(cluster, cluster.names("store"))
    assert held
    assert all(left[digest] >= 2 for digest in held)

    cluster.start(*workers)
    gate.touch()
    cli.finish(client)
    assert cli.status()["digest"] == DIGEST
    assert starts_before_the_stitch(cli) == starts


@pytest.mark.parametrize("is_first_without_leader", [False, True])
def test_workers_hand_over_their_scratch_to_the_next_leader(
    cli, idle_cluster, gate, monkeypatch, is_first_without_leader
):
    cluster = idle_cluster
    monkeypatch.setenv("TOY_AFFINITY", "1")
    cluster.up()
    client = run_until_saved(cli)
    workers, coordinators = cluster.names("worker"), cluster.names("coordinator")
    held = packed_on(cluster, workers)
    cluster.kill(*coordinators)
    if is_first_without_leader:
        eventually(lambda: all("worker" in cluster.report(name).waiting for name in workers))
    for name in workers:
        os.kill(cluster.pgid(name), signal.SIGTERM)
    time.sleep(1 if is_first_without_leader else 11)  # A worker without scratch waits for less.
    cluster.start(*coordinators)
    eventually(lambda: not any(processes.supervisor_pid(cluster.home, name) for name in workers))
    left = packed_on(cluster, cluster.names("store"))
    assert held
    assert all(left[digest] >= 2 for digest in held)
    client.kill()
    client.communicate()
