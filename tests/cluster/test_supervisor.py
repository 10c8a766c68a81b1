"""`cluster up`, `status` and `down`, as an operator or a script uses them."""

import json
import os
import signal
import subprocess
import sys
from contextlib import ExitStack, closing
from pathlib import Path

import httpx
import psutil
from prometheus_client.parser import text_string_to_metric_families

from graphquilt.cluster import local, processes
from graphquilt.home import Home, Port
from graphquilt.home.setup import create_cluster
from tests.local_cluster import LocalCluster, eventually


def graphquilt(home: Home, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "graphquilt", *arguments, "--home", str(home.path)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def status(home: Home) -> dict[str, dict]:
    return {
        node["name"]: node
        for node in json.loads(graphquilt(home, "cluster", "status", "--json").stdout)["nodes"]
    }


def family(pgid: int) -> list[psutil.Process]:
    return [psutil.Process(pgid), *psutil.Process(pgid).children(recursive=True)]


def are_gone(family: list[psutil.Process]) -> bool:
    return not any(p.is_running() and p.status() != psutil.STATUS_ZOMBIE for p in family)


def test_up_restarts_only_what_is_down_and_down_leaves_nothing(tmp_path: Path) -> None:
    home = Home(tmp_path)
    try:
        assert graphquilt(home, "cluster", "up", "--workers", "2", "--stores", "2").returncode == 0
        before = status(home)
        assert len(before) == 4 + 2 + 2 + 2
        assert all(node["ready"] and Path(node["data_dir"]).is_dir() for node in before.values())
        assert [node["roles"] for node in before.values() if node["leader"]] == [["coordinator"]]
        for node in before.values():
            assert {os.getpgid(process.pid) for process in family(node["pgid"])} == {node["pgid"]}

        killed = {"worker-0", "store-0", "catalog-0"}
        os.killpg(before["worker-1"]["pgid"], signal.SIGSTOP)
        for name in killed:
            os.killpg(before[name]["pgid"], signal.SIGKILL)
        assert "worker-1" in graphquilt(home, "cluster", "up").stdout
        after = status(home)
        assert {name for name in after if after[name]["pgid"] != before[name]["pgid"]} == killed
        assert {name for name in after if not after[name]["ready"]} == {"worker-1"}
        assert after["worker-1"]["paused"]

        assert graphquilt(home, "cluster", "up", "--workers", "5").returncode == 2
        assert "already running" in graphquilt(home, "node", "--name", "store-0").stderr
        everything = [process for node in after.values() for process in family(node["pgid"])]
        assert graphquilt(home, "cluster", "down").returncode == 0
        assert are_gone(everything)
        assert not any(node["up"] or node["pgid"] for node in status(home).values())
    finally:
        local.down(home)


def test_status_answers_without_a_quorum(cluster: LocalCluster) -> None:
    cluster.kill("catalog-0")
    cluster.pause("catalog-1")
    nodes = status(cluster.home)
    assert [name for name, node in nodes.items() if not node["up"]] == ["catalog-0"]
    assert not any(node["leader"] for node in nodes.values())


def test_a_role_is_restarted_and_dies_with_its_supervisor(idle_cluster: LocalCluster) -> None:
    idle_cluster.start("store-0")
    idle_cluster.wait_until_ready("store-0")
    supervisor, first, *_ = family(idle_cluster.pgid("store-0"))
    first.kill()
    eventually(lambda: not first.is_running())
    idle_cluster.wait_until_ready("store-0")

    children = supervisor.children(recursive=True)
    supervisor.kill()
    eventually(lambda: are_gone(children))


def test_every_node_serves_the_metrics_of_its_roles(cluster: LocalCluster) -> None:
    tls = cluster.home.credentials.reader.client_context()
    tls.check_hostname = True  # As Prometheus does.
    with httpx.Client(verify=tls, trust_env=False) as http:

        def reports_on_its_role(name: str) -> bool:
            node = cluster.description.node(name)
            url = f"{node.url(Port.SUPERVISOR)}/metrics"
            families = text_string_to_metric_families(
                http.get(url, extensions={"sni_hostname": "graphquilt-node"}).text
            )
            values = {s.name: s.value for f in families for s in f.samples if s.labels["role"] in node.roles}
            return values["graphquilt_ready"] == 1 and values.get("process_resident_memory_bytes", 0) > 0

        eventually(lambda: all(reports_on_its_role(node.name) for node in cluster.description.nodes))


def test_machines_with_every_role_and_data_elsewhere_form_a_cluster(
    idle_cluster: LocalCluster, tmp_path: Path
) -> None:
    home, roles = Home(tmp_path / "home"), ["catalog", "coordinator", "store", "worker"]
    common = {"roles": roles, "host": "localhost", "listen": "127.0.0.1", "slots": 2}
    free_ports = [node.port for node in idle_cluster.description.nodes[:3]]
    create_cluster(home, [{"name": f"m{n}", "port": port, **common} for n, port in enumerate(free_ports)])
    with ExitStack() as stack:
        stack.callback(local.down, home)
        for name in ("m0", "m1", "m2"):
            flags = ["--home", str(home.path), "--name", name, "--data-dir", str(tmp_path / name)]
            stack.enter_context(processes.child([sys.executable, "-m", "graphquilt", "node", *flags]))
        eventually(lambda: all(node["ready"] for node in status(home).values()))
        with closing(home.blobs()) as blobs:
            blobs.put_sections("test", [b"data"])
        assert status(home)["m1"]["data_dir"] == str(tmp_path / "m1")
        assert not (home.path / "nodes").exists()
