"""An hourly `run --incremental --export` is killed and repeated, while its home is in trouble.

Each hour must still take one step, with the bits and the export that a calm home has.
"""

import json
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from tests.bucket_proxy import BAD_WEATHER
from tests.earlier_homes import command
from tests.export.test_changed_since import check_changes, rows_of
from tests.following.shop import Shop, eventually, hour

POINTS = ["before-committing-step", "after-committing-step", "before-marking-export"]
FAULTS = ["kill store-0", "kill leader", "pause store-1", "kill catalog-0", "wipe store-2", "pause catalog-1"]


@contextmanager
def suffering(cluster, fault: str) -> Iterator[None]:
    how, name = fault.split()
    name = cluster.leader() if name == "leader" else name
    (cluster.pause if how == "pause" else cluster.kill)(name)
    if how == "wipe":
        cluster.wipe(name)
    yield
    (cluster.resume if how == "pause" else cluster.start)(name)
    cluster.wait_until_ready(name)


def words_for(shop: Shop, run_id: str) -> list:
    return ["run", shop.lake, "--incremental", "--run-id", run_id, "--export", shop.folder / "exports/{run}"]


def hourly(shop: Shop, run_id: str, crash_at: str = "") -> int:
    words = [sys.executable, "-m", "graphquilt", *words_for(shop, run_id), "--home", shop.home]
    return subprocess.call(words, env=os.environ | {"GRAPHQUILT_CRASH_AT": crash_at})


def check_hours(shop: Shop, troubles: list[AbstractContextManager], points: list[str]) -> None:
    calm, before = Shop(shop.folder / "calm"), "night"
    calm.night()
    for number, (trouble, point) in enumerate(zip(troubles, points, strict=True), 1):
        run_id = f"hour-{number}"
        for each in shop, calm:
            each.write(f"date=2027-01-10/{number}", hour(number))
        command(calm.home, *words_for(calm, run_id))
        with trouble:
            assert hourly(shop, run_id, point) == -signal.SIGKILL
            assert not (shop.folder / "exports" / run_id / "_SUCCESS").exists()
            assert hourly(shop, run_id) == 0
            assert (shop.folder / "exports" / run_id / "_SUCCESS").exists()
            assert shop.degrees() == shop.expected()
        ours, theirs = (json.loads(command(each.home, "status", "--json")) for each in (shop, calm))
        assert (ours["run_id"], ours["step"]["number"], ours["digest"]) == (run_id, number, theirs["digest"])
        assert rows_of(shop.folder / "exports" / run_id) == rows_of(calm.folder / "exports" / run_id)
        changed, removed = check_changes(shop.home, shop.folder / run_id, before, run_id)
        assert changed == set(shop.degrees_in(hour(number))) and not removed
        before = run_id
    eventually(lambda: not CliRunner().invoke(app, ["verify", f"--home={shop.home}"]).exception)


@pytest.mark.parametrize("first", [0, 3])
def test_on_a_cluster_whose_machines_fail(tmp_path, cluster, first):
    (shop := Shop(tmp_path, cluster.home.path)).night()
    check_hours(
        shop, [suffering(cluster, fault) for fault in FAULTS[first : first + 3]], [*POINTS[:2], POINTS[0]]
    )


def test_in_a_bucket_that_throttles_and_loses_answers(tmp_path, s3_url, bucket_proxy):
    (shop := Shop(tmp_path, s3_url)).night()
    bucket_proxy.trouble = BAD_WEATHER
    check_hours(shop, [nullcontext() for _ in POINTS], POINTS)
