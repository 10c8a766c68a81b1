"""`cancel` exits 0 only if nothing of the run is left, and a repeat finishes the job."""

from contextlib import closing

from graphquilt.runs import completion
from graphquilt.storage.catalog.holds import LIVE
from tests.local_cluster import LocalCluster, eventually
from tests.runs.commands import Commands
from tests.runs.test_unknown_runs import is_there, write


def test_cancel_says_that_it_keeps_the_work_of_a_driver_that_died_as_it_published(nights):
    work = write(nights, run := nights.submit("monday"))
    completion.store(nights.blobs, run)
    cancelled = nights.command("cancel", "monday")
    assert cancelled.exit_code == 1 and "adopt --delete-unknown" in str(cancelled.exception)
    assert is_there(nights, work) and nights.ledger.run("monday").state == "cancelled"
    assert nights.command("adopt", "--delete-unknown").exit_code == 0
    assert nights.command("cancel", "monday").exit_code == 0
    assert not any(map(run.owns, nights.blobs.spaces()))


def test_cancel_deletes_the_snapshot_of_a_run_that_was_never_queued(tmp_path):
    cli = Commands(tmp_path)
    cli.run("monday", expect=-9, GRAPHQUILT_CRASH_AT="before-submission")
    assert any(cli.home.path.glob("blobs/run-*/*"))
    assert "may still be copying" in " ".join(cli.call("cancel", "monday", expect=1).split())
    assert not any(cli.home.path.glob("blobs/run-*/*"))
    with closing(cli.home.catalog()) as catalog:  # As when two minutes have passed.
        catalog.commit(expect={}, delete=list(catalog.scan(LIVE)))
    cli.call("cancel", "monday")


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
