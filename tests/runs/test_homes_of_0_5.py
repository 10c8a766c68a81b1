"""What version 0.5 (commit e68a9a18) stored opens whole, with no command, and is continued.

A folder, a bucket and a cluster of four stores each ran their `lake` with `--window 10d --partitions 2`, as
`night-1` and `night-2`. The refresh `rejected` was rolled back, and `refresh-1` and `refresh-2` followed.
Each run was written to `exports`, and the last one's recommendations to `table`. Then each was backed up.
The cluster had retired `night-1`, and its keys are left out. `later` has the rest of the last day.
"""

import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

import graphquilt
from tests.earlier_homes import command, extract, unpacked_cluster, upload
from tests.local_cluster import LocalCluster

RUNS = ("night-1", "night-2", "rejected", "refresh-1", "refresh-2")


def exported(beside: Path, run_id: str) -> dict[str, tuple[list, np.ndarray]]:
    """The ids and the vectors of each type."""
    files = (beside / "exports" / run_id).glob("*.parquet")
    rows = [row for file in files for row in pq.read_table(file).to_pylist()]
    by_type = {kind: [row for row in rows if row["type"] == kind] for kind in ("shopper", "product")}
    return {
        kind: ([row["id"] for row in its], np.array([row["vector"] for row in its], np.float32))
        for kind, its in by_type.items()
    }


def assert_whole(home: str, beside: Path, kept: tuple[str, ...] = RUNS) -> None:
    runs = json.loads(command(home, "runs", "--json"))["runs"]
    assert [(run["run_id"], run["current"]) for run in runs] == [(id, id == RUNS[-1]) for id in kept]
    for run_id in kept:
        command(home, "verify", "--run", run_id)
        with graphquilt.open(home, run_id) as run:
            then = exported(beside, run_id)
            assert sum(map(len, run.scan())) == sum(len(ids) for ids, _ in then.values())
            for kind, (ids, vectors) in then.items():
                assert np.array_equal(run.vectors(kind, ids), vectors)
    table = pq.read_table(beside / "table").sort_by([("source", "ascending"), ("rank", "ascending")])
    with graphquilt.open(home) as run:
        lists = run.recommend("shopper", table["source"].unique().to_pylist(), among="product", k=3)
    assert [item.id for each in lists for item in each] == table["id"].to_pylist()


def assert_continued(home: str, beside: Path) -> None:
    shutil.copytree(beside / "later", beside / "lake", dirs_exist_ok=True)
    night = ("--run-id", "night-3", "--date", "2026-03-12", "--window", "10d", "--partitions", 2)
    command(home, "run", beside / "lake", *night)
    command(home, "verify")
    ids, vectors = exported(beside, RUNS[-1])["product"]
    with graphquilt.open(home) as run:
        assert run.id == "night-3"
        # Vectors in two unrelated spaces would have cosines near zero.
        assert (run.vectors("product", ids[:20]) * vectors[:20]).sum(1).mean() > 0.7
    # Nobody knows what 0.5 has left of erased rows.
    assert json.loads(command(home, "status", "--json"))["forget_due"] == "2026-04-11"
    command(home, "rollback")
    with graphquilt.open(home) as run:
        assert run.id == RUNS[-1]
        assert np.array_equal(run.vectors("product", ids), vectors)


@pytest.fixture(params=["folder", "bucket"])
def stored(request, tmp_path):
    """The folder beside the home, and a way to name what was stored in it."""
    extract("homes-0.5.tar.xz", tmp_path)
    beside = tmp_path / request.param
    if request.param == "folder":
        return beside, lambda name: str(beside / name)
    url = request.getfixturevalue("s3_url")
    return beside, lambda name: upload(beside / name, f"{url}/{name}")


def test_a_home_of_0_5_opens_whole_and_is_continued(stored):
    beside, place = stored
    assert_whole(home := place("home"), beside)
    assert_continued(home, beside)


def test_a_backup_by_0_5_is_restored_whole_and_continued(stored):
    beside, place = stored
    command(home := place("restored"), "restore", place("backup"), "--is-whole")
    assert_whole(home, beside)
    assert_continued(home, beside)


@pytest.fixture
def cluster_of_0_5(tmp_path: Path) -> Iterator[LocalCluster]:
    with unpacked_cluster("cluster-0.5.tar.xz", tmp_path) as cluster:
        yield cluster


def test_a_cluster_of_0_5_opens_whole_and_is_continued_and_restored(cluster_of_0_5):
    cluster_of_0_5.up()
    home, beside = cluster_of_0_5.home.location, cluster_of_0_5.home.path
    assert_whole(home, beside, RUNS[1:])
    assert_continued(home, beside)
    command(home, "cluster", "restore", beside / "catalog.backup", "--accept-loss")  # Of night-3.
    cluster_of_0_5.up()
    with graphquilt.open(home) as run:
        assert run.id == RUNS[-1]
        ids, vectors = exported(beside, run.id)["shopper"]
        assert np.array_equal(run.vectors("shopper", ids), vectors)
