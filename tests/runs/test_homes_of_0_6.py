"""What version 0.6 (commit f82213be) stored opens whole, with no command, and is continued.

A folder, a bucket and a cluster of four stores each ran their `lake` with `--window 10d --partitions 2`, and
took steps with `--incremental`, in the order of RUNS. Shoppers 1 and 2 were erased after `step-1`, and 3
after `step-4`. Then `step-3` was pinned, each run was written to `exports`, and the home was backed up. Each
night had written the output `features`. The cluster's keys are left out. `later` has more of the last day.
"""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest

import graphquilt
from tests.earlier_homes import command, extract, unpacked_cluster, upload
from tests.runs.test_homes_of_0_5 import exported

RUNS = ("night-1", "step-1", "step-2", "night-2", "step-3", "step-4")
ERASED = {"shopper-1", "shopper-2", "shopper-3"}
FROZEN_AT = "/srv/shop"


def ids_in(run) -> set:
    return {id for rows in run.scan() for id in rows["id"].to_pylist()}


def assert_reads_as_exported(home: str, beside: Path, run_id: str) -> None:
    then = exported(beside, run_id)
    with graphquilt.open(home, run_id) as run:
        assert sum(map(len, run.scan())) == sum(len(ids) for ids, _ in then.values())
        assert not ids_in(run) & ERASED
        for kind, (ids, vectors) in then.items():
            assert np.array_equal(run.vectors(kind, ids), vectors)


def assert_whole(home: str, beside: Path) -> None:
    command(home, "verify")
    for run_id in RUNS:
        assert_reads_as_exported(home, beside, run_id)
    with graphquilt.open(home) as run:
        assert run.id == "step-3"
    status = json.loads(command(home, "erase", "--status", "--json"))
    assert [each["nodes"] for each in status["erasures"]] == [2, 1]
    assert not status["finished"]
    outputs = json.loads(command(home, "outputs", "--json"))["outputs"]
    assert [each["run_id"] for each in outputs if each["name"] == "features"] == ["night-1", "night-2"]


def assert_continued(home: str, beside: Path) -> None:
    shutil.copytree(beside / "later", beside / "lake", dirs_exist_ok=True)
    assert "step-3" in command(home, "unpin")
    night = ("--run-id", "night-3", "--date", "2026-03-12", "--window", "10d", "--partitions", 2)
    command(home, "run", beside / "lake", *night)
    command(home, "verify")
    ids, vectors = exported(beside, "night-2")["product"]
    with graphquilt.open(home) as run:
        assert run.id == "night-3"
        assert not ids_in(run) & ERASED
        # Vectors in two unrelated spaces would have cosines near zero.
        assert (run.vectors("product", ids) * vectors).sum(1).mean() > 0.7
    command(home, "rollback", "step-3")
    assert_reads_as_exported(home, beside, "step-3")


def keep_outputs_within(folder: Path, settings: Path) -> None:
    settings.write_text(settings.read_text().replace(FROZEN_AT, str(folder)))


@pytest.fixture(params=["folder", "bucket"])
def stored(request, tmp_path):
    """The folder beside the home, and a way to name what was stored in it."""
    extract("homes-0.6.tar.xz", tmp_path)
    beside = tmp_path / request.param
    keep_outputs_within(tmp_path, beside / "home/graphquilt.toml")
    if request.param == "folder":
        return beside, lambda name: str(beside / name)
    url = request.getfixturevalue("s3_url")
    return beside, lambda name: upload(beside / name, f"{url}/{name}")


def test_a_home_of_0_6_opens_whole_and_is_continued(stored):
    beside, place = stored
    assert_whole(home := place("home"), beside)
    assert_continued(home, beside)


def test_a_backup_by_0_6_is_restored_whole_and_continued(stored):
    beside, place = stored
    (beside / "restored").mkdir()
    shutil.copy(beside / "home/graphquilt.toml", beside / "restored")
    command(home := place("restored"), "restore", place("backup"))
    assert_whole(home, beside)
    assert_continued(home, beside)


def test_a_cluster_of_0_6_opens_whole_and_is_continued_and_restored(tmp_path):
    with unpacked_cluster("cluster-0.6.tar.xz", tmp_path) as cluster:
        keep_outputs_within(tmp_path, tmp_path / "graphquilt.toml")
        cluster.up()
        assert_whole(home := cluster.home.location, tmp_path)
        assert_continued(home, tmp_path)
        command(home, "cluster", "restore", tmp_path / "catalog.backup", "--accept-loss")  # Of night-3.
        cluster.up()
        assert_reads_as_exported(home, tmp_path, "step-3")
