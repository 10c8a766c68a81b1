"""`cancel` exits 0 only if nothing of the run is left, and a repeat finishes the job."""

from contextlib import closing

import pytest

from graphquilt.home import Home
from graphquilt.runs import unknown
from graphquilt.storage.catalog.holds import LIVE
from tests.local_cluster import LocalCluster, eventually
from tests.runs.commands import Commands
from tests.runs.test_unknown_runs import is_there, write


def test_cancel_says_that_it_keeps_the_work_of_a_driver_that_died_as_it_published(nights):
    work = write(nights, run := nights.submit("monday"))
    unknown.store_completion(nights.blobs, run)
    cancelled = nights.command("cancel", "monday")
    assert cancelled.exit_code == 1 and "--unpublished" in str(cancelled.exception)
    assert is_there(nights, work) and nights.ledger.run("monday").state == "cancelled"
    assert nights.command("adopt", "--delete-unknown").exit_code == 0
    assert nights.command("cancel", "monday").exit_code == 0
    assert not any(map(run.owns, nights.blobs.spaces()))


def test_an_operator_gives_up_the_work_of_one_run_by_its_name(nights):
    work = {}
    for run_id in ("monday", "tuesday"):
        work[run_id] = write(nights, run := nights.submit(run_id))
        unknown.store_completion(nights.blobs, run)
    nights.ledger.cancel("monday")
    assert nights.command("cancel", "tuesday", "--unpublished").exit_code == 0
    assert not any(map(run.owns, nights.blobs.spaces()))
    nights.clean_up(keep=5)
    assert is_there(nights, work["monday"])


@pytest.mark.parametrize("end", ["it is cleared there", "it has gone", "its driver lives"])
def test_cancel_names_another_machine_that_ran_it_for_a_bucket(tmp_path, s3_url, end):
    (there := tmp_path / "there").mkdir()
    cli = Commands(tmp_path, Home(s3_url))
    driver = cli.start_run("a", "--workers=1", TOY_STITCH_AFTER=tmp_path / "never", TMPDIR=there)
    eventually(lambda: any(there.glob("*/scratch/run-*/*")))
    if end == "its driver lives":
        cli.call("cancel", "a")
        assert not any(there.glob("*/scratch/run-*/*"))
        cli.finish(driver, 1)
        return
    driver.kill()
    cli.finish(driver, -9)
    assert str(there) in cli.call("cancel", "a", expect=1)
    if end == "it has gone":
        cli.call("cancel", "a", "--machines-gone")
    else:
        cli.call("cancel", "a", TMPDIR=there)
        assert not any(there.glob("*/scratch/run-*/*"))
    cli.call("cancel", "a")


def test_cancel_deletes_the_snapshot_of_a_run_that_was_never_queued(tmp_path):
    cli = Commands(tmp_path)
    cli.run("monday", expect=-9, GRAPHQUILT_CRASH_AT="before-submission")
    assert any(cli.home.path.glob("blobs/run-*/*"))
    assert "may still be copying" in " ".join(cli.call("cancel", "monday", expect=1).split())
    assert not any(cli.home.path.glob("blobs/run-*/*"))
    with closing(cli.home.catalog()) as catalog:  # As when two minutes have passed.
        catalog.commit(expect={}, delete=list(catalog.scan(LIVE)))
    cli.call("cancel", "monday")


@pytest.mark.parametrize("point", ["before-submission", "blob-after-fsync"])
def test_cancel_deletes_what_an_earlier_try_has_left(tmp_path, point):
    cli = Commands(tmp_path)
    cli.run("monday", expect=-9, GRAPHQUILT_CRASH_AT=point)
    cli.run("monday", expect=-9, GRAPHQUILT_CRASH_AT="after-submission")
    with closing(cli.home.catalog()) as catalog:  # As when two minutes have passed.
        catalog.commit(expect={}, delete=list(catalog.scan(LIVE)))
    cli.call("cancel", "monday")
    assert not [*cli.home.path.glob("blobs/run-*/*"), *cli.home.path.glob("blobs/.incoming/*")]


def test_cancel_names_the_nodes_that_may_still_have_some_of_the_run(tmp_path):
    cluster = LocalCluster(tmp_path / "home", workers=1)
    cli = Commands(tmp_path, cluster.home)
    try:
        cluster.start(*(names := [*cluster.names("catalog"), *cluster.names("store"), "worker-0"]))
        eventually(lambda: all(map(cluster.report, names)))
        cluster.wait_until_ready(*cluster.names("catalog"), *cluster.names("store"))
        client = cli.start_run("monday")
        eventually(lambda: '"running"' in cli.call("runs", "--json"))
        cluster.kill("store-0", "store-1")
        said = " ".join(cli.call("cancel", "monday", expect=1).split())
        assert "run monday is cancelled" in said and "store-0, store-1" in said
        cli.finish(client, 1)
        cluster.start("store-0", "store-1")
        cluster.wait_until_ready("store-0", "store-1")
        assert any(cli.home.path.glob("nodes/*/store/run-*/*"))
        cli.call("cancel", "monday")
        assert not any(cli.home.path.glob("nodes/*/store/run-*/*"))
    finally:
        cluster.down()
