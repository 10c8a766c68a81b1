"""An older release cannot write to a cluster that a newer one has changed."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

import graphquilt
from graphquilt.cluster.backup import back_up
from graphquilt.cluster.restore import restore
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.storage.catalog import etcd, value_of
from graphquilt.storage.catalog.versions import FORMAT, FORMAT_KEY, cluster_format
from graphquilt.upgrade import clusters
from tests.earlier_homes import command
from tests.earlier_releases import Release
from tests.home.test_older_releases import OPEN_CLIENT
from tests.local_cluster import eventually

COMMIT = """
import sys
from graphquilt.home import Home
catalog = Home(sys.argv[1]).catalog()
sys.modules[type(catalog).__module__]._FORMING_SECONDS = 0  # It would wait a minute before it gives up.
catalog.commit(expect={}, put={"old": b"1"})
"""


def missed_home(cluster, folder):
    """That of a client which the upgrade missed. Version 0.4 allows no fourth member."""
    shutil.copytree(cluster.home.credentials.folder, folder / "credentials")
    entries = cluster.home.description_file.read_text().split("[[nodes]]")
    (folder / "cluster.toml").write_text(
        "[[nodes]]".join(each for each in entries if "catalog-3" not in each)
    )
    return folder


def calls_etcd(release):
    """Its proxy then hangs up, soon after the bolt."""
    return not Path(release.path).parent.name.endswith(("late", "0.5", "0.6"))


def commits(release, cluster, home=None):
    said, _ = release.start("-c", COMMIT, home or cluster.home.path).communicate()
    with closing(cluster.home.clients.catalog()) as catalog:
        was_written = catalog.get("old") is not None
        catalog.commit(expect={}, delete=["old"])
    refusal = "waiting for every member|upgrade this machine" + (
        "|did not confirm a commit" if calls_etcd(release) else ""
    )
    assert was_written != bool(re.search(refusal, said)), said
    return was_written


def format_of(cluster):
    with closing(cluster.home.clients.catalog()) as catalog:
        return cluster_format(catalog)


def test_older_clients_neither_commit_nor_delete_even_after_a_restore(cluster, tmp_path):
    def assert_shut_out(release, home):
        assert not commits(release, cluster, home)
        code, said = release.command(home, "adopt", "--delete-unknown")
        refusal = "upgrade this machine" + ("|waiting for .*catalog" if calls_etcd(release) else "")
        assert code and re.search(refusal, said), said

    releases = [Release(version, tmp_path) for version in ("0.4", "0.4-late", "0.5")]
    homes = [missed_home(cluster, tmp_path / "missed"), cluster.home.path, cluster.home.path]
    eventually(lambda: format_of(cluster) == FORMAT)
    cluster.kill(*cluster.names("coordinator"))
    with closing(cluster.home.blobs()) as blobs, ThreadPoolExecutor() as pool:
        ref = blobs.put_sections("run-unknown", [b"needed"])
        list(pool.map(assert_shut_out, releases, homes))
        back_up(cluster.home, tmp_path / "backup")
        restore(cluster.home, tmp_path / "backup", accept_loss=True)
        list(pool.map(assert_shut_out, releases, homes))
        assert bytes(blobs.read_sections([(ref, 0)])[0]) == b"needed"


@pytest.mark.parametrize(("version", "its_format"), [("0.5", 5), ("0.6", 6)])
def test_a_release_is_shut_out_only_once_the_members_have_been_upgraded_and_then_reads_nothing(
    idle_cluster, tmp_path, monkeypatch, version, its_format
):
    cluster, old, home = idle_cluster, Release(version, tmp_path), idle_cluster.home.path
    (edges := tmp_path / "edges.csv").write_text(
        "src,dst\n" + "".join(f"{n},{n % 7}\n" for n in range(7, 99))
    )
    assert old.command(home, "cluster", "up")[0] == 0
    for run_id in ("first", "second"):
        assert old.command(home, "run", edges, "--run-id", run_id)[0] == 0
    with graphquilt.open(home) as run:
        vectors = run.vectors(kind := next(iter(run.types)), [1, 2])
    monkeypatch.setattr(clusters, "LEADER_SECONDS", 0)
    with pytest.raises(UnavailableError, match="leader to be upgraded"):
        command(home, "rollback")
    for name in (node.name for node in cluster.description.nodes if node.name != "catalog-3"):
        cluster.restart(name)
    eventually(cluster.leader)
    assert commits(old, cluster) and format_of(cluster) == its_format
    assert old.command(home, "similar", kind, 1)[0] == 0
    cluster.restart("catalog-3")
    eventually(lambda: format_of(cluster) == FORMAT)
    for words in (["similar", kind, 1], ["run", edges], ["rollback"], ["adopt", "--delete-unknown"]):
        code, said = old.command(home, *words)
        assert code and "upgrade this machine" in said, said
    with graphquilt.open(home) as run:
        assert run.id == "second" and np.array_equal(run.vectors(kind, [1, 2]), vectors)


def test_this_release_is_shut_out_of_a_cluster_by_a_later_one(cluster):
    eventually(lambda: format_of(cluster) == FORMAT)
    with closing(cluster.home.clients.catalog()) as catalog:
        assert catalog.commit(expect={}, put={"key": b"1", etcd.FORMING: etcd.bolt_for(FORMAT + 1)})
        with pytest.raises(UsageError, match="upgrade this machine"):
            catalog.commit(expect={}, put={"key": b"2"})
        assert value_of(catalog, "key") == b"1"


@pytest.mark.parametrize("version", ["0.2", "0.3"])
def test_a_client_that_calls_etcd_itself_commits_nothing_after_the_bolt(idle_cluster, tmp_path, version):
    cluster, members = idle_cluster, idle_cluster.names("catalog")
    for name in (*members, *cluster.names("store")):
        cluster.start(name)
    cluster.wait_until_ready(*members)
    release, home = Release(version, tmp_path), missed_home(cluster, tmp_path / "missed")
    with release.start("-c", OPEN_CLIENT, home) as old, closing(cluster.home.clients.catalog()) as catalog:

        def commit():
            print(file=old.stdin, flush=True)
            return old.stdout.readline().strip() == "True"

        assert catalog.commit(expect={}, delete=[FORMAT_KEY, etcd.FORMING])  # As that release had it.
        eventually(commit)
        assert etcd.shut_out_older_releases(catalog, {})
        eventually(lambda: len(list(cluster.home.path.glob("nodes/*/*/bolted"))) == len(members))
        assert catalog.commit(expect={}, delete=["old"])
        assert not commit() and catalog.get("old") is None


@pytest.mark.parametrize("version", ["0.4-late", "0.5"])
def test_the_cluster_restore_of_an_older_release_halts_no_member(cluster, tmp_path, version):
    back_up(cluster.home, tmp_path / "backup")
    with closing(cluster.home.clients.catalog()) as catalog:
        assert catalog.commit(expect={}, put={"later": b"1"})
        words = "cluster", "restore", tmp_path / "backup", "--accept-loss"
        code, said = Release(version, tmp_path).command(cluster.home.path, *words)
        assert code and "upgrade this machine" in said, said
        assert catalog.get("later")
