"""An older release cannot write to a cluster that a newer one has changed."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.cluster.backup import back_up
from graphquilt.cluster.restore import restore
from graphquilt.errors import UsageError
from graphquilt.storage.catalog import etcd, value_of
from graphquilt.storage.catalog.versions import FORMAT, UNSTATED, cluster_format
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
    return "late" not in Path(release.path).parent.name


def commits(release, cluster, home=None):
    said, _ = release.start("-c", COMMIT, home or cluster.home.path).communicate()
    with closing(cluster.home.catalog()) as catalog:
        was_written = catalog.get("old") is not None
        catalog.commit(expect={}, delete=["old"])
    refusal = "waiting for every member" + ("|did not confirm a commit" if calls_etcd(release) else "")
    assert was_written != bool(re.search(refusal, said)), said
    return was_written


def format_of(cluster):
    with closing(cluster.home.catalog()) as catalog:
        return cluster_format(catalog)


def test_older_clients_neither_commit_nor_delete_even_after_a_restore(cluster, tmp_path):
    def assert_shut_out(release, home):
        assert not commits(release, cluster, home)
        code, said = release.command(home, "adopt", "--delete-unknown")
        refusal = "upgrade this machine" + ("|waiting for .*catalog" if calls_etcd(release) else "")
        assert code and re.search(refusal, said), said

    releases = [Release(version, tmp_path) for version in ("0.4", "0.4-late")]
    homes = [missed_home(cluster, tmp_path / "missed"), cluster.home.path]
    eventually(lambda: format_of(cluster) == FORMAT)
    cluster.kill(*cluster.names("coordinator"))
    with closing(cluster.home.blobs()) as blobs, ThreadPoolExecutor() as pool:
        ref = blobs.put_sections("run-unknown", [b"needed"])
        list(pool.map(assert_shut_out, releases, homes))
        back_up(cluster.home, tmp_path / "backup")
        restore(cluster.home, tmp_path / "backup", accept_loss=True)
        list(pool.map(assert_shut_out, releases, homes))
        assert bytes(blobs.read_sections([(ref, 0)])[0]) == b"needed"


def test_the_older_release_is_shut_out_only_once_the_members_have_been_upgraded(
    idle_cluster, tmp_path, monkeypatch
):
    cluster, old = idle_cluster, Release("0.4-late", tmp_path)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", old.path, prepend=":")
        cluster.start("catalog-3")
    eventually(lambda: cluster.report("catalog-3"))
    cluster.up()
    eventually(cluster.leader)
    assert cluster.report("catalog-3").format == UNSTATED
    assert commits(old, cluster) and format_of(cluster) == UNSTATED
    cluster.restart("catalog-3")
    eventually(lambda: format_of(cluster) == FORMAT)
    assert not commits(old, cluster)


def test_this_release_is_shut_out_of_a_cluster_by_a_later_one(cluster):
    eventually(lambda: format_of(cluster) == FORMAT)
    with closing(cluster.home.catalog()) as catalog:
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
    with release.start("-c", OPEN_CLIENT, home) as old, closing(cluster.home.catalog()) as catalog:

        def commit():
            print(file=old.stdin, flush=True)
            return old.stdout.readline().strip() == "True"

        eventually(commit)
        assert etcd.shut_out_older_releases(catalog, {})
        eventually(lambda: len(list(cluster.home.path.glob("nodes/*/*/bolted"))) == len(members))
        assert catalog.commit(expect={}, delete=["old"])
        assert not commit() and catalog.get("old") is None


def test_the_cluster_restore_of_0_4_halts_no_member(cluster, tmp_path):
    back_up(cluster.home, tmp_path / "backup")
    with closing(cluster.home.catalog()) as catalog:
        assert catalog.commit(expect={}, put={"later": b"1"})
        words = "cluster", "restore", tmp_path / "backup", "--accept-loss"
        code, said = Release("0.4-late", tmp_path).command(cluster.home.path, *words)
        assert code and "upgrade this machine" in said, said
        assert catalog.get("later")
