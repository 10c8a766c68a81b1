"""Runs of the toy pipeline on a real cluster, while its nodes fail."""

import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
from contextlib import ExitStack, closing, suppress
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import psutil
import pytest

from graphquilt.cluster import dask_setup, local, reports
from graphquilt.cluster.health import cluster_status
from graphquilt.cluster.upkeep import Upkeep
from graphquilt.driver import chores
from graphquilt.driver.health import Health
from graphquilt.engines.local import LocalEngine
from graphquilt.engines.task_processes import TaskProcesses, Workplace
from graphquilt.home import Home, Port
from graphquilt.runs.copies import verify
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.formats import seal_sections
from tests.driver.fakes import toy_fleet
from tests.local_cluster import LocalCluster, eventually
from tests.runs import toy
from tests.runs.calm_run import DIGEST, run_until_saved, train_starts
from tests.runs.commands import Commands


def is_running(pid):
    with suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    return False


def process_of(cluster, name, argument):
    """The node's process that was started with this argument."""
    descendants = psutil.Process(cluster.pgid(name)).children(recursive=True)
    return next(process for process in descendants if argument in process.cmdline())


def is_clear(cli):
    status = cluster_status(cli.home)
    return all(node.ready for node in status.nodes) and not status.warnings


def is_sound(cli):
    with closing(cli.home.catalog()) as catalog, closing(cli.home.blobs()) as blobs:
        ledger = Ledger(catalog)
        return not verify(ledger, blobs, ledger.run("a")).problems


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_standby_finishes_the_run_without_the_client(cli, cluster, gate, fault):
    client, starts = run_until_saved(cli), train_starts(cli)
    client.kill()
    cli.finish(client, -signal.SIGKILL)
    first = cluster.leader()
    getattr(cluster, fault)(first)
    gate.touch()
    eventually(lambda: cli.current() == "a")
    cluster.resume(first) if fault == "pause" else cluster.up()
    cluster.kill(cluster.leader())
    cli.run("b", "--fresh")
    assert cluster.leader() == first
    assert cli.status("a")["digest"] == cli.status("b")["digest"] == DIGEST
    assert train_starts(cli) == starts


def test_a_paused_scheduler_is_replaced_on_the_leader_and_on_a_standby(cli, cluster, gate):
    client, starts = run_until_saved(cli), train_starts(cli)
    schedulers = [process_of(cluster, name, dask_setup.__name__) for name in cluster.names("coordinator")]
    for scheduler in schedulers:
        scheduler.suspend()
    gate.touch()
    cli.finish(client)
    eventually(lambda: not any(scheduler.is_running() for scheduler in schedulers))
    cluster.kill(cluster.leader())
    cli.run("b", "--fresh")
    assert cli.status("a")["digest"] == cli.status("b")["digest"] == DIGEST
    assert train_starts(cli) == starts


@pytest.mark.parametrize("role", ["coordinator", "store", "worker"])
def test_a_role_that_is_paused_alone_does_not_hold_up_the_run(cli, cluster, gate, role):
    client, starts = run_until_saved(cli), train_starts(cli)
    name = cluster.leader() if role == "coordinator" else f"{role}-0"
    process_of(cluster, name, role).suspend()
    gate.touch()
    cli.finish(client)
    assert cli.status()["digest"] == DIGEST
    assert train_starts(cli) == starts


def test_a_run_that_is_cancelled_while_there_is_no_leader_has_its_tasks_stopped(
    cli, idle_cluster, tmp_path, monkeypatch
):
    (pids := tmp_path / "pids").mkdir()
    monkeypatch.setenv("TOY_STUCK_PIDS", str(pids))
    idle_cluster.up()
    client = cli.start_run("a", "--seed", toy.STUCK_SEED)
    eventually(lambda: any(pids.iterdir()))
    idle_cluster.kill(idle_cluster.leader())
    cli.call("cancel", "a")
    cli.finish(client, 1)
    eventually(lambda: not any(is_running(int(file.name)) for file in pids.iterdir()))


def test_a_paused_worker_and_a_lost_catalog_member_do_not_hold_up_the_run(cli, cluster, gate):
    client, starts = run_until_saved(cli), train_starts(cli)
    cluster.pause("worker-0")
    cluster.kill("catalog-0")
    gate.touch()
    cli.finish(client)
    cluster.resume("worker-0")
    cluster.kill("worker-1")
    cli.run("b", "--fresh")
    assert cli.status("a")["digest"] == cli.status("b")["digest"] == DIGEST
    assert train_starts(cli) == starts


def test_a_worker_that_wakes_to_an_old_request_does_not_start_a_saved_partition(
    cli, idle_cluster, gate, monkeypatch
):
    monkeypatch.setenv("TOY_FRAME_AFTER", str(gate))
    idle_cluster.up()
    client = cli.start_run("a")
    eventually(lambda: len(cli.receipted("a", "pack")) == 10)
    files = {name: cli.home.data_dir(name) / "task-starts.jsonl" for name in idle_cluster.names("worker")}
    [busy] = [name for name, file in files.items() if '"frame"' in file.read_text()]
    [idle] = files.keys() - {busy}
    idle_cluster.pause(idle)
    gate.touch()
    cli.finish(client)
    idle_cluster.resume(idle)
    idle_cluster.kill(busy)
    cli.run("b")
    assert set(train_starts(cli).values()) == {1}


def test_lost_copies_are_repaired_and_too_few_stores_are_waited_for(cli, cluster, gate):
    client, starts = run_until_saved(cli), train_starts(cli)
    cluster.kill("store-0")
    cluster.wipe("store-0")
    eventually(lambda: is_sound(cli))
    cluster.kill("store-1")
    gate.touch()
    eventually(lambda: "storage" in (cli.status("a")["reason"] or ""))
    assert not cli.receipted("a", "stitch")
    cluster.up()
    cli.finish(client)
    assert cli.status()["digest"] == DIGEST
    assert train_starts(cli) == starts
    cli.call("verify")


def test_a_failed_run_is_resumed_without_training_after_its_stores_are_replaced_in_turn(cli, cluster, gate):
    client, starts = run_until_saved(cli), train_starts(cli)
    cli.run("a", "--deadline", "1s", expect=1)
    cli.finish(client, 1)
    for store in cluster.names("store"):
        cluster.kill(store)
        cluster.wipe(store)
        cluster.up()
        eventually(lambda: is_sound(cli))
    gate.touch()
    cli.run("a", "--deadline", "1h")
    assert cli.status()["digest"] == DIGEST
    assert train_starts(cli) == starts


def test_status_is_not_clear_until_a_replaced_store_has_its_copies(cli, cluster, gate):
    gate.touch()
    cli.run("a")
    for store in cluster.names("store"):
        cluster.kill(store)
        cluster.wipe(store)
        cluster.start(store)
        eventually(lambda: is_clear(cli))
        assert is_sound(cli)


def doubts_copies(home):
    return any("copies may" in each for each in cluster_status(home).warnings)


@pytest.mark.parametrize("silent", ["coordinator", "catalog"])
def test_status_doubts_a_replaced_store_while_nobody_can_count_its_copies(cli, cluster, gate, silent):
    gate.touch()
    cli.run("a")
    cluster.kill(*cluster.names(silent), "store-0")
    cluster.wipe("store-0")
    cluster.start("store-0")
    cluster.wait_until_ready("store-0")
    eventually(lambda: doubts_copies(cli.home), 30)


@pytest.mark.parametrize("changed", ["host", "port"])
def test_the_copies_on_a_stores_old_machine_are_not_counted_for_its_new_one(
    cli, cluster, gate, tmp_path, changed
):
    def move(entry):
        if changed == "host":
            return entry.replace("127.0.0.1", "127.0.0.2")
        return re.sub(r"port = \d+", f"port = {local.take_base_ports(1)[0]}", entry)

    gate.touch()
    cli.run("a")
    eventually(lambda: is_clear(cli))  # So the leader is at work.
    file = cli.home.description_file
    entries = file.read_text().split("[[nodes]]")
    edited = "[[nodes]]".join(move(entry) if '"store-0"' in entry else entry for entry in entries)
    assert edited != file.read_text()
    shutil.copytree(cli.home.path, tmp_path / "moved", ignore=shutil.ignore_patterns("nodes", "locks"))
    (tmp_path / "moved" / file.name).write_text(edited)
    (tmp_path / "edited").write_text(edited)
    (tmp_path / "edited").replace(file)
    moved = local.start(Home(tmp_path / "moved"), "store-0")
    try:
        operator = Mock(home=Home(cli.home.location))
        eventually(lambda: all(node.ready for node in cluster_status(operator.home).nodes))
        for _ in range(8):
            time.sleep(chores.REPAIR_SECONDS)
            assert doubts_copies(operator.home) or is_sound(operator)
        cluster.restart(*cluster.names("coordinator"))
        eventually(lambda: is_clear(operator))
        assert is_sound(operator)
    finally:
        local.kill_groups({moved})
        os.waitpid(moved, 0)


def test_a_leader_connects_afresh_before_it_counts_a_store_that_has_started(monkeypatch):
    """The store's host name may lead to a new machine, while the old one still answers."""
    leader = MagicMock(**{"_repairer.store_starts": {"store-0": "old"}})
    known_then = []
    leader._fleet.blobs.reconnect = lambda: known_then.append(leader._repairer.store_starts["store-0"])
    monkeypatch.setattr(reports, "ask", Mock())
    monkeypatch.setattr(reports, "store_starts", lambda *_: {"store-0": "new"})
    for _ in range(2):  # The repairs are then woken, and must find the news.
        Upkeep._note_store_starts(leader, lambda: known_then.append(leader._repairer.store_starts["store-0"]))
    assert known_then == ["old", "new"]


@pytest.mark.parametrize(("is_busy", "most"), [(True, 32), (False, 100)])
def test_during_a_run_a_leader_asks_a_large_fleet_for_its_starts_in_turns(monkeypatch, is_busy, most):
    stores = [SimpleNamespace(name=str(n), zone=None, url=lambda _: "") for n in range(100)]
    leader = MagicMock(_turn=0, _is_busy=lambda: is_busy, **{"_repairer.store_starts": {}})
    leader._home.latest_cluster().having.return_value = stores
    leader._fleet.blobs.place_of.return_value = ("", None)
    asked = []
    monkeypatch.setattr(reports, "ask", lambda _, some: asked.append({store.name for store in some}))
    monkeypatch.setattr(reports, "store_starts", lambda *_: dict.fromkeys(asked[-1], "start"))
    for _ in range(5):
        Upkeep._note_store_starts(leader)
    first, *later = asked
    assert len(first) == 100 and set().union(*later) == first and max(map(len, later)) <= most


def test_a_writer_counts_no_copy_on_a_store_that_was_taken_out_since_it_began(cli, cluster):
    with closing(cli.home.blobs()) as blobs:
        refs = [blobs.put_sections("mine", [b"precious %d" % place], place) for place in range(6)]
        file = cli.home.description_file
        nodes = file.read_text().split("[[nodes]]")
        file.write_text("[[nodes]]".join(node for node in nodes if '"store-2"' not in node))
        lost = blobs.secure(refs)
    with closing(Home(cli.home.location).blobs()) as blobs:
        assert not lost
        assert set(blobs.audit(refs, deep=True)) == {2}


def test_status_is_not_clear_until_a_disk_that_was_swapped_under_a_store_has_its_copies(
    cli, cluster, gate, tmp_path
):
    gate.touch()
    cli.run("a")
    for store in cluster.names("store"):
        eventually(lambda: is_clear(cli))
        folder = cli.home.data_dir(store) / "store"
        folder.rename(tmp_path / f"former-{store}")
        folder.mkdir(exist_ok=True)
        eventually(lambda: is_clear(cli))
        assert is_sound(cli)


def test_status_is_not_clear_once_a_store_has_been_emptied_under_its_stamp(cli, cluster, gate):
    gate.touch()
    cli.run("a")
    for store in cluster.names("store"):
        eventually(lambda: is_clear(cli))
        subprocess.run("rm -rf *", shell=True, cwd=cli.home.data_dir(store) / "store", check=False)
        eventually(lambda: is_clear(cli))
        assert is_sound(cli)


def test_workers_make_the_copies_of_a_large_repair(cli, cluster, monkeypatch):
    monkeypatch.setattr(chores, "BYTES_PER_REPAIR", 1)
    monkeypatch.setattr(chores, "SHARED_REPAIR_SECONDS", 120)
    processes = TaskProcesses(Workplace(name="worker-0", home=cli.home.location))
    with closing(cli.home.blobs()) as blobs, closing(processes), closing(LocalEngine(processes, 1)) as engine:
        refs = [blobs.put_sections("mine", [b"precious"], place) for place in range(6)]
        cluster.kill("store-0")
        assert min(blobs.audit(refs, deep=False)) == 1
        # The leader's own blobs are a stand-in that repairs nothing.
        chores.repair(toy_fleet(engine, Mock(repair=lambda *_, **__: []), Health()), refs)
        assert set(blobs.audit(refs, deep=True)) == {2}


def test_the_scrub_repairs_corrupt_copies(cli, cluster, gate):
    gate.touch()
    cli.run("a")
    cluster.corrupt("store-0", "*-train/*")
    assert not is_sound(cli)
    eventually(lambda: is_sound(cli))


def test_verify_names_the_stores_that_do_not_answer(cli, cluster, gate):
    gate.touch()
    cli.run("a")
    cluster.pause("store-0")
    cluster.pause("store-1")
    assert "store-0, store-1, which gave no answer" in cli.call("verify", expect=1)


@pytest.mark.parametrize("point", ["after-receipts", "before-publication", "after-publication"])
def test_the_client_outlasts_a_coordinator_killed_at(point, cli, idle_cluster, gate, tmp_path, monkeypatch):
    monkeypatch.setenv("GRAPHQUILT_CRASH_AT", point)
    monkeypatch.setenv("GRAPHQUILT_CRASH_ONCE", str(tmp_path / "crashed"))
    idle_cluster.up()
    gate.touch()
    cli.run("a")
    assert (tmp_path / "crashed").exists()
    assert cli.status()["digest"] == DIGEST


def test_dask_listens_on_its_own_ports_alone_and_admits_only_nodes(cli, cluster):
    def is_admitted(node, port, credentials):
        tls = credentials.client_context()
        with (
            suppress(ssl.SSLError, ConnectionError),
            socket.create_connection((node.host, node.port_of(port))) as plain,
            tls.wrap_socket(plain) as line,
        ):
            return bool(line.recv(1))  # Dask speaks first.
        return False

    def listening(name):
        roles = psutil.Process(cluster.pgid(name)).children(recursive=True)
        return {c.laddr for role in roles for c in role.net_connections() if c.status == "LISTEN"}

    for name in ("worker-0", *cluster.names("coordinator")):
        node = cluster.description.node(name)
        dask_port, *others = (Port.WORKER, Port.STORE) if name == "worker-0" else (Port.SCHEDULER,)
        own = {("127.0.0.1", node.port_of(port)) for port in (dask_port, *others)}
        assert listening(name) == own
        assert is_admitted(node, dask_port, cluster.home.credentials)
        assert not is_admitted(node, dask_port, cluster.home.credentials.reader)


def test_workers_that_are_described_by_name_take_part(cli, idle_cluster, gate):
    """Dask's scheduler lists such a worker under another address than the worker gives itself."""
    file = cli.home.description_file
    entries = file.read_text().split("[[nodes]]")
    named = [
        entry.replace('host = "127.0.0.1"', 'host = "localhost"') if '"worker"' in entry else entry
        for entry in entries
    ]
    file.write_text("[[nodes]]".join(named))
    idle_cluster.up()
    gate.touch()
    cli.run("a", "--deadline", "2m")
    assert cli.status()["digest"] == DIGEST


def test_a_partition_whose_copies_went_before_it_was_reported_is_not_called_saved(
    cli, idle_cluster, gate, tmp_path, monkeypatch
):
    monkeypatch.setenv("TOY_TRAINED_AFTER", str(reported := tmp_path / "report"))
    idle_cluster.up()
    client = cli.start_run("a", "--partitions=1")
    eventually(lambda: len(list(cli.home.path.glob("nodes/*/store/run-*-train/*"))) >= 4)
    for name in idle_cluster.names("store"):
        idle_cluster.pause(name)
        for copy in list(cli.home.data_dir(name).glob("store/run-*-train/*")):
            copy.unlink()
        idle_cluster.resume(name)
    reported.touch()
    eventually(lambda: cli.receipted("a", "train"))
    with closing(cli.home.catalog()) as catalog, closing(cli.home.blobs()) as blobs:
        ledger = Ledger(catalog)
        [receipt] = ledger.receipts(ledger.run("a"), "train")
        assert min(blobs.audit(list(receipt.result.blobs.values()), deep=True)) >= 2
    gate.touch()
    cli.finish(client)


def test_a_leader_counts_the_copies_on_a_store_that_was_added_since_it_started(cli, idle_cluster, gate):
    """It would take a blob for lost if both copies were on such stores."""
    file = idle_cluster.home.description_file
    whole = file.read_text()
    file.write_text("[[nodes]]".join(node for node in whole.split("[[nodes]]") if '"store-2"' not in node))
    first = [*idle_cluster.names("catalog"), "coordinator-0", "store-0", "store-1"]
    idle_cluster.start(*first)
    idle_cluster.wait_until_ready(*first)
    (edited := file.with_name("edited")).write_text(whole)
    edited.replace(file)
    idle_cluster.start("store-2", "worker-0")
    idle_cluster.kill("store-0")
    gate.touch()
    client = cli.start_run("a")
    eventually(lambda: client.poll() is not None)
    cli.finish(client)
    assert cli.status()["digest"] == DIGEST
    eventually(lambda: not doubts_copies(cli.home))


def describe_without(home, *names):
    """Take these nodes out of cluster.toml."""
    file = home.description_file
    kept = [node for node in file.read_text().split("[[nodes]]") if not any(f'"{n}"' in node for n in names)]
    (edited := file.with_name("edited")).write_text("[[nodes]]".join(kept))
    edited.replace(file)


def test_a_leader_replaces_the_copies_on_a_store_that_was_taken_out_since_it_started(cli, cluster, gate):
    gate.touch()
    cli.run("a")
    eventually(lambda: is_clear(cli))
    describe_without(cli.home, "store-2")
    operator = Mock(home=Home(cli.home.location))
    eventually(lambda: is_sound(operator))
    eventually(lambda: any("does not name" in each for each in cluster_status(operator.home).warnings))
    cluster.restart(*cluster.names("coordinator"))
    eventually(lambda: is_clear(operator))


def test_a_standby_that_takes_over_says_that_it_too_counts_a_store_that_was_taken_out(cli, cluster, gate):
    gate.touch()
    cli.run("a")
    eventually(lambda: is_clear(cli))
    describe_without(cli.home, "store-2")
    first = cluster.leader()
    cluster.kill(first)
    eventually(lambda: cluster.leader() not in (None, first))
    home = Home(cli.home.location)
    eventually(lambda: any("does not name" in each for each in cluster_status(home).warnings), 60)


def test_a_client_finds_a_blob_on_stores_that_were_added_since_it_began(idle_cluster):
    """As a worker must, until it is restarted."""
    home = idle_cluster.home
    whole = home.description_file.read_text()
    idle_cluster.start(*idle_cluster.names("store"))
    idle_cluster.wait_until_ready(*idle_cluster.names("store"))
    describe_without(home, "store-2")
    with closing(Home(home.location).blobs()) as worker, closing(Home(home.location).blobs()) as leader:
        home.description_file.write_text(whole)
        blob = seal_sections("run", [b"saved"])
        Disk(home.data_dir("store-2") / "store", "store-2").put(blob, "ours")
        assert worker.read_sections([(blob.ref, 0)]) == [b"saved"]
        assert leader.gone([blob.ref], overdue=True) == []


def test_workers_that_were_not_restarted_read_saved_partitions_from_added_stores(cli, gate, tmp_path):
    """Both copies must be on new stores, so this takes a cluster of four."""
    with ExitStack() as stack:
        cluster = LocalCluster(tmp_path / "growing", workers=1, stores=4)
        stack.callback(shutil.rmtree, cluster.home.path / "nodes", ignore_errors=True)
        stack.callback(cluster.down)
        cli = Commands(tmp_path, cluster.home)
        file = cluster.home.description_file
        (tmp_path / "whole").write_text(file.read_text())
        describe_without(cluster.home, "store-2", "store-3")
        cluster.start(*cluster.names("catalog"), "coordinator-0", "store-0", "store-1", "worker-0")
        client, starts = run_until_saved(cli), train_starts(cli)
        (tmp_path / "whole").replace(file)
        cluster.start("store-2", "store-3")
        cluster.wait_until_ready("store-2", "store-3")
        eventually(lambda: not doubts_copies(cluster.home))
        with closing(cluster.home.catalog()) as catalog:
            space = Ledger(catalog).run("a").space
        for old, new in [("store-0", "store-2"), ("store-1", "store-3")]:  # As repairs and trims may do.
            folder = cluster.home.data_dir(old) / "store" / space
            shutil.copytree(folder, cluster.home.data_dir(new) / "store" / space, dirs_exist_ok=True)
        for old in ("store-0", "store-1"):
            shutil.rmtree(cluster.home.data_dir(old) / "store" / space)
        gate.touch()
        eventually(lambda: client.poll() is not None)
        cli.finish(client)
        assert cli.status()["digest"] == DIGEST
        assert train_starts(cli) == starts
