"""The clusters of earlier versions come through an upgrade whole.

Each fixture has the `nodes` of a `cluster up --workers 1` of that version (commits 2985486, 3bd8dba and
6f955a3), without their keys. It ran `edges.csv` as `first`, was restarted, ran it as `second`, and wrote
`export`. `earlier_homes` describes that of the last build of 0.4.
"""

import json
import shutil
import subprocess
import sys
import tarfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from graphquilt.cluster import local, reports
from graphquilt.errors import UsageError
from graphquilt.home import Home
from graphquilt.home.setup import create_cluster
from graphquilt.published.scan import vectors_of
from tests import earlier_homes
from tests.cluster.epochs import await_reason, start
from tests.local_cluster import LocalCluster


@pytest.fixture
def upgraded(tmp_path: Path, version: str, members: int) -> Iterator[LocalCluster]:
    with tarfile.open(Path(__file__).parents[1] / f"fixtures/cluster-{version}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    counts = {"catalog": members, "coordinator": 2, "store": 3, "worker": 1}
    names = [(f"{role}-{number}", role) for role, count in counts.items() for number in range(count)]
    here = {"host": local.LOOPBACK, "listen": local.LOOPBACK, "slots": 1}
    nodes = [
        {"name": name, "roles": [role], "port": port, **here}
        for (name, role), port in zip(names, local.take_base_ports(len(names)), strict=True)
    ]
    create_cluster(home := Home(tmp_path), nodes)
    home.founding_token.unlink()
    cluster = LocalCluster(tmp_path, workers=1)
    yield cluster
    cluster.down()
    shutil.rmtree(tmp_path / "nodes")


def command(cluster: LocalCluster, *words: str) -> str:
    line = [sys.executable, "-m", "graphquilt", *words, "--home", "."]
    done = subprocess.run(line, cwd=cluster.home.path, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def assert_whole(cluster: LocalCluster) -> None:
    runs = json.loads(command(cluster, "runs", "--json"))["runs"]
    assert [(run["run_id"], run["current"]) for run in runs] == [("first", False), ("second", True)]
    for run in ("first", "second"):
        command(cluster, "verify", "--run", run)
    command(cluster, "export", "again")
    tables = (pq.read_table(cluster.home.path / place) for place in ("export", "again"))
    [then], [now] = (table.combine_chunks().to_batches() for table in tables)
    assert now["id"] == then["id"]
    assert np.array_equal(vectors_of(now), vectors_of(then))

    command(cluster, "run", "edges.csv", "--run-id", "third")
    last = json.loads(command(cluster, "runs", "--json"))["runs"][-1]
    assert (last["run_id"], last["current"], last["continues"]) == ("third", True, "second")


@pytest.mark.parametrize(("version", "members"), [("0.2", 3), ("0.3", 3), ("0.4", 3)])
def test_a_stopped_cluster_of_an_earlier_version_is_upgraded_whole(upgraded: LocalCluster) -> None:
    assert "Upgraded" in command(upgraded, "upgrade")
    assert not reports.ask(upgraded.home, upgraded.description.nodes)
    upgraded.up()
    assert_whole(upgraded)


@pytest.mark.parametrize(("version", "members"), [("0.4", 4)])
def test_machines_of_an_earlier_version_wait_for_the_upgrade_and_may_gain_a_member(
    upgraded: LocalCluster,
) -> None:
    start(upgraded, *(names := [node.name for node in upgraded.description.nodes]))
    await_reason(upgraded, "catalog-0", "needs `graphquilt upgrade`")
    with pytest.raises(UsageError, match="graphquilt upgrade"):
        upgraded.up()
    command(upgraded, "upgrade")
    upgraded.wait_until_ready(*names)
    assert_whole(upgraded)


@pytest.mark.parametrize(("version", "members"), [("0.4-late", 4)])
def test_a_cluster_with_refreshes_and_a_stored_graph_opens_whole_and_is_continued(
    upgraded: LocalCluster,
) -> None:
    home = upgraded.home.location
    for words in (["cluster", "up"], ["status"], ["rollback"], ["export", upgraded.home.path / "out"]):
        with pytest.raises(UsageError, match="graphquilt upgrade"):
            earlier_homes.command(home, *words)
    assert "Upgraded" in command(upgraded, "upgrade")
    assert "up to date" in command(upgraded, "upgrade")
    earlier_homes.assert_whole(upgraded.home.location, upgraded.home.path)
    earlier_homes.assert_continued(upgraded.home.location, upgraded.home.path)
