"""Dask workers that are given notice while the toy pipeline's stitch still needs `pack`'s scratch."""

import signal
import time
from contextlib import closing

import pytest

from graphquilt.home import DATA_DIR_VARIABLE
from graphquilt.storage.blobs import is_scratch
from tests.engines.stock_dask import StockDask
from tests.local_cluster import eventually
from tests.runs.calm_run import DIGEST, PARTITIONS, starts_before_the_stitch
from tests.runs.commands import Commands, toy_environment

pytestmark = pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")

SPOT = ("a", "b")


@pytest.fixture
def cli(tmp_path):
    return Commands(tmp_path)


@pytest.fixture
def dask(tmp_path, cli):
    environment = {"TOY_STITCH_AFTER": str(tmp_path / "go"), DATA_DIR_VARIABLE: str(cli.home.data_dir("all"))}
    with closing(StockDask(tmp_path / "dask", toy_environment() | environment)) as dask:
        dask.start_scheduler()
        yield dask


def run_until_saved(cli, dask, *, nanny=False):
    for name in SPOT:
        dask.start_worker(name, nanny=nanny)
    dask.wait_for_workers(len(SPOT))
    driver = cli.start_run("a", "--scheduler", dask.address)
    eventually(lambda: driver.poll() is not None or len(cli.receipted("a", "train")) == PARTITIONS)
    return driver


def have_left(dask):
    return all(dask.processes[name].poll() is not None for name in SPOT)


@pytest.mark.parametrize("nanny", [False, True], ids=["alone", "with a nanny"])
@pytest.mark.parametrize("notice", ["SIGTERM", "SIGTERM to the group", "retirement"])
def test_workers_that_are_given_notice_hand_over_their_scratch_and_leave(cli, dask, tmp_path, notice, nanny):
    driver, starts = run_until_saved(cli, dask, nanny=nanny), starts_before_the_stitch(cli)
    dask.start_worker("heir")
    if notice == "retirement":
        dask.wait_for_workers(len(SPOT) + 1)  # Dask may refuse to retire its last worker.
        with dask.client() as client:
            assert len(client.retire_workers(names=SPOT)) == len(SPOT)
    for name in SPOT:
        if notice == "SIGTERM":
            dask.processes[name].terminate()
        elif notice == "SIGTERM to the group":
            dask.signal(name, signal.SIGTERM)
    eventually(lambda: have_left(dask))
    (tmp_path / "go").touch()
    cli.finish(driver)
    assert cli.status()["digest"] == DIGEST
    assert starts_before_the_stitch(cli) == starts


def test_a_nanny_lets_its_worker_drain_for_longer_than_dask_would(cli, dask, tmp_path):
    driver, starts = run_until_saved(cli, dask, nanny=True), starts_before_the_stitch(cli)
    for name in SPOT:
        dask.processes[name].terminate()
    time.sleep(9)  # Dask kills it after eight seconds.
    dask.start_worker("heir")
    eventually(lambda: have_left(dask))
    (tmp_path / "go").touch()
    cli.finish(driver)
    assert starts_before_the_stitch(cli) == starts


@pytest.mark.parametrize("lacking", ["a driver", "an heir"])
def test_workers_that_cannot_hand_over_still_leave(cli, dask, tmp_path, lacking):
    driver = run_until_saved(cli, dask)
    if lacking == "a driver":
        driver.kill()
        cli.finish(driver, -signal.SIGKILL)
    for name in SPOT:
        dask.processes[name].terminate()
    eventually(lambda: have_left(dask))
    dask.start_worker("late")
    (tmp_path / "go").touch()
    cli.finish(cli.start_run("a", "--scheduler", dask.address) if lacking == "a driver" else driver)
    assert cli.status()["digest"] == DIGEST


def test_no_task_is_repeated_if_all_workers_leave_before_others_come(cli, dask, tmp_path):
    driver, starts = run_until_saved(cli, dask), starts_before_the_stitch(cli)
    for name in SPOT:
        dask.processes[name].terminate()
    eventually(lambda: have_left(dask))
    dask.start_worker("late")
    (tmp_path / "go").touch()
    cli.finish(driver)
    assert cli.status()["digest"] == DIGEST
    assert starts_before_the_stitch(cli) == starts
    with closing(cli.home.blobs()) as blobs:
        assert not [space for space in blobs.spaces() if is_scratch(space)]


def test_workers_hand_over_their_scratch_to_the_next_driver(cli, dask, tmp_path):
    driver, starts = run_until_saved(cli, dask), starts_before_the_stitch(cli)
    driver.kill()
    cli.finish(driver, -signal.SIGKILL)
    dask.start_worker("heir")
    dask.wait_for_workers(len(SPOT) + 1)
    for name in SPOT:
        dask.processes[name].terminate()
    driver = cli.start_run("a", "--scheduler", dask.address)
    eventually(lambda: have_left(dask))
    (tmp_path / "go").touch()
    cli.finish(driver)
    assert starts_before_the_stitch(cli) == starts


def test_cancel_frees_what_a_killed_driver_has_parked(cli, dask):
    driver = run_until_saved(cli, dask)
    with closing(cli.home.blobs()) as blobs:
        before = blobs.spaces()
        for name in SPOT:
            dask.processes[name].terminate()
        eventually(lambda: have_left(dask))
        assert (parked := blobs.spaces() - before)
        driver.kill()
        cli.finish(driver, -signal.SIGKILL)
        assert "may have its scratch" in " ".join(cli.call("cancel", "a", expect=1).split())
        assert not parked & blobs.spaces()
        cli.call("cancel", "a", "--machines-gone")
