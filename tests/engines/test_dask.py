"""Runs of the toy pipeline on someone else's Dask cluster, with a bucket as the home."""

import os
import re
import signal
import time
from contextlib import closing, suppress

import distributed
import psutil
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.home import DATA_DIR_VARIABLE, Home
from graphquilt.runs import keepers
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.grouping import grouped
from graphquilt.storage.object_stores import locate
from tests.engines.stock_dask import StockDask
from tests.local_cluster import eventually
from tests.runs.calm_run import DIGEST, PARTITIONS, train_starts
from tests.runs.commands import Commands, toy_environment

WORKERS = ("pod/7f9c4 abcde", "b", "c")

# Dask's client leaves sockets for the garbage collector to close.
pytestmark = pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")


@pytest.fixture
def cli(tmp_path, s3_url):
    return Commands(tmp_path, Home(s3_url))


@pytest.fixture
def gate(tmp_path):
    """The toy's stitching waits until this file exists."""
    return tmp_path / "go"


@pytest.fixture
def dask(tmp_path, cli, gate):
    logs = cli.home.data_dir("all")
    environment = toy_environment() | {"TOY_STITCH_AFTER": str(gate), DATA_DIR_VARIABLE: str(logs)}
    with closing(StockDask(tmp_path / "dask", environment)) as dask:
        start(dask)
        yield dask


def start(dask, workers=WORKERS):
    dask.start_scheduler()
    for name in workers:
        dask.start_worker(name)
    dask.wait_for_workers(len(workers))


def run_until_saved(cli, dask):
    driver = cli.start_run("a", "--scheduler", dask.address)
    eventually(lambda: driver.poll() is not None or len(cli.receipted("a", "train")) == PARTITIONS)
    return driver


def assert_nothing_is_left(dask):
    with dask.client() as client:
        plugins = client.run(lambda dask_worker: list(dask_worker.plugins))
        assert not [name for names in plugins.values() for name in names if "graphquilt" in name]
        assert "graphquilt" not in client.run_on_scheduler(
            lambda dask_scheduler: str(list(dask_scheduler.plugins))
        )
        eventually(lambda: not client.run_on_scheduler(lambda dask_scheduler: list(dask_scheduler.tasks)))
    assert not [child for each in dask.processes.values() for child in psutil.Process(each.pid).children()]
    assert not list(dask.folder.rglob("graphquilt-*"))


def test_a_driver_waits_for_a_scheduler_that_is_down_as_it_starts(cli, dask, gate):
    dask.close()
    gate.touch()
    driver = cli.start_run("a", "--scheduler", dask.address)
    assert any("the scheduler cannot take part" in line for line in driver.stderr)
    start(dask)
    cli.finish(driver)
    assert cli.status()["digest"] == DIGEST


def test_a_run_shows_its_steps_disturbs_nobody_and_leaves_nothing(cli, dask, gate):
    dask.start_worker("someone else's")
    with dask.client() as client:
        theirs = client.submit(time.sleep, 3600, workers=["someone else's"])
        kept = client.submit(os.getpid, workers=["b"])
        driver = run_until_saved(cli, dask)
        gate.touch()
        cli.finish(driver)
        prefixes = client.run_on_scheduler(lambda dask_scheduler: list(dask_scheduler.task_prefixes))
        assert (theirs.status, kept.result()) == ("pending", dask.processes["b"].pid)
    assert {"graphquilt.scatter", "graphquilt.train", "graphquilt.stitch"} <= set(prefixes)
    assert cli.status()["digest"] == DIGEST
    cli.call("verify")
    assert_nothing_is_left(dask)
    with closing(cli.home.catalog()) as catalog:
        assert not keepers.of_turns(Ledger(catalog))


def test_a_run_leaves_nothing_in_a_workers_temporary_folder(cli, dask, gate, tmp_path):
    (theirs := tmp_path / "theirs").mkdir()
    dask.kill(*WORKERS)
    dask.start_worker("d", TMPDIR=str(theirs))
    with dask.client() as client:
        eventually(lambda: [each["name"] for each in client.scheduler_info()["workers"].values()] == ["d"])
    gate.touch()
    cli.run("a", "--scheduler", dask.address)
    assert not list(theirs.glob("graphquilt-*"))


def test_no_key_reaches_a_disk_a_log_or_the_bucket(cli, dask, gate):
    driver = run_until_saved(cli, dask)
    # Look while the run is under way, since it clears up after itself.
    bucket, prefix = locate(cli.home.location)
    objects = [each["path"] for each in bucket.list(prefix).collect()]
    files = [path for folder in (dask.folder, cli.home.path) for path in folder.rglob("*") if path.is_file()]
    written = []
    for name in objects:
        with suppress(FileNotFoundError):
            written.append(bytes(bucket.get(name).bytes()))
    for path in files:
        with suppress(FileNotFoundError):
            written.append(path.read_bytes())
    gate.touch()
    written += [output.encode() for output in driver.communicate()]

    assert driver.returncode == 0
    assert objects
    assert any("graphquilt-" in str(path) for path in files)
    for secret in (b"PRIVATE KEY", os.environ["AWS_SECRET_ACCESS_KEY"].encode()):
        assert not [content for content in written if secret in content]


def test_every_worker_may_be_replaced_during_a_run(cli, dask, gate):
    driver, starts = run_until_saved(cli, dask), train_starts(cli)
    dask.kill(*WORKERS)
    dask.start_worker("new")
    gate.touch()
    cli.finish(driver)
    assert cli.status()["digest"] == DIGEST
    assert train_starts(cli) == starts


def test_workers_state_their_zones_and_no_scratch_is_in_one_alone(cli, dask, gate):
    dask.kill(*WORKERS)
    names = ["x1", "x2", "y1", "y2"]
    for name in names:
        dask.start_worker(name, GRAPHQUILT_ZONE=name[0])
    driver = run_until_saved(cli, dask)

    def zones_of_each_blob():
        files = dask.folder.glob("**/graphquilt-*-[xy][12]/run-*.scratch/*")
        fetched = re.compile(r"run-\w+-cached.scratch")  # The snapshot is fetched from the home just once.
        zones = grouped((f.name, f.parents[1].name[-2]) for f in files if not fetched.match(f.parent.name))
        return {"".join(sorted(set(some))) for some in zones.values()}

    eventually(lambda: zones_of_each_blob() == {"xy"})
    dask.kill("x1", "x2")
    gate.touch()
    cli.finish(driver)
    assert cli.status()["digest"] == DIGEST


def test_a_paused_worker_holds_nothing_up_and_trains_nothing_when_it_wakes(cli, dask, gate):
    driver, starts = run_until_saved(cli, dask), train_starts(cli)
    dask.signal("b", signal.SIGSTOP)
    gate.touch()
    cli.finish(driver)
    dask.signal("b", signal.SIGCONT)
    cli.run("b", "--fresh", "--scheduler", dask.address)
    assert cli.status("a")["digest"] == cli.status("b")["digest"] == DIGEST
    assert train_starts(cli) == starts


def test_a_run_outlasts_the_scheduler(cli, dask, gate):
    driver, starts = run_until_saved(cli, dask), train_starts(cli)
    dask.close()
    gate.touch()
    start(dask)
    cli.finish(driver)
    assert cli.status()["digest"] == DIGEST
    assert train_starts(cli) == starts


def test_repeating_the_command_resumes_and_finds_the_scratch(cli, dask, gate):
    driver, finished = run_until_saved(cli, dask), cli.receipted("a")
    starts = cli.starts("a")
    driver.kill()
    cli.finish(driver, -signal.SIGKILL)
    gate.touch()
    cli.run("a", "--scheduler", dask.address)
    assert cli.status()["digest"] == DIGEST
    assert all(cli.starts("a")[task] == starts[task] for task in finished)
    assert not [space for space in cli.home.storage.blobs().spaces() if space.startswith("directions")]
    assert_nothing_is_left(dask)


def test_a_driver_that_was_paused_is_fenced_out_by_a_second(cli, dask, gate):
    first, starts = run_until_saved(cli, dask), train_starts(cli)
    first.send_signal(signal.SIGSTOP)
    gate.touch()
    cli.run("a", "--scheduler", dask.address)
    published = cli.status()
    first.send_signal(signal.SIGCONT)
    cli.finish(first)
    assert cli.status() == published
    assert published["digest"] == DIGEST
    assert train_starts(cli) == starts


def test_cancelling_kills_the_tasks(cli, dask):
    driver = run_until_saved(cli, dask)
    cli.call("cancel", "a")
    cli.finish(driver, 1)
    assert_nothing_is_left(dask)


def test_cancel_names_the_workers_of_a_killed_driver_and_clears_them_if_given_the_scheduler(cli, dask):
    (driver := run_until_saved(cli, dask)).kill()
    cli.finish(driver, -signal.SIGKILL)
    assert "3 machine(s)" in " ".join(cli.call("cancel", "a", expect=1).split())
    assert list(dask.folder.rglob("run-*/*"))
    cli.call("cancel", "a", "--scheduler", dask.address)
    assert_nothing_is_left(dask)
    cli.call("cancel", "a")


def test_workers_that_cannot_take_part_are_named(cli, dask, gate):
    dask.start_worker("newer", TOY_VERSION="next")
    dask.start_worker("diskless")
    dask.wait_for_workers(5)
    with dask.client() as client:
        [address] = (
            at for at, each in client.scheduler_info(-1)["workers"].items() if each["name"] == "diskless"
        )
        client.run(
            lambda dask_worker: setattr(dask_worker, "local_directory", "/proc/none"), workers=[address]
        )
    driver = run_until_saved(cli, dask)
    said = ""
    while "diskless" not in said or "newer" not in said:
        said += driver.stderr.readline() or pytest.fail(said)
    gate.touch()
    cli.finish(driver)
    assert "worker diskless cannot keep scratch in /proc/none" in said
    assert "newer cannot take part: its code version is next" in said


def test_a_worker_whose_store_cannot_be_reached_is_named(cli, dask, gate):
    driver = run_until_saved(cli, dask)
    children = psutil.Process(dask.processes["b"].pid).children()
    [store] = (child for child in children if "graphquilt.home.guest" in child.cmdline())
    os.killpg(store.pid, signal.SIGSTOP)
    try:
        while "b serves scratch at https://127.0.0.1" not in (line := driver.stderr.readline()):
            assert line
        gate.touch()
        cli.finish(driver)
    finally:
        with suppress(psutil.NoSuchProcess):
            store.kill()
    assert cli.status()["digest"] == DIGEST


def test_the_real_pipeline_gives_the_same_bits_through_a_client_and_the_workers_export(tmp_path, s3_url):
    cli = Commands(tmp_path, Home(s3_url))
    cli.call("synth", graph := tmp_path / "graph", "--edges", 50_000)
    with graphquilt.embed(graph, tmp_path / "alone", partitions=4, progress=False) as alone:
        digest, nodes = alone.digest, sum(len(batch) for batch in alone.scan())
    with closing(StockDask(tmp_path / "dask", {})) as dask:
        start(dask, workers="ab")
        with dask.client() as client:
            for home in (s3_url, tmp_path / "shared"):
                with graphquilt.embed(graph, home, scheduler=client, partitions=4, progress=False) as run:
                    assert run.digest == digest
            assert client.submit(abs, -1).result() == 1
            with distributed.get_task_stream(client) as stream:
                flags = ["--scheduler", dask.address, "--export", tmp_path / "out"]
                cli.call("run", graph, *flags, GRAPHQUILT_PIPELINE="graphquilt.pipeline.plan")
        assert any("graphquilt.export" in task["key"][0] for task in stream.data)
        assert pq.read_table(tmp_path / "out").num_rows == nodes
        assert_nothing_is_left(dask)


def test_workers_load_while_the_command_does_and_bad_input_leaves_nothing(cli, dask, tmp_path, monkeypatch):
    def wait_for_the_workers():
        eventually(lambda: all(psutil.Process(dask.processes[name].pid).children() for name in WORKERS))

    monkeypatch.setattr("graphquilt.embedding.load_pipeline", wait_for_the_workers)
    with pytest.raises(graphquilt.UsageError):
        graphquilt.embed(tmp_path / "missing.csv", cli.home.location, scheduler=dask.address)
    assert_nothing_is_left(dask)


def test_repeating_the_command_clears_what_a_driver_that_died_after_publishing_left(cli, dask, tmp_path):
    (tmp_path / "go").touch()
    driver = cli.start_run("a", "--scheduler", dask.address, GRAPHQUILT_CRASH_AT="after-publication")
    cli.finish(driver, -signal.SIGKILL)
    assert list(dask.folder.rglob("run-*.scratch"))
    cli.run("a", "--scheduler", dask.address)
    with closing(cli.home.storage.blobs()) as blobs:
        assert not [space for space in blobs.spaces() if space.startswith("directions-")]
    eventually(lambda: not list(dask.folder.rglob("run-*.scratch")))


def test_workers_of_the_same_names_do_not_clear_another_clusters(cli, dask, gate, tmp_path):
    def noted() -> set[str]:
        with closing(cli.home.catalog()) as catalog:
            return keepers.of_turns(Ledger(catalog))

    driver = run_until_saved(cli, dask)
    driver.kill()
    cli.finish(driver, -signal.SIGKILL)
    assert len(first := noted()) == len(WORKERS)
    with closing(StockDask(tmp_path / "second", toy_environment())) as second:
        start(second)
        assert "may have its scratch" in " ".join(
            cli.call("cancel", "a", "--scheduler", second.address, expect=1).split()
        )
    assert first <= noted()
    cli.call("cancel", "a", "--scheduler", dask.address)
    assert first.isdisjoint(noted())
    assert not list(dask.folder.rglob("graphquilt-*"))
