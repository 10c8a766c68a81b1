"""A table has the same bytes on every fleet, whatever dies while it is made."""

import json
import re
import secrets
import shutil
import signal
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

import graphquilt
from graphquilt.home import Home
from graphquilt.home.setup import create_reader
from graphquilt.runs import retention
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.tools.synth import Recipe, write_graph
from tests.engines.stock_dask import StockDask
from tests.engines.test_ray import StockRay
from tests.export.looking import contents
from tests.faults.commands import Commands
from tests.local_cluster import eventually
from tests.runs.commands import toy_environment
from tests.table.market import PRODUCTS, orders_of, publish_market


@pytest.fixture(scope="module", params=[[], ["--approximate"]], ids=["exact", "approximate"])
def calm(tmp_path_factory, request):
    """The command's words, and what they write on one machine."""
    folder = tmp_path_factory.mktemp("calm")
    publish_market(folder / "home")
    with graphquilt.open(folder / "home") as run:
        orders_of(run).to_parquet(folder / "orders.parquet")
    (folder / "stock.txt").write_text("\n".join(map(str, PRODUCTS[5000:])))
    words = ["recommend", "shopper", "--all", "--among=product", "-k20", *request.param]
    words += [f"--exclude-edges={folder}/orders.parquet", f"--only={folder}/stock.txt", "--out"]
    Commands(folder / "home").do(*words, folder / "out", "--workers=1")
    return words, contents(folder / "out")


@pytest.fixture
def gate(tmp_path, monkeypatch, request):
    for name, value in (toy_environment() | {PIPELINE_VARIABLE: "tests.table.gated"}).items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("GATED_STEP", getattr(request, "param", "write_lists"))
    monkeypatch.setenv("GATE", str(tmp_path))
    return tmp_path


@pytest.fixture
def interruptible():
    """A shell's background jobs ignore SIGINT, and so would the commands that we start."""
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, before)


def reach(gate, client):
    eventually(lambda: (gate / "waiting").exists() or client.poll() is not None)
    assert client.poll() is None, client.communicate()


def steps(words):
    """How many the table has. The last but one writes the lists."""
    return 12 if "--approximate" in words else 11


def leftovers(home):
    with closing(home.blobs()) as blobs:
        return {space for space in blobs.spaces() if not space.startswith("run-night-1")}


def clean_up(home):
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        retention.clean_up(Ledger(catalog), blobs, catalog.get(LEADER).revision, keep_runs=3, thorough=False)


def starts(home, step):
    lines = (line for log in home.path.rglob("task-starts.jsonl") for line in log.read_text().splitlines())
    return sum(json.loads(line)["step"] == step for line in lines)


@pytest.mark.parametrize("idle_cluster", [3], indirect=True)
@pytest.mark.parametrize("gate", ["find_cells", "write_lists"], indirect=True)
def test_two_workers_lose_their_disks_and_a_store_dies(gate, s3_url, cluster, calm):
    words, expected = calm
    publish_market(cluster.home.path)
    with Commands(cluster.home.path).start(*words, s3_url) as client:
        reach(gate, client)
        cluster.kill("worker-0", "worker-1", "store-1")
        for name in "worker-0", "worker-1":
            cluster.wipe(name)
        before = starts(cluster.home, "name_nodes")
        (gate / "go").touch()
        _, errors = client.communicate()
    assert client.returncode == 0, errors
    assert re.search(rf"step \d+ of {steps(words)}, \w+: \d+ of \d+ task", errors) and "alone" not in errors
    assert starts(cluster.home, "name_nodes") > before, "the lost scratch was made again"
    assert contents(s3_url) == expected


@pytest.mark.usefixtures("interruptible")
def test_the_next_leader_finishes_a_table_whose_client_has_died_too(gate, cluster, calm, tmp_path):
    words, expected = calm
    commands = Commands(cluster.home.path)
    publish_market(cluster.home.path)
    with commands.start(*words, tmp_path / "out") as client:
        reach(gate, client)
        client.send_signal(signal.SIGINT)  # It gives up its holds at once, where a killed one's would linger.
        client.communicate()
    clean_up(cluster.home)
    with commands.start(*words, tmp_path / "out") as joiner:
        assert "write_lists" in next(line for line in joiner.stderr if f"step {steps(words) - 1}" in line)
        joiner.send_signal(signal.SIGINT)
        joiner.communicate()
    cluster.kill(cluster.leader())
    assert "_SUCCESS" not in contents(tmp_path / "out")
    (gate / "go").touch()

    eventually(lambda: [each["state"] for each in commands.ask("status")["exports"]] == ["complete"])
    assert contents(tmp_path / "out") == expected
    assert commands.ask("status")["exports"][0]["report"] == json.loads(expected["_REPORT"])
    clean_up(cluster.home)
    assert not leftovers(cluster.home)

    create_reader(cluster.home, Home(tmp_path / "reader"))
    code, _, errors = Commands(tmp_path / "reader").attempt(*words, tmp_path / "other")
    assert code == 2 and "a reader's credentials" in errors


def test_a_killed_client_leaves_its_table_to_the_cluster(gate, cluster, calm, tmp_path):
    words, expected = calm
    publish_market(cluster.home.path)
    with Commands(cluster.home.path).start(*words, tmp_path / "out") as client:
        reach(gate, client)
        client.kill()
    cluster.pause("worker-0")
    (gate / "go").touch()
    eventually((tmp_path / "out/_SUCCESS").exists)
    cluster.resume("worker-0")
    Commands(cluster.home.path).do(*words, tmp_path / "out")
    assert contents(tmp_path / "out") == expected


def test_the_client_writes_a_table_to_a_bucket_for_which_only_it_has_keys(
    s3_url, idle_cluster, calm, monkeypatch
):
    words, expected = calm
    with monkeypatch.context() as patch:
        patch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
        idle_cluster.up()
    publish_market(idle_cluster.home.path)
    code, _, errors = Commands(idle_cluster.home.path).attempt(*words, s3_url)
    assert code == 0 and "alone, because the fleet cannot write there" in errors, errors
    assert contents(s3_url) == expected
    assert not leftovers(idle_cluster.home)


def test_on_someone_elses_dask_workers_die_and_then_the_driver(gate, s3_url, calm, tmp_path):
    words, expected = calm
    commands = Commands(tmp_path / "home")
    publish_market(commands.home)
    with closing(StockDask(tmp_path / "dask", {})) as dask:
        dask.start_scheduler()
        for name in "abc":
            dask.start_worker(name)
        dask.wait_for_workers(3)
        words = [*words, s3_url, "--scheduler", dask.address]
        with commands.start(*words) as client:
            reach(gate, client)
            client.kill()
        assert "_SUCCESS" not in contents(s3_url)
        with commands.start(*words) as client:
            assert "write_lists" in next(line for line in client.stderr if f"step {steps(words) - 1}" in line)
            dask.kill("a", "b")
            (gate / "go").touch()
            _, errors = client.communicate()
    assert client.returncode == 0, errors
    assert contents(s3_url) == expected


@pytest.mark.parametrize("gate", ["last_stitch"], indirect=True)
def test_a_table_on_dask_leaves_a_killed_night_its_finished_tasks(gate, tmp_path):
    commands, graph = Commands(tmp_path / "home"), tmp_path / "graph"
    publish_market(commands.home)
    write_graph(str(graph), Recipe(edges=20_000), 1)
    with closing(StockDask(tmp_path / "dask", {})) as dask:
        dask.start_scheduler()
        for name in "ab":
            dask.start_worker(name)
        dask.wait_for_workers(2)
        on_dask = ["--scheduler", dask.address]
        night = ["run", graph, "--run-id=killed", "--fresh", "--no-promote", "--partitions=2", *on_dask]
        with commands.start(*night) as client:
            reach(gate, client)
            client.kill()
        with closing(Home(commands.home).catalog()) as catalog:
            scratch = f"*/{Ledger(catalog).run('killed').space}-*.scratch/*"
        assert (left := set(dask.folder.rglob(scratch)))
        commands.do("recommend", "shopper", "--all", "--among=product", "--out", tmp_path / "out", *on_dask)
        assert left <= set(dask.folder.rglob(scratch))
        (gate / "go").touch()
        commands.do(*night)
        assert not list(dask.folder.rglob("graphquilt-*"))


def test_on_one_machine_a_task_dies_and_then_the_command(calm, tmp_path):
    words, expected = calm
    publish_market(home := tmp_path / "home")
    words = [*words, out := tmp_path / "out", "--workers=3"]
    once = {"GRAPHQUILT_CRASH_AT": "before-writing-export", "GRAPHQUILT_CRASH_ONCE": str(tmp_path / "died")}
    Commands(home, once).do(*words)
    assert (tmp_path / "died").exists() and contents(out) == expected

    shutil.rmtree(out)
    crashing = Commands(home, {"GRAPHQUILT_CRASH_AT": "before-marking-export"})
    assert crashing.attempt(*words)[0] == -signal.SIGKILL
    assert "_SUCCESS" not in contents(out)
    Commands(home).do(*words)
    assert contents(out) == expected


@pytest.mark.integration
def test_on_someone_elses_ray_a_node_dies(gate, calm, tmp_path, monkeypatch):
    words, expected = calm
    publish_market(tmp_path / "home")
    monkeypatch.setenv("RAY_AUTH_MODE", "token")
    monkeypatch.setenv("RAY_AUTH_TOKEN", secrets.token_hex())
    with tempfile.TemporaryDirectory() as folder:  # Ray's sockets need a short path.
        ray = StockRay(Path(folder), {})
        try:
            ray.start("--head", f"--port={ray.head.split(':')[1]}", "--include-dashboard=false")
            ray.start(f"--address={ray.head}")
            with Commands(tmp_path / "home").start(
                *words, tmp_path / "out", f"--scheduler=ray://{ray.head}"
            ) as client:
                reach(gate, client)
                ray.signal(ray.nodes[1], signal.SIGKILL)
                (gate / "go").touch()
                _, errors = client.communicate()
        finally:
            for node in ray.nodes:
                ray.signal(node, signal.SIGKILL)
                node.wait()
    assert client.returncode == 0, errors
    assert contents(tmp_path / "out") == expected
