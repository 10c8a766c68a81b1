"""Restores while clients commit, while a run is under way, and on machines that each have their own home."""

import itertools
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

from graphquilt.cluster import local, reports
from graphquilt.cluster.restore import _halted, _Steps, restore
from graphquilt.errors import UnavailableError
from graphquilt.home import Home
from graphquilt.runs.patience import patiently
from tests.cluster.epochs import assert_whole, catalog, commit, commits, move
from tests.local_cluster import LocalCluster, eventually
from tests.runs.calm_run import DIGEST, run_until_saved, train_starts
from tests.runs.commands import Commands

__all__ = ["catalog"]


def test_no_commit_that_was_confirmed_is_lost_by_restores_among_busy_clients(catalog: LocalCluster) -> None:
    confirmed: set[str] = set()
    is_over = threading.Event()

    def keep_committing(client: int) -> None:
        with closing(catalog.home.catalog()) as connection:
            for name in (f"{client}-{number}" for number in itertools.count()):
                if is_over.is_set():
                    return
                with suppress(UnavailableError):
                    if connection.commit(expect={}, put={f"runs/{name}": b"{}"}):
                        confirmed.add(name)

    def await_more() -> None:
        enough = len(confirmed) + 20
        eventually(lambda: len(confirmed) >= enough)

    with ThreadPoolExecutor(4) as pool:
        clients = [pool.submit(keep_committing, client) for client in range(4)]
        try:
            for _ in range(3):
                await_more()
                restore(catalog.home)
            await_more()
        finally:
            is_over.set()
    assert [client.result() for client in clients] == [None] * 4
    assert confirmed <= commits(catalog)


def test_a_revision_from_before_a_restore_is_never_met_again(catalog: LocalCluster) -> None:
    """Or the leader of an earlier epoch could pass its fence."""
    with closing(catalog.home.catalog()) as client:
        fences = [client.commit(expect={}, put={"leader": b"old"}) for _ in range(12)]
        restore(catalog.home)
        for _ in fences:
            assert patiently(lambda: client.commit(expect={}, put={"leader": b"new"}), 120) > max(fences)
            assert not any(client.commit(expect={"leader": old}, put={"runs/late": b"{}"}) for old in fences)


def test_a_run_outlives_a_restore_and_keeps_its_saved_partitions(cli, cluster, gate) -> None:
    client, starts = run_until_saved(cli), train_starts(cli)
    assert "epoch 2" in cli.call("cluster", "restore")
    gate.touch()
    cli.finish(client)
    assert (cli.status()["digest"], train_starts(cli)) == (DIGEST, starts)


def test_a_backup_brings_back_the_runs_and_spares_the_blobs_of_later_ones(
    cli, cluster, gate, tmp_path
) -> None:
    gate.touch()
    cli.run("a")
    cli.call("cluster", "backup", file := tmp_path / "backup")
    cli.run("b", "--fresh")
    assert "--accept-loss" in cli.call("cluster", "restore", file, expect=3)
    cli.call("cluster", "restore", file, "--accept-loss")
    assert cli.current() == "a"
    cli.run("c", "--fresh")

    cli.call("cluster", "restore", *cluster.report("catalog-0").catalog_set_aside, "--accept-loss")
    assert cli.current() == "b"
    cli.call("verify")


def test_a_home_that_was_copied_comes_up_again(catalog: LocalCluster, tmp_path: Path) -> None:
    before = catalog.home.catalog_identity()
    catalog.down()
    copy = LocalCluster(shutil.copytree(catalog.home.path, tmp_path / "copy"))
    try:
        copy.up()
        assert copy.home.catalog_identity() != before
        assert "early" in commits(copy)
    finally:
        copy.down()
        shutil.rmtree(copy.home.path)


class Machines(ExitStack):
    """Each node has a home and a data folder of its own, and is started as its machine would start it."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self._folder = folder

    def start(self, home: Home, name: str, machine: str) -> int:
        own = shutil.copytree(home.path, self._folder / machine / "home", dirs_exist_ok=True)
        line = ["node", "--home", own, "--name", name, "--data-dir", self._folder / machine / "data"]
        node = subprocess.Popen([sys.executable, "-m", "graphquilt", *line], start_new_session=True)
        self.enter_context(node)
        self.callback(local.kill_groups, {node.pid})
        return node.pid


def test_a_catalog_moves_to_new_machines_by_a_backup_and_the_old_one_can_then_delete_nothing(
    idle_cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster = idle_cluster
    members, stores = cluster.names("catalog"), cluster.names("store")

    def await_all(is_ready: bool) -> None:
        nodes = [cluster.description.node(name) for name in members + stores]
        eventually(
            lambda: (
                sum(not (is_ready and each.waiting) for each in reports.ask(cluster.home, nodes).values())
                == len(nodes)
            )
        )

    with Machines(tmp_path / "machines") as machines:
        machines.callback(shutil.rmtree, tmp_path / "machines")
        groups = {name: machines.start(cluster.home, name, name) for name in members + stores}
        await_all(is_ready=True)
        cluster.home.founding_token.unlink()
        commit(cluster, "early")
        old = Home(shutil.copytree(cluster.home.path, tmp_path / "old"))
        before = old.catalog_identity()
        with closing(old.blobs()) as blobs:
            refs = [blobs.put_sections("run", [b"kept"], place) for place in range(3)]
        Commands(tmp_path, old).call("cluster", "backup", file := tmp_path / "backup")

        move(cluster, *members)
        local.kill_groups({groups[name] for name in stores})
        for name in members + stores:
            machines.start(cluster.home, name, name if name in stores else f"new-{name}")
        await_all(is_ready=False)
        Commands(tmp_path, cluster.home).call("cluster", "restore", file, "--accept-loss")
        assert commits(cluster) == {"early"}

        former = old.require_cluster().having("catalog")
        eventually(
            lambda: [each.catalog_disk for each in reports.ask(old, former).values()] == ["suspect"] * 4
        )
        with closing(old.blobs(catalog_identity=lambda: before)) as blobs:
            blobs.sweep("run")
            with pytest.raises(UnavailableError, match="the catalog was restored"):
                blobs.put_sections("run", [b"late"])
        with closing(cluster.home.blobs()) as blobs:
            assert blobs.audit(refs, deep=True) == [2, 2, 2]
            blobs.put_sections("run", [b"new"])


def test_a_restore_can_be_repeated_as_soon_as_its_command_was_killed(catalog: LocalCluster) -> None:
    with reports.client(catalog.home, 60) as http:
        _Steps(catalog.home.require_cluster().having("catalog"), http).halt()
    assert restore(catalog.home).number == 2
    assert_whole(catalog, {"early"})


def test_a_restore_does_not_overtake_one_that_is_alive(catalog: LocalCluster) -> None:
    members = catalog.home.require_cluster().having("catalog")
    with _halted(catalog.home, members), pytest.raises(UnavailableError, match="another restore"):
        restore(catalog.home)
    assert_whole(catalog, {"early"})
